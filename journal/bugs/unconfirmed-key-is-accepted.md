# A device accepted a recovery key whose replacement never happened

**Found by** a model tester, on the real programs.

**How it showed.** A laptop showed a new key, and was lost before it sent the replacement. In a home that the old key had recovered, `recover` with the new key exited with 0. A revocation with that key waited for ever, and so did every later sync.

**Cause.** The device asked only whether the key was disowned. Relays endorse nothing from a key that was never admitted either.

**Fix.** Revocations and replacements already wait for a majority's view of the directory before they are sent. They are now refused at that point if their key is not admitted and no replacement is locked. `recover` asks the same after its sync. It costs no message.

Ending a revocation that is already published was not chosen, because it could still be confirmed if [the replacement finished late](late-lock-throws-out-recovered-device.md). So one that an earlier build has sent still waits.
The check also passes any such key in the short time for which some replacement is locked and undecided.

**Test.** `a_key_that_never_took_over_is_refused_and_holds_up_no_sync`, in `crates/sim/tests/membership/replacing.rs`.
