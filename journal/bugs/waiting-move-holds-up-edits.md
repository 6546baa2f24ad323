# Beside two relays, a detach made every edit of its space time out

**Fixed.** A model tester found this with the command line and five local nodes. Each `board set` on another board exited with 3, although the edit was saved.

**Cause.** A flush waited for the device's passes, and a pass needs both boards synced.

**Fix.** A flush does not wait for passes while the device is cut off from the majority. That loses nothing, since a purge now makes a pass of its own. `a_pass_that_lacks_a_majority_holds_up_no_flush` shows it.

**Cost.** None was found.
