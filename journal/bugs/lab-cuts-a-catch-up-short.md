# The lab blamed a catch-up that it had not waited for

**Fixed.** Five of six working days with a paused relay ended with "has been catching up since", for catch-ups that took 0.4 s. A model tester found the cause.

The lab stopped looking at a group once it had settled. Its devices ran on while the team's other groups settled, and one that went home to its relay began a new catch-up. The record then ended in the middle of it.

A team now checks all its groups again with every device's record locked, and hands in that very record. If anything is outstanding it waits on, until the same deadline as before. No rule of the checker changed.
It does not explain the device that had been catching up since the storm in [a tenth of the peak](../a-tenth-of-the-peak.md).

Test: `devices_that_go_home_late_are_waited_for_and_each_fault_has_its_windows`. The old lab failed its pause with five seeds of five, and with one of three at half the size.
