# One sign-in with an outdated vault blocked the current one

**Found by** a model tester, on the real programs.

**How it showed.** Every later `open()` rejected with `has-device`, although that device held nothing.

**Cause.** Only the command line freed the home of a device that relays had turned down.

**Fix.** `open()` erases such a device if it holds nothing and another secret is given, and starts a new one.

**Tests.** "a device that an outdated vault has started gives way to the current vault", in `web/tests/signing-in.test.ts`.
