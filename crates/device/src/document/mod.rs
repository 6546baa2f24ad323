//! The CRDT behind a board. Updates are in Yjs's version 1 encoding.

#[cfg(feature = "yrs")]
mod native;
pub(crate) mod outline;

#[cfg(feature = "yrs")]
pub use native::YrsDocument;

pub trait Document {
    /// A document of the device's own, which the app never sees.
    fn empty(client_id: u32) -> Self;

    /// Merges an update. Doing so twice changes nothing, and parts whose dependencies are missing wait.
    fn apply(&mut self, update: &[u8]) -> Result<(), BadUpdate>;

    /// Whether some applied update is still waiting for a dependency.
    fn is_missing_dependencies(&self) -> bool;

    /// Whether `update` holds something that an applied update is waiting for.
    fn supplies_missing(&self, update: &[u8]) -> bool;

    /// The whole document as one update. Only called while no dependency is missing.
    /// `None` if a malicious writer has spoilt it.
    fn encode_state(&self) -> Option<Vec<u8>>;

    /// Whether an empty document, given `updates` in order, would have the same insertions and deletions as this one.
    fn is_rebuilt_by(&self, updates: &[&[u8]]) -> bool;

    /// Starts again from empty. Later local edits must use the new Yjs client id.
    fn reset(&mut self, client_id: u32);

    /// One update with the effect of all of these.
    fn merge_updates(updates: &[&[u8]]) -> Result<Vec<u8>, BadUpdate>;
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("not a valid Yjs update: {0}")]
pub struct BadUpdate(pub String);

/// Applies updates in order, skipping bad ones as every member does.
///
/// A document reworks everything that is waiting each time it is given more, which is quadratic. So from
/// the first missing dependency on, the rest go in as one update.
pub(crate) fn apply_all<D: Document>(document: &mut D, updates: &[&[u8]]) {
    let mut may_merge = true;
    for (index, update) in updates.iter().enumerate().filter(|(_, update)| !update.is_empty()) {
        if may_merge && updates.len() - index > 4 && document.is_missing_dependencies() {
            let rest: Vec<&[u8]> =
                updates[index..].iter().copied().filter(|update| !update.is_empty()).collect();
            if D::merge_updates(&rest).and_then(|merged| document.apply(&merged)).is_ok() {
                return;
            }
            may_merge = false;
        }
        if let Err(error) = document.apply(update) {
            tracing::warn!(%error, "skipped an edit");
        }
    }
}
