//! What consensus chooses for one epoch.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::decode_first;
use tessellate_wire::epoch::{Seating, Value};
use tessellate_wire::identity::Credential;
use tessellate_wire::record::Record;
use tessellate_wire::{DeviceId, GroupId, Hash, Signable, Signature, decode, encode};

use crate::chapter::Bookmark;
use crate::error::require;
use crate::history::History;
use crate::{Action, Chapter, Chapters, Error, Intent, KeyLink, KeyPackage, Progress, RULES_VERSION, Roster};

/// Signed as a whole, since MLS's own signature leaves a commit's tags open to tampering.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochValue {
    pub header: EpochHeader,
    pub signature: Signature,
    /// The MLS commit and the intents that it decides.
    pub body: Bytes,
    /// Only newcomers need it. Taking it off leaves the value's hash unchanged.
    pub welcome: Option<Bytes>,
    /// Those that the Welcome names. They travel apart from it.
    #[serde(skip)]
    pub chapters: Chapters,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochHeader {
    pub rules: u16,
    /// In epoch 0 it is [`EpochHeader::group_after`]'s stand-in. Use [`EpochValue::group`].
    pub(crate) group: GroupId,
    pub epoch: u64,
    /// The hash of the value before.
    pub previous: Hash,
    pub committer: DeviceId,
    /// The date by which expiry and allowances are judged. Relays vote only for one that is near their own,
    /// except in epoch 0, which may be made offline.
    pub unix_s: u64,
    /// Starts a new MLS group for the same members. Epoch 0 is not a reset.
    pub is_reset: bool,
    pub(crate) body: Hash,
    pub welcome: Option<Hash>,
    pub(crate) roster: Hash,
    pub(crate) key: Hash,
    pub(crate) link: Option<KeyLink>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Body {
    pub basis: Basis,
    /// Records, in the order in which they are decided.
    pub intents: Vec<Bytes>,
    pub commit: Bytes,
    /// The MLS Welcome, when it gives new leaves to seats that already exist.
    pub secrets: Option<Bytes>,
    /// It follows the rest, which is all that earlier rules had.
    #[serde(skip)]
    pub chapter: Option<Chapter>,
}

impl Body {
    pub fn from_bytes(bytes: &[u8]) -> Result<Body, Error> {
        let (body, rest) = decode_first(bytes)?;
        Ok(Body { chapter: (!rest.is_empty()).then(|| Chapter(Bytes::copy_from_slice(rest))), ..body })
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut bytes = encode(self);
        bytes.extend(self.chapter.iter().flat_map(|chapter| &chapter.0[..]));
        bytes.into()
    }
}

/// The MLS group that the commit is made in. A new one is given as a GroupInfo with one leaf.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Basis {
    Previous,
    Founding {
        group_info: Bytes,
        founder: Credential,
        actions: Vec<Action>,
    },
    Reset {
        group_info: Bytes,
        packages: Vec<KeyPackage>,
    },
    /// The previous group, with last-resort packages for the seats that have no standby.
    Checkpoint {
        packages: Vec<KeyPackage>,
    },
}

/// All that a newcomer needs. Relays check every part but `secrets`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Welcome {
    /// The MLS Welcome.
    pub secrets: Bytes,
    pub tree: Bytes,
    /// Lets a newcomer follow the group even if `secrets` is of no use to it.
    pub group_info: Bytes,
    /// Without the past that chapters hold.
    pub roster: Bytes,
    /// Since the last closed chapter.
    pub history: History,
}

impl Welcome {
    pub fn is_outline(&self) -> bool {
        self.tree.is_empty() && self.roster.is_empty()
    }
}

impl EpochHeader {
    /// What the header after `before` has for its group. Epoch 0 has zero, or from version 7 on its key's hash.
    pub(crate) fn group_after(before: &Roster, rules: u16, key: Hash) -> GroupId {
        if before.next_epoch() == 0 && rules >= 7 { GroupId(key.0) } else { before.group() }
    }
}

impl Signable for EpochHeader {
    const PURPOSE: &'static str = "tessellate epoch";
}

impl EpochValue {
    /// What votes name. It covers the body and the Welcome once [`EpochValue::check`] has passed.
    pub fn hash(&self) -> Hash {
        Value::hash_of(&self.signed_header(), &self.header.body)
    }

