//! Two relays' signatures that a snapshot is confirmed, which travel with its notices.
//!
//! Notices alone convince nobody once the board's writers have changed. Without these, a reader or a relay that has
//! missed the trim would need two relays in reach that have not.

use bytes::Bytes;
use tessellate_storage::Store;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::record::{Endorsement, Record, SnapshotNotice};
use tessellate_wire::{BoardId, Hash, NodeId, RelaySigned, encode};

use super::snapshot_list::Snapshot;
use crate::owner::shared::Shared;

impl<S: Store> Shared<S> {
    /// Call it on confirming, since readers are then offered no older snapshot, and again on trimming.
    /// A [presented](super::presented) snapshot is endorsed as such, until it is confirmed.
    pub(super) fn seek_endorsements(&mut self, board: BoardId, snapshot: &mut Snapshot) {
        let statement = Endorsement { board, snapshot: snapshot.endorsed_digest() };
        let own = self.cx.signer.sign(statement);
        snapshot.keep_endorsement(own.clone());
        for relay in self.cx.id.relay.others().filter(|_| !snapshot.is_endorsed()) {
            let peer = self.cx.federation.owner(relay, board.shard());
            // A peer that confirmed it first has asked too soon.
            self.cx.send(peer, Lane::Live, &PeerMessage::Endorsement(own.clone()));
            self.cx.send(peer, Lane::Live, &PeerMessage::AskEndorsement(statement));
        }
    }

    pub(in crate::owner) fn endorse(&mut self, asker: NodeId, statement: Endorsement) {
        if self.may_read_snapshots(statement.board)
            && self.confirmed_snapshots(statement.board).contains(&statement.snapshot)
        {
            self.cx.send(asker, Lane::Live, &PeerMessage::Endorsement(self.cx.signer.sign(statement)));
        }
    }

    pub(in crate::owner) fn handle_endorsement(&mut self, endorsement: RelaySigned<Endorsement>) {
        let Endorsement { board, snapshot: digest } = endorsement.statement;
        if !self.may_read_snapshots(board) {
            return;
        }
        let mut snapshots = self.snapshots_of(board);
        let mut offered = snapshots.0.iter_mut().filter(|one| one.is_confirmed || one.is_presented);
        if let Some(snapshot) = offered.find(|one| one.endorsed_digest() == digest)
            && endorsement.is_valid(&self.cx.federation)
            && snapshot.keep_endorsement(endorsement)
        {
            self.save_snapshots(board, snapshots);
        }
    }

    fn may_read_snapshots(&self, board: BoardId) -> bool {
        self.cx.owns(board.shard()) && !self.heavy_reads.are_spent_on(board.group.0)
    }
}

impl Snapshot {
    /// What relays sign for, and name as witnesses.
    pub(super) fn endorsed_digest(&self) -> Hash {
        let digest = self.notice.digest();
        if self.is_confirmed { digest } else { SnapshotNotice::presented_digest(digest) }
    }

    /// Any endorsements so far say only that it is presented.
    pub(super) fn confirm(&mut self) {
        self.is_confirmed = true;
        self.records.retain(|record| Endorsement::parse(record).is_none());
    }

    /// Returns whether it was wanted.
    pub(super) fn keep_endorsement(&mut self, new: RelaySigned<Endorsement>) -> bool {
        let is_wanted = !self.is_endorsed() && self.endorsements().all(|known| known.relay != new.relay);
        self.records.extend(is_wanted.then(|| Bytes::from(encode(&Record::Endorsement(new)))));
        is_wanted
    }

    pub(super) fn is_endorsed(&self) -> bool {
        self.endorsements().count() >= Endorsement::NEEDED
    }

    fn endorsements(&self) -> impl Iterator<Item = RelaySigned<Endorsement>> {
        self.records.iter().filter_map(|record| Endorsement::parse(record))
    }
}
