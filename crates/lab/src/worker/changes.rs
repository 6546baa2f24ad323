//! Changes of membership: a steady trickle, and the timeline's events.

use std::sync::Arc;

use anyhow::Result;
use futures_util::FutureExt;
use futures_util::future::select_all;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tessellate_sdk::{MemberInfo, Pending, Role};

use super::team::{Team, TeamGroup};
use super::{edits, lock, space};
use crate::history::{Change, ChangeKind, Outcome};
use crate::plan::{Arrivals, derive_seed};
use crate::time::{self, Micros, NEVER};
use crate::workload::Action;

/// Of an event's newcomers, one in this many edits at once. Each such edit goes to every member.
const NEWCOMERS_PER_FIRST_EDIT: usize = 10;

/// Where there are guests, two changes in three add or remove one. The rest update keys.
pub async fn churn(team: Arc<Team>) {
    let (run, plan) = (&team.run, &team.plan);
    let seed = derive_seed(plan.seed, "changes", 0);
    let (mut rng, ready) = (SmallRng::seed_from_u64(!seed), run.clock.now());
    for due in
        Arrivals::new(&run.timeline, team.class(), plan.changes_per_s, seed).skip_while(|due| *due < ready)
    {
        run.clock.sleep_until(due).await;
        let group = rng.random_range(0..plan.groups.len());
        let guest = (plan.founders..plan.regions.len()).choose(&mut rng).filter(|_| rng.random_ratio(2, 3));
        let kind = match guest.map(|guest| (guest, is_in(&team, group, guest))) {
            Some((guest, Some(true))) => ChangeKind::Remove(guest),
            Some((guest, Some(false))) => ChangeKind::Add(guest..guest + 1),
            _ => ChangeKind::Rotate,
        };
        let asker = match kind {
            ChangeKind::Rotate => rng.random_range(0..plan.writers.min(plan.founders)),
            _ => team.admins(group).choose(&mut rng).expect("a group has an admin"),
        };
        if team.class().habits.is_none() || !team.devices[asker].is_away(team.groups[group].id) {
            tokio::spawn(ask(&team, group, asker, kind, due));
        }
    }
}

pub async fn stage_events(team: Arc<Team>) {
    let (clock, plan) = (&team.run.clock, &team.plan);
    for (at, event) in team.run.timeline.events_of(&team.class().name) {
        let within = time::from_seconds(event.within_s);
        let readers = &team.devices[plan.writers.min(plan.founders)..plan.founders];
        match event.action {
            Action::Burst { each, kill_committer } => burst(&team, at, within, each, kill_committer).await,
            Action::Onboard {} => {
                clock.sleep_until(at).await;
                tokio::spawn(ask_in_event(&team, 0, ChangeKind::Add(plan.founders..plan.regions.len()), at));
            }
            Action::Revoke {} => {
                clock.sleep_until(at).await;
                tokio::spawn(revoke(team.clone(), at));
            }
            Action::Leave {} | Action::Return {} => {
                for (due, reader) in spread(at, within, readers.len()).zip(readers) {
                    clock.sleep_until(due).await;
                    if matches!(event.action, Action::Leave {}) {
                        reader.leave()
                    } else {
                        reader.come_back(due)
                    }
                }
            }
        }
    }
}

/// Asks at once. The future records the outcome.
pub fn ask(
    team: &Team,
    group: usize,
    asker: usize,
    kind: ChangeKind,
    due: Micros,
) -> impl Future<Output = ()> + use<> {
    let entry = note(team, group, asker, kind.clone(), due);
    if let (ChangeKind::Add(hires), true) = (&kind, team.class().one_group) {
        hires.clone().for_each(|hire| drop(tokio::spawn(space::look_around(team.clone(), hire, due))));
    }
    let (pending, clock) = (request(team, group, asker, kind), team.run.clock.clone());
    let group = team.groups[group].clone();
    async move {
        let outcome = async { anyhow::Ok(pending?.await?.epoch) }.await;
        conclude(&group, entry, outcome, clock.now());
    }
}

fn ask_in_event(
    team: &Arc<Team>,
    asker: usize,
    kind: ChangeKind,
    due: Micros,
) -> impl Future<Output = ()> + use<> {
    let outcome = ask(team, 0, asker, kind.clone(), due);
    if let ChangeKind::Add(newcomers) = kind {
        for device in newcomers.filter(|device| device.is_multiple_of(NEWCOMERS_PER_FIRST_EDIT)) {
            tokio::spawn(edits::write_on_joining(team.clone(), device, due));
        }
    }
    outcome
}

fn request(team: &Team, group: usize, asker: usize, kind: ChangeKind) -> Result<Pending> {
    let id = team.groups[group].id;
    let handle = team.devices[asker].client.group(id.group);
    Ok(match kind {
        ChangeKind::Rotate => handle.rotate()?,
        ChangeKind::Remove(device) => handle.remove(team.devices[device].client.user())?,
        ChangeKind::Add(devices) => {
            let boards = if team.class().one_group { 0..team.groups.len() } else { group..group + 1 };
            for (device, board) in
                devices.clone().flat_map(|device| boards.clone().map(move |it| (device, it)))
            {
                team.devices[device].open(team.groups[board].id, team.opening(board, device))?;
            }
            let users: Vec<_> = team.devices[devices].iter().map(|device| device.client.user()).collect();
            handle.add(&users, Role::Editor)?
        }
    })
}

