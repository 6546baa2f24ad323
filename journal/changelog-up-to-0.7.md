# The changelog up to 0.7.0

These are the gains and upgrade steps of each release, as they were written at the time. The [changelog](../CHANGELOG.md) has the present release and the way to it.

## 0.7.0 (2027-01-10, commit 1bf4b821)

This release fixes bugs, and adds nothing else. The [journal](bugs/README.md) lists them all, and the [known issues](../docs/known-issues.md) list those that are left.
A [full group that was shared while a writer is away](#changes-of-behaviour) now waits where it went on in 0.6, and so do [clients of 0.6 in newer groups](#to-upgrade).

### What is fixed

Lost work:

- The status, flushes, `sync`, leaving, clearing and signing out all count the same unsaved work, with uploads, versions, closed boards and subdocuments.
- Refused titles, attachments and named versions go out once the user may write again.
- A version keeps its attachments through late removals, versions that others save at the same time, wrong clocks, backups and moves of shards.
- A restored attachment outlasts a removal that was made on an open board without knowledge of the restore, and a deleted version stays deleted although another admin has opened it meanwhile.
- A device checks the snapshots of its open boards, which costs a download, and objects to a wrong one by itself.
- In the npm package, a second provider saves its subdocuments, and full storage loses no edits of a closed one.
- In the app, a restore keeps what others write meanwhile, and Undo takes it back, with words in their order. No restore by another program erases a shape that an Undo has brought back.

Leaks and access:

- No outage, slow line or quota makes an add or a link give deleted content to a newcomer. While a link is open, a deletion on a small board usually leads to a new snapshot within about 2 s.
- A removed user reads no later title or name, and a snapshot's size does not show whether two authors' texts are alike.
- Kept and pardoned devices keep their seats or get them back, and an admin's recovery key gets its seat from any member.
- An add that was taken back does not commit from a backup, and bad joins by a link do not hold up sound ones.

Wrong answers and hangs:

- A board that has fallen behind is not called synced, whatever its relay says next.
- A lying relay cannot split a board over a removed writer's edit, or keep a saved edit from being copied.
- An add or a join that cannot succeed gets its refusal, and two admins can add users at once.
- `keepCurrent()` works for first boards and with two relays, and restores are right in Lexical. In a document with a provider, Yjs's undo brings back nested text whole and in its order.
- A frozen tab, a crash of Firefox or a nearly full disk does not lock a device.
- A backup may be copied over a device's folder, and boards of over 1 GB open natively.

Relays:

- A shard's owners recover by themselves from a pause, a storm or a burst, and a hung disk does not fill a node's memory.
- A relay that was full syncs and saves again beside only two others.
- Health reports show stuck disks, stalled recoveries, lost objects and buckets that are still being refilled.
- Commands refuse outdated files and proposals, and a wrong `--first-boot` forks no group.
- No map is signed that a key rotation on its way would void, and a replaced node exits although it has the newcomer's key.
- After a joint reboot, an object that all buckets lose later does not pass for erased.
- Two relays with the same wrong clock give no device its date while the others are in reach.
- Editors carry on sooner after an outage, since they stop handing in what another has brought.
- Two federations that share a bucket's folder do not erase each other's objects.
- A certificate chain that was joined by `cat` keeps its intermediates.

### To upgrade

Operators and apps upgrade when they like, and what earlier releases stored opens whole. First check your scripts and apps against the [changes of behaviour](#changes-of-behaviour). Only the feature needs an order:

1. Turn versioning off in your buckets. `node --check`, and so `rolling-restart`, now refuses a bucket that fails or keeps versions.
2. Upgrade the nodes.
3. Upgrade the apps, and reload tabs of 0.6. A device's store becomes format 6 when it is opened, and 0.6 then refuses it.
4. Once the apps have upgraded, have all five operators [turn on](../docs/operations.md#turn-on-a-feature) the feature `safeguards`. No node can go back to 0.6 after that.

With `safeguards` on, as it is in every new federation, a device of 0.7 founds its groups under [version 5 of the group rules](../docs/group-rules.md). An older group takes that up once all its devices have upgraded or been removed, or when a recovery key needs it.
A device of 0.6 gets `needs-upgrade` in such a group, and keeps its work until it is upgraded. Its `sync` and `group list` exit with 1, although its other groups work. Its `invite join`, `device join` and `recover` fail, or time out and blame absent members. Its `board set` in that group, `device revoke` and `device link` exit with 1 and do nothing, so upgrade it and run them again.
In any group, a newcomer on 0.6 reads a board that was shared while its other writers were away only once one of them has confirmed the snapshot, or none of them may write any more.

If 0.6 lost a large paste that 0.5 had queued, its author mends the board by opening it.

### What waits for safeguards

These bugs stay until the feature is on:

- A newcomer reads deleted content if a second writer is away.
- A vouch for a restored disk can fork a group, and one lying operator can fork the federation's keys.
- A sole user's group stays full if another of its devices is gone.
- A limited token gets its allowance at every node.
- A relay that was full and has restarted cannot sync the boards that it turned away beside only two others.

These stay until the group also follows version 5 of the rules:

- A thief who fills a user's seats keeps the recovery key out, and used link codes count as revoked devices.
- A pardon undoes a device's key rotation.
- A backup that is over 90 days old cannot learn the outcome of a change that its original has seen.
- A removal that keeps links can miss one that its user has used.
- A user who has left cannot join by a link that is still open.
- A user who joined over 256 epochs ago, and was ever without a device that could write, loses its earlier versions.

### Changes of behaviour

All clients:

- An add or a link is signed only with a majority in reach, and after its snapshots are made, so keep its author running until the outcome comes. The author downloads boards that it has never opened, and `diagnose` names those that it waits for.
- An add or a link that a removal overtakes is refused. Ask for it again. A leave that a removal overtakes is refused with `not-member`.
- A board that was shared while its other writers were away is not trimmed until one of them returns, or all are made viewers. If the group fills its quota meanwhile, it saves no edits until then.
- `synced` and `caughtUp` go false once a device has known for 2.5 s that it lacks records. `Synced` comes again when it has them and has synced afresh.
- `saved`, signing out and leaving wait for versions' uploads. An unfinished automatic version waits 90 days for its maker, and a named one for as long as the maker may write.
- An import, a restore or an `unset` that finds its work done succeeds only once that is saved, and a repeated revocation waits for its confirmation.
- `whenSaved()` and the flushes end although later edits and uploads keep coming.
- `clear()` fails with `refused-work` while the group holds refused work. Call `discardRefused()` or `discard_refused` first, once the user has agreed.
- A named version that is unsaved when its maker loses the right to write is kept, and counts among `refused_attachments`.
- In a group that was founded with `safeguards` on, reading an attachment by a mistyped or made-up id fails with `not-found`, where it waited for ever.
- After all five relays are restored from backups, a device hands back 90 days of changes and a group's deletion, and uploads again an attachment that the backups have only in part. Versions are listed again only by a writer that has them.
- A removed device keeps asking whether a copy of it has saved a postponed edit, and stops calling that refused once it has proof.
- A paste that does not fit a small quota leaves room for other members' small edits, and its author can undo it. A trim gives back the whole of a large edit.
- A former member's export has refused edits only on request.
- `diagnose` reports waiting changes, a lapsed leave is reported, and expired links are not listed.

The command line:

- Commands that read a board exit with 3 while one relay claims more. A script should try again later, as for any exit code 3.
- `changes` first asks the relays if a change waits, and exits with 3 if it reaches no majority. With an expired token, `attachment get` and `board show-version` exit with 3.
- A `board set` that could not sync replaces the values that its device had not read, where each used to win by chance. Its Yjs client id has 53 bits, so read exports with a library that takes such ids, as Yjs does.
- A revocation that cannot keep a named device still revokes, and exits with 1. `group role` exits with 1 if the recovery key got no seat, `device link` if relays or a group refuse the code, `device rename` if relays refuse the name, and `recover` and `device join` if a group has no room for the device.
- `sync` makes a renewal that is due, and publishes titles again that relays have lost.
- A command that edits exits with 1 for a further board that the group's synced list lacks. A mistyped id used to make a board, so a script that relied on that must run `board create` first.

The npm package:

- While connected, `board.export()` rejects with `unavailable` if relays cannot confirm the board, or one claims more. Pass `{ ownCopy: true }` for the old behaviour.
- While connected, a restore rejects with `unavailable` if the board cannot be read from the relay.
- `leave()`, and making oneself a viewer, reject with `unsaved` while a document holds edits that cannot be sent. Connect or destroy its provider first.
- A file that shrinks while it is added is refused with `NotReadableError`.
- A document is `local`, and not `saved`, while the board has its content only from another member's unsaved edit.
- Each of a document's providers syncs its subdocuments, so two that are connected to one board upload every edit twice.
- With `subdocs: true`, a subdocument that has had a provider for another board is never copied into the outer group. Its edits are `refused` while it has no provider.
- A provider gives its document a new `clientID` if that is below 2^22, so that no restore overwrites its values. An `awareness` that is passed to it follows.
- A provider emits `error` for half of a surrogate pair, joins the halves if the second follows in a text, and stops Yjs from tidying formats after an applied update.

The Rust SDK:

- `client.sync()` waits while the device is offline or has no majority, so give it a timeout. `finish_upkeep` makes a renewal that is due.
- `import` and `restore_version` return an edit to wait for, and not `None`, while what they found is not known to be saved.
- Others' edits have the origin `tessellate`, so an `UndoManager` no longer tracks them.
- `BoardStatus` has new fields, among them `unsaved_versions`, `syncs_asked` and `syncs_ended`. `Asked::LinkDevice`, `Client::relay_names` and a variant of the device's `Error` are new. Add `..` to patterns that name every field, and an arm to matches that name every variant.

Operators:

- `status --wait` and `rolling-restart` wait until a bucket is refilled. A stuck disk or a stalled recovery shows in `status`, `/ready` and `can_vote`.
- The peer state "recovering" is now "no vote". The state "bad bucket" and the metric `tessellate_bucket_missing_objects` are new.
- `add-node`, `drain-node`, `replace-node`, `move-shards`, `rebalance` and `endorse` ask your nodes first, and sign no map from an old file or during a move. `--unchecked` skips that.
- `endorse` refuses a change of keys if none of your nodes answers. With `safeguards`, a change of a relay's key also needs answers from three other relays. Pass `--unchecked` to sign offline.
- Commands refuse a file of settings or keys that is over 16 MiB.
- The metric `tessellate_bucket_keeps_versions` and its alert are new. With `safeguards`, a vouch takes effect only once all five relays are up.
- Objects of a group that no relay knows stay in the bucket. Nodes of 0.6 go on erasing them, so upgrade both of two federations that share a folder.
- `amend` first asks the relays for the newest federation, and refuses an outdated change of keys or list of token keys. It needs two relays in reach, or `--unchecked`.
- Commands whose file names no living node find your nodes through your lasting name or the other relays. For that, a node's port for devices gives the federation file to whoever has an earlier one.
- With `safeguards`, a token's `--users-per-month` counts the new users of all nodes together.
- Replacing an operator under the same name needs 0.7 to propose, endorse and amend.
- A busy owner opens boards later, and holds up to 128 MiB of requests meanwhile. An idle node syncs its disk every 2 s, and a move at a node with objects ends 10 s later.

## 0.6.0 (2027-01-09, commit 230106d0)

### What is new

- **Spaces.** A group can be a [space](../docs/spaces.md) of up to 10,000 boards, and one change adds or removes someone on all of them. Lists have titles and unread marks, and Yjs subdocuments sync under their parent.
- **Versions.** Writers can view and restore a board's [versions](../docs/versions.md), both automatic and named. Any member can undo a wrong snapshot within a day, with `board recover`.
- **Large content.** Attachments stream, with ranges, progress and cancelling. Large edits and snapshots are compressed, and the npm package opens a store of gigabytes quickly.
- **Privacy.** Deleted content no longer reaches newcomers, with [some exceptions](../docs/guarantees.md#what-a-newcomer-can-read). A device's store can be encrypted, what a user clears is erased from its files, and invite links can limit their uses.
- **Errors.** Every refusal has a [code](../docs/errors.md), and `diagnose()` says why something waits. A device learns the outcome of its changes however long it was away, and a removed one learns which of its edits were saved.
- **Right answers.** A board is not called synced without an edit that a relay has named, unless the other four deny it, and the app is then told. A lying relay can no longer hide a saved edit by calling it trimmed.
- **Shorter waits.** Edits go to viewers at other relays at once, and a device leaves a silent relay in one round trip. Relays use more CPU for that, and an add on a board with new deletions takes 1 to 3 s longer. [Performance](../docs/performance.md) has the figures.
- **Running a relay.** [`operator apply`](../docs/operations.md#change-your-nodes) brings a relay to the nodes that a file lists, and shards move with no restart. From one machine an operator can see and restart all nodes, find the heaviest users and block one.
- **Deployment.** Relays can keep attachments in object storage and stand behind balancers, and come with a Grafana dashboard. The [keys that sign tokens](../docs/operations.md#change-the-key-that-signs-tokens) can change. The npm package works from a CDN and with esbuild.
- **Rolling upgrades.** From this release on, operators and apps upgrade when they like. A node can go back until all five operators [turn on a feature](../docs/operations.md#turn-on-a-feature).
- **The whiteboard app.** A line's points stay where their user put them, and Undo takes back exactly one step. The app contacts only its site and the relays, and no longer runs a web page that an editor has put on the board.

Relays of 32 nodes [collapsed](the-whole-peak-on-0.6.md) under the set-up of a million devices. Upgrade to 0.7.0 before running many nodes near their limit.

### To upgrade

All five operators restart their nodes at an agreed time, and apps are rebuilt, because the wire protocol is now version 6. No later release will need that. An app of 0.5.0 is told that it is too old, keeps its work, and sends it once it is upgraded.
Disks, device stores and configuration files of earlier releases open whole. Stores then have format 5, which 0.5.0 refuses.

Operators:

- Leave 50 GiB more disk for each node, or lower `keep_trimmed_bytes`. Nodes now keep what a trim drops for a day, outside quotas.
- Allow two connections for each device that has a board open, since it now keeps a standby at a second relay.
- Point load balancers at `/alive`. `/ready` now fails without a majority or with a full disk, and is for rollouts.
- Expect a node's shards to be several ranges, such as `0..400,900..955`. `shards` is then a string in `status --json` and in federation files. `add-node` and `drain-node` now involve all owners, and a map's version rises with each step of a move.
- Give your relay a lasting name, and ship the new federation file with the app. That file then keeps working after every node has been replaced.
- Keep each node's free space above twice its reserve. Below that it treats `keep_trimmed_bytes` as spent.
- Take the new `deploy/alerts.yml`. `tessellate_can_vote` has the former meaning of `tessellate_ready`.

All apps, and the command line:

- Allow 64 hexadecimal digits for an attachment's id. Stored ids of 32 keep working.
- Expect a refusal when a member joins by a link whose role is above its own. An invite's life must be between a second and 100 years, and an add must name someone else.
- Expect `group add` to exit with 1 if one of its users is a member with another role.
- Allow for automatic versions in a group's quota. A removed attachment stays at relays, and stays readable for writers, until no version holds it. An admin frees it sooner by deleting those versions.
- Expect the sequence in an edit's id to skip numbers after a large edit. A reader on a slow line now gets a board's later edits only after such an edit.
- Expect the first command to move `postponed.json` into the device's store.
- Expect each stored board to make one snapshot, 20 to 30 minutes after it is first opened or when it is next shared.

The npm package:

- Reload every open tab. The whiteboard app of 0.5.0 does not show lines that this one has drawn or changed, and misplaces shapes that it has resized.
- Allow `worker-src blob:` in a content security policy.
- Expect a `TypeError` for an argument of the wrong kind.
- Look at a `TessellateError`'s `code`, since refusals that were a plain `Error` now have that class too.
- Handle the access `none`, for a board that was never shared with the user, and the standings `code-cancelled` and `key-unconfirmed`, which were part of `code-used` and `key-replaced`.
- Drop a cached document if the app has altered one of its objects in place without setting it again. It is now refused, like any document that has other content under the board's ids.
- Expect `board.clear()` and `confirmRecoveryKeyKept()` to rewrite the store. They reject, after erasing, if there is no room for a second copy, or if a frozen tab has the store open.
- Use Firefox 126 or later.
- In a program that reads the whiteboard app's document, [add `shifts` to a line's points, and treat the ids in `erased` as deleted](../docs/app.md).
- Dismiss refused changes, since they now stay in `client.changes` until then.
- Expect `published()` to wait, and `signOut()` to reject, while a device that is being linked lacks seats.

The Rust SDK:

- Add the new variants where you match without a wildcard: `OfBoard`, `Listed` and `Refreshed` of `Event`, `CodeCancelled` and `KeyUnconfirmed` of `DeviceStanding`, and `Unsupported`, `Outdated` and `Unknown` of `Refusal`.
- `BoardStatus`, `GroupInfo` and `InviteInfo` have new fields. Add them where you build or fully match those types.
- `BlobId` is an enum of `Short` and `Long`.
- Implement `shred` in a `Storage` of your own, so that cleared boards leave its files.
- In your own driver of the device core, name a board by `group.first_board()`.

## 0.5.0

### What is new

This release only fixes bugs.

- `saved` covers all that a document holds, and its attachments. Refused work stays on the device and is in the export.
- A sync waits for four relays whenever four are in reach, so it covers every saved edit.
- A member and a lying relay together can no longer fork a group, and the protocol has [limits on input](../docs/protocol.md#limits-on-input).
- An editor can no longer swap a snapshot or an attachment, since a blob's id is a hash of its content. Nor can it leave members with different boards by signing twice.
- Members stop using the old key as soon as their relay holds a removal, and a confirmed revocation reaches every group at once.
- Opening an old backup no longer makes later edits unreadable, and replacing the recovery key strands no board.
- A device stops with an error when its store has lost data, and what is left can be salvaged.
- A node keeps a shard's records and votes until the new owner holds them, so any number of relays may move a shard at once.
- Large edits and attachments are saved with only two relays. A full group can make room, and an overload ends when its load does, unless it is very large.
- In the whiteboard app, two people can type in one canvas text, and Undo leaves others' work alone.

The fixes [cost](what-the-fixes-cost.md) about 6% more relay CPU, 65 ms more for a change, and 10 ms more for the slowest 1% of edits.

### To upgrade

All five operators restart their nodes at an agreed time, and apps are rebuilt, because the wire protocol is now version 5 and versions refuse each other. Edits made meanwhile wait on
the device. Disks, device stores and configuration files of earlier releases open whole. Relays' and devices' stores then have format 4, which 0.4.0 refuses.

Operators:

- Let all five relays catch up with each other before you stop them. Devices of 0.4.0 keep no copy of a large edit that only two relays hold, so a board can wait for those two before it is synced.
- When you replace or drain a node, start the new owner before you wait for the old node to exit. It now runs until that one has its shards, so `replace-node --ask` refuses the old node's own address.
- Bring up four relays before you expect a new federation to vote.
- Sign maps with this release. They say where each shard has been, and 0.4.0 cannot read a federation file that has one.
- If 0.4.0 has left shards that cannot vote, [vouch for a disk](../docs/disasters.md#if-shards-can-no-longer-vote) with the new `tessellate operator vouch`. At a node that gave shards up and stayed in the map, vouch for those. At one that gained shards, vouch for those that it owned before.
- If 0.4.0 has locked you out with "you have signed version N", and no such file exists, delete `operator.keys.signed`. Earlier releases cannot read that file once this one has written it.

All apps, and the command line:

- Discard refused work once the user has its export, with `board.discardRefused()`, `group.discard_refused()` or `tessellate board discard`. The state `refused` now lasts until then, also for a user who may write again, and for edits that an earlier release kept.
  Meanwhile the SDK's `flush` and `flush_attachments` fail, and so do `tessellate sync` and `group clear`.
- Add an attachment again if it was refused under 0.4.0, since that release gave up its upload. The device can still read it. The whiteboard app does this when its user saves the refused edits.
- Keep the files of attachments that were added under 0.4.0 or earlier. If all five relays are ever restored from backups that lack one, it must be added again.
- Pass `--with-refused` to `board export --yjs` if you want the device's refused edits in it.
- Expect exit code 3 from a `board set` or `unset` that could not read the board, and from `group status` and `group list` while a backup cannot read the newest title. An `unset` that finds nothing to delete, and cannot sync, exits with 1.
  A command that leaves work on the device also exits with 3, and no longer with 1, when the relays want a newer token or release.
- Give `board export --yjs` a new `--output` file if you want the device's own copy when it cannot sync, as after a removal. It no longer overwrites a file then.
- To add a member again, name its present role. Another role is refused.
- If a backup has left edits unreadable under 0.4.0, give an admin's recovery key to any of that user's devices, with `recover` in its home or `resume_recovery`. That works as long as the key has not been replaced.
- If a group has a seat only for a replaced recovery key, recover with the new key, and then give that device the old one.
- When you revoke a thief with the recovery key, name each other device that it has revoked and that you still have, with `--keep` or `keep`. The rest now stay revoked. If you did so under an earlier release, check the list of devices for any that you do not have.
- If a device is still outside its groups after you undid a thief's revocation of it, revoke the thief with the recovery key once more. Do so on that device, or name it with `--keep`.

The npm package:

- Handle `unsaved` from `client.close()`, which now rejects if edits could not be stored, as on a full disk or in a disconnected provider. Destroy such a provider first if its edits are not wanted.
  `signOut()` also rejects for refused work and waiting changes.
- Stop assigning to `provider.saveState`, which is now read-only.
- `export()` syncs first. If no three relays confirm the board within five seconds, it gives the device's own copy, or rejects if there is none.
- Install `lib0` to run `move-in.js`.
- Reload every open tab of the whiteboard app. The app of 0.4.0 does not see the deletions or the new images that this one makes. Older boards open unchanged.

The Rust SDK:

- `GroupInfo` has the new field `is_title_stale`, and `BoardStatus` has `has_all_in_reach`, `refused` and `refused_attachments`. Add them where you build or fully match those types.
- In your own driver of the device core, drop the second argument of `export`. Hand such edits to `keep_refused` instead.
- `keep_history` returns `None` on a board that is not synced, and its edit follows with the sync.

## 0.4.0

### What is new

- The npm package runs in Node.js 20 and later, with the same calls.
- Boards can be [imported and exported](../docs/moving-in.md) as Yjs updates, and can keep their deleted content. No Yjs value changes between browsers and native members.
- Tokens can expire while an app runs, and `signToken` signs them on a server.
- Devices and members have names. A link code works once, for an hour, and the recovery key can be replaced.
- A revoked device gets no new seat, but for [a few cases](../docs/guarantees.md#what-cannot-hold), and loses its old seats even if the revoking device is lost.
- Where two users may write, a snapshot needs both to confirm it.
- A device lists its waiting changes and their outcomes, also after a restart. One that is killed keeps what it has shown, and its store has checksums.
- Failover needs no handshake while a board is in use. Boards, attachments and changes get through on links down to 64 kbit/s.
- Relays spend less on each edit and far less on cursors, and presence holds 63 KiB. Nodes serve metrics, and `deploy/alerts.yml` has alert rules.
- The whiteboard app shows waiting and refused changes, can sign out, and fits a phone.

### To upgrade

All five operators restart their nodes at an agreed time, and apps are rebuilt, because the wire protocol is now version 4 and versions refuse each other. Edits made meanwhile wait on
the device. Disks, device stores and configuration files of earlier releases open whole, but earlier releases cannot open them afterwards. A device's first start rewrites its store once.

Operators:

- Allow for up to three times the connections, since a device in use keeps an idle one to a second relay.
- If you set `tuning.turn_us` for shorter waits or less CPU, move that value to `limits.batch_spacing_us`.
- To serve IPv6 too, change `0.0.0.0` to `[::]` under `[listen]`.
- `tessellate-lab`, the workloads and the audit are now in a release archive of their own. It cannot merge an earlier lab's results.

All apps, and the command line:

- Revoke any link code of an earlier release that is listed as `unused`. Each is a device's key, and no longer starts a device.
- Remove any lost device whose last key update, under an earlier release, left no standby package. Relays keep all of a group's epochs until then.
- Revoking a device also revokes all that it linked. Name those to keep with `--keep`, or `keep`. "No such device" is now the change's outcome, and not an error of the call.
- Removing a user, leaving and revoking a device end the group's invite links. To keep them on a removal, use `--keep-invites`, `Group::remove_keeping_invites` or `{ keepInvites: true }`.
- The recovery key is no longer stored, but for a new user's in the package until the app confirms it. So give it again to finish a recovery that was cut short, or to undo a thief's revocations (`--with-recovery-key`). Replace a key that was used in a browser, which may keep old bytes on disk.
- A change that would undo a later one is refused. Ask again if you still want it.
- Fetching an attachment waits while its author is still uploading, so put a timeout round a call whose id may be wrong. `attachment get` exits with 3 for one.
- A device keeps 256 MiB of attachments, and downloads older ones again. To keep more for offline use in the SDK, raise `Config::attachment_cache_bytes`.

The npm package:

- Call `client.signOut()` or `Tessellate.erase()` before `open()` with a link code or recovery key, which now fails where there is a device already.
- Call `client.confirmRecoveryKeyKept()` once the user has the recovery key. Until then every `open()` gets it.
- Browsers need WebAssembly with SIMD, which Safari has from 16.4.

The Rust SDK:

- Give `Board::apply_update` its updates in order. It now fails for one that builds on something that the board lacks.
- Rename `LinkCode::device` to `id`. `MemberInfo` has a new field, `name`, and `Config::page_bytes` is now the size of a first page.
- In your own driver of the device core, rename `handle_handshake_step` to `handle_progress`, and pass `Membership::create_invite` a duration in place of a date.
  Cut your `Document` down to `empty`, `apply`, `reset` and `SPLITS_PAIRS`, which is true for Yjs.

## 0.3.0

### What is new

- Relays drop a group's epochs after 90 days (`keep_epochs_s`). A device that was away for longer gets back in by itself.
- An edit is no longer called saved while it builds on one that only a single relay holds.
- A board is no longer called synced without the saved edits of a writer who is being removed, and a lying relay cannot hide edits by passing off one log as another.
- A relay that comes back just as a removal commits no longer hands the removed device later edits.
- All clients skip Yjs updates that no document would write.
- `tessellate sync` waits for attachments that earlier commands left unsent.
- When a relay fails at the peak's load, its editors are working again in less than half the time.
- A flooded relay spends half the CPU on each edit. Draining a node and repairing under load are several times quicker.
- A newcomer opens an imported board several times as fast.

### To upgrade

All five operators restart their nodes at an agreed time, and apps are rebuilt, because the wire protocol is now version 3 and versions refuse each other. Edits made meanwhile wait on
the device. Disks, device stores and configuration files of 0.1.0 and 0.2.0 open as they are. Stores then have format 2, which earlier releases refuse.

- Expect a device's epoch events to skip after an absence of over 90 days. A change whose outcome was dropped meanwhile ends with an error that says so.
- Expect each device to rotate its keys at its next start, unless it is a group's only one.
- Handle `BadUpdate` for an edit that no Yjs document would write.
- Leave room for the write-ahead log's two files to grow to 192 MiB each.
- In the lab, use the workload `full/peak` in place of `full/peak-faults`.

## 0.2.0

Its programs report their version as 0.1.0.

### What is new

- A lying relay can no longer fork a group because two others are late. In return, membership changes wait 4 s when a second relay goes down.
- A removed writer's saved edits count, also if it never returns and a relay lies or loses its disk.
- Copies and backups of a device's store no longer lock each other out. In return, a stolen store opens groups that its device joins later, until it first rotates its keys there.
- A member with a crafted signing key can no longer stop others from joining.
- Membership changes in large groups are quicker, and `Client::create_group_with` makes a group with its first members in one round of votes.
- Boards with one active writer are trimmed, and a group over its quota can make room by removing attachments.
- Operators have the new limits `user_bytes_per_month`, `user_groups_per_month` and `invitations_per_month`.
- Attachments upload several times faster, and a board with thousands of viewers costs relays far less.
- A relay that returns delays live edits far less, and its devices come back within seconds.

### To upgrade

All five operators restart their nodes at an agreed time, and apps are rebuilt, because the wire protocol is now version 2 and versions refuse each other. Edits made
meanwhile wait on the device. Disks, device stores and configuration files open as they are. There is no way back, since 0.1.0 cannot read what this version stores.

## 0.1.0

The first release: relay nodes, the Rust SDK, the browser package and whiteboard app, the `tessellate` command, and
`tessellate-lab` with its simulator.

The wire protocol, a node's disk, the device store, the federation file and `node.toml` are each at version 1.
