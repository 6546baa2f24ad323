//! Turning wishes into intents, each as soon as it has what it needs and no earlier wish is in its way.

use tessellate_group::{Action, Identity, Intent, Reason, Renewals, Role};
use tessellate_wire::{Set, Time, Topic, UserId};

use super::embargo::can_spread_lifts;
use super::nudge::Nudge;
use super::wishes::Wish;
use super::{Context, Goal, Group};
use crate::changes::Part;
use crate::refused::HAS_PUBLISHED;
use crate::rows::Table;
use crate::{ChangeId, OwedLifts, Refused};

/// Wishes in the same lane go out one at a time, since relays keep no order between intents.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    User(UserId),
    Invites,
    Title,
    Name,
    Keys,
    /// Other wishes may be waiting for it.
    Undeletion,
    Purges,
    /// The user's own rights, on which every other wish depends.
    Everything,
}

impl Group {
    /// Goes on while the device is locked out, so that locking an admin out does not put off a removal.
    pub(super) fn sign_wishes(&mut self, context: &mut Context) {
        while !self.catch_up.is_behind() && (self.sign_ready(context) || self.announce_rules(context)) {}
    }

    /// Signs each wish that has what it needs and follows no other. Returns whether one ended instead.
    fn sign_ready(&mut self, context: &mut Context) -> bool {
        self.prepare_for_owner(context);
        self.prepare_for_purge(context);
        let own_user = context.account.identity().user();
        if self.wishes.values().any(|wish| {
            wish.goal.ends_any_embargo_on().is_some()
                || wish.goal.ends_writing(own_user) && self.wishes.len() > 1
                || matches!(wish.goal, Goal::Act(Action::RevokeInvite(_)))
        }) {
            self.load(context.host, context.account);
        }
        let mut earlier: Set<Lane> = Set::default();
        let (mut ready, mut follows_removal) = (Vec::new(), false);
        // Its snapshot may take long, and an older link must not stay open for that.
        let mut is_link_waiting = false;
        let (mut overtaken, mut embargoed): (Vec<u64>, Set<u64>) = Default::default();
        let (owed, mut has_rivals, mut has_residue, mut is_heeded) =
            (context.host.awaiting_lifts(self.id()), None, None, None);
        let is_posting_lift = context.changes.is_posting_to(Topic::Lifts(self.id()));
        let roster = self.replica.as_ref().map(|replica| replica.member.roster());
        let is_barrier = |goal: &Goal| goal.lane(own_user) == Some(Lane::Everything);
        let goals = self.wishes.iter().map(|(id, wish)| (id, &wish.goal));
        let pressing: Vec<_> =
            goals.filter(|(_, goal)| goal.shuts_out_a_reader() || is_barrier(goal)).collect();
        let shutting_out = self.wishes.iter().filter(|(_, wish)| wish.goal.shuts_out_a_reader());
        let first_shutting_out =
            shutting_out.map(|(id, wish)| wish.asked_as(*id)).chain(context.first_unsent).min();
        let (hopeless_until, mut follows_hopeless) = (self.own_end_is_hopeless_until(own_user), false);
        for (id, wish) in &self.wishes {
            earlier.extend((follows_hopeless && *id == hopeless_until).then_some(Lane::Everything));
            let is_held_back = if *id < hopeless_until && wish.goal.ends_writing(own_user) {
                std::mem::replace(&mut follows_hopeless, true) || !earlier.is_empty()
            } else {
                wish.goal.lane(own_user).is_some_and(|lane| {
                    let follows = earlier.contains(&Lane::Everything)
                        || lane == Lane::Everything && !earlier.is_empty();
                    !(earlier.insert(lane) || is_link_waiting && self.revokes_an_open_link(&wish.goal))
                        || follows
                })
            };
            // Signed any sooner, a new link would be ended by the removal that was asked before it.
            let awaits_removal = follows_removal && wish.goal.lane(own_user) == Some(Lane::Invites);
            // And a text would be sealed with a key that the removed reader has.
            let awaits_removal = awaits_removal
                || matches!(wish.goal, Goal::SetTitle(_) | Goal::SetName(_))
                    && first_shutting_out.is_some_and(|first| first < wish.asked_as(*id));
            follows_removal |= wish.goal.is_removal();
            // A newcomer must get neither the boards nor their titles.
            let is_held_back = is_held_back || wish.goal.shares() && earlier.contains(&Lane::Purges);
            // The device's earlier work would be refused, and it could not send that again.
            let awaits_outbox = wish.intent.is_none()
                && wish.goal.ends_writing(own_user)
                && context.host.is_sending(self.id());
            let later = || pressing.iter().filter(|(other, _)| *other > id).map(|(_, goal)| *goal);
            let follows_barrier = || later().skip_while(|goal| !is_barrier(goal)).skip(1);
            let is_of_member = |user| roster.is_some_and(|roster| roster.role(user).is_some());
            let mut awaits_lift = wish.intent.is_none()
                && (wish.goal.must_follow_lifts(own_user, &owed)
                    || is_posting_lift
                        && (is_barrier(&wish.goal) && !matches!(wish.goal, Goal::Act(Action::Delete))
                            || wish.goal.ends_any_embargo_on().is_some_and(is_of_member)));
            if !matches!(wish.goal, Goal::Add { .. })
                && wish.goal.ends_any_embargo_on().is_some_and(|user| user != own_user)
            {
                let is_in_the_way = (later().filter(|goal| goal.lane(own_user) == wish.goal.lane(own_user)))
                    .chain(follows_barrier())
                    .any(Goal::shuts_out_a_reader);
                overtaken.extend(
                    (is_in_the_way && wish.intent.is_none() && wish.goal.must_follow_lifts(own_user, &owed))
                        .then_some(*id),
                );
            } else {
                awaits_lift &= !later().any(Goal::shuts_out_a_reader);
            }
            awaits_lift |= wish.awaits_embargo_answer(context, roster);
            let mut awaits_snapshot = || {
                if !wish.goal.shares()
                    || self.adds_a_member(&wish.goal)
                    || context.host.may_share(self.id(), *id)
                {
                    return false;
                }
                is_link_waiting |= matches!(wish.goal, Goal::Invite { .. });
                // The removal of the user who has yet to be added shuts out nobody by going first.
                let is_overtaken = later()
                    .filter(|goal| {
                        !wish.goal.adds_whom_it_removes(goal) || context.host.knows_of_residue(self.id())
                    })
                    .any(|goal| wish.goal.must_precede(goal, context.account.identity()))
                    || follows_barrier().any(Goal::shuts_out_a_reader);
                // The device may have yet to read a deletion, and a moment of membership is enough to read under it.
                overtaken.extend(is_overtaken.then_some(*id));
                let own = context.account.identity().device();
                // Another admin that took over would not know of a deletion that has yet to be saved.
                if let Some(user) = wish.goal.may_embargo(context.host)
                    && !is_overtaken
                    && can_spread_lifts(context.host)
                    && *is_heeded.get_or_insert_with(|| self.all_admins_heed_embargoes(own))
                    && !context.host.is_sending(self.id())
                {
                    context.host.foresee_embargo(
                        self.id(),
                        *has_rivals.get_or_insert_with(|| self.has_many_admins()),
                    );
                    embargoed.insert(*id);
                    return self.embargo_at(user).is_some_and(|at| context.host.clock().now < at)
                        && !*has_residue.get_or_insert_with(|| context.host.knows_of_residue(self.id()));
                }
                true
            };
            if wish.intent.is_none()
                && !is_held_back
                && !awaits_removal
                && !awaits_outbox
                && !awaits_lift
                && !awaits_snapshot()
            {
                ready.push(*id);
            }
        }
        let (wishes, mut incomplete) = (self.wishes.len(), Set::default());
        for id in overtaken {
            let why =
                Refused("a removal was asked for before the board was free of its deleted content".into());
            self.end_wish(context, id, self.wishes[&id].goal.refused(why));
        }
        for id in ready.extract_if(.., |id| self.keeps_removal_waiting(context, *id)).collect::<Vec<_>>() {
            let why = Refused("the user's removal was asked for before its keys could be looked up".into());
            self.end_wish(context, id, self.wishes[&id].goal.refused(why));
        }
        ready.retain(|id| match self.is_seating_needed(context, *id) {
            Some(false) => {
                self.end_wish(context, *id, Part::Done);
                false
            }
            is_needed => is_needed.is_some(),
        });
        // One change's adds wait for each other's lookups, so that they share a commit.
        let patient = embargoed.iter().filter(|id| !ready.contains(id));
        incomplete.extend(patient.filter_map(|id| self.wishes.get(id)).map(|wish| wish.change));
        for wish in ready.iter().map(|id| &self.wishes[id]) {
            if let Some(user) = wish.goal.looks_up().filter(|user| !self.directories.contains_key(user)) {
                context.lookups.want(user, self.id());
                incomplete.extend((!context.lookups.is_in_doubt(user)).then_some(wish.change));
            }
        }
        ready.retain(|id| !incomplete.contains(&self.wishes[id].change));
        let mut has_ended = self.wishes.len() < wishes;
        let is_shared = ready.iter().any(|id| self.wishes[id].goal.shares());
        let renewals = if is_shared { context.host.renewals(self.id()) } else { Renewals::default() };
        for id in ready {
            if self.is_already_met(id) {
                self.end_wish(context, id, Part::Done);
            } else {
                match self.action_for(context, id) {
                    Ok(Some(action)) if embargoed.contains(&id) => {
                        self.sign(context, id, action, &renewals.clone().with_embargo())
                    }
                    Ok(Some(action)) if self.is_adding_owner(id) => {
                        self.sign(context, id, action, &renewals.clone().for_owner())
                    }
                    Ok(Some(action)) => self.sign(context, id, action, &renewals),
                    Ok(None) => {}
                    Err(why) => self.end_wish(context, id, self.wishes[&id].goal.refused(why)),
                }
            }
            has_ended |= !self.wishes.contains_key(&id);
        }
        has_ended
    }

