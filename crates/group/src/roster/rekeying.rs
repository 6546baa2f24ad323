//! Giving a seat new keys: by its own update, by a rejoin, or in a reset.
//!
//! Only an update draws keys that a stolen store lacks. So that nothing else undoes one, a device that has made one
//! is only ever seated again from the *standby* package that came with it, or from a newer one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessellate_wire::{DeviceId, UserId, encode};

use super::{Draft, Roster, SeatKind};
use crate::error::require;
use crate::mls::{InitKey, Leaves, NewLeaf};
use crate::{Action, Error, FreshRejoin, Intent, KeyPackage, KeyUpdate, PackageKind, Reason, Role, Standby};

/// Standbys are checked only when they are used, and every roster holds them until then.
const MAX_STANDBY_BYTES: usize = 4096;

/// What gives a seat a new leaf while it is away. The first two encode as an `Option` did before version 3.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Spare {
    /// The last-resort package that the device has published. It has not rotated its keys here.
    Published,
    /// The one package of a link or recovery key, or a standby from release 0.3.0.
    Package(Arc<KeyPackage>),
    Standby(Arc<Standby>),
    /// The device replaced its leaf under an earlier release and left no standby. That may have been a rotation.
    Lacking,
    /// A recovery key's package from version 6 on. Whole ones would be a quarter of a company's Welcome.
    Recovery(Arc<Standby>),
}

impl Spare {
    /// For the seat of a link, a code or a recovery key.
    pub(super) fn of_secret(package: &KeyPackage, rules: u16) -> Spare {
        let short =
            (rules >= 6 && package.kind == PackageKind::Recovery).then(|| Standby::standing_for(package));
        short
            .flatten()
            .map_or_else(|| Spare::Package(package.clone().into()), |short| Spare::Recovery(short.into()))
    }

    pub fn init_key(&self) -> Option<InitKey> {
        match self {
            Spare::Package(package) => InitKey::of(package),
            Spare::Standby(standby) | Spare::Recovery(standby) => Some(standby.init_key),
            Spare::Published | Spare::Lacking => None,
        }
    }

    fn leaf(&self, user: UserId, device: DeviceId, unix_s: u64) -> Result<NewLeaf, Reason> {
        match self {
            Spare::Package(package) => package.leaf_of(user, device, unix_s),
            Spare::Standby(standby) => standby.leaf(user, device).ok_or(Reason::BadKeyPackage),
            Spare::Recovery(short) => {
                short.leaf_as(PackageKind::Recovery, user, device).ok_or(Reason::BadKeyPackage)
            }
            Spare::Published | Spare::Lacking => Err(Reason::BadKeyPackage),
        }
    }
}

impl Roster {
    /// Whether it asks to replace a standby that a copy of its author has replaced since. It could only be refused,
    /// at the cost of an epoch and of its user's allowance, so all who hold it drop it.
    pub fn is_outdated_rejoin(&self, intent: &Intent) -> bool {
        matches!((intent.action(), self.seat(intent.author())), (Action::RejoinAfresh(rejoin), Some(seat))
            if intent.epoch() <= self.epoch() && seat.spare.init_key() != rejoin.replaces())
    }

    /// As the next epoch will find it, given this one's leaves.
    pub(crate) fn spare(&self, leaves: &Leaves, device: DeviceId) -> Spare {
        match self.seat(device).map(|seat| &seat.spare) {
            Some(Spare::Published) if self.oldest_rules() < 3 && leaves.is_updated(device) => Spare::Lacking,
            spare => spare.cloned().unwrap_or(Spare::Published),
        }
    }
}

