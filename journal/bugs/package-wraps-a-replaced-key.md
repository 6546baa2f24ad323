# The package wrapped a recovery key that another device had replaced

**Found by** a model tester, on the real programs.

**How it showed.** Just after a start, `wrapRecoveryKey` gave a vault that starts no device.

**Cause.** It judged the key by the stored directory.

**Fix.** The call waits until the device has read its directory from a majority in this session. A user who has just been made need not wait.

**Tests.** "a device that was closed while its key was replaced makes no vault of that", in `web/tests/signing-in.test.ts`.

**Cost.** Offline, the call now waits.
