//! A group as one of its seats holds it.

mod follow;
mod probation;
mod propose;
mod rehearsal;
mod rejoining;
mod seeds;

use std::sync::OnceLock;

use bytes::Bytes;
use rehearsal::Rehearsal;
pub use seeds::Roots;
use seeds::{Nonce, Pending, Root};
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::encode_into;
use tessellate_wire::{Hash, Rng};

use crate::error::require;
use crate::history::Keys;
use crate::mls::{Keyed, Leaves, Public};
use crate::roster::Decision;
use crate::{Action, ContentKey, Error, Identity, KeyLink, MAX_TITLE_BYTES, RULES_VERSION, Roster, stored};

const TITLE_CONTEXT: &[u8] = b"tessellate title";

#[derive(Clone)]
pub struct Member {
    identity: Identity,
    roster: Roster,
    mls: Mls,
    keys: Keys,
    /// While it is on [probation], the epoch of the last key that it held before.
    proven_through: Option<u64>,
    root: Root,
    pending: Pending,
    /// Saves making the latest proposal's commit again when it is chosen.
    prepared: Option<Box<Prepared>>,
    rehearsal: Option<Box<Rehearsal>>,
    newest_rules: u16,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Status {
    Active,
    /// Still a member, and still following the roster, but a chosen commit gave it no usable key.
    /// It asks to [`Member::rejoin`], and proposes a reset if nobody commits that.
    LockedOut,
    /// Removed, or the group is deleted. Earlier keys remain. If added again, it joins afresh.
    Removed,
}

#[derive(Clone)]
enum Mls {
    Keyed(Box<Keyed>),
    /// The same as it was stored. Reading the roster or a content key does not unpack it.
    Packed(Bytes, OnceLock<Box<Keyed>>),
    Public(Box<Public>),
    Gone,
}

#[derive(Clone)]
struct Prepared {
    value: Hash,
    decision: Decision,
    mls: Keyed,
    root: Root,
}

impl Member {
    /// How many ciphertexts, of 82 bytes each, this device's next commit with a path would carry.
    pub fn path_recipients(&self) -> usize {
        let Ok(leaves) = self.keyed().map(Keyed::leaves) else { return 0 };
        leaves.index(self.identity.device()).map_or(0, |leaf| leaves.path_recipients(leaf))
    }

    /// How many ciphertexts of others' commits would become one, at best, if this device committed a key update.
    pub fn widest_gap(&self) -> usize {
        let Ok(leaves) = self.keyed().map(Keyed::leaves) else { return 0 };
        leaves.index(self.identity.device()).map_or(0, |leaf| leaves.widest_gap(leaf))
    }

    pub fn set_title(&self, title: &str, rng: &mut Rng) -> Result<Action, Error> {
        require(title.len() <= MAX_TITLE_BYTES, "the title is too long")?;
        self.keyed()?;
        let sealed =
            self.key(self.epoch()).ok_or(Error::LockedOut)?.seal(TITLE_CONTEXT, title.as_bytes(), rng);
        Ok(Action::SetTitle { epoch: self.epoch(), sealed: sealed.into() })
    }

    pub fn title(&self) -> Option<String> {
        let (epoch, sealed) = self.roster.title.as_ref()?;
        String::from_utf8(self.key(*epoch)?.open(TITLE_CONTEXT, sealed)?).ok()
    }

    /// Whether the title was sealed in a past epoch whose key this member lacks.
    pub fn lacks_key_of_title(&self) -> bool {
        self.roster
            .title
            .as_ref()
            .is_some_and(|(epoch, _)| *epoch < self.epoch() && self.key(*epoch).is_none())
    }

    /// After a reset: shares the keys that this device holds and that newcomers could not reach.
    pub fn missing_links(&self) -> Option<Action> {
        let links = self.key(self.epoch()).map(|_| self.skipped_links());
        links.filter(|links| !links.is_empty()).map(Action::ShareKeys)
    }

    /// The same for a device that has lost its seat. They start from the last key that it was given.
    pub fn skipped_links(&self) -> Vec<KeyLink> {
        if self.is_on_probation() { Vec::new() } else { self.keys.missing_links() }
    }

