# The final testers of 0.7

These model testers came after [the first](testers-of-0.7.md), [the later](later-testers-of-0.7.md) and [the last](last-testers-of-0.7.md), under the same rules. They ran the real programs on one busy machine, so their timings prove little.

| Tester of | Code | Finds |
|---|---|---|
| A record against the promises | a308da35 | 4, of which one was probably a regression |
| The package and the app | a308da35 | 10, of which two were regressions from 0.6.0 |
| The operator's tools | a308da35 | None, in only five minutes |
| The fixes in the package and the app | 5e64dd10 | 6, of which one was a regression |
| The fixes in devices and relays, for ten minutes | 90c8601e | 1, a regression |
| The fixes in versions | 90c8601e | 2, of which one was a regression |
| The fixes in the operator's tools, for five minutes | 90c8601e | None |
| The later fixes in the package and the app | After 0676a0be | 5, of which four were regressions |
| The last fixes in devices and relays, with a recorded load | 8be52d51 | 2, of which one was a regression |

## A record against the promises

No saved edit was lost, and no group forked. All four finds were in versions, and three of them are in 0.6.0 too.

| Find | Outcome |
|---|---|
| [An offline removal undid a restore](bugs/offline-removal-undoes-a-restore.md), and the file was lost. | Fixed for a removal from an open board |
| [A late version took a restored file from others' versions.](bugs/newcomers-version-empties-a-late-one.md#three-more-ways) | Fixed |
| [A forgotten absence took one from a newcomer's version.](bugs/newcomers-version-empties-a-late-one.md#three-more-ways) | Fixed |
| [A deleted version survived its opening.](bugs/deleted-version-survives-an-opening.md) | Fixed |

| Record | Size | Faults and cases |
|---|---|---|
| Load through the SDK | 9 runs, 258 devices, 40,692 edits, 23,353 reads, 2,496 changes | 295 faults and 54 moves. They included cuts, wipes, rollbacks, damage, full and slow disks, clock jumps, power cuts and a relay that resumed a machine's snapshot. |
| The command line against an exact model | 36 whole teams, 4,770 commands | Kills, pauses, wipes and rollbacks, with `safeguards` on, off, and turned on midway |
| Files and versions | 98 teams, 9,822 commands | 255 offline adds and removals, some with wrong clocks, and 275 tries for removed files |
| Killed commands | 6,055 commands | 202 kills |

Four of the nine runs through the SDK failed. One had an empty store after a restore, which the tester put down to its harness's unsynced backup. Three had the relay that resumed a snapshot: two gave a newcomer deleted text, which is a known issue, and two gave a [lead](#leads).
Eight further teams stopped on a leak of deleted text before `safeguards` was on. That fits the known bug, but was not checked for each. A removed device read a later edit during a fault in two runs, which is known too.

The package, browsers, mixed releases, timing, other lies, wrong snapshots, buckets, slow lines and tokens were not tried.

## The package and the app

| Finds | Outcome |
|---|---|
| [Destroying a private subdocument's provider leaked it](bugs/private-subdocument-leaks-after-close.md), and a closed one hid its edits. | Both fixed |
| [A version that release 0.6 had begun](bugs/old-unsent-version.md) was called saved, and was dropped at a demotion. | Fixed, but for a demotion of over a day |
| [Borrowed content](bugs/import-exits-0-for-unsaved-content.md) was called saved, and gave a mere reader refused work. | Both fixed |
| [Undo and Redo beside a restore](bugs/undo-and-redo-beside-a-restore.md) lost words or did nothing, in four ways. | All fixed |

These held:

- Of 50 random upgrades of stores of 0.6.0 in Node.js, Chromium and Firefox, six showed the unsent version, and two failed through the harness. Twelve upgrades of the app passed, and so did 32 scenes of waiting work, refused work, uploads and mixed tabs.
- Four devices made 4,977 edits through 21 rounds of killed and paused relays. All reached every device and a newcomer, and 53 syncs lacked no saved edit.
- Newcomers had every file in 30 histories of images with Undo and restores.
- Documents agreed in 25 histories of Tiptap 3, and in six of eight of Quill 2. In the other two a viewer was told `refused`, which the tester took for the known issue.

The app and editors in Firefox, Lexical, Slate, BlockNote, full storage, and the command line's and Rust's stores of 0.6.0 were not tried.

## The operator's tools

A fault outside the project cut this tester off for most of its time, so it was a smoke test. It found nothing.

- Two rolling upgrades from 0.6.0 had 884 commands of both releases, 42 newcomers and 74 commands of operators. They included going back, two rotations, five wipes and six moves with a killed node.
- Stores of formats 4 and 5 with unsent work passed 120 checks, with kills around their first opening and restores of one relay at a time.
- Five scenes of replacing an operator passed 46 checks.

Formats 1 to 3, buckets, a restore of all five relays, devices' backups, faults during a rotation, disk faults and partitions were not tried.

## The fixes in the package and the app

The earlier tester's eight scripts for subdocuments, borrowed content and Undo passed, with their controls. So did 15 more scenes of borrowed content, one of which never connected.

| Finds | Outcome |
|---|---|
| [Four faults of private subdocuments](bugs/private-subdocument-leaks-after-close.md): a false `refused`, a leak after unloading, edits that unloading dropped in silence, and edits saved on another board | Fixed. Unloading still drops such edits, but with an `error`. |
| [Undo of a restore left its words.](bugs/undo-and-redo-beside-a-restore.md#still-open) | Open, after a fix that lost a letter |
| [Two roots that differ only in half an emoji](bugs/half-an-emoji-differs-for-its-author.md) differ for their author. | Open |

| Random histories of a model | Runs | Failed before the fixes | After them |
|---|---|---|---|
| The canvas loses no words. | 200 | 5 | 0 |
| Each Undo on the canvas is exact. | 200 | 97 | 19 |
| Notes lose no words. | 200 | 1 | 0 |
| Each Undo in notes is exact. | 200 | 54 | 2 |
| Two work on the canvas at once. | 200 | 1 | 1 |
| Two work in notes at once. | 150 | 0 | 0 |
| Words keep their order after crossing deletions. | 2,500 | 68 | 8 |

No seed failed only after the fixes. Load with kills, Firefox, a change of the tab that runs the device, and pages of 0.6.0 were not tried. The fixes for this tester's own finds were run only by their author.

## The fixes in devices and relays

The one find was that [early renewals fill a small quota](bugs/early-renewals-fill-a-small-quota.md), which is open. These held:

- Three runs of the load through the SDK had 8,431 edits, 643 changes, 75 faults and 46 moves. The exact model played 22 teams, with 2,014 commands and 30 faults.
- An admin's deletions beside an open link leaked before the fix, and not after it. A lone editor's leak on both, as is known.
- Nine pastes that were undone under a quota of 100 kB were saved in 0.2 s in place of 8.4 s, in one run each.

Six mixes of wrong clocks passed with and without their fix, so they show nothing about it. The fixes that came from the sweep of seeds ran only under load. Backups' outcomes, hand-ins on slow links and 14bafe63 were not tried.

## The fixes in versions

Both finds are in [the offline removal's entry](bugs/offline-removal-undoes-a-restore.md). Its fix left the file unreadable until the next snapshot, and a removal meanwhile left it to newcomers. That is fixed, but no tester has run the repair. A remover on 0.6.0 still loses the file.

The earlier testers' scripts for the fixed bugs passed in all 24 runs, though their timed pauses were not calibrated again. So did six runs beside members on 0.6.0. A version whose refusal 0.6.0 itself has met before the upgrade is still lost.
Audits, closed boards, a deletion in a full group, two copies, strings like ids and load with faults were not tried.

## The fixes in the operator's tools

This was a smoke test too, with most scenes played once, and it found nothing.

- One, two and all five relays were restored, and killed twice as they started. All 198 checks passed. The five relays' backups were current.
- An upgrade from 0.6.0 had 437 commands, three moves with a kill, two rotations and five wipes.
- A map was refused after three endorsements, and `status --wait` failed once all five buckets were emptied after a joint reboot. The tester did not check that it failed for the lost object.

Formats 1 to 3, S3, stale backups of all five relays, replacing an operator, disk faults and partitions were not tried.

## The later fixes in the package and the app

Each find failed in every run. The changes that caused the first, second and fourth were undone, the third is fixed, and the fifth is a known issue.

| Find | Runs | Came with |
|---|---|---|
| Going to the list of boards on a stalled line erased a shape that another user had restored and seen saved. | 2 | d5266c13 |
| A device that was behind refused the user's current recovery key. | 7 | 98b7f85a |
| A document from another board that became a subdocument was called saved, although members saw it empty. | 6 | 62b4aed4 |
| Taking over a subdocument whose provider was destroyed gave a false `refused` or `saving`. | 6 | 0676a0be |
| A private subdocument that was unloaded before the outer document had a provider leaked what was typed next. | 3 | It is older. |

Three of the earlier tester's four scripts for subdocuments passed. The fourth still fails, since `whenSaved()` and `close()` resolve after unloading has dropped edits with an `error`. The models failed as often as before.
With the provider's preparation, Yjs's undo failed in 6 of 6,000 histories of nested XML in place of 743. Undo across another program's restore, Firefox, load with kills and release 0.6.0 were not tried.

## The last fixes in devices and relays

Both finds are left over from the fix for offline removals: [equal gaps](bugs/equal-gaps-undo-a-restore.md), which is fixed, and [a swallowed removal](bugs/mended-restore-swallows-a-removal.md), which is open.
Four runs through the SDK kept every promise, with 14,793 edits, 859 changes, 133 faults and 66 moves. So did 2,698 commands under 26 faults, 16 slow readers, and 81 adds during trims and wipes. The package, browsers and lying relays were not tried.
No tester has tried the fix for equal gaps, or the package after three of its fixes were undone and [inserted documents](bugs/private-subdocument-leaks-after-close.md) were mended.

## The tests that were changed

Model testers that had not written the changes judged these, by reading.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a subdocument with a private board stays out of the group after its client has closed` | Yes. It expected a false `saved`. | Yes. It keeps its check for a leak. |
| The package's and the app's other tests up to 5e64dd10 | No. Four lost their mark. | Yes. But the test of an unloaded private subdocument missed two of the finds above. |
| `with_two_good_relays_and_an_empty_one`, `so_does_one_under_a_small_quota`, `a_link_that_was_signed_beside_an_earlier_removal_gives_way_only_to_another_admins` | They had been loosened or split. | Yes. They are as before, or stricter. |
| `a new recovery key that has not taken effect`, at 0abb51a1 | No. The refusal had moved to the first step. | It is stricter there, but no longer reaches the refusal at the second step, which no other test of the package does. |
| Two tests of rotations, whose `add-node` now passes `--unchecked` | No. The command now refuses what they do on purpose. | Yes. They keep their assertions. |
| The planted bug `lag-ends-before-a-verdict`, at 90c8601e | No. The code changed under it. | Its script still catches it. |
| `so_it_does_among_thousands_of_strings_that_look_like_ids`, and the helpers in `late_removals.rs` and `drafts.rs` | No. Three tests lost their mark. | The first is stricter, and the others have the same steps. |
| Three scripts in `uneven.rs` and `undoing.rs`, whose signers now waive their audit | No. | Yes, for a single objector. No test plays those scenes with signers that audit. |

## Leads

None of these is a confirmed bug.

- After a relay had resumed a machine's snapshot, `finish_upkeep()` did not end within 10 s on six or seven devices, in two runs of three. In one of them adds then ended up to 20 s apart.
- With two good relays and an empty one, every `board set` took half its timeout and 1.2 s more. With a timeout of 6 s, 8 of 27 exited with 3, where 13 did before the fixes.
- By reading, an offline restore that crosses another member's restore and second removal had the cause of the offline removal's bug. Nobody has tried it on the fix.
- Two subdocuments whose guids were different halves of surrogate pairs shared one board.
- In the model, a history of two at once doubled words, and a few of one at a time had an inexact Undo or words out of order.
- In the model, seeds 200 and 4483 of nested XML leave extra content only with the provider's preparation of an Undo. In another history, Undo of a restore lost a shape's link.
- By reading, the check for borrowed content ignores deletions.
- A test of a restore beside two relays once stayed `online` for 60 s on an overloaded machine. A developer saw that, and did not trace it.
