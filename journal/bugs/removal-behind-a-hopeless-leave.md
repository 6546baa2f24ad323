# A removal behind the last admin's leave shielded nothing

**Found by** the simulator's [teams' histories](../teams-histories.md).

**How it showed.** The only admin asked to leave, removed a member and edited. The leave was refused and the removal committed, but the member had got the edit.

**Cause.** A leave waits for the outbox, and later changes wait for the leave. So edits could not wait for that removal in turn.

**Fix.** If the roster shows that the leave or demotion will be refused, and only removals or harmless changes follow it, those go first. Edits then wait for them as usual. If another admin has appeared meanwhile, the removal and the leave both commit.

**Again in seed 2041.** That admin asked for its own removal twice, with an editor's add between, and only a first wish with nothing but removals behind it counted as hopeless.
Now every such leave counts, up to the first wish that could change its outcome. Adds and changes of role below an admin's cannot, so they overtake it too.

**What is left.** A wish that could make another admin or owner, or a new link, still waits for the leave, and so does a removal behind it.

**Tests.** `a_removal_shields_later_edits_although_its_admin_has_asked_to_leave` and `a_removal_shields_later_edits_although_an_add_waits_between_it_and_its_admins_own_removal`.
`a_removal_shields_later_edits_although_a_promotion_waits_between_it_and_its_admins_leave` is expected to fail.
