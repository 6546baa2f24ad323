# Keeping a saved edit when its author and one signer are gone

## The problem

Seeds 19389 (at 1d0d630) and 83762 (at 8b93ca2) lost a saved edit within the fault bounds. Its author was removed and
destroyed, and one of its two signers was wiped or lied. One fence was left, and a record needs two.

## No rule on fences alone can work

Take two runs. In the first, honest H and liar L sign for an edit while H is cut off, and L then denies it. In the second,
L is honest and knows of the removal, and H is the liar: it takes a removed device's edit a day late and fences it. In
both, four fences leave the edit out, and H's arrives late and covers it. Readers see the same, yet must count the edit
in the first run and not in the second. So either H holds something that L signed, or one of the two promises goes.

## Options

Argued through; only the last was built.

| Option | Why not |
|---|---|
| Fence only after pulling from peers, or let the committer name the heads | Both need to hear from H, which may be down for an hour. They shrink the window and leave it open. |
| One fence is enough, once for each relay and removal | It loses no saved edit and costs nothing. But a liar can hold its one fence back for a year, and even one honest lagging relay would let a removed device write. |
| Saved needs three receipts unless relays are down | Saving would wait for the second nearest peer: from 91 to 196 ms in Frankfurt, from 115 to 214 ms in Sydney. |
| Keep the other's signature in memory only | A crash of the honest signer is within the bounds, and loses it. |
| Keep the latest receipt per log, as first designed | A Merkle path for each board in each batch, for ever. |
| **Keep each batch's signatures until three relays cover it** | Chosen. |

## How it works, and why each part is there

- The origin signs `Taken` on the batch before it syncs. It cannot send its receipt instead: a liar could show that to
  the author as "saved" while the origin had not synced.
- A peer verifies `Taken` before it signs. A lazy check fails, since a liar would give the peer junk and the author a
  good receipt.
- The origin signs its own receipt only for leaves that a verified, stored receipt of a peer covers. We first let it
  sign at once and only held the receipt back. But a receipt covers the whole batch, so a liar could release it with a
  junk or partial one, and give the author a good one elsewhere.
- So every honest receipt has a second signature behind it on the signer's disk, however the author came by its two.
- Peers tell each other which batches they cover, once a tick and unsigned. Two such words end the need, and the rows
  are deleted before most have left memory.
- Rows that are left wait for one review, when the relay is level with two others in both directions. We first planned
  to act on each removal, which needs an index from authors to batches on the hot path. Publishing every late batch
  at once needs nothing, but adds records just when relays are overloaded.

## The price

For each batch: one more signature, one check at each of five relays, and two short-lived rows with about 100 bytes for
each edit. "Saved" waits for one more sync at the origin. "Seen" does not change.
