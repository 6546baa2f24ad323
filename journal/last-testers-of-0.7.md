# The last testers of 0.7

These model testers came after [the first seven](testers-of-0.7.md) and [the next eight](later-testers-of-0.7.md), under the same rules. The machine had a load of 30 to 180 on 32 cores, so their timings prove little.

| Tester of | Code | Finds |
|---|---|---|
| A record against the promises | 4e2fea6b | 2 |
| The operator's tools, and the upgrade from 0.6.0 | 4e2fea6b | 4 |
| The package and the app | 4e2fea6b | 5 |
| The fixes in the package and the app | 902daf62 | 5, of which four were regressions |
| The fixes in relays and versions | 0845a969 | 4, of which three were regressions |
| The fixes for deleted content | After dcd11c52 | 7, all regressions |
| The fixes in devices and access | 52de22cf | 4, all with a regression |
| The last fixes, and what was undone | 3a858300 | 2, and no regression |

## A record against the promises

No saved edit was lost, and no group forked. One find was a leak of a removed attachment in plain use, and the other kept out keystrokes under a small quota.

| Record | Size | Faults and cases |
|---|---|---|
| Load through the SDK | 6 runs, 169 devices, 28,741 edits, 16,792 reads, 1,509 changes | 183 faults and 27 moves. 57 were power cuts of one, two or five relays, or of all devices, on file systems that were shut down unflushed. Tokens expired or hung, and lines had 64 kbit/s. |
| The command line against an exact model | 276 teams, over 25,000 commands | 249 faults, 44 thieves, 1,237 commands of 0.6.0, and 35,349 searches for deleted text |
| Long-lived devices of the package | 20 devices, 7,427 edits | Packages and nodes of both releases, with kills and upgrades |

Six failed checks or runs were put down to the harness. Two of them dated `synced` from a reopening, and were not checked again against the connection's time. A removed device once read an edit on the small side of a partition, which is a known issue.
Lying relays, changed code, wrong snapshots, timing, scale, the app, and mixed releases with `safeguards` on were not covered.

## The operator's tools

Within the tolerated faults nothing was lost, and no group forked. Two finds need all five relays restored, one is a wait in a full group, and one a misread file of certificates. These held:

- 2,153 operations on S3 met 33 rounds of errors, hangs, cut bodies and emptied buckets. All 1,925 final reads were right, with one bucket working at a time.
- Two upgrades under load had 1,332 commands of both releases, with going back, `safeguards`, rotations, moves and wipes.
- So did `vouch`, expiring and limited tokens, full disks and 35 forms of the file of credentials.

Buckets that keep versions, S3 over HTTPS, systemd and the container were not tried.

## The package and the app

Three finds lost work that was called saved or shown, and two of those are in 0.6.0 too. No loss showed in 66 finished random histories of up to three tabs, half of them with full storage, in Chromium and Firefox. One of 103 histories in the app failed, which was a find.
The examples for Node.js in the manual of 0.6.0 run on the new package. Rich-text editors and faults of relays were not tried.

## The fixes in the package and the app

The five finds of the tester before passed. Three new ones are about subdocuments: [a leak](bugs/private-subdocument-leaks-after-close.md), [a hang](bugs/replaced-provider-hangs-whensynced.md) and [a false `saved`](bugs/closed-provider-hides-stranded-edits.md). Two are about Undo beside restores, which [lost](bugs/undoing-everything-loses-words.md) or [doubled](bugs/late-look-over-doubles-words.md) words.
Ten random histories of tabs in Chromium held, six of them with full storage, and so did 17 handovers of a document. About 3,900 histories of a model gave the leads for Undo.
A worker that fails to load, split bundles, restores by the command line, release 0.6.0 and faults of relays were not tried. Its report has no run of the fixes for its own finds.

## The fixes in relays and versions

