//! The node's rows in the store. A key is a table's letter and an id.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use strum::{EnumIter, IntoEnumIterator};
use tessellate_storage::Store;
use tessellate_wire::ids::SHARDS;
use tessellate_wire::{GroupId, Shard, TopicKey, decode, encode};

#[derive(Debug, Clone, Copy, PartialEq, Eq, EnumIter)]
#[repr(u8)]
pub enum Table {
    // The acceptor's, which `epochs::rows` describes.
    Acceptors = b'A',
    Assents = b'B',
    Certificates = b'C',
    /// No longer written, and emptied at each start.
    Proposals = b'D',
    Standing = b'E',
    Forks = b'F',
    Seatings = b'G',
    Horizons = b'H',
    Intents = b'I',
    /// The next group whose roster has yet to be noted in `Seatings`, if any.
    SeatingsDue = b'J',
    Chapters = b'K',
    Losses = b'L',
    Seats = b'M',
    Memory = b'N',
    Observers = b'O',
    Attention = b'P',
    /// The next topic that has yet to be searched for old revocations, if any.
    DirectoriesDue = b'Q',
    Rosters = b'R',
    Resets = b'S',
    Scarce = b'T',
    Withheld = b'U',
    Bodies = b'V',
    Welcomes = b'W',
    /// A board that has been purged.
    Purged = b'+',
    /// Such a board, while it may still have records.
    Purging = b'-',
    /// The next group that has yet to be searched for epochs without their Welcomes, if any.
    WelcomesDue = b'X',
    /// A group that may be deleted and kept, to the date until which it is.
    Kept = b'#',

    /// A user and a kind of use, to when its monthly allowance will be full again, or to how much it has used for good.
    Allowances = b'a',
    /// A start of this node, to the feed's sequence when the next one began.
    Boots = b'b',
    /// A feed sequence, to the topics that changed.
    Changes = b'c',
    /// A group, to the cuts that its logs of intents begin at.
    Cuts = b'd',
    /// A deleted group that still has topics.
    Erasing = b'e',
    /// The feed's own state.
    Feed = b'f',
    /// A user whose revocations have yet to be brought to its groups.
    Carrying = b'h',
    /// A user, to revocations that were carried before `Seatings` was complete, and so may have missed groups.
    EarlyRounds = b'i',
    /// A group, to the epochs that have added users since repair last caught up.
    Joins = b'j',
    /// A board, to what trims have dropped from it and is still kept, or one such blob, to its trim.
    Retained = b'k',
    /// A date and a board that has retained something since then.
    Erasures = b'o',
    /// A board and a device, to how far the device has been sent the board live.
    LastSent = b'z',
    /// The log that a clean shutdown left ready to continue.
    Log = b'l',
    /// A peer, to how far its feed has been copied.
    Marks = b'm',
    /// A bound on the numbers that batches in `Pledges` have had.
    PledgeNumbers = b'n',
    /// A batch's number and a row's, to what shows that the batch was saved.
    Pledges = b'p',
    /// What the node has yet to catch up with after losing data or gaining shards.
    Repairing = b'r',
    /// A topic whose records a full disk has turned away, to itself and perhaps their heads, until the node has them.
    TurnedAway = b'g',
    /// The shards that have been handed over, and how far they are erased.
    Shedding = b'q',
    /// A board, to its snapshots.
    Snapshots = b's',
    /// A blob that was freed. The row is empty, unless other nodes may still need the blob.
    Released = b't',
    /// A topic, to its bytes, or a group, to those that count against its quota.
    Usage = b'u',
    /// A topic and the digest of a record that has been counted as a sample of it.
    Samples = b'v',
    /// A board whose snapshot waits out its grace period.
    Trims = b'w',
    /// A snapshot's blob, to how much of the board it can cover.
    Uploads = b'x',
    /// A group and an epoch that came without its Welcome.
    Unwelcomed = b'y',
    /// A board, to its place in `Edited`, or a group, to how many boards count against its limit.
    Boards = b'0',
    /// A group and a position in the feed, to the board that was last listed there.
    Edited = b'1',
    /// A further board, to who has edited it.
    Authors = b'2',
    /// A group, to the removals for which some of its boards may owe a fence.
    Removals = b'3',
    /// A board that may have a snapshot which awaits its confirmation.
    Proposed = b'4',
    /// A group, to the users that are under an embargo, and how far its lifts have been read.
    Embargoes = b'5',
    /// A board, to the lifts that have named it.
    Lifted = b'6',
    /// A board, to what is known of the removed attachments that its versions hold.
    Holds = b'7',
    /// A blob, a log and a position, to the object in the bucket that ends there.
    Objects = b'8',
    /// A blob that has yet to be uploaded, repaired or deleted there, to its objects that are in doubt.
    Unmatched = b'9',
}

/// What becomes of a table's rows when their shard moves to another node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InAMove {
    /// The heir comes by its own, and the keeper's are erased.
    Rebuilt,
    /// Nothing else leads to them, so the keeper hands them over as notes before they are erased.
    Noted,
    /// The table's owner sees to both.
    Apart,
    /// They are about the node.
    Stays,
}

