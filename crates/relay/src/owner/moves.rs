//! Giving up shards and taking on others while the node runs.
//!
//! For those shards it is as if the node had restarted: it keeps nothing of them in memory, and treats a gained one as
//! lost from its disk. It serves the rest without a pause.

use tessellate_storage::Store;
use tessellate_wire::device::Operation;
use tessellate_wire::link::Filling;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{Charter, Federation, NodeId, Refusal, Shards, Time, Topic};

use super::Owner;
use super::shared::Shared;
use super::timers::LONGEST_REPAIR;
use crate::context::Context;

#[derive(Default)]
pub struct Moves {
    /// Gained shards for which gateways would do better at another relay's owner, and when the last of them came.
    filling: Shards,
    gained_at: Time,
    /// The node may have written its present log in these and erased it since.
    pub(super) logged_before: Shards,
    /// See [`crate::Node::poll_charter`].
    pub signed: Option<Charter>,
}

impl Moves {
    pub fn filling(&self, cx: &Context) -> Filling {
        Filling { shards: self.filling.clone(), map_version: cx.federation.operator(cx.id.relay).map_version }
    }
}

impl<S: Store> Owner<S> {
    pub fn handle_federation_changed(&mut self, earlier: &Federation) {
        self.shared.tell_former_owners();
        let Context { id, federation, .. } = &self.shared.cx;
        let (before, owned) = (earlier.shards_of(*id), federation.shards_of(*id));
        // In maps that this node never saw, some may have been away and come back.
        let mut unmoved = federation.operator(id.relay).tenures_of(&(&before & &owned));
        unmoved.retain(|tenure| tenure.since <= earlier.operator(id.relay).map_version);
        let unmoved = Shards::from_iter(unmoved.iter().map(|tenure| &tenure.shards));
        let (lost, gained) = (&before - &unmoved, &owned - &unmoved);
        if !lost.is_empty() {
            self.give_up(&lost);
        }
        if !gained.is_empty() {
            self.make_way_for(&gained, earlier);
        }
        self.shared.cx.peers.update(&self.shared.cx.federation, self.shared.cx.id);
        self.follower.update_sources(&mut self.shared, &mut self.pulls);
        self.run_epochs(|epochs, host| epochs.set_federation(host));
        if !gained.is_empty() {
            self.take_on(&gained);
        }
        self.report_health();
    }

    fn give_up(&mut self, lost: &Shards) {
        // The heir copies what is on the disk now, so no later receipt may make an edit of these shards saved.
        self.origin.seal_batches(&mut self.shared, &mut self.pledges);
        self.origin.forget_authors_in(lost);
        self.copies.sign_improved(&mut self.shared, &mut self.pledges);
        self.shared.stop_serving(lost);
        self.unload(lost);
        self.moves.filling = &self.moves.filling - lost;
        self.moves.logged_before = &self.moves.logged_before | lost;
    }

    fn unload(&mut self, shards: &Shards) {
        self.shared.evict_topics_if(|topic, _| shards.contains(&topic.shard().0));
        self.shared.epochs.unload(shards);
        self.shared.cx.peers.forget_keepers_of(shards);
        self.joins.retain(|(_, group)| !shards.contains(&group.shard().0));
    }

    fn make_way_for(&mut self, gained: &Shards, earlier: &Federation) {
        self.unload(gained);
        if self.kept_shards().overlaps(gained) {
            self.pledges.review_all_again();
        }
        self.shedding.take_back(&mut self.shared.store, gained);
        if self.moves.logged_before.overlaps(gained) {
            self.origin.begin_log(&mut self.shared, &mut self.pledges);
            self.moves.logged_before = Shards::default();
        }
        if !self.is_briefing_due() {
            self.shared.cx.peers.followed_throughout = Shards::all();
        }
        let cx = &mut self.shared.cx;
        if cx.shards.is_empty() {
            cx.started = cx.now();
        }
        cx.peers.followed_throughout = &cx.peers.followed_throughout & &cx.shards;
        cx.peers.expect_keepers(earlier, cx.id, gained, cx.clock.now);
        cx.shards = &cx.shards | gained;
    }

    fn take_on(&mut self, gained: &Shards) {
        let Shared { cx, store, epochs, sweep, .. } = &mut self.shared;
        let now = cx.now();
        self.follower.filling.note_arrived(store, &(&epochs.arrived_shards(&cx.federation) & gained));
        self.follower.begin_repair(store, gained, now);
        (self.moves.filling, self.moves.gained_at) = (&self.moves.filling | gained, now);
        // Shards that come back before they are erased still have their rows.
        self.trims.resume(store, gained, now);
        self.carrying.resume(store, gained, now);
        sweep.resume(store, gained, now);
        self.run_epochs(|epochs, host| epochs.resume(host, gained));
        self.shared.await_keepers();
        self.send_heartbeats();
    }

    pub(super) fn review_filling(&mut self) {
        let (cx, since) = (&self.shared.cx, self.moves.gained_at);
        let is_filled = || {
            self.follower.pulled_until(&cx.peers, cx.now()) >= Some(since)
                && self.shared.epochs.is_recovered()
                && !self.follower.awaits_keeper(&cx.peers)
        };
        if !self.moves.filling.is_empty() && (is_filled() || cx.now() - since > 2 * LONGEST_REPAIR) {
            self.moves.filling = Shards::default();
            // Peers went on sending batches to the keeper until they had the map.
            self.follower.ask_up_to_now();
        }
    }
}

impl<S: Store> Shared<S> {
    /// Call it with the new federation and the old peers.
    pub(super) fn tell_former_owners(&mut self) {
        let peers: Vec<_> = self.cx.peers.iter().map(|(node, peer)| (node, peer.shards.clone())).collect();
        peers.into_iter().for_each(|(node, shards)| self.tell_if_moved(node, &shards));
    }

    pub(super) fn tell_if_moved(&mut self, node: NodeId, shards: &Shards) {
        if !self.cx.federation.shards_of(node).covers(shards) {
            self.cx.send(node, Lane::Control, &PeerMessage::Moved(Box::new((*self.cx.charter).clone())));
        }
    }

    /// Peers that have the map send no more epochs, so the node cannot wait for its driver to have it too. It would go
    /// on serving devices that are removed.
    pub(super) fn handle_moved(&mut self, charter: &Charter) {
        let Ok(Some(newer)) = self.cx.charter.merge(charter) else { return };
        self.stop_serving(&(&self.cx.shards - &newer.federation.shards_of(self.cx.id)));
    }

    fn stop_serving(&mut self, shards: &Shards) {
        self.cx.shards = &self.cx.shards - shards;
        let lost: Vec<Topic> = self.audiences.topics().filter(|topic| !self.cx.owns(topic.shard())).collect();
        for topic in lost {
            for (caller, _) in self.audiences.listeners(&topic).to_vec() {
                self.audiences.unsubscribe(topic, caller.session);
                self.refuse(caller.session, topic, Operation::Subscribe, Refusal::Later { retry_ms: 500 });
            }
        }
        self.note_last_sent();
    }
}
