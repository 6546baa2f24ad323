# After all five relays are restored, a later board has no title

A model tester found it at 230106d0. It takes more faults than the promises cover, and follows the manual's steps for [disasters](../../docs/disasters.md).

**How it shows.**

1. Alice makes a group, adds Bob, and runs `board create` with the title "Draft".
2. Stop all five relays, copy their folders, and start them again.
3. Alice creates the board "Roadmap", sets a key on it, and renames "Draft" to "Final".
4. Stop the relays, put the copies back, and start them as after a reboot.
5. Alice runs `board show` on every board and then `sync`, twice. All exit with 0.

Bob's `board list` has the new board with an empty title, in 4 of 4 runs. In 1 of 2 runs the renamed board also kept its old title. If Alice also runs `board list`, all titles are right.

**Cause.** A title is published again only when the group's index is synced (`crates/device/src/device/spaces/index.rs`). `Session::prepare_list` does that, and `sync` did not.

**Fix.** `sync` also syncs each index that the device holds. In three of six runs it took a second `sync`, since the title still lay in the outbox with two receipts, and no command waits for such an edit.

**Test.** `sync_gives_restored_relays_the_later_titles`.

**Cost.** One more round of witnesses in a `sync`, for all spaces at once.
