//! Joins the acceptor to the rest of the owner, and acts on the epochs that it learns.

use std::sync::Arc;
use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::device::{Interest, Operation, ToDevice};
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::link::Pace;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{
    Clock, DeviceId, Federation, GroupId, NodeId, Refusal, RelayId, RelaySet, RelaySigner, Rng, Topic, encode,
};

use super::durable::WhenSynced;
use super::retention::embargoes::Embargoes;
use super::revocations::SUSPENDED;
use super::serving::audiences::{Audiences, Seat};
use super::{Owner, Shared};
use crate::context::Context;
use crate::epochs::{self, Access, Caller, Epochs, FEW_EPOCHS, Host, Learned};
use crate::job::{OwnerJobs, Work};
use crate::{Job, Limits, Output};

pub struct OwnerHost<'a, S> {
    pub cx: &'a mut Context,
    pub store: &'a mut S,
    pub audiences: &'a mut Audiences,
    pub when_synced: &'a mut WhenSynced,
    pub jobs: &'a mut OwnerJobs,
}

impl<S: Store> Owner<S> {
    /// Acts on new epochs before any other record is taken, so that a fence is exact.
    pub fn run_epochs<T>(&mut self, call: impl FnOnce(&mut Epochs, &mut OwnerHost<S>) -> T) -> T {
        let result = self.shared.with_epochs(call);
        self.act_on_epochs();
        result
    }

    pub(super) fn act_on_epochs(&mut self) {
        while let Some(learned) = self.shared.epochs.poll_learned() {
            self.enter_epoch(&learned);
        }
        while let Some(group) = self.shared.epochs.poll_suspended() {
            self.evict(group, SUSPENDED, |shared, device| shared.epochs.is_suspended(group, device));
            self.copies.note_revoked(group);
        }
        self.ask_directories();
    }

    fn enter_epoch(&mut self, learned: &Learned) {
        let &Learned { group, standing, revoked_in, added_in, lacks_welcome, .. } = learned;
        added_in.into_iter().for_each(|first| self.note_joins(group, first..=standing.epoch));
        if lacks_welcome {
            self.pulls.unwelcomed.note(&mut self.shared.store, group, standing.epoch);
        }
        self.shared.set_standing(group, standing);
        self.purging.begin(&mut self.shared, &learned.purged);
        self.review_embargoes(learned);
        self.cuts.note_epoch(&self.shared, group);
        self.feed.note_change(&mut self.shared, &Topic::of_group(group));
        if standing.is_deleted || revoked_in.is_some() {
            self.shared.group(group).access.clear();
            let refusal = Refusal::NotMember { epoch: Some(standing.epoch) };
            self.evict(group, refusal, |shared, device| shared.access(group, device) < Access::Read);
            self.copies.note_revoked(group);
            match revoked_in.filter(|_| !standing.is_deleted) {
                Some(epoch) => self.fence_group(group, epoch),
                None => self.erasing.begin(&mut self.shared, group),
            }
        } else {
            self.shared.group(group).access.retain(|(_, access)| *access == Access::Write);
        }
        for board in self.shared.audiences.boards_of(group) {
            self.snapshot_questions.handle_epoch(&mut self.shared, board);
        }
    }

    pub(super) fn evict(
        &mut self,
        group: GroupId,
        refusal: Refusal,
        is_out: impl Fn(&mut Shared<S>, DeviceId) -> bool,
    ) {
        let boards = self.shared.audiences.boards_of(group).into_iter().map(Topic::Board);
        for topic in boards.chain([Topic::Group(group)]) {
            for (caller, seat) in self.shared.audiences.listeners(&topic).to_vec() {
                if seat == Seat::Waiting && topic == Topic::Group(group) {
                    // It may have asked for news since a suspension.
                    self.shared.audiences.stop_awaiting_news(group, caller.session);
                } else if seat != Seat::Waiting && is_out(&mut self.shared, caller.device) {
                    self.shared.audiences.seat(topic, caller, Seat::Waiting);
                    self.shared.refuse(caller.session, topic, Operation::Subscribe, refusal.clone());
                }
            }
        }
        self.shared.note_last_sent();
    }
}

