# A change ends once, and the roster says how

## The problem

An app asks for a change and wants one answer. Between the two, the device can crash, change relay, lose the turn, or be
offline while another member commits its intent. A second answer, or a second effect, is a wrong result: an add that is
signed twice can bring back a user who was removed between the two.

## Options

These were weighed on paper; only the chosen one was built.

1. **The relay reports the outcome.** One message, and no need to follow epochs. But one relay could then say "removed"
   of a user who is still in, and the message can be lost with the connection.
2. **The author looks for its intent in each epoch as it enters it.** Right while the process lives, but it needs the
   epoch's list of outcomes and the author's own record to be stored together, and says nothing of an intent that never appears.
3. **The author asks the roster.** The roster already remembers decided intents for 256 epochs, to stop replays. After each
   epoch the device asks it about each open intent: waiting, decided, or expired. Expired means that no commit can ever
   hold it, and that is the only case in which the device signs again.

We chose 3. A *wish* is the stored request; it becomes an intent when it has what it needs (a lookup, the newest epoch).
The wish's row is deleted in the same write that enters the deciding epoch.

## Details that turned out to matter

- **A row for each wish, not for each change.** An add of 2,000 users is about 1 MB of intents, signed over hundreds of turns as
  lookups return. One row would be rewritten on each.
- **Order.** Relays keep no order between intents, and an add waits for a lookup while a removal does not. "Add Ann, remove Ann"
  would have ended with Ann in the group. A wish now waits for earlier wishes about the same subject. Wishes about different
  users still go out together, so bursts stay in one commit.
- **A relay's refusal ends nothing.** "Not a member" may come from a relay that is behind, and another relay may already hold the
  intent. Only a certified epoch ends a wish, except for a record that no relay could take.
- **The invitation goes beside the intent, not before it.** Waiting for it to be saved would add a round trip between two relays
  (91 to 118 ms from most regions) to every add. The outcome waits for both instead.

## Word of a newer epoch

A record, a receipt or a witness can name an epoch that the device has not entered, and it should then seal nothing. But the
claim carries no proof, so obeying it without limit lets one member or relay stop all editing by naming epoch 10^9. The
device obeys for twelve fetches across three relays, about 10 s. For ten minutes after that it follows up such claims without stopping.

The first version started the count afresh at each new epoch, so a member could have kept a false claim alive for ever by
rotating its key every few seconds. The count now runs across epochs. The device's own relay is always obeyed, since a
device that has been away relies on it, and can leave it.

## What the tests found

- **Phase 2 left before the pending commit was on disk.** The request waited for "every row written so far", and the row was
  written later in the same turn. Twenty runs that cut the committer's power at different moments all passed, because a
  device that loses its commit asks for a new leaf and recovers. It showed in a trace read for another reason: the proposal
  left 6 ms after the prompt, with no time for a sync. The test now checks the disk at the moment of proposing.
- **An invite link "succeeded" for a removed device** that had been offline and still thought itself a member. It was the only
  wish that ended on the stored roster, and now waits for the relay's newest epoch.
- **A lost device could revoke the device that revoked it.** The directory is a fold with no order, so both fell. Relays now refuse
  a revocation whose signer they know to be revoked. With a lying relay it takes the recovery key to settle it.
- **Two running copies of one device made 236 epochs in a minute,** each resetting the group to get back in. They share a leaf, and
  no commit can serve both without giving up the secrecy that a key update is for. The loser now waits ten minutes.
- **"Nothing here" from a minority was taken as final.** With only two relays up, both of which had missed a user's keys or an add,
  the device refused the add or said that it was no member. The independent audit found it; none of our tests had a minority that
  was also behind. Absence now needs signed heads from a majority, and otherwise the request waits.

## A seat that its device never heard of

Once relays refused revoked devices their inbox, seeds 29703 and 39827 failed. In both, two devices revoked each other, both
fell in the directory, and one kept its seat in the group. It then linked a third device and seated it. The directory disowned
that one too, so it never read the invitation.

| Option | Verdict |
|---|---|
| A device that knows itself revoked seats none that it links | Taken. In both seeds the linker knew, but this misses a link made before the news. |
| Two revocations that name each other's signers bar only those two from the inbox | Taken. A thief who gets its answer in can read groups' ids through a device that it links, until the recovery key is used. A new group takes both revocations, so it gets no seat. |
| Let those two read the inbox as well | Not built. A device keeps its own revocation even if relays refused it, so it would see a dispute where they see none, and ask for ever. |
| The group's winner removes the seats that the directory disowns | Not built. A revoked thief with one lying relay could then have honest devices removed from every group, for good. |

The scripted test found one more fault: a device that had stopped reading its inbox did not start again when a later record let it in.

A seat can still go unknown when relays refuse the revocation that the group commits first, or when the seat is one of the two rivals' own.
Mending that needs a way to tell a device of its seats that does not go through the inbox.
