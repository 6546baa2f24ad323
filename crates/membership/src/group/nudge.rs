//! Asking the relay for news and for the turn. A sync does so at once, and a wish when its outcome is late.

use tessellate_wire::Time;
use tessellate_wire::epoch::EpochRequest;

use super::{Context, Group, ask};
use crate::Host;
use crate::retry::Retry;
use crate::timers::{FIRST_POLL, QUEUED_CHANGE_WITHIN};
use tessellate_device_base::timers::LONGEST_RETRY;

/// Nudges without a new epoch after which the device tries another relay.
const NUDGES_PER_RELAY: u32 = 5;
/// A sync waits this many answers for another member to commit the intents of others.
const POOL_ANSWERS_PER_SYNC: u32 = 4;

#[derive(Default)]
pub(super) struct Nudge {
    retry: Retry,
    awaits_epochs: bool,
    pool_answers_left: u32,
}

impl Nudge {
    pub fn for_sync() -> Nudge {
        Nudge { retry: Retry::default(), awaits_epochs: true, pool_answers_left: POOL_ANSWERS_PER_SYNC }
    }

    pub fn for_wish(host: &dyn Host) -> Nudge {
        let mut nudge = Nudge::default();
        nudge.handle_progress(host);
        nudge
    }

    pub fn awaits_epochs(&self) -> bool {
        self.awaits_epochs
    }

    /// The group is moving, so no wish is late yet. A sync asks at once whether that has emptied the pool.
    pub fn handle_progress(&mut self, host: &dyn Host) {
        self.retry =
            if self.pool_answers_left > 0 { Retry::default() } else { Retry::after(host, 2 * FIRST_POLL) };
    }

    pub fn handle_connected(&mut self) {
        self.retry.hasten();
    }

    pub fn handle_epochs(&mut self) {
        self.awaits_epochs = false;
    }

    pub fn handle_pool(&mut self, intents_waiting: u32) {
        self.pool_answers_left =
            if intents_waiting == 0 { 0 } else { self.pool_answers_left.saturating_sub(1) };
    }
}

impl Group {
    pub(super) fn handle_queued(&mut self, context: &mut Context) {
        let (group, until) = (self.id(), context.host.clock().now + QUEUED_CHANGE_WITHIN);
        self.nudge.iter_mut().for_each(|nudge| nudge.retry.rest_until(until));
        self.seeking.iter_mut().for_each(|seeking| seeking.handle_queued(context, group));
    }

    /// The relay has given the turn, or said that it will not.
    pub(super) fn end_rest(&mut self, host: &dyn Host) {
        self.nudge.iter_mut().for_each(|nudge| nudge.retry.end_rest(host));
        self.seeking.iter_mut().for_each(|seeking| seeking.end_rest(host));
    }

    pub(super) fn advance_nudge(&mut self, context: &mut Context) -> Option<Time> {
        let (group, from, is_committing) = (self.id(), self.info().epoch + 1, self.is_committing());
        // A wish without an intent waits for something else, such as an upload, which a change of relay would set back.
        if self.has_urgent_intents() {
            self.nudge.get_or_insert_default();
        } else {
            self.nudge.take_if(|nudge| !nudge.awaits_epochs && nudge.pool_answers_left == 0);
        }
        let votes_due_at = self.votes_due_at().filter(|at| context.host.clock().now < *at);
        let nudge = self.nudge.as_mut()?;
        if nudge.retry.fire(context.host, FIRST_POLL, LONGEST_RETRY) {
            let is_back_in_vain =
                nudge.retry.attempts() > NUDGES_PER_RELAY && context.host.relay_has_strikes();
            if is_back_in_vain || nudge.retry.calls_for_another_relay(NUDGES_PER_RELAY) {
                if let Some(at) = votes_due_at {
                    nudge.retry.put_off(at);
                    return Some(at);
                }
                context.host.report_stuck();
                // The relay that took them may be the only one that holds them.
                self.wishes.values_mut().for_each(|wish| wish.is_posted = false);
            }
            self.wishes
                .values_mut()
                .filter(|wish| !wish.is_posted)
                .for_each(|wish| wish.post(context.host, group));
            // A new session makes both ask at once, and each answer may be large.
            if self.catch_up.fetched_at != Some(context.host.clock().now) {
                ask(context.host, group, EpochRequest::Fetch { from, leaf: None });
            }
            if is_committing {
                nudge.handle_pool(0);
            } else {
                ask(context.host, group, EpochRequest::Volunteer { has_own_commit: false, leaf: None });
            }
        }
        Some(nudge.retry.at())
    }
}
