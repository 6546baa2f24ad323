//! Requests to change a group, and how they end.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::decode_first;
use tessellate_wire::crypto::{Seed, random_bytes};
use tessellate_wire::epoch::LeafProof;
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::record::{Authored, Header, Kind, Record};
use tessellate_wire::{DeviceId, GroupId, Hash, Rng, StreamId, Topic, UserId, byte_string, decode, encode};

use crate::error::require;
use crate::mls::{Handover, InitKey};
use crate::{Error, Identity, KeyLink, KeyPackage, LinkTerms, Renewals, Revocation, Roster, Standby};

const CARRIERS_REQUEST: StreamId = StreamId([0; 8]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    Viewer,
    Editor,
    Admin,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Admins. Made by [`crate::Directory::add`]. A user who is already a member keeps its role and
    /// gains the devices that it lacks.
    Add { user: UserId, role: Role, packages: Vec<KeyPackage>, revocations: Vec<Revocation> },
    /// Seats a device, a link code or the recovery key of a user who is a member. Its credential is the authority,
    /// so the author is that device itself, or any member.
    AddDevice(KeyPackage),
    /// Seats the author, and adds its user with the link's role.
    Join { pass: LeafProof, package: KeyPackage },
    /// Admins. Like every loss of a seat by a device, it also ends the invite links that are open.
    RemoveUser(UserId),
    /// Admins, or the device's user. The device can never return to this group.
    RemoveDevice(DeviceId),
    /// Any member, or a relay.
    Revoke(Revocation),
    /// Removes the author's user.
    Leave,
    /// Admins.
    SetRole { user: UserId, role: Role },
    /// What releases before 0.3.0 made in place of `Rotate`.
    UpdateKey(KeyUpdate),
    /// Gives a locked-out author a new leaf from its standby, or from this last-resort package if it has never
    /// rotated its keys. Made by [`crate::Member::rejoin`].
    Rejoin(KeyPackage),
    /// Made by [`crate::Member::missing_links`].
    ShareKeys(Vec<KeyLink>),
    /// Admins. Made by [`crate::InviteLink::create`].
    CreateInvite { package: KeyPackage, role: Role, expires_unix_s: Option<u64> },
    /// Admins. Names [`crate::InviteLink::id`].
    RevokeInvite(DeviceId),
    /// Admins and editors. Made by [`crate::Member::set_title`].
    SetTitle { epoch: u64, sealed: Bytes },
    /// Admins. No epoch follows, unless the group has an owner.
    Delete,
    /// What release 0.3.0 made in place of `Rotate`.
    RotateWithPackage { update: KeyUpdate, standby: Box<KeyPackage> },
    /// Admins. Ends only the links that the user made or joined by. If it has seen another, it can derive later keys.
    RemoveUserKeepingLinks(UserId),
    /// Made by [`crate::Member::update_key`]. The standby's keys are as new as the update's.
    Rotate { update: KeyUpdate, standby: Box<Standby> },
    /// Made by [`crate::Member::rejoin`].
    RejoinAfresh(Box<FreshRejoin>),
    /// The committer. Says that these [premises](crate::Roster::premises) of later intents in the epoch are false,
    /// each by its intent and its place there. An add then leaves out that package, and any other intent is refused.
    TurnAway(Vec<(IntentId, usize)>),
    /// What release 0.4.0 made in place of `SetName`. It gives way to no later change.
    SetNameRegardless { epoch: u64, sealed: Bytes },
    /// Any member, for its own user. Made by [`crate::Member::set_name`].
    SetName { epoch: u64, sealed: Bytes },
    /// Like `AddDevice` for the author, which the roster may hold revoked. The recovery key's revocation of a thief
    /// has pardoned it. Made by [`crate::Directory::request_seat`].
    Readmit { package: KeyPackage, pardon: Box<Revocation> },
    /// `Join` with such a pardon. Made by [`crate::Directory::request_join`].
    JoinPardoned { pass: LeafProof, package: KeyPackage, pardon: Box<Revocation> },
    /// `CreateInvite` with terms.
    CreateInviteOnTerms { package: KeyPackage, role: Role, expires_unix_s: Option<u64>, terms: LinkTerms },
    /// Any member. Says that the author can follow this version of the rules.
    FollowRules(u16),
    /// Admins. Lets the group take up this version, whichever devices that leaves behind.
    AcceptRules(u16),
    /// Admins if the group has no owner, and otherwise the owner. Names a member, who also becomes an admin.
    SetOwner(UserId),
    /// The owner. Takes back the deletion of a group that is [kept](crate::Roster::kept_until).
    Undelete,
    /// The owner, or admins while there is none. Ends these further boards for good.
    Purge(Vec<tessellate_wire::BoardKey>),
    /// Admins. Says that a further board has [moved](crate::Move), if the group still has these
    /// [members](crate::Roster::members_hash).
    Detach { board: tessellate_wire::BoardKey, to: GroupId, inherit: Option<Role>, members: Hash },
    /// Admins. The group of a detached board no longer follows this one.
    EndFollowing(GroupId),
    /// Admins, once. Says which board of a space this group has been made for.
    Adopt(tessellate_wire::BoardId),
    /// Admins. Says that the author's user is about to end its account, or takes that back.
    Notice(bool),
    /// Any member, with the end of its own account. Makes it a viewer until another member has removed it.
    Retire(Box<Revocation>),
    /// Admins. Tells the group of a detached board which roles its space gives these users. See [`crate::Inheritance`].
    /// What was done by hand to the `offboarded` is forgotten, since an owner removes them from each of its groups itself.
    Inherit { as_of: crate::AsOf, roles: Vec<(UserId, Option<Role>)>, offboarded: Vec<UserId> },
    /// Admins and editors. Says that a board has left the trash, which stops the purges that were asked for before.
    BringBack,
}

