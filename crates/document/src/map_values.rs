//! The values of the keys of a document's root maps, by their ids.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::block::{Content, Parent, kind};
use super::ids::{Id, Ids};
use super::state::{BoardState, is_readable};
use super::union::{Union, cut};

/// A key of one of the document's root maps.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct MapKey<'a> {
    pub map: &'a str,
    pub key: &'a str,
}

/// Names one of the values that a key has had, whatever it says.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ValueId(Id);

/// What releases up to 0.8 stored beside a saved edit that they might repeat. It is only read past.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Contest(Option<(Id, bool)>, Vec<Ids>, (Id, bool));

impl BoardState {
    /// The value that the key has once the `further` updates are merged too. `None` if it is empty.
    pub fn value_id(&self, key: MapKey, further: &[&[u8]]) -> Option<ValueId> {
        let (union, _) = self.gather(&Vec::from_iter(further.iter().copied().filter(is_readable)));
        let last = union.last_under(Parent::Root(key.map), key.key)?;
        (!union.deleted.overlaps(last.into())).then_some(ValueId(last))
    }

    /// The last value that these updates give each key of a root map, as Yjs encodes it, whatever has beaten it on the
    /// board. They may build on `base` as well as on the board.
    pub fn values_set_by(&self, map: &str, updates: &[&[u8]], base: &[u8]) -> BTreeMap<String, Vec<u8>> {
        let updates = Vec::from_iter(updates.iter().copied().filter(is_readable));
        let all = Vec::from_iter(updates.iter().copied().chain(Some(base).filter(is_readable)));
        let (whole, _) = self.gather(&all);
        let keys = whole.keys_under(Parent::Root(map));
        let mut values = BTreeMap::new();
        let (own, each) =
            (Union::of(updates.iter().copied()), updates.iter().map(|update| Union::of([*update])));
        let deleted = own.map(|own| own.deleted).unwrap_or_default();
        for update in each.flatten() {
            for (piece, is_deleted) in update.blocks.iter().flat_map(|block| cut(*block, &deleted)) {
                if let Content::List { kind: kind::VALUES, bytes } = piece.content
                    && !is_deleted
                    && piece.ids.len() == 1
                    && let Some(key) = whole.find(piece.ids.first()).and_then(|index| keys[index])
                {
                    values.insert(key.to_owned(), bytes.to_vec());
                }
            }
        }
        values
    }
}
