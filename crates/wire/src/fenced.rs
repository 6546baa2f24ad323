//! Evidence for a former writer of which of its own edits count.

use serde::{Deserialize, Serialize};

use crate::ids::{MAJORITY, RELAYS};
use crate::log::{Head, LogId, Records};
use crate::record::{Fence, Record};
use crate::tally::Tallied;
use crate::{BoardId, Federation, Hash, Map, RelaySigned, Topic};

/// It proves itself, so any one relay can supply it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fenced {
    /// The asker's own.
    pub records: Records,
    /// Pieces of logs, each as a head and the digests that follow it. They lead from the records to fenced heads.
    pub chains: Vec<(Head, Vec<Hash>)>,
    pub fences: Vec<RelaySigned<Fence>>,
    /// For edits whose records a snapshot has replaced.
    pub tallied: Vec<Tallied>,
    /// As in the question.
    pub after: Vec<(LogId, u64)>,
    /// The logs that are left for the next page, each with the position up to which it has been searched.
    pub rest: Vec<(LogId, u64)>,
}

impl Fenced {
    pub const MAX_FENCES: usize = 32;

    /// For each digest under the fences of a majority, the newest epoch among those that make it one. Members need
    /// only two, but a liar may show its fence to the asker alone.
    pub fn epochs(&self, board: BoardId, federation: &Federation) -> FencedIn {
        let mut fences: Vec<_> = self.fences.iter().take(Fenced::MAX_FENCES).collect();
        fences.retain(|fence| fence.statement.board == board && fence.is_valid(federation));
        let mut ends = Map::<Hash, Vec<(usize, u64)>>::default();
        for RelaySigned { statement, relay, .. } in fences {
            for (_, head) in &statement.heads {
                ends.entry(head.hash).or_default().push((relay.index(), statement.epoch));
            }
        }
        let mut found = Map::default();
        for (after, digests) in self.chains.iter().rev() {
            let step = |head: &mut Head, digest| {
                *head = head.next(digest);
                Some(head.hash)
            };
            let (hashes, mut epochs): (Vec<Hash>, _) =
                (digests.iter().scan(*after, step).collect(), [u64::MAX; RELAYS]);
            let mut pass = |hash: &Hash| {
                for &(relay, epoch) in ends.get(hash).into_iter().flatten() {
                    epochs[relay] = epochs[relay].min(epoch);
                }
                epochs
            };
            for (digest, hash) in digests.iter().zip(hashes).rev() {
                let epoch = *pass(&hash).select_nth_unstable(MAJORITY - 1).1;
                found.extend((epoch < u64::MAX).then_some((*digest, epoch)));
            }
            // An earlier page's piece may end here.
            let epochs = pass(&after.hash);
            ends.insert(after.hash, epochs.into_iter().enumerate().collect());
        }
        FencedIn(Topic::Board(board), found)
    }
}

/// What a [`Fenced`] has proved.
pub struct FencedIn(Topic, Map<Hash, u64>);

impl FencedIn {
    /// Whether a majority of relays held the record before they knew of this epoch.
    pub fn precedes(&self, record: &[u8], epoch: u64) -> bool {
        self.1.get(&Record::digest(&self.0, record)).is_some_and(|fenced| *fenced <= epoch)
    }
}
