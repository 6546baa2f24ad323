# A higher link passed for a member who had yet to sync

**Found by** a model tester of 230106d0.

**How it showed.** A viewer who had never synced used an editor's link. That succeeded, and she stayed a viewer.

**Cause.** Her own Welcome ended the join, and its roster was older than the link.

**Fix.** A seat ends a join at once only if it came by that link. Otherwise the device first catches up, and the join is [checked when it ends](../true-outcomes.md).

**Tests.** `a_higher_link_is_refused_to_a_member_who_has_yet_to_join`.

**Cost.** A round trip for such a join.
