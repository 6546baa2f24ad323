# The app's pages did not show refused work as it changed

A model tester made a board offline and was made a viewer meanwhile. The board vanished with no warning, and after a reload it was “A purged board”. A warning also stayed after its work had been discarded. Pages asked for refused work only when the list of groups changed, and the device listed a board with a refused title only while it had other rows.

The client now emits `boards` whenever a board gets refused work or is rid of it, and a space's list has every board with such work, under its title. The test is the first in `web/tests/app-truth.test.ts`. It costs a look at the boards with refused work after each turn.
