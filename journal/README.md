# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Entries describe the code as it was when they were written.
The [manual](../README.md#documentation) describes it as it is. [Bugs](#bugs) have a folder of their own. The other folders hold losing designs and probes, and are outside the build.

## Where it began

- [What limits filament, and how this design avoids it](what-limits-filament.md)
- [Baseline](baseline.md)
- [Every change from 0.2.0 to 0.5.0](changes-up-to-0.5.md)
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
- [One ledger of work that is not yet safe](ledger-of-unsafe-work.md)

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

## Failures

- [One chooser, and a standby](one-chooser.md)
- [Choosing a relay in a crowd](crowds-and-queues.md)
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
- [A tenth of the peak on 0.6](a-tenth-of-the-peak-on-0.6.md)
- [The whole peak on 0.6](the-whole-peak-on-0.6.md)
- [Where the time goes: the whole peak on 0.7](the-whole-peak-on-0.7.md)
- [What a turn each millisecond costs](a-turn-each-millisecond.md)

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
- [What became of the narrowed promises and checks](what-became-of-the-narrowings.md)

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

## Bugs

Each file in `bugs/` says who found a bug, how it showed, what caused it, how it was fixed and which test shows it. Most were found by model testers.
Those marked as open or partly open are among the [known issues](../README.md#known-issues).

[What the fixes cost an edit](what-the-fixes-cost.md) has the timing of them all together. [Another page](known-bugs-of-0.4.0.md) says what became of each bug that was known at 0.4.0.

### Saving, refused work and the device's store

- [A nearly full disk stopped a device in Node.js](bugs/compaction-fills-the-disk.md)
- [A damaged row made an edit saved without what it built on](bugs/damaged-row-forgets-a-premise.md)
- [A demotion dropped an unsaved version](bugs/demotion-drops-an-unsaved-version.md)
- [A former member's export lacked own edits that had turned out to be saved](bugs/export-drops-edits-proved-saved.md)
- [A renaming of logs missed two kinds of place](bugs/renaming-misses-two-places.md)
- [A streamed attachment was whole in memory with two relays, or when it was uploaded again](bugs/uploads-are-whole-in-memory.md)
- [A wait for the work so far could end before a version was listed](bugs/wait-ends-before-a-version-is-listed.md)
- **Partly open:** [A viewer cannot hand in a saved edit that only it has](bugs/viewer-cannot-hand-in-an-edit.md)
- [A power cut can take an edit that a device has shown](bugs/power-cut-takes-a-shown-edit.md)
- [`board set` exited with 0, and lost to a former writer's older value](bugs/record-set-loses-to-former-writer.md)
- [`board set` took effect twice, and undid a later edit](bugs/set-applied-twice.md)
- [With a full disk, an export overwrote a good one and exited with 0](bugs/manual-full-disk-export-overwrites.md)
- [`recover` in a used home called the right key wrong](bugs/manual-recover-calls-right-key-wrong.md)
- [A device that was turned down waited for ever to save its own board](bugs/turned-down-device-keeps-saving.md)
- [A device accepted a recovery key whose replacement never happened](bugs/unconfirmed-key-is-accepted.md)
- [A backup that was copied over a killed device's folder was ruined](bugs/backup-over-a-killed-home.md)
- [A lock that is sent late throws out a recovered device](bugs/late-lock-throws-out-recovered-device.md)
- [An import that shared a client id with the board changed another key](bugs/import-shared-client-id.md)
- **Partly open:** [A browser that its own unsent work had filled never sent it](bugs/browser-full-storage-never-drains.md)
- [After a deployment, signing out erased nothing](bugs/browser-sign-out-after-deploy.md)
- [A tab that was frozen in the middle of a write kept the others out of the store](bugs/browser-frozen-tab-blocks-takeover.md)
- [A recovery stalled when the tab that began it closed](bugs/browser-recovery-after-takeover.md)
- [A change in flight at a takeover rejected, and still took effect](bugs/takeover-rejects-change-that-happens.md)
- [`close()` rejects for a document that is wholly saved](bugs/fixboards-close-rejects-saved-document.md)
- [Damage at the end of a store's log dropped `local` edits without an error](bugs/client-node-log-damage-silent.md)
- [One changed bit in a row's key hid an unsent edit](bugs/client-k7-damaged-key.md)
- [One download that did not fit stopped a browser's device for good](bugs/clients-download-fills-browser-for-good.md)
- [A board id with a line break half worked](bugs/client-board-id-with-newline.md)
- [A client that had ended could erase the next user's device](bugs/client-ended-client-signs-out-next-user.md)
- [A demoted editor's document kept an edit that did not count, with no `reset`](bugs/merge-late-edit-no-reset.md)
- [A device opened with another federation's file, and said that it was published](bugs/reports-other-federation.md)
- [A disconnected provider called a new attachment saved](bugs/client-disconnected-attachment-saved.md)
- [A document's content was called saved before the device had joined](bugs/client-saved-before-joining.md)
- [A killed Node.js process lost an edit that it had shown](bugs/client-node-kill-loses-shown.md)
- [In Node.js, a folder's second client could not add a `Blob`](bugs/fixweb-node-blob-second-client.md)
- [A saved edit was reported as refused after a restart](bugs/core-saved-edit-later-refused.md)
- [A user's own leave overtook its earlier work](bugs/clients-leave-overtakes-own-work.md)
- [After a refusal the export was empty](bugs/client-export-after-refusal-is-empty.md)
- [After an `update` listener had thrown, edits were called saved and never stored](bugs/reports-throwing-listener.md)
- [After an undo in an SDK app, browsers never showed its later edits](bugs/clients-sdk-undo-hides-later-edits.md)
- [An `ArrayBuffer` or a `Blob` was saved as an empty attachment](bugs/reports-empty-attachment.md)
- [An attachment that was given up went from `local` to `saved`](bugs/client-refused-attachment-saved.md)
- [An author stopped resending to a signer that had lost its disk](bugs/fixremoval-rests-at-wiped-holder.md)
- [An update that was applied before the board had loaded was never stored](bugs/client-update-before-load.md)
- [`close()` resolved although the disk had refused the edits](bugs/client-close-on-full-disk.md)
- [`destroy()` dropped edits that were made just after the provider](bugs/reports-early-destroy.md)
- [Offline edits vanished under `saved` after a removal and a new add](bugs/client-readded-saved.md)
- [`open()` destroyed a store without `CURRENT`, and `erase()` could not erase a damaged one](bugs/reports-node-store-damage.md)
- [`open({ recoveryKey: null })` failed another tab's worker](bugs/null-secret-fails-the-worker.md)
- [`signOut()` after `process.chdir` erased another device](bugs/reports-signout-wrong-folder.md)
- [`signOut()` erased refused edits and waiting changes](bugs/client-signout-refused.md)
- [`signOut()` ignored edits that a provider had yet to hand over](bugs/clients-signout-ignores-providers.md)
- [`signToken` signed with a key from a comment](bugs/reports-sign-token-comments.md)
- [The package's export was empty or old, without an error](bugs/client-export-unread.md)
- [The recovery key stayed in the folder after it was confirmed](bugs/client-recovery-key-stays-in-node-store.md)
- [The SDK's `flush` succeeded for refused work](bugs/client-sdk-flush-refused.md)
- [The state was `local` before an attachment was on the disk](bugs/client-attachment-local-before-disk.md)
- [`whenSaved()` resolved at once inside a Yjs observer](bugs/client-whensaved-in-observer.md)
- [A cleared board stayed in the device's files](bugs/cleared-board-stays-on-disk.md)
- [An edit in a reloaded subdocument was called saved, and was lost or garbled](bugs/reloaded-subdocument-loses-edit.md)
- **Partly open:** [A tab could not store its edits once the app's server was gone](bugs/second-tab-cannot-take-over.md)
- [The package took senseless arguments, and a closed client kept things](bugs/senseless-arguments-and-closed-clients.md)
- **Partly open:** [Clearing a board filled the disk, and the device no longer opened](bugs/shredding-fills-the-disk.md)
- **Partly open:** [Two new checks turned down what 0.5.0 allowed](bugs/checks-that-refused-too-much.md)
- [The browser's test of claims failed in one run of five](bugs/claims-test-met-the-claimant.md)
- [A device dialled without a pause when four relays refused it](bugs/dial-loop-with-one-relay.md)
- [An edit just after a visit was never unread](bugs/edit-after-a-visit-is-never-unread.md)
- [A store that ran out of room as it took a key did not open](bugs/no-room-to-take-a-key.md)
- [Each member who came with a copy of a board uploaded all of it](bugs/preloaded-copy-sent-again.md)
- [A refused call gave a store its key](bugs/refused-open-takes-key.md)
- **Partly open:** [Reloading a subdocument lost edits that were called saved](bugs/reloaded-subdocuments-lose-edits.md)
- [A device whose relay was behind shared a board without a renewal](bugs/sharer-at-a-lagging-relay.md)
- [Two stories opened a board's past to newcomers](bugs/two-stories-open-the-past.md)
- [The package did not start from esbuild's bundle, or from another origin](bugs/worker-not-found.md)
- [A rebuild hides a removed writer's saved edits](bugs/rebuild-hides-saved-edits.md)
- **Partly open:** [A made-up graft hid a saved edit](bugs/made-up-graft-hides-a-saved-edit.md)
- [A relay signed for a skipped intent in an outline](bugs/receipt-for-an-outline-across-a-cut.md)
- **Open:** [A path with long slots passes for a narrow line](bugs/slotted-path-passes-for-narrow.md)
- [Two new requests had no bounds](bugs/unbounded-prompts-and-fenced-pages.md)
- [Two calls on one device restored a version twice](bugs/double-click-restores-twice.md)
- [A large edit that was both finished and abandoned split members](bugs/finished-and-abandoned.md)
- [An add that was aborted late added its attachment](bugs/late-abort-adds-the-attachment.md)
- [Tokens with the same limit shared one allowance](bugs/limited-tokens-that-are-equal.md)
- [A paste that did not fit kept out everyone's keystrokes](bugs/paste-takes-all-room.md)
- [A version disclosed an attachment that it never showed](bugs/version-holds-an-attachment-that-was-absent.md)
- [An erasure came ahead of the automatic version](bugs/version-missed-while-the-date-is-unknown.md)
- [A newcomer read deleted content if the only other writer was removed during the add](bugs/a-proposal-outlives-its-confirmer.md)
- [A discarded edit is published](bugs/discarded-edit-is-published.md)
- [`group clear` left a postponed edit in the store, and a later add published it](bugs/clear-leaves-postponed-edit.md)
- [`board import` exited with 0 for content that no running relay had](bugs/import-exits-0-for-unsaved-content.md)
- **Partly open:** [A board of over a billion bytes stopped every native member's client](bugs/large-board-stops-every-device.md)
- [`leave()` went ahead although a disconnected provider held edits](bugs/leave-overtakes-disconnected-edits.md)
- [`leave()` overtook a file that was being added](bugs/leave-overtakes-streamed-attachment.md)
- [A paste that release 0.5 had queued was called saved, and no member could read it](bugs/old-paste-lost-in-new-group.md)
- [An editor's first edits were refused for a role that it no longer had](bugs/old-welcome-refuses-early-edits.md)
- [On a closed further board, a refused attachment did not go out when its author could write again](bugs/refused-attachment-stays-on-further-board.md)
- [A refused title could not be exported or sent again](bugs/refused-title-cannot-be-had-back.md)
- [A refused upload stranded the snapshot that would have made room](bugs/refused-upload-strands-the-snapshot-that-makes-room.md)
- [`board restore` and `board unset` exited with 0 for an edit that no running relay had](bugs/restore-and-unset-exit-0-unsaved.md)
- [After a restart, an edit was called saved while no relay in use had what it built on](bugs/saved-before-its-premise.md)
- [In the SDK an undo erased a colleague's edit](bugs/sdk-undo-erases-a-colleagues-edit.md)
- [In the SDK an undo inside a closure was never sent](bugs/sdk-undo-inside-a-closure-is-never-sent.md)
- [An upload's `Pending` never ended if another member removed the attachment](bugs/sdk-upload-pending-never-ends.md)
- [`signOut()` erased the device while another tab held edits that could not be sent](bugs/signout-ignores-other-tabs-subdocument.md)
- [`sync` exited with 0 while an attachment was only on the device](bugs/sync-exits-0-with-attachment-unsaved.md)
- [Typists uploaded each other's paste again every few seconds](bugs/typists-republish-a-paste-without-end.md)
- [After a restart, a provider said `saved` while a subdocument's edit had reached no relay](bugs/unsent-subdocument-called-saved.md)
- [After a restart, edits that only waited for a seat were called refused](bugs/waiting-edit-called-refused.md)
- [After long work beside two relays, a device took many seconds to start](bugs/work-beside-two-relays-grows-quadratically.md)
- [A group could not be cleared if the user was out before its device had joined](bugs/group-never-joined-cannot-be-cleared.md)

### The command line

- [A mistyped id of a further board made a new board](bugs/mistyped-id-makes-a-board.md)
- **Open:** [A group under newer rules keeps the command line of 0.6 from revoking](bugs/new-group-stops-old-device-revoking.md)
- [A user of 0.6 who had been away for a month could not revoke a device](bugs/month-away-cannot-revoke.md)
- [`board versions` calls an automatic version `null`](bugs/automatic-version-is-listed-as-null.md)
- [`board import` exited with 0 before all of it was saved](bugs/import-confirmed-too-soon.md)
- [An export that ran out of room destroyed the earlier one](bugs/failed-export-destroys-earlier.md)
- [A postponed edit was in no export, and was erased when refused](bugs/clients-postponed-edit-erased.md)
- [Four commands said or did more than the device knew](bugs/manual-commands-on-an-unread-board.md)
- [A backup made an expired link code work again](bugs/manual-backup-revives-link-code.md)
- [After all five relays were restored, nobody published the lost directories again](bugs/manual-restore-loses-directories.md)
- [A restored home made its postponed edits again](bugs/manual-backup-replays-postponed-edits.md)
- [`group remove` exited with 0 while the user stayed](bugs/manual-remove-exits-0-user-stays.md)
- [A right secret was called invalid after an editor had saved it](bugs/reports-secret-with-bom.md)
- [`board export --yjs` silently applied refused edits](bugs/clients-export-yjs-applies-refused-edits.md)
- [`board set` dropped its edit while the relays refused the release](bugs/ops-edit-dropped-between-versions.md)
- [`board set` exited with 0, and the key kept its older value](bugs/clients-set-on-stale-board-loses.md)
- [`board unset` exited with 0 offline, and deleted nothing](bugs/client-unset-offline-exits-0.md)
- [`board watch` ignored Ctrl-C while its output was full](bugs/reports-watch-misses-interrupt.md)
- [`board watch` showed an old board once the relays refused the device](bugs/clients-watch-silent-when-shut-out.md)
- [`group add` said that a user was not added who was](bugs/fixkeys-add-exits-1-but-adds.md)
- [`group clear` erased refused edits that had never been reported](bugs/fixkeys-clear-erases-refused-unreported.md)
- [`invite join` counted the wait for the link against its timeout](bugs/reports-invite-paste-timeout.md)
- [One postponed edit held up later ones while two relays were up](bugs/clients-postponed-edit-blocks-two-relays.md)
- [With an expired token, commands exited with 1 and took effect later](bugs/operating-refused-token-change-happens.md)
- [With three full relays, `board set` exited with 3 for an edit that was saved](bugs/fixremoval-set-never-ends-with-three-full.md)
- [`board versions` called an automatic version "null"](bugs/automatic-version-named-null.md)
- [`changes` listed a committed change as waiting](bugs/changes-lists-a-committed-change-as-waiting.md)
- [The command line called an answer complete while a claim stood](bugs/claim-exits-with-0.md)
- [An expired token made `sync` exit with 1](bugs/expired-token-makes-sync-exit-1.md)
- [A leave after an offline `board set` never ended](bugs/leave-after-offline-set-never-ends.md)
- **Partly open:** [An offline `board set` loses half the time to a value from before it](bugs/offline-set-loses-to-an-older-value.md)
- [A saved offline `board set` was called refused](bugs/saved-offline-set-is-called-refused.md)
- [A saved offline `board set` was repeated over later values](bugs/saved-offline-set-overwrites-later-values.md)
- [Three operators' blocks shut a user out](bugs/three-blocks-shut-a-user-out.md)
- [After a fast clock was mended, a later offline `board set` lost](bugs/mended-clock-loses-later-set.md)
- [Release 0.6 replaced a recovery key that a hidden group still needed](bugs/old-cli-replaces-key-past-hidden-group.md)
- [A revocation by 0.6 succeeded while the thief kept a hidden group](bugs/old-revocation-succeeds-while-thief-stays.md)

### Boards, snapshots and syncing

- [A lying relay could keep an add from ending by sending empty pages](bugs/liar-starves-a-shares-fold.md)
- [One lie about a log kept an add from ending](bugs/contradicted-log-stops-folds.md)
- [A newcomer loaded its snapshot again and again, and never caught up](bugs/newcomer-waits-for-a-hidden-mark.md)
- [A lying relay could make a reader that was behind call itself synced](bugs/relay-ends-a-lag-by-its-word.md)
- [An audit objects to a snapshot that has lost nothing](bugs/audit-objects-to-a-right-snapshot.md)
- [A newcomer never read a board whose snapshot was both confirmed and presented](bugs/confirmation-hides-a-presentation.md)
- [A relay that hid a feature made a device skip a record](bugs/hidden-feature-skips-a-record.md)
- [A reader that had been behind was synced without a removed writer's saved edit](bugs/lag-ends-before-a-verdict.md)
- **Partly open:** [An editor on 0.6 never read a presented board after the absent writer was removed](bugs/old-newcomer-never-reads.md)
- **Partly open:** [After a second share, relays trimmed an editor's edits on one user's word](bugs/one-user-trims-anothers-edits.md)
- [A synced list lacked a saved board whose title was refused](bugs/synced-list-lacks-an-untitled-board.md)
- [A board stayed synced for 20 s while a paste arrived](bugs/synced-while-a-paste-arrives.md)
- [A device reports `Synced` before `Online`, and the lab takes it to catch up for ever](bugs/synced-before-online.md)
- [A wrong snapshot that is confirmed destroys history](bugs/wrong-snapshot-destroys-history.md)
- **Partly open:** [Some updates left items in different orders](bugs/crafted-orders.md)
- [A large edit's record outran its blob](bugs/large-edit-outruns-its-blob.md)
- [An upgraded reader builds on a blob that no relay in reach has](bugs/upgraded-reader-builds-on-lost-blob.md)
- [Repeated chunks passed for a whole blob](bugs/repeated-chunks-pass-for-a-blob.md)
- [A synced board lacked an edit behind a blob that two missing relays held](bugs/majority-edit-behind-scarce-blob.md)
- [A loaded document shows undone text in another order](bugs/loaded-undo-shows-other-order.md)
- [One relay could make a device drop a blob and call it saved](bugs/record-one-liar-fakes-saved-blob.md)
- [A reader stayed at a relay that spoiled every page](bugs/liar-spoils-every-page.md)
- **Open:** [A viewer can wait for a writer behind a late fence](bugs/viewer-waits-behind-a-late-fence.md)
- [A removed writer's saved edit stopped counting after two disks were lost in turn](bugs/core-removed-writers-edit-lost-for-good.md)
- [A writer that signed twice split boards](bugs/signing-twice.md)
- [A snapshot could carry forged waiting records](bugs/snapshot-waiting-records-unchecked.md)
- [A snapshot hid an attachment's removal that had yet to be sent](bugs/data-removal-hidden-by-snapshot.md)
- [A viewer could set another member's awareness state](bugs/merge-presence-under-anothers-id.md)
- [With two relays, each start of a device stored others' edits again](bugs/record-closed-board-stored-again.md)
- [Reading a board with large edits wrote the square of its size](bugs/record-large-edits-quadratic-read.md)
- [No board synced while two relays each had one node down](bugs/record-no-sync-two-nodes-down.md)
- **Partly open:** [After all five relays were restored, nobody sent the lost edits again](bugs/ops-k5-restore-all-five.md)
- [A viewer forgot that it held what restored relays had lost](bugs/fixboards-viewer-forgets-restore.md)
- **Partly open:** [An editor could swap a snapshot after it was checked](bugs/merge-snapshot-swapped-after-check.md)
- **Partly open:** [Fourteen bytes made `board show` run for ever](bugs/merge-k22-text-in-array-hangs.md)
- [A full relay forgot on a restart what it had turned away](bugs/data-full-relay-restart.md)
- [A native board showed an edit ahead of its author's earlier one](bugs/record-edit-shown-out-of-order.md)
- [A new editor with `gc: false` brought deleted text back](bugs/merge-history-revives-deleted.md)
- [A plain import took over the history of the board that it was exported from](bugs/client-import-inherits-history.md)
- [A second import with `--keep-history` exited with 0 and kept nothing](bugs/client-keep-history-reimport.md)
- [A synced board lacked a removed writer's saved edit](bugs/member-k12-synced-without-edit.md)
- [After all five relays were restored, a writer's new edits were saved and nobody saw them](bugs/fixboards-saved-edits-hidden-after-restore.md)
- [`attachment(id)` handed out a removed attachment](bugs/client-removed-attachment-returned.md)
- [Deeply nested types crashed every member that deleted them](bugs/merge-nested-types-crash.md)
- [`move-in.js` moved only the first update of a file](bugs/client-move-in-drops-trailing-updates.md)
- [Not reproduced: a removed writer's unsaved edit appears minutes later](bugs/pending-edit-appears-at-a-second-removal.md)
- [Two healthy relays could not serve a trimmed board](bugs/data-two-relays-one-missed-trim.md)
- [With one relay, a newcomer could not open a board that had a new snapshot](bugs/newer-snapshot-lacks-endorsements.md)
- [Text that was deleted before a board was shared reached its guests](bugs/deleted-text-reaches-later-guest.md)
- **Partly open:** [A closed board had news that were the user's own edits](bugs/own-edits-are-news.md)
- [A sync ended at once, though two witnesses named a saved edit](bugs/sync-ignores-two-witnesses.md)
- [A guest who was added just before a removal got deleted text](bugs/add-before-removal-skips-renewal.md)
- [A device gave two logs one name, and panicked](bugs/log-renamed-onto-a-retired-one.md)
- [A newcomer could read deleted content by signing in as another user](bugs/newcomer-signs-in-as-another-user.md)
- [An objection could make a node keep far too much, or for far too long](bugs/objection-keeps-too-much.md)
- [An objection could stay unanswered though a writer was there](bugs/objection-never-answered.md)
- [Retired logs were news on a closed board](bugs/retired-logs-are-news.md)
- [A new round could start from the wrong snapshot, or not at all](bugs/round-starts-from-wrong-snapshot.md)
- [Undoing a snapshot did not save an attachment that it had wrongly released](bugs/undo-erases-live-attachment.md)
- [Content that no edit has deleted reaches later guests](bugs/hidden-content-reaches-later-guest.md)
- **Partly open:** [A relay that is behind gives a newcomer deleted text](bugs/lagging-relay-serves-deleted-text.md)
- [A used link code ends an add's wait for its renewal](bugs/used-link-code-ends-a-renewal-wait.md)
- [A snapshot that has raced a renewal gives a newcomer deleted text](bugs/racing-snapshot-holds-deleted-text.md)
- [A value that is set during a rebuild does not replace the device's own earlier one](bugs/overwrite-during-a-rebuild.md)
- [A device that loses a board's footing keeps a wrong snapshot](bugs/lost-footing-keeps-a-wrong-snapshot.md)
- [A liar's short story under the others' trim stops every sync](bugs/story-under-a-trim-stops-syncs.md)
- [A device that stepped back in a retired log never synced again](bugs/mark-outlives-its-logs.md)
- [A closed board's news waited for the end of a snapshot's check](bugs/news-waits-for-a-snapshot-check.md)
- [Two writers computed different snapshots after a relay changed its key](bugs/folds-differ-after-a-key-change.md)
- [An heir freed the snapshot that its retained records start from](bugs/heir-frees-its-starting-snapshot.md)
- [A hire read deleted text in a space with a few dozen boards](bugs/hire-outruns-a-spaces-renewals.md)
- [An objector asked only its own relay](bugs/objector-asks-one-relay.md)
- [A rebuild that skipped the snapshot left members with different boards](bugs/rebuild-skips-the-snapshot.md)
- [A sync overlooks one witness's head under a trim](bugs/sync-overlooks-a-claim-under-a-trim.md)
- **Partly open:** [Two costs of copying a deleted shape back](bugs/undone-deletion-beats-an-old-edit.md)
- [A wrong snapshot that raced the new round made its loss permanent](bugs/wrong-snapshot-races-the-new-round.md)
- [A list never synced while an unproven board was open](bugs/list-never-syncs-beside-an-open-board.md)
- [A newcomer reloaded one snapshot for ever](bugs/story-hidden-past-any-offered-snapshot.md)
- [A sync ended after its reader had stepped back](bugs/sync-ends-after-a-step-back.md)
- [A group that is deleted during its move stays in the bucket](bugs/group-deleted-during-its-move-stays-in-the-bucket.md)
- [A snapshot that was loaded twice held up a writer's edits](bugs/snapshot-loaded-twice-makes-orphans.md)
- [A board was called synced without a removed writer's saved edits](bugs/carried-edit-misses-a-storys-fence.md)
- [One member counted a removed writer's late edit, and boards differed for good](bugs/fences-pass-to-another-story.md)
- [One liar could keep an attachment from a relay for ever](bugs/long-stories-are-never-copied.md)
- [A removed writer's edit is published again although a snapshot has it](bugs/snapshot-ends-no-doubt.md)
- **Partly open:** [A reader found no way from a snapshot into a log](bugs/snapshot-leads-into-no-story.md)
- [A version holds an attachment that was added after it](bugs/version-holds-a-later-attachment.md)
- **Partly open:** [A false invitation slowed an upload by a third](bugs/false-invitation-slows-an-upload.md)
- [A liar that gave a log the name of a mark stalled a newcomer at every relay](bugs/liar-takes-a-marks-name.md)
- [A second writer overtakes a sole writer's renewal](bugs/second-writer-overtakes-a-renewal.md)
- [A group's first board was kept current only once](bugs/first-board-not-kept-current.md)
- [With two relays, only four kept boards were read](bugs/kept-boards-stall-with-two-relays.md)
- [Beside two relays, a restore succeeded and changed nothing](bugs/restore-beside-two-relays-does-nothing.md)
- [A made-up graft kept a saved edit at one relay](bugs/rootless-graft-passes-for-a-copy.md)
- [A board that had fallen far behind stayed synced](bugs/synced-while-behind.md)
- [A board said for minutes that a relay claims more, after it had stopped](bugs/claim-outlasts-its-relays-word.md)
- [A device could make no snapshot after a relay had misnamed a retired log](bugs/fold-lacks-a-forgotten-log.md)
- **Partly open:** [In a full group, relays trimmed on one user's word](bugs/full-group-trims-on-one-users-word.md)
- [A wrong round kept later rounds from the right snapshot](bugs/wrong-round-hides-the-right-start.md)

### Versions and attachments

- [A deleted version survived its opening](bugs/deleted-version-survives-an-opening.md)
- **Partly open:** [An offline removal undid a restore of the file](bugs/offline-removal-undoes-a-restore.md)
- [Two removals with equal gaps undid a restore](bugs/equal-gaps-undo-a-restore.md)
- **Open:** [A mended restore swallows a removal](bugs/mended-restore-swallows-a-removal.md)
- **Partly open:** [A version that release 0.6 had begun was called saved, or dropped](bugs/old-unsent-version.md)
- **Partly open:** [Two running copies of a device ended a listed version](bugs/two-copies-end-a-version.md)
- **Partly open:** [The hashes of a version's unknown ids outlive the version](bugs/claims-outlive-their-versions.md)
- **Partly open:** [A version lacked a file that was named before its author came online](bugs/version-lacks-a-file-named-early.md)
- **Partly open:** [A restore overwrote later values that were on their way](bugs/kept-restore-overwrites-later-values.md)
- [A restore spread a later format to the end of the text](bugs/kept-restore-spreads-formats.md)
- [A restore that spared later words deleted their block in BlockNote](bugs/restore-deletes-blocknote-block.md)
- [A backup in a full group deleted a saved version](bugs/backup-deletes-a-saved-version.md)
- [A removal on a closed board erased an upload that a version held](bugs/closed-board-removal-drops-upload.md)
- [A removal on a closed board took a file out of a saved version](bugs/closed-board-removal-empties-version.md)
- [An edit during `versions()` got into the automatic version](bugs/edit-during-versions-call-spoils-automatic-version.md)
- **Partly open:** [Held attachments past 1,024 kept edits out](bugs/held-attachments-past-1024-keep-edits-out.md)
- [A move closed a restored attachment to later members](bugs/move-closes-a-restored-attachment.md)
- [A user who replaced its devices lost its versions](bugs/new-laptop-loses-versions.md)
- [An offline removal took a file out of later versions](bugs/offline-removal-empties-later-version.md)
- [A read of a removed upload never ended](bugs/read-of-removed-upload-never-ends.md)
- [A refused restore was saved without its files](bugs/refused-restore-saved-without-files.md)
- [Another member's removal erased the only copy of a held file](bugs/removal-erases-upload-of-restored-file.md)
- [A second removal put a file into later versions](bugs/second-removal-opens-attachment-to-newcomers.md)
- [Signing out lost the automatic version](bugs/sign-out-loses-automatic-version.md)
- [A signed-out browser kept a sole user from making room](bugs/signed-out-browser-keeps-a-sole-user-full.md)
- [A slow clock took a file out of saved versions](bugs/slow-clock-removal-escapes-versions.md)
- [A version was dropped while its maker was away](bugs/version-dropped-after-a-week-away.md)
- [A wrong clock hid automatic versions](bugs/wrong-clock-hides-automatic-versions.md)
- [Two quick rounds let a relay erase a live attachment](bugs/two-quick-rounds-erase-an-attachment.md)
- [A newcomer's version took a file from a late one](bugs/newcomers-version-empties-a-late-one.md)
- [A version between two removals of one second loses a file](bugs/two-removals-in-a-second.md)

### Deleted content

- [A newcomer got deleted text in seed 560001371](bugs/newcomer-gets-deleted-text-in-a-seed.md)
- [An add waited for good in a full group, and a later leave behind it](bugs/add-waits-in-a-full-group.md)
- [A restored backup shared the text that its device had deleted since](bugs/backup-shares-its-own-deleted-text.md)
- [A guest read the deleted text of a board that its inviter had seen only empty](bugs/board-opened-empty-is-never-renewed.md)
- **Partly open:** [A snapshot's size tells whether a guess matches a secret](bugs/compressed-sizes-tell-a-guess.md)
- **Partly open:** [A link that was used soon after a deletion showed the deleted content](bugs/link-used-soon-after-a-deletion.md)
- **Open:** [A newcomer gets the names of earlier versions, and can ask for old titles](bugs/names-and-titles-reach-newcomers.md)
- [The late answer to an objection gave a guest deleted text](bugs/objection-uncovers-deleted-text.md)
- [A refilled relay gave a guest deleted text once its inviter was no admin](bugs/refilled-relay-forgets-a-presentation.md)
- [Without safeguards, a share could skip its wait for a confirmation](bugs/share-skips-its-only-wait.md)
- **Partly open:** [With one editor away, adds fill the group until no edit is saved](bugs/absent-editor-lets-shares-fill-the-group.md)
- [An add that waited for its snapshot held up a deletion, and removals behind that](bugs/waiting-add-blocks-delete-and-removal.md)
- [After 65 shares with an editor away, an early guest is served deleted content](bugs/sixty-fifth-share-uncovers-deleted-text.md)
- [A newcomer got deleted text while the other editor was offline](bugs/absent-colleague-leaks-deleted-text.md)
- [An add that was asked for in an outage skipped its renewal](bugs/add-in-an-outage-skips-renewal.md)
- [An add skipped its renewal after any refusal at the quota](bugs/add-skips-renewal-after-a-past-quota-refusal.md)
- [A newcomer got a further board's deleted text although the other writer was online](bugs/connected-colleague-leaks-a-further-boards-deleted-text.md)
- [An admin shared boards that it had never opened without renewing them](bugs/sharer-never-opened-the-board.md)
- [Short runs never made the renewal that a deletion was owed](bugs/short-runs-never-renew-a-closed-board.md)
- [An add during an upload skipped its renewal](bugs/upload-makes-add-skip-renewal.md)
- [A refilled relay gave a guest deleted text after many shares](bugs/refilled-relay-forgets-merged-trims.md)
- [A share skipped a board that only two relays held](bugs/share-skips-a-board-that-two-relays-hold.md)
- [Guests saw an empty board after its author had drawn and left](bugs/draw-and-close-blanks-the-link.md)
- [Snapshots for a link's guests filled the group](bugs/guests-fill-the-group.md)
- [A full group with a waiting guest stayed full](bugs/held-guest-stops-confirmations.md)
- [After an editor's fifth command, a link's guests waited](bugs/fifth-command-leaves-guests-waiting.md)
- [A link's guest on 0.6 read nothing beside an editor that was online](bugs/old-guest-waits-beside-online-editor.md)
- [A sleeping writer kept a link's guest waiting](bugs/sleeping-writer-keeps-guest-waiting.md)
- [A waiting guest downloaded a removed attachment](bugs/held-guest-gets-removed-attachment.md)

### Removal, revocation and consensus

- [A relay that held a revocation could assent to the device's seat](bugs/blind-assent-seats-a-revoked-device.md)
- [A reboot hid a dropped voter, and gathering forked a group](bugs/reboot-hides-a-dropped-voter.md)
- [A revocation was called refused, and held](bugs/refused-revocation-holds.md)
- **Partly open:** [Apps were told of a removal before senders could leave a relay that was cut off](bugs/removal-is-told-before-senders-leave.md)
- [A member that proposes two values made an epoch wait for all five relays](bugs/member-proposes-twice.md)
- [A device that took a new seat from a checkpoint forgot that there were newer epochs](bugs/seat-in-a-checkpoint-forgets-newer-epochs.md)
- [Six of 3,000 fresh seeds failed around a removal](bugs/seeds-that-fail-at-a-removal.md)
- [Relays forgot a committed epoch until a member came back](bugs/record-committed-epoch-forgotten-in-crash.md)
- [A removed writer's edit was shown after the news of the removal](bugs/gathered-edit-shown-after-a-removal.md)
- [A lying relay kept its devices on the old key](bugs/liar-keeps-a-sender-on-the-old-key.md)
- [A typist whose downlink was full was not seen for up to 13 s](bugs/full-downlink-holds-keystrokes.md)
- [A device that had long been offline dialled only its nearest relay](bugs/offline-device-dials-only-the-nearest.md)
- [A device said late that it was cut off](bugs/cut-off-said-late.md)
- [A restart during the upgrade's migration left a thief's unannounced seat](bugs/restart-in-migration-leaves-a-thiefs-seat.md)
- [A revoked device could get a seat through a lying relay](bugs/liar-seats-a-revoked-device.md)
- **Partly open:** [A relay's retired key still counted for new statements](bugs/retired-keys-still-sign.md)
- **Partly open:** [With one relay down, a second one's slow disk stalled changes and syncs](bugs/slow-fourth-disk-stalls-changes.md)
- [An operator's vouch outlived its disk, and a group forked](bugs/vouch-outlives-its-disk.md)
- [A suspension stalled an editor without a majority](bugs/suspension-stalls-an-editor.md)
- [A removal's release counted epochs that were on no disk](bugs/release-counts-unwritten-epochs.md)
- [A reread hid that restored relays had lost an edit](bugs/reread-hides-a-restore.md)
- [A relay that is late, but in touch, serves a removed device after the commit](bugs/late-relay-serves-a-removed-device.md)
- [A lying relay and a member could fork a group](bugs/one-liar-can-fork-a-group.md)
- [A pardon let an earlier thief back in](bugs/fixkeys-pardon-readmits-earlier-thief.md)
- [A member's visit just after a revocation left the seat in place](bugs/member-revoked-outlasts-member-visit.md)
- [A proposal for a later slot stopped all of a group's changes](bugs/merge-future-slot-blocks-changes.md)
- [A relay that came back from a cut handed edits to a removed device](bugs/removal-meets-a-heal.md)
- [A revocation from before the upgrade never reached the groups](bugs/ops-old-revocation-never-carried.md)
- [A revocation that the recovery key had undone stayed in every group](bugs/member-undone-revocation-stays.md)
- [A revocation that took effect was reported as refused](bugs/record-revocation-reported-refused.md)
- [`group remove` exited with 0 and left the invite links open](bugs/clients-remove-exits-0-links-open.md)
- [Members went on sealing with the old key for up to 10 s after a removal](bugs/old-key-used-after-a-removal.md)
- [Of two devices that revoked each other, one kept its seat](bugs/member-disputed-revocation-keeps-seat.md)

### Keys and members

- **Partly open:** [An add that an editor asked for offline never ended](bugs/offline-add-of-an-editor-never-ends.md)
- [An add that was taken back committed from a backup](bugs/refused-add-commits-from-a-backup.md)
- [Past the allowance a device's name was dropped, and raising the allowance freed nobody](bugs/rename-past-the-allowance.md)
- [A join that had waited undid a leave](bugs/stale-join-undoes-a-leave.md)
- [A join that 0.6 stored after a leave was refused after the upgrade](bugs/upgrade-refuses-a-fresh-waiting-join.md)
- **Partly open:** [Running copies of a device that rotate its keys time out](bugs/rotating-copies-time-out.md)
- **Partly open:** [A device that was away for long may never learn whether its change happened](bugs/outcome-unknown-after-long-absence.md)
- [An invite link that waited through the upgrade from 0.3.0 behind a removal is refused](bugs/operating-upgrade-refuses-waiting-invite.md)
- [A member that was removed and added again threw away the only copy of a key](bugs/member-readded-member-drops-keys.md)
- [A new group was made from an old copy of its founder's directory](bugs/member-create-with-stale-directory.md)
- [A revoked device could take its revoker out of a group](bugs/revoked-device-bars-its-revoker.md)
- **Partly open:** [Five ways to keep a device waiting for its seat](bugs/limits-of-seats-and-links.md)
- **Partly open:** [A flood of invitations displaced one that waited for its commit](bugs/flood-displaces-an-invitation.md)
- [A member that was added again was told that it was none, when a cut healed](bugs/record-readded-told-no-member-at-heal.md)
- [Two replacements of the recovery key left the user with no key](bugs/member-k8-two-replacements.md)
- [A backup showed an old title as up to date](bugs/member-old-title-exits-0.md)
- [A change behind a waiting leave made every sync time out](bugs/record-change-behind-leave-blocks-sync.md)
- [A dead invite link shut a member out of its group](bugs/member-dead-link-blocks-member.md)
- [A device that waited for a member never used a valid invite link](bugs/member-waiting-device-ignores-link.md)
- [A join was reported as committed, and an earlier leave then undid it](bugs/member-join-undone-by-earlier-leave.md)
- [A member that was removed and added twice while away was told that it was none](bugs/ops-member-told-not-a-member.md)
- [A name that had waited offline overwrote a later one](bugs/member-stale-name-undoes-later.md)
- [A new device never joined a group of over 64 epochs while it kept running](bugs/member-new-device-never-joins-older-group.md)
- [A newly linked device was told that it was no member of its maker's groups](bugs/record-linked-device-told-no-member.md)
- [A user with a few dozen devices could not be added](bugs/member-many-devices-cannot-be-added.md)
- [Adding a member again as an admin succeeded and changed no role](bugs/member-add-as-admin-exits-0.md)
- [An add by a user over its quota never told the new member](bugs/data-invitation-dropped.md)
- [Opening an old backup made saved edits unreadable, even with the recovery key](bugs/member-backup-then-recovery-key.md)
- [Replacing the recovery key could lose a board](bugs/member-key-replacement-strands-board.md)
- [The recovery key of a promoted admin had no seat](bugs/member-admin-without-recovery-seat.md)
- [A device signed out before the one that it linked had its seats](bugs/linked-device-misses-boards.md)
- [Four answers about membership were not so](bugs/membership-answers-that-were-not-so.md)
- [`group add` said that it had added a member whose role it left alone](bugs/add-claims-a-member.md)
- [A removal kept the link that its user had joined by](bugs/lasting-link-forgets-its-user.md)
- [A new device saved edits that only it could ever read](bugs/new-device-founds-without-the-recovery-key.md)
- [Adds of members each waited for a snapshot](bugs/add-of-a-member-awaits-a-snapshot.md)
- [A device with a wrong clock had no date for 47 s](bugs/date-poll-lost-in-a-move.md)
- [A long history of devices spent a user's allowance in each new group](bugs/device-history-spends-allowance.md)
- [A diagnosis was empty while changes waited](bugs/diagnose-misses-waiting-changes.md)
- [Each sync of a device without a seat spent its user's allowance](bugs/each-sync-asks-for-a-seat-again.md)
- [An expired invite link was listed as open](bugs/expired-link-is-listed.md)
- **Partly open:** [A thief's link codes locked the recovery key out](bugs/full-seats-lock-out-recovery-key.md)
- [A half-read directory turned a new device down](bugs/half-read-directory-turns-a-device-down.md)
- [A revoked device's leave lapsed unreported](bugs/held-leave-dropped-by-revocation.md)
- [A higher link passed for a member who had yet to sync](bugs/higher-link-passes-for-unsynced-member.md)
- **Partly open:** [A device that was named to be kept was revoked](bugs/kept-device-is-revoked.md)
- [A leaver could not join by an open link](bugs/leaver-cannot-use-open-link.md)
- [A link code that relays had refused passed for saved](bugs/link-code-is-dropped-past-the-allowance.md)
- [A revocation that had taken effect waited for the allowance](bugs/met-revocation-waits-for-the-allowance.md)
- [A pardon did nothing after the recovery key was replaced](bugs/pardon-fails-after-key-replacement.md)
- [A pardon undid a key rotation](bugs/pardon-undoes-a-rotation.md)
- [A pardoned device that had been off never asked for its seats](bugs/pardoned-device-never-asks-for-seats.md)
- [A promotion ended with no seat for the new admin's recovery key](bugs/promotion-ends-without-recovery-seat.md)
- [A replacement that was called refused had replaced the recovery key](bugs/refused-key-replacement-kills-the-old-key.md)
- [A removed user read a title that was set after its removal](bugs/removed-user-reads-later-title.md)
- [A restated revocation dropped a device that was to be kept](bugs/restatement-drops-a-kept-device.md)
- [The SDK's `sync` ended offline](bugs/sdk-client-sync-ends-offline.md)
- [A second pardon asked for no seats](bugs/second-pardon-asks-for-no-seats.md)
- [A repeated revocation succeeded unconfirmed](bugs/second-revoke-exits-0-unconfirmed.md)
- [A leave that no epoch decided was called committed](bugs/stale-leave-called-committed.md)
- [A removal kept a link that its user had used](bugs/used-link-outlives-removal.md)
- [A join never ended on a device whose link code had expired](bugs/join-with-an-expired-code-never-ends.md)
- [A pardon did not bring back the devices that fell with the pardoned one](bugs/pardon-misses-a-device-in-between.md)
- [Two admins who shared a board at once presented snapshots without end](bugs/two-sharers-present-in-turn.md)

### Stalls

- [Editors waited over 3 s at an empty relay after an outage](bugs/editors-wait-at-an-empty-relay.md)
- [A thousand links or versions at once froze a device](bugs/bursts-of-calls-freeze-a-device.md)
- [A second change of token keys stalled a device](bugs/token-pauses-outlive-an-outage.md)
- [A relay that reboots alone cannot pass on edits](bugs/lone-reboot-passes-no-edits.md)
- [Large epochs and Welcomes could overflow a trunk](bugs/epochs-overflow-a-trunk.md)
- **Partly open:** [Editors wait when a majority comes to need starved nodes](bugs/starved-node-saves-slowly.md)
- [Editors waited longer in each further cut](bugs/a-second-cut-stalls-editors.md)
- **Partly open:** [Once the relays' lines were full, they stayed full](bugs/full-lines-stay-full.md)
- [A starved node was never level while boards were in use](bugs/starved-node-never-level.md)
- [A wiped node and an empty heir filled each other in](bugs/wiped-node-fills-heir.md)
- [Full relays that had rebooted blocked every revocation](bugs/full-relays-never-end-a-repair.md)
- [Edits stayed unseen for a whole cut to one relay](bugs/edits-unseen-through-a-cut.md)
- [Gateways tried stand-ins one by one](bugs/stand-ins-tried-one-by-one.md)
- **Open:** [Stalls that the audit and the lab saw under heavy load](bugs/stalls-under-heavy-load.md)
- [Two seeds whose changes still waited a minute after the last fault](bugs/changes-wait-for-a-spent-allowance.md)
- [A sync reached no relay after all five had been paused](bugs/sync-reached-no-relay-after-a-pause.md)
- [Where only one relay could store, two kinds of edit were not passed on](bugs/one-storing-relay-hides-edits.md)
- [With four full disks, edits stayed unseen while devices tried one relay after another](bugs/four-full-disks-hide-edits.md)
- [A download used two thirds of a far, narrow line](bugs/short-part-halves-a-narrow-line.md)
- [A change waited 40 s at the second relay that sat on it](bugs/change-waits-at-a-second-relay.md)
- [A gateway hid from its readers that their owner was cut off](bugs/operating-gateway-hides-cut-off-owner.md)
- [A lying relay could hide what happened on closed boards](bugs/liar-hides-closed-boards.md)
- [An edit was saved at two relays that lacked its epoch](bugs/record-saved-in-epoch-relays-lack.md)
- [A device kept too few epochs for two relays that had missed them](bugs/fixcore-carry-with-one-node-down.md)
- [One relay's refusal kept a device's edits unsent](bugs/reports-relay-refuses-subscriptions.md)
- [A member could not save at two relays that missed its add](bugs/core-two-relays-missed-my-add.md)
- [A large edit was never saved with two relays](bugs/data-two-relays-large-edit.md)
- [A fault costs work in proportion to a user's groups](bugs/work-grows-with-groups-and-owners.md)
- [A sync waited for an owner that was down](bugs/sync-waits-for-an-owner-that-is-down.md)
- [A whole flight of bulk followed the frames that had filled a line](bugs/bulk-follows-a-full-line.md)
- [A worker that was frozen unwarned held the store](bugs/frozen-worker-holds-the-store.md)
- [A liar could keep a sender on the old key by restarting its session](bugs/restarts-put-off-the-second-opinion.md)
- [A rolling restart stops a node whose bucket's settings are unusable](bugs/restart-with-unusable-bucket-settings.md)
- [After one repeated fetch, every page came twice](bugs/every-page-came-twice.md)
- [A node that is only a gateway never says that the network is full](bugs/gateway-silent-on-congestion.md)
- [A gateway never gets through to owners that answer late](bugs/link-reopened-for-ever.md)
- [A move for a stuck download delays an edit](bugs/move-drops-an-edit-in-flight.md)
- **Partly open:** [A read of a range fetched chunks that nobody wanted](bugs/range-fetches-whole-pages.md)
- [An edit's receipts go to the session that its author has left](bugs/receipts-to-a-session-that-was-left.md)
- [A removed device fetched empty pages without a pause](bugs/removed-device-fetches-without-pause.md)
- [A repair waited for a removal that waited for the repair](bugs/repair-waits-for-a-proposal.md)
- [A change that waited on its own device made that hop between relays](bugs/waiting-change-hops-relays.md)
- [A device went round the same relays, and never tried the one that could help](bugs/device-goes-in-circles.md)
- [A device stayed at a full relay, although two others had room again](bugs/devices-shun-relays-that-have-room.md)
- [Calling for a sync often kept it from ending](bugs/frequent-syncs-never-end.md)
- [A half cut-off owner stopped every add](bugs/half-cut-node-stops-all-adds.md)
- [A node whose disk hung kept fetching edits into memory](bugs/hung-disk-fills-memory.md)
- [Smaller transfers kept a large one from ever ending](bugs/interrupted-transfer-starves.md)
- **Partly open:** [Beside two dead relays, one that had been full blocked syncs](bugs/once-full-relay-blocks-syncs.md)
- [After one pause, a shard's five owners saved nothing more](bugs/owners-stay-collapsed.md)
- **Open:** [A change waits while two relays get everything but its value](bugs/relays-that-lack-only-the-value.md)
- [After a failover, a device asked the relay that it had just lost](bugs/witness-round-asks-the-dead-relay.md)
- **Open:** [An edit is not called saved until its author has caught up](bugs/edit-waits-for-a-catch-up.md)

### Hostile input at relays

- **Open:** [One relay can fill the other four's disks](bugs/one-relay-fills-the-others.md)
- [A lying relay could fill any group's quota](bugs/one-relay-fills-a-quota.md)
- [A lying relay could spend any user's allowances](bugs/a-gateway-spends-any-users-allowance.md)
- [A lying relay left the other four unable to start](bugs/review-liar-poisons-log.md)
- [A removed viewer could write to the board](bugs/review-removed-device-writes.md)
- [A request of revocations froze a relay](bugs/review-revocation-freeze.md)
- [Connections that did not read could take all memory](bugs/unread-answers-have-no-total.md)
- [Deleting a group with many attachments froze all five relays](bugs/review-delete-group-freeze.md)
- [One request closed the trunk between a relay's nodes](bugs/review-big-request-closes-trunk.md)
- [One request to create a group exhausted five relays' memory](bugs/review-create-tree-memory.md)
- [One user's snapshot notices crashed four relays](bugs/review-snapshot-row-crash.md)
- [Repeated intents passed every quota and the reserve](bugs/review-intents-fill-disks.md)
- [Two answers to pulls panicked four relays](bugs/review-liar-graft-panic.md)
- [Unknown requests were outside a connection's limits](bugs/unknown-requests-have-no-limit.md)

### Space and quotas

- **Open:** [Early renewals fill a small quota](bugs/early-renewals-fill-a-small-quota.md)
- [One token admits any number of users](bugs/one-token-admits-any-number.md)
- [Only the last 1,024 removed attachments were ever freed](bugs/data-only-1024-freed.md)
- **Partly open:** [Short visits filled relays with snapshots and copies of their chunks](bugs/data-orphan-snapshots.md)
- [Single commands got nothing trimmed](bugs/single-commands-trim-nothing.md)
- [Trimming stopped for good](bugs/trimming-stops.md)
- [A call for a made-up attachment never ended](bugs/made-up-attachment-is-awaited.md)
- [Readers ran far behind, and one reloaded a snapshot without end](bugs/readers-far-behind-a-trim.md)
- [Two writers declined each other's snapshots for good](bugs/writers-decline-each-others-snapshots.md)
- [A withheld blob that appeared between two snapshots was lost to newcomers](bugs/withheld-blob-between-two-snapshots.md)
- **Partly open:** [Three scripts fail in a group of two epochs](bugs/scripts-that-fail-in-two-epochs.md)
- [Seeds with a small quota found groups that stayed full](bugs/full-groups-in-seeds.md)
- [A backlog of several quotas kept a group full for good](bugs/backlog-past-the-quota.md)
- [Small attachments took a group past all room, and so did a lowered quota](bugs/record-group-past-three-quotas.md)
- [Catching up used the disk's reserve, and a rate of 0 stalled every device](bugs/reserve-overrun.md)
- **Partly open:** [A directory closed for good, and only grows](bugs/directories-only-grow.md)
- **Partly open:** [A group whose edits were refused could not make room](bugs/data-quota-lockout.md)
- [After a new epoch, every command stored a saved attachment again](bugs/fixremoval-commands-store-saved-blob-again.md)
- [An idle writer filled the last two relays](bugs/data-idle-writer-fills-last-relays.md)
- **Partly open:** [Every start stored saved blobs again](bugs/data-restart-stores-again.md)
- [Giving space back filled the disk](bugs/data-reclaim-fills-disk.md)
- [Just past the quota, a large edit blocked its author](bugs/data-large-edit-at-quota.md)
- [Small attachments did not count towards the quota](bugs/data-small-attachments-uncounted.md)
- [A board was never trimmed again after about 1,500 crashes of nodes](bugs/old-board-never-trimmed.md)
- [A removed attachment stayed for good on a quiet board](bugs/removed-attachment-stays-on-quiet-board.md)
- [A snapshot of deleted content filled its group again](bugs/stale-draft-refills-a-group.md)
- [Under a small quota, a paste that does not fit kept out every edit](bugs/paste-fills-a-small-quota.md)
- [Retained trims bring a node to its reserve](bugs/retained-trims-fill-the-disk.md)
- [A connected writer was never asked about further boards](bugs/connected-writer-never-confirms-further-boards.md)
- [Waiting edits kept a full space full](bugs/waiting-edits-keep-a-full-space-full.md)
- **Open:** [A board whose other writers all stay away fills its quota](bugs/lone-writer-fills-its-quota.md)

### Operators and disks

- **Partly open:** [An old node that was given the newcomer's key went on as its twin](bugs/replaced-node-gets-the-new-key.md)
- [Two relays with the same wrong clock gave devices their date](bugs/two-wrong-clocks-give-the-date.md)
- [Three of the operator's commands succeeded in vain](bugs/commands-that-passed-in-vain.md)
- [A new node knows nothing of its operator's endorsement](bugs/endorsement-forgotten-by-new-node.md)
- [Three relays with failed buckets could not restart to take new ones](bugs/failed-buckets-block-their-remedy.md)
- [A lost disk that was started with `--first-boot` answered for its votes](bugs/first-boot-on-a-lost-disk.md)
- [A wrong file of 1 GiB made a command run out of memory](bugs/huge-settings-file-aborts.md)
- **Partly open:** [A node took six hours to miss an object](bugs/lost-objects-go-unnoticed.md)
- [A node misread what its bucket said, and shared a folder with another federation](bugs/misread-answers-of-a-bucket.md)
- [A folder from before a change of address passed for current](bugs/old-folder-meets-its-old-proof.md)
- [A balancer's health check was refused](bugs/proxy-health-check-refused.md)
- [A node signed a retired key's map with the new key](bugs/retired-key-gets-its-map-signed.md)
- [A replaced machine took its relay's map back](bugs/sleeping-node-takes-the-map-back.md)
- [Unblocked users counted towards the blocklist for good](bugs/unblocked-users-fill-the-list.md)
- [A vouch for a restored disk could fork a group, and a failed start used a vouch up](bugs/vouch-for-a-restored-disk.md)
- [A node misses a block if no sibling answers at its start](bugs/block-missed-when-no-sibling-answers.md)
- [A move of shards lost a removed writer's saved edits](bugs/fixops-move-loses-removed-writers-edit.md)
- [Moves and refills could erase every copy of a Welcome](bugs/manual-refills-lose-welcomes.md)
- [Empty heirs called each other caught up](bugs/manual-empty-heirs-vouch-for-each-other.md)
- [Five moves at once stranded a trimmed board](bugs/fixops-five-moves-strand-trimmed-board.md)
- [A relay with a full list of snapshots never caught up](bugs/full-list-of-snapshots-never-catches-up.md)
- [A node that missed a map disowned or withheld its votes](bugs/two-maps-at-once-disown-votes.md)
- [The federation's keys have three weak points](bugs/weak-points-of-the-federations-keys.md)
- [A node never freed the shards that it gave up, or its log's files](bugs/given-up-shards-never-freed.md)
- [A relay that rotated its key stayed out for two seconds more](bugs/rotation-stalls-editors.md)
- [A device with an old file could not connect once all five keys had changed](bugs/ops-all-keys-rotated-locks-out.md)
- [A drain made the heir disown the votes of its own shards](bugs/ops-drain-discards-heirs-votes.md)
- [A drained node stopped before anyone had its map](bugs/operating-drained-node-tells-nobody.md)
- [A drained node's number was used again, and the old machine came back as a twin](bugs/ops-dropped-node-returns-as-twin.md)
- [A dropped node failed at every later start](bugs/ops-dropped-node-restart-loop.md)
- [A map signed with a retired key locked its operator out](bugs/operating-map-signed-with-retired-key.md)
- [A misspelt route was ignored in silence](bugs/reports-route-name-ignored.md)
- [A node panicked when it could not write its log](bugs/reports-log-write-panic.md)
- [A node that was told to stop as it started over ran on](bugs/stop-lost-while-starting-over.md)
- [A returning relay dropped logs and called itself caught up](bugs/core-logs-past-64-never-repaired.md)
- [A rotation never spread if its relay was down or out of touch when it was made](bugs/operating-rotation-never-spreads.md)
- [An image from before a node's first start voted with no memory](bugs/core-restored-image-boots-as-first.md)
- [An operator who lost a machine signed two maps as one version](bugs/operating-two-maps-one-version.md)
- [Changing a setting and changing it back made an intact disk look old](bugs/ops-listen-change-kills-votes.md)
- [In a quiet federation a change reached only the owners of the same shards](bugs/operating-change-stays-in-one-shard-range.md)
- [One failed write ended compaction unseen, and later cost the whole store](bugs/review-compaction-error-swallowed.md)
- [One failed write made a node miss a key rotation](bugs/ops-unwritable-folder-misses-rotation.md)
- [One flipped bit in the list of tables went unnoticed, and forked a group](bugs/core-flipped-bit-forks-group.md)
- [Rewriting a file lost its mode, and replaced a link](bugs/reports-rewrite-loses-mode.md)
- [Some damage failed every start, and some harmless things counted as damage](bugs/reports-damage-not-repaired.md)
- [`status --wait` passed before a restarted node had fetched anything](bugs/ops-wait-passes-while-behind.md)
- [`status --wait` passed before the heir had read its new map](bugs/ops-k3-wait-after-drain.md)
- [Three moves at once left a shard that never voted again](bugs/ops-k2-three-moves.md)
- [Four ways in which a node surprised its platform](bugs/a-node-on-the-usual-platforms.md)
- [A node that could save nothing said that it was ready](bugs/isolated-node-is-ready.md)
- **Partly open:** [Without its empty journal file, a node's index preferred old values](bugs/missing-journal-rolls-back.md)
- [`status --wait` never ended against a node of another release](bugs/status-waits-on-another-release.md)
- [A node that had stopped counted as up](bugs/stopped-node-counts-as-up.md)
- [A full node blocked its own remedy](bugs/full-node-refuses-add-node.md)
- [Commands panicked when their reader had gone](bugs/commands-panic-on-a-closed-pipe.md)
- **Partly open:** [Closing a client could crash Node.js](bugs/crash-after-closing-in-node.md)
- [A node that gained shards doubted those that never moved](bugs/node-doubts-shards-that-never-moved.md)
- [A node with an empty blocklist misses a block](bugs/empty-blocklist-never-compared.md)
- [A new node makes its bucket's folder in the place of a volume that is away](bugs/folder-in-a-volumes-place.md)
- [An heir pulled the same topics 845 times in 1.2 s](bugs/heir-pulls-what-it-drops.md)
- [`apply` advertised a node that served no devices](bugs/apply-advertises-a-node-that-serves-no-devices.md)
- [No command could keep a node whose successor was lost](bugs/apply-cannot-keep-the-surviving-node.md)
- [`apply` waited without end for a new owner whose disk was full](bugs/apply-waits-for-a-full-heir.md)
- [`apply` never ended if another relay died while a new node filled](bugs/apply-waits-for-a-relay-that-died.md)
- [Nothing was erased from a bucket that has no call to delete many objects](bugs/bucket-without-batch-delete-erases-nothing.md)
- [A node with an empty bucket said that it had caught up](bugs/caught-up-with-an-empty-bucket.md)
- [A bucket's credentials were misread as people save them](bugs/credentials-misread.md)
- [An emptied node with an old federation file forked a group](bugs/emptied-node-with-old-file-forks-a-group.md)
- [Reads kept resetting the alert for a bucket that took no upload](bugs/full-bucket-resets-its-alert.md)
- [Votes gathered through an emptied disk forked a group](bugs/gathered-votes-fork-a-group.md)
- [`apply --gone` called off a move that had ended](bugs/gone-calls-off-a-finished-move.md)
- [A bucket on a volume that hung was never reported](bugs/hanging-volume-raises-no-alarm.md)
- [A killed upload left part of an attachment in a folder for good](bugs/killed-upload-stays-in-the-bucket.md)
- [A node that restarted alone admitted any number of users by a limited token](bugs/limited-token-admits-all-after-a-lone-restart.md)
- [A move between releases copied a shared bucket](bugs/move-between-releases-copies-the-bucket.md)
- [A move from a node whose bucket had failed never ended](bugs/move-from-a-failed-bucket-never-ends.md)
- [A move dropped the dates of a shard's boards](bugs/move-loses-the-dates-of-boards.md)
- [`--relay` did not know a new operator's name](bugs/new-operator-has-its-predecessors-name.md)
- [An object that the bucket itself found damaged was never written again](bugs/object-that-the-bucket-finds-damaged-stays-so.md)
- [One relay's lost object kept all others from catching up](bugs/one-lost-object-stops-every-operator.md)
- [A node that returned dated old edits at its return](bugs/outage-makes-old-edits-look-new.md)
- [A restart was called safe beside two stuck disks](bugs/restart-called-safe-beside-stuck-disks.md)
- [After all five relays are restored, a later board has no title](bugs/restored-relays-leave-a-board-untitled.md)
- [Restored relays listed a version that was gone](bugs/restored-relays-list-a-version-that-is-gone.md)
- **Partly open:** [A device could not hand its own join back to restored relays](bugs/restored-relays-strand-a-device-that-joined.md)
- [A gateway that returned kept a retired key](bugs/returning-gateway-keeps-a-retired-key.md)
- **Partly open:** [A key rotation took a relay back to a machine that was gone](bugs/rotation-takes-the-map-back.md)
- **Open:** [A shard that moved back during its handover never voted again](bugs/shard-moved-back-never-votes.md)
- [A token key that was dropped from old files stayed valid](bugs/token-key-dropped-from-old-files-stays-valid.md)
- [Uploads to a slow bucket ran out of time together](bugs/uploads-to-a-slow-bucket-time-out-together.md)
- [A vouch made an emptied disk pass for filled](bugs/vouch-fills-an-emptied-disk.md)
- [A node took a vouch for a disk that had no votes](bugs/vouch-for-an-emptied-disk.md)
- [A relay that had been off took all relays for restored](bugs/absent-relay-takes-all-for-restored.md)
- **Partly open:** [After a restore, one erased attachment blocked every restart](bugs/erased-object-blocks-restarts-after-restore.md)
- [A chain that was joined by `cat` lost its intermediate](bugs/pem-chain-loses-its-intermediate.md)
- [A restore of all five relays brought a deleted group back](bugs/restore-revives-a-deleted-group.md)
- [Two federations erased each other's objects](bugs/two-federations-share-a-folder.md)
- [A vouch made an old disk pass for filled](bugs/vouch-fills-an-old-copy.md)
- [A commented-out certificate stopped the node](bugs/commented-pem-stops-the-node.md)
- [A lost object passed for erased while peers only could not read theirs](bugs/lost-object-not-counted-after-a-joint-reboot.md)
- [A vouch no longer ended the repair after a forced move](bugs/vouch-no-longer-ends-the-repair.md)

### The npm package

- [Yjs's undo brought back a paragraph with its words out of order](bugs/undo-misplaces-nested-words.md)
- [Destroying a subdocument's provider left the outer one `saved`](bugs/destroyed-subdocument-provider-leaves-saved.md)
- [In Node.js, a backup that was copied over its folder never opened](bugs/node-backup-over-its-folder.md)
- [The probe for `blob:` raised errors in the app's page](bugs/probe-worker-throws-into-the-page.md)
- [A provider said `saved` before the device's disk had the edit](bugs/saved-before-the-disk-has-it.md)
- [Short visits never finished shredding](bugs/short-visits-never-shred.md)
- [Small faults of the package](bugs/small-faults-of-the-package.md)
- **Open:** [Two restores at once double text](bugs/two-restores-double-text.md)
- [A subdocument that was made and moved in one transaction ended empty](bugs/moved-new-subdocument-ends-empty.md)
- [A file from an iframe could not be attached](bugs/file-from-an-iframe-is-refused.md)
- **Partly open:** [A viewer's cached copy counted as its edit](bugs/cached-copy-makes-viewer-refused.md)
- [`add()` just after `connect()` overtook a deletion, and the newcomer read the deleted text](bugs/calls-overtake-a-connecting-provider.md)
- [An edit just before a merge was called saved and never sent](bugs/edit-before-a-merge-is-never-sent.md)
- [An export scrambled text that members saw right](bugs/export-garbles-undone-text.md)
- [An export under way made a provider synced too early](bugs/export-in-flight-fakes-synced.md)
- [A crash of Firefox could lock a device for good](bugs/firefox-crash-locks-the-device-for-good.md)
- **Partly open:** [An emoji that was inserted in halves differed for its author](bugs/half-an-emoji-differs-for-its-author.md)
- [`leave()` is refused for a copy that nobody has edited](bugs/leave-refused-for-an-unedited-copy.md)
- [The example could not move documents with undone text](bugs/move-in-fails-on-undone-text.md)
- [The example refused the export of a board with history](bugs/move-in-refuses-own-export.md)
- [A refused edit stayed in a synced document](bugs/no-reset-after-return-as-viewer.md)
- [An edit in an early `subdocs` listener reused ids](bugs/reloaded-subdocument-reuses-ids.md)
- [A disconnected provider stayed writable after a removal](bugs/removed-but-writable-while-disconnected.md)
- [A former member's export had refused edits that were not asked for](bugs/removed-export-has-refused-edits.md)
- [Subdocuments went stale when a provider was replaced](bugs/replaced-provider-drops-subdocuments.md)
- [A restore blanked a paragraph in open Lexical editors](bugs/restore-garbles-open-lexical-editors.md)
- [A file that shrank while it was read was saved in part](bugs/shrunk-file-is-saved-in-part.md)
- [A restore ran again after a takeover](bugs/takeover-restores-twice.md)
- [A takeover saved what a buffer held later](bugs/takeover-saves-wrong-attachment-bytes.md)
- [Undoing a restore erased a paragraph in Lexical](bugs/undone-restore-empties-lexical-paragraph.md)
- [Undoing a restore did not bring formats back](bugs/undone-restore-loses-formats.md)
- [`whenSaved()` rejected after a saved document was destroyed](bugs/whensaved-rejects-after-teardown.md)
- [`whenSaved()` and `flush()` never ended while someone typed](bugs/whensaved-starves-while-typing.md)
- [With full storage, a closed provider's edits were lost and called saved](bugs/failed-write-drops-a-handed-over-document.md)
- [A full Firefox stopped the device again and again](bugs/firefox-allows-only-deletions.md)
- [A second provider called subdocuments saved that went nowhere](bugs/second-provider-loses-subdocuments.md)
- [A worker that was being ended refused other tabs' requests](bugs/stopped-worker-refuses-other-tabs.md)
- [A private subdocument was copied into the outer document's group](bugs/private-subdocument-leaks-after-close.md)
- [A subdocument never became synced after its provider was replaced](bugs/replaced-provider-hangs-whensynced.md)
- [A closed client's provider hid that a subdocument's edits were unsaved](bugs/closed-provider-hides-stranded-edits.md)
- [A preloaded document was called saved too soon, or never](bugs/borrowed-content-state.md)

### The whiteboard app

- **Partly open:** [Undo and Redo beside a restore lost words, or did nothing](bugs/undo-and-redo-beside-a-restore.md)
- **Partly open:** [The app did not do what its pages said](bugs/app-broken-promises.md)
- [Undo after a restore doubled words, or took back an older step](bugs/app-undo-after-a-restore.md)
- [A restore and the way back erased a shape that an Undo had brought back](bugs/restore-and-back-defeats-undo.md)
- [A restore left a text's link for guests](bugs/restore-leaves-links-for-guests.md)
- [A second restore dropped words](bugs/second-restore-drops-words.md)
- [Undo of a restore wiped words](bugs/undo-of-restore-wipes-words.md)
- [Undo after a restore brought back replaced words](bugs/undo-after-restore-revives-replaced-words.md)
- [Deleting an image never freed its attachment](bugs/app-deleted-image-stays.md)
- [Three more ways to lose words or a picture in the app](bugs/fixweb-faults-in-the-apps-fixes.md)
- [A viewer's edit was called saved, and other faults around refused work](bugs/clients-refused-work-in-the-package-and-app.md)
- [A lone relay stores a directory's record again at every resend](bugs/lone-relay-stores-directory-records-again.md)
- [A device dialled a second relay just as a slow record had arrived](bugs/second-dial-after-a-slow-record.md)
- **Partly open:** [A removed copy of a device calls a saved edit refused](bugs/removed-copy-calls-a-saved-edit-refused.md)
- [The simulator remembers a gain of shards that was undone](bugs/simulator-remembers-a-gain-that-was-undone.md)
- [A sync that a partition interrupted lacked a saved edit](bugs/sync-across-a-partition-lacks-an-edit.md)
- [A paste lost shapes, an export emptied a backup, and a wrong argument crashed the device](bugs/clients-faults-in-the-last-fixes.md)
- [The app erased shapes that a refused Undo had brought back](bugs/browser-refused-undo-erased.md)
- **Partly open:** [Undo brought back words that someone else had deleted too](bugs/app-undo-retypes-deleted-words.md)
- [A caret in a shared text became a selection, and the next key erased the text](bugs/app-caret-became-selection.md)
- [An open label collapsed its box, and the two screens differed](bugs/app-label-collapsed-box.md)
- [Images were not uploaded, had the wrong size, or were missing under "Saved"](bugs/app-images.md)
- [Leaving a board while it was saving lost the work](bugs/app-leaving-lost-work.md)
- [Screens dropped typing, or said what was not so](bugs/app-screens.md)
- [Undo of a deletion brought back what others had changed or deleted](bugs/app-undo-brought-back-others-deletions.md)
- [With storage full, the app restarted the device every 2 s](bugs/clients-full-storage-restart-loop.md)
- [A browser whose device code had expired was told that it was revoked](bugs/clients-expired-code-called-revoked.md)
- [Undo of an Alt-drag split another user's shape](bugs/app-alt-drag-moved-original.md)
- [What the context menu did to many shapes was not saved](bugs/app-context-menu-not-saved.md)
- [The app contacted third parties](bugs/app-contacted-third-parties.md)
- [A recovery began with "No boards yet"](bugs/app-recovery-says-no-boards.md)
- [A resize lost a move, Redo lost a point, and a turned arrow left its box](bugs/app-resize-lost-a-move.md)
- [One user's Undo or move displaced another's tip, bend or corner](bugs/app-undo-displaced-points.md)
- [Undo took back an older step, or nothing](bugs/app-undo-took-the-wrong-step.md)
- [The app said untrue things about recovery keys, device codes and links](bugs/app-wrong-about-secrets.md)
- [A line missed a move if someone resized it at the same time](bugs/app-line-missed-a-move.md)
- **Partly open:** [The History panel restores what its user did not choose](bugs/history-panel.md)
- [An Undo could bring back an older edit of version 0.3 over a later one](bugs/copy-ranks-with-a-later-edit.md)
- ["Start again" erased a board that existed nowhere else](bugs/app-erases-an-only-copy.md)
- [A version's preview showed a grey box for good](bugs/app-preview-keeps-a-grey-box.md)
- [`saveVersion` failed if another call began a sync](bugs/save-version-beside-another-sync.md)
- [A restore destroyed the last copy of later work](bugs/app-restore-ends-anothers-undo.md)
- **Partly open:** [A restore made later members "Unnamed"](bugs/app-restore-takes-names-back.md)
- [A restore in the app wiped what others wrote meanwhile](bugs/app-restore-wipes-later-work.md)
- [A restored image turned into a placeholder](bugs/app-restored-image-is-freed.md)
- **Partly open:** [Undo doubled words that another program had restored](bugs/undo-doubles-anothers-restore.md)
- [A shape vanished after Undo of a restore had brought it back](bugs/undo-of-second-restore-drops-shapes.md)
- [Words stayed lost after everybody had undone everything](bugs/undoing-everything-loses-words.md)
- [After another program's restore, Undo doubled words that the app had restored](bugs/late-look-over-doubles-words.md)

### Tests and their checks

- [No test reached the guard against another relay's orders](bugs/guard-on-orders-had-no-test.md)
- [A failure of the quick start's test hung the whole suite](bugs/quick-start-test-hangs-the-suite.md)
- [A seeded test of hostile messages, and what it found](bugs/hostile-messages.md)
- [The simulator owed a sync less than the guarantees do](bugs/check-of-synced-too-weak.md)
- [The lab reported saved edits as missing that the device held](bugs/lab-counts-only-events.md)
- [Trying the whiteboard's fixes at random, and in Firefox](bugs/app-trying-the-fixes.md)
- [The lab counted a person's absence as a stall](bugs/lab-counts-an-absence-as-a-stall.md)
- [The lab blamed a catch-up that it had not waited for](bugs/lab-cuts-a-catch-up-short.md)
- [The lab miscounted nodes' work around a fault](bugs/lab-miscounts-nodes-around-a-fault.md)
- [The simulator blamed a gateway for what another relay's owner served](bugs/check-blames-a-gateway.md)
- [A browser test missed the word that the store was full](bugs/test-missed-a-full-store.md)
- [A liar made a committer skip its own checkpoint](bugs/committer-skips-own-checkpoint.md)
- [The lab reported saved edits as missing at a light guest](bugs/lab-light-guest-skips-its-snapshot.md)
- [The check of trunk bytes left out forgers' records](bugs/trunk-check-misses-forged-records.md)
- **Partly open:** [The seeds that fail on 0.6](bugs/failing-seeds-of-0.6.md)
- [The seeds' checks of attachments asked more than a line can carry](bugs/attachment-checks-ignore-the-line.md)
- [The lab takes a large edit's fragments for edits that were never saved](bugs/fragments-taken-for-unsaved-edits.md)
- [A test read an old list of key packages after the new one](bugs/late-listing-in-the-upkeep-tests.md)
- [The simulator took a vote that left late for one by a forgetful node](bugs/late-vote-taken-for-a-forgotten-one.md)
- [A flood's neighbour moved to another relay, once](bugs/neighbour-of-a-flood-moves.md)
- [The lab takes a refused edit that counts after all for a stall](bugs/refused-edit-taken-for-a-stall.md)
- [Two scripts passed by the luck of their seeds](bugs/two-scripts-passed-by-luck.md)
- [Merged fixes failed five tests](bugs/merged-fixes-fail-five-tests.md)
- [A test of a thief's inbox failed once in CI](bugs/thiefs-one-fetch-gets-no-answer.md)
