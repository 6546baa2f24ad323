//! Getting a seat: from a Welcome that is waiting, or by asking for one.

use std::ops::RangeInclusive;

use tessellate_consensus::is_certified;
use tessellate_group::{EpochValue, Error, Intent, InviteLink, KeyPackage, Member, Reason};
use tessellate_wire::epoch::{Epoch, EpochRequest, Seating};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::record::Record;
use tessellate_wire::{DeviceId, GroupId, Hash, Time, Topic};

use super::chapters::Waiting;
use super::guest::{Guest, Way};
use super::guests::Guests;
use super::kept_epochs::keep_epoch;
use super::replica::Replica;
use super::{Context, Goal, Group, ask};
use crate::changes::Part;
use crate::refused::LINK_IS_OLDER;
use crate::retry::Retry;
use crate::timers::{
    KNOCK_INTERVAL, LONGEST_WELCOME_WAIT, MOVE_INTERVAL, QUEUED_SEAT_WITHIN, WELCOME_WITHIN,
};
use crate::{Asked, Host, Refused, Status};

/// After this long, an invitation is dropped if the relay still has no seat for the device.
const INVITATION_KEPT_S: u64 = 30 * 24 * 3600;
/// An invitation can overtake the removal before it, so a removed device keeps listening for a while.
const REMOVAL_KEPT_S: u64 = 24 * 3600;
/// A relay may be a moment behind, so its "not a member" is believed only at this attempt.
pub(super) const ATTEMPTS_BELIEVED: u32 = 4;
const ATTEMPTS_BEFORE_KNOCKING: u32 = 3;
/// From a quarter of a minute to eight minutes. An invitation that no relay has honoured by then is probably idle.
const ATTEMPTS_THAT_MOVE: RangeInclusive<u32> = 4..=9;
/// One relay could be hiding the Welcome.
const DENIERS_BELIEVED: usize = 2;
const UNANSWERED_ATTEMPTS: u32 = 2;

#[derive(Default)]
pub(super) struct Seeking {
    retry: Retry,
    /// A sync is waiting for the answer.
    is_urgent: bool,
    /// The last attempt at which the relay said that the device has no seat.
    denied_at_attempt: u32,
    /// The last at which its own Welcome came and had to wait for chapters. Denials count from then.
    welcomed_at_attempt: u32,
    /// Whether the last denial can be believed. A relay without a majority may have missed the add.
    is_denial_informed: bool,
    /// How many relays have denied the invitation before, unless a sync has asked anew.
    earlier_deniers: usize,
    moved_at_attempt: u32,
    wants_second_opinion: bool,
    knock: Option<Knock>,
    pace: Pace,
}

/// A device that holds a secret commits its own seats, and so seeks only a few at a time.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Pace {
    #[default]
    Waiting,
    Begun,
    /// The relay has had no turn to give at once.
    Queued,
}

/// The device's request to be seated because its user is a member.
struct Knock {
    digest: Hash,
    epoch: u64,
    made: Time,
    /// Whether the relay took it, which it does only for a member's device. `None` until it answers.
    is_admitted: Option<bool>,
}

impl Seeking {
    /// Forgets what relays have said so far.
    fn start_over(&mut self) {
        *self = Seeking { is_urgent: self.is_urgent, pace: self.pace, ..Seeking::default() };
    }

    /// The request so far may have lacked a pardon, or have been judged by an older directory.
    pub fn forget_knock(&mut self) {
        self.knock.take_if(|knock| knock.is_admitted.is_some());
    }

    pub fn is_settled(&self) -> bool {
        !self.is_urgent
    }

    pub fn handle_connected(&mut self) {
        self.retry.repeat();
    }

    pub fn handle_queued(&mut self, context: &mut Context, group: GroupId) {
        let until = context.host.clock().now + QUEUED_SEAT_WITHIN;
        self.retry.rest_until(until);
        if std::mem::replace(&mut self.pace, Pace::Queued) != Pace::Queued {
            context.pacing.note_queued(group, until);
        }
    }

