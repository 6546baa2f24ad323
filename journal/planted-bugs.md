# Planted bugs

Each patch in `crates/sim/planted-bugs` breaks one rule, and [`scripts/planted-bugs`](../docs/simulator.md#planted-bugs) requires the simulator to catch it.
Seeds shift as the code changes, so the numbers are from one run, before release 0.3.0.

The first command tried 3,000 seeds for every patch before it tried the scripts, and nothing noticed when a patch stopped applying: three of 32 had.
Now a patch names its script, and CI checks that all apply. Three were added, each with a script, for faults that [fresh seeds](sweeping-fresh-seeds.md) found:
`reader-on-an-old-disk`, `blob-absent-on-one-relays-word` and `log-continued-before-a-sync`.

| Bug | First seed | Caught by |
|---|---|---|
| `acknowledge-before-sync` | 0 | A promise left before it was on disk |
| `vote-before-sync` | 0 | A vote left before it was on disk |
| `vote-after-wipe` | 3 | A wiped node signed under its old incarnation |
| `vote-after-reboot` | 4 | The same, after power loss |
| `break-a-promise` | 16 | A vote below a promise that did not report it |
| `ignore-earlier-votes` | 16 | Two values were chosen in one slot |
| `count-one-relay-twice` | 92 | A liar's certificate with one signer passed as valid |
| `trust-receipts-unchecked` | 2 | "Saved" when only the liar had the edit |
| `saved-on-one-receipt` | 96 | The same |
| `saved-past-a-gap` | 479 | "Saved" when only one relay had the edit |
| `seal-under-stale-epoch` | 0 | A board was synced without a saved edit |
| `key-outlives-removal` | 1 | A removed device's disk held a later key |
| `serve-a-removed-reader` | 1 | A removed device was handed a later edit |
| `records-overtake-a-removal` | 75 | A relay that lacked a removal passed on a record from one that held it |
| `send-plaintext` | 0 | Plaintext in a frame |
| `skip-author-signature` | 7 | A member never got a saved edit |
| `log-never-synced` | 4 | After power loss, relays could not vote again |
| `log-without-checksums` | 31 | A relay was never repaired |
| `one-fence-is-enough` | none of 1,000 | Script: a liar's fence made an edit count |
| `receipt-without-dependencies` | none of 1,000 | Script: a relay signed for an edit without what it builds on |
| `three-promises-suffice` | none of 1,000 | Script: a liar forked the group |
| `saved-before-what-it-builds-on` | none of 1,000 | Script: a saved edit could never be applied |
| `trim-drops-a-signed-edit` | none of 1,000 | Script: a returning relay lost a saved edit |
| `synced-before-the-fences` | 639 | A board was synced without a removed writer's saved edit |
| `trust-a-logs-name` | none of 1,000 | Script: a liar hid an edit behind a longer log |
| `fence-over-a-private-story` | none of 1,000 | Script: an edit counted on one board alone |
| `skip-on-one-relays-word` | 63 | A device took a liar's word that it was removed |
| `checkpoint-leaves-out-a-seat` | 69 | A member that skipped to a checkpoint lacked a key |
| `receipt-for-a-skipped-intent` | 1614 at first, later none of 3,000 | Script: a relay signed for an intent that it never stored |
| `standby-outlives-a-rotation` | none of 150 | Script: a checkpoint let a thief back in |
| `checkpoint-forgets-a-removal` | none of 150 | Script: a relay that skipped a removal went on seating the device |
| `cut-hides-a-waiting-intent` | none of 150 | Script: a saved request to leave was never committed |

Those that no seed catches show the limit of random runs. Devices leave a relay that does not save within seconds and hand in what they
built on, and either habit hides a bug unless several faults line up. The fork that `three-promises-suffice` brings back was in 1 seed of 100,000.

A second defence can also hide a first. Once devices held back [edits that build on a lone record](what-an-edit-builds-on.md), nothing caught
`receipt-without-dependencies` until its script looked at the receipts themselves.
So it was with `trust-a-logs-name`, whose first script a later rule also stopped, until the liar hid a log behind one of the same origin.

At 3a789ca the command caught 34 of 35 in nine minutes. It missed `blob-absent-on-one-relays-word`, whose script had caught it an hour before. Once large pages travelled in parts,
a page that the script emptied on its way made the reader time out and not give up, so the script passed without reaching the rule. We did not trace why. The script now has the relay
send empty pages itself, and catches the bug again.

With the fixes of 0.5.0 it caught 37 of 38, and missed `trust-a-logs-name` once more. The reader in its script now sees that no witness holds a head which it had confirmed, takes that for [lost records](bugs/ops-k5-restore-all-five.md), and reads the board again.
The patch now turns that defence off too. With only that one off the script passes, so it still tests the rule on names.
