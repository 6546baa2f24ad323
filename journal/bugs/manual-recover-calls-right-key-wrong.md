# `recover` in a used home called the right key wrong

**Found by** a model tester of b09d033, whose part was the command line.

**How it showed.** A user tried a replaced key while offline. From then on that home called the current key "not the user's current one" too. In a revoked device's home, `recover` exited with 0 and recovered nothing.

**Cause.** The command resumed whatever device the home had, and reported that device's standing as the verdict on the key. Only a first attempt freed a home whose device was turned down.

**Fix.** A device that was turned down and has no group or postponed edit is erased, and the given key starts a new one. If it holds anything, the error names the home. A revoked home fails.

A model tester later saw a killed `recover` with a replaced key leave a home that refused the right one. Forty kills at rising times did not show that. One way to it was a group that the device had only heard of, which counted as something that it held.
Only a group that it has entered or made, or unsaved work, counts now.

**Test.** `recover_in_a_used_home_judges_the_key_that_it_is_given`, in `crates/tessellate/tests/end_to_end/repeated_commands.rs`.

## A second `recover` ignored its federation file

A model tester tried an old file, whose relays had moved, and then the current one. Both exited with 3, since the second run took only the file's token. It now takes whatever the file proves to be newer, and fails if the file does not follow from the home's.
`a_second_recover_takes_the_addresses_of_a_newer_federation_file` shows it.
