//! The store as the rest of the device sees it: typed rows, written as one batch a turn.
//!
//! Each value ends in a checksum of its row. A damaged row is left out if its content can be had again,
//! and stops the device if not.

use std::cell::Cell;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_wire::{BoardId, BoardKey, GroupId, StreamId, Topic, decode, encode};

use crate::{Batch, Pair, Store, StoreError, census};

/// The first byte of a row's key. Most upper-case letters belong to membership, whose keys are made by [`Table::of`].
#[derive(Debug, Clone, Copy)]
#[repr(u8)]
pub enum Table {
    /// By change id: a deletion of the account that has yet to be sent.
    Ending = b';',
    /// By space: the changes of members that have yet to reach the groups which follow it.
    Followings = b'<',
    /// By board: what the device remembers about its place in the trash.
    Trash = b'~',
    /// By board: one that has moved or is being detached, and whose new group may lack something.
    Moving = b'=',
    /// By group: where its detached boards have gone.
    Moves = b'>',
    /// By group and number: its purged boards. By board and 0: marks one of which the device still has a copy.
    Purged = b'?',
    Account = b'A',
    /// By hash: this device's revocations that are not confirmed yet.
    Awaited = b'B',
    /// By change id: what has come of the change so far.
    Changes = b'C',
    Directory = b'D',
    /// By group and number: its latest certified epochs, and those that four relays are not known to hold.
    Epochs = b'E',
    /// By topic: the catalogue's entry of an own version that is being uploaded.
    VersionDraft = b'F',
    /// By group: the little that stays in memory.
    Groups = b'G',
    /// By digest: own records in the user's directory that witnesses have not confirmed.
    OwnMail = b'H',
    /// By group: invitations that newer ones have displaced.
    Parked = b'I',
    /// By board: the snapshots that relays may offer, and how far the deletions under them go.
    Coverage = b'J',
    Keyring = b'K',
    /// By group and invite: the secrets of the links that this device made.
    Links = b'L',
    /// By group: its MLS state and roster, at most a few stored epochs behind.
    Members = b'M',
    NextId = b'N',
    /// Link codes that wait to be published, and the one that this device used.
    Codes = b'O',
    /// By digest: mail that is not saved yet.
    Posts = b'P',
    /// By change id: what was asked, and the outcome once there is one.
    Ledger = b'Q',
    /// By change id: new recovery keys that wait for a majority's list of the user's devices.
    Replacements = b'R',
    /// By topic: what relays have listed of a board, and a space's marks.
    Listed = b'S',
    /// By device: its name and date.
    Labels = b'T',
    /// By change id: revocations that wait for a majority's list of the user's devices.
    Unsent = b'U',
    /// By group: its first epoch, until that is certified.
    Genesis = b'V',
    /// By group and id: the intents that this device has made or has yet to make.
    Wishes = b'W',
    /// By board, while it is closed: whether it has an edit that the app has not seen.
    News = b'[',
    /// By board: whether newcomers could read deleted content of it, and when a snapshot is to end that.
    Residue = b'X',
    /// By board: that date, if the deletions are this device's own.
    Renewals = b'\\',
    /// By topic: marks an unreadable blob whose edit has been sent anew. In release 0.5 it marked a merged large edit's.
    Scarce = b']',
    /// By board: the notice of the own snapshot that is being uploaded. For a blob, see the device's `drafts`.
    Draft = b'_',
    /// Present while a board has edits that relays have lost, and that the device has yet to publish again.
    LostEdits = b'^',
    /// By board: what it owes to snapshots, and how far an objection to those has come.
    Footing = b'Z',
    /// By board: the part of its cursor that snapshots have retired. With the number 0: its rootless grafts.
    Retired = b'Y',
    /// By board: marks a board that holds rival copies of some Yjs ids.
    Dispute = b'`',
    /// By topic: attachments that may be dropped to make room.
    Cached = b'a',
    /// A board's merged updates, by board and number.
    Journal = b'b',
    /// Where to resume reading, by topic.
    Cursor = b'c',
    /// A blob's chunks, by topic and index.
    Chunk = b'd',
    Charter = b'f',
    /// By board: the snapshots that were last fetched to load and to check.
    Fetched = b'e',
    /// The first own edit that waits for what it builds on, by board.
    Gate = b'g',
    /// By board: the board as it was before a rebuild. By board and number: what the app edits during one.
    Former = b'h',
    /// By board: which rows make up the stored board, so that a missing one is noticed.
    Extent = b'i',
    /// Marks a board that shows what follows a gap in an author's ids.
    Gaps = b'j',
    /// Merged records that few relays may hold, by board and number.
    Kept = b'k',
    /// By board: the kept records that begin with edits which count without them, and where the rest start.
    /// With the number 0: what the device has published of others' content.
    Overlaps = b'l',
    /// By board: how many own edits have come back from the relays.
    Echoes = b'm',
    /// How near each relay is.
    Distances = b'n',
    /// By topic and number.
    Outbox = b'o',
    /// Receipts for edits in the outbox, by topic and the number of the last one.
    Proof = b'p',
    /// By name: what the driver keeps beside the device.
    Notes = b'q',
    /// Own edits that were refused, by board and number.
    Refused = b'r',
    /// How many own edits have left the outbox saved, by board and stream.
    Saved = b's',
    /// The relays that have signed for an entry of the outbox, once it is saved, and how a chunk was sealed, by topic and number.
    Holders = b't',
    /// Own attachments that were refused, by topic.
    RefusedUpload = b'u',
    Version = b'v',
    /// Records that are read but not merged, by board.
    Waiting = b'w',
    /// Marks a board whose document holds refused edits, and has their ids.
    Tainted = b'x',
    /// See [`crate::census`].
    Census = b'z',
    /// By board: the board is to keep history once it is synced, and these deletions with it.
    HistoryWish = b'y',
    /// By board: edits of keys that wait until the board has been read.
    Postponed = b'{',
    /// By a subdocument's board: the boards in whose documents it lies.
    Outers = b'|',
    /// By group and wish: a user whose embargo the device has yet to lift.
    Unlifted = b'}',
    /// By change id: offboardings that have groups left.
    Offboardings = b'@',
}

