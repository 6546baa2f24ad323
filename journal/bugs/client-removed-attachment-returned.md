# `attachment(id)` handed out a removed attachment

**Found by** a model tester of 6dba9c2, who was given the clients.

**How it showed.** With no provider for the board, the call downloaded a removed attachment, also for the member who had removed it.

**Cause.** A removal is an edit, so only an open board knows of it. The SDK's call needs an open board, and the package's did not.

**Fix.** The package opens and syncs the board first, as it does for an export. Without a majority it goes by the device's own copy after 5 s.

**Test.** "a removed attachment is not handed out…" in `web/tests/provider.test.ts`.

**Cost.** Such a call reads the board, unless another has just done so.
