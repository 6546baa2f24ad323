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

**Fix.** A relay that holds a superseding handover takes no confirmation of the earlier one, and a superseding handover needs the endorsements of all five. So either some relay took the first confirmation, and the second never gets five, or none did and none will.
The first device cannot take two refusals for an answer, since a third relay may have taken an earlier copy. It waits until a confirmation shows, or until all five sign that its handover is *barred*.
A relay judges the confirmation in a job, so it checks afterwards that the directory has not grown, and it takes none while it is being refilled.

**Tests.** `a_replacement_that_has_committed_is_not_undone_by_one_that_is_published_later` and `a_replacement_whose_confirmation_only_one_relay_holds_is_not_superseded`.

**Cost.** A replacement that follows an unfinished one waits while any relay is down. The old key works meanwhile.

**Still open.** A lying relay can take the first confirmation and endorse the second handover too. Both devices must still be cut off at just that moment. Closing it needs relays that vote on handovers as they do on epochs.
`a_lying_relay_cannot_let_a_second_replacement_undo_the_first` is expected to fail.
