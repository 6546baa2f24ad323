# A revocation was called refused, and held

**Found by** a model tester, by reading.

**How it showed.** Relays took and confirmed a revocation, and refused one that it restated, as for the user's quota. The change named only the quota, so the user could take the device for still trusted.

**Cause.** The first refusal of any part became the outcome, and a revocation cannot be taken back.

**Fix.** If the directory has the confirmed revocation, the reason begins with "the device is revoked, but". It is still a failure, since a part is missing.

**Test.** `a_revocation_that_holds_says_so_although_relays_refuse_a_part_of_it`.

**Cost.** None.
