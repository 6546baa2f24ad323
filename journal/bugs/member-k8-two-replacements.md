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

**What is left.** If the later replacement also gathers its endorsements before the first is published, and is itself cut off until the first has ended, the later key wins in the end although the first was reported as committed.
Groups that took the first then refuse the later key's devices. Closing that needs an order of the directory's records. `a_replacement_that_has_committed_is_not_undone_by_one_that_is_published_later` shows it, and is expected to fail.
Relays could refuse a confirmation once they hold a rival's. That was not built: one relay may hold it already, and its device would then report a refusal for the key that wins.
