//! Restored disks name objects that were erased after the backups, and a reboot of all relays looks the same.
//!
//! The first comparison with the bucket finds all of those. Whatever it has seen, and is missed later, is lost.

use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::{Shards, Topic};

use crate::owner::Shared;
use crate::rows::Table;

const COMPARED_ROW: &[u8] = b"compared after restore";
/// Followed by a blob's key: the date of the restore after which it was missed.
const MISSED_ROW: &[u8] = b"missed after restore";

/// The shards that have been compared with the bucket since the restore of that date.
#[derive(Default, Serialize, Deserialize)]
pub struct Compared {
    restored_unix_s: u64,
    shards: Shards,
}

impl Compared {
    pub fn load(store: &impl Store) -> Compared {
        Table::Repairing.get(store, COMPARED_ROW).unwrap_or_default()
    }

    fn covers(&self, restored_unix_s: u64, topic: &Topic) -> bool {
        self.restored_unix_s == restored_unix_s && self.shards.contains(&topic.shard().0)
    }
}

impl<S: Store> Shared<S> {
    pub(super) fn was_missed_at_restore(&self, topic: &Topic) -> bool {
        self.epochs.restored_unix_s().is_some_and(|at| {
            !self.bucket.compared.covers(at, topic)
                || Table::Repairing.get(&self.store, &missed_row(topic)) == Some(at)
        })
    }

    /// Call it while every row of the node's shards has been compared.
    pub(super) fn note_missed_at_restore(&mut self) {
        let (Some(at), compared) = (self.epochs.restored_unix_s(), &mut self.bucket.compared) else { return };
        if compared.restored_unix_s != at || compared.shards != self.cx.shards {
            for topic in self.bucket.doubts.topics().filter(|topic| !compared.covers(at, topic)) {
                Table::Repairing.put(&mut self.store, &missed_row(topic), &at);
            }
            *compared = Compared { restored_unix_s: at, shards: self.cx.shards.clone() };
            Table::Repairing.put(&mut self.store, COMPARED_ROW, compared);
        }
    }

    pub(super) fn forget_doubts(&mut self, topic: &Topic) {
        if self.bucket.doubts.forget(topic) && self.epochs.restored_unix_s().is_some() {
            Table::Repairing.delete(&mut self.store, &missed_row(topic));
        }
    }
}

fn missed_row(topic: &Topic) -> Vec<u8> {
    [MISSED_ROW, &topic.key()].concat()
}