    pub fn end_rest(&mut self, host: &dyn Host) {
        self.retry.end_rest(host);
    }

    /// Whether the device may ask for this seat yet.
    fn has_begun(&mut self, context: &mut Context, group: GroupId, has_link: bool) -> bool {
        if self.pace == Pace::Waiting && (has_link || context.account.secrets().next().is_some()) {
            let (now, is_open) = (context.host.clock().now, context.host.has_open_board(group));
            if !context.pacing.may_seek(group, context.host.federation(), now, is_open) {
                return false;
            }
            self.pace = Pace::Begun;
        }
        true
    }

    pub fn handle_posted(&mut self, digest: Hash, is_admitted: bool) {
        if let Some(knock) = self.knock.as_mut().filter(|knock| knock.digest == digest) {
            knock.is_admitted = Some(is_admitted);
        }
    }

    pub fn is_admitted(&self) -> bool {
        self.knock.as_ref().is_some_and(|knock| knock.is_admitted == Some(true))
    }

    /// Whether it is refused, or only a member can seat it.
    fn has_no_way_in(&self, guests: &Guests) -> bool {
        let is_answered = self.knock.as_ref().is_none_or(|knock| knock.is_admitted.is_some());
        self.denied_at_attempt > 0 && is_answered && !guests.is_any_hopeful()
    }

    fn is_turned_away(&self) -> bool {
        let is_denied_again = self.earlier_deniers > 0 && self.denied_at_attempt > self.welcomed_at_attempt;
        (self.is_denial_believed() || is_denied_again)
            && self.knock.as_ref().is_none_or(|knock| knock.is_admitted == Some(false))
    }

    fn is_denial_believed(&self) -> bool {
        self.denied_at_attempt >= self.welcomed_at_attempt + ATTEMPTS_BELIEVED && self.is_denial_informed
    }

    /// The relay may be stuck, or may be hiding the Welcome.
    fn consider_moving(&mut self, context: &mut Context) {
        let (now, attempts) = (context.host.clock().now, self.retry.attempts());
        self.wants_second_opinion |=
            ATTEMPTS_THAT_MOVE.contains(&attempts) && attempts > self.moved_at_attempt;
        self.wants_second_opinion &= self.earlier_deniers < DENIERS_BELIEVED || !self.is_turned_away();
        let is_silent = attempts > self.denied_at_attempt.max(self.moved_at_attempt) + UNANSWERED_ATTEMPTS;
        // Anyone can send an invitation, and must not be able to slow an upload by that.
        if self.wants_second_opinion
            && !self.is_urgent
            && now >= *context.next_move_for_welcome
            && context.host.is_uploading()
        {
            *context.next_move_for_welcome = now + WELCOME_WITHIN;
        }
        if is_silent || self.wants_second_opinion && now >= *context.next_move_for_welcome {
            (self.wants_second_opinion, self.moved_at_attempt) = (false, attempts);
            *context.next_move_for_welcome = now + MOVE_INTERVAL;
            context.host.report_stuck();
        }
    }

    fn knock(&mut self, context: &mut Context, group: GroupId, epoch: u64) {
        let now = context.host.clock().now;
        let is_open = |knock: &Knock| {
            knock.is_admitted != Some(false) && (knock.epoch >= epoch || now - knock.made < KNOCK_INTERVAL)
        };
        if self.knock.as_ref().is_some_and(is_open) {
            return;
        }
        self.withdraw_knock(context.host, group);
        let package = KeyPackage::unpublished(context.account.identity(), context.host.rng());
        let action = context.account.directory.request_seat(package);
        let intent = Intent::sign(context.account.identity(), group, epoch, action, context.host.rng());
        let topic = Topic::Intents(group);
        self.knock = Some(Knock {
            digest: Record::digest(&topic, intent.record()),
            epoch,
            made: now,
            is_admitted: None,
        });
        context.host.post(topic, intent.record().clone());
    }

