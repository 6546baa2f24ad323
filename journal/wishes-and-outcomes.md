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
device obeys for twelve fetches across three relays, about 11 s. After that it follows up such claims without stopping,
until it next enters an epoch.
