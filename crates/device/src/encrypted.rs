//! Encrypts a store's values with a key of the app's.
//!
//! Each value is sealed with AES-256-GCM under a random nonce, and bound to its row's key. The rows' keys stay as they
//! are, since they are searched by prefix. So does the format's number, which every release must be able to read.

use rand::SeedableRng;
use tessellate_cipher::{NONCE_BYTES, TAG_BYTES, decrypt, encrypt};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::{Hash, Rng};

use crate::rows::{Table, damage, without_checksum};
use crate::upgrade::{check_version, needs_upgrade};
use crate::{Batch, Error, Pair, Store, StoreError};

/// The row that shows a store to be encrypted. It is long, so that no damaged key turns into it.
pub(crate) const MARK: &[u8] = b"!encrypted";
/// Its values. In a store that is taking a key, some rows are still plain.
const PARTLY: &[u8] = b"partly";
const WHOLLY: &[u8] = b"wholly";
/// What one step of taking a key aims at. Sizes are not known beforehand, so it goes by the step before.
const STEP_BYTES: usize = 4 << 20;
const MAX_STEP_ROWS: usize = 64;

pub type StorageKey = [u8; 32];

/// Passes everything through until it is [unlocked](Encrypted::unlock) with a key.
pub struct Encrypted<S> {
    pub store: S,
    key: Option<[u8; 32]>,
    nonces: Rng,
    stage: Stage,
}

enum Stage {
    /// The mark goes in with the first batch.
    Empty,
    Partly,
    /// The keys of the rows that may be plain, and how many the next step takes.
    Encrypting(Vec<Vec<u8>>, usize),
    Done,
}

impl<S: Store> Encrypted<S> {
    /// `seed` must be fresh and random.
    pub fn new(store: S, seed: [u8; 32]) -> Encrypted<S> {
        Encrypted { store, key: None, nonces: Rng::from_seed(seed), stage: Stage::Done }
    }

    /// Checks the key, and writes nothing. A store that is not encrypted accepts any.
    pub fn unlock(&mut self, key: Option<&StorageKey>) -> Result<(), Error> {
        self.key = key.map(|key| Hash::of("tessellate storage key", key).0);
        let [mark, account, version] =
            [MARK, &Table::Account.key(), &Table::Version.key()].map(|key| self.store.get(key));
        let (mark, account, version) = (mark?, account?, version?);
        self.stage = match mark.clone().and_then(|mark| self.opened(MARK, mark)) {
            Some(mark) if mark == WHOLLY => Stage::Done,
            Some(_) => Stage::Partly,
            // Damage to the mark alone must not lock the user out.
            None if account.clone().and_then(|it| self.opened(&Table::Account.key(), it)).is_some() => {
                Stage::Partly
            }
            None if mark.is_some() => return Err(Error::WrongStorageKey),
            None if key.is_none() => Stage::Done,
            None if account.is_none() && version.is_none() => Stage::Empty,
            None => Stage::Partly,
        };
        Ok(())
    }

    /// Whether it has a key, and rows from before that.
    pub fn has_plain_rows(&self) -> bool {
        matches!(self.stage, Stage::Partly | Stage::Encrypting(..))
    }

    /// Encrypts some of those in one batch. The store can be read between any two steps, also after a crash.
    /// A step that fails to read has changed nothing.
    pub fn encrypt_more(&mut self) -> Result<(), Error> {
        if matches!(self.stage, Stage::Partly) {
            self.check_readable()?;
            self.stage = Stage::Encrypting(self.keys(&[])?.into_iter().rev().collect(), 1);
        }
        let Stage::Encrypting(keys, count) = &self.stage else { return Ok(()) };
        let left = keys.len().saturating_sub(*count);
        // All are asked for before any failure counts, so that a store which loads them does so at once.
        let values: Vec<_> = keys[left..].iter().map(|key| Ok((key.clone(), self.store.get(key)?))).collect();
        let mut batch = values.into_iter().collect::<Result<Batch, StoreError>>()?;
        let bytes: usize = batch.values().flatten().map(Vec::len).sum();
        batch.retain(|key, value| value.clone().is_some_and(|value| self.opened(key, value).is_none()));
        batch.insert(MARK.to_vec(), Some(if left == 0 { WHOLLY } else { PARTLY }.to_vec()));
        self.write(batch)?;
        match &mut self.stage {
            Stage::Encrypting(keys, count) if left > 0 => {
                keys.truncate(left);
                *count = (*count * STEP_BYTES / bytes.max(STEP_BYTES / 2)).clamp(1, MAX_STEP_ROWS);
            }
            _ => {
                self.stage = Stage::Done;
                self.store.shred()?;
            }
        }
        Ok(())
    }

