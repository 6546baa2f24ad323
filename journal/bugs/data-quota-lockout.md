# A group whose edits were refused could not make room

A model tester of 6dba9c2 found it, while testing data and storage. Once edits were refused for the quota, so were removals of attachments, and only operators could help.

**Cause.** A relay cannot tell a removal from an edit. Only a snapshot frees space, and a writer that holds a refused edit can neither take one that others confirm nor confirm theirs, since its board has more than the relays' logs.
Its notice waited behind that edit, so the relay asked again, and each further snapshot took more of the quota.

**Fix.** After a refusal the device sends `MakeRoom`, which names what waits. The relay judges that device's edits by what will be left after the snapshot. The board's records count as freed only if the writer can bring a snapshot nearer:
another's waits for its confirmation, or none of its own does. A device takes no further snapshot while a notice waits behind the quota.

**Options.**

- Removals that relays read and act on. A removed writer and a lying relay could then destroy attachments, since only members decide which records count.
- Snapshots of the saved state alone. That takes a second copy of the board, read again from the relays.
- Letting removals through by their size. They would still wait behind their author's other edits.
- A fixed extra share for any writer with a notice. Each round of snapshots would use more of it, and the group would be locked out a little higher up.

**Wrong guesses.**

- The first version counted the snapshot that awaits confirmation as freed, although that one stays. Edits crept up to a fixed ceiling of 1.75 quotas, where the removal was refused again.
- The second told the relay only of the device's own removals. The other writer, which had refused edits too, could then not confirm. An open board now adds the blobs that it no longer needs.
  Those include oversized edits, whose content moves into the snapshot, so they count only when a snapshot is near.
- The test that was expected to fail could never have passed: it asked the simulator whether the removal was saved, and that follows only edits. It now looks for the event. It also wrote one key over and over, which no longer fills a group.

**Test.** In `crates/sim/tests/edits/space.rs`: `a_group_whose_edits_are_refused_makes_room_by_removing_an_attachment`, `a_removal_behind_its_authors_refused_edits_makes_room` and `a_group_that_filled_up_while_its_second_writer_was_away_is_trimmed_when_that_returns`. `seeded_full_groups_make_room` passed 40 seeds, and runs two in CI.

**Cost.** A request of up to 32 KiB for each refusal. A writer with changed code can store four quotas through one relay, where it could store two.

## A remover whose own snapshot awaited confirmation

We found this when another change moved the timing of `a_group_whose_edits_are_refused_makes_room_by_removing_an_attachment`, which then failed in 5 of 60 seeds on unchanged code. We did not try it on the real programs.
One writer's snapshot waited for the other, whose edits were refused. The first then removed an attachment, and was promised only that blob's bytes, since a second proposal was thought to free no more than its first. With a removal it does.
A removal now always counts the next snapshot, under the same ceiling. 300 of 300 seeds pass. `a_full_group_always_saves_the_removal_of_an_attachment` plays eight.

In about 300 fresh seeds of `backlogs_of_several_quotas_are_saved`, two ended with more stored than the check allows, though all work was saved. Seed 606 does so only with this change, at 4.04 times what is live, and seed 709 with or without it, at 9.6 times. We did not trace either. Both pass at a21a731, as do 200 fresh seeds, but no change was aimed at them.
