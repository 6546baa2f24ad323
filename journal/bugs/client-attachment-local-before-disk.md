# The state was `local` before an attachment was on the disk

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A process that was killed in the state `local`, during `addAttachment`, came back without the attachment.

**Cause.** The worker compared what it had taken with what it had stored only for the view's own edits.

**Fix.** The tab counts its calls that hand over work, and the worker counts every tab's work that has yet to reach the disk. Either makes the state `saving`.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "an attachment is saving until it is on disk".

**Cost.** A second tab on the same board now hears `saving` before `local`.
