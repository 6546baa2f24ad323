# A removal on a closed board took a file out of a saved version

**How it showed.** A model tester of 230106d0 found it. A removal, a version and a second member's removal fell in one second. The version lost the second file.

**Cause.** The first removal took ticks a minute ahead. A closed board has no catalogue, so the second was dated before the version.

**Fix.** [A version's maker now says what it holds](../what-a-version-holds.md). The package also loads the board for a removal.

**Test.** `so_does_one_from_a_closed_board_with_any_clock` in the simulator.

**Cost.** The package keeps the board open for 2 s after a removal.
