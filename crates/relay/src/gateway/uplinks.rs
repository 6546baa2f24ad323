//! A gateway's links to owners, and the choice of owner for a shard.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessellate_wire::link::{Down, LinkFrame, Up};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{Federation, NodeId, Shard};

use crate::context::Context;
use crate::link_end::LinkEnd;

const SILENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Uplinks {
    /// For the owner in this process.
    pub local: VecDeque<Up>,
    /// Owners whose link has ended. Every session that used one must restart.
    pub broken: Vec<NodeId>,
    links: BTreeMap<NodeId, Uplink>,
}

struct Uplink {
    end: LinkEnd<Up>,
    /// The last link timed out. This one is only a probe until it is answered.
    is_suspect: bool,
}

impl Uplinks {
    /// This relay's owner, or while that is down, the nearest other relay's.
    pub fn route(&self, cx: &Context, shard: Shard) -> NodeId {
        let is_usable = |owner: &NodeId| self.links.get(owner).is_none_or(|link| !link.is_suspect);
        let home = cx.federation.owner(cx.id.relay, shard);
        if is_usable(&home) {
            return home;
        }
        let others = cx.id.relay.others().map(|relay| cx.federation.owner(relay, shard)).filter(is_usable);
        others
            .min_by_key(|owner| cx.peers.nearest_round_trip(owner.relay).unwrap_or(Duration::MAX))
            .unwrap_or(home)
    }

    pub fn send(&mut self, cx: &mut Context, owner: NodeId, message: Up, bytes: usize) {
        if owner == cx.id {
            self.local.push_back(message);
        } else {
            self.links.entry(owner).or_insert_with(|| open(cx, false)).end.push(message, bytes);
        }
    }

    /// The frame's messages, if it is the next one of the current link.
    pub fn accept(&mut self, cx: &mut Context, from: NodeId, frame: LinkFrame<Down>) -> Vec<Down> {
        let is_new = |link: &&mut Uplink| link.end.id == frame.link && !link.end.has_seen(frame.sequence);
        let Some(link) = self.links.get_mut(&from).filter(is_new) else { return Vec::new() };
        if !link.end.accept(frame.sequence, cx.now()) {
            self.handle_unlinked(cx, from, frame.link);
            return Vec::new();
        }
        if std::mem::take(&mut link.is_suspect) {
            // Routes have changed, and a session must not use two owners for one shard.
            let stand_ins = |owner: &NodeId, link: &mut Uplink| {
                owner.relay != cx.id.relay && *owner != from && !link.is_suspect
            };
            self.broken.extend(self.links.extract_if(.., stand_ins).map(|(owner, _)| owner));
        }
        frame.messages
    }

    pub fn handle_unlinked(&mut self, cx: &mut Context, from: NodeId, id: u64) {
        if let Some(link) = self.links.get_mut(&from).filter(|link| link.end.id == id) {
            *link = open(cx, link.is_suspect);
            self.broken.push(from);
        }
    }

    /// Ends the links to owners whose shards have changed, and to those that stood in for them.
    pub fn handle_new_maps(&mut self, cx: &Context, earlier: &Federation) {
        let shards =
            |federation: &Federation, owner: NodeId| federation.node(owner).map(|node| node.shards.clone());
        let is_outdated = |owner: &NodeId, _: &mut Uplink| {
            owner.relay != cx.id.relay || shards(earlier, *owner) != shards(&cx.federation, *owner)
        };
        self.broken.extend(self.links.extract_if(.., is_outdated).map(|(owner, _)| owner));
    }

    pub fn keep_alive(&mut self, cx: &mut Context) {
        for (owner, link) in &mut self.links {
            link.end.owes_frame = true;
            if cx.now() - link.end.heard_at > SILENCE {
                *link = open(cx, true);
                self.broken.push(*owner);
            }
        }
    }

    pub fn has_output(&self) -> bool {
        self.links.values().any(|link| link.end.has_output())
    }

    pub fn flush(&mut self, cx: &mut Context) {
        for (owner, link) in &mut self.links {
            while let Some(frame) = link.end.poll_frame() {
                cx.send(*owner, Lane::Sessions, &PeerMessage::Up(frame));
            }
        }
    }
}

fn open(cx: &mut Context, is_suspect: bool) -> Uplink {
    Uplink { end: LinkEnd::new(cx.random(), cx.now()), is_suspect }
}
