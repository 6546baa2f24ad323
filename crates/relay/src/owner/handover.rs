//! Handing moved shards from their keeper to their heir, within one relay.
//!
//! The keeper offers them at every tick, since only it knows that it has them. The heir pulls their records as from
//! any peer, has the acceptor copy their votes, and takes the keeper's [notes](super::repair::notes). It releases the
//! keeper once it can vote for every group and has all that on disk. The keeper then [erases](super::retention::shedding)
//! its copy.

use rand::seq::IteratorRandom;
use tessellate_storage::Store;
use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::peer::{Bequest, Lane, PeerMessage};
use tessellate_wire::{NodeId, Shard, Shards};

use super::Owner;

const TICKS_PER_CALL: u64 = 16;

impl<S: Store> Owner<S> {
    pub fn kept_shards(&self) -> Shards {
        self.shared.epochs.custody().kept_shards()
    }

    /// Takes the operator's word that this disk has the relay's last votes, but not for shards that it has erased.
    pub fn vouch(&mut self, shards: &Shards) {
        let mut shards = shards - &self.shedding.released;
        self.run_epochs(|epochs, host| shards = epochs.vouch(host, &shards));
        let (filling, store) = (&mut self.follower.filling, &mut self.shared.store);
        // Where an owner's votes are checked against every other disk, so are its records.
        filling.note_vouched(store, &(&shards & &self.shared.cx.shards));
        filling.note_filled(store, &(&shards - &self.shared.cx.shards));
    }

    /// Earlier releases left behind the shards that a node gave up. Those are erased only after a handover too.
    pub(super) fn keep_leftovers(&mut self) {
        let known = Shards::from_iter([&self.kept_shards(), &self.shared.cx.shards, &self.shedding.released]);
        for shards in (&Shards::all() - &known).ranges() {
            let from = Shard(shards.start).first_key();
            let topic =
                self.shared.store.topics_before(&from, shards.end, 1).pop().map(|topic| topic.shard());
            self.shared.with_epochs(|epochs, host| {
                let group = epochs.groups(host, &from, 1).pop().map(|group| group.shard());
                if topic.into_iter().chain(group).any(|shard| shards.contains(&shard.0)) {
                    epochs.keep_leftovers(host, shards.clone().into());
                }
            });
        }
    }

    /// See [`crate::epochs::Epochs::gather`]. With every relay's records here, the gathered shards are also filled.
    pub(super) fn gather_votes(&mut self) {
        if self.shared.epochs.is_recovered() || self.follower.caught_up_with(RELAYS - 1).is_none() {
            return;
        }
        let has_records_of = |keeper| self.follower.has_all_of(keeper);
        let gathered = self.shared.with_epochs(|epochs, host| epochs.gather(host, has_records_of));
        self.follower.filling.note_filled(&mut self.shared.store, &gathered);
    }

    /// Returns the heirs.
    pub(super) fn offer_kept_shards(&mut self) -> Vec<NodeId> {
        let cx = &mut self.shared.cx;
        let bequests = self.shared.epochs.custody().bequests(&cx.federation, cx.id.relay);
        let offer = |(heir, bequest)| {
            cx.send(heir, Lane::Control, &PeerMessage::Bequeath(bequest));
            heir
        };
        bequests.into_iter().map(offer).collect()
    }

    /// A node that its map has dropped has no peers, and its heir may never start. Any trunk brings it newer maps.
    pub(super) fn source_of_maps(&mut self) -> Option<NodeId> {
        let cx = &mut self.shared.cx;
        let is_due = cx.federation.node(cx.id).is_none() && cx.random().is_multiple_of(TICKS_PER_CALL);
        is_due.then(|| cx.federation.nodes().map(|(node, _)| node).choose(&mut cx.rng))?
    }

    pub(super) fn handle_bequest(&mut self, keeper: NodeId, bequest: Bequest) {
        let cx = &mut self.shared.cx;
        if bequest.map_version != cx.federation.operator(cx.id.relay).map_version
            || !cx.shards.covers(&bequest.shards)
        {
            return;
        }
        if cx.peers.note_keeper(keeper, &bequest, cx.clock.now) {
            self.follower.update_sources(&mut self.shared, &mut self.pulls);
        }
        self.run_epochs(|epochs, host| epochs.handle_bequest(host, keeper, &bequest));
        if !self.follower.has_all_of(keeper) {
            return;
        }
        bequest
            .votes
            .iter()
            .for_each(|(shards, _)| self.follower.filling.note_filled(&mut self.shared.store, shards));
        let has_its_welcomes = self.upgrade.has_noted_welcomes && self.pulls.backlog(keeper) == 0;
        if self.shared.epochs.is_recovered() && has_its_welcomes {
            self.shared.when_synced.push(keeper, Lane::Control, PeerMessage::Inherited(bequest));
        }
    }

    pub(super) fn handle_inherited(&mut self, heir: NodeId, bequest: Bequest) {
        if self.shared.with_epochs(|epochs, host| epochs.handle_inherited(host, heir, &bequest)) {
            self.shedding.begin(&mut self.shared.store, &bequest.shards);
            self.pledges.review_all_again();
        }
    }
}

/// Whether a keeper and its heir may say this to each other. Nothing that counts towards a majority is among it.
pub fn is_for_handover(message: &PeerMessage) -> bool {
    use EpochPeerMessage::{
        AskKept, AskPast, Chapters, Checkpoint, Epochs, Fetch, FetchChapters, Kept, Past,
    };
    match message {
        PeerMessage::Repair(_) => true,
        PeerMessage::Epoch(message) => matches!(
            message,
            AskKept(_)
                | AskPast
                | Past(_)
                | Kept { .. }
                | Fetch { .. }
                | Epochs { .. }
                | Checkpoint(_)
                | FetchChapters { .. }
                | Chapters { .. }
        ),
        _ => false,
    }
}