fn note(team: &Team, group: usize, asker: usize, kind: ChangeKind, asked: Micros) -> usize {
    let group = &team.groups[group];
    if let ChangeKind::Remove(device) = kind {
        team.devices[device]
            .recorder
            .with_seats(group.id.group, |seat| _ = seat.arrivals.get_or_insert_default());
    }
    let mut changes = lock(&group.changes);
    changes.push(Change { asker, kind, asked, ended: NEVER, outcome: Outcome::Waiting });
    changes.len() - 1
}

fn conclude(group: &TeamGroup, entry: usize, epoch: Result<u64>, now: Micros) {
    let change = &mut lock(&group.changes)[entry];
    change.ended = now;
    change.outcome =
        epoch.map_or_else(|error| Outcome::Refused(error.to_string()), |epoch| Outcome::Committed { epoch });
}

/// `None` while a change about the device is waiting.
fn is_in(team: &Team, group: usize, device: usize) -> Option<bool> {
    let changes = lock(&team.groups[group].changes);
    let mut about = changes.iter().rev().filter(|change| change.adds(device) || change.removes(device));
    match about.find(|change| !matches!(change.outcome, Outcome::Refused(_))) {
        Some(change) => change.committed_in().map(|_| change.adds(device)),
        None => Some(device < team.plan.founders),
    }
}

/// Removes from the end of the writers that are online and asks from their start, so that no change conflicts with another.
async fn burst(team: &Arc<Team>, at: Micros, within: Micros, each: usize, kill_committer: bool) {
    let (clock, plan) = (&team.run.clock, &team.plan);
    clock.sleep_until(at).await;
    let is_online = |device: usize| !team.devices[device].is_away(team.groups[0].id);
    let writers = plan.writers.min(plan.founders);
    let members =
        || (0..writers).filter(|device| is_online(*device) && is_in(team, 0, *device) == Some(true));
    let guests = (plan.founders..plan.regions.len()).filter(|guest| is_in(team, 0, *guest) == Some(false));
    // The admins are the first members, so they add and remove while the next ones update their keys.
    let online: Vec<usize> = members().collect();
    let changes = guests.zip(members().rev()).take(each).enumerate().flat_map(|(nth, (guest, member))| {
        let kinds = [ChangeKind::Add(guest..guest + 1), ChangeKind::Remove(member), ChangeKind::Rotate];
        online.iter().copied().skip(nth).step_by(each).zip(kinds)
    });
    let asks = spread(at, within, 3 * each).zip(changes).map(|(due, (asker, kind))| {
        let team = team.clone();
        let asked = tokio::spawn(async move {
            team.run.clock.sleep_until(due).await;
            ask_in_event(&team, asker, kind, due).await;
        });
        asked.map(move |_| asker)
    });
    let asks: Vec<_> = asks.collect();
    if kill_committer && !asks.is_empty() {
        tokio::select! {
            (asker, ..) = select_all(asks) => cut_off_committer(team, asker),
            () = clock.sleep_until(team.run.timeline.end) => {}
        }
    }
}

fn cut_off_committer(team: &Team, witness: usize) {
    let info = team.devices[witness].client.group(team.groups[0].id.group).info().ok().flatten();
    let committer = info.and_then(|info| info.committer);
    let device = team.devices.iter().find(|device| Some(device.client.device()) == committer);
    device.expect("a committed epoch has an author in the team").cut_off();
}

/// Recorded as a removal from each group. All of them end when the SDK says that the last has.
async fn revoke(team: Arc<Team>, at: Micros) {
    let (owner, second) = (&team.devices[0].client, team.plan.regions.len());
    let lost = team.devices[second].client.device();
    let groups = 0..if team.class().one_group { 1 } else { team.plan.groups.len() };
    let entries: Vec<_> = groups.map(|group| note(&team, group, 0, ChangeKind::Remove(second), at)).collect();
    // A revoked device is told nothing more, so only what it is handed can be checked.
    team.devices[second].mark_away();
    let revoked = async { owner.revoke_device(lost)?.await }.await;
    let now = team.run.clock.now();
    for (group, entry) in team.groups.iter().zip(entries) {
        let handle = owner.group(group.id.group);
        let is_listed =
            |members: Vec<MemberInfo>| members.iter().any(|member| member.devices.contains(&lost));
        // A revocation that failed or missed a group is left waiting, which the checker reports.
        if let (Ok(_), Ok(false), Ok(Some(info))) = (&revoked, handle.members().map(is_listed), handle.info())
        {
            conclude(group, entry, Ok(info.epoch), now);
        }
    }
}

fn spread(at: Micros, within: Micros, count: usize) -> impl Iterator<Item = Micros> {
    (0..count).map(move |nth| at + (f64::from(within) * nth as f64 / count as f64) as Micros)
}