    fn withdraw_knock(&mut self, host: &mut dyn Host, group: GroupId) {
        if let Some(knock) = self.knock.take() {
            host.withdraw(Topic::Intents(group), knock.digest);
        }
    }
}

impl Group {
    pub fn handle_invitation(&mut self, unix_s: u64) {
        self.summary_mut().invited_unix_s = Some(unix_s);
        self.summary.denied_by = Default::default();
        if let Some(seeking) = &mut self.seeking {
            seeking.earlier_deniers = 0;
            (seeking.retry, seeking.denied_at_attempt, seeking.moved_at_attempt) = (Retry::default(), 0, 0);
            seeking.welcomed_at_attempt = 0;
            self.guests.spent.clear();
        }
    }

    pub(super) fn seek_urgently(&mut self) {
        let has_link = self.invite_link().is_some();
        let seeking = self.seeking.get_or_insert_default();
        let was_urgent = std::mem::replace(&mut seeking.is_urgent, true);
        // An app that syncs often must not keep a dead link from being refused.
        if !has_link {
            // Nor must it spend its user's allowance on requests for one seat.
            let knock = seeking.knock.take().filter(|knock| was_urgent && knock.is_admitted != Some(false));
            seeking.start_over();
            seeking.knock = knock;
            self.guests.spent.clear();
        }
    }

    /// Whether nothing but an invitation suggests that the user is in the group.
    pub fn is_only_invited(&self) -> bool {
        self.info().status == Status::Joining
            && self.wishes.is_empty()
            && !self.seeking.as_ref().is_some_and(|seeking| seeking.is_admitted())
    }

    /// Whether relays have denied that the user is in a group to which it was invited.
    pub fn is_invited_in_vain(&self) -> bool {
        self.is_only_invited() && self.seeking.as_ref().is_some_and(|seeking| seeking.is_turned_away())
    }

    pub fn awaits_seat(&self) -> bool {
        let seeking = self.seeking.as_deref();
        // An invitation that a member reads stays noted, and nothing seeks a deleted group.
        let is_invited = self.summary.invited_unix_s.is_some() && self.info().status != Status::Deleted;
        seeking.is_some_and(Seeking::is_admitted)
            || is_invited && !seeking.is_some_and(Seeking::is_turned_away)
    }

    /// Whether relays hold the device's request for a seat, and it has no secret that could let it in.
    pub fn awaits_member(&self) -> bool {
        self.seeking.as_deref().is_some_and(Seeking::is_admitted) && !self.guests.is_any_hopeful()
    }

    /// Whether the user is in the group, or may be.
    pub fn may_be_users(&self) -> bool {
        let is_invited = self.summary.invited_unix_s.is_some() || self.info().status == Status::Joining;
        self.info().status == Status::Member || is_invited && !self.is_invited_in_vain()
    }

    /// Whether the device has been invited back, and has yet to join or to do what it can by itself for that. An
    /// invitation that relays have denied gets one such look at each start.
    pub fn is_returning(&self) -> bool {
        (self.info().status == Status::Removed || !self.summary.denied_by.is_empty()) && self.is_getting_in()
            || self.may_be_undeleted()
    }

    /// The same for any group to which it has been invited.
    pub fn is_getting_in(&self) -> bool {
        let is_busy = |seeking: &Seeking| {
            seeking.denied_at_attempt == 0
                || seeking.knock.as_ref().is_some_and(|knock| knock.is_admitted.is_none())
                || self.guests.is_any_hopeful()
        };
        matches!(self.info().status, Status::Joining | Status::Removed)
            && self.summary.invited_unix_s.is_some()
            && self.seeking.as_deref().is_none_or(is_busy)
    }

    /// Returns its date, if the device has never had a seat.
    pub fn take_invitation(&mut self) -> Option<u64> {
        (self.info().status == Status::Joining).then(|| self.summary_mut().invited_unix_s.take())?
    }

