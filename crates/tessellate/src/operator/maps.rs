//! Changes to an operator's own nodes. Each signs a new map, which running nodes pick up and pass on.
//!
//! A node that gains shards has to fetch them, so shards move as little as they can.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Subcommand;
use tessellate_node::cluster::node_name;
use tessellate_node::trunk::NewerKey;
use tessellate_node::{NodeFile, Report};
use tessellate_wire::federation::NodeInfo;
use tessellate_wire::{Federation, NodeId, Shards};

use super::description::parse_node;
use super::fleet::{Answer, Fleet};
use super::forming::show_nodes;
use super::placement::{add, drain, give, rebalance, replace};
use super::replanning::{follow_plan, replace_plan};
use super::rivals;
use super::seat::{Seat, SeatFiles};
use super::status::{moves, obstacle_to_move, wait_until_safe};
use crate::output;

/// Enough for a node to notice a new file, or to restart.
const SETTLING: Duration = Duration::from_secs(5);

#[derive(Subcommand)]
pub enum Command {
    /// Add a node, which takes an even share of the shards from your other owners
    AddNode {
        #[command(flatten)]
        change: Change,
        #[arg(long, value_name = "HOST:PORT[,BROWSER_URL]", value_parser = parse_node)]
        node: NodeInfo,
        /// The node serves devices and owns no shards
        #[arg(long, conflicts_with = "owner_only")]
        gateway_only: bool,
        /// The node owns shards and serves no devices
        #[arg(long)]
        owner_only: bool,
    },
    /// Give a node's shards to your other owners and drop it from your map. It then stops by itself
    DrainNode {
        #[command(flatten)]
        change: Change,
        #[arg(long)]
        number: u16,
    },
    /// Give a node's work to a new one, whether or not the old one still runs
    ReplaceNode {
        #[command(flatten)]
        change: Change,
        /// The old node
        #[arg(long)]
        number: u16,
        #[arg(long, value_name = "HOST:PORT[,BROWSER_URL]", value_parser = parse_node)]
        node: NodeInfo,
    },
    /// Give some shards to one of your nodes, as when one is far busier than the rest
    MoveShards {
        #[command(flatten)]
        change: Change,
        /// Numbers or ranges, as in 17,900..955. A group's shard is the first three hex digits of its id
        #[arg(long)]
        shards: Shards,
        /// The node's number
        #[arg(long)]
        to: u16,
    },
    /// Share the shards evenly among your owners
    Rebalance {
        #[command(flatten)]
        change: Change,
    },
}

#[derive(clap::Args)]
pub struct Change {
    #[command(flatten)]
    seat: SeatFiles,
    /// The node.toml of a node that gives up shards. It is asked whether your last change has ended and other relays hold them
    #[arg(long, value_name = "NODE_TOML")]
    ask: Vec<PathBuf>,
    /// Wait for no node. Make sure yourself that at least three other relays hold the shards and will keep them
    #[arg(long, conflicts_with = "ask")]
    unchecked: bool,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::AddNode { change, node, gateway_only, owner_only } => change.apply(|nodes, new| {
                add(nodes, NodeInfo { number: new?, ..node }, !gateway_only, !owner_only)
            }),
            Command::DrainNode { change, number } => change.apply(|nodes, _| drain(nodes, number)),
            Command::ReplaceNode { change, number, node } => {
                let is_running = !change.unchecked;
                change.apply(|nodes, new| {
                    replace(nodes, number, NodeInfo { number: new?, ..node }, is_running)
                })?;
                output::note("Start the new node next. The old one exits only once that has its shards.");
                Ok(())
            }
            Command::MoveShards { change, shards, to } => change.apply(|nodes, _| give(nodes, &shards, to)),
            Command::Rebalance { change } => change.apply(|nodes, _| {
                rebalance(nodes);
                Ok(())
            }),
        }
    }
}

