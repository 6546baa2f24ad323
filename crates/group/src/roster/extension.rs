//! What rosters hold from rules version 3 on.
//!
//! Earlier epochs name their rosters by hash, so those must encode as they always did. The extension therefore
//! shares a place with `is_deleted`, whose byte has values to spare.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use tessellate_wire::{DeviceId, UserId};

use super::ownership::Ownership;
use super::sorted::SortedMap;
use super::{Spare, Subject, Unseen};
use crate::chapter::Bookmark;
use crate::{LinkTerms, Renewals};

#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Decoded")]
pub(crate) struct Standing {
    pub is_deleted: bool,
    /// `None` until the group's first epoch under version 3.
    pub extension: Option<Extension>,
    /// `None` until its first under version 4.
    pub fourth: Option<Box<Fourth>>,
    pub fifth: Option<Box<Fifth>>,
    pub sixth: Option<Box<Sixth>>,
    pub seventh: Option<Box<Seventh>>,
}

/// What version 7 has added.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seventh {
    /// The group's first epoch under these rules or later ones.
    pub since: u64,
    /// The admins whose accounts are about to end, each with the date at which that notice lapses.
    pub notices: SortedMap<UserId, u64>,
    /// The latest epochs that admitted a user, in order and with their dates. The first may stand for earlier ones.
    pub admissions: Vec<(u64, u64)>,
    /// The date on which the group last got an owner, if that was under these rules.
    pub owner_named_on: Option<u64>,
    /// With the first key, it gives the id of a group that was founded under these rules.
    pub founding: Option<tessellate_wire::Hash>,
    pub inheritance: super::Inheritance,
}

/// What version 6 has added.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sixth {
    /// The group's first epoch under these rules or later ones.
    pub since: u64,
    pub ownership: Ownership,
    pub purges: super::purges::Purges,
    pub moves: super::Moves,
    pub origin: Option<tessellate_wire::BoardId>,
    /// In a group with an origin: when each user last came or went.
    pub came_or_went: SortedMap<UserId, u64>,
}

/// What version 5 has added.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fifth {
    /// The group's first epoch was under these rules or later ones.
    pub is_from_founding: bool,
    /// An epoch by which each member had joined, if its seats may not show that.
    pub admitted_by: SortedMap<UserId, u64>,
    /// The users who have used each open link.
    pub link_users: BTreeMap<DeviceId, BTreeSet<UserId>>,
    /// Those whose remembered removal was their own wish, each with its date.
    pub leavers: SortedMap<UserId, u64>,
}

/// What version 4 has added.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fourth {
    /// The group's first epoch under these rules or later ones.
    pub since: u64,
    /// The newest rules that each device can follow, if it has named any.
    pub follows: SortedMap<DeviceId, u16>,
    /// The newest for which an admin would leave devices behind.
    pub accepted_rules: u16,
    pub unseen: SortedMap<DeviceId, Unseen>,
    /// The same for devices that have lost their seats, each with the epoch of that.
    pub formerly_unseen: SortedMap<DeviceId, (u64, Unseen)>,
    /// Of the open links that have any. Their uses count down.
    pub link_terms: BTreeMap<DeviceId, LinkTerms>,
    /// The latest that any admin has named.
    pub renewals: Renewals,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extension {
    /// Of the newest epoch. No later one may name an older version.
    pub rules: u16,
    pub bookmark: Bookmark,
    /// The epoch of each subject's latest change, while an intent from before it could be decided.
    pub changed_in: SortedMap<Subject, u64>,
    /// The date up to which each user has spent its allowance of changes.
    pub spent_until: SortedMap<UserId, u64>,
    /// Each sealed with the content key of this epoch.
    pub names: SortedMap<UserId, (u64, Bytes)>,
    /// The standbys of devices whose user was removed, each with the epoch of that. They return from these, and so
    /// keep their key rotations.
    pub former_standbys: SortedMap<DeviceId, (u64, Spare)>,
    /// The epoch in which each user's list of revoked devices last changed, until a chapter holds the list.
    pub revoked_in: BTreeMap<UserId, u64>,
}

/// The parts are borrowed for writing, and owned for reading.
#[derive(Serialize, Deserialize)]
enum Encoded<E, F4, F5, F6, F7> {
    Live,
    Deleted,
    Extended { is_deleted: bool, extension: E },
    Fourth { is_deleted: bool, extension: E, fourth: F4 },
    Fifth { is_deleted: bool, extension: E, fourth: F4, fifth: F5 },
    Sixth(bool, E, F4, F5, F6),
    Seventh(bool, E, F4, F5, F6, F7),
}

type Decoded = Encoded<Extension, Box<Fourth>, Box<Fifth>, Box<Sixth>, Box<Seventh>>;

impl Serialize for Standing {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Standing { is_deleted, ref extension, ref fourth, ref fifth, ref sixth, ref seventh } = *self;
        let encoded = match (extension, fourth, fifth, sixth) {
            (Some(extension), Some(fourth), Some(fifth), Some(sixth)) => match seventh {
                Some(seventh) => Encoded::Seventh(is_deleted, extension, fourth, fifth, sixth, seventh),
                None => Encoded::Sixth(is_deleted, extension, fourth, fifth, sixth),
            },
            (Some(extension), Some(fourth), Some(fifth), None) => {
                Encoded::Fifth { is_deleted, extension, fourth, fifth }
            }
            (Some(extension), Some(fourth), None, _) => Encoded::Fourth { is_deleted, extension, fourth },
            (Some(extension), None, ..) => Encoded::Extended { is_deleted, extension },
            (None, ..) if is_deleted => Encoded::Deleted,
            (None, ..) => Encoded::Live,
        };
        encoded.serialize(serializer)
    }
}

impl From<Decoded> for Standing {
    fn from(encoded: Decoded) -> Standing {
        let (is_deleted, extension, fourth, fifth, sixth) = match encoded {
            Encoded::Seventh(is_deleted, extension, fourth, fifth, sixth, seventh) => {
                let earlier = Standing::from(Encoded::Sixth(is_deleted, extension, fourth, fifth, sixth));
                return Standing { seventh: Some(seventh), ..earlier };
            }
            Encoded::Live => (false, None, None, None, None),
            Encoded::Deleted => (true, None, None, None, None),
            Encoded::Extended { is_deleted, extension } => (is_deleted, Some(extension), None, None, None),
            Encoded::Fourth { is_deleted, extension, fourth } => {
                (is_deleted, Some(extension), Some(fourth), None, None)
            }
            Encoded::Fifth { is_deleted, extension, fourth, fifth } => {
                (is_deleted, Some(extension), Some(fourth), Some(fifth), None)
            }
            Encoded::Sixth(is_deleted, extension, fourth, fifth, sixth) => {
                (is_deleted, Some(extension), Some(fourth), Some(fifth), Some(sixth))
            }
        };
        Standing { is_deleted, extension, fourth, fifth, sixth, seventh: None }
    }
}
