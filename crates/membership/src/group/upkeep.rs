//! What a member does for a group without being asked: rotating its keys, carrying its user's
//! revocations, and sharing old keys after a reset.

use std::collections::BTreeSet;
use std::time::Duration;

use tessellate_group::{Action, Member, PackageKind};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::time::EPOCH_DATE_TOLERANCE_S;
use tessellate_wire::{Time, UserId};

use super::own_devices::user_chores;
use super::wishes::Wish;
use super::{Context, Goal, Group};
use crate::Status;
use crate::agenda::up_to;
use crate::timers::{FILL_DELAY, FILL_INTERVAL};

/// A tree with many blank nodes makes commits large, and only a device that commits its own key update
/// fills the nodes above it. So once seats have come or gone, devices take turns to rotate early if that would
/// replace this many keys by one.
pub const WIDE_GAP_KEYS: usize = 32;
/// Each such rotation costs every member an epoch, so a gap must also be this large a part of the group.
const WIDE_GAPS_PER_GROUP: usize = 10;
/// A commit in a blank tree has 82 bytes for each seat, so a gentle pace costs each member about 3 kB a second.
const SEATS_AT_FULL_PACE: u32 = 200;

/// How quickly devices fill their group's tree.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pace {
    /// They have just been seated, as a whole new group is.
    Brisk,
    /// The group is in use, and its edits wait behind each epoch. More changes may blank the tree again.
    Gentle,
}

#[derive(Default)]
pub(super) struct Upkeep {
    pub needs_review: bool,
    fill_at: Option<Time>,
    pub checkpoints_resume_at: Time,
    /// Each is asked for once while the store is open, so that a refusal starts no loop.
    pub asked: Vec<Action>,
    /// The same for the users whose recovery keys had no seat at the last look.
    pub unseated_keys: BTreeSet<UserId>,
    /// Others have until the next sync or round of upkeep to seat some keys.
    pub defers_keys: bool,
}

impl Group {
    /// The roster or the user's devices have changed.
    pub fn review(&mut self) {
        self.upkeep.needs_review = true;
    }

    /// Whether it has begun anything but the renewal of its own keys.
    pub fn has_chores_for_others(&self) -> bool {
        self.wishes.values().any(|wish| match &wish.goal {
            Goal::Act(action) => !action.is_rejoin() && !matches!(action, Action::FollowRules(_)),
            goal => matches!(goal, Goal::SeatRecoveryKey(_)),
        })
    }

    /// Whether it is seating a link code, or a device that has used one.
    pub fn is_seating_linked(&self) -> bool {
        self.wishes.values().any(|wish| {
            matches!(&wish.goal, Goal::Act(Action::AddDevice(package)) if package.kind != PackageKind::Recovery)
        })
    }

    /// Whether the device has yet to look for chores here, or is about to get in.
    pub fn may_find_chores(&self) -> bool {
        match self.info().status {
            Status::Member => self.upkeep.needs_review,
            _ => self.is_getting_in(),
        }
    }

    /// A key dated in the future is of unknown age: a founder works offline, and its clock may be wrong.
    pub fn is_rotation_due(&self, unix_s: u64, age: Duration) -> bool {
        let fresh = unix_s.saturating_sub(age.as_secs())..unix_s.saturating_add(2 * EPOCH_DATE_TOLERANCE_S);
        let keyed = self.summary.keyed_unix_s;
        self.info().status == Status::Member
            && !self.is_kept()
            && keyed != u64::MAX
            && !fresh.contains(&keyed)
            && self.wishes.is_empty()
    }

    pub fn rotate_on_schedule(&mut self, context: &mut Context) {
        self.wish(context, Goal::Rotate, None);
    }

    /// Replaces any earlier plan.
    pub(super) fn plan_filling(&mut self, context: &mut Context, pace: Pace) {
        let member = context.settings.rotate_after.and_then(|_| self.member(context.host, context.account));
        let seats = member.filter(|it| has_wide_gap(it)).map(|it| it.roster().seats().count() as u32);
        self.upkeep.fill_at = seats.map(|seats| {
            let slowing = if pace == Pace::Gentle { seats.div_ceil(SEATS_AT_FULL_PACE) } else { 1 };
            let wait = up_to(FILL_INTERVAL * seats * slowing, context.host.rng());
            context.host.clock().now + FILL_DELAY + wait
        });
    }

    pub(super) fn advance_upkeep(&mut self, context: &mut Context) -> Option<Time> {
        if self.upkeep.fill_at.take_if(|at| context.host.clock().now >= *at).is_some() {
            // The relays that are left have enough to do.
            if context.host.reachable().len() < RELAYS {
                self.plan_filling(context, Pace::Gentle);
            } else if self.wishes.is_empty()
                && self.member(context.host, context.account).is_some_and(has_wide_gap)
            {
                self.rotate_on_schedule(context);
            }
        }
        // A group could never take back a handover that turns out to be superseded.
        let is_sure = !context.account.confirming.is_in_doubt(&context.account.directory);
        if self.is_current() && is_sure && std::mem::take(&mut self.upkeep.needs_review) {
            self.find_chores(context);
            self.seat_others_keys(context);
            self.plan_key_search(context);
            return self.advance_key_search(context).into_iter().chain(self.upkeep.fill_at).min();
        }
        self.upkeep.fill_at
    }

    fn find_chores(&mut self, context: &mut Context) {
        let (is_adding_own, unix_s) =
            (self.is_adding(context.account.identity().user()), context.host.clock().unix_s);
        let has_committed = self.info().committer == Some(context.account.identity().device());
        let Some(member) = self.member(context.host, context.account) else { return };
        let mut chores = if is_adding_own {
            Vec::new()
        } else {
            user_chores(context.account, context.settings, member.roster(), unix_s, has_committed)
        };
        chores.extend(member.missing_links());
        chores.into_iter().for_each(|chore| _ = self.ask_once(context, chore));
    }

    /// The first device to say so waits until it has another intent, so that an upgrade alone makes no epochs.
    /// Returns whether it has made a wish.
    pub(super) fn announce_rules(&mut self, context: &mut Context) -> bool {
        let (rules, device) = (context.rules_in_use(), context.account.identity().device());
        let roster = self.replica.as_ref().map(|replica| replica.member.roster());
        let has_intent = || self.wishes.values().any(|wish| wish.intent.is_some() && !wish.is_leave());
        (roster.filter(|roster| roster.rules_of(device).max(roster.oldest_rules()) < rules))
            .is_some_and(|roster| roster.can_any_follow(rules) || has_intent())
            && self.ask_once(context, Action::FollowRules(rules))
            || self.is_held_back_by_owner(context, rules)
                && self.ask_once(context, Action::AcceptRules(rules))
    }

    pub(super) fn ask_once(&mut self, context: &mut Context, action: Action) -> bool {
        let is_wished = |wish: &Wish| matches!(&wish.goal, Goal::Act(wished) if *wished == action);
        let is_new = !self.upkeep.asked.contains(&action) && !self.wishes.values().any(is_wished);
        if is_new {
            self.upkeep.asked.push(action.clone());
            self.wish(context, Goal::Act(action), None);
        }
        is_new
    }
}

/// A group with room for only two such gaps has small commits anyway.
fn has_wide_gap(member: &Member) -> bool {
    let seats = member.roster().seats().count();
    seats > 2 * WIDE_GAP_KEYS && member.widest_gap() >= WIDE_GAP_KEYS.max(seats / WIDE_GAPS_PER_GROUP)
}
