//! Operators' shard maps and keys, and changing one while everything runs.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessellate_relay::Boot;
use tessellate_wire::admission::{EndorsedTokenKeys, TokenKeys};
use tessellate_wire::charter::{Amendment, Endorsed};
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::nodes::Nodes;
use tessellate_wire::{Charter, Federation, NodeId, PublicKey, RelayId, RelaySigner, SecretKey, Shards};

use super::nodes::Machine;
use super::{Place, Step, World};

/// The first `owners` nodes share the shards. If there are `gateways`, only they take devices.
pub fn first_map(owners: usize, gateways: usize) -> Nodes {
    let node = |index: usize| NodeInfo {
        device_address: (gateways == 0 || index >= owners).then(|| "simulated:1".into()),
        shards: if index < owners { Federation::even_shards(index, owners) } else { Shards::default() },
        ..gateway(index as u16)
    };
    (0..owners + gateways).map(node).collect()
}

impl World {
    /// Three operators endorse the list, and every node is told.
    pub fn change_token_keys(&mut self, keys: Vec<PublicKey>) {
        let federation = self.federation();
        let proposed_unix_ms = federation.token_keys_rank().map_or(0, |(_, last)| last + 1);
        let list = TokenKeys {
            follows: federation.keys_hash(),
            generation: federation.generation,
            proposed_unix_ms,
            keys,
        };
        let endorse = |relay: &RelayId| (*relay, self.signer(*relay).secret.sign(&list));
        let endorsements = RelayId::ALL[..3].iter().map(endorse).collect();
        let endorsed = EndorsedTokenKeys { list, endorsements };
        Arc::make_mut(&mut self.charter).change_token_keys(&endorsed).expect("a majority has endorsed it");
        self.nodes().into_iter().for_each(|node| self.tell_map(node));
    }

    /// Signs a map in which these nodes share the relay's shards, in this order. One may have several places.
    /// The others become gateways, and a number that is new makes a new machine. No running node knows until
    /// [`World::tell_map`].
    pub fn move_shards(&mut self, relay: RelayId, owners: &[u16]) {
        self.moved_at[relay.index()] = self.now;
        self.note(format_args!("FAULT the shards of {:?} move to {owners:?}", Place::from(relay)));
        self.sign_next_map(relay, owners, Operator::set_next_map);
    }

    /// The same, as a plan that the nodes carry out. Each hears of its steps after a delay of its own.
    pub fn plan_moves(&mut self, relay: RelayId, owners: &[u16]) {
        self.note(format_args!("FAULT the shards of {:?} are to move to {owners:?}", Place::from(relay)));
        self.sign_next_map(relay, owners, Operator::plan_next_map);
    }

    fn sign_next_map(&mut self, relay: RelayId, owners: &[u16], change: fn(&mut Operator, Vec<NodeInfo>)) {
        let mut charter = (*self.charter).clone();
        let operator = &mut charter.federation.relays[relay.index()];
        let new: BTreeSet<_> =
            owners.iter().filter(|number| operator.nodes.numbered(**number).is_none()).collect();
        let mut nodes = operator.nodes.to_vec();
        nodes.extend(new.iter().map(|number| gateway(**number)));
        for node in &mut nodes {
            let places = (0..owners.len()).filter(|place| owners[*place] == node.number);
            let parts: Vec<Shards> =
                places.map(|place| Federation::even_shards(place, owners.len())).collect();
            node.shards = Shards::from_iter(&parts);
        }
        change(operator, nodes);
        charter.sign_map(relay, &self.signers[relay.index()].secret);
        self.set_newest_charter(charter);
        for node in new.into_iter().map(|number| NodeId { relay, number: *number }) {
            let machine = Machine::new(self.charter.clone(), Boot::Lost, &mut self.dice.next(("disk", node)));
            self.machines.insert(node, machine);
            self.start(node);
        }
    }

    fn set_newest_charter(&mut self, charter: Charter) {
        for (node, machine) in &mut self.machines {
            let before = machine.unmoved.take().unwrap_or_else(|| self.charter.federation.shards_of(*node));
            machine.unmoved = Some(&before & &charter.federation.shards_of(*node));
        }
        self.charter = Arc::new(charter);
    }

    /// The node has signed a step of its operator's plan.
    pub(super) fn spread_step(&mut self, signer: NodeId, step: &Charter) {
        self.charter.check_no_rival_map(step).expect("one version is one map");
        if let Some(newest) = self.charter.merge(step).expect("a node signs sound maps") {
            let [before, after] =
                [&*self.charter, &newest].map(|charter| charter.federation.shards_of(signer));
            self.note(format_args!("FAULT {:?} gives up {}", Place::from(signer), &before - &after));
            self.set_newest_charter(newest);
            for node in self.nodes() {
                let longest_us = if node.relay == signer.relay { 5_000 } else { 400_000 };
                self.schedule_in("map", 1_000..longest_us, Step::Map(node));
            }
        }
        self.schedule_in("map", 0..1, Step::Map(signer));
    }

