# `leave()` went ahead although a disconnected provider held edits

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Bob typed after `disconnect()`, and left. The edit was refused when he connected again.

**Cause.** The tab's flush rejected with `unsaved`, and `leave()` ignored that. It did not ask other tabs at all.

**Fix.** The host refuses a change that gives up writing with `unsaved`, by the test that a sign-out uses, for that group's documents in all tabs.
It does not wait. Such edits may never come, and a stored change would go ahead after a reload that had lost them.

**Test.** "another tab does not sign out or leave while a document holds edits that cannot be sent yet", in `web/tests/saving.test.ts`.

**Cost.** Such a `leave()` now rejects. The app connects or destroys the provider first.
