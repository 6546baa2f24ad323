//! Fetching the epochs that led to the device's seat, when two relays may have missed them.
//!
//! Those two can save edits together, but not a stranger's. So the device must be able to carry these epochs to them,
//! as an older member would.

use tessellate_consensus::is_certified;
use tessellate_group::SeatKind;
use tessellate_wire::epoch::{Epoch, EpochRequest};
use tessellate_wire::{DeviceId, Time};

use super::kept_epochs::{LATEST_EPOCHS, keep_epoch, kept_epoch};
use super::{Context, Group, ask};
use crate::retry::Retry;
use tessellate_device_base::timers::{FIRST_RETRY, LONGEST_RETRY};

/// Fetches in a row that may bring nothing. A sync waits for them.
const FRUITLESS_FETCHES: u32 = 2;

pub(super) struct LeadIn {
    next: u64,
    retry: Retry,
}

impl LeadIn {
    /// The relay has dropped the epochs before `first`.
    pub fn handle_trimmed(&mut self, first: u64) {
        self.next = self.next.max(first);
    }
}

impl Group {
    /// The relay says that two others may lack the epochs from `first` on.
    pub(super) fn handle_scarce(&mut self, first: u64) {
        let lead_in =
            self.lead_in.get_or_insert_with(|| Box::new(LeadIn { next: first, retry: Retry::default() }));
        lead_in.next = first.min(lead_in.next);
    }

    /// A device that has let itself in may be the only one to know that epoch, should relays be restored from backups.
    /// They would take it only after those that led to it.
    pub(super) fn keep_own_entrance(&mut self, committer: DeviceId) {
        let seat = self.replica.as_ref().and_then(|replica| replica.member.roster().seat(committer));
        if let Some(secret) = seat.filter(|seat| seat.kind != SeatKind::Device) {
            self.handle_scarce(secret.joined.max((self.info().epoch + 1).saturating_sub(LATEST_EPOCHS)));
        }
    }

    pub(super) fn keep_lead_in(&mut self, context: &mut Context, epochs: &[Epoch]) {
        let (group, last) = (self.id(), self.info().epoch);
        let Some(lead_in) = &mut self.lead_in else { return };
        for epoch in epochs {
            if epoch.number() == lead_in.next
                && epoch.number() <= last
                && is_certified(context.host.federation(), group, epoch)
            {
                keep_epoch(context.host, group, epoch);
                (lead_in.next, lead_in.retry) = (epoch.number() + 1, Retry::default());
            }
        }
    }

    pub(super) fn advance_lead_in(&mut self, context: &mut Context) -> Option<Time> {
        let (group, last, is_current) = (self.id(), self.info().epoch, self.is_caught_up());
        let lead_in = self.lead_in.as_mut()?;
        let missing = (lead_in.next..=last).find(|number| kept_epoch(context.host, group, *number).is_none());
        let Some(missing) = missing.filter(|_| lead_in.retry.attempts() <= FRUITLESS_FETCHES) else {
            self.lead_in = None;
            return None;
        };
        lead_in.next = missing;
        // A relay owes a session one page at a time, and newer epochs go first.
        if is_current && lead_in.retry.fire(context.host, FIRST_RETRY, LONGEST_RETRY) {
            ask(context.host, group, EpochRequest::Fetch { from: missing, leaf: None });
        }
        is_current.then(|| lead_in.retry.at())
    }
}
