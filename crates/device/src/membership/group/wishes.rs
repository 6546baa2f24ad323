//! The device's own requests in a group, from the app's call to the outcome of an intent.
//!
//! A wish is signed into an intent once, and that record is sent until the roster shows its outcome.
//! It is signed again only when the roster shows that the first can never be decided.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_group::{Action, Intent, InviteLink, Outcome, Progress, Reason, Role};
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, Hash, Refusal, Set, Time, Topic, UserId};

use super::{Context, Group, ask};
use crate::membership::changes::Part;
use crate::membership::retry::Retry;
use crate::membership::rows::Table;
use crate::membership::{ChangeId, Error, Host, Refused, Status};

const FIRST_NUDGE: Duration = Duration::from_millis(500);
const LONGEST_NUDGE: Duration = Duration::from_secs(8);
/// Nudges without a new epoch after which the device tries another relay.
const NUDGES_PER_RELAY: u32 = 5;
/// A sync waits this many answers for another member to commit the intents of others.
const POOL_ANSWERS_PER_SYNC: u32 = 4;
/// A key update is spoilt whenever the device's leaf changes before it is committed.
const MAX_REMAKES: u8 = 8;

#[derive(Serialize, Deserialize)]
pub(in crate::membership) enum Goal {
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
}

#[derive(Serialize, Deserialize)]
pub(in crate::membership) struct Wish {
    pub(super) goal: Goal,
    /// `None` for upkeep, which the app never hears of.
    change: Option<ChangeId>,
    record: Option<Bytes>,
    remakes: u8,
    #[serde(skip)]
    pub(super) intent: Option<Intent>,
    /// Whether the relay has been asked since the store was opened, and has not refused.
    #[serde(skip)]
    is_posted: bool,
}

/// Asks the relay for news and for the turn. A sync does so at once, and a wish when its outcome is late.
#[derive(Default)]
pub(super) struct Nudge {
    retry: Retry,
    awaits_epochs: bool,
    pool_answers_left: u32,
}

/// Wishes about the same subject go out one at a time, since relays keep no order between intents.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    User(UserId),
    Invites,
    Title,
    Keys,
    /// The user's own rights, on which every other wish depends.
    Everything,
}

impl Goal {
    fn subject(&self, own_user: UserId) -> Option<Subject> {
        Some(match self {
            Goal::Add { user, .. } | Goal::Act(Action::RemoveUser(user) | Action::SetRole { user, .. }) => {
                if *user == own_user {
                    Subject::Everything
                } else {
                    Subject::User(*user)
                }
            }
            Goal::Act(Action::Leave | Action::Delete) => Subject::Everything,
            Goal::Act(Action::CreateInvite { .. } | Action::RevokeInvite(_)) => Subject::Invites,
            Goal::SetTitle(_) => Subject::Title,
            Goal::Rotate => Subject::Keys,
            Goal::Create | Goal::Join(_) | Goal::Act(_) => return None,
        })
    }

    fn refused(&self, why: Refused) -> Part {
        match self {
            Goal::Add { user, .. } => Part::NotAdded { user: *user, why },
            _ => Part::Refused(why),
        }
    }
}

impl Nudge {
    pub fn for_sync() -> Nudge {
        Nudge { retry: Retry::default(), awaits_epochs: true, pool_answers_left: POOL_ANSWERS_PER_SYNC }
    }

    pub fn handle_connected(&mut self) {
        self.retry.hasten();
    }

    pub fn handle_epochs(&mut self) {
        self.awaits_epochs = false;
    }

    pub fn handle_pool(&mut self, intents_waiting: u32) {
        self.pool_answers_left =
            if intents_waiting == 0 { 0 } else { self.pool_answers_left.saturating_sub(1) };
    }
}

impl Group {
    pub fn wish(&mut self, context: &mut Context, goal: Goal, change: Option<ChangeId>) {
        let id = context.changes.next_id(context.host);
        change.into_iter().for_each(|change| context.changes.add_part(context.host, change));
        let wish = Wish { goal, change, record: None, remakes: 0, intent: None, is_posted: false };
        Table::Wishes.put(context.host, &(self.id(), id), &wish);
        self.wishes.insert(id, wish);
        // Wishes are read back through their group's row.
        self.is_summary_stored = false;
    }

