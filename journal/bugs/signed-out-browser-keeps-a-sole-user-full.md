# A signed-out browser kept a sole user from making room

**How it showed.** A model tester of 230106d0 found it. Her removals freed nothing once a second browser had been linked and erased.

**Cause.** Where one user wrote, relays wanted a second device to confirm a snapshot.

**Fix.** With the feature `safeguards` on, a relay asks the author itself if it can ask no other device. A wait for the others would never end for a program that runs for a moment.
Absent *users* still hold trimming up. Relays cannot tell one that is gone from one that is away, and nobody may destroy history alone.

**Test.** `a_sole_users_board_is_trimmed_though_its_other_device_is_gone` in the simulator.

**Cost.** A sole user's device at another relay seldom checks a snapshot now. It can still object.
