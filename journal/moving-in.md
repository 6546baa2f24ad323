# Moving in: Node.js, tokens and imports

A team that came from Hocuspocus was stopped by three things: no bots, tokens that could not expire, and no way to bring documents.
Times here are from a shared 32-core machine at a load of 35 to 55, so only pairs that ran together, and CPU times, compare well.

## The store in Node.js

The tab, the host and the provider are the browser's own. Only the locks, the worker's entry point and the store differ. Only the last option was built.

| Option | Against |
|---|---|
| `node:sqlite` | Not in Node.js 20. |
| `better-sqlite3` | Its current release needs Node.js 22, and it downloads or compiles at install. |
| Our own log and lock | Node.js has no file lock, and a lock file outlives a kill. Compaction would be ours too. |
| **LevelDB, through `classic-level`** | 6 MB of prebuilt programs, so it is an optional dependency. Two traps, below. |

- LevelDB's lock is `fcntl`, which a process loses when it closes any descriptor of that file, as a second thread's failed `open` does.
  So threads first compete for an empty database. A test has a thread try, and then another process.
- It skips a damaged part of its log and applies the rest, which would mix old keys with new. Each commit replaces a numbered mark, so a hole leaves two marks, and the store is refused.

Running the browser's tests in Node.js found that `ws` throws where a browser only closes, which restarted the device at each failed dial.
Writing the example showed that `close()` right after making a provider lost its edits, since they go to the worker only once it has answered. It now flushes twice.

Package `imports` keep Node's modules out of browser bundles. Next.js 16.5 built and ran a page, a token route and a bot in a route, with Turbopack and with webpack.
That was tried by hand and has no test, since the install and two builds take over a minute.

## Tokens

The core says when to ask and keeps the best token, so the SDK and the package only call the app. Asking only after a refusal would have been less code,
but a relay checks the token only at a new session, so the first failover after an expiry would wait for a refusal, the app's server and a second handshake.
The device asks at two thirds of the lifetime. Every tab answers, and the device checks the signature and takes the latest expiry, so no tab needs to know of another.

One wait first served both to back off and to renew. After the app's server had failed a few times, a good 3 s token was renewed too late. They are now separate.

## Imports

Yjs ignores bytes after an update, and version 2 encoding begins with a zero, which version 1 reads as "no edits". So such a file could import as an empty
document, with exit code 0. An import now refuses trailing bytes. It sends only what the board lacks, which makes resuming a matter of repeating.

The example's kill test found that a change asked for before a kill commits after the restart, so "add the checker" was refused as a repeat.
The example now waits for old changes first. Running the manual's commands found an older fault: a user who was removed and added again while away was told "not a member" once.

## What it costs

`web/scripts/bench moving`, with release relays on loopback. Medians of five, in ms, before and after the changes below. The two runs were not paired, and the command line, whose speed should not have changed, shows how busy each was.

| | 2 KB | 2.3 MB | 23 MB | 23 MB, after |
|---|---|---|---|---|
| Import until saved: command line | 51 | 311 | 2,587 | 2,954 |
| Node.js | 62 | 679 | 5,668 | 3,657 |
| Chromium | 39 | 746 | 5,049 | 3,201 |
| A newcomer reads it: command line | 42 | 194 | 1,672 | 2,212 |
| Node.js | 68 | 616 | 4,779 | 3,071 |
| Chromium | 49 | 592 | 3,980 | 2,664 |

A token takes 3 ms from JavaScript and 25 ms from the command line. Opening a device takes 330 to 560 ms in Node.js and 330 to 410 in Chromium.
The example moved and checked 100 small documents in 4.2 s and 1,000 in 36 s, most of it the curve arithmetic of three commits each.

The worst gap was the package on large documents, at 2 to 3 times the command line. The profile's top entry was `slice::split_off`: `opt-level = "z"` inlines almost nothing.
AES had been given level 3, but it is generic, and so was compiled at its caller's level. These are the example's CPU seconds for 23 MB, with the variants running side by side, three times:

| Variant | User CPU | Core, Brotli |
|---|---|---|
| Before | 17.0 to 17.8 | 707 KB |
| `opt-level = "s"` throughout. Dropped for its size. | 13.1 to 13.8 | 771 KB |
| AES-GCM in a crate of its own, at level 3 | 14.8 to 15.4 | 713 KB |
| **That, and the update reader's `take` inlined** | 12.7 to 14.1 | 713 KB |

Yjs also makes a `DataView` for each fraction. Reusing one took applying the document from 1,313 to 1,054 ms, and encoding it from 490 to 327.
That did not show in the example's total, which mostly uses Yjs's own codec. What is left is Yjs itself, and AES, SHA-256 and CRC without the processor's instructions.

The core was 527 KB in 0.3.0. No one function explains its growth, and the whole download, about 755 KB with Brotli, now misses the target of 600.