impl Table {
    /// The byte of every table is among these.
    pub const BYTES: std::ops::RangeInclusive<u8> = b';'..=b'~';

    /// What relays can supply again, or the device can do without.
    const REPLACEABLE: [Table; 25] = [
        Table::Retired,
        Table::News,
        Table::Listed,
        Table::Residue,
        Table::Coverage,
        Table::Renewals,
        Table::Scarce,
        Table::LostEdits,
        Table::Dispute,
        Table::Draft,
        Table::Holders,
        Table::Cached,
        Table::Journal,
        Table::Cursor,
        Table::Chunk,
        Table::Fetched,
        Table::Extent,
        Table::Gaps,
        Table::Echoes,
        Table::HistoryWish,
        Table::Kept,
        Table::Overlaps,
        Table::Distances,
        Table::Waiting,
        Table::Tainted,
    ];

    /// What grows with a board. Ask [`Rows::is_at_hand`] before reading these. The census must cover none of them.
    pub const CONTENT: [Table; 4] = [Table::Journal, Table::Kept, Table::Overlaps, Table::Waiting];

    /// The first bytes of the keys that the census covers.
    pub fn counted() -> impl Iterator<Item = u8> {
        Table::BYTES.filter(|table| Table::is_counted(*table))
    }

    pub fn is_counted(table: u8) -> bool {
        Table::REPLACEABLE.iter().chain(&[Table::Version, Table::Census]).all(|other| *other as u8 != table)
    }

    pub fn key(self) -> Vec<u8> {
        vec![self as u8]
    }

    pub fn of(self, id: &impl Serialize) -> Vec<u8> {
        encode(&(self as u8, id))
    }

    pub fn of_topic(self, topic: Topic) -> Vec<u8> {
        [&[self as u8][..], &topic.key()].concat()
    }

    pub fn of_board(self, board: BoardId) -> Vec<u8> {
        self.of_topic(Topic::Board(board))
    }

    /// The start of the keys of all the group's boards.
    fn of_group(self, group: GroupId) -> Vec<u8> {
        let mut key = self.of_board(group.first_board());
        key.truncate(key.len() - size_of::<BoardKey>());
        key
    }

    pub fn of_stream(self, topic: Topic, stream: StreamId) -> Vec<u8> {
        self.numbered(topic, u64::from_be_bytes(stream.0))
    }

    pub fn numbered(self, topic: Topic, number: u64) -> Vec<u8> {
        [&[self as u8][..], &topic.key(), &number.to_be_bytes()].concat()
    }
}

/// Whether the rows with this key or prefix hold a board's *content*, which is read only on demand.
pub fn is_content_key(key: &[u8]) -> bool {
    Table::CONTENT.iter().any(|table| key.first() == Some(&(*table as u8)))
}

/// Whether a row of the store holds a chunk. These are most of a large store, and are read only on demand.
pub fn is_chunk_key(key: &[u8]) -> bool {
    key.starts_with(&Table::Chunk.key()) && parse_numbered(key).is_some()
}

/// The topic and number in a key made by [`Table::numbered`].
pub fn parse_numbered(key: &[u8]) -> Option<(Topic, u64)> {
    let (topic, number) = key.get(1..)?.split_last_chunk()?;
    Some((Topic::from_key(topic)?, u64::from_be_bytes(*number)))
}

