//! What one process measured, in a form that adds up.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tessellate_relay::Flows;
use tessellate_wire::Hash;
use tessellate_wire::ids::RELAYS;

use super::latency::Latency;
use super::slowest::{Cause, Causes};
use crate::check::{Fate, Violation};
use crate::plan::Share;
use crate::time::{Micros, NEVER, Span};
use crate::workload::{Region, Workload};

const VERSION: u32 = 5;
/// Keeps a result small when everything goes wrong.
const LISTED_VIOLATIONS: usize = 100;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Tally {
    version: u32,
    /// A hash of the workload after overrides.
    pub workload: Hash,
    /// Seeds and shares of the workers that are in it.
    pub shares: Vec<(u64, Share)>,
    pub violations: Vec<Violation>,
    pub violation_count: usize,
    /// How many of those with violations had each fate.
    pub boards: BTreeMap<Fate, usize>,
    /// Why the figures cannot be trusted.
    pub void: Vec<String>,
    /// By the worker's index.
    pub set_up_s: BTreeMap<usize, f64>,
    /// What the lab's jitter and timers added to a packet between relays, on average.
    pub trunk_added_us: Option<u64>,
    /// As in [`Timeline::periods`](crate::workload::Timeline::periods).
    pub periods: Vec<PeriodTally>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct PeriodTally {
    pub waits: BTreeMap<Wait, [Latency; RELAYS]>,
    /// `seen_excess_ms` for each class of teams.
    pub seen_excess_by_teams: BTreeMap<String, Latency>,
    /// By the name of a class of links. A wait between two devices counts for the worse class.
    pub waits_by_link: BTreeMap<String, BTreeMap<Wait, Latency>>,
    pub counts: BTreeMap<Count, u64>,
    /// Sessions begun, by their reason.
    pub moves: BTreeMap<String, u64>,
    pub dials: BTreeMap<String, u64>,
    /// The devices at another relay than their region's as the period ends, by what took them there.
    pub away: BTreeMap<String, u64>,
    pub longest_stall: Micros,
    pub longest_stall_by_link: BTreeMap<String, Micros>,
    pub nodes: BTreeMap<String, NodeUsage>,
    /// Of the samples of `seen_excess_ms`.
    pub causes: Causes,
    /// When the last edit was saved or seen, until [`PeriodTally::sum_up_worker`] takes it.
    #[serde(skip)]
    pub last: Option<(Micros, Cause)>,
    /// By their indexes.
    pub workers: BTreeMap<usize, WorkerPeriod>,
}

/// What would be lost by adding a worker's figures to the others'.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WorkerPeriod {
    /// For how long its last edit outlasted the period, and why.
    pub last: Option<(Micros, Cause)>,
    /// `None` if it had no timed device.
    pub seen_p99_ms: Option<f64>,
    pub lag_p99_ms: f64,
    pub cpu_us_per_thread: u64,
}

/// Each is a key of the report, with `_ms` added.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    Seen,
    Saved,
    SeenExcess,
    SavedExcess,
    /// With what the lab's own timers and jitter added left in.
    SeenGrossExcess,
    SavedGrossExcess,
    /// What they added to a wait for an edit to be seen.
    LabAdded,
    /// What losses and narrow links at the two devices added to it.
    SeenLimitExcess,
    /// Over the path through the working relay nearest to each device.
    SeenNearestExcess,
    /// Of edits that stand alone or begin a drag, and of a drag's later frames.
    SeenFirstExcess,
    SeenRestExcess,
    SavedFirstExcess,
    SavedRestExcess,
    /// From a cursor's move until a viewer shows that place or a later one.
    CursorAge,
    CursorAgeExcess,
    /// Less any time for which the lab kept the asker offline meanwhile.
    Commit,
    CommitGross,
    /// Of a change that was still waiting when the lab silenced its asker.
    SilencedCommit,
    Join,
    FirstEdit,
    LookAround,
    CatchUp,
    Repair,
    GeneratorLag,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    Groups,
    DevicesConnected,
    Dials,
    Boards,
    FullBoards,
    EditsSaved,
    Deliveries,
    CursorMoves,
    ChangesCommitted,
    ChangesRefused,
    Epochs,
    DeviceBytes,
    NeededBytes,
    WorkerCpuUs,
}

/// CPU and bytes over a period; memory, links and sessions at its end.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct NodeUsage {
    pub cpu_us: u64,
    /// How long the main thread worked, by its own account.
    pub busy_us: u64,
    pub thread_cpu_us: BTreeMap<u32, u64>,
    pub rss_kib: u64,
    pub links: u64,
    pub sessions: u64,
    pub spent_us: BTreeMap<Spent, u64>,
    pub timed_syncs: u64,
    /// For lack of room in the trunks' socket.
    pub dropped_packets: u64,
    /// How long it took to catch up, if it was started again in the period.
    pub repair: Option<Micros>,
    pub backfill_bytes: u64,
    pub records_repaired: u64,
    pub costs: BTreeMap<Cost, u64>,
    pub to_devices: Flows,
    pub to_nodes: Flows,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Spent {
    /// By all threads.
    InKernel,
    /// The part of that which the threads spent that write to the disk.
    OnDisk,
    MainComputing,
    MainInKernel,
    /// Ready to run, with no processor free.
    MainQueued,
    /// From a write until its sync, for the timed ones.
    Syncing,
    /// By the host, from all of the machine's processors.
    Stolen,
}

