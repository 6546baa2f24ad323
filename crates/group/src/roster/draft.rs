//! The one rule: decides intents in order, each against the roster as the ones before it left it.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::{DeviceId, Map, UserId};

use super::{
    Access, AccessChange, Effect, Fourth, Payer, Progress, Roster, Seat, SeatKind, Spare, Subject,
    Transition, WriteSpan,
};
use crate::error::require;
use crate::history::MAX_SHARED_LINKS;
use crate::mls::{Handover, Leaves, NewLeaf, TreeChanges};
use crate::value::Basis;
use crate::{
    Action, Assumption, ContentKey, Error, Intent, IntentId, KeyLink, KeyPackage, KeyUpdate, LinkTerms,
    Outcome, Reason, Role,
};
use crate::{MAX_INTENT_BYTES_PER_EPOCH, MAX_INTENTS_PER_EPOCH, MAX_TITLE_BYTES};

/// The next epoch, part way through its intents.
pub struct Draft<'a> {
    pub(super) before: &'a Roster,
    pub(super) roster: Roster,
    pub(super) leaves: &'a Leaves<'a>,
    pub(super) unix_s: u64,
    /// The version of the rules that the epoch is made under.
    pub(super) rules: u16,
    pub(super) committer: DeviceId,
    is_committer_a_device: bool,
    pub(super) is_reset: bool,
    /// For a checkpoint: the packages that it brings.
    checkpoint: Option<&'a [KeyPackage]>,
    /// Seats whose present leaf goes.
    pub(super) dropped: BTreeSet<DeviceId>,
    pub(super) added: BTreeMap<DeviceId, NewLeaf>,
    pub(super) updated: BTreeMap<DeviceId, (NewLeaf, KeyUpdate)>,
    new_keys: Map<[u8; 32], DeviceId>,
    pub(super) given_roles: BTreeSet<UserId>,
    pub(super) is_committer_updating: bool,
    pub(super) handovers: Vec<(DeviceId, Handover)>,
    links: Vec<KeyLink>,
    outcomes: Vec<(IntentId, Outcome)>,
    effects: Vec<Effect>,
    /// By the intent that is being decided.
    pub(super) changed: Vec<Subject>,
    pub(super) ended_links: Vec<DeviceId>,
    pub(super) charged: BTreeSet<Payer>,
    /// A reset's cost covers one request of its committer's for a new leaf.
    pub(super) has_rejoined_free: bool,
    pub has_refused_a_join: bool,
    intent_bytes: usize,
    /// An estimate, made when a large group first gives a seat.
    pub(super) welcome_bytes: Option<usize>,
    pub(super) turned_away: BTreeSet<(IntentId, usize)>,
    /// The places of the false premises of the intent that is being decided.
    pub(super) denied: Vec<usize>,
    pub(super) assumptions: Vec<Assumption>,
    pub(super) purged: super::Purged,
}

/// A finished draft.
#[derive(Clone)]
pub struct Decision {
    pub roster: Roster,
    pub transition: Transition,
    pub changes: TreeChanges,
    /// Shared by intents. The header's own link is not among them.
    pub links: Vec<KeyLink>,
    pub updates: BTreeMap<DeviceId, KeyUpdate>,
    /// New roots, for the copies of devices that rejoin.
    pub handovers: Vec<(DeviceId, Handover)>,
    /// Seats that already existed and get a new leaf.
    pub rekeyed: BTreeSet<DeviceId>,
    pub has_welcome: bool,
}

