# Cut from guarantees.md

These reasons and details left [the page](../../docs/guarantees.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Removal

An app is *told* by an event, or by the outcome of its change.
Apps are told once every relay in touch has learnt the epoch, or after 2 s. One that has just fallen silent counts for 2.4 s, so that its devices have time to move.

The [audit's rule](../../audit/promises.md) is stricter, and counts a read at a silent or overloaded relay as a failure.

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


## Agreement between relays

**A relay lies while another disk is lost, or while two honest relays are silent to the other two. Or two disks go back in time together.** Changes must commit with two relays down, and two majorities may share only one relay.

**A relay lies while another is down.** The liar answers, so nobody may call it silent. To each of the other three it looks the same as when those two are only slow, and have chosen a value with a third that hides its vote.

**A relay reboots or loses its disk while two others are down.** A node has no counter outside its disk, so after a reboot it cannot tell that disk from an old one. That may have forgotten a vote which chose a value together with the two that are down. A counter of boots in hardware would close this for a reboot, and is not built.

**A relay reboots, and no other is in touch.** Its disk is the same bytes as an old copy that has forgotten a removal which it enforced. Such a node must catch up before it answers. Only a counter of boots outside the disk could tell the two apart, and that is not built. Without one, staying silent is a choice, so that no removed device is served.

**An operator lies, and two pairs of honest ones that do not hear from each other endorse different changes to the federation's keys, with `--unchecked`.** Three operators must be able to replace two that are gone. Neither pair can tell that case from this one, and two sets of three may share only the liar.

**Someone holds three keys of an old federation file, though they are retired.** All that the device knows of the relays is those keys, and their true holders could have signed anything that the thief does.

**Most relays in reach have the wrong date.** Nothing else can say that it is wrong.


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


## Writers and snapshots

**A writer is malicious.** The right to edit allows that.

**A wrong snapshot has lost a deletion or an overwrite, and only one of several writing users joined before it.** A later writer may not read what would tell that correction from one user's destruction of the board. An earlier viewer could, but letting it confirm is not built.

**For a day after a wrong snapshot, no device that has read its edits has the board open, and no person objects.** Relays cannot tell that it is wrong, and must erase what users have deleted. The length of the day is a choice.

**A board's other writing users never connect.** Relays cannot tell a right snapshot from a wrong one. To trim on one user's word would let it destroy the saved edits that the absent writers are owed. Refusing further edits is a choice, since relays could keep the old ones outside the quota, and it is a [known issue](../../docs/known-issues.md#disk-and-memory).

