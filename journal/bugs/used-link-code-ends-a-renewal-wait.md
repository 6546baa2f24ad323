# A used link code ends an add's wait for its renewal

**Found by** seeds 95009136, 95015125 and 95025569 at commit 62f503c5, and traced by a model tester. Seeds 95050233, 95067842, 95068586, 95080259, 95082786 and 95098610 show the same sequence.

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

**Fix.** A later removal ends the wait only if overtaking the add or the link would change its outcome. For an add that is the removal of the same user or of the adding device.
For a link it is any removal that ends links, which the use of a link code does not. All nine seeds then passed. The script is `a_device_that_is_linked_meanwhile_ends_no_wait_for_a_renewal`, in which links leaked as adds did.
