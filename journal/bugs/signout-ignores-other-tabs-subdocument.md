# `signOut()` erased the device while another tab held edits that could not be sent

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** One tab had edits in a subdocument with no provider, and was `refused`. `signOut()` in another tab resolved.

**Cause.** Tabs told the host of edits that they had yet to send, and not of those that they could not.

**Fix.** They tell it of both, and tell each new host again.

**Test.** "another tab does not sign out or leave while a document holds edits that cannot be sent yet", in `web/tests/saving.test.ts`.

**Cost.** The tabs' protocol has a new version, so tabs of 0.6 must be reloaded.
