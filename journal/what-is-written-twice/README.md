# Deleting what was written twice, or by hand

A model's review of 9551f289 named code that should go or be gathered in one place. Programs that follow 0.5.0's manual had to keep working, and its stores had to open whole.

| Deleted | In its place | Commit |
|---|---|---|
| Ed25519 tables of the relays' keys, `known_keys.rs`: 152 lines net | aws-lc, as for every other key | 0b59052f |
| SHA-256 in two streams and sixteen lanes, its two `unsafe` calls, `bytemuck`, and the owner's hashing ahead: 436 lines net | `sha2` | d7ee27d9 |
| The command line's `session/postponed.rs` and `postponed.json` | Rows of the device's store. **It is still a queue beside the outbox, and no shorter.** | 2092741f |
| The worker's two derivations of "saved", and eight sums of edits and attachments | `Device::is_saving`, and two methods of `BoardStatus` | db069430 |
| Conversions in the device's `device/mod.rs`, `rows.rs`, `blob.rs` and `learned_charter` | `upgrade/` | 77359bb9 |
| The relay's `old_revocations.rs`, `seatings::migrate`, and conversions in `repair/welcomes.rs` and `acceptor_row.rs` | `owner/upgrade.rs` | 5f7f34ac |

## Hand-written cryptography

It stays only where it saves over 5% of a node's CPU. The tables saved [15 ± 3 of 671 thousandths of a core](../what-an-edit-costs.md) on `workday`, or about 2%.

We judged the hashing by a trial of the same kind. Each node draws its switches twice a second, and a least-squares fit gives each switch's effect.
[`trial.patch`](trial.patch) applies to fc44dbe6, and [`trial.py`](trial.py) plays and fits it. No quiet machine was free, so these are three runs of `workday --scale 0.05 --time-scale 2`
on 32 AMD EPYC cores with a load average of 60 to 140. Each cell is the percentage of CPU saved, for seeds 1, 2 and 3.

| Switch | All threads, ± 0.9 to 1.6 | The main thread, ± 0.6 to 1.0 |
|---|---|---|
| Two streams alone | 6.3, −0.2, 3.8 | 1.1, −0.8, 2.1 |
| Sixteen lanes alone | 1.0, −2.2, −1.0 | 0.4, −0.7, −2.0 |
| **Both, as the code was** | **3.9, −4.1, −3.2** | **0.7, −1.3, −1.7** |
| Tables of keys | −0.9, 3.2, −1.1 | −0.1, 1.9, 0.6 |
| A switch that does nothing | 1.2, −2.3, 2.1 | 0.9, −0.7, 0.6 |

No gain shows. The last row says that the errors for all threads are about twice what the fit gives. So we take the 6.3 for noise: the main thread does this hashing, and does not show it.

A twentieth of the load fills few lanes, so we also timed [each hash](unit-costs.rs). These are nanoseconds by hand / by `sha2`, each the median of three runs.

| At a time | A digest of 350 bytes | A link of a chain | A leaf's share of a Merkle tree |
|---|---|---|---|
| 2 | 219 / 297 | 139 / 124 | 88 / 59 |
| 8 | 254 / 293 | 89 / 119 | 75 / 98 |
| 256 | 166 / 312 | 45 / 118 | 46 / 110 |

At best the code took a little under half the time, so it saved about as much as it used. The lanes used 0.23% in [a calm profile of a tenth of the peak](../a-tenth-of-the-peak-on-0.6/calm-profile.txt), and the streams too little to be listed.
That is a gain of under 1% on people's traffic.

**The top rate pays for this.** Hashing was [7 to 8% of `saturate`](../saturation/README.md), where the lanes are full. So an edit there may now cost up to 9% more, which would clear the bar on that load.
That is an estimate. Our one whole run of `saturate` was starved to 10,600 edits a second, and three of `workday --scale 0.2` ran out of time.
`trial.py workloads/saturate.toml` on a quiet machine would settle it, and reverting d7ee27d9 brings the code back.

`together.rs`, which checks signatures in batches, was not judged.

## The command line's postponed edits

The review would make `board set` an ordinary edit, or refuse it when the board cannot be read. But a postponed edit is a request, which is [made on the board as a member later reads it](../a-newcomers-edit.md), while the outbox keeps finished Yjs updates.

| Option | Against |
|---|---|
| An ordinary edit, which the core takes from a device that has yet to join | It is made on an empty document, so `unset` deletes nothing and `set` may lose to an older value. `takes_edits` also turns a former member away. |
| The same under a Yjs client id high enough to win, with `unset` as a value that is deleted at once | Clocks would order two such edits. A backup from 0.5.0 must still read the board to learn which of its requests were made. |
| Refuse the edit | The manual promises exit code 3 and a kept edit. |
| **Move the requests into the core** | There are still two queues, and a conversion besides. |

Only the last keeps the manual true. The core's `device/postponed.rs` stores, makes and refuses them, the SDK waits for the relays' answers, and the command line sets the deadlines.
A request now enters the outbox in the batch that forgets it, has the store's checksum and census, and counts in `has_unsaved_work`. The price is a second document in memory while one is made.

The command line's `device/upgrade.rs` converts a `postponed.json` once, and may be repeated after a crash. Beside its test, we had 0.5.0's own program postpone edits.
They were made after the upgrade, and backups repeated none, whichever release had made them. A file that cannot be parsed now stops every command, where it used to stop only those that sync or edit.

## The save state

The core says whether a board is saving or has refused work, and the worker no longer gets the counts.
The rest of `stateOf`, and `courier.ts`, stay. They speak of edits that have yet to reach the core or the disk. Watermarks in the core could replace only the part about the disk.

## Converting old stores

A device converts in its first batch, together with the new version. The charter's earlier forms used to be tried at every opening.

A node's three searches start from one call, but cannot end on opening. One waits until repair has ended, one waits for lookups of directories, and one feeds the peers' backlogs.
`EarlyRounds` stay, since they also serve a node that is being filled or has gained shards.

We searched the comments that name an earlier release for code that only keeps old programs running, and found none. What they mark reads stored rows, signed history or an old outbox.
That includes votes without assents, which releases before 0.5 stored and no node casts. A board's old rows are still read in place, since a board is loaded only on demand.

## Repeated lines

A search for six or more like lines found 299 pairs, 259 of them boilerplate. Over half of the other 40 are in tests.
We merged three copies of the web tests' set-up of two users, and two of a return with refused work.

The simulator's scripts repeat the most. Those that we read share their opening steps, and stay so that each can be read alone.
We read three pairs in the product, in `epochs/pages.rs`, `serving/backfill.rs` and `member/propose.rs`. Each is only a list of parameters.
