# A pardon did nothing after the recovery key was replaced

**Found by** a model tester of 230106d0.

**How it showed.** A thief revoked the laptop. The user replaced the key, and then revoked the thief and kept the laptop. That succeeded, and the laptop stayed out.

**Cause.** The handover spared only the devices that were trusted at the time, and no pardon voids a handover.

**Fix.** It also spares the devices that only another device has revoked, as far as its 128 names go. Their revocations still keep them out.

**Tests.** `a_pardon_works_after_the_recovery_key_was_replaced`.

**Cost.** 32 bytes in a handover for each such device that the key itself had started.
