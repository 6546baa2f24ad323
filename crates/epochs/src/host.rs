//! What the acceptor needs from the node around it.

use std::sync::Arc;
use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::device::Interest;
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply};
use tessellate_wire::{Clock, DeviceId, Federation, GroupId, NodeId, RelaySet, RelaySigner, Rng, UserId};

use super::Job;
use tessellate_relay_base::Limits;

/// An authenticated device, at this node or at another gateway.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Caller {
    /// Unique at this owner while the process lives.
    pub session: u64,
    pub device: DeviceId,
    pub user: UserId,
}

pub trait Host {
    fn id(&self) -> NodeId;
    fn clock(&self) -> Clock;
    /// For what cannot be undone. `None` until the node has heard a majority's clocks.
    fn agreed_unix_s(&self) -> Option<u64>;
    fn rng(&mut self) -> &mut Rng;
    fn federation(&self) -> &Arc<Federation>;
    fn limits(&self) -> &Limits;
    /// The newest version of the group rules that all five relays can check.
    fn newest_rules(&self) -> u16 {
        tessellate_group::rules_in_use(self.limits().newest_rules, self.federation().features)
    }
    fn signer(&self) -> &RelaySigner;
    fn store(&mut self) -> &mut dyn Store;

    /// `None` while the peer is silent.
    fn round_trip(&self, peer: NodeId) -> Option<Duration>;
    /// How long this node has been running without a heartbeat that says that the peer can vote.
    fn silence(&self, peer: NodeId) -> Duration;
    /// The other relays whose owner of the group has been heard lately, or is likely to be soon.
    fn relays_in_touch(&self, group: GroupId) -> RelaySet;
    /// Whether the peer was heard so lately that devices which can reach other relays may not have left it yet.
    fn may_still_have_devices(&self, peer: NodeId) -> bool;
    /// How far behind the peer seems to be in handling what it is sent.
    fn lag(&self, peer: NodeId) -> Duration;
    /// How much longer than usual this node takes to get to an answer.
    fn own_lag(&self) -> Duration;
    /// How long work now waits here, or at the peers that a ballot needs if that is longer.
    fn owners_wait(&self) -> Duration;
    /// Whether any majority that answers for the group has a slow disk.
    fn has_slow_majority(&self, group: GroupId) -> bool;
    /// May be lost, repeated or reordered.
    fn send(&mut self, to: NodeId, message: EpochPeerMessage);
    /// Leaves once everything written so far is durable. Sending to this node itself is allowed, and
    /// is how the acceptor learns of a sync.
    fn send_when_synced(&mut self, to: NodeId, message: EpochPeerMessage);
    /// Dropped if the session has ended.
    fn reply(&mut self, session: u64, group: GroupId, reply: EpochReply);
    /// The same replies, which may be large, for each of these sessions. Later ones may overtake them.
    fn reply_to_all(&mut self, sessions: &[u64], group: GroupId, replies: Vec<EpochReply>) {
        for session in sessions {
            replies.iter().for_each(|reply| self.reply(*session, group, reply.clone()));
        }
    }
    fn is_connected(&self, session: u64) -> bool;
    /// Whether the trunk to the session's gateway can take a large answer now.
    fn has_room(&self, session: u64) -> bool;
    fn spawn(&mut self, job: Job);

    /// The first epoch that has put a user under an embargo which still stands.
    fn oldest_embargo(&self, _group: GroupId) -> Option<u64> {
        None
    }

    fn is_embargoed(&self, _group: GroupId, _user: UserId) -> bool {
        false
    }

    /// Members that subscribe to the board here.
    fn subscribers(&self, group: GroupId) -> Vec<(Caller, Interest)>;
    /// Devices that asked to subscribe but are not members, or no longer are. They get no records.
    fn waiting(&self, group: GroupId) -> Vec<Caller>;
    /// One reply for every member that subscribes with this interest, sent once to each gateway.
    fn broadcast(&mut self, group: GroupId, interest: Interest, reply: EpochReply);
}
