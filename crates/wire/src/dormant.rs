//! A topic in which a device has nothing to do, as the device last heard of it: a closed first board, or its user's mail.

use serde::{Deserialize, Serialize};

use crate::device::Interest;
use crate::log::Heads;
use crate::{Hash, Topic};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dormant {
    pub topic: Topic,
    pub digest: StateDigest,
}

/// Of a topic, its heads and its group's epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StateDigest([u8; 12]);

impl Dormant {
    /// In one request, which an owner answers in one turn.
    pub const AT_ONCE: usize = 256;

    pub fn at(topic: Topic, epoch: Option<u64>, mut heads: Heads) -> Dormant {
        heads.sort_unstable_by_key(|(log, _)| *log);
        let hash = Hash::of("tessellate dormant", &(topic, epoch, heads));
        Dormant { topic, digest: StateDigest(*hash.0.first_chunk().expect("a hash is longer")) }
    }

    pub fn interest(&self) -> Interest {
        if matches!(self.topic, Topic::Keys(_)) { Interest::Live } else { Interest::Hint }
    }
}
