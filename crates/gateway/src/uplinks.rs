//! A gateway's links to owners, and what those show of their health.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessellate_wire::chooser::{Condition, Penalty, Strikes};
use tessellate_wire::device::Request;
use tessellate_wire::link::{Down, Filling, LinkFrame, Up};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{Federation, NodeId, RelayId, RelaySet, Shard, Shards, Time, Topic};

use super::routes::{Routes, choose};
use super::timers::{OWNER_QUIET, OWNER_SILENCE};
use crate::beats::Haste;
use crate::context::Context;
use crate::link_end::{LinkEnd, Ticks};

/// Every change of owner restarts sessions, which is more work for an owner that is overloaded. So one that keeps
/// failing must serve for a while without a lapse before it is used again.
const IF_RELAPSED: Penalty =
    Penalty { first: Duration::ZERO, second: Duration::from_secs(4), longest: Duration::from_secs(32) };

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
    ticks: Ticks,
}

#[derive(Default)]
struct Links {
    remote: BTreeMap<NodeId, Uplink>,
    is_local_lagging: bool,
    local_filling: Shards,
    /// An owner gets one each time that it recovers.
    strikes: BTreeMap<NodeId, Strikes>,
}

struct Uplink {
    end: LinkEnd<Up>,
    /// An earlier link timed out, and this one has yet to be answered.
    is_silent: bool,
    /// `None` until the owner has said.
    is_lagging: Option<bool>,
    filling: Filling,
    /// See [`Down::Congested`].
    congested: RelaySet,
    /// Since the last sweep, and for more than the routine checks of closed boards.
    was_asked: bool,
    activity: Activity,
    checked_at: Time,
}

/// Devices watch all their groups, which links every gateway to every owner. So a link rests while it carries no
/// requests and no open board, and those that rest are checked in turn, one at each tick.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Activity {
    Awake,
    /// The owner has yet to answer an [`Up::Rest`].
    Checked,
    Resting,
}

impl Uplink {
    /// Returns whether that is news.
    fn fall_silent(&mut self, cx: &mut Context) -> bool {
        self.reopen(cx);
        !std::mem::replace(&mut self.is_silent, true)
    }

    fn reopen(&mut self, cx: &mut Context) {
        (self.end, self.activity, self.filling) = (open(cx), Activity::Awake, Filling::default());
        self.congested = RelaySet::default();
    }

    fn set_activity(&mut self, cx: &Context, activity: Activity) {
        if std::mem::replace(&mut self.activity, activity) == Activity::Resting {
            self.end.heard_at = cx.now();
        }
        if activity == Activity::Checked {
            self.checked_at = cx.now();
            self.end.push(Up::Rest, 0);
        }
    }

    fn awaited_for(&self, cx: &Context) -> Duration {
        if self.activity == Activity::Resting { Duration::ZERO } else { cx.silence_since(self.end.heard_at) }
    }

    fn is_quiet(&self, cx: &Context) -> bool {
        !self.is_silent && self.awaited_for(cx) > OWNER_QUIET
    }
}

impl Links {
    fn condition(&self, cx: &Context, owner: NodeId) -> Option<Condition> {
        let is_lagging = match self.remote.get(&owner) {
            _ if owner == cx.id => self.is_local_lagging,
            Some(link) if link.is_silent => return Some(Condition::Silent),
            link => link?.is_lagging? || link?.is_quiet(cx),
        };
        Some(match self.strikes.get(&owner) {
            _ if is_lagging => Condition::Impaired,
            Some(strikes) if strikes.is_avoided(cx.now()) => Condition::Avoided,
            _ => Condition::Ready,
        })
    }

    fn condition_for(&self, cx: &Context, owner: NodeId, shard: Shard) -> Option<Condition> {
        let filling =
            if owner == cx.id { &self.local_filling } else { &self.remote.get(&owner)?.filling.shards };
        let at_best = if filling.contains(&shard.0) { Condition::Impaired } else { Condition::Ready };
        Some(self.condition(cx, owner)?.max(at_best))
    }

    fn open(&mut self, cx: &mut Context, owner: NodeId) -> &mut Uplink {
        self.remote.entry(owner).or_insert_with(|| Uplink {
            end: open(cx),
            is_silent: false,
            is_lagging: None,
            filling: Filling::default(),
            congested: RelaySet::default(),
            was_asked: true,
            activity: Activity::Awake,
            checked_at: cx.now(),
        })
    }
}

