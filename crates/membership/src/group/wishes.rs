//! The device's own requests in a group, from the app's call to the outcome of an intent.
//!
//! A wish is signed into an intent once, and that record is sent until the roster shows its outcome.
//! It is signed again only when the roster shows that the first can never be decided, and that nothing has
//! superseded it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_group::{
    Action, Intent, InviteLink, KeyPackage, Outcome, PackageKind, Progress, Reason, Role,
};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::record::Record;
use tessellate_wire::{
    BoardKey, DeviceId, GroupId, Hash, Map, Refusal, StreamId, Time, Topic, UserId, encode,
};

use super::embargo::EmbargoQuestion;
use super::own_devices::unseated_secrets;
use super::{Context, Group};
use crate::changes::Part;
use crate::rows::Table;
use crate::{Asked, ChangeId, Error, Host, Refused, Status};

/// A key update is spoilt whenever the device's leaf changes before it is committed.
const MAX_REMAKES: u8 = 8;

#[derive(Serialize, Deserialize)]
pub(crate) enum Goal {
    /// Met when epoch 0 is certified.
    Create,
    /// Met when the device has a seat.
    Join(InviteLink),
    Add {
        user: UserId,
        role: Role,
    },
    Rotate,
    SetTitle(String),
    Act(Action),
    /// A `CreateInvite` whose expiry is set once the agreed date is known.
    Invite {
        action: Action,
        valid_for_s: u64,
    },
    SetName(String),
    /// Those of a member's devices that have no seat, and whose ids are past `after`.
    SeatDevices {
        user: UserId,
        after: Option<DeviceId>,
    },
    /// If the group owes it a seat by then.
    SeatRecoveryKey(UserId),
    /// Met when a majority's word shows that the recovery key in epoch 0 is the current one, or its seat has gone.
    CheckRecoveryKey,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Wish {
    pub(super) goal: Goal,
    /// `None` for upkeep, which the app never hears of.
    pub(super) change: Option<ChangeId>,
    pub(super) record: Option<Bytes>,
    pub(super) remakes: u8,
    /// Drawn when the app asks, so that copies of the store know each other's intents for this wish.
    #[serde(deserialize_with = "crate::rows::or_default")]
    request: Option<StreamId>,
    /// The newest epoch that the app knew of when it asked. For a join, that includes a leave which it follows.
    #[serde(deserialize_with = "crate::rows::or_default")]
    pub(super) known_epoch: u64,
    /// When the app asked, by [`Host::own_date`].
    #[serde(deserialize_with = "crate::rows::or_default")]
    pub(super) asked_on: u64,
    /// Of a purge: those of the change's boards that were in the trash when the app asked.
    #[serde(deserialize_with = "crate::rows::or_default")]
    pub(super) trashed: Vec<BoardKey>,
    /// Of a removal: the offboarding that it is for, which says when it may be signed.
    #[serde(deserialize_with = "crate::rows::or_default")]
    pub(super) offboarding: Option<ChangeId>,
    #[serde(skip)]
    pub(super) intent: Option<Intent>,
    /// What the outbox calls the record.
    #[serde(skip)]
    digest: Option<Hash>,
    /// Whether the relay has been asked since the store was opened, and has not refused.
    #[serde(skip)]
    pub(super) is_posted: bool,
    #[serde(skip)]
    pub(super) is_saved: bool,
    /// Of a rotation: the later ones that had been asked for when it was signed. Its keys are new enough for them.
    #[serde(skip)]
    pub(super) also_serves: Vec<u64>,
    /// Of a rotation: an epoch that is known to have begun after the app asked, since it decided a later intent.
    #[serde(skip)]
    pub(super) asked_before: Option<u64>,
    /// Of an add: how many embargoes its epoch has imposed after its own.
    #[serde(skip)]
    pub(super) rank: u32,
    /// Of an add: someone else has added the user since it was signed, perhaps under an embargo.
    #[serde(skip)]
    pub(super) was_forestalled: bool,
    #[serde(skip)]
    pub(super) embargo_question: EmbargoQuestion,
}

impl Goal {
    pub(super) fn refused(&self, why: Refused) -> Part {
        match self {
            Goal::Add { user, .. } => Part::NotAdded { user: *user, why },
            // The change that these belong to has taken effect elsewhere.
            Goal::SeatDevices { .. } | Goal::SeatRecoveryKey(_) | Goal::Act(Action::AddDevice(_)) => {
                Part::Done
            }
            Goal::Act(Action::Revoke(revocation)) if revocation.is_handover() => Part::Done,
            Goal::Act(Action::Purge(_)) if why == Reason::Superseded.into() => {
                Part::Refused(Refused(format!("{why}, as when a board is brought back or detached")))
            }
            _ => Part::Refused(why),
        }
    }
}

impl Group {
    pub fn wish(&mut self, context: &mut Context, goal: Goal, change: Option<ChangeId>) {
        let id = context.changes.next_id(context.host);
        change.into_iter().for_each(|change| context.changes.add_part(context.host, change));
        let wish = Wish {
            goal,
            change,
            record: None,
            remakes: 0,
            request: Some(StreamId(random_bytes(context.host.rng()))),
            known_epoch: self.info().epoch,
            asked_on: context.host.own_date(),
            trashed: Vec::new(),
            offboarding: None,
            intent: None,
            digest: None,
            is_posted: false,
            is_saved: false,
            also_serves: Vec::new(),
            asked_before: None,
            rank: 0,
            was_forestalled: false,
            embargo_question: EmbargoQuestion::default(),
        };
        context.host.rows_mut().put(Table::Wishes.of(&(self.id(), id)), &wish);
        self.summary.info.is_leaving |= wish.is_leave();
        self.wishes.insert(id, wish);
        // Wishes are read back through their group's row.
        self.is_summary_stored = false;
    }

