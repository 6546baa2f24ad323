# The late answer to an objection gave a guest deleted text

A model tester found it with no fault, in 3 runs of 3. Bob proposes a new round, Carol deletes and adds a guest, and Alice then confirms Bob's older proposal.

**Cause.** The new round left the presented snapshot behind without covering it, and relays dropped it with all that it hid.

**Fix.** Such a snapshot, presented or confirmed, stays its users' start until one of the new round covers it. It hides the earlier snapshots of every round, and the later trim inherits its epoch. Until then its users keep any mistake that the objection was about.

**Test.** `the_late_answer_to_an_objection_uncovers_nothing`. No script has the confirmed case.