impl Uplinks {
    /// This relay's owner, or while that is down or lags, the nearest other relay's.
    pub fn route(&mut self, cx: &Context, shard: Shard) -> NodeId {
        *self.routes.slot(shard).get_or_insert_with(|| {
            let owner = choose(cx, shard, None, &|owner| self.links.condition_for(cx, owner, shard));
            self.has_news |= owner.relay != cx.id.relay
                || self.links.condition_for(cx, owner, shard) == Some(Condition::Impaired);
            owner
        })
    }

    /// Returns the owners that have lost routes, with the shards of those.
    pub fn reroute(&mut self, cx: &mut Context) -> BTreeMap<NodeId, Shards> {
        if !std::mem::take(&mut self.has_news) {
            return BTreeMap::new();
        }
        let is_quiet = |owner| self.links.remote.get(&owner).is_some_and(|link| link.is_quiet(cx));
        let remote = self.links.remote.values().map(|link| &link.filling.shards);
        let filling = Shards::from_iter(remote.chain([&self.links.local_filling]));
        let shown = |owner, shard| self.links.condition_for(cx, owner, shard);
        let mut review = self.routes.review(cx, shown, is_quiet, &filling);
        self.is_put_off = review.is_put_off;
        review.to_probe.remove(&cx.id);
        review.to_probe.into_iter().for_each(|owner| _ = self.links.open(cx, owner));
        if !review.looks_abroad {
            self.end_links(|owner| owner.relay != cx.id.relay);
        }
        review.left.into_iter().map(|(owner, shards)| (owner, Shards::from_iter(shards))).collect()
    }

    pub fn handle_filling(&mut self, cx: &Context, from: NodeId, mut filling: Filling) {
        match self.links.remote.get_mut(&from) {
            _ if from == cx.id => self.links.local_filling = filling.shards,
            Some(link) => {
                if filling.map_version < cx.federation.operator(from.relay).map_version {
                    filling.shards = &filling.shards | &link.filling.shards;
                }
                link.filling = filling;
            }
            None => return,
        }
        self.has_news = true;
    }

    pub fn handle_lagging(&mut self, cx: &Context, from: NodeId, is_lagging: bool) {
        let was_lagging = match self.links.remote.get_mut(&from) {
            _ if from == cx.id => Some(std::mem::replace(&mut self.links.is_local_lagging, is_lagging)),
            Some(link) => link.is_lagging.replace(is_lagging),
            None => return,
        };
        self.has_news |= was_lagging != Some(is_lagging);
        if was_lagging == Some(true) && !is_lagging {
            self.links.strikes.entry(from).or_default().add(IF_RELAPSED, cx.now());
        }
    }

    pub fn handle_congested(&mut self, from: NodeId, busy: RelaySet) {
        self.links.remote.entry(from).and_modify(|link| link.congested = busy);
    }

    /// The busy relays, if half of this relay's owners in use are congested or behind a full trunk. Otherwise none.
    pub fn congestion(&self, cx: &Context) -> RelaySet {
        let owners =
            || self.links.remote.iter().filter(|(owner, link)| owner.relay == cx.id.relay && !link.is_silent);
        let full =
            owners().filter(|(owner, link)| !link.congested.is_empty() || cx.peers.is_trunk_full(**owner));
        if full.count() < owners().count().div_ceil(2).max(1) {
            return RelaySet::default();
        }
        owners().flat_map(|(_, link)| link.congested.iter()).chain([cx.id.relay]).collect()
    }

    pub fn send(&mut self, cx: &mut Context, owner: NodeId, message: Up, bytes: usize) {
        if owner == cx.id {
            self.local.push(message);
        } else {
            let link = self.links.open(cx, owner);
            let is_routine = matches!(
                message,
                Up::Closed { .. }
                    | Up::Request {
                        request: Request::AskWitnesses { is_routine: true, .. } | Request::AskNews { .. },
                        ..
                    }
            );
            let rests = is_routine && link.activity != Activity::Awake;
            link.was_asked |= !is_routine;
            let end = &mut link.end;
            end.is_urgent |= matches!(
                message,
                Up::Request { request: Request::Submit { topic: Topic::Board(_), .. }, .. }
            );
            end.push(message, bytes);
            link.set_activity(cx, if rests { Activity::Checked } else { Activity::Awake });
        }
    }

