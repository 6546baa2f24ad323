# `board versions` calls an automatic version `null`

This [has since been fixed](automatic-version-named-null.md). The cause came from reading the code.

**Cause.** An automatic version has no name, and `output::cell` prints every value that is no string as JSON.

**Not built.** `cell` could leave a missing value empty. Its other callers would have to be checked first.
