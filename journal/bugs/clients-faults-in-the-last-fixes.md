# A paste lost shapes, an export emptied a backup, and a wrong argument crashed the device

**Found by** a model tester of d7cdcff, who was given the clients. The first two came with fixes that no tester had tried.

| How it showed | Cause | Fix |
|---|---|---|
| Shapes were cut together with an image that had not loaded. No board would paste them, and they were then erased for all. | a8a282c refused the whole paste, because a message that was set before Excalidraw's paste was overwritten by it. | The paste leaves out only the image, and the message is set in the next task. |
| On a device that had been turned down, or removed before it read the board, `board export --yjs` replaced a good file with an empty board and exited with 0. | An entry for the group was taken for a copy of the board. The sync itself makes one for any id. | Only a synced export overwrites a file. An empty last copy is a failure. |
| `inviteSecret(invite)` in place of `invite.id` never settled. The core trapped 32 times in 20 s, and another tab's edit was lost. | The glue of `wasm-bindgen` takes the length of whatever it is given for a string, unless it is built with `debug`. Each new host was sent the call again. | The glue is built with its checks. |

We first thought of letting a removed member's last copy overwrite a file if it is not empty. But that copy may be older than the file, or hold only edits that were made without reading.
The rule then failed a test that exports into an empty file which it has just made, as scripts do. An empty file is now overwritten.

A call that traps the core for another reason is still sent to the next host. We know of no such call. An image that has not loaded [can no longer be cut](app-broken-promises.md).

**Tests.** `a pasted image that has no file is left out with a message, and the rest is pasted`, `a_device_whose_code_was_used_gives_its_own_copy_of_its_work` and `an argument of the wrong type is turned down, and the device carries on`.

**Cost.** A script that exports to one file after a removal now fails, and must name a new one.
