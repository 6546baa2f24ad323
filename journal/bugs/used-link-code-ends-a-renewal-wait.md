# A used link code ends an add's wait for its renewal

**Found by** seeds 95009136, 95015125 and 95025569 at commit 62f503c5, and traced by a model tester. It is open, and has no script yet.

**How it showed.** The newcomer "was given text that was deleted before it joined", with no liar, after an add that took under a second.

**Cause.** The system is wrong. In each seed a new device of the founder's user finishes using a link code while the founder's add waits for a renewal. The code's handover is a revocation, so `user_chores` has the founder seat the new device and revoke the code.
`sign_ready` stops holding an add back when a later wish is a removal with no lane, as every revocation is. So the add is signed before the renewal is confirmed.
The guarantees excuse a device's removal that "was asked for while the add waited". Nobody asked for one here, and the user only linked a device.

| Seed | The add is asked for, ms | The handover is read, and the add's lookup leaves | The renewal's upload begins | The add is committed |
|---|---|---|---|---|
| 95015125 | 8,208 | 8,249 | 8,439 | 8,859 |
| 95009136 | 14,913 | 14,962 | 15,512 | 15,711 |
| 95025569 | 9,566 | 9,887 | 10,162 | 10,541 |

Traces show only the sizes of records. That these are the handover and its two chores is inferred from the code, and from the same sequence in all three.

**Where the fix belongs.** In `awaits_snapshot`, in `crates/device/src/membership/group/signing.rs`. A revocation ends an add's wait because it may be that of the adding device. Only one that disowns this device needs to, and no chore does.
By reading, a link's wait ends in the same way. Its rule needs more care, since a removal must still end an earlier link.

**A script** would delete a text, ask for an add, and let another device of the adder's user finish its link before the renewal is confirmed.