    pub fn restore_wish(&mut self, id: u64, mut wish: Wish) {
        wish.intent = wish.record.as_ref().and_then(|record| Intent::parse(self.id(), record).ok());
        self.wishes.insert(id, wish);
    }

    pub(super) fn advance_wishes(&mut self, context: &mut Context) -> Option<Time> {
        self.confirm_seat(context);
        while self.is_current() && self.sign_wishes(context) {}
        self.sign_rejoin(context);
        if !self.upkeep.is_resetting() && self.wishes.values().all(|wish| wish.intent.is_some()) {
            self.directories.clear();
        }
        self.advance_nudge(context)
    }

    /// Ends the wishes that asked only for a seat.
    pub(super) fn handle_seated(&mut self, context: &mut Context) {
        let (group, epoch) = (self.id(), self.info().epoch);
        for id in self.wish_ids(|wish| matches!(wish.goal, Goal::Create | Goal::Join(_))) {
            if let Wish { goal: Goal::Join(_), change, .. } = self.wishes[&id] {
                context.invite(context.account.identity().user(), group, change);
            }
            self.end_wish(context, id, Part::Committed { epoch });
        }
    }

    /// A device that accepts an invite link while it thinks itself a member may have been removed since.
    fn confirm_seat(&mut self, context: &mut Context) {
        let Some(wish) = self.wishes.values_mut().rfind(|wish| matches!(wish.goal, Goal::Join(_))) else {
            return;
        };
        if !std::mem::replace(&mut wish.is_posted, true) {
            self.sync();
        } else if self.is_current() && self.nudge.as_ref().is_none_or(|nudge| !nudge.awaits_epochs) {
            self.handle_seated(context);
        }
    }

    /// Ends the wishes that the epoch just entered has decided.
    pub(super) fn settle_wishes(&mut self, context: &mut Context) {
        let (group, epoch) = (self.id(), self.info().epoch);
        for id in self.wish_ids(|wish| wish.intent.is_some()) {
            let (Some(replica), Some(wish)) = (&self.replica, self.wishes.get_mut(&id)) else { continue };
            let roster = replica.member.roster();
            let part = match (wish.intent.as_ref().map(|intent| roster.progress(intent)), &wish.goal) {
                (None | Some(Progress::Waiting | Progress::Early), _) => continue,
                (Some(Progress::Expired), _) => {
                    wish.unsign(context.host, group, id);
                    continue;
                }
                (Some(Progress::Decided(Outcome::Refused(Reason::BadKeyUpdate))), _)
                    if wish.remakes < MAX_REMAKES =>
                {
                    wish.remakes += 1;
                    wish.unsign(context.host, group, id);
                    continue;
                }
                (Some(Progress::Decided(_)), Goal::Act(Action::Revoke(revocation)))
                    if roster.seat(revocation.device).is_none() =>
                {
                    Part::Done
                }
                (Some(Progress::Decided(Outcome::Refused(reason))), goal) => goal.refused(reason.into()),
                (Some(Progress::Decided(Outcome::Committed { left_out })), goal) => {
                    match (left_out.first(), goal) {
                        (Some((_, reason)), Goal::Add { user, .. }) => {
                            // No Welcome will wake these devices, and they can now seat themselves.
                            context.invite(*user, group, None);
                            Part::PartlyAdded { epoch, user: *user, why: (*reason).into() }
                        }
                        _ => Part::Committed { epoch },
                    }
                }
            };
            self.end_wish(context, id, part);
        }
        if let Some(nudge) = &mut self.nudge {
            nudge.retry = Retry::after(context.host, 2 * FIRST_NUDGE);
        }
    }

