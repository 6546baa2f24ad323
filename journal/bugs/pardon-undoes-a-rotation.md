# A pardon undid a key rotation

**Found by** reading, while we checked a stale remark that a removal and an add undo a rotation.

**How it showed.** A device that was revoked and pardoned came back with keys that an old copy of its store could derive.

**Cause.** The roster kept a device's standby package only when its user was removed.

**Fix.** Under version 5 of the rules it does so for a revocation too.

**Tests.** `no_pardon_undoes_a_rotation`.

**Cost.** About 230 bytes in a chapter for each revoked device that had rotated.
