//! Closing the gap when the device and its relay are in different epochs.
//!
//! A device seals nothing while it has word of a newer epoch. Such word carries no proof, so no one
//! source may stop it for long: a relay that does not deliver is left, and a rumour is given up. Edits go on
//! sooner if a majority denies the rumour. A sync does not, since a saved edit may be sealed in that epoch.

use tessellate_consensus::Offers;
use tessellate_group::Unseen;
use tessellate_wire::codec::size_of;
use tessellate_wire::epoch::{Epoch, EpochRequest, Seating};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::limits::MAX_CARRIED_EPOCHS;
use tessellate_wire::{RelayId, RelaySet, Time, Topic};

use super::kept_epochs::{LATEST_EPOCHS, kept_epoch};
use super::rumours::{Rumours, Source};
use super::{Context, Group, ask};
use crate::question::Question;
use crate::retry::Retry;
use crate::timers::GAP_CLOSED_WITHIN;
use crate::{Host, Status};
use tessellate_device_base::timers::{FIRST_RETRY, LONGEST_RETRY};

/// A relay that names an epoch has no need to fetch it first.
const FETCHES_PER_OFFER: u32 = 3;
const FETCHES_PER_RELAY: u32 = 4;
const FETCHES_PER_RUMOUR: u32 = 3 * FETCHES_PER_RELAY;
/// Epochs that are carried together. Everything else waits behind them, for half a minute on the slowest link.
const CARRIED_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct CatchUp {
    /// A newer epoch that the device's own relay says it holds.
    offer: Option<u64>,
    /// Newer epochs that records, receipts, witnesses or earlier relays have named.
    rumours: Rumours,
    /// The last one about the rumour.
    question: Option<Question>,
    denials: RelaySet,
    pub retry: Retry,
    pub fetched_at: Option<Time>,
    /// Since the group was deleted.
    pub has_reconnected: bool,
    /// The newest epoch carried to the relay in this session.
    carried: Option<u64>,
    /// Edits wait meanwhile, since nobody could read one that is saved without its epoch.
    gap: Option<Gap>,
    /// The relays that have dropped the next epoch, with the checkpoint if they have sent it.
    pub checkpoints: Offers<Option<Box<Seating>>>,
    /// Those of them that say the device has no seat, with the outcomes that they keep for it.
    pub removals: Offers<Option<Unseen>>,
}

/// The relay lacks epochs that have not been carried to it.
struct Gap {
    /// The device has them, and sends them once the relay has taken those before.
    can_fill: bool,
    retry: Retry,
}

impl CatchUp {
    pub fn is_relay_behind(&self) -> bool {
        self.gap.is_some()
    }

    pub fn is_behind(&self) -> bool {
        self.offer.is_some() || self.rumours.is_any_believed()
    }

    pub fn may_seal(&self) -> bool {
        self.gap.is_none() && (!self.is_behind() || self.offer.is_none() && self.denials.len() >= MAJORITY)
    }

    pub fn handle_connected(&mut self) {
        self.offer.take().into_iter().for_each(|epoch| _ = self.rumours.add(None, epoch));
        self.retry.hasten();
        // A gap stays until this relay has named its epoch, since edits may leave before that.
        self.carried = None;
    }

    pub fn handle_answer(&mut self, host: &dyn Host) {
        self.retry.answered(host);
    }

    /// A seat in a checkpoint may be older than what the relay has offered.
    pub fn handle_seated(&mut self, epoch: u64) {
        *self = CatchUp { offer: self.offer.filter(|offered| *offered > epoch), ..CatchUp::default() };
    }

    pub fn handle_entered(&mut self, epoch: u64) {
        self.offer.take_if(|offered| *offered <= epoch);
        self.checkpoints.forget_through(epoch);
        self.removals.forget_through(epoch);
        self.rumours.handle_entered(epoch);
        (self.retry, self.question, self.denials) = Default::default();
    }
}

impl Group {
    pub fn note_rumour(&mut self, now: Time, source: Source, epoch: u64) {
        self.catch_up.rumours.forgive(now);
        if self.if_newer(epoch).is_some_and(|epoch| self.catch_up.rumours.add(source, epoch)) {
            // What relays denied before may have come true since.
            (self.catch_up.question, self.catch_up.denials) = Default::default();
        }
    }

    pub fn awaits_witnesses(&self) -> bool {
        self.catch_up.question.is_some() || self.old_epochs.as_ref().is_some_and(|old| old.is_open())
    }

    pub fn count_witnesses(&mut self, host: &mut dyn Host) {
        self.drop_old_epochs(host);
        if let Some(question) = self.catch_up.question {
            let (topic, epoch) = (Topic::of_group(self.id()), Some(self.info().epoch));
            self.catch_up.denials = host.witnesses(topic, question, &|holds| holds.epoch <= epoch);
        }
    }

    pub fn is_offered_epochs(&self) -> bool {
        self.catch_up.offer.is_some()
    }

