//! What a member does for a group without being asked: rotating keys, carrying its user's revocations,
//! and getting out of an epoch whose commit was unusable.

use std::time::Duration;

use tessellate_group::{Action, KeyPackage, Member, Role, Roster, SeatKind};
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
/// Two running copies of a device share a leaf, and would lock each other out by resets without end.
const COPY_WAIT: Duration = Duration::from_secs(600);
const FIRST_RESET_RETRY: Duration = Duration::from_millis(500);
const LONGEST_RESET_RETRY: Duration = Duration::from_secs(30);

/// A tree with many blank nodes makes commits large, and only a device that commits its own key update
/// fills the nodes above it. So devices whose commits would be this wide take turns to rotate early.
const WIDE_PATH_RECIPIENTS: usize = 128;
/// Each waits at random up to this long for every seat, which makes about one rotation in this time.
const FILL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Upkeep {
 fill_at: Option<Time>,
/// A commit by this device's id, which it did not make, has locked it out.
has_met_copy: bool,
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

    pub(super) fn advance_upkeep(&mut self, context: &mut Context) -> Option<Time> {
        let is_fill_due = self.upkeep.fill_at.take_if(|at| context.host.clock().now >= *at).is_some();
        if is_fill_due && self.wishes.is_empty() && self.member(context.host, context.account).is_some_and(has_wide_path) {
            self.rotate_on_schedule(context);
        }
                if self.summary.key.is_none() && self.rejoin_wish().is_none() {
            self.wish(
                context,
                Goal::Act(Action::Rejoin(context.account.keyring.last_resort().clone())),
                None,
            );
        }
        if self.is_current() && std::mem::take(&mut self.upkeep.needs_review) {
            self.find_chores(context);
        }
        self.upkeep.fill_at
    }

    fn find_chores(&mut self, context: &mut Context) {
        let may_fill = context.settings.rotate_after.is_some() && self.upkeep.fill_at.is_none();
        let Some(member) = self.member(context.host, context.account) else { return };
        let mut chores = user_chores(context.account, member.roster());
        chores.extend(member.missing_links());
        if may_fill && has_wide_path(member) {
            let wait = up_to(context, FILL_INTERVAL * member.roster().seats().count() as u32);
            self.upkeep.fill_at = Some(context.host.clock().now + wait);
        }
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
            let stagger = RESET_STAGGER_PER_SEAT * roster.seats().take(8).count() as u32;
let is_by_copy = self.summary.info.committer == Some(context.account.identity().device());
let mut reset_at = now + REJOIN_WAIT + up_to(context, stagger);
if is_by_copy && std::mem::replace(&mut self.upkeep.has_met_copy, true) {
    tracing::warn!(?group, "a copy of this device is running; link it as a device of its own instead");
    reset_at = now + COPY_WAIT;
}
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

fn has_wide_path(member: &Member) -> bool {
    member.path_recipients() > WIDE_PATH_RECIPIENTS
}

fn up_to(context: &mut Context, longest: Duration) -> Duration {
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