    /// Signs a map that moves nothing, as one does that only changes a gateway.
    pub fn sign_idle_map(&mut self, relay: RelayId) {
        let charter = Arc::make_mut(&mut self.charter);
        let operator = &mut charter.federation.relays[relay.index()];
        operator.set_next_map(operator.nodes.to_vec());
        charter.sign_map(relay, &self.signers[relay.index()].secret);
    }

    /// Gives the relay a new key, which three others endorse. No running node knows until [`World::tell_map`].
    pub fn change_key(&mut self, seat: RelayId) {
        self.note(format_args!("FAULT {:?} changes its key", Place::from(seat)));
        let (secret, charter) =
            (SecretKey::generate(&mut self.dice.next(("key", seat))), Arc::make_mut(&mut self.charter));
        let amendment = Amendment { follows: charter.federation.keys_hash(), seat, key: secret.public() };
        let endorse = |relay: RelayId| (relay, self.signers[relay.index()].secret.sign(&amendment));
        let endorsements = seat.others().take(3).map(endorse).collect();
        charter.amend(Endorsed { amendment, endorsements }).expect("a majority endorses it");
        charter.sign_map(seat, &secret);
        let signer = RelaySigner::find(&charter.federation, secret).expect("the seat has the key");
        self.retired_signers.push(std::mem::replace(&mut self.signers[seat.index()], signer));
        self.checks.epochs.federation = Arc::new(charter.federation.clone());
    }

    /// The same for a seat that is taken anew with the nodes that it has, whose maps are then counted from the start.
    pub fn take_seat_anew(&mut self, seat: RelayId) {
        let operator = &mut Arc::make_mut(&mut self.charter).federation.relays[seat.index()];
        operator.map_version = 0;
        operator.tenures.clear();
        operator.nodes.iter_mut().for_each(|node| node.gained_at = 0);
        self.change_key(seat);
    }

    /// The key that the node's own charter gives its relay.
    pub(super) fn signer_of(&self, node: NodeId) -> RelaySigner {
        let key = self.machines[&node].charter.federation.operator(node.relay).current_key();
        let mut signers = self.signers.iter().chain(&self.retired_signers);
        signers.find(|signer| signer.secret.public() == key).expect("every key is kept").clone()
    }

    /// Gives the node the newest charter. As in production, it restarts if its key has changed.
    pub fn tell_map(&mut self, node: NodeId) {
        let charter = self.charter.clone();
        let earlier = std::mem::replace(&mut self.machine(node).charter, charter.clone());
        let unmoved = self.machine(node).unmoved.take();
        let [old_key, new_key] =
            [&earlier, &charter].map(|charter| charter.federation.operator(node.relay).current_key());
        let restarts = old_key != new_key && self.is_running(node);
        if old_key != new_key {
            self.shut_down(node);
        }
        if let Some(unmoved) = unmoved {
            if self.is_running(node) {
                self.checks.see_gain(node, &(&charter.federation.shards_of(node) - &unmoved));
            }
            let old = &mut self.machine(node).had_all_along;
            *old = Some(old.as_ref().unwrap_or(&unmoved) & &unmoved);
        }
        if restarts {
            self.start(node);
        } else if !Arc::ptr_eq(&earlier, &charter) {
            self.feed_node(node, |core| core.set_charter(charter));
        }
    }

    /// Whether the relay has recovered, and none of its nodes still keeps shards for another.
    pub fn has_handed_over(&self, relay: RelayId) -> bool {
        let is_done = |node| {
            self.status(node)
                .is_some_and(|status| status.kept_shards.is_empty() && status.shards_to_move == 0)
        };
        self.has_recovered(relay) && self.nodes_of(relay.into()).into_iter().all(is_done)
    }

    /// Whether every node of the relay runs with the newest maps, votes and has finished repairing.
    pub fn has_recovered(&self, relay: RelayId) -> bool {
        self.machines.iter().filter(|(node, _)| node.relay == relay).all(|(node, machine)| {
            Arc::ptr_eq(&machine.charter, &self.charter)
                && self.status(*node).is_some_and(|status| status.can_vote && status.is_repaired)
        })
    }
}

fn gateway(number: u16) -> NodeInfo {
    NodeInfo {
        number,
        device_address: Some("simulated:1".into()),
        browser_url: None,
        trunk_address: "simulated:2".into(),
        shards: Shards::default(),
        gained_at: 0,
    }
}
