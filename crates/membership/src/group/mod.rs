//! One group as this device takes part in it.

mod catch_up;
mod chapters;
mod checkpoint;
mod committer;
mod departing;
mod embargo;
mod epochs;
mod following;
mod founding;
mod guest;
mod guests;
mod inheriting;
mod joining;
mod kept_epochs;
mod key_search;
mod lead_in;
mod leaving;
mod lockout;
mod newer_rules;
mod nudge;
mod offboarding;
mod own_devices;
mod ownership;
mod parting_keys;
mod precedence;
mod reclaiming;
mod replica;
mod resuming;
mod rumours;
mod seating;
mod shutting_out;
mod signing;
mod upkeep;
mod vetting;
mod wishes;

use std::collections::{BTreeMap, VecDeque};

pub(crate) use self::following::SpaceCheck;
pub(crate) use self::inheriting::FollowerVisit;
use catch_up::CatchUp;
use chapters::Gathering;
use checkpoint::Checkpoint;
pub(super) use departing::WayOut;
pub(super) use founding::Founders;
use guests::Guests;
use joining::Seeking;
use key_search::KeySearch;
pub(super) use key_search::KeyUse;
use lead_in::LeadIn;
use lockout::Lockout;
use nudge::Nudge;
pub(super) use offboarding::Visit;
use ownership::Ownership;
use replica::Replica;
use serde::{Deserialize, Serialize};
use tessellate_group::{ContentKey, Directory, KeyLink, Mail, Member, Roots};
use tessellate_wire::device::Request;
use tessellate_wire::epoch::{Denial, EpochReply, EpochRequest};
use tessellate_wire::{DeviceId, GroupId, Hash, Refusal, RelaySet, Time, Topic, UserId};
use upkeep::Upkeep;
pub(super) use wishes::Goal;
use wishes::Wish;

use super::account::{Account, sign_mail};
use super::changes::Changes;
use super::lookups::Lookups;
use super::offboarding::Offboardings;
use super::pacing::Pacing;
use super::{ChangeId, Event, GroupInfo, Host, Settings, Status};
use crate::rows::Table;

pub(super) struct Group {
    summary: Summary,
    is_summary_stored: bool,
    /// While the group is deleted and kept: its info as boards and the app know it.
    shown: Option<Box<GroupInfo>>,
    is_reported_kept: bool,
    is_watched: bool,
    replica: Option<Box<Replica>>,
    catch_up: CatchUp,
    lead_in: Option<Box<LeadIn>>,
    old_epochs: Option<Box<kept_epochs::OldEpochs>>,
    /// While the device has no seat and may be given one.
    seeking: Option<Box<Seeking>>,
    /// The account's count of changes to its trust when the device last weighed asking for its lost seat.
    reclaimed_at: Option<u64>,
    guests: Guests,
    key_search: KeySearch,
    wishes: BTreeMap<u64, Wish>,
    /// Relays hold the user's request to leave, and the device can do no more for it.
    is_leave_lodged: bool,
    nudge: Option<Nudge>,
    /// Since the store was opened. The app may still wait for the board long after the nudge has ended.
    pub was_asked_to_sync: bool,
    /// Answers to lookups and when they came, kept only until the adds or the reset that wanted them have been made.
    directories: BTreeMap<UserId, (Directory, Time)>,
    upkeep: Upkeep,
    lockout: Option<Box<Lockout>>,
    checkpoint: Option<Box<Checkpoint>>,
    gathering: Option<Box<Gathering>>,
}