    /// It may be the device's own or a guest's, and the relay does not say which.
    pub(super) fn handle_welcome(&mut self, context: &mut Context, seating: &Seating, newest: u64) {
        let (group, status, device) = (self.id(), self.info().status, context.account.identity().device());
        if self.seeking.is_none() {
            self.compare(context, &seating.certificate);
            self.note_offer(newest);
            if self.guests.all.is_empty() {
                return;
            }
        }
        let is_certified = self.is_own_certificate(context, &seating.certificate);
        let Some(value) = EpochValue::from_seating(seating).ok().filter(|_| is_certified) else { return };
        if (value.group(), value.header.epoch) != (group, seating.certificate.choice.slot) {
            return;
        }
        if self.is_welcome_too_new(context, &value) {
            return;
        }
        let (value, epoch) = (value.with_chapters(self.chapters()), seating.certificate.choice.slot);
        if status == Status::Joining && (epoch, value.header.committer) == (0, device) {
            // A copy of this device created the group, and the founder's keys follow from the epoch's body.
            return ask(context.host, group, EpochRequest::Fetch { from: 0, leaf: None });
        }
        // A guest's Welcome may show an older seat of the device's, and would leave that locked out.
        let is_for_guest = self.guests.await_welcome(&value) && value.seated_in(device) != Some(epoch);
        // An older Welcome is to a guest's seat, or to one that the device has since lost.
        let is_new = self.seeking.is_some() && (status == Status::Joining || epoch > self.info().epoch);
        let mut missing = self.guests.handle_welcome(&value, newest).map(|(hash, leaf)| (hash, Some(leaf)));
        match (is_new && !is_for_guest).then(|| self.join(context, &value)) {
            Some(Ok(())) => return self.note_offer(newest),
            Some(Err(Error::ChapterMissing(wanted))) if value.seated_in(device).is_some() => {
                self.seeking.iter_mut().for_each(|own| own.welcomed_at_attempt = own.retry.attempts());
                missing = Some((wanted, None));
            }
            Some(Err(error)) if self.guests.all.is_empty() => {
                tracing::warn!(?group, %error, "cannot use a Welcome")
            }
            _ => {}
        }
        if let Some((wanted, leaf)) = missing {
            // The device's own seat is the one that cannot expire.
            let leaf = leaf.filter(|_| !self.is_seated() && value.seated_in(device).is_none());
            self.fetch_chapters(context, wanted, Waiting::Welcome { seating: seating.clone(), newest, leaf });
        }
    }

    fn join(&mut self, context: &mut Context, value: &EpochValue) -> Result<(), Error> {
        let member = if self.holds_an_epoch() {
            let earlier = self.load(context.host, context.account).ok_or(Error::NotMember)?;
            earlier.member.join_again(&mut context.account.keyring, value)?
        } else {
            let (roots, identity) =
                (self.roots(context.host, context.account), context.account.identity().clone());
            let (link, guests) = (self.invite_link().filter(|(_, link)| link.is_bound()), &mut self.guests);
            Member::join_first(&identity, &mut context.account.keyring, value, &roots, |member| {
                let is_proven =
                    link.is_none_or(|(way, link)| link.recognises(member) || guests.vouch_for(way, member));
                is_proven.then_some(()).ok_or(Error::Invalid("nothing shows that it is to the link's group"))
            })?
        };
        self.note_skipped_purges(context, member.roster());
        self.summary.cleared_roots = None;
        context.account.handle_joined(context.host);
        self.start_as(context, member, value.header.committer);
        Ok(())
    }

    pub(super) fn handle_genesis(&mut self, context: &mut Context, epoch: &Epoch) {
        let account = &*context.account;
        if self.info().status == Status::Joining
            && is_certified(context.host.federation(), self.id(), epoch)
            && let Ok(value) = EpochValue::from_wire(&epoch.value)
            && let Ok(member) = Member::join_as_founder(account.identity(), &account.keyring, &value)
        {
            keep_epoch(context.host, self.id(), epoch);
            self.start_as(context, member, value.header.committer);
        }
    }

    fn start_as(&mut self, context: &mut Context, member: Member, committer: DeviceId) {
        self.replica = Some(Box::new(Replica::new(member, context.account.identity())));
        self.take_seat_again(context, committer);
    }

