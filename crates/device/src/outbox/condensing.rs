//! Replacing a backlog that a group's quota keeps out by one edit, which lacks what the backlog itself has deleted.
//!
//! The new edit goes first, in a stream of its own. The old ones follow under their ids with nothing in them, so each
//! is called saved only after all its effect is. A copy of one that has got out earlier says nothing else.

use bytes::Bytes;
use tessellate_wire::codec::size_of;
use tessellate_wire::{BlobId, BoardId, Topic};

use super::quota::carrier_of;
use super::{Cargo, Outbox};
use crate::context::{Context, Core};
use crate::fragment::LargeEdit;
use crate::{Edits, Store};

/// About what a record takes besides its update.
const RECORD_BYTES: usize = 160;

impl Outbox {
    /// The updates of the edits that have no receipts, and of those behind them.
    pub fn backlog(&self, board: BoardId) -> Vec<&[u8]> {
        self.own_edits(board).filter(|(.., is_saved)| !is_saved).map(|(_, update, _)| &update[..]).collect()
    }

    /// `update` must have the effect of the whole [backlog](Outbox::backlog). Returns the same as [`Outbox::push_edit`].
    pub fn replace_backlog<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        update: Bytes,
    ) -> Option<(Edits, Option<LargeEdit>)> {
        let topic = Topic::Board(board);
        let queue = self.queues.get_mut(&topic)?;
        let first = queue.entries.get(queue.saved)?.rows.start;
        let backlog: Vec<Cargo> =
            queue.entries.range(queue.saved..).map(|entry| entry.cargo.clone()).collect();
        core.context.carrier.withdraw(topic);
        queue.remove(&mut core.context, &mut self.awaited, |entry| entry.rows.start >= first);
        queue.rewind();
        let stream = self.streams.remove(&board);
        let replacement = self.push_edit(core, board, update);
        self.end_stream(board);
        self.streams.extend(stream.map(|next| (board, next)));
        let mut first_fragment = None;
        for cargo in backlog {
            // One that had a blob now releases it.
            carrier_of(&cargo)
                .into_iter()
                .for_each(|blob| self.abandon_upload(&mut core.context, board, blob));
            let cargo = match cargo {
                Cargo::Edits { edits, blob, .. } => {
                    let blob = blob.filter(|blob| core.is_readable(board.group, *blob));
                    Cargo::Edits { edits, update: Bytes::new(), blob }
                }
                Cargo::Fragment { number, fragment, .. } => {
                    let first = *first_fragment.get_or_insert(number);
                    let Some(root) = fragment.is_last().then(|| fragment.root()).flatten() else { continue };
                    first_fragment = None;
                    Cargo::Abandon {
                        numbers: Edits { first, count: number.sequence + 1 - first.sequence },
                        root,
                    }
                }
                other => other,
            };
            self.push(&mut core.context, topic, cargo);
        }
        Some(replacement)
    }

    pub fn abandon_upload<S: Store>(&mut self, context: &mut Context<S>, board: BoardId, blob: BlobId) {
        let topic = Topic::Blob(board, blob);
        let Some(queue) = self.queues.get_mut(&topic) else { return };
        context.carrier.withdraw(topic);
        queue.remove(context, &mut self.awaited, |_| true);
        context.agenda.touch(topic);
    }

    /// Of a blob that is no attachment.
    pub fn bytes_to_upload(&self, board: BoardId, blob: BlobId) -> usize {
        self.unsaved(Topic::Blob(board, blob)).map(bytes_of).sum()
    }
}

/// About what relays must store for it.
pub(super) fn bytes_of(cargo: &Cargo) -> usize {
    match cargo {
        Cargo::Edits { update, .. } => RECORD_BYTES + update.len(),
        Cargo::Fragment { fragment, .. } => RECORD_BYTES + size_of(fragment),
        Cargo::Abandon { .. } => RECORD_BYTES,
        Cargo::Chunk { data: bytes, .. } | Cargo::Record(bytes) => bytes.len(),
    }
}
