# Sweeping fresh seeds

The aim was 200,000 seeds in a row, from a range that nobody had debugged, at the first try. The sweeps on this page did not reach it.

| Commit | Seeds | Failed | Of which |
|---|---|---|---|
| fc84bf8 | 0 to 100,000 | 0 | Twelve had failed when they were fresh. |
| 43694cd | 252,000 from 1,000,000 | 15 | See [copies that reset in turn](copies-that-reset-in-turn.md). |
| a936977, before its rebase | 319,000 from 2,000,000 | 14 | No wrong answer to a device; one false alarm |
| c816f4a | 6,000 from 2,400,000 | 1 | A false alarm |
| 83ae2b6 | 10,000 from 2,410,000 | 2 | One new stall |
| 650853f, before its rebase | 256,000 from 2,500,000 | 10 | Five false alarms of one new check, one lost invitation, four stalls |

The large sweeps took five minutes on 160 cores. Failover, flow control and paging were replaced between them, so each was a new deal.

## A reader admitted by an old disk

Seed 1118263 at 43694cd. All relays lost power, and one came back with a damaged log, two epochs before a removal. It refused to vote and to bear witness, as designed,
but it seated the removed device, and a member then handed in edits that were sealed before the removal and made after it. Usually a gateway uses another relay's owner
while its own catches up, which hides this. Here all five were catching up.

| Option | Verdict |
|---|---|
| Admit no reader until the group is recovered from three peers | Edits must be seen without a majority. After a reboot with two relays down, nobody could read. |
| The same, for at most 4 s | The leak is back after the timer, and an idle group would pay it again and again. |
| Devices send their last revocation with each edit, as relays do | A sender that has not heard of the removal says nothing. |
| **Wait for the peers that are in touch** | Chosen. A node that knows its disk is old waits for all of them, since it is the one faulty relay. One that has only rebooted waits for all but one. It needs no timeout. |

The first version waited for peers that had lost their own memory, so five old disks served nobody. An end-to-end test showed that, and now such a peer is not awaited.
What is left is a relay that reboots on an old disk with at most one peer in touch. It cannot tell that from an ordinary reboot.

## A blob that was refused, not absent

Seed 1438371 at 65ca16b. A device was removed while it fetched the blob of an oversized edit. Twelve refusals made it take the blob for nonexistent. It was added again, and since the edit's
author was gone too, it called the board synced without it. That rule exists so that removing a writer who never uploaded a blob unblocks the board.

Not counting refusals would have mended the seed. But twelve empty pages from one liar did the same, as a script showed. Now a blob is absent only if a majority of witnesses
hold no more of it. That costs a round of witnesses for each useless page, and nothing otherwise.

One sibling was known from reading, and a script then showed it. If the blob was freed by a snapshot, a majority truly lacks it, and the device trusted its own relay to offer that snapshot.
Now a relay bears no witness to a blob that it has freed. Of any three that answer, one would be an honest relay that had held it, so the device waits and moves on.
The other way was for such a witness to name its snapshots, and for the device to load them. That helps only where a writer with changed code names a blob that was freed earlier, and
there honest relays already answer `Gone` and the board waits.

## The rest

| Seeds | Cause | Mend |
|---|---|---|
| 2194909, 2047932 | After a clean stop a node continues its log. It refused devices' records until that start was on disk, but not its own fences. A crash then made an honest relay tell two stories. | A new log for whatever comes before the first sync. A new check sees a reused position at once. |
| 2043368, 2227325, 2169004 | A branch of intents was cut whole. No cut names a branch, so peers pulled it for ever and never counted as repaired. | The claim is dropped. |
| 2167079, 2706106 | Just after its clock jumped back two years, a relay took a paid debt for a spent quota. The invitation was dropped, and the added user never joined. | Without an agreed date the answer is "later". The first mend missed that the verdict is also cached on the path of intents, so a refusal now reads the row again. |
| 2146157 | A refused rejoin was signed again eight times, unchanged, and spent the user's allowance. | Only a rotation is made again. |
| 1443704 | A checkpoint outdated a copy's rejoin, and the epoch that refused it called for the next checkpoint. | Such an epoch calls for none. |
| 2416422, 2418324 | A request that had to be turned away was alone in a slot where a checkpoint was due, and the committer declined for ever. | The checkpoint waits. |
| 2551429, 2569620, 2666939 | A newcomer's relay had trimmed by a snapshot that no other relay vouched for (traced in the first two), and its other relay was the liar. A relay is cleared when the next one is stuck too, so the two cleared each other for ever. | No clearing twice in a row. The three seeds then rest in 21 to 23 s. It has no script. |
| 2153488, 2116685, 2248462 | An author sent a freed blob for ever. | Mended with the upload window (1cb8b5a). |
| 2032116, 1421637, 2084520, 2088493 | Readers beside a liar that were still on their way after a minute: one-record pages, or returns to the liar. | Paging and the choice of relay were replaced. We did not trace the last two further. |

