# Bugs

Each file in `bugs/` says who found a bug, how it showed, what caused it, how it was fixed and which test shows it. Most were found by model testers.
Those marked as open or partly open are among the [known issues](../../docs/known-issues.md).

[What the fixes cost an edit](../what-the-fixes-cost.md) has the timing of them all together. [Another page](../known-bugs-of-0.4.0.md) says what became of each bug that was known at 0.4.0.

## Saving, refused work and the device's store

- [An old board in a full group was snapshotted without end](old-board-is-snapshotted-without-end.md)
- [A signer that kept its board open never audited its snapshot](signer-never-audits.md)
- [Compaction filled a nearly full node's disk](compaction-ignores-the-reserve.md)
- [Restored relays erased a group that its owner had brought back](restored-relays-erase-an-undeleted-group.md)
- [A long-lived board of the Rust SDK still ran out of Yjs's clock](revert-took-the-clock-fix.md)
- [A refused `board set` vanished from every export](refused-set-vanishes-from-exports.md)
- **Partly open:** [A refused `board set` replaced its own device's later value](refused-set-replaces-a-later-own-value.md)
- [A named version that a quota refused was dropped in silence](refused-version-is-dropped-in-silence.md)
- [Two kinds of refused edit ended with the page](refused-edits-that-nothing-keeps.md)
- [Commands edited a detached board's old copy in vain](set-on-an-old-copy.md)
- [An automatic version rested on an old sync](version-from-an-old-sync.md)
- [A group that a fast clock had founded got no automatic versions](fast-founder-gets-no-versions.md)
- **Partly open:** [One relay's crash made restores skip their turns](failover-ends-a-restores-turn.md)
- [A nearly full disk stopped a device in Node.js](compaction-fills-the-disk.md)
- [A damaged row made an edit saved without what it built on](damaged-row-forgets-a-premise.md)
- [A demotion dropped an unsaved version](demotion-drops-an-unsaved-version.md)
- [A former member's export lacked own edits that had turned out to be saved](export-drops-edits-proved-saved.md)
- [A renaming of logs missed two kinds of place](renaming-misses-two-places.md)
- [A streamed attachment was whole in memory with two relays, or when it was uploaded again](uploads-are-whole-in-memory.md)
- [A wait for the work so far could end before a version was listed](wait-ends-before-a-version-is-listed.md)
- **Partly open:** [A viewer cannot hand in a saved edit that only it has](viewer-cannot-hand-in-an-edit.md)
- [A power cut can take an edit that a device has shown](power-cut-takes-a-shown-edit.md)
- **Open:** [A trim ends the week in which a removed device can fetch what a power cut took](trim-ends-the-refetch.md)
- [`board set` exited with 0, and lost to a former writer's older value](record-set-loses-to-former-writer.md)
- [`board set` took effect twice, and undid a later edit](set-applied-twice.md)
- [With a full disk, an export overwrote a good one and exited with 0](manual-full-disk-export-overwrites.md)
- [`recover` in a used home called the right key wrong](manual-recover-calls-right-key-wrong.md)
- [A device that was turned down waited for ever to save its own board](turned-down-device-keeps-saving.md)
- [A device accepted a recovery key whose replacement never happened](unconfirmed-key-is-accepted.md)
- [A backup that was copied over a killed device's folder was ruined](backup-over-a-killed-home.md)
- [A lock that is sent late throws out a recovered device](late-lock-throws-out-recovered-device.md)
- [An import that shared a client id with the board changed another key](import-shared-client-id.md)
- **Partly open:** [A browser that its own unsent work had filled never sent it](browser-full-storage-never-drains.md)
- [After a deployment, signing out erased nothing](browser-sign-out-after-deploy.md)
- [A tab that was frozen in the middle of a write kept the others out of the store](browser-frozen-tab-blocks-takeover.md)
- [A recovery stalled when the tab that began it closed](browser-recovery-after-takeover.md)
- [A change in flight at a takeover rejected, and still took effect](takeover-rejects-change-that-happens.md)
- [`close()` rejects for a document that is wholly saved](fixboards-close-rejects-saved-document.md)
- [Damage at the end of a store's log dropped `local` edits without an error](client-node-log-damage-silent.md)
- [One changed bit in a row's key hid an unsent edit](client-k7-damaged-key.md)
- [One download that did not fit stopped a browser's device for good](clients-download-fills-browser-for-good.md)
- [A board id with a line break half worked](client-board-id-with-newline.md)
- [A client that had ended could erase the next user's device](client-ended-client-signs-out-next-user.md)
- [A demoted editor's document kept an edit that did not count, with no `reset`](merge-late-edit-no-reset.md)
- [A device opened with another federation's file, and said that it was published](reports-other-federation.md)
- [A disconnected provider called a new attachment saved](client-disconnected-attachment-saved.md)
- [A document's content was called saved before the device had joined](client-saved-before-joining.md)
- [A killed Node.js process lost an edit that it had shown](client-node-kill-loses-shown.md)
- [In Node.js, a folder's second client could not add a `Blob`](fixweb-node-blob-second-client.md)
- [A saved edit was reported as refused after a restart](core-saved-edit-later-refused.md)
- [A user's own leave overtook its earlier work](clients-leave-overtakes-own-work.md)
- [After a refusal the export was empty](client-export-after-refusal-is-empty.md)
- [After an `update` listener had thrown, edits were called saved and never stored](reports-throwing-listener.md)
- [After an undo in an SDK app, browsers never showed its later edits](clients-sdk-undo-hides-later-edits.md)
- [An `ArrayBuffer` or a `Blob` was saved as an empty attachment](reports-empty-attachment.md)
- [An attachment that was given up went from `local` to `saved`](client-refused-attachment-saved.md)
- [An author stopped resending to a signer that had lost its disk](fixremoval-rests-at-wiped-holder.md)
- [An update that was applied before the board had loaded was never stored](client-update-before-load.md)
- [`close()` resolved although the disk had refused the edits](client-close-on-full-disk.md)
- [`destroy()` dropped edits that were made just after the provider](reports-early-destroy.md)
- [Offline edits vanished under `saved` after a removal and a new add](client-readded-saved.md)
- [`open()` destroyed a store without `CURRENT`, and `erase()` could not erase a damaged one](reports-node-store-damage.md)
- [`open({ recoveryKey: null })` failed another tab's worker](null-secret-fails-the-worker.md)
- [`signOut()` after `process.chdir` erased another device](reports-signout-wrong-folder.md)
- [`signOut()` erased refused edits and waiting changes](client-signout-refused.md)
- [`signOut()` ignored edits that a provider had yet to hand over](clients-signout-ignores-providers.md)
- [`signToken` signed with a key from a comment](reports-sign-token-comments.md)
- [The package's export was empty or old, without an error](client-export-unread.md)
- [The recovery key stayed in the folder after it was confirmed](client-recovery-key-stays-in-node-store.md)
- [The SDK's `flush` succeeded for refused work](client-sdk-flush-refused.md)
- [The state was `local` before an attachment was on the disk](client-attachment-local-before-disk.md)
- [`whenSaved()` resolved at once inside a Yjs observer](client-whensaved-in-observer.md)
- [A cleared board stayed in the device's files](cleared-board-stays-on-disk.md)
- [An edit in a reloaded subdocument was called saved, and was lost or garbled](reloaded-subdocument-loses-edit.md)
- **Partly open:** [A tab could not store its edits once the app's server was gone](second-tab-cannot-take-over.md)
- [The package took senseless arguments, and a closed client kept things](senseless-arguments-and-closed-clients.md)
- **Partly open:** [Clearing a board filled the disk, and the device no longer opened](shredding-fills-the-disk.md)
- **Partly open:** [Two new checks turned down what 0.5.0 allowed](checks-that-refused-too-much.md)
- [The browser's test of claims failed in one run of five](claims-test-met-the-claimant.md)
- [A device dialled without a pause when four relays refused it](dial-loop-with-one-relay.md)
- [An edit just after a visit was never unread](edit-after-a-visit-is-never-unread.md)
- [A store that ran out of room as it took a key did not open](no-room-to-take-a-key.md)
- [Each member who came with a copy of a board uploaded all of it](preloaded-copy-sent-again.md)
- [A refused call gave a store its key](refused-open-takes-key.md)
- **Partly open:** [Reloading a subdocument lost edits that were called saved](reloaded-subdocuments-lose-edits.md)
- [A device whose relay was behind shared a board without a renewal](sharer-at-a-lagging-relay.md)
- [Two stories opened a board's past to newcomers](two-stories-open-the-past.md)
- [The package did not start from esbuild's bundle, or from another origin](worker-not-found.md)
- [A rebuild hides a removed writer's saved edits](rebuild-hides-saved-edits.md)
- **Partly open:** [A made-up graft hid a saved edit](made-up-graft-hides-a-saved-edit.md)
- [A relay signed for a skipped intent in an outline](receipt-for-an-outline-across-a-cut.md)
- **Open:** [A path with long slots passes for a narrow line](slotted-path-passes-for-narrow.md)
- [Two new requests had no bounds](unbounded-prompts-and-fenced-pages.md)
- [Two calls on one device restored a version twice](double-click-restores-twice.md)
- [A large edit that was both finished and abandoned split members](finished-and-abandoned.md)
- [An add that was aborted late added its attachment](late-abort-adds-the-attachment.md)
- [Tokens with the same limit shared one allowance](limited-tokens-that-are-equal.md)
- [A paste that did not fit kept out everyone's keystrokes](paste-takes-all-room.md)
- [A version disclosed an attachment that it never showed](version-holds-an-attachment-that-was-absent.md)
- [An erasure came ahead of the automatic version](version-missed-while-the-date-is-unknown.md)
- [A newcomer read deleted content if the only other writer was removed during the add](a-proposal-outlives-its-confirmer.md)
- [A discarded edit is published](discarded-edit-is-published.md)
- [`group clear` left a postponed edit in the store, and a later add published it](clear-leaves-postponed-edit.md)
- [`board import` exited with 0 for content that no running relay had](import-exits-0-for-unsaved-content.md)
- **Partly open:** [A board of over a billion bytes stopped every native member's client](large-board-stops-every-device.md)
- [`leave()` went ahead although a disconnected provider held edits](leave-overtakes-disconnected-edits.md)
- [`leave()` overtook a file that was being added](leave-overtakes-streamed-attachment.md)
- [A paste that release 0.5 had queued was called saved, and no member could read it](old-paste-lost-in-new-group.md)
- [An editor's first edits were refused for a role that it no longer had](old-welcome-refuses-early-edits.md)
- [On a closed further board, a refused attachment did not go out when its author could write again](refused-attachment-stays-on-further-board.md)
- [A refused title could not be exported or sent again](refused-title-cannot-be-had-back.md)
- [A refused upload stranded the snapshot that would have made room](refused-upload-strands-the-snapshot-that-makes-room.md)
- [`board restore` and `board unset` exited with 0 for an edit that no running relay had](restore-and-unset-exit-0-unsaved.md)
- [After a restart, an edit was called saved while no relay in use had what it built on](saved-before-its-premise.md)
- [In the SDK an undo erased a colleague's edit](sdk-undo-erases-a-colleagues-edit.md)
- [In the SDK an undo inside a closure was never sent](sdk-undo-inside-a-closure-is-never-sent.md)
- [An upload's `Pending` never ended if another member removed the attachment](sdk-upload-pending-never-ends.md)
- [`signOut()` erased the device while another tab held edits that could not be sent](signout-ignores-other-tabs-subdocument.md)
- [`sync` exited with 0 while an attachment was only on the device](sync-exits-0-with-attachment-unsaved.md)
- [Typists uploaded each other's paste again every few seconds](typists-republish-a-paste-without-end.md)
- [After a restart, a provider said `saved` while a subdocument's edit had reached no relay](unsent-subdocument-called-saved.md)
- [After a restart, edits that only waited for a seat were called refused](waiting-edit-called-refused.md)
- [After long work beside two relays, a device took many seconds to start](work-beside-two-relays-grows-quadratically.md)
- [A group could not be cleared if the user was out before its device had joined](group-never-joined-cannot-be-cleared.md)

## The command line

- [A mistyped id of a further board made a new board](mistyped-id-makes-a-board.md)
- [A group under newer rules kept the command line of 0.6 from revoking](new-group-stops-old-device-revoking.md)
- **Open:** [A sign-in with 0.8 waits for a member, and does not ask for an upgrade](old-sign-in-waits-at-a-bound-group.md)
- [A user of 0.6 who had been away for a month could not revoke a device](month-away-cannot-revoke.md)
- [`board versions` calls an automatic version `null`](automatic-version-is-listed-as-null.md)
- [`board import` exited with 0 before all of it was saved](import-confirmed-too-soon.md)
- [An export that ran out of room destroyed the earlier one](failed-export-destroys-earlier.md)
- [A postponed edit was in no export, and was erased when refused](clients-postponed-edit-erased.md)
- [Four commands said or did more than the device knew](manual-commands-on-an-unread-board.md)
- [A backup made an expired link code work again](manual-backup-revives-link-code.md)
- [After all five relays were restored, nobody published the lost directories again](manual-restore-loses-directories.md)
- [A restored home made its postponed edits again](manual-backup-replays-postponed-edits.md)
- [`group remove` exited with 0 while the user stayed](manual-remove-exits-0-user-stays.md)
- [A right secret was called invalid after an editor had saved it](reports-secret-with-bom.md)
- [`board export --yjs` silently applied refused edits](clients-export-yjs-applies-refused-edits.md)
- [`board set` dropped its edit while the relays refused the release](ops-edit-dropped-between-versions.md)
- [`board set` exited with 0, and the key kept its older value](clients-set-on-stale-board-loses.md)
- [`board unset` exited with 0 offline, and deleted nothing](client-unset-offline-exits-0.md)
- [`board watch` ignored Ctrl-C while its output was full](reports-watch-misses-interrupt.md)
- [`board watch` showed an old board once the relays refused the device](clients-watch-silent-when-shut-out.md)
- [`group add` said that a user was not added who was](fixkeys-add-exits-1-but-adds.md)
- [`group clear` erased refused edits that had never been reported](fixkeys-clear-erases-refused-unreported.md)
- [`invite join` counted the wait for the link against its timeout](reports-invite-paste-timeout.md)
- [One postponed edit held up later ones while two relays were up](clients-postponed-edit-blocks-two-relays.md)
- [With an expired token, commands exited with 1 and took effect later](operating-refused-token-change-happens.md)
- [With three full relays, `board set` exited with 3 for an edit that was saved](fixremoval-set-never-ends-with-three-full.md)
- [`board versions` called an automatic version "null"](automatic-version-named-null.md)
- [`changes` listed a committed change as waiting](changes-lists-a-committed-change-as-waiting.md)
- [The command line called an answer complete while a claim stood](claim-exits-with-0.md)
- [An expired token made `sync` exit with 1](expired-token-makes-sync-exit-1.md)
- [A leave after an offline `board set` never ended](leave-after-offline-set-never-ends.md)
- **Partly open:** [An offline `board set` loses half the time to a value from before it](offline-set-loses-to-an-older-value.md)
- [A saved offline `board set` was called refused](saved-offline-set-is-called-refused.md)
- [A saved offline `board set` was repeated over later values](saved-offline-set-overwrites-later-values.md)
- [Three operators' blocks shut a user out](three-blocks-shut-a-user-out.md)
- [After a fast clock was mended, a later offline `board set` lost](mended-clock-loses-later-set.md)
- [Release 0.6 replaced a recovery key that a hidden group still needed](old-cli-replaces-key-past-hidden-group.md)
- [A revocation by 0.6 succeeded while the thief kept a hidden group](old-revocation-succeeds-while-thief-stays.md)

## Boards, snapshots and syncing

- [A lying relay could keep an add from ending by sending empty pages](liar-starves-a-shares-fold.md)
- [One lie about a log kept an add from ending](contradicted-log-stops-folds.md)
- [A newcomer loaded its snapshot again and again, and never caught up](newcomer-waits-for-a-hidden-mark.md)
- [A lying relay could make a reader that was behind call itself synced](relay-ends-a-lag-by-its-word.md)
- [An audit objects to a snapshot that has lost nothing](audit-objects-to-a-right-snapshot.md)
- [A newcomer never read a board whose snapshot was both confirmed and presented](confirmation-hides-a-presentation.md)
- [A relay that hid a feature made a device skip a record](hidden-feature-skips-a-record.md)
- [A reader that had been behind was synced without a removed writer's saved edit](lag-ends-before-a-verdict.md)
- **Partly open:** [An editor on 0.6 never read a presented board after the absent writer was removed](old-newcomer-never-reads.md)
- **Partly open:** [After a second share, relays trimmed an editor's edits on one user's word](one-user-trims-anothers-edits.md)
- [A synced list lacked a saved board whose title was refused](synced-list-lacks-an-untitled-board.md)
- [A board stayed synced for 20 s while a paste arrived](synced-while-a-paste-arrives.md)
- [A device reports `Synced` before `Online`, and the lab takes it to catch up for ever](synced-before-online.md)
- [A wrong snapshot that is confirmed destroys history](wrong-snapshot-destroys-history.md)
- **Partly open:** [Some updates left items in different orders](crafted-orders.md)
- [A large edit's record outran its blob](large-edit-outruns-its-blob.md)
- [An upgraded reader builds on a blob that no relay in reach has](upgraded-reader-builds-on-lost-blob.md)
- [Repeated chunks passed for a whole blob](repeated-chunks-pass-for-a-blob.md)
- [A synced board lacked an edit behind a blob that two missing relays held](majority-edit-behind-scarce-blob.md)
- [A loaded document shows undone text in another order](loaded-undo-shows-other-order.md)
- [One relay could make a device drop a blob and call it saved](record-one-liar-fakes-saved-blob.md)
- [A reader stayed at a relay that spoiled every page](liar-spoils-every-page.md)
- **Open:** [A viewer can wait for a writer behind a late fence](viewer-waits-behind-a-late-fence.md)
- [A removed writer's saved edit stopped counting after two disks were lost in turn](core-removed-writers-edit-lost-for-good.md)
- [A writer that signed twice split boards](signing-twice.md)
- [A snapshot could carry forged waiting records](snapshot-waiting-records-unchecked.md)
- [A snapshot hid an attachment's removal that had yet to be sent](data-removal-hidden-by-snapshot.md)
- [A viewer could set another member's awareness state](merge-presence-under-anothers-id.md)
- [With two relays, each start of a device stored others' edits again](record-closed-board-stored-again.md)
- [Reading a board with large edits wrote the square of its size](record-large-edits-quadratic-read.md)
- [No board synced while two relays each had one node down](record-no-sync-two-nodes-down.md)
- **Partly open:** [After all five relays were restored, nobody sent the lost edits again](ops-k5-restore-all-five.md)
- [A viewer forgot that it held what restored relays had lost](fixboards-viewer-forgets-restore.md)
- **Partly open:** [An editor could swap a snapshot after it was checked](merge-snapshot-swapped-after-check.md)
- **Partly open:** [Fourteen bytes made `board show` run for ever](merge-k22-text-in-array-hangs.md)
- [A full relay forgot on a restart what it had turned away](data-full-relay-restart.md)
- [A native board showed an edit ahead of its author's earlier one](record-edit-shown-out-of-order.md)
- [A new editor with `gc: false` brought deleted text back](merge-history-revives-deleted.md)
- [A plain import took over the history of the board that it was exported from](client-import-inherits-history.md)
- [A second import with `--keep-history` exited with 0 and kept nothing](client-keep-history-reimport.md)
- [A synced board lacked a removed writer's saved edit](member-k12-synced-without-edit.md)
- [After all five relays were restored, a writer's new edits were saved and nobody saw them](fixboards-saved-edits-hidden-after-restore.md)
- [`attachment(id)` handed out a removed attachment](client-removed-attachment-returned.md)
- [Deeply nested types crashed every member that deleted them](merge-nested-types-crash.md)
- [`move-in.js` moved only the first update of a file](client-move-in-drops-trailing-updates.md)
- [Not reproduced: a removed writer's unsaved edit appears minutes later](pending-edit-appears-at-a-second-removal.md)
- [Two healthy relays could not serve a trimmed board](data-two-relays-one-missed-trim.md)
- [With one relay, a newcomer could not open a board that had a new snapshot](newer-snapshot-lacks-endorsements.md)
- [Text that was deleted before a board was shared reached its guests](deleted-text-reaches-later-guest.md)
- **Partly open:** [A closed board had news that were the user's own edits](own-edits-are-news.md)
- [A sync ended at once, though two witnesses named a saved edit](sync-ignores-two-witnesses.md)
- [A guest who was added just before a removal got deleted text](add-before-removal-skips-renewal.md)
- [A device gave two logs one name, and panicked](log-renamed-onto-a-retired-one.md)
- [A newcomer could read deleted content by signing in as another user](newcomer-signs-in-as-another-user.md)
- [An objection could make a node keep far too much, or for far too long](objection-keeps-too-much.md)
- [An objection could stay unanswered though a writer was there](objection-never-answered.md)
- [Retired logs were news on a closed board](retired-logs-are-news.md)
- [A new round could start from the wrong snapshot, or not at all](round-starts-from-wrong-snapshot.md)
- [Undoing a snapshot did not save an attachment that it had wrongly released](undo-erases-live-attachment.md)
- [Content that no edit has deleted reaches later guests](hidden-content-reaches-later-guest.md)
- **Partly open:** [A relay that is behind gives a newcomer deleted text](lagging-relay-serves-deleted-text.md)
- [A used link code ends an add's wait for its renewal](used-link-code-ends-a-renewal-wait.md)
- [A snapshot that has raced a renewal gives a newcomer deleted text](racing-snapshot-holds-deleted-text.md)
- [A value that is set during a rebuild does not replace the device's own earlier one](overwrite-during-a-rebuild.md)
- [A device that loses a board's footing keeps a wrong snapshot](lost-footing-keeps-a-wrong-snapshot.md)
- [A liar's short story under the others' trim stops every sync](story-under-a-trim-stops-syncs.md)
- [A device that stepped back in a retired log never synced again](mark-outlives-its-logs.md)
- [A closed board's news waited for the end of a snapshot's check](news-waits-for-a-snapshot-check.md)
- [Two writers computed different snapshots after a relay changed its key](folds-differ-after-a-key-change.md)
- [An heir freed the snapshot that its retained records start from](heir-frees-its-starting-snapshot.md)
- [A hire read deleted text in a space with a few dozen boards](hire-outruns-a-spaces-renewals.md)
- [An objector asked only its own relay](objector-asks-one-relay.md)
- [A rebuild that skipped the snapshot left members with different boards](rebuild-skips-the-snapshot.md)
- [A sync overlooks one witness's head under a trim](sync-overlooks-a-claim-under-a-trim.md)
- **Partly open:** [Two costs of copying a deleted shape back](undone-deletion-beats-an-old-edit.md)
- [A wrong snapshot that raced the new round made its loss permanent](wrong-snapshot-races-the-new-round.md)
- [A list never synced while an unproven board was open](list-never-syncs-beside-an-open-board.md)
- [A newcomer reloaded one snapshot for ever](story-hidden-past-any-offered-snapshot.md)
- [A sync ended after its reader had stepped back](sync-ends-after-a-step-back.md)
- [A group that is deleted during its move stays in the bucket](group-deleted-during-its-move-stays-in-the-bucket.md)
- [A snapshot that was loaded twice held up a writer's edits](snapshot-loaded-twice-makes-orphans.md)
- [A board was called synced without a removed writer's saved edits](carried-edit-misses-a-storys-fence.md)
- [One member counted a removed writer's late edit, and boards differed for good](fences-pass-to-another-story.md)
- [One liar could keep an attachment from a relay for ever](long-stories-are-never-copied.md)
- [A removed writer's edit is published again although a snapshot has it](snapshot-ends-no-doubt.md)
- **Partly open:** [A reader found no way from a snapshot into a log](snapshot-leads-into-no-story.md)
- [A version holds an attachment that was added after it](version-holds-a-later-attachment.md)
- **Partly open:** [A false invitation slowed an upload by a third](false-invitation-slows-an-upload.md)
- [A liar that gave a log the name of a mark stalled a newcomer at every relay](liar-takes-a-marks-name.md)
- [A second writer overtakes a sole writer's renewal](second-writer-overtakes-a-renewal.md)
- [A group's first board was kept current only once](first-board-not-kept-current.md)
- [With two relays, only four kept boards were read](kept-boards-stall-with-two-relays.md)
- [Beside two relays, a restore succeeded and changed nothing](restore-beside-two-relays-does-nothing.md)
- [A made-up graft kept a saved edit at one relay](rootless-graft-passes-for-a-copy.md)
- [A board that had fallen far behind stayed synced](synced-while-behind.md)
- [A board said for minutes that a relay claims more, after it had stopped](claim-outlasts-its-relays-word.md)
- [A device could make no snapshot after a relay had misnamed a retired log](fold-lacks-a-forgotten-log.md)
- **Partly open:** [In a full group, relays trimmed on one user's word](full-group-trims-on-one-users-word.md)
- [A wrong round kept later rounds from the right snapshot](wrong-round-hides-the-right-start.md)

## Versions and attachments

- [A deleted version survived its opening](deleted-version-survives-an-opening.md)
- **Partly open:** [An offline removal undid a restore of the file](offline-removal-undoes-a-restore.md)
- [Two removals with equal gaps undid a restore](equal-gaps-undo-a-restore.md)
- **Open:** [A mended restore swallows a removal](mended-restore-swallows-a-removal.md)
- **Partly open:** [A version that release 0.6 had begun was called saved, or dropped](old-unsent-version.md)
- **Partly open:** [Two running copies of a device ended a listed version](two-copies-end-a-version.md)
- **Partly open:** [The hashes of a version's unknown ids outlive the version](claims-outlive-their-versions.md)
- **Partly open:** [A version lacked a file that was named before its author came online](version-lacks-a-file-named-early.md)
- **Partly open:** [A restore overwrote later values that were on their way](kept-restore-overwrites-later-values.md)
- [A restore spread a later format to the end of the text](kept-restore-spreads-formats.md)
- [A restore that spared later words deleted their block in BlockNote](restore-deletes-blocknote-block.md)
- [A backup in a full group deleted a saved version](backup-deletes-a-saved-version.md)
- [A removal on a closed board erased an upload that a version held](closed-board-removal-drops-upload.md)
- [A removal on a closed board took a file out of a saved version](closed-board-removal-empties-version.md)
- [An edit during `versions()` got into the automatic version](edit-during-versions-call-spoils-automatic-version.md)
- **Partly open:** [Held attachments past 1,024 kept edits out](held-attachments-past-1024-keep-edits-out.md)
- [A move closed a restored attachment to later members](move-closes-a-restored-attachment.md)
- [A user who replaced its devices lost its versions](new-laptop-loses-versions.md)
- [An offline removal took a file out of later versions](offline-removal-empties-later-version.md)
- [A read of a removed upload never ended](read-of-removed-upload-never-ends.md)
- [A refused restore was saved without its files](refused-restore-saved-without-files.md)
- [Another member's removal erased the only copy of a held file](removal-erases-upload-of-restored-file.md)
- [A second removal put a file into later versions](second-removal-opens-attachment-to-newcomers.md)
- [Signing out lost the automatic version](sign-out-loses-automatic-version.md)
- [A signed-out browser kept a sole user from making room](signed-out-browser-keeps-a-sole-user-full.md)
- [A slow clock took a file out of saved versions](slow-clock-removal-escapes-versions.md)
- [A version was dropped while its maker was away](version-dropped-after-a-week-away.md)
- [A wrong clock hid automatic versions](wrong-clock-hides-automatic-versions.md)
- [Two quick rounds let a relay erase a live attachment](two-quick-rounds-erase-an-attachment.md)
- [A newcomer's version took a file from a late one](newcomers-version-empties-a-late-one.md)
- [A version between two removals of one second loses a file](two-removals-in-a-second.md)

## Deleted content

- [A device looped for good if it lost the majority during an add](share-spins-on-a-put-off-board.md)
- [A successor read what the leaver had deleted](successor-reads-what-the-leaver-deleted.md)
- [A restored admin shared a board that it could not read](restored-admin-shares-an-unread-board.md)
- [A repeated add, and a join, succeeded under an embargo](repeated-add-ends-under-embargo.md)
- **Partly open:** [A returning device sent deleted text to a newcomer](returning-device-republishes-deleted-text.md)
- [A fast clock put off a renewal](fast-clock-puts-off-a-renewal.md)
- [A newcomer got deleted text in seed 560001371](newcomer-gets-deleted-text-in-a-seed.md)
- [An add waited for good in a full group, and a later leave behind it](add-waits-in-a-full-group.md)
- [A restored backup shared the text that its device had deleted since](backup-shares-its-own-deleted-text.md)
- [A guest read the deleted text of a board that its inviter had seen only empty](board-opened-empty-is-never-renewed.md)
- **Partly open:** [A snapshot's size tells whether a guess matches a secret](compressed-sizes-tell-a-guess.md)
- **Partly open:** [A link that was used soon after a deletion showed the deleted content](link-used-soon-after-a-deletion.md)
- **Open:** [A newcomer gets the names of earlier versions, and can ask for old titles](names-and-titles-reach-newcomers.md)
- [The late answer to an objection gave a guest deleted text](objection-uncovers-deleted-text.md)
- [A refilled relay gave a guest deleted text once its inviter was no admin](refilled-relay-forgets-a-presentation.md)
- [Without safeguards, a share could skip its wait for a confirmation](share-skips-its-only-wait.md)
- **Partly open:** [With one editor away, adds fill the group until no edit is saved](absent-editor-lets-shares-fill-the-group.md)
- [An add that waited for its snapshot held up a deletion, and removals behind that](waiting-add-blocks-delete-and-removal.md)
- [After 65 shares with an editor away, an early guest is served deleted content](sixty-fifth-share-uncovers-deleted-text.md)
- [A newcomer got deleted text while the other editor was offline](absent-colleague-leaks-deleted-text.md)
- [An add that was asked for in an outage skipped its renewal](add-in-an-outage-skips-renewal.md)
- [An add skipped its renewal after any refusal at the quota](add-skips-renewal-after-a-past-quota-refusal.md)
- [A newcomer got a further board's deleted text although the other writer was online](connected-colleague-leaks-a-further-boards-deleted-text.md)
- [An admin shared boards that it had never opened without renewing them](sharer-never-opened-the-board.md)
- [Short runs never made the renewal that a deletion was owed](short-runs-never-renew-a-closed-board.md)
- [An add during an upload skipped its renewal](upload-makes-add-skip-renewal.md)
- [A refilled relay gave a guest deleted text after many shares](refilled-relay-forgets-merged-trims.md)
- [A share skipped a board that only two relays held](share-skips-a-board-that-two-relays-hold.md)
- [Guests saw an empty board after its author had drawn and left](draw-and-close-blanks-the-link.md)
- [Snapshots for a link's guests filled the group](guests-fill-the-group.md)
- [A full group with a waiting guest stayed full](held-guest-stops-confirmations.md)
- [After an editor's fifth command, a link's guests waited](fifth-command-leaves-guests-waiting.md)
- [A link's guest on 0.6 read nothing beside an editor that was online](old-guest-waits-beside-online-editor.md)
- [A sleeping writer kept a link's guest waiting](sleeping-writer-keeps-guest-waiting.md)
- [A waiting guest downloaded a removed attachment](held-guest-gets-removed-attachment.md)

## Removal, revocation and consensus

- [A remover's edit leaks as its device leaves the small side of a split](old-denials-end-a-removers-wait.md)
- **Open:** [A device that returns during a split calls itself cut off at once](old-misses-pass-for-a-lost-majority.md)
- **Partly open:** [A removal behind the last admin's leave shielded nothing](removal-behind-a-hopeless-leave.md)
- **Partly open:** [An add that was asked for just before a promotion showed deleted content](add-before-a-promotion.md)
- [A replaced key and a deleted account's devices read the caller's later work](replaced-key-reads-later-work.md)
- [A remover took lost connections for a lost majority](lost-connections-passed-for-no-majority.md)
- [A power cut made a device forget a removal](power-cut-forgets-a-removal.md)
- [A relay that held a revocation could assent to the device's seat](blind-assent-seats-a-revoked-device.md)
- [A reboot hid a dropped voter, and gathering forked a group](reboot-hides-a-dropped-voter.md)
- [A revocation was called refused, and held](refused-revocation-holds.md)
- **Partly open:** [Apps were told of a removal before senders could leave a relay that was cut off](removal-is-told-before-senders-leave.md)
- [A member that proposes two values made an epoch wait for all five relays](member-proposes-twice.md)
- [A device that took a new seat from a checkpoint forgot that there were newer epochs](seat-in-a-checkpoint-forgets-newer-epochs.md)
- [Six of 3,000 fresh seeds failed around a removal](seeds-that-fail-at-a-removal.md)
- [Relays forgot a committed epoch until a member came back](record-committed-epoch-forgotten-in-crash.md)
- [A removed writer's edit was shown after the news of the removal](gathered-edit-shown-after-a-removal.md)
- [A lying relay kept its devices on the old key](liar-keeps-a-sender-on-the-old-key.md)
- [A typist whose downlink was full was not seen for up to 13 s](full-downlink-holds-keystrokes.md)
- [A device that had long been offline dialled only its nearest relay](offline-device-dials-only-the-nearest.md)
- [A device said late that it was cut off](cut-off-said-late.md)
- [A restart during the upgrade's migration left a thief's unannounced seat](restart-in-migration-leaves-a-thiefs-seat.md)
- [A revoked device could get a seat through a lying relay](liar-seats-a-revoked-device.md)
- **Partly open:** [A relay's retired key still counted for new statements](retired-keys-still-sign.md)
- **Partly open:** [With one relay down, a second one's slow disk stalled changes and syncs](slow-fourth-disk-stalls-changes.md)
- [An operator's vouch outlived its disk, and a group forked](vouch-outlives-its-disk.md)
- [A suspension stalled an editor without a majority](suspension-stalls-an-editor.md)
- [A removal's release counted epochs that were on no disk](release-counts-unwritten-epochs.md)
- [A reread hid that restored relays had lost an edit](reread-hides-a-restore.md)
- [A relay that is late, but in touch, serves a removed device after the commit](late-relay-serves-a-removed-device.md)
- [A lying relay and a member could fork a group](one-liar-can-fork-a-group.md)
- [A pardon let an earlier thief back in](fixkeys-pardon-readmits-earlier-thief.md)
- [A member's visit just after a revocation left the seat in place](member-revoked-outlasts-member-visit.md)
- [A proposal for a later slot stopped all of a group's changes](merge-future-slot-blocks-changes.md)
- [A relay that came back from a cut handed edits to a removed device](removal-meets-a-heal.md)
- [A revocation from before the upgrade never reached the groups](ops-old-revocation-never-carried.md)
- [A revocation that the recovery key had undone stayed in every group](member-undone-revocation-stays.md)
- [A revocation that took effect was reported as refused](record-revocation-reported-refused.md)
- [`group remove` exited with 0 and left the invite links open](clients-remove-exits-0-links-open.md)
- [Members went on sealing with the old key for up to 10 s after a removal](old-key-used-after-a-removal.md)
- [Of two devices that revoked each other, one kept its seat](member-disputed-revocation-keeps-seat.md)
- [A removed user read what its remover wrote afterwards](removed-user-reads-removers-next-edit.md)

## Keys and members

- **Partly open:** [An add that an editor asked for offline never ended](offline-add-of-an-editor-never-ends.md)
- [An add that was taken back committed from a backup](refused-add-commits-from-a-backup.md)
- [Past the allowance a device's name was dropped, and raising the allowance freed nobody](rename-past-the-allowance.md)
- [A join that had waited undid a leave](stale-join-undoes-a-leave.md)
- [A join that 0.6 stored after a leave was refused after the upgrade](upgrade-refuses-a-fresh-waiting-join.md)
- **Partly open:** [Running copies of a device that rotate its keys time out](rotating-copies-time-out.md)
- **Partly open:** [A device that was away for long may never learn whether its change happened](outcome-unknown-after-long-absence.md)
- [An invite link that waited through the upgrade from 0.3.0 behind a removal is refused](operating-upgrade-refuses-waiting-invite.md)
- [A member that was removed and added again threw away the only copy of a key](member-readded-member-drops-keys.md)
- [A new group was made from an old copy of its founder's directory](member-create-with-stale-directory.md)
- [A revoked device could take its revoker out of a group](revoked-device-bars-its-revoker.md)
- **Partly open:** [Five ways to keep a device waiting for its seat](limits-of-seats-and-links.md)
- **Partly open:** [A flood of invitations displaced one that waited for its commit](flood-displaces-an-invitation.md)
- [A member that was added again was told that it was none, when a cut healed](record-readded-told-no-member-at-heal.md)
- [Two replacements of the recovery key left the user with no key](member-k8-two-replacements.md)
- [A backup showed an old title as up to date](member-old-title-exits-0.md)
- [A change behind a waiting leave made every sync time out](record-change-behind-leave-blocks-sync.md)
- [A dead invite link shut a member out of its group](member-dead-link-blocks-member.md)
- [A device that waited for a member never used a valid invite link](member-waiting-device-ignores-link.md)
- [A join was reported as committed, and an earlier leave then undid it](member-join-undone-by-earlier-leave.md)
- [A member that was removed and added twice while away was told that it was none](ops-member-told-not-a-member.md)
- [A name that had waited offline overwrote a later one](member-stale-name-undoes-later.md)
- [A new device never joined a group of over 64 epochs while it kept running](member-new-device-never-joins-older-group.md)
- [A newly linked device was told that it was no member of its maker's groups](record-linked-device-told-no-member.md)
- [A user with a few dozen devices could not be added](member-many-devices-cannot-be-added.md)
- [Adding a member again as an admin succeeded and changed no role](member-add-as-admin-exits-0.md)
- [An add by a user over its quota never told the new member](data-invitation-dropped.md)
- [Opening an old backup made saved edits unreadable, even with the recovery key](member-backup-then-recovery-key.md)
- [Replacing the recovery key could lose a board](member-key-replacement-strands-board.md)
- [The recovery key of a promoted admin had no seat](member-admin-without-recovery-seat.md)
- [A device signed out before the one that it linked had its seats](linked-device-misses-boards.md)
- [Four answers about membership were not so](membership-answers-that-were-not-so.md)
- [`group add` said that it had added a member whose role it left alone](add-claims-a-member.md)
- [A removal kept the link that its user had joined by](lasting-link-forgets-its-user.md)
- [A new device saved edits that only it could ever read](new-device-founds-without-the-recovery-key.md)
- [Adds of members each waited for a snapshot](add-of-a-member-awaits-a-snapshot.md)
- [A device with a wrong clock had no date for 47 s](date-poll-lost-in-a-move.md)
- [A long history of devices spent a user's allowance in each new group](device-history-spends-allowance.md)
- [A diagnosis was empty while changes waited](diagnose-misses-waiting-changes.md)
- [Each sync of a device without a seat spent its user's allowance](each-sync-asks-for-a-seat-again.md)
- [An expired invite link was listed as open](expired-link-is-listed.md)
- **Partly open:** [A thief's link codes locked the recovery key out](full-seats-lock-out-recovery-key.md)
- [A half-read directory turned a new device down](half-read-directory-turns-a-device-down.md)
- [A revoked device's leave lapsed unreported](held-leave-dropped-by-revocation.md)
- [A higher link passed for a member who had yet to sync](higher-link-passes-for-unsynced-member.md)
- **Partly open:** [A device that was named to be kept was revoked](kept-device-is-revoked.md)
- [A leaver could not join by an open link](leaver-cannot-use-open-link.md)
- [A link code that relays had refused passed for saved](link-code-is-dropped-past-the-allowance.md)
- [A revocation that had taken effect waited for the allowance](met-revocation-waits-for-the-allowance.md)
- [A pardon did nothing after the recovery key was replaced](pardon-fails-after-key-replacement.md)
- [A pardon undid a key rotation](pardon-undoes-a-rotation.md)
- [A pardoned device that had been off never asked for its seats](pardoned-device-never-asks-for-seats.md)
- [A promotion ended with no seat for the new admin's recovery key](promotion-ends-without-recovery-seat.md)
- [A replacement that was called refused had replaced the recovery key](refused-key-replacement-kills-the-old-key.md)
- [A removed user read a title that was set after its removal](removed-user-reads-later-title.md)
- [A restated revocation dropped a device that was to be kept](restatement-drops-a-kept-device.md)
- [The SDK's `sync` ended offline](sdk-client-sync-ends-offline.md)
- [A second pardon asked for no seats](second-pardon-asks-for-no-seats.md)
- [A repeated revocation succeeded unconfirmed](second-revoke-exits-0-unconfirmed.md)
- [A leave that no epoch decided was called committed](stale-leave-called-committed.md)
- [A removal kept a link that its user had used](used-link-outlives-removal.md)
- [A join never ended on a device whose link code had expired](join-with-an-expired-code-never-ends.md)
- [A pardon did not bring back the devices that fell with the pardoned one](pardon-misses-a-device-in-between.md)
- [Two admins who shared a board at once presented snapshots without end](two-sharers-present-in-turn.md)

## Stalls

- **Partly open:** [After an outage, editors waited behind everyone else](editors-are-locked-out-after-an-outage.md)
- [A remover saved nothing while a needed disk hung](remover-waits-for-hung-disks.md)
- [A remover's edits waited 7 s while three relays were frozen](remover-waits-for-frozen-relays.md)
- [With full storage, a removal stopped every later edit](full-store-and-a-removal-stop-edits.md)
- [Edits waited for a move that could gain nothing](edits-wait-for-a-useless-move.md)
- [A cell without a majority keeps a new device out of healthy groups](stuck-seats-hold-up-a-sign-in.md)
- **Open:** [Changes take longer beside three slow disks than beside five](changes-crawl-beside-three-slow-disks.md)
- [One cell's outage blocked groups in another](one-cell-blocks-another.md)
- [A device stayed at a relay that could not save its edits](device-stays-where-it-cannot-save.md)
- [An edit that built on a colleague's waited after a one-way cut](answer-waits-after-a-one-way-cut.md)
- [Sign-ins that came together never ended, and kept strangers' changes waiting](sign-ins-collapse-consensus.md)
- [Editors waited over 3 s at an empty relay after an outage](editors-wait-at-an-empty-relay.md)
- [A thousand links or versions at once froze a device](bursts-of-calls-freeze-a-device.md)
- [A second change of token keys stalled a device](token-pauses-outlive-an-outage.md)
- [A relay that reboots alone cannot pass on edits](lone-reboot-passes-no-edits.md)
- [Large epochs and Welcomes could overflow a trunk](epochs-overflow-a-trunk.md)
- **Partly open:** [Editors wait when a majority comes to need starved nodes](starved-node-saves-slowly.md)
- [Editors waited longer in each further cut](a-second-cut-stalls-editors.md)
- **Partly open:** [Once the relays' lines were full, they stayed full](full-lines-stay-full.md)
- [A starved node was never level while boards were in use](starved-node-never-level.md)
- [The rule on detours kept starved nodes from stepping back](detour-keeps-a-starved-node-in.md)
- [Origins go by the wait that a starved peer reported seconds ago](origins-trust-a-stale-wait.md)
- [A wiped node and an empty heir filled each other in](wiped-node-fills-heir.md)
- [Full relays that had rebooted blocked every revocation](full-relays-never-end-a-repair.md)
- [Edits stayed unseen for a whole cut to one relay](edits-unseen-through-a-cut.md)
- [Gateways tried stand-ins one by one](stand-ins-tried-one-by-one.md)
- **Open:** [Stalls that the audit and the lab saw under heavy load](stalls-under-heavy-load.md)
- [Two seeds whose changes still waited a minute after the last fault](changes-wait-for-a-spent-allowance.md)
- [A sync reached no relay after all five had been paused](sync-reached-no-relay-after-a-pause.md)
- [Where only one relay could store, two kinds of edit were not passed on](one-storing-relay-hides-edits.md)
- [With four full disks, edits stayed unseen while devices tried one relay after another](four-full-disks-hide-edits.md)
- [A download used two thirds of a far, narrow line](short-part-halves-a-narrow-line.md)
- [A change waited 40 s at the second relay that sat on it](change-waits-at-a-second-relay.md)
- [A gateway hid from its readers that their owner was cut off](operating-gateway-hides-cut-off-owner.md)
- [A lying relay could hide what happened on closed boards](liar-hides-closed-boards.md)
- [An edit was saved at two relays that lacked its epoch](record-saved-in-epoch-relays-lack.md)
- [A device kept too few epochs for two relays that had missed them](fixcore-carry-with-one-node-down.md)
- [One relay's refusal kept a device's edits unsent](reports-relay-refuses-subscriptions.md)
- [A member could not save at two relays that missed its add](core-two-relays-missed-my-add.md)
- [A large edit was never saved with two relays](data-two-relays-large-edit.md)
- [A fault costs work in proportion to a user's groups](work-grows-with-groups-and-owners.md)
- [A sync waited for an owner that was down](sync-waits-for-an-owner-that-is-down.md)
- [A whole flight of bulk followed the frames that had filled a line](bulk-follows-a-full-line.md)
- [A worker that was frozen unwarned held the store](frozen-worker-holds-the-store.md)
- [A liar could keep a sender on the old key by restarting its session](restarts-put-off-the-second-opinion.md)
- [A rolling restart stops a node whose bucket's settings are unusable](restart-with-unusable-bucket-settings.md)
- [After one repeated fetch, every page came twice](every-page-came-twice.md)
- [A node that is only a gateway never says that the network is full](gateway-silent-on-congestion.md)
- [A gateway never gets through to owners that answer late](link-reopened-for-ever.md)
- [A move for a stuck download delays an edit](move-drops-an-edit-in-flight.md)
- **Partly open:** [A read of a range fetched chunks that nobody wanted](range-fetches-whole-pages.md)
- [An edit's receipts go to the session that its author has left](receipts-to-a-session-that-was-left.md)
- [A removed device fetched empty pages without a pause](removed-device-fetches-without-pause.md)
- [A repair waited for a removal that waited for the repair](repair-waits-for-a-proposal.md)
- [A change that waited on its own device made that hop between relays](waiting-change-hops-relays.md)
- [A device went round the same relays, and never tried the one that could help](device-goes-in-circles.md)
- [A device stayed at a full relay, although two others had room again](devices-shun-relays-that-have-room.md)
- [Calling for a sync often kept it from ending](frequent-syncs-never-end.md)
- [A half cut-off owner stopped every add](half-cut-node-stops-all-adds.md)
- [A node whose disk hung kept fetching edits into memory](hung-disk-fills-memory.md)
- [Smaller transfers kept a large one from ever ending](interrupted-transfer-starves.md)
- **Partly open:** [Beside two dead relays, one that had been full blocked syncs](once-full-relay-blocks-syncs.md)
- [After one pause, a shard's five owners saved nothing more](owners-stay-collapsed.md)
- **Open:** [A change waits while two relays get everything but its value](relays-that-lack-only-the-value.md)
- [After a failover, a device asked the relay that it had just lost](witness-round-asks-the-dead-relay.md)
- **Open:** [An edit is not called saved until its author has caught up](edit-waits-for-a-catch-up.md)

## Hostile input at relays

- **Open:** [One relay can fill the other four's disks](one-relay-fills-the-others.md)
- [A lying relay could fill any group's quota](one-relay-fills-a-quota.md)
- [A lying relay could spend any user's allowances](a-gateway-spends-any-users-allowance.md)
- [A lying relay left the other four unable to start](review-liar-poisons-log.md)
- [A removed viewer could write to the board](review-removed-device-writes.md)
- [A request of revocations froze a relay](review-revocation-freeze.md)
- [Connections that did not read could take all memory](unread-answers-have-no-total.md)
- [Deleting a group with many attachments froze all five relays](review-delete-group-freeze.md)
- [One request closed the trunk between a relay's nodes](review-big-request-closes-trunk.md)
- [One request to create a group exhausted five relays' memory](review-create-tree-memory.md)
- [One user's snapshot notices crashed four relays](review-snapshot-row-crash.md)
- [Repeated intents passed every quota and the reserve](review-intents-fill-disks.md)
- [Two answers to pulls panicked four relays](review-liar-graft-panic.md)
- [Unknown requests were outside a connection's limits](unknown-requests-have-no-limit.md)

## Space and quotas

- **Open:** [Erased data stays in relays' files](erased-data-stays-in-relays-files.md)
- **Open:** [A full node erases no lapsed group, and nothing from its bucket](full-node-erases-nothing.md)
- **Open:** [A trashed board cannot be purged while three relays are full](purge-waits-beside-full-relays.md)
- **Open:** [Early renewals fill a small quota](early-renewals-fill-a-small-quota.md)
- [One token admits any number of users](one-token-admits-any-number.md)
- [Only the last 1,024 removed attachments were ever freed](data-only-1024-freed.md)
- **Partly open:** [Short visits filled relays with snapshots and copies of their chunks](data-orphan-snapshots.md)
- [Single commands got nothing trimmed](single-commands-trim-nothing.md)
- [Trimming stopped for good](trimming-stops.md)
- [A call for a made-up attachment never ended](made-up-attachment-is-awaited.md)
- [Readers ran far behind, and one reloaded a snapshot without end](readers-far-behind-a-trim.md)
- [Two writers declined each other's snapshots for good](writers-decline-each-others-snapshots.md)
- [A withheld blob that appeared between two snapshots was lost to newcomers](withheld-blob-between-two-snapshots.md)
- **Partly open:** [Three scripts fail in a group of two epochs](scripts-that-fail-in-two-epochs.md)
- [Seeds with a small quota found groups that stayed full](full-groups-in-seeds.md)
- [A backlog of several quotas kept a group full for good](backlog-past-the-quota.md)
- [Small attachments took a group past all room, and so did a lowered quota](record-group-past-three-quotas.md)
- [Catching up used the disk's reserve, and a rate of 0 stalled every device](reserve-overrun.md)
- **Partly open:** [A directory closed for good, and only grows](directories-only-grow.md)
- **Partly open:** [A group whose edits were refused could not make room](data-quota-lockout.md)
- [After a new epoch, every command stored a saved attachment again](fixremoval-commands-store-saved-blob-again.md)
- [An idle writer filled the last two relays](data-idle-writer-fills-last-relays.md)
- **Partly open:** [Every start stored saved blobs again](data-restart-stores-again.md)
- [Giving space back filled the disk](data-reclaim-fills-disk.md)
- [Just past the quota, a large edit blocked its author](data-large-edit-at-quota.md)
- [Small attachments did not count towards the quota](data-small-attachments-uncounted.md)
- [A board was never trimmed again after about 1,500 crashes of nodes](old-board-never-trimmed.md)
- [A removed attachment stayed for good on a quiet board](removed-attachment-stays-on-quiet-board.md)
- [A snapshot of deleted content filled its group again](stale-draft-refills-a-group.md)
- [Under a small quota, a paste that does not fit kept out every edit](paste-fills-a-small-quota.md)
- [Retained trims bring a node to its reserve](retained-trims-fill-the-disk.md)
- [A connected writer was never asked about further boards](connected-writer-never-confirms-further-boards.md)
- [Waiting edits kept a full space full](waiting-edits-keep-a-full-space-full.md)
- **Partly open:** [A board whose other writers all stay away fills its quota](lone-writer-fills-its-quota.md)

## Operators and disks

- [A node with nearly all its connections exited when viewers opened long boards](cold-reads-use-up-descriptors.md)
- [A rebuilt relay of one node unblocked everyone](lost-machine-unblocks-users.md)
- [Two commands signed two maps of one version](two-commands-sign-one-map-version.md)
- **Partly open:** [Compaction fell behind while idle, and the store then hung for good](compaction-falls-behind.md)
- **Partly open:** [An old node that was given the newcomer's key went on as its twin](replaced-node-gets-the-new-key.md)
- [Two relays with the same wrong clock gave devices their date](two-wrong-clocks-give-the-date.md)
- [Three of the operator's commands succeeded in vain](commands-that-passed-in-vain.md)
- [A new node knows nothing of its operator's endorsement](endorsement-forgotten-by-new-node.md)
- [Three relays with failed buckets could not restart to take new ones](failed-buckets-block-their-remedy.md)
- [A lost disk that was started with `--first-boot` answered for its votes](first-boot-on-a-lost-disk.md)
- [A wrong file of 1 GiB made a command run out of memory](huge-settings-file-aborts.md)
- **Partly open:** [A node took six hours to miss an object](lost-objects-go-unnoticed.md)
- [A node misread what its bucket said, and shared a folder with another federation](misread-answers-of-a-bucket.md)
- [A folder from before a change of address passed for current](old-folder-meets-its-old-proof.md)
- [A balancer's health check was refused](proxy-health-check-refused.md)
- [A node signed a retired key's map with the new key](retired-key-gets-its-map-signed.md)
- [A replaced machine took its relay's map back](sleeping-node-takes-the-map-back.md)
- [Unblocked users counted towards the blocklist for good](unblocked-users-fill-the-list.md)
- [A vouch for a restored disk could fork a group, and a failed start used a vouch up](vouch-for-a-restored-disk.md)
- [A node misses a block if no sibling answers at its start](block-missed-when-no-sibling-answers.md)
- [A move of shards lost a removed writer's saved edits](fixops-move-loses-removed-writers-edit.md)
- [Moves and refills could erase every copy of a Welcome](manual-refills-lose-welcomes.md)
- [Empty heirs called each other caught up](manual-empty-heirs-vouch-for-each-other.md)
- [Five moves at once stranded a trimmed board](fixops-five-moves-strand-trimmed-board.md)
- [A relay with a full list of snapshots never caught up](full-list-of-snapshots-never-catches-up.md)
- [A node that missed a map disowned or withheld its votes](two-maps-at-once-disown-votes.md)
- [The federation's keys have three weak points](weak-points-of-the-federations-keys.md)
- [A node never freed the shards that it gave up, or its log's files](given-up-shards-never-freed.md)
- [A relay that rotated its key stayed out for two seconds more](rotation-stalls-editors.md)
- [A device with an old file could not connect once all five keys had changed](ops-all-keys-rotated-locks-out.md)
- [A drain made the heir disown the votes of its own shards](ops-drain-discards-heirs-votes.md)
- [A drained node stopped before anyone had its map](operating-drained-node-tells-nobody.md)
- [A drained node's number was used again, and the old machine came back as a twin](ops-dropped-node-returns-as-twin.md)
- [A dropped node failed at every later start](ops-dropped-node-restart-loop.md)
- [A map signed with a retired key locked its operator out](operating-map-signed-with-retired-key.md)
- [A misspelt route was ignored in silence](reports-route-name-ignored.md)
- [A node panicked when it could not write its log](reports-log-write-panic.md)
- [A node that was told to stop as it started over ran on](stop-lost-while-starting-over.md)
- [A returning relay dropped logs and called itself caught up](core-logs-past-64-never-repaired.md)
- [A rotation never spread if its relay was down or out of touch when it was made](operating-rotation-never-spreads.md)
- [An image from before a node's first start voted with no memory](core-restored-image-boots-as-first.md)
- [An operator who lost a machine signed two maps as one version](operating-two-maps-one-version.md)
- [Changing a setting and changing it back made an intact disk look old](ops-listen-change-kills-votes.md)
- [In a quiet federation a change reached only the owners of the same shards](operating-change-stays-in-one-shard-range.md)
- [One failed write ended compaction unseen, and later cost the whole store](review-compaction-error-swallowed.md)
- [One failed write made a node miss a key rotation](ops-unwritable-folder-misses-rotation.md)
- [One flipped bit in the list of tables went unnoticed, and forked a group](core-flipped-bit-forks-group.md)
- [Rewriting a file lost its mode, and replaced a link](reports-rewrite-loses-mode.md)
- [Some damage failed every start, and some harmless things counted as damage](reports-damage-not-repaired.md)
- [`status --wait` passed before a restarted node had fetched anything](ops-wait-passes-while-behind.md)
- [`status --wait` passed before the heir had read its new map](ops-k3-wait-after-drain.md)
- [Three moves at once left a shard that never voted again](ops-k2-three-moves.md)
- [Four ways in which a node surprised its platform](a-node-on-the-usual-platforms.md)
- [A node that could save nothing said that it was ready](isolated-node-is-ready.md)
- **Partly open:** [Without its empty journal file, a node's index preferred old values](missing-journal-rolls-back.md)
- [`status --wait` never ended against a node of another release](status-waits-on-another-release.md)
- [A node that had stopped counted as up](stopped-node-counts-as-up.md)
- [A full node blocked its own remedy](full-node-refuses-add-node.md)
- [Commands panicked when their reader had gone](commands-panic-on-a-closed-pipe.md)
- **Partly open:** [Closing a client could crash Node.js](crash-after-closing-in-node.md)
- [A node that gained shards doubted those that never moved](node-doubts-shards-that-never-moved.md)
- [A node with an empty blocklist misses a block](empty-blocklist-never-compared.md)
- [A new node makes its bucket's folder in the place of a volume that is away](folder-in-a-volumes-place.md)
- [An heir pulled the same topics 845 times in 1.2 s](heir-pulls-what-it-drops.md)
- [`apply` advertised a node that served no devices](apply-advertises-a-node-that-serves-no-devices.md)
- [No command could keep a node whose successor was lost](apply-cannot-keep-the-surviving-node.md)
- [`apply` waited without end for a new owner whose disk was full](apply-waits-for-a-full-heir.md)
- [`apply` never ended if another relay died while a new node filled](apply-waits-for-a-relay-that-died.md)
- [Nothing was erased from a bucket that has no call to delete many objects](bucket-without-batch-delete-erases-nothing.md)
- [A node with an empty bucket said that it had caught up](caught-up-with-an-empty-bucket.md)
- [A bucket's credentials were misread as people save them](credentials-misread.md)
- [An emptied node with an old federation file forked a group](emptied-node-with-old-file-forks-a-group.md)
- [Reads kept resetting the alert for a bucket that took no upload](full-bucket-resets-its-alert.md)
- [Votes gathered through an emptied disk forked a group](gathered-votes-fork-a-group.md)
- [`apply --gone` called off a move that had ended](gone-calls-off-a-finished-move.md)
- [A bucket on a volume that hung was never reported](hanging-volume-raises-no-alarm.md)
- [A killed upload left part of an attachment in a folder for good](killed-upload-stays-in-the-bucket.md)
- [A node that restarted alone admitted any number of users by a limited token](limited-token-admits-all-after-a-lone-restart.md)
- [A move between releases copied a shared bucket](move-between-releases-copies-the-bucket.md)
- [A move from a node whose bucket had failed never ended](move-from-a-failed-bucket-never-ends.md)
- [A move dropped the dates of a shard's boards](move-loses-the-dates-of-boards.md)
- [`--relay` did not know a new operator's name](new-operator-has-its-predecessors-name.md)
- [An object that the bucket itself found damaged was never written again](object-that-the-bucket-finds-damaged-stays-so.md)
- [One relay's lost object kept all others from catching up](one-lost-object-stops-every-operator.md)
- [A node that returned dated old edits at its return](outage-makes-old-edits-look-new.md)
- [A restart was called safe beside two stuck disks](restart-called-safe-beside-stuck-disks.md)
- [After all five relays are restored, a later board has no title](restored-relays-leave-a-board-untitled.md)
- [Restored relays listed a version that was gone](restored-relays-list-a-version-that-is-gone.md)
- **Partly open:** [A device could not hand its own join back to restored relays](restored-relays-strand-a-device-that-joined.md)
- [A gateway that returned kept a retired key](returning-gateway-keeps-a-retired-key.md)
- **Partly open:** [A key rotation took a relay back to a machine that was gone](rotation-takes-the-map-back.md)
- **Open:** [A shard that moved back during its handover never voted again](shard-moved-back-never-votes.md)
- [A token key that was dropped from old files stayed valid](token-key-dropped-from-old-files-stays-valid.md)
- [Uploads to a slow bucket ran out of time together](uploads-to-a-slow-bucket-time-out-together.md)
- [A vouch made an emptied disk pass for filled](vouch-fills-an-emptied-disk.md)
- [A node took a vouch for a disk that had no votes](vouch-for-an-emptied-disk.md)
- [A relay that had been off took all relays for restored](absent-relay-takes-all-for-restored.md)
- **Partly open:** [After a restore, one erased attachment blocked every restart](erased-object-blocks-restarts-after-restore.md)
- [A chain that was joined by `cat` lost its intermediate](pem-chain-loses-its-intermediate.md)
- [A restore of all five relays brought a deleted group back](restore-revives-a-deleted-group.md)
- [Two federations erased each other's objects](two-federations-share-a-folder.md)
- [A vouch made an old disk pass for filled](vouch-fills-an-old-copy.md)
- [A commented-out certificate stopped the node](commented-pem-stops-the-node.md)
- [A lost object passed for erased while peers only could not read theirs](lost-object-not-counted-after-a-joint-reboot.md)
- [A vouch no longer ended the repair after a forced move](vouch-no-longer-ends-the-repair.md)

## The npm package

- [The package dialled every node each second, and Firefox then kept it offline](package-does-not-back-off.md)
- [Yjs's undo brought back a paragraph with its words out of order](undo-misplaces-nested-words.md)
- [Destroying a subdocument's provider left the outer one `saved`](destroyed-subdocument-provider-leaves-saved.md)
- [In Node.js, a backup that was copied over its folder never opened](node-backup-over-its-folder.md)
- [The probe for `blob:` raised errors in the app's page](probe-worker-throws-into-the-page.md)
- [A provider said `saved` before the device's disk had the edit](saved-before-the-disk-has-it.md)
- [Short visits never finished shredding](short-visits-never-shred.md)
- [Small faults of the package](small-faults-of-the-package.md)
- **Partly open:** [Two restores at once double text](two-restores-double-text.md)
- [A subdocument that was made and moved in one transaction ended empty](moved-new-subdocument-ends-empty.md)
- [A file from an iframe could not be attached](file-from-an-iframe-is-refused.md)
- **Partly open:** [A viewer's cached copy counted as its edit](cached-copy-makes-viewer-refused.md)
- [`add()` just after `connect()` overtook a deletion, and the newcomer read the deleted text](calls-overtake-a-connecting-provider.md)
- [An edit just before a merge was called saved and never sent](edit-before-a-merge-is-never-sent.md)
- [An export scrambled text that members saw right](export-garbles-undone-text.md)
- [An export under way made a provider synced too early](export-in-flight-fakes-synced.md)
- [A crash of Firefox could lock a device for good](firefox-crash-locks-the-device-for-good.md)
- **Partly open:** [An emoji that was inserted in halves differed for its author](half-an-emoji-differs-for-its-author.md)
- [`leave()` is refused for a copy that nobody has edited](leave-refused-for-an-unedited-copy.md)
- [The example could not move documents with undone text](move-in-fails-on-undone-text.md)
- [The example refused the export of a board with history](move-in-refuses-own-export.md)
- [A refused edit stayed in a synced document](no-reset-after-return-as-viewer.md)
- [An edit in an early `subdocs` listener reused ids](reloaded-subdocument-reuses-ids.md)
- [A disconnected provider stayed writable after a removal](removed-but-writable-while-disconnected.md)
- [A former member's export had refused edits that were not asked for](removed-export-has-refused-edits.md)
- [Subdocuments went stale when a provider was replaced](replaced-provider-drops-subdocuments.md)
- [A restore blanked a paragraph in open Lexical editors](restore-garbles-open-lexical-editors.md)
- [A file that shrank while it was read was saved in part](shrunk-file-is-saved-in-part.md)
- [A restore ran again after a takeover](takeover-restores-twice.md)
- [A takeover saved what a buffer held later](takeover-saves-wrong-attachment-bytes.md)
- [Undoing a restore erased a paragraph in Lexical](undone-restore-empties-lexical-paragraph.md)
- [Undoing a restore did not bring formats back](undone-restore-loses-formats.md)
- [`whenSaved()` rejected after a saved document was destroyed](whensaved-rejects-after-teardown.md)
- [`whenSaved()` and `flush()` never ended while someone typed](whensaved-starves-while-typing.md)
- [With full storage, a closed provider's edits were lost and called saved](failed-write-drops-a-handed-over-document.md)
- [A full Firefox stopped the device again and again](firefox-allows-only-deletions.md)
- [A second provider called subdocuments saved that went nowhere](second-provider-loses-subdocuments.md)
- [A worker that was being ended refused other tabs' requests](stopped-worker-refuses-other-tabs.md)
- [A private subdocument was copied into the outer document's group](private-subdocument-leaks-after-close.md)
- [A subdocument never became synced after its provider was replaced](replaced-provider-hangs-whensynced.md)
- [A closed client's provider hid that a subdocument's edits were unsaved](closed-provider-hides-stranded-edits.md)
- [A preloaded document was called saved too soon, or never](borrowed-content-state.md)
- [A document that had typed 2^31 letters could save nothing more](long-lived-document-is-refused-for-good.md)
- [An edit overtook the removal before it](edit-overtakes-removal.md)
- [Later calls overtook earlier ones, and flush() missed some](calls-overtake-each-other.md)
- [A destroyed provider called saved work refused](saved-work-called-refused.md)
- [A keystroke waited for 2,000 files](keystroke-behind-files.md)
- [With full storage, calls ran twice, were called void, or stopped all edits](full-storage-doubles-calls.md)
- [With full storage, a provider that had reconnected was never saved again](full-storage-reconnect.md)
- [After a takeover, signOut() erased the edits of a blocked tab](sign-out-ignores-a-blocked-tab.md)
- **Partly open:** [A subdocument's refused work could be neither had nor discarded from its outer board](subdocuments-refused-work.md)
- [published() resolved before a signed-in device listed any board](published-before-any-board.md)
- [Rows changed without a new version of the store](rows-changed-without-a-version.md)
- [The app lost its device when the federation file was reformatted](app-loses-its-device.md)
- [Right secrets were refused as people copy them](copied-secrets-refused.md)
- [Two commands on one home waited for each other across a pipe](pipes-on-one-home.md)
- [board show of a mistyped id printed an empty board](mistyped-board-shows-empty.md)
- [Undo of a restore lost a colleague's changes](undo-of-a-restore-loses-work.md)
- [Ctrl+Z after a restore deleted words, and Undo brought back only the shapes](undo-after-a-restore-deletes-words.md)
- [Ctrl+Z in the notes took shapes off for good, and typing there ended their Redo](undo-in-the-notes-takes-shapes-off.md)
- **Open:** [Undo of a restore brings back a change that its author has undone](undo-of-a-restore-revives-an-undone-change.md)
- [`discardRefused()` erased subdocuments' edits that the export lacked](discard-erases-unexported-subdocuments.md)
- **Open:** [With full storage, `space.flush()` waits for room](space-flush-waits-for-room.md)
- **Open:** [A space's card leads to its first board until its list has loaded](space-card-leads-to-a-board.md)
- [The app's pages did not show refused work as it changed](app-hides-refused-work.md)
- [The app said several untrue things](app-says-untrue-things.md)

## The whiteboard app

- **Partly open:** [Undo and Redo beside a restore lost words, or did nothing](undo-and-redo-beside-a-restore.md)
- **Partly open:** [The app did not do what its pages said](app-broken-promises.md)
- [Undo after a restore doubled words, or took back an older step](app-undo-after-a-restore.md)
- [A restore and the way back erased a shape that an Undo had brought back](restore-and-back-defeats-undo.md)
- [A restore left a text's link for guests](restore-leaves-links-for-guests.md)
- [A second restore dropped words](second-restore-drops-words.md)
- [Undo of a restore wiped words](undo-of-restore-wipes-words.md)
- [Undo after a restore brought back replaced words](undo-after-restore-revives-replaced-words.md)
- [Deleting an image never freed its attachment](app-deleted-image-stays.md)
- [Three more ways to lose words or a picture in the app](fixweb-faults-in-the-apps-fixes.md)
- [A viewer's edit was called saved, and other faults around refused work](clients-refused-work-in-the-package-and-app.md)
- [A lone relay stores a directory's record again at every resend](lone-relay-stores-directory-records-again.md)
- [A device dialled a second relay just as a slow record had arrived](second-dial-after-a-slow-record.md)
- **Partly open:** [A removed copy of a device calls a saved edit refused](removed-copy-calls-a-saved-edit-refused.md)
- [The simulator remembers a gain of shards that was undone](simulator-remembers-a-gain-that-was-undone.md)
- [A sync that a partition interrupted lacked a saved edit](sync-across-a-partition-lacks-an-edit.md)
- [A paste lost shapes, an export emptied a backup, and a wrong argument crashed the device](clients-faults-in-the-last-fixes.md)
- [The app erased shapes that a refused Undo had brought back](browser-refused-undo-erased.md)
- **Partly open:** [Undo brought back words that someone else had deleted too](app-undo-retypes-deleted-words.md)
- [A caret in a shared text became a selection, and the next key erased the text](app-caret-became-selection.md)
- [An open label collapsed its box, and the two screens differed](app-label-collapsed-box.md)
- [Images were not uploaded, had the wrong size, or were missing under "Saved"](app-images.md)
- [Leaving a board while it was saving lost the work](app-leaving-lost-work.md)
- [Screens dropped typing, or said what was not so](app-screens.md)
- [Undo of a deletion brought back what others had changed or deleted](app-undo-brought-back-others-deletions.md)
- [With storage full, the app restarted the device every 2 s](clients-full-storage-restart-loop.md)
- [A browser whose device code had expired was told that it was revoked](clients-expired-code-called-revoked.md)
- [Undo of an Alt-drag split another user's shape](app-alt-drag-moved-original.md)
- [What the context menu did to many shapes was not saved](app-context-menu-not-saved.md)
- [The app contacted third parties](app-contacted-third-parties.md)
- [A recovery began with "No boards yet"](app-recovery-says-no-boards.md)
- [A resize lost a move, Redo lost a point, and a turned arrow left its box](app-resize-lost-a-move.md)
- [One user's Undo or move displaced another's tip, bend or corner](app-undo-displaced-points.md)
- [Undo took back an older step, or nothing](app-undo-took-the-wrong-step.md)
- [The app said untrue things about recovery keys, device codes and links](app-wrong-about-secrets.md)
- [A line missed a move if someone resized it at the same time](app-line-missed-a-move.md)
- **Partly open:** [The History panel restores what its user did not choose](history-panel.md)
- [An Undo could bring back an older edit of version 0.3 over a later one](copy-ranks-with-a-later-edit.md)
- ["Start again" erased a board that existed nowhere else](app-erases-an-only-copy.md)
- [A version's preview showed a grey box for good](app-preview-keeps-a-grey-box.md)
- [`saveVersion` failed if another call began a sync](save-version-beside-another-sync.md)
- [A restore destroyed the last copy of later work](app-restore-ends-anothers-undo.md)
- **Partly open:** [A restore made later members "Unnamed"](app-restore-takes-names-back.md)
- [A restore in the app wiped what others wrote meanwhile](app-restore-wipes-later-work.md)
- [A restored image turned into a placeholder](app-restored-image-is-freed.md)
- **Partly open:** [Undo doubled words that another program had restored](undo-doubles-anothers-restore.md)
- [A shape vanished after Undo of a restore had brought it back](undo-of-second-restore-drops-shapes.md)
- [Words stayed lost after everybody had undone everything](undoing-everything-loses-words.md)
- [After another program's restore, Undo doubled words that the app had restored](late-look-over-doubles-words.md)

## Tests and their checks

- [No test reached the guard against another relay's orders](guard-on-orders-had-no-test.md)
- [A failure of the quick start's test hung the whole suite](quick-start-test-hangs-the-suite.md)
- [A seeded test of hostile messages, and what it found](hostile-messages.md)
- [The simulator owed a sync less than the guarantees do](check-of-synced-too-weak.md)
- [The lab reported saved edits as missing that the device held](lab-counts-only-events.md)
- [Trying the whiteboard's fixes at random, and in Firefox](app-trying-the-fixes.md)
- [The lab counted a person's absence as a stall](lab-counts-an-absence-as-a-stall.md)
- [The lab blamed a catch-up that it had not waited for](lab-cuts-a-catch-up-short.md)
- [The lab miscounted nodes' work around a fault](lab-miscounts-nodes-around-a-fault.md)
- [The simulator blamed a gateway for what another relay's owner served](check-blames-a-gateway.md)
- [A browser test missed the word that the store was full](test-missed-a-full-store.md)
- [A liar made a committer skip its own checkpoint](committer-skips-own-checkpoint.md)
- [The lab reported saved edits as missing at a light guest](lab-light-guest-skips-its-snapshot.md)
- [The check of trunk bytes left out forgers' records](trunk-check-misses-forged-records.md)
- **Partly open:** [The seeds that fail on 0.6](failing-seeds-of-0.6.md)
- [The seeds' checks of attachments asked more than a line can carry](attachment-checks-ignore-the-line.md)
- [The lab takes a large edit's fragments for edits that were never saved](fragments-taken-for-unsaved-edits.md)
- [A test read an old list of key packages after the new one](late-listing-in-the-upkeep-tests.md)
- [The simulator took a vote that left late for one by a forgetful node](late-vote-taken-for-a-forgotten-one.md)
- [A flood's neighbour moved to another relay, once](neighbour-of-a-flood-moves.md)
- [The lab takes a refused edit that counts after all for a stall](refused-edit-taken-for-a-stall.md)
- [Two scripts passed by the luck of their seeds](two-scripts-passed-by-luck.md)
- [Merged fixes failed five tests](merged-fixes-fail-five-tests.md)
- [A test of a thief's inbox failed once in CI](thiefs-one-fetch-gets-no-answer.md)
- [The lab again reported saved edits as missing at light guests](lab-light-guest-misses-edits.md)

## Found beside the redesigns of 0.8

- **Partly open:** [Detached boards lagged behind their space's members](followers-lag-their-space.md)
- [A deleted account's devices still write](ended-account-still-writes.md)
- [A user who was alone in a group could not delete its account](lone-founder-cannot-end.md)
- [A repeated purge erased a board that had been brought back](repeated-purge-erases-a-returned-board.md)
- [A purge overtook a board's return from the trash](purge-overtakes-a-return.md)
- **Partly open:** [The purge of a detached board erased saved work that had not moved](purge-erases-what-has-not-moved.md)
- [A detach lost versions, or closed them to their authors](detach-loses-versions.md)
- [A purge erased the last version that anyone could read](purge-trusts-a-closed-copy.md)
- **Open:** [Nobody can purge the old copy of a detached board whose group is gone](old-copy-cannot-be-purged.md)
- [An admin who had been away let a removed user back into a detached board](new-role-dates-a-hiring.md)
- [Two things that 0.9 said about 0.8 were untrue](upgrade-misleads-about-half-done-work.md)
- [A detach that was given up deleted colleagues' saved work, and said nothing](failed-detach-deletes-saved-work.md)
- [An admin whose detach lost a race left its edits on the old board](lost-detach-leaves-its-edits.md)
- [A backup of a failed detach deleted a group that users had shared since](backup-deletes-a-shared-copy.md)
- **Open:** [A version that is saved on a moved board can stay there](late-version-stays-on-the-old-board.md)
- [A file that was removed offline stayed readable on the detached board](removed-file-stays-on-the-detached-board.md)
- [`untrash` succeeded and did nothing](untrash-succeeds-in-vain.md)
- [Beside two relays, a detach made every edit of its space time out](waiting-move-holds-up-edits.md)
- [A purged board stayed readable in the store's files](purged-board-stays-in-the-stores-files.md)
- [A space's changes let removed users back into its detached boards](space-undoes-a-removal-from-a-board.md)
- [A removed user read its remover's edits on a detached board, or stayed there behind an add](removal-is-late-on-a-detached-board.md)
- [A space's changes failed or ended links for its detached boards' sake](follower-misreports-changes.md)
- [A viewer who followed a detached board was left with refused work](viewer-who-follows-a-move-is-refused.md)
- **Open for older groups:** [Three relays can make up a checkpoint](made-up-checkpoint.md)
- **Open:** [Questions about fenced edits block a cold node](cold-fenced-pages.md)
- [A recovery that began during a rebuild said at once that it was done](recovery-during-a-rebuild.md)
- [Questions to a witness read a large row without limit](witnesses-reread-snapshots.md)

## Accounts, owners and signing in

- [A backup carried out an account's deletion that had been refused](backup-carries-out-a-refused-deletion.md)
- [An account's deletion was refused after it had deleted groups](refused-deletion-has-deleted-groups.md)
- [Two admins who deleted their accounts at once left a group with a dead admin](two-admins-delete-their-accounts.md)
- [A deleted account kept its seats in groups that its device had not left](ended-user-keeps-seats.md)
- [A device called its account deleted while relays lacked the proof](deletion-unknown-to-relays.md)
- [A deleted account's devices waited for good](ended-device-waits-for-mail.md)
- [An old offboarding removed a user who had been added again](old-offboarding-removes-a-rehired-user.md)
- [An offboarded user read what the owner wrote after the call](offboarded-user-reads-later-edits.md)
- [A refused naming of an owner made its user an admin](refused-owner-becomes-an-admin.md)
- [`deleteAccount()` overtook edits that a disconnected provider held](deletion-overtakes-disconnected-edits.md)
- [One sign-in with an outdated vault blocked the current one](outdated-vault-blocks-the-current-one.md)
- [The package wrapped a recovery key that another device had replaced](package-wraps-a-replaced-key.md)
- [A signed-in device waited for a member, although its vault would open the board](signed-in-device-leaves-its-vault-unused.md)
- [A passkey could not finish a sign-in that was cut short](passkey-sign-in-cannot-go-on.md)
- [The app misnamed three endings in a space](app-misnames-endings.md)
- [One former group slowed every sync of a device that had signed in](former-group-slows-a-new-device.md)
- [An owner's absent device held back newer rules](absent-owner-holds-back-rules.md)
