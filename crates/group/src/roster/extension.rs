//! What rosters hold from rules version 3 on.
//!
//! Earlier epochs name their rosters by hash, so those must encode as they always did. The extension therefore
//! shares a place with `is_deleted`, whose byte has values to spare.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::{DeviceId, UserId};

use super::{Spare, Subject};
use crate::chapter::Bookmark;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub(crate) struct Standing {
    pub is_deleted: bool,
    /// `None` until the group's first epoch under version 3.
    pub extension: Option<Extension>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extension {
    /// Of the newest epoch. No later one may name an older version.
    pub rules: u16,
    pub bookmark: Bookmark,
    /// The epoch of each subject's latest change, while an intent from before it could be decided.
    pub changed_in: BTreeMap<Subject, u64>,
    /// The date up to which each user has spent its allowance of changes.
    pub spent_until: BTreeMap<UserId, u64>,
    /// Each sealed with the content key of this epoch.
    pub names: BTreeMap<UserId, (u64, Bytes)>,
    /// The standbys of devices whose user was removed, each with the epoch of that. They return from these, and so
    /// keep their key rotations.
    pub former_standbys: BTreeMap<DeviceId, (u64, Spare)>,
    /// The epoch in which each user's list of revoked devices last changed, until a chapter holds the list.
    pub revoked_in: BTreeMap<UserId, u64>,
}

#[derive(Serialize, Deserialize)]
enum Encoded {
    Live,
    Deleted,
    Extended { is_deleted: bool, extension: Extension },
}

impl From<Standing> for Encoded {
    fn from(Standing { is_deleted, extension }: Standing) -> Encoded {
        match extension {
            Some(extension) => Encoded::Extended { is_deleted, extension },
            None if is_deleted => Encoded::Deleted,
            None => Encoded::Live,
        }
    }
}

impl From<Encoded> for Standing {
    fn from(encoded: Encoded) -> Standing {
        match encoded {
            Encoded::Live => Standing::default(),
            Encoded::Deleted => Standing { is_deleted: true, extension: None },
            Encoded::Extended { is_deleted, extension } => {
                Standing { is_deleted, extension: Some(extension) }
            }
        }
    }
}