    /// Takes a former member's links, leaves those that it cannot open yet, and says whether any gave a key.
    pub fn open_links(&mut self, links: &mut Vec<KeyLink>) -> bool {
        self.keys.open_links(links)
    }

    /// The few keys from which links lead to all that it holds.
    pub fn unlinked_keys(&self) -> Vec<(u64, ContentKey)> {
        self.keys.unlinked()
    }

    /// Takes the keys of earlier epochs from another seat, and says whether any was new.
    pub fn learn_keys(&mut self, keys: &[(u64, ContentKey)]) -> bool {
        self.keys.learn(keys)
    }

    /// Whether it lacks the key of a past epoch that is `first` or later.
    pub fn lacks_keys_from(&self, first: u64) -> bool {
        self.keys.lacks_any_from(first)
    }

    pub fn status(&self) -> Status {
        match self.mls {
            Mls::Keyed(_) | Mls::Packed(..) => Status::Active,
            Mls::Public(_) => Status::LockedOut,
            Mls::Gone => Status::Removed,
        }
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn epoch(&self) -> u64 {
        self.roster.epoch()
    }

    /// The content key of any epoch up to the newest.
    pub fn key(&self, epoch: u64) -> Option<ContentKey> {
        self.keys.get(epoch).filter(|_| self.proven_through.is_none_or(|last| epoch <= last))
    }

    /// Holds secrets.
    pub fn encode(&mut self) -> Vec<u8> {
        let mls = match &mut self.mls {
            Mls::Keyed(keyed) => StoredMls::Keyed(keyed.encode().into()),
            Mls::Packed(bytes, _) => StoredMls::Keyed(bytes.clone()),
            Mls::Public(public) => StoredMls::Public(public.to_bytes().into()),
            Mls::Gone => StoredMls::Gone,
        };
        let mut bytes = stored::write(&(&self.roster, mls, &self.keys, &self.pending, self.root));
        self.proven_through.iter().for_each(|epoch| encode_into(epoch, &mut bytes));
        bytes
    }

    pub fn from_bytes(identity: &Identity, bytes: &[u8]) -> Result<Member, Error> {
        let ((roster, mls, keys, pending), root, proven_through) = stored::read_with_tails(bytes)?;
        let mls = match mls {
            StoredMls::Keyed(bytes) => Mls::Packed(bytes, OnceLock::new()),
            StoredMls::Public(bytes) => Mls::Public(Box::new(Public::from_bytes(&bytes)?)),
            StoredMls::Gone => Mls::Gone,
        };
        let member = Member { pending, proven_through, ..Member::new(identity, roster, mls, keys) };
        Ok(Member { root: root.unwrap_or_else(|| member.root_without_record(bytes)), ..member })
    }

    fn new(identity: &Identity, roster: Roster, mls: Mls, keys: Keys) -> Member {
        Member {
            identity: identity.clone(),
            roster,
            mls,
            keys,
            proven_through: None,
            root: None,
            pending: Pending::default(),
            prepared: None,
            rehearsal: None,
            newest_rules: RULES_VERSION,
        }
    }

    fn leaves(&self) -> Result<Leaves<'_>, Error> {
        match &self.mls {
            Mls::Keyed(_) | Mls::Packed(..) => Ok(self.keyed()?.leaves()),
            Mls::Public(public) => Ok(public.leaves()),
            Mls::Gone => Err(Error::NotMember),
        }
    }

    fn keyed(&self) -> Result<&Keyed, Error> {
        match &self.mls {
            Mls::Keyed(keyed) => Ok(keyed),
            Mls::Packed(bytes, unpacked) => match unpacked.get() {
                Some(keyed) => Ok(keyed),
                None => {
                    Keyed::from_bytes(&self.identity, bytes).map(|it| &**unpacked.get_or_init(|| it.into()))
                }
            },
            Mls::Public(_) => Err(Error::LockedOut),
            Mls::Gone => Err(Error::NotMember),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum StoredMls {
    Keyed(Bytes),
    Public(Bytes),
    Gone,
}
