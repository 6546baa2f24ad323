//! Where readers enter a story whose start this node lacks.
//!
//! A graft's base is a peer's word. It proves something to a reader only if it is the head of a snapshot.

use tessellate_storage::Store;
use tessellate_wire::log::{Heads, LogId};
use tessellate_wire::{BoardId, Topic};

use super::stories::Stories;
use crate::owner::shared::Shared;

impl<S: Store> Shared<S> {
    /// Moves each story's start on to where a snapshot leads into it, unless one does so under the story's name here.
    /// A reader cannot tell which other stories pass through a snapshot's head.
    pub(super) fn root_stories(&mut self, joined: u64, board: BoardId, starts: &mut Heads) {
        let topic = Topic::Board(board);
        if starts.is_empty() || !self.topic(&topic).has_branches() {
            return;
        }
        let (logs, snapshots) = (self.topic(&topic).logs.clone(), self.snapshots_of(board));
        let offered = self.on_offer_since(joined, board, &snapshots);
        let stories = Stories { store: &self.store, topic, logs: &logs };
        for (log, start) in starts.iter_mut().filter(|(log, _)| stories.is_forked(*log)) {
            let Some(span) = logs.iter().find(|span| span.log == *log) else { continue };
            let mut named = offered.iter().map(|one| one.head_of(*log));
            if !named.any(|end| end.position >= start.position && stories.passes(span, end)) {
                *start = stories.entry_to(span, start.position, &offered).unwrap_or(*start);
            }
        }
    }

    /// The bases of the stories into which no snapshot leads that every member may have.
    pub(in crate::owner) fn rootless_stories(&mut self, topic: Topic) -> Vec<(LogId, u64)> {
        let Topic::Board(board) = topic else { return Vec::new() };
        let (logs, snapshots) = (self.topic(&topic).logs.clone(), self.snapshots_of(board));
        let offered = self.on_offer_since(u64::MAX, board, &snapshots);
        let stories = Stories { store: &self.store, topic, logs: &logs };
        let trimmed = logs.iter().filter(|span| span.base.position > 0 && stories.is_forked(span.log));
        let rootless = trimmed.filter(|span| stories.entry_to(span, span.base.position, &offered).is_none());
        rootless.map(|span| (span.log, span.base.position)).collect()
    }
}
