# A name that had waited offline overwrote a later one

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** A laptop set its user's name while offline, and the phone set another. The laptop's won when it came back.

**Cause.** Names had no subject among the rules on stale changes.

**Fix.** They have one now. The roster's record of it changes the roster's hash, so the new rule has a new intent, and the old one stays for the epochs that hold it.
A new version of the rules would have done too, but would have stopped every commit of an older device, and not only its way past a name.

**Test.** `a_name_that_waited_offline_gives_way_to_a_later_one`.

**Cost.** Devices of 0.4.0 cannot follow a group past an epoch in which a newer device sets a name.
