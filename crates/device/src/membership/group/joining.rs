//! Getting a seat: from a Welcome that is waiting, or by asking for one.

use std::ops::RangeInclusive;

use tessellate_consensus::is_certified;
use tessellate_group::{Action, EpochValue, Error, Intent, InviteLink, KeyPackage, Member, Reason};
use tessellate_wire::epoch::{Epoch, EpochRequest, Seating};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::record::Record;
use tessellate_wire::{DeviceId, GroupId, Hash, Time, Topic};

use super::chapters::Waiting;
use super::guest::{Guest, Verdict};
use super::replica::{Replica, keep_epoch};
use super::{Context, Goal, Group, ask};
use crate::membership::changes::Part;
use crate::membership::retry::Retry;
use crate::membership::timers::{KNOCK_INTERVAL, LONGEST_WELCOME_WAIT, MOVE_INTERVAL, WELCOME_WITHIN};
use crate::membership::{Host, Status};

/// After this long, an invitation is dropped if the relay still has no seat for the device.
const INVITATION_KEPT_S: u64 = 30 * 24 * 3600;
/// An invitation can overtake the removal before it, so a removed device keeps listening for a while.
const REMOVAL_KEPT_S: u64 = 24 * 3600;
/// A relay may be a moment behind, so its "not a member" is believed only at this attempt.
const ATTEMPTS_BELIEVED: u32 = 4;
const ATTEMPTS_BEFORE_KNOCKING: u32 = 3;
/// From a quarter of a minute to eight minutes. An invitation that no relay has honoured by then is probably idle.
const ATTEMPTS_THAT_MOVE: RangeInclusive<u32> = 4..=9;
const UNANSWERED_ATTEMPTS: u32 = 2;

#[derive(Default)]
pub(super) struct Seeking {
    retry: Retry,
    /// A sync is waiting for the answer.
    is_urgent: bool,
    /// The last attempt at which the relay said that the device has no seat.
    denied_at_attempt: u32,
    /// The last at which a Welcome came that waits for its chapters, or a guest started again. Denials count from then.
    welcomed_at_attempt: u32,
    /// Whether the last denial can be believed. A relay without a majority may have missed the add.
    is_denial_informed: bool,
    moved_at_attempt: u32,
    wants_second_opinion: bool,
    knock: Option<Knock>,
    pub guest: Option<Guest>,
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
    pub fn sync(&mut self) {
        *self = Seeking { is_urgent: true, guest: self.guest.take(), ..Seeking::default() };
    }

    pub fn is_settled(&self) -> bool {
        !self.is_urgent
    }

    pub fn handle_connected(&mut self) {
        self.retry.repeat();
    }

    pub fn handle_posted(&mut self, digest: Hash, is_admitted: bool) {
        if let Some(knock) = self.knock.as_mut().filter(|knock| knock.digest == digest) {
            knock.is_admitted = Some(is_admitted);
        }
        self.guest.iter_mut().for_each(Guest::handle_posted);
    }

    /// A guest that starts again has no seat for a moment, and the denials so far say nothing against its link.
    pub fn handle_trimmed(&mut self, first: u64) {
        if self.guest.as_mut().is_some_and(|guest| guest.handle_trimmed(first)) {
            self.welcomed_at_attempt = self.retry.attempts();
        }
    }

    fn is_admitted(&self) -> bool {
        self.knock.as_ref().is_some_and(|knock| knock.is_admitted == Some(true))
    }

    fn is_turned_away(&self) -> bool {
        self.denied_at_attempt >= self.welcomed_at_attempt + ATTEMPTS_BELIEVED
            && self.is_denial_informed
            && self.knock.as_ref().is_none_or(|knock| knock.is_admitted == Some(false))
    }

