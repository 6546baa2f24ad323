//! One team's life: set-up, the timeline, draining and the audit.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use tessellate_sdk::{Enrolment, Role, generate_recovery_key};
use tessellate_wire::{BoardId, GroupId, RelayId};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::device::{Device, Opening, Processors, step};
use super::recorder::Record;
use super::{Run, changes, edits, lock, person};
use crate::check;
use crate::history::{Change, ChangeKind, GroupHistory, Outcome, Seat};
use crate::network::access::Access;
use crate::plan::{TeamPlan, Weights, derive_seed, is_chosen};
use crate::time::Micros;
use crate::workload::{Action, TeamClass};

/// Lets the last edits arrive before the checking competes for the processor.
const QUIET_AFTER_END: Micros = 1_000_000;
const DRAIN_POLL: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Team {
    pub run: Arc<Run>,
    pub plan: TeamPlan,
    /// Founders and guests; then the first user's second device, if one is to be revoked; then the auditor.
    pub devices: Vec<Arc<Device>>,
    /// Those with open boards, as in the plan, and then the idle ones.
    pub groups: Vec<Arc<TeamGroup>>,
    /// Of a team with one group. They have no history of their own, and hires check them.
    pub idle_boards: Vec<BoardId>,
    pub weights: Weights,
}

/// A board, and the changes of its group.
pub struct TeamGroup {
    pub id: BoardId,
    pub changes: Arc<Mutex<Vec<Change>>>,
}

pub struct Played {
    pub histories: Vec<GroupHistory>,
    /// Why the audit could not begin.
    pub failure: Option<String>,
}

/// Holds `in_set_up` until the team is ready for the first phase.
pub async fn play(run: Arc<Run>, plan: TeamPlan, in_set_up: mpsc::Sender<()>) -> Result<Played> {
    let class = &run.workload.teams[plan.class];
    let passing =
        run.timeline.phases.iter().find(|(_, phase)| Some(&phase.name) == class.passing_in.as_ref());
    if let Some((span, _)) = passing {
        drop(in_set_up);
        run.started().await;
        let progress = 0.85 * plan.number as f64 / class.count as f64;
        run.clock.sleep_until(span.start + (span.len() as f64 * progress) as Micros).await;
        let team = Team::set_up(run.clone(), plan).await?;
        run.late_teams.fetch_add((run.clock.now() > span.end).into(), Relaxed);
        return Ok(team.finish(run.timeline.drained, None).await);
    }

    let team = Arc::new(Team::set_up(run.clone(), plan).await?);
    run.late_teams.fetch_add((run.clock.now() > 0).into(), Relaxed);
    drop(in_set_up);
    run.started().await;
    let mut tasks = JoinSet::new();
    if !team.plan.groups.is_empty() {
        if class.habits.is_some() {
            (0..team.plan.regions.len())
                .for_each(|device| drop(tasks.spawn(person::live(team.clone(), device))));
            tasks.spawn(person::point_together(team.clone()));
        } else {
            (0..team.plan.writers).for_each(|device| drop(tasks.spawn(edits::write(team.clone(), device))));
        }
        tasks.spawn(changes::churn(team.clone()));
        tasks.spawn(changes::stage_events(team.clone()));
    }
    let quiet = run.timeline.end + QUIET_AFTER_END;
    // A writer that is still behind then gives up. Its lag has voided the run already.
    run.clock.by(quiet, tasks.join_all()).await;
    run.clock.sleep_until(quiet).await;
    let mut team = Arc::unwrap_or_clone(team);
    let is_audited = team.plan.groups.iter().any(|group| group.is_audited);
    if is_audited && team.settle(run.timeline.drained).await {
        let began = run.clock.by(run.timeline.audited, team.audit()).await.context("out of time").flatten();
        let failure = began.err().map(|error| format!("the audit could not begin: {error:#}"));
        return Ok(team.finish(run.timeline.audited, failure).await);
    }
    Ok(team.finish(run.timeline.drained, None).await)
}

impl Team {
    pub fn class(&self) -> &TeamClass {
        &self.run.workload.teams[self.plan.class]
    }

    /// The first is the group's creator. Founders take turns at that, since one device works on one thread.
    pub fn admins(&self, group: usize) -> impl Iterator<Item = usize> + use<> {
        let (founders, group) = (self.plan.founders, if self.class().one_group { 0 } else { group });
        (group..group + self.class().admins.min(founders)).map(move |device| device % founders)
    }

    pub fn creator(&self, group: usize) -> usize {
        self.admins(group).next().expect("a group has an admin")
    }

    /// Not the first device's.
    pub fn other_region(&self) -> RelayId {
        let others: Vec<_> = self.plan.regions[0].others().collect();
        others[self.plan.seed as usize % others.len()]
    }

    pub fn edits_per_writer_s(&self) -> f64 {
        self.plan.edits_per_writer_s(self.class(), &self.weights)
    }

