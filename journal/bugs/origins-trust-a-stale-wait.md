# Origins go by the wait that a starved peer reported seconds ago

**Found by** the simulator, with groups founded in two epochs. The test passed at 5bc2af78 and failed at 5dfc6075. We have not bisected that.

**How it shows.** Three of five relays are starved, and one editor types 200 times a second. Its origin should send under 40 batches a second in the median of 20 seconds, and under 50 on average. It sends 54 and 51.

**Cause.** An origin spaces its batches by the second shortest wait that its four peers report, which here is the shortest of the three starved ones. We traced their pongs.

| Seconds | Batches a second | The starved peer with the shortest wait |
|---|---|---|
| 1 to 6 | 53 to 56 | It answers in two bursts, seconds apart, and reports 37 to 40 ms. That gives a spacing of about 20 ms. Its next report is 1,961 ms. |
| 10 to 13 | 56 to 200 | It has stepped back and caught up, reports 2 ms and takes batches again. It is then silent for over two seconds, and next reports 468 ms. |
| 17 and 18 | 47 to 89 | It has caught up, and reports 25 to 33 ms. |

So a peer that is too starved to answer keeps its last, short wait. With a group founded in one epoch, the same seed has such silences too, but the median is 9 and the most is 45.

We had guessed that nodes which step back no longer count as behind. They do count: while all three have stepped back and report long waits, the origin sends 11 to 17 batches a second.

**Fix.** A peer that has answered no heartbeat for 450 ms counts as waiting 64 ms. It may be only paused, so that spaces batches by just 32 ms, and only while three peers are like that.

**Test.** `origins_send_as_few_batches_for_a_group_that_was_founded_in_two_epochs` now passes, but does not prove the fix: it had begun to pass with [other changes](../herds.md) just before.
With and without the fix, it passes with five of six other seed offsets. With the sixth it fails an earlier check, that two starved peers slow nobody.
