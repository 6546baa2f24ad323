//! Which node gets which shards. Each edit moves as few as can leave the owners even.
//!
//! The result depends only on how the shards are divided, and not on nodes' numbers or addresses. So relays that make
//! the same changes keep the same division, and each of their nodes has one peer at each other relay.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use tessellate_wire::Shards;
use tessellate_wire::federation::NodeInfo;
use tessellate_wire::ids::SHARDS;

/// An owner takes an even share, from those that have most.
pub fn add(
    nodes: &mut Vec<NodeInfo>,
    mut node: NodeInfo,
    is_owner: bool,
    is_gateway: bool,
) -> anyhow::Result<()> {
    if is_owner {
        let mut shares = shares(nodes);
        for _ in 0..usize::from(SHARDS) / (shares.len() + 1) {
            shares.iter_mut().max_by_key(|share| share.due).context("there is no owner")?.due -= 1;
        }
        node.shards = take_excess(&mut shares);
    }
    insert(nodes, node, is_gateway)
}

/// The node's shards go to the owners that have fewest.
pub fn drain(nodes: &mut Vec<NodeInfo>, number: u16) -> anyhow::Result<()> {
    let freed = take(nodes, number)?.shards;
    let mut shares = shares(nodes);
    for _ in 0..freed.len() {
        let smallest = shares.iter_mut().min_by_key(|share| share.due);
        smallest.context("this is your only owner; use replace-node")?.due += 1;
    }
    hand_out(freed, &mut shares);
    Ok(())
}

pub fn replace(nodes: &mut Vec<NodeInfo>, old: u16, node: NodeInfo, is_running: bool) -> anyhow::Result<()> {
    let old = take(nodes, old)?;
    ensure!(
        !is_running || old.shards.is_empty() || old.trunk_address != node.trunk_address,
        "the old node runs until the new one has its shards, so the two need different addresses"
    );
    insert(nodes, NodeInfo { shards: old.shards, ..node }, old.device_address.is_some())
}

pub fn rebalance(nodes: &mut [NodeInfo]) {
    let owners = nodes.iter().filter(|node| !node.shards.is_empty()).map(|node| node.number).collect();
    share_among(nodes, &owners);
}

/// These nodes get even shares, and the others none.
pub fn share_among(nodes: &mut [NodeInfo], owners: &BTreeSet<u16>) {
    let (staying, leaving): (Vec<_>, Vec<_>) =
        nodes.iter_mut().partition(|node| owners.contains(&node.number));
    let freed: Vec<Shards> = leaving.into_iter().map(|node| std::mem::take(&mut node.shards)).collect();
    let mut shares = shares_of(staying);
    shares.sort_by_key(|share| Reverse(share.due));
    let (all, owners) = (usize::from(SHARDS), shares.len());
    for (rank, share) in shares.iter_mut().enumerate() {
        share.due = all / owners + usize::from(rank < all % owners);
    }
    hand_out(&take_excess(&mut shares) | &freed.iter().collect(), &mut shares);
}

/// Moves these shards and no others.
pub fn give(nodes: &mut [NodeInfo], shards: &Shards, to: u16) -> anyhow::Result<()> {
    let heir =
        nodes.iter().find(|node| node.number == to).with_context(|| format!("you have no node {to}"))?;
    ensure!(!heir.shards.covers(shards), "node {to} has these shards already");
    for node in nodes {
        node.shards = if node.number == to { &node.shards | shards } else { &node.shards - shards };
    }
    Ok(())
}

/// What an owner has, and how many shards it is to have.
struct Share<'a> {
    shards: &'a mut Shards,
    due: usize,
}

fn shares(nodes: &mut [NodeInfo]) -> Vec<Share<'_>> {
    shares_of(nodes.iter_mut().filter(|node| !node.shards.is_empty()))
}

fn shares_of<'a>(owners: impl IntoIterator<Item = &'a mut NodeInfo>) -> Vec<Share<'a>> {
    let mut shares: Vec<Share> =
        owners.into_iter().map(|node| Share { due: node.shards.len(), shards: &mut node.shards }).collect();
    shares.sort_by_key(|share| share.shards.first());
    shares
}

/// Each gives up its highest shards, which splits at most one of its ranges.
fn take_excess(shares: &mut [Share]) -> Shards {
    let excess: Shards = shares.iter().flat_map(|share| share.shards.iter().skip(share.due)).collect();
    shares.iter_mut().for_each(|share| *share.shards = &*share.shards - &excess);
    excess
}

/// Each first gets what continues its own ranges, so that draining the newest node undoes adding it.
fn hand_out(mut free: Shards, shares: &mut [Share]) {
    for must_continue in [true, false] {
        for Share { shards, due } in &mut *shares {
            let continues = |start: u16| start.checked_sub(1).is_some_and(|last| shards.contains(&last));
            let offered = free.ranges().iter().rev().filter(|range| !must_continue || continues(range.start));
            let taken: Shards = offered.cloned().flatten().take(*due - shards.len()).collect();
            (**shards, free) = (&**shards | &taken, &free - &taken);
        }
    }
}

