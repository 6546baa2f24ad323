# A snapshot of deleted content filled its group again

**Found by** running the simulator's scripts in groups that `create_group` makes, which only moves their timing.

**How it showed.** A writer deleted what had filled a group, and a snapshot freed the room. Another writer's older snapshot, which had waited at the quota, then took all of it, and the group stayed full.

**Cause.** A writer dropped such a snapshot only when its own backlog had grown, and so never after another's deletion.

**Fix.** It looks at every refusal for the quota. That encodes the board once for each refusal while a snapshot waits.

**Test.** `a_writer_makes_room_by_deleting_unsaved_content_that_could_never_fit`, with `TESSELLATE_SIM_FOUND_ALONE=1`.
