# Cut from web.md

These reasons and details left [the page](../../docs/web.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Quick start

If it holds 64 KiB or more and the device has never read the board, it stays `saving` for up to 30 s while the device finds out what is lacking. An edit in that time has all of it sent.

## Serving the package

Files on another origin need `blob:`. On one origin the package starts without it, but then needs the server or the browser's cache for each new worker, and so keeps one in reserve. It tries `blob:` once at each start, which such a policy reports.

## Tokens

The client also emits `delayed` when the app needs a newer release, either to be served at all or to read the whole of a board. Its edits are kept, and that board is not synced until it is upgraded.

## The provider

- `reset` — The document holds edits that turned out not to count, such as a viewer's or a removed member's, or two documents have shared a `clientID`, which Yjs forbids. Or the app has filled it from elsewhere, and Yjs has put undone text in another order than the board's. Yjs cannot take an edit out, so start again with an empty `Y.Doc` and a new provider. Loading the same misplaced text again gives `error`.

If edits that were saved are missing, a faulty writer may have made a wrong snapshot. Devices that have read those edits object by themselves. For a day any member can also call `board.recover()`, which [undoes it](../../docs/snapshots.md#undoing-a-snapshot). Providers that had taken it in get `reset`.

It also sends half of a surrogate pair as U+FFFD. If an edit puts such a half into a text, a value or a key, the provider makes the same change in the document and emits `error`. If the second half then follows in a text, the provider brings the pair back. A root with such a name is found by both spellings.
Before each step of a `Y.UndoManager`, the provider prepares the items of nested types, which Yjs alone can bring back out of order or not at all.

The provider also stops Yjs from tidying formats after any update is applied, since that can make two tabs' texts differ.

If two users are heard with one client id, the second is shown under a spare id.

**`synced`.** `synced`, `sync`. The document has every edit that was saved when the device connected, as far as relays are in reach. It is false again while the device has known for 2.5 s that it lacks later ones, as on a slow line.

Edits made after `disconnect()` stay in the document, as `saving`, until `connect()`. So does an update from elsewhere that builds on something that the document lacks.

A former member's copy is never rebuilt, so it shows even discarded edits until `board.clear()`. That call rejects with `refused-work` until the refused work on all the boards of the group is discarded.

A copy of a document counts as that too if the app has altered one of its objects in place, without setting it again.

An edit that takes one `clientID` past 2^31 insertions, in one transaction or before the document had a provider.

Yjs itself encodes a `Date`, or an object of any other class, as a plain object with its own keys.

## Attachments

A file that shrinks meanwhile is refused.

If no provider has the board open, the device syncs the board first to learn that.

A stream cannot be read twice, so adding one rejects if the tab that runs the device closes meanwhile.

## Starting and ending a device

The last two *shred* the store for that: they rewrite all of it, while editing goes on. In a browser that takes about a minute for each gigabyte, and the next visit goes on where one has ended.
In Chromium the same holds a few seconds later, since it deletes files in the background.

A client that has ended keeps no timer, worker or lock, and none of its providers or documents.
A call with an argument of the wrong kind, such as `NaN` for a time or a string for an options object, rejects with a `TypeError` and does nothing.
These codes concern starting and ending:

| Code | Meaning |
|---|---|
| `has-device` | `open()` was given a link code, a recovery key or another user's vault, and there is a device already. Sign it out first. |
| `in-use` | Another process or thread has the folder open. |
| `wrong-key` | The store is [encrypted](../../docs/web.md#encrypting-the-store), and `storageKey` is missing or wrong, or the secret does not open the vault. Nothing has changed. |
| `unsaved` | Signing out would lose edits or attachments, refused ones included, or a waiting change. Pass `{ discardUnsaved: true }` to go ahead. From `close()`, it means that edits were lost. |
| `signed-out`, `storage-cleared`, `closed` | The client has ended and rejects every call. If the device is gone, it also emits `stopped`. |

In Node.js no file holds what `signOut()`, `board.clear()` or `confirmRecoveryKeyKept()` has erased, once the call has resolved.

If there is no room for a second copy, or a frozen tab has the store open, they erase, reject, and leave the files to a later start. Signing out beside a frozen tab leaves the files to the browser.

## Encrypting the store

An `open()` that is refused, as with `has-device`, gives it no key.

If the browser has no room for the rewrite, or the store cannot be shredded, the device opens, the client emits `error`, and a later start finishes the job.

## Tabs, storage and trust

That needs nothing from the app's server, since each tab loads a worker before it opens, and keeps that worker's files for the next.

- The worker reads a board or an attachment from the store when it is needed. It keeps in memory each group's keys and roster, the unsent edits, and a few small rows for each board.

Calls that were in flight go on there, and take effect once. One whose change ended so long ago that the device has dropped its outcome rejects, and says so.

If a download does not fit in the browser's storage, `attachment(id)` rejects, and the device drops its downloads and starts again.

The device goes on sending, new edits stay `saving` until they are saved, and changes wait for room.

## Working on the package

`web/scripts/bench size edit board join` measures it. These figures are of commit db87ed3, in Chromium 156 with five development-build relays on loopback, on a
32-core AMD EPYC virtual machine that ran nothing else. It ran three times, which gives 15 samples of each wait, shown as the median and range.

| What | Target | Result |
|---|---|---|
| An edit, inside the call | 1 ms | Median 0.2 to 0.3 ms, p99 1.2 to 1.4 |
| An edit, all main-thread CPU | 1 ms | 0.69 to 0.88 ms, of which the loop takes 0.36 without a provider |
| A new member syncs 10,000 shapes (3.9 MB, an edit each), without drawing them | 1 s | 0.76 s (0.67 to 0.98) |
| Start the device and open them from disk | 1 s | 0.33 s (0.28 to 0.39) |
| Start the device and join 2,000 members, having been added | 1 s | 0.39 s (0.36 to 0.50) |
| Join 2,000 members by invite link | 1 s | 0.62 s, and [1.8 to 1.9](../joining-alone.md#joins-in-a-row) for a third of the joins at that commit |
| Download: core, worker and page, with Yjs | 600 KB | **Missed:** [730 KB](../the-size-of-the-package.md) with Brotli, in this release |

`web/scripts/bench file rosters` streams a file of 1,000 MB, and reads and changes a group of 2,000 just after a start. These are single runs under a load of 65 to 350, so the times are upper bounds.

| What | Target | Node.js 20 | Chromium 156 |
|---|---|---|---|
| Memory that the upload adds, and the download | 150 MB | 222 and 122 MB | 191 and 224 MB |
| A first `members()` | 50 ms | 169 ms (59 to 216) | 48 ms (34 to 60) |
| A removal | 0.5 s | 5.0 s (3.1 to 8.6) | 1.1 s (1.0 to 1.3) |

`web/scripts/bench store` times `open()` on a large store, whose sizes `STORE_MB` and `BOARD_KB` set. The target is 1 s and 150 MB. The boards are copies of one, and the device is in one group.
These are five runs each, on the same machine under a load of 55 to 130. The memory is the most that starting and opening one board added.

| Store | Node.js 20 | Chromium 156 |
|---|---|---|
| 300 MB, in 100 boards | 0.45 s (0.36 to 0.59), 89 MB | 0.21 s (0.17 to 0.25), 100 MB |
| 3 GB, in 1,000 boards | 0.36 s (0.34 to 0.54), 101 MB | 0.59 s (0.41 to 0.66), 113 MB |
| 4.5 GB, in 1,500 boards | 0.45 s (0.43 to 0.61), 102 MB | 0.28 s (0.26 to 0.38), 117 MB |
| 300 MB, in 10,000 boards | 0.94 s (0.54 to 1.17), 95 MB | 0.81 s (0.72 to 1.02), 112 MB |

`web/scripts/bench size edit board join file rosters store rival proportion` measures the package. The core is 6.2 MB uncompressed.

On a new device, reading 2,000 small boards takes 9.7 s, and a return visit takes 0.44 s until their list. [Hocuspocus](../work-in-proportion.md#beside-hocuspocus), which encrypts nothing, takes 1.2 and 0.08.

The other figures are of earlier releases, in Chromium 156 with five relays on loopback, on a 32-core AMD EPYC virtual machine. The first five are of commit db87ed3 on a quiet machine, and the rest were taken on a busy one.

| What | Target | Result |
|---|---|---|
| An edit, inside the call | 1 ms | Median 0.3 ms, p99 1.4 |
| A new member syncs 10,000 shapes (3.9 MB) | 1 s | 0.76 s |
| Start the device and open them from disk | 1 s | 0.33 s |
| Start the device and join 2,000 members, having been added | 1 s | 0.39 s |
| Join them by invite link | 1 s | 0.62 s, and 1.9 for a third of the joins |
| A removal from 2,000 members, just after a start | 0.5 s | 1.1 s, and 5.0 in Node.js |
| Memory to upload or download 1,000 MB | 150 MB | Up to 224 MB |
| `open()` on a store of up to 4.5 GB or 10,000 boards | 1 s, 150 MB | Up to 0.81 s and 117 MB |

## Client ids

Yjs gives a subdocument its parent's id, so a provider gives its document's subdocuments ids of their own, and also its document if that is one.
It also replaces a `clientID` below 2^22, whose values could lose to a restore, and one that has inserted 2^30 letters and values.

## Node.js

Mark the package as external, or pass `workerUrl: import.meta.resolve('tessellate-sync/worker')` to `open()`, `salvage()` and `erase()`.

In Node.js a document shows another member's edit only once the store has it, so a kill loses none of those. Own edits are safe from the state `local` on.

## Members, invites and attachments

That includes files that any tab is still adding. It rejects with `unsaved` while a document in any tab holds edits that cannot be sent, as after `disconnect()`.
