# A slow clock took a file out of saved versions

**How it showed.** A model tester of 230106d0 found it. A device whose clock was five minutes slow removed a photo, and the versions of those minutes lost it.

**Cause.** The removal was dated by that clock, and its date decided what versions held.

**Fix.** [A version's maker now says what it holds](../what-a-version-holds.md).

**Test.** `so_does_one_from_a_closed_board_with_any_clock` in the simulator.

**Cost.** See the design.
