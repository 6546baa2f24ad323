# An offboarded user read what the owner wrote after the call

**Found by** a model tester, on the real programs.

**How it showed.** The user's `board watch` printed the owner's next edits, and all that it had written offline.

**Cause.** Edits, titles and links wait only for stored removals, and an offboarding made its own after two lookups and a majority's word.

**Fix.** [The call stores them](../calls-of-many-steps.md), in every group that the device knows to be owned. Its roster may be old, so that includes groups which do not list the user.

**Tests.** `an_offboarded_user_reads_nothing_that_the_owner_writes_after_the_call`, in `crates/sim/tests/membership/owners/stale_calls.rs`.

**Cost.** The owner's edits in each of its groups wait for about two round trips after the call.
