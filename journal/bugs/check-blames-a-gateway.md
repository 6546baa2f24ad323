# The simulator blamed a gateway for what another relay's owner served

**Found by** seeds 82000510, 81001655 and 92000113, each on a build of its day, and traced by a model tester.

**How it showed.** A removed device "was handed" a record "by relays that knew".

**Cause.** It was the same in all three. In the first, relay 1 knew of the removal, and had just restarted. While it had gaps, its gateway used relay 0's owner, which lied and ignored removals. That owner served the device a record that it had taken itself.
The check asked what the gateway's node knew. A gateway knows no groups and passes replies on unread, and a liar can serve the device directly, as it did to the device's copy in the first seed. So the guarantee held, and the check was wrong.

**Fix.** `checks/servers.rs` follows which owner each session's requests go to, and the check asks what that owner knew. It is stricter for a node that is only a gateway, which never says what it holds, so that only the record's origin had been judged.
The check of a removed device's board likewise counts a liar's records as such when an honest gateway carries them.

We did not make gateways drop such replies. They would have to read them and look up the group, it would cover only those that share a process with the shard's owner, and the device could dial the liar.

**Test.** `what_a_lying_stand_in_hands_a_removed_device_is_not_held_against_its_gateway` fails under the old check.
