//! Edits that take several records.

use bytes::Bytes;
use rand::RngExt;
use tessellate_wire::limits::EDIT_MARK;
use tessellate_wire::{BlobId, BoardId, Topic};

use super::quota::carrier_of;
use super::{Cargo, ChunkHome, Outbox, chunk_cargo};
use crate::blob::MAX_BLOB_BYTES;
use crate::blob_name::Name;
use crate::board::note_replaced;
use crate::context::{Core, Standing};
use crate::fragment::{Fragment, LargeEdit};
use crate::membership::Authority;
use crate::{EditId, Edits, Store, merge_updates};

impl Outbox {
    pub(super) fn push_fragments<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        update: Bytes,
    ) -> (Edits, Option<LargeEdit>) {
        let fragments = Fragment::split(&update, core.context.config.compression_level);
        let numbers = self.take_numbers(core, board, fragments.len() as u64);
        let (edit, made_in) = (fragments[0].edit(numbers.first), core.epoch(board.group).unwrap_or(0));
        for (number, fragment) in numbers.ids().zip(fragments) {
            let update = if fragment.is_last() { update.clone() } else { Bytes::new() };
            self.push(
                &mut core.context,
                Topic::Board(board),
                Cargo::Fragment { number, fragment, made_in, update },
            );
        }
        (Edits { first: numbers.last(), count: 1 }, edit)
    }

    /// The unsettled ones, by their ids.
    pub fn large_edits(&self, board: BoardId) -> impl Iterator<Item = (EditId, LargeEdit)> {
        self.cargo(Topic::Board(board)).filter_map(|cargo| match cargo {
            Cargo::Fragment { number, fragment, .. } if fragment.is_last() => {
                Some((*number, fragment.edit(*number)?))
            }
            _ => None,
        })
    }

    /// Whether the next record to be saved is a fragment, and no quota holds it up.
    pub fn is_amid_large_edit(&self, board: BoardId) -> bool {
        let next = self.queues.get(&Topic::Board(board)).and_then(|queue| queue.first_unsaved());
        next.is_some_and(|entry| matches!(entry.cargo, Cargo::Fragment { .. }))
            && !self.has_edits_behind_quota(board)
    }

    /// Members drop the fragments of a writer that loses its right. A device that finds it has lost that and got it
    /// back therefore sends its unsaved work anew.
    pub(super) fn restart_interrupted<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) {
        let topic = Topic::Board(board);
        let queue = self.queues.get_mut(&topic).filter(|_| core.standing(board.group) == Standing::Writer);
        let Some((queue, epoch)) = queue.zip(core.epoch(board.group)) else { return };
        let checked = std::mem::replace(&mut queue.entitled_until, epoch);
        let made_in =
            |cargo: &Cargo| if let Cargo::Fragment { made_in, .. } = cargo { Some(*made_in) } else { None };
        if checked < epoch
            && let Some(made_in) = queue.entries.range(queue.saved..).find_map(|entry| made_in(&entry.cargo))
            && (made_in.max(checked)..epoch).any(|epoch| {
                let right = core.membership.authority(&mut core.context, board.group, core.id, epoch);
                matches!(right, Authority::LostIn(_))
            })
        {
            self.send_backlog_anew(core, board);
        }
    }

    /// Release 0.5 may have queued a blob before the device had joined a group that takes none of its kind.
    pub(super) fn replace_unreadable_blobs<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) {
        if !self.with_short_blobs.is_empty()
            && core.standing(board.group) == Standing::Writer
            && self.with_short_blobs.remove(&board)
            && !core.membership.takes_short_blob_ids(&mut core.context, board.group)
        {
            self.unsaved_short_blobs(board)
                .for_each(|blob| _ = note_replaced(&mut core.context.rows, board, blob));
            self.send_backlog_anew(core, board);
        }
    }

    /// Those that carry the board's unsaved edits.
    pub fn unsaved_short_blobs(&self, board: BoardId) -> impl Iterator<Item = BlobId> {
        self.unsaved_cargo(board).filter_map(carrier_of).filter(|blob| blob.is_short())
    }

    pub(super) fn send_backlog_anew<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) {
        match merge_updates(self.backlog(board)).ok().filter(|update| update.len() <= MAX_BLOB_BYTES) {
            Some(update) => _ = self.replace_backlog(core, board, update.into()),
            None => self.give_up_writing(core, Topic::Board(board), board),
        }
    }

    /// The row of the first edit whose blob is unsaved, and which must not be saved before that.
    pub(super) fn barrier(&self, topic: Topic) -> u64 {
        let (Topic::Board(board), Some(queue), false) =
            (topic, self.queues.get(&topic), self.uploads.is_empty())
        else {
            return u64::MAX;
        };
        let is_unsaved = |blob| self.uploads.get(Topic::Blob(board, blob)).is_some_and(|it| !it.is_saved);
        let mut entries = queue.entries.iter();
        let found = entries.find(|it| super::quota::carrier_of(&it.cargo).is_some_and(is_unsaved));
        found.map_or(u64::MAX, |entry| entry.rows.start)
    }

    /// Each unsettled edit that travels in a blob or removes an attachment, with that blob.
    pub fn spending_edits(&self, board: BoardId) -> impl Iterator<Item = (EditId, BlobId)> {
        self.cargo(Topic::Board(board)).filter_map(|cargo| match *cargo {
            Cargo::Edits { edits, blob: Some(blob), .. } => Some((edits.first, blob)),
            _ => None,
        })
    }

    /// Leaves the outbox as release 0.5 did after a large edit.
    pub fn push_edit_in_blob<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        update: Bytes,
        is_short: bool,
    ) -> (Edits, BlobId) {
        let mut stream = core.context.new_stream();
        stream.0[..EDIT_MARK.len()].copy_from_slice(EDIT_MARK);
        let name = Name { author: core.id, stream, salt: core.context.rng.random() };
        let (_, long, chunks) = chunk_cargo(name, &update, ChunkHome::Outbox);
        let blob = long.bytes().first_chunk().filter(|_| is_short).map_or(long, |id| BlobId::Short(*id));
        chunks.for_each(|chunk| self.push(&mut core.context, Topic::Blob(board, blob), chunk));
        (self.push_in_stream(core, board, update, Some(blob)), blob)
    }
}
