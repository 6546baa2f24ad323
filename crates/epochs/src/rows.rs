//! What the acceptor keeps on disk. A row's id is its group's, followed by the table's own key.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessellate_consensus::Acceptor;
use tessellate_group::{Access, IntentId, Roster};
use tessellate_storage::Store;
use tessellate_wire::codec::encode_into;
use tessellate_wire::epoch::{Certificate, Epoch, Value};
use tessellate_wire::{DeviceId, GroupId, Hash};

use super::horizon::Horizon;
use super::{Epochs, Host, Standing};
use tessellate_relay_base::rows::{Table, parse};

pub const CERTIFICATES: GroupTable<u64, Certificate> = GroupTable::new(Table::Certificates);
/// By their hashes. They are never dropped.
pub const CHAPTERS: GroupTable<Hash, Bytes> = GroupTable::new(Table::Chapters);
pub const STANDING: GroupTable<(), Standing> = GroupTable::new(Table::Standing);
pub const FORKS: GroupTable<(), Box<[Certificate; 2]>> = GroupTable::new(Table::Forks);
/// Absent until the group's first checkpoint.
pub const HORIZONS: GroupTable<(), Horizon> = GroupTable::new(Table::Horizons);
/// Waiting intents: each one's place in the queue, and its record.
pub const INTENTS: GroupTable<IntentId, (u64, Bytes)> = GroupTable::new(Table::Intents);
/// The last epoch in which each device lost the right to write.
pub const LOSSES: GroupTable<DeviceId, u64> = GroupTable::new(Table::Losses);
/// The first epoch that four relays are not known to hold, while there is one.
pub const SCARCE: GroupTable<(), u64> = GroupTable::new(Table::Scarce);
pub const SEATS: GroupTable<DeviceId, SeatRow> = GroupTable::new(Table::Seats);
/// The first epoch that devices may not be told of yet, while there is one that takes rights away.
pub const WITHHELD: GroupTable<(), u64> = GroupTable::new(Table::Withheld);
/// Present while intents wait or after a fork, so that a subscription to any other group costs one read.
pub const ATTENTION: GroupTable<(), ()> = GroupTable::new(Table::Attention);
/// A large one may be [out of date](super::state_rows).
pub const ROSTERS: GroupTable<(), Roster> = GroupTable::new(Table::Rosters);
/// When each device last reset the group, by this node's clock.
pub const RESETS: GroupTable<DeviceId, u64> = GroupTable::new(Table::Resets);
/// Chosen values, and those voted for in the open slot. A vote's row becomes the epoch's without a copy.
/// Each with its header.
const BODIES: GroupTable<Hash, (Bytes, Bytes)> = GroupTable::new(Table::Bodies);
pub const WELCOMES: GroupTable<Hash, Bytes> = GroupTable::new(Table::Welcomes);

/// Kept after a removal, so that the device can fetch the proof of it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SeatRow {
    pub access: Access,
    /// The epoch that last seated the device or, if it has no access, removed it.
    pub since: u64,
    pub expires_unix_s: Option<u64>,
}

impl SeatRow {
    /// The end of the epochs that the device may fetch.
    pub fn readable_epochs(&self) -> u64 {
        if self.access == Access::None { self.since + 1 } else { u64::MAX }
    }
}

impl Epochs {
    /// The epoch that last seated or removed the device.
    pub fn seated_in(&self, host: &mut impl Host, group: GroupId, device: DeviceId) -> Option<u64> {
        SEATS.get(host.store(), group, &device).map(|seat| seat.since)
    }

    /// The first epoch that this node serves. It may have skipped that one, and those before it.
    pub fn first_kept(&self, host: &mut impl Host, group: GroupId) -> u64 {
        horizon(host.store(), group).first
    }
}

pub struct GroupTable<K, V>(Table, PhantomData<(K, V)>);

impl<K: Serialize, V: Serialize + DeserializeOwned> GroupTable<K, V> {
    pub const fn new(table: Table) -> Self {
        GroupTable(table, PhantomData)
    }

    pub fn get(&self, store: &dyn Store, group: GroupId, key: &K) -> Option<V> {
        self.0.get(store, &id(group, key))
    }

    pub fn put(&self, store: &mut dyn Store, group: GroupId, key: &K, value: &V) {
        self.0.put(store, &id(group, key), value);
    }

    pub fn delete(&self, store: &mut dyn Store, group: GroupId, key: &K) {
        self.0.delete(store, &id(group, key));
    }

    pub fn of_group(&self, store: &dyn Store, group: GroupId) -> Vec<V> {
        self.scan_group(store, group).iter().map(|(_, row)| parse(row)).collect()
    }

