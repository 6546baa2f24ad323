# A failure of the quick start's test hung the whole suite

**Found by** the developers, in a run of the web tests.

**How it showed.** After the test had failed, its relays went on running and the suite never ended.

**Cause.** A failure in its set-up skipped the clean-up.

**Fix.** The set-up now runs in a hook, so the clean-up follows it (commit fe1dbf21).

**Test.** The fix is in `web/tests/quick-start.test.ts` itself, and no test makes its set-up fail.
