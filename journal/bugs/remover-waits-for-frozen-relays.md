# A remover's edits waited 7 s while three relays were frozen

**Found by** large runs of 0.8, in which 1% of editors stalled. A model tester traced it.

**Cause.** The link called itself cut off only once every other dial had failed or got no answer at all. The kernel of a frozen node accepts TCP, so each dial had to expire first.

**Fix.** Once two relays have said that they hear no majority, a handshake that stalls at any step counts as silence. Dials also survive a move between two such relays. The word of one relay alone still waits for the dials to expire, since busy nodes look the same.

**Cost.** If two relays are cut off and the other three each take half a second over a step, the remover's work goes out under the old key.

**Test.** `a_removers_edit_is_prompt_while_three_relays_are_frozen`.