    /// The relay may be stuck, or may be hiding the Welcome.
    fn consider_moving(&mut self, context: &mut Context) {
        let (now, attempts) = (context.host.clock().now, self.retry.attempts());
        self.wants_second_opinion |=
            ATTEMPTS_THAT_MOVE.contains(&attempts) && attempts > self.moved_at_attempt;
        let is_silent = attempts > self.denied_at_attempt.max(self.moved_at_attempt) + UNANSWERED_ATTEMPTS;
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
        let action =
            Action::AddDevice(KeyPackage::unpublished(context.account.identity(), context.host.rng()));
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
        if let Some(seeking) = &mut self.seeking {
            (seeking.retry, seeking.denied_at_attempt, seeking.moved_at_attempt) = (Retry::default(), 0, 0);
            seeking.welcomed_at_attempt = 0;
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

    pub fn forget_invitation(&mut self) {
        if self.info().status == Status::Joining {
            self.summary_mut().invited_unix_s = None;
        }
    }

    pub(super) fn handle_welcome(&mut self, context: &mut Context, seating: &Seating, newest: u64) {
        let (group, status) = (self.id(), self.info().status);
        if self.seeking.is_none() {
            self.compare(context, &seating.certificate);
            return self.note_offer(newest);
        }
        let is_certified = self.is_own_certificate(context, &seating.certificate);
        let Some(value) = EpochValue::from_seating(seating).ok().filter(|_| is_certified) else { return };
        let (value, identity) = (value.with_chapters(self.chapters()), context.account.identity().clone());
        if status == Status::Joining && (value.header.epoch, value.header.committer) == (0, identity.device())
        {
            // A copy of this device created the group, and the founder's keys follow from the epoch's body.
            return ask(context.host, group, EpochRequest::Fetch { from: 0, leaf: None });
        }
        // An older Welcome is to a guest's seat, or to one that the device has since lost.
        let is_new = status == Status::Joining || value.header.epoch > self.info().epoch;
        let joined = match is_new {
            true => {
                let roots = self.roots(context.host, context.account);
                Member::join_again(&identity, &mut context.account.keyring, &value, &roots)
            }
            false => Err(Error::NotMember),
        };
        match joined {
            Ok(member) => {
                self.summary.cleared_roots = None;
                context.account.handle_joined(context.host);
                self.start_as(context, member, value.header.committer);
                self.note_offer(newest);
            }
            Err(error) => {
                let guest = self.seeking.as_mut().and_then(|seeking| seeking.guest.as_mut());
                let leaf = guest.as_ref().map(|guest| guest.proof.clone());
                match (guest.map(|guest| guest.handle_welcome(&value, newest)), error) {
                    (_, Error::ChapterMissing(wanted)) | (Some(Err(Error::ChapterMissing(wanted))), _) => {
                        let waiting = Waiting::Welcome { seating: seating.clone(), newest, leaf };
                        self.seeking
                            .iter_mut()
                            .for_each(|seeking| seeking.welcomed_at_attempt = seeking.retry.attempts());
                        self.fetch_chapters(context, wanted, waiting);
                    }
                    (None, error) => tracing::warn!(?group, %error, "cannot use a Welcome"),
                    (Some(_), _) => {}
                }
            }
        }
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
        let was_syncing = self.seeking.as_ref().is_some_and(|seeking| seeking.is_urgent);
        self.stop_seeking(context.host);
        self.take_seat(context, committer);
        if was_syncing {
            self.sync();
        }
    }

    /// The relay has no Welcome for the device. `epoch` is its newest, if it knows the group.
    pub(super) fn handle_no_seat(&mut self, context: &mut Context, epoch: Option<u64>) {
        let (group, is_invited) = (self.id(), self.summary.invited_unix_s.is_some());
        let has_link = self.invite_link().is_some();
        let Some(seeking) = &mut self.seeking else { return };
        seeking.is_denial_informed = context.is_mail_read && context.host.reachable().len() >= MAJORITY;
        let attempts = seeking.retry.attempts();
        let is_first_answer = std::mem::replace(&mut seeking.denied_at_attempt, attempts) < attempts;
        // An invitation usually runs just ahead of its add, which will seat a user's only device anyway.
        let is_only_device = context.account.directory.devices().len() <= 1;
        let is_time =
            seeking.is_urgent || is_invited && (!is_only_device || attempts >= ATTEMPTS_BEFORE_KNOCKING);
        if seeking.is_urgent || has_link || seeking.guest.as_ref().is_some_and(Guest::is_seated) {
            seeking.retry.answered(context.host);
        }
        let is_trusted = context.account.is_trusted();
        if let Some(epoch) = epoch.filter(|_| is_first_answer && is_time && is_trusted && !has_link) {
            seeking.knock(context, group, epoch);
        }
    }

    pub(super) fn handle_guest_epochs(&mut self, context: &mut Context, epochs: &[Epoch], newest: u64) {
        if let Some(guest) = self.seeking.as_mut().and_then(|seeking| seeking.guest.as_mut()) {
            guest.handle_epochs(context.host, epochs, newest);
        }
    }

    pub(super) fn advance_joining(&mut self, context: &mut Context) -> Option<Time> {
        let (group, link, date) = (self.id(), self.invite_link(), context.host.date());
        date.into_iter().for_each(|unix_s| self.fill_in_dates(unix_s));
        let is_within = |since: Option<u64>, limit| {
            since.is_some_and(|since| date.is_none_or(|unix_s| unix_s.saturating_sub(since) < limit))
        };
        let seeking = self.seeking.get_or_insert_default();
        let is_invited = is_within(
            self.summary.invited_unix_s,
            if seeking.is_turned_away() { INVITATION_KEPT_S } else { u64::MAX },
        );
        seeking.is_urgent &= !seeking.is_turned_away();
        if let Some(link) = link.as_ref().filter(|_| seeking.guest.is_none()) {
            **seeking = Seeking {
                guest: Some(Guest::invited(link, context.account.identity())),
                ..Seeking::default()
            };
        }
        if seeking.is_admitted() && seeking.guest.is_none() {
            let account = &context.account;
            seeking.guest = account.guest_seat().map(|seat| Guest::new(group, seat, account.identity()));
        }
        let is_keen =
            seeking.is_urgent || link.is_some() || seeking.guest.as_ref().is_some_and(Guest::is_seated);
        if !is_keen && !is_invited && !is_within(self.summary.removed_unix_s, REMOVAL_KEPT_S) {
            self.stop_seeking(context.host);
            return None;
        }
        if seeking.retry.fire(context.host, WELCOME_WITHIN, LONGEST_WELCOME_WAIT) {
            seeking.consider_moving(context);
            ask(context.host, group, EpochRequest::FetchWelcome { leaf: None });
            seeking.guest.iter_mut().for_each(|guest| guest.ask_again(context.host));
        } else if seeking.wants_second_opinion {
            seeking.consider_moving(context);
        }
        let move_at = seeking.wants_second_opinion.then_some(*context.next_move_for_welcome);
        let retry_at =
            (is_keen || is_invited).then(|| move_at.into_iter().fold(seeking.retry.at(), Time::min));
        let is_turned_away = seeking.is_turned_away();
        let Some(guest) = &mut seeking.guest else { return retry_at };
        let reason = match guest.advance(context, link.is_some()) {
            Verdict::Waiting(_) if link.is_some() && is_turned_away && !guest.is_seated() => {
                Reason::BadInvite
            }
            Verdict::Waiting(deadline) => return deadline.into_iter().chain(retry_at).min(),
            Verdict::Refused(reason) => reason,
        };
        (seeking.guest, seeking.knock, seeking.is_urgent) = (None, None, false);
        if let Some(id) = self.wish_ids(|wish| matches!(wish.goal, Goal::Join(_))).first() {
            self.end_wish(context, *id, Part::Refused(reason.into()));
        }
        self.advance_joining(context)
    }

    fn fill_in_dates(&mut self, unix_s: u64) {
        let dates = [&mut self.summary.invited_unix_s, &mut self.summary.removed_unix_s];
        for date in dates.into_iter().flatten().filter(|date| **date > unix_s) {
            (*date, self.is_summary_stored) = (unix_s, false);
        }
    }

    fn invite_link(&self) -> Option<InviteLink> {
        self.wishes.values().find_map(|wish| match &wish.goal {
            Goal::Join(link) => Some(link.clone()),
            _ => None,
        })
    }

    pub(super) fn stop_seeking(&mut self, host: &mut dyn Host) {
        let Some(mut seeking) = self.seeking.take() else { return };
        self.gathering = None;
        seeking.withdraw_knock(host, self.id());
        seeking.guest.into_iter().for_each(|guest| guest.leave(host));
    }
}
