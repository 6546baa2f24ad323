//! An acceptor in the least that can stand for a node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tessellate_epochs::{Caller, Epochs, Host, Job};
use tessellate_relay_base::Limits;
use tessellate_storage::{MemoryStore, Store};
use tessellate_wire::device::Interest;
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply};
use tessellate_wire::{Clock, Federation, GroupId, NodeId, RelayId, RelaySet, RelaySigner, Rng, Time};

pub struct Relay {
    pub epochs: Epochs,
    pub host: Surroundings,
}

pub struct Surroundings {
    pub id: NodeId,
    pub clock: Clock,
    pub rng: Rng,
    pub federation: Arc<Federation>,
    pub limits: Limits,
    pub signer: RelaySigner,
    pub store: MemoryStore,
    pub answering: BTreeSet<NodeId>,
    /// When each peer last answered, or else when this node started.
    pub heard_at: BTreeMap<RelayId, Time>,
    /// Every session subscribes to the one group. Whether it is a member follows the acceptor's rows.
    pub sessions: BTreeMap<u64, (Caller, bool)>,
    /// Sessions whose gateway's trunk has much still to carry.
    pub backed_up: BTreeSet<u64>,
    pub sent: Vec<(NodeId, EpochPeerMessage)>,
    pub held_for_sync: Vec<(NodeId, EpochPeerMessage)>,
    pub replies: Vec<(u64, EpochReply)>,
    pub jobs: Vec<Job>,
}

impl Host for Surroundings {
    fn id(&self) -> NodeId {
        self.id
    }

    fn clock(&self) -> Clock {
        self.clock
    }

    fn agreed_unix_s(&self) -> Option<u64> {
        Some(self.clock.unix_s)
    }

    fn rng(&mut self) -> &mut Rng {
        &mut self.rng
    }

    fn federation(&self) -> &Arc<Federation> {
        &self.federation
    }

    fn limits(&self) -> &Limits {
        &self.limits
    }

    fn signer(&self) -> &RelaySigner {
        &self.signer
    }

    fn store(&mut self) -> &mut dyn Store {
        &mut self.store
    }

    fn round_trip(&self, peer: NodeId) -> Option<Duration> {
        self.answering.contains(&peer).then_some(Duration::ZERO)
    }

    fn silence(&self, peer: NodeId) -> Duration {
        self.clock.now - self.heard_at[&peer.relay]
    }

    fn lag(&self, _: NodeId) -> Duration {
        Duration::ZERO
    }

    fn has_slow_majority(&self, _: GroupId) -> bool {
        false
    }

    fn own_lag(&self) -> Duration {
        Duration::ZERO
    }

    fn owners_wait(&self) -> Duration {
        Duration::ZERO
    }

    fn may_still_have_devices(&self, _: NodeId) -> bool {
        false
    }

    fn relays_in_touch(&self, _: GroupId) -> RelaySet {
        self.answering.iter().map(|peer| peer.relay).collect()
    }

    fn send(&mut self, to: NodeId, message: EpochPeerMessage) {
        self.sent.push((to, message));
    }

    fn send_when_synced(&mut self, to: NodeId, message: EpochPeerMessage) {
        self.held_for_sync.push((to, message));
    }

    fn reply(&mut self, session: u64, _: GroupId, reply: EpochReply) {
        self.replies.push((session, reply));
    }

    fn is_connected(&self, session: u64) -> bool {
        self.sessions.contains_key(&session)
    }

    fn has_room(&self, session: u64) -> bool {
        !self.backed_up.contains(&session)
    }

    fn spawn(&mut self, job: Job) {
        self.jobs.push(job);
    }

    fn subscribers(&self, _: GroupId) -> Vec<(Caller, Interest)> {
        let members = self.sessions.values().filter(|(_, is_member)| *is_member);
        members.map(|(caller, _)| (*caller, Interest::Live)).collect()
    }

    fn waiting(&self, _: GroupId) -> Vec<Caller> {
        self.sessions.values().filter(|(_, is_member)| !is_member).map(|(caller, _)| *caller).collect()
    }

    fn broadcast(&mut self, group: GroupId, interest: Interest, reply: EpochReply) {
        for (caller, _) in self.subscribers(group).into_iter().filter(|(_, wanted)| *wanted == interest) {
            self.reply(caller.session, group, reply.clone());
        }
    }
}
