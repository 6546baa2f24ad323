//! Records under numbers that are merged already. Nearly all were merely sent again, and are dropped.
//!
//! But a writer may have signed two edits under one number, and members read either first. So a repeat that says
//! anything new is a *rival*, which waits and counts like any other record.

use bytes::Bytes;
use tessellate_wire::Topic;

use super::opening::unless_malformed;
use super::{Replica, parse_edit, stream_of};
use crate::Store;
use crate::context::Core;
use crate::reading::cursor::Arrival;
use crate::sealing::Payload;

/// What a repeat holds, as far as can be told without the board.
enum Holds {
    Nothing,
    Update(Bytes),
    News,
    /// Its key has yet to come.
    Unknown,
}

impl Replica {
    /// Drops the repeats whose updates the board `has`, which takes a pass over it. Returns whether there is a new rival.
    pub fn sift_repeats<S: Store>(&mut self, core: &mut Core<S>, has: impl Fn(&[&[u8]]) -> bool) -> bool {
        let repeats = std::mem::take(&mut self.repeats);
        self.is_sifting_due = false;
        let mut holds: Vec<Holds> =
            repeats.iter().map(|repeat| self.look_into(core, &repeat.record)).collect();
        compare(&mut holds, &has);
        let known = self.rivals.len();
        for (Arrival { record, digest, place }, holds) in repeats.into_iter().zip(holds) {
            let Some((parsed, edits)) = parse_edit(&record) else { continue };
            let key = (stream_of(&edits), edits.first.sequence, digest);
            if matches!(holds, Holds::Nothing) {
                self.release(&key);
            } else if self.pending.waiting.contains_key(&key)
                || parsed.is_signed_for(&Topic::Board(self.group))
            {
                self.hold(key, &record, place);
                self.rivals.extend(matches!(holds, Holds::News).then_some(digest));
            }
        }
        self.rivals.len() > known
    }

    fn look_into<S: Store>(&self, core: &mut Core<S>, record: &[u8]) -> Holds {
        let Some((record, _)) = parse_edit(record) else { return Holds::Nothing };
        let Some(key) = core.content_key(self.group, record.header.epoch) else { return Holds::Unknown };
        match self.payload(&record, &key) {
            Some(Payload::Update(update)) => Holds::Update(unless_malformed(update)),
            Some(Payload::Blob(blob) | Payload::Release(blob)) if !self.pending.has_spent(blob) => {
                Holds::News
            }
            _ => Holds::Nothing,
        }
    }
}

/// Settles all the updates in one pass if none is new, and otherwise by halves.
fn compare(holds: &mut [Holds], has: &impl Fn(&[&[u8]]) -> bool) {
    let updates = holds.iter().filter_map(|holds| match holds {
        Holds::Update(update) => Some(&update[..]),
        _ => None,
    });
    let updates: Vec<&[u8]> = updates.collect();
    let are_known = updates.is_empty() || has(&updates);
    if are_known || updates.len() == 1 {
        let compared = holds.iter_mut().filter(|holds| matches!(holds, Holds::Update(_)));
        return compared.for_each(|holds| *holds = if are_known { Holds::Nothing } else { Holds::News });
    }
    let (front, back) = holds.split_at_mut(holds.len() / 2);
    [front, back].into_iter().for_each(|half| compare(half, has));
}
