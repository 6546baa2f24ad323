//! Fetching the epochs that led to the device's seat, when two relays may have missed them.
//!
//! Those two can save edits together, but not a stranger's. So the device must be able to carry these epochs to them,
//! as an older member would.

use tessellate_consensus::is_certified;
use tessellate_wire::Time;
use tessellate_wire::epoch::{Epoch, EpochRequest};

use super::replica::{KEPT_EPOCHS, are_two_relays_away, keep_epoch, kept_epoch};
use super::{Context, Group, ask};
use crate::membership::retry::Retry;
use crate::timers::{FIRST_RETRY, LONGEST_RETRY};

/// Fetches in a row that may bring nothing. A sync waits for them.
const FRUITLESS_FETCHES: u32 = 2;

pub(super) struct LeadIn {
    next: u64,
    /// The epoch that seated the device.
    last: u64,
    retry: Retry,
}

impl LeadIn {
    /// The relay has dropped the epochs before `first`.
    pub fn handle_trimmed(&mut self, first: u64) {
        self.next = self.next.max(first);
    }
}

impl Group {
    /// Call when the device has just been seated.
    pub(super) fn plan_lead_in(&mut self, context: &Context) {
        let last = self.info().epoch;
        let is_needed =
            are_two_relays_away(context.host) && kept_epoch(context.host, self.id(), last).is_none();
        self.lead_in = is_needed.then(|| Box::new(LeadIn { next: 0, last, retry: Retry::default() }));
    }

    pub(super) fn keep_lead_in(&mut self, context: &mut Context, epochs: &[Epoch]) {
        let (group, oldest) = (self.id(), self.oldest_kept_epoch());
        let Some(lead_in) = &mut self.lead_in else { return };
        for epoch in epochs {
            if (lead_in.next.max(oldest)..=lead_in.last).contains(&epoch.number())
                && is_certified(context.host.federation(), group, epoch)
            {
                keep_epoch(context.host, group, epoch);
                (lead_in.next, lead_in.retry) = (epoch.number() + 1, Retry::default());
            }
        }
    }

    pub(super) fn advance_lead_in(&mut self, context: &mut Context) -> Option<Time> {
        let (group, oldest, is_current) = (self.id(), self.oldest_kept_epoch(), self.is_caught_up());
        self.lead_in.take_if(|lead_in| {
            lead_in.next.max(oldest) > lead_in.last || lead_in.retry.attempts() > FRUITLESS_FETCHES
        });
        // A relay owes a session one page at a time, and newer epochs go first.
        let lead_in = self.lead_in.as_mut().filter(|_| is_current)?;
        if lead_in.retry.fire(context.host, FIRST_RETRY, LONGEST_RETRY) {
            ask(context.host, group, EpochRequest::Fetch { from: lead_in.next.max(oldest), leaf: None });
        }
        Some(lead_in.retry.at())
    }

    fn oldest_kept_epoch(&self) -> u64 {
        (self.info().epoch + 1).saturating_sub(KEPT_EPOCHS)
    }
}