pub fn parse_board(key: &[u8]) -> Option<BoardId> {
    Topic::from_key(key.get(1..)?)?.board()
}

/// Counts batches. Everything written before a ticket was taken is durable once the ticket is.
pub type Ticket = u64;

/// The first failure is latched, reads then find nothing, and the device stops before anything from that
/// turn leaves it. So callers need no error paths of their own.
pub struct Rows<S: ?Sized> {
    unwritten: Batch,
    must_shred: bool,
    written: Ticket,
    wanted: Ticket,
    syncing: Option<Ticket>,
    durable: Ticket,
    failure: std::cell::OnceCell<StoreError>,
    left_out: Cell<u64>,
    census: u64,
    pub store: S,
}

impl<S: Store> Rows<S> {
    pub fn new(store: S) -> Rows<S> {
        // What an earlier process wrote may still be in the page cache, so it is the first batch.
        let (unwritten, failure, left_out) = Default::default();
        Rows {
            store,
            unwritten,
            must_shred: false,
            written: 1,
            wanted: 0,
            syncing: None,
            durable: 0,
            failure,
            left_out,
            census: 0,
        }
    }
}

impl<S: Store + ?Sized> Rows<S> {
    pub fn get_bytes(&self, key: &[u8]) -> Option<Bytes> {
        self.verified(key, self.get_unverified(key)?)
    }

    pub fn scan_bytes(&self, prefix: &[u8]) -> Vec<(Bytes, Bytes)> {
        let verified = |(key, value): Pair| self.verified(&key, value).map(|value| (key.into(), value));
        self.scan_unverified(prefix).filter_map(verified).collect()
    }

