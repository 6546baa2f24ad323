//! A load process: it runs its share of the teams, checks their histories and tallies them.

mod background;
mod changes;
mod device;
mod edits;
mod gate;
mod gestures;
mod person;
mod recorder;
mod rereading;
mod space;
mod team;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use tessellate_sdk::{Config, DialReason, FederationFile, Options};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;

pub use self::edits::EditKind;
use self::gate::Gate;
use self::recorder::Recorder;
use self::team::Played;
use crate::check::{self, Violation};
use crate::history::GroupHistory;
use crate::network::Network;
use crate::plan::{self, Share};
use crate::report::measure::Measurer;
use crate::report::tally::{Count, PeriodTally, Tally};
use crate::time::{self, Micros, RunClock};
use crate::workload::{Timeline, Workload};

const SLOW_ENROLMENT: Duration = Duration::from_millis(1500);
const SLOW_FOUNDING: Duration = Duration::from_millis(2500);
/// Keeps devices from waiting, connected, for the rest of their team.
const TEAMS_IN_SET_UP: usize = 1024;
const PROGRESS_EVERY: Duration = Duration::from_secs(10);

/// For teams to hand in their histories once time is up.
const LAST_WORD: Micros = 5_000_000;

/// When the first phase begins.
pub enum Start {
    /// Unix seconds.
    At(f64),
    /// Called once set-up is done. It blocks until the time is known.
    Agreed(fn() -> Result<f64>),
}

/// What all teams of the process share.
struct Run {
    workload: Workload,
    timeline: Timeline,
    network: Arc<Network>,
    clock: RunClock,
    config: Config,
    has_start: watch::Sender<bool>,
    team_slots: Semaphore,
    enrolling: Gate,
    founding: Gate,
    recorders: Mutex<Vec<Arc<Recorder>>>,
    groups: AtomicU64,
    /// Teams that were not ready in time.
    late_teams: AtomicU64,
}

pub async fn work(
    workload: Workload,
    seed: u64,
    share: Share,
    federation: FederationFile,
    start: Start,
) -> Result<(Tally, Vec<GroupHistory>)> {
    let mut tally = Tally::new(&workload);
    tally.shares.push((seed, share));
    let run = Arc::new(Run::new(workload, Options::from(federation).config, share.count));
    let (began, (in_set_up, mut set_up_over)) = (Instant::now(), mpsc::channel::<()>(1));
    let mut teams = JoinSet::new();
    for plan in plan::teams(&run.workload, seed, share) {
        let (class, number) = (run.workload.teams[plan.class].name.clone(), plan.number);
        let played = team::play(run.clone(), plan, in_set_up.clone());
        teams.spawn(async move {
            let played = played.await.inspect_err(|error| eprintln!("{class}/{number} failed: {error:#}"));
            (class, number, played)
        });
    }
    drop(in_set_up);

    let patience = match start {
        Start::At(unix_s) => Duration::from_secs_f64((unix_s - time::unix_seconds()).max(0.0)),
        Start::Agreed(_) => Duration::MAX,
    };
    let set_up = async {
        while tokio::time::timeout(PROGRESS_EVERY, set_up_over.recv()).await.is_err() {
            let (devices, groups) = (lock(&run.recorders).len(), run.groups.load(Relaxed));
            let [enrolling, founding] = [&run.enrolling, &run.founding].map(Gate::width);
            let index = share.index;
            eprintln!(
                "worker {index}: {devices} devices and {groups} groups so far, {enrolling} and {founding} at once"
            );
        }
    };
    // Teams that are late join in when they can, and void the run.
    let _ = tokio::time::timeout(patience, set_up).await;
    tally.set_up_s.insert(share.index, began.elapsed().as_secs_f64());
    run.clock.start_at(match start {
        Start::At(unix_s) => unix_s,
        Start::Agreed(agree) => tokio::task::spawn_blocking(agree).await??,
    });
    run.has_start.send_replace(true);

    run.watch_periods(&mut tally.periods).await;
    let mut histories = Vec::new();
    let (mut ended, deadline) = (Vec::new(), run.timeline.reread + LAST_WORD);
    while let Some(team) = run.clock.by(deadline, teams.join_next()).await.flatten() {
        ended.push(team?);
    }
    if !teams.is_empty() {
        let detail = format!("{} teams did not finish in time", teams.len());
        tally.add_violations(vec![Violation::of_progress(String::new(), detail)]);
    }
    for (class, number, played) in ended {
        match played {
            Ok(Played { histories: groups, failure }) => {
                let failure =
                    failure.map(|detail| Violation::of_progress(format!("{class}/{number}"), detail));
                tally.add_violations(failure.into_iter().collect());
                histories.extend(groups.into_iter().map(|group| run.judge(&class, group, &mut tally)))
            }
            Err(error) => {
                let (group, detail) = (format!("{class}/{number}"), format!("{error:#}"));
                tally.add_violations(vec![Violation::of_progress(group, detail)]);
            }
        }
    }
    let threads = tokio::runtime::Handle::current().metrics().num_workers();
    for (span, period) in run.timeline.periods().zip(&mut tally.periods) {
        period.sum_up_worker(share.index, threads, span);
    }
    let late = run.late_teams.load(Relaxed);
    tally.void.extend((late > 0).then(|| format!("worker {}: {late} teams were set up late", share.index)));
    let starved = run.sum(|recorder| recorder.access.starved_dials.load(Relaxed));
    tally.void.extend(
        (starved > 0).then(|| format!("worker {}: {starved} dials found no free descriptor", share.index)),
    );
    Ok((tally, histories))
}