/// All that an idle group keeps in memory.
#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    info: GroupInfo,
    /// Of the newest epoch. `None` while the device is locked out of it.
    key: Option<ContentKey>,
    /// What the next scheduled rotation is counted from.
    keyed_unix_s: u64,
    /// When an invitation last came that has not led to a seat. Here and below, a date in the future stands for
    /// one that was not known.
    invited_unix_s: Option<u64>,
    removed_unix_s: Option<u64>,
    /// Of a group that was cleared, in case the user is added again.
    #[serde(deserialize_with = "crate::rows::or_default")]
    cleared_roots: Option<Box<Roots>>,
    /// The stored copy of the one in `info`, which has no room at its end.
    #[serde(deserialize_with = "crate::rows::or_default")]
    is_title_stale: bool,
    /// From former members, and not yet opened.
    #[serde(deserialize_with = "crate::rows::or_default")]
    mailed_links: Vec<KeyLink>,
    /// The user was still a member when the group was cleared, so a pardon may bring it back.
    #[serde(deserialize_with = "crate::rows::or_default")]
    was_cleared_with_user: bool,
    /// The device has asked for the seats that it can give to recovery keys. No release before 0.8 did.
    #[serde(deserialize_with = "crate::rows::or_default")]
    has_looked_for_keys: bool,
    #[serde(deserialize_with = "crate::rows::or_default")]
    ownership: Ownership,
    /// The relays whose denial of the invitation the device has believed. The inbox keeps those of former groups too.
    #[serde(deserialize_with = "crate::rows::or_default")]
    denied_by: RelaySet,
}

/// The rest of the device, as a group sees it.
pub(super) struct Context<'a> {
    pub host: &'a mut dyn Host,
    pub settings: &'a Settings,
    pub account: &'a mut Account,
    pub changes: &'a mut Changes,
    pub lookups: &'a mut Lookups,
    pub pacing: &'a mut Pacing,
    pub offboardings: &'a mut Offboardings,
    pub followings: &'a mut crate::following::Followings,
    pub events: &'a mut VecDeque<Event>,
    pub next_move_for_welcome: &'a mut Time,
    pub is_mail_read: bool,
    pub is_mail_fresh: bool,
    pub first_unsent: Option<ChangeId>,
}

impl Group {
    pub fn new(mut summary: Summary) -> Group {
        summary.info.is_title_stale = summary.is_title_stale;
        let mut group = Group {
            summary,
            is_summary_stored: true,
            shown: None,
            is_reported_kept: false,
            is_watched: false,
            replica: None,
            catch_up: CatchUp::default(),
            lead_in: None,
            old_epochs: None,
            seeking: None,
            reclaimed_at: None,
            guests: Guests::default(),
            key_search: KeySearch::default(),
            wishes: BTreeMap::new(),
            is_leave_lodged: false,
            nudge: None,
            was_asked_to_sync: false,
            directories: BTreeMap::new(),
            upkeep: Upkeep::default(),
            lockout: None,
            checkpoint: None,
            gathering: None,
        };
        group.show();
        group.is_reported_kept = group.is_kept();
        group
    }

    /// A group of which the device knows only the id.
    pub fn unknown(group: GroupId) -> Group {
        let (status, title) = (Status::Joining, String::new());
        let info = GroupInfo {
            group,
            status,
            epoch: 0,
            fingerprint: Hash::ZERO,
            committer: None,
            title,
            role: None,
            is_leaving: false,
            is_title_stale: false,
            needs_upgrade: false,
            owner: None,
            kept_until_unix_s: None,
        };
        let summary = Summary {
            info,
            key: None,
            keyed_unix_s: 0,
            invited_unix_s: None,
            removed_unix_s: None,
            cleared_roots: None,
            is_title_stale: false,
            mailed_links: Vec::new(),
            was_cleared_with_user: false,
            has_looked_for_keys: false,
            ownership: Ownership::default(),
            denied_by: RelaySet::default(),
        };
        Group { is_summary_stored: false, ..Group::new(summary) }
    }

    pub fn id(&self) -> GroupId {
        self.summary.info.group
    }

    pub fn info(&self) -> &GroupInfo {
        &self.summary.info
    }

    pub fn is_seated(&self) -> bool {
        matches!(self.info().status, Status::Creating | Status::Member)
    }

    pub fn newest_key(&self, epoch: u64) -> Option<ContentKey> {
        self.summary.key.filter(|_| epoch == self.info().epoch)
    }

    pub fn is_current(&self) -> bool {
        self.summary.key.is_some() && !self.catch_up.is_behind()
    }

    pub fn may_seal(&self) -> bool {
        self.summary.key.is_some()
            && self.catch_up.may_seal()
            && !self.is_checking_recovery_key()
            && !self.info().needs_upgrade
    }

    /// Whether it is current, and the relay has answered the last sync.
    fn is_caught_up(&self) -> bool {
        self.is_current() && self.nudge.as_ref().is_none_or(|nudge| !nudge.awaits_epochs())
    }

