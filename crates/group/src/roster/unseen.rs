//! The committed changes that their authors may not have seen, kept for a device that skips to a checkpoint.
//!
//! An intent names an epoch that its author has entered, and so shows which outcomes it has seen. What is kept
//! therefore grows with the devices, and not with the group's age.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tessellate_wire::{DeviceId, StreamId};

use super::{Draft, Roster};
use crate::{Action, Intent, Outcome};

/// From version 5 on, so many of a device's latest commits stay although it has seen them, since its backup has not.
const KEPT_FOR_BACKUPS: usize = 16;

/// One device's.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unseen {
    /// Commits up to this epoch may be missing.
    forgotten_through: u64,
    /// Oldest first, each with its epoch and [request](Intent::sign_as).
    commits: VecDeque<(u64, StreamId, Outcome)>,
}

impl Unseen {
    /// The epoch that committed the request, and how.
    pub fn commit_of(&self, request: StreamId) -> Option<(u64, &Outcome)> {
        let commit = self.commits.iter().find(|(_, committed, _)| *committed == request);
        commit.map(|(epoch, _, outcome)| (*epoch, outcome))
    }

    /// If so, a request that it lacks was not committed after that epoch. Only a copy of the device can make it false
    /// for the last epoch that the device has entered, or older rules.
    pub fn is_whole_after(&self, epoch: u64) -> bool {
        self.forgotten_through <= epoch
    }

    fn forget_while(&mut self, is_needless: impl Fn(&Unseen, u64) -> bool) {
        while let Some(&(epoch, ..)) = self.commits.front().filter(|(epoch, ..)| is_needless(self, *epoch)) {
            self.commits.pop_front();
            self.forgotten_through = epoch;
        }
    }
}

impl Action {
    /// The others change keys and devices, and do no harm when they are asked for again.
    fn must_happen_once(&self) -> bool {
        self.needed_role().is_some() || matches!(self, Action::RevokeInvite(_) | Action::AcceptRules(_))
    }
}

impl Roster {
    /// The devices that have lost a seat, and may yet ask for their outcomes.
    pub fn former_authors(&self) -> impl Iterator<Item = DeviceId> {
        self.fourth().into_iter().flat_map(|fourth| fourth.formerly_unseen.keys().copied())
    }

    /// Of a device that has or had a seat. `None` under rules before version 4.
    pub fn unseen_by(&self, device: DeviceId) -> Option<Unseen> {
        let fourth = self.fourth()?;
        let former = || fourth.formerly_unseen.get(&device).map(|(_, unseen)| unseen);
        let nothing = || Unseen { forgotten_through: fourth.since.saturating_sub(1), ..Unseen::default() };
        Some(fourth.unseen.get(&device).or_else(former).cloned().unwrap_or_else(nothing))
    }
}

impl Draft<'_> {
    pub(super) fn keep_for_author(&mut self, intent: &Intent, outcome: &Outcome) {
        let (author, epoch) = (intent.author(), self.before.epochs);
        let is_kept = matches!(outcome, Outcome::Committed { .. }) && intent.action().must_happen_once();
        let held = self.fourth().ok().and_then(|fourth| fourth.unseen.remove(&author));
        let Some(mut unseen) = held.or_else(|| is_kept.then(|| self.roster.unseen_by(author))?) else {
            return;
        };
        unseen.commits.extend(is_kept.then(|| (epoch, intent.request(), outcome.clone())));
        let kept_if_seen = if self.fifth().is_some() { KEPT_FOR_BACKUPS } else { 0 };
        // No one call asks for more.
        unseen.forget_while(|all, committed_in| {
            committed_in <= intent.epoch() && all.commits.len() > kept_if_seen
                || all.commits.len() > self.max_seats()
        });
        if let Ok(fourth) = self.fourth() {
            fourth.unseen.insert(author, unseen);
        }
    }

    /// Call once every intent is decided.
    pub(super) fn file_unseated(&mut self) {
        let Roster { standing, seats, .. } = &mut self.roster;
        let Some(fourth) = &mut standing.fourth else { return };
        for seat in self.dropped.iter().filter(|seat| !seats.contains_key(seat)) {
            fourth.follows.remove(seat);
            fourth.link_terms.remove(seat);
            let unseen = fourth.unseen.remove(seat);
            fourth.formerly_unseen.extend(unseen.map(|unseen| (*seat, (self.before.epochs, unseen))));
        }
    }
}