One find [loses a version's file](bugs/newcomers-version-empties-a-late-one.md), and has since been fixed but for one case. No tester has tried that fix. The regressions were [a repair without end](bugs/vouch-no-longer-ends-the-repair.md), [a wrong report](bugs/lost-object-not-counted-after-a-joint-reboot.md) and [a node that did not start](bugs/commented-pem-stops-the-node.md). The tester read their fixes, and ran none. These held:

- The exact model played 217 teams and 15,914 commands, of which 1,279 were by 0.6.0. They had 467 objections, 335 tries for removed files, and 100 kills, wipes and rollbacks.
- The earlier leak of a removed attachment did not show in six scenes.
- A full group went on within 24 s once its absent writer returned, was removed or became a viewer.
- Rival proposals were refused after four relays had moved or lost their machines. A stale `amend`, a file with no living node and rotations beside 0.6.0 did as the manual says.
- Two federations in one folder kept their objects, and a restore of all five relays got four rotations back.

Wrong snapshots, lying relays, S3, a map whose version goes back and over 16,384 claims were not tried.

## The fixes for deleted content

All seven finds came from [holding a link's guests](holding-a-links-guests.md#why-it-lost), which was then taken out. No tester has run the code after that. No guest's store had deleted text, by a search that does find the leak at 4e2fea6b, and no edit was lost.
Most cases ran once: killed deleters, wiped relays, ten guests beside two constant writers, six boards of a space, four mixes with release 0.6, and adds with two relays paused.
Adds to a full group, the room of snapshots that are kept for writers, partitions, subdocuments, Firefox and large boards were not tried.

## The fixes in devices and access

Hiding newer groups from release 0.6 [lost a group with its old recovery key](bugs/old-cli-replaces-key-past-hidden-group.md), and [let a revocation succeed in vain](bugs/old-revocation-succeeds-while-thief-stays.md). A clock's stored lead [lost a later value](bugs/mended-clock-loses-later-set.md). Both fixes were undone.
The fourth find gave [a preloaded document wrong states](bugs/borrowed-content-state.md). The tester's script was not run on its fix. These held, most of them in one run each:

- Sixteen new ids of attachments passed their check, and a made-up one failed at once. Five uploads of 30 MB were intact after three kills each.
- Restores of all five relays got back 70 later epochs, versions and attachments, and only a true fork was reported.
- The store in Node.js was sound in 96 runs with kills, shredding and 26 restores over its folder.
- Eight groups were whole after backlogs that went to one lone relay after another.
- Six chains of `--keep` and pardons brought back nobody who had been revoked by name, and two admins shared at once eight times of eight.
- Beside a paste that did not fit, another member's 280 keystrokes never waited over 1 s.

Claims, ranges, floods of joins, the Rust SDK of 0.6, browsers and load with a checker were not tried.

## The last fixes

Both finds are older ways in which a late version loses a file: [a deleted version](bugs/newcomers-version-empties-a-late-one.md#three-more-ways), and [two removals in a second](bugs/two-removals-in-a-second.md). The earlier testers' scripts for the mended and undone fixes passed, but for two that need the package or the app, which were not run.

Three recorded runs had 2,234 commands, 4,806 edits of the package and 60 faults, and lost nothing that was confirmed. One team went unchecked after a probable fault of the harness.
A reopened provider was synced three times without edits that were at most 0.84 s old. The manual allows that unless the device had reconnected, which the record does not say. The load through the SDK was not run again.

## The tests that were changed

Model testers that had not written the changes judged these, by reading.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_command_names_the_relay_whose_claim_its_board_lacks` | Yes. It forbade exit code 3, which real programs give while a claim stands. | Yes. |
| `what_a_member_has_stored_at_another_relay_counts_against_the_quota` | Yes, since small edits have a reserve. | Yes. |
| `a_revoked_device_and_one_that_it_links_hear_of_no_new_group` | Yes, it needed an answer to a single request. | Its check for a leak is the same. It no longer demands that the revoked device is refused before it asks. |
| The package's and the app's tests up to 902daf62 | No. Three lost their mark. | Yes. The history with another program's restores has no check for doubles. |
| `nodes_keep_their_map_through_a_rotation_that_is_applied_to_an_older_file` | Yes. It demanded exit code 0 of a stale `amend`. | Yes. Nothing tests that case with `--unchecked`, or with nodes of 0.6. |
| `one_lying_operator_cannot_fork_the_keys` | It was outdated, since other relays now know the rival. | Yes. The refusal for silent relays has moved to another test. |
| `nor_can_it_once_an_endorser_has_a_new_machine` | No. It lost its mark. | It is stricter, but still ignores why `endorse` fails. |
| `a_vouch_does_not_outlive_its_store` | Yes. It could kill the node before its first sync. | Yes. |
| `newcomers_trim_a_full_group_while_an_earlier_writer_stays_away` | It demanded a trim on one user's word. But 0.6.0 did go on saving there. | It is now expected to fail, which marks a real loss of availability. |
| `a_version_that_was_made_offline_gets_back_an_attachment_that_a_snapshot_has_released` | No. The simulator's check became stricter. | It is slightly looser, since it also turns off the older check for a wrong snapshot. |
| `a_reader_objects_to_the_release_of_an_attachment_that_nobody_has_removed` | No. | It is stricter. |
| `a_value_that_crosses_a_restore_keeps_its_key`, `an_emptied_disk_that_is_vouched_for_does_not_list_itself_as_filled` | No. | They play the same cases through helpers. |
| `so_does_a_link_whose_deleter_has_gone_at_once` | Yes. It wants a clean reading with no writer online, which nobody can give. | Its successor accepted a wait without limit. That went with the holding of guests, and the old test is back. |
| `a_link_that_was_signed_beside_an_earlier_removal_gives_way_only_to_another_admins` | Its set-up used the path that leaked. | It was slightly looser at first. It now waits until the link has been signed, and again drops its submissions to the end. |
| `waiting_changes_keep_their_ids_across_a_restart` | No. The behaviour changed on purpose. | Yes, for ids across a restart. The refusal of the old order has a test without a restart. |

The model that wrote this page judged the following by reading, at 235e5bf7. It had not written them, and ran none. The last tester then read all but those of tokens and the tenfold overload, and came to the same verdicts.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `with_two_good_relays_and_an_empty_one` | **No.** It showed a real stall of 3.03 s, which was not fixed. | **No.** It allows 4 s in the worst of 24 runs, and 3 s in the median. The old limit stays only in a twin that is expected to fail, however many runs miss it. A bound on their number, which is 3 or 4 now and could be 11, would be tighter. |
| `a_device_drops_the_epochs_that_four_relays_hold` | Yes, since epochs of the last 90 days now stay. | It was not, since its check that they are not dropped too soon came before the 91 days, when their age alone keeps them. Since e09dc46b it comes after. |
| `what_a_member_has_stored_at_another_relay_counts_against_the_quota`, changed again | The reserve for small edits was widened on purpose. | It pins both sides of the new end. But a small edit is now refused after 13,500 records, where 4,600 did it. The cases of 8 KiB are unchanged. |
| The seeded runs of versions, whose new nodes now get the date | Yes, since nobody meant those clocks to be wrong. | Its checks are the same. The failure was a [lead](#leads) of its own, which no test now plays. |
| `an_edit_is_saved_only_if_its_author_can_hand_back_the_epochs_that_lead_to_its_key` | Yes, since recent epochs now stay. | Yes. It wants the same after 91 days, and its twin without them has lost its mark. |
| `one_relay_stores_an_unsaved_edit_once_although_its_author_restarts` | Yes, if the extra record was another user's key packages, which neither reader checked. | It counts only the board's records, among which a second copy would be. So its mark came off without any fix. |
| Three tests of the rule that gave an attachment up after 30 s, removed | They tested a rule that was undone. | Their successors demand both the denial of a mistyped id and the wait for a true one. The cases of a full quota and of three relays down are gone. |
| `an_attachment_whose_author_is_away_is_waited_for_without_a_fuss` | No. | It is stricter, since no edit names the id. |
| `a_reader_that_was_behind_is_not_synced_without_a_removed_writers_saved_edit` | Yes. It passed without the fix. | It is stricter, and a planted bug checks that. |
| `a_tokens_limit_holds_for_all_nodes_together`, `a_tenfold_overload_clears_as_quickly_for_its_size` | No. Both lost their mark. | The first is stricter, and the second is unchanged. |
| `a_slow_disk_does_not_delay_two_who_answer_each_other` | Its one seed passed by luck. | It asks the same of eight seeds, and is still expected to fail. |
| `an_edit_stays_unsaved_while_a_full_quota_keeps_out_the_copy_of_its_premise`, the search for a postponed edit, and the wait of newer rules | No. | They only gained cases and assertions. |
| Four tests whose set-up moved into helpers, in `claims.rs`, `leaving.rs`, `joining.rs` and `outcomes.rs` | No. | They have the same assertions. |
| The pinned bytes of the wire | No. | New variants made the updater draw 14 samples anew. It checks only that the old ones still decode, but the wire's types gained nothing except variants. |
| `so_it_does_although_a_newcomer_has_saved_a_version_since`, read at 3a858300 by the first of those alone | No. It lost its mark. | It is stricter, since it also restores the version and reads the file. |

## Leads

None of these is a confirmed bug.

- After objections, a new link on a small board took 34 s with no faults, in two replays of two.
- After all five relays are restored, a user who had left got exit code 3 in place of "not a member", in 4 of 21 tries.
- With all five buckets failing, a wiped node never ended its repair.
- With an expired token, `group add`, `remove`, `leave` and `attachment add` exit with 1 where the manual says 3. `device join` then says that the home holds a device.
- On a device's full disk, `board set` and `group rename` can exit with 1 and take effect later.
- A node does not start while its file of credentials is missing, and `--token` refuses a byte-order mark.
- An add, a demotion of oneself and a removal that were queued offline were refused, the add for "deleted content" on a board that had none.
- A paste that is stuck at the quota delays its device's `group remove` by half of its timeout.
- Half an emoji in the key of a text's format differs for its author.
- `clear()` and then `signOut()` succeed while a removed member's disconnected document holds edits.
- With full storage, an offline reload showed `saved` without the device's own saved edit, and a removed member's `whenSaved()` had no outcome in 15 s.
- After `clear()`, an edit and `disconnect()`, `whenSaved()` had no answer in 4 s. `signOut()` succeeds after a disconnected provider with edits was destroyed.
- If a provider is replaced and the old one only disconnected, `subdoc.whenSynced` hung before [the fix of its twin](bugs/replaced-provider-hangs-whensynced.md), and was not tried after it.
- An operator who is told to make a new proposal, and repeats `keygen --add`, proposes a key that the three bound endorsers cannot endorse. The message should say to keep the key.
- A new node that copies the notes of endorsements counts a relay that is itself uninformed.
- In a simulated run, two of five relays had clocks that were 43 hours slow, and devices agreed on their date, so a new link code had expired. The date is the median of as few as three answers, while the guarantees assume only that most relays in reach are right.
- `a_version_holds_the_attachments_of_its_time_until_it_is_deleted` once found all three attachments at every relay, where two should have been erased. That build only shifted its timing, and needless objections have been fixed since. The script has since passed under 400 seeds of the simulator, so the failure could not be repeated.
- Under a quota of 4 MB, a member who pasted 8 MB and deleted it waited 7 to 315 s for its own saves, in six runs, and over 280 s in a seventh. At 4e2fea6b that took from 70 s to over 400 s.
