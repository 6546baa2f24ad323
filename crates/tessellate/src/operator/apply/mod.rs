//! `tessellate operator apply`: brings a relay to the nodes of a list, one map at a time, each when it is safe.

mod node_list;
mod steps;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tessellate_node::Report;
use tessellate_node::trunk::Caller;
use tessellate_wire::federation::NodeInfo;

use self::node_list::NodeList;
use self::steps::Step;
use super::fleet::{Answer, Fleet, Whereabouts, ask_each};
use super::rivals;
use super::status::{POLL, bucket_obstacle, moves, obstacle_to_move, own_obstacle};
use crate::output;

/// A wait is explained once it has lasted so long, and again whenever its cause has changed.
const EXPLAIN_EVERY: Duration = Duration::from_secs(5);
const CAUSES_SHOWN: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    relay: Whereabouts,
    /// The file that lists the nodes which your relay should have
    #[arg(value_name = "NODES_TOML")]
    list: PathBuf,
    /// Only show the steps
    #[arg(long)]
    dry_run: bool,
    /// A node that you have taken off the list, and that will never answer again. It counts as a lost disk
    #[arg(long, value_name = "N")]
    gone: Vec<u16>,
    /// Give up if one step has to wait this long [default: never]
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
}

#[derive(Debug, thiserror::Error)]
#[error("a spare knows that the planned moves have got further")]
struct StalePlan;

struct Run<'a> {
    fleet: &'a mut Fleet,
    list: &'a NodeList,
    gone: BTreeSet<u16>,
    longest_wait: Duration,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let (mut fleet, list) = (Fleet::open(self.relay.clone())?, NodeList::load(&self.list)?);
        let _lock = (!self.dry_run).then(|| fleet.seat.lock()).transpose()?;
        let mut tried = None;
        loop {
            let outcome = self.plan_and_take(&mut fleet, &list);
            let version = fleet.seat.operator().map_version;
            match outcome {
                Err(error) if error.is::<StalePlan>() && tried.replace(version) < Some(version) => {
                    output::note(format!("{StalePlan}, so the steps start over"))
                }
                outcome => return outcome,
            }
        }
    }

    fn plan_and_take(&self, fleet: &mut Fleet, list: &NodeList) -> anyhow::Result<()> {
        if !self.gone.is_empty() {
            // A spare may be all that is left to know how far a plan has got.
            let listed = list.nodes.iter().map(|entry| entry.node());
            let spares = Vec::from_iter(
                listed.filter(|node| fleet.seat.operator().nodes.numbered(node.number).is_none()),
            );
            fleet.learn_from(&spares);
        }
        let answers = fleet.survey();
        fleet.seat.ensure_current()?;
        if let Some(number) = self.gone.iter().find(|number| list.entry(**number).is_some()) {
            bail!("node {number} is gone, so take it off the list, and give its successor a new number");
        }
        let gone: Vec<_> = answers.iter().filter(|answer| self.gone.contains(&answer.node.number)).collect();
        if let Some(Answer { name, .. }) = gone.iter().find(|answer| answer.outcome.is_ok()) {
            bail!("{name} still answers, and can hand its shards over; leave out --gone");
        }
        let gone = gone.iter().map(|answer| answer.node.number).collect();
        let (map, unused) = (steps::start(fleet.seat.operator(), &gone), fleet.seat.unused_number()?);
        for number in list.nodes.iter().map(|entry| entry.number) {
            ensure!(
                number >= unused || map.nodes.numbered(number).is_some(),
                "the number {number} may have been used before; a new node needs {unused} or a higher one"
            );
        }
        let steps = steps::plan(fleet.seat.operator(), list, &gone)?;
        (1..)
            .zip(&steps)
            .for_each(|(nth, step)| output::progress(format!("{nth:3}. {}", step.describe(&map.name))));
        if self.dry_run {
            return output::line(format!("{} steps, of which none has been taken", steps.len()));
        }
        let longest_wait = self.wait.map_or(Duration::MAX, |seconds| Duration::from_secs(seconds.into()));
        Run { fleet, list, gone, longest_wait }.take_all(&steps)
    }
}

