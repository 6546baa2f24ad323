//! Which of a relay's gateways to use.
//!
//! A device that works on one small board goes to the gateway that the board's shard maps to. Its records
//! then cross between no two nodes of a relay, or, where gateways own nothing, once for the whole team.

use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::ids::{RELAYS, SHARDS};
use tessellate_wire::{DeviceId, Federation, LastingName, NodeId, RelayId, Rng, Shard, Time};

use super::Link;
use super::timers::CALM_AFTER;
use crate::agenda::jittered;

/// Every so-manyth attempt at a relay goes to its lasting name, in case the device's map is out of date.
const LASTING_NAME_EVERY: usize = 3;

#[derive(Default)]
pub(super) struct Gateways {
    pub focus: Option<Shard>,
    /// Spreads the devices that have no focus. Those of one gateway stand by at few others, which have to watch it.
    own_choice: usize,
    /// Each failure moves on to a relay's next gateway.
    pub failures: [usize; RELAYS],
    /// The focus's gateway at the relay in use, if the session is at another.
    pub better: Option<NodeId>,
    /// A board that is only glanced at is not worth a handshake.
    worth_it_at: Time,
    /// That gateway has failed or was busy, and is left alone until the next review.
    has_missed: bool,
}

impl Gateways {
    pub fn next_to_try(&self, federation: &Federation, relay: RelayId) -> Option<NodeId> {
        let failures = self.failures[relay.index()];
        match federation.operator(relay).lasting_name {
            None => self.choose(federation, relay, failures),
            Some(_) if (failures + 1).is_multiple_of(LASTING_NAME_EVERY) => {
                Some(NodeId { relay, number: LastingName::NUMBER })
            }
            Some(_) => self.choose(federation, relay, failures - failures / LASTING_NAME_EVERY),
        }
    }

    pub fn review(&mut self, federation: &Federation, in_use: Option<NodeId>) {
        // A standby can only watch a gateway whose number is known.
        let may_move = |node: &NodeId| self.focus.is_some() || node.number == LastingName::NUMBER;
        let best = in_use.filter(may_move).and_then(|node| self.choose(federation, node.relay, 0));
        self.better = best.filter(|best| Some(*best) != in_use);
    }

    /// When to dial the better gateway.
    pub fn move_at(&self) -> Option<Time> {
        self.better.filter(|_| !self.has_missed).map(|_| self.worth_it_at)
    }

    pub fn note_failure(&mut self, node: NodeId) {
        self.failures[node.relay.index()] += 1;
        self.note_miss(node);
    }

    pub fn note_miss(&mut self, node: NodeId) {
        self.has_missed |= Some(node) == self.better;
    }

    pub fn try_again(&mut self) {
        self.has_missed = false;
    }

    /// The best gateway may be the one that has just failed.
    pub fn handle_session(&mut self, relay: RelayId) {
        (self.better, self.has_missed) = (None, self.failures[relay.index()] > 0);
    }

    fn choose(&self, federation: &Federation, relay: RelayId, skipped: usize) -> Option<NodeId> {
        let Operator { nodes, plan, .. } = federation.operator(relay);
        // A node that awaits its first shards may not have been started yet, so it is tried last.
        let is_new =
            |node: &&NodeInfo| node.shards.is_empty() && plan.moves.iter().any(|it| it.to == node.number);
        let listed = || nodes.iter().filter(|node| node.device_address.is_some());
        let gateways = || listed().filter(|node| !is_new(node));
        let count = gateways().count();
        let first = self.focus.map_or((self.own_choice * count) >> u16::BITS, |shard| {
            let all_own = gateways().all(|node| !node.shards.is_empty());
            let owner = gateways().position(|node| all_own && node.shards.contains(&shard.0));
            owner.unwrap_or(usize::from(shard.0) * count / usize::from(SHARDS))
        });
        let node = gateways()
            .chain(listed().filter(is_new))
            .nth(first.wrapping_add(skipped).checked_rem(listed().count())?)?;
        Some(NodeId { relay, number: node.number })
    }
}

impl Link {
    pub fn spread_by(&mut self, device: DeviceId) {
        self.gateways.own_choice = usize::from(u16::from_le_bytes([device.0[0], device.0[1]]));
    }

    pub fn has_focus(&self) -> bool {
        self.gateways.focus.is_some()
    }

    /// Names the shard that nearly all of the device's traffic is for.
    pub fn focus_on(&mut self, shard: Option<Shard>, now: Time, rng: &mut Rng) {
        if std::mem::replace(&mut self.gateways.focus, shard) != shard {
            (self.gateways.worth_it_at, self.gateways.has_missed) = (now + jittered(CALM_AFTER, rng), false);
            self.handle_new_focus(now);
        }
    }
}
