//! Saving what this node has signed for from a trim that may follow another story.
//!
//! A node that returns to find a log trimmed beyond its own copy cannot check that the snapshot began with that
//! copy. If the origin lied, a record that only the two of them signed for is in no snapshot. So the node takes
//! such records again, in its own log. Usually they are repeats, which readers drop.

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{LogId, Records};
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{BoardId, Hash, Set, Topic};

use super::{BatchRow, Pledges, row_id};
use crate::owner::Shared;
use crate::owner::replication::absorb::branches_of;
use crate::owner::rows::Table;

const READ_BYTES: usize = 128 * 1024;

impl Pledges {
    /// Call it before a peer's trim replaces this node's copy of a log. Returns the records to take again.
    pub fn rescue(&mut self, shared: &mut Shared<impl Store>, board: BoardId, log: LogId) -> Vec<Records> {
        let topic = Topic::Board(board);
        let state = shared.topic(&topic);
        let Some(LogSpan { base, .. }) = state.span(log).copied().filter(|span| span.head != span.base)
        else {
            return Vec::new();
        };
        // After a known lie the whole copy is in doubt. Otherwise it is from the first pledged record on.
        let mut is_in_doubt = branches_of(state, log.relay) > 0;
        let (pledged, mut position) = (self.pledged_digests(shared, board), base.position);
        let mut rescued = Vec::new();
        while let Some(run) = (is_in_doubt || !pledged.is_empty())
            .then(|| shared.store.read(&topic, log, position, READ_BYTES))
            .flatten()
        {
            position += run.records.iter().count() as u64;
            let handed_in = &mut shared.topic(&topic).handed_in;
            let is_rescued = |record: &&[u8]| {
                let digest = Record::digest(&topic, record);
                is_in_doubt |= pledged.contains(&digest);
                is_in_doubt
                    && Header::of(record).is_some_and(|header| header.kind == Kind::Edit)
                    && handed_in.insert(digest)
            };
            rescued.push(run.records.iter().filter(is_rescued).collect());
        }
        rescued
    }

    fn pledged_digests(&mut self, shared: &mut Shared<impl Store>, board: BoardId) -> Set<Hash> {
        let numbers = self.numbers_of(shared, board.group).into_iter();
        let rows = numbers.filter_map(|number| Table::Pledges.get(&shared.store, &row_id(number, 0)));
        rows.flat_map(|row: BatchRow| row.digests).collect()
    }
}
