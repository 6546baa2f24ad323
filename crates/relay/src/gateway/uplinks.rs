//! A gateway's links to owners, and what those show of their health.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessellate_wire::link::{Down, LinkFrame, Up};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{Federation, NodeId, Shard, Time};

use super::routes::{Health, Routes, choose};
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
    pub local: Vec<Up>,
    /// Owners whose link has ended. Every session that used one must restart.
    pub broken: Vec<NodeId>,
    links: Links,
    routes: Routes,
    /// Some owner's health, or a map, has changed since the routes were last reviewed.
    has_news: bool,
    /// The last review has to be repeated at the next tick.
    is_put_off: bool,
}

#[derive(Default)]
struct Links {
    remote: BTreeMap<NodeId, Uplink>,
    is_local_lagging: bool,
}

struct Uplink {
    end: LinkEnd<Up>,
    /// An earlier link timed out. This one is only a probe until it is answered, after any probation.
    is_suspect: bool,
    timed_out_at: Option<Time>,
    probation: Duration,
    /// `None` until the owner has said.
    is_lagging: Option<bool>,
}

impl Links {
    fn health(&self, cx: &Context, owner: NodeId) -> Health {
        let is_lagging = match self.remote.get(&owner) {
            _ if owner == cx.id => Some(self.is_local_lagging),
            Some(link) if link.is_suspect => return Health::Silent,
            link => link.and_then(|link| link.is_lagging),
        };
        is_lagging
            .map_or(Health::Unheard, |is_lagging| if is_lagging { Health::Lagging } else { Health::Prompt })
    }

    fn open(&mut self, cx: &mut Context, owner: NodeId) -> &mut Uplink {
        self.remote.entry(owner).or_insert_with(|| Uplink::new(cx))
    }
}

impl Uplink {
    fn new(cx: &mut Context) -> Uplink {
        Uplink {
            end: open(cx),
            is_suspect: false,
            timed_out_at: None,
            probation: Duration::ZERO,
            is_lagging: None,
        }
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
    /// This relay's owner, or while that is down or lags, the nearest other relay's.
    pub fn route(&mut self, cx: &Context, shard: Shard) -> NodeId {
        *self.routes.slot(shard).get_or_insert_with(|| {
            let owner = choose(cx, shard, |owner| self.links.health(cx, owner));
            self.has_news |= self.links.health(cx, owner) == Health::Lagging;
            owner
        })
    }

    /// Returns the owners that have lost a route.
    pub fn reroute(&mut self, cx: &mut Context) -> BTreeSet<NodeId> {
        if !std::mem::take(&mut self.has_news) {
            return BTreeSet::new();
        }
        let mut review = self.routes.review(cx, |owner| self.links.health(cx, owner));
        self.is_put_off = review.is_put_off;
        review.to_probe.remove(&cx.id);
        review.to_probe.into_iter().for_each(|owner| _ = self.links.open(cx, owner));
        if !review.looks_abroad {
            self.end_links(|owner| owner.relay != cx.id.relay);
        }
        review.left
    }

    pub fn handle_lagging(&mut self, cx: &Context, from: NodeId, is_lagging: bool) {
        if from == cx.id {
            (self.links.is_local_lagging, self.has_news) = (is_lagging, true);
        } else if let Some(link) = self.links.remote.get_mut(&from) {
            self.has_news |= link.is_lagging.replace(is_lagging) != Some(is_lagging);
        }
    }

    pub fn send(&mut self, cx: &mut Context, owner: NodeId, message: Up, bytes: usize) {
        if owner == cx.id {
            self.local.push(message);
        } else {
            self.links.open(cx, owner).end.push(message, bytes);
        }
    }

    /// The frame's messages, if it is the next one of the current link.
    pub fn accept(&mut self, cx: &mut Context, from: NodeId, frame: LinkFrame<Down>) -> Vec<Down> {
        let is_new = |link: &&mut Uplink| link.end.id == frame.link && !link.end.has_seen(frame.sequence);
        let Some(link) = self.links.remote.get_mut(&from).filter(is_new) else { return Vec::new() };
        if !link.end.accept(frame.sequence, cx.now()) {
            self.handle_unlinked(cx, from, frame.link);
            return Vec::new();
        }
        self.has_news |= !link.is_on_probation(cx.now()) && std::mem::take(&mut link.is_suspect);
        frame.messages
    }

    pub fn handle_unlinked(&mut self, cx: &mut Context, from: NodeId, id: u64) {
        if let Some(link) = self.links.remote.get_mut(&from).filter(|link| link.end.id == id) {
            link.end = open(cx);
            self.broken.push(from);
        }
    }

    /// Ends the links to owners whose shards have changed.
    pub fn handle_new_maps(&mut self, cx: &Context, earlier: &Federation) {
        let shards =
            |federation: &Federation, owner: NodeId| federation.node(owner).map(|node| node.shards.clone());
        self.end_links(|owner| shards(earlier, owner) != shards(&cx.federation, owner));
        self.has_news = true;
    }

    pub fn keep_alive(&mut self, cx: &mut Context) {
        self.has_news |= self.is_put_off;
        for (owner, link) in &mut self.links.remote {
            link.end.owes_frame = true;
            if cx.now() - link.end.heard_at > SILENCE {
                self.has_news |= !link.is_suspect;
                link.time_out(cx);
                self.broken.push(*owner);
            }
        }
    }

    pub fn has_output(&self) -> bool {
        self.links.remote.values().any(|link| link.end.has_output())
    }

    pub fn flush(&mut self, cx: &mut Context) {
        for (owner, link) in &mut self.links.remote {
            while let Some(frame) = link.end.poll_frame() {
                cx.send(*owner, Lane::Sessions, &PeerMessage::Up(frame));
            }
        }
    }

    fn end_links(&mut self, is_spent: impl Fn(NodeId) -> bool) {
        let spent = self.links.remote.extract_if(.., |owner, _| is_spent(*owner));
        self.broken.extend(spent.map(|(owner, _)| owner));
    }
}

fn open(cx: &mut Context) -> LinkEnd<Up> {
    LinkEnd::new(cx.random(), cx.now())
}
