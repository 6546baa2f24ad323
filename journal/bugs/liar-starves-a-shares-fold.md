# A lying relay could keep an add from ending by sending empty pages

**Found by** seed 560010255, when other fixes had changed how it plays. It was never released.

**Cause.** A page that is of no use to a fold was never held against the relay, since an honest one may have trimmed those records meanwhile. That was harmless while a share gave its fold up. Now that [a share waits for it](../presenting-snapshots.md), the admin stayed at the liar for good.

**Fix.** While a share waits, such a page counts like any useless answer, so the device soon tries another relay.

**Test.** `so_it_does_although_a_liar_gives_its_fold_empty_pages` in `crates/sim/tests/edits/entrances.rs`, and the seed.

**Cost.** A share that meets several trims in a row may leave an honest relay.