    pub fn keys(&self, store: &dyn Store, group: GroupId) -> Vec<K>
    where
        K: DeserializeOwned,
    {
        self.scan_group(store, group).iter().map(|(key, _)| parse(&key[1 + size_of::<GroupId>()..])).collect()
    }

    pub fn across_groups(&self, store: &dyn Store, from: &[u8], limit: usize) -> Vec<(GroupId, V)> {
        let group = |key: &[u8]| GroupId(*key[1..].first_chunk().expect("a key holds its group's id"));
        self.0.scan_from(store, from, limit).iter().map(|(key, row)| (group(key), parse(row))).collect()
    }

    fn scan_group(&self, store: &dyn Store, group: GroupId) -> Vec<(Bytes, Bytes)> {
        let start = self.0.key(&group.0);
        // Only tables keyed by byte strings are scanned, and those keys begin with a short length.
        let end = [&start[..], &[u8::MAX]].concat();
        store.scan(&start[..]..&end[..], usize::MAX)
    }
}

fn id(group: GroupId, key: &impl Serialize) -> Vec<u8> {
    let mut id = Vec::with_capacity(2 * size_of::<GroupId>() + 1);
    id.extend(group.0);
    encode_into(key, &mut id);
    id
}

pub fn value(store: &dyn Store, group: GroupId, hash: &Hash) -> Option<Value> {
    Some(Value {
        welcome: WELCOMES.get(store, group, hash).unwrap_or_default(),
        ..value_without_welcome(store, group, hash)?
    })
}

fn value_without_welcome(store: &dyn Store, group: GroupId, hash: &Hash) -> Option<Value> {
    let (header, body) = BODIES.get(store, group, hash)?;
    Some(Value { header, body, welcome: Bytes::new() })
}

pub fn put_value(store: &mut dyn Store, group: GroupId, hash: &Hash, value: &Value) {
    BODIES.put(store, group, hash, &(value.header.clone(), value.body.clone()));
    if !value.welcome.is_empty() {
        WELCOMES.put(store, group, hash, &value.welcome);
    }
}

pub fn delete_value(store: &mut dyn Store, group: GroupId, hash: &Hash) {
    BODIES.delete(store, group, hash);
    WELCOMES.delete(store, group, hash);
}

pub fn horizon(store: &dyn Store, group: GroupId) -> Horizon {
    HORIZONS.get(store, group, &()).unwrap_or_default()
}

/// Of these epochs, drops the Welcome of each that nobody could ask for: no seat dates from it any more, and it
/// is no checkpoint in use.
pub fn drop_spent_welcomes(store: &mut dyn Store, group: GroupId, mut epochs: BTreeSet<u64>) {
    if epochs.is_empty() {
        return;
    }
    horizon(store, group).checkpoints().for_each(|epoch| _ = epochs.remove(&epoch));
    for seat in SEATS.of_group(store, group).iter().filter(|seat| seat.access != Access::None) {
        epochs.remove(&seat.since);
    }
    for epoch in epochs {
        if let Some(certificate) = CERTIFICATES.get(store, group, &epoch) {
            WELCOMES.delete(store, group, &certificate.choice.value);
        }
    }
}

/// The value of each of the acceptor's votes.
pub fn voted_values(store: &dyn Store, group: GroupId, acceptor: &Acceptor) -> Vec<Value> {
    acceptor.state().voted.iter().filter_map(|vote| value(store, group, &vote.choice.value)).collect()
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Welcomes {
    With,
    Without,
}

/// One epoch, with its Welcome if that is held.
pub fn epoch(store: &dyn Store, group: GroupId, number: u64) -> Option<Epoch> {
    epochs(store, group, number..number + 1, Welcomes::With).pop()
}

/// A page of the epochs in `numbers`: as many as fit the limits, and at least one if the first is held.
pub fn epochs(
    store: &dyn Store,
    group: GroupId,
    numbers: std::ops::Range<u64>,
    welcomes: Welcomes,
) -> Vec<Epoch> {
    const PAGE_EPOCHS: usize = 128;
    const PAGE_BYTES: usize = 1 << 20;
    let read = |number| {
        let certificate = CERTIFICATES.get(store, group, &number)?;
        let hash = &certificate.choice.value;
        let value = match welcomes {
            Welcomes::With => value(store, group, hash)?,
            Welcomes::Without => value_without_welcome(store, group, hash)?,
        };
        Some(Epoch { certificate, value })
    };
    let mut bytes = 0;
    let fits = |epoch: &Epoch| {
        let is_first = bytes == 0;
        bytes += epoch.value.size();
        is_first || bytes <= PAGE_BYTES
    };
    numbers.take(PAGE_EPOCHS).map_while(read).take_while(fits).collect()
}