/// Each is a key of the report's `per_edit`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cost {
    Records,
    SocketWrites,
    SocketReads,
    Syncs,
    Signatures,
    Checks,
    BytesToDevices,
    BytesFromDevices,
    TrunkPackets,
    TrunkBytes,
    DiskBytes,
    WakeUps,
    Turns,
    BlockedReads,
    Fetches,
    FetchedFromDisk,
}

impl Tally {
    pub fn new(workload: &Workload) -> Tally {
        Tally {
            version: VERSION,
            workload: Hash::of_parts(&[&serde_json::to_vec(workload).expect("a workload is plain data")]),
            shares: Vec::new(),
            violations: Vec::new(),
            violation_count: 0,
            boards: BTreeMap::new(),
            void: Vec::new(),
            set_up_s: BTreeMap::new(),
            trunk_added_us: None,
            periods: vec![PeriodTally::default(); workload.timeline().periods().count()],
        }
    }

    pub fn read(path: &Path) -> Result<Tally> {
        let read = || {
            let value: serde_json::Value = serde_json::from_slice(&std::fs::read(path)?)?;
            ensure!(
                value["version"] == VERSION,
                "its version is {}, and this lab reads {VERSION}",
                value["version"]
            );
            Ok(serde_json::from_value(value)?)
        };
        read().with_context(|| format!("in the result {}", path.display()))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        tessellate_node::files::replace(path, &serde_json::to_vec(self)?)
    }

    pub fn add_violations(&mut self, violations: Vec<Violation>) {
        self.violation_count += violations.len();
        self.violations.extend(violations);
        // A crowd of late ones must not push a worse one off the list.
        self.violations.sort_by_key(|violation| (violation.fate, violation.promise));
        self.violations.truncate(LISTED_VIOLATIONS);
    }

    pub fn add(&mut self, other: Tally) -> Result<()> {
        ensure!(other.workload == self.workload, "a result comes from another workload, or other overrides");
        self.shares.extend(other.shares);
        self.violation_count += other.violation_count.saturating_sub(other.violations.len());
        self.add_violations(other.violations);
        other.boards.into_iter().for_each(|(fate, count)| *self.boards.entry(fate).or_default() += count);
        self.void.extend(other.void);
        self.set_up_s.extend(other.set_up_s);
        self.periods.iter_mut().zip(&other.periods).for_each(|(ours, theirs)| ours.add(theirs));
        Ok(())
    }
}

impl PeriodTally {
    #[inline]
    pub fn record(&mut self, wait: Wait, region: Region, micros: Micros) {
        self.waits.entry(wait).or_default()[region.index()].record(micros);
    }

    pub fn record_by_link(&mut self, link: &str, wait: Wait, micros: Micros) {
        self.waits_by_link.entry(link.to_owned()).or_default().entry(wait).or_default().record(micros);
    }

    pub fn note_stall(&mut self, link: Option<&str>, stall: Micros) {
        self.longest_stall = self.longest_stall.max(stall);
        if let Some(link) = link {
            let longest = self.longest_stall_by_link.entry(link.to_owned()).or_default();
            *longest = stall.max(*longest);
        }
    }

    pub fn count(&mut self, count: Count, amount: u64) {
        *self.counts.entry(count).or_default() += amount;
    }

    pub fn total(&self, count: Count) -> u64 {
        self.counts.get(&count).copied().unwrap_or(0)
    }

    /// Over all regions.
    pub fn latency(&self, wait: Wait) -> Latency {
        let mut all = Latency::default();
        self.waits.get(&wait).into_iter().flatten().for_each(|regional| all.add(regional));
        all
    }

    /// Once all of a worker's samples are in.
    pub fn sum_up_worker(&mut self, index: usize, threads: usize, period: &Span) {
        let seen = self.latency(Wait::SeenExcess);
        let over = |ended: Micros| if ended == NEVER { NEVER } else { ended.saturating_sub(period.end) };
        let worker = WorkerPeriod {
            last: self.last.take().map(|(ended, cause)| (over(ended), cause)),
            seen_p99_ms: (seen.count() > 0).then(|| seen.ms_at(0.99)),
            lag_p99_ms: self.latency(Wait::GeneratorLag).ms_at(0.99),
            cpu_us_per_thread: self.total(Count::WorkerCpuUs) / threads as u64,
        };
        self.workers.insert(index, worker);
        self.causes.drop_quick_ones();
    }