impl Run<'_> {
    fn take_all(&mut self, steps: &[Step]) -> anyhow::Result<()> {
        for (nth, step) in (1..).zip(steps) {
            self.take(step)
                .with_context(|| format!("stopped at step {nth}; the same command goes on from there"))?;
            output::progress(format!("step {nth} of {} is signed", steps.len()));
        }
        self.wait_until_clear(true, |report| own_obstacle(report).or_else(|| bucket_obstacle(report)))
            .context("every step is taken, but the nodes have not finished")?;
        output::progress(format!("the relay has the {} nodes of the list", self.list.nodes.len()));
        Ok(())
    }

    fn take(&mut self, step: &Step) -> anyhow::Result<()> {
        // A further map makes all planned moves at once. So it waits for them, unless they are waiting for it.
        let are_moves_stuck = self.fleet.seat.operator().nodes.iter().any(|node| {
            let listed = self.list.entry(node.number).map(|entry| entry.node().trunk_address);
            self.gone.contains(&node.number) || listed.is_some_and(|address| address != node.trunk_address)
        });
        let version = self.fleet.seat.operator().map_version;
        self.wait_until_clear(!are_moves_stuck, |report| {
            if *step == Step::CallOff && version_at(report) > version {
                return Some("its shards are still moving, so their new owner is not gone".into());
            }
            moves(report).filter(|_| !are_moves_stuck).or_else(|| obstacle(step, report))
        })?;
        rivals::ensure_no_rotation_has_passed(self.fleet)?;
        let (mut map, nodes) = (steps::start(self.fleet.seat.operator(), &self.gone), self.nodes());
        step.change(&mut map, self.list)?;
        self.fleet.seat.set_lasting_name(map.lasting_name);
        match step {
            Step::CallOff => self.fleet.seat.call_off_plan()?,
            Step::Move { .. } => self.fleet.seat.publish_plan(map.nodes.to_vec())?,
            _ => self.fleet.seat.publish(map.nodes.to_vec())?,
        }
        // The next wait offers it again, to all but a node that has just been dropped.
        ask_each(&self.fleet.caller(), &nodes, Caller::offer_charter);
        Ok(())
    }

    /// Until every node answers, has the newest map and shows no obstacle.
    fn wait_until_clear(
        &self,
        awaits_moves: bool,
        obstacle: impl Fn(&Report) -> Option<String>,
    ) -> anyhow::Result<()> {
        let (caller, nodes, start) = (self.fleet.caller(), self.nodes(), Instant::now());
        let (version, last) = (self.fleet.seat.operator().map_version, self.fleet.seat.settled().map_version);
        let ask = |caller: &Caller, node: &NodeInfo| {
            let report = caller.report(node)?;
            if version_at(&report) < version {
                caller.offer_charter(node)?;
                bail!("it has yet to take up map {version}");
            }
            Ok(report)
        };
        let (mut explained, mut explained_at) = (String::new(), start);
        loop {
            let mut answers = ask_each(&caller, &nodes, ask);
            answers.sort_by_key(|answer| answer.outcome.is_ok());
            let is_overtaken =
                answers.iter().flat_map(|answer| &answer.outcome).any(|report| version_at(report) > last);
            ensure!(!is_overtaken, "another command has changed your map meanwhile");
            let reports = Vec::from_iter(answers.iter().flat_map(|answer| &answer.outcome));
            let ahead = Vec::from_iter(reports.iter().filter(|report| version_at(report) > version));
            let calls_off = steps::is_heir_gone(self.fleet.seat.operator(), &self.gone);
            if calls_off && !ahead.is_empty() && ahead.iter().all(|report| report.is_spare) {
                bail!(StalePlan);
            }
            reports.iter().try_for_each(|report| self.ensure_listens(report))?;
            if awaits_moves {
                self.ensure_heirs_have_room(&reports)?;
            }
            let causes = answers.iter().filter_map(|Answer { node, name, outcome }| match outcome {
                Ok(report) => Some(format!("{name}: {}", obstacle(report)?)),
                Err(error) if self.list.entry(node.number).is_some() => Some(format!("{name}: {error:#}")),
                Err(error) => {
                    Some(format!("{name}: {error:#} (pass --gone {} if it is lost for good)", node.number))
                }
            });
            let causes = Vec::from_iter(causes.take(CAUSES_SHOWN)).join("; ");
            if causes.is_empty() {
                return Ok(());
            }
            ensure!(start.elapsed() < self.longest_wait, "after {} s: {causes}", self.longest_wait.as_secs());
            if causes != explained && explained_at.elapsed() >= EXPLAIN_EVERY {
                output::note(format!("waiting: {causes}"));
                (explained, explained_at) = (causes, Instant::now());
            }
            std::thread::sleep(POLL);
        }
    }

    fn ensure_listens(&self, report: &Report) -> anyhow::Result<()> {
        let lacking = match self.list.entry(report.id.number).map(|entry| entry.node()) {
            Some(node) if node.device_address.is_some() && report.is_closed_to_devices => "listen.devices",
            Some(node) if node.browser_url.is_some() && report.is_closed_to_browsers => "browsers.listen",
            _ => return Ok(()),
        };
        bail!("{} needs `{lacking}` in its node.toml, and a restart, to serve as the list says", report.name)
    }

    fn ensure_heirs_have_room(&self, reports: &[&Report]) -> anyhow::Result<()> {
        for Report { name, id, shards, .. } in reports.iter().filter(|report| report.is_disk_nearly_full) {
            let mut planned = self.fleet.seat.operator().plan.moves.iter();
            ensure!(
                planned.all(|planned| planned.to != id.number || shards.covers(&planned.shards))
                    && reports.iter().all(|keeper| !keeper.core.kept_shards.overlaps(shards)),
                "{name} has no room for the shards that are moving to it; free some space, or stop it, take it off \
                 the list and pass --gone {}",
                id.number
            );
        }
        Ok(())
    }

    /// Those of the list, at its addresses, and those that are still to be dropped.
    fn nodes(&self) -> Vec<NodeInfo> {
        let is_leaving =
            |node: &&NodeInfo| self.list.entry(node.number).is_none() && !self.gone.contains(&node.number);
        let map = steps::start(self.fleet.seat.operator(), &self.gone);
        let leaving = map.nodes.iter().filter(is_leaving).cloned();
        self.list.nodes.iter().map(|entry| entry.node()).chain(leaving).collect()
    }
}

fn version_at(report: &Report) -> u64 {
    report.edition.map_versions[report.id.relay.index()]
}

fn obstacle(step: &Step, report: &Report) -> Option<String> {
    let number = report.id.number;
    match step {
        // These lead up to a write-off, and until then a node may be keeping shards for an heir that is gone.
        Step::CallOff | Step::Add(_) | Step::Advertise => None,
        Step::WriteOff(_) => report.is_draining.then(|| "it is starting or stopping".into()),
        Step::Move { to, .. } if *to == number && report.is_disk_nearly_full => {
            Some("its disk has no room for more shards".into())
        }
        Step::Move { from, .. } if *from == number => obstacle_to_move(report),
        Step::Move { .. } | Step::Drop(_) => own_obstacle(report),
    }
}