    /// A sync that was looking for the seat goes on as a member's.
    pub(super) fn take_seat_again(&mut self, context: &mut Context, committer: DeviceId) {
        let was_syncing = self.seeking.as_ref().is_some_and(|seeking| seeking.is_urgent);
        self.stop_seeking(context);
        self.guests.spent.clear();
        self.take_seat(context, committer);
        if was_syncing {
            self.sync();
        }
    }

    /// The relay has no Welcome for the device, or for one of its guests. `epoch` is its newest, if it knows the group.
    pub(super) fn handle_no_seat(&mut self, context: &mut Context, epoch: Option<u64>) {
        let (group, is_invited) = (self.id(), self.summary.invited_unix_s.is_some());
        let has_link = self.invite_link().is_some();
        let Some(seeking) = &mut self.seeking else { return };
        seeking.is_denial_informed = context.is_mail_read && context.host.reachable().len() >= MAJORITY;
        let attempts = seeking.retry.attempts();
        let is_first_answer = std::mem::replace(&mut seeking.denied_at_attempt, attempts) < attempts;
        self.guests.all.iter_mut().for_each(|guest| guest.denials += u32::from(is_first_answer));
        let is_only_invited = is_invited && !has_link && self.summary.info.status == Status::Joining;
        if let Some(relay) = context.host.relay().filter(|_| is_only_invited && seeking.is_denial_believed())
        {
            self.is_summary_stored &= !self.summary.denied_by.insert(relay);
        }
        seeking.earlier_deniers =
            if is_only_invited && !seeking.is_urgent { self.summary.denied_by.len() } else { 0 };
        // An invitation usually runs just ahead of its add, which will seat a user's only device anyway.
        let is_only_device =
            context.account.directory.devices().len() <= 1 && context.account.pardon().is_none();
        let is_time =
            seeking.is_urgent || is_invited && (!is_only_device || attempts >= ATTEMPTS_BEFORE_KNOCKING);
        // A recovery ends only once each old invitation has been denied.
        let is_awaited = context.account.recovery_key.is_some() && attempts < ATTEMPTS_BELIEVED;
        if seeking.is_urgent
            || has_link
            || self.guests.is_any_hopeful()
            || is_awaited && !seeking.is_admitted()
        {
            seeking.retry.answered(context.host);
        }
        let is_trusted = context.account.is_trusted();
        if let Some(epoch) = epoch.filter(|_| is_first_answer && is_time && is_trusted && !has_link) {
            seeking.knock(context, group, epoch);
        }
    }