Three scripts passed at first without their fix, each because a second defence hid the fault.

## Three relays with the wrong date

Seeds 2536786 and 5088295. Some nodes of three relays were a day off, so a group's five owners had one median and the nodes that a device polled had another. Every commit was refused for its date.
That is outside the guarantees, which ask for a majority with the right date, but the seeds do not keep to that.

| Option | Verdict |
|---|---|
| Keep the seeds within the bound | It hides a stall that a real federation can have. |
| Date the commit as the relay's prompt says, since acceptors check the date anyway | Unsafe. They check only a free choice. A liar could get a value with any date signed, vote for it alone, and so have the next ballot finish it. |
| **Poll the owners of the group whose prompt disagreed** | Chosen. The date is still the median of three signed answers. Every second poll asks any nodes, since those owners may be down. |

## Where the checks were wrong

| Seed | The check | Now |
|---|---|---|
| 1213018 | Went by the epochs that a removed device had entered. It had been added again, and read while it had that seat. | Goes by the seats that members saw. |
| 2187090 | Missed that a writer had merged a removed writer's edit before it knew, since a board that is open unseen reports no merges. | Looks at that board too. |
| 1318, at a commit before f58742e | Excused an edit that raced a removal and had a liar among its signers, but not the next edit of its stream, which must wait for it. | Excuses both. |
| 2401146, and five from 2,500,000 | Two checks took every entry of a batch for its sender's own. A relay now also signs again for records in another's log. | Only the sender's logs. |
| 5081816 | Wanted every gap filled. The missing edit was unsaved, its author was removed, and only a liar held it. The writer visited that relay twice and was refused. The guarantees list this as a defect that remains: the board is not trimmed. | If the liar never stops, excuses a gap that is filled exactly by unsaved edits which no honest relay ever held and no member can send. |
| 5294326, 5238158 | Gave a minute whatever had to cross a line. An oversized edit takes 64 kbit/s nine seconds, once up and once down, and a run can draw any number of them. | Still a minute while those need under 15 s. Otherwise their time and 45 s. That is looser than before for a need of 15 to 60 s, where the old limit asked for up to the line's full rate. |
| 1200507 | Wanted a flooding viewer's other device to finish within a minute, on a spent allowance. The run removed that user only if the flooding device still had its seat. | Always removes it. |

## The sweep of 1d3264e

59 of the seeds 5,000,000 to 5,200,000 failed on the first try. None broke a rule of safety. The twelve that are not uploads were read at 5760462: ten are [a narrow line full of repeats](a-line-full-of-repeats.md), one is the dates above, and one a wrong check.

| Kind | Seeds |
|---|---|
| An upload on a narrow line took too many bytes or dials | 47, such as 5001177, 5012089 and 5051490 |
| Changes still wait after 60 s | 5088295, 5133098, 5142189, 5158121. In the two that we read, the committer's line moved 2 KB in a quarter of a second, and it was still uploading. |
| A board is not caught up, synced, saved or settled after 60 s | 5040161, 5066200, 5089512, 5094554, 5110717, 5110846, 5158449 |
| A board has a gap after 60 s | 5081816 |

## The sweeps after that

| Commit | Seeds | Failed |
|---|---|---|
| d0504be, before its rebase | 5,200,000 to 5,400,000, of which the last few percent were cut off | 3, each with oversized edits on 64 kbit/s |
| 864f8d0, before its rebase | 5,400,000 to 5,412,000 | 0 |
| aa66ee5 | 5,500,000 to 5,700,000 | 7 |

Seeds from 5,412,000 to 5,420,000 and from 5,700,000 to 5,800,000 have been used in part. A sweep of 200,000 takes four minutes on 240 cores. Build it for release: without link-time optimisation, and incrementally, it was about a third slower.