    pub fn is_in_step(&self) -> bool {
        match self.info().status {
            Status::Creating => false,
            Status::Member => {
                self.is_current()
                    && !self.has_urgent_wishes()
                    && self.nudge.is_none()
                    && self.lead_in.is_none()
                    && !self.catch_up.is_relay_behind()
                    && !self.is_committing()
                    && self.guests.all.is_empty()
            }
            Status::Joining | Status::Removed => {
                self.seeking.as_ref().is_none_or(|seeking| seeking.is_settled())
            }
            Status::Deleted | Status::Forked => true,
        }
    }

    /// Whether the device has given up on a group that it never joined.
    pub fn is_forgotten(&self) -> bool {
        self.info().status == Status::Joining && self.seeking.is_none()
    }

    /// Keeps only that the group ended for this device, and in which epoch. Otherwise an old invitation and
    /// the Welcome that relays still hold would bring it back.
    pub fn clear(&mut self, host: &dyn Host, account: &Account) {
        if self.is_kept() {
            return self.summary_mut().ownership.is_cleared = true;
        }
        self.summary.ownership = Ownership::default();
        let GroupInfo { group, status, epoch, .. } = *self.info();
        let roots = (status == Status::Removed).then(|| Box::new(self.roots(host, account)));
        self.summary.was_cleared_with_user = self.has_kept_user(host, account);
        let summary = self.summary_mut();
        (summary.cleared_roots, summary.is_title_stale) = (roots, false);
        (summary.info, summary.key) =
            (GroupInfo { status, epoch, ..Group::unknown(group).summary.info }, None);
        (self.replica, self.guests) = (None, Guests::default());
    }

    fn roots(&mut self, host: &dyn Host, account: &Account) -> Roots {
        let held = self.member(host, account).map(Member::roots);
        held.or_else(|| self.summary.cleared_roots.as_deref().cloned()).unwrap_or_default()
    }

    pub fn is_cleared(&self) -> bool {
        self.info().status != Status::Joining && !self.holds_an_epoch() || self.summary.ownership.is_cleared
    }

    fn holds_an_epoch(&self) -> bool {
        self.info().fingerprint != Hash::ZERO
    }

    /// Roughly the kilobytes that the loaded state takes, or zero.
    pub fn weight(&self) -> usize {
        self.replica.as_ref().map_or(0, |replica| replica.weight())
    }

    /// Whether something may have been put off for want of the agreed date.
    pub fn needs_date(&self) -> bool {
        !self.wishes.is_empty()
            || self.seeking.is_some()
            || self.replica.as_ref().is_some_and(|replica| replica.committer.has_turn())
    }

    pub fn can_unload(&self) -> bool {
        self.replica.as_ref().is_some_and(|replica| !replica.committer.has_turn()) && self.wishes.is_empty()
    }

    pub fn write_state_now(&mut self) {
        self.replica.iter_mut().for_each(|replica| replica.write_now());
    }

    pub fn unload(&mut self) {
        self.replica = None;
    }

    /// Loads the MLS state if need be. `None` if the device has never had a seat.
    pub fn member(&mut self, host: &dyn Host, account: &Account) -> Option<&Member> {
        self.load(host, account).map(|replica| &replica.member)
    }

    pub fn sync(&mut self) {
        self.look_for_keys();
        match self.info().status {
            Status::Member => self.nudge = Some(Nudge::for_sync()),
            Status::Joining | Status::Removed => self.seek_urgently(),
            Status::Creating | Status::Deleted | Status::Forked => {}
        }
    }

    pub fn handle_connected(&mut self) {
        self.catch_up.handle_connected();
        self.catch_up.has_reconnected = self.info().status == Status::Deleted;
        self.key_search.retry.repeat();
        self.wishes.values_mut().for_each(|wish| wish.embargo_question.handle_connected());
        if let Some(replica) = self.acting_replica() {
            replica.committer.stop();
        }
        if let Some(seeking) = &mut self.seeking {
            seeking.handle_connected();
        }
        if let Some(nudge) = &mut self.nudge {
            nudge.handle_connected();
        }
        if self.is_kept() {
            self.sync();
        }
    }

