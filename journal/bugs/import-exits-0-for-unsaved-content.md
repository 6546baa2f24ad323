# `board import` exited with 0 for content that no running relay had

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Bob had read Alice's unsaved import at a lone relay, which then went down. He imported the same file with four relays up, and got exit 0. A third member's synced board was empty.

**Cause.** The import found nothing to add, and [took a sync as proof](import-confirmed-too-soon.md) that all of the board was saved. A synced board may hold merged records that no witness has. An import that added only a part had the same fault, unless that part referred to the rest.

**Fix.** A call that compares the board with what the user wants ends in `Device::apply_difference`. Its edit waits until two relays hold *all* that is merged, as an edit [does for what it builds on](../what-an-edit-builds-on.md). With nothing to add, it makes an empty edit for that, or returns the device's last unsaved one.
We chose an edit over a wait in the command, since an edit is stored. So it outlasts the command, makes a closed board hand the records in, and counts for `sync` and a sign-out.

**Test.** `an_import_of_what_only_this_device_has_read_is_saved_only_with_that`, in `crates/sim/tests/edits/unsafe_work/premises.rs`.

**Cost.** One record of about 160 bytes, if the board has merged something that no round of witnesses has confirmed. The SDK's `import` and `restore_version` may now return an edit where they returned `None`.

**A provider's document** had the same fault, if it came with content that the board had from another's unsaved edit. Most such documents are caches, and an empty edit at once would give a mere reader unsaved work offline, and refused work after a removal.
So a writer's provider only stays `local` while some of that content may be in records that too few relays are known to hold. It makes the empty edit if that is still so once the board is synced.
The test is "a document that comes with another's unsaved edit is not called saved before that is". It costs a pass over the document at its first catch-up, and offline such a cache can be `local` where it was `saved`.

A second model tester found that `whenSaved()` still resolved, and that the state stayed `local` for as long as only two relays were up. The device now takes such content for its own work as soon as the app waits for it, or it has caught up without a majority.

A third found two faults in that. A reader who called `whenSaved()` offline got an empty edit, so it could not sign out, and was `refused` for good if it had been removed. And the device forgot borrowed content when the provider was disconnected, replaced or destroyed, and never counted that of subdocuments.
So `whenSaved()` now only waits for such content, in subdocuments too. The empty edit is made only once the board has caught up with a relay. The page remembers which of a document's ids are not yet vetted, and names them in each new view, which keeps the board open until relays have answered.
`web/tests/borrowing-node.test.ts` shows these. Offline, `whenSaved()` on such a cache still waits until the device is online, since it cannot know better.
