# One relay's refusal kept a device's edits unsent

A model tester of 6dba9c2 found it while testing what the programs report.

**How it showed.** With `subscriptions_per_session = 0` at the nearest relay, every command ran out of time and named no cause.

**Cause.** A device left a relay after eight refusals, however long each made it wait. A test of ten refusals against five kinds of request found 23 pairs that held a device up. Refused witnesses and "too fast" never counted at all, and one relay's word was enough to give up most records.

**Fix.** Each request adds up how long refusals have put it off, and at 6 s the device tries another relay. A refusal that would be final needs a second relay, for every topic, and their word stands for five minutes. So a group that is really full costs one move in that time. A subscription that is refused for a quota is reported.

**Test.** `crates/sim/tests/edits/refusing.rs`.

**Cost.** A real refusal is final one move later. A relay that names an epoch which does not exist still holds up edits for about 20 s, while the device asks for it.
