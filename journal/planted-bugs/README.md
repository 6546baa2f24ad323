# Planted bugs

Each patch here breaks one rule. `run.sh` applies them one at a time to a copy of `HEAD` and runs seeds until one fails that
passes without the patch. If none does, it tries the scripts in `crates/sim/tests/narrow_races.rs` and `hidden_votes.rs`.
Seeds shift as the code changes, so the numbers are from one run.

| Bug | First seed | Caught by |
|---|---|---|
| `acknowledge-before-sync` | 0 | A promise left before it was on disk |
| `vote-before-sync` | 0 | A vote left before it was on disk |
| `vote-after-wipe` | 0 | A wiped node signed under its old incarnation |
| `vote-after-reboot` | 0 | The same, after power loss |
| `break-a-promise` | 29 | A vote below a promise that did not report it |
| `ignore-earlier-votes` | 56 | Two values were chosen in one slot |
| `count-one-relay-twice` | 79 | A liar's certificate with one signer passed as valid |
| `trust-receipts-unchecked` | 5 | "Saved" when only the liar had the edit |
| `saved-on-one-receipt` | 8 | The same |
| `saved-past-a-gap` | 52 | The same, for an edit before a saved one |
| `seal-under-stale-epoch` | 0 | A member never got a saved edit |
| `key-outlives-removal` | 3 | A removed device's disk held a later key |
| `serve-a-removed-reader` | 149 | A removed device was handed a later edit |
| `records-overtake-a-removal` | 166 | A relay that lacked a removal passed on a record from one that held it |
| `send-plaintext` | 0 | Plaintext in a frame |
| `skip-author-signature` | 18 | A device passed on a record that its key does not open |
| `log-never-synced` | 4 | After power loss, relays could not vote again |
| `log-without-checksums` | 124 | A relay read back a row that it could not decode |
| `one-fence-is-enough` | none of 1,000 | Script: a removed device's edit reached the board |
| `receipt-without-dependencies` | none of 1,000 | Script: an edit was saved without what it builds on |
| `three-promises-suffice` | none of 1,000 | Script: a liar forked the group |

The last three show the limit of random runs. For the first two of them, devices leave a relay that does not save within seconds and hand in what they
built on, and either habit hides the bug unless several faults line up. We wrote their scripts after the seeds missed them.
The fork that the third brings back was in 1 seed of 100,000.
