# An add that was asked for just before a promotion showed deleted content

**Partly open. Found by** the simulator's [teams' histories](../teams-histories.md), in seed 3028.

**How it showed.** An editor asked to add a viewer, and was made an admin 60 ms later. The add committed, and the newcomer read a value that had been deleted before it.

**Cause.** A device that was no admin renewed no board before a share, since the group would refuse the change. But the group judges a change by the role that its author has when it commits.

**Fix.** Every writer renews the boards before its add or link.

**Cost.** An editor's add or link makes snapshots before it is refused, and the refusal waits for those.

**What is left.** A viewer cannot make snapshots, so its add still leaks if it is made an admin meanwhile. The device could refuse the add itself, but relays would hold no trace of that, and a backup could then carry it out. That was not tried.

**Tests.** `an_add_hides_deleted_content_although_its_editor_becomes_an_admin_only_after_asking`. `so_does_the_add_of_a_viewer_who_becomes_an_admin` is expected to fail.
