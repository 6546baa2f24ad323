//! All of a device's groups. An idle one is a summary in memory; its MLS state is loaded when needed.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{GroupId, Map, Time};

use super::group::{Context, Group};
use super::{Error, Host, Status};
use crate::rows::Table;

/// Loaded groups may weigh this much in all. See [`Group::weight`].
const MAX_LOADED_WEIGHT: usize = 40_000;
/// Anyone can send invitations, so only this many are waited on at once. The rest are *parked* in the store.
const MAX_INVITATIONS: usize = 12_000;

#[derive(Default)]
pub(super) struct Groups {
    all: Map<GroupId, Box<Entry>>,
    /// Those that have had input in this turn.
    touched: BTreeSet<GroupId>,
    /// Groups that were first heard of from an invitation, oldest first.
    invited: VecDeque<GroupId>,
    alarms: BTreeSet<(Time, GroupId)>,
    loaded_weight: usize,
    turn: u64,
    advanced: u64,
}

#[derive(Serialize, Deserialize)]
struct Parked {
    since_unix_s: u64,
    invited_unix_s: u64,
}

struct Entry {
    group: Group,
    alarm: Option<Time>,
    weight: usize,
    last_turn: u64,
}

impl Groups {
    pub fn open(host: &mut dyn Host) -> Result<Groups, Error> {
        let mut groups = Groups::default();
        for (_, summary) in host.rows().all::<GroupId, _>(Table::Groups) {
            let group = Group::new(summary);
            groups.invited.extend(Some(group.id()).filter(|_| group.info().status == Status::Joining));
            groups.insert(group);
        }
        for ((group, id), wish) in host.rows().all(Table::Wishes) {
            let owner = groups.touch(group).ok_or_else(|| Error::damaged("a wish has no group"))?;
            owner.restore_wish(id, wish);
        }
        Ok(groups)
    }

    pub fn get(&self, group: GroupId) -> Option<&Group> {
        self.all.get(&group).map(|entry| &entry.group)
    }

    pub fn any(&self, is_wanted: impl Fn(&Group) -> bool) -> bool {
        self.all.values().any(|entry| is_wanted(&entry.group))
    }

    /// In order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = &Group> {
        let mut groups: Vec<&Group> = self.all.values().map(|entry| &entry.group).collect();
        groups.sort_by_cached_key(|group| group.id());
        groups.into_iter()
    }

    /// The group will be advanced at the end of the turn.
    pub fn touch(&mut self, group: GroupId) -> Option<&mut Group> {
        let entry = self.all.get_mut(&group)?;
        self.touched.insert(group);
        Some(&mut entry.group)
    }

    pub fn touch_or_add(&mut self, group: GroupId) -> &mut Group {
        if !self.all.contains_key(&group) {
            self.insert(Group::unknown(group));
        }
        self.touch(group).expect("just inserted")
    }

    pub fn invite(&mut self, host: &mut dyn Host, group: GroupId, unix_s: u64) {
        self.invited.extend(Some(group).filter(|group| !self.all.contains_key(group)));
        self.touch_or_add(group).handle_invitation(unix_s);
        if self.invited.len() > MAX_INVITATIONS
            && let Some(oldest) = self.invited.pop_front().and_then(|oldest| self.touch(oldest))
            && let Some(invited_unix_s) = oldest.take_invitation()
        {
            let parked = Parked { since_unix_s: host.clock().unix_s, invited_unix_s };
            host.rows_mut().put(Table::Parked.of(&oldest.id()), &parked);
        }
    }

    /// Gives the invitations that have been parked longest another turn, since their adds may have committed by now.
    pub fn retry_parked(&mut self, host: &mut dyn Host) {
        let mut parked: Vec<(GroupId, Parked)> = host.rows().all(Table::Parked);
        parked.sort_by_key(|(_, parked)| parked.since_unix_s);
        for (group, Parked { invited_unix_s, .. }) in parked.into_iter().take(MAX_INVITATIONS / 2) {
            host.rows_mut().delete(Table::Parked.of(&group));
            self.invite(host, group, invited_unix_s);
        }
    }

    /// For work that must miss no group, however many invitations there are.
    pub fn unpark_all(&mut self, host: &mut dyn Host) {
        for (group, Parked { invited_unix_s, .. }) in host.rows().all::<GroupId, _>(Table::Parked) {
            host.rows_mut().delete(Table::Parked.of(&group));
            self.touch_or_add(group).handle_invitation(invited_unix_s);
        }
    }

    pub fn touch_where(&mut self, wanted: impl Fn(&Group) -> bool) -> impl Iterator<Item = &mut Group> {
        self.all.values_mut().map(|entry| &mut entry.group).filter(move |group| wanted(group)).inspect(
            |group| {
                self.touched.insert(group.id());
            },
        )
    }

    /// For questions, which change nothing but may load the group.
    pub fn consult(&mut self, group: GroupId) -> Option<&mut Group> {
        let entry = self.all.get_mut(&group)?;
        entry.last_turn = self.turn;
        if entry.weight == 0 {
            self.touched.insert(group);
        }
        Some(&mut entry.group)
    }

    pub fn insert(&mut self, group: Group) {
        self.touched.insert(group.id());
        self.all.insert(group.id(), Box::new(Entry { group, alarm: None, weight: 0, last_turn: self.turn }));
    }

    /// Differs whenever a group may have changed.
    pub fn stamp(&self) -> (u64, usize) {
        (self.advanced, self.touched.len())
    }

    pub fn deadline(&self) -> Option<Time> {
        self.touched.first().map(|_| Time(0)).or(self.alarms.first().map(|(at, _)| *at))
    }

    /// Advances each group that has had input or whose alarm has gone off.
    pub fn advance(&mut self, context: &mut Context) {
        let now = context.host.clock().now;
        self.turn += 1;
        self.touched.extend(self.alarms.iter().take_while(|(at, _)| *at <= now).map(|(_, group)| *group));
        let has_majority = context.host.relay().is_some() && context.host.reachable().len() >= MAJORITY;
        while let Some(id) = self.touched.pop_first().or_else(|| context.pacing.next(now, has_majority)) {
            let Some(entry) = self.all.get_mut(&id) else { continue };
            self.advanced += 1;
            // Alarms only repeat requests, and a new session touches every group.
            let alarm = entry.group.advance(context).filter(|_| context.host.relay().is_some());
            if let Some(old) = std::mem::replace(&mut entry.alarm, alarm) {
                self.alarms.remove(&(old, id));
            }
            self.alarms.extend(alarm.map(|at| (at, id)));
            self.loaded_weight = self.loaded_weight + entry.group.weight() - entry.weight;
            (entry.weight, entry.last_turn) = (entry.group.weight(), self.turn);
            if entry.group.is_forgotten() {
                self.all.remove(&id);
            }
        }
        if self.loaded_weight > MAX_LOADED_WEIGHT {
            self.unload_oldest();
        }
    }

    /// Frees a quarter of the budget at once, so that the sort is rare.
    fn unload_oldest(&mut self) {
        let mut idle: Vec<&mut Box<Entry>> =
            self.all.values_mut().filter(|entry| entry.group.can_unload()).collect();
        idle.sort_by_key(|entry| entry.last_turn);
        for entry in idle {
            if self.loaded_weight <= MAX_LOADED_WEIGHT / 4 * 3 {
                break;
            }
            entry.group.unload();
            self.loaded_weight -= std::mem::take(&mut entry.weight);
        }
    }
}