    /// A store that has lost its mark would otherwise be encrypted a second time by a wrong key.
    fn check_readable(&self) -> Result<(), Error> {
        check_version(self)?;
        let key = Table::Account.key();
        let is_sound = |value: Vec<u8>| needs_upgrade(self) || without_checksum(&key, &value).is_some();
        if self.get(&key)?.is_some_and(is_sound) { Ok(()) } else { Err(damage().into()) }
    }

    fn key_for(&self, row: &[u8]) -> Option<[u8; 32]> {
        self.key.filter(|_| row != [Table::Version as u8])
    }

    fn opened(&self, row: &[u8], mut value: Vec<u8>) -> Option<Vec<u8>> {
        let (rest, tag) = value.split_last_chunk_mut::<TAG_BYTES>()?;
        let (body, nonce) = rest.split_last_chunk_mut::<NONCE_BYTES>()?;
        let length = decrypt(&self.key?, nonce, row, body, tag).then_some(body.len())?;
        value.truncate(length);
        Some(value)
    }

    /// A value that does not open comes out empty. It then fails its checksum, like any damaged one.
    fn plain(&self, row: &[u8], value: Vec<u8>) -> Vec<u8> {
        match self.key_for(row) {
            None => value,
            Some(_) if self.has_plain_rows() => self.opened(row, value.clone()).unwrap_or(value),
            Some(_) => self.opened(row, value).unwrap_or_default(),
        }
    }

    fn is_hidden(&self, row: &[u8]) -> bool {
        self.key.is_some() && row == MARK
    }
}

