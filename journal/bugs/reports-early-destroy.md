# `destroy()` dropped edits that were made just after the provider

A model tester of 6dba9c2 found it while testing what the clients report.

**How it showed.** An app made a provider, edited, destroyed it and closed the client. All succeeded, and the edit was gone. A waiting `whenSaved()` never ended.

**Cause.** Edits waited for the worker's first answer, and the view was gone before that came.

**Fix.** A provider that disconnects with unconfirmed edits hands its whole document to the tab, which repeats the call to each new worker until it is on disk. `close()` waits for that. A destroyed provider keeps following the save state while anyone waits.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "destroying a provider loses no edit".

**Cost.** One encoding of the document, only if an edit is unconfirmed at that moment.

At first any unconfirmed message caused the handover, even the empty catch-up of a new document. An app that obeyed a `reset` just after opening then handed over the very edits that it had been told to shed, with the whole board. Only messages that may carry the app's own work count now.
