//! The maps that lead from a relay's present nodes to those of a list.
//!
//! They follow from the present map and the list alone, so a run that was interrupted needs no record to go on.

use std::collections::BTreeSet;

use anyhow::ensure;
use tessellate_wire::Shards;
use tessellate_wire::federation::{NodeInfo, Operator};

use super::node_list::NodeList;
use crate::operator::placement;

#[derive(Debug, PartialEq)]
pub enum Step {
    /// Shards that were to go to a node that is gone stay where they are, with their votes.
    CallOff,
    /// They get no work yet, since a spare starts over when it finds itself in the map.
    Add(Vec<NodeInfo>),
    /// The nodes get the addresses and roles of the list, and the relay its lasting name.
    Advertise,
    /// Nodes that will never answer again are dropped, and their shards go to others at once.
    WriteOff(BTreeSet<u16>),
    Move {
        shards: Shards,
        from: u16,
        to: u16,
    },
    /// Only once it has no shards, so that a node is in the map, and in reach, until it has handed all over.
    Drop(u16),
}

/// `gone` are nodes of the map that are not in the list.
pub fn plan(present: &Operator, list: &NodeList, gone: &BTreeSet<u16>) -> anyhow::Result<Vec<Step>> {
    let mut steps = Vec::from_iter(is_heir_gone(present, gone).then_some(Step::CallOff));
    let mut map = start(present, gone);
    while let Some(step) = next_step(&map, list, gone) {
        step.change(&mut map, list)?;
        steps.push(step);
    }
    // Moves that were signed earlier would drop them, but not without their help.
    let write_off = Step::WriteOff(gone.clone());
    if !gone.is_empty() && !steps.contains(&write_off) {
        steps.insert(0, write_off);
    }
    Ok(steps)
}

/// The map that the steps begin from.
pub fn start(present: &Operator, gone: &BTreeSet<u16>) -> Operator {
    if is_heir_gone(present, gone) { present.without_plan() } else { present.after_plan() }
}

/// Only the giver signs a step, and only at its heir's request. So the plan then stands still where the giver has it.
pub fn is_heir_gone(present: &Operator, gone: &BTreeSet<u16>) -> bool {
    present.plan.moves.first().is_some_and(|next| gone.contains(&next.to) && !gone.contains(&next.from))
}

fn next_step(map: &Operator, list: &NodeList, gone: &BTreeSet<u16>) -> Option<Step> {
    let new = list.nodes.iter().filter(|entry| map.nodes.numbered(entry.number).is_none());
    let new: Vec<NodeInfo> =
        new.map(|entry| NodeInfo { device_address: None, browser_url: None, ..entry.node() }).collect();
    if !new.is_empty() {
        return Some(Step::Add(new));
    }
    let has_name = list.lasting_name.is_none() || list.lasting_name == map.lasting_name;
    if !has_name || map.nodes.iter().any(|node| advertised(node, list) != *node) {
        return Some(Step::Advertise);
    }
    if gone.iter().any(|number| map.nodes.numbered(*number).is_some()) {
        return Some(Step::WriteOff(gone.clone()));
    }
    let unlisted = || map.nodes.iter().find(|node| list.entry(node.number).is_none());
    moves(&map.nodes, list).next().or_else(|| Some(Step::Drop(unlisted()?.number)))
}

fn advertised(node: &NodeInfo, list: &NodeList) -> NodeInfo {
    let Some(entry) = list.entry(node.number) else { return node.clone() };
    NodeInfo { shards: node.shards.clone(), gained_at: node.gained_at, ..entry.node() }
}

/// The fewest shards that have to move for the list's owners to have equal shares, by pairs of nodes.
fn moves(nodes: &[NodeInfo], list: &NodeList) -> impl Iterator<Item = Step> {
    let mut even = nodes.to_vec();
    placement::share_among(&mut even, &list.owners());
    even.into_iter().flat_map(move |heir| {
        let (to, due) = (heir.number, heir.shards);
        nodes.iter().filter(move |giver| giver.number != to).filter_map(move |giver| {
            let shards = &giver.shards & &due;
            (!shards.is_empty()).then_some(Step::Move { shards, from: giver.number, to })
        })
    })
}

