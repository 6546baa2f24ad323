# Open: a viewer can wait for a writer behind a late fence

**Found by** the developers. [A log's name proves nothing](../names-and-fences.md#a-late-fence-with-a-false-hash) has the cause and the options.

A removed writer's edit lies under exactly two fences, and a snapshot hides the head that one of them names. A viewer that starts from the snapshot cannot check it, and is not synced until a writer opens the board.

It is rarer now: a saved edit has a pledge unless four relays held it, and a pledge needs no head. The fix is still a fence that names the writer's last record, which changes fences, stores and snapshots. Working it through showed that it is not enough.
Relays of release 0.4 raised fences of the old form, and a reader cannot tell those from one that a liar raises in that form today. So the liar of the test would stall the viewer as before.

| Other option | Why not |
|---|---|
| The snapshot carries the hashes from the waiting record on | That is 32 bytes for each later record, for as long as the edit is pending, which can be for good. |
| The same, but only as far as the origin's own fence, since a relay stores no later record before it knows of the removal | A liar names a later head. Readers that can check it would have to ignore it too, and relays of 0.4 raised honest fences like that. |
| Only a relay's first fence for a removal counts | A liar withholds its first. An honest relay that has lost its disk raises two. |
| A fence that a snapshot hides counts for nothing | A saved edit can rest on just two fences after disks were lost in turn. The viewer would then be synced without it, which is worse than waiting. |
| The same, once all five relays have been heard since the removal | That is rarer, but two disks that are lost in turn can still leave a saved edit with two fences and no pledge. |

**Test.** `such_a_viewer_is_synced_with_nobody_else_online` in `crates/sim/tests/edits/evidence.rs`, which is expected to fail.
