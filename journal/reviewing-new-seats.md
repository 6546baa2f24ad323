# A second review of removal

A model that wrote none of it reviewed [the check on new seats](checking-new-seats.md), the carrying of revocations and the signature code, by reading and by simulator scripts.
The verdicts are model-labelled. Each finding has a script that failed before its fix, in `membership/{seats,copies,recovery_keys}.rs`, `edits/late_relays.rs` or the group's `rules/past.rs`.

## What it found

| Case | Cause | Fix |
|---|---|---|
| One lying relay could give a revoked device the whole board, with no member's help. | A committer took every request for true until relays doubted it. But a proposal holds its Welcome, so the liar had the keys to pass on before any vote. It could also claim a vote, and bind the next committer. | A committer asks a majority first. |
| A thief kept its seat for good by revoking its user's other device in the group first. | The roster then distrusted the signer of the real revocation, and relays did not carry it. | A carried revocation outranks the roster, since relays vote for it only while it is in force. |
| A thief who was alone online kept its seat by making 256 epochs. | The carried intent expired, and both rounds of carrying were over. | The pool renews it. |
| A seat with one vote, finished over ten minutes after the revocation, was never taken away. | The code that plans another round was on a path that a forced value skips. | Such a value is checked too, without holding back the vote. |
| An editor's false add, in one epoch with its promotion, stalled the group for good. | Premises were read off the epoch before, so the add had none and could not be turned away. | The add waits one epoch. |
| A record signed with a replaced recovery key was sent for ever, ahead of all the device's later revocations. | Only a device that knew itself revoked believed that refusal. | Two relays are believed. Found when a change of timing made an old test meet it. |
| Replacing the recovery key shut out a device that the caller had not heard of. | The handover was signed from the caller's own list. | It is signed again after a lookup. The key is never stored, so after a restart a list that was short is refused. |

The signature code had no fault. The tables of known keys were the one way of checking that the published vectors did not reach; now they do, natively and in browsers, with the same verdicts.

One more finding concerned the note that a relay kept of the groups where it had checked a user's seat. It lay beside the user's directory and was never copied.
Once all five relays had lost or moved that shard, which years of growth would do, a group that a thief had joined unannounced got no revocation.

| Option | Verdict |
|---|---|
| The relay writes the note into the user's inbox, which is replicated. | Not built. Any member can have a seat checked, and could so fill a stranger's inbox past every allowance. |
| Check the directory whenever a group is opened. | Not built. It costs a lookup for every opening, to catch a rare case. |
| Index seats by user at the node that owns the group, as epochs are installed. Send a revocation to every owner of the relay. | Chosen. The index follows from replicated state, so a refilled node rebuilds it. It costs the same row for each seat, and one message an owner in place of one a group. |

## Who looks a seat up

| Option | Outcome |
|---|---|
| Signed verdicts, kept with each vote | It would stop a liar from claiming a vote, and not from passing on the Welcome. Not built. |
| The committer looks up every premise | Built first. It adds a round trip to each of a burst's adds. A join pays nothing, since the lookup runs beside phase 1. |
| **The same, but for an add whose admin says that it looked less than 10 s ago** | Chosen. An admin that lies could hand over the keys anyway, and relays still check. |

## A relay that reboots alone

With no peer's report, an old disk and a current one look the same. So a relay either serves readers in both cases, and in one of them serves a removed device, or in neither. No design gives both, short of hardware that counts boots.
It used to serve, and now waits for one report. That costs little, since one relay can save no edit anyway. A process that merely restarts proves its disk current, and does not wait.

Waiting for three reports would be exact, and would stop all reading after a power cut until four relays were back. With one, a relay knows what that peer knows, and a peer that has missed the removal would serve the device itself.

The same argument covers two relays that were down for a removal and return while the other three are down. They see just what they would with no removal, and then must save edits.

## A copy that waited for keys

The audit saw a copied editor wait 48 s. Its twin's rotations had used up their user's allowance, and its rejoin queued among them. In a script, an edit waited up to 17.9 s.
Rejoins, resets and shared keys may now run 60 s further into debt than other changes, so rotations cannot take their room. The edit waits 0.2 s, or 2.8 s when it takes a reset. The rate stays one in 10 s.
A free rejoin for each rotation would have needed a flag in every seat.

## Welcomes that do not grow

Each removed device left up to 400 bytes in the roster: its standby, its span of writing and its user's revocations.

| Option | Outcome |
|---|---|
| Keep a hash of the standby | Still grows, and the adder needs the standby from somewhere that one liar cannot hide. |
| A Merkle set, with a proof in each add | Every add would fetch and carry a proof that its device is *not* in it. |
| Forget old standbys | A re-add would undo a rotation again. |
| **Leave the roster as it is, and send its old entries in the chapters** | Chosen. No rule changes. Everyone derives that part of a chapter, so no commit grows. A newcomer puts the roster together and checks its hash. |

After 80 such devices a Welcome has grown by under 300 bytes. A newcomer still downloads them once, in chapters, and each member still hashes the whole roster in each epoch.

## Tests that had been changed

| Test | Verdict |
|---|---|
| `origins_send_fewer_batches…` (40 a second became a mean of 60) | Looser. Starved peers catch up now and then, so seconds range from 33 to 80. Now the median must be under 40 and the mean under 50. `origins_heed_two_relays…` has the old bound exactly. |
| `a_large_group_fills_its_tree…` (a mean of four) | Looser. Each seed must pass again. Eight took 3.8 to 5.1 KB against 10.2. |
| `a_rotation_costs_the_copy…` (waits out its race) | Looser. With the race, 11 of 20 seeds take a ninth epoch, for a rotation that is made again. A second test plays the race, and bounds rejoins and remakes apart. |
| `a_reader_that_keeps_changing_relay…` (a quarter of the moves) | Less load. It plays both paces now. |
| `a_gateway_that_is_short_of_time…` | Reversed on purpose. No test bounds how long that gateway's viewers wait. |
| The two tests on real trunks, and `a_node_too_slow_for_batches…` | Their mechanisms are gone. The outcomes are tested on cores, and no longer on sockets. |
| The browser's random users, for a shape that two people deleted | Still looser than it need be: any value that someone saw will do. |
| `narrow_links`, below 256 kbit/s | Looser: it types nothing during a download's first flight, where the bound does not hold. |
| The weekly rotations | As strict on troughs. Peaks get one checkpoint's slack. |
| The seeds' checks: a second seat, unshown merges, edits behind a raced one, a sender's own logs | Each excuse is no wider than the guarantees. |
| The flooding user is always removed | Fair, but seeds no longer meet its other devices' wait for the allowance. |
| The link's maker, `devices_hear_that_a_relay_is_back…`, `a_user_over_its_allowance…`, `a_writer_that_cannot_read_on…`, `account.test.ts` | Stricter. |
| `a_change_whose_outcome_was_dropped…`, `one_relay_cannot_stop…`, `use_up_quota`, `a_peer_that_was_long_away…`, `a_token_expires…`, `a_slow_reader_is_demoted…`, `a_removed_writers_blob…`, `age`, `swallow_last_edit`, `overheard`, `Longhand` | Only the set-up changed. |
