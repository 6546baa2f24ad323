# The testers of 0.9

As the work on 0.9 began, three model testers each had about 40 minutes and three cores with release 0.8.0 (e94c237c). One took the core, one the clients and one the operators' tools.
They showed 22 bugs on the real programs, each with a control that passes. Five are open.

## Finds

| Part | What they showed | State |
|---|---|---|
| Core | [A power cut made a device forget a removal](bugs/power-cut-forgets-a-removal.md). | Fixed |
| | [A removal waited behind an add on a detached board](bugs/removal-is-late-on-a-detached-board.md). | Fixed |
| | [A fast clock put off a renewal](bugs/fast-clock-puts-off-a-renewal.md), and [a group's automatic versions](bugs/fast-founder-gets-no-versions.md). | Both fixed |
| | [A named version was dropped in silence under a spent quota](bugs/refused-version-is-dropped-in-silence.md). | Fixed |
| | [A trim ends the fetching of what a power cut took](bugs/trim-ends-the-refetch.md). | **Open** |
| Clients | [With full storage, a removal stopped all edits](bugs/full-store-and-a-removal-stop-edits.md). | Fixed |
| | [With full storage, a call was made twice, and a restore that had worked was rejected](bugs/full-storage-doubles-calls.md). | Both fixed |
| | [With full storage, a provider that had reconnected was never saved](bugs/full-storage-reconnect.md). | Fixed |
| | [A leave overtook a subdocument's first edit](bugs/calls-overtake-each-other.md). | Fixed |
| | [A subdocument's refused work could be neither had nor discarded](bugs/subdocuments-refused-work.md). | Fixed |
| | [A user's own cursor showed as another's in a subdocument](bugs/subdocuments-refused-work.md). | The manual names another awareness, and the outer one is still a known issue. |
| | [A sign-out after a takeover ignored a blocked tab](bugs/sign-out-ignores-a-blocked-tab.md). | Fixed |
| | [Commands edited a detached board's old copy in vain](bugs/set-on-an-old-copy.md). | Fixed |
| | [Two commands in a pipe waited for each other](bugs/pipes-on-one-home.md). | Fixed |
| Operators | [A rebuilt relay unblocked everyone](bugs/lost-machine-unblocks-users.md). | Fixed |
| | [Two commands signed one version of a map](bugs/two-commands-sign-one-map-version.md). | Fixed |
| | [A purged board, and a deleted account's device name, stay in relays' files](bugs/erased-data-stays-in-relays-files.md). | **Both open** |
| | [A full node erases no deleted data](bugs/full-node-erases-nothing.md). | **Open** |
| | [A trashed board cannot be purged beside three full relays](bugs/purge-waits-beside-full-relays.md). | **Open** |

## What held

**The core.** Seven recorded loads had 36,152 edits, 27,208 reads, 1,836 changes, 1,315 simulated power cuts of devices and 117 clock jumps, beside quotas, expiring tokens, replaced token keys and relays' faults. No current member lost a saved edit, and no group forked.
Six of the seven failed the checker all the same. The reasons were known bugs, the find about a trim, the first three leads below, an expected wait for a quota, and the checker's own mistakes.
No store was damaged by 1,331 power cuts of a real ext4 file system. Clocks from 1970 to 200 years ahead were tried, as were tokens' expiry, binding and monthly count.

**The clients.** Eleven random runs in Chromium had 12,000 edits, 190 tabs and 226 attachments, with takeovers, subdocuments, encrypted stores and full storage. The tester also moved 120 random documents in and out, made 138 random runs of the Rust SDK and read 78 ranges.
It did not try Firefox, a full disk in Node.js, or any editor but ProseMirror.

**The operators' tools.** About 23,000 commands of devices ran beside `apply`, gateway-only nodes, wipes, rollbacks, 11 key rotations, 5 replacements of an operator and `relieve`. An upgrade from 0.3 through 0.7 to 0.8 held, and so did restores of all five relays, S3, full disks and the undeletion of 80 groups.
It did not try `status --wait` beside a stuck flush, `vouch`, alerts or limited tokens.

## Leads

These were seen on 0.8.0, most of them once, and nobody has checked them on 0.9.

- A change's id that a power cut has lost is used again, so asking for its outcome gives another change's.
- If the quota refuses a link code, `sync()` succeeds and the new device goes on waiting.
- Three edits were called saved, and then refused after a power cut and a removal. The tester did not look at `may_be_saved`.
- `device revoke` timed out while a group's creation, which the quota had refused, was waiting.
- With an expired token, 22 of 40 commands exit with 1, where the manual says 3.
- A newcomer that had started from a snapshot lost power 2 s later and was removed. It kept none of the 109 edits that it had shown.
- With full storage, `space.flush()` rejects although all is saved.
- `board set BOARD key -h` prints the help and exits with 0.
- Adding a `ReadableStream` fails with `interrupted` at a takeover.
- The event `refreshed` gave a subdocument another id than `keepCurrent` had got.
- With `keep_epochs_s = 1`, a restore from staggered backups left four relays behind for over five minutes.
- With the monthly allowance spent, `recovery-key replace` is refused, so a thief might hold it off.
- With five full relays, `recover` exits with 3 although the device reads. With four or five, so does a purge that seems to have committed.
- On a disk below its reserve, deleting one of four interleaved groups gave back only 19 of its 40 MiB.

The tester of the clients also saw `board watch` go stale on a detached board's old id, which is fixed.
The [first](testers-of-0.7.md#next-steps), [later](later-testers-of-0.7.md#leads), [last](last-testers-of-0.7.md#leads) and [final](final-testers-of-0.7.md#leads) testers of 0.7 left further leads.
