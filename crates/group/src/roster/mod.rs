//! Who is in a group, and who was.

mod admission;
mod allowance;
mod checkpoint;
mod draft;
mod extension;
mod inheritance;
mod link_users;
mod moves;
mod ownership;
mod pardon;
mod past;
mod precedence;
mod purges;
mod recovery_keys;
mod rekeying;
mod removal;
mod retirement;
mod room;
mod sorted;
mod tenure;
mod unseen;
mod versions;

use std::collections::BTreeMap;

pub use allowance::Payer;
use bytes::Bytes;
pub(crate) use draft::{Decision, Draft};
use extension::{Extension, Fifth, Fourth, Seventh, Sixth, Standing};
pub use inheritance::{AsOf, Inheritance, MAX_ROLES_PER_INHERIT, role_after};
pub use moves::{MAX_MOVES, Move, Moves};
pub use ownership::DELETED_KEPT_S;
pub(crate) use past::Past;
pub use precedence::Subject;
pub use purges::{MAX_BOARDS_PER_PURGE, Purged, can_be_purged};
pub use recovery_keys::has_room_for_key;
pub(crate) use rekeying::Spare;
use serde::{Deserialize, Serialize};
use sorted::SortedMap;
use tessellate_wire::identity::Credential;
use tessellate_wire::{BoardKey, DeviceId, GroupId, Hash, StreamId, UserId};

pub use unseen::Unseen;
pub use versions::rules_in_use;

use crate::chapter::Bookmark;
use crate::history::HistoryDigest;
use crate::revocation::{Revoked, chain};
use crate::{
    Action, Assumption, EpochValue, INTENT_WINDOW_EPOCHS, Intent, IntentId, Outcome, Reason, Revocation, Role,
};

/// The public state of a group at one epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    group: GroupId,
    /// How many epochs there have been.
    epochs: u64,
    fingerprint: Hash,
    last_committer: Option<DeviceId>,
    last_revocation: u64,
    standing: Standing,
    users: SortedMap<UserId, Role>,
    seats: SortedMap<DeviceId, Seat>,
    invites: BTreeMap<DeviceId, Invite>,
    /// The epoch of each user's latest removal, while an older intent or link could still undo it.
    removed_in: SortedMap<UserId, u64>,
    revoked: SortedMap<UserId, Revoked>,
    past_writers: SortedMap<DeviceId, Vec<WriteSpan>>,
    /// Keyed by the epoch that the intent names, so that it is remembered until it expires.
    decided: SortedMap<(u64, IntentId), Outcome>,
    pub(crate) title: Option<(u64, Bytes)>,
    pub(crate) history: HistoryDigest,
}

/// A place in the group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub user: UserId,
    pub kind: SeatKind,
    /// The epoch whose Welcome seated it.
    pub joined: u64,
    /// The committer's clock when its key last changed. Zero after a reset that reuses a published key.
    pub keyed_unix_s: u64,
    /// A reset followed one of its commits. Relays prefer any other committer.
    pub is_suspect: bool,
    writes_since: Option<u64>,
    /// The names of the keys between the user's first recovery key and this one.
    linked_by: Vec<DeviceId>,
    /// The invite link or link code that it came by.
    pub invited_by: Option<DeviceId>,
    pub(crate) spare: Spare,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct WriteSpan {
    user: UserId,
    since: u64,
    lost_in: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SeatKind {
    Device,
    Recovery,
    Invite,
    /// A link code, by which one new device of its user lets itself in.
    Code,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    pub role: Role,
    pub expires_unix_s: Option<u64>,
    pub created_by: DeviceId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    None,
    /// An invite link, a link code or a recovery key: its holder may fetch epochs and commit, but not read the board.
    Epochs,
    Read,
    Write,
}

/// Whether a record that a device sealed in some epoch may be merged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WriteRight {
    /// It could not write in that epoch.
    Never,
    /// It could, and has been able to ever since.
    Held,
    /// It could, until this later epoch took the right away.
    LostIn(u64),
}

/// Where an intent stands.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Progress {
    Waiting,
    Decided(Outcome),
    /// It names an epoch that this roster has not reached.
    Early,
    /// It can no longer be decided. An author who saw no outcome may sign it afresh.
    Expired,
}

