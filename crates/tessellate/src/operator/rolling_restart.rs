//! `tessellate operator rolling-restart`.

use std::time::Duration;

use anyhow::{Context, ensure};
use tessellate_node::OrderRefused;
use tessellate_node::trunk::Caller;
use tessellate_wire::federation::NodeInfo;

use super::fleet::{Fleet, Whereabouts};
use super::status::{obstacle_after_restart, obstacle_to_remedy, wait_until_safe};
use crate::output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    relay: Whereabouts,
    /// Restart only this node. It may be repeated [default: all of them]
    #[arg(long = "number", value_name = "N")]
    numbers: Vec<u16>,
    /// Give up if a restart is not safe for this long, or a restarted node has not caught up by then
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u32,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let mut fleet = Fleet::open(self.relay)?;
        let mut chosen = fleet.survey();
        for number in &self.numbers {
            ensure!(chosen.iter().any(|answer| answer.node.number == *number), "you have no node {number}");
        }
        chosen.retain(|answer| self.numbers.is_empty() || self.numbers.contains(&answer.node.number));
        let nodes = chosen.into_iter().map(|answer| {
            let name = answer.name;
            let advice = || format!("restarted no node, since {name} is out of reach; --number picks others");
            answer.outcome.map(|_| answer.node).with_context(advice)
        });
        let (caller, longest) = (fleet.caller(), Duration::from_secs(self.wait.into()));
        for node in nodes.collect::<anyhow::Result<Vec<_>>>()? {
            restart(&caller, &node, longest).with_context(|| format!("stopped at {}", caller.name(&node)))?;
        }
        Ok(())
    }
}

fn restart(caller: &Caller, node: &NodeInfo, longest: Duration) -> anyhow::Result<()> {
    let run = wait_until_safe(|| caller.report(node), obstacle_to_remedy, longest)?.run;
    // A node without devices may be gone before its answer is out.
    caller
        .restart(node, run)
        .or_else(|error| if error.is::<OrderRefused>() { Err(error) } else { Ok(()) })?;
    let fetch = || {
        let report = caller.report(node)?;
        if report.run == run && obstacle_to_remedy(&report).is_none() {
            caller.restart(node, run)?;
        }
        ensure!(report.run != run, "it has not restarted yet");
        Ok(report)
    };
    let report = wait_until_safe(fetch, obstacle_after_restart, longest)?;
    output::progress(format!("restarted {}, which runs {}", report.name, report.release));
    Ok(())
}
