# One lying relay can fork a group

**Found by** seed 64269 of the simulator, and by the model of the consensus rules. **It is open**, and nothing was changed.

| Case | Can it be closed? |
|---|---|
| Two honest relays are silent to the other two. | No, while changes must commit with two relays down. Call the pairs A and B. To A, the run looks the same as one in which B is down and the liar is honest, so A must commit with the liar. The same holds for B, and the liar shows each pair another value. |
| Another relay has lost its disk. | Not if a value was chosen by three votes: the liar and the lost disk were two of them, and the third may be slow. It needs four votes whenever four relays answer. |
| A member colludes, and all five answer. | Yes, by the same rule. Two sets of four share three relays, so an honest one would have voted twice. |

Asking for four votes changes what a certificate is, and three would need proof of silence, as three promises do. It was not tried.

**Test.** `a_lying_relay_and_a_member_together_cannot_fork` in `crates/consensus/tests/checks/scenarios.rs`, expected to fail. `crates/sim/tests/beyond_bounds.rs` plays the first case.
