//! Bounds the room that attachments take in the store, by dropping those that were read longest ago.
//!
//! Only what relays can supply again is listed here: an attachment that was downloaded, or whose upload three relays
//! have signed for. Those of a group that the device has left stay, since relays would no longer hand them over.

use serde::{Deserialize, Serialize};
use tessellate_wire::{BlobId, BoardId, Set, Topic};

use crate::context::Core;
use crate::rows::{Table, or_default};
use crate::sealing::PLAINTEXT_BYTES;
use crate::{Store, StoreError, blob};

#[derive(Default)]
pub(crate) struct AttachmentCache {
    /// At least what the listed ones take. `None` until they have been counted.
    bytes: Option<u64>,
    /// Downloaded, and yet to be handed to the app.
    unread: Set<Topic>,
    uses: u64,
}

#[derive(Serialize, Deserialize)]
struct Listing {
    /// The date, and a count that orders the uses within one second.
    used_at: (u64, u64),
    bytes: u64,
    /// The same of its first listing.
    #[serde(deserialize_with = "or_default")]
    listed_at: (u64, u64),
    /// Relays have lost something since, and have yet to show that they hold this.
    #[serde(deserialize_with = "or_default")]
    is_doubted: bool,
    /// How many records relays held once its upload had ended, if some of them were repeats.
    #[serde(deserialize_with = "or_default")]
    records: Option<u64>,
}

impl<S: Store> Core<S> {
    pub fn note_attachment_downloaded(&mut self, topic: Topic) {
        self.context.cache.unread.insert(topic);
        self.list_download(topic);
    }

    /// It may have been listed when less of it was there.
    pub fn list_download(&mut self, topic: Topic) {
        self.unlist_attachment(topic);
        self.list_attachment(topic);
    }

    /// An earlier release listed nothing, so its downloads are listed as they are read.
    pub fn note_attachment_read(&mut self, topic: Topic) {
        let rows = &self.context.rows;
        self.context.cache.unread.remove(&topic);
        if rows.get_bytes(&Table::Cached.of_topic(topic)).is_some() || !blob::is_own_attachment(rows, topic) {
            self.list_attachment(topic);
        }
    }

    /// From now on it may be dropped.
    pub fn list_attachment(&mut self, topic: Topic) {
        let (context, key) = (&mut self.context, Table::Cached.of_topic(topic));
        let listing: Option<Listing> = context.rows.get(&key);
        let earlier = listing.as_ref().map(|listing| listing.bytes);
        let bytes = earlier.unwrap_or_else(|| {
            let mut keys = blob::chunk_keys(&context.rows, topic);
            let bytes_of = |key: Option<&Vec<u8>>| {
                let data = key
                    .filter(|key| context.rows.is_at_hand(key))
                    .and_then(|key| context.rows.get_bytes(key));
                data.map_or(PLAINTEXT_BYTES, |data| data.len())
            };
            // All but the last are of one size, and the latest are likeliest to be at hand.
            let last = keys.pop();
            (keys.len() * bytes_of(keys.last()) + bytes_of(last.as_ref())) as u64
        });
        let cache = &mut context.cache;
        cache.uses += 1;
        cache.bytes = cache.bytes.map(|total| total + bytes - earlier.unwrap_or(0));
        let used_at = (context.clock.unix_s, cache.uses);
        let first = Listing { used_at, bytes, listed_at: used_at, is_doubted: false, records: None };
        context.rows.put(key, &Listing { used_at, ..listing.unwrap_or(first) });
        if cache.bytes.is_none_or(|total| total > context.config.attachment_cache_bytes) {
            self.drop_oldest_attachments(topic);
        }
    }

    /// Relays cannot supply it again for now.
    pub fn unlist_attachment(&mut self, topic: Topic) {
        self.context.rows.delete(Table::Cached.of_topic(topic));
    }

    pub fn last_uploaded_attachment(&self, board: BoardId) -> Option<Topic> {
        let listed = self.listed_of(board).into_iter();
        let own = listed.filter(|(topic, _)| blob::is_own_attachment(&self.context.rows, *topic));
        own.max_by_key(|(_, listing)| listing.listed_at).map(|(topic, _)| topic)
    }

    pub fn doubted_attachments(&self, board: BoardId) -> Vec<Topic> {
        let doubted = self.listed_of(board).into_iter().filter(|(_, listing)| listing.is_doubted);
        doubted.map(|(topic, _)| topic).collect()
    }