    pub(crate) fn plain_hash(&self) -> Hash {
        Value::plain_hash_of(&self.signed_header(), &self.header.body)
    }

    pub fn group(&self) -> GroupId {
        if self.header.epoch == 0 { GroupId(self.hash().0) } else { self.header.group }
    }

    /// Checks that the committer signed every attached part. Needs no group state.
    pub fn check(&self) -> Result<(), Error> {
        require(part_hash(&self.body) == self.header.body, "the epoch's body does not match its header")?;
        self.check_but_for_body()
    }

    pub(crate) fn check_but_for_body(&self) -> Result<(), Error> {
        let header = &self.header;
        // Tests play a later release, whose rules differ only in their number.
        if !(1..=RULES_VERSION + u16::from(cfg!(feature = "faults"))).contains(&header.rules) {
            return Err(Error::Version { found: header.rules, supported: RULES_VERSION });
        }
        require(header.committer.key().verifies(header, &self.signature), "the epoch's signature is wrong")?;
        self.welcome.iter().try_for_each(|welcome| self.check_welcome(welcome))
    }

    pub(crate) fn check_welcome(&self, welcome: &[u8]) -> Result<(), Error> {
        require(
            Some(part_hash(welcome)) == self.header.welcome,
            "the Welcome does not match the epoch's header",
        )
    }

    /// What to propose: the Welcome lacks the tree and the roster, which are most of a large group's value.
    /// Each relay works them out as it validates, and [`crate::Observer::welcome`] gives the whole.
    pub fn in_outline(&self) -> Result<EpochValue, Error> {
        let outline = |whole: &Bytes| {
            let outline = Welcome { tree: Bytes::new(), roster: Bytes::new(), ..decode(whole)? };
            Ok::<Bytes, Error>(encode(&outline).into())
        };
        Ok(EpochValue { welcome: self.welcome.as_ref().map(outline).transpose()?, ..self.clone() })
    }

    pub fn with_chapters(self, chapters: Chapters) -> EpochValue {
        EpochValue { chapters, ..self }
    }

    pub fn without_welcome(&self) -> EpochValue {
        EpochValue { welcome: None, ..self.clone() }
    }

    /// Whether every seat can start from this epoch's Welcome, so that no earlier epoch is needed.
    pub fn is_checkpoint(&self) -> bool {
        Body::from_bytes(&self.body).is_ok_and(|body| matches!(body.basis, Basis::Checkpoint { .. }))
    }

    /// The epoch that gave this device its seat, if the Welcome's roster shows one. It needs no chapters.
    pub fn seated_in(&self, device: DeviceId) -> Option<u64> {
        let welcome: Welcome = decode(self.welcome.as_ref()?).ok()?;
        Some(decode::<Roster>(&welcome.roster).ok()?.seat(device)?.joined)
    }

    /// What the roster in the Welcome keeps for a device. It needs the chapters.
    pub fn unseen_by(&self, device: DeviceId) -> Option<crate::Unseen> {
        self.open_welcome().ok()?.1.unseen_by(device)
    }

    /// The Welcome and the roster in it, both checked against the header. Both are made whole from the chapters.
    pub(crate) fn open_welcome(&self) -> Result<(Welcome, Roster), Error> {
        self.check_but_for_body()?;
        let mut welcome: Welcome = decode(self.welcome.as_ref().ok_or(Error::WelcomeMissing)?)?;
        let mut roster: Roster = decode(&welcome.roster)?;
        let (history, filed) = self.chapters.whole(roster.bookmark(), welcome.history)?;
        welcome.history = history;
        if roster.bookmark().filed_epochs > 0 {
            roster.restore(filed);
            welcome.roster = encode(&roster).into();
        }
        require(part_hash(&welcome.roster) == self.header.roster, "the Welcome holds another roster")?;
        require(roster.epoch() == self.header.epoch, "the Welcome is for another epoch")?;
        require(
            roster.history == Bookmark::default().digest_with(&welcome.history),
            "the Welcome holds other keys",
        )?;
        roster.purged_boards(&self.chapters)?;
        roster.settle(self);
        let first = welcome.history.hashes.first().zip(roster.seventh().and_then(|it| it.founding));
        let bound = first.map(|(key, founding)| GroupId::bound(*key, founding));
        require(
            !roster.group().is_bound() || bound == Some(roster.group()),
            "the Welcome has another first key",
        )?;
        Ok((welcome, roster))
    }

