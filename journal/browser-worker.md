# Where the device runs in a browser

## Problem

Two tabs on one store would each hold an MLS state and an outbox, and overwrite each other's. So exactly one may run the
device. The core also does long stretches of work: profiles showed about 0.7 s for joining 2,000 members and 1.2 s for
reading 10,000 shapes, on a busy machine.

## Options

Only the last was built. The others were ruled out by reasoning and by those profiles.

| Option | Against it |
|---|---|
| The core on the page, working on the app's own `Y.Doc` | That work freezes the page. Other tabs' boards need documents of their own anyway, so there would be two paths. The core sometimes empties a document, which cannot be done to the app's. |
| A `SharedWorker` | It still needs a way to recover when the worker dies, and not every mobile browser has one. |
| A worker per tab, and a Web Lock that picks the host | Each board is in memory twice, and Yjs is downloaded twice (about 25 KB). |

With the last, every provider is a client of the host, the host's own tab included. A new host is the only recovery path, and
it also serves for a full disk or a trap in the core: the worker is thrown away and another starts from IndexedDB. A provider
keeps no queue. It sends the difference between its document and the new host's, which becomes an edit only if it adds
something. The same step imports a document from another provider, and resends a viewer's refused edits on promotion.

The core's store is read without waiting, so it is a map in memory whose changes go to IndexedDB in one strict transaction
at a time. That is simple, and it is the first thing to change for devices with many large boards.

## A board of 10,000 shapes

The first version took 2.9 s for a new member and 2.1 s from disk. The guess was signatures. The profile put them at a quarter.
Most of the rest was Yjs calling `TextDecoder` or `TextEncoder` for each of 260,000 keys, in up to five passes:

| Pass | Now |
|---|---|
| The worker decodes an update to check it | Skips over the values. |
| The worker applies it | A decoder that remembers short strings. |
| The worker encodes the board for the page, or for the disk | The first page gets the stored updates as they load. The encoder writes short ASCII itself. |
| The page applies it | The same decoder, at the same time as the worker. |
| The page encodes it again, because a listener for `update` exists | The provider listens only during local transactions. |

That gave 1.5 s and 0.6 s, and the page's share in the profile fell from 1.2 s to 0.24 s. The machine's load was about 100
before and 70 after, so the ratios are rough. An idle machine still took 1.43 s, against a target of 1 s: load had been
assumed to explain the gap, and did not. In the worker, signatures are now about a third, Yjs a fifth and AES an eighth. The next
things to try are replaying fewer records after a snapshot, and handing signatures and AES to WebCrypto.

An edit cost the main thread 1.8 ms of CPU, benchmark loop included, while each went over a broadcast channel and got three
answers (taken, stored, saved). It is about 1 ms with a direct line to the tab's own worker and at most two answers.

Joining 2,000 members by link is usually 0.7 s and sometimes about 2 s, more often under load. The cause is not known.

## Size

| Step | Core, Brotli |
|---|---|
| `opt-level = "z"`, with the curve, SHA-2 and AES at 3 | 561 KB |
| `wasm-opt -Oz` as well: 6% smaller raw, so it looked like a gain. Dropped. | 567 KB |
| Without curve25519's precomputed tables | 527 KB |

Not tried: leaving out the TOML parser, and the P-256 and P-384 code that the MLS backend links. Each looks like 20 to 45 KB
with gzip.

## What the tests found

- Newcomers saw no cursors for 15 s, and the test passed all the same because Yjs renews awareness. A state at clock 0 is
  ignored. The test page now turns renewals off, and under load that showed a greeting being lost. A device drops presence
  from an epoch that it has yet to enter, so members now greet on each epoch, and every greeting is repeated.
- Excalidraw's `restoreElements` fills in missing fields but keeps `groupIds: 5`, so the app checks types itself.
