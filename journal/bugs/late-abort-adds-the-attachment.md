# An add that was aborted late added its attachment

A model tester found it in Node.js. `addAttachment` resolved with an id although its signal had been aborted meanwhile.

**Cause.** The signal was read only before each piece was handed over. Content of up to a megabyte has one piece, so it could not be aborted at all.

**Fix.** The call reads the signal once more before it resolves, and removes the attachment if it is aborted.

**Test.** "an add rejects if it is aborted after its last byte was handed over" in `web/tests/streams.test.ts`.
