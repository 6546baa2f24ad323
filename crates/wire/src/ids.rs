//! Names of things.

use serde::{Deserialize, Serialize};

use crate::{PublicKey, byte_string};

pub const RELAYS: usize = 5;
pub const MAJORITY: usize = 3;
pub const SHARDS: u16 = 4096;

byte_string!(
    /// The hash of a group's first epoch.
    GroupId, 32
);
byte_string!(
    /// A user's public key. Its secret half is the recovery key.
    UserId, 32
);
byte_string!(
    /// A device's public key.
    DeviceId, 32
);
byte_string!(
    /// Drawn at random each time a device opens its store, so a copied device reuses no record id.
    StreamId, 8
);

impl UserId {
    pub fn key(&self) -> PublicKey {
        PublicKey(self.0)
    }
}

impl DeviceId {
    pub fn key(&self) -> PublicKey {
        PublicKey(self.0)
    }
}

impl GroupId {
    pub fn shard(&self) -> Shard {
        Shard::of(&self.0)
    }
}

/// One of the five seats in the federation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct RelayId(u8);

impl RelayId {
    pub const ALL: [RelayId; RELAYS] = [RelayId(0), RelayId(1), RelayId(2), RelayId(3), RelayId(4)];

    pub fn index(self) -> usize {
        self.0.into()
    }

    pub fn others(self) -> impl Iterator<Item = RelayId> {
        Self::ALL.into_iter().filter(move |relay| *relay != self)
    }
}

impl TryFrom<u8> for RelayId {
    type Error = &'static str;
    fn try_from(seat: u8) -> Result<RelayId, Self::Error> {
        Self::ALL.get(usize::from(seat)).copied().ok_or("a relay's seat is 0 to 4")
    }
}

impl From<RelayId> for u8 {
    fn from(relay: RelayId) -> u8 {
        relay.0
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelaySet(u8);

impl RelaySet {
    /// Whether the relay was new to the set.
    pub fn insert(&mut self, relay: RelayId) -> bool {
        let is_new = !self.contains(relay);
        self.0 |= 1 << relay.0;
        is_new
    }

    pub fn remove(&mut self, relay: RelayId) {
        self.0 &= !(1 << relay.0);
    }

    pub fn contains(self, relay: RelayId) -> bool {
        self.0 & (1 << relay.0) != 0
    }

    pub fn len(self) -> usize {
        (self.0 & ((1 << RELAYS) - 1)).count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    pub fn iter(self) -> impl Iterator<Item = RelayId> {
        RelayId::ALL.into_iter().filter(move |relay| self.contains(*relay))
    }
}

impl FromIterator<RelayId> for RelaySet {
    fn from_iter<I: IntoIterator<Item = RelayId>>(relays: I) -> RelaySet {
        RelaySet(relays.into_iter().fold(0, |bits, relay| bits | 1 << relay.0))
    }
}

/// One process of a relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    pub relay: RelayId,
    pub number: u16,
}

/// The first twelve bits of a group's or user's id, so a range of shards is a range of keys on disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard(pub u16);

impl Shard {
    pub(crate) fn of(id: &[u8; 32]) -> Shard {
        Shard(u16::from_be_bytes([id[0], id[1]]) >> 4)
    }

    /// It sorts after every id of an earlier shard, and before those of this one.
    pub fn first_key(self) -> Vec<u8> {
        (self.0 << 4).to_be_bytes().to_vec()
    }
}
