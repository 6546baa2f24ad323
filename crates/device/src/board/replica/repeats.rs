//! Records under numbers that are merged already. Nearly all were merely sent again, and are dropped.
//!
//! But a writer may have signed two edits under one number, and members read either first. So a repeat that says
//! anything new is a *rival*, which waits and counts like any other record.

use bytes::Bytes;
use tessellate_wire::Topic;

use super::opening::{part_of, unless_malformed};
use super::{Replica, parse_edit, stream_of};
use crate::Store;
use crate::context::Core;
use crate::fragment::LargeEditName;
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
        let (repeats, topic) = (std::mem::take(&mut self.repeats), Topic::Board(self.board));
        self.is_sifting_due = false;
        let mut holds: Vec<Holds> = repeats.iter().map(|repeat| self.look_into(core, repeat)).collect();
        let are_known = are_known(&holds, &has);
        for (repeat, holds) in repeats.iter().zip(&mut holds) {
            let is_signed = || parse_edit(&repeat.record).is_some_and(|(it, _)| it.is_signed_for(&topic));
            if matches!(holds, Holds::Nothing)
                || (are_known && matches!(holds, Holds::Update(_)))
                || !is_signed()
            {
                *holds = Holds::Nothing;
            }
        }
        find_news(&mut holds, &has);
        let known = self.rivals.len();
        for (Arrival { record, digest, place }, holds) in repeats.into_iter().zip(holds) {
            let Some((_, edits)) = parse_edit(&record) else { continue };
            let key = (stream_of(&edits), edits.first.sequence, digest);
            match holds {
                Holds::Nothing | Holds::Update(_) => _ = self.release(&key),
                Holds::Unknown => self.hold(key, &record, place),
                Holds::News => {
                    self.hold(key, &record, place);
                    self.rivals.insert(digest);
                }
            }
        }
        self.rivals.len() > known
    }

    /// Has the next sifting look at each rival again.
    pub fn forget_rivals(&mut self) {
        self.rivals.clear();
    }

    fn look_into<S: Store>(&self, core: &mut Core<S>, repeat: &Arrival) -> Holds {
        let Some((record, edits)) = parse_edit(&repeat.record) else { return Holds::Nothing };
        let Some(key) = core.content_key(self.board.group, record.header.epoch) else {
            return Holds::Unknown;
        };
        match self.payload(&record, &key) {
            Some(Payload::Update(update)) => Holds::Update(unless_malformed(update)),
            Some(Payload::Blob(blob) | Payload::Release(blob)) if !self.pending.has_spent(blob) => {
                Holds::News
            }
            Some(Payload::Fragment(fragment)) => match part_of(&record, fragment) {
                Some(part) if self.lacks_part(&part) => Holds::News,
                _ => Holds::Nothing,
            },
            Some(Payload::Abandon(root))
                if self.lacks_abandonment(&LargeEditName::new(edits.last(), root), repeat.digest) =>
            {
                Holds::News
            }
            _ => Holds::Nothing,
        }
    }
}

fn are_known(holds: &[Holds], has: &impl Fn(&[&[u8]]) -> bool) -> bool {
    let updates = holds.iter().filter_map(|holds| match holds {
        Holds::Update(update) => Some(&update[..]),
        _ => None,
    });
    let updates: Vec<&[u8]> = updates.collect();
    updates.is_empty() || has(&updates)
}

/// By halves, since each look is a pass over the board.
fn find_news(holds: &mut [Holds], has: &impl Fn(&[&[u8]]) -> bool) {
    match holds {
        _ if are_known(holds, has) => {}
        [only] => *only = Holds::News,
        _ => {
            let (front, back) = holds.split_at_mut(holds.len() / 2);
            [front, back].into_iter().for_each(|half| find_news(half, has));
        }
    }
}
