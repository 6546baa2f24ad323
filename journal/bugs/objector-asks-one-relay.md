# An objector asked only its own relay

A model tester had one relay leave the retained snapshots out of its answers. With no writer online, `recover` at that relay succeeded and restored nothing, though four relays held the right snapshot.

**Cause.** The device took the earliest start that its own relay offered for the earliest that exists.

**Fix.** If its board still rests on a snapshot after the first reading, it visits a second relay that holds the objection, and reads afresh if that has an earlier start. One of any two is sound.
Each relay that it cannot reach costs the call 3 s. Comparing both offers before any reading would save a rebuild, but needs a third move whenever the first relay was right, which is the usual case.

**What stays.** A visit lasts 10 s. A device that prefers the liar and reads for longer returns there, and may be offered the wrong snapshot again. That follows from the code, and has no test.

**Test.** `an_objector_gets_the_edit_back_whichever_relay_withholds_the_earlier_snapshot`.