    /// Ends every wish, since the device has lost its seat or the group has ended.
    pub(super) fn abandon_wishes(&mut self, context: &mut Context) {
        let status = self.info().status;
        for id in self.wish_ids(|wish| status != Status::Removed || !matches!(wish.goal, Goal::Join(_))) {
            let own_user = context.account.identity().user();
            let is_user_gone =
                self.replica.as_ref().is_some_and(|held| held.member.roster().role(own_user).is_none());
            let part = match (&self.wishes[&id].goal, status) {
                (goal, Status::Forked) => goal.refused(Refused(Error::Forked.to_string())),
                (Goal::Act(Action::Revoke(_)), _) if is_user_gone || status == Status::Deleted => Part::Done,
                (goal, Status::Deleted) => goal.refused(Reason::Deleted.into()),
                (goal, _) => goal.refused(Reason::NotMember.into()),
            };
            self.end_wish(context, id, part);
        }
        self.nudge = None;
        self.upkeep = Default::default();
        self.directories.clear();
        self.replica.iter_mut().for_each(|replica| replica.committer.stop());
    }

    pub(super) fn handle_intent_refused(&mut self, context: &mut Context, digest: Hash, refusal: Refusal) {
        let topic = Topic::Intents(self.id());
        let names = |record: &Bytes| Record::digest(&topic, record) == digest;
        let Some((&id, wish)) =
            self.wishes.iter_mut().find(|(_, wish)| wish.record.as_ref().is_some_and(names))
        else {
            return;
        };
        match refusal {
            // No relay would take this record, so none can hold it.
            Refusal::TooLarge { .. } | Refusal::Malformed(_) => {
                let part = wish.goal.refused(Refused(refusal.to_string()));
                self.end_wish(context, id, part);
            }
            // Only an epoch can end the wish. The next nudge fetches it, and sends the record again.
            _ => wish.is_posted = false,
        }
    }

    pub(super) fn rejoin_wish(&self) -> Option<&Wish> {
        self.wishes.values().find(|wish| matches!(wish.goal, Goal::Act(Action::Rejoin(_))))
    }

    pub(super) fn wish_ids(&self, wanted: impl Fn(&Wish) -> bool) -> Vec<u64> {
        self.wishes.iter().filter(|(_, wish)| wanted(wish)).map(|(id, _)| *id).collect()
    }

    pub(super) fn end_wish(&mut self, context: &mut Context, id: u64, part: Part) {
        let Some(wish) = self.wishes.remove(&id) else { return };
        wish.withdraw(context.host, self.id());
        Table::Wishes.delete(context.host, &(self.id(), id));
        context
            .events
            .extend(wish.change.and_then(|change| context.changes.end_part(context.host, change, part)));
    }

    /// Signs each wish that has what it needs and follows no other. Returns whether one ended instead.
    fn sign_wishes(&mut self, context: &mut Context) -> bool {
        let own_user = context.account.identity().user();
        let mut earlier: Set<Subject> = Set::default();
        let mut ready = Vec::new();
        for (id, wish) in &self.wishes {
            let is_held_back = wish.goal.subject(own_user).is_some_and(|subject| {
                let follows = earlier.contains(&Subject::Everything)
                    || subject == Subject::Everything && !earlier.is_empty();
                !earlier.insert(subject) || follows
            });
            if wish.intent.is_none() && !is_held_back {
                ready.push(*id);
            }
        }
        // One change's adds wait for each other's lookups, so that they share a commit.
        let mut incomplete = Set::default();
        for id in &ready {
            if let Wish { goal: Goal::Add { user, .. }, change, .. } = &self.wishes[id]
                && !self.directories.contains_key(user)
            {
                context.lookups.want(*user, self.id());
                incomplete.extend((!context.lookups.is_in_doubt(*user)).then_some(*change));
            }
        }
        ready.retain(|id| !incomplete.contains(&self.wishes[id].change));
        let wishes = self.wishes.len();
        for id in ready {
            match self.action_for(context, id) {
                Ok(Some(action)) => self.sign(context, id, action),
                Ok(None) => {}
                Err(why) => self.end_wish(context, id, self.wishes[&id].goal.refused(why)),
            }
        }
        self.wishes.len() < wishes
    }

    /// A device that is locked out can sign nothing else.
    fn sign_rejoin(&mut self, context: &mut Context) {
        for id in
            self.wish_ids(|wish| wish.intent.is_none() && matches!(wish.goal, Goal::Act(Action::Rejoin(_))))
        {
            self.sign(context, id, Action::Rejoin(context.account.keyring.last_resort().clone()));
        }
    }

