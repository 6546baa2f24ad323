# `deleteAccount()` overtook edits that a disconnected provider held

**Found by** a model tester, on the real programs.

**How it showed.** The call resolved, and the edit was refused for good once the provider connected.

**Cause.** The call did not ask the tabs for unsent work, as a leave does.

**Fix.** Both now share that check, and reject with `unsaved`. The core also waits for its own outbox in every group before it publishes the end.

**Tests.** "an account is not deleted while a disconnected provider holds edits", in `web/tests/signing-in.test.ts`.
