# Cut from guarantees.md

These reasons and details left [the page](../../docs/guarantees.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Removal

An app is *told* by an event, or by the outcome of its change.
Apps are told once every relay in touch has learnt the epoch, or after 2 s. One that has just fallen silent counts for 2.4 s, so that its devices have time to move.

The [audit's rule](../../audit/promises.md) is stricter, and counts a read at a silent or overloaded relay as a failure.

**The removed device, with honest relays.** For a week it can fetch again the records that it was sent as a member. Otherwise a relay stops serving it on getting the proposal, and the commit waits up to 2 s for every relay in touch to have done so. A relay that comes back asks its peers before it serves the group.

**Not covered.** The sender and the removed device are both at relays that have not learnt the epoch. They are cut off, or have handled no word of the removal for 2 s. Apps show *cut off* if their relay knows that it is, and the remover sees which relays have yet to enforce the removal.

A query of the group's members can show the removal sooner.

A relay that has just fallen silent counts as in touch for 2.4 s. For a late or busy relay that grows by twice its lag, and it lasts until three relays have the epoch on disk, to 10 s at most.

## What cannot hold

Each row says why no design that keeps the other promises could close it, or else which part is a choice or has not been built.

## Saving and syncing

**Both relays that signed for an edit lose it before a third has it, and neither its author nor a reader that has it returns.** No copy is left, and edits must be saved with three relays down. That two relays are enough to save is a choice.

**A device loses power just after showing an edit, and is removed before it reads that again. Its relay failed at the same moment, or relays have erased the record by the time that it returns.** Nothing that is left says that the edit was sent to it, or holds the edit apart from later ones. Waiting for each reader's disk before showing anything would close this. Not doing so is a choice, which spares each edit that wait. The journal has [the argument](../bugs/power-cut-takes-a-shown-edit.md).

**Each of an edit's two signers is out of reach, turns records away, lies or has lost its disk, and no witness has a whole copy. Or the device's own relay falsely calls them out of reach.** The other relays look as they would if it had never been saved, and boards must open with two relays down.

**One signer of an edit lies or has lost its disk. The other names the edit to a sync, and passes it to no honest relay within 2.5 s.** A liar can name records that do not exist, while the same four answer that they have none. That also holds if one of them was refilled without it, since a relay must be repairable while another is down. Any finite wait has this case, whoever does the fetching, and an endless one lets one relay stop every sync. Calling the board synced while the claim stands is a choice. The journal has [the proof](../one-tracker-for-witnesses.md#what-no-wait-closes).

**An edit is saved just before a purge commits, or by two relays that have yet to hear of it.** Edits are saved without a majority. Keeping each author's saved edits would defeat the purge.

**A key is set while no sound relay in reach has its last value, from the start of the edit until it is saved.** Edits are saved on both sides of a partition, where only devices' own clocks could say which came first.

**An idle device's own relay hides a quiet board's edits, an epoch or an invitation.** Until the device asks, it receives just what it would if nothing had happened. Only the length of the wait is a choice, since every question costs relays a signature.

**A device takes a seat or skips to a checkpoint, and before it has fetched the epochs that two relays have missed, only those two are in reach.** Nobody in reach has the epochs that lead to its key. Had it waited for those before it took the key, it could not edit at all. A Welcome or a checkpoint could carry them, which is not built.

**Release 0.5 sent a large edit as a blob, no relay in reach has the blob, and they hold a later edit that builds on it.** A synced board must have what a majority holds, and nobody can show the later edit without the blob.

**An app asks for an attachment whose author never uploads it, or by a made-up id that [could be real](../../docs/device.md#blobs-and-attachments).** An author that is only offline looks the same. Waiting is a choice, since the call could also fail and leave the app to try again.

**A device's store loses its latest writes together with the count that is kept beside it, or was damaged before an upgrade gave it checksums and that count.** What is left is the same bytes as a sound store that never had it. Relays could keep the count too, for a device that has been online since, which is not built.

**A relay names records to a sync and goes down, and a second is down too.** Those two may be the edit's signers, and only late. Ending the sync could call the board synced without a saved edit that a sound relay has named. The promise allows that when both signers are missing, so the wait is a choice, and a [known issue](../../docs/known-issues.md#crashes-and-hangs).

**One object among millions leaves a bucket, and nobody reads it.** A bucket reports no loss, so only a listing of all its objects shows one. The hours are a choice, since a node rests ten times as long as a listing took, up to six hours. They are a [known issue](../../docs/known-issues.md#wrong-answers).

**Each of an edit's two signers is out of reach, turns records away, lies or has lost its disk, and no witness has a whole copy. Or the device's own relay falsely calls them out of reach.** With one signer faulty and the other unheard since its author's removal, a copy does not help.

**A device takes a seat or skips to a checkpoint, and before it has fetched the epochs that two relays have missed, only those two are in reach.** Its edits wait, or members that lack their epoch read them only when a third relay is back. A Welcome or a checkpoint does not carry those epochs.

**An app asks for an attachment whose author never uploads it, or by a made-up id that could be real.** The call waits until the app gives up. It waits, and does not fail.

**A relay names records to a sync and goes down, and a second is down too.** That sync waits until one of them is back, or the board is opened again. The wait, which is a known issue.

**One object among millions leaves a bucket, and nobody reads it.** The node finds out at its next comparison, which can be hours away. The other relays have the object meanwhile. The wait of up to six hours, which is a known issue.

## Agreement between relays

**A relay lies while another disk is lost, or while two honest relays are silent to the other two. Or two disks go back in time together.** Changes must commit with two relays down, and two majorities may share only one relay.

**A relay lies while another is down.** The liar answers, so nobody may call it silent. To each of the other three it looks the same as when those two are only slow, and have chosen a value with a third that hides its vote.

**A relay reboots or loses its disk while two others are down.** A node has no counter outside its disk, so after a reboot it cannot tell that disk from an old one. That may have forgotten a vote which chose a value together with the two that are down. A counter of boots in hardware would close this for a reboot, and is not built.

**A relay reboots, and no other is in touch.** Its disk is the same bytes as an old copy that has forgotten a removal which it enforced. Such a node must catch up before it answers. Only a counter of boots outside the disk could tell the two apart, and that is not built. Without one, staying silent is a choice, so that no removed device is served.

**An operator lies, and two pairs of honest ones that do not hear from each other endorse different changes to the federation's keys, with `--unchecked`.** Three operators must be able to replace two that are gone. Neither pair can tell that case from this one, and two sets of three may share only the liar.

**Someone holds three keys of an old federation file, though they are retired.** All that the device knows of the relays is those keys, and their true holders could have signed anything that the thief does.

**Most relays in reach have the wrong date.** Nothing else can say that it is wrong.

**A relay reboots, and no other is in touch.** It passes on no edits until one is. It stays silent, and uses no such counter.

**A device skips to a Welcome by a committer that it never knew, and gets no key that leads to its last one.** It stays on probation, and its edits wait, until a member that holds its last key is online. Waiting, and not trusting the relays.

**Most relays in reach have the wrong date.** Links, tokens and key packages expire by it. A node that has heard no majority admits devices by its own clock.

## Removals and revocations

**A relay is cut off from the news of a removal, gets it over 2 s late, or has forgotten it and is in touch only with others that have not.** To those relays everything looks as it would with no removal, and then they must pass edits on. The others must commit without them, so the length of their wait is a choice. So is serving readers without a lease from a majority, which would stop edits on the small side from being seen.

**A sender's own relay hides a removal.** The liar looks like a relay that is cut off, where edits must go on.

**Only two relays are in reach, and they cannot both show that they held a removed writer's edit before the removal.** On one relay's word, a liar could make that writer's later edits count.

**A lying relay has the key of another that was lost with its disk, and has been replaced.** An honest relay shows the same bytes if it saved the edit with the lost one, and was cut off until the removal. That edit must count, nothing is left to say what the lost relay signed, and a liar can feign the cut.

**An admin keeps the links when removing someone who has seen one.** A link works with nobody online, so its secret is all that a newcomer has. Keeping links is the admin's choice, and not the default.

**Two relays have not heard of a revocation and a third lies, while the other two are out of reach.** To the device that asks, those three are a majority with two relays down.

**A member or a link's holder colludes with a revoked device.** They hold the keys.

**A device is revoked just after a member has looked it up, or relays have assented to its seat.** The news takes time to travel, and a value with four assents may already have been chosen. Only the 10 s are a choice.


## Theft and loss

**A device is stolen.** Nothing tells a thief from its user, who must be able to revoke a lost device at once from any other. The thief can link devices too, and so spend whatever allowance a newly linked one would get. A revocation by the recovery key could refill it, which is not built.

**A device's store is copied.** Newcomers must be able to read the board, and a stolen store is the same bytes as a backup, which must open on a new machine. An app can [encrypt the store](../../docs/device.md#the-store) with a key that it keeps elsewhere. That this is not the default is a choice.

**A backup is older than its device's key rotation, and every other member and copy is gone.** If it could, so could a thief.

**The recovery key or a valid link code is stolen.** The secret is the only proof, since either must work with none of the user's devices online. For a link code that is a choice, since its maker could be asked to approve.

**A token that names no user is leaked.** The token is all that a newcomer shows, so a limit on the thief is one on them.

**An invite link is in the wrong hands.** Anyone can make a user, and the link's secret is all that a real newcomer has.

**The recovery key is lost.** The thief of a device could then do so too, and would keep out a user who is away for longer than any delay. A second recovery key, or a new one that a group's admins seat, is not built.

**A device is lost whose last key update is so old that it left no [standby package](../../docs/group-rules.md#a-devices-secrets).** It may yet return, and only those epochs lead it to the newest key. Its published package would also let in a thief whom the update shut out. Keeping them is a choice, since a member could also add the device again.

**A device's store is copied.** The thief reads the whole board. The next key rotation in a group shuts out one who only listens, and nothing undoes that. Until the device is revoked, the thief can ask for new keys, and reads its groups of one and those that it first joins. Encrypting the store is not the default.

## Writers and snapshots

**A writer is malicious.** The right to edit allows that.

**A wrong snapshot has lost a deletion or an overwrite, and only one of several writing users joined before it.** A later writer may not read what would tell that correction from one user's destruction of the board. An earlier viewer could, but letting it confirm is not built.

**For a day after a wrong snapshot, no device that has read its edits has the board open, and no person objects.** Relays cannot tell that it is wrong, and must erase what users have deleted. The length of the day is a choice.

**A board's other writing users never connect.** Relays cannot tell a right snapshot from a wrong one. To trim on one user's word would let it destroy the saved edits that the absent writers are owed. Refusing further edits is a choice, since relays could keep the old ones outside the quota, and it is a [known issue](../../docs/known-issues.md#disk-and-memory).

## Threat model

In a snapshot or a version, each Yjs client's content is compressed apart, so no size shows whether two authors' texts are alike.

## What holds

**Synced.** If fewer sound ones answered, it has every saved edit that a majority held, and can lack one whose signers were both missing. If one has named records to this sync that the device has yet to get, also a relay that has them, or else the other four. If an edit waits for a large one whose content they lack, also a relay that has it, or else all five.

**Wrong snapshots can be undone.** For the other members, sound writers from before the snapshot: two users, or the board's only one, or one and a later writer if the mended board lacks nothing that the wrong one shows.

**Detach.** A space names a detached board's group only by a certified epoch, once that group has saved the board with the attachments and versions that the admin may read.

**No majority.** A device needs its epoch's key, in a group that has seated its founder's recovery key. A relay that has rebooted needs one other in touch. So does one that may have missed records before an add, for the newcomer's first reading of a board, and one that has missed the end of the add.

**Catching up.** After a mere reboot, one of several may stay silent. A node that has turned away a board's edits for lack of space does not call that board complete, even after a restart.

**Recovery.** A device that it starts reads every saved edit with nobody else online, even after an old backup has been opened. A vault gives the key to nobody who lacks its secret. No unfinished replacement of the key disowns a device whose recovery has ended. Three relays, and for a member that release 0.7 added, one visit with this release. After an unfinished replacement it takes as many as that does.

**A group's owner.** An admin can still erase what is on a board, delete its versions or freeze it by a false detach, and with changed code fill the group's seats, or leave the owner without keys.

**Copies.** A copy that a key rotation has left behind gets new keys, even if its twin has used up their allowance of changes. It reads the edits between once any member, the twin included, has been online. Three relays.

**Churn.** A viewer or an editor makes at most 60 changes at once, 6 more to get keys back, 6 more to seat devices that its recovery key has started, and then one every 10 s. Its backlog holds up nobody else.

**A long absence.** A copy that a key rotation has left behind sends nothing before a member is online, unless it knew the checkpoint's committer.

## A removed writer's edits

A board is not synced while one of them may yet turn out to be saved, unless both its signers are missing.

Members that saw one live show it until a writer publishes it again or they drop it, normally within 6 s.

If their author is added again, they [may appear minutes late](../bugs/pending-edit-appears-at-a-second-removal.md), on all boards alike.

## What a newcomer can read

**While a link is open: also 1 s after the last of a run of deletions, unless a snapshot is unconfirmed. A small board has 180 of these in hand, and gains one every 10 s.** The device that made them.

Content that Yjs deletes as it merges counts as deleted too: the loser of two simultaneous values under one key, and whatever is put into a type while another member deletes that.

If another writer's snapshot has raced the renewal and lacks a deletion, writers decline to confirm it, and the share waits for a further renewal that includes it.

The add of an editor or a viewer commits meanwhile, and relays keep each board from the user until it is ready. If the device stops before the add has ended, the remaining boards wait until it or another admin is online.

Such an add also ends if the device lacks a key that a reset has skipped, and the board then follows that key.

A new link, the add of an admin, and any add without the feature `teams` commit only after their renewals, and are refused if a removal must overtake them.

A share waits up to 3 s for another writer to confirm its snapshot if another has raced it, or if the group is under rules before version 6.

While a link is open, an admin presents its renewals, so those need no confirmation. The same goes for a removed attachment.

Whatever a lying relay or another member gives it, since it has the keys of all earlier epochs. That includes old records that a liar puts in its log again, until a snapshot covers them.

Members lose nothing by a renewal. They and their later devices can read the covered records until relays erase them, and a device's store may hold deleted content for longer.
