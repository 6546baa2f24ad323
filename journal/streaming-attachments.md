# Attachments stream

In release 0.5 an attachment of 1 GB took about 10 GB of memory in the npm package, up or down. It was whole in the page, the message to the worker, the core, the turn's batch, the mirror of the store and the database's write.
Chunks already proved themselves one by one, so nothing on the wire or at relays had to change.

## Up

Rows are keyed by the blob's id, which is a hash of all its content.

| Option | Against it |
|---|---|
| Read the source twice, first to hash it. | A stream cannot be read twice, and a file may change in between. |
| Store the chunks under a random id, and rename them at the end. | Every byte is written twice, in steps that must survive a crash. |
| Leave them there, and give the blob a row that says where they are. | Each read of a chunk looks up one more row. Chosen. |

Content below 768 KiB is cut into smaller chunks, by its length. A draft therefore stores nothing before it has that much, and the same content has the same chunks however it is added. Uploading a lost attachment again depends on that.

A gigabyte is 21,000 entries in the outbox, each with a Merkle path of 500 bytes, which would be one long turn and one large transaction. So only about 200 unsaved ones are there at a time.
That needed no new state in the outbox: its last row already says which chunk of how many it is.

## Down

Relays serve a log from a position, and cannot look for a chunk.

| Option | Against it |
|---|---|
| Download all before the range. | The last megabyte would take as long as the whole. |
| A new request by chunk index. | Relays would need an index of logs that an author can fill in any order. |
| Guess the position from a chunk that has been seen, and correct the guess with each page. | A hostile author or relay can make it read in order, as it did before. Chosen. |

An upload that was spread over several relays' logs needs no special case, since a relay passes over a log that ends before the guessed position.
Offsets assume that all chunks but the last have one size. An author with changed code could break that, and show a reader of a range other bytes than a reader of the whole. Both now refuse a chunk of another size.

## What went wrong

- The command line reads an attachment through once and then writes it from the store. A damaged chunk made the device drop the whole and fetch only the rest, so the second pass found a hole. It now repeats the first pass until one has not waited.
- Closing a client waited for all that was being read. With a stream that never ends it would hang, and our first answer to that reported no loss.

## Measurements

`web/scripts/bench file` moves 1,000 MB of random bytes through five development-build relays. This is one run on a machine with a load of 65 to 95 on 32 cores, so the times say little.
The memory is what the peaks of all processes of both devices add to their size before that step.

| Step | Node.js 20 | Chromium 156 |
|---|---|---|
| Up, until saved | 193 s, 222 MB | 125 s, 191 MB |
| Its last megabyte, on another device | 0.38 s, 10 MB | 0.18 s, 10 MB |
| Down | 110 s, 122 MB | 93 s, 224 MB |
| Again, from the disk | 11 s, 174 MB | 21 s, 116 MB |

That misses the target of 150 MB. In Node.js 128 MB of the uploader's figure were LevelDB's tables, which it maps into memory and the system can take back. It allows no fewer than 64 open ones.

The command line, in a development build under a load of over 100, added that file in 78 s and got it in 45 s. Its whole process peaked at 40 and 36 MB.

## Keystrokes meanwhile

In the run above, the slowest of about 1,000 to 1,900 keystrokes took 298 ms beside the upload in Node.js and 520 ms beside the download. In Chromium they took 365 and 188 ms.
By the times of the whole, sealing 32 chunks or opening a page took about 100 ms, and each was one turn. A turn now loads 8 chunks to seal, and opens 4 of a stream's page.
One run of 300 MB under a load of 80 to 100 then gave 123 and 116 ms in Node.js, and 75 and 82 ms in Chromium. It had a quarter as many keystrokes, so the 99th percentiles compare better: from 124 to 328 ms before, and from 62 to 111 after.
That run added as much memory as the one of 1,000 MB, so memory does not grow with the file.

Smaller loads made a hole likelier: the mirror of the store dropped chunks only after a turn that wanted no more. An upload that never filled its window would have kept them all. It now drops them at each load too.