impl<S: Store> Host for OwnerHost<'_, S> {
    fn id(&self) -> NodeId {
        self.cx.id
    }

    fn clock(&self) -> Clock {
        self.cx.clock
    }

    fn agreed_unix_s(&self) -> Option<u64> {
        self.cx.calendar.agreed_unix_s()
    }

    fn rng(&mut self) -> &mut Rng {
        &mut self.cx.rng
    }

    fn federation(&self) -> &Arc<Federation> {
        &self.cx.federation
    }

    fn limits(&self) -> &Limits {
        &self.cx.limits
    }

    fn signer(&self) -> &RelaySigner {
        &self.cx.signer
    }

    fn store(&mut self) -> &mut dyn Store {
        self.store
    }

    fn round_trip(&self, peer: NodeId) -> Option<Duration> {
        self.cx.peers.round_trip(peer)
    }

    fn silence(&self, peer: NodeId) -> Duration {
        self.cx.peers.get(peer).map_or(Duration::ZERO, |peer| peer.silence)
    }

    fn lag(&self, peer: NodeId) -> Duration {
        self.cx.peers.get(peer).map_or(Duration::ZERO, |peer| peer.lag(self.cx.now()))
    }

    fn own_lag(&self) -> Duration {
        self.cx.own_lag()
    }

    fn owners_wait(&self) -> Duration {
        self.cx.unread_for.max(self.cx.ladder.last_wait()).max(self.cx.peers.second_longest_wait())
    }

    fn has_slow_majority(&self, group: GroupId) -> bool {
        let owners = self.cx.id.relay.others().map(|relay| self.cx.federation.owner(relay, group.shard()));
        let answering = owners.filter_map(|node| self.cx.peers.get(node)).filter(|peer| peer.is_up);
        let own = self.when_synced.has_been_slow(self.cx.now());
        let (mut quick, mut slow) = (0, 0);
        for is_slow in answering.map(|peer| peer.troubles.has_slow_disk).chain([own]) {
            *(if is_slow { &mut slow } else { &mut quick }) += 1;
        }
        quick < MAJORITY && quick + slow >= MAJORITY
    }

    fn may_still_have_devices(&self, peer: NodeId) -> bool {
        self.cx.peers.may_still_have_devices(peer, self.cx.now())
    }

    fn relays_in_touch(&self, group: GroupId) -> RelaySet {
        let owner = |relay: &RelayId| self.cx.federation.owner(*relay, group.shard());
        self.cx
            .id
            .relay
            .others()
            .filter(|relay| self.cx.peers.is_in_touch(owner(relay), self.cx.now()))
            .collect()
    }

    fn send(&mut self, to: NodeId, message: EpochPeerMessage) {
        if to == self.cx.id {
            self.send_when_synced(to, message);
        } else {
            // Heartbeats and votes must not wait behind a history.
            let is_history =
                matches!(&message, EpochPeerMessage::Epochs { epochs, .. } if epochs.len() > FEW_EPOCHS);
            self.cx.send(
                to,
                if is_history { Lane::Bulk } else { Lane::Control },
                &PeerMessage::Epoch(message),
            );
        }
    }

    fn send_when_synced(&mut self, to: NodeId, message: EpochPeerMessage) {
        self.when_synced.push(to, Lane::Control, PeerMessage::Epoch(message));
    }

    fn reply(&mut self, session: u64, group: GroupId, reply: EpochReply) {
        self.audiences.links.reply(session, Pace::Now, &ToDevice::Epoch { group, reply });
    }

    fn reply_to_all(&mut self, sessions: &[u64], group: GroupId, replies: Vec<EpochReply>) {
        let encoded = replies.into_iter().map(|reply| encode(&ToDevice::Epoch { group, reply }));
        self.audiences.links.reply_to_all(sessions, &encoded.collect::<Vec<_>>().concat().into());
    }

    fn is_connected(&self, session: u64) -> bool {
        self.audiences.is_known(session)
    }

    fn has_room(&self, session: u64) -> bool {
        self.audiences.links.check_room(session).is_ok()
    }

    fn spawn(&mut self, job: epochs::Job) {
        self.jobs.push(self.cx, Output::Job(Job(Work::Epoch(Box::new(job)))));
    }

    fn oldest_embargo(&self, group: GroupId) -> Option<u64> {
        Embargoes::load(self.store, group).oldest()
    }

    fn is_embargoed(&self, group: GroupId, user: tessellate_wire::UserId) -> bool {
        Embargoes::load(self.store, group).include(user)
    }

    fn subscribers(&self, group: GroupId) -> Vec<(Caller, Interest)> {
        let listeners = self.audiences.group_listeners(group).into_iter();
        listeners.filter_map(|(caller, seat)| Some((caller, seat.interest()?))).collect()
    }

    fn waiting(&self, group: GroupId) -> Vec<Caller> {
        let listeners = self.audiences.group_listeners(group).into_iter();
        listeners.filter(|(_, seat)| *seat == Seat::Waiting).map(|(caller, _)| caller).collect()
    }

    fn broadcast(&mut self, group: GroupId, interest: Interest, reply: EpochReply) {
        self.audiences.tell_group(group, interest, &ToDevice::Epoch { group, reply });
    }
}
