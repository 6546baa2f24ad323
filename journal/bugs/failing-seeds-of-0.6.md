# The seeds that fail on 0.6

A model tester played fresh seeds on the frozen code, and **5 of 50,050 failed**. Before the last fixes 56 of 100,000 did. The aim of 200,000 without a failure is not met.
The seeds were 181,000,000 to 181,030,849 and 182,000,000 to 182,019,199, at f7d019df. The sweep was cut short to leave the machine to CI.

`tessellate-lab sim --seeds N --trace` replays a seed at its commit. Almost any later change makes it play differently, so a seed that passes later proves no fix.

So no test shows those that are not traced. For a device at 64 kbit/s that is two megabytes behind, we tried scripts: an add waits until it has caught up, and so does [an edit that builds on what it has just read](edit-waits-for-a-catch-up.md). They are in `catching_up.rs`.

## Open on the frozen code

These come from reading traces. None has a script or a known cause.

| Seed | Liar | What the trace shows |
|---|---|---|
| 181006393 | No | A device at 64 kbit/s merges a snapshot, and then fetches the same blob every 2.7 s until the run ends 42 s later. It fetches no more of the board, so it lacks a saved edit. Its status still says synced, from before that edit was saved. |
| 181024018 | Yes | A device catches up and falls behind again in turn, and is not synced after a minute. No line is narrow. |
| 181029571 | Yes | A device at 64 kbit/s gets one change through in 22 s, sends its intents to the liar again and again, and is an epoch behind at the end. |
| 182007889 | No | An edit that is made after the faults is not saved in a minute. Its device, at 64 kbit/s, is still downloading the board's pages and blobs. |
| 182017832 | Yes | A device goes back and forth between the liar and an honest relay, and is not synced after a minute. No line is narrow. |

## Open from earlier commits

No fix is known to cover these.

| Seed | Commit | What is known |
|---|---|---|
| 178008506 | 2f94b4f7 | [A newcomer got deleted text](second-writer-overtakes-a-renewal.md), with no liar. |
| 178003415 | 2f94b4f7 | [A reader never caught up](snapshot-leads-into-no-story.md) beside a liar's stories. |
| 180003883, 180012572 | 60a3a26c | After a liar's two stories, devices rebuild their boards about once a second. Not traced further. |
| 180003134 | 60a3a26c | A device at 64 kbit/s needs up to 9 s for each of its changes, and has some left after a minute. |
| 160006004; 174006202, 174007716 | c82da240; 5f7f34ac | Catching up fills a narrow line for too long. In the first, a liar's stories multiply a paste. |
| 179360975, 179486575; 179643031 | 647507ee; 60a3a26c | [Ranges of attachments](range-fetches-whole-pages.md#still-open) are slow at 64 kbit/s. |
| 170015379; 179442071 | 9929dda2; 97cfb006 | Devices do not all sync beside a lasting liar. The cause is not traced. |
| 191002376 | 7125e0fb | A relay lacks a log of a blob, beside a liar. Not traced. |
| 160023383 | A build between commits | A device at 64 kbit/s twice leaves an honest relay for the liar, and has changes left. |

## The first 56

Seeds 160,000,000 to 160,099,999 were played at 27bc11e5, and replay at c82da240, whose copy of this file lists them. Only 160006004 still fails on the frozen code.

| What the check said | Count | Cause |
|---|---|---|
| Synced without a saved edit | 1 | [A carried edit missed a story's fence.](carried-edit-misses-a-storys-fence.md) |
| A relay signs under its old incarnation | 2 | [The check was wrong.](late-vote-taken-for-a-forgotten-one.md) |
| A device thinks that it is still a member | 1 | [Its admin had no date.](date-poll-lost-in-a-move.md) |
| A board or a list does not sync | 11 | [Nine found no way from a snapshot into a log](snapshot-leads-into-no-story.md), and in one [every page came twice](every-page-came-twice.md). 160006004 is open. |
| Changes still wait | 6 | [Four waited for an upload](waiting-change-hops-relays.md), [one for snapshots](add-of-a-member-awaits-a-snapshot.md), and one was [a storm of fetches](removed-device-fetches-without-pause.md). |
| An attachment cannot be fetched | 10 | [Five fetched too much](range-fetches-whole-pages.md), and in five [the check was wrong](attachment-checks-ignore-the-line.md). |
| A narrow upload takes too long or too many bytes | 22 | [The check was wrong.](attachment-checks-ignore-the-line.md) |
| A relay lacks a log of a blob | 2 | [Long stories were never copied.](long-stories-are-never-copied.md) |
| The trunks carry too much | 1 | A new owner went on pulling a shard that had left it. |

## Sweeps beside the fixes

Each build had a new range. Engineers' own sweeps, from 179 and 191 million, are not counted here.

| Commit | First seed, in millions | Played | Failed |
|---|---|---|---|
| 9929dda2 | 170 | 23,200 | 8, and one more that hung, whose 50 are not counted |
| 3e3e241a | 171 | 15,200 | 4 |
| e75b7139 | 172 | 20,300 | 3 |
| 45ab0a15 | 173 | 7,500 | 0 |
| 5f7f34ac | 174 | 20,300 | 3 |
| b7b1eb91 | 175 | 7,350 | 3 |
| 74df5da7 | 176 | 15,600 | 4 |
| 753875b9 | 177 | 12,450 | 5 |
| 2f94b4f7 | 178 | 13,850 | 2 |
| 60a3a26c | 180 | 12,750 | 3 |

Ten of those failures came from a check of unread boards that a fix had outdated. Others were kinds that the first 100,000 had not shown, among them [boards that differed for good](fences-pass-to-another-story.md).
Most kinds were seen once, so more are likely to remain.
