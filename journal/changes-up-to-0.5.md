# Every change from 0.2.0 to 0.5.0

The [changelog](../CHANGELOG.md) has each release's upgrade steps and main gains. These are the full lists, as they were written at each release.

## 0.5.0

### Security

- No single request or lying relay is known to crash or freeze the relays any more, and a store that 0.4.0 let a liar poison starts again. The protocol has new [limits on input](../docs/protocol.md#limits-on-input).
- A member and a lying relay together can no longer fork a group, and a member can no longer stop its changes by proposing twice.
- A lying relay cannot fill a group's quota, or take the space that a full disk keeps for votes. It cannot keep a relay from an epoch by adding forged ones to it. Lookups in a swollen directory hold up no epochs.
- Repeated intents and a removed member's proofs no longer pass the quotas. Another relay's gateway cannot spend a user's allowances or close its directory.
- An editor can no longer swap a confirmed snapshot, a large edit or an attachment, since a blob's id is now a hash of its content. A snapshot cannot carry forged waiting edits, fences or proofs.
- Connected members stop using the old key as soon as their relay holds a removal. That takes about 50 ms in the simulator, where a slow or lying relay could stretch it to 10 s.
- A relay stops serving a device when its removal is proposed, and no longer only when it has validated the epoch.
- A device whose relay hides a removal asks a second relay, and seals no backlog before one has answered. One relay's false word of an epoch no longer makes it ignore the others'.
- A device says that it is cut off within 4 s when the other relays are silent, where that took 7 s.
- A device that has long been offline tries every relay in turn. It could dial only the nearest for minutes.
- A second cut, or a second spell of full disks, no longer makes editors wait longer than the first. A newcomer can open a board with one relay while its newest snapshot awaits its trim.
- A revocation reaches a thief's unannounced seat even if nodes restart during the upgrade's migration.
- A relay that starts, or returns from a cut, asks its peers about a group before it serves it. So it hands nothing to a device that was removed meanwhile.
- A revoked device that still has a seat cannot take its user's other devices out of that group.
- A revoked device is no longer trusted again when its revoker is revoked with the recovery key.
- A confirmed revocation reaches every group at once, and one from before 0.4.0 reaches them at last. Two devices that revoke each other both lose their seats.
- A member can no longer stop a group's changes by proposing for a later epoch, crash or hang others with nested types or text in an array, or set or hide another member's awareness state.
- Opening a board with `gc: false` no longer brings back text that was deleted before, and a plain import no longer takes over an export's history.
- `group remove` no longer exits with 0, leaving the invite links open, when another admin has just removed that user with `--keep-invites`.
- `group remove` no longer exits with 0 for an earlier attempt, after which the user was added again.
- In Node.js, the recovery key leaves the store's files once it is confirmed. `signToken` no longer takes a key from a comment.

### Fixed

Saving:

- The package says `saved` only when all that the document holds, and every attachment, has two receipts. That is now true in Yjs observers, before a board has loaded or been joined, after a listener has thrown, and for a disconnected provider. `destroy()` loses no edit.
- Refused edits and attachments stay on the device and are reported, and the export has all that the edits build on. Refused attachments go out by themselves once the user may write again. A saved edit is no longer called refused after a restart.
- Leaving a board, or making oneself a viewer, waits until the device's work on it is saved.
- `board set` and `unset` replace what others wrote before them. Edits that had to be postponed are in `board export`, are kept if they are refused, and are not made again by a backup of the home.
- Work on a board that a device made before its link code or recovery key was turned down is reported as refused. It used to wait for ever. `attachment get` gives the device's own copy even when it is outside the group.
- A full group saves the removal of an attachment while its remover's snapshot awaits confirmation, and a backlog past the quota while its board is closed.
- `board import` exits with 0 only once what it found on the board, and the history that it begins, are saved. An `--output` file is replaced in one step, and a second `recover` uses its `--federation` file. `client.recoveryKey` is not set to a key that has been replaced.
- `recover` judges the key that it is given, even in a home where another was tried, and fails in a revoked device's home. A key whose replacement never happened is refused, where a revocation that it signed used to hold up every later sync.
- An undo by `yrs`'s `UndoManager` is sent like any other edit. `addAttachment` takes any view, an `ArrayBuffer` or a `Blob`, where it used to save some as empty.
- A device stops with an error when its store has lost a row or a synced write, and does not open under another federation's file. What is left can be had with `board export`, `Tessellate.salvage` or the SDK's `Salvage`.
- In Node.js, a killed process keeps every edit that it has shown, `open()` leaves a damaged store alone, and `Tessellate.erase` erases one. `signOut()` erases only its own device.
- In a browser, a download that does not fit is dropped, and the device goes on. A call that is in flight when another tab takes over resolves, and takes effect once.
- A browser that is out of room still opens the device, sends its work and signs out. Signing out also works after a deployment, and a tab that Chromium freezes no longer locks the store.
- The package's `leave()` waits for a document or a `Blob` that was handed over just before. Edits of a device whose link code was used are `refused`.
- The package turns down a number or an object in place of a string. That used to crash the device for every tab.

Boards:

- "Synced" waits for four relays whenever four are in reach and storing, so it covers every saved edit. It also waits while a removed writer's edit may still count, and a full relay remembers across restarts what it has turned away.
- A removed writer's saved edit survives moves of shards, and disks that are lost in turn.
- A writer that signs two edits under one number, or two updates with the same Yjs ids, no longer leaves members with different boards. An open board refuses an edit or import that uses its ids for other content.
- Members no longer show text in different orders after some undos in nested types, or after crafted updates. A document that an app has filled from elsewhere gets `reset` if it does. A writer that is removed and added again cannot split boards with its old numbers.
- A large edit whose blob is only at relays that are down holds up a sync only if it hides other edits, and an edit that builds on it is saved only where the blob is too. One relay's lie can no longer make a device drop a blob and call it saved.
- An edit that two relays save can be read there, however many changes they have missed.
- Reading a board with many large edits no longer writes the square of its size to the disk.
- A native board no longer shows an edit ahead of its author's earlier one.
- After all five relays are restored from backups, a writer that has later edits or attachments sends them again. A viewer does so once it is made an editor. Devices also publish their users' later keys and revocations again.
- A board whose writers have changed since it was trimmed opens with one relay in reach, once this release has trimmed it.
- The removal of an attachment reaches newcomers even if a snapshot came first, and the package's `attachment(id)` heeds it without a provider. A device that missed one under 0.4.0 learns of it by the next snapshot.
- A second import with `--keep-history` brings the history that the first dropped. `move-in.js` names a file that holds more than one update.

Keys and members:

- Opening an old backup no longer makes later edits unreadable, because a device keeps and shares every key that it has held.
- Replacing the recovery key strands no board, and two replacements no longer void or undo each other, even if a relay lies. Of two devices that race for a link code, one gets it, and a backup does not revive an expired code.
- An older backup that is copied over the folder of a killed device is no longer ruined by the log that the kill left there.
- A replacement of the recovery key that was cut short cannot finish after the old key has recovered a device, and a backup cannot finish one that was refused.
- A thief who spends a user's allowance of changes no longer keeps a recovered device waiting for its seat. Key rotations that wait at several copies of a device share epochs. A revocation with the key lets the thief's victims that the user names back into their groups.
- A member that leaves or is removed hands back the keys that a backup's reset has skipped. A pardoned device can use an invite link.
- A flood of invitations loses none that is genuine. An invite link that waited behind its maker's own removal of someone under 0.3.0 is made.
- An admin's recovery key has a seat as soon as its promotion or join has ended. A new group is not refused because a first member has revoked a device meanwhile, or its founder's recovery key was replaced. A new group seats devices that its founder had not heard of, and a link code gets a seat in groups that its maker enters later.
- A recovered or linked device joins a group of over 64 epochs without a restart. A dead invite link keeps nobody out, and a good one is used while the device waits for a member.
- A user with dozens of devices can be added, and an admin that is over its quota still invites those whom it adds. `group add` no longer reports a user as not added when only one device got no seat.
- A name that waited offline gives way to a later one. A join waits behind the same device's leave, and changes behind a leave hold up no sync.
- A revocation or a new recovery key that has taken effect is not reported as refused. A member's new or returning device is not told that it is no member.
- Recovery keys, link codes and invite links may have a byte-order mark or line breaks, and a board's id may have white space around it. `invite join` starts its timeout after reading the link.

Relays and operators:

- A node that gives up shards keeps their records and votes until the new owner holds both, so any number of relays may move a shard at once. A node that has missed a map keeps its votes, and hands them on.
- Moves and refills no longer lose the Welcomes that recovery keys and newcomers need. A relay that has missed a trim catches up even if it has 64 snapshots of that board waiting.
- `status --wait`, `--ask` and "safe to restart" need a node to have all that its peers held. `--wait` also waits for its new map and its handover.
- A lying relay that feigns overload no longer keeps its devices on an old key. Edits now wait while no other relay has been heard for 2 s. Receipts overtake others' edits and cursors on a line that those have filled.
- With one relay down and a very slow disk at another, a change waits for at most four of its writes and a sync for two, where both kept starting again.
- A relay's retired key no longer counts beside honest votes, and several cannot fork or stop a group that has had an epoch since. A relay that rotates its key recovers as after a reboot, which takes three other relays.
- A removal commits only once every relay in touch has stopped serving the device, or has had 2 s to. A lying relay can no longer seat a revoked device with a member's help, or beside two relays that have yet to hear.
- Relays finish a committed change by themselves if a crash has erased its certificate, and a removal is reported only once three have it on disk.
- Neither a flipped bit in the index nor an image from before a node's first start can fork a group. A node no longer disowns an intact disk when it gains shards, or when a setting is changed and changed back.
- Empty or missing index files set the store aside, stray files do not, and `damaged/` is never overwritten. A failed compaction stops the node.
- Devices and nodes follow key rotations that they missed, even of all five relays. New maps and keys reach every node of a quiet federation. A relay that rotates its key is out for under a second, where it was out for 2.5 s.
- Node numbers are not used twice, so the first new one after the upgrade may skip some. A dropped node exits with 0 at every start. A map signed with a retired key locks nobody out, and two maps of one version are reported.
- A relay that returns to a board with over 64 new logs copies them all. One large request no longer restarts other users' sessions, and large epochs and Welcomes wait for room on a gateway's trunk.
- A node survives a log that it cannot write, warns of a route that names no node, and loses no SIGTERM. Rewritten files keep their mode and their links.
- The lab no longer reports edits that a device merged in the background as missing.

Space and stalls:

- An overload of the relays' networks ends when its load does, unless it is [very large](../docs/known-issues.md#stalls). Saving used to stop for as long as the lines stayed narrow.
- A node that reboots with a full disk answers lookups again, so revocations go on.
- With one relay in reach, edits of up to 16 MiB are passed on, and so are their authors' later ones. A reader no longer fails over more slowly the second time.
- Editors no longer wait 1.5 s more for each relay at which their board's owner is down.
- Editors wait less when a majority needs a node that is starved of processor time, and an idle device goes straight to a relay with room when its own is full.
- With only two relays in reach or with room, large edits and attachments are saved, and later edits do not wait behind them. Restarts and idle writers no longer fill those relays with copies.
- A node erases the shards that it has handed over, also those that it gave up under an earlier release. Its write-ahead log shrinks after a burst.
- Giving space back needs at most 43 MiB of room, and also happens after a restart.
- A snapshot whose upload outlasts a command is finished when the board is next opened, and short visits no longer store its chunks again.
- Relays ask for snapshots until all removed attachments are freed, however many there are. They also free snapshots that were never finished or confirmed, unless an earlier release began them.
- Boards and groups that are used only by single commands are trimmed. A command waits up to 3 s at its end for a snapshot, checkpoint or mail that is under way, and the SDK's `Client::finish_upkeep` does the same.
- Trimming goes on while an edit builds on one that never comes, or a removed writer's large edit stays pending or was never uploaded. A pending edit after a relay's restart no longer makes writers decline each other's snapshots. A lost device that had committed a removal no longer makes relays keep every epoch.
- A user's directory takes 200,000 records a month, in place of 200,000 in all.
- A group whose edits are refused for its quota makes room by removing attachments, or by the snapshot that was due. That also works after its quota was lowered, and for a writer that has overwritten its unsaved edits many times.
- A burst of small attachments no longer takes a group far past its quota, and a node that is catching up no longer eats into its disk's reserve. A node refuses to start with a rate limit of 0, which stalled every device.
- A new member saves edits at two relays that both missed its add. A writer hands such relays up to 256 epochs before its edit, so that members can read that there.
- A lying relay can no longer hide a closed board's edits until it is opened, or its epochs for 15 minutes a board. By naming an epoch that does not exist it holds up edits for about 3 s, where it was 20.
- Attachments under 16 KiB count towards a group's quota. Edits of over 48 KiB may use the eighth past it, like other edits.
- A device leaves a relay that has refused a request for 6 s, and gives up a record only when two refuse it. It goes straight to a relay that has room, and sooner past a second one that sits on its change.
- A download uses all of a narrow, distant line, where it could settle at two thirds.
- A gateway leaves an owner that is cut off from its peers. `board watch` ends on Ctrl-C, and when the relays refuse the device.

The whiteboard app:

- Two people can type in one canvas text without erasing each other's words, also with Japanese input and Undo. An open label no longer collapses a box that someone else has resized.
- Undo of a deletion no longer brings back shapes that others changed or deleted, or doubles words. A deleted shape stays deleted while another user drags it or types in it, and Undo of an Alt-drag takes back only the copy.
- Undo no longer brings back words that someone else deleted too, or takes another member's words with one's own. The attachment of an erased image is freed.
- What the context menu does is saved at once. A board stays open until its work is on the disk, also on Back.
- “Download my copy” waits for as long as images keep loading, and says how many it lacks.
- A pasted picture is uploaded even if another upload of that file was cut, and has its own size. The indicator says when images are loading.
- Refused edits stay on offer, to be saved, downloaded or discarded. The app asks for the recovery key again after a reload, warns before signing out would drop a change, names the links that a revocation ends, and keeps a title that is being typed.

## 0.4.0

### New

- The npm package runs in Node.js 20 and later, with the same calls.
- Tokens can expire while an app runs: the package's `token` may be a function, and the SDK has `Options::tokens`. `signToken` signs them on a server, and `operator token` takes `--valid-for`.
- Boards can be imported and exported as Yjs updates, with `board import` and `board export --yjs`. A [guide](../docs/moving-in.md) moves a folder of them.
- A board keeps its deleted content once a writer opens it with `gc: false` or calls `keep_history`.
- Presence holds 63 KiB in place of 3.8. A larger state is an error, and no longer leaves the last one showing.
- Devices have names and dates, and members can name themselves in a group. A revoked device is told so.
- A link code works once, for an hour, and `recovery-key replace` replaces the recovery key.
- A device lists its waiting changes and their outcomes, also after a restart. It can show an invite link again, and erase a former group.
- The package has `provider.caughtUp` and `client.persistent`, and stops with a reason if its storage is cleared. The SDK has `Client::network_changed`.
- The whiteboard app shows waiting and refused changes and says when a board may be out of date. It can sign out, fits a phone, and opens when the network hangs.
- Nodes report the time to save and to commit, and overdue snapshots. `listen.metrics` serves metrics on a private address, and `deploy/alerts.yml` has alert rules.
- The lab plays a working day, with gestures, cursors and poor links, and counts what each edit costs.

### Security

- A revoked device gets no new seat, but for [a few cases](../docs/guarantees.md#what-cannot-hold), and loses its old seats even if the revoking device is lost. A thief cannot stop that by using up a quota or by revoking first.
- Key packages and revocations are read from a majority of relays, and expiry runs on the median of their clocks.
- One rule decides which signatures are valid on every platform, so a member can no longer craft one that stops others.
- Devices rotate their keys weekly even if they commit often, and no reset, rejoin or new add undoes a rotation. Commits use plain RFC 9180 HPKE again.
- Where two users may write, a snapshot needs both to confirm it, and the check compares values.
- A viewer or an editor can make 60 changes at once and then one every 10 s, and seat 128 devices. A group's last 500 seats are for admins to give.
- A relay can no longer hide a removal for ever from a device that has the board closed.
- A node that comes back on an old disk no longer serves a removed device. So a rebooted relay passes on no edits until one other is in touch.
- The released `tessellate` has no test code in it.

### Fixed

- No Yjs value changes or is lost between browsers and native members, and concurrent formats give one text everywhere. An edit past a limit is `refused`, and the export has it unless it is in a subdocument or Yjs cannot encode it.
- A board is no longer reported as synced while it lacks a removed writer's saved edit, or one that builds on that writer's, unless that edit raced the removal.
- A native board no longer shows an edit ahead of its author's earlier one that is still waiting. What was built on it could be saved and yet not shown to others.
- A valid invite link is no longer refused as unknown when relays drop old epochs during the join.
- A device that is killed keeps what it has shown. Its store has checksums: a damaged board is fetched again, and other damage stops it with an error.
- A snapshot or attachment that could not be fetched during an outage is tried again as soon as another relay is in reach.
- A restored backup repeats no change, and a copy of a store gets new keys without waiting for its user's allowance.
- A user who was removed and added again while away is no longer told that it is not a member, and a new device no longer lists former groups as joining.
- Another tab takes over when the browser freezes the one that runs the device. `client.close()` waits until edits are on disk, and a reload loses no change that was shown.
- `Client::set_online(false)` always drops the connection, so open boards report `Synced` again.
- A node no longer trusts the kernel's cache after an I/O error, or ends with two versions of its log after a crash.

### Speed

[Performance](../docs/performance.md) has the figures.

- Failover needs no handshake while a board is in use. Devices find the nearest relay by themselves, pass over a silent address, and go home gradually after an outage.
- Overload no longer feeds itself. A relay that falls behind is sent nothing until it has caught up, and an edit that is sent again is not stored again.
- A node that is starved of processor time leaves live work to the others, and keeps its copy and its vote. Devices dial ever more rarely while no relay answers promptly.
- Boards, attachments and changes get through on links down to 64 kbit/s, keystrokes go ahead of them, and an interrupted upload resumes.
- Relays spend less on each edit and far less on cursors. A drag's later edits wait up to 36 ms to share a record (`Config::gesture_span`).
- A node that is over 40% busy sends batches at twice `batch_spacing_us`, which now defaults to 5,000. One that has lost its disk takes no devices in its first 2 s.
- A node spreads its sockets over threads, so one node for each machine is now the cheapest layout. `limits.sessions` defaults to 60,000.
- Attachments are read on demand, and large boards open sooner. The package's download has grown from 587 to about 730 KB.
- A Welcome no longer grows with a group's age or its past members. A removal just after 2,000 members were added is larger, at 165 KB in place of 69.
- Revoking a device in thousands of groups no longer overloads the relays, and joins in a row by one invite link no longer wait. A user with several devices takes one more epoch to create a group.

## 0.3.0

Old epochs are dropped:

- Relays drop a group's epochs once a checkpoint has stood for 90 days (`keep_epochs_s`), and spent intents soon after (`cut_after_intents`). A key rotation leaves 140 bytes in place of 2,200.
- A device that was away for longer gets back in by itself. Its epoch events skip, and a change whose outcome was dropped ends with an error that says the outcome is unknown.
- Key updates carry a standby key package of 453 bytes. A group's only device no longer rotates on schedule. A device that last rotated under 0.2.0 rotates at its next start.
- The metric `epochs_dropped_total` and the SDK's `Settings::checkpoint_every` are new.

Right answers:

- An edit that builds on one that only a single relay holds is no longer called saved. A lying relay could leave it unusable for good.
- A relay that returns after the others have trimmed no longer drops a saved edit that only it and a lying relay had signed for.
- A board is no longer reported as synced without the saved edits of a writer who is being removed, or while it shows edits that it is about to drop.
- A saved edit that builds on unsaved edits of two removed writers, or on an oversized one, is applied even if no writer returns.
- A board is no longer reported as synced while a saved edit waits for its epoch or for a snapshot.
- `tessellate sync` waits for attachments that earlier commands left unsent, and the SDK has `Group::flush_attachments`.
- A lying relay can no longer hide edits from a synced board by passing off one log as another, or make a removed writer's unsaved edit count on some boards only.
- A reader that loads a snapshot no longer trusts where a lying relay had placed earlier edits, which could leave its board different for good.
- A relay that comes back just as a removal commits, or that missed several, no longer hands the removed device later edits.
- A removal waits up to 2 s for a relay with a cut link, and up to 10 s for one that is in touch but late. Editors go on meanwhile.
- A board that was opened just after it was created or joined sometimes got no presence until its next edit. It now does.
- A device that was linked just as its user created a group no longer waits for ever at a relay that lacks the Welcome.
- `board set` and `board unset` keep the edit and exit with 3 while the device cannot tell whether it is a member.
- Adding a user whose keys are saved no longer fails as "no user" when relays lag. With two relays down, a user who does not exist takes 16 s to be refused.
- A node with a nearly full disk keeps its reserve from other relays' edits, sends readers elsewhere, and catches up as soon as it has room.
- All clients skip Yjs updates that no document would write, including one that hung `yrs` for ever. Making such an edit fails with `BadUpdate`.
- An attachment that is removed while it downloads is no longer returned in part, and a large edit is no longer reported as a saved attachment.
- Readers start only from a snapshot that a writer has confirmed.
- A writer no longer stops confirming snapshots, or publishes one edit again without end, after another writer's removal.
- When two devices of a user revoke each other, both find the groups that seat them, and a revocation that relays refuse reaches no group.
- A relay that never answers repair requests can no longer keep a board from another relay. Devices leave a relay that stalls or withholds much sooner.
- `operator keygen --add` and other commands keep a file's owner when run as root. A key rotation used to stop nodes that ran under the example unit.

Speed:

- When a relay fails at the peak's load, its editors are working again in less than half the time. Only their mail queues, and a full node writes to devices from several threads.
- Editors leave a busy relay that is slow, and avoid other busy ones. Nodes that are short of processor time get fewer, larger batches, and check past epochs faster.
- A device that reconnects while a removal waits for a late relay no longer stops reading a board that has a snapshot.
- A reader that fills a gap in live edits no longer waits behind a crowd's backfill. A repeated fetch is not served twice, and a spoiled chunk is fetched again at once.
- `batch_spacing_us` and `write_spacing_us` default to 4,000. Edits are seen about 5 ms sooner, for about 10% more CPU at ordinary load.
- Boards of up to 512 devices meet at one gateway, so nodes that are both gateway and owner are now the best layout.
- A relay that is flooded no longer falls further behind, and spends half the CPU on each edit. Devices that send in bulk are slowed to 2 MB/s, at every node of a relay, while a peer of any of them lags.
- The write-ahead log's two files grow to 128–192 MiB each, and are written past the page cache. A flooded node uses huge pages, and a quiet one gives memory back.
- Draining a node, replacing an operator and repairing under load are several times quicker.
- `backfill_bytes_per_s` defaults to 128 MiB, since more delayed live edits. A crowd that returns stays at its own relay.
- Gateways use another relay's owner while their own is catching up or overloaded.
- Edits are no longer saved late while a node flushes its store.
- Eight or more edits made in one turn share records, so a newcomer opens an imported board several times as fast.
- Snapshots are due by bytes as well as by records, and a long history's signatures are checked on up to four threads.
- A reader that changes relay no longer reads a liar's stories again under that relay's names.
- Devices do not come home to a node that has yet to recover its groups, and viewers leave a busy node that passes nothing on.
- Writers do not send edits again while the other relays are swamped, so a backlog clears sooner.
- Bursts of membership changes, onboarding and attachments are quicker. A board whose lone writer has just made a burst of edits opens in well under a second.
- The lab has the workloads `burst-faults`, `scale-out` and `peak-slice`, and reports `first_edit_ms`. `full/peak` now includes the faults of `full/peak-faults`, which is gone.
- A workload can divide the machine's `processors`, as `storm` does, and `scripts/storm` prints its figures. The lab has `--worker-cpus`, and takes `--relay-cpus` for each relay.
- The SDK has `Group::seated_in`.
- A busy board no longer leaves overtaken snapshots on relays for good. Those already left are not freed.
- Relays drop a Welcome once all the seats that it gave are gone.

## 0.2.0

- A command on a group that the device has yet to join no longer says that it is no member when the relays are merely out of reach.
- A board that falls quiet while a snapshot is being made is now still trimmed.
- An overloaded owner no longer keeps its devices starting over for minutes.
- Relays spend less CPU on copying records. `batch_spacing_us` is now 8,000 and
  syncs come at half of it. `tuning.max_packet_bytes` is now 8952, so trunks use jumbo frames where the path has them.
- Membership changes in large groups are quicker, and a removal among 2,000 sends each member 69 KB instead of 165.
  New epochs use version 2 of the group rules. Stored epochs stay valid.
- A member with a crafted signing key can no longer stop others from joining.
- A removed writer's saved edits now count, also if it never returns and a relay lies or loses its disk.
  "Saved" takes one more sync at the relay for this.
- Boards no longer differ, or miss edits in snapshots, after a writer that had sent edits twice is removed, or after a
  relay has shown records or fences to some devices only.
- A viewer no longer keeps a removed writer's unsaved edits that were merged with one that another writer built on.
- The Rust SDK refuses a Yjs update with a value nested over 512 deep, or with counts beyond its size. These could exhaust a reader's stack or memory.
- `Client::create_group_with` makes a group together with its first members, in one round of votes.
- Copies and backups of a device's store follow each other's commits, Welcomes and new groups, where they used to lock each other out.
  A key rotation still leaves older copies behind, except in a group with one device. In exchange, a stolen store also opens
  groups that its device joins later, until the device first rotates its keys there.
- A request to leave shows at once (`GroupInfo::is_leaving`, `leaving` in the browser), and no longer holds up `sync` or `group list`.
- A sync no longer waits for seconds, or for good, while others keep committing in its group.
- Relays no longer hand a revoked device its user's invitations, and commands say when their device has been revoked.
- When two devices revoke each other at once, the devices that they linked still find the groups in which they have seats.
- A lying relay can no longer fork a group because two others are late. In return, membership changes wait 4 s when a
  second relay goes down.
- A relay that returns repairs itself and serves a crowd of devices with far less delay to live edits. Its devices come back within seconds.
- A writer whose app has the board closed now confirms snapshots in the background, so boards with one active writer are trimmed.
- A group over its quota can still edit for a while and take a snapshot, so removing attachments makes room.
- New limits: `user_bytes_per_month`, `user_groups_per_month` and `invitations_per_month`. One user can no longer close another's inbox.
- Attachments upload several times faster on a fast link.
- Editors notice a failed relay as quickly just after an earlier failure, and return to their own relay within seconds.
- A busy board with thousands of viewers costs relays far less. Its edits reach viewers in batches, up to 20 ms later.
- A device with one small board open changes gateway once, about 5 s after opening it, on relays with several nodes.
- `tuning.turn_us` now defaults to 2000.