    pub fn fetch_own_epoch(&self, host: &mut dyn Host) {
        ask(host, self.id(), EpochRequest::Fetch { from: self.info().epoch, leaf: None });
    }

    pub(super) fn note_offer(&mut self, epoch: u64) {
        self.catch_up.offer = self.catch_up.offer.max(self.if_newer(epoch));
    }

    /// Fetches what the relay has and the device lacks, or the other way round.
    pub fn handle_relay_epoch(&mut self, context: &mut Context, epoch: Option<u64>) {
        epoch.into_iter().for_each(|epoch| self.note_offer(epoch));
        let next = epoch.map_or(0, |epoch| epoch.saturating_add(1));
        if self.catch_up.carried >= Some(next) {
            return;
        }
        // All at once, so that they arrive before the edits that readers need them for.
        let mut bytes = 0;
        let has_room = |epoch: &Epoch| {
            bytes += size_of(epoch);
            epoch.number() == next || bytes <= CARRIED_BYTES
        };
        let kept = (next..=self.info().epoch).map_while(|number| kept_epoch(context.host, self.id(), number));
        let kept: Vec<Epoch> = kept.take(MAX_CARRIED_EPOCHS as usize).take_while(has_room).collect();
        let has_gap = match kept.last() {
            Some(last) => last.number() < self.info().epoch,
            // Four relays held them once, so a majority has lost them unless this relay soon catches up.
            None => {
                next.saturating_add(LATEST_EPOCHS) <= self.info().epoch
                    && context.host.reachable().len() >= MAJORITY
            }
        };
        let (can_fill, first) = (!kept.is_empty(), Retry::after(context.host, GAP_CLOSED_WITHIN));
        let retry = self.catch_up.gap.take().filter(|_| !can_fill).map_or(first, |gap| gap.retry);
        self.catch_up.gap = has_gap.then_some(Gap { can_fill, retry });
        if let Some(last) = kept.last() {
            self.catch_up.carried = Some(last.number());
            ask(context.host, self.id(), EpochRequest::Carry(kept));
        }
    }

    pub(super) fn advance_gap(&mut self, context: &mut Context) -> Option<Time> {
        let (group, gap) = (self.id(), self.catch_up.gap.as_mut()?);
        if gap.retry.fire(context.host, GAP_CLOSED_WITHIN, LONGEST_RETRY) {
            // The answer to a new subscription names the relay's epoch, and sets the board's edits going.
            self.is_watched = false;
            if gap.can_fill {
                self.catch_up.gap = None;
            } else if gap.retry.calls_for_another_relay(2) {
                tracing::warn!(
                    ?group,
                    "the relay lacks epochs that this device no longer has, so its edits wait"
                );
                context.host.report_stuck();
            }
        }
        self.catch_up.gap.as_ref().map(|gap| gap.retry.at())
    }

    pub(super) fn advance_catch_up(&mut self, context: &mut Context) -> Option<Time> {
        let (group, from) = (self.id(), self.info().epoch + 1);
        let catch_up = &mut self.catch_up;
        if catch_up.offer.is_none() && catch_up.rumours.is_empty() {
            return None;
        }
        if catch_up.retry.fire(context.host, FIRST_RETRY, LONGEST_RETRY) {
            if catch_up.offer.is_none() {
                catch_up.rumours.note_fetch(FETCHES_PER_RUMOUR, context.host.clock().now);
                if catch_up.rumours.is_empty() {
                    let rumours = std::mem::take(&mut catch_up.rumours);
                    *catch_up = CatchUp {
                        rumours,
                        carried: catch_up.carried,
                        gap: catch_up.gap.take(),
                        ..CatchUp::default()
                    };
                    return None;
                }
            }
            let fruitless = catch_up.retry.attempts() - 1;
            let patience = if catch_up.offer.is_some() { FETCHES_PER_OFFER } else { FETCHES_PER_RELAY };
            match catch_up.offer {
                _ if fruitless == 0 || !fruitless.is_multiple_of(patience) => {}
                Some(_) => context.host.report_withholding(),
                None => context.host.report_stuck(),
            }
            // By now a real epoch has reached every relay that is in touch with its source.
            if catch_up.offer.is_none() && fruitless >= FETCHES_PER_OFFER && !catch_up.may_seal() {
                let question = context.host.new_question();
                (catch_up.question, catch_up.denials) = (Some(question), RelaySet::default());
                context.host.ask(Topic::of_group(group), question, RelayId::ALL.into_iter().collect(), false);
            }
            catch_up.fetched_at = Some(context.host.clock().now);
            ask(context.host, group, EpochRequest::Fetch { from, leaf: None });
        }
        Some(catch_up.retry.at())
    }

    fn if_newer(&self, epoch: u64) -> Option<u64> {
        (self.info().status == Status::Member && epoch > self.info().epoch).then_some(epoch)
    }
}
