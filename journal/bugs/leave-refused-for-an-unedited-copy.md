# `leave()` is refused for a copy that nobody has edited

A model tester found it while checking the fixes for 0.7.0. It came with [one of them](leave-overtakes-disconnected-edits.md), and 0.6.0 does not have it. Nothing is lost.

**How it shows.**

1. In Node.js, Ada makes a board, adds Bo as an editor, and types some words, which Bo's synced provider gets.
2. Bo applies `Y.encodeStateAsUpdate` of his document to a new one.
3. A second client on Bo's store, which stands for another tab, makes a provider for that copy with `connect: false`.
4. A second later, his first client calls `leave()` on the board.

It rejects with `unsaved` in every run, although no edit would be lost. It also did so once while that provider was only connecting. With the copy in the calling client, Bo leaves.

**Cause.** `stopWriting` in `web/client/src/worker/calls.ts` goes by `hasUnsent`, which `Courier` sets for every preloaded document. Only the calling tab compares its documents with the device's copy.

**Fix.** Before a leave or a sign-out, the host has every such view compare its document with the device's copy, and waits for the catch-up of one that is connecting.

**Test.** "another tab's unedited copy keeps nobody from leaving", in `web/tests/saving.test.ts`.

**Cost.** A frozen tab with such a document holds the call up for 5 s, and it then rejects as before.
