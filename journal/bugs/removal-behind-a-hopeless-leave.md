# A removal behind the last admin's leave shielded nothing

**Found by** the simulator's [teams' histories](../teams-histories.md).

**How it showed.** The only admin asked to leave, removed a member and edited. The leave was refused and the removal committed, but the member had got the edit.

**Cause.** A leave waits for the outbox, and later changes wait for the leave. So edits could not wait for that removal in turn.

**Fix.** If the roster shows that the leave or demotion will be refused, and only removals or harmless changes follow it, those go first. Edits then wait for them as usual. If another admin has appeared meanwhile, the removal and the leave both commit.

**What is left.** An add or a change of role behind the leave could alter its outcome, so it brings the old order back.

**Test.** `a_removal_shields_later_edits_although_its_admin_has_asked_to_leave`.