impl Table {
    /// It has no default, so that a move can forget no table.
    pub fn in_a_move(self) -> InAMove {
        use Table::*;
        match self {
            // An heir copies its keeper's votes.
            Acceptors | Assents => InAMove::Rebuilt,
            // It learns the epochs, which lead to these.
            Certificates | Bodies | Welcomes | Chapters | Horizons | Standing | Rosters | Observers
            | Seats | Losses | Resets | Scarce | Withheld | Attention | Erasing | Kept | Unwelcomed
            | Joins => InAMove::Rebuilt,
            // The epochs lead to these too, and so do the chapters of a checkpoint.
            Purged | Purging => InAMove::Rebuilt,
            // It pulls the records and their notices, which lead to these.
            Cuts | Trims | Retained | Usage | Samples | Carrying | Boards | Edited | Proposed | Holds => {
                InAMove::Rebuilt
            }
            // It learns the epochs and pulls the lifts.
            Embargoes | Lifted => InAMove::Rebuilt,
            // It pulls the rows or the records, and then compares them with the bucket.
            Objects | Unmatched => InAMove::Rebuilt,
            // The note of each board says which fence it owes.
            Authors | Removals => InAMove::Rebuilt,
            Forks | Intents | Snapshots | Released | Uploads | LastSent => InAMove::Noted,
            // These are not in order of shard. Pledges are noted, and seatings follow from the epochs.
            Pledges | Seatings => InAMove::Apart,
            // Quotas count at each node separately.
            Allowances => InAMove::Stays,
            // Its entries end by themselves.
            Erasures => InAMove::Stays,
            // An heir has its own gaps and migrations, and repeats the rounds that came while it was being filled.
            TurnedAway | SeatingsDue | DirectoriesDue | WelcomesDue | EarlyRounds => InAMove::Stays,
            Memory | Proposals | Boots | Changes | Feed | Log | Marks | PledgeNumbers | Repairing
            | Shedding => InAMove::Stays,
        }
    }

    /// Those whose ids begin with a group's or a user's, and which go when its shard has been handed over.
    pub fn by_shard() -> impl Iterator<Item = Table> {
        Table::iter().filter(|table| matches!(table.in_a_move(), InAMove::Rebuilt | InAMove::Noted))
    }

    pub fn key(self, id: &[u8]) -> Vec<u8> {
        self.passing_key(id).into_vec()
    }

    fn passing_key(self, id: &[u8]) -> SmallVec<[u8; 96]> {
        let mut key = SmallVec::from_slice(&[self as u8]);
        key.extend_from_slice(id);
        key
    }

    pub fn get<T: DeserializeOwned>(self, store: &(impl Store + ?Sized), id: &[u8]) -> Option<T> {
        store.get(&self.passing_key(id)).map(|row| parse(&row))
    }

    pub fn put(self, store: &mut (impl Store + ?Sized), id: &[u8], value: &impl Serialize) {
        store.put(&self.passing_key(id), encode(value).into());
    }

    pub fn delete(self, store: &mut (impl Store + ?Sized), id: &[u8]) {
        store.delete(&self.passing_key(id));
    }

    /// See [`Store::take_back`].
    pub fn take_back(self, store: &mut impl Store, id: &[u8]) {
        store.take_back(&self.passing_key(id));
    }

    pub fn values<T: DeserializeOwned>(self, store: &(impl Store + ?Sized)) -> Vec<T> {
        self.scan_from(store, &[], usize::MAX).iter().map(|(_, row)| parse(row)).collect()
    }

    /// The first `limit` rows whose id is at least `from`, with their keys.
    pub fn scan_from(self, store: &(impl Store + ?Sized), from: &[u8], limit: usize) -> Vec<(Bytes, Bytes)> {
        store.scan(&self.key(from)[..]..&[self as u8 + 1][..], limit)
    }

    /// The same, of those whose id begins with the group's.
    pub fn scan_group(
        self,
        store: &impl Store,
        group: GroupId,
        from: &[u8],
        limit: usize,
    ) -> Vec<(Bytes, Bytes)> {
        let end = [&self.key(&group.0)[..], &[u8::MAX; TopicKey::MAX_BYTES]].concat();
        store.scan(&self.key(from)[..]..&end[..], limit)
    }

    /// The same, of a table that is in order of shard and before `end_shard`.
    pub fn scan_shards(
        self,
        store: &impl Store,
        from: &[u8],
        end_shard: u16,
        limit: usize,
    ) -> Vec<(Bytes, Bytes)> {
        if end_shard >= SHARDS {
            return self.scan_from(store, from, limit);
        }
        store.scan(&self.key(from)[..]..&self.key(&Shard(end_shard).first_key())[..], limit)
    }
}

pub fn parse<T: DeserializeOwned>(row: &[u8]) -> T {
    decode(row).expect("the store returns rows as they were written")
}
