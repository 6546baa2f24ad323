# Holding a link's guests

**Built, and taken out again.** It ended the leak, and left guests waiting in the most ordinary use of a link. [The patch](holding-a-links-guests.patch) has it with its tests, and the sections up to the last describe that patch.

## The problem

A link that was [used soon after a deletion](bugs/link-used-soon-after-a-deletion.md) showed the deleted content. Quicker renewals narrowed that to 20 s on a small board, and could never close it.

Suppose that a deletion is saved and every writer is gone. Relays hold ciphertext in which the deleted content is mixed with the rest, and nobody is left who could part them.
So a guest gets both or neither. The patch gives it neither.

## Options

| Option | Verdict |
|---|---|
| A deletion is not called saved before its renewal. | Each overwritten value is a deletion, so every drag would wait for an upload of the board. |
| Relays hold a guest until a snapshot covers every earlier edit. | It needs no sign on the edit. But guests would also wait on boards where nothing was deleted. |
| Relays refuse the join. | One board would keep the guest from a whole space. |
| Deletions are announced, and relays hold the first reading of that board. | Built. |

| How to announce | Verdict |
|---|---|
| A notice before the edit | A failover can save the edit without it. |
| A new kind of record | Release 0.6 could not merge it. |
| Fixed bits in the nonce | It weakens the cipher, and old edits would match by chance. |
| A needless byte in the count | Built. It is signed, travels with the edit, and both decoders of 0.6 read it. |

| Who ends the wait | Verdict |
|---|---|
| Only an admin or two writers | Guests of an editors' link would shut each other out for as long as the admin is away. |
| Editors present too | Every later newcomer would trust that editor, and its snapshot would replace an admin's. |
| Any proposal, for held users alone | Built, as the stopgap. |

## Wrong guesses

- The first plan raised each held guest's joining past the epoch of the snapshot that serves it. But a quiet group stays in one epoch, so every later snapshot would have hidden the guest's own edits from it.
  The first snapshot that covers a deletion has its epoch lowered instead. Trims, blobs and the choice of signers all follow from that number already.
- An edit's own epoch is its author's word. An editor could have named an old one, and had members held who were there all along. A relay now dates a deletion no earlier than the joins that repair has caught up with.
- Guests took 7 s to read after the snapshot was there. They looked for vouchers in the answers of a round that had begun before it.
- A relay that had just asked for a snapshot waited up to 30 s before it asked for the one that a guest needed.
- To skip the pause on closing a board, we first reset the date of the last renewal. Reading that renewal's notice again undid it.

## Costs

- In the simulator a guest reads about 2 s after the relays ask a writer. With no writer online it waits without limit, and asks again every 2 s.
- Relays learn which edits delete, in groups with an open link. Each run of those costs a relay one write of a row with at most 64 entries. A link's guest waits for the records that peers have, and not only for their snapshots. Neither was timed.
- A held guest trusts one editor for the board's past, until a second earlier writer confirms. What it has written while it waited may lie under that snapshot.
- A board is not trimmed while guests rest on a stopgap and every earlier writer but its author stays away.
- On a board where content is always being deleted, each join or burst of joins asks for a snapshot.
- A command that deletes while a link is open uploads a snapshot before it exits.

## What still fails open

- Nobody announces the loser of two simultaneous values, since no edit deletes it. Only the timed renewal covers that. Announcing every edit would, at the price of the second option above.
- Release 0.6 announces nothing, and nor does a device that has yet to hear of the link.
- A relay that is cut off without the deletion, and does not know that it is behind, serves what it has. Edits must go on with one relay.

## Why it lost

A model tester found no deleted text in any guest's store, and no lost edit. It did find these on the real programs.

| Find | Cause | In the patch |
|---|---|---|
| An admin makes a link, draws three rectangles, sees "Saved" and closes the tab. Every guest sees an empty board until a writer returns. | Drawing overwrites values, and a closing tab renews nothing. The app does not show why a guest waits. | Open |
| With the admin away, an editor's stopgaps fill the group. | Each kept its room. | A later proposal frees it. That passes in the simulator, and was not run on the real programs. |
| After an editor's fifth command, guests wait. | The pause doubled with each unconfirmed proposal. | Mended with the one above |
| A full group with a held guest stays full. | While anyone is held, relays ask only for a new snapshot, which has no room, and for no confirmation. | Open |
| A guest on 0.6 reads nothing beside an editor that is online. | It takes no stopgap. | Open |
| A guest waits 30 to 92 s beside a writer that is awake. | The relay has asked one that sleeps. | Open |
| A held guest downloads a removed attachment whose id it knows. | Only snapshots' blobs are held. | Open |

The first decided it. We had known that every drag is a deletion, and still took a writer who leaves within 20 s for a rare case. For a link it is the usual one.
A second attempt must first make renewing part of saving: renew after a moment's rest, and have the app say "Saving" until then. Only a writer that has been warned would then leave guests waiting.