/// Asks for a leaf from a new standby, since the author lacks the keys of its seat's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreshRejoin {
    pub(crate) standby: Standby,
    /// The standby that it replaces, if there is one, and the new root for the copies that hold that.
    pub(crate) handover: Option<(InitKey, Handover)>,
}

impl FreshRejoin {
    pub(crate) fn replaces(&self) -> Option<InitKey> {
        self.handover.map(|(key, _)| key)
    }
}

impl Action {
    pub fn is_rejoin(&self) -> bool {
        matches!(self, Action::Rejoin(_) | Action::RejoinAfresh(_))
    }

    /// Whether it may let a newcomer in, and so may name renewals.
    fn shares(&self) -> bool {
        matches!(self, Action::Add { .. } | Action::CreateInvite { .. } | Action::CreateInviteOnTerms { .. })
    }
}

/// A new MLS leaf. Unlike an MLS Update proposal, it is good in any later epoch.
/// The key of the leaf that it replaces follows it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyUpdate(pub(crate) Bytes);

byte_string!(IntentId, 16);

/// An action whose author's signature has been checked. It travels as a record of `Topic::Intents`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Intent {
    id: IntentId,
    group: GroupId,
    header: Header,
    action: Action,
    /// They follow the action in the record, unless there are none. Rules before version 4 have none.
    pub(crate) renewals: Renewals,
    record: Bytes,
    /// Checked once, since relays and committers ask many times whom a waiting intent would remove.
    pub(crate) has_signed_revocation: bool,
    is_carried: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// `left_out` are the devices of an `Add` that got no seat. Their user is a member all the same,
    /// so each can seat itself with `AddDevice`.
    Committed {
        left_out: Vec<(DeviceId, Reason)>,
    },
    Refused(Reason),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Reason {
    #[error("the device that asked is not a member")]
    NotMember,
    #[error("the role of the user who asked does not allow it")]
    NotAllowed,
    #[error("already a member")]
    AlreadyMember,
    #[error("no such member or invite link")]
    UnknownTarget,
    #[error("the group would be left without an admin")]
    LastAdmin,
    #[error("the group changed after this was asked, and it would undo that")]
    Superseded,
    #[error("the key package is malformed or wrongly signed")]
    BadKeyPackage,
    #[error("the key package has expired")]
    ExpiredKeyPackage,
    #[error("the new key is malformed, or was made for a leaf that has since been replaced")]
    BadKeyUpdate,
    #[error("the device, or the device that linked it, has been revoked")]
    Revoked,
    #[error("the revocation is wrongly signed")]
    BadRevocation,
    /// A link that is used up soon leaves the roster.
    #[error(
        "the invite link is unknown, has expired or has been revoked, or has been used as often as it may"
    )]
    BadInvite,
    #[error("the invite link has expired")]
    ExpiredInvite,
    #[error("over a limit on the group's size")]
    TooLarge,
    #[error("the group has been deleted")]
    Deleted,
    #[error("the invite link has been used as often as it may")]
    UsedUpInvite,
    #[error("the group's owner cannot be removed or demoted")]
    Owner,
    #[error("only the group's owner may do that")]
    NotOwner,
    #[error("the group is not deleted")]
    NotDeleted,
}

impl Intent {
    /// `epoch` is the newest that the author knows. Resend the same record until it has an outcome or
    /// has expired: signing again makes another intent.
    pub fn sign(author: &Identity, group: GroupId, epoch: u64, action: Action, rng: &mut Rng) -> Intent {
        Intent::sign_as(author, group, epoch, action, StreamId(random_bytes(rng)), None, Renewals::default())
    }

