# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Entries describe the code as it was when they were written.
The [manual](../README.md#documentation) describes it as it is. [Bugs](bugs/README.md) have a folder of their own, and so has [what was cut from the manual](cut-from-the-manual). The other folders hold losing designs and probes, and are outside the build.

## The twenty that matter most

| Question | Entries |
|---|---|
| Why this shape? | [What limits the design that we started from](what-limits-filament.md), [everything stored is a record](one-record-mechanism.md), [one polled thread](node-event-loop.md) |
| When is an edit safe? | [What a receipt signs](receipts.md), [pledges](pledges.md), [witnesses, and "synced"](one-tracker-for-witnesses.md) |
| What is a board? | [Its updates](a-board-is-its-updates.md), [snapshots as folds](snapshots-as-folds.md), [secrecy that fails closed](presenting-snapshots.md) |
| Why do changes not duel? | [One committer](one-committer.md), [every intent in each commit](batching-commits.md), [a forgetful acceptor](recovering-votes.md) |
| What does a removal mean? | [Enforcing it](enforcing-a-removal.md), [a removed writer's last edits](removed-writers.md) |
| What happens when relays fail? | [One chooser, and a standby](one-chooser.md), [a protocol that can grow](a-protocol-that-can-grow.md) |
| Where does the time go? | [Forward first](forwarding.md), [what an edit costs](what-an-edit-costs.md), [the last runs of 0.8](the-last-runs-of-0.8.md) |
| How do we know? | [What the simulator taught us](simulator.md) |

Release 0.9 [runs beside 0.8 alone](running-beside-0.8.md).

## Where it began

- [What limits filament, and how this design avoids it](what-limits-filament.md)
- [Baseline](baseline.md)
- [Every change from 0.2.0 to 0.5.0](changes-up-to-0.5.md)
- [The changelog up to 0.7](changelog-up-to-0.7.md)
- [Everything stored is a record in a topic](one-record-mechanism.md)
- [A lock and one task, and calls that never wait](sdk-shape.md)
- [Where the device runs in a browser](browser-worker.md)
- [Splitting the relay and the device into nine crates](moving-the-files.md)

## Edits and receipts

- [What a receipt signs](receipts.md)
- [Keeping a saved edit when its author and one signer are gone](pledges.md)
- [Edit ids and the outbox](edit-ids-and-the-outbox.md)
- [An edit that is saved, and that nobody can apply](what-an-edit-builds-on.md)
- [An edit by a device that cannot tell whether it is a member](a-newcomers-edit.md)
- [What a reader keeps, and for how long](kept-records.md)
- [A log's name proves nothing](names-and-fences.md)
- [What a lying origin could still do to a board](second-stories.md)
- [A board that was open but not live](a-lost-subscription.md)
- [Finding what a relay has missed](repair-feed.md)
- [A relay that returns to find its log trimmed away](trimmed-past-a-signer.md)
- [One ledger of work that is not yet safe](ledger-of-unsafe-work.md)
- [Should an unsynced `board set` yield?](an-unsynced-set-yields.md)

## Boards and snapshots

- [A `board set` is an ordinary edit](a-set-is-an-ordinary-edit.md)
- [Trimming without absent colleagues](trimming-without-absent-colleagues.md)
- [A board is its updates](a-board-is-its-updates.md)
- [Checking a Yjs update before any library sees it](checking-yjs-updates.md)
- [Who confirms a snapshot when one writer works alone](who-confirms-a-snapshot.md)
- [Damage in a device's store](damage-in-a-devices-store.md)
- [Storing what is shown](storing-what-is-shown.md)
- [Attachments on demand, and a large board off the lock](attachments-on-demand.md)
- [What backfill costs a device](backfill-on-a-device.md)
- [What a device keeps of a group](idle-groups-on-devices.md)
- [What grows with age](what-grows-with-age.md)
- [A board's id is its group's and a key](board-ids.md)
- [One tracker for witnesses, and one function for "synced"](one-tracker-for-witnesses.md)
- [Renewing snapshots, so that deleted content stays deleted](renewing-snapshots.md)
- [Retiring logs](retiring-logs.md)
- [A snapshot is a fold of the logs](snapshots-as-folds.md)
- [Undoing a snapshot](undoing-a-snapshot.md)
- [Auditing snapshots](auditing-snapshots.md)
- [Fencing a group with 10,000 boards](fencing-many-boards.md)
- [Which of a group's boards have changed](news-at-relays.md)
- [Reading a board afresh](reading-afresh.md)
- [Spaces on devices](spaces-on-devices.md)
- [What a share waits for](what-a-share-waits-for.md)
- [What an add waits for](what-an-add-waits-for.md)
- [Many boards in the outbox](many-boards-in-the-outbox.md)
- [Compressing large content](compression.md)
- [Why deleting a subdocument leaves its content](deleting-subdocuments.md)
- [Large edits as fragments](fragments.md)
- [Room in a full group, without promises](room-without-promises.md)
- [Versions](versions.md)
- [A status that is true now](a-status-that-is-true-now.md)
- [Presenting a snapshot, so that secrecy fails closed](presenting-snapshots.md)
- [What a version holds, and what ends it](what-a-version-holds.md)
- [Holding a link's guests](holding-a-links-guests.md)
- [What a share cannot hide](what-a-share-cannot-hide.md)
- [Embargoes: an add that waits for no snapshot](embargoes.md)
- [Proposing without promises](early-proposals.md)
- [Ten thousand seats](ten-thousand-seats.md)
- [Viewers that follow an epoch by their slice](viewers-follow-slices.md), a design
- [A group's owner, offboarding and undeleting](owners.md)
- [Signing in anywhere](signing-in.md)
- [Trash, and purging boards](purging-boards.md)

## Consensus

- [One committer, chosen by the relays](one-committer.md)
- [Every waiting intent goes into each commit](batching-commits.md)
- [Commits carry no proposals, and MLS follows a seed](proposals-from-intents.md)
- [When three promises are enough](three-promises.md)
- [Getting a forgetful acceptor back](recovering-votes.md)
- [Proving that a disk is current](proving-a-disk-current.md)
- [Changing the federation without a master](federation-changes.md)
- [A change ends once, and the roster says how](wishes-and-outcomes.md)
- [Where a burst's seconds went](bursts.md)
- [Places for ballots](places-for-ballots.md)
- [Version 4 of the group rules](rules-version-4.md)
- [Version 5 of the group rules](rules-version-5.md)

## Keys, devices and removal

- [Key updates carry over between epochs](key-updates.md)
- [Commit size in a blank tree](blank-trees.md)
- [A Welcome that does not grow with age](chapters.md)
- [Joining and recovering with nobody else online](joining-alone.md)
- [Copies of a device follow each other](copied-devices.md)
- [Copies that reset in turn](copies-that-reset-in-turn.md)
- [No reset or rejoin undoes a key rotation](rotations-that-stay.md)
- [One rule for signatures, and epochs that everyone can follow](one-rule-for-signatures.md)
- [A change is bound to what its author knew](stale-changes.md)
- [No one clock decides](an-agreed-date.md)
- [How fast a member may change a group](allowances-of-changes.md)
- [Link codes, revocations and recovery keys on a majority's word](a-majority-for-devices.md)
- [No seat without a majority's word](checking-new-seats.md)
- [A second review of removal](reviewing-new-seats.md)
- [Two devices that revoke each other](disputed-revocations.md)
- [Revoking in thousands of groups](revoking-in-many-groups.md)
- [Enforcing a removal at a relay that hears late](enforcing-a-removal.md)
- [Which of a removed writer's last edits count](removed-writers.md)
- ["Synced", without an edit that was saved seconds ago](synced-during-a-removal.md)
- [Reviewing removal](reviewing-removal.md)
- [Reviewing the tests that were changed](reviewing-changed-tests.md)
- [Why an old group cannot be rid of short blob ids](short-blob-ids-in-old-groups.md)
- [Outcomes that are true](true-outcomes.md)
- [Detaching a board](detaching-boards.md)
- [Nothing is left behind](nothing-is-left-behind.md)
- [A follower's rights are derived](deriving-a-followers-rights.md)
- [Deleting an account](deleting-an-account.md)
- [Calls of many steps](calls-of-many-steps.md)

## Failures

- [Every doubt has an end](every-doubt-has-an-end.md)
- [One chooser, and a standby](one-chooser.md)
- [Choosing a relay in a crowd](crowds-and-queues.md)
- [Editors first](editors-first.md)
- [Controlling flow at the sender](flow-control.md)
- [The parts of the owner, and the timers](parts-of-the-owner.md)
- [Slow links](slow-links.md)
- [Resuming an upload, and the last misses on slow links](resuming-an-upload.md)
- [Seeing edits while a relay is down](one-relay-down.md)
- [What one device or one peer can cost the rest](asking-too-much.md)
- [A move in one round trip](a-move-in-one-round-trip.md)
- [Taking dormant groups to a new relay](dormant-groups.md)
- [Send once](send-once.md)
- [Less work in a failover, and two neighbours to share it](spreading-a-failover.md)
- [Owners recover by themselves](owners-recover-by-themselves.md)
- [The stalls that were known at 0.6.0](stalls-of-0.6.md)
- [Stepping back by the wait](stepping-back-by-the-wait.md)
- [The ladder: what a slow node gives up](the-ladder.md)
- [Bridging stalls](bridging-stalls.md)
- [Reactions that make less work than they save](cheap-reactions.md)
- [Why devices were away on a calm day](coming-home.md)
- [Why devices kept moving under load, and the rules that stop it](settling.md)
- [Herds, and the refuges that they overload](herds.md)
- [Large teams at the whole peak](large-teams-at-the-whole-peak.md)
- [What a burst costs its cell](what-a-burst-costs-its-cell.md)
- [Recalls wait in line](recalls-wait-in-line.md)

## Failures, before the chooser and flow control

- [When a device leaves its relay](leaving-a-relay.md)
- [A second opinion before failing over](a-second-opinion.md)
- [Failing over at the peak](failing-over-at-the-peak.md)
- [Editors beside starved nodes](editors-beside-starved-nodes.md)
- [What still fed on itself in a starved node](starved-nodes.md)
- [A starved node steps aside](stepping-aside.md)
- [Catching up while short of processor time](catching-up-under-load.md)
- [Serving a storm](serving-a-storm.md)
- [The storm on one machine](a-storm-on-one-machine.md)
- [The storm on separate machines](a-storm-on-many-machines.md)

## Running and upgrading relays

- [One release back](one-release-back.md)
- [A protocol that can grow](a-protocol-that-can-grow.md)
- [Records of a later release](records-of-a-later-release.md)
- [Sets of shards](sets-of-shards.md)
- [Moves without a restart](moves-without-a-restart.md)
- [Reaching every node, and blocking a user](reaching-every-node.md)
- [One command for a relay](one-command-for-a-relay.md)
- [Links that rest](links-that-rest.md)
- [Refilling over long round trips](refilling.md)
- [Attachments in object storage](object-storage.md)
- [A nearly full disk](nearly-full-disks.md)
- [Changing the token key, and limiting a token](limits-on-tokens.md)
- [Gathering the votes of shards that move too fast](gathering-votes.md)
- [Health comes from what a node can do](health-from-what-a-node-can-do.md)
- [Asking the relays for the newest federation](asking-for-the-newest-federation.md)
- [A store far larger than memory](a-large-store.md)
- [Fetching cold data on other threads](fetching-cold-data.md)
- [Relieving a slow machine](relieving-a-slow-machine.md)

## Cost and latency

- [A working day: the start](a-working-day.md)
- [Merging a gesture](gestures.md)
- [Cursors](cursors.md)
- [A lean delivery](a-lean-delivery.md)
- [One beat: cutting what a node pays whatever it carries](one-beat.md)
- [What an edit costs, and how far that is from the floor](what-an-edit-costs.md)
- [A tenth of the peak's working day](a-tenth-of-the-peak.md)
- [Threads or processes around one owner](threads-or-processes.md)
- [One polled thread for the core and its sockets](node-event-loop.md)
- [How long to batch](how-long-to-batch.md)
- [What a delivery costs, and what does not help](device-writes.md)
- [From a p99 of 150 ms to 16](chasing-the-tail.md)
- [Running the peak](the-peak.md)
- [The figures of 0.3.0 and before](figures-of-0.3.md)
- [The figures of single parts](figures-of-the-parts.md)
- [The figures of 0.5.0, in the lab's new terms](figures-of-0.5.md)
- [What 0.6 costs an edit](what-0.6-costs-an-edit.md)
- [Chasers: a second segment for each lone write on a lossy line](chasers.md)
- [Forward first, batch afterwards](forwarding.md)
- [Who serves devices' sockets](socket-threads.md)
- [What a node keeps in memory](what-a-node-keeps-in-memory.md)
- [Cursors as patches](patched-cursors.md)
- [The figures of 0.6, beside 0.5](figures-of-0.6.md)
- [The manual's figures of 0.6](the-manuals-figures-of-0.6.md)
- [What the last model tester of 0.8 broke](last-tester-of-0.8.md)
- [The last check of 0.8's promises](the-last-check-of-0.8.md)
- [The last sweep of 0.8: bugs' cases, the audit and fresh seeds](the-last-sweep-of-0.8.md)
- [A tenth of the peak on 0.6](a-tenth-of-the-peak-on-0.6.md)
- [The whole peak on 0.6](the-whole-peak-on-0.6.md)
- [Where the time goes: the whole peak on 0.7](the-whole-peak-on-0.7.md)
- [Trunks at the peak](trunks-at-the-peak.md)
- [What a turn each millisecond costs](a-turn-each-millisecond.md)
- [Closing the cells](closing-the-cells.md)
- [The lane: what a node does for one edit, cursor or copy](the-lane.md)
- [An eighth of the peak, with health by the wait and closed cells](an-eighth-of-the-peak-on-0.8.md)
- [Cheaper edits](cheaper-edits.md)
- [Leaner trunks, without leaving QUIC](leaner-trunks.md)
- [An eighth of the peak, with bridges and the ladder](an-eighth-after-the-redesigns.md)
- [The peers' side of an edit](the-peers-lane.md)
- [Sieves in front of the index](sieves.md)
- [Following an epoch](following-an-epoch.md)
- [The whole peak on 0.8](the-whole-peak-on-0.8.md)
- [What a node spends whatever its edits](what-does-not-follow-edits.md)
- [Half an hour on a large store](half-an-hour-on-a-large-store.md)
- [The last runs of 0.8: the whole peak, and the limit](the-last-runs-of-0.8.md)

## The app and the package

- [What the screen says](what-the-screen-says.md)
- [Shapes merge by property](shapes-by-property.md)
- [The notes are one text](notes-as-markdown.md)
- [A frozen tab](a-frozen-tab.md)
- [The size of the package](the-size-of-the-package.md)
- [Moving in: Node.js, tokens and imports](moving-in.md)
- [Points are stored where they are on the board](points-on-the-board.md)
- [Reading the package's store on demand](a-store-on-demand.md)
- [Deleting a shape takes it out of the document](deleting-shapes.md)
- [Encrypting a device's store](encrypting-a-store.md)
- [Shredding in a browser](shredding-in-a-browser.md)
- [One set of codes, and a diagnosis in the core](codes-and-diagnosis.md)
- [A first look at a roster](reading-a-roster.md)
- [Attachments stream](streaming-attachments.md)
- [Restoring inside editors, and twice at once](restoring-inside-editors.md)
- [Restores that name their originals](restores-that-name-their-originals.md)
- [Changes to a shape that a restore takes off](changes-during-a-restore.md)
- [Restores that take turns](restoring-in-turn.md)
- [A device's work in proportion](work-in-proportion.md)
- [The worker parks calls in one place, by one table](one-place-to-park-calls.md)
- [Spaces in the app](spaces-in-the-app.md)

## Testing

- [What the simulator taught us](simulator.md)
- [Planted bugs](planted-bugs.md)
- [The last failing seeds](the-last-failing-seeds.md)
- [Sweeping fresh seeds](sweeping-fresh-seeds.md)
- [A line full of repeats](a-line-full-of-repeats.md)
- [A differential test for boards](a-differential-test.md)
- [The audits](audit.md)
- [The checks that were loosened](checks-that-were-loosened.md)
- [Which limits have a proof](which-limits-have-a-proof.md)
- [Where the documents disagreed](where-the-documents-disagreed.md)
- [The rig on 0.5.0, beside other work](rig-beside-other-work.md)
- [A shorter manual, and running its commands](a-shorter-manual.md)
- [When the lab measured itself](lab-generator-limits.md)
- [The lab checks each group where it runs](lab-teams-and-local-verdicts.md)
- [What the lab adds to a wait](what-the-lab-adds.md)
- [A check of the promises under load, with folds and retention](load-check-of-folds-and-retention.md)
- [The last checks of release 0.6.0](checks-of-0.6.md)
- [Why the drill and the mixed releases failed](drill-and-mixed-releases-on-0.6.md)
- [The checks after the last fixes of 0.6.0](checks-after-the-last-fixes-of-0.6.md)
- [The testers of 0.7](testers-of-0.7.md)
- [The later testers of 0.7](later-testers-of-0.7.md)
- [What the fixes of 0.7 cost](what-the-fixes-of-0.7-cost.md)
- [The cases of 0.6, played on 0.7](cases-of-0.6-on-0.7.md)
- [The last testers of 0.7](last-testers-of-0.7.md)
- [The final testers of 0.7](final-testers-of-0.7.md)
- [Faults after the fixes of 0.9](faults-after-the-fixes-of-0.9.md)
- [What became of the narrowed promises and checks](what-became-of-the-narrowings.md)
- [CI in lanes](ci-in-lanes.md)
- [Separate generators in the simulator](separate-generators.md)
- [Slow nodes and reordered trunks in the lab](slow-nodes-in-the-lab.md)
- [Valid runs, and true figures for changes](valid-runs.md)
- [Late or lost](late-or-lost.md)
- [Where a run's time goes](where-a-runs-time-goes.md)
- [The changed tests of 0.8](changed-tests-of-0.8.md)
- [Checking the promises after the lanes](checking-the-promises-after-the-lanes.md)
- [A simulator that finds the testers' bugs](teams-histories.md)
- [The testers of 0.9](testers-of-0.9.md)
- [The changed tests of 0.9](changed-tests-of-0.9.md)

## Trials with their code

- [What a group costs to make and to change](cost-of-a-group/README.md)
- [Sync the device's store beside the edit path](device-store/README.md)
- [Flushing without holding up the log](gentle-flushes/README.md)
- [What libFuzzer found that blind mutation had not](libfuzzer/README.md)
- [What a relay spends on a record](owner-path/README.md)
- [Holding the top rate for a whole minute](saturation/README.md)
- [How a relay lays out its disk](storage-layout/README.md)
- [Trunks: QUIC datagrams with adaptive parity](trunks/README.md)
- [Deleting what was written twice, or by hand](what-is-written-twice/README.md)
