//! A group's MLS state in memory, and the rows that it is rebuilt from.

use tessellate_consensus::is_certified;
use tessellate_group::{EpochValue, Identity, Keyring, Member, Transition};
use tessellate_wire::epoch::Epoch;
use tessellate_wire::{DeviceId, Federation, GroupId, Time};

use super::committer::Committer;
use super::kept_epochs::{LATEST_EPOCHS, forget_epochs_through, kept_epoch};
use crate::account::Account;
use crate::agenda::up_to;
use crate::rows::Table;
use crate::timers::LULL;
use crate::{Error, Host};

/// From this many seats on, writing the state takes longer than following an epoch. So it waits until no epoch has
/// come for one to two lulls, or until an epoch that it needs might be dropped.
const SLOW_TO_WRITE_SEATS: usize = 256;

pub(super) struct Replica {
    pub member: Member,
    pub committer: Committer,
    /// The epoch of the stored state. `None` if the state must be written in this turn.
    stored_epoch: Option<u64>,
    /// An epoch, and when to write the state if it is still the newest.
    planned_write: Option<(u64, Time)>,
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
        Replica {
            seats: member.roster().seats().count(),
            member,
            committer,
            stored_epoch: None,
            planned_write: None,
        }
    }

    pub fn load(host: &dyn Host, account: &Account, group: GroupId, epoch: u64) -> Result<Replica, Error> {
        let missing = || Error::damaged("a group's state is missing");
        let bytes = host.rows().get_bytes(&Table::Members.of(&group)).ok_or_else(missing)?;
        let mut member = Member::from_bytes(account.identity(), &bytes).map_err(Error::damaged)?;
        let stored_epoch = member.epoch();
        for number in stored_epoch + 1..=epoch {
            let stored = kept_epoch(host, group, number).ok_or_else(missing)?;
            let value = EpochValue::from_wire(&stored.value).map_err(Error::damaged)?;
            member.process(&account.keyring, &value).map_err(Error::damaged)?;
        }
        Ok(Replica { stored_epoch: Some(stored_epoch), ..Replica::new(member, account.identity()) })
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
        forget_epochs_through(host, group, left);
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
        self.stored_epoch = None;
    }

    /// The device is about to stop, so no lull is waited for.
    pub fn write_now(&mut self) {
        self.stored_epoch.take_if(|stored| *stored < self.member.epoch());
    }

    /// Writes the state if that is due, and returns when it will be. A load would have to follow unwritten epochs again,
    /// which for a large commit takes seconds.
    pub fn store(&mut self, host: &mut dyn Host) -> Option<Time> {
        let (epoch, now) = (self.member.epoch(), host.clock().now);
        let unwritten = self.stored_epoch.map_or(LATEST_EPOCHS, |stored| epoch - stored);
        if unwritten == 0 {
            return None;
        }
        if unwritten < LATEST_EPOCHS && self.seats >= SLOW_TO_WRITE_SEATS {
            self.planned_write.take_if(|(newest, _)| *newest != epoch);
            let (_, at) =
                *self.planned_write.get_or_insert_with(|| (epoch, now + LULL + up_to(LULL, host.rng())));
            if now < at {
                return Some(at);
            }
        }
        host.rows_mut().put_bytes(Table::Members.of(&self.member.roster().group()), self.member.encode());
        self.stored_epoch = Some(epoch);
        None
    }
}
