# After 65 shares with an editor away, an early guest is served deleted content

A model tester found it at b034537d. It is a gap in [presented snapshots](../presenting-snapshots.md), where 0.6.0 leaked at the first share.

**How it shows.** The editor Bob stays away. Ann deletes something and adds a viewer, 66 times, and the first deletion is of 375 kB. Only then do the guests read. By the relays' `backfill_bytes_total`, the first is served 481 kB and the third 62 kB.
That showed in 3 of 3 runs. After five shares the first guest is served 7.5 kB. A search of a guest's files in a like run found no plaintext.

**Cause.** Past 64, `Snapshots::limit_unconfirmed` in `crates/relay/src/owner/space/snapshot_list.rs` drops the second-oldest presented snapshot. What that hid from its newcomers is then served to them.

**Fix.** The latest presented snapshot [takes over the users of earlier ones](../presenting-snapshots.md#keeping-it-hidden), so only the first and the last need a place on the list.

**Test.** `early_guests_get_nothing_deleted_after_more_shares_than_a_relay_lists`.
