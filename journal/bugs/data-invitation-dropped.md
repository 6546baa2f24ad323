# An add by a user over its quota never told the new member

Found by a model tester of 6dba9c2, in the part on data and quotas.

**How it showed.** An admin that had used up its month's bytes added a user, with success. That user's devices never heard of the group.

**Cause.** The change was exempt from the quota and its invitation was not. The device took one relay's refusal as final, and counted it as done.

**Fix.** Relays take a small record for the inbox of a user who exists, whatever the sender has spent. It still counts, and the limit on invitations from one user to another still holds.
A device drops an invitation only once two relays have refused it, so one that lies cannot lose it.

**Tests.** `an_admin_that_is_over_its_quota_still_invites_those_whom_it_adds` and `one_relays_refusal_does_not_lose_an_invitation`.
The second passed at first without the fix, because its forged refusal was never delivered.

**Cost.** A user over its quota can still store 512 bytes for each invitation.
