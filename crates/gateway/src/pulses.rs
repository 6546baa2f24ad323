//! Noticing within a tenth of a second that another relay's node has stalled or failed.
//!
//! One node can hear from it many times a second on behalf of all standbys, which no device could afford. A node of
//! another cell is watched through the sibling in that cell, or every two nodes would need a trunk.

use std::collections::BTreeMap;

use tessellate_relay_base::timers::SLOW_WAIT;
use tessellate_wire::bridge::Lapse;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{NodeId, Shard, Time};

use super::timers::{BRIDGE_LASTS, PULSE, WATCH_LASTS};
use crate::context::Context;

/// Looks are counted, and not time, so that a node's own pauses are not taken for another's.
const LOOKS_UNTIL_LATE: u32 = 3;
/// Longer than hosts stall a machine.
const LOOKS_UNTIL_SILENT: u32 = 21;
/// Each of four peers sends a heartbeat in each.
const TICKS_UNTIL_ALONE: u32 = 3;
/// Honest devices name a few of each relay's nodes that own nothing.
const MAX_DIRECT: usize = 128;

#[derive(Default)]
pub struct Pulses {
    watched: BTreeMap<NodeId, Watched>,
    /// The nodes that watch this one, and when each last said so.
    watchers: BTreeMap<NodeId, Time>,
    next: Time,
    /// Since another relay was heard.
    quiet_ticks: u32,
    /// For the gateway to act on.
    pub changes: Vec<(NodeId, Lapse)>,
}

#[derive(Default)]
struct Watched {
    standbys: usize,
    /// A standby that names new boards comes back at once.
    needed_until: Time,
    /// Those that it is watched for, and when each last asked.
    siblings: BTreeMap<NodeId, Time>,
    /// The sibling that watches it, and when that was last asked.
    through: Option<(NodeId, Time)>,
    /// `None` until it sends pulses, since a gap then means nothing.
    missed: Option<u32>,
    lapse: Lapse,
}

impl Watched {
    fn is_wanted(&self) -> bool {
        self.standbys > 0 || !self.siblings.is_empty()
    }

    fn set_lapse(&mut self, cx: &mut Context, of: NodeId, lapse: Lapse, changes: &mut Vec<(NodeId, Lapse)>) {
        if std::mem::replace(&mut self.lapse, lapse) != lapse {
            changes.push((of, lapse));
            self.siblings
                .keys()
                .for_each(|to| cx.send(*to, Lane::Sessions, &PeerMessage::Lapse { of, lapse }));
        }
    }

    fn ask(&mut self, cx: &mut Context, node: NodeId) {
        let Some(sibling) = sibling_facing(cx, node) else {
            self.through = None;
            return cx.send(node, Lane::Control, &PeerMessage::Watch);
        };
        if self.through.is_none_or(|(asked, at)| asked != sibling || cx.now() - at >= WATCH_LASTS / 3) {
            (self.through, self.missed) = (Some((sibling, cx.now())), None);
            cx.send(sibling, Lane::Sessions, &PeerMessage::WatchFor(node));
        }
    }
}

impl Pulses {
    /// For one more standby. Returns whether the node is watched.
    pub fn watch(&mut self, cx: &mut Context, node: NodeId) -> bool {
        if !self.watched.contains_key(&node) {
            let direct = self.watched.values().filter(|watched| watched.through.is_none()).count();
            if node.relay == cx.id.relay || cx.federation.node(node).is_none() || direct >= MAX_DIRECT {
                return false;
            }
            self.watched.entry(node).or_default().ask(cx, node);
        }
        self.watched.entry(node).or_default().standbys += 1;
        true
    }

    pub fn unwatch(&mut self, node: NodeId, now: Time) {
        let watched = self.watched.get_mut(&node).expect("it is kept while it has standbys");
        (watched.standbys, watched.needed_until) = (watched.standbys - 1, now + BRIDGE_LASTS);
    }

    pub fn lapse_of(&self, node: NodeId) -> Lapse {
        self.watched.get(&node).map_or(Lapse::None, |watched| watched.lapse)
    }

    /// Whether this node seems cut off. That suffices once another relay says that it misses it.
    pub fn is_alone(&self, cx: &Context) -> bool {
        self.quiet_ticks >= TICKS_UNTIL_ALONE && cx.peers.iter().next().is_some()
    }

    pub fn handle_watch(&mut self, from: NodeId, now: Time) {
        self.watchers.insert(from, now);
    }

