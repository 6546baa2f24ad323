//! The CRDT behind a board. Updates are in Yjs's version 1 encoding.

#[cfg(feature = "yrs")]
mod native;

#[cfg(feature = "yrs")]
pub use native::YrsDocument;

pub trait Document {
    /// Merges an update. Doing so twice changes nothing, and parts whose dependencies are missing wait.
    fn apply(&mut self, update: &[u8]) -> Result<(), BadUpdate>;

    /// Whether some applied update is still waiting for a dependency.
    fn is_missing_dependencies(&self) -> bool;

    /// Whether `update` holds something that an applied update is waiting for.
    fn supplies_missing(&self, update: &[u8]) -> bool;

    /// The whole document as one update. Only called while no dependency is missing.
    fn encode_state(&self) -> Vec<u8>;

    /// Whether an empty document, given `update`, would have the same insertions and deletions as this one.
    fn is_rebuilt_by(&self, update: &[u8]) -> bool;

    /// Starts again from empty. Later local edits must use the new Yjs client id.
    fn reset(&mut self, client_id: u32);

    /// One update with the effect of all of these.
    fn merge_updates(updates: &[&[u8]]) -> Result<Vec<u8>, BadUpdate>;
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("not a valid Yjs update: {0}")]
pub struct BadUpdate(pub String);