impl Draft<'_> {
    /// In a group's first epoch under version 3. From then on the roster alone shows who has rotated.
    pub(super) fn mark_lacking(&mut self, previous: &Leaves) {
        let before = self.before;
        before.seats().for_each(|(device, _)| self.set_spare(device, before.spare(previous, device)));
    }

    pub(super) fn update_key(
        &mut self,
        author: DeviceId,
        update: &KeyUpdate,
        spare: Spare,
    ) -> Result<(), Reason> {
        if matches!(&spare, Spare::Package(standby) if encode(standby).len() > MAX_STANDBY_BYTES) {
            return Err(Reason::TooLarge);
        }
        let user = self.roster.authorise(author, Role::Viewer)?;
        if author == self.committer {
            // The commit's path replaces its leaf.
            self.is_committer_updating = true;
        } else {
            let has_new_leaf = self.is_reset || self.added.contains_key(&author);
            let leaf = self.leaves.update(update, user, author, self.rules).filter(|_| !has_new_leaf);
            let leaf = leaf.ok_or(Reason::BadKeyUpdate)?;
            self.claim_key(author, &leaf).map_err(|_| Reason::BadKeyUpdate)?;
            self.updated.insert(author, (leaf, update.clone()));
            self.mark_keyed(author, self.unix_s);
        }
        if self.rules >= 3 {
            self.date_keys(author, self.unix_s);
        }
        self.set_spare(author, spare);
        Ok(())
    }

    pub(super) fn rejoin(&mut self, author: DeviceId, last_resort: &KeyPackage) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Viewer)?;
        if author == self.committer {
            return Ok(());
        }
        if self.rules < 3 {
            self.rekey(author, last_resort)?;
            self.set_spare(author, Spare::Published);
        } else {
            self.rekey_from_spare(author, Some(last_resort))?;
        }
        self.mark_keyed(author, self.unix_s);
        Ok(())
    }

    pub(super) fn rejoin_afresh(&mut self, author: DeviceId, rejoin: &FreshRejoin) -> Result<(), Reason> {
        let user = self.roster.authorise(author, Role::Viewer)?;
        // Otherwise the new root would go to those whom a later rotation has shut out.
        if self.roster.seat(author).and_then(|seat| seat.spare.init_key()) != rejoin.replaces() {
            return Err(Reason::BadKeyUpdate);
        }
        if author == self.committer {
            self.is_committer_updating = true;
        } else {
            self.replace_leaf(author, rejoin.standby.leaf(user, author).ok_or(Reason::BadKeyPackage)?)?;
        }
        self.set_spare(author, Spare::Standby(rejoin.standby.clone().into()));
        self.handovers.extend(rejoin.handover.map(|(_, sealed)| (author, sealed)));
        Ok(())
    }

    /// A seat that cannot be given a leaf stays a member, and rejoins.
    pub(super) fn rekey_all(&mut self, brought: &[KeyPackage]) -> Result<(), Error> {
        let before = self.before;
        require(
            before.seat(self.committer).is_none_or(|seat| seat.kind == SeatKind::Device),
            "only a device resets a group",
        )?;
        require(brought.len() <= before.seats.len(), "more key packages than seats")?;
        for (device, seat) in before.seats() {
            if seat.kind == SeatKind::Device && self.rules < 3 {
                self.set_spare(device, Spare::Published);
            }
            let is_seated = device != self.committer && self.rekey_from_spare(device, None).is_ok();
            if is_seated && seat.kind != SeatKind::Device {
                self.date_keys(device, 0);
            }
        }
        for package in brought {
            let Some(device) = package.device().filter(|device| *device != self.committer) else { continue };
            let may_use =
                self.rules < 3 || self.roster.seat(device).is_some_and(|seat| seat.spare == Spare::Published);
            if may_use && !self.added.contains_key(&device) && self.rekey(device, package).is_ok() {
                self.date_keys(device, 0);
            }
        }
        let blamed = before.last_committer.filter(|blamed| *blamed != self.committer);
        if let Some(seat) = blamed.and_then(|blamed| self.roster.seats.get_mut(&blamed)) {
            seat.is_suspect = true;
        }
        Ok(())
    }

    pub(super) fn rekey_from_spare(
        &mut self,
        device: DeviceId,
        last_resort: Option<&KeyPackage>,
    ) -> Result<(), Reason> {
        let seat = self.roster.seat(device).ok_or(Reason::NotMember)?;
        match &seat.spare {
            Spare::Published => self.rekey(device, last_resort.ok_or(Reason::BadKeyPackage)?),
            spare => self.replace_leaf(device, spare.leaf(seat.user, device, self.unix_s)?),
        }
    }

    /// For seats that are about to go, of a user who may be added again.
    pub(super) fn keep_standbys(&mut self, devices: &[DeviceId]) {
        let Some(extension) = &mut self.roster.standing.extension else { return };
        for (device, seat) in
            devices.iter().filter_map(|device| Some((device, self.roster.seats.get(device)?)))
        {
            if seat.kind == SeatKind::Device && seat.spare.init_key().is_some() {
                extension.former_standbys.insert(*device, (self.before.epochs, seat.spare.clone()));
            }
        }
    }

    /// The standby of a device that had a seat before, with the leaf that it gives, which is claimed.
    /// Only a faulty member can spoil a standby, and it could as well hand over the keys.
    pub(super) fn claim_former_standby(
        &mut self,
        user: UserId,
        device: DeviceId,
    ) -> Option<(Spare, NewLeaf)> {
        let spare = self.roster.extension()?.former_standbys.get(&device)?.1.clone();
        let leaf = spare.leaf(user, device, self.unix_s).ok()?;
        self.claim_key(device, &leaf).ok()?;
        Some((spare, leaf))
    }

    /// Earlier rules took any new leaf for a rotation, and so put off the next, though a thief can follow most.
    pub(super) fn mark_keyed(&mut self, device: DeviceId, unix_s: u64) {
        if self.rules < 3 {
            self.date_keys(device, unix_s);
        }
    }

    fn date_keys(&mut self, device: DeviceId, unix_s: u64) {
        if let Some(seat) = self.roster.seats.get_mut(&device) {
            seat.keyed_unix_s = unix_s;
        }
    }

    fn rekey(&mut self, device: DeviceId, package: &KeyPackage) -> Result<(), Reason> {
        let user = self.roster.seat(device).ok_or(Reason::BadKeyPackage)?.user;
        self.replace_leaf(device, package.leaf_of(user, device, self.unix_s)?)
    }

    fn replace_leaf(&mut self, device: DeviceId, leaf: NewLeaf) -> Result<(), Reason> {
        self.claim_key(device, &leaf)?;
        self.updated.remove(&device);
        self.dropped.insert(device);
        self.added.insert(device, leaf);
        Ok(())
    }

    fn set_spare(&mut self, device: DeviceId, spare: Spare) {
        if let Some(seat) = self.roster.seats.get_mut(&device) {
            seat.spare = spare;
        }
    }
}
