//! The five promises, checked on one group's history.

mod delivery;
mod epochs;
mod fate;
mod outages;
mod removal;
#[cfg(test)]
pub mod tests;

use serde::{Deserialize, Serialize};
use tessellate_wire::{Map, StreamId};

pub use self::fate::{Fate, fate};
use crate::history::{Change, GroupHistory, Outcome, Seat, Sent};
use crate::network::Network;
use crate::time::{Micros, NEVER};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub group: String,
    pub detail: String,
    /// `None` for a breach that no waiting would mend, on a board that is whole, and for one that is about no board.
    #[serde(default)]
    pub fate: Option<Fate>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Every device sees the same epochs.
    OneHistory,
    /// Every current member gets every saved edit.
    SavedIsDelivered,
    /// The same edits give the same board.
    SameBoard,
    /// A removed device reads nothing sent after its removal.
    RemovalHolds,
    /// Without a majority, membership waits and edits go on.
    MajorityRule,
    /// Not one of the five: once faults are over, every edit is saved, every change ends and no node dies.
    Progress,
}

/// A group's history, with its edits indexed.
pub struct Group<'a> {
    pub seats: Vec<&'a Seat>,
    pub changes: &'a [Change],
    /// Each stream's author and edits.
    pub streams: Map<StreamId, (usize, &'a [Sent])>,
}

type Finding = (Promise, String);

/// Reports the first breach of each rule.
pub fn check(history: &GroupHistory, network: &Network) -> Vec<Violation> {
    let group = Group::new(history.seats.iter().collect(), &history.changes);
    let safety = [
        epochs::fork(&group),
        epochs::step_back(&group),
        delivery::invented_edit(&group),
        delivery::missing_board(&group),
        delivery::edit_turned_down(&group),
        removal::leak(&group, network),
        outages::commit_without_majority(&group, network),
        outages::saved_by_one_relay(&group, network),
        outages::edits_stopped(&group, network),
    ];
    let (fate, trouble) = history.rereading.as_ref().map(|rereading| fate(history, rereading)).unzip();
    let wrong = fate.filter(|fate| *fate != Fate::Late);
    let outstanding: Vec<Finding> = group.outstanding().collect();
    // Boards that differ although nothing is on its way will stay so.
    let is_waiting = outstanding.iter().any(|(promise, _)| *promise != Promise::SameBoard);
    let reread = trouble.flatten().map(|trouble| {
        let promise = if fate == Some(Fate::Lost) { Promise::SavedIsDelivered } else { Promise::Progress };
        (promise, format!("a fresh device {trouble}"))
    });
    let findings = safety.into_iter().flatten().chain(reread).map(|finding| (finding, wrong));
    findings
        .chain(outstanding.into_iter().map(|finding| (finding, if is_waiting { fate } else { wrong })))
        .map(|((promise, detail), fate)| Violation { promise, group: history.name.clone(), detail, fate })
        .collect()
}

impl Violation {
    /// Something failed or never ended, outside any board's history.
    pub fn of_progress(group: String, detail: String) -> Violation {
        Violation { promise: Promise::Progress, group, detail, fate: None }
    }
}

impl<'a> Group<'a> {
    pub fn new(seats: Vec<&'a Seat>, changes: &'a [Change]) -> Group<'a> {
        let streams = seats.iter().enumerate().flat_map(|(author, seat)| {
            seat.sent.iter().map(move |(stream, sent)| (*stream, (author, sent.as_slice())))
        });
        Group { streams: streams.collect(), seats, changes }
    }

    /// What is only a breach if it is still so when the time for draining is up.
    pub fn outstanding(&self) -> impl Iterator<Item = Finding> {
        let rules = [
            epochs::endless_change,
            epochs::wrong_membership,
            epochs::left_behind,
            delivery::unsaved_edit,
            delivery::missing_edit,
            delivery::different_boards,
            delivery::endless_catch_up,
            delivery::endless_look_around,
        ];
        rules.into_iter().filter_map(|rule: fn(&Group) -> Option<Finding>| rule(self))
    }

    /// Whether the committed changes leave the device in the group. `None` if none is about it.
    fn last_word_on(&self, seat: usize) -> Option<bool> {
        let about = self.changes.iter().filter(|change| change.adds(seat) || change.removes(seat));
        let committed = about.filter_map(|change| Some((change.committed_in()?, change.adds(seat))));
        committed.max().map(|(_, is_added)| is_added)
    }

    /// Members that are online and have the board open at the end.
    fn viewers(&self) -> impl Iterator<Item = (usize, &'a Seat)> {
        let seats = self.seats.iter().copied().enumerate();
        seats.filter(|(_, seat)| seat.is_viewer && seat.is_member && !seat.is_away)
    }

    /// An edit may go unsaved if its author went away, or was removed before it could be saved.
    /// An author that has yet to hear that it was added again still edits from its old seat, and must be told no.
    pub fn is_owed_saving(&self, author: usize, edit: &Sent) -> bool {
        let seat = self.seats[author];
        let mut removals = self.changes.iter().filter(|change| change.removes(author));
        let was_outside = removals.any(|removal| {
            let had_old_seat = removal.committed_in().is_some_and(|epoch| edit.made < seat.reached(epoch));
            edit.made < self.added_again(author, removal)
                || had_old_seat && seat.edits_refused.contains(&edit.made)
        });
        !seat.is_away && !was_outside
    }

    /// When the first device learned that a removed one had been added again. Asking opens nothing.
    fn added_again(&self, seat: usize, removal: &Change) -> Micros {
        let adds = self.changes.iter().filter(|change| change.adds(seat) && change.asked > removal.asked);
        let told = |add: &Change| match add.outcome {
            // Its asker has not heard, but another member has seen the new seat.
            Outcome::Waiting => {
                let epoch = self.seats[seat].seated_in?;
                (epoch > removal.committed_in()?).then(|| self.first_reached(epoch))
            }
            _ => self.first_told(add),
        };
        adds.filter_map(told).min().unwrap_or(NEVER)
    }

    /// When the first device learned that the change was committed.
    fn first_told(&self, change: &Change) -> Option<Micros> {
        Some(self.first_reached(change.committed_in()?).min(change.ended))
    }

    fn first_reached(&self, epoch: u64) -> Micros {
        self.seats.iter().map(|seat| seat.reached(epoch)).min().unwrap_or(NEVER)
    }
}
