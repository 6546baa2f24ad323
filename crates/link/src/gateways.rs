//! Which of a relay's gateways to use.
//!
//! A device that works on one small board goes to the gateway that the board's shard maps to. Its records
//! then cross between no two nodes of a relay, or, where gateways own nothing, once for the whole team.
//! Its standby goes to the same cell, whose nodes hear from each other anyway.

use tessellate_wire::charter::Edition;
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::ids::{RELAYS, SHARDS};
use tessellate_wire::{DeviceId, Federation, LastingName, NodeId, RelayId, Rng, Shard, Time};

use super::Link;
use super::shunning::Shunned;
use super::timers::CALM_AFTER;
use crate::agenda::jittered;

/// Every so-manyth attempt at a relay goes to its lasting name, in case the device's map is out of date.
const LASTING_NAME_EVERY: usize = 3;

#[derive(Default)]
pub(super) struct Gateways {
    pub focus: Option<Shard>,
    /// Spreads the devices that have no focus. Those of one gateway stand by at few others, which have to watch it.
    own_choice: usize,
    /// The maps, the session's gateway and the focus, from which the next two follow.
    basis: Option<(Edition, Option<NodeId>, Option<Shard>)>,
    /// At each relay, the gateway that suits a session best.
    best: [Option<NodeId>; RELAYS],
    /// At each relay, the gateway in the cell of the session's.
    beside: [Option<NodeId>; RELAYS],
    /// How many each relay has.
    counts: [usize; RELAYS],
    pub shunned: Shunned,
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
    /// Another cell's gateway stands in for one that is shunned. The members of a team pick the same, and teams differ.
    pub fn next_to_try(&self, federation: &Federation, relay: RelayId, now: Time) -> Option<NodeId> {
        let (row, first) = (Row::of(federation, relay), self.next_in_turn(federation, relay)?);
        let others = || (0..row.started).filter_map(|it| row.nth(it)).filter(|node| *node != first);
        let skipped = self.lot().checked_rem(others().count()).unwrap_or(0);
        let in_order = [first].into_iter().chain(others().skip(skipped)).chain(others().take(skipped));
        let open = in_order.filter(|node| self.shunned.get(Some(*node)).closed_until <= now);
        open.min_by_key(|node| now < self.passed_over_until(*node))
    }

    /// A number that the devices of a small board share.
    pub fn lot(&self) -> usize {
        self.focus.map_or(self.own_choice, |shard| shard.0.into())
    }

    /// When the relay has a gateway that has not turned the device away.
    pub fn open_at(&self, relay: RelayId) -> Time {
        let closed = || self.shunned.at(relay).map(|shun| shun.closed_until);
        closed().min().filter(|_| closed().count() >= self.counts[relay.index()]).unwrap_or_default()
    }

    /// When a device that is served may dial the relay's best gateway. It takes no other in its place.
    pub fn best_open_at(&self, relay: RelayId) -> Time {
        match self.best[relay.index()] {
            Some(best) if self.counts[relay.index()] > 1 => self.passed_over_until(best),
            _ => self.open_at(relay),
        }
    }

    pub fn best(&self, relay: RelayId) -> Option<NodeId> {
        self.best[relay.index()]
    }

    pub fn best_busy_until(&self, relay: RelayId) -> Time {
        self.shunned.get(self.best(relay)).busy_until
    }

    /// Once two nodes of a cell are in trouble, their devices' handshakes would bring down the other three. Those that
    /// are only busy do not count, since another cell's gateway would hide from the device how slow the owner is.
    fn passed_over_until(&self, node: NodeId) -> Time {
        let mut ends = self.best.map(|best| self.shunned.get(best).troubled_until);
        ends.sort_unstable();
        let for_cell = self.best.contains(&Some(node)).then_some(ends[RELAYS - 2]);
        self.shunned.get(Some(node)).until().max(for_cell.unwrap_or_default())
    }

    fn next_in_turn(&self, federation: &Federation, relay: RelayId) -> Option<NodeId> {
        let failures = self.failures[relay.index()];
        match federation.operator(relay).lasting_name {
            None => self.choose(federation, relay, failures),
            Some(_) if (failures + 1).is_multiple_of(LASTING_NAME_EVERY) => {
                Some(NodeId { relay, number: LastingName::NUMBER })
            }
            Some(_) => self.choose(federation, relay, failures - failures / LASTING_NAME_EVERY),
        }
    }