    pub fn keys(&self, prefix: &[u8]) -> Vec<Vec<u8>> {
        let mut keys = self.latch(self.store.keys(prefix)).unwrap_or_default();
        keys.retain(|key| !self.unwritten.contains_key(key));
        let newer = self.unwritten.range(prefix.to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
        keys.extend(newer.filter(|(_, value)| value.is_some()).map(|(key, _)| key.clone()));
        keys.sort_unstable();
        keys
    }

    /// Ask before reading a blob's chunks or a board's content. See [`Store::is_at_hand`].
    pub fn is_at_hand(&self, prefix: &[u8]) -> bool {
        self.store.is_at_hand(prefix)
    }

    /// How many damaged rows reads have left out so far.
    pub fn left_out(&self) -> u64 {
        self.left_out.get()
    }

    /// The store's format. Its row has no checksum, so that every release can read it.
    pub fn version(&self) -> Option<u32> {
        self.decode(&self.latch(self.store.get(&Table::Version.key()))??)
    }

    pub fn set_version(&mut self, version: u32) {
        self.unwritten.insert(Table::Version.key(), Some(encode(&version)));
    }

    /// Stops the device if a row that cannot be had again is missing. A store from before format 4 has no census yet.
    pub fn check_census(&mut self) {
        self.census = self.latch(census::take(&self.store)).unwrap_or_default();
        match self.get::<u64>(&Table::Census.key()) {
            Some(stored) if stored != self.census => self.report_damage(),
            Some(_) => {}
            None => self.put(Table::Census.key(), &{ self.census }),
        }
    }

    /// As it is stored, with its checksum if it has one.
    pub fn get_unverified(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.unwritten.get(key).cloned().unwrap_or_else(|| self.latch(self.store.get(key))?)
    }

    pub fn scan_unverified(&self, prefix: &[u8]) -> impl Iterator<Item = Pair> + use<S> {
        let stored = self.latch(self.store.scan(prefix)).unwrap_or_default();
        let mut rows: Batch = stored.into_iter().map(|(key, value)| (key, Some(value))).collect();
        let newer = self.unwritten.range(prefix.to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
        rows.extend(newer.map(|(key, value)| (key.clone(), value.clone())));
        rows.into_iter().filter_map(|(key, value)| Some((key, value?)))
    }

    fn verified(&self, key: &[u8], mut value: Vec<u8>) -> Option<Bytes> {
        match without_checksum(key, &value).map(<[u8]>::len) {
            Some(length) => {
                value.truncate(length);
                return Some(value.into());
            }
            _ if Table::REPLACEABLE.iter().any(|table| key.first() == Some(&(*table as u8))) => {
                tracing::warn!("leaving out a damaged row of the device's store");
                self.left_out.update(|count| count + 1);
            }
            _ => self.report_damage(),
        }
        None
    }

    /// Stops the device, since something that cannot be had again is damaged.
    pub fn report_damage(&self) {
        self.failure.get_or_init(damage);
    }

    pub fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Option<T> {
        self.decode(&self.get_bytes(key)?)
    }

    /// Rows with keys made by [`Table::numbered`].
    pub fn scan<T: DeserializeOwned>(&self, prefix: &[u8]) -> Vec<(Topic, u64, T)> {
        let rows = self.scan_bytes(prefix).into_iter().filter_map(|(key, value)| {
            let (topic, number) = parse_numbered(&key)?;
            Some((topic, number, self.decode(&value)?))
        });
        rows.collect()
    }

    /// The group's boards that have rows in the table, once for each row.
    pub fn boards_in(&self, table: Table, group: GroupId) -> impl Iterator<Item = BoardId> + use<S> {
        self.keys(&table.of_group(group)).into_iter().filter_map(|key| parse_board(&key))
    }

    /// The same with the rows.
    pub fn of_boards<T: DeserializeOwned>(&self, table: Table, group: GroupId) -> Vec<(BoardId, T)> {
        let rows = self.scan_bytes(&table.of_group(group)).into_iter();
        rows.filter_map(|(key, value)| Some((parse_board(&key)?, self.decode(&value)?))).collect()
    }

    /// A whole table whose keys were made by [`Table::of`].
    pub fn all<Id: DeserializeOwned, T: DeserializeOwned>(&self, table: Table) -> Vec<(Id, T)> {
        let rows = self.scan_bytes(&table.key()).into_iter();
        rows.filter_map(|(key, value)| Some((self.decode(&key[1..])?, self.decode(&value)?))).collect()
    }

    pub fn put_bytes(&mut self, key: Vec<u8>, mut value: Vec<u8>) {
        let sum = checksum(&key, &value);
        // Growing by itself, a full vector would double.
        value.reserve_exact(sum.len());
        value.extend(sum);
        self.unwritten.insert(key, Some(value));
    }

    pub fn put(&mut self, key: Vec<u8>, value: &impl Serialize) {
        self.put_bytes(key, encode(value));
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.unwritten.insert(key, None);
    }

    pub fn delete_all(&mut self, prefix: &[u8]) {
        if self.store.delete_unread(prefix) {
            // So that the turn has a batch.
            self.delete(prefix.to_vec());
        }
        for key in self.keys(prefix) {
            self.delete(key);
        }
    }

    /// Has the store leave no trace of what is deleted in this turn. See [`Store::shred`].
    pub fn shred(&mut self) {
        self.must_shred = true;
    }

    /// Asks for everything written so far to be made durable.
    pub fn ticket(&mut self) -> Ticket {
        self.wanted = self.written + u64::from(!self.unwritten.is_empty());
        self.wanted
    }

    pub fn is_durable(&self, ticket: Ticket) -> bool {
        ticket <= self.durable
    }

    /// Writes the turn's batch. Returns whether the driver should start a sync.
    pub fn flush(&mut self) -> bool {
        let census = self.latch(census::after(self.census, &self.store, &self.unwritten));
        if let Some(census) = census.filter(|census| *census != self.census) {
            self.census = census;
            self.put(Table::Census.key(), &census);
        }
        if self.check().is_ok() && !self.unwritten.is_empty() {
            let result = self.store.write(std::mem::take(&mut self.unwritten));
            self.latch(result);
            self.written += 1;
        }
        if self.check().is_ok() && std::mem::take(&mut self.must_shred) {
            let result = self.store.shred();
            self.latch(result);
        }
        let starts_sync = self.syncing.is_none() && self.wanted > self.durable;
        if starts_sync {
            self.syncing = Some(self.written);
        }
        starts_sync
    }

    pub fn handle_synced(&mut self) {
        self.durable = self.syncing.take().unwrap_or(self.durable);
    }

    pub fn check(&self) -> Result<(), StoreError> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn decode<T: DeserializeOwned>(&self, value: &[u8]) -> Option<T> {
        self.latch(decode(value).map_err(|error| StoreError(format!("a row is damaged ({})", error.0))))
    }

    fn latch<T>(&self, result: Result<T, StoreError>) -> Option<T> {
        result.map_err(|error| self.failure.get_or_init(|| error)).ok()
    }
}

pub fn damage() -> StoreError {
    StoreError("a row is damaged; export what is unsent, and set this device up again".into())
}

/// `None` if the row is damaged.
pub fn without_checksum<'a>(key: &[u8], value: &'a [u8]) -> Option<&'a [u8]> {
    value
        .split_last_chunk()
        .filter(|(content, sum)| **sum == checksum(key, content))
        .map(|(content, _)| content)
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; 4] {
    let mut sum = crc32fast::Hasher::new();
    sum.update(key);
    sum.update(value);
    sum.finalize().to_le_bytes()
}

/// For the last field of a row, which earlier releases did not write.
pub fn or_default<'de, D: serde::Deserializer<'de>, T: serde::Deserialize<'de> + Default>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}