    pub fn handle_watch_for(&mut self, cx: &mut Context, from: NodeId, of: NodeId) {
        if from.relay == cx.id.relay && of.relay != cx.id.relay && cx.peers.get(of).is_some() {
            let watched = self.watched.entry(of).or_default();
            watched.siblings.insert(from, cx.now());
            cx.send(from, Lane::Sessions, &PeerMessage::Lapse { of, lapse: watched.lapse });
        }
    }

    pub fn handle_lapse(&mut self, cx: &mut Context, from: NodeId, of: NodeId, lapse: Lapse) {
        let is_asked = |watched: &&mut Watched| watched.through.is_some_and(|(asked, _)| asked == from);
        if let Some(watched) = self.watched.get_mut(&of).filter(is_asked) {
            watched.set_lapse(cx, of, lapse, &mut self.changes);
        }
    }

    pub fn handle_pulse(&mut self, from: NodeId) {
        let direct = self.watched.get_mut(&from).filter(|watched| watched.through.is_none());
        direct.into_iter().for_each(|watched| watched.missed = Some(0));
    }

    /// Any frame has come from the node.
    pub fn note_heard(&mut self, cx: &mut Context, from: NodeId) {
        if from.relay != cx.id.relay {
            self.quiet_ticks = 0;
        }
        if let Some(watched) = self.watched.get_mut(&from) {
            // After a silence it may have restarted, and forgotten its watchers.
            watched.missed = watched.missed.filter(|_| watched.lapse != Lapse::Silent).map(|_| 0);
            watched.set_lapse(cx, from, Lapse::None, &mut self.changes);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let now = cx.now();
        self.quiet_ticks = self.quiet_ticks.saturating_add(1);
        self.watchers.retain(|_, asked_at| now - *asked_at < WATCH_LASTS);
        self.watched.retain(|node, watched| {
            watched.siblings.retain(|_, asked_at| now - *asked_at < WATCH_LASTS);
            if watched.is_wanted() {
                watched.ask(cx, *node);
            }
            // A standby may still come for a peer whose devices have all moved here.
            watched.is_wanted()
                || now < watched.needed_until
                || watched.lapse == Lapse::Silent && cx.peers.get(*node).is_some()
        });
    }

    pub fn deadline(&self) -> Option<Time> {
        let is_awaited = |watched: &Watched| watched.missed.is_some() && watched.lapse != Lapse::Silent;
        (!self.watchers.is_empty() || self.watched.values().any(is_awaited)).then_some(self.next)
    }

    /// Sends this node's pulse and looks for the others', if it is time. Returns whether it was.
    pub fn beat(&mut self, cx: &mut Context) -> bool {
        if cx.now() < self.next {
            return false;
        }
        self.next = cx.now() + PULSE;
        self.watchers.keys().for_each(|node| cx.send(*node, Lane::Control, &PeerMessage::Pulse));
        let has_time = cx.health.is_ready() && cx.ladder.strain() < SLOW_WAIT;
        for (&node, watched) in &mut self.watched {
            let Some(missed) = watched.missed.as_mut().filter(|_| watched.lapse != Lapse::Silent) else {
                continue;
            };
            *missed = missed.saturating_add(1);
            let lapse = match *missed {
                LOOKS_UNTIL_SILENT.. if can_take_over(cx, node) => Lapse::Silent,
                LOOKS_UNTIL_LATE.. if has_time => Lapse::Late,
                _ => continue,
            };
            watched.set_lapse(cx, node, lapse, &mut self.changes);
        }
        true
    }
}

/// This relay's node in that one's cell, unless this is in it too.
fn sibling_facing(cx: &Context, node: NodeId) -> Option<NodeId> {
    let shard = cx.federation.node(node).filter(|_| cx.peers.get(node).is_none())?.shards.iter().next()?;
    Some(cx.federation.owner(cx.id.relay, Shard(shard))).filter(|sibling| *sibling != cx.id)
}

/// A node that hears no third relay either may be the one that is cut off.
fn can_take_over(cx: &Context, silent: NodeId) -> bool {
    let mut others = cx.peers.iter().filter(|(node, _)| node.relay != silent.relay).peekable();
    cx.health.is_ready()
        && (others.peek().is_none()
            || others.any(|(_, peer)| peer.is_up && peer.unheard_for(cx.now()) <= PULSE))
}
