# A sync reached no relay after all five had been paused

**Closed, as no bug of the product's that we can show:** the logs say that the relays never resumed. It was found by one run of CI at af0fa51, on a machine that ran other clusters too.

**How it showed.** `an_edit_of_a_board_that_could_not_be_read_is_not_confirmed` pauses all five relays for 11 s, while six copies of one device dial them. After they were resumed, `sync` with a timeout of 90 s exited with 3 and "no relay can be reached". No node logged anything, not even a lost trunk.

**What was tried.** The test passed in about 300 repeats of the same build, 8 to 40 at a time. It was not changed.

- The limit of 16 sessions for a device does not fit, since the command would have printed that refusal.
- A starved node hangs up on three dials in four, but a node counts as starved only beside two that are not.
- The logs would look the same if all five had stayed paused. We found nothing that could have done that.

**What reading showed.** None of the five nodes took a turn after the pause. A node that resumes after 11 s logs "trunk is down" four times in its first turn, before it has heard from any device or peer, since QUIC's idle timeout is 3 s.
We saw those lines within a millisecond of each other, and the trunks were up again 4 to 10 ms later. So the device was right that no relay could be reached, and no race between devices or nodes fits: one node that hung would have been logged by the other four.

- A full disk does not fit. The logs were shorter than one block, so the lines would have been written.
- The hang-up that Linux sends to an orphaned process group with paused members would have ended the other tests' nodes too.
- What fits is a signal from outside the test to just those five. The harness could not have noticed, because signalling a child that has died succeeds until it is reaped.
  The machine had only 32,768 process ids and other clusters were being stopped on it, but we have no evidence that this is what happened.

When a test fails, the harness now prints whether each node has exited and by which signal, or else its threads' states and its report, before it kills them.

`six_copies_of_a_device_sync_after_all_relays_were_paused` plays the case in the simulator, and passes.
