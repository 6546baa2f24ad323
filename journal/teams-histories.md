# A simulator that finds the testers' bugs

## The problem

Release 0.8 passed its seeds, and model testers then showed about 75 bugs in two hours. A model's review gave three reasons.
The seeds had no owners, offboarding, detaching, purging, versions or deleted accounts. Each of those had a small loop of its own, so they hardly met.
A copy of a device was started at once, so it was never stale. And some checks read the device's messages, and had learnt its excuses: the check of a remover's edits counted roll calls just as the code did.

## Options

- **Add the operations to the usual seeds' tasks.** Their last steps need a founder who stays an admin, and a third of them run without the feature `teams`. An offboarding or a deleted account breaks that. It would also have given every seed a new course while six fixes were being judged by them. Not built.
- **A second kind of seed,** which shares the plan, the world, the faults and every check that panics, and has its own tasks. Chosen. Its cost is that these operations do not yet meet liars, thieves, invite links or narrow lines.

The new checks report findings and do not panic, so that one seed can show several harms and an open bug hides no other.

## What it finds in 0.8

These are seeds 0 to 299, with the simulator of the commit "Play teams' histories in the simulator" on the product's logic of e94c237c. No seed was chosen, and no task was written for one tester's case, except as the next section says. 71 of the 300 fail.

| Harm | Seeds | Examples | The testers' kind |
|---|---|---|---|
| A saved version is lost | 11 | 90, 148, 200, 213 | A detach closes it to its author, or leaves it behind. |
| A saved value or file is lost | 23 | 4, 5, 18, 109 | A purge overtakes the same device's detach. |
| | | 29, 128, 132, 263 | A detach that is given up deletes its group. |
| A backup repeats a change | 11 | 23, 24, 30, 66, 86, 131 | An offboarding removes a rehired user. |
| | | 205 | It holds an account's deletion. |
| A refused change takes effect | 9 | 93, 115, 116 | A refused owner becomes an admin. |
| A removed user reads its remover's edit | 7 | 49, 58, 73, 92 | |
| A newcomer gets deleted text | 2 | 240, 247 | In both, the deleter loses its seat just before the add. |
| An edit waits for a majority | 16 | 75, 79, 86, 113, 242 | Hung disks in 14, a lost cell in one, and frozen relays in one. |
| The run never comes to rest | 3 | 83, 172, 287 | In two, a saved edit never reaches the detached board. |

The kinds were matched by the findings' text and the calls in the traces, and not by undoing each fix. Once the first fixes for detaching, accounts and shares had landed, the same seeds lost no value or file, leaked nothing to a newcomer, and let no refused change take effect.

A seed takes about a second of processor time in a debug build.

## Wrong guesses

- The first 450 runs showed no leak to a newcomer. Outsiders were named by some call within the first steps, before anything had been deleted, and they read only at the end, when a later snapshot had hidden the leak. Now strangers are named one by one and read at once, and one task replaces a user by a stranger. It is still the rarest finding.
- Four "lost versions" were on a moved board that had become read-only for their author, which lists no versions then. The check now looks on the new board.
- The check of owners panicked when an owner deleted its account, or left a space whose detached board it also owned. No seed had done either before.
- Five seconds for every edit was too strict for a remover, which waits 6 s on purpose to see whether a majority answers. It gets 10 s, and the table above was made with 5.

## What it finds since

With the first fixes of 0.9 in, 24 of seeds 0 to 299 failed, and 48 of the fresh seeds 1000 to 1499. No tester had reported these. A name is a script in `team_seeds.rs`.

| Seeds of 800 | Harm | Cause |
|---|---|---|
| 57 | An edit is late. | In the one traced, three disks hang, and an editor moves from one of those relays to the next and back, since they are nearer and answer pings. `an_editor_finds_the_two_sound_relays_beyond_three_whose_disks_hang` |
| 5 | A backup carries out a refused change. | The original refused it without signing anything, so relays hold no trace: an add that gave way to a removal, or an offboarding by a user who owned no group yet. `a_backup_does_not_carry_out_an_offboarding_that_was_refused_before_its_user_became_the_owner` |
| 3 | A backup changes a detached board's members. | It skips to a checkpoint, ends its old removal or add there, and passes that on to the followers of that later epoch. |
| 2 | A saved value is lost. | A detach that is given up looks for work in its group when it asks to delete that, and its own device can still edit there until the deletion commits. `a_detach_that_is_given_up_deletes_nothing_that_its_own_device_saves_meanwhile` |
| 1 | A version is lost. | A colleague joins the new group with the version's author, and is then removed from the space and added again. It may no longer see the version, so the copy is closed to all who joined with it. `a_version_moves_for_its_author_although_a_colleague_is_added_again_during_the_detach` |
| 1 | A removed user reads an edit. | Its remover had asked to leave before, and a leave waits for edits, so they are not held. The leave is then refused. `a_removal_shields_later_edits_although_its_admin_has_asked_to_leave` |
| 1 | So does one on a follower. | The testers' bug, whose fix had not landed. |
| 1 | A deleted account brings its group back. | Its device can still commit an undeletion. |

One or two seeds of each row were traced, and the rest were sorted by their findings' text.
The check that a removal holds came later, and failed in two of 250 seeds. In both, an admin removes a user from a half-made group, and the detach adds that user again. `a_detach_does_not_undo_a_removal_from_its_half_made_group`
One more finding was the check's own mistake, which did not know that a group gets a new admin if its last ones delete their accounts.

## After a second round of fixes

At 97a84eb2, 12 of the seeds 2000 to 2299 failed. None lost a value or a file. Only the leak has a script.

| Seeds | Harm | What the trace shows |
|---|---|---|
| 2067 | A version is not on the new board. | An editor who joined the space late saves it on the old board, a second after that has moved. It stays on the old one. |
| 2099 | A saved edit never reaches the new board. | Its author may write on both. The cause is unknown. |
| 2107 | A backup deletes a group. | The backup holds a detach under way, and users have since been added to that detach's group by hand. |
| 2065, 2241 | A backup seats a user. | They hold an offboarding with a successor, and adds that were refused. |
| 2041 | A removed user reads an edit. | Its remover had asked for its own removal before. |
| 2024, 2030, 2072, 2153, 2167 and two more | An edit takes 6 to 16 s. | Three disks hang in those five. |

Since then [2099](bugs/lost-detach-leaves-its-edits.md), [2107](bugs/backup-deletes-a-shared-copy.md) and [2041](bugs/removal-behind-a-hopeless-leave.md) are fixed, and [2067](bugs/late-version-stays-on-the-old-board.md) is traced. Of the seeds 2000 to 2399, 14 failed before those fixes and 11 after. In 2115, which nobody has traced, an edit takes 41 s beside two sound relays.

A wrong objection (seed 950012831 of the usual kind, at e94c237c) came in the very turn in which its device entered an epoch with a removal. An audit that began before the removal may be the cause, since nothing cancels it then.

## The private loops

The loops of owners and of detaching are deleted. The loops of the trash and of versions stay, since they check what a history does not: large files in buckets, equal lists, restores, and thinning over days.

## Backups that repeat a change

These seeds failed near commit 0139edca, and none is traced. In 2065 a backup seats an offboarding's successor, and in 2241 it carries out a refused add. In 3200 a refused naming of an owner takes effect, and in 3295 a finished offboarding removes a user. Seed 3164 repeats a change too.
Of seeds 2000..2400, 11 failed then, and of 3000..3500, 12. About 2% had an edit that was late beside two sound relays, by up to 41 s.
