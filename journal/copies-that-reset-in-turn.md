# Copies that reset in turn

## The problem

Several running copies of one device, with no other member online, did not come to rest within 60 s. We had blamed the user's allowance of
changes, or a pool clogged with outdated rejoins. The traces of seeds 1048797 and 1055369 at 43694cd show another cause.

A copy cannot commit its twin's rejoin, so each copy that a rotation leaves behind needs a reset of its own. Relays let a device propose one reset in
10 s, and copies are one device. So they came back about 10 s apart, and each refused proposal cost a turn and a strike.

## Options

| Option | Verdict |
|---|---|
| Only let copies commit each other's outdated rejoins | Tried before, and it mended no seed. It is now in as well, since otherwise they stay in the pool and relays keep prompting. |
| Drop the relays' interval, and rely on the allowance | Built, with the first, for one sweep: 4 of 120,000 seeds failed, one with copies. It gives up the interval for every reset. |
| **Exempt a reset that holds its committer's fresh rejoin** | Chosen. It has passed the scripts for copies, but no sweep. |

A member with changed code can put a fresh rejoin in each reset. Its allowance then bounds it: about 20 at once and one in 30 s, or 200 and one in 3 s for an admin.

## Other failures, not mended

At 43694cd, 15 of 252,000 seeds failed (1,000,000 to 1,060,000, and 1,100,000 to 1,292,000). These were not for the cause above.

| Seed | What its trace shows |
|---|---|
| 1118263 | All relays lose power. One starts as lost, in epoch 4, and hands a thief that was removed in epoch 6 edits that were made later and sealed in epoch 5. |
| 1213018 | A device that was removed in epoch 3 reads while it appears to have a seat again in epoch 14, which it never enters. `check_cut_off` does not allow for such a seat. |
| 1175827 | An author restarts with a large edit unsaved, whose blob has since been freed. It resends the blob for ever. |
| 1162425 | A relay pulls the same intents from a peer for ever, after a liar has misnamed logs and cut them too soon. |
| 1030226 | A removed device has its board closed and its relay ignores removals, so it never hears. |
| 1200507 | A flooding device spent its user's allowance. The user's other device then gets one change in 10 s. |

## Copies that rotate in turn

Five copies that each awaited three rotations spent their user's allowance within 16 s, over 50 epochs, since each rotation spoiled the others' and left four copies to rejoin.
Keys that any copy has drawn since the call shut out the same thieves. So a rotation now also ends when another copy's commits, if that was signed in an epoch which is known to have begun after the call.
A fresh rejoin does not count, since it hands its root to whoever has the last one. The test is `five_running_copies_that_await_each_rotation_come_to_rest_within_a_minute`.
