//! Incarnations: how a node that may have forgotten its promises and votes gets back to voting.
//!
//! It announces a new incarnation. Three of its four peers each record that and report their state in one
//! step, and it merges the three reports. Any quorum that counts one of its old messages has two other
//! signers, one of them among those three. That signer either spoke before it reported, so what it said
//! is in the report, or after, and then it names the new incarnation, which voids the quorum.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_wire::epoch::{Announced, Announcement, Incarnation, Incarnations, Report};
use tessellate_wire::ids::SHARDS;
use tessellate_wire::{Federation, NodeId, RelayId, RelaySigner, Shard, Shards};

/// Far more than an operator's nodes. It bounds what one relay can make the others store.
const ANNOUNCEMENTS_PER_RELAY: usize = 1024;
/// In all of those together. Every report carries them.
const RANGES_PER_RELAY: usize = 4 * SHARDS as usize;

/// A node's own incarnation, and the announcements of other nodes that share its shards.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// `None` in the incarnation that a federation starts with.
    own: Option<Announcement>,
    others: Vec<Announcement>,
}

impl Ledger {
    pub fn own(&self) -> Option<&Announcement> {
        self.own.as_ref()
    }

    /// Starts an incarnation above every one of this relay's that the ledger holds.
    pub fn reincarnate(&mut self, signer: &RelaySigner, node: u16, shards: Shards, nonce: u64) {
        let earlier = self.all().filter(|held| (held.relay, held.key) == (signer.relay, signer.key));
        let count = earlier.map(|held| held.statement.incarnation.count).max().unwrap_or(0).saturating_add(1);
        let incarnation = Incarnation { key: signer.key, count, node };
        self.own = Some(signer.sign(Announced { incarnation, shards, nonce }));
    }

    /// Whether the announcement was genuine and told this ledger something new.
    /// Of two with one number the first stays, which tells the second's author to pick another.
    pub fn record(&mut self, federation: &Federation, announcement: &Announcement) -> bool {
        let is_news = self.own() != Some(announcement)
            && !self.others.iter().any(|held| supersedes(held, announcement))
            && announcement.key == announcement.statement.incarnation.key
            && announcement.is_valid(federation);
        if !is_news {
            return false;
        }
        // One with the same number and fewer shards stays too, or its forgetful author would reuse the number.
        let incarnation = announcement.statement.incarnation;
        self.others
            .retain(|held| !supersedes(announcement, held) || held.statement.incarnation == incarnation);
        self.others.push(announcement.clone());
        if !self.has_room(announcement.relay) {
            self.drop_outdated(announcement.relay);
        }
        if !self.has_room(announcement.relay) {
            self.others.retain(|held| held != announcement);
        }
        self.others.last() == Some(announcement)
    }

    fn has_room(&self, relay: RelayId) -> bool {
        let of_relay = || self.others.iter().filter(|held| held.relay == relay);
        of_relay().count() <= ANNOUNCEMENTS_PER_RELAY
            && of_relay().map(|held| held.statement.shards.ranges().len()).sum::<usize>() <= RANGES_PER_RELAY
    }

    /// Drops those whose shards all have later ones. When a node's shards scatter, no single one supersedes its own.
    fn drop_outdated(&mut self, relay: RelayId) {
        let mut lives: BTreeMap<Incarnation, Vec<&Shards>> = BTreeMap::new();
        for held in self.others.iter().filter(|held| held.relay == relay) {
            lives.entry(held.statement.incarnation).or_default().push(&held.statement.shards);
        }
        let (mut later, mut outdated) = (Shards::default(), BTreeSet::new());
        for (life, sets) in lives.into_iter().rev() {
            let shards = Shards::from_iter(sets);
            outdated.extend(later.covers(&shards).then_some(life));
            later = &later | &shards;
        }
        self.others.retain(|held| held.relay != relay || !outdated.contains(&held.statement.incarnation));
    }

    pub fn all(&self) -> impl Iterator<Item = &Announcement> {
        self.own.iter().chain(&self.others)
    }

    /// What this node's promises and votes list.
    pub fn incarnations(&self, me: RelayId, shard: Shard) -> Incarnations {
        let mut known = Incarnations::default();
        for held in self.others.iter().filter(|held| held.statement.shards.contains(&shard.0)) {
            let newest = &mut known[held.relay.index()];
            *newest = held.statement.incarnation.max(*newest);
        }
        known[me.index()] = self.own().map(|own| own.statement.incarnation).unwrap_or_default();
        known
    }

    /// Another announcement of this relay for some of `shards` that is not below this node's own.
    /// The node must then reincarnate, since peers may not have recorded its own as the newest.
    pub fn rival(&self, me: RelayId, shards: &Shards) -> Option<&Announcement> {
        let own = self.own().map(|own| own.statement.incarnation).unwrap_or_default();
        self.others.iter().find(|held| {
            held.relay == me && held.statement.incarnation >= own && held.statement.shards.overlaps(shards)
        })
    }

    /// Whether the report answers this node's announcement, and its sender had recorded that as the newest.
    /// The caller has recorded the report's announcements first.
    pub fn is_recorded_in(&self, report: &Report, shards: &Shards) -> bool {
        self.own().is_some_and(|own| {
            report.nonce == own.statement.nonce
                && report.known.contains(own)
                && self.rival(own.relay, shards).is_none()
        })
    }

    /// Whether another node of the peer's relay has taken over one of the shards, which makes the peer's
    /// disk old there.
    pub fn is_replaced(&self, peer: NodeId, shards: &Shards) -> bool {
        let of_relay = self.others.iter().filter(|held| held.relay == peer.relay).map(|held| &held.statement);
        let announced: Vec<&Announced> = of_relay.filter(|held| held.shards.overlaps(shards)).collect();
        announced.iter().any(|held| held.incarnation.node != peer.number)
            && shards.iter().any(|shard| {
                let covering = announced.iter().filter(|held| held.shards.contains(&shard));
                covering.map(|held| held.incarnation).max().is_some_and(|newest| newest.node != peer.number)
            })
    }
}

/// Another node's life stays, since it is the only sign that this node may have votes.
fn supersedes(newer: &Announcement, older: &Announcement) -> bool {
    let (new, old) = (&newer.statement, &older.statement);
    (newer.relay, new.incarnation.node) == (older.relay, old.incarnation.node)
        && new.incarnation >= old.incarnation
        && new.shards.covers(&old.shards)
}