    pub fn handle_reply(&mut self, context: &mut Context, reply: EpochReply) {
        let group = self.id();
        match reply {
            _ if self.info().status == Status::Forked => {}
            EpochReply::Prompt { .. } if self.info().needs_upgrade => {
                ask(context.host, group, EpochRequest::Decline)
            }
            EpochReply::Epochs { epochs, newest } => self.handle_epochs(context, &epochs, newest),
            EpochReply::Newest(epoch) => self.handle_relay_epoch(context, Some(epoch)),
            EpochReply::Welcome { seating, newest } => self.handle_welcome(context, &seating, newest),
            EpochReply::Prompt { epoch, claim, intents, .. } => {
                self.handle_prompt(context, epoch, claim, &intents)
            }
            EpochReply::Dismissed { intents_waiting } => self.handle_dismissed(context.host, intents_waiting),
            EpochReply::Promise { promise, mark } => {
                if let Some(replica) = self.acting_replica() {
                    replica.committer.handle_promise(context.host.federation(), promise, mark);
                }
            }
            EpochReply::Scarce { first } => self.handle_scarce(first),
            EpochReply::Enforced { epoch, by } => {
                context.events.push_back(Event::Enforced { group, epoch, by })
            }
            EpochReply::Fork(certificates) => self.handle_fork(context, &certificates),
            EpochReply::Denied(Denial::NotMember { epoch }) => {
                self.handle_relay_epoch(context, epoch);
                self.handle_no_seat(context, epoch);
                self.handle_lapse(context, epoch);
                if self.info().status == Status::Member {
                    self.catch_up.handle_answer(context.host);
                }
            }
            EpochReply::Denied(Denial::Invalid { slot, reason }) => {
                tracing::warn!(?group, slot, reason, "the relay refused a commit");
                if let Some(replica) = self.acting_replica() {
                    replica.committer.decline(context.host);
                }
            }
            EpochReply::Trimmed { notice, checkpoint } => self.handle_trimmed(context, &notice, checkpoint),
            EpochReply::Chapters(page) => self.handle_chapters(context, page),
            EpochReply::Doubted(_) if self.info().status == Status::Creating => self.vet_founders(context),
            EpochReply::Doubted(value) => self
                .acting_replica()
                .into_iter()
                .for_each(|held| held.committer.handle_doubt(context.host, value)),
            EpochReply::Embargo { user, epoch, stands } => {
                self.handle_embargo_answer(context, user, epoch, stands)
            }
            EpochReply::Queued => self.handle_queued(context),
            EpochReply::SlowDisks => self.handle_slow_disks(context.host),
            // The relay checks only so many new groups at once.
            EpochReply::Denied(Denial::CatchingUp) if self.info().status == Status::Creating => {
                self.catch_up.handle_answer(context.host)
            }
            EpochReply::Withheld(_)
            | EpochReply::Released(_)
            | EpochReply::Renew
            | EpochReply::Denied(Denial::CatchingUp | Denial::Unknown) => {}
        }
    }

    pub fn handle_directory(&mut self, context: &mut Context, user: UserId, directory: Directory) {
        if self.info().status == Status::Creating {
            return self.review_creation(context, user, directory);
        }
        self.vet(context, user, &directory);
        self.checkpoint.iter_mut().for_each(|checkpoint| checkpoint.handle_directory(user, &directory));
        self.directories.insert(user, (directory, context.host.clock().now));
    }

    /// For the committer alone. It need not know whether the user exists, since any majority has every revocation.
    pub fn vet(&mut self, context: &Context, user: UserId, directory: &Directory) {
        if let Some(replica) = self.acting_replica() {
            replica.committer.vetting.handle_directory(user, directory, context.host.clock().now);
        }
    }

    pub fn handle_posted(&mut self, context: &mut Context, digest: Hash, result: Result<(), Refusal>) {
        if let Some(seeking) = &mut self.seeking {
            seeking.handle_posted(digest, result.is_ok());
            self.guests.all.iter_mut().for_each(|guest| guest.handle_posted());
        }
        self.handle_intent_posted(context, digest, result);
    }

