//! Checking a page's signatures together, which takes under half the time.

use tessellate_wire::Topic;
use tessellate_wire::crypto::hold_together;
use tessellate_wire::record::Authored;

/// Fewer are quicker one by one.
const LEAST_BATCH: usize = 4;

/// `false` if any signature is bad, or if there are too few to be worth it. The caller then checks each.
pub(super) fn are_all_signed(topic: &Topic, records: &[Authored]) -> bool {
    let signed =
        |record: &Authored| (record.header.author.key(), record.signed_hash(topic).0, record.signature);
    records.len() >= LEAST_BATCH && hold_together(records.iter().map(signed))
}