/// What one epoch changed.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Transition {
    pub epoch: u64,
    pub outcomes: Vec<(IntentId, Outcome)>,
    /// What each of those intents did, in the same order.
    pub effects: Vec<Effect>,
    /// The invite links that intents ended. Those that expired are not among them.
    pub ended_links: Vec<DeviceId>,
    /// A change from `Access::None` is a newcomer, who needs this epoch's Welcome.
    pub access: Vec<AccessChange>,
    pub is_checkpoint: bool,
    /// It gave a seat a new leaf or shared old keys, as follows when a key update leaves a copy behind.
    pub mends_keys: bool,
    /// What relays must find in users' directories before they vote for it.
    pub assumptions: Vec<Assumption>,
    pub purged: Purged,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Effect {
    pub author: DeviceId,
    /// See [`Intent::sign_as`].
    pub request: StreamId,
    pub changed: Vec<Subject>,
    /// See [`crate::Renewals::with_embargo`].
    pub has_embargo: bool,
    /// Whether it asked for its user to leave.
    pub is_leave: bool,
    /// Of a key rotation: the epoch in which its keys were drawn.
    pub rotation_of: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccessChange {
    pub device: DeviceId,
    pub user: UserId,
    pub before: Access,
    pub after: Access,
    /// For an invite link: relays stop honouring its holders at this time on their own clocks.
    pub expires_unix_s: Option<u64>,
}

impl Transition {
    /// Each user that an intent made a member, with its author if that has put it under an embargo.
    pub fn admissions(&self) -> impl Iterator<Item = (UserId, Option<DeviceId>)> {
        self.effects.iter().flat_map(|effect| {
            effect.changed.iter().filter_map(|subject| match subject {
                Subject::Admission(user) => Some((*user, effect.has_embargo.then_some(effect.author))),
                _ => None,
            })
        })
    }

    /// Whether any device lost the right to read or to write.
    pub fn revokes(&self) -> bool {
        self.access.iter().any(|change| change.after < change.before && change.before >= Access::Read)
    }
}

impl Roster {
    pub fn group(&self) -> GroupId {
        self.group
    }

    pub fn epoch(&self) -> u64 {
        self.epochs.saturating_sub(1)
    }

    /// The hash of this epoch's value, which covers all epochs before it and the content key's hash.
    pub fn fingerprint(&self) -> Hash {
        self.fingerprint
    }

    pub fn is_deleted(&self) -> bool {
        self.standing.is_deleted
    }

    /// The oldest version of the rules that the next epoch may name.
    pub fn oldest_rules(&self) -> u16 {
        self.extension().map_or(1, |extension| extension.rules)
    }

    /// The newest epoch that took the right to read or write from any device, or zero.
    pub fn last_revocation(&self) -> u64 {
        self.last_revocation
    }

    /// How many records lie under the board's latest snapshot that an add or a link has followed, if that is known.
    pub fn renewed_records(&self, board: BoardKey) -> Option<u64> {
        self.fourth().map_or(Some(0), |fourth| fourth.renewals.records_of(board))
    }

    pub fn revoked_devices(&self, user: UserId) -> Vec<DeviceId> {
        self.revoked.get(&user).map_or_else(Vec::new, Revoked::devices)
    }

    /// Whether committing the revocation would change nothing.
    pub fn upholds(&self, revocation: &Revocation) -> bool {
        self.revoked.get(&revocation.user()).is_some_and(|revoked| revoked.covers(revocation))
    }

    pub fn trusts_signer(&self, revocation: &Revocation) -> bool {
        self.trusts_holder(&revocation.signer)
    }

    pub fn trusts_holder(&self, credential: &Credential) -> bool {
        self.trusts(credential.user, &chain(credential))
    }

    pub fn users(&self) -> impl Iterator<Item = (UserId, Role)> {
        self.users.iter().map(|(user, role)| (*user, *role))
    }

    pub fn role(&self, user: UserId) -> Option<Role> {
        self.users.get(&user).copied()
    }

    pub fn seats(&self) -> impl Iterator<Item = (DeviceId, &Seat)> {
        self.seats.iter().map(|(device, seat)| (*device, seat))
    }

    pub fn seat(&self, device: DeviceId) -> Option<&Seat> {
        self.seats.get(&device)
    }

    pub fn invites(&self) -> impl Iterator<Item = (DeviceId, &Invite)> {
        self.invites.iter().map(|(link, invite)| (*link, invite))
    }

    pub fn access(&self, device: DeviceId) -> Access {
        match self.seat(device) {
            Some(seat) if !self.is_deleted() => match (seat.kind, self.role(seat.user)) {
                (SeatKind::Device, Some(Role::Editor | Role::Admin)) if self.kept_until().is_none() => {
                    Access::Write
                }
                (SeatKind::Device, _) => Access::Read,
                _ => Access::Epochs,
            },
            _ => Access::None,
        }
    }

    /// Answers for every device that was ever a member. `epoch` must not be past this roster's.
    pub fn write_right(&self, device: DeviceId, epoch: u64) -> WriteRight {
        if self.seat(device).and_then(|seat| seat.writes_since).is_some_and(|since| since <= epoch) {
            return WriteRight::Held;
        }
        let mut spans = self.past_writers.get(&device).into_iter().flatten();
        let span = spans.find(|span| (span.since..span.lost_in).contains(&epoch));
        span.map_or(WriteRight::Never, |span| WriteRight::LostIn(span.lost_in))
    }

    /// Each device that has ever lost the right to write, with an epoch in which it did. A device's are in order.
    pub fn lost_rights(&self) -> impl Iterator<Item = (DeviceId, u64)> {
        self.past_writers.iter().flat_map(|(device, spans)| spans.iter().map(|span| (*device, span.lost_in)))
    }

    /// The last epoch in which the device lost the right to write.
    pub fn last_loss(&self, device: DeviceId) -> Option<u64> {
        Some(self.past_writers.get(&device)?.last()?.lost_in)
    }

    /// The user of a device that is a member or ever could write.
    pub fn user_of(&self, device: DeviceId) -> Option<UserId> {
        self.seat(device).map(|seat| seat.user).or_else(|| Some(self.past_writers.get(&device)?.last()?.user))
    }

    pub fn progress(&self, intent: &Intent) -> Progress {
        match self.decided.get(&(intent.epoch(), intent.id())) {
            Some(outcome) => Progress::Decided(outcome.clone()),
            None if intent.epoch() > self.epoch() => Progress::Early,
            None if self.is_deleted() || intent.epoch() < self.oldest_open_epoch() => Progress::Expired,
            None => Progress::Waiting,
        }
    }

    /// Whether the roster holds what only this intent can have put there, which proves a commit that it has forgotten.
    pub fn shows_effect_of(&self, intent: &Intent) -> bool {
        let is_own = |held: &(u64, Bytes), sealed: &Bytes| held.1 == *sealed;
        match intent.action() {
            Action::SetTitle { sealed, .. } => self.title.as_ref().is_some_and(|held| is_own(held, sealed)),
            Action::SetName { sealed, .. } => {
                let name = self.user_of(intent.author()).and_then(|user| self.sealed_name(user));
                name.is_some_and(|held| is_own(held, sealed))
            }
            Action::CreateInvite { package, .. } | Action::CreateInviteOnTerms { package, .. } => {
                package.device().is_some_and(|link| self.invites.contains_key(&link))
            }
            _ => false,
        }
    }

    /// Whether a relay should store the intent: its author has a seat or shows a right to one.
    pub fn admits(&self, intent: &Intent) -> bool {
        let author = intent.author();
        let is_entitled = || match intent.action() {
            Action::AddDevice(package) => {
                let credential = &package.credential;
                self.users.contains_key(&credential.user)
                    && self.trusts(credential.user, &chain(credential))
                    && credential.verify() == Some(author)
            }
            Action::Readmit { package, pardon } => {
                self.users.contains_key(&package.credential.user)
                    && self.pardoned(author, package, pardon).is_some()
            }
            Action::Join { pass, .. } | Action::JoinPardoned { pass, .. } => {
                self.invites.contains_key(&pass.leaf) && pass.is_valid(self.group, author)
            }
            Action::Revoke(_) => self.intended_removal(intent).is_some(),
            _ => false,
        };
        let needed = intent.action().first_rules();
        let is_known = needed <= self.oldest_rules() || needed <= self.newest_rules();
        is_known && !self.is_deleted() && (self.access(author) >= Access::Read || is_entitled())
    }

    /// Whether committing the intent now would remove `device`, which therefore cannot commit it.
    pub fn would_unseat(&self, intent: &Intent, device: DeviceId) -> bool {
        // Working out a removal reads every seat.
        let is_of_another_user = matches!(intent.action(), Action::RemoveUser(user) | Action::RemoveUserKeepingLinks(user)
            if self.seat(device).is_none_or(|seat| seat.user != *user));
        !is_of_another_user && self.seats_ended_by(intent).any(|seat| seat == device)
    }

    pub(crate) fn seats_ended_by(&self, intent: &Intent) -> impl Iterator<Item = DeviceId> + use<> {
        self.intended_removal(intent).into_iter().flat_map(|removal| removal.seats)
    }

    /// What comes before epoch 0.
    pub(crate) fn empty() -> Roster {
        Roster {
            group: GroupId([0; 32]),
            epochs: 0,
            fingerprint: Hash::ZERO,
            last_committer: None,
            last_revocation: 0,
            standing: Standing::default(),
            users: SortedMap::new(),
            seats: SortedMap::new(),
            invites: BTreeMap::new(),
            removed_in: SortedMap::new(),
            revoked: SortedMap::new(),
            past_writers: SortedMap::new(),
            decided: SortedMap::new(),
            title: None,
            history: HistoryDigest::EMPTY,
        }
    }

    pub(crate) fn next_epoch(&self) -> u64 {
        self.epochs
    }

    /// Fills in what depends on the value's hash. The value covers the roster as it was before this.
    pub(crate) fn settle(&mut self, value: &EpochValue) {
        self.group = value.group();
        self.fingerprint = value.hash();
        if let Some(seventh) = self.standing.seventh.as_mut().filter(|_| value.header.epoch == 0) {
            seventh.founding = Some(value.plain_hash());
        }
    }

    /// As a forger would.
    #[cfg(test)]
    pub(crate) fn take_founding_from(&mut self, real: &Roster) {
        let founding = real.seventh().and_then(|it| it.founding);
        self.standing.seventh.iter_mut().for_each(|seventh| seventh.founding = founding);
    }

    pub(crate) fn bookmark(&self) -> Bookmark {
        self.extension().map(|extension| extension.bookmark).unwrap_or_default()
    }

    /// Only under rules version 3 or later.
    pub(crate) fn set_bookmark(&mut self, bookmark: Bookmark) {
        if let Some(extension) = &mut self.standing.extension {
            extension.bookmark = bookmark;
            extension.revoked_in.retain(|_, epoch| *epoch >= bookmark.filed_epochs);
        }
    }

    pub(crate) fn sealed_name(&self, user: UserId) -> Option<&(u64, Bytes)> {
        self.extension()?.names.get(&user)
    }

    fn extension(&self) -> Option<&Extension> {
        self.standing.extension.as_ref()
    }

    fn fourth(&self) -> Option<&Fourth> {
        self.standing.fourth.as_deref()
    }

    fn fifth(&self) -> Option<&Fifth> {
        self.standing.fifth.as_deref()
    }

    fn oldest_open_epoch(&self) -> u64 {
        self.epoch().saturating_sub(INTENT_WINDOW_EPOCHS)
    }

    fn trusts(&self, user: UserId, chain: &[DeviceId]) -> bool {
        self.revoked.get(&user).is_none_or(|revoked| revoked.trusts(chain))
    }

    /// The user of a device that asks for something, if its role is enough.
    pub(crate) fn authorise(&self, author: DeviceId, needed: Role) -> Result<UserId, Reason> {
        let seat = self.seat(author).filter(|seat| seat.kind == SeatKind::Device).ok_or(Reason::NotMember)?;
        if self.role(seat.user) >= Some(needed) { Ok(seat.user) } else { Err(Reason::NotAllowed) }
    }
}
