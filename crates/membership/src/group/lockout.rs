//! Getting out of an epoch whose commit gave this device no usable key.
//!
//! The device first asks the other members for a new leaf. If none comes, perhaps because they are all
//! locked out too, it resets the group: the same members, keyed afresh from their standby packages, or
//! from the last-resort ones of those that have none.

use tessellate_group::{KeyPackage, Member, Status};
use tessellate_wire::Time;
use tessellate_wire::epoch::EpochRequest;

use super::wishes::Wish;
use super::{Context, Goal, Group, ask};
use crate::agenda::up_to;
use crate::changes::Part;
use crate::retry::Retry;
use crate::timers::{FIRST_POLL, REJOIN_WAIT, STAGGER_PER_SEAT};
use tessellate_device_base::timers::LONGEST_RETRY;

const MAX_STAGGERED_SEATS: usize = 8;

pub(super) struct Lockout {
    reset_at: Time,
    retry: Retry,
    /// The members' last-resort packages, once a reset is due and all have been looked up.
    pub packages: Option<Vec<KeyPackage>>,
}

impl Group {
    pub(super) fn advance_lockout(&mut self, context: &mut Context) -> Option<Time> {
        self.end_outdated_rejoins(context);
        // One that is on probation with a key lacks only links, which members share unasked.
        let is_keyed = |member: &Member| member.status() == Status::Active;
        if self.summary.key.is_some() || self.member(context.host, context.account).is_some_and(is_keyed) {
            self.lockout = None;
            return None;
        }
        if self.lockout.is_none() {
            self.lockout = Some(Box::new(self.begin_lockout(context)?));
        }
        let (now, reset_at) = (context.host.clock().now, self.lockout.as_ref()?.reset_at);
        self.ask_to_rejoin(context)?;
        if now < reset_at { Some(reset_at) } else { self.advance_reset(context) }
    }

    /// No epoch may ever decide those.
    pub(super) fn end_outdated_rejoins(&mut self, context: &mut Context) -> Option<()> {
        self.rejoin_wish()?;
        self.load(context.host, context.account)?;
        let member = &self.replica.as_ref()?.member;
        let is_outdated = |wish: &Wish| matches!(&wish.goal, Goal::Act(action) if action.is_rejoin() && member.is_outdated(action));
        self.wish_ids(is_outdated).into_iter().for_each(|id| self.end_wish(context, id, Part::Done));
        Some(())
    }

    fn ask_to_rejoin(&mut self, context: &mut Context) -> Option<()> {
        self.load(context.host, context.account)?;
        if self.rejoin_wish().is_none() {
            let replica = self.replica.as_mut()?;
            let action = replica.member.rejoin(&context.account.keyring, context.host.rng()).ok()?;
            replica.note_new_secrets();
            self.wish(context, Goal::Act(action), None);
        }
        Some(())
    }

    fn begin_lockout(&mut self, context: &mut Context) -> Option<Lockout> {
        let seats =
            self.member(context.host, context.account)?.roster().seats().take(MAX_STAGGERED_SEATS).count();
        let wait = REJOIN_WAIT + up_to(STAGGER_PER_SEAT * seats as u32, context.host.rng());
        Some(Lockout { reset_at: context.host.clock().now + wait, retry: Retry::default(), packages: None })
    }

    /// Gathers every user's last-resort packages, then asks for the turn until the device has a key again.
    fn advance_reset(&mut self, context: &mut Context) -> Option<Time> {
        self.load(context.host, context.account)?;
        let (group, replica, lockout) = (self.id(), self.replica.as_ref()?, self.lockout.as_mut()?);
        if lockout.packages.is_none() {
            let users = replica.member.roster().users().map(|(user, _)| user);
            let unknown: Vec<_> = users.filter(|user| !self.directories.contains_key(user)).collect();
            unknown.iter().for_each(|user| context.lookups.want(*user, group));
            if !unknown.is_empty() {
                return None;
            }
            lockout.packages =
                Some(self.directories.values().flat_map(|(found, _)| found.last_resort_packages()).collect());
        }
        if lockout.retry.fire(context.host, FIRST_POLL, LONGEST_RETRY) && !replica.committer.has_turn() {
            ask(context.host, group, EpochRequest::Volunteer { has_own_commit: true, leaf: None });
        }
        Some(lockout.retry.at())
    }
}
