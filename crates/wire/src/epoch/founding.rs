//! Binding a group's id to its first key, so that a newcomer can tell the group from one that relays have made up.
//!
//! From version 7 of the rules on, epoch 0 has the hash of its key where later headers name their group. Its own hash,
//! which is the id, then covers that apart from the rest, and ends in a mark that relays cannot strip.

use crate::codec::decode_first;
use crate::{GroupId, Hash};

/// An earlier group's id has the mark by chance once in 2^48.
const MARK_START: usize = 26;

impl GroupId {
    /// `founding` is the [plain hash](super::Value::plain_hash_of) of epoch 0.
    pub fn bound(first_key: Hash, founding: Hash) -> GroupId {
        GroupId(Hash::of("tessellate bound group", &(first_key, founding)).0).marked()
    }

    pub fn is_bound(&self) -> bool {
        self.marked() == *self
    }

    fn marked(mut self) -> GroupId {
        let mark = Hash::of("tessellate mark of a group", &&self.0[..MARK_START]);
        self.0[MARK_START..].copy_from_slice(&mark.0[MARK_START..]);
        self
    }
}

/// The hash of the key that the header of an epoch 0 names. Every header begins with its rules, group and epoch.
pub(super) fn first_key_in(header: &[u8]) -> Option<Hash> {
    let ((_, key, epoch), _) = decode_first::<(u16, Hash, u64)>(header).ok()?;
    (epoch == 0 && key != Hash::ZERO).then_some(key)
}
