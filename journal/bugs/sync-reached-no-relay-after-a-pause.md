# A sync reached no relay after all five had been paused

**Open, and unexplained.** It was found by one run of CI at af0fa51, on a machine that ran other clusters too.

**How it showed.** `an_edit_of_a_board_that_could_not_be_read_is_not_confirmed` pauses all five relays for 11 s, while six copies of one device dial them. After they were resumed, `sync` with a timeout of 90 s exited with 3 and "no relay can be reached". No node logged anything, not even a lost trunk.

**What was tried.** The test passed in about 300 repeats of the same build, 8 to 40 at a time. It was not changed.

- The limit of 16 sessions for a device does not fit, since the command would have printed that refusal.
- A starved node hangs up on three dials in four, but a node counts as starved only beside two that are not.
- The logs would look the same if all five had stayed paused. We found nothing that could have done that.

The next occurrence should record the nodes' process states and reports before the harness kills them.
