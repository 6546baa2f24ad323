//! Which of a relay's gateways to use.
//!
//! A device that works on one small board goes to the gateway that the board's shard maps to. Its records
//! then cross between no two nodes of a relay, or, where gateways own nothing, once for the whole team.

use std::time::Duration;

use tessellate_wire::ids::{RELAYS, SHARDS};
use tessellate_wire::{DeviceId, Federation, NodeId, RelayId, Rng, Shard, Time};

use super::Link;
use super::round::Goal;
use crate::agenda::jittered;

/// A board that is only glanced at is not worth a handshake.
const MOVE_AFTER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Gateways {
    focus: Option<Shard>,
    /// Spreads the devices that have no focus.
    own_choice: usize,
    /// Each failure moves on to a relay's next gateway.
    pub failures: [usize; RELAYS],
    /// The focus's gateway at the relay in use, if the session is at another.
    pub better: Option<NodeId>,
    /// Tries of that gateway that came to nothing.
    pub misses: u32,
}

impl Gateways {
    pub fn next_to_try(&self, federation: &Federation, relay: RelayId) -> Option<NodeId> {
        self.choose(federation, relay, self.failures[relay.index()])
    }

    pub fn review(&mut self, federation: &Federation, in_use: Option<NodeId>) {
        let best = self.focus.and(in_use).and_then(|node| self.choose(federation, node.relay, 0));
        self.better = best.filter(|best| Some(*best) != in_use);
    }

    fn choose(&self, federation: &Federation, relay: RelayId, skipped: usize) -> Option<NodeId> {
        let gateways =
            || federation.operator(relay).nodes.iter().filter(|node| node.device_address.is_some());
        let count = gateways().count();
        let first = self.focus.map_or(self.own_choice, |shard| {
            let all_own = gateways().all(|node| !node.shards.is_empty());
            let owner = gateways().position(|node| all_own && node.shards.contains(&shard.0));
            owner.unwrap_or(usize::from(shard.0) * count / usize::from(SHARDS))
        });
        let node = gateways().nth(first.wrapping_add(skipped).checked_rem(count)?)?;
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
            self.gateways.misses = 0;
            self.next_round[Goal::Gateway as usize] = now + jittered(MOVE_AFTER, rng);
        }
    }
}
