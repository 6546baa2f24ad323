//! For load generators: reports each edit once and in order, without checking, opening or keeping it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tessellate_wire::record::Kind;
use tessellate_wire::{GroupId, Map};

use super::replica::{StreamKey, stream_of};
use crate::context::Core;
use crate::sealing::{edits_of, parse_authored};
use crate::{Edits, Event, Store};

#[derive(Default)]
pub(super) struct Tally {
    streams: Map<StreamKey, u64>,
    early: BTreeMap<(StreamKey, u64), (Edits, u64)>,
    /// Trimmed records were skipped, so a stream may start anywhere.
    has_skipped: bool,
}

impl Tally {
    pub fn after_skip() -> Tally {
        Tally { has_skipped: true, ..Tally::default() }
    }

    pub fn handle_record<S: Store>(&mut self, core: &mut Core<S>, group: GroupId, record: &[u8]) {
        let Some(record) = parse_authored(record).filter(|record| record.header.kind == Kind::Edit) else {
            return;
        };
        let Some(edits) = edits_of(&record).filter(|edits| edits.first.author != core.id) else { return };
        let stream = stream_of(&edits);
        let next =
            self.streams.entry(stream).or_insert(if self.has_skipped { edits.first.sequence } else { 0 });
        let mut candidate = Some((edits, record.header.epoch));
        if edits.first.sequence > *next {
            self.early.extend(candidate.take().map(|early| ((stream, edits.first.sequence), early)));
        }
        while let Some((edits, epoch)) = candidate {
            if edits.sequences().end > *next {
                let edits = edits.starting_at(*next);
                *next = edits.sequences().end;
                core.context.emit(Event::Merged { group, edits, epoch, update: Bytes::new() });
            }
            let ready = self.early.range((stream, 0)..=(stream, *next)).next().map(|(key, _)| *key);
            candidate = ready.and_then(|key| self.early.remove(&key));
        }
    }
}