    pub fn opening(&self, group: usize, device: usize) -> Opening {
        let is_writer = device < self.plan.writers;
        let is_viewer = !is_writer || self.class().writers_watch;
        let (is_full, is_timed) = (self.plan.is_full(group, device), self.plan.is_timed(group, device));
        Opening { is_full, is_timed, is_writer, is_viewer }
    }

    async fn set_up(run: Arc<Run>, plan: TeamPlan) -> Result<Team> {
        let _slot = run.team_slots.acquire().await?;
        let weights = Weights::new(&plan.groups);
        let (devices, groups, idle_boards) = Default::default();
        let mut team = Team { run: run.clone(), plan, devices, groups, idle_boards, weights };
        let users = team.plan.regions.iter().enumerate();
        team.devices = try_join_all(users.map(|(device, region)| team.enrol(device, *region, None))).await?;
        let events = run.timeline.events_of(&team.class().name);
        if events.iter().any(|(_, event)| matches!(event.action, Action::Revoke {})) {
            let link = Enrolment::Link(team.devices[0].client.link_device()?);
            team.devices.push(team.enrol(team.devices.len(), team.plan.regions[0], Some(link)).await?);
        }
        if team.class().one_group {
            return team.found_space().await.map(|()| team);
        }
        let groups = 0..team.plan.groups.len() + team.class().idle_groups;
        team.groups = try_join_all(groups.map(|group| run.founding.pass(team.found(group)))).await?;
        Ok(team)
    }

    async fn enrol(&self, device: usize, region: RelayId, link: Option<Enrolment>) -> Result<Arc<Device>> {
        let enrolment = link.unwrap_or_else(|| Enrolment::NewUser(generate_recovery_key()));
        let seed = derive_seed(self.plan.seed, "link", device);
        let is_reader = (self.plan.writers..self.plan.founders).contains(&device);
        let is_timed = self.class().edits_per_s > 0.0
            && (0..self.plan.groups.len()).any(|group| self.plan.is_timed(group, device));
        let processors = if self.class().readers_yield && is_reader && !is_timed {
            Processors::Background
        } else if self.run.workload.has_burst(self.plan.class) {
            Processors::Contended
        } else {
            Processors::Ample
        };
        let access = Access::new(self.run.network.clone(), self.run.clock.clone(), region, seed);
        self.run.enrolling.pass(Device::enrol(&self.run, access, enrolment, processors)).await
    }

    async fn found(&self, index: usize) -> Result<Arc<TeamGroup>> {
        let id = self.found_group(index).await?.first_board();
        if index < self.plan.groups.len() {
            let members = (0..self.plan.founders).chain(self.plan.regions.len()..self.devices.len());
            try_join_all(members.map(|device| self.open_at_start(index, id, device))).await?;
        } else {
            let creator = &self.devices[self.creator(index)];
            let board = creator.client.group(id.group).open_light_board(id.key, false)?;
            step("saving a first edit", board.saved(board.apply_update(vec![0; 20])?)).await?;
        }
        Ok(Arc::new(TeamGroup { id, changes: Arc::default() }))
    }

    pub(super) async fn found_group(&self, index: usize) -> Result<GroupId> {
        let admins: Vec<usize> = self.admins(index).collect();
        let creator = admins[0];
        let nth_idle = index.checked_sub(self.plan.groups.len());
        let is_personal = nth_idle.is_some_and(|nth| is_chosen(nth, self.class().personal_share));
        let founders = if is_personal { creator..creator + 1 } else { 0..self.plan.founders };
        let role = |device| if admins.contains(&device) { Role::Admin } else { Role::Editor };
        let others = founders.clone().filter(|device| *device != creator);
        let others: Vec<_> =
            others.map(|device| (self.devices[device].client.user(), role(device))).collect();
        let creating = self.devices[creator].client.create_group_with("", &others);
        let (group, created) = step("looking up the founders", creating).await?;
        let left_out = step("creating a group", created).await?.left_out;
        ensure!(left_out.is_empty(), "founders were left out: {left_out:?}");
        let linked = (self.plan.regions.len()..self.devices.len()).filter(|_| founders.contains(&0));
        let members = founders.clone().chain(linked);
        let join = |device: usize| {
            let handle = self.devices[device].client.group(group.id());
            async move { handle.joined().await }
        };
        // Thousands of joins share this machine's processors, so only a pause among them shows that one is stuck.
        let mut joins = FuturesUnordered::from_iter(members.map(join));
        while step("joining a group", joins.try_next()).await?.is_some() {}
        self.run.groups.fetch_add(1, Relaxed);
        Ok(group.id())
    }

    pub(super) async fn open_at_start(&self, index: usize, id: BoardId, device: usize) -> Result<()> {
        let only_board = self.class().habits.as_ref().map(|habits| person::first_board(self, habits, device));
        if only_board.is_none_or(|only| only == index) {
            let opening = self.opening(index, device);
            let board = self.devices[device].open(id, opening)?;
            if opening.is_viewer || opening.is_full {
                let state =
                    || format!("{:?}, {:?}", board.status(), self.devices[device].client.connectivity());
                step("opening a board", board.sync()).await.with_context(state)?;
            }
        }
        Ok(())
    }

