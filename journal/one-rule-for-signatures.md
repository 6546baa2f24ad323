# One rule for signatures, and epochs that everyone can follow

## The problem

Release 0.3.0 had four verifiers: aws-lc natively, dalek's `verify` in browsers, dalek's `verify_strict` inside MLS, and our own batch equation.
Honest signatures pass all four. Three cases showed that a member could make them differ.

| A member sends | Result |
|---|---|
| A credential through the key `01 00…00 80` | aws-lc refuses it and dalek takes it. Every browser reaches another roster, and is stuck for good. |
| An edit whose point has a part of small order | It fails live and passes some batches, so a newcomer's board differs. |
| A key update with a wrong inner signature, 256 epochs old | Members skipped that signature and relied on the roster's hash to show a wrong guess. The roster forgets so old an intent at once, so the hash was the same, and the trees were not. |

The third came from an argument in [the burst's notes](bursts.md): "a member takes a batch's word only if it also reaches the roster that the header names".
That had needed one exception already, for resets. The mistake was to guess at all.

## Options

| Rule | Alone and in a batch | Verdict |
|---|---|---|
| No cofactor, one library everywhere | Differ | Batches would have to go, and they take under half the time. |
| No cofactor, and every point must have prime order | Agree | The test for that is a whole multiplication for each signature. |
| ZIP 215: the cofactor, and any encoding | Agree | It takes keys for which anyone can sign, and a key is a user's or a device's name here. |
| **The cofactor, shortest encodings, no key of small order** | Agree | Chosen. It is algorithm 2 of "Taming the many EdDSAs", by Chalkias, Garillot and Nikolaenko. |

Only the last was built. Natively aws-lc still goes first: under an allowed key, whatever it takes the rule takes. The key's test compares
bytes with five values. Only a signature that aws-lc refuses goes on to dalek, so a wrong one is checked twice.

Since a batch is now a verdict, nobody skips anything, and relays and committers use batches too.
`cargo bench -p tessellate-group`, 2,000 members, in ms. The columns are from different days on a busy machine, and a join, which did not change, went from 43 to 31.

| | 0.3.0 | Now |
|---|---|---|
| A relay checks a burst | 42 | 17 |
| A relay checks the onboarding | 388 | 131 |
| A member follows a burst, now with 700 signatures in place of 500 | 17 | 12 |

## Old epochs

The new rule takes some signatures that relays refused, and refuses some that they took. Either would change an old epoch's roster. So those epochs replay under
`earlier_rule`, which is the relays' two verifiers written with dalek, and which browsers now share. The fixture `epochs-0.3.0.bin` was made by the old code, with one case in each direction.

## Other ways to disagree

We then read every check for one that only some parties make.

| Case | Who was stuck | Now |
|---|---|---|
| postcard reads a length as a `usize`. One padded to six bytes decodes on a relay and not in WebAssembly. | Every browser, by any epoch, intent or edit | Browsers read lengths as `u64`. Demanding the shortest encoding would have needed a check at each of dozens of places, and a rule for old data. |
| A Welcome's secrets open to the right tree and key, but another transcript. | The newcomer, at the next commit, since it had no true public state to fall back on | It compares its context and confirmation tag with the certified ones, and is otherwise locked out. |
| Our check of a GroupInfo or an Update's leaf read the last 64 bytes as the signature. A longer field can end in a right one, and mls-rs refuses it. | Whoever starts from that Welcome; or every committer, while the update waits | The field's length is checked. |
| A commit's tags have another length, so that relays find the wrong bytes by counting from the end. | Whoever starts from that Welcome | The same. |
| An X25519 key of small order: aws-lc refuses the zero secret, and RustCrypto's provider does not. | Nobody, but a browser sealed a path secret under a key that anyone knows | Refused on both. |

These were found by reading and not by a failing run. Two wrong guesses: that mls-rs lets bytes follow a message (it does not), and that it judges a key
package by the real clock (it reads the clock, and then uses the time that it was given).

## Tests

`crates/group/tests/vectors` runs natively and as WebAssembly: ten cases of ed25519-speccheck, 18 of C2SP's 914, and all 196 of ZIP 215. Each is checked alone, through MLS's provider,
and in both kinds of batch with eight sets of neighbours. Six of the 28 are valid only with the cofactor.