impl Run {
    fn new(workload: Workload, mut config: Config, workers: usize) -> Run {
        config.merge_backlog = workload.devices.merge_edits;
        config.gesture_span =
            workload.devices.gesture_span_ms.map_or(config.gesture_span, Duration::from_millis);
        config.watch_closed_boards = workload.devices.watch_closed_boards;
        config.takes_snapshots = workload.devices.snapshots;
        let timeline = workload.timeline();
        Run {
            network: Arc::new(Network::new(&workload.links, &timeline)),
            workload,
            timeline,
            clock: RunClock::default(),
            config,
            has_start: watch::Sender::new(false),
            team_slots: Semaphore::new(TEAMS_IN_SET_UP),
            enrolling: Gate::new(SLOW_ENROLMENT, workers),
            founding: Gate::new(SLOW_FOUNDING, workers),
            recorders: Mutex::default(),
            groups: 0.into(),
            late_teams: 0.into(),
        }
    }

    async fn started(&self) {
        let _ = self.has_start.subscribe().wait_for(|has_start| *has_start).await;
    }

    /// Reads the counters at each period's bounds.
    async fn watch_periods(&self, periods: &mut [PeriodTally]) {
        let mut readings = BTreeMap::new();
        for bound in self.timeline.bounds() {
            self.clock.sleep_until(bound).await;
            readings.insert(bound, (self.flows(), self.sizes(), self.reasons()));
        }
        for (span, tally) in self.timeline.periods().zip(periods) {
            let (before, _, [moves_before, dials_before, _]) = readings[&span.start].clone();
            let (after, sizes, [moves, dials, away]) = readings[&span.end].clone();
            let since = |mut all: BTreeMap<String, u64>, earlier: BTreeMap<String, u64>| {
                for (reason, count) in &mut all {
                    *count = count.saturating_sub(earlier.get(reason).copied().unwrap_or(0));
                }
                all
            };
            (tally.moves, tally.dials) = (since(moves, moves_before), since(dials, dials_before));
            tally.away = away;
            let grown =
                after.into_iter().zip(before).map(|((count, after), (_, before))| (count, after - before));
            grown.chain(sizes).for_each(|(count, amount)| tally.count(count, amount));
        }
    }

    fn sizes(&self) -> [(Count, u64); 4] {
        [
            (Count::Groups, self.groups.load(Relaxed)),
            (Count::DevicesConnected, self.sum(|recorder| recorder.is_connected.load(Relaxed).into())),
            (Count::Boards, self.sum(|recorder| recorder.boards.load(Relaxed))),
            (Count::FullBoards, self.sum(|recorder| recorder.full_boards.load(Relaxed))),
        ]
    }

    fn flows(&self) -> [(Count, u64); 5] {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        [
            (Count::Deliveries, self.sum(|recorder| recorder.deliveries.load(Relaxed))),
            (Count::CursorMoves, self.sum(|recorder| recorder.cursor_moves.load(Relaxed))),
            (Count::DeviceBytes, self.sum(|recorder| recorder.access.received_bytes.load(Relaxed))),
            (Count::Dials, self.sum(|recorder| recorder.access.dials.load(Relaxed))),
            (Count::WorkerCpuUs, cpu.as_micros() as u64),
        ]
    }

    /// All moves and dials so far, and the devices that are away.
    fn reasons(&self) -> [BTreeMap<String, u64>; 3] {
        let (mut moves, mut dials, mut away) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for recorder in lock(&self.recorders).iter() {
            recorder.record().moves.iter().for_each(|reason| *moves.entry(*reason).or_default() += 1);
            recorder.why_away().into_iter().for_each(|reason| *away.entry(reason).or_default() += 1);
            for (reason, count) in recorder.dials() {
                *dials.entry(reason).or_default() += u64::from(count);
            }
        }
        let name = |reason| match reason {
            DialReason::Move(reason) => format!("{reason:?}"),
            other => format!("{other:?}"),
        };
        let [moves, away]: [BTreeMap<_, _>; 2] = [moves, away]
            .map(|all| all.into_iter().map(|(reason, count)| (DialReason::Move(reason), count)).collect());
        [moves, dials, away].map(|all| all.into_iter().map(|(reason, count)| (name(reason), count)).collect())
    }

    fn sum(&self, of: impl Fn(&Recorder) -> u64) -> u64 {
        lock(&self.recorders).iter().map(|recorder| of(recorder)).sum()
    }

    fn judge(&self, class: &str, history: GroupHistory, tally: &mut Tally) -> GroupHistory {
        let violations = check::check(&history, &self.network);
        if let Some(fate) = violations.iter().filter_map(|violation| violation.fate).min() {
            *tally.boards.entry(fate).or_default() += 1;
        }
        tally.add_violations(violations);
        Measurer { timeline: &self.timeline, network: &self.network, periods: &mut tally.periods }
            .add(class, &history);
        history
    }
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("a panic elsewhere has spoiled the record")
}
