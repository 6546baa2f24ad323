# The final testers of 0.7

These model testers came after [the first](testers-of-0.7.md), [the later](later-testers-of-0.7.md) and [the last](last-testers-of-0.7.md), under the same rules. They ran the real programs on one busy machine, so their timings prove little.

| Tester of | Code | Finds |
|---|---|---|
| A record against the promises | a308da35 | 4, of which one was probably a regression |
| The package and the app | a308da35 | 10, of which two were regressions from 0.6.0 |
| The operator's tools | a308da35 | None, in only five minutes |
| The fixes in the package and the app | 5e64dd10 | 6, of which one was a regression |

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

## The tests that were changed

Model testers that had not written the changes judged these, by reading.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a subdocument with a private board stays out of the group after its client has closed` | Yes. It expected a false `saved`. | Yes. It keeps its check for a leak. |
| The package's and the app's other tests up to 5e64dd10 | No. Four lost their mark. | Yes. But the test of an unloaded private subdocument missed two of the finds above. |

## Leads

None of these is a confirmed bug.

- After a relay had resumed a machine's snapshot, `finish_upkeep()` did not end within 10 s on six or seven devices, in two runs of three. In one of them adds then ended up to 20 s apart.
- By reading, an offline restore that crosses another member's restore and second removal had the cause of the offline removal's bug. Nobody has tried it on the fix.
- Two subdocuments whose guids were different halves of surrogate pairs shared one board.
- In the model, a history of two at once doubled words, and a few of one at a time had an inexact Undo or words out of order.
- By reading, the check for borrowed content ignores deletions.
- A test of a restore beside two relays once stayed `online` for 60 s on an overloaded machine. A developer saw that, and did not trace it.
