# The probe for `blob:` raises errors in the app's page

**Open.** **Found by** a model tester, on the real programs, before the release of 0.7.0.

**How it showed.** Where webpack had split the worker, each `open()` raised two uncaught errors about `importScripts`, with webpack 5.94 and 5.114. The call succeeded. Release 0.6.0 raises none.

**Cause.** `tryCopy` in `browser-launcher.ts` came with [the reserve worker](second-tab-cannot-take-over.md). Its `onerror` lets the expected failure go on to the page.

**Fix and test.** There is neither yet. The handler should call `event.preventDefault()`.