    /// The boards whose return from the trash would stop a purge that is waiting.
    pub fn bound_to_trash(&self) -> impl Iterator<Item = BoardKey> {
        self.wishes.values().flat_map(|wish| &wish.trashed).copied()
    }

    /// The purge is refused if one of these has left the trash by the time that it can be signed.
    pub fn bind_to_trash(&mut self, host: &mut dyn Host, purge: ChangeId, trashed: &[BoardKey]) {
        let group = self.id();
        for (id, wish) in self.wishes.iter_mut().filter(|(_, wish)| wish.change == Some(purge)) {
            wish.trashed = trashed.into();
            host.rows_mut().put(Table::Wishes.of(&(group, *id)), wish);
        }
    }

    pub fn restore_wish(&mut self, id: u64, mut wish: Wish) {
        wish.intent = wish.record.as_ref().and_then(|record| Intent::parse(self.id(), record).ok());
        // Every copy must make up the same one for a wish of an earlier release.
        let made_up = || {
            StreamId(std::array::from_fn({
                let hash = Hash::of_parts(&[b"tessellate wish", &encode(&(id, &wish.goal))]);
                move |index| hash.0[index]
            }))
        };
        wish.request = wish.request.or(wish.intent.as_ref().map(Intent::request)).or_else(|| Some(made_up()));
        wish.note_digest(self.id());
        self.summary.info.is_leaving |= wish.is_leave();
        self.wishes.insert(id, wish);
    }

