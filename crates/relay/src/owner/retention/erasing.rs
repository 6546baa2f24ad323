//! Giving back a deleted group's space, a few topics at a time. Nothing serves them meanwhile.

use std::collections::VecDeque;

use tessellate_storage::{Read, Rehearsal, Store, Values};
use tessellate_wire::{BoardId, GroupId, Topic};

use crate::epochs::drop_welcomes_if_deleted;
use crate::owner::fetching::{Fetching, Gate, rehearsals};
use crate::owner::rows::Table;
use crate::owner::shared::Shared;

const TOPICS_PER_STEP: usize = 1024;
/// Most groups have no more, and are gone with the epoch that deletes them.
const TOPICS_AT_ONCE: usize = 64;

/// The groups that have topics left, each with the next of them. They take turns.
pub struct Erasing(VecDeque<Topic>, Gate);

impl Erasing {
    pub fn open(store: &impl Store) -> Erasing {
        Erasing(Table::Erasing.values(store).into_iter().map(Topic::of_group).collect(), Gate::default())
    }

    pub fn begin(&mut self, shared: &mut Shared<impl Store>, group: GroupId) {
        for table in [Table::Embargoes, Table::Cuts, Table::Boards] {
            table.delete(&mut shared.store, &group.0);
        }
        shared.logs.remove_unstored_blobs(group);
        let first = Topic::of_group(group);
        let next = if shared.store.is_cold(Values::Large) {
            Some(first)
        } else {
            erase_from(shared, first, TOPICS_AT_ONCE)
        };
        if let Some(next) = next {
            Table::Erasing.put(&mut shared.store, &group.0, &group);
            self.0.push_back(next);
        }
    }

    pub fn step(&mut self, shared: &mut Shared<impl Store>, fetching: &mut Fetching) {
        let Some(&first) = self.0.front() else { return };
        let rehearse = move |store: &mut Rehearsal| {
            if let Some(group) = begun_by(first) {
                erase_group_rows(store, group);
                rehearsals::retention(store, group.first_board());
            }
            for topic in topics_from(store, first, TOPICS_PER_STEP + 1) {
                match topic {
                    Topic::Board(board) => _ = rehearsals::retention(store, board),
                    _ => rehearsals::erasure(store, topic),
                }
            }
        };
        if self.1.pass(shared, fetching, (), |_| vec![Read::rehearsed(rehearse)]).is_none() {
            return;
        }
        self.0.pop_front();
        match erase_from(shared, first, TOPICS_PER_STEP) {
            Some(next) => self.0.push_back(next),
            None => {
                first.group().into_iter().for_each(|group| Table::Erasing.delete(&mut shared.store, &group.0))
            }
        }
    }
}

/// Returns the group's next topic, if it has more.
fn erase_from(shared: &mut Shared<impl Store>, first: Topic, count: usize) -> Option<Topic> {
    if let Some(group) = begun_by(first) {
        erase_group_rows(&mut shared.store, group);
        erase_rows(shared, group.first_board());
    }
    let mut topics = topics_from(&shared.store, first, count + 1).into_iter();
    let mut last_board = None;
    for topic in topics.by_ref().take(count) {
        shared.erase(topic);
        // A board may have nothing but blobs.
        if let Some(board) = topic.board().filter(|board| last_board.replace(*board) != Some(*board)) {
            erase_rows(shared, board);
        }
    }
    topics.next()
}

/// The group, if this is the first of its topics.
fn begun_by(topic: Topic) -> Option<GroupId> {
    topic.group().filter(|group| Topic::of_group(*group) == topic)
}

fn erase_group_rows(store: &mut impl Store, group: GroupId) {
    drop_welcomes_if_deleted(store, group);
    for (key, _) in Table::Lifted.scan_group(store, group, &group.0, usize::MAX) {
        store.delete(&key);
    }
}

fn topics_from(store: &impl Store, first: Topic, count: usize) -> Vec<Topic> {
    let Some(group) = first.group() else { return Vec::new() };
    let mut topics = store.topics_in(&first.key()[..]..&[&group.0[..], &[u8::MAX]].concat()[..], count);
    topics.retain(|topic| topic.group() == Some(group));
    topics
}

pub(super) fn erase_rows(shared: &mut Shared<impl Store>, board: BoardId) {
    for table in [Table::Snapshots, Table::Proposed, Table::Authors] {
        table.delete(&mut shared.store, &board.to_bytes());
    }
    shared.unlist_board(board);
    shared.forget_holds(board);
    shared.forget_oversized_edits(board);
    shared.set_more_to_free(board, false);
}
