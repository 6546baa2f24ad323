//! Connections that devices keep open here in case their own gateway fails.
//!
//! One node can hear from that gateway many times a second on behalf of them all, which no device could afford.

use std::collections::{BTreeMap, BTreeSet};

use indexmap::IndexMap;
use tessellate_wire::device::ToDevice;
use tessellate_wire::hashing::MapHasher;
use tessellate_wire::link::Pace;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{NodeId, RelayId, RelaySet, Time, encode};

use super::sessions::Sessions;
use super::timers::{PULSE, WATCH_LASTS};
use crate::SessionId;
use crate::context::Context;

/// A gateway is silent once this node has looked for it so often in vain. Looks are counted, and not time, so that a
/// node's own pauses are not taken for another's.
const MISSED_PULSES: u32 = 5;
/// Honest devices name a few gateways of each relay.
const MAX_WATCHED: usize = 128;

#[derive(Default)]
pub struct Standbys {
    /// With the gateway that each device uses, if that is watched.
    open: IndexMap<SessionId, Option<NodeId>, MapHasher>,
    watched: BTreeMap<NodeId, Watched>,
    /// The nodes that watch this one, and when each last said so.
    watchers: BTreeMap<NodeId, Time>,
    next_pulse: Time,
    /// The relays whose devices here have been told that they are too many.
    crowds: RelaySet,
    /// Those that get their pong when this node next hears from another relay.
    unanswered: BTreeSet<SessionId>,
    /// The last session to stand by, and when.
    newest: Option<(SessionId, Time)>,
}

#[derive(Default)]
struct Watched {
    standbys: usize,
    hearing: Hearing,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Hearing {
    /// It has yet to send pulses, so a gap means nothing.
    #[default]
    Awaited,
    Missed(u32),
    /// Its devices have been warned.
    Silent,
}

impl Standbys {
    pub fn insert(&mut self, cx: &mut Context, sessions: &mut Sessions, id: SessionId, in_use: NodeId) {
        self.remove(id);
        self.newest = Some((id, cx.now()));
        let has_room = self.watched.len() < MAX_WATCHED || self.watched.contains_key(&in_use);
        let is_watched = has_room && in_use.relay != cx.id.relay && cx.federation.node(in_use).is_some();
        self.open.insert(id, is_watched.then_some(in_use));
        if is_watched {
            let watched = self.watched.entry(in_use).or_default();
            watched.standbys += 1;
            if watched.hearing == Hearing::Silent {
                warn(cx, sessions, in_use, [id]);
            } else if self.crowds.contains(in_use.relay) {
                tell(cx, sessions, Pace::Lazy, &ToDevice::Crowded, [id]);
            }
        }
    }

    pub fn remove(&mut self, id: SessionId) {
        let watched = self.open.swap_remove(&id).flatten().and_then(|node| self.watched.get_mut(&node));
        watched.into_iter().for_each(|watched| watched.standbys -= 1);
    }

    /// One to close, if the node is nearly full. A standby must never keep out a device that has no relay.
    pub fn in_the_way(&self, cx: &Context, sessions: usize) -> Option<SessionId> {
        let is_nearly_full = sessions > cx.limits.sessions - cx.limits.sessions / 8;
        self.open.last().filter(|_| is_nearly_full).map(|(id, _)| *id)
    }

    pub fn handle_watch(&mut self, from: NodeId, now: Time) {
        self.watchers.insert(from, now);
    }

    pub fn handle_pulse(&mut self, from: NodeId) {
        self.watched.get_mut(&from).into_iter().for_each(|watched| watched.hearing = Hearing::Missed(0));
    }

    /// Any frame has come from the node.
    pub fn note_heard(&mut self, from: NodeId) {
        if let Some(Watched { hearing, .. }) = self.watched.get_mut(&from) {
            *hearing =
                if matches!(hearing, Hearing::Missed(_)) { Hearing::Missed(0) } else { Hearing::Awaited };
        }
    }

    /// A device that pings as it leaves has been warned, and a pong would bring it back. This node may have lost its
    /// peers, which it would know only a second later. Returns whether the pong has to wait for that reason.
    pub fn puts_off_pong(&mut self, cx: &Context, id: SessionId) -> bool {
        self.newest == Some((id, cx.now()))
            && cx.peers.iter().any(|(_, peer)| peer.is_up)
            && self.unanswered.insert(id)
    }

    pub fn pop_unanswered(&mut self) -> Option<SessionId> {
        self.unanswered.pop_first()
    }

    pub fn tick(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        self.watchers.retain(|_, asked_at| cx.now() - *asked_at < WATCH_LASTS);
        self.watched.retain(|_, watched| watched.standbys > 0);
        self.watched.keys().for_each(|node| cx.send(*node, Lane::Control, &PeerMessage::Watch));
        cx.id.relay.others().for_each(|relay| self.weigh_crowd(cx, sessions, relay));
    }

    /// Tells a relay's devices beforehand if its failure would bring more of them than this node can serve.
    fn weigh_crowd(&mut self, cx: &mut Context, sessions: &mut Sessions, relay: RelayId) {
        let of_relay = self.watched.iter().filter(|(node, _)| node.relay == relay);
        let guests: usize = of_relay.map(|(_, watched)| watched.standbys).sum();
        let (load, room) =
            (sessions.len().saturating_sub(self.open.len()) + guests, cx.limits.prompt_sessions);
        if load < room - room / 8 {
            self.crowds.remove(relay);
        } else if load > room && !self.crowds.contains(relay) {
            self.crowds.insert(relay);
            let crowd = self.open.iter().filter(|(_, in_use)| in_use.is_some_and(|node| node.relay == relay));
            tell(cx, sessions, Pace::Lazy, &ToDevice::Crowded, crowd.map(|(id, _)| *id));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.watched.is_empty() || !self.watchers.is_empty()).then_some(self.next_pulse)
    }

    /// Sends this node's pulse and looks for the others', if it is time.
    pub fn pulse(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        if cx.now() < self.next_pulse {
            return;
        }
        self.next_pulse = cx.now() + PULSE;
        self.watchers.keys().for_each(|node| cx.send(*node, Lane::Control, &PeerMessage::Pulse));
        for (&node, Watched { hearing, .. }) in &mut self.watched {
            let Hearing::Missed(missed) = hearing else { continue };
            *missed = missed.saturating_add(1);
            if *missed >= MISSED_PULSES && can_take_over(cx, node) {
                *hearing = Hearing::Silent;
                let standbys = self.open.iter().filter(|(_, in_use)| **in_use == Some(node));
                warn(cx, sessions, node, standbys.map(|(id, _)| *id));
            }
        }
    }
}

/// A node that hears no third relay either may be the one that is cut off.
fn can_take_over(cx: &Context, silent: NodeId) -> bool {
    let mut others = cx.peers.iter().filter(|(node, _)| node.relay != silent.relay).peekable();
    cx.health.is_ready()
        && (others.peek().is_none()
            || others.any(|(_, peer)| peer.is_up && peer.unheard_for(cx.now()) <= PULSE))
}

fn warn(
    cx: &mut Context,
    sessions: &mut Sessions,
    silent: NodeId,
    standbys: impl IntoIterator<Item = SessionId>,
) {
    tell(cx, sessions, Pace::Now, &ToDevice::Unheard(silent), standbys);
}

fn tell(
    cx: &mut Context,
    sessions: &mut Sessions,
    pace: Pace,
    message: &ToDevice,
    standbys: impl IntoIterator<Item = SessionId>,
) {
    let message = encode(message).into();
    for id in standbys {
        sessions.push(cx, id, pace, &message, usize::MAX);
    }
}
