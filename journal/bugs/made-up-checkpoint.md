# Three relays can make up a checkpoint

**Fixed, but for [some first Welcomes](#what-is-left).** A model reviewer found this by reading, and three tests in `crates/group/src/made_up_welcomes.rs` confirmed it. Release 0.7 has the same code.

`Member::resume` took any checkpoint whose hashes of keys continue the device's own. Those hashes are public. Nothing tied the checkpoint's committer, roster or key to the group that the device knew.

## What the tests showed

The forger makes a group of its own and adds the victim from its published key package. It puts the real group's id and public history in that Welcome, and signs again.
It uses no member's secret. It needs no standby either: the victim has rotated its keys, and still opens a Welcome to its last-resort package.

| Test | What happens |
|---|---|
| `a_made_up_checkpoint_gets_no_key` | The victim's newest key is the forger's. Its `ShareKeys` chore opens under that key to the real group's newest key, from which links lead to all earlier ones. |
| `nor_does_one_that_locks_the_device_out` | The Welcome's secrets are unusable, so the victim has the forged roster and no key. Its own reset then seats the forger, and the link in that header gives away the old keys. |
| `nor_does_a_made_up_welcome_to_a_known_group` | The same as the first, through `join_again` and `learn_keys`, which a device calls when it is seated again. This way does not even compare histories. |

The tests stop at the group crate. That the device adds no guard is known from reading crates/membership, and was not played in the simulator:

- `handle_trimmed` wants a certificate that is not backdated, two relays' notices, and an epoch that is not the very next. Three relays can supply all of that, so the victim need not have been away.
- A `Seating` has no body, so the device cannot tell a checkpoint from another Welcome.
- `handle_welcome` wants a certificate, a later epoch, and a device that seeks a seat. Two relays' notices of a removal make it seek one.
- The chores include `missing_links` with no further condition.

## The first design, and what was wrong with it

A model reviewer and we had settled on three proofs, without one of which a device would refuse the Welcome: a committer from its last roster, an unbroken chain of key links to its last key, or a member's word in a new message.

**A known committer is only as sound as its first Welcome.** A device that has a seat and has yet to join can be given a made-up first Welcome, with the true id and history. It then commits there in good faith, and so signs a Welcome for the victim, whose secrets the forger can make useless by its choice of the victim's standby.
Seats of recovery keys and of old links can be led the same way. A signed word has the same flaw, and so has a word about the committer.

**A word about the value cannot be given.** The checkpoint that relays offer is 90 days old, and members keep no hashes of such values. Members of 0.7 would give no word at all, so a backup among them would be locked out for good.

We also weighed only keeping the old keys back. That protects little, since the device's next snapshot would seal the whole board under the forger's key.

## The fix: probation

Knowledge of a key is the main proof. `Member::succeed` serves both ways in, and nothing else passes keys from an earlier state. If links do not lead from the Welcome's key to the device's last one, the device takes the roster and is on [probation](../../docs/group-rules.md#probation).
`Member::key` then hides every later key, which stops all sealing and opening at one place. Its reset has no link, which closes the leak of the second test. After each epoch it tries the chain again from the newest key alone.

A member's word is thus the rejoin or the shared links that members already send. There is no new message or rule, and members and relays of 0.7 supply the proof. A stored state gains a number only while it is on probation.

| Case | Result |
|---|---|
| A checkpoint that gives the device its key, from anyone | It passes at once, since no honest member makes a checkpoint over a broken history. |
| A backup that a rotation has left behind | It passes at once if it knew the committer as a device. Otherwise it passes when a member commits its rejoin, or shares keys after its reset, which is the price. |
| A reset has skipped the device's last key | An earlier key and a known committer will do together, since the device may be the only one that can mend the gap. To abuse that, relays need both a past member and a fooled newcomer. |
| Another history, and no proof | It is refused, and nothing changes. |

We first took no signature alone, even for a backup. Two of the 40 seeds of `keys_seeds` then left a restored backup waiting, one as its group's last member and so for good. That is why a known committer counts there, at the risk above.

Taking an unproven roster lets three relays strand the device, as they can by a fork. It gives them nothing to read.

The device also did not check that a Welcome's header names the group and the epoch of its certificate. Three relays could so have passed off a true Welcome to another group. It does now.

## Links

A group's id binds nothing that a newcomer can check, and anyone can write an invitation. A link comes by another way, so it can.
Its 32 bytes are now 16 random ones, 10 of a hash of them with the maker's last key, and a mark of 6 that derives from both. The mark first covered only the random half, and a mistyped link then kept a member from its own Welcome. The text keeps its form, so 0.7 uses such a link as any other. Relays cannot strip the mark, since they never see the secret.

The holder's own first Welcome must lead to that key, or agree with the link's seat once that has reached it. The second covers a Welcome that is older than the link.

`crates/sim/tests/membership/made_up_welcomes.rs` has the honest cases, and three relays' forgery for a link's holder. The forgeries for a known group are still played only in the group crate.

## First Welcomes in 0.8

A device that was added, linked or recovered had nothing to check its first Welcome by, and nor has one that has cleared the group. It has no old keys to lose, but seals new work under the relays' key.
If it commits there, its signature passes with members that know its seat, on a Welcome that gives them no key. That has no test of its own.
Relays can also get there before a link does, by inviting the device first.

| Option | Against it |
|---|---|
| The invitation names a key's hash | Relays withhold it and write their own. |
| The Welcome carries epoch 0's header, which hashes to the id and names the first key | Relays claim that the group is an old one whose first epoch has been dropped. |
| New groups' ids are marked and bound to their first key, as links are | It is sound, for an id that the app has from elsewhere. But an id is the hash of epoch 0 throughout consensus, so it takes new rules, and it covers no existing group. |
| The device checks every leaf's credential against its user's directory | The forger could then no longer pose as a member's device, and would show as a stranger. It costs a lookup for each user, and a forger can still pose as a link's seat. |

The third is the one to build, with the fourth for users who learn of a group only from its invitation.

## Binding a group's id

Release 0.9 builds the third. Under version 7 the header of epoch 0 has its key's hash where later ones name the group. The id is 26 bytes of a hash of that with the value's plain hash, and a mark of 6 bytes. The roster keeps the plain hash, so a newcomer can check the first key of a Welcome's history against the id.
It is then on probation until key links lead to that key, which relays never had. Epoch 0 is still voted on by its id, since the binding is part of how such a value is hashed, and so consensus did not change.

| Not chosen | Why |
|---|---|
| Part of the id for the value, and part for the key | It needs nothing in the roster. But beside the mark, either a founder could find two first epochs with one id, or a forger a second key. |
| Founders try values until the plain hash has a mark | A mark that is cheap to find is on some of 1.5 million old ids by chance. |
| Refuse a Welcome whose links do not reach the first key | A reset can break the chain for a while, and the Welcome never changes. |

**Cost.** 33 bytes in each roster, and reading three fields of each header that is hashed. A newcomer whose first Welcome is unusable can no longer reset its way in. It waits for a member that has an earlier key.

**Tests.** `nor_does_a_made_up_first_welcome_without_a_link` and `a_first_welcome_with_the_forgers_own_history_is_refused`.

## What is left

- A group that an earlier release founded, or one that was founded before `amendments` was on, has an id that binds nothing. `nor_does_one_to_a_group_that_an_earlier_release_founded` is expected to fail.
- Relays can invite a device to a new group of their own, as any user can, and list real users in it. The fourth option above is not built.
- Any past member has the first key, and can help three relays.
