# A relay that came back from a cut handed edits to a removed device

**Found by** the model-run audit, where removed devices got eight edits in two groups, and again by a model tester's load on 6dba9c2. It showed in some runs only.

**How it showed.** The sender and the removed device are at a relay that was cut off during the removal. `crates/sim/tests/edits/returning_relays.rs` shows it every time by
delaying repair, as a real backlog does. The removed device was handed 8 edits made after the relay had answered a peer again. A third script had it fetch the cut's edits after the heal.

**Cause.** A relay learnt of missed epochs only when repair reached the group or a peer sent a record of it, and served the group meanwhile.

**Fix.** A node notes when it hears a peer again while it heard fewer than two others. From then until repair has caught up, a group's first request makes it ask the peers for the
newest epoch, and is answered with "later". Any two peers include one of the epoch's three voters. The rule sits in the one check of access, so it covers edits, presence, fetches and subscriptions.
Nodes that kept their majority do nothing, so the return of one relay does not pause the other four.

**Cost.** A group that is used at the returning node waits one round trip and up to 50 ms more, once, for four questions and their answers. It waits 2 s if a liar names an epoch that does not exist.
A group that is still uninformed after those 2 s is served, which an overloaded relay can reach.

**What failed.** We first waited for every relay "in touch", which means all five for 1.5 s after any return, and ended the questions only when repair was 2 s past the return.
With two good relays and an empty one, editors then stalled for 3 s. The node now waits only for peers that it hears and that have not lost their memory.
The script in which the relay restarts passed before the fix too, and is kept as a guard.

**Not checked.** The audit's runs of heals need 16 quiet processors, and were not repeated. The lab's records now say which relay each device was at, and its checker and the audit's excuse a read only at relays that had been apart since the removal.

**Checked later on real processes.** A model tester's load ran three times for 120 s with cuts, splits, kills and frequent removals, under the same rule. It noted 13 late reads, all with both devices at relays that had been apart since before the removal.
One of those edits was made 0.14 s after its cut had healed, which is within one heartbeat. The lab allows a second for that, and the audit's checker nothing.

That load ran three more times once [removals waited for late relays](late-relay-serves-a-removed-device.md), with 59 faults and 1,119 committed changes in all. One run had 21 late reads, each with both devices at relays that a cut had kept apart since before the removal. The other two had none.
