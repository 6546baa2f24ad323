# An objector asked only its own relay

A model tester had one relay leave the retained snapshots out of its answers. With no writer online, `recover` at that relay succeeded and restored nothing, though four relays held the right snapshot.

**Cause.** The device took the earliest start that its own relay offered for the earliest that exists.

**Fix.** If its board still rests on a snapshot after the first reading, it visits a second relay that holds the objection, and reads afresh if that has an earlier start. One of any two is sound.
Each relay that it cannot reach costs the call 3 s. Comparing both offers before any reading would save a rebuild, but needs a third move whenever the first relay was right, which is the usual case.

**Later fixes.** A visit lasted 10 s, so a device that read for longer returned to the liar. The visit now lasts as long as the reading, and the search for a second relay outlasts a rebuild. See `an_objector_that_reads_for_long_does_not_return_to_the_liar_meanwhile`.
A sole writer at such a relay answered each objection from the wrong snapshot, or was never asked. It now goes to another relay. See `the_edit_comes_back_although_the_only_writers_relay_hides_the_right_start`.

**Test.** `an_objector_gets_the_edit_back_whichever_relay_withholds_the_earlier_snapshot`.
