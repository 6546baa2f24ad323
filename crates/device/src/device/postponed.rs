//! Requests to edit a key, which the command line keeps until it can sync their board. The core only stores and counts them.

use serde::{Deserialize, Serialize};
use tessellate_wire::BoardId;

use super::Device;
use crate::document::{Id, Ids};
use crate::rows::Table;
use crate::{Document, Error, Store};

/// Sets or deletes a key of one of the document's root maps.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct KeyEdit {
    pub map: String,
    pub key: String,
    pub value: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Postponed {
    pub edit: KeyEdit,
    /// Those of the requests that it has replaced, and last its own.
    pub ids: Vec<String>,
    /// One of release 0.7 or earlier may replace any value.
    pub seen: Option<Seen>,
}

/// The only values of its key that a request may replace.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// Earlier releases stored it.
    own: Option<Value>,
    #[serde(rename = "rivals")]
    values: Vec<Ids>,
    #[serde(rename = "winner")]
    last: Value,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Value {
    id: Id,
    is_deleted: bool,
}

impl Seen {
    /// `value` is the client and clock of the key's value, if it has one.
    pub fn of(value: Option<(u64, u32)>) -> Seen {
        let (client, clock) = value.unwrap_or_default();
        let last = Value { id: Id { client, clock }, is_deleted: value.is_none() };
        Seen { own: None, values: value.map(|_| last.id.into()).into_iter().collect(), last }
    }

    pub fn includes(&self, value: Option<(u64, u32)>) -> bool {
        value.map_or(self.last.is_deleted, |(client, clock)| {
            self.values.iter().any(|ids| ids.overlaps(&Id { client, clock }.into()))
        })
    }
}

impl<S: Store, D: Document> Device<S, D> {
    /// Oldest first.
    pub fn postponed(&self, id: BoardId) -> Result<Vec<Postponed>, Error> {
        let all = self.core.context.rows.get(&Table::Postponed.of_board(id));
        self.core.context.rows.check()?;
        Ok(all.unwrap_or_default())
    }

    pub fn boards_with_postponed(&self) -> Vec<BoardId> {
        self.postponed_counts.keys().copied().collect()
    }

    pub fn set_postponed(&mut self, id: BoardId, all: &[Postponed]) {
        let (rows, key) = (&mut self.core.context.rows, Table::Postponed.of_board(id));
        match all {
            [] => rows.delete(key),
            _ => rows.put(key, &all),
        }
        rows.ticket();
        self.postponed_counts.insert(id, all.len());
        self.postponed_counts.retain(|_, count| *count > 0);
        self.review_ledger(id);
    }
}
