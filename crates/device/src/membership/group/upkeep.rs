//! What a member does for a group without being asked: rotating keys, carrying its user's revocations,
//! and getting out of an epoch whose commit was unusable.

use std::time::Duration;

use tessellate_group::{Action, KeyPackage, Role, Roster, SeatKind};
use tessellate_wire::Time;
use tessellate_wire::epoch::EpochRequest;

use super::{Context, Goal, Group, ask};
use crate::membership::Status;
use crate::membership::account::Account;
use crate::membership::retry::Retry;

/// How long a member that is locked out waits for another to let it back in, before it resets the group.
const REJOIN_WAIT: Duration = Duration::from_millis(1500);
/// Spreads the members' resets, each of which looks up every user. The first one ends the wait for all.
const RESET_STAGGER_PER_SEAT: Duration = Duration::from_millis(250);
const FIRST_RESET_RETRY: Duration = Duration::from_millis(500);
const LONGEST_RESET_RETRY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Upkeep {
    needs_review: bool,
    /// Each is asked for once while the store is open, so that a refusal starts no loop.
    asked: Vec<Action>,
    lockout: Option<Box<Lockout>>,
}

struct Lockout {
    reset_at: Time,
    retry: Retry,
    packages: Option<Vec<KeyPackage>>,
}

impl Upkeep {
    pub fn is_resetting(&self) -> bool {
        self.lockout.is_some()
    }

    pub fn reset_packages(&self) -> Option<&[KeyPackage]> {
        self.lockout.as_ref()?.packages.as_deref()
    }
}

impl Group {
    /// The roster or the user's devices have changed.
    pub fn review(&mut self) {
        self.upkeep.needs_review = true;
    }

    pub fn was_keyed_before(&self, unix_s: u64) -> bool {
        self.info().status == Status::Member && self.summary.keyed_unix_s < unix_s && self.wishes.is_empty()
    }

    pub fn rotate_on_schedule(&mut self, context: &mut Context) {
        self.wish(context, Goal::Rotate, None);
    }

    pub(super) fn advance_upkeep(&mut self, context: &mut Context) {
        let is_rejoining =
            || self.wishes.values().any(|wish| matches!(wish.goal, Goal::Act(Action::Rejoin(_))));
        if self.summary.key.is_none() && !is_rejoining() {
            self.wish(
                context,
                Goal::Act(Action::Rejoin(context.account.keyring.last_resort().clone())),
                None,
            );
        }
        if !self.is_current() || !std::mem::take(&mut self.upkeep.needs_review) {
            return;
        }
        let Some(member) = self.member(context.host, context.account) else { return };
        let mut chores = user_chores(context.account, member.roster());
        chores.extend(member.missing_links());
        for action in chores {
            let is_wished =
                self.wishes.values().any(|wish| matches!(&wish.goal, Goal::Act(wished) if *wished == action));
            if !is_wished && !self.upkeep.asked.contains(&action) {
                self.upkeep.asked.push(action.clone());
                self.wish(context, Goal::Act(action), None);
            }
        }
    }

    /// Gathers every user's last-resort packages, then asks for the turn until the device has a key again.
    pub(super) fn advance_reset(&mut self, context: &mut Context) -> Option<Time> {
        if self.summary.key.is_some() {
            self.upkeep.lockout = None;
            return None;
        }
        self.load(context.host, context.account)?;
        let (group, now, replica) = (self.id(), context.host.clock().now, self.replica.as_ref()?);
        let roster = replica.member.roster();
        let lockout = self.upkeep.lockout.get_or_insert_with(|| {
            let reset_at = now + REJOIN_WAIT + stagger(context, roster);
            Box::new(Lockout { reset_at, retry: Retry::default(), packages: None })
        });
        if now < lockout.reset_at {
            return Some(lockout.reset_at);
        }
        if lockout.packages.is_none() {
            let unknown: Vec<_> =
                roster.users().filter(|(user, _)| !self.directories.contains_key(user)).collect();
            unknown.iter().for_each(|(user, _)| context.lookups.want(*user, group));
            if !unknown.is_empty() {
                return None;
            }
            lockout.packages =
                Some(self.directories.values().flat_map(|found| found.last_resort_packages()).collect());
        }
        if lockout.retry.fire(context.host, FIRST_RESET_RETRY, LONGEST_RESET_RETRY)
            && !replica.committer.has_turn()
        {
            ask(context.host, group, EpochRequest::Volunteer { has_own_commit: true, leaf: None });
        }
        Some(lockout.retry.at())
    }
}

/// Up to two seconds at random, and less in a small group.
fn stagger(context: &mut Context, roster: &Roster) -> Duration {
    let longest = RESET_STAGGER_PER_SEAT * roster.seats().take(8).count() as u32;
    longest.mul_f64(rand::RngExt::random(context.host.rng()))
}

/// Removes the user's revoked devices, and seats an admin's recovery key.
fn user_chores(account: &Account, roster: &Roster) -> Vec<Action> {
    let (user, directory) = (account.identity().user(), &account.directory);
    let (mut chores, revocations) = (Vec::new(), directory.revocations());
    if !revocations.is_empty() {
        let trusted = directory.devices();
        let mut own_seats =
            roster.seats().filter(|(_, seat)| seat.user == user && seat.kind == SeatKind::Device);
        if own_seats.any(|(device, _)| !trusted.contains(&device)) {
            chores.extend(revocations.into_iter().map(Action::Revoke));
        }
    }
    if roster.role(user) == Some(Role::Admin) {
        let is_unseated =
            |package: &KeyPackage| package.device().is_some_and(|seat| roster.seat(seat).is_none());
        chores.extend(directory.recovery_package().filter(is_unseated).map(Action::AddDevice));
    }
    chores
}
