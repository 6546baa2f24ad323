# A device accepted a recovery key whose replacement never happened

**Found by** a model tester, on the real programs.

**How it showed.** A laptop showed a new key, and was lost before it sent the replacement. In a home that the old key had recovered, `recover` with the new key exited with 0. A revocation with that key waited for ever, and so did every later sync.

**Cause.** The device asked only whether the key was disowned. Relays endorse nothing from a key that was never admitted either.

**Fix.** Revocations and replacements already wait for a majority's view of the directory before they are sent. They are now refused at that point if their key is not admitted and no replacement is locked. `recover` asks the same after its sync. It costs no message.

That left two gaps.

- Any such key passed while some replacement was locked and undecided. Now only the locked replacement's own key does, and what it signs waits for the decision.
- A revocation that an earlier build had already published held up every sync. It still waits, since it counts if the replacement finishes after all, and it is refused once the key is replaced by another. A sync now waits for it only for a few seconds.

**Tests.** `a_key_that_never_took_over_is_refused_and_holds_up_no_sync`, `a_key_that_never_took_over_is_refused_while_another_replacement_is_locked` and `a_revocation_that_an_earlier_release_sent_with_such_a_key_holds_up_no_sync`, in `crates/sim/tests/membership/replacing.rs`.

## In the package

A model tester found that `resumeRecovery` took such a key while a group waited for a member, as it does a replaced key whose seats may help. Only a key that was once admitted has seats, so others are now refused.
It also took one just after `open()`. The call now waits for the directory if the device does not know the key, and for no other.

`client.recoveryKey` also went on offering a new user's first key, if its replacement had ended after the page had closed. The core no longer gives a key that is replaced.

**Tests.** `a_key_that_never_took_over_is_refused_while_a_group_waits_for_a_member`, and "a key that never took over is refused just after open()" and "a key that was replaced after its page had closed is no longer offered" in `web/tests/node-store.test.ts`.

**In the app,** such a key was refused only at the second step, after a new one had been shown. We had `nextRecoveryKey` ask the directory too, and undid that: a model tester found that a device which was cut off or behind then refused the current key, 7 times of 7, and the app told its user to go back to the old one. The directory counts as read if it has been read once. 
`nextRecoveryKey` now takes a key that the device knows at once, and turns any other down only after a lookup that began with the call. A device that is cut off waits. `such a key gets no successor` shows it.
