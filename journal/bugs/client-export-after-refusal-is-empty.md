# After a refusal the export was empty

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** An editor worked offline and was made a viewer. Its export was then empty, and making the export had erased its copy of the board. A removal at that point made the loss final.

**Cause.** A rebuild erased the stored board at once, to read it again. The refused edits were kept, but not what they built on.

**Fix.** See the rule below.

**Test.** `crates/sim/tests/edits/refused_work.rs`: `a_viewer_keeps_its_copy_while_it_cannot_read_another` and `a_device_that_is_removed_in_the_middle_of_a_rebuild_gets_its_copy_back`. Both gave an empty export before.

**Cost.** A rebuild writes the board once more, and holds it twice until it has been read again. While refused edits are outstanding, each sync takes three passes over the board. Every other sync reads one more row.

## The rule

- The core alone stores what was refused, and counts it in `BoardStatus`. The package's own table of late edits is gone, and its rows move into the core at the first start.
- Refused edits count until the app discards them, or the board has them after all. The second is judged by content, after a sync, an import or a catch-up.
- Refused attachments go out by themselves when the device may write again, since the edit that names one may have been saved.
- A rebuild first stores the *former copy*. Exports include it until the board is synced. After that only the part that the board lacks stays, and only while refused edits may build on it.
- A device that can no longer read the board takes the former copy back. So does a viewer that is offline and has read nothing yet.

## Wrong guesses

- We first only made an offline viewer put off its rebuild. The test still found an empty board: the device had opened the board in the background to check what the edit built on, rebuilt it there, and closed it before reading anything.
- Taking the former copy back at every offline opening would be simpler. But each command of the command line starts offline, so a large board would start again from nothing every time.
- We do not send refused edits by ourselves after a promotion. They may be weeks old, and the right to write may have been taken away because of them.
- Judging by content after every edit would cost a pass over the board for each keystroke, for as long as anything is refused.

A model tester found that a home which release 0.4.0 had already emptied still exported nothing. `sync` now reads each board that has refused work, and an empty export says so. `a_refused_edit_whose_board_an_earlier_release_has_emptied_is_exported_after_a_sync` tests that, and `web/tests/export.test.ts` the refused edits that the package of 0.4.0 kept.
