# A long history of devices spent a user's allowance in each new group

**Found by** a model tester of 230106d0.

**How it showed.** An editor who had revoked 100 devices was added to a group. Its commands then timed out.

**Cause.** Its device made an intent for every revocation that the roster lacked. That dates from before relays checked new seats against the directory.

**Fix.** Upkeep brings only the revocations that take a seat away.

**Tests.** `a_long_history_of_devices_costs_nothing_in_a_new_group`.

**Cost.** A revoked device that the roster does not list can ask for a seat, if it learns the group's id. It is turned away, at the expense of its user's allowance.
