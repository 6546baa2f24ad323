//! Putting together a relay's answer about [fenced edits](super::fenced), which comes in pages if the logs are long.

use tessellate_wire::device::Request;
use tessellate_wire::fenced::Fenced;
use tessellate_wire::log::Records;
use tessellate_wire::record::Record;
use tessellate_wire::{BoardId, DeviceId, Hash, Set, StreamId, Topic};

use crate::sealing::parse_authored;

/// A liar could make up any number. Relays ask for a snapshot hundreds of times sooner.
const MAX_DIGESTS: usize = 1 << 21;

pub(super) struct Pages {
    board: BoardId,
    from: Vec<(StreamId, u64)>,
    covers_all: bool,
    /// It proves what it holds, even while more is to come.
    pub so_far: Option<Box<Fenced>>,
    own_records: Set<Hash>,
    digests: usize,
}

impl Pages {
    pub fn new(board: BoardId, from: Vec<(StreamId, u64)>, covers_all: bool) -> Pages {
        Pages { board, from, covers_all, so_far: None, own_records: Set::default(), digests: 0 }
    }

    /// Whether some have come, and not the last.
    pub fn have_more(&self) -> bool {
        self.so_far.as_ref().is_some_and(|answer| !answer.rest.is_empty()) && self.digests < MAX_DIGESTS
    }

    pub fn question(&self) -> Request {
        Request::AskFenced {
            board: self.board,
            from: self.from.clone(),
            // The chains that have begun must go on.
            covers_all: self.covers_all || !self.own_records.is_empty(),
            after: self.so_far.as_ref().map(|answer| answer.rest.clone()).unwrap_or_default(),
        }
    }

    /// Returns whether it was the page that is due, or begins the answer to a repeated question.
    pub fn add(&mut self, page: Fenced, own: DeviceId) -> bool {
        let due = self.so_far.as_ref().filter(|_| self.have_more()).map_or(&[][..], |answer| &answer.rest);
        if page.after != due {
            return false;
        } else if page.after.is_empty() {
            (self.so_far, self.own_records, self.digests) = Default::default();
        }
        let (answer, topic) = (self.so_far.get_or_insert_default(), Topic::Board(self.board));
        let mut records = Vec::from(std::mem::take(&mut answer.records.0));
        for bytes in page.records.iter() {
            if parse_authored(bytes)
                .is_some_and(|record| record.header.author == own && record.is_signed_for(&topic))
                && self.own_records.insert(Record::digest(&topic, bytes))
            {
                Records::push(&mut records, bytes);
            }
        }
        self.digests += page.chains.iter().map(|(_, digests)| 2 + digests.len()).sum::<usize>();
        answer.chains.extend(page.chains);
        answer.fences.extend(page.fences);
        answer.fences.sort_by_key(|fence| std::cmp::Reverse(fence.statement.epoch));
        answer.fences.truncate(Fenced::MAX_FENCES);
        (answer.records, answer.tallied, answer.rest) = (Records(records.into()), page.tallied, page.rest);
        true
    }
}