    /// `None` while the action cannot be made yet.
    fn action_for(&mut self, context: &mut Context, id: u64) -> Result<Option<Action>, Refused> {
        let group = self.id();
        let title = match &self.wishes[&id] {
            Wish { goal: Goal::Create | Goal::Join(_), .. } => return Ok(None),
            Wish { goal: Goal::Act(action), .. } => return Ok(Some(action.clone())),
            Wish { goal: Goal::Add { user, role }, change, .. } => {
                let Some(directory) = self.directories.remove(user) else { return Ok(None) };
                if directory.records().is_empty() {
                    return Err(Refused(format!("no user {user} has published keys")));
                }
                context.invite(*user, group, *change);
                return Ok(Some(directory.add(*role, context.host.clock().unix_s, context.host.rng())));
            }
            Wish { goal: Goal::SetTitle(title), .. } => Some(title.clone()),
            Wish { goal: Goal::Rotate, .. } => None,
        };
        let Some(replica) = self.load(context.host, context.account) else { return Ok(None) };
        let action = match title {
            Some(title) => replica.member.set_title(&title, context.host.rng()),
            None => {
                replica.note_new_secrets();
                replica.member.update_key(context.host.rng())
            }
        };
        action.map(Some).map_err(|error| Refused(error.to_string()))
    }

    fn sign(&mut self, context: &mut Context, id: u64, action: Action) {
        let (group, epoch) = (self.id(), self.info().epoch);
        let Some(wish) = self.wishes.get_mut(&id) else { return };
        let intent = Intent::sign(context.account.identity(), group, epoch, action, context.host.rng());
        (wish.record, wish.intent) = (Some(intent.record().clone()), Some(intent));
        Table::Wishes.put(context.host, &(group, id), wish);
        wish.post(context.host, group);
        self.nudge
            .get_or_insert(Nudge { retry: Retry::after(context.host, 2 * FIRST_NUDGE), ..Nudge::default() });
    }

    fn advance_nudge(&mut self, context: &mut Context) -> Option<Time> {
        let (group, from, is_committing) = (self.id(), self.info().epoch + 1, self.is_committing());
        if self.wishes.is_empty() {
            self.nudge.take_if(|nudge| !nudge.awaits_epochs && nudge.pool_answers_left == 0);
        } else if self.wishes.values().any(|wish| wish.intent.is_some()) {
            self.nudge.get_or_insert_default();
        }
        let nudge = self.nudge.as_mut()?;
        if nudge.retry.fire(context.host, FIRST_NUDGE, LONGEST_NUDGE) {
            if nudge.retry.calls_for_another_relay(NUDGES_PER_RELAY) {
                context.host.change_relay();
                // The relay that took them may be the only one that holds them.
                self.wishes.values_mut().for_each(|wish| wish.is_posted = false);
            }
            self.wishes
                .values_mut()
                .filter(|wish| !wish.is_posted)
                .for_each(|wish| wish.post(context.host, group));
            ask(context.host, group, EpochRequest::Fetch { from, leaf: None });
            if is_committing {
                nudge.handle_pool(0);
            } else {
                ask(context.host, group, EpochRequest::Volunteer { has_own_commit: false, leaf: None });
            }
        }
        Some(nudge.retry.at())
    }
}

impl Wish {
    fn post(&mut self, host: &mut dyn Host, group: GroupId) {
        if let Some(record) = &self.record {
            // The outbox may still hold it from before a restart.
            self.withdraw(host, group);
            host.post(Topic::Intents(group), record.clone());
            self.is_posted = true;
        }
    }

    fn withdraw(&self, host: &mut dyn Host, group: GroupId) {
        let topic = Topic::Intents(group);
        self.record.iter().for_each(|record| host.withdraw(topic, Record::digest(&topic, record)));
    }

    fn unsign(&mut self, host: &mut dyn Host, group: GroupId, id: u64) {
        self.withdraw(host, group);
        (self.record, self.intent) = (None, None);
        Table::Wishes.put(host, &(group, id), self);
    }
}
