# The last testers of 0.7

These model testers came after [the first seven](testers-of-0.7.md) and [the next eight](later-testers-of-0.7.md), under the same rules. The machine had a load of 30 to 180 on 32 cores, so their timings prove little.

| Tester of | Code | Finds |
|---|---|---|
| A record against the promises | 4e2fea6b | 2 |
| The operator's tools, and the upgrade from 0.6.0 | 4e2fea6b | 4 |
| The package and the app | 4e2fea6b | 5 |
| The fixes in the package and the app | 902daf62 | 5, of which four were regressions |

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

## The tests that were changed

Models that had not written the changes judged these.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_command_names_the_relay_whose_claim_its_board_lacks` | Yes. It forbade exit code 3, which real programs give while a claim stands. | Yes. |
| `what_a_member_has_stored_at_another_relay_counts_against_the_quota` | Yes, since small edits have a reserve. | Yes. |
| `a_revoked_device_and_one_that_it_links_hear_of_no_new_group` | Yes, it needed an answer to a single request. | Its check for a leak is the same. It no longer demands that the revoked device is refused before it asks. |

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
