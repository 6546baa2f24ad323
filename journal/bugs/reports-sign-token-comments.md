# `signToken` signed with a key from a comment

A model tester of 6dba9c2 found it while testing what the clients report.

**How it showed.** With a comment in the list of secrets, it made tokens that admitted nobody.

**Cause.** It read the file with a regular expression.

**Fix.** It reads it with a TOML library, and keeps the parser's message, which would quote the secrets, out of its error.

**Test.** `web/tests/node-store.test.ts`: "signToken reads the key file as TOML".

**Cost.** One more dependency, which only the server's entry point loads.
