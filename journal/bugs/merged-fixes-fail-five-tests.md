# Merged fixes failed five tests

**Found by** `.ci/run` on 37a6d571 and 4e2fea6b. All five had passed at d320f795, and a sixth failed once. Each fix's author had run only part of the suites after the last rebase.

| Test | Cause | Fix |
|---|---|---|
| `every_saved_edit_can_be_had_back_after_wrong_snapshots` | Automatic objections met two old bugs: [one lost an edit](wrong-round-hides-the-right-start.md), and [one an attachment](two-quick-rounds-erase-an-attachment.md). | Both are fixed in the product. |
| The two viewer tests of `overlaps.rs` | Since 511e65e9 a restarted author left its unsaved edits unmerged, even for a relay that never had them, so the record that the tests need never arose. | A stamp names the relays that it was sent to. |
| `every_message_keeps_its_bytes` | A field was renamed, and samples are drawn from fields' names. Only the value of one flag differed. | The sample is pinned again. |
| `what_a_member_has_stored_at_another_relay_counts_against_the_quota` | Its probe of four bytes fell under [the reserve for small edits](paste-fills-a-small-quota.md). | It probes with a large edit and a small one, each against its limit. |
| `a_revoked_device_and_one_that_it_links_hear_of_no_new_group` | Probably its one fetch, from a puppet that keeps changing relay, got no answer, as 11 of 3,584 did not. The test itself passed 330 runs under load. | It asks until it has an answer. |

Since then every suite of the simulator has been run before a change of behaviour was merged.
