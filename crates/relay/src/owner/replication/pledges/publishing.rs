//! Putting pledges into their boards, where they are copied and repaired like any record.
//!
//! A signer publishes them with its fence. A pledge that waited in its rows would go with its disk.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use tessellate_storage::Store;
use tessellate_wire::log::Records;
use tessellate_wire::merkle::Tree;
use tessellate_wire::receipt::{Pledge, Receipt};
use tessellate_wire::record::Record;
use tessellate_wire::{BoardId, GroupId, Topic, decode, encode};

use super::review::pledge_rows;
use super::{BatchRow, EditLeaves};
use crate::owner::{Owner, Shared};

impl<S: Store> Owner<S> {
    /// Some of the group's writers have just lost the right.
    pub(in crate::owner) fn publish_pledges_of(&mut self, group: GroupId) {
        self.origin.seal_batches(&mut self.shared, &mut self.pledges);
        for number in self.pledges.numbers_of(&self.shared, group) {
            let Some((batch, receipts)) = read_batch(&self.shared, number) else { continue };
            let in_doubt =
                leaves_in_doubt(&mut self.shared, batch.edits.iter().filter(|it| it.board.group == group));
            if let Some(open) = self.pledges.open.get_mut(&batch.taken.statement.root) {
                open.is_in_doubt |= !in_doubt.is_empty();
            }
            let pledges = pledges_for(&mut self.shared, batch, &receipts, in_doubt);
            self.publish_pledges(pledges);
        }
    }

    pub(in crate::owner) fn publish_pledges(&mut self, pledges: Vec<(BoardId, Pledge)>) {
        for (board, pledge) in pledges {
            let (topic, record) = (Topic::Board(board), encode(&Record::Pledge(Box::new(pledge))));
            if self.shared.topic(&topic).handed_in.insert(Record::digest(&topic, &record)) {
                self.take(topic, Records::one(&record), None);
            }
        }
    }
}

/// `None` once the batch's rows are gone.
pub(super) fn read_batch(shared: &Shared<impl Store>, number: u64) -> Option<(BatchRow, Vec<Receipt>)> {
    let rows = pledge_rows(shared, number..number + 1, usize::MAX);
    let ((_, first), receipts) = rows.split_first()?;
    let batch = decode(first).expect("a batch's rows are written and deleted together");
    Some((batch, receipts.iter().filter_map(|(_, row)| decode(row).ok()).collect()))
}

/// The pledges for those of the batch's edits whose authors have lost the right to write.
pub(super) fn pledges_of(
    shared: &mut Shared<impl Store>,
    batch: BatchRow,
    receipts: &[Receipt],
) -> Vec<(BoardId, Pledge)> {
    let in_doubt = leaves_in_doubt(shared, &batch.edits);
    pledges_for(shared, batch, receipts, in_doubt)
}

fn leaves_in_doubt<'a>(
    shared: &mut Shared<impl Store>,
    edits: impl IntoIterator<Item = &'a EditLeaves>,
) -> BTreeMap<BoardId, Vec<u16>> {
    let mut in_doubt: BTreeMap<BoardId, Vec<u16>> = BTreeMap::new();
    for &EditLeaves { ref leaves, board, author, epoch } in edits {
        if shared.with_epochs(|epochs, host| epochs.has_lost_right_since(host, board.group, author, epoch)) {
            in_doubt.entry(board).or_default().extend(leaves.clone());
        }
    }
    in_doubt
}

fn pledges_for(
    shared: &mut Shared<impl Store>,
    BatchRow { taken, digests, .. }: BatchRow,
    receipts: &[Receipt],
    in_doubt: BTreeMap<BoardId, Vec<u16>>,
) -> Vec<(BoardId, Pledge)> {
    let mut published = Vec::new();
    let tree = (!in_doubt.is_empty()).then(|| Tree::new(digests));
    // The last receipts cover the most.
    let receipts: Vec<_> = receipts.iter().rev().map(|receipt| (receipt, OnceCell::new())).collect();
    for (board, mut leaves) in in_doubt {
        let topic = Topic::Board(board);
        let Some(tree) = tree.as_ref().filter(|_| shared.cx.owns(board.shard())) else { continue };
        for &(receipt, ref is_genuine) in &receipts {
            let is_covered = |leaf: &mut u16| {
                !receipt.statement.except.contains(leaf)
                    && *is_genuine.get_or_init(|| receipt.is_valid(&shared.cx.federation))
            };
            let covered: Vec<u16> = leaves.extract_if(.., is_covered).collect();
            if !covered.is_empty() && !shared.topic(&topic).is_gone() {
                let pledge =
                    Pledge { records: tree.prove(&covered), taken: taken.clone(), receipt: receipt.clone() };
                published.push((board, pledge));
            }
        }
    }
    published
}
