//! Objecting to a board's snapshots, and what relays hand back so that they can be computed again.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::log::Records;
use crate::record::{Kind, Record};
use crate::{BoardId, DeviceId, Topic, decode};

/// Snapshots build on each other, so a mistake in one is in all that follow. A new round leaves those behind, and
/// starts again from what relays have retained.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round {
    pub number: u64,
    /// How many records lay under the largest snapshot that it started from.
    pub from: u64,
}

impl Round {
    /// Whether it has left behind a snapshot of that round and of so many records.
    pub fn voids(self, number: u64, records: u64) -> bool {
        number < self.number && records > self.from
    }
}

/// "The snapshots of this round may be wrong." Any member may put it in a board's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Objection {
    pub round: u64,
}

impl Objection {
    /// With its author, if the record is one and its signature is good.
    pub fn in_record(board: BoardId, record: &[u8]) -> Option<(DeviceId, Objection)> {
        let Ok(Record::Authored(record)) = Record::parse(record) else { return None };
        let objection = decode(record.body).ok().filter(|_| record.header.kind == Kind::Objection)?;
        record.is_signed_for(&Topic::Board(board)).then_some((record.header.author, objection))
    }
}

/// What a relay tells a board's subscriber while an objection holds the board's trims.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retained {
    /// The signed notices of the replaced snapshots that the subscriber may still start from.
    pub snapshots: Records,
    /// A record that objects to the newest round, if there is one.
    pub objection: Option<Bytes>,
    /// The fewest records under a snapshot that a new round starts from, if the subscriber may read from there.
    pub next_from: Option<u64>,
    /// A further objection by the subscriber's user would change nothing, and is refused.
    pub has_objected: bool,
    /// The subscriber's user is a viewer that has objected to this round or an earlier one.
    pub has_doubted: bool,
    /// Only one writing user may read from where the new round should start, so no other can compute it again.
    pub has_one_early_writer: bool,
}
