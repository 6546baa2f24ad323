//! Reading what is left in a store that no longer opens.
//!
//! It needs no keys and writes nothing. Boards, unsent edits and attachments are stored as plaintext, and each row is
//! judged by its own checksum.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tessellate_wire::{BlobId, BoardId, BoardKey, GroupId, Topic, decode};

use crate::board::JournalRow;
use crate::outbox::{Cargo, RefusedEdit};
use crate::rows::{Table, without_checksum};
use crate::upgrade::needs_upgrade;
use crate::{BoardState, Store, StoreError, is_chunk_key};

/// A device's store, read without starting the device.
pub struct Salvage<'a, S: ?Sized> {
    store: &'a S,
    has_checksums: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SalvagedBoard {
    /// The device's copy as one Yjs update, with its unsent and refused edits.
    pub update: Vec<u8>,
    /// Otherwise some of the board's rows were left out, or the update builds on something that it lacks.
    pub is_whole: bool,
}

impl<'a, S: Store + ?Sized> Salvage<'a, S> {
    pub fn of(store: &'a S) -> Self {
        Salvage { store, has_checksums: !needs_upgrade(store) }
    }

    /// The groups of which it has a board or unsent work.
    pub fn groups(&self) -> Result<BTreeSet<GroupId>, StoreError> {
        Ok(self.boards()?.iter().map(|board| board.group).collect())
    }

    pub fn boards(&self) -> Result<BTreeSet<BoardId>, StoreError> {
        let tables = [Table::Journal, Table::Former, Table::Outbox, Table::Refused, Table::RefusedUpload];
        Ok(self
            .topics(&tables)?
            .iter()
            .filter_map(Topic::board)
            .filter(|id| id.key != BoardKey::INDEX)
            .collect())
    }

    pub fn board(&self, board: impl Into<BoardId>) -> Result<SalvagedBoard, StoreError> {
        let board = board.into();
        let (mut updates, mut is_whole) = (Vec::new(), true);
        for table in [Table::Journal, Table::Former, Table::Outbox, Table::Refused] {
            for key in self.store.keys(&table.of_board(board))? {
                let found = self.updates_in(table, &key);
                is_whole &= found.is_some();
                updates.extend(found.into_iter().flatten().filter(|update| !update.is_empty()));
            }
        }
        let update =
            BoardState::default().export_with(&updates.iter().map(Bytes::as_ref).collect::<Vec<_>>());
        // It cannot tell of an update that is past a limit.
        is_whole &= BoardState::default().supports(&update) != Ok(false);
        Ok(SalvagedBoard { update, is_whole })
    }

    /// `None` if they are damaged, or may have been in a row that is missing.
    #[cfg(feature = "yrs")]
    #[doc(hidden)]
    pub fn postponed(&self, board: BoardId) -> Result<Option<Vec<crate::Postponed>>, StoreError> {
        let key = Table::Postponed.of_board(board);
        if !self.store.keys(&key)?.is_empty() {
            return Ok(self.row(&key));
        }
        let census = tessellate_device_base::census::take(self.store)?;
        Ok(self.row::<u64>(&Table::Census.key()).is_none_or(|stored| stored == census).then(Vec::new))
    }

    /// The board's attachments that this device added, and that relays may lack.
    pub fn unsent_attachments(&self, board: impl Into<BoardId>) -> Result<Vec<BlobId>, StoreError> {
        let board = board.into();
        let mut blobs = Vec::new();
        for topic in self.topics(&[Table::Outbox, Table::RefusedUpload])? {
            // A snapshot or a large edit has no rows of its own.
            if let Topic::Blob(owner, blob) = topic
                && owner == board
                && !self.store.keys(&Table::Chunk.of_topic(topic))?.is_empty()
            {
                blobs.push(blob);
            }
        }
        Ok(blobs)
    }

    /// `None` unless all of it is there and sound.
    pub fn attachment(&self, board: impl Into<BoardId>, blob: BlobId) -> Result<Option<Vec<u8>>, StoreError> {
        let board = board.into();
        let key = Table::Chunk.of_topic(Topic::Blob(board, blob));
        let chunks = self
            .store
            .keys(&self.chunks_of(Topic::Blob(board, blob)))?
            .into_iter()
            .filter(|key| is_chunk_key(key));
        let chunks: Option<Vec<Bytes>> = chunks.map(|key| self.bytes(&key)).collect();
        let whole =
            chunks.zip(self.bytes(&key)).filter(|(chunks, row)| crate::blob::counts(row, chunks.len()));
        Ok(whole.map(|(chunks, _)| chunks.concat()))
    }

    /// Whether the attachment can be read now. See [`Store::is_at_hand`].
    pub fn is_at_hand(&self, board: impl Into<BoardId>, blob: BlobId) -> bool {
        let board = board.into();
        let topic = Topic::Blob(board, blob);
        [Table::Draft.of_topic(topic), Table::Chunk.of_topic(topic), self.chunks_of(topic)]
            .map(|prefix| self.store.is_at_hand(&prefix))
            == [true; 3]
    }

    /// The prefix of their keys.
    fn chunks_of(&self, topic: Topic) -> Vec<u8> {
        Table::Chunk.of_topic(crate::blob::home(topic, self.row(&Table::Draft.of_topic(topic))))
    }

    fn topics(&self, tables: &[Table]) -> Result<BTreeSet<Topic>, StoreError> {
        let mut topics = BTreeSet::new();
        for table in tables {
            topics.extend(self.store.keys(&table.key())?.iter().filter_map(|key| Topic::from_key(&key[1..])));
        }
        Ok(topics)
    }

    fn updates_in(&self, table: Table, key: &[u8]) -> Option<Vec<Bytes>> {
        Some(match table {
            Table::Journal => self.row::<JournalRow>(key)?.updates,
            Table::Refused => vec![self.row::<RefusedEdit>(key)?.update],
            Table::Outbox => match self.row(key)? {
                Cargo::Edits { update, .. } | Cargo::Fragment { update, .. } => vec![update],
                Cargo::Chunk { .. } | Cargo::Record(_) | Cargo::Abandon { .. } => Vec::new(),
            },
            _ => vec![self.bytes(key)?],
        })
    }

    fn row<T: DeserializeOwned>(&self, key: &[u8]) -> Option<T> {
        decode(&self.bytes(key)?).ok()
    }

    /// A row that the store cannot read is damaged like any other.
    fn bytes(&self, key: &[u8]) -> Option<Bytes> {
        let value = self.store.get(key).ok()??;
        let content = without_checksum(key, &value).or((!self.has_checksums).then_some(&value))?;
        Some(Bytes::copy_from_slice(content))
    }
}