impl Change {
    /// `edit` is also given the number for a new node.
    fn apply(
        self,
        edit: impl FnOnce(&mut Vec<NodeInfo>, anyhow::Result<u16>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut fleet = Fleet::from(Seat::open(self.seat)?);
        let next_giver = if self.unchecked { follow_plan(&mut fleet) } else { None };
        let mut seat = fleet.seat;
        seat.ensure_current()?;
        let before = seat.settled().nodes;
        let mut nodes = before.to_vec();
        edit(&mut nodes, seat.unused_number())?;
        ensure!(nodes.iter().any(|node| node.device_address.is_some()), "no node would be left for devices");
        let keeps = |old: &&NodeInfo| {
            nodes.iter().any(|new| new.number == old.number && new.shards.covers(&old.shards))
        };
        let givers = before.iter().filter(|old| !old.shards.is_empty() && !keeps(old));
        let givers: Vec<NodeId> =
            givers.map(|giver| NodeId { relay: seat.signer.relay, number: giver.number }).collect();
        if !self.unchecked && !givers.is_empty() {
            ask_givers(&seat.file.charter.federation, &givers, &self.ask)?;
        }
        if !self.unchecked {
            seat = ensure_at_rest(seat)?;
        }
        let is_dropped =
            |old: &NodeInfo| !old.shards.is_empty() && nodes.iter().all(|new| new.number != old.number);
        let mut fleet = Fleet::from(seat);
        // No node has to answer, so this holds up no map that is signed unchecked.
        rivals::ensure_no_rotation_has_passed(&fleet)?;
        let is_replanned = next_giver.map_or(Ok(false), |giver| replace_plan(&mut fleet, giver, &nodes))?;
        let mut seat = fleet.seat;
        if !is_replanned {
            // A plan would wait for ever for a node that is gone.
            let is_at_once = self.unchecked && before.iter().any(is_dropped);
            if is_at_once { seat.publish(nodes) } else { seat.publish_plan(nodes) }?;
        }
        output::line(format!("map version {}", seat.operator().map_version))?;
        show_nodes(seat.operator())
    }
}

/// A further map would replace the planned moves, and one from an old file could have the version of another.
fn ensure_at_rest(seat: Seat) -> anyhow::Result<Seat> {
    let (last, mut fleet) = (seat.settled().map_version, Fleet::from(seat));
    for Answer { name, outcome, .. } in fleet.survey() {
        match outcome.map(|report| moves(&report)) {
            Ok(Some(moves)) => {
                bail!("{name}: {moves}; wait for that, or pass --unchecked to plan anew")
            }
            Err(error) if error.is::<NewerKey>() => return Err(error.context(name)),
            _ => {}
        }
    }
    ensure!(
        fleet.seat.settled().map_version == last,
        "your nodes have a newer map than this file; `operator merge` their federation.learned.toml first"
    );
    Ok(fleet.seat)
}

/// One is enough, since each node checks again before it gives up any shard.
fn ask_givers(federation: &Federation, givers: &[NodeId], paths: &[PathBuf]) -> anyhow::Result<()> {
    let configs = paths.iter().map(|path| NodeFile::load(path)).collect::<Result<Vec<_>, _>>()?;
    let with_config =
        |giver: &NodeId| Some((*giver, configs.iter().find(|config| config.number == giver.number)?));
    let asked: Vec<(NodeId, &NodeFile)> = givers.iter().filter_map(with_config).collect();
    ensure!(
        !asked.is_empty(),
        "{} would give up shards: pass its node.toml with --ask, or --unchecked if it is gone",
        node_name(federation, givers[0])
    );
    asked.into_iter().try_for_each(|(giver, config)| ensure_may_give(federation, giver, config))
}

/// A moving shard has no vote at this relay until its new owner has recovered, so others should be there to vote.
fn ensure_may_give(federation: &Federation, giver: NodeId, config: &NodeFile) -> anyhow::Result<()> {
    let name = node_name(federation, giver);
    let fetch = || {
        let report = Report::fetch(config.listen.admin)?;
        ensure!(report.name == name, "{} answered instead", report.name);
        ensure!(!federation.edition().is_ahead_of(&report.edition), "it has not seen this federation file");
        ensure!(
            report.edition.generation == federation.generation,
            "it knows newer keys than this file has; `operator merge` its federation.learned.toml first"
        );
        Ok(report)
    };
    wait_until_safe(fetch, obstacle_to_move, SETTLING)
        .map(drop)
        .with_context(|| format!("it is not safe to move {name}'s shards"))
}
