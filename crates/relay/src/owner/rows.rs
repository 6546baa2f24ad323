//! The owner's rows in the store. Their keys begin with a lower-case letter.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_storage::Store;
use tessellate_wire::{decode, encode};

#[derive(Debug, Clone, Copy)]
#[repr(u8)]
pub enum Table {
    /// A start of this node, to the feed's sequence when the next one began.
    Boots = b'b',
    /// A feed sequence, to the topics that changed.
    Changes = b'c',
    /// The feed's own state.
    Feed = b'f',
    /// The log that a clean shutdown left ready to continue.
    Log = b'l',
    /// A peer, to how far its feed has been copied.
    Marks = b'm',
    /// A bound on the numbers that batches in `Pledges` have had.
    PledgeNumbers = b'n',
    /// A batch's number and a row's, to what shows that the batch was saved.
    Pledges = b'p',
    /// Present until the node has caught up after losing data.
    Repairing = b'r',
    /// A group, to its snapshots.
    Snapshots = b's',
    /// A blob that was freed.
    Released = b't',
    /// A group or blob, to the bytes stored.
    Usage = b'u',
    /// A group whose snapshot waits out its grace period.
    Trims = b'w',
}

impl Table {
    pub fn key(self, id: &[u8]) -> Vec<u8> {
        [&[self as u8], id].concat()
    }

    pub fn get<T: DeserializeOwned>(self, store: &impl Store, id: &[u8]) -> Option<T> {
        store.get(&self.key(id)).map(|row| parse(&row))
    }

    pub fn put(self, store: &mut impl Store, id: &[u8], value: &impl Serialize) {
        store.put(&self.key(id), encode(value).into());
    }

    pub fn delete(self, store: &mut impl Store, id: &[u8]) {
        store.delete(&self.key(id));
    }

    pub fn values<T: DeserializeOwned>(self, store: &impl Store) -> Vec<T> {
        let rows = store.scan(&[self as u8][..]..&[self as u8 + 1][..], usize::MAX);
        rows.iter().map(|(_, row)| parse(row)).collect()
    }
}

fn parse<T: DeserializeOwned>(row: &[u8]) -> T {
    decode(row).expect("the store returns rows as they were written")
}