    pub(super) fn advance_wishes(&mut self, context: &mut Context) -> Option<Time> {
        self.confirm_seat(context);
        self.check_recovery_key(context);
        self.sign_wishes(context);
        while self.depart(context) {
            self.sign_wishes(context);
        }
        // A revocation that another has brought first frees no seat, and so would wait for the allowance.
        if self.is_revoking() && self.awaits_allowance(context.host.clock().unix_s) {
            let met: Vec<_> = self.wishes.keys().copied().filter(|id| self.is_already_met(*id)).collect();
            met.into_iter().for_each(|id| self.end_wish(context, id, Part::Done));
        }
        if self.lockout.is_none() && self.wishes.values().all(|wish| wish.intent.is_some()) {
            self.directories.clear();
        }
        self.review_leaving(context);
        [self.advance_nudge(context), self.next_embargo_at(context), self.ask_about_embargoes(context)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Ends the wishes that have got the device its seat. Other joins wait until it has caught up.
    pub(super) fn handle_seated(&mut self, context: &mut Context) {
        let mut ids = self.seat_wishes();
        ids.retain(|id| self.has_led_to_seat(*id, context.account.identity().device()));
        self.end_seat_wishes(context, ids);
    }

    fn end_seat_wishes(&mut self, context: &mut Context, mut ids: Vec<u64>) {
        let (group, epoch) = (self.id(), self.info().epoch);
        self.load(context.host, context.account);
        let roster = self.replica.as_ref().map(|replica| replica.member.roster());
        ids.retain(|id| !self.wishes[id].awaits_embargo_answer(context, roster));
        for id in ids {
            let change = self.wishes[&id].change;
            match self.wishes[&id].goal {
                Goal::Create => self.invite_founders(context, change),
                _ => context.invite_own_user(group, change),
            }
            self.seat_secrets(context, change);
            self.end_wish(context, id, Part::Committed { epoch });
        }
    }

    /// Whether the wish has led to the device's seat. Another seat's Welcome may be older than the link.
    fn has_led_to_seat(&self, id: u64, device: DeviceId) -> bool {
        let Goal::Join(link) = &self.wishes[&id].goal else { return true };
        let seat = self.replica.as_ref().and_then(|replica| replica.member.roster().seat(device));
        seat.is_some_and(|seat| seat.invited_by == Some(link.id()))
    }

    /// A join that follows a leave would be undone by it, and so waits.
    fn seat_wishes(&self) -> Vec<u64> {
        let ids = self.wish_ids(|wish| matches!(wish.goal, Goal::Create | Goal::Join(_)));
        ids.into_iter().filter(|id| !self.follows_a_leave(*id)).collect()
    }

    /// Upkeep would do it too, but an app may close as soon as its change has ended.
    fn seat_secrets(&mut self, context: &mut Context, change: Option<ChangeId>) {
        let (is_adding_own, unix_s) =
            (self.is_adding(context.account.identity().user()), context.host.clock().unix_s);
        let Some(member) = self.member(context.host, context.account) else { return };
        let secrets = unseated_secrets(context.account, context.settings, member.roster(), unix_s);
        let secrets: Vec<_> =
            secrets.filter(|secret| !is_adding_own || secret.kind == PackageKind::Code).collect();
        secrets
            .into_iter()
            .for_each(|secret| self.wish(context, Goal::Act(Action::AddDevice(secret)), change));
    }

    /// The changes that still have to add this user.
    pub fn changes_adding(&self, added: UserId) -> impl Iterator<Item = ChangeId> {
        let adds = self
            .wishes
            .values()
            .filter(move |wish| matches!(wish.goal, Goal::Add { user, .. } if user == added));
        adds.filter_map(|wish| wish.change)
    }

    pub(super) fn is_adding(&self, added: UserId) -> bool {
        self.wishes.values().any(|wish| matches!(wish.goal, Goal::Add { user, .. } if user == added))
    }

    /// A device that accepts an invite link while it thinks itself a member may have been removed since.
    fn confirm_seat(&mut self, context: &mut Context) {
        let Some(wish) = self.seat_wishes().pop().and_then(|id| self.wishes.get_mut(&id)) else { return };
        if !std::mem::replace(&mut wish.is_posted, true) {
            self.sync();
        } else if self.is_caught_up() {
            self.end_seat_wishes(context, self.seat_wishes());
        }
    }

    /// Ends the wishes that the epoch just entered has decided. `outcomes` go before what the roster says.
    pub(super) fn settle_wishes(&mut self, context: &mut Context, mut outcomes: Map<u64, Outcome>) {
        let (group, epoch, own_user) = (self.id(), self.info().epoch, context.account.identity().user());
        for id in self.wish_ids(|_| true) {
            let (Some(replica), Some(wish)) = (&self.replica, self.wishes.get_mut(&id)) else { continue };
            let roster = replica.member.roster();
            let own_progress = || wish.intent.as_ref().map(|intent| roster.progress(intent));
            let is_superseded = |intent: &Intent| wish.goal.is_superseded(own_user, roster, intent.epoch());
            // A copy's intent for the same wish may have been signed too early for them.
            let mut served = match own_progress() {
                Some(Progress::Decided(Outcome::Committed { .. })) => wish.also_serves.clone(),
                _ => Vec::new(),
            };
            let part = match (outcomes.remove(&id).map(Progress::Decided).or_else(own_progress), &wish.goal) {
                (None | Some(Progress::Waiting | Progress::Early), _) => continue,
                (Some(Progress::Expired), goal) if wish.intent.as_ref().is_some_and(is_superseded) => {
                    goal.refused(Reason::Superseded.into())
                }
                (Some(Progress::Expired), _) => {
                    wish.unsign(context.host, group, id);
                    continue;
                }
                // A rejoin would be the same again. A device that is still locked out makes a new one.
                (Some(Progress::Decided(Outcome::Refused(Reason::BadKeyUpdate))), Goal::Rotate)
                    if wish.remakes < MAX_REMAKES =>
                {
                    wish.remake(context.host, group, id);
                    continue;
                }
                (Some(Progress::Decided(_)), Goal::Act(Action::Revoke(revocation)))
                    if !roster.seats_any_disowned_by(revocation) =>
                {
                    Part::Done
                }
                // Relays held a thief's revenge, and not yet the confirmation that voids it.
                (
                    Some(Progress::Decided(Outcome::Refused(Reason::Revoked))),
                    Goal::Act(Action::Revoke(_)),
                ) if wish.remakes < MAX_REMAKES && context.account.is_trusted() => {
                    wish.remake(context.host, group, id);
                    continue;
                }
                // The code has been used or cancelled. If it was used, its device is owed the seat.
                (
                    Some(Progress::Decided(Outcome::Refused(Reason::Revoked))),
                    Goal::Act(Action::AddDevice(code)),
                ) if code.kind == PackageKind::Code && context.account.directory.trusts(&code.credential) => {
                    context.lookups.want(own_user, group);
                    Part::Done
                }
                // No call waits for a code's seat, but its device would get none either.
                (
                    Some(Progress::Decided(Outcome::Refused(Reason::TooLarge))),
                    Goal::Act(Action::AddDevice(code)),
                ) if code.kind == PackageKind::Code => {
                    let (host, why) = (&mut *context.host, Reason::TooLarge.into());
                    context.events.extend(context.changes.report_refused(
                        host,
                        Some(group),
                        Asked::LinkDevice,
                        why,
                    ));
                    self.upkeep.asked.push(Action::AddDevice(code.clone()));
                    Part::Done
                }
                // The key has been replaced since the lookup, or this user is no admin any more.
                (
                    Some(Progress::Decided(Outcome::Refused(
                        Reason::Revoked | Reason::NotAllowed | Reason::Superseded,
                    ))),
                    Goal::SeatRecoveryKey(_),
                ) if wish.remakes < MAX_REMAKES => {
                    wish.remake(context.host, group, id);
                    continue;
                }
                (Some(Progress::Decided(_)), Goal::SeatRecoveryKey(_) | Goal::Act(Action::AddDevice(_))) => {
                    Part::Done
                }
                (Some(Progress::Decided(Outcome::Refused(reason))), goal) => goal.refused(reason.into()),
                (Some(Progress::Decided(Outcome::Committed { left_out })), goal) => {
                    match (
                        left_out
                            .first()
                            .map(|(_, reason)| *reason)
                            .or(wish.lacks_packages().then_some(Reason::BadKeyPackage)),
                        goal,
                    ) {
                        (Some(reason), Goal::Add { user, .. } | Goal::SeatDevices { user, .. }) => {
                            // No Welcome will wake these devices, and they can now seat themselves.
                            context.invite(*user, roster.revoked_devices(*user), group, None);
                            Part::PartlyAdded { epoch, user: *user, why: reason.into() }
                        }
                        // The copy that signed it may have been lost before its invitation was saved.
                        (None, Goal::Add { user, .. }) if wish.intent.is_none() => {
                            context.invite(*user, roster.revoked_devices(*user), group, None);
                            Part::Committed { epoch }
                        }
                        _ => Part::Committed { epoch },
                    }
                }
            };
            match (&wish.goal, &part, wish.change) {
                (Goal::Act(Action::Leave), Part::Committed { .. }, _) => {
                    served.extend(self.repeated_leaves(id))
                }
                // The package that was left out may be that of a key which has just been replaced.
                (&Goal::Add { user, .. }, Part::PartlyAdded { .. }, change) => {
                    self.wish(context, Goal::SeatRecoveryKey(user), change)
                }
                _ => {}
            }
            self.end_wish(context, id, part);
            served.into_iter().for_each(|id| self.end_wish(context, id, Part::Committed { epoch }));
        }
        if let Some(nudge) = &mut self.nudge {
            nudge.handle_progress(context.host);
        }
    }

    /// Ends every wish, since the device has lost its seat or the group has ended.
    pub(super) fn abandon_wishes(&mut self, context: &mut Context) {
        let status = self.info().status;
        for id in self.wish_ids(|wish| status != Status::Removed || !matches!(wish.goal, Goal::Join(_))) {
            let part = match (&self.wishes[&id].goal, status) {
                // The directory decides it, and relays bring it to the groups that this device is not in.
                (Goal::Act(Action::Revoke(_)), _) => Part::Done,
                (goal, Status::Forked) => goal.refused(Refused(Error::Forked.to_string())),
                (goal, Status::Deleted) => goal.refused(Reason::Deleted.into()),
                (goal, _) => goal.refused(Reason::NotMember.into()),
            };
            self.end_wish(context, id, part);
        }
        (self.nudge, self.lockout, self.checkpoint, self.upkeep) = Default::default();
        self.directories.clear();
        self.guests.end(context.host, |_| true);
        self.key_search = Default::default();
        self.replica.iter_mut().for_each(|replica| replica.committer.stop());
    }

    pub(super) fn handle_intent_posted(
        &mut self,
        context: &mut Context,
        digest: Hash,
        result: Result<(), Refusal>,
    ) {
        let Some((&id, wish)) = self.wishes.iter_mut().find(|(_, wish)| wish.digest == Some(digest)) else {
            return;
        };
        match result {
            Ok(()) => wish.is_saved = true,
            // No relay would take this record, so none can hold it.
            Err(refusal @ (Refusal::TooLarge { .. } | Refusal::Malformed(_))) => {
                let part = wish.goal.refused(Refused(refusal.to_string()));
                self.end_wish(context, id, part);
            }
            // Only an epoch can end the wish. The next nudge fetches it, and sends the record again.
            Err(_) => wish.is_posted = false,
        }
    }

    /// Whether the app waits for any of its wishes.
    pub fn has_changes(&self) -> bool {
        self.wishes.values().any(|wish| wish.change.is_some())
    }

    /// Whether an intent waits for the user's allowance at this date.
    pub fn awaits_allowance(&self, unix_s: u64) -> bool {
        let Some(roster) = self.replica.as_ref().map(|replica| replica.member.roster()) else { return false };
        let mut intents = self.wishes.values().filter_map(|wish| wish.intent.as_ref());
        intents.any(|intent| roster.wait_s(roster.payer(intent), intent, unix_s) > 0)
    }

    pub fn is_revoking(&self) -> bool {
        self.wishes.values().any(|wish| matches!(wish.goal, Goal::Act(Action::Revoke(_))))
    }

    pub(super) fn rejoin_wish(&self) -> Option<&Wish> {
        self.wishes.values().find(|wish| matches!(&wish.goal, Goal::Act(action) if action.is_rejoin()))
    }

    pub(super) fn wish_ids(&self, wanted: impl Fn(&Wish) -> bool) -> Vec<u64> {
        self.wishes.iter().filter(|(_, wish)| wanted(wish)).map(|(id, _)| *id).collect()
    }

    /// Drops it without an outcome.
    pub(super) fn forget_wish(&mut self, host: &mut dyn Host, id: u64) -> Option<Wish> {
        let wish = self.wishes.remove(&id)?;
        wish.withdraw(host, self.id());
        host.rows_mut().delete(Table::Wishes.of(&(self.id(), id)));
        Some(wish)
    }

    pub(super) fn end_wish(&mut self, context: &mut Context, id: u64, part: Part) {
        let Some(wish) = self.forget_wish(context.host, id) else { return };
        let passed = self.replica.as_ref().filter(|_| matches!(part, Part::Done | Part::Committed { .. }));
        let part = passed
            .and_then(|held| wish.goal.shortfall(held.member.roster(), context.account))
            .unwrap_or(part);
        if wish.was_forestalled || matches!(part, Part::Committed { .. } | Part::PartlyAdded { .. }) {
            self.handle_added(context, id, &wish);
        }
        self.report_to_offboarding(context, &wish, &part);
        let part = self.pass_to_followers(context, &wish, part);
        if wish.is_leave() {
            self.summary.info.is_leaving = self.wishes.values().any(Wish::is_leave);
            self.rebase_joins_after(context.host, id);
        }
        context
            .events
            .extend(wish.change.and_then(|change| context.changes.end_part(context.host, change, part)));
    }
}

impl Wish {
    pub(super) fn request(&self) -> StreamId {
        self.request.expect("a wish gets one when it is made or restored")
    }

    /// Whether it adds a user of whose devices the lookup showed none.
    fn lacks_packages(&self) -> bool {
        let is_device = |package: &KeyPackage| package.kind != PackageKind::Recovery;
        matches!(self.intent.as_ref().map(Intent::action), Some(Action::Add { packages, .. }) if !packages.iter().any(is_device))
    }

    pub(super) fn note_digest(&mut self, group: GroupId) {
        self.digest = self.record.as_ref().map(|record| Record::digest(&Topic::Intents(group), record));
    }

    pub(super) fn post(&mut self, host: &mut dyn Host, group: GroupId) {
        if let Some(record) = &self.record {
            // The outbox may still hold it from before a restart.
            self.withdraw(host, group);
            host.post(Topic::Intents(group), record.clone());
            self.is_posted = true;
        }
    }

    fn withdraw(&self, host: &mut dyn Host, group: GroupId) {
        self.digest.into_iter().for_each(|digest| host.withdraw(Topic::Intents(group), digest));
    }

    /// For an intent that can only be refused. The next has another name, the same on every copy of the store.
    pub(super) fn ask_anew(&mut self, host: &mut dyn Host, group: GroupId, id: u64) {
        let hash = Hash::of("tessellate next request", &self.request);
        self.request = Some(StreamId(std::array::from_fn(|index| hash.0[index])));
        self.unsign(host, group, id);
    }

    fn remake(&mut self, host: &mut dyn Host, group: GroupId, id: u64) {
        self.remakes += 1;
        self.unsign(host, group, id);
    }

    fn unsign(&mut self, host: &mut dyn Host, group: GroupId, id: u64) {
        self.withdraw(host, group);
        (self.record, self.intent, self.digest, self.is_saved) = (None, None, None, false);
        host.rows_mut().put(Table::Wishes.of(&(group, id)), self);
    }
}
