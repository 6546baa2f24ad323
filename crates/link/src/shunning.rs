//! The single nodes that have lately let the device down.
//!
//! A slow node looks well again once its devices have left, and its relay's other cells never knew. So only the devices
//! can keep each other from all coming back.

use std::time::Duration;

use tessellate_wire::turning_away::Need;
use tessellate_wire::{NodeId, RelayId, Rng, Time};

use super::timers::{BUSY_REMEMBERED, FIRST_SHUN, LONGEST_SHUN, SETTLE_IN, SHUN_REMEMBERED};
use crate::agenda::{doubled, jittered};

#[derive(Default)]
pub(super) struct Shunned(Vec<(NodeId, Shun)>);

#[derive(Default, Clone, Copy)]
pub(super) struct Shun {
    /// Until then it is not dialled at all.
    pub closed_until: Time,
    /// What the device needed when it was told so.
    closed_to: Option<Need>,
    /// Until then its relay is avoided for the boards of its cell.
    pub busy_until: Time,
    /// Until then it counts as a sign that its cell is collapsing.
    pub troubled_until: Time,
    times_busy: u32,
    times_troubled: u32,
}

impl Shun {
    /// Until then its relay's other gateways are tried first.
    pub fn until(&self) -> Time {
        self.closed_until.max(self.busy_until).max(self.troubled_until)
    }
}

impl Shunned {
    pub fn get(&self, node: Option<NodeId>) -> Shun {
        self.0.iter().find(|(it, _)| Some(*it) == node).map(|(_, shun)| *shun).unwrap_or_default()
    }

    pub fn at(&self, relay: RelayId) -> impl Iterator<Item = Shun> {
        self.0.iter().filter(move |(node, _)| node.relay == relay).map(|(_, shun)| *shun)
    }

    /// When each next matters less.
    pub fn ends(&self) -> impl Iterator<Item = Time> {
        self.0.iter().flat_map(|(_, shun)| [shun.closed_until, shun.busy_until, shun.troubled_until])
    }

    /// It has no majority, or left a handshake unfinished.
    pub fn note_trouble(&mut self, node: NodeId, now: Time, rng: &mut Rng) {
        self.change(node, now, |shun| {
            shun.times_troubled = (shun.times_troubled + u32::from(shun.troubled_until <= now)).min(4);
            let wait = doubled(SETTLE_IN, shun.times_troubled.saturating_sub(1));
            shun.troubled_until = shun.troubled_until.max(now + jittered(wait, rng));
        });
    }

    pub fn note_busy(&mut self, node: NodeId, now: Time, rng: &mut Rng) {
        self.change(node, now, |shun| {
            if shun.busy_until <= now {
                let earlier = if now - shun.busy_until < BUSY_REMEMBERED { shun.times_busy } else { 0 };
                shun.busy_until = now + jittered(FIRST_SHUN * (1 << earlier), rng);
                shun.times_busy = (earlier + 1).min(5);
            }
        });
    }

    pub fn note_sent_away(&mut self, node: NodeId, span: Duration, now: Time) {
        self.change(node, now, |shun| shun.busy_until = shun.busy_until.max(now + span.min(LONGEST_SHUN)));
    }

    pub fn note_turned_away(&mut self, node: NodeId, need: Need, retry: Duration, now: Time, rng: &mut Rng) {
        let until = now + jittered(retry.min(LONGEST_SHUN / 2), rng);
        self.change(node, now, |shun| (shun.closed_until, shun.closed_to) = (until, Some(need)));
    }

    /// A node that has no time for a standby may have some for an editor.
    pub fn review_closures(&mut self, need: Need, now: Time) {
        for (_, shun) in self.0.iter_mut().filter(|(_, shun)| Some(need) < shun.closed_to) {
            (shun.closed_until, shun.closed_to) = (shun.closed_until.min(now), None);
        }
    }

    /// Only what the nodes have asked for themselves stands.
    pub fn pardon(&mut self, relay: RelayId) {
        for (_, shun) in self.0.iter_mut().filter(|(node, _)| node.relay == relay) {
            *shun = Shun { closed_until: shun.closed_until, closed_to: shun.closed_to, ..Shun::default() };
        }
    }

    /// The relay was out of reach, and not slow.
    pub fn forget_busy(&mut self, relay: RelayId) {
        for (_, shun) in self.0.iter_mut().filter(|(node, _)| node.relay == relay) {
            (shun.busy_until, shun.times_busy) = Default::default();
        }
    }

    fn change(&mut self, node: NodeId, now: Time, change: impl FnOnce(&mut Shun)) {
        self.0.retain(|(_, shun)| now < shun.until() + SHUN_REMEMBERED);
        let mut shun = self.0.extract_if(.., |(it, _)| *it == node).next().map(|it| it.1).unwrap_or_default();
        change(&mut shun);
        self.0.push((node, shun));
    }
}
