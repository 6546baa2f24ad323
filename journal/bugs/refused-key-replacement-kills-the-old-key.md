# A replacement that was called refused had replaced the recovery key

**Found by** a model tester of 230106d0.

**How it showed.** A user had spent its monthly quota at two relays. Its replacement was listed as refused, but only the new key worked.

**Cause.** The new key's package and the handover went out side by side. Relays refused the first, which refused the change, and another relay took the second.

**Fix.** The handover goes out only once the package is saved.

**Tests.** `a_replacement_whose_new_key_relays_refuse_leaves_the_old_one`.

**Cost.** One more save's time for each replacement.
