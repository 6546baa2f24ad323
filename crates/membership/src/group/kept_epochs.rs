//! The certified epochs that a device stores: to replay after its stored state, to compare with later ones, and to
//! carry to a relay.
//!
//! Two relays can save edits together, but only devices can bring them the epochs that both have missed. So an epoch
//! is kept until four relays have signed that they hold it, which leaves no such pair.
//! Recent ones stay beyond that, since all five relays may yet be restored from backups.

use tessellate_group::EpochValue;
use tessellate_wire::codec::size_of;
use tessellate_wire::epoch::Epoch;
use tessellate_wire::limits::WITH_ONE_SIGNER;
use tessellate_wire::{GroupId, RelayId, Topic};

use super::Group;
use crate::Host;
use crate::question::Question;
use crate::rows::Table;

/// These are kept whoever holds them.
pub(super) const LATEST_EPOCHS: u64 = 16;
/// Relays are asked once for this many older ones, since all members ask at the same time.
const EPOCHS_PER_QUESTION: u64 = 32;
/// Restored relays need every epoch since their backups. The npm package has these in memory, hence the second limit.
const RECENT_S: u64 = 90 * 24 * 3600;
const RECENT_BYTES: usize = 1 << 20;

/// Whether the epochs through `last` may be dropped.
pub(super) struct OldEpochs {
    last: u64,
    /// `None` once they have been.
    question: Option<Question>,
}

impl OldEpochs {
    pub fn is_open(&self) -> bool {
        self.question.is_some()
    }
}

impl Group {
    pub(super) fn ask_about_old_epochs(&mut self, host: &mut dyn Host) {
        let newest = self.info().epoch;
        let last = newest.saturating_sub(LATEST_EPOCHS);
        let asked = self.old_epochs.as_ref().map_or(0, |old| old.last);
        if last >= asked + EPOCHS_PER_QUESTION
            && host.relay().is_some()
            && host
                .rows()
                .get_bytes(&Table::Epochs.of(&(self.id(), last + 1 - EPOCHS_PER_QUESTION)))
                .is_some()
        {
            let question = last_beyond_recent(host, self.id(), newest).map(|_| host.new_question());
            if let Some(question) = question {
                host.ask(Topic::of_group(self.id()), question, RelayId::ALL.into_iter().collect(), true);
            }
            self.old_epochs = Some(Box::new(OldEpochs { last, question }));
        }
    }

    /// Nothing else would show that restored relays have forgotten a deletion, since nobody follows such a group.
    pub(super) fn compare_deletion(&mut self, host: &mut dyn Host) {
        let deleted_s = self.summary.removed_unix_s.unwrap_or(0);
        if std::mem::take(&mut self.catch_up.has_reconnected)
            && self.holds_an_epoch()
            && host.own_date().saturating_sub(deleted_s) <= RECENT_S
        {
            self.fetch_own_epoch(host);
        }
    }

    pub(super) fn drop_old_epochs(&mut self, host: &mut dyn Host) {
        let (group, newest) = (self.id(), self.info().epoch);
        let Some(OldEpochs { last, question }) = self.old_epochs.as_deref_mut() else { return };
        let holders = |it| {
            host.witnesses(Topic::of_group(group), it, &|holds| {
                holds.is_durable && holds.epoch >= Some(*last)
            })
        };
        if question.take_if(|question| holders(*question).len() >= WITH_ONE_SIGNER).is_some()
            && let Some(old) = last_beyond_recent(host, group, newest)
        {
            forget_epochs_through(host, group, old.min(*last));
        }
    }
}

/// The newest epoch that is not recent. `None` if all are that the device has kept without a gap.
fn last_beyond_recent(host: &dyn Host, group: GroupId, newest: u64) -> Option<u64> {
    let (mut bytes, mut newest_s) = (0, None);
    for number in (0..=newest).rev() {
        let Some(epoch) = kept_epoch(host, group, number) else {
            // Nothing before a gap can be handed back.
            let prefix = Table::Epochs.of(&group);
            return (host.rows().keys(&prefix).len() as u64 > newest - number).then_some(number);
        };
        let unix_s = EpochValue::header_of(&epoch.value).map_or(0, |header| header.unix_s);
        bytes += size_of(&epoch);
        if bytes > RECENT_BYTES || newest_s.get_or_insert(unix_s).saturating_sub(unix_s) > RECENT_S {
            return Some(number);
        }
    }
    None
}

pub(super) fn keep_epoch(host: &mut dyn Host, group: GroupId, epoch: &Epoch) {
    let kept = Epoch { certificate: epoch.certificate.clone(), value: epoch.value.without_welcome() };
    host.rows_mut().put(Table::Epochs.of(&(group, epoch.number())), &kept);
}

pub(super) fn kept_epoch(host: &dyn Host, group: GroupId, number: u64) -> Option<Epoch> {
    host.rows().get(&Table::Epochs.of(&(group, number)))
}

/// There may be gaps, from when the device had no seat.
pub(super) fn forget_epochs_through(host: &mut dyn Host, group: GroupId, last: u64) {
    let prefix = Table::Epochs.of(&group);
    for key in host.rows().keys(&prefix) {
        if tessellate_wire::decode(&key[prefix.len()..]).is_ok_and(|number: u64| number <= last) {
            host.rows_mut().delete(key);
        }
    }
}