    /// The last admin's leave or demotion will be refused. So the removals that follow it need not wait, as it does, for
    /// the edits that they are to shield. Returns the first wish that could change that outcome, and so must wait.
    pub(super) fn own_end_is_hopeless_until(&self, own_user: UserId) -> u64 {
        let is_harmless = |goal: &Goal| match (goal, goal.lane(own_user)) {
            (_, Some(Lane::Everything)) => goal.ends_writing(own_user),
            (Goal::Add { role, .. } | Goal::Act(Action::SetRole { role, .. }), _) => *role < Role::Admin,
            (_, Some(Lane::User(_) | Lane::Invites)) => goal.shuts_out_a_reader(),
            _ => true,
        };
        let is_ending = self.wishes.values().any(|wish| wish.goal.ends_writing(own_user));
        let users = self.replica.iter().filter(|_| is_ending).flat_map(|it| it.member.roster().users());
        if !users.filter(|(_, role)| *role == Role::Admin).map(|(user, _)| user).eq([own_user]) {
            return 0;
        }
        self.wishes.iter().find(|(_, wish)| !is_harmless(&wish.goal)).map_or(u64::MAX, |(id, _)| *id)
    }

    /// Whether the wish waits for the directory of a user whose removal follows it. Edits wait for that removal.
    fn keeps_removal_waiting(&self, context: &Context, id: u64) -> bool {
        self.wishes[&id].goal.looks_up().is_some_and(|user| {
            !self.directories.contains_key(&user)
                && context.lookups.is_overdue(user)
                && self.wishes.range(id..).any(|(_, later)| later.goal.removes(user))
        })
    }

