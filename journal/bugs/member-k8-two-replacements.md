# Two replacements of the recovery key left the user with no key

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** A laptop gathered three endorsements for a new key and was cut off. The user replaced the key on a phone, with success. When the laptop came back, none of the three keys worked.
The journal had named this as a risk, and the tester showed it in 4 of 24 users.

**Cause.** The laptop's confirmation left its outbox late. The directory folded both confirmed handovers, and two revocations of one key spare only what both spare.

**Fix.** A confirmed handover does not count if a confirmed one names it as superseded. A directory that 0.4.0 has left with two is read the new way, so its later key works again.

That alone was not enough. The laptop took its own confirmation for final, and would have brought it to groups that the phone is not in, whose rosters never take a revocation back.
It now saves the confirmation, asks a majority once more, and only then tells any group or reports an outcome.

A lead of the same kind also proved true: a replacement that ended late disowned a device that the old key had started meanwhile. Relays no longer endorse a handover that would disown a trusted device, and the change is refused.

Letting both new keys work was considered. It would never take a key away, but a key whose replacement was reported as refused would then open everything.

**Tests.** `a_replacement_that_is_confirmed_late_gives_way_to_the_one_that_superseded_it` and `a_replacement_that_ends_late_disowns_no_device_that_was_recovered_meanwhile`.

**Cost.** One more lookup for each replacement.

## The later key undid one that had committed

If the later replacement also gathered its endorsements before the first was published, and was itself cut off until the first had ended, it won in the end. Groups that had taken the first key refused its devices.

The cause is that endorsements are a certificate which a device can hold back, and a directory has no order. These were argued through and dropped:

| Idea | Why not |
|---|---|
| A second round of signatures | Its certificate can be held back just the same. It needs real Paxos, in which the later attempt adopts the earlier key. |
| The first device waits while it sees a rival | Relays and other devices carry a confirmed handover to groups at once, whatever that device does. |
| Rosters switch to the later key | A key that was reported as committed would still stop working. |
| Nothing supersedes an attempt until its device gives it up | A lost device would block every replacement. |
| Relays refuse the later confirmation | One may hold it already. |

**The first fix.** A relay that holds a superseding handover takes no confirmation of the earlier one, and a superseding handover needs the endorsements of all five. So either some relay took the first confirmation, and the second never gets five, or none did and none will.
The first device cannot take two refusals for an answer, since a third relay may have taken an earlier copy. It waits until a confirmation shows, or until all five sign that its handover is *barred*.
A relay judges the confirmation in a job, so it checks afterwards that the directory has not grown, and it takes none while it is being refilled.

That had two faults. A lying relay could take the first confirmation and endorse the second handover too. And a model tester showed on the real programs that with one relay down,
a second replacement waited for good, and `sync`, `group list` and `device list` waited with it on both devices.

## Paxos after all

**Fix.** Relays now [agree on a handover](../../docs/membership.md#handovers) in two steps, a lock and a decision (`crates/group/src/handover.rs`). A later attempt takes over the highest lock, so a decision that is held back stays the only one.
The bars, the need for five and the relay's second look at its logs are gone. Link codes use the same steps, which also settles a race for one.

| Tried on paper | What was wrong |
|---|---|
| Relays store a vote | It would have to move with shards and be recovered after a lost disk, as epochs' votes are. Records get both for nothing. |
| Devices bid for numbered rounds | A revoked thief could outbid for ever, and discounting its bids makes a relay forget a promise. So the attempts, which only the old key can sign, are the ballots. |
| One lock for each attempt | A relay can endorse an attempt's own key, then receive an older lock, and endorse that key under the same attempt. Hence the turns, and the rule that a relay decides only a lock that is past every round which it may have endorsed. |
| The device waits 4 s before it makes do with three | Endorsements have no date, so a lying gateway can collect them early. The endorsers judge the silence instead. |
| Only a later replacement finishes a lock | A user who lost the device halfway would go on using the old key for months, and the next replacement would end it in favour of a key that is long gone. Every device finishes it at once. |
| Four relays for a link code too | Linking would wait while one relay is down and another cannot answer lookups. A liar gains only a race between two holders of one code. |

**Tests.** `just_one_of_three_attempts_is_decided_in_any_order_beside_a_liar` plays 400 random orders against the real rules. It fails at seed 4 if three may lock, and at seed 7 without the rule on turns.
`a_lying_relay_cannot_let_a_second_replacement_undo_the_first`, `a_replacement_follows_an_unfinished_one_with_one_or_two_relays_down`, `a_replacement_that_waits_for_a_fourth_relay_holds_up_no_sync`,
`a_replacement_that_has_committed_is_not_undone_by_one_that_is_published_later` and `of_two_devices_that_use_a_code_at_once_one_gets_it` run the whole system.

**It caused two regressions,** which a model tester showed on the real programs.

- If the only device was lost between the lock and the decision, `recover` refused both keys for good. The new key's device gave up because no decision admitted it. The old key's device made the decision, was disowned by it, and was erased before it had sent it.
  Neither is now turned down while a key is locked or a record is unsent. `a_key_works_after_the_only_device_was_lost_between_the_lock_and_the_decision` shows it.
- A confirmation that release 0.4.0 had left in an outbox was saved although it was superseded, and its change was called committed. We had trusted the device's second lookup, but such a store no longer awaits the handover. Relays refuse it again.
  `a_superseded_confirmation_that_an_earlier_release_left_unsent_is_refused` shows it.

**Cost.** One more record and one more round of endorsements for each link and each replacement. With two relays down, a replacement waits out their silence. While one is down and another answers heartbeats but no lookups, it waits for either.

## A backup revived a refused replacement

A model tester found this by reading. A replacement was given up if the old key had started a device that it would disown. Once that device was revoked, relays endorsed the replacement again, and a backup that still awaited it finished it.
It is now refused only once relays have [voided it](late-lock-throws-out-recovered-device.md). `a_backup_does_not_revive_a_replacement_that_was_refused` shows it.