impl<'a> Draft<'a> {
    /// The leaves are those of the epoch before, and those of the MLS group that `basis` names.
    pub fn new(
        before: &'a Roster,
        [previous, leaves]: [&'a Leaves<'a>; 2],
        basis: &'a Basis,
        committer: DeviceId,
        unix_s: u64,
        rules: u16,
    ) -> Result<Draft<'a>, Error> {
        require(rules >= before.oldest_rules(), "the epoch goes back to older rules")?;
        // Finding the newest looks up every device, and it is never older than the oldest.
        let is_followed = rules == before.oldest_rules() || rules <= before.newest_rules_by(committer);
        require(is_followed, "the epoch's rules would leave a device behind")?;
        let has_lapsed = before.kept_until().is_some_and(|until| unix_s > until);
        require(!before.is_deleted() && !has_lapsed, "the group is deleted")?;
        require(
            matches!(basis, Basis::Founding { .. }) == (before.epochs == 0),
            "only epoch 0 founds a group",
        )?;
        let mut draft = Draft {
            before,
            roster: before.clone(),
            leaves,
            unix_s,
            rules,
            committer,
            is_committer_a_device: before.seat(committer).is_none_or(|seat| seat.kind == SeatKind::Device),
            is_reset: matches!(basis, Basis::Reset { .. }),
            checkpoint: None,
            dropped: BTreeSet::new(),
            added: BTreeMap::new(),
            updated: BTreeMap::new(),
            new_keys: Map::default(),
            given_roles: BTreeSet::new(),
            is_committer_updating: false,
            handovers: Vec::new(),
            links: Vec::new(),
            outcomes: Vec::new(),
            effects: Vec::new(),
            changed: Vec::new(),
            ended_links: Vec::new(),
            charged: BTreeSet::new(),
            has_rejoined_free: false,
            has_refused_a_join: false,
            intent_bytes: 0,
            welcome_bytes: None,
            turned_away: BTreeSet::new(),
            denied: Vec::new(),
            assumptions: Vec::new(),
            purged: Default::default(),
        };
        if rules >= 3 {
            draft.roster.standing.extension.get_or_insert_default().rules = rules;
        }
        if rules >= 4 {
            let first = || Box::new(Fourth { since: before.epochs, ..Fourth::default() });
            draft.roster.standing.fourth.get_or_insert_with(first);
        }
        if rules >= 5 && before.fifth().is_none() {
            draft.take_up_fifth(before.epochs == 0);
        }
        if rules >= 6 && !before.is_on_sixth() {
            draft.take_up_sixth();
        }
        if rules >= 7 && !before.is_on_seventh() {
            draft.take_up_seventh();
        }
        if rules >= 3 && before.oldest_rules() < 3 {
            draft.mark_lacking(previous);
        }
        if draft.is_reset {
            draft.charge_reset()?;
        }
        match basis {
            Basis::Previous => {}
            Basis::Founding { founder, actions, .. } => {
                require(founder.verify() == Some(committer), "the founder's credential is wrong")?;
                draft.seat_founder(committer, founder);
                for action in actions {
                    require(action.first_rules() <= rules, "the first epoch needs newer rules")?;
                    // There is no intent to report a refusal for: the founder reads the roster.
                    let _ = draft.apply(committer, 0, action);
                }
                draft.leave_recovery_key_to_founder(actions);
            }
            Basis::Reset { packages, .. } => draft.rekey_all(packages)?,
            Basis::Checkpoint { packages } => draft.checkpoint = Some(packages),
        }
        require(draft.roster.seat(committer).is_some(), "the committer is not a member")?;
        if draft.is_committer_a_device {
            draft.evict_expired_invites();
            draft.evict_expired_codes();
        }
        Ok(draft)
    }

    /// After an error the draft is unchanged, and the intent cannot be part of this epoch.
    pub fn decide(&mut self, intent: &Intent) -> Result<(), Error> {
        let is_waiting =
            intent.group() == self.before.group && self.before.progress(intent) == Progress::Waiting;
        let key = (intent.epoch(), intent.id());
        require(is_waiting && !self.roster.decided.contains_key(&key), "the intent is not waiting")?;
        require(intent.action().first_rules() <= self.rules, "the intent needs newer rules")?;
        let intent_bytes = self.intent_bytes + intent.record().len();
        require(
            self.outcomes.len() < MAX_INTENTS_PER_EPOCH && intent_bytes <= MAX_INTENT_BYTES_PER_EPOCH,
            "too many intents",
        )?;
        self.check_room_for_purge(intent.action())?;
        // A path would replace keys that every holder of the link must be able to derive.
        let only_seats = matches!(
            intent.action(),
            Action::Join { .. } | Action::JoinPardoned { .. } | Action::AddDevice(_) | Action::Readmit { .. }
        );
        require(self.is_committer_a_device || only_seats, "a link or recovery key commits only joins")?;
        // Its premises are read off the epoch before. Unlisted, a false one could never be turned away.
        let may_add = |roster: &Roster| roster.authorise(intent.author(), Role::Admin).is_ok();
        let is_by_new_admin =
            matches!(intent.action(), Action::Add { .. }) && may_add(&self.roster) && !may_add(self.before);
        require(self.rules < 3 || !is_by_new_admin, "an admin adds nobody in the epoch that promotes it")?;
        let denied = self.denied_premises(intent);
        let is_turned_away = !denied.is_empty() && !matches!(intent.action(), Action::Add { .. });
        let is_own_removal = !is_turned_away && self.roster.would_unseat(intent, self.committer);
        require(!is_own_removal, "a device cannot commit its own removal")?;
        self.charge(intent, is_turned_away)?;

        self.denied = denied.iter().map(|(place, _)| *place).collect();
        self.assumptions.extend(denied.into_iter().map(|(_, premise)| (premise, false)));
        let applied = match intent.carried() {
            _ if is_turned_away => Err(Reason::Revoked),
            Some(revocation) if !self.roster.is_deleted() => {
                self.revoke(intent, revocation).map(|()| Vec::new())
            }
            _ if self.roster.is_add_of_owner(intent) => self.add_owner(intent),
            _ => (self.check_precedence(intent))
                .and_then(|()| self.apply(intent.author(), intent.epoch(), intent.action())),
        };
        if applied.is_ok() && matches!(intent.action(), Action::Revoke(_) | Action::RemoveDevice(_)) {
            self.assumptions.extend(self.before.premises(intent).into_iter().map(|premise| (premise, true)));
        }
        if let Some(fourth) = self.roster.standing.fourth.as_mut().filter(|_| applied.is_ok()) {
            fourth.renewals.merge(&intent.renewals);
        }
        if applied.is_ok() {
            self.settle_inheritance(intent.action());
        }
        let outcome = match applied {
            Ok(left_out) => Outcome::Committed { left_out },
            Err(reason) => Outcome::Refused(reason),
        };
        self.intent_bytes = intent_bytes;
        self.keep_for_author(intent, &outcome);
        self.roster.decided.insert(key, outcome.clone());
        self.outcomes.push((intent.id(), outcome));
        let changed = std::mem::take(&mut self.changed);
        let is_leave = matches!(intent.action(), Action::Leave);
        let rotation_of = matches!(intent.action(), Action::Rotate { .. }).then(|| intent.epoch());
        self.effects.push(Effect {
            has_embargo: intent.has_embargo(),
            author: intent.author(),
            request: intent.request(),
            changed,
            is_leave,
            rotation_of,
        });
        Ok(())
    }

    /// Returns those that are part of this epoch.
    pub fn decide_all<'i>(&mut self, intents: &[&'i Intent]) -> Vec<&'i Intent> {
        intents.iter().copied().filter(|intent| self.decide(intent).is_ok()).collect()
    }

    /// The joins that would be refused if there were allowance for them all.
    pub fn doomed_joins(mut self, intents: &[&Intent]) -> BTreeSet<IntentId> {
        let is_doomed = |intent: &&&Intent| match intent.action() {
            Action::TurnAway(premises) => {
                _ = self.turn_away(intent.author(), premises);
                false
            }
            join @ (Action::Join { .. } | Action::JoinPardoned { .. }) => {
                !self.denied_premises(intent).is_empty()
                    || self.apply(intent.author(), intent.epoch(), join).is_err()
            }
            _ => false,
        };
        intents.iter().filter(is_doomed).map(|intent| intent.id()).collect()
    }

    pub fn finish(mut self) -> Result<Decision, Error> {
        let is_checkpoint =
            self.checkpoint.map(|packages| self.seat_all_again(packages)).transpose()?.is_some();
        let committer_index = self.leaves.index(self.committer).ok_or(Error::LockedOut)?;
        let removals = self.dropped.iter().filter_map(|device| self.leaves.removal(*device));
        let mut proposals: Vec<_> = removals.map(|proposal| (proposal, committer_index)).collect();
        let mut updates = BTreeMap::new();
        for (device, (leaf, update)) in std::mem::take(&mut self.updated) {
            proposals.extend(self.leaves.index(device).map(|index| (leaf.proposal, index)));
            updates.insert(device, update);
        }
        // A reset's new MLS group derives from the committer's device key. Only a path brings in its root.
        let needs_path = !proposals.is_empty()
            || self.is_committer_updating
            || self.is_reset && self.rules >= 3
            || self.rules >= 6
                && self.is_committer_a_device
                && self.leaves.would_slow_joins(committer_index, self.added.len());
        if needs_path {
            self.mark_keyed(self.committer, self.unix_s);
        }
        let (rekeyed, newcomers): (BTreeSet<_>, BTreeSet<_>) =
            self.added.keys().partition(|device| self.before.seats.contains_key(device));
        proposals.extend(
            std::mem::take(&mut self.added).into_values().map(|leaf| (leaf.proposal, committer_index)),
        );

        self.close_settled_accounts();
        self.file_unseated();
        let access = self.record_access();
        let mends_keys = self.is_reset || !rekeyed.is_empty() || !self.links.is_empty();
        let transition = Transition {
            epoch: self.before.epochs,
            outcomes: self.outcomes,
            effects: self.effects,
            ended_links: self.ended_links,
            access,
            is_checkpoint,
            mends_keys,
            assumptions: self.assumptions,
            purged: self.purged,
        };
        let mut roster = self.roster;
        roster.epochs += 1;
        roster.last_committer = Some(self.committer);
        if transition.revokes() {
            roster.last_revocation = transition.epoch;
        }
        roster.forget_expired();
        Ok(Decision {
            roster,
            transition,
            changes: TreeChanges { proposals, needs_path },
            links: self.links,
            updates,
            handovers: self.handovers,
            rekeyed,
            has_welcome: is_checkpoint || !newcomers.is_empty(),
        })
    }

    /// A refusal changes nothing. Returns the devices left out.
    pub(super) fn apply(
        &mut self,
        author: DeviceId,
        known_epoch: u64,
        action: &Action,
    ) -> Result<Vec<(DeviceId, Reason)>, Reason> {
        if self.roster.is_deleted() {
            return Err(Reason::Deleted);
        }
        self.roster.check_while_kept(author, action)?;
        match action {
            Action::Add { user, role, packages, revocations } => {
                self.roster.authorise(author, Role::Admin)?;
                return self.add_user(*user, *role, packages, revocations, known_epoch);
            }
            Action::AddDevice(package) => {
                self.check_room_for_device(package)?;
                self.add_device(author, package)?
            }
            Action::Readmit { package, pardon } => self.readmit(author, package, pardon)?,
            Action::Join { pass, package } => self.join(author, known_epoch, pass, package, None)?,
            Action::JoinPardoned { pass, package, pardon } => {
                self.join(author, known_epoch, pass, package, Some(pardon))?
            }
            Action::CreateInvite { package, role, expires_unix_s } => {
                self.create_invite(author, package, *role, *expires_unix_s, LinkTerms::default())?
            }
            Action::CreateInviteOnTerms { package, role, expires_unix_s, terms } => {
                self.create_invite(author, package, *role, *expires_unix_s, *terms)?
            }
            Action::FollowRules(rules) => self.follow_rules(author, *rules)?,
            Action::AcceptRules(rules) => self.accept_rules(author, *rules)?,
            Action::RemoveUser(_)
            | Action::RemoveUserKeepingLinks(_)
            | Action::RemoveDevice(_)
            | Action::Revoke(_)
            | Action::Leave
            | Action::RevokeInvite(_) => {
                let removal = self.roster.removal(author, action).expect("these are the removals");
                let removal = removal.inspect_err(|why| self.note_vain_removal(action, known_epoch, *why))?;
                self.remove(removal);
            }
            Action::SetRole { user, role } => self.set_role(author, *user, *role)?,
            Action::UpdateKey(update) => self.update_key(
                author,
                update,
                if self.rules < 3 { Spare::Published } else { Spare::Lacking },
            )?,
            Action::RotateWithPackage { update, standby } => {
                self.update_key(author, update, Spare::Package(standby.clone().into()))?
            }
            Action::Rotate { update, standby } => {
                self.update_key(author, update, Spare::Standby(standby.clone().into()))?
            }
            Action::RejoinAfresh(rejoin) => self.rejoin_afresh(author, rejoin)?,
            Action::Rejoin(package) => self.rejoin(author, package)?,
            Action::ShareKeys(links) => self.share_keys(author, links)?,
            Action::SetTitle { epoch, sealed } => {
                self.roster.authorise(author, Role::Editor)?;
                if sealed.len() > MAX_TITLE_BYTES + ContentKey::OVERHEAD_BYTES {
                    return Err(Reason::TooLarge);
                }
                self.roster.title = Some((*epoch, sealed.clone()));
                self.note_change(Subject::Title);
            }
            Action::SetName { epoch, sealed } | Action::SetNameRegardless { epoch, sealed } => {
                let user = self.roster.authorise(author, Role::Viewer)?;
                crate::names::check_size(sealed)?;
                let extension = self.roster.standing.extension.as_mut().ok_or(Reason::NotAllowed)?;
                extension.names.insert(user, (*epoch, sealed.clone()));
                if matches!(action, Action::SetName { .. }) {
                    self.note_change(Subject::Name(user));
                }
            }
            Action::TurnAway(intents) => self.turn_away(author, intents)?,
            Action::Delete => self.delete(author)?,
            Action::Undelete => self.undelete(author)?,
            Action::SetOwner(user) => self.set_owner(author, *user)?,
            Action::Purge(boards) => self.purge(author, boards)?,
            Action::Detach { board, to, inherit, members } => {
                self.detach(author, *board, (*to, *inherit), *members)?
            }
            Action::Notice(stands) => self.give_notice(author, *stands)?,
            Action::Retire(end) => self.retire(author, end)?,
            Action::Inherit { as_of, roles, offboarded } => {
                self.inherit(author, *as_of, roles, offboarded)?
            }
            Action::BringBack => self.bring_back(author)?,
            Action::Adopt(board) => self.adopt(author, *board)?,
            Action::EndFollowing(follower) => self.end_following(author, *follower)?,
        }
        Ok(Vec::new())
    }

    pub(super) fn fourth(&mut self) -> Result<&mut Fourth, Reason> {
        self.roster.standing.fourth.as_deref_mut().ok_or(Reason::NotAllowed)
    }

    fn set_role(&mut self, author: DeviceId, user: UserId, role: Role) -> Result<(), Reason> {
        let asker = self.roster.authorise(author, Role::Admin)?;
        let held = self.roster.role(user).ok_or(Reason::UnknownTarget)?;
        if role < Role::Admin {
            if self.roster.owner() == Some(user) {
                return Err(Reason::Owner);
            }
            self.roster.may_unmake(asker, user)?;
            self.end_links_of(user);
        }
        // An admin must not fend off its demotion by confirming its own role.
        if asker != user || role != held {
            self.note_change(Subject::Role(user));
        }
        self.give_role(user, role);
        self.given_roles.insert(user);
        Ok(())
    }

    /// Otherwise a demoted admin could go on letting people in.
    pub(super) fn end_links_of(&mut self, user: UserId) {
        let is_theirs = |device| self.roster.seat(device).is_some_and(|seat| seat.user == user);
        let links = self.roster.invites().filter(|(_, invite)| is_theirs(invite.created_by));
        self.take_away(links.map(|(link, _)| link).collect());
    }

    fn share_keys(&mut self, author: DeviceId, links: &[KeyLink]) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Viewer)?;
        // Many members share the same links at once.
        let new: Vec<_> = links.iter().filter(|link| !self.links.contains(link)).collect();
        if self.links.len() + new.len() > 4 * MAX_SHARED_LINKS {
            return Err(Reason::TooLarge);
        }
        self.links.extend(new);
        Ok(())
    }

    /// MLS refuses a tree in which two leaves have one encryption key.
    pub(super) fn claim_key(&mut self, device: DeviceId, leaf: &NewLeaf) -> Result<(), Reason> {
        let key = leaf.encryption_key;
        let owner = self.leaves.owner(&key).unwrap_or_else(|| *self.new_keys.entry(key).or_insert(device));
        if owner == device { Ok(()) } else { Err(Reason::BadKeyPackage) }
    }

    /// Lists whose access has changed, and opens and closes spans of writing to match.
    fn record_access(&mut self) -> Vec<AccessChange> {
        let (old, epoch) = (self.before, self.before.epochs);
        let new = &self.roster;
        let touches_all = new.is_deleted() || new.kept_until() != old.kept_until();
        let is_touched = |(device, seat): &(DeviceId, &Seat)| {
            touches_all || self.dropped.contains(device) || self.given_roles.contains(&seat.user)
        };
        let newcomers = new.seats().filter(|(_, seat)| seat.joined == epoch);
        let seats = old.seats().filter(is_touched).chain(newcomers);
        let changes = seats.filter_map(|(device, seat)| {
            let (before, after) = (old.access(device), new.access(device));
            let expires_unix_s =
                new.invites.get(&device).and_then(|invite| invite.expires_unix_s).or(seat.code_expiry());
            (before != after).then_some(AccessChange {
                device,
                user: seat.user,
                before,
                after,
                expires_unix_s,
            })
        });
        let changes: Vec<_> = changes.collect();
        for &AccessChange { device, user, after, .. } in &changes {
            if let Some(since) = old.seat(device).and_then(|seat| seat.writes_since) {
                self.roster.past_writers.get_or_insert(device, Vec::new()).push(WriteSpan {
                    user,
                    since,
                    lost_in: epoch,
                });
            }
            if let Some(seat) = self.roster.seats.get_mut(&device) {
                seat.writes_since = (after == Access::Write).then_some(epoch);
            }
        }
        changes
    }
}

impl Roster {
    fn forget_expired(&mut self) {
        let oldest_open = self.oldest_open_epoch();
        self.decided.retain(|(named, _), _| *named >= oldest_open);
        let links = self.invites.keys().filter_map(|link| self.seats.get(link));
        let oldest_threat = links.map(|seat| seat.joined).fold(oldest_open, u64::min);
        self.removed_in.retain(|_, removed_in| *removed_in >= oldest_threat);
        if let Some(fifth) = &mut self.standing.fifth {
            fifth.leavers.retain(|user, _| self.removed_in.contains_key(user));
            fifth.link_users.retain(|link, _| self.invites.contains_key(link));
        }
        if let Some(extension) = &mut self.standing.extension {
            extension.changed_in.retain(|_, changed_in| *changed_in >= oldest_open);
        }
    }
}
