//! The certified epochs that a device stores: to replay after its stored state, to compare with later ones, and to
//! carry to a relay.
//!
//! Two relays can save edits together, but only devices can bring them the epochs that both have missed. So an epoch
//! is kept until four relays have signed that they hold it, which leaves no such pair.

use tessellate_wire::epoch::Epoch;
use tessellate_wire::limits::WITH_ONE_SIGNER;
use tessellate_wire::{GroupId, RelayId, Topic};

use super::Group;
use crate::membership::Host;
use crate::reading::holdings::Question;
use crate::rows::Table;

/// These are kept whoever holds them.
pub(super) const LATEST_EPOCHS: u64 = 16;
/// Relays are asked once for this many older ones, since all members ask at the same time.
const EPOCHS_PER_QUESTION: u64 = 32;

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
        let last = self.info().epoch.saturating_sub(LATEST_EPOCHS);
        let asked = self.old_epochs.as_ref().map_or(0, |old| old.last);
        if last >= asked + EPOCHS_PER_QUESTION
            && host.relay().is_some()
            && host
                .rows()
                .get_bytes(&Table::Epochs.of(&(self.id(), last + 1 - EPOCHS_PER_QUESTION)))
                .is_some()
        {
            let question = host.new_question();
            host.ask(Topic::of_group(self.id()), question, RelayId::ALL.into_iter().collect(), true);
            self.old_epochs = Some(Box::new(OldEpochs { last, question: Some(question) }));
        }
    }

    pub(super) fn drop_old_epochs(&mut self, host: &mut dyn Host) {
        let (group, Some(OldEpochs { last, question })) = (self.id(), self.old_epochs.as_deref_mut()) else {
            return;
        };
        let holders = |it| {
            host.holdings()
                .relays(Topic::of_group(group), it, |holds| holds.is_durable && holds.epoch >= Some(*last))
        };
        if question.take_if(|question| holders(*question).len() >= WITH_ONE_SIGNER).is_some() {
            forget_epochs_through(host, group, *last);
        }
    }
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
