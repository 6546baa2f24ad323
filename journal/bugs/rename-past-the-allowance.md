# Past the allowance a device's name was dropped, and raising the allowance freed nobody

**Found by** a model tester of 0.6.0.

**How it showed.** `device rename` exited with 0, and no other device saw the name. The operators then raised `user_bytes_per_month`, and the user was still refused.

**Cause.** Only mail of up to 512 bytes passed a spent allowance, and a name comes with a credential that grows with each link. The device ignored the refusal.
A debt was stored as the time at which it would be paid, whatever the limit had since become.

**Fix.** Mail of up to 8 kB to a user's own inbox passes, within `invitations_per_month`. A name that relays refuse is listed as a refused change, and the command exits with 1.
A node keeps the limit under which a debt was made, and shortens the debt in proportion. A debt from release 0.6 has no such limit until its user next writes.

**Tests.** `a_device_is_renamed_past_the_users_quota`, `a_name_that_relays_refuse_is_reported`, `a_user_whose_allowance_is_raised_gets_the_difference`.

**Cost.** One more small row for each account, and a read of it whenever a debt is read or raised.
