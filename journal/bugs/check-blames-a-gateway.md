# The simulator blamed a gateway for what another relay's owner served

**Found by** seeds 82000510, 81001655 and 92000113, each on a build of its day, and traced by a model tester.

**How it showed.** A removed device "was handed" a record "by relays that knew".

**Cause.** It was the same in all three. In the first, relay 1 knew of the removal, and had just restarted. While it had gaps, its gateway used relay 0's owner, which lied and ignored removals. That owner served the device a record that it had taken itself.
The check asked what the gateway's node knew. A gateway knows no groups and passes replies on unread, and a liar can serve the device directly, as it did to the device's copy in the first seed. So the guarantee held, and the check was wrong.

**Fix.** `checks/servers.rs` follows which owner each session's requests go to, and the check asks what that owner knew. It is stricter for a node that is only a gateway, which never says what it holds, so that only the record's origin had been judged.
The check of a removed device's board likewise counts a liar's records as such when an honest gateway carries them.

We did not make gateways drop such replies. They would have to read them and look up the group, it would cover only those that share a process with the shard's owner, and the device could dial the liar.

**Test.** `what_a_lying_stand_in_hands_a_removed_device_is_not_held_against_its_gateway` fails under the old check.

**Review.** A model that did not write the change read it, and ran no planted bug. The check is as strict where a node serves its own sessions, and stricter for a node that is only a gateway. It is right to excuse a lying stand-in. It is looser in two cases.

- The gateway's node knows of the removal, and an *honest* stand-in and the record's origin do not. The old check failed that, and the new one passes it. The guarantee's "Not covered" row was widened to match, though the three seeds needed only the liar excused.
  To be as strict, the check would also ask what the gateway's node knew unless the stand-in lies. Nobody has tried whether the system passes that.
- Requests to a node's own owner are no packets, so only `Restart` or `Hello` makes the check forget a stand-in. If a request to the old stand-in leaves after the `Restart`, the node's own records are judged as that stand-in's until the next one. No run is known to do so.

The same review found the change to `trimmed_board_with_a_removal_withheld` in `late_relays.rs` as strict as before. It drops only the removed device's `Carry` to relay 4, which keeps up the scripts' premise that relay 4 lacks the epoch. Their seeds, waits and assertions are unchanged.

**After that review** the check judges the gateway's node again, unless the owner that served lies, and the guarantee has its earlier wording. The seeds had only called for excusing a liar.
