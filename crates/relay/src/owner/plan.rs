//! Carrying out the operator's [plan](tessellate_wire::plan).
//!
//! The next move's heir says when it is ready, and the node that gives up the shards signs the step once it is too.

use tessellate_storage::Store;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::plan::Move;
use tessellate_wire::{NodeId, Shard, Shards};

use super::Owner;

/// Several steps are taken together while their shards hold little.
const MOST_STEPS: usize = 16;
const FEW_TOPICS: usize = 64;

impl<S: Store> Owner<S> {
    pub(super) fn ask_for_next_step(&mut self) {
        let cx = &self.shared.cx;
        let operator = cx.federation.operator(cx.id.relay);
        let Some(next) = operator.plan.moves.first().filter(|next| next.to == cx.id.number) else { return };
        // A gain makes it recover its votes for all its shards.
        let is_ready = self.is_repaired()
            && cx.health.is_ready()
            && self.moves.filling(cx).shards.is_empty()
            && cx.peers.could_recover(&cx.shards);
        if is_ready {
            let (giver, map_version) = (NodeId { number: next.from, ..cx.id }, operator.map_version);
            self.shared.cx.send(giver, Lane::Control, &PeerMessage::ReadyToInherit { map_version });
        }
    }

    pub(super) fn handle_ready_heir(&mut self, heir: NodeId, map_version: u64) {
        let cx = &self.shared.cx;
        let operator = cx.federation.operator(cx.id.relay);
        let is_theirs = |next: &&Move| (next.from, next.to) == (cx.id.number, heir.number);
        let Some(next) = operator.plan.moves.first().filter(is_theirs) else { return };
        // A full disk can finish no repair, and giving up shards is its remedy.
        let is_ready = self.shared.epochs.is_recovered()
            && (!self.follower.is_repairing() || self.reserve.is_reached())
            && self.kept_shards().is_empty()
            && cx.peers.could_recover(&next.shards);
        if !is_ready || map_version != operator.map_version {
            return;
        }
        let (mut charter, mut topics) = ((*cx.charter).clone(), 0);
        let operator = &mut charter.federation.relays[cx.id.relay.index()];
        for _ in 0..MOST_STEPS {
            if topics < FEW_TOPICS && operator.plan.moves.first().filter(is_theirs).is_some() {
                topics +=
                    operator.take_step().map_or(0, |shards| count_few_topics(&self.shared.store, &shards));
            }
        }
        charter.sign_map(cx.id.relay, &cx.signer.secret);
        self.moves.signed = Some(charter);
    }
}

/// It stops counting once they are not few.
fn count_few_topics(store: &impl Store, shards: &Shards) -> usize {
    let topics = shards
        .ranges()
        .iter()
        .flat_map(|range| store.topics_before(&Shard(range.start).first_key(), range.end, FEW_TOPICS));
    topics.take(FEW_TOPICS).count()
}
