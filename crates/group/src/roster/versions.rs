//! When a group takes up newer rules: once all its devices can follow them, or an admin accepts leaving some behind.

use tessellate_wire::{DeviceId, Features};

use super::{Draft, Fifth, Roster, SeatKind, Seventh, Sixth};
use crate::{Action, BASE_RULES, MAX_SEATS_PER_USER, RULES_VERSION, Reason, Role};

/// The newest rules, up to a release's `own`, that new epochs may name in a federation with these features.
pub fn rules_in_use(own: u16, features: Features) -> u16 {
    if !features.contains(Features::SAFEGUARDS) {
        own.min(BASE_RULES)
    } else if !features.contains(Features::TEAMS) {
        own.min(5)
    } else if !features.contains(Features::AMENDMENTS) {
        own.min(6)
    } else {
        own
    }
}

impl Action {
    /// The first rules that know it. A device that follows only older ones could not read an epoch that held it.
    pub fn first_rules(&self) -> u16 {
        match self {
            Action::SetOwner(_)
            | Action::Undelete
            | Action::Purge(_)
            | Action::Detach { .. }
            | Action::EndFollowing(_)
            | Action::Adopt(_) => 6,
            Action::Notice(_) | Action::Retire(_) | Action::Inherit { .. } | Action::BringBack => 7,
            _ => 1,
        }
    }
}

impl Roster {
    /// Whether the group has taken up version 6, which is for good.
    pub fn is_on_sixth(&self) -> bool {
        self.sixth().is_some()
    }

    pub(crate) fn sixth(&self) -> Option<&Sixth> {
        self.standing.sixth.as_deref()
    }

    /// Whether the group has taken up version 7, which is for good.
    pub fn is_on_seventh(&self) -> bool {
        self.seventh().is_some()
    }

    pub(crate) fn seventh(&self) -> Option<&Seventh> {
        self.standing.seventh.as_deref()
    }

    /// The newest version that the next epoch may name.
    pub fn newest_rules(&self) -> u16 {
        let Some(fourth) = self.fourth() else {
            return if self.epochs == 0 { RULES_VERSION } else { BASE_RULES };
        };
        // Nobody has named any in most groups, which spares a pass over the seats.
        let least = || self.devices().map(|device| self.rules_of(device)).min();
        let common = (!fourth.follows.is_empty()).then(least);
        common.flatten().unwrap_or(BASE_RULES).max(fourth.accepted_rules).max(self.oldest_rules())
    }

    /// The same for this committer. Older rules keep a recovery key out once its user's seats are full, and the thief
    /// who has filled them will consent to no others. So the key may then leave its own user's devices behind.
    pub(crate) fn newest_rules_by(&self, committer: DeviceId) -> u16 {
        let is_locked_out = self.seat(committer).is_some_and(|key| {
            key.kind == SeatKind::Recovery
                && self.seats_of(key.user).count() >= MAX_SEATS_PER_USER
                && self.devices_behind(5).all(|device| self.user_of(device) == Some(key.user))
        });
        self.newest_rules().max(if is_locked_out { 5 } else { BASE_RULES })
    }

    /// The newest rules that the device has said it can follow.
    pub fn rules_of(&self, device: DeviceId) -> u16 {
        self.fourth().and_then(|fourth| fourth.follows.get(&device)).map_or(BASE_RULES, |rules| *rules)
    }

    pub fn can_any_follow(&self, rules: u16) -> bool {
        self.fourth().is_some_and(|fourth| fourth.follows.values().any(|followed| *followed >= rules))
    }

    /// The devices that have not said that they can follow these rules.
    pub fn devices_behind(&self, rules: u16) -> impl Iterator<Item = DeviceId> {
        self.devices().filter(move |device| self.rules_of(*device) < rules)
    }

    /// Whether the group has had an epoch under rules before version 4, whose blobs have short ids.
    pub fn predates_long_blob_ids(&self) -> bool {
        self.fourth().is_none_or(|fourth| fourth.since > 0)
    }

    /// Whether a release before 0.7 could ever write to the group, and so give an attachment an id with no check.
    pub fn predates_checked_blob_ids(&self) -> bool {
        self.fifth().is_none_or(|fifth| !fifth.is_from_founding)
    }

    fn devices(&self) -> impl Iterator<Item = DeviceId> {
        self.seats().filter(|(_, seat)| seat.kind == SeatKind::Device).map(|(device, _)| device)
    }
}

impl Draft<'_> {
    pub(super) fn fifth(&mut self) -> Option<&mut Fifth> {
        self.roster.standing.fifth.as_deref_mut()
    }

    pub(super) fn take_up_fifth(&mut self, is_from_founding: bool) {
        self.roster.standing.fifth = Some(Box::new(Fifth { is_from_founding, ..Fifth::default() }));
        self.take_over_joinings();
        self.take_over_link_users();
    }

    pub(super) fn take_up_sixth(&mut self) {
        self.roster.standing.sixth = Some(Box::new(Sixth { since: self.before.epochs, ..Sixth::default() }));
    }

    pub(super) fn take_up_seventh(&mut self) {
        self.roster.standing.seventh =
            Some(Box::new(Seventh { since: self.before.epochs, ..Seventh::default() }));
        self.date_admission();
    }

    pub(super) fn follow_rules(&mut self, author: DeviceId, rules: u16) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Viewer)?;
        let rules = rules.max(self.roster.rules_of(author));
        self.fourth()?.follows.insert(author, rules);
        Ok(())
    }

    pub(super) fn accept_rules(&mut self, author: DeviceId, rules: u16) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Admin)?;
        self.fourth()?.accepted_rules = rules;
        Ok(())
    }
}
