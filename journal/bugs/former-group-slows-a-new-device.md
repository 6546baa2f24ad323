# One former group slowed every sync of a device that had signed in

**Found by** a model tester, on the real programs.

**How it showed.** Each `sync` took 1.8 s in place of 0.03. In the package a recovery stayed under way for 14 s, and the device changed relays again after each start.

**Cause.** The inbox keeps the invitation to a group that the user has left. A relay may be a moment behind, so the device believes only its fourth denial, and it forgot that at each start.

**Fix.** The device stores which relays have denied the invitation. At a later start it asks once, since the add may have committed after all, and believes the first answer. It stops changing relays once two have denied it. A new invitation, or a sync of that group, starts afresh.
While the device holds the recovery key, it makes its first four attempts as quickly as a sync does.

**Tests.** `a_former_group_holds_up_neither_a_recovery_nor_a_later_start` and `the_device_still_gets_in_when_its_user_is_added_again`, in `crates/sim/tests/membership/old_invitations.rs`.

**Cost.** A new device still spends about 2 s on its former groups once, and two round trips at each start for 30 days. A denial that proved the removal would end that, but needs a new message.
