# A signed-in device waited for a member, although its vault would open the board

**Found by** a model tester, on the real programs.

**How it showed.** A phone opened with `signIn` stayed `joining` on a board that the user had joined on a laptop.

**Cause.** The vault was used only while the first sign-in was unfinished.

**Fix.** Each `open()` with a vault, and each board that begins to wait, lends the key to the device. It uses only the key's seats, and drops it afterwards.

**Tests.** "a signed-in device opens a board that its user has joined since, with nobody else online", in `web/tests/signing-in.test.ts`.
