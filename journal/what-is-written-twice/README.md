# What is still written twice, or by hand

A model's review of 9551f289 named code that should go or be gathered in one place. **None of the following has been changed.**
These are findings from reading 27bc11e5. Nothing was measured anew.

## The command line's postponed edits

The review would make `board set` an ordinary edit, or refuse it when the board cannot be read. Users would see either change.
`session/postponed.rs` keeps requests, which are [made on the board as a member later reads it](../a-newcomers-edit.md). The outbox keeps finished Yjs updates.

| Option | Against |
|---|---|
| An ordinary edit, which the core takes from a device that has yet to join | It is made on an empty document, so `unset` deletes nothing and `set` may lose to an older value. `takes_edits` also turns a former member away. |
| Refuse the edit | The manual promises exit code 3 and a kept edit. |
| Move the requests into the core | Users see no change, but there are still two queues, and a migration besides. |

A `postponed.json` from 0.5.0 must still be sent, and not again by a backup of the home. That takes most of the file under any option.

## The save state

The core counts unsaved and refused work. The worker's `open-board.ts` and `lists.ts` each derive "saved" from those counts, and five places in Rust add edits to attachments.
The core now has one `is_saving` and one sum in their place.
The rest of `stateOf`, and `courier.ts`, speak of edits that have yet to reach the core or the disk. Watermarks in the core could replace only the part about the disk.

## Converting old stores

The relay has three searches, each in steps and with a stored cursor. They could share a folder and the code for the cursor, but cannot simply run on opening.

| Search | What ties it to a running node |
|---|---|
| `seatings::migrate` | It waits until repair has ended. Its `EarlyRounds` also serve a node that is being filled or has gained shards. |
| `old_revocations.rs` | It waits for lookups of directories. |
| `repair/welcomes.rs` | What it finds goes to the peers' backlogs, and a handover waits for its end. |

Votes without assents are not only for old programs: releases before 0.5 stored them, so they must still be read.

## Hand-written cryptography

It should stay only where it saves over 5% of a node's CPU.

| Code | Figure | Verdict |
|---|---|---|
| Tables of the relays' keys, `known_keys.rs` | [15 ± 3 of 671 thousandths of a core](../what-an-edit-costs.md), or about 2% | It should go. Its two callers are in the relay's `replication/`. |
| Two SHA-256 streams | [345 to 200 ns a digest](../owner-path/README.md), and hashing is [8% at saturation](../saturation/README.md) | Borderline. Those figures suggest about 6%, and come from different builds. |
| Sixteen SHA-256 lanes | We found no figure for it alone. | It needs a trial. |

`together.rs`, which checks signatures in batches, was not judged.

## Repeated lines

A search for six or more like lines found 301 pairs, 261 of them boilerplate. Over half of the other 40 are in tests.
We read three pairs in the product, in `epochs/pages.rs`, `serving/backfill.rs` and `member/propose.rs`. Each is only a list of parameters.