    /// `request` is a random name for what was asked. Every copy of the author's store signs it under that name,
    /// and so can tell when another's intent has been decided. See [`Intent::looked_up_unix_s`] for the date.
    pub fn sign_as(
        author: &Identity,
        group: GroupId,
        epoch: u64,
        action: Action,
        request: StreamId,
        looked_up_unix_s: Option<u64>,
        renewals: Renewals,
    ) -> Intent {
        // An intent is alone in its stream, so its number is free to hold the date.
        let sequence = looked_up_unix_s.unwrap_or(0);
        let header = Header { kind: Kind::Intent, epoch, author: author.device(), stream: request, sequence };
        let body = if renewals.is_empty() { encode(&action) } else { encode(&(&action, &renewals)) };
        let record = Record::author(&Topic::Intents(group), header, &body, &author.key).into();
        Intent::new(IntentId::of(&header, &body), group, header, action, renewals, record)
    }

    /// A revocation as a relay brings it to a group. It speaks for itself, so the author is a key that means
    /// nothing. Every relay derives the same one, and so makes the same intent.
    pub fn carrying(revocation: Revocation, roster: &Roster) -> Intent {
        let (group, epoch) = (roster.group(), roster.epoch());
        let author = carrier(group, epoch, &revocation);
        Intent::sign_as(
            &author,
            group,
            epoch,
            Action::Revoke(revocation),
            CARRIERS_REQUEST,
            None,
            Renewals::default(),
        )
    }

    /// The revocation, if this intent was made by [`Intent::carrying`].
    pub fn carried(&self) -> Option<&Revocation> {
        match &self.action {
            Action::Revoke(revocation) if self.is_carried => Some(revocation),
            _ => None,
        }
    }

    /// Decodes a record and checks its signature.
    pub fn parse(group: GroupId, record: &[u8]) -> Result<Intent, Error> {
        match Record::parse(record)? {
            Record::Authored(authored) => Intent::from_authored(group, &authored),
            _ => Err(Error::Invalid("the record is not an intent")),
        }
    }

    /// Checks the signature.
    pub fn from_authored(group: GroupId, authored: &Authored) -> Result<Intent, Error> {
        require(authored.header.kind == Kind::Intent, "the record is not an intent")?;
        require(authored.body.len() <= MAX_RECORD_BYTES, "the intent is too large")?;
        require(authored.is_signed_for(&Topic::Intents(group)), "the intent's signature is wrong")?;
        let (action, rest) = decode_first::<Action>(authored.body)?;
        let renewals = if rest.is_empty() { Renewals::default() } else { decode(rest)? };
        require(
            rest.is_empty() || action.shares() && renewals.is_in_bounds(),
            "the intent may not name those renewals",
        )?;
        Ok(Intent::new(
            IntentId::of(&authored.header, authored.body),
            group,
            authored.header,
            action,
            renewals,
            encode(&Record::Authored(authored.clone())).into(),
        ))
    }

    fn new(
        id: IntentId,
        group: GroupId,
        header: Header,
        action: Action,
        renewals: Renewals,
        record: Bytes,
    ) -> Intent {
        let has_signed_revocation = matches!(&action, Action::Revoke(revocation) if revocation.is_signed());
        let is_carried = header.stream == CARRIERS_REQUEST
            && matches!(&action, Action::Revoke(revocation)
                if carrier(group, header.epoch, revocation).device() == header.author);
        Intent { id, group, header, action, renewals, record, has_signed_revocation, is_carried }
    }

    pub fn id(&self) -> IntentId {
        self.id
    }

    /// See [`Renewals::with_embargo`].
    pub fn has_embargo(&self) -> bool {
        self.renewals.has_embargo()
    }

    pub fn group(&self) -> GroupId {
        self.group
    }

    pub fn author(&self) -> DeviceId {
        self.header.author
    }

    pub fn epoch(&self) -> u64 {
        self.header.epoch
    }

    pub fn request(&self) -> StreamId {
        self.header.stream
    }

    /// When the author of an add had a majority's word for its packages, by its own account. No rule reads it.
    pub fn looked_up_unix_s(&self) -> Option<u64> {
        Some(self.header.sequence).filter(|date| *date > 0 && matches!(self.action, Action::Add { .. }))
    }

    pub fn action(&self) -> &Action {
        &self.action
    }

    /// The encoded record, to submit or store.
    pub fn record(&self) -> &Bytes {
        &self.record
    }
}

fn carrier(group: GroupId, epoch: u64, revocation: &Revocation) -> Identity {
    Identity::of_user(Seed(Hash::of("tessellate carrier", &(group, epoch, revocation)).0).into())
}

impl IntentId {
    /// Covers only what is signed, so that encoding a record differently does not replay it.
    pub fn of(header: &Header, body: &[u8]) -> IntentId {
        let hash = Hash::of_parts(&[b"tessellate intent", &encode(header), body]);
        IntentId(std::array::from_fn(|index| hash.0[index]))
    }
}
