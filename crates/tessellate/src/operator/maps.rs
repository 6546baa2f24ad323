//! Changes to an operator's own nodes. Each signs a new map, which running nodes pick up and pass on.
//!
//! A node that gains shards has to fetch them from the other relays, so shards move as little as they can.

use anyhow::{Context, ensure};
use clap::Subcommand;
use tessellate_wire::Federation;
use tessellate_wire::federation::NodeInfo;

use super::description::parse_node;
use super::forming::show_nodes;
use super::seat::{Seat, SeatFiles};

#[derive(Subcommand)]
pub enum Command {
    /// Add a node, which takes half the shards of your largest owner
    AddNode {
        #[command(flatten)]
        seat: SeatFiles,
        #[arg(long, value_name = "HOST:PORT[,BROWSER_URL]", value_parser = parse_node)]
        node: NodeInfo,
        /// The node serves devices and owns no shards
        #[arg(long, conflicts_with = "owner_only")]
        gateway_only: bool,
        /// The node owns shards and serves no devices
        #[arg(long)]
        owner_only: bool,
    },
    /// Give a node's shards to its neighbour and drop it from your map. It then stops by itself
    DrainNode {
        #[command(flatten)]
        seat: SeatFiles,
        #[arg(long)]
        number: u16,
    },
    /// Give a node's work to a new one, whether or not the old one still runs
    ReplaceNode {
        #[command(flatten)]
        seat: SeatFiles,
        /// The old node
        #[arg(long)]
        number: u16,
        #[arg(long, value_name = "HOST:PORT[,BROWSER_URL]", value_parser = parse_node)]
        node: NodeInfo,
    },
    /// Share the shards evenly among your owners
    Rebalance {
        #[command(flatten)]
        seat: SeatFiles,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::AddNode { seat, node, gateway_only, owner_only } => {
                change(seat, |nodes| add(nodes, node, !gateway_only, !owner_only))
            }
            Command::DrainNode { seat, number } => change(seat, |nodes| drain(nodes, number)),
            Command::ReplaceNode { seat, number, node } => change(seat, |nodes| replace(nodes, number, node)),
            Command::Rebalance { seat } => change(seat, |nodes| {
                rebalance(nodes);
                Ok(())
            }),
        }
    }
}

fn change(
    paths: SeatFiles,
    edit: impl FnOnce(&mut Vec<NodeInfo>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut seat = Seat::open(paths)?;
    let mut nodes = seat.operator().nodes.clone();
    edit(&mut nodes)?;
    ensure!(nodes.iter().any(|node| node.device_address.is_some()), "no node would be left for devices");
    seat.publish(nodes)?;
    println!("map version {}", seat.operator().map_version);
    show_nodes(seat.operator());
    Ok(())
}

fn add(
    nodes: &mut Vec<NodeInfo>,
    mut node: NodeInfo,
    is_owner: bool,
    is_gateway: bool,
) -> anyhow::Result<()> {
    if is_owner {
        let largest =
            nodes.iter_mut().rev().max_by_key(|node| node.shards.len()).context("there is no node")?;
        ensure!(largest.shards.len() > 1, "every owner is down to one shard");
        let middle = largest.shards.start.midpoint(largest.shards.end);
        node.shards = middle..std::mem::replace(&mut largest.shards.end, middle);
    }
    let number = next_number(nodes)?;
    insert(nodes, NodeInfo { number, ..node }, is_gateway)
}

fn drain(nodes: &mut Vec<NodeInfo>, number: u16) -> anyhow::Result<()> {
    let gone = take(nodes, number)?.shards;
    if gone.is_empty() {
        return Ok(());
    }
    let owned = nodes.iter_mut().map(|node| &mut node.shards).filter(|shards| !(**shards).is_empty());
    let neighbours = owned.filter(|shards| shards.end == gone.start || shards.start == gone.end);
    let heir =
        neighbours.min_by_key(|shards| shards.len()).context("this is your only owner; use replace-node")?;
    *heir = heir.start.min(gone.start)..heir.end.max(gone.end);
    Ok(())
}

/// The new node gets a new number, so an old one that still runs cannot pass for it.
fn replace(nodes: &mut Vec<NodeInfo>, old: u16, node: NodeInfo) -> anyhow::Result<()> {
    let number = next_number(nodes)?;
    let old = take(nodes, old)?;
    insert(nodes, NodeInfo { number, shards: old.shards, ..node }, old.device_address.is_some())
}

fn rebalance(nodes: &mut [NodeInfo]) {
    let mut owners: Vec<_> = nodes.iter_mut().filter(|node| !node.shards.is_empty()).collect();
    owners.sort_by_key(|node| node.shards.start);
    let count = owners.len();
    owners
        .into_iter()
        .enumerate()
        .for_each(|(index, node)| node.shards = Federation::even_shards(index, count));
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

fn next_number(nodes: &[NodeInfo]) -> anyhow::Result<u16> {
    nodes
        .iter()
        .map(|node| node.number)
        .max()
        .unwrap_or(0)
        .checked_add(1)
        .context("there are no numbers left")
}
