//! The CRDT behind a board. Updates are in Yjs's version 1 encoding.
//!
//! A board is its updates, which [`BoardState`] holds and merges. A library's [`Document`] only shows them.
//!
//! The door is [`BoardState`]. [`blob_name`] is here because a board checks the ids of the blobs that it lists.

pub mod blob_name;
mod block;
mod catalogue;
mod copies;
mod gate;
mod ids;
mod json;
mod lineage;
mod losers;
mod map_values;
#[cfg(feature = "yrs")]
mod mending;
#[cfg(feature = "yrs")]
mod native;
mod nesting;
pub mod outline;
mod pairs;
mod pruning;
pub mod published;
mod reader;
mod repeats;
mod restore;
mod rivals;
pub mod shedding;
mod spelling;
mod state;
#[cfg(all(test, feature = "yrs"))]
mod tests;
mod titles;
mod tree;
mod union;
mod writer;

use bytes::Bytes;

pub use catalogue::VersionId;
pub use catalogue::{Catalogue, Entry, Holding, Luggage};
pub use map_values::{Contest, MapKey, ValueId};
#[cfg(feature = "yrs")]
pub use native::YrsDocument;
pub use state::BoardState;
pub use titles::{Making, Title, TitleWriter};

/// The board's map of the ids of postponed edits that have been made, or replaced by an edit that has.
pub const POSTPONED_MARKS: &str = "tessellate/postponed";

/// Of arrays and objects within one value, and of types within each other. The libraries recurse through them.
const MAX_DEPTH: usize = 512;

/// A view of a board, for the app. The device never reads anything back from it.
pub trait Document {
    /// Whether it can merge an edit in the middle of a surrogate pair. If not, it is given the board afresh,
    /// with both halves replaced already.
    const SPLITS_PAIRS: bool;

    /// A document of the device's own, which the app never sees.
    fn empty(client_id: u32) -> Self;

    /// Merges an update. Doing so twice changes nothing, and parts whose dependencies are missing wait.
    fn apply(&mut self, update: &[u8]) -> Result<(), BadUpdate>;

    /// Starts again from empty. Later local edits must use the new Yjs client id.
    fn reset(&mut self, client_id: u32);

    /// Returns whether it took them all. A document may do this later and in order, and report in [`Document::showing`].
    fn show(&mut self, added: Added) -> bool
    where
        Self: Sized,
    {
        added.show(self)
    }

    fn showing(&self) -> Showing {
        Showing::All
    }
}

/// What has come of the updates that a document has put off.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Showing {
    All,
    Behind,
    Failed,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("not a valid Yjs update: {0}")]
pub struct BadUpdate(pub String);

impl From<&'static str> for BadUpdate {
    fn from(reason: &'static str) -> BadUpdate {
        BadUpdate(reason.into())
    }
}

/// One update with the effect of all of these. It drops nothing.
pub fn merge_updates<'a>(updates: impl IntoIterator<Item = &'a [u8]>) -> Result<Vec<u8>, BadUpdate> {
    Ok(union::Union::of(updates)?.encode())
}

/// The board that these updates make up, as a snapshot holds it. They have been checked. The bytes depend only on
/// the set of updates, on every platform and in every release, since writers compare them.
pub fn fold(updates: &mut Vec<Bytes>) -> Bytes {
    // Of two copies that differ only in spelling, the first is taken.
    updates.sort_unstable();
    updates.dedup();
    let union =
        union::Union::of(updates.iter().map(|update| &update[..])).expect("they have been read before");
    let (collected, mut state) = (union.collected.clone(), union.pruned());
    if !collected.is_empty() {
        state.collected = collected.intersection(&state.ids(block::Detail::Place));
    }
    state.encode().into()
}

/// An update that has been read before, with this catalogue in place of its own.
pub fn with_catalogue(state: &[u8], catalogue: Catalogue) -> Vec<u8> {
    union::Union { catalogue, ..union::Union::of([state]).expect("it has been read") }.encode()
}

/// Whether `state` is a fold that has all which `known` has, shows all that it shows, and takes back none of `edits`.
pub fn only_restores(state: &Bytes, known: &[u8], edits: &[Bytes]) -> Result<bool, BadUpdate> {
    outline::check(state)?;
    let (new, old) = (union::Union::of([&state[..]])?, union::Union::of([known])?);
    let shown = old.ids(block::Detail::Length).difference(&old.deleted);
    let deleted = union::Union::of(edits.iter().map(|edit| &edit[..]))?.deleted;
    let (both, findings) = union::Union::gather([known, state], usize::MAX)?;
    Ok(shown.intersection(&new.deleted).is_empty()
        && deleted.difference(&new.deleted).is_empty()
        && !rivals::has_rivals_from(1, both, findings)
        && new.forgotten == old.forgotten
        && old.catalogue.clone().beyond(&new.catalogue).is_empty()
        && old.beyond(&new).blocks.is_empty()
        && fold(&mut vec![state.clone()]) == state)
}

/// Whether one board has all the items and deletions of another, with the same content. Both have been read before.
pub fn includes(whole: &[u8], part: &[u8]) -> bool {
    let [outer, inner] = [whole, part].map(|board| union::Union::of([board]).expect("it has been read"));
    let (both, findings) = union::Union::gather([whole, part], usize::MAX).expect("they have been read");
    inner.ids(block::Detail::Length).difference(&outer.ids(block::Detail::Length)).is_empty()
        && inner.deleted.difference(&outer.deleted).is_empty()
        && !rivals::has_rivals_from(1, both, findings)
}

/// Whether a board has all that it builds on.
pub fn is_whole(board: &Bytes) -> bool {
    let mut state = BoardState::default();
    state.add(board.clone()).is_ok() && !state.is_missing_dependencies()
}

/// Adds updates to a board in order, skipping bad ones as every member does. Returns what a document can take now.
pub fn add_all(state: &mut BoardState, updates: impl IntoIterator<Item = Bytes>) -> Added {
    for update in updates.into_iter().filter(|update| !update.is_empty()) {
        _ = state.add(update).inspect_err(|error| tracing::warn!(%error, "skipped an edit"));
    }
    Added(state.take_showable())
}

/// Updates for a board's document. Each comes after all that it builds on.
pub struct Added(pub Vec<Bytes>);

impl Added {
    pub fn bytes(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }

    /// Returns whether the document took them all.
    pub fn show(&self, document: &mut impl Document) -> bool {
        let failures = self.0.iter().filter_map(|update| document.apply(update).err());
        failures.inspect(|error| tracing::warn!(%error, "cannot show an edit")).count() == 0
    }
}