    /// That lets in no newcomer, since it gives way to any removal of the user that the device has yet to hear of.
    fn adds_a_member(&self, goal: &Goal) -> bool {
        matches!((goal, &self.replica), (Goal::Add { user, .. }, Some(replica))
            if replica.member.roster().role(*user).is_some())
    }

    pub(super) fn revokes_an_open_link(&self, goal: &Goal) -> bool {
        matches!((goal, &self.replica), (Goal::Act(Action::RevokeInvite(link)), Some(replica))
            if replica.member.roster().invites().any(|(open, _)| open == *link))
    }

    /// Another of the user's devices, or a relay, may have brought a revocation while this wish waited.
    pub(super) fn is_already_met(&self, id: u64) -> bool {
        let roster = self.replica.as_ref().map(|replica| replica.member.roster());
        matches!((&self.wishes[&id].goal, roster), (Goal::Act(Action::Revoke(revocation)), Some(roster))
            if roster.upholds(revocation) && !roster.seats_any_disowned_by(revocation))
            || matches!(&self.wishes[&id].goal, Goal::Act(Action::Purge(boards)) if boards.is_empty())
    }

    /// `None` while the action cannot be made yet.
    fn action_for(&mut self, context: &mut Context, id: u64) -> Result<Option<Action>, Refused> {
        let group = self.id();
        let title = match &self.wishes[&id] {
            Wish { goal: Goal::Create | Goal::Join(_) | Goal::CheckRecoveryKey, .. } => return Ok(None),
            // The directory decides first, so that no group takes a revocation that relays refuse.
            Wish { goal: Goal::Act(Action::Revoke(_)), .. }
                if context.changes.is_posting_to(context.account.keys_topic()) =>
            {
                return Ok(None);
            }
            Wish { goal: Goal::Act(Action::Revoke(revocation)), .. }
                if revocation.user() == context.account.identity().user()
                    && !context.account.directory.upholds(revocation) =>
            {
                return Err(Reason::BadRevocation.into());
            }
            Wish { goal, .. }
                if goal.is_in_every_group()
                    && !context.host.holds_back_work(group)
                    && !context.pacing.may_start(group, context.host.clock().now) =>
            {
                return Ok(None);
            }
            wish if wish.awaits_offboarding(context.offboardings, group) => return Ok(None),
            Wish { goal: Goal::Act(action), .. } if self.is_too_old_for(action) => return Ok(None),
            Wish { goal: Goal::Act(action @ Action::Purge(boards)), trashed, .. } => {
                let purge = crate::Purge { boards: boards.clone(), trashed: trashed.clone() };
                return Ok(context.host.may_purge(group, purge).transpose()?.map(|()| action.clone()));
            }
            Wish { goal: Goal::Act(action), .. } => return Ok(Some(action.clone())),
            Wish { goal: Goal::Invite { action, valid_for_s }, .. } => {
                let Some(unix_s) = context.host.date() else { return Ok(None) };
                let mut action = action.clone();
                if let Action::CreateInvite { expires_unix_s, .. }
                | Action::CreateInviteOnTerms { expires_unix_s, .. } = &mut action
                {
                    // The date counts whole seconds, and the present one is partly over.
                    *expires_unix_s = Some((unix_s + 1).saturating_add(*valid_for_s));
                }
                return Ok(Some(action));
            }
            &Wish { goal: Goal::Add { user, role }, change, .. } => {
                let Some(unix_s) = context.host.date() else { return Ok(None) };
                self.load(context.host, context.account);
                let Some((directory, _)) = self.directories.get(&user) else { return Ok(None) };
                if directory.records().is_empty() || directory.ending().is_some() {
                    self.directories.remove(&user);
                    return Err(Refused(format!("no user {user} {HAS_PUBLISHED}")));
                }
                if self.is_member_as_other(user, role) {
                    return Err(Reason::AlreadyMember.into());
                }
                context.invite(user, directory.revoked_devices(), group, change);
                let add = directory.add(role, unix_s, context.host.rng());
                let add = self.with_key_if_room(context, add, role);
                return Ok(Some(self.fit_to_record(context, add, change)));
            }
            Wish { goal: Goal::SeatDevices { user, .. } | Goal::SeatRecoveryKey(user), .. } => {
                let date = context.host.date().filter(|_| self.directories.contains_key(user));
                let Some(unix_s) = date else { return Ok(None) };
                return self
                    .seating_action(context, id, unix_s)
                    .map(Some)
                    .ok_or(Reason::AlreadyMember.into());
            }
            _ if self.summary.key.is_none() => return Ok(None),
            Wish { goal: Goal::SetName(name), .. } => {
                let name = name.clone();
                let Some(member) = self.member(context.host, context.account) else { return Ok(None) };
                let action = member.set_name(&name, context.host.rng());
                return action.map(Some).map_err(|error| Refused(error.to_string()));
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

    /// The rotations that were asked for right after this one, if it has lost a race or a seat has lately needed new
    /// keys. Running copies of a device would otherwise leave each other behind until their allowance is spent.
    fn rotations_following(&self, id: u64, now: Time) -> Vec<u64> {
        let asked = self.wishes.range(id..).filter(|(_, wish)| wish.goal.keeps_order());
        let mut rotations = asked.take_while(|(_, wish)| matches!(wish.goal, Goal::Rotate));
        let may_have_copies = |wish: &Wish| wish.remakes > 0 || now < self.upkeep.checkpoints_resume_at;
        let is_shared = rotations.next().is_some_and(|(first, wish)| *first == id && may_have_copies(wish));
        rotations.map(|(later, _)| *later).filter(|_| is_shared).collect()
    }

    fn sign(&mut self, context: &mut Context, id: u64, action: Action, renewals: &Renewals) {
        let (group, epoch) = (self.id(), self.info().epoch);
        let also_serves = self.rotations_following(id, context.host.clock().now);
        let Some(wish) = self.wishes.get_mut(&id) else { return };
        wish.also_serves = also_serves;
        let clock = context.host.clock();
        let looked_up = wish.goal.looks_up().and_then(|user| self.directories.remove(&user));
        let looked_up_unix_s =
            looked_up.map(|(_, at)| clock.unix_s.saturating_sub((clock.now - at).as_secs()));
        let renewals = if wish.goal.shares() { renewals.clone() } else { Renewals::default() };
        let identity = context.account.identity();
        let intent =
            Intent::sign_as(identity, group, epoch, action, wish.request(), looked_up_unix_s, renewals);
        (wish.record, wish.intent) = (Some(intent.record().clone()), Some(intent));
        wish.note_digest(group);
        context.host.rows_mut().put(Table::Wishes.of(&(group, id)), wish);
        wish.post(context.host, group);
        self.nudge.get_or_insert_with(|| Nudge::for_wish(context.host));
    }
}

impl Wish {
    /// Its place in the order of the app's calls. Wishes and changes draw their ids from one counter.
    fn asked_as(&self, id: u64) -> ChangeId {
        self.change.unwrap_or(ChangeId(id))
    }
}

impl Goal {
    /// Whether it changes the user's devices, as like wishes do in all its other groups.
    pub(super) fn is_in_every_group(&self) -> bool {
        matches!(self, Goal::Act(Action::Revoke(_) | Action::AddDevice(_)))
    }

    /// Whether it lets a newcomer in.
    fn shares(&self) -> bool {
        matches!(self, Goal::Add { .. } | Goal::Invite { .. })
    }

    pub(super) fn ends_writing(&self, own_user: UserId) -> bool {
        match self {
            Goal::Act(Action::Leave | Action::Retire(_)) => true,
            Goal::Act(
                Action::RemoveUser(user)
                | Action::RemoveUserKeepingLinks(user)
                | Action::SetRole { user, role: Role::Viewer },
            ) => *user == own_user,
            _ => false,
        }
    }

    /// Whether it could leave these users with no admin to lift their embargo, or end before they can read.
    fn must_follow_lifts(&self, own_user: UserId, owed: &OwedLifts) -> bool {
        let is_owed = |user: &UserId| owed.users.iter().any(|it| it.user == *user);
        match self {
            Goal::Act(Action::SetRole { user, role: Role::Admin } | Action::SetOwner(user))
                if is_owed(user) =>
            {
                true
            }
            Goal::Add { user, .. } => is_owed(user),
            _ if owed.await_keys => false,
            Goal::Act(Action::Delete) => false,
            // A relay's word alone must not keep the user from leaving.
            _ => {
                self.lane(own_user) == Some(Lane::Everything)
                    && owed.users.iter().any(|it| it.change.is_some())
            }
        }
    }

    /// Whether it waits for an earlier change to the user's own rights.
    pub(super) fn keeps_order(&self) -> bool {
        matches!(self, Goal::Join(_)) || self.lane(UserId([0; 32])).is_some()
    }

    fn is_removal(&self) -> bool {
        matches!(self, Goal::Act(Action::RemoveUser(_) | Action::RemoveDevice(_) | Action::Revoke(_)))
    }

    pub(super) fn shuts_out_a_reader(&self) -> bool {
        self.is_removal()
            || matches!(self, Goal::Act(Action::RemoveUserKeepingLinks(_) | Action::RevokeInvite(_)))
    }

    /// Whether an add or a link cannot go on waiting for its snapshot, since this later removal would otherwise overtake it
    /// and change its outcome.
    fn must_precede(&self, removal: &Goal, own: &Identity) -> bool {
        let ends_this_device = match removal {
            Goal::Act(Action::Revoke(revocation)) => revocation.disowns(&own.credential),
            Goal::Act(Action::RemoveDevice(device)) => *device == own.device(),
            _ => false,
        };
        ends_this_device || self.is_undone_by(removal, own.user())
    }

    fn adds_whom_it_removes(&self, removal: &Goal) -> bool {
        matches!(self, Goal::Add { user, .. } if removal.removes(*user))
    }

    fn removes(&self, user: UserId) -> bool {
        matches!(self, Goal::Act(Action::RemoveUser(it) | Action::RemoveUserKeepingLinks(it)) if *it == user)
    }

    /// Whether this later removal takes back an add or a link.
    fn is_undone_by(&self, removal: &Goal, own_user: UserId) -> bool {
        match (self, removal) {
            (_, Goal::Act(Action::Delete)) => true,
            (Goal::Add { user, .. }, Goal::Act(Action::RemoveUserKeepingLinks(removed))) => user == removed,
            _ if !removal.is_removal() => false,
            (Goal::Add { .. }, _) => self.lane(own_user) == removal.lane(own_user),
            // A removal ends earlier links, but the use of a link code does not.
            (_, Goal::Act(Action::Revoke(revocation))) => !revocation.is_of_code(),
            _ => removal.lane(own_user) != Some(Lane::Everything),
        }
    }

    fn lane(&self, own_user: UserId) -> Option<Lane> {
        Some(match self {
            Goal::Add { user, .. }
            | Goal::Act(
                Action::RemoveUser(user)
                | Action::RemoveUserKeepingLinks(user)
                | Action::SetOwner(user)
                | Action::SetRole { user, .. },
            ) => {
                if *user == own_user {
                    Lane::Everything
                } else {
                    Lane::User(*user)
                }
            }
            Goal::SeatDevices { user, .. } | Goal::SeatRecoveryKey(user) => Lane::User(*user),
            Goal::Act(Action::Leave | Action::Delete | Action::Notice(_)) | Goal::CheckRecoveryKey => {
                Lane::Everything
            }
            Goal::Invite { .. } | Goal::Act(Action::CreateInvite { .. } | Action::RevokeInvite(_)) => {
                Lane::Invites
            }
            Goal::Act(Action::Undelete) => Lane::Undeletion,
            Goal::SetTitle(_) => Lane::Title,
            Goal::SetName(_) => Lane::Name,
            Goal::Rotate => Lane::Keys,
            Goal::Act(Action::Purge(_) | Action::BringBack) => Lane::Purges,
            Goal::Create | Goal::Join(_) | Goal::Act(_) => return None,
        })
    }
}
