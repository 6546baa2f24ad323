//! Keeping records from overtaking a removal on their way between relays.
//!
//! Records travel with the last revocation that their sender knew, and a relay stores none of them until it holds
//! that epoch. So whatever it serves or passes on, by any path, came with no newer revocation than it enforces.
//! While a removal waits for a late relay, they travel with that one, and its proposal will do in place of the epoch.
//! A relay that claims a false epoch holds up only what it sends itself.

use tessellate_storage::Store;
use tessellate_wire::log::Records;
use tessellate_wire::peer::RemovalMark;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BoardId, GroupId, NodeId, Refusal, Topic};

use super::Owner;
use super::shared::Shared;
use crate::epochs::{Access, Epochs};
use crate::timers::SILENCE;

/// For a reader whose removal may be committing.
pub(super) const SUSPENDED: Refusal = Refusal::Later { retry_ms: 200 };

impl<S: Store> Owner<S> {
    /// A node that may have missed a removal takes and serves none of the group's records until it has asked.
    pub(super) fn check_briefed(&mut self, group: GroupId) -> Result<(), Refusal> {
        let shard = group.shard().0;
        if !self.is_briefing_due() || self.shared.cx.peers.followed_throughout.contains(&shard) {
            return Ok(());
        }
        let shared = &mut self.shared;
        let (peers, now) = (&shared.cx.peers, shared.cx.now());
        let heard = peers.heard_relays(&(shard..shard + 1).into(), now);
        if shared.with_epochs(|epochs, host| epochs.is_briefed_on(host, group, heard)) {
            return Ok(());
        }
        Err(Refusal::Later { retry_ms: 50 + shared.cx.own_lag().as_millis() as u32 })
    }

    pub(super) fn is_briefing_due(&mut self) -> bool {
        let (peers, now) = (&self.shared.cx.peers, self.shared.cx.now());
        let Some(since) = peers.rejoined_at() else { return false };
        // Repair counts only the peers that answer heartbeats, which one that has just returned does not yet.
        let is_repaired = || now - since > SILENCE && self.follower.pulled_until(peers, now) >= Some(since);
        self.shared.epochs.briefing.is_due(since, is_repaired)
    }
}

impl<S: Store> Shared<S> {
    /// What to send with the topic's records.
    pub(super) fn removal_mark(&mut self, topic: &Topic) -> RemovalMark {
        self.revocation_mark(topic, Epochs::overdue_removal)
    }

    /// Whether records that a peer sent with `revoked` must wait. If so, the peer is asked for its epochs.
    pub(super) fn awaits_revocation(&mut self, peer: NodeId, topic: &Topic, revoked: RemovalMark) -> bool {
        let is_behind =
            revoked > RemovalMark::NONE && self.revocation_mark(topic, Epochs::suspended_for) < revoked;
        if let Some(group) = topic.group().filter(|_| is_behind) {
            // This learns nothing at once, so no log grows under the caller.
            self.with_epochs(|epochs, host| epochs.expect_soon(host, group, peer, revoked.epoch()));
        }
        is_behind
    }

    /// A suspension can lapse, so it stands in only for a proposal's mark.
    fn revocation_mark(
        &mut self,
        topic: &Topic,
        proposed: fn(&Epochs, GroupId) -> Option<u64>,
    ) -> RemovalMark {
        let Some(BoardId { group, .. }) = topic.board() else { return RemovalMark::NONE };
        if let Some(epoch) = proposed(&self.epochs, group) {
            return RemovalMark::proposed(epoch);
        }
        RemovalMark::committed(self.standing(group).map_or(0, |standing| standing.last_revocation))
    }

    /// The leaves, counted from `first_leaf`, whose author may no longer write, and those sealed before a removal.
    pub(super) fn doubts(
        &mut self,
        topic: &Topic,
        records: &Records,
        first_leaf: u16,
    ) -> (Vec<u16>, Vec<u16>) {
        let (mut except, mut stale) = (Vec::new(), Vec::new());
        let Topic::Board(BoardId { group, .. }) = *topic else { return (except, stale) };
        let revoked = self.group(group).last_revocation();
        for (leaf, bytes) in (first_leaf..).take_while(|_| revoked > 0).zip(records.iter()) {
            if let Some(Header { kind, author, epoch, .. }) =
                Header::of(bytes).filter(|header| header.epoch < revoked)
            {
                stale.push(leaf);
                // Readers judge an edit by its epoch, so regaining the right does not mend an older one.
                if self.access(group, author) < Access::Write
                    || (kind == Kind::Edit
                        && self.with_epochs(|epochs, host| {
                            epochs.has_lost_right_since(host, group, author, epoch)
                        }))
                {
                    except.push(leaf);
                }
            }
        }
        (except, stale)
    }
}