impl Step {
    /// Changes the map's nodes and its lasting name, and neither its version nor its tenures.
    pub fn change(&self, map: &mut Operator, list: &NodeList) -> anyhow::Result<()> {
        let mut nodes = map.nodes.to_vec();
        match self {
            Step::CallOff => {}
            Step::Add(new) => nodes.extend_from_slice(new),
            Step::Advertise => {
                nodes = nodes.iter().map(|node| advertised(node, list)).collect();
                map.lasting_name = list.lasting_name.clone().or(map.lasting_name.take());
            }
            Step::WriteOff(gone) => {
                for step in moves(&map.nodes, list) {
                    if let Step::Move { shards, from, to } = step
                        && gone.contains(&from)
                    {
                        placement::give(&mut nodes, &shards, to)?;
                    }
                }
                nodes.retain(|node| !gone.contains(&node.number));
            }
            Step::Move { shards, to, .. } => placement::give(&mut nodes, shards, *to)?,
            Step::Drop(number) => nodes.retain(|node| node.number != *number),
        }
        ensure!(nodes.iter().any(|node| node.device_address.is_some()), "no node would be left for devices");
        map.nodes = nodes.into();
        map.check_shape().map_err(|problem| anyhow::anyhow!("the list makes no map: {problem}"))
    }

    pub fn describe(&self, relay: &str) -> String {
        let names = |numbers: Vec<u16>| {
            Vec::from_iter(numbers.iter().map(|number| format!("{relay}-{number}"))).join(", ")
        };
        match self {
            Step::CallOff => "call off the planned moves".into(),
            Step::Add(new) => format!("add {}", names(new.iter().map(|node| node.number).collect())),
            Step::Advertise => "advertise the list's addresses".into(),
            Step::WriteOff(gone) => {
                format!(
                    "write off {}, and refill from the other relays",
                    names(gone.iter().copied().collect())
                )
            }
            Step::Move { shards, from, to } => {
                format!("move {} shards from {relay}-{from} to {relay}-{to}", shards.len())
            }
            Step::Drop(number) => format!("drop {relay}-{number}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tessellate_wire::ids::SHARDS;
    use tessellate_wire::{PublicKey, Rng};

    use super::*;

    fn list_of(numbers: &BTreeSet<u16>) -> NodeList {
        let entries =
            numbers.iter().map(|number| format!("[[nodes]]\nnumber = {number}\naddress = 'host:{number}'\n"));
        toml::from_str(&entries.collect::<String>()).unwrap()
    }

    #[test]
    fn any_list_is_reached_with_the_fewest_moves_from_wherever_a_run_stops() {
        let (rng, mut numbers) = (&mut Rng::seed_from_u64(1), BTreeSet::from([0]));
        let nodes = vec![NodeInfo { shards: Shards::all(), ..list_of(&numbers).nodes[0].node() }].into();
        let (name, keys) = ("oslo".into(), vec![PublicKey([1; 32])]);
        let mut map = Operator {
            name,
            keys,
            map_version: 1,
            nodes,
            tenures: Vec::new(),
            lasting_name: None,
            plan: Default::default(),
        };
        for round in 1..40 {
            let leaving: Vec<u16> = numbers.extract_if(.., |_| rng.random_bool(0.4)).collect();
            let gone: BTreeSet<u16> = leaving.into_iter().filter(|_| rng.random_bool(0.2)).collect();
            numbers.extend((0..rng.random_range(1..12)).map(|nth| 20 * round + nth));
            let (list, share) = (list_of(&numbers), usize::from(SHARDS) / numbers.len());
            let steps = plan(&map, &list, &gone).unwrap();
            let (mut givers, mut heirs) = (BTreeSet::new(), BTreeSet::new());
            for (done, step) in steps.iter().enumerate() {
                assert_eq!(next_step(&map, &list, &gone).as_ref(), steps.get(done));
                step.change(&mut map, &list).unwrap();
                if let Step::Move { from, to, .. } = step {
                    givers.insert(*from);
                    heirs.insert(*to);
                }
            }
            assert!(givers.is_disjoint(&heirs) && givers.is_disjoint(&gone), "{steps:?}");
            assert_eq!(BTreeSet::from_iter(map.nodes.iter().map(|node| node.number)), numbers);
            assert!(map.nodes.iter().all(|node| (share..=share + 1).contains(&node.shards.len())));
        }
    }
}
