//! Giving an earlier release's store the rows that this one keeps.
//!
//! A store may be large, so each search takes a step a tick beside the node's work. Its table holds where the next
//! step begins, so it resumes after a restart and runs only once.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use tessellate_storage::{Read, Rehearsal, Store};
use tessellate_wire::{GroupId, Topic, UserId};

use super::fetching::{Fetching, Gate, rehearsals};
use super::serving::lookup::Purpose;
use super::{Owner, Shared};
use crate::epochs::seatings;
use crate::rows::Table;

const GROUPS_PER_STEP: usize = 64;
const TOPICS_PER_STEP: usize = 256;
const FIRST_GROUP: GroupId = GroupId([0; 32]);

#[derive(Default)]
pub struct Upgrade {
    pub has_noted_welcomes: bool,
    pub has_noted_seatings: bool,
    pub directories: DirectorySearch,
}

#[derive(Default)]
pub struct DirectorySearch {
    is_done: bool,
    /// Where the search goes on once this step's directories have been read. Only then is that stored.
    next: Option<Option<Vec<u8>>>,
    unasked: Vec<UserId>,
    unanswered: BTreeSet<UserId>,
    gate: Gate,
}

impl Upgrade {
    pub fn open(store: &mut impl Store) -> Upgrade {
        for (key, _) in Table::Proposals.scan_from(store, &[], usize::MAX) {
            store.delete(&key);
        }
        Upgrade::default()
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn continue_upgrade(&mut self) {
        if !self.upgrade.has_noted_welcomes {
            self.upgrade.has_noted_welcomes = self.note_missing_welcomes();
        }
        if !self.upgrade.has_noted_seatings && !self.follower.is_repairing() {
            self.upgrade.has_noted_seatings = note_seatings(&mut self.shared.store);
        }
        self.search_for_uncarried_revocations();
    }

    /// Returns whether all are noted.
    fn note_missing_welcomes(&mut self) -> bool {
        let shared = &mut self.shared;
        let Some(from) = next_step(&shared.store, Table::WelcomesDue, FIRST_GROUP) else { return true };
        let groups = shared.with_epochs(|held, host| held.groups(host, &from.0, GROUPS_PER_STEP + 1));
        Table::WelcomesDue.put(&mut shared.store, &[], &groups.get(GROUPS_PER_STEP));
        groups
            .into_iter()
            .take(GROUPS_PER_STEP)
            .for_each(|group| self.pulls.want_missing_welcomes(shared, group));
        false
    }

    fn search_for_uncarried_revocations(&mut self) {
        let search = &mut self.upgrade.directories;
        if !search.is_done && search.unasked.is_empty() && search.unanswered.is_empty() {
            search.take_step(&mut self.shared, &mut self.fetching);
        }
        for user in std::mem::take(&mut search.unasked) {
            if !self.shared.cx.owns(Topic::Keys(user).shard()) {
                continue;
            }
            match self.start_lookup(user, Purpose::Carry) {
                Ok(_) => _ = self.upgrade.directories.unanswered.insert(user),
                Err(_) => self.upgrade.directories.unasked.push(user),
            }
        }
    }
}

impl DirectorySearch {
    /// The user's directory has been read. Returns whether that was for this search.
    pub fn note_searched(&mut self, user: UserId) -> bool {
        self.unanswered.remove(&user)
    }

    fn take_step(&mut self, shared: &mut Shared<impl Store>, fetching: &mut Fetching) {
        let store = &mut shared.store;
        if let Some(next) = self.next.take() {
            Table::DirectoriesDue.put(store, &[], &next);
        }
        let Some(from) = next_step(store, Table::DirectoriesDue, Vec::new()) else {
            return self.is_done = true;
        };
        let first = from.clone();
        let rehearse = move |store: &mut Rehearsal| {
            let topics = store.topics(&first, TOPICS_PER_STEP + 1).into_iter();
            topics.filter(|it| matches!(it, Topic::Keys(_))).for_each(|it| rehearsals::directory(store, it));
        };
        if self.gate.pass(shared, fetching, (), |_| vec![Read::rehearsed(rehearse)]).is_none() {
            return;
        }
        let topics = shared.store.topics(&from, TOPICS_PER_STEP + 1);
        self.next = Some(topics.get(TOPICS_PER_STEP).map(|topic| topic.key().to_vec()));
        for topic in topics.into_iter().take(TOPICS_PER_STEP) {
            if let Topic::Keys(user) = topic {
                self.unasked.push(user);
            }
        }
    }
}

/// A store of format 1 or 2 has rosters and no seatings. Returns whether all are noted.
fn note_seatings(store: &mut impl Store) -> bool {
    let Some(from) = next_step(store, Table::SeatingsDue, FIRST_GROUP) else { return true };
    let next = seatings::note_rosters(store, from, GROUPS_PER_STEP);
    Table::SeatingsDue.put(store, &[], &next);
    next.is_none()
}

/// `None` once the search has ended.
fn next_step<T: DeserializeOwned>(store: &impl Store, search: Table, first: T) -> Option<T> {
    search.get(store, &[]).unwrap_or(Some(first))
}
