//! `tessellate operator relieve`: moves shards off nodes that stay slow, for as long as it runs.
//!
//! It stores nothing. Its limits follow from the map, and after a start or a move it watches for a whole period again.

mod choice;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tessellate_node::Report;
use tessellate_node::trunk::Caller;
use tessellate_wire::plan::Move;

use self::choice::{Record, Sample, choose};
use super::fleet::{Answer, Fleet, Whereabouts, ask_each};
use super::status::{moves, obstacle_to_move, own_obstacle};
use super::{placement, rivals};
use crate::output;

/// In each period.
const SAMPLES: u32 = 24;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    relay: Whereabouts,
    /// For how long a node must have been slow, and the least time between two moves
    #[arg(long, value_name = "SECONDS", default_value_t = 120, value_parser = clap::value_parser!(u32).range(1..))]
    after: u32,
    /// Only say what it would move
    #[arg(long)]
    dry_run: bool,
}

/// What the nodes have reported since the map last changed and its moves ended.
#[derive(Default)]
struct Watch {
    map_version: u64,
    samples: BTreeMap<u16, VecDeque<Sample>>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let fleet = Fleet::open(self.relay.clone())?;
        output::progress(format!("watching the nodes of {}", fleet.seat.operator().name));
        let (mut watch, mut said) = (Watch::default(), String::new());
        loop {
            let began = Instant::now();
            // Other commands may have changed the files.
            let outcome = Fleet::open(self.relay.clone()).and_then(|fleet| self.look(fleet, &mut watch));
            let obstacle =
                outcome.err().map(|error| format!("moving nothing: {error:#}")).unwrap_or_default();
            if obstacle != said && !obstacle.is_empty() {
                output::note(&obstacle);
            }
            said = obstacle;
            std::thread::sleep(
                (Duration::from_secs(self.after.into()) / SAMPLES).saturating_sub(began.elapsed()),
            );
        }
    }

    fn look(&self, mut fleet: Fleet, watch: &mut Watch) -> anyhow::Result<()> {
        let reports = reports_at_rest(&mut fleet).inspect_err(|_| watch.samples.clear())?;
        let Some(records) = watch.add(fleet.seat.operator().map_version, &reports) else { return Ok(()) };
        let Some(Move { from, to, shards }) = choose(fleet.seat.operator(), &records)? else { return Ok(()) };
        let (giver, heir) = (&reports[&from], &reports[&to]);
        for (report, obstacle) in [(giver, obstacle_to_move(giver)), (heir, own_obstacle(heir))] {
            obstacle.map_or(Ok(()), |obstacle| Err(anyhow::anyhow!("{}: {obstacle}", report.name)))?;
        }
        let what =
            format!("{} shards from {}, which is slow, to {}: {shards}", shards.len(), giver.name, heir.name);
        if self.dry_run {
            watch.samples.clear();
            output::progress(format!("would move {what}"));
            return Ok(());
        }
        let _lock = fleet.seat.lock()?;
        rivals::ensure_no_rotation_has_passed(&fleet)?;
        let mut nodes = fleet.seat.operator().nodes.to_vec();
        placement::give(&mut nodes, &shards, to)?;
        fleet.seat.publish_plan(nodes.clone())?;
        output::progress(format!("moving {what}"));
        // The next look offers it again.
        ask_each(&fleet.caller(), &nodes, Caller::offer_charter);
        Ok(())
    }
}

/// Fails unless all have the newest map and no move is under way. A node that is silent might know of one.
fn reports_at_rest(fleet: &mut Fleet) -> anyhow::Result<BTreeMap<u16, Report>> {
    let answers = fleet.survey();
    fleet.seat.ensure_current()?;
    let (version, caller) = (fleet.seat.operator().map_version, fleet.caller());
    let check = |Answer { node, name, outcome }: Answer<Report>| {
        let report = outcome.context(name.clone())?;
        if report.edition.map_versions[report.id.relay.index()] < version {
            caller.offer_charter(&node)?;
            bail!("{name} has yet to take up the newest map");
        }
        ensure!(moves(&report).is_none() && report.core.kept_shards.is_empty(), "a move is under way");
        Ok((node.number, report))
    };
    Vec::from_iter(answers.into_iter().map(check)).into_iter().collect()
}

impl Watch {
    /// Returns each node's record once there are samples of a whole period.
    fn add(&mut self, map_version: u64, reports: &BTreeMap<u16, Report>) -> Option<BTreeMap<u16, Record>> {
        if std::mem::replace(&mut self.map_version, map_version) != map_version {
            self.samples.clear();
        }
        let records = reports.iter().map(|(number, report)| {
            let samples = self.samples.entry(*number).or_default();
            samples.push_front(Sample::of(report));
            samples.truncate(SAMPLES as usize + 1);
            let (stored_bytes, room_bytes) = (report.stored_bytes, report.disk_headroom_bytes);
            let record = Record { samples: samples.iter().copied().collect(), stored_bytes, room_bytes };
            (samples.len() > SAMPLES as usize).then_some((*number, record))
        });
        Vec::from_iter(records).into_iter().collect()
    }
}
