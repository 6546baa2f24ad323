//! Checking a page's signatures together, which takes under half the time.

use std::sync::LazyLock;
use std::thread;

use tessellate_wire::Topic;
use tessellate_wire::crypto::batch::LEAST_BATCH;
use tessellate_wire::crypto::hold_together;
use tessellate_wire::record::Authored;

/// Fewer are not worth a thread.
const LEAST_SHARE: usize = 256;

/// Signatures are half of the work of reading a long history. A browser has only the one thread.
static THREADS: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, |processors| processors.get().min(4)));

/// `false` if any signature is bad, or if there are too few to be worth it. The caller then checks each.
pub(super) fn are_all_signed(topic: &Topic, records: &[Authored]) -> bool {
    match records.len() / LEAST_SHARE {
        0 | 1 => records.len() >= LEAST_BATCH && hold(topic, records),
        shares => hold_in_shares(topic, records, shares.min(*THREADS)),
    }
}

fn hold_in_shares(topic: &Topic, records: &[Authored], shares: usize) -> bool {
    if shares == 1 {
        return hold(topic, records);
    }
    let (first, rest) = records.split_at(records.len() / shares);
    thread::scope(|scope| {
        match thread::Builder::new().spawn_scoped(scope, || hold_in_shares(topic, rest, shares - 1)) {
            Ok(helper) => hold(topic, first) & helper.join().unwrap_or(false),
            Err(_) => hold(topic, records),
        }
    })
}

fn hold(topic: &Topic, records: &[Authored]) -> bool {
    let signed =
        |record: &Authored| (record.header.author.key(), record.signed_hash(topic).0, record.signature);
    hold_together(records.iter().map(signed))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tessellate_wire::record::{Header, Kind, Record};
    use tessellate_wire::{DeviceId, Rng, SecretKey, StreamId};

    use super::*;
    use crate::sealing::parse_authored;

    #[test]
    fn a_forgery_is_found_in_any_threads_share() {
        let (topic, key) = (
            Topic::of_group(tessellate_wire::GroupId([1; 32])),
            SecretKey::generate(&mut Rng::seed_from_u64(1)),
        );
        let (author, stream) = (DeviceId(key.public().0), StreamId([0; 8]));
        let header = |sequence| Header { kind: Kind::Edit, epoch: 0, author, stream, sequence };
        let bytes: Vec<_> = (0..11).map(|nth| Record::author(&topic, header(nth), b"edit", &key)).collect();
        let records: Vec<_> = bytes.iter().filter_map(|record| parse_authored(record)).collect();
        for shares in 1..=4 {
            assert!(hold_in_shares(&topic, &records, shares));
            for forged in 0..records.len() {
                let mut records = records.clone();
                records[forged].body = b"other";
                assert!(!hold_in_shares(&topic, &records, shares), "record {forged} of {shares} shares");
            }
        }
    }
}
