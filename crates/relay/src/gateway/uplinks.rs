//! A gateway's links to owners, and the choice of owner for a shard.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessellate_wire::link::{Down, LinkFrame, Up};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{Federation, NodeId, Shard, Time};

use crate::context::Context;
use crate::link_end::LinkEnd;

const SILENCE: Duration = Duration::from_millis(1500);
/// An owner that fails again this soon is taken for overloaded. Every change of owner restarts its
/// sessions, which is more work for it, so it must first answer for a while without a lapse.
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);
const FIRST_PROBATION: Duration = Duration::from_secs(4);
const LONGEST_PROBATION: Duration = Duration::from_secs(32);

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
    /// An earlier link timed out. This one is only a probe until it is answered, after any probation.
    is_suspect: bool,
    timed_out_at: Option<Time>,
    probation: Duration,
}

impl Uplink {
    fn new(cx: &mut Context) -> Uplink {
        Uplink { end: open(cx), is_suspect: false, timed_out_at: None, probation: Duration::ZERO }
    }

    fn time_out(&mut self, cx: &mut Context) {
        let is_relapse = self.timed_out_at.replace(cx.now()).is_some_and(|at| cx.now() - at < RELAPSE_WITHIN);
        if !std::mem::replace(&mut self.is_suspect, true) {
            let longer = (self.probation * 2).clamp(FIRST_PROBATION, LONGEST_PROBATION);
            self.probation = if is_relapse { longer } else { Duration::ZERO };
        }
        self.end = open(cx);
    }

    fn is_on_probation(&self, now: Time) -> bool {
        self.timed_out_at.is_some_and(|at| now - at < self.probation)
    }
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
            self.links.entry(owner).or_insert_with(|| Uplink::new(cx)).end.push(message, bytes);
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
        if !link.is_on_probation(cx.now()) && std::mem::take(&mut link.is_suspect) {
            // Routes have changed, and a session must not use two owners for one shard.
            let stand_ins = |owner: &NodeId, link: &mut Uplink| {
                owner.relay != cx.id.relay && *owner != from && !link.is_suspect
            };
            self.broken.extend(self.links.extract_if(.., stand_ins).map(|(owner, _)| owner));
            // A suspect owner is used while there is no other.
            self.broken.extend(self.links.iter().filter(|(_, link)| link.is_suspect).map(|(owner, _)| owner));
        }
        frame.messages
    }

    pub fn handle_unlinked(&mut self, cx: &mut Context, from: NodeId, id: u64) {
        if let Some(link) = self.links.get_mut(&from).filter(|link| link.end.id == id) {
            link.end = open(cx);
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
                link.time_out(cx);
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

fn open(cx: &mut Context) -> LinkEnd<Up> {
    LinkEnd::new(cx.random(), cx.now())
}
