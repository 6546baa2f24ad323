# The probe for `blob:` raised errors in the app's page

**Found by** a model tester, on the real programs, before the release of 0.7.0.

**How it showed.** Where webpack had split the worker, each `open()` raised two uncaught errors about `importScripts`, with webpack 5.94 and 5.114. The call succeeded. Release 0.6.0 raises none.

**Cause.** `tryCopy` in `browser-launcher.ts` came with [the reserve worker](second-tab-cannot-take-over.md). Its `onerror` let the expected failure go on to the page.

**Fix.** A worker's error stays out of the page until it has loaded. Mending only the probe left one error, since the worker in reserve is tried from memory too.

**Test.** `a worker that cannot run from memory raises no error in the page`.
