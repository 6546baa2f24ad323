//! Making a checkpoint: an epoch that seats everyone again, so that relays can drop those before it.
//!
//! One is due every so many epochs. It takes a key rotation of its committer's, and a key package for every
//! other seat. A committer that lacks either gets them and tries once more. Failing that, the group waits.

use std::collections::BTreeSet;

use tessellate_group::{Directory, KeyPackage, Outcome, Reason, Roster, Transition};
use tessellate_wire::{DeviceId, Set, Time, UserId};

use super::{Context, Goal, Group};
use crate::Settings;
use crate::timers::PAUSE_AFTER_MENDING;

/// A checkpoint's cost grows with the seats and with the epochs behind it. Beyond these, so does the interval.
const SMALL_GROUP_SEATS: u64 = 64;
const YOUNG_GROUP_EPOCHS: u64 = 16_384;

pub(super) struct Checkpoint {
    /// Seats that have no standby package, and their users that have yet to be looked up.
    devices: Set<DeviceId>,
    unanswered: BTreeSet<UserId>,
    packages: Vec<KeyPackage>,
    has_rotated: bool,
}

impl Checkpoint {
    pub fn handle_directory(&mut self, user: UserId, directory: &Directory) {
        if self.unanswered.remove(&user) {
            let is_needed =
                |package: &KeyPackage| package.device().is_some_and(|device| self.devices.contains(&device));
            self.packages.extend(directory.last_resort_packages().into_iter().filter(is_needed));
        }
    }

    /// `None` until all have been looked up.
    pub fn packages(&self) -> Option<&[KeyPackage]> {
        self.unanswered.is_empty().then_some(&self.packages)
    }
}

impl Group {
    pub fn is_making_checkpoint(&self) -> bool {
        self.checkpoint.is_some()
    }

    /// The device has just entered an epoch. What one attempt brings about must not call for the next.
    pub(super) fn consider_checkpoint(&mut self, context: &mut Context, epoch: &Transition, is_own: bool) {
        let (group, now) = (self.id(), context.host.clock().now);
        if epoch.mends_keys && !epoch.is_checkpoint {
            self.upkeep.checkpoints_resume_at = now + PAUSE_AFTER_MENDING;
        }
        let is_attempting = self.checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.has_rotated);
        // The rejoin of a copy that the last checkpoint left behind may be refused, and mend nothing.
        let is_futile = !epoch.outcomes.is_empty()
            && epoch.outcomes.iter().all(|(_, outcome)| *outcome == Outcome::Refused(Reason::BadKeyUpdate));
        if !is_own
            || is_attempting
            || is_futile
            || epoch.is_checkpoint
            || now < self.upkeep.checkpoints_resume_at
        {
            return;
        }
        let Some(member) = self.replica.as_ref().map(|replica| &replica.member) else { return };
        let is_due = is_checkpoint_due(member.roster(), member.epoch(), context.settings);
        let Some(devices) = is_due.then(|| member.checkpoint_needs()).flatten() else { return };
        let unanswered: BTreeSet<_> =
            devices.iter().filter_map(|device| member.roster().user_of(*device)).collect();
        unanswered.iter().for_each(|user| context.lookups.want(*user, group));
        let devices = devices.into_iter().collect();
        self.checkpoint =
            Some(Box::new(Checkpoint { devices, unanswered, packages: Vec::new(), has_rotated: false }));
    }

    pub(super) fn advance_checkpoint(&mut self, context: &mut Context) -> Option<Time> {
        let checkpoint = self.checkpoint.as_mut().filter(|checkpoint| checkpoint.unanswered.is_empty())?;
        let is_possible = checkpoint.packages.len() >= checkpoint.devices.len();
        let has_rotated = std::mem::replace(&mut checkpoint.has_rotated, true);
        match self.wishes.values().any(|wish| matches!(wish.goal, Goal::Rotate)) {
            true if is_possible => {}
            false if is_possible && !has_rotated => self.wish(context, Goal::Rotate, None),
            _ => self.checkpoint = None,
        }
        None
    }
}

pub(super) fn is_checkpoint_due(roster: &Roster, epoch: u64, settings: &Settings) -> bool {
    let every = settings.checkpoint_every.max(2);
    let scale = || (roster.seats().count() as u64 / SMALL_GROUP_SEATS).max(epoch / YOUNG_GROUP_EPOCHS);
    settings.rotate_after.is_some()
        && epoch.is_multiple_of(every)
        && (epoch / every).is_multiple_of(scale().next_power_of_two())
}
