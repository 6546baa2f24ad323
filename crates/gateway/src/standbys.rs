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
use super::timers::{PULSE, ROOM_MADE_AFTER, WATCH_LASTS};
use crate::SessionId;
use crate::context::Context;

/// A gateway is silent once this node has looked for it so often in vain. Looks are counted, and not time, so that a
/// node's own pauses are not taken for another's.
const MISSED_PULSES: u32 = 5;
/// Honest devices name a few gateways of each relay.
const MAX_WATCHED: usize = 128;
/// Of a calm node's connections. The rest is for a neighbour's devices that have no standby here.
const ROOM_PERCENT: usize = 68;
/// Each costs another relay a handshake.
const ASKED_TO_LEAVE_PER_TICK: usize = 20;

#[derive(Default)]
pub struct Standbys {
    open: IndexMap<SessionId, Standby, MapHasher>,
    /// Those that have a rank, and have not been asked to leave.
    ranked: BTreeSet<(u8, SessionId)>,
    /// How many have been.
    leaving: usize,
    troubled_at: Option<Time>,
    watched: BTreeMap<NodeId, Watched>,
    /// The nodes that watch this one, and when each last said so.
    watchers: BTreeMap<NodeId, Time>,
    next_pulse: Time,
    /// The relays whose devices here have been told that they are too many.
    crowds: RelaySet,
    /// Those that get their pong when this node next hears from another relay.
    unanswered: BTreeSet<SessionId>,
    /// The last session that a device has left, and when.
    newest: Option<(SessionId, Time)>,
}

struct Standby {
    /// The gateway that its device uses, if that is watched.
    in_use: Option<NodeId>,
    /// Devices of release 0.7 have none.
    rank: Option<u8>,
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
    pub fn insert(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: SessionId,
        in_use: NodeId,
        rank: Option<u8>,
    ) {
        let is_new = self.open.get(&id).is_none_or(|earlier| earlier.in_use != Some(in_use));
        self.remove(id);
        self.note_leaving(id, cx.now());
        let has_room = self.watched.len() < MAX_WATCHED || self.watched.contains_key(&in_use);
        let is_watched = has_room && in_use.relay != cx.id.relay && cx.federation.node(in_use).is_some();
        self.open.insert(id, Standby { in_use: is_watched.then_some(in_use), rank });
        self.ranked.extend(rank.map(|rank| (rank, id)));
        if is_watched {
            let watched = self.watched.entry(in_use).or_default();
            watched.standbys += 1;
            if watched.hearing == Hearing::Silent {
                warn(cx, sessions, in_use, [id]);
            } else if is_new && self.crowds.contains(in_use.relay) {
                tell(cx, sessions, Pace::Lazy, &ToDevice::Crowded, [id]);
            }
        }
    }

    pub fn note_leaving(&mut self, id: SessionId, now: Time) {
        self.newest = Some((id, now));
    }

    pub fn remove(&mut self, id: SessionId) {
        let Some(Standby { in_use, rank }) = self.open.swap_remove(&id) else { return };
        self.leaving -= usize::from(rank.is_some_and(|rank| !self.ranked.remove(&(rank, id))));
        let watched = in_use.and_then(|node| self.watched.get_mut(&node));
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
        // A standby may still come for a peer whose devices have all moved here.
        self.watched.retain(|node, watched| {
            watched.standbys > 0 || watched.hearing == Hearing::Silent && cx.peers.get(*node).is_some()
        });
        self.in_use().for_each(|node| cx.send(node, Lane::Control, &PeerMessage::Watch));
        cx.id.relay.others().for_each(|relay| self.weigh_crowd(cx, sessions, relay));
        self.make_room(cx, sessions);
    }

    /// The members of a team have one rank, so they stay or go together.
    fn make_room(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        if !cx.health.is_ready() || cx.peers.iter().any(|(_, peer)| !peer.is_up) {
            self.troubled_at = Some(cx.now());
        }
        if self.troubled_at.is_some_and(|at| cx.now() - at < ROOM_MADE_AFTER) {
            return;
        }
        let room = cx.limits.sessions.saturating_mul(ROOM_PERCENT) / 100;
        let excess = sessions.len().saturating_sub(self.leaving + room).min(ASKED_TO_LEAVE_PER_TICK);
        let asked: Vec<_> = std::iter::from_fn(|| self.ranked.pop_last()).take(excess).collect();
        let Some(&(lowest, _)) = asked.last() else { return };
        self.leaving += asked.len();
        let from_rank = self.ranked.last().map_or(0, |(rank, _)| rank.saturating_add(1).min(lowest));
        tell(cx, sessions, Pace::Lazy, &ToDevice::NoRoom { from_rank }, asked.into_iter().map(|(_, id)| id));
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
            let crowd =
                self.open.iter().filter(|(_, one)| one.in_use.is_some_and(|node| node.relay == relay));
            tell(cx, sessions, Pace::Lazy, &ToDevice::Crowded, crowd.map(|(id, _)| *id));
        }
    }

    fn in_use(&self) -> impl Iterator<Item = NodeId> {
        self.watched.iter().filter(|(_, watched)| watched.standbys > 0).map(|(node, _)| *node)
    }

    pub fn deadline(&self) -> Option<Time> {
        (self.in_use().next().is_some() || !self.watchers.is_empty()).then_some(self.next_pulse)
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
                let standbys = self.open.iter().filter(|(_, one)| one.in_use == Some(node));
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
