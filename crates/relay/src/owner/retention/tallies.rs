//! Proving from a snapshot's tally how many edits of a stream count.

use tessellate_storage::Store;
use tessellate_wire::record::Endorsement;
use tessellate_wire::tally::{Key, MAX_COUNTS, TALLY_STREAM, Tallied, Tally};
use tessellate_wire::{BoardId, Set};

use super::snapshot_list::Snapshot;
use crate::owner::shared::Shared;

const MAX_PROVED: usize = 256;

impl<S: Store> Shared<S> {
    pub(in crate::owner) fn prove_tallied(&self, board: BoardId, keys: &Set<Key>) -> Vec<Tallied> {
        let prove = |Snapshot { notice, records, .. }: &Snapshot| {
            let lists = self.read_lists(board, notice, TALLY_STREAM).map(|(_, counts)| Tally(counts));
            let (tree, tally) =
                lists.map(|tally| (tally.tree(), tally)).find(|(tree, _)| tree.root() == notice.tally)?;
            let wanted = (0..MAX_COUNTS as u16).zip(tally.0).filter(|(_, (key, _))| keys.contains(key));
            let (leaves, counts): (Vec<u16>, Vec<_>) = wanted.take(MAX_PROVED).unzip();
            let endorsements = records.iter().filter(|record| Endorsement::parse(record).is_some()).collect();
            (!counts.is_empty()).then(|| Tallied {
                counts,
                proof: tree.prove(&leaves),
                notice: notice.hash(),
                endorsements,
            })
        };
        self.snapshots_of(board).standing().filter_map(prove).collect()
    }
}
