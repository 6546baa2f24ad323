# What one device or one peer can cost the rest

**Problem.** Rate limits count a device's requests and the bytes that it sends. Reading the relay with the question
"what does the answer cost?" found five inputs that pass those limits. The simulator had met none: its stores have no
limit on keys, its links no limit on bytes, and its fuzzer changes real messages only a little. Each is now a test in
`crates/relay/tests/edit_path/overreach.rs`, and each failed before its fix.

| Input | Cost | Now |
|---|---|---|
| A peer asks for a listing from a 70 KB key | An assertion in lsm-tree, so one lying relay could stop the other four | The key is cut to a topic's 49 bytes. |
| Pages are read faster than the trunk to a gateway carries them | The ordered lane fills, the trunk closes, and every session on it restarts | With 8 MiB waiting behind a full stream, that gateway's devices are told to ask again. |
| A user's directory outgrows a frame | The same, from one lookup | It is refused as too large. |
| Many lookups of a swollen `Keys` topic | Up to 8,192 copies of it in memory | With 16 MiB held, only lookups under 64 KiB start. |
| A frame of one-byte pings | Millions of answers in one turn | Over 1,000 a second end the connection. |

The trunk's closing was found by reading, and was not reproduced under load.

**Why refuse a page, and not keep it queued.** Fetches of all gateways share two queues. One that waited would either
hold up the rest or spend their budget on being put back. Devices already handle `Later`.

**Still open.** Answers about epochs were [held back only later](bugs/epochs-overflow-a-trunk.md). One lookup still reads a whole `Keys`
topic on the main thread, and only its count of records is capped.

## Limits for a user

A user could make any number of groups and fill each, or close another user's inbox for good by filling it.

A total for what a user has stored needs an owner for every byte. Charging a group to its creator lets the other members use up
that quota, also after the creator has left, and a snapshot is everyone's edits under one name. So a node limits what a user
*adds*: a bucket that refills over a month, kept in one row and written every 256 KiB. It needs no agreement between nodes,
and the price is that each node grants its own.

An inbox has no limit of its own any more, since any such limit lets strangers use it up. Each sender has an allowance for it.
The device had the same fault, which turned up on the way: with 20,000 false invitations waiting, it dropped every later one
for a month. It now drops the oldest.

The cores' hash maps had a fixed seed, so that the simulator replays. Drivers now seed them once for each process. A seed for each map
would not do: foldhash can be made to collide whatever that is, if its shared seed is known.