fn insert(nodes: &mut Vec<NodeInfo>, node: NodeInfo, is_gateway: bool) -> anyhow::Result<()> {
    let is_taken = nodes.iter().any(|other| other.trunk_address == node.trunk_address);
    ensure!(!is_taken, "you have a node at {} already", node.trunk_address);
    nodes.push(if is_gateway { node } else { NodeInfo { device_address: None, browser_url: None, ..node } });
    Ok(())
}

fn take(nodes: &mut Vec<NodeInfo>, number: u16) -> anyhow::Result<NodeInfo> {
    let index = nodes.iter().position(|node| node.number == number);
    Ok(nodes.remove(index.with_context(|| format!("you have no node {number}"))?))
}

#[cfg(test)]
mod tests {
    use tessellate_wire::Federation;

    use super::*;
    use crate::operator::description::parse_node;

    fn node(number: u16, shards: Shards) -> NodeInfo {
        NodeInfo { number, shards, ..parse_node(&format!("host:{number}")).unwrap() }
    }

    fn fleet(count: u16) -> Vec<NodeInfo> {
        (0..count).map(|number| node(number, Federation::even_shards(number.into(), count.into()))).collect()
    }

    fn grow(nodes: &mut Vec<NodeInfo>, number: u16) {
        add(nodes, node(number, Shards::default()), true, true).unwrap();
    }

    /// Returns how many shards the edit moves. It must leave each with one owner, and the owners even.
    fn moved_by(nodes: &mut Vec<NodeInfo>, edit: impl FnOnce(&mut Vec<NodeInfo>)) -> usize {
        let before = tessellate_wire::nodes::Nodes::from(nodes.clone());
        edit(nodes);
        let sizes = || nodes.iter().map(|node| node.shards.len());
        assert_eq!(Shards::from_iter(nodes.iter().map(|node| &node.shards)), Shards::all());
        assert_eq!(sizes().sum::<usize>(), 4096);
        assert!(sizes().max().unwrap() - sizes().min().unwrap() <= 1);
        let gained = |node: &NodeInfo| match before.numbered(node.number) {
            Some(earlier) => (&node.shards - &earlier.shards).len(),
            None => node.shards.len(),
        };
        nodes.iter().map(gained).sum()
    }

    fn division(nodes: &mut [NodeInfo]) -> Vec<Shards> {
        shares(nodes).into_iter().map(|share| share.shards.clone()).collect()
    }

    #[test]
    fn growing_and_shrinking_move_one_share_and_leave_nothing_to_rebalance() {
        let mut nodes = fleet(1);
        for number in 1..64 {
            assert_eq!(moved_by(&mut nodes, |nodes| grow(nodes, number)), 4096 / (usize::from(number) + 1));
            assert_eq!(moved_by(&mut nodes, |nodes| rebalance(nodes)), 0);
        }
        while nodes.len() > 1 {
            let gone = nodes[nodes.len() / 3].clone();
            assert_eq!(moved_by(&mut nodes, |nodes| drain(nodes, gone.number).unwrap()), gone.shards.len());
        }
    }

    #[test]
    fn a_rebalance_moves_only_what_the_largest_have_too_much() {
        let mut nodes =
            vec![node(0, (0..1024).into()), node(1, (2048..4096).into()), node(2, (1024..2048).into())];
        assert_eq!(moved_by(&mut nodes, |nodes| rebalance(nodes)), 2048 - 1366);
    }

    #[test]
    fn relays_that_make_the_same_changes_stay_aligned_whatever_their_numbers() {
        let [mut ours, mut theirs] = [fleet(5), fleet(5)];
        replace(&mut theirs, 1, node(20, Shards::default()), true).unwrap();
        for number in 5..12 {
            grow(&mut ours, number);
            grow(&mut theirs, number + 20);
        }
        drain(&mut ours, 1).unwrap();
        drain(&mut theirs, 20).unwrap();
        assert_eq!(division(&mut ours), division(&mut theirs));
    }

    #[test]
    fn draining_the_newest_node_undoes_adding_it() {
        let mut nodes = fleet(32);
        grow(&mut nodes, 32);
        drain(&mut nodes, 32).unwrap();
        assert_eq!(nodes, fleet(32));
    }

    #[test]
    fn one_shard_moves_alone() {
        let mut nodes = fleet(2);
        give(&mut nodes, &"400".parse().unwrap(), 1).unwrap();
        assert_eq!(format!("{:?}", division(&mut nodes)), "[0..400,401..2048, 400..401,2048..4096]");
        assert!(give(&mut nodes, &"400".parse().unwrap(), 1).is_err());
        assert!(give(&mut nodes, &"400".parse().unwrap(), 2).is_err());
    }
}
