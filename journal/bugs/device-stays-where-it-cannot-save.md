# A device stayed at a relay that could not save its edits

**Found by** model testers of 0.8, on the real programs, in four ways.

| How it showed | Cause | Fix |
|---|---|---|
| Its relay's peers were full, and two others could have saved. It stayed for good. | Relays were ranked by whom they hear, not by who stores. | For an editor, a relay without a second signer is useless. |
| Its relay's disk hung while two others were down. A save took 6.5 s or more. | Nothing told the device. | The pong names slow disks. They count once an edit has waited. |
| Its uplink was dead while a colleague typed. It stayed for two minutes. | Any arrival counted as the answer to a ping. | Only a pong proves the uplink. Arrivals excuse it for as long as a very narrow line would need for them, and 5 s at most. |
| After 91 days away it saved nothing beside two relays, of which only the other had its epochs. | Being stuck never counted without a majority. | An epoch that the relay names and does not supply counts all the same. |

In each case the old session stays open until a better relay has answered, so a device whose own line is full does not move. Nobody dials if its relay hears all others and too few of them store.

**Cost.** A pong is one byte longer.

**Tests.** The four that begin with `a_device_leaves` in `crates/sim/tests/edits/outages.rs`.
