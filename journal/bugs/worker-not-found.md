# The package did not start from esbuild's bundle, or from another origin

**Found by** a model tester of 0.5.0.

**Cause.** The worker came from one fixed `new Worker(new URL(...))`. esbuild does not follow that expression, and a browser refuses it across origins.

**Fix.** The package exports its worker and core, and `workerUrl` and `wasmUrl` say where they are served. A worker on another origin is started from a one-line `Blob` that imports it.
Bundlers that do follow the expression reveal the address only by calling `Worker`, so the package runs it against a stand-in. Embedding both files in the page's script would need no option, but every app would then download the core as text.

**Tests.** `web/tests/serving.test.ts`, under the content security policy that it reads from the manual.
