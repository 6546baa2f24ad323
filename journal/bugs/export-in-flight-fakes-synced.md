# An export under way made a provider synced too early

**Found by** a model tester of 230106d0.

**How it showed.** The connection dropped during `export()`. After reconnecting, `synced` was true for 2.6 s without a saved edit.

**Cause.** Views stay synced while a call reads the board afresh, and that outlasted the connection in which the board had been synced.

**Fix.** It ends with any change of connectivity.

**Test.** "an export that outlasts an outage does not make the provider synced ahead of its board" in `web/tests/documents.test.ts`.

**Cost.** None.
