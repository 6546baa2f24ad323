# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Entries describe the code as it was when they were written.
The [manual](../README.md#documentation) describes it as it is. Folders hold losing designs and probes, and are outside the build.

## Where it began

- [What limits filament, and how this design avoids it](what-limits-filament.md)
- [Baseline](baseline.md)
- [Everything stored is a record in a topic](one-record-mechanism.md)
- [A lock and one task, and calls that never wait](sdk-shape.md)
- [Where the device runs in a browser](browser-worker.md)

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

## Boards and snapshots

- [A board is its updates](a-board-is-its-updates.md)
- [Checking a Yjs update before any library sees it](checking-yjs-updates.md)
- [Who confirms a snapshot when one writer works alone](who-confirms-a-snapshot.md)
- [Damage in a device's store](damage-in-a-devices-store.md)
- [Storing what is shown](storing-what-is-shown.md)
- [Attachments on demand, and a large board off the lock](attachments-on-demand.md)
- [What backfill costs a device](backfill-on-a-device.md)
- [What a device keeps of a group](idle-groups-on-devices.md)
- [What grows with age](what-grows-with-age.md)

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

## Failures

- [One chooser, and a standby](one-chooser.md)
- [Choosing a relay in a crowd](crowds-and-queues.md)
- [Controlling flow at the sender](flow-control.md)
- [The parts of the owner, and the timers](parts-of-the-owner.md)
- [Slow links](slow-links.md)
- [Resuming an upload, and the last misses on slow links](resuming-an-upload.md)
- [Seeing edits while a relay is down](one-relay-down.md)
- [A nearly full disk](nearly-full-disks.md)
- [What one device or one peer can cost the rest](asking-too-much.md)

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

## The app and the package

- [What the screen says](what-the-screen-says.md)
- [Shapes merge by property](shapes-by-property.md)
- [The notes are one text](notes-as-markdown.md)
- [A frozen tab](a-frozen-tab.md)
- [The size of the package](the-size-of-the-package.md)
- [Moving in: Node.js, tokens and imports](moving-in.md)

## Testing

- [What the simulator taught us](simulator.md)
- [Planted bugs](planted-bugs.md)
- [The last failing seeds](the-last-failing-seeds.md)
- [Sweeping fresh seeds](sweeping-fresh-seeds.md)
- [A line full of repeats](a-line-full-of-repeats.md)
- [A differential test for boards](a-differential-test.md)
- [The audits](audit.md)
- [A shorter manual, and running its commands](a-shorter-manual.md)
- [When the lab measured itself](lab-generator-limits.md)
- [The lab checks each group where it runs](lab-teams-and-local-verdicts.md)

## Trials with their code

- [What a group costs to make and to change](cost-of-a-group/README.md)
- [Sync the device's store beside the edit path](device-store/README.md)
- [Flushing without holding up the log](gentle-flushes/README.md)
- [What libFuzzer found that blind mutation had not](libfuzzer/README.md)
- [What a relay spends on a record](owner-path/README.md)
- [Holding the top rate for a whole minute](saturation/README.md)
- [How a relay lays out its disk](storage-layout/README.md)
- [Trunks: QUIC datagrams with adaptive parity](trunks/README.md)