    pub(super) fn advance_joining(&mut self, context: &mut Context) -> Option<Time> {
        self.reclaim_seat(context);
        let (group, link, date) = (self.id(), self.invite_link(), context.host.date());
        date.into_iter().for_each(|unix_s| self.fill_in_dates(unix_s));
        let is_within = |since: Option<u64>, limit| {
            since.is_some_and(|since| date.is_none_or(|unix_s| unix_s.saturating_sub(since) < limit))
        };
        let stale = link
            .as_ref()
            .map(|(way, _)| *way)
            .filter(|way| self.would_undo_a_leave(context, *way) == Some(true));
        let (seeking, guests) = (self.seeking.get_or_insert_default(), &mut self.guests);
        let is_invited = is_within(
            self.summary.invited_unix_s,
            if seeking.is_turned_away() { INVITATION_KEPT_S } else { u64::MAX },
        );
        seeking.is_urgent &= link.is_some() || !seeking.is_turned_away();
        if let Some((way, link)) = link.as_ref().filter(|(way, _)| guests.get(*way).is_none()) {
            guests.all.push(Guest::of_link(*way, link, context.account.identity()));
            let knock = seeking.knock.take();
            seeking.start_over();
            seeking.knock = knock;
        }
        if seeking.is_admitted() {
            guests.try_own_secrets(context.account, group);
        }
        let is_keen = seeking.is_urgent || link.is_some() || guests.is_any_seated();
        if !is_keen && !is_invited && !is_within(self.summary.removed_unix_s, REMOVAL_KEPT_S) {
            self.stop_seeking(context);
            self.guests.end(context.host, |_| true);
            self.is_summary_stored &= self.summary.invited_unix_s.take().is_none();
            return None;
        }
        if stale.is_none() && !seeking.has_begun(context, group, link.is_some()) {
            return None;
        }
        if context.account.is_trusted() && seeking.has_no_way_in(guests) {
            context.pacing.end_seeking(group, false);
        }
        if seeking.retry.fire(context.host, WELCOME_WITHIN, LONGEST_WELCOME_WAIT) {
            seeking.consider_moving(context);
            ask(context.host, group, EpochRequest::FetchWelcome { leaf: None });
            guests.ask_again(context.host);
        } else if seeking.wants_second_opinion {
            seeking.consider_moving(context);
        }
        let move_at = seeking.wants_second_opinion.then_some(*context.next_move_for_welcome);
        let retry_at =
            (is_keen || is_invited).then(|| move_at.into_iter().fold(seeking.retry.at(), Time::min));
        let verdict = match stale {
            Some(way) => Err((way, Reason::Superseded)),
            None => guests.let_in(context, seeking.is_denial_informed),
        };
        let (way, reason) = match verdict {
            Ok(deadline) => return deadline.into_iter().chain(retry_at).min(),
            Err(dead) => dead,
        };
        guests.end(context.host, |guest| guest.way == way);
        // The user may be a member all the same, unless it is the device that the group has refused.
        seeking.is_urgent &= !matches!(reason, Reason::Revoked | Reason::TooLarge | Reason::Deleted);
        seeking.withdraw_knock(context.host, group);
        seeking.start_over();
        match (way, reason) {
            (Way::Link(wish), Reason::Superseded) if stale.is_none() => {
                self.end_wish(context, wish, Part::Refused(Refused(LINK_IS_OLDER.into())))
            }
            (Way::Link(wish), _) => self.end_wish(context, wish, Part::Refused(reason.into())),
            // No call waits for this seat, and a sync would pass over the group in silence.
            (Way::Own(_), Reason::TooLarge) => context.events.extend(context.changes.report_refused(
                context.host,
                Some(group),
                Asked::Join,
                reason.into(),
            )),
            (Way::Own(_), _) => {}
        }
        self.advance_joining(context)
    }

    fn fill_in_dates(&mut self, unix_s: u64) {
        let dates = [&mut self.summary.invited_unix_s, &mut self.summary.removed_unix_s];
        for date in dates.into_iter().flatten().filter(|date| **date > unix_s) {
            (*date, self.is_summary_stored) = (unix_s, false);
        }
    }

    pub fn is_joining_by_link(&self) -> bool {
        self.wishes.values().any(|wish| matches!(wish.goal, Goal::Join(_)))
    }

    /// No group seats a device that relays have turned down.
    pub fn refuse_joins(&mut self, context: &mut Context, why: &Refused) {
        self.guests.end(context.host, |guest| matches!(guest.way, Way::Link(_)));
        for id in self.wish_ids(|wish| matches!(wish.goal, Goal::Join(_))) {
            self.end_wish(context, id, Part::Refused(why.clone()));
        }
    }

    /// The oldest link that waits. They are tried in turn.
    fn invite_link(&self) -> Option<(Way, InviteLink)> {
        self.wishes.iter().find_map(|(id, wish)| match &wish.goal {
            Goal::Join(link) => Some((Way::Link(*id), link.clone())),
            _ => None,
        })
    }

    fn stop_seeking(&mut self, Context { host, pacing, .. }: &mut Context) {
        let Some(mut seeking) = self.seeking.take() else { return };
        pacing.end_seeking(self.id(), seeking.pace == Pace::Queued);
        self.gathering = None;
        seeking.withdraw_knock(*host, self.id());
        self.guests.all.iter_mut().for_each(|guest| guest.stand_down(*host));
    }
}