    /// The frame's messages, if it is the next one of the current link.
    pub fn accept(&mut self, cx: &mut Context, from: NodeId, frame: LinkFrame<Down>) -> Vec<Down> {
        let is_new = |link: &&mut Uplink| link.end.id == frame.link && !link.end.has_seen(frame.sequence);
        let Some(link) = self.links.remote.get_mut(&from).filter(is_new) else { return Vec::new() };
        if link.is_quiet(cx) && link.is_lagging == Some(false) {
            self.has_news = true;
            self.links.strikes.entry(from).or_default().add(IF_RELAPSED, cx.now());
        }
        if !link.end.accept(frame.sequence, cx.now()) {
            self.handle_unlinked(cx, from, frame.link);
            return Vec::new();
        }
        if link.activity == Activity::Checked {
            link.activity = Activity::Resting;
        }
        if std::mem::take(&mut link.is_silent) {
            // It says on each new link whether it lags, and may have restarted.
            (link.is_lagging, self.has_news) = (Some(true), true);
        }
        frame.messages
    }

    pub fn handle_unlinked(&mut self, cx: &mut Context, from: NodeId, id: u64) {
        if let Some(link) = self.links.remote.get_mut(&from).filter(|link| link.end.id == id) {
            self.has_news |= !link.filling.shards.is_empty();
            link.reopen(cx);
            self.broken.push(from);
        }
    }

    pub fn handle_stopped(&mut self, cx: &mut Context, node: NodeId) {
        let is_home =
            node.relay == cx.id.relay && cx.federation.node(node).is_some_and(|node| !node.shards.is_empty());
        if node != cx.id && (is_home || self.links.remote.contains_key(&node)) {
            self.has_news |= self.links.open(cx, node).fall_silent(cx);
            self.broken.push(node);
        }
    }

    /// An owner that has yet to speak of the new map is taken to lag for what it gains.
    pub fn handle_new_maps(&mut self, cx: &Context, earlier: &Federation) {
        self.end_links(|owner| cx.federation.node(owner).is_none());
        for (owner, Uplink { filling, .. }) in &mut self.links.remote {
            if filling.map_version < cx.federation.operator(owner.relay).map_version {
                filling.shards =
                    &filling.shards | &(&cx.federation.shards_of(*owner) - &earlier.shards_of(*owner));
            }
        }
        self.has_news = true;
    }

    pub fn keep_alive(&mut self, cx: &mut Context) {
        self.has_news |= self.is_put_off || self.links.is_local_lagging;
        let resting = self.links.remote.values_mut().filter(|link| link.activity == Activity::Resting);
        if let Some(link) = resting.min_by_key(|link| link.checked_at) {
            link.set_activity(cx, Activity::Checked);
        }
        let absence = self.ticks.absence(cx.now());
        for (owner, link) in &mut self.links.remote {
            link.end.excuse(absence, cx.now());
            link.end.owes_frame |= link.activity == Activity::Awake;
            self.has_news |= link.is_quiet(cx);
            // Only once, or no answer that takes longer would ever count. An owner that missed the start says so.
            if !link.is_silent && link.awaited_for(cx) > OWNER_SILENCE {
                self.has_news |= link.fall_silent(cx);
                self.broken.push(*owner);
            }
        }
    }

    /// This relay's healthy owners that have had only routine requests since the last call.
    pub fn take_unasked(&mut self, cx: &Context) -> BTreeSet<NodeId> {
        let links = self.links.remote.iter_mut().filter(|(owner, _)| owner.relay == cx.id.relay);
        let mut unasked: BTreeSet<NodeId> = links
            .filter_map(|(owner, link)| (!std::mem::take(&mut link.was_asked)).then_some(*owner))
            .collect();
        unasked.retain(|owner| {
            self.links.condition(cx, *owner) == Some(Condition::Ready)
                && self.links.remote[owner].filling.shards.is_empty()
        });
        unasked
    }

    /// Ends the `unused` links, on which no session has anything, and lets the other `idle` ones rest.
    pub fn rest(&mut self, cx: &Context, idle: &BTreeSet<NodeId>, unused: &BTreeSet<NodeId>) {
        self.links.remote.retain(|owner, _| !unused.contains(owner));
        for (owner, link) in &mut self.links.remote {
            if idle.contains(owner) && link.activity == Activity::Awake {
                link.set_activity(cx, Activity::Checked);
            }
        }
    }

    /// The other relays whose owners have been tried as stand-ins, and of which none answers.
    pub fn silent_abroad(&self, cx: &Context) -> RelaySet {
        let is_silent = |relay: &RelayId| {
            let mut links = self.links.remote.iter().filter(|(owner, _)| owner.relay == *relay).peekable();
            links.peek().is_some() && links.all(|(_, link)| link.is_silent)
        };
        cx.id.relay.others().filter(is_silent).collect()
    }

    pub fn haste(&self) -> Option<Haste> {
        self.links.remote.values().filter_map(|link| link.end.haste()).max()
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
