//! A group's MLS state in memory, and the rows that it is rebuilt from.

use tessellate_consensus::is_certified;
use tessellate_group::{EpochValue, Identity, Keyring, Member, Transition};
use tessellate_wire::epoch::Epoch;
use tessellate_wire::{DeviceId, Federation, GroupId};

use super::committer::Committer;
use crate::membership::account::Account;
use crate::membership::{Error, Host};
use crate::rows::Table;

/// A large group's state is megabytes and most epochs are kilobytes, so the state is written only this often.
const CHECKPOINT_EPOCHS: u64 = 8;
/// Certified epochs kept to replay after a checkpoint, to carry to a relay, and to compare with later ones.
const KEPT_EPOCHS: u64 = 2 * CHECKPOINT_EPOCHS;

pub(super) struct Replica {
    pub member: Member,
    pub committer: Committer,
    /// The epoch of the stored state. `None` if the state must be written in this turn.
    checkpoint: Option<u64>,
    seats: usize,
}

/// Why an epoch was not entered.
#[derive(Debug, thiserror::Error)]
pub(super) enum Rejected {
    #[error("its certificate is invalid")]
    Uncertified,
    #[error("it follows another history")]
    Forked,
    #[error(transparent)]
    Unusable(#[from] tessellate_group::Error),
}

impl Replica {
    pub fn new(member: Member, seat: &Identity) -> Replica {
        let committer = Committer::new(member.roster().group(), seat.key.clone());
        Replica { seats: member.roster().seats().count(), member, committer, checkpoint: None }
    }

    pub fn load(host: &dyn Host, account: &Account, group: GroupId, epoch: u64) -> Result<Replica, Error> {
        let missing = || Error::damaged("a group's state is missing");
        let bytes = host.rows().get_bytes(&Table::Members.of(&group)).ok_or_else(missing)?;
        let mut member = Member::from_bytes(account.identity(), &bytes).map_err(Error::damaged)?;
        let checkpoint = member.epoch();
        for number in checkpoint + 1..=epoch {
            let stored = kept_epoch(host, group, number).ok_or_else(missing)?;
            let value = EpochValue::from_wire(&stored.value).map_err(Error::damaged)?;
            member.process(&account.keyring, &value).map_err(Error::damaged)?;
        }
        Ok(Replica { checkpoint: Some(checkpoint), ..Replica::new(member, account.identity()) })
    }

    /// Skips to a certified checkpoint. After an error nothing has changed.
    pub fn resume(
        &mut self,
        host: &mut dyn Host,
        keyring: &Keyring,
        checkpoint: &EpochValue,
    ) -> Result<(), tessellate_group::Error> {
        let (group, left) = (self.member.roster().group(), self.member.epoch());
        self.member.resume(keyring, checkpoint)?;
        for number in left.saturating_sub(KEPT_EPOCHS)..=left {
            host.rows_mut().delete(Table::Epochs.of(&(group, number)));
        }
        self.seats = self.member.roster().seats().count();
        self.committer.stop();
        self.note_new_secrets();
        Ok(())
    }

    pub fn weight(&self) -> usize {
        const FIXED_COST: usize = 8;
        self.seats + FIXED_COST
    }

    /// Enters the next epoch, and says who committed it. After an error nothing has changed.
    pub fn enter(
        &mut self,
        federation: &Federation,
        keyring: &Keyring,
        epoch: &Epoch,
    ) -> Result<(DeviceId, Transition), Rejected> {
        if !is_certified(federation, self.member.roster().group(), epoch) {
            return Err(Rejected::Uncertified);
        }
        let value = EpochValue::from_wire(&epoch.value)?;
        if value.header.previous != self.member.roster().fingerprint() {
            return Err(Rejected::Forked);
        }
        let transition = self.member.process(keyring, &value)?;
        if !transition.access.is_empty() {
            self.seats = self.member.roster().seats().count();
        }
        // The state before holds keys that this epoch may have been made to retire.
        let own_seat = self.member.roster().seat(self.committer.seat());
        if own_seat.is_none_or(|seat| seat.keyed_unix_s == value.header.unix_s) {
            self.note_new_secrets();
        }
        Ok((value.header.committer, transition))
    }

    /// The state must be written in this turn.
    pub fn note_new_secrets(&mut self) {
        self.checkpoint = None;
    }

    pub fn store(&mut self, host: &mut dyn Host) {
        let epoch = self.member.epoch();
        if self.checkpoint.is_none_or(|stored| epoch >= stored + CHECKPOINT_EPOCHS) {
            host.rows_mut().put_bytes(Table::Members.of(&self.member.roster().group()), self.member.encode());
            self.checkpoint = Some(epoch);
        }
    }
}

pub(super) fn keep_epoch(host: &mut dyn Host, group: GroupId, epoch: &Epoch) {
    let kept = Epoch { certificate: epoch.certificate.clone(), value: epoch.value.without_welcome() };
    host.rows_mut().put(Table::Epochs.of(&(group, epoch.number())), &kept);
    if let Some(oldest) = epoch.number().checked_sub(KEPT_EPOCHS) {
        host.rows_mut().delete(Table::Epochs.of(&(group, oldest)));
    }
}

pub(super) fn kept_epoch(host: &dyn Host, group: GroupId, number: u64) -> Option<Epoch> {
    host.rows().get(&Table::Epochs.of(&(group, number)))
}
