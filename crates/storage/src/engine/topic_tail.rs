//! What one tail has done to one topic.

use smallvec::SmallVec;
use tessellate_wire::log::{Head, LogId};

use super::tail::{Change, Place};
use crate::LogSpan;

#[derive(Clone, Default)]
pub struct TopicTail {
    /// Whatever older tails and the table hold of the topic is void.
    pub is_removed: bool,
    /// In order of their ids.
    pub logs: Vec<LogTail>,
}

#[derive(Clone)]
pub struct LogTail {
    pub id: LogId,
    /// The furthest trim, or the start.
    pub base: Head,
    /// The head after the last append, or the start.
    pub head: Head,
    pieces: SmallVec<[Piece; 4]>,
}

/// One append. A flush copies its records without having to decode it again.
#[derive(Clone, Copy)]
pub struct Piece {
    /// The log's position after it.
    pub end: u64,
    /// Of its change, which ends with the records.
    pub place: Place,
    pub record_bytes: u32,
}

impl TopicTail {
    /// Takes the topic's next change.
    pub fn add(&mut self, change: &Change, place: Place) {
        match *change {
            Change::Append { log, after, head, records, .. } => {
                let log = self.log_mut(log);
                log.head = head;
                if head.position > after.position {
                    log.pieces.push(Piece { end: head.position, place, record_bytes: records.len() as u32 });
                }
            }
            Change::Trim(_, log, base) => {
                let log = self.log_mut(log);
                log.base = further(log.base, base);
            }
            Change::Remove(_) => *self = TopicTail { is_removed: true, logs: Vec::new() },
            Change::Put(..) | Change::Delete(_) => {}
        }
    }

    pub fn log(&self, id: LogId) -> Option<&LogTail> {
        self.logs.get(self.logs.binary_search_by_key(&id, |log| log.id).ok()?)
    }

    /// Brings the topic's spans from before this tail to after it.
    pub fn apply(&self, spans: &mut Vec<LogSpan>) {
        if self.is_removed {
            spans.clear();
        }
        for log in &self.logs {
            let index = spans.binary_search_by_key(&log.id, |span| span.log).unwrap_or_else(|index| {
                spans.insert(index, LogSpan { log: log.id, base: Head::START, head: Head::START });
                index
            });
            let span = &mut spans[index];
            span.base = further(span.base, log.base);
            span.head = further(further(span.head, log.head), span.base);
        }
    }

    fn log_mut(&mut self, id: LogId) -> &mut LogTail {
        let index = self.logs.binary_search_by_key(&id, |log| log.id).unwrap_or_else(|index| {
            let log = LogTail { id, base: Head::START, head: Head::START, pieces: SmallVec::new() };
            self.logs.reserve_exact(usize::from(self.logs.is_empty()));
            self.logs.insert(index, log);
            index
        });
        &mut self.logs[index]
    }
}

impl LogTail {
    pub fn pieces_after(&self, position: u64) -> &[Piece] {
        &self.pieces[self.pieces.partition_point(|piece| piece.end <= position)..]
    }
}

fn further(current: Head, other: Head) -> Head {
    if other.position > current.position { other } else { current }
}
