# Open: a viewer can wait for a writer behind a late fence

**Found by** the developers. [A log's name proves nothing](../names-and-fences.md#a-late-fence-with-a-false-hash) has the cause and the options.

A removed writer's edit lies under exactly two fences, and a snapshot hides the head that one of them names. A viewer that starts from the snapshot cannot check it, and is not synced until a writer opens the board.

It is rarer now: a saved edit has a pledge unless four relays held it, and a pledge needs no head. The fix is still a fence that names the writer's last record, which changes fences, stores and snapshots. We did not attempt it.

**Test.** `such_a_viewer_is_synced_with_nobody_else_online` in `crates/sim/tests/edits/evidence.rs`, which is expected to fail.
