//! The reads that trims, erasures and moves have in common. They are made on other threads, and nothing uses the results.

use tessellate_storage::Store;
use tessellate_wire::log::Heads;
use tessellate_wire::{BlobId, BoardId, Topic, TopicKey};

use crate::owner::retention::erasures;
use crate::owner::retention::retained::Retention;
use crate::owner::retention::snapshot_list::Snapshots;
use crate::owner::retention::usage::{more_to_free_key, oversized_edits_key};
use crate::owner::serving::backfill::read_page;
use crate::rows::Table;

/// Of one table, for one topic or board.
const MAX_ROWS: usize = 257;
const DIRECTORY_BYTES: usize = 64 << 10;

/// Loading the topic.
pub fn topic(store: &impl Store, topic: Topic) {
    store.logs(&topic);
    if let Some(group) = topic.group() {
        store.get(&Table::Standing.key(&group.0));
        store.logs(&Topic::of_group(group));
    }
    if let Some(board) = topic.board().filter(|board| !board.is_first()) {
        [Table::Purged, Table::Authors].into_iter().for_each(|it| _ = store.get(&it.key(&board.to_bytes())));
    }
    if let Topic::Blob(..) = topic {
        store.get(&Table::Released.key(&topic.key()));
    }
}

/// Looking up a user's keys.
pub fn directory(store: &impl Store, keys: Topic) {
    store.get(&Table::Released.key(&keys.key()));
    read_page(store, &keys, &store.logs(&keys), &Heads::new(), DIRECTORY_BYTES);
}

/// Taking the topic off the books.
pub fn erasure(store: &impl Store, erased: Topic) {
    topic(store, erased);
    let key = erased.key();
    for table in [Table::Usage, Table::Retained, Table::Uploads, Table::Trims] {
        store.get(&table.key(&key));
    }
    [Table::Samples, Table::Objects].into_iter().for_each(|table| rows(store, table, &key, &key));
}

/// Trimming the board, or erasing what it has retained.
pub fn retention(store: &impl Store, board: BoardId) -> Snapshots {
    let (group, id, key) = (&board.group.0[..], board.to_bytes(), Topic::Board(board).key());
    erasure(store, Topic::Board(board));
    for table in [Table::Proposed, Table::Holds, Table::Lifted] {
        store.get(&table.key(&id));
    }
    for table in [Table::Usage, Table::Embargoes, Table::Joins, Table::Boards] {
        store.get(&table.key(group));
    }
    store.get(&Table::Boards.key(&key));
    for id in [oversized_edits_key(board), more_to_free_key(board)] {
        store.get(&Table::Usage.key(&id));
    }
    if let Some(Retention { queued_s: Some(queued_s), .. }) = Table::Retained.get(store, &key) {
        store.get(&Table::Erasures.key(&erasures::id(board, queued_s)));
    }
    // That is its date while its blobs are being swept.
    store.get(&Table::Erasures.key(&erasures::id(board, 0)));
    // A name follows the group's id or the board's key. No lane is a letter.
    rows(store, Table::Usage, &[group, b"a"].concat(), group);
    rows(store, Table::Usage, &key, &key);
    for [first, last] in BlobId::SPANS.map(|span| span.map(|blob| Topic::Blob(board, blob).key())) {
        for table in [Table::Retained, Table::Uploads] {
            let end = [&table.key(&last)[..], &[0]].concat();
            for (key, _) in store.scan(&table.key(&first)[..]..&end[..], MAX_ROWS) {
                Topic::from_key(&key[1..]).into_iter().for_each(|blob| erasure(store, blob));
            }
        }
    }
    Table::Snapshots.get(store, &id).unwrap_or_default()
}

/// Those from the id `first` to the last that begins with `last`.
fn rows(store: &impl Store, table: Table, first: &[u8], last: &[u8]) {
    let end = [&table.key(last)[..], &[u8::MAX; TopicKey::MAX_BYTES]].concat();
    store.scan(&table.key(first)[..]..&end[..], MAX_ROWS);
}