    /// Viewers got their edits live, so only a newcomer shows what the relays kept. It reads in
    /// another region than the one that the edits came from.
    async fn audit(&mut self) -> Result<()> {
        let audited: Vec<usize> =
            (0..self.plan.groups.len()).filter(|group| self.plan.groups[*group].is_audited).collect();
        let auditor = self.devices.len();
        self.devices.push(self.enrol(auditor, self.other_region(), None).await?);
        for &group in &audited {
            let Some(asker) = self.admins(group).find(|admin| !self.devices[*admin].is_cut_off()) else {
                continue;
            };
            let opening = Opening { is_full: true, is_timed: true, is_writer: false, is_viewer: true };
            self.devices[auditor].open(self.groups[group].id, opening)?;
            if self.class().one_group && audited.last() != Some(&group) {
                continue;
            }
            tokio::spawn(changes::ask(
                self,
                group,
                asker,
                ChangeKind::Add(auditor..auditor + 1),
                self.run.clock.now(),
            ));
        }
        Ok(())
    }

    async fn finish(&self, deadline: Micros, failure: Option<String>) -> Played {
        let mut histories = self.hand_in(deadline).await;
        self.reread(&mut histories).await;
        Played { histories, failure }
    }

    /// Ends the record at a moment when nothing is outstanding in it, or else at the deadline. Devices run on after their
    /// group has settled, and one that goes home to its relay then begins another catch-up.
    async fn hand_in(&self, deadline: Micros) -> Vec<GroupHistory> {
        loop {
            self.settle(deadline).await;
            let changes: Vec<_> = self.groups.iter().map(|group| self.update_record(group)).collect();
            let mut records = self.records();
            let mut groups = self.groups.iter().zip(&changes);
            if self.run.clock.now() < deadline
                && !groups.all(|(group, changes)| self.is_settled(group.id, changes, &records))
            {
                continue;
            }
            let histories = self.groups.iter().zip(changes).map(|(group, changes)| {
                let seats = records.iter_mut().zip(&self.devices).map(|(record, device)| {
                    record.seats.remove(&group.id).unwrap_or_else(|| device.recorder.empty_seat())
                });
                let name = format!("{}/{}/{}", self.class().name, self.plan.number, group.id);
                let repeats_changes = self.class().one_group && group.id != self.groups[0].id;
                let federation = &self.run.config.federation;
                let owners = Some(RelayId::ALL.map(|relay| federation.owner(relay, group.id.shard()).number));
                GroupHistory {
                    name,
                    seats: seats.collect(),
                    changes,
                    repeats_changes,
                    owners,
                    rereading: None,
                }
            });
            return histories.collect();
        }
    }

    /// Whether each group has had a moment with nothing outstanding.
    async fn settle(&self, deadline: Micros) -> bool {
        let mut unsettled: Vec<_> = self.groups.iter().collect();
        loop {
            unsettled.retain(|group| !self.is_settled(group.id, &self.update_record(group), &self.records()));
            if unsettled.is_empty() || self.run.clock.now() >= deadline {
                return unsettled.is_empty();
            }
            tokio::time::sleep(DRAIN_POLL).await;
        }
    }

    /// Notes what no event tells, and returns the group's changes.
    fn update_record(&self, group: &TeamGroup) -> Vec<Change> {
        self.devices.iter().for_each(|device| device.record_board(group.id));
        let changes = lock(&group.changes).clone();
        self.record_unreported_seats(group.id, &changes);
        changes
    }

    /// No device adds to its record while these are held.
    fn records(&self) -> Vec<MutexGuard<'_, Record>> {
        self.devices.iter().map(|device| device.recorder.record()).collect()
    }

    fn is_settled(&self, board: BoardId, changes: &[Change], records: &[MutexGuard<Record>]) -> bool {
        let outsider = Seat::new(self.plan.regions[0]);
        let seats = records.iter().map(|record| record.seats.get(&board).unwrap_or(&outsider));
        check::Group::new(seats.collect(), changes).outstanding().next().is_none()
    }

    /// An add can commit without its asker hearing of it. The added device's own word would prove nothing.
    fn record_unreported_seats(&self, board: BoardId, changes: &[Change]) {
        let waiting = changes.iter().filter(|change| change.outcome == Outcome::Waiting);
        let is_added = |seat: &usize| waiting.clone().any(|change| change.adds(*seat));
        let was_removed = |seat: &usize| changes.iter().any(|change| change.removes(*seat));
        for seat in (0..self.devices.len()).filter(is_added).filter(was_removed) {
            let (added, id) = (&self.devices[seat], self.devices[seat].client.device());
            let others = self.devices.iter().filter(|other| other.client.device() != id);
            let epoch = others.filter_map(|other| other.client.group(board.group).seated_in(id).ok()?).max();
            added.recorder.with_seat(board, |seat| seat.seated_in = epoch);
        }
    }
}
