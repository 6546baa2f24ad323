//! The store's version, and converting an earlier release's store when it is first opened.

mod charter;
mod followings;
#[cfg(test)]
mod pinned_rows;

use std::collections::BTreeSet;

use tessellate_wire::{BoardKey, Topic};

use crate::device::spaces::is_subdocument;
use crate::rows::{Rows, Table, parse_numbered, without_checksum};
use crate::{Error, Store, StoreError, blob, is_chunk_key};

/// An older release would misread a later version. So opening a store marks it as this one's.
pub(crate) const STORE_VERSION: u32 = 7;
/// The first version whose rows have checksums.
const CHECKSUMMED: u32 = 3;
const WITH_CENSUS: u32 = 4;
/// Its rows are read as they are.
const WITH_FRAGMENTS: u32 = 5;
const WITH_OUTERS: u32 = 6;

/// Whether its rows have no checksums yet.
pub(crate) fn needs_upgrade(store: &(impl Store + ?Sized)) -> bool {
    matches!(stored_version(store), Ok(Some(..CHECKSUMMED)))
}

pub(crate) fn check_version(store: &impl Store) -> Result<(), Error> {
    let later = stored_version(store)?.filter(|found| *found > STORE_VERSION);
    later.map_or(Ok(()), |found| Err(Error::StoreVersion { found, supported: STORE_VERSION }))
}

/// Asks for the rows that opening a store of an old format will read. See [`Store::is_at_hand`].
pub fn prepare_upgrade(store: &impl Store) {
    match stored_version(store) {
        Ok(Some(..CHECKSUMMED)) => _ = store.is_at_hand(&[]),
        Ok(Some(CHECKSUMMED)) => Table::CONTENT.iter().for_each(|table| _ = store.is_at_hand(&table.key())),
        _ => {}
    }
}

/// All of it is in the first batch, with the new version, so a crash leaves the store as it was.
pub(crate) fn convert(rows: &mut Rows<impl Store>, found: u32) -> Result<(), Error> {
    match found {
        1..CHECKSUMMED => rows.scan_unverified(&[]).for_each(|(key, value)| rows.put_bytes(key, value)),
        CHECKSUMMED => check_keys(rows),
        WITH_CENSUS..STORE_VERSION => {}
        STORE_VERSION => return Ok(()),
        _ => return Err(Error::StoreVersion { found, supported: STORE_VERSION }),
    }
    if found < WITH_FRAGMENTS {
        delete_merged_edits(rows);
        charter::convert(rows);
    }
    if found < WITH_OUTERS {
        note_subdocuments(rows);
    }
    followings::convert(rows);
    rows.set_version(STORE_VERSION);
    Ok(())
}

fn stored_version(store: &(impl Store + ?Sized)) -> Result<Option<u32>, StoreError> {
    Ok(store.get(&Table::Version.key())?.and_then(|version| tessellate_wire::decode(&version).ok()))
}

/// The first census would take a damaged key for sound. Checksums cover keys too.
fn check_keys(rows: &Rows<impl Store>) {
    for key in rows.keys(&[]).iter().filter(|key| !is_chunk_key(key) && **key != Table::Version.key()) {
        let value = rows.get_unverified(key).unwrap_or_default();
        let Some((&table, rest)) = key.split_first().filter(|_| without_checksum(key, &value).is_none())
        else {
            continue;
        };
        let came_from = |table| without_checksum(&[&[table], rest].concat(), &value).is_some();
        let origin = (b'A'..=b'z').find(|table| came_from(*table)).unwrap_or(table);
        if Table::is_counted(origin) {
            rows.report_damage();
        }
    }
}

/// Release 0.5 kept the blobs of large edits for a while after it had merged them.
fn delete_merged_edits(rows: &mut Rows<impl Store>) {
    for key in rows.keys(&Table::Scarce.key()) {
        Topic::from_key(&key[1..]).into_iter().for_each(|topic| blob::delete(rows, topic));
        rows.delete(key);
    }
}

/// Release 0.6 did not store in which documents a subdocument lies, so its work counts for all until it is loaded.
fn note_subdocuments(rows: &mut Rows<impl Store>) {
    let numbered = [Table::Outbox, Table::Refused].into_iter().flat_map(|table| rows.keys(&table.key()));
    let uploads =
        rows.keys(&Table::RefusedUpload.key()).into_iter().filter_map(|key| Topic::from_key(&key[1..]));
    let topics = numbered.filter_map(|key| Some(parse_numbered(&key)?.0)).chain(uploads);
    for board in BTreeSet::from_iter(topics.filter_map(|topic| topic.board())) {
        if is_subdocument(board.key) {
            rows.put(Table::Outers.of_board(board), &BTreeSet::<BoardKey>::new());
        }
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::GroupId;

    use super::*;
    use crate::{MemoryStore, subdocument_board};

    #[test]
    fn a_subdocument_with_work_of_an_earlier_release_may_lie_in_any_document() {
        let (mut rows, group) = (Rows::new(MemoryStore::default()), GroupId([1; 32]));
        let page = subdocument_board(group, "page");
        for board in [page, group.first_board(), group.index()] {
            rows.put(Table::Outbox.numbered(Topic::Board(board), 0), &());
        }
        convert(&mut rows, WITH_FRAGMENTS).unwrap();
        assert_eq!(rows.of_boards(Table::Outers, group), [(page, BTreeSet::<BoardKey>::new())]);
    }
}
