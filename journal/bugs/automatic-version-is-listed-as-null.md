# `board versions` calls an automatic version `null`

This is open. The cause comes from reading the code, and no test shows it yet.

**Cause.** An automatic version has no name, and `output::cell` prints every value that is no string as JSON.

**Not built.** `cell` could leave a missing value empty. Its other callers would have to be checked first.
