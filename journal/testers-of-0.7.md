# The testers of 0.7

Seven model testers, who wrote none of the fixes, tried to make the real programs lose data or answer wrongly. Three had release 0.6.0 (230106d0), and four had builds with some of the fixes for 0.7.0.
A find had to repeat on unchanged programs, and to pass with its trigger left out. Causes came from reading the code and from those controls.
[Eight later testers](later-testers-of-0.7.md) have a page of their own.

| Tester of | Code | Finds |
|---|---|---|
| The core and the SDK | 0.6.0 | 11 |
| The npm package and the app | 0.6.0 | 12 |
| The operator's tools | 0.6.0 | 11 |
| The fixes in relays | Between the releases | 4 |
| The fixes in devices | Between the releases | 3 |
| The fixes in the package and the app | Between the releases | 5 |
| The fixes of sharing and syncing | b034537d | 3 |

Three fixes made worse bugs than they mended, and were undone: [gathering votes](gathering-votes.md), [shared ids for equal restores](restoring-inside-editors.md), and [repeating an offline `board set`](bugs/offline-set-loses-to-an-older-value.md).

**No tester had the final code.** Their reports cover neither lying relays nor [owners' recovery from overload](owners-recover-by-themselves.md), and no record was checked against every promise.

## The core and the SDK, on 0.6.0

The worst finds were [a refused key replacement that killed the old key](bugs/refused-key-replacement-kills-the-old-key.md) and [a leak of deleted text](bugs/connected-colleague-leaks-a-further-boards-deleted-text.md). No relay lost a saved edit, and no group forked.

| What was played | What held |
|---|---|
| Command-line devices under cuts, wipes, rollbacks, reboots, a full quota, tiny limits, failing writes and jumps of up to 100 days | 4 runs had 13,549 commands, 140 faults and 1,067 killed clients. The tester's own checker passed 486,954 pairs of a write and a later read. |
| A load through the SDK, with moves, copied devices, nested partitions, killed workers and a quota of 900 kB | 2 runs had 1,882 syncs in 360 s, and broke no rule. |
| Lasting faults of one or two relays | 40 of 43 rounds passed, of 2,522 commands in all. The other three met [a half-cut node](bugs/half-cut-node-stops-all-adds.md). |
| Damaged stores with unsent work | None of 76 damaged rows caused a silent loss. |
| All five relays wiped in turn | A held leave, links, codes, a removed writer's edits, quotas and newcomers' limits survived. |

Revocations past the allowance, the weekly rotation and a first join after 400 days also worked. Liars, power cuts, tokens, mixed releases and buckets were not played.

## The package and the app, on 0.6.0

The worst finds were [a device that a crash of Firefox locked](bugs/firefox-crash-locks-the-device-for-good.md) and [an edit that was called saved and never sent](bugs/edit-before-a-merge-is-never-sent.md).

| What was played | What held |
|---|---|
| Six clients in Node.js, with subdocuments, undo, takeovers and cuts | 14 random runs of 250 steps passed. |
| Demotions, removals, resets and takeovers | 48 random runs lost no saved or refused work. |
| Undo in nested text, and then a restore | 426 histories agreed. |
| Kills of an encrypted store in Node.js | After 86, its files had none of eight markers in the clear. |
| Kills of Chromium during shredding, uploads and taking a key | After 22, all 737 edits and 38 attachments arrived. |
| Firefox, with full storage and 82 tabs closed during a `clear()` | No marker stayed in its files after clearing, encrypting or signing out. |
| Edge ranges and sizes of attachments | 126 reads were right. |
| The app in Chromium | 29 scenes with two people showed no bug, as the tester read their output. |

Other editors' bindings, frozen tabs, and the app in Firefox or over HTTPS were not tried.

## The operator's tools, on 0.6.0

The worst finds were [a device that restored relays stranded](bugs/restored-relays-strand-a-device-that-joined.md) and [a dropped token key that stayed valid](bugs/token-key-dropped-from-old-files-stays-valid.md). No saved data was lost within the tolerated faults. These held:

- Two runs had 90 random actions by operators beside 966 rounds of clients' commands. Old, recovered and invited devices then read 30 teams' edits, attachments and versions.
- Four upgrades from 0.5.0 had rotated keys, trims, half-done moves, killed nodes and unsent work among them.
- In eight runs, a removed writer's edits at only two relays outlasted a rotation, a replacement, a write-off, or an upgrade and a wipe.
- Revocations, used codes, deletions and held leaves stood after all five relays were wiped in turn, or replaced in turn. Later changes also survived a restore of all five.
- Five moves lost their giver or heir, five ran at once under 25 rounds of kills, and four met a rotation. Two dead operators were replaced, and `vouch` worked in three runs.
- Lasting names, ten forms of PROXY header, three renewals of certificates, limited tokens and blocklists worked.
- Two clients in Node.js made 1,426 edits through five rotations, two changes of token keys and five replacements.

The systemd unit, the container, real balancers, browsers, buckets, features, releases before 0.5.0 and the package's stores of 0.5.0 were not tried.

## The fixes in relays

Two finds were forks that gathering votes had brought, such as [this one](bugs/gathered-votes-fork-a-group.md). These held:

- Two runs upgraded, went back, upgraded again and turned on `safeguards`, with devices of both releases. They had 44 restarts with kills, wipes and emptied buckets, 14 moves, 120 edits and 60 attachments.
- `audit/mixed.py --short` from 0.6.0 kept every promise.
- A new and a mixed federation met 81 faults of disks, processes and buckets, two or three at once. Nothing was lost or stale in 661 saved edits, 645 synced reads, 66 rotations and 92 attachments.

Overload, half-cut nodes, a hung disk's memory and the new checks of rotations were not played.

## The fixes in devices

All three finds came from repeating an offline `board set`. These held:

- Seven random runs had 2,206 steps of attachments, versions, restores, deletions and rotations, with devices of both releases and upgrades midway. Every restored file was read back.
- Stores of 0.6.0 opened with unsent edits, attachments, removals, titles, a group, a revocation, a link code and a key replacement, and over the quota, once each.
- A group took up version 5 of the rules, and an old backup worked afterwards. So did a pardon after a key replacement, on relays of both releases.
- Work with two relays, concurrent and refused restores, refused versions, and offline adds, links and deletions were right.

Automatic versions, limits of seats in a recovery, the SDK's and the package's interfaces, and stores of 0.5.0 were not tried.

## The fixes in the package and the app

Two finds came from shared ids for restores. Two were restored shapes that vanished in the app, and are fixed. [The fifth](bugs/leave-refused-for-an-unedited-copy.md) was fixed later. These held:

- 170 random restores of nested text, formats and embeds were right, with undo, export and import. So was one of 18 MB.
- Ten stores of 0.6.0 opened in Node.js with their unsent work, both plain and encrypted.
- Another member had every edit after 90 calls of `whenSaved()` in Chromium, across 30 takeovers.
- Twelve changes just after `connect()` were right, followed by destroying, closing or signing out.
- `synced` was never wrong in 12 outages during an export, where 0.6.0 was wrong twice.

Firefox, Lexical, stores of 0.6.0 in browsers and the app's warnings before erasing were not tried.

## The fixes of sharing and syncing

Two finds came with [presented snapshots](presenting-snapshots.md): a waiting add held up deletions and removals, and [adds can fill a group](bugs/absent-editor-lets-shares-fill-the-group.md). The third is [a gap in that fix](bugs/sixty-fifth-share-uncovers-deleted-text.md). These held, once each unless they are counted:

- Nothing leaked, was lost or hung with chains of newcomers who share, a presenter who leaves or loses its role, or racing admins in three runs. The same goes for two relays down, three wiped in turn, unopened boards, links, `board recover`, and turning `safeguards` on later.
- An add and a link that waited through an outage gave way to a later removal.
- In the package, 58 exports after a saved edit were current, 80 overlapping exports ended, and `synced` did not flicker.
- No share hung in four scenarios on relays of 0.6.0.

Lying relays, a slow reader's status, the app, timed renewals, refilling a relay with over 53 presented snapshots, and a share beside an unreadable record were not tried.

## The tests that were changed

Three testers of the fixes judged these by reading.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_lost_ledger_does_not_lead_to_two_maps_of_one_version_unnoticed` | It was outdated, since the rival map is now refused. | It is stricter. |
| `mail_is_witnessed_again_…` | It was too loose. | It is stricter, with 2 s for 10 s and six seeds. |
| `nor_does_one_that_is_confirmed_at_a_relay_…` | It was too loose. | It is stricter, with seeds 20 to 60 back. |
| The two tests of a flood's neighbour | Plausibly, though the one failure left no record. | Yes, with `floods.rs`. Only the simulator now sees a needless move. |
| `a_crowd_goes_home_a_few_at_a_time` | Yes, it bounded one random draw. | Not quite, since a mean hides stampedes. Each run has since got a bound, which another tester accepted. |
| `a_move_to_a_node_whose_disk_fills_…`, `a_node_is_not_advertised_…` | The first wanted no output. | No, neither checked its exit code. Both have since got that check. |
| `wire_format.txt` | A message gained a field. | Nearly. The shorter `Pong` of 0.6.0 is no longer pinned. |
| `is_owed`, in the simulator's check of syncs | Yes, it counted a copy that a liar can deny. | It is slightly looser, with reason, and the same without a liar. |
| `choose_unseen`, in the scripts of moves | Its set-up let a request reach the last two relays. | Yes. |
| `a_liar_cannot_pass_off_its_shorter_story_as_trimmed` | Yes, it could demand an answer before repair had run. | Yes, but for a bounded wait. |
| `acceptors_object_to_a_new_epoch_under_older_rules` | Yes, since version 4 is not outdated. | Yes. It does not cover going from 5 back to 4. |
| `a_link_does_not_bring_back_a_removed_user` | Only its text was outdated. | Yes. |
| The seeds' check of erasing, and `no_add_waits_for_an_absent_writer_…` | Yes, one excused a leak and one asserted it. | Both are stricter. |
| The planted bug `share-gives-a-space-one-wait` | It was obsolete. | Yes, though nobody has seen it caught. |
| `a_command_names_the_relay_whose_claim_its_board_lacks` | Only its wording was outdated. | It is stricter. |
| `an export ends although the board cannot be synced` | No, the behaviour was changed on purpose. | Yes. |
| The fuzzer's `round_trip_frame` | Yes, for fields with defaults. | It is slightly looser, for trailing zeros alone. |
| The set-up of the relay's `epochs` and `hostile` tests | No, since every upgraded federation has the feature off. | The assertions are the same, but neither suite now runs with it off. |
| The test of an expired token | Yes, the manual already said exit code 3. | Yes. |
| The script that first showed [a restore beside two relays](bugs/restore-beside-two-relays-does-nothing.md) | It was outdated, since its export now rejects. | Yes. With `ownCopy` the tester saw it pass 3 of 3 runs. |
| Three refactored tests, a planted bug and some helpers | They follow renames, or add faults. | Yes. |

No tester's report covers these later changes:

- Two tests of gathered votes are expected to fail since their fixes were undone.
- The script of hidden votes [was changed](bugs/relays-that-lack-only-the-value.md) to hide them.

## Next steps

The [known issues](../docs/known-issues.md) come first, and each that has no test needs one. What follows are leads, and none is a confirmed bug. Those that were settled have been taken out, and [the later testers have more](later-testers-of-0.7.md#leads).

### Seen once or twice

- A paste of 1.2 MB at 2 Mbit/s took 10 s to arrive, against 5.5 s on 0.6.0, and `synced` was false for 6 s.
- A viewer got a needless `reset` after a removal.
- In Firefox, a download that did not fit left 3 MB of a quota of 20.
- With two relays half cut off, single commands took up to 35 s on an overloaded machine.
- On 0.6.0, a first board's date was 0 after all five relays were refilled, and `status` said `can_vote` in the manual's second case for `vouch`. Later fixes may cover both.
- Two clusters never became ready, probably because their ports clashed.

### Seen only in the simulator

- `a_starved_node_signs_no_receipt_that_covers_nothing` failed for some commits with `TESSELLATE_SIM_FOUND_ALONE=1`. Its ratio also counts receipts from after the nodes have stopped counting as starved, so it needs replacing.
- Seeds 181029571, 182007889 and 906007973 are not traced. 1,709 fresh seeds passed, 509 of them with liars, but not on the final code.

### From reading


### What the fixes' authors would do next

| Part | To build | To test |
|---|---|---|
| Access | Apps have no call for `accept_newest_rules`, so a device that never returns keeps its group under version 4. | Pardons after restarts, and raised allowances on the real programs |
| Deleted content | Tell admins which absent writer holds up trimming. | An offline edit and then an offline add, now that an add waits for more |
| Versions | Bind deletions to admins. | `saveVersion` beside another call |
| Unsaved work | | A rebuild while an edit waits for its copy, and a store of 0.6 with a closed gate |
| Syncing | Leave a relay that drops promises. | Many more fresh seeds, and the order in which a device tries relays |
| The package | Read a board without storing it. | Two providers with subdocuments, and Firefox with a broken list and a full quota |
| Overload | | The whole peak, and the cases of overload three times each on the final code |
| Operators | Sign again at each rotation, and bound what one relay stores at another. | Bind mounts as buckets |