    pub fn doubt_attachments(&mut self, board: BoardId) {
        self.listed_of(board).into_iter().for_each(|(topic, _)| _ = self.set_doubted(topic, true));
    }

    /// Returns whether it was in doubt before.
    pub fn set_doubted(&mut self, topic: Topic, is_doubted: bool) -> bool {
        let (rows, key) = (&mut self.context.rows, Table::Cached.of_topic(topic));
        let Some(listing) = rows.get::<Listing>(&key) else { return false };
        if listing.is_doubted != is_doubted {
            rows.put(key, &Listing { is_doubted, ..listing });
        }
        listing.is_doubted
    }

    pub fn uploaded_records(&self, topic: Topic) -> Option<u64> {
        self.context.rows.get::<Listing>(&Table::Cached.of_topic(topic))?.records
    }

    pub fn set_uploaded_records(&mut self, topic: Topic, records: u64) {
        let (rows, key) = (&mut self.context.rows, Table::Cached.of_topic(topic));
        if let Some(listing) = rows.get::<Listing>(&key) {
            rows.put(key, &Listing { records: Some(records), ..listing });
            rows.ticket();
        }
    }

    pub fn keys_of_cached_attachments(&self) -> Vec<Vec<u8>> {
        let listed = self
            .context
            .rows
            .keys(&Table::Cached.key())
            .into_iter()
            .filter_map(|key| Topic::from_key(&key[1..]));
        let (rows, tables) = (&self.context.rows, [Table::Chunk, Table::Cursor, Table::Cached, Table::Draft]);
        let keys_of =
            |topic| blob::chunk_keys(rows, topic).into_iter().chain(tables.map(|it| it.of_topic(topic)));
        listed.filter(|topic| self.may_fetch_again(*topic)).flat_map(keys_of).collect()
    }

    fn listed_of(&self, board: BoardId) -> Vec<(Topic, Listing)> {
        let of_kind = |[blob, _]: [BlobId; 2]| {
            let any = Table::Cached.of_topic(Topic::Blob(board, blob));
            self.listed(&any[..any.len() - blob.bytes().len()])
        };
        BlobId::SPANS.into_iter().flat_map(of_kind).collect()
    }

    fn listed(&self, prefix: &[u8]) -> Vec<(Topic, Listing)> {
        let rows = &self.context.rows;
        let keys = rows.keys(prefix).into_iter();
        keys.filter_map(|key| Some((Topic::from_key(&key[1..])?, rows.get(&key)?))).collect()
    }

    fn may_fetch_again(&self, topic: Topic) -> bool {
        topic.board().is_some_and(|board| self.epoch(board.group).is_some())
    }

    /// It makes a tenth of the room free, so that the list is not gone through for each new attachment.
    fn drop_oldest_attachments(&mut self, newest: Topic) {
        let mut listed = self.listed(&Table::Cached.key());
        listed.retain(|(topic, listing)| self.may_fetch_again(*topic) && !listing.is_doubted);
        listed.sort_by_key(|(_, listing)| listing.used_at);
        let context = &mut self.context;
        let (mut total, limit) =
            (listed.iter().map(|(_, listing)| listing.bytes).sum(), context.config.attachment_cache_bytes);
        let goal = if total > limit { limit - limit / 10 } else { limit };
        for (topic, listing) in listed {
            if total > goal && topic != newest && !context.cache.unread.contains(&topic) {
                blob::delete(&mut context.rows, topic);
                total -= listing.bytes;
            }
        }
        context.cache.bytes = Some(total);
    }
}

/// For a driver whose disk is full. Deleting all of these rows at once loses nothing but progress.
pub fn keys_of_unfinished_downloads(store: &impl Store) -> Result<Vec<Vec<u8>>, StoreError> {
    let mut keys = Vec::new();
    for cursor in store.keys(&Table::Cursor.key())? {
        let Some(topic @ Topic::Blob(..)) = Topic::from_key(&cursor[1..]) else { continue };
        let chunks = store.keys(&Table::Chunk.of_topic(topic))?;
        if chunks.iter().all(|key| crate::is_chunk_key(key)) {
            keys.extend(chunks.into_iter().chain([cursor]));
        }
    }
    Ok(keys)
}
