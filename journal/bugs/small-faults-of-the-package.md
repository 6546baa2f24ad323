# Small faults of the package

**Found by** model testers, who saw each once or read it in the code. None of the fixes costs anything.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Offline, a subdocument's `whenLoaded` waited although its content was there. | Yjs derives it from `sync`. | Without a majority, the provider emits `load` if the device has some of that board. | "offline, a subdocument is loaded if the device has it" |
| A download that did not fit was rejected with no `code`. | The browser's own error was passed on. | It has `store-failed`. | "a download that does not fit is given up" |
| A takeover could repeat `keepCurrent`, over another tab's later call. | Each call had to remember to use `once`. | Outside `once`, a call's core has only the methods that `repeatable.ts` lists. What an open board does for a call is not covered. | The compiler |

A tester also saw the outer provider say `saved` after a subdocument's own disconnected provider was destroyed with an edit. That is right: the outer one takes the edit over, and the first test above finds it after a restart.