    /// Like [`EpochValue::open_welcome`], for someone who has followed the group as far as `known`.
    pub(crate) fn open_welcome_after(&self, known: &Roster) -> Result<(Welcome, Roster), Error> {
        let (welcome, roster) = self.open_welcome()?;
        require(
            known.next_epoch() == 0 || roster.group() == known.group(),
            "the Welcome is to another group",
        )?;
        require(roster.epoch() >= known.next_epoch(), "the Welcome is not for a later epoch")?;
        let follows = welcome.history.begins_with(known.next_epoch(), known.history);
        if follows { Ok((welcome, roster)) } else { Err(Error::OtherHistory) }
    }

    pub fn to_wire(&self) -> Value {
        Value {
            header: self.signed_header().into(),
            body: self.body.clone(),
            welcome: self.welcome.clone().unwrap_or_default(),
        }
    }

    /// The result has the same hash as `wire`.
    pub fn from_wire(wire: &Value) -> Result<EpochValue, Error> {
        let value =
            EpochValue { body: wire.body.clone(), ..EpochValue::without_body(&wire.header, &wire.welcome)? };
        require(part_hash(&value.body) == value.header.body, "the epoch's body does not match its header")?;
        Ok(value)
    }

    /// Good only for [`crate::Member::join`]. The caller checks the certificate's votes.
    pub fn from_seating(seating: &Seating) -> Result<EpochValue, Error> {
        let value = EpochValue::without_body(&seating.header, &seating.welcome)?;
        require(value.hash() == seating.certificate.choice.value, "the certificate is for another value")?;
        Ok(value)
    }

    /// Whether it holds the committer's own request for a new root. That is how a copy which was left behind returns.
    pub fn rejoins_committer_afresh(&self) -> bool {
        let mut rejoins = self.intents(|action| matches!(action, Action::RejoinAfresh(_)));
        rejoins.any(|intent| intent.author() == self.header.committer)
    }

    /// The devices whose seats its waiting intents would end, by their authors' rights. It need not be valid.
    pub fn would_unseat(&self, roster: &Roster) -> BTreeSet<DeviceId> {
        use Action::{Leave, RemoveDevice, RemoveUser, RemoveUserKeepingLinks, Revoke};
        let removals = self.intents(|action| {
            matches!(action, RemoveUser(_) | RemoveUserKeepingLinks(_) | RemoveDevice(_) | Revoke(_) | Leave)
        });
        let waiting = removals.filter(|intent| matches!(roster.progress(intent), Progress::Waiting));
        waiting.flat_map(|intent| roster.seats_ended_by(&intent)).collect()
    }

    /// Only those that are wanted cost a check of their signature.
    fn intents(&self, is_wanted: impl Fn(&Action) -> bool) -> impl Iterator<Item = Intent> {
        let records = Body::from_bytes(&self.body).into_iter().flat_map(|body| body.intents);
        records.filter_map(move |record| {
            let Ok(Record::Authored(authored)) = Record::parse(&record) else { return None };
            decode(authored.body).ok().filter(&is_wanted)?;
            Intent::from_authored(self.header.group, &authored).ok()
        })
    }

    /// Unchecked, and without the cost of hashing the body.
    pub fn header_of(wire: &Value) -> Result<EpochHeader, Error> {
        Ok(EpochValue::without_body(&wire.header, &Bytes::new())?.header)
    }

    /// Refuses any encoding but the shortest, so that a value has one hash.
    fn without_body(signed_header: &[u8], welcome: &Bytes) -> Result<EpochValue, Error> {
        let (header, signature) = decode(signed_header)?;
        let welcome = Some(welcome.clone()).filter(|welcome| !welcome.is_empty());
        let value =
            EpochValue { header, signature, body: Bytes::new(), welcome, chapters: Chapters::default() };
        require(value.signed_header() == signed_header, "the header's encoding is not the shortest")?;
        Ok(value)
    }

    fn signed_header(&self) -> Vec<u8> {
        encode(&(&self.header, &self.signature))
    }
}

pub(crate) fn part_hash(part: &[u8]) -> Hash {
    Value::hash_of_part(part)
}
