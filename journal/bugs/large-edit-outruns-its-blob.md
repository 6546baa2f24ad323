# A large edit's record outran its blob

**Found by** a model tester, in three cases, while checking a record of clients' requests against the promises.

**How it showed.** In each, two relays saved a large edit and went down, and the other three came back.

1. The author sent the record again, and its command ended before the chunks had followed. Every member's `board show` and `board set` then exited with 3.
2. A member that had read the edit handed in its record, and built on it. Its own edit was saved at three relays, and nobody could apply it. Two lost disks in turn lost it for good.
3. Once the author was removed, a device remembered for 30 s that three relays lacked the blob. It called the board synced without the edit, though all five were back.

**Cause.** Every rule about who holds an edit looked only at its record. Relays cannot see which blob a record names, and copy the two apart.

**Fix.**

- An author sends the record only to a relay that has signed for the chunks (`Outbox::awaits_upload`).
- A reader keeps the blob until three relays have shown that they hold it. Its own edits wait until two have, or it has uploaded the blob itself (`device/scarce_blobs.rs`).
- A blob is absent on the word of as many relays as a sync needs, and each sync asks again. It then holds up no sync, whether or not its author may still write. Witnesses are matched by hash, since a relay could otherwise lead the reader's cursor past an honest log.

| Option | Why not |
|---|---|
| Never hand in such a record, and publish the update again | Repair can also bring a record first. And each single command would publish the whole board again. |
| Name the blob in the clear, so that relays store both or neither | It changes the format of records, and does nothing for those that exist. |
| Only stop waiting for the blob | We had that first. The second case then gave a wrong answer in place of a stall. |

**Wrong guesses.** Forgetting every absence with each session made a removed device move from relay to relay for ever, since giving up a download also starts a move.
Asking only that some relay in reach had signed for the chunks was not enough, because a node that has just started calls all five in reach.

**Later finds.** Passing over an absent blob [hid edits that a majority held](majority-edit-behind-scarce-blob.md). The fix did not cover [large edits that were read before the upgrade](upgraded-reader-builds-on-lost-blob.md), and [repeated chunks passed for a whole blob](repeated-chunks-pass-for-a-blob.md).

**Tests.** The last ones in `crates/sim/tests/edits/synced.rs`. The simulator's check of syncs at first excused all of an author's large edits if any of its blobs was scarce, and a reviewer found that too wide.
It now excuses only the edit whose own blob no majority held, and those behind it in its stream, once the device has been told that no fourth relay can answer for that blob.
A second reviewer found that this still excused a blob which one of the three witnesses had whole. Three relays that answered one question must now each lack the same chunk, or have lost data.
The device already waited in that case, as `a_sync_waits_for_a_large_edit_whose_chunks_one_of_three_witnesses_has` shows.

**Cost.** A reader asks five witnesses about each large edit, and its own edits wait for two of the answers. An author that moves while only two relays have its blob waits until the new one has it.
