//! Keeping the news of a removal from the app until relays enforce it.
//!
//! The device enters the epoch at once, and so gives up the old key. But an app takes the news to mean that the
//! removed device gets nothing more, which holds only when the relays in touch have the epoch too.

use std::collections::{BTreeMap, VecDeque};

use tessellate_wire::device::Request;
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::{GroupId, Time};

use super::Device;
use crate::membership::Host;
use crate::timers::LONGEST_WITHHOLDING;
use crate::{Document, Event, Store, membership};

#[derive(Default)]
pub(super) struct Withheld {
    /// The epochs that are not released yet, and when each counts as released without a relay's word.
    epochs: BTreeMap<u64, Time>,
    events: VecDeque<membership::Event>,
}

impl Withheld {
    fn first(&self) -> Option<u64> {
        self.epochs.keys().next().copied()
    }
}

impl<S: Store, D: Document> Device<S, D> {
    /// The events that the app has yet to be given.
    pub fn withheld_events(&self) -> impl Iterator<Item = &membership::Event> {
        self.withheld.values().flat_map(|withheld| &withheld.events)
    }

    pub(super) fn handle_withheld(&mut self, group: GroupId, epoch: u64) {
        if self.core.epoch(group).is_some_and(|entered| entered < epoch) {
            self.withhold(group, epoch);
        }
    }

    /// Takes up the outcomes that were waiting when the device stopped.
    pub(super) fn resume_withholding(&mut self) {
        for (group, epoch) in self.core.membership.waiting_outcomes() {
            self.withhold(group, epoch);
        }
        self.core.membership.give_due_outcomes(&mut self.core.context);
    }

    fn withhold(&mut self, group: GroupId, epoch: u64) {
        let until = self.core.context.now() + LONGEST_WITHHOLDING;
        let withheld = self.withheld.entry(group).or_default();
        let first = withheld.first();
        withheld.epochs.entry(epoch).or_insert(until);
        if withheld.first() != first {
            self.review_withheld(group);
        }
    }

    pub(super) fn handle_released(&mut self, group: GroupId, through: u64) {
        if let Some(withheld) = self.withheld.get_mut(&group)
            && withheld.epochs.extract_if(..=through, |_, _| true).count() > 0
        {
            self.release(group);
        }
    }

    /// A new session has to be asked again.
    pub(super) fn review_all_withheld(&mut self) {
        let groups: Vec<GroupId> = self.withheld.keys().copied().collect();
        groups.into_iter().for_each(|group| self.review_withheld(group));
    }

    pub(super) fn withheld_deadline(&self) -> Option<Time> {
        self.withheld.values().flat_map(|withheld| withheld.epochs.values()).min().copied()
    }

    pub(super) fn release_overdue(&mut self, now: Time) {
        let overdue = self.withheld.iter().flat_map(|(group, withheld)| {
            withheld.epochs.iter().filter(|(_, until)| **until <= now).map(|(epoch, _)| (*group, *epoch))
        });
        for (group, epoch) in overdue.collect::<Vec<_>>() {
            self.withheld.entry(group).or_default().epochs.remove(&epoch);
            self.release(group);
        }
    }

    /// Passes the event to the app, in its order among those of its group.
    pub(super) fn tell_app(&mut self, event: membership::Event) {
        use membership::Event::{Epoch, Joined, Removed};
        if let Joined { group } | Epoch { group, .. } | Removed { group, .. } = event
            && let Some(withheld) = self.withheld.get_mut(&group)
        {
            withheld.events.push_back(event);
            return self.pass_on_released(group);
        }
        self.core.context.emit(Event::Membership(event));
    }

    fn release(&mut self, group: GroupId) {
        self.pass_on_released(group);
        self.review_withheld(group);
        self.core.membership.give_due_outcomes(&mut self.core.context);
    }

    fn review_withheld(&mut self, group: GroupId) {
        let (core, first) = (&mut self.core, self.withheld.get(&group).and_then(Withheld::first));
        core.membership.hold_outcomes(group, first);
        match first {
            Some(epoch) => {
                core.context.send(Request::Epoch { group, request: EpochRequest::AwaitRelease { epoch } })
            }
            None => _ = self.withheld.remove(&group),
        }
    }

    fn pass_on_released(&mut self, group: GroupId) {
        use membership::Event::{Epoch, Removed};
        let Some(withheld) = self.withheld.get_mut(&group) else { return };
        let first = withheld.first();
        let is_released = |event: &mut membership::Event| match (&*event, first) {
            (Epoch { epoch, .. } | Removed { epoch, .. }, Some(first)) => *epoch < first,
            _ => true,
        };
        while let Some(event) = withheld.events.pop_front_if(is_released) {
            self.core.context.emit(Event::Membership(event));
        }
    }
}
