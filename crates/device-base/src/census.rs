//! Notices that a row which cannot be had again is missing.
//!
//! A row whose key is damaged is not found at all, so its checksum is never looked at. The *census* is a sum over the
//! keys of all such rows. It is stored with every batch that changes it, and compared when the store is opened.

use crate::rows::Table;
use crate::{Batch, Store, StoreError};

pub fn take(store: &(impl Store + ?Sized)) -> Result<u64, StoreError> {
    let mut census = 0u64;
    for table in Table::counted() {
        census = store.keys(&[table])?.iter().map(|key| weight(key)).fold(census, u64::wrapping_add);
    }
    Ok(census)
}

/// The census once the batch is in the store.
pub(crate) fn after(
    mut census: u64,
    store: &(impl Store + ?Sized),
    batch: &Batch,
) -> Result<u64, StoreError> {
    for (key, value) in batch.iter().filter(|(key, _)| Table::is_counted(key[0])) {
        census = match (store.keys(key)?.first() == Some(key), value) {
            (false, Some(_)) => census.wrapping_add(weight(key)),
            (true, None) => census.wrapping_sub(weight(key)),
            _ => census,
        };
    }
    Ok(census)
}

/// The upper half counts the keys.
fn weight(key: &[u8]) -> u64 {
    1 << 32 | u64::from(crc32fast::hash(key))
}
