# A restore left a text's link for guests

A model tester found it before the release. A later guest could read the link of a text that a restore had taken off.

**Cause.** The restore kept the whole shape, in case somebody was typing in it.

**Fix.** It keeps neither `link` nor `customData`.

**Test.** `a text that a restore deletes leaves no link for guests`.
