# A wrong clock hid automatic versions

**How it showed.** A model tester of 230106d0 found it. With a clock a year ahead, 12 of 100 lists were empty.

**Cause.** The list left out what thinning would end by the device's own clock, while the date was unknown.

**Fix.** It leaves nothing out until the date is known.

**Test.** `a_wrong_clock_hides_no_version` in the simulator.

**Cost.** Until then the list may have versions that are about to be thinned.