| Seeds at aa66ee5 | Cause | Mend |
|---|---|---|
| 5502347 | **Synced without a saved edit.** An edit waited for one that only a liar held. Given its author's later edits one at a time, `yrs` showed those that did not depend on it, which Yjs never does. A writer built on one of them, and was told "saved". A reader that got them all at once showed neither. | The native document merges a new update with what waits, so an author's edits are shown in order. The cause was found by reading the trace and `yrs`, and is shown by a unit test. |
| 5547407, 5615524, 5641805 | A link's holder had to start again, since relays had dropped the epochs that it followed. For that moment it had no seat, so earlier denials ended the join as a bad link. Its request then seated a device that no longer listened. | Denials count from the new start. |
| 5629309 | A committer on 64 kbit/s fetched a large epoch twice in each new session, lost its turn behind that, and left the relay for it. | One fetch, with a script. A turn that is lost on a full line is not held against the relay, which has no script. |
| 5548164, 5662630 | A device on 64 kbit/s beside a liar that never stops, tells two stories and spoils records. In 5662630 it got 255 KB from an honest relay for one blob of 72 KB, probably the liar's copies as well. In 5548164 it changed relay five times, once to the liar, and read 104 KB of its own keys. | **Not mended.** |

The seeds that passed late showed three more.

| Seed | At rest after | Cause | Mend |
|---|---|---|---|
| 5238073 at d0504be | 45 s | Copies share a seat and its strikes. A locked-out copy's offer of a reset was dismissed, and the relay kept asking its twin, which declined. | The session that offers is asked first. |
| 5573221 at aa66ee5 | 58 s | A blob was freed during its download. The reader took twelve refusals and 7.5 s more before it asked for the snapshot. | It asks after the first, and the download goes on in case that was a lie. |
| 5511022 at aa66ee5 | 59 s | A window of one part never grew over a round trip above 300 ms. | 5d886bc |

At fbbb5a8, seeds 5,700,000 to 5,706,000 pass, and narrow seed 5720967 does not. A device with a change waiting left its relay at the fifth nudge, met the liar, and stayed there until the tenth, 40 s later.

At aa66ee5, 13 seeds took over 50 s, all on 64 kbit/s and most with oversized edits. So a sweep of 200,000 may still meet one or two that take over a minute.

A fix for 5720967 is kept as [a patch](second-relay-nudge.patch). It adds a second threshold for one seed and came too late to be swept, so it is not in the code.

## The sweep at 492c20c

Seeds 6,000,000 to 6,200,000 were fresh. They ran in 25 shares, and four of those were ended a little early by mistake. Four seeds failed, where 59 had at 1d3264e. Seeds from 6,200,000 are unused up to 7,000,000.

| Seed | What failed | Cause |
|---|---|---|
| 6191797 | Synced without a saved edit that raced its author's removal | Probably the check. It excuses such an edit until the device has heard two sound holders, but counts a witness when it is sent. This one arrived 57 ms after the device said synced, and the edit was merged 60 ms later. The check is unchanged. It should count a witness on delivery. |
| 6017063 | A reader on 64 kbit/s lacked a saved edit for 101 s. | Checks of two snapshots filled its line ahead of the blobs that the edit needed. Since 38bd449 a check waits for those, and the run rests in 57 s. |
| 6059454 | A member was two epochs behind until 65.5 s. | The committer, on 64 kbit/s, kept losing its turn and returned to the liar three times. **Not mended.** |
| 6134468 | An upload at 64 kbit/s sent too many bytes. | Not traced. |

## The sweep at 62f503c5

Seeds 95,000,000 to 95,100,000 were fresh, and 23 failed. None was seen to lose an honest writer's saved edit or to fork a group. Model testers traced ten of them, from traces that hide records' contents, so the causes are partly inferred. None is fixed or has a script.
Parts of the ranges that begin at 64,000,000 and 97,000,000, and at each million from 81 to 93, were used while this code was written.

| Seeds | What failed | Cause |
|---|---|---|
| 95001792, 95009136, 95015125, 95018087, 95022494, 95025569 | A newcomer was given deleted text. | [A used link code](bugs/used-link-code-ends-a-renewal-wait.md), [racing snapshots](bugs/racing-snapshot-holds-deleted-text.md) and [a rebuild](bugs/overwrite-during-a-rebuild.md) |
| 95044669, 95050233, 95067842, 95068586, 95073657, 95080259, 95082786, 95090720, 95098610 | The same | Traced later: six used link codes, two racing snapshots, and a rebuild in 95090720. [The first two causes are fixed](what-a-share-waits-for.md). |
| 95078859; 95057822 and 95081649 are not traced | Two devices computed different snapshots from the same inputs. | A relay had changed its key, and only one device had the new charter. The other kept a fence under that key as a waiting record. So the charter is an input that the notice does not name. Merely waiting for the key would let a made-up one stop all snapshots. |
| 95030258; 95063392 is not traced | Members' boards differed at rest. | Writers had signed rival edits. While one device rebuilt, a page that a fold had asked for came ahead of the snapshot, and was merged. `note_snapshot` ignores `is_base` for a snapshot that it has heard of, so the device never read afresh. Any snapshot that is merged over other records should clear `is_read_afresh`, and such pages should stay unmerged. |
| 95045569 | A device lacked an epoch's key. | It proposed a checkpoint and crashed before entering it. A liar withheld that epoch and offered it as a checkpoint, and a Welcome seats everyone but its committer. `handle_trimmed` should ignore a checkpoint for the device's very next epoch, which an honest relay would send itself. |
| 95094960 | The trunks carried 26 times what the devices sent, against a limit of 20. | The check. Forgers' packets enter through `World::inject` and are not counted. With them it is about 7 times. |
| 95090071 | A board did not come to rest. | Not traced |

