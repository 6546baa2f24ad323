# Without safeguards, a share could skip its wait for a confirmation

**Found by** moving seed 8, in one build. The add took 1 s, and the newcomer was served the deleted edit.

**Cause, by reading the trace.** That seed has the feature off, so the renewal was only proposed. A share does not wait for a confirmation if relays have not accepted the last one, which is safe only for a presented snapshot.

**Fix.** It skips that wait only if the snapshot is presented.

**Test.** `without_safeguards_a_share_awaits_its_confirmation_although_the_last_did_not_count`, which fails with the fix taken out.
