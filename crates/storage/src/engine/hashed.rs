//! The heads inside the chunks that were last read, so that none is hashed twice.
//!
//! A chunk stores only the head before it, and a backlog asks for nearly every one inside. What is kept is compared with
//! the chunk's bytes, so no trim or removal can outdate it.

use std::cell::RefCell;

use tessellate_wire::log::Head;
use tessellate_wire::record::Record;
use tessellate_wire::{Hash, Map, Topic, codec};

/// Fewer are hashed about as quickly as they are kept.
const LEAST_BYTES: usize = 1 << 10;
const MOST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Hashed {
    /// By the head before each.
    chunks: Map<(Topic, u64, Hash), Start>,
    /// Of the records that were hashed since it was last empty, and their heads.
    bytes: usize,
}

/// A chunk's first records.
#[derive(Default)]
struct Start {
    records: Vec<u8>,
    /// Where each record ends, and the head after it.
    heads: Vec<(usize, Head)>,
}

/// The head after these encoded records, which follow `before`.
pub fn head_after(hashed: Option<&RefCell<Hashed>>, topic: &Topic, before: Head, records: &[u8]) -> Head {
    match hashed.filter(|_| records.len() >= LEAST_BYTES) {
        Some(hashed) => hashed.borrow_mut().head_after(topic, before, records),
        None => heads_in(topic, before, records).last().map_or(before, |(_, head)| head),
    }
}

impl Hashed {
    fn head_after(&mut self, topic: &Topic, before: Head, records: &[u8]) -> Head {
        if self.bytes > MOST_BYTES {
            *self = Hashed::default();
        }
        let start = self.chunks.entry((*topic, before.position, before.hash)).or_default();
        if !records.starts_with(&start.records) && !start.records.starts_with(records) {
            *start = Start::default();
        }
        let (known, head) = start.heads.last().copied().unwrap_or((0, before));
        for (end, head) in heads_in(topic, head, records.get(known..).unwrap_or_default()) {
            let record = &records[start.records.len()..known + end];
            self.bytes += record.len() + size_of::<(usize, Head)>();
            start.records.extend_from_slice(record);
            start.heads.push((known + end, head));
        }
        let count = start.heads.partition_point(|(end, _)| *end <= records.len());
        start.heads[..count].last().map_or(before, |(_, head)| *head)
    }
}

fn heads_in(topic: &Topic, mut head: Head, records: &[u8]) -> impl Iterator<Item = (usize, Head)> {
    let mut rest = records;
    std::iter::from_fn(move || {
        let (record, unread) = codec::decode_first::<&[u8]>(rest).ok()?;
        (head, rest) = (head.next(&Record::digest(topic, record)), unread);
        Some((records.len() - rest.len(), head))
    })
}

#[cfg(test)]
mod tests {
    use tessellate_wire::GroupId;
    use tessellate_wire::log::Records;

    use super::*;

    #[test]
    fn each_record_is_hashed_once_in_any_order_and_another_story_gets_its_own_heads() {
        let (topic, mut hashed) = (Topic::of_group(GroupId([1; 32])), Hashed::default());
        let mut hashed_for = |story: u8, counts: &[u8]| {
            let earlier = hashed.bytes;
            for count in counts {
                let records: Records = (0..*count).map(|nth| [nth ^ story; 99]).collect();
                let head = Head::START.followed_by(&Record::digests_in(&topic, records.iter()));
                assert_eq!(hashed.head_after(&topic, Head::START, &records.0), head);
            }
            (hashed.bytes - earlier) / (100 + size_of::<(usize, Head)>())
        };
        assert_eq!(hashed_for(0, &[50, 20, 200, 0, 199, 1, 200]), 200);
        assert_eq!(hashed_for(1, &[30, 10]), 30);
    }
}