The audit's first list kept all 17 of its rules on five real relays at that commit, without the lab's background load. Three recorded loads had 15,000 edits and 83 faults, with no lost edit or fork.
In one of them a removed device read edits while it and their senders were cut off with the same two relays, which the guarantees list as what cannot hold.

## The sweep at 0694ad73

The failures of the last sweep had been fixed and scripted, and spaces, sending once, forwarding and the quicker failover were new. Four batches of 3,000 fresh seeds ran whole, and a hang ended four others early, so about 20,000 ran.
Seventeen failed, which is a worse rate than before. Parts of each million from 101 to 112, and of the seeds up to 120,100,000, are now used.

| Seeds | What failed | Cause |
|---|---|---|
| 120002571, 120071012, 120080267, 120092151 | The run never ended. | [A list that never synced](bugs/list-never-syncs-beside-an-open-board.md), traced in the first. All four pass with the fix. |
| 120080796, 120082446 | Members' boards differed at rest. | Traced later: [a rival under the snapshot was read again](reading-afresh.md#what-a-snapshot-covers-may-be-read-again). |
| 120070796, 120072219, 120080209 | The same edits gave different boards. | Each follows refused edits. Traced later: [the interim board](reading-afresh.md#that-was-wrong-and-whole-updates-replaced-it) lacked what a shed edit had deleted. |
| 120072427 | A relay signed for a record before syncing it. | The records are intents. The relay had just skipped to a peer's cut, and `try_cover` seems to take what lies under a cut for held. |
| 120040391, 120050446, 120050964 | A reader never caught up. | It reloads one snapshot at each honest relay. The relay's page is of a liar's branch, and fits nothing in the reader's cursor. All have retired logs. Hiding the past on boards with two stories may have caused this. |
| 120052301, 120052557, 120071470, 120090824 | The same | Not traced |

Of the runs with wrong snapshots, 600 fresh ones passed after the two fixes that earlier seeds led to.

## The sweep at a308da35

Seeds 731,000,000 to 731,023,999 ran on the fixes of 0.7, and **13 of 24,000 failed**, where release 0.6.0 fails about one in 20,000. No check was loosened. We read the end of each trace.

| Seeds | What failed | Cause |
|---|---|---|
| 731012943 | A reader was synced without a saved edit. | [Its lying relay took back what it had said](bugs/relay-ends-a-lag-by-its-word.md). Fixed. |
| 731000161 | A newcomer never caught up. | [Relays named a mark that it could not get](bugs/newcomer-waits-for-a-hidden-mark.md). Fixed. |
| 731010610 | An add never ended. | [One lie about a log stopped each fold](bugs/contradicted-log-stops-folds.md). Fixed. |
| 731001399, 731002263, 731010559, 731013295, 731013911, 731014255, 731023767 | An add took over a minute. | The admin was still uploading the board's snapshot at 64 kbit/s. That is the price of [sharing only without deleted content](presenting-snapshots.md), and a known issue. |
| 731010086, 731019785 | The same | The admin was downloading the board's records on a slow line, to compute that snapshot. |
| 731000323 | A change was still waiting after a minute. | Three running copies of one device took turns to commit, which is a known issue. |

Seeds 732,000,000 to 732,007,499 then ran at 90c8601e, and 7 failed, all for want of progress. In 732000071, 732000735, 732001749, 732006353 and 732007351 a change was still waiting. In 732006646 a reader had not caught up after 90 s, and in 732002556 a relay was copying a blob again that it had held. None of these is traced, and no sweep ran on later code.

## The sweep at 30293ce5

All of 7,000 seeds passed in [the last sweep of 0.8](the-last-sweep-of-0.8.md). Parts of 940,000,000 to 940,019,999 are now used.