    /// Does whatever can be done now, and returns when to be called again without further input.
    pub fn advance(&mut self, context: &mut Context) -> Option<Time> {
        self.review_keeping(context);
        let deadlines = match self.info().status {
            _ if self.info().needs_upgrade || self.has_lapsed(context.host) => Vec::new(),
            Status::Creating => vec![self.advance_creation(context)],
            Status::Member => vec![
                self.advance_lockout(context),
                self.advance_key_search(context),
                self.advance_upkeep(context),
                self.advance_checkpoint(context),
                self.advance_catch_up(context),
                self.advance_gap(context),
                self.advance_lead_in(context),
                self.advance_wishes(context),
                self.advance_commit(context),
            ],
            Status::Joining | Status::Removed => vec![self.advance_joining(context)],
            Status::Deleted | Status::Forked => {
                self.compare_deletion(context.host);
                self.abandon_wishes(context);
                Vec::new()
            }
        };
        // It comes last, since no input follows a wish that has ended above.
        let offboard_at = self.advance_offboardings(context);
        let follow_at = self.advance_followings(context);
        if self.info().status == Status::Member {
            self.ask_about_old_epochs(context.host);
        }
        if self.info().status != Status::Creating
            && !self.wishes.values().any(|wish| wish.goal.is_in_every_group())
            && !(self.is_seated() && context.offboardings.may_remove_in(self.id()))
        {
            context.pacing.finish(self.id());
        }
        self.show();
        let write_at = self.store(context.host);
        deadlines.into_iter().chain([write_at, offboard_at, follow_at]).flatten().min()
    }

    /// Returns when the MLS state is due to be written, if that is left for later.
    fn store(&mut self, host: &mut dyn Host) -> Option<Time> {
        let (group, wants_watch) = (self.id(), self.is_seated() || self.seeking.is_some());
        match (std::mem::replace(&mut self.is_watched, wants_watch), wants_watch) {
            (false, true) => host.watch(group),
            (true, false) => host.unwatch(group),
            _ => {}
        }
        let write_at = self.replica.as_mut().and_then(|replica| replica.store(host));
        if self.is_forgotten() {
            host.rows_mut().delete(Table::Groups.of(&group));
        } else if !std::mem::replace(&mut self.is_summary_stored, true) {
            host.rows_mut().put(Table::Groups.of(&group), &self.summary);
        }
        // An intent goes to relays only once it is durable here.
        let are_durable = self.wishes.values().all(|wish| wish.intent.is_none() || wish.is_saved);
        if let Some(replica) = self.acting_replica() {
            replica.committer.send_accept(host, are_durable);
        }
        write_at
    }

    fn summary_mut(&mut self) -> &mut Summary {
        self.is_summary_stored = false;
        &mut self.summary
    }

    fn load(&mut self, host: &dyn Host, account: &Account) -> Option<&mut Replica> {
        if self.replica.is_none() && self.holds_an_epoch() {
            self.replica = Replica::load(host, account, self.id(), self.info().epoch)
                .inspect_err(|error| tracing::error!(group = ?self.id(), %error, "cannot load a group"))
                .ok()
                .map(Box::new);
        }
        self.replica.as_deref_mut()
    }

    /// The state through which the device follows and commits epochs now, if it is loaded.
    fn acting_replica(&mut self) -> Option<&mut Replica> {
        match self.seeking {
            Some(_) => self.guests.acting_replica(),
            None => self.replica.as_deref_mut(),
        }
    }
}

impl Context<'_> {
    fn rules_in_use(&self) -> u16 {
        tessellate_group::rules_in_use(self.settings.newest_rules, self.host.federation().features)
    }

    /// Tells the user's devices to look at the group, but for those known to be `revoked`.
    pub fn invite(&mut self, user: UserId, revoked: Vec<DeviceId>, group: GroupId, change: Option<ChangeId>) {
        let topic = Topic::Inbox(user);
        let record = sign_mail(self.host, self.account.identity(), topic, &Mail::invitation(group, revoked));
        self.changes.post(self.host, topic, record, change);
    }

    pub fn invite_own_user(&mut self, group: GroupId, change: Option<ChangeId>) {
        self.invite(self.account.identity().user(), self.account.directory.revoked_devices(), group, change);
    }
}

fn ask(host: &mut dyn Host, group: GroupId, request: EpochRequest) {
    host.send(Request::Epoch { group, request });
}