    /// Adds what another process measured at the same time.
    pub fn add(&mut self, other: &PeriodTally) {
        for (wait, regions) in &other.waits {
            self.waits
                .entry(*wait)
                .or_default()
                .iter_mut()
                .zip(regions)
                .for_each(|(ours, theirs)| ours.add(theirs));
        }
        for (teams, latency) in &other.seen_excess_by_teams {
            self.seen_excess_by_teams.entry(teams.clone()).or_default().add(latency);
        }
        for (link, waits) in &other.waits_by_link {
            let ours = self.waits_by_link.entry(link.clone()).or_default();
            waits.iter().for_each(|(wait, latency)| ours.entry(*wait).or_default().add(latency));
        }
        other.counts.iter().for_each(|(count, amount)| self.count(*count, *amount));
        for (ours, theirs) in
            [(&mut self.moves, &other.moves), (&mut self.dials, &other.dials), (&mut self.away, &other.away)]
        {
            theirs.iter().for_each(|(reason, count)| *ours.entry(reason.clone()).or_default() += count);
        }
        self.causes.add(&other.causes);
        for (index, theirs) in &other.workers {
            self.workers
                .entry(*index)
                .and_modify(|ours| ours.extend(theirs))
                .or_insert_with(|| theirs.clone());
        }
        self.note_stall(None, other.longest_stall);
        other.longest_stall_by_link.iter().for_each(|(link, stall)| self.note_stall(Some(link), *stall));
        other.nodes.iter().for_each(|(name, theirs)| self.nodes.entry(name.clone()).or_default().add(theirs));
    }

    /// Adds a later phase: flows add up, and sizes keep their peak.
    pub fn extend(&mut self, later: &PeriodTally) {
        let sizes = [Count::Groups, Count::DevicesConnected, Count::Boards, Count::FullBoards];
        let peaks = sizes.map(|size| (size, self.total(size).max(later.total(size))));
        let away = [&self.away, &later.away].into_iter().max_by_key(|it| it.values().sum::<u64>()).cloned();
        self.add(later);
        self.counts.extend(peaks);
        self.away = away.unwrap_or_default();
    }
}

impl WorkerPeriod {
    /// Adds a later phase, and keeps the worse waits.
    fn extend(&mut self, later: &WorkerPeriod) {
        self.last = self.last.take().max(later.last.clone());
        self.seen_p99_ms = self.seen_p99_ms.into_iter().chain(later.seen_p99_ms).reduce(f64::max);
        self.lag_p99_ms = self.lag_p99_ms.max(later.lag_p99_ms);
        self.cpu_us_per_thread += later.cpu_us_per_thread;
    }
}

impl NodeUsage {
    pub fn spent(&self, on: Spent) -> u64 {
        self.spent_us.get(&on).copied().unwrap_or(0)
    }

    /// Flows add up, and sizes keep their peak.
    pub fn add(&mut self, more: &NodeUsage) {
        self.cpu_us += more.cpu_us;
        self.busy_us += more.busy_us;
        self.backfill_bytes += more.backfill_bytes;
        self.records_repaired += more.records_repaired;
        more.thread_cpu_us
            .iter()
            .for_each(|(id, cpu_us)| *self.thread_cpu_us.entry(*id).or_default() += cpu_us);
        more.costs.iter().for_each(|(cost, amount)| *self.costs.entry(*cost).or_default() += amount);
        self.to_devices.add(&more.to_devices);
        self.to_nodes.add(&more.to_nodes);
        self.rss_kib = self.rss_kib.max(more.rss_kib);
        self.links = self.links.max(more.links);
        self.sessions = self.sessions.max(more.sessions);
        more.spent_us.iter().for_each(|(on, micros)| *self.spent_us.entry(*on).or_default() += micros);
        self.timed_syncs += more.timed_syncs;
        self.dropped_packets += more.dropped_packets;
        self.repair = self.repair.max(more.repair);
    }
}

impl Wait {
    pub fn key(self) -> String {
        format!("{}_ms", serde_json::json!(self).as_str().expect("a unit variant is a string"))
    }

    pub const ALL: [Wait; 24] = [
        Wait::Seen,
        Wait::Saved,
        Wait::SeenExcess,
        Wait::SavedExcess,
        Wait::SeenGrossExcess,
        Wait::SavedGrossExcess,
        Wait::LabAdded,
        Wait::SeenLimitExcess,
        Wait::SeenNearestExcess,
        Wait::SeenFirstExcess,
        Wait::SeenRestExcess,
        Wait::SavedFirstExcess,
        Wait::SavedRestExcess,
        Wait::CursorAge,
        Wait::CursorAgeExcess,
        Wait::Commit,
        Wait::CommitGross,
        Wait::SilencedCommit,
        Wait::Join,
        Wait::FirstEdit,
        Wait::LookAround,
        Wait::CatchUp,
        Wait::Repair,
        Wait::GeneratorLag,
    ];
}
