//! What a device has published of others' content, so that it publishes none of that twice.

use serde::{Deserialize, Serialize};

use super::block::Detail;
use super::ids::IdSet;
use super::union::Union;
use super::{BadUpdate, Catalogue};

#[derive(Default, Serialize, Deserialize)]
pub struct Published {
    /// By [`Detail`]: the ids of which it has told at least that much.
    inserted: [IdSet; 3],
    deleted: IdSet,
    catalogue: Catalogue,
}

impl Published {
    /// Returns the part of the update that has yet to be published, if any, and counts it as published.
    pub fn take_news(&mut self, update: &[u8]) -> Result<Option<Vec<u8>>, BadUpdate> {
        let news = Union::of([update])?.beyond_known(&self.inserted, &self.deleted, &self.catalogue);
        for (known, detail) in self.inserted.iter_mut().zip(Detail::ALL) {
            news.ids(detail).runs().for_each(|ids| known.insert(ids));
        }
        news.deleted.runs().for_each(|ids| self.deleted.insert(ids));
        self.catalogue.merge(news.catalogue.clone());
        Ok((!news.is_empty() || !news.catalogue.is_empty()).then(|| news.encode()))
    }
}