impl<S: Store> Store for Encrypted<S> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.store.get(key)?.filter(|_| !self.is_hidden(key)).map(|value| self.plain(key, value)))
    }

    fn scan(&self, prefix: &[u8]) -> Result<Vec<Pair>, StoreError> {
        let mut pairs = self.store.scan(prefix)?;
        pairs.retain(|(key, _)| !self.is_hidden(key));
        pairs.iter_mut().for_each(|(key, value)| *value = self.plain(key, std::mem::take(value)));
        Ok(pairs)
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        Ok(self.store.keys(prefix)?.into_iter().filter(|key| !self.is_hidden(key)).collect())
    }

    fn is_at_hand(&self, prefix: &[u8]) -> bool {
        self.store.is_at_hand(prefix)
    }

    fn delete_unread(&mut self, prefix: &[u8]) -> bool {
        self.store.delete_unread(prefix)
    }

    fn write(&mut self, mut batch: Batch) -> Result<(), StoreError> {
        if matches!(self.stage, Stage::Empty) {
            batch.insert(MARK.to_vec(), Some(WHOLLY.to_vec()));
            self.stage = Stage::Done;
        } else if matches!(self.stage, Stage::Partly) && !batch.is_empty() {
            // There may have been no room even for the first step.
            batch.insert(MARK.to_vec(), Some(PARTLY.to_vec()));
        }
        for (row, value) in &mut batch {
            let (Some(key), Some(value)) = (self.key_for(row), value) else { continue };
            let nonce = random_bytes(&mut self.nonces);
            let tag = encrypt(&key, &nonce, row, value);
            value.reserve_exact(NONCE_BYTES + TAG_BYTES);
            value.extend(nonce.into_iter().chain(tag));
        }
        self.store.write(batch)
    }

    fn shred(&mut self) -> Result<(), StoreError> {
        self.store.shred()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;
    use crate::rows::Rows;

    const SECRET: &[u8] = b"the plan for next year";

    fn plain_store() -> MemoryStore {
        let mut rows = Rows::new(MemoryStore::default());
        rows.set_version(4);
        rows.put_bytes(Table::Account.key(), SECRET.to_vec());
        (0..200).for_each(|number| rows.put_bytes(vec![b'b', number], SECRET.to_vec()));
        rows.flush();
        rows.store
    }

    fn unlocked(store: &MemoryStore, key: Option<u8>) -> Result<Encrypted<MemoryStore>, Error> {
        let mut store = Encrypted::new(store.clone(), [0; 32]);
        store.unlock(key.map(|byte| [byte; 32]).as_ref()).map(|()| store)
    }

    fn encrypted(store: &MemoryStore, key: u8) -> Result<MemoryStore, Error> {
        let mut store = unlocked(store, Some(key))?;
        while store.has_plain_rows() {
            store.encrypt_more()?;
        }
        Ok(store.store)
    }

    #[test]
    fn taking_a_key_can_be_cut_short_after_any_step() {
        let plain = plain_store();
        let mut taking = unlocked(&plain, Some(1)).unwrap();
        while taking.has_plain_rows() {
            taking.encrypt_more().unwrap();
            let resumed = encrypted(&taking.store, 1).unwrap();
            assert!(!resumed.0.values().any(|value| value.starts_with(SECRET)));
            for store in [&taking.store, &resumed] {
                assert_eq!(unlocked(store, Some(1)).unwrap().scan(&[]), plain.scan(&[]));
                for wrong in [None, Some(2)] {
                    assert_eq!(unlocked(store, wrong).err(), Some(Error::WrongStorageKey));
                }
            }
        }
    }

    #[test]
    fn a_pass_that_was_cut_short_rewrites_no_row_twice() {
        let mut taking = unlocked(&plain_store(), Some(1)).unwrap();
        (0..5).for_each(|_| taking.encrypt_more().unwrap());
        let mut resumed = Encrypted::new(taking.store.clone(), [9; 32]);
        resumed.unlock(Some(&[1; 32])).unwrap();
        while resumed.has_plain_rows() {
            resumed.encrypt_more().unwrap();
        }
        assert_eq!(resumed.store.get(b"b\0"), taking.store.get(b"b\0"));
    }

    #[test]
    fn a_write_before_the_first_step_marks_the_store() {
        let mut store = unlocked(&plain_store(), Some(1)).unwrap();
        store.write(Batch::from([(b"o".to_vec(), Some(SECRET.to_vec()))])).unwrap();
        assert_eq!(unlocked(&store.store, None).err(), Some(Error::WrongStorageKey));
        let finished = encrypted(&store.store, 1).unwrap();
        assert_eq!(unlocked(&finished, Some(1)).unwrap().scan(&[]), store.scan(&[]));
    }

    #[test]
    fn a_damaged_or_missing_mark_loses_nothing() {
        for mark in [Some(vec![0; 34]), None] {
            let mut store = encrypted(&plain_store(), 1).unwrap();
            store.write(Batch::from([(MARK.to_vec(), mark)])).unwrap();
            assert!(encrypted(&store, 2).is_err());
            let mended = encrypted(&store, 1).unwrap();
            assert_eq!(unlocked(&mended, Some(1)).unwrap().scan(&[]), plain_store().scan(&[]));
        }
    }

    #[test]
    fn a_changed_swapped_or_plain_value_is_damage() {
        let (plain, mut store) = (plain_store(), encrypted(&plain_store(), 1).unwrap());
        store.0.get_mut(&b"b\0"[..]).unwrap()[0] ^= 1;
        store.0.insert(vec![b'b', 1], store.0[&vec![b'b', 9]].clone());
        store.0.insert(vec![b'b', 2], plain.0[&vec![b'b', 2]].clone());
        let rows = Rows::new(unlocked(&store, Some(1)).unwrap());
        assert_eq!((rows.scan_bytes(b"b").len(), rows.left_out()), (197, 3));
    }

    #[test]
    fn a_store_of_a_later_release_takes_no_key() {
        let mut store = plain_store();
        store.0.insert(Table::Version.key(), tessellate_wire::encode(&99u32));
        assert!(matches!(encrypted(&store, 1), Err(Error::StoreVersion { found: 99, .. })));
    }
}
