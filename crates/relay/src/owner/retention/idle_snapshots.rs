//! Telling the notices that follow a snapshot from edits. A full group gets a new snapshot for any edit, and writers
//! at several relays leave more notices than the two that it takes.

use tessellate_storage::Store;
use tessellate_wire::log::records_under;
use tessellate_wire::record::{Kind, Record, SnapshotNotice};
use tessellate_wire::{BlobId, BoardId, Topic, decode};

use super::snapshot_list::{Snapshot, Snapshots};
use crate::owner::shared::Shared;

/// Beyond this many, notices alone are worth a trim.
const MOST_NOTICES: usize = 64;
/// Only the next trim frees a snapshot that was proposed too late. Writers make none for less than this.
const LEAST_SAVING_BYTES: u64 = 16 << 10;

/// What was last found to follow a snapshot.
pub(super) struct Sequel {
    blob: BlobId,
    /// The length of the logs then, unless it was more than notices.
    idle_at: Option<u64>,
}

impl<S: Store> Shared<S> {
    /// The standing ones in whose place a new snapshot would free nothing.
    pub(super) fn idle_snapshots(&mut self, board: BoardId, listed: &Snapshots) -> Vec<BlobId> {
        let topic = Topic::Board(board);
        let state = self.topic(&topic);
        let (total, mut known) =
            (records_under(&state.heads()), std::mem::take(&mut state.snapshots.sequels));
        known.retain(|sequel| sequel.idle_at.is_none_or(|length| length == total));
        let sequel_of = |one: &Snapshot| {
            let blob = one.notice.blob;
            let known = known.iter().find(|sequel| sequel.blob == blob).map(|sequel| sequel.idle_at);
            Sequel { blob, idle_at: known.unwrap_or_else(|| self.is_idle(board, one).then_some(total)) }
        };
        let sequels = Vec::from_iter(listed.standing().map(sequel_of));
        let idle =
            sequels.iter().filter(|sequel| sequel.idle_at.is_some()).map(|sequel| sequel.blob).collect();
        self.topic(&topic).snapshots.sequels = sequels;
        idle
    }

    fn is_idle(&self, board: BoardId, snapshot: &Snapshot) -> bool {
        let topic = Topic::Board(board);
        let logs = self.store.logs(&topic);
        let places = logs.iter().flat_map(|span| {
            (snapshot.head_of(span.log).position..span.head.position).map(|position| (span.log, position))
        });
        let places = Vec::from_iter(places.take(MOST_NOTICES + 1));
        let is_harmless = |record: &[u8]| {
            self.heavy_reads.count(board.group.0, record.len());
            notice_in(record)
                .is_some_and(|it| it.bytes <= snapshot.notice.bytes.saturating_add(LEAST_SAVING_BYTES))
        };
        places.len() <= MOST_NOTICES
            && places.into_iter().all(|(log, position)| {
                self.store
                    .read(&topic, log, position, 0)
                    .is_some_and(|run| run.records.iter().all(is_harmless))
            })
    }
}

fn notice_in(record: &[u8]) -> Option<SnapshotNotice> {
    let Ok(Record::Authored(record)) = Record::parse(record) else { return None };
    decode(record.body).ok().filter(|_| record.header.kind == Kind::Snapshot)
}