    /// Returns whether a map has changed.
    pub fn review(&mut self, federation: &Federation, in_use: Option<NodeId>) -> bool {
        let basis = (federation.edition(), in_use, self.focus);
        let earlier = self.basis.replace(basis);
        if earlier != Some(basis) {
            let rows = RelayId::ALL.map(|relay| Row::of(federation, relay));
            self.counts = rows.each_ref().map(|row| row.started);
            self.beside = rows.each_ref().map(|row| {
                let own = in_use?;
                self.counterpart(&rows[own.relay.index()], own, row)
            });
            self.best = rows.each_ref().map(|row| match self.focus {
                Some(shard) => row.serving(shard),
                None => self.beside[row.relay.index()].or_else(|| row.at(self.own_choice, 1)),
            });
        }
        // A standby can only watch a gateway whose number is known.
        let may_move = |node: &NodeId| self.focus.is_some() || node.number == LastingName::NUMBER;
        let best = in_use.filter(may_move).and_then(|node| self.best[node.relay.index()]);
        self.better = best.filter(|best| Some(*best) != in_use);
        earlier.is_some_and(|(edition, ..)| edition != basis.0)
    }

    /// Where a standby at that relay belongs.
    pub fn beside(&self, relay: RelayId) -> Option<NodeId> {
        self.beside[relay.index()]
    }

    /// That relay's gateway in the node's cell.
    pub fn facing(&self, federation: &Federation, node: NodeId, relay: RelayId) -> Option<NodeId> {
        self.counterpart(&Row::of(federation, node.relay), node, &Row::of(federation, relay))
    }

    /// When to dial the better gateway.
    pub fn move_at(&self) -> Option<Time> {
        self.better
            .filter(|_| !self.has_missed)
            .map(|better| self.worth_it_at.max(self.passed_over_until(better)))
    }

    pub fn note_failure(&mut self, node: NodeId) {
        self.failures[node.relay.index()] += 1;
        self.note_miss(node);
    }

    pub fn note_answer(&mut self, node: NodeId) {
        if self.best(node.relay) == Some(node) {
            self.failures[node.relay.index()] = 0;
        }
    }

    pub fn note_miss(&mut self, node: NodeId) {
        self.has_missed |= Some(node) == self.better;
    }

    pub fn try_again(&mut self) {
        self.has_missed = false;
    }

    /// The best gateway may be the one that has just failed.
    pub fn handle_session(&mut self, relay: RelayId) {
        self.has_missed = self.failures[relay.index()] > 0;
    }

    fn choose(&self, federation: &Federation, relay: RelayId, skipped: usize) -> Option<NodeId> {
        let row = Row::of(federation, relay);
        let first = self.best[relay.index()].and_then(|best| row.position(best)).unwrap_or(0);
        row.nth(first.wrapping_add(skipped).checked_rem(row.nodes.len())?)
    }

    /// Where relays' maps differ a gateway has several, and the focus or else the device's own choice picks one.
    fn counterpart(&self, own_row: &Row, own: NodeId, row: &Row) -> Option<NodeId> {
        if let Some(focus) = self.focus.filter(|focus| own_row.serving(*focus) == Some(own)) {
            return row.serving(focus);
        }
        let position = own_row.position(own).filter(|position| *position < own_row.started)?;
        if own_row.all_own() && row.all_own() {
            let shards = &own_row.nodes[position].shards;
            row.serving(Shard(shards.iter().nth((self.own_choice * shards.len()) >> u16::BITS)?))
        } else {
            row.at((position << u16::BITS) + self.own_choice, own_row.started)
        }
    }
}

/// A relay's gateways.
struct Row<'a> {
    relay: RelayId,
    nodes: Vec<&'a NodeInfo>,
    /// The rest await their first shards and may not have been started yet, so they are tried last.
    started: usize,
}

impl Row<'_> {
    fn of(federation: &Federation, relay: RelayId) -> Row<'_> {
        let Operator { nodes, plan, .. } = federation.operator(relay);
        let is_new =
            |node: &&NodeInfo| node.shards.is_empty() && plan.moves.iter().any(|it| it.to == node.number);
        let mut nodes: Vec<_> = nodes.iter().filter(|node| node.device_address.is_some()).collect();
        nodes.sort_by_key(is_new);
        Row { relay, started: nodes.partition_point(|node| !is_new(node)), nodes }
    }

    fn all_own(&self) -> bool {
        self.nodes[..self.started].iter().all(|node| !node.shards.is_empty())
    }

    fn serving(&self, shard: Shard) -> Option<NodeId> {
        let owner = self.nodes.iter().position(|node| node.shards.contains(&shard.0));
        let even = usize::from(shard.0) * self.started / usize::from(SHARDS);
        self.nth(owner.filter(|_| self.all_own()).unwrap_or(even))
    }

    /// The one that lies as far along this row as `place` does along a row of `length`, in 65,536ths of a node.
    fn at(&self, place: usize, length: usize) -> Option<NodeId> {
        self.nth(((place as u64 * self.started as u64 / length as u64) >> u16::BITS) as usize)
    }

    fn nth(&self, position: usize) -> Option<NodeId> {
        self.nodes.get(position).map(|node| NodeId { relay: self.relay, number: node.number })
    }

    fn position(&self, node: NodeId) -> Option<usize> {
        self.nodes.iter().position(|it| it.number == node.number)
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
            self.settling.grant_dials();
            self.handle_new_focus();
        }
    }
}
