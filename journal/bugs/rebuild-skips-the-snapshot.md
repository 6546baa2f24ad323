# A rebuild that skipped the snapshot left members with different boards

**Found by** seeds 95063392 and 95030258 at commit 62f503c5. It takes rival edits.

**Cause.** A rebuild counted as having started from the newest snapshot, even if records had got in first.

**Fix.** The board [stores where its reading started](../reading-afresh.md#where-a-reading-starts), and compares each offer with that.

**Tests.** `a_page_from_before_a_rebuild_does_not_take_the_snapshots_place` and `a_board_with_rivals_starts_again_from_a_snapshot_that_its_relay_offers_late`.
