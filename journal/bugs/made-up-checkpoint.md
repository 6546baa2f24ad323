# Three relays can make up a checkpoint

**Open.** A model reviewer found this by reading, and three tests in `crates/group/src/made_up_welcomes.rs` confirm it. Release 0.7 has the same code.

`Member::resume` takes any checkpoint whose hashes of keys continue the device's own. Those hashes are public. Nothing ties the checkpoint's committer, roster or key to the group that the device knew.

## What the tests show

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

## The design of a fix

It is not built or tested. The reviewer proposed that a device seals and shares nothing until key links reach a key that it held. The second test shows that this is too narrow, since a reset leaks too.
So the device must not take the *roster* before it has proof. Until then `resume` and `join_again` fail and change nothing, and the device keeps its old epoch and its unsent work.

A Welcome to a known group must name that group, continue its history, and have one of three proofs:

1. **A known committer.** The header's signer has a seat in the last roster that the device holds. The signature is checked already, and this needs no key.
2. **An unbroken chain.** Links lead from the new key to the key of the last epoch that the device entered. Work that out before `learn` adds the device's own keys. Only a holder of that key can make such a link.
   An older key must not do, or anyone who was ever removed could help the relays.
3. **A member's word.** The device asks through the relays, and a member whose own history has that Welcome answers with the value's hash. It signs if it has a seat in the asker's roster, and otherwise adds a MAC under a key derived from that epoch's content key. This is a new message.

Each proof needs a seat of the device's last epoch. With three relays, such a seat can already fork the group by an ordinary reset, so skipping becomes as safe as following.

| Case | Proof |
|---|---|
| A checkpoint that gives the device its key | The second always holds if the device has its last key, since `checkpoint_needs` lets no honest member make a checkpoint over a broken history. |
| 0.7's checkpoints | The same. The first two proofs change no format and no rule. Members of 0.7 give no word, and devices of 0.7 stay exposed until they upgrade. |
| A reset that the device follows | None is needed: `Step::check` wants its committer in the roster. |
| A backup's reset among the skipped epochs | No checkpoint is made until the gap is mended. A Welcome to a new seat can come sooner, and then needs the first or third. |
| The device arrives locked out, like a backup that a rotation has left behind | The first or third. Without one it sends no rejoin and makes no reset. |
| The device was locked out or removed in its last epoch, and lacks that key | The first, or a signed word. A removed device may use the key of the epoch before its removal, but must then take the roster of that epoch as its measure too. |

The price falls on a device that gets no key from a committer whom it never knew. It waits for a member, which narrows the promise about a long absence with nobody else online.
To avoid that, new rules could keep in chapters, for each committer, the signed header of the epoch that seated it, with that epoch's list of newcomers. The device would walk those from a seat that it knows. That cannot cover epochs that relays have already dropped.

Also give `join_again` the earlier `Member`, so that one check serves both ways in and no caller can pass keys to an unproven state. Honest cases need tests in the simulator first, since a wrong refusal locks a device out for good.

## Not checked

- A first Welcome has no earlier state to compare with. `Member::join` takes the made-up one in the second test. A newcomer has no old keys to lose, but would seal new work under the relays' key. Its invitation or link would have to name an epoch's fingerprint or a committer.
- The seats of links and recovery keys start from Welcomes too.
