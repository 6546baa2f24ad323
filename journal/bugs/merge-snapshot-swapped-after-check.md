# An editor could swap a snapshot after it was checked

**Found by** a model tester of 6dba9c2, who was given merging and boards.

**How it showed.** An editor proposed a true snapshot, an admin's device confirmed it, and all five relays trimmed. The editor then uploaded an empty board
under the same blob id through another relay. Each newcomer got 0 of 40 saved notes, and `board show` exited with 0. Large edits and attachments could be swapped too.

**Cause.** A blob's id was the hash of its author and a random stream. That kept other writers out, and left the author free. A reader kept the first chunk
that it met for each number, and relays serve the longest log first.

**Fix.** The id is now a hash of the author, the stream, a salt and the Merkle root of the chunks (`blob_name.rs`). Each chunk is sealed with its path, and a reader
drops one that does not lead to the id. Notices, edits and apps name blobs as before, so one rule covers all three kinds and no notice or stored row changes shape.

| Option | Why not |
|---|---|
| A hash of the whole content, in the notice and in the edit | It fails only after the download, and cannot say which chunk was wrong. With two copies of each of 16 chunks a reader would have 65,536 mixtures to try. An attachment's id, which apps store, has no room for it. |
| A hash chain, each chunk naming the next | It costs 32 bytes a chunk, but must be read in order. After a change of relay the longest log may hold the second half. |
| Relays refuse a second copy | They cannot tell a swap from a chunk that was sealed again in a newer epoch, and one liar would do. |
| No salt | Relays see the id, the author and the stream, so they could confirm a guess at an attachment. |

**Old blobs.** A chunk whose author and stream hash to the id is of the old kind, and is taken as before. That would let a writer with changed code go on making
unbound snapshots, so no device confirms one any more. For those that are confirmed already, honest relays refuse further chunks.
An old attachment or large edit stays open to its own author, and so does a new one that changed code names in the old way.
`an_attachment_that_is_named_as_release_0_4_did_cannot_be_swapped` shows that, and is expected to fail. Nothing commits a true old id to its content, so no reader can tell which copy came first.
To refuse only the new ones, members would have to agree on the epoch of the upgrade, and a device that was offline may still be uploading in the old way after it.

We looked again for a way to close that, and built none of these:

| Option | Where it stops |
|---|---|
| Refuse old ids in groups that this release has founded | Release 0.4 founds groups under the same rules, so no header or roster tells them apart. |
| A reader reads every log, and refuses a blob with two contents | Readers on two sides of a partition each find one. A member that has merged a large edit would keep what newcomers refuse. |
| Relays take no more chunks under old ids | An upload that 0.4 began would be lost, though a board already names it. One lying relay could still serve the other content. |
| Longer ids, against 2^64 hashes | Apps store them, so that is a new format. And an author that wants two contents can use an old id for nothing. |

**Tests.** `crates/sim/tests/edits/swapped_blobs.rs` swaps each kind, and plays both rules for old snapshots. In a quarter of the seeds, writers swap their blobs at random.
The forger first sent through the device's own queue. Seed 32 then blamed the device for a chunk that had waited there past a removal, so it now writes to the socket.

**Cost.** A chunk grows by 17 bytes and 32 for each level of the tree: 145 for a blob of 16 chunks, which is at most 1.8%, and 497 of 49,152 at 1 GiB. Author and reader hash the content once more.
Release 0.4 cannot read the new blobs. The id stays at 128 bits, so an author who spends 2^64 hashes can still prepare two contents for one id.

**Since then,** [ids have 256 bits](../rules-version-4.md#blob-ids-of-256-bits), and new groups take no others. The old kinds stay open in old groups.
