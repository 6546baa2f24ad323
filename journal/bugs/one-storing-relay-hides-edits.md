# Where only one relay could store, two kinds of edit were not passed on

**Found by** a model tester, on 0.4.0 too.

| How it showed | Cause | State |
|---|---|---|
| With four full disks, a reader saw the first `board set` and no later one. | A device that restarts sends its new edits only after the old ones are saved, unless nothing can be. It counted full relays among those that could save. | Fixed. It counts the relays that have room. |
| With four relays down, a large edit hid itself and its author's later edits. | Its record waits until its blob is saved, so that no saved record names a blob that may be lost. | Fixed up to 16 MiB, as described below. |

**The large edit.** Three things waited for receipts that could not come: the record, the blob's chunks beyond 256 KiB, and a board's edits beyond 1 MiB. With one relay all three now go on, up to 16 MiB.

- We had thought that relays must be kept from signing for the early record. It is enough that its author does not count those receipts, and sends it again once the blob is saved.
  The same holds for a reader's edits that may build on it, which used to be exempt with one relay because such a blob was always saved.
- The record leaves only when the relay has answered that it holds every chunk. The link's acknowledgement would not do, since a refusal may follow it.
- More than 256 KiB is not sent again while no receipt can come. A relay forgets where a topic's records lie after 20 s, and would store them at every try.

**Why 16 MiB.** A new session sends all that is unsaved, and a refusal for the rate begins the pass again. Beyond a relay's usual burst of 32 MiB that would never end. Lifting the limit needs a pass that can resume without receipts.

**Cost.** If the one relay loses its disk after passing on the record and before the blob, and the author never returns, the board takes no snapshot until that author is removed. A command that exits and is run again can store the blob once more.

**Tests.** `a_writer_that_restarts_is_still_seen_at_the_one_relay_that_has_room`, and `crates/sim/tests/edits/one_relay.rs`. There `one_relay_passes_on_edits_behind_one_of_over_16_mib` is expected to fail.

**A fault in the fix, still open.** A model tester let the other four return, and stopped the first relay 5 s later. They had copied the early record and an edit behind it, but not its blob of 12 MB. With the author offline, no member could sync until that relay was back.
If it lost its disk instead, syncs passed and the board got no snapshot. Readers cannot tell an early record from one whose blob was saved, and they [wait for five denials](../../docs/guarantees.md#what-holds) of such a blob.

We kept the fix. The old stall came in every spell with one relay and a large edit. The new one takes the same spell, an author who leaves, and a failure of that very relay while the blob is copied.
A mark on early records would end it, but their author would then have to seal them anew. `four_relays_sync_a_board_whose_early_edit_has_its_blob_only_at_the_fifth` is expected to fail.

**Since then** large edits travel as fragments in the board's own log, and both tests pass. The wait is left only for blobs of release 0.5, and [cannot be ended](../../docs/guarantees.md#what-cannot-hold): a sync that passed over the blob [gave a wrong answer](majority-edit-behind-scarce-blob.md).
