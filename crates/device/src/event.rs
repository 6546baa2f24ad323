//! What a device tells the app.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::{BlobId, BoardId, DeviceId, GroupId, NodeId, Refusal, RelayId, StreamId};

use crate::{Connectivity, StoreError, membership};

#[derive(Debug, Clone, PartialEq)]
pub enum Event {
    Connectivity(Connectivity),
    Membership(membership::Event),
    /// The relay ended the connection and said why. The device tries again by itself.
    Dismissed {
        node: NodeId,
        refusal: Refusal,
    },
    /// Own edits left the device, sealed in `epoch`. Repeated for each retry.
    Sent {
        board: BoardId,
        edits: Edits,
        epoch: u64,
    },
    /// Own edits reached a new state.
    Edits {
        board: BoardId,
        edits: Edits,
        state: EditState,
    },
    /// Edits from elsewhere, sealed in `epoch`, are now in the document. Each is reported once, unless
    /// the board is rebuilt, the device restarts before it has stored them, or they were in doubt.
    Merged {
        board: BoardId,
        edits: Edits,
        epoch: u64,
        update: Bytes,
    },
    /// Edits of others that this device had merged might not have counted for everyone, so it has made
    /// their content an edit of its own.
    Republished {
        board: BoardId,
        edits: Edits,
    },
    /// The document took in a snapshot, which holds each of these streams from its start.
    SnapshotMerged {
        board: BoardId,
        streams: Vec<Edits>,
    },
    /// The document was emptied to shed edits that do not count, and is being read afresh.
    Rebuilt {
        board: BoardId,
    },
    /// The document holds all that four relays, or the only three in reach, held when the board was opened, or at the
    /// last [`Device::sync_board`](crate::Device::sync_board) or reconnection. See also [`BoardStatus::claimed_by`].
    /// It comes again when a board that had fallen behind has caught up.
    Synced {
        board: BoardId,
    },
    /// A board that is not open has an edit that the app has not seen.
    Changed {
        board: BoardId,
    },
    /// What [`Device::boards`](crate::Device::boards) or [`Device::first_board`](crate::Device::first_board) gives for
    /// the group may have changed.
    Listed {
        group: GroupId,
    },
    /// A closed board that is [kept current](crate::Device::keep_current) has been read. The update is all of it.
    Refreshed {
        board: BoardId,
        update: Bytes,
    },
    /// The relay turned a write or a subscription away for now. The device keeps the write, and tries again.
    /// With [`Refusal::Outdated`], the board has a record that only a later release can read, and is not synced.
    Throttled {
        board: BoardId,
        refusal: Refusal,
    },
    Presence {
        board: BoardId,
        device: DeviceId,
        state: Bytes,
    },
    /// Every chunk of an attachment that this device added is saved.
    AttachmentSaved {
        board: BoardId,
        blob: BlobId,
    },
    /// The device lost the right to write first. It keeps the attachment, and uploads it if it may write again.
    AttachmentRefused {
        board: BoardId,
        blob: BlobId,
    },
    /// [`Device::attachment`](crate::Device::attachment) now returns it.
    AttachmentReady {
        board: BoardId,
        blob: BlobId,
    },
    /// An open board has been purged, or a purged one opened. It takes no edits, and is no longer read.
    Purged {
        board: BoardId,
    },
    /// An open board has become the first of another group. This may be repeated.
    Moved {
        board: BoardId,
        to: GroupId,
    },
    /// The device has stopped for good. Opening the store again resumes from what was durable.
    Failed(StoreError),
}

impl Event {
    pub fn board(&self) -> Option<BoardId> {
        match *self {
            Event::Sent { board, .. }
            | Event::Edits { board, .. }
            | Event::Merged { board, .. }
            | Event::Republished { board, .. }
            | Event::SnapshotMerged { board, .. }
            | Event::Rebuilt { board, .. }
            | Event::Synced { board, .. }
            | Event::Changed { board, .. }
            | Event::Purged { board }
            | Event::Moved { board, .. }
            | Event::Refreshed { board, .. }
            | Event::Throttled { board, .. }
            | Event::Presence { board, .. }
            | Event::AttachmentSaved { board, .. }
            | Event::AttachmentRefused { board, .. }
            | Event::AttachmentReady { board, .. } => Some(board),
            Event::Connectivity(_)
            | Event::Membership(_)
            | Event::Dismissed { .. }
            | Event::Listed { .. }
            | Event::Failed(_) => None,
        }
    }
}

/// Names one edit of a board.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EditId {
    pub author: DeviceId,
    pub stream: StreamId,
    pub sequence: u64,
}

/// Consecutive edits of one stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edits {
    pub first: EditId,
    pub count: u64,
}

impl Edits {
    pub fn sequences(&self) -> Range<u64> {
        self.first.sequence..self.first.sequence.saturating_add(self.count)
    }

    pub fn ids(&self) -> impl Iterator<Item = EditId> + use<> {
        let first = self.first;
        self.sequences().map(move |sequence| EditId { sequence, ..first })
    }

    pub(crate) fn last(&self) -> EditId {
        EditId { sequence: self.sequences().end.saturating_sub(1), ..self.first }
    }

    /// Without the edits before `sequence`.
    pub(crate) fn starting_at(self, sequence: u64) -> Edits {
        let count = self.sequences().end.saturating_sub(sequence);
        Edits { first: EditId { sequence, ..self.first }, count }
    }

    pub fn contains(&self, edit: EditId) -> bool {
        (edit.author, edit.stream) == (self.first.author, self.first.stream)
            && self.sequences().contains(&edit.sequence)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EditState {
    /// On this device's disk. Skipped if the edit is saved first.
    Local,
    /// Synced by two relays, whose receipts the device has checked.
    Saved,
    /// The device lost the right to write before it saw receipts. See [`Device::refused_edits`](crate::Device::refused_edits),
    /// and [`Device::may_be_saved`](crate::Device::may_be_saved) for whether it may count all the same.
    Refused,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BoardStatus {
    pub is_open: bool,
    pub is_purged: bool,
    /// The group whose first board it has become.
    pub moved_to: Option<GroupId>,
    /// The document holds all that the own relay held at the last sync, with or without a majority, and has not fallen
    /// behind since.
    pub is_caught_up: bool,
    /// It holds all that the relays which answered held at the last sync, with or without a majority.
    pub has_all_in_reach: bool,
    /// See [`Event::Synced`]. It is false again while the device has known for 2.5 s of records that it lacks.
    pub is_synced: bool,
    /// The calls of [`Device::sync_board`](crate::Device::sync_board) since the board was opened or rebuilt.
    pub syncs_asked: u64,
    /// How many of those came before a sync that has ended. The board is not synced while a later one waits.
    pub syncs_ended: u64,
    /// A relay that alone says it holds more, and has yet to supply it. It may be lying, or be the only honest one with a
    /// saved edit. The device goes on asking, and this ends once it has read all that the relay names.
    pub claimed_by: Option<RelayId>,
    /// Own edits that are on their way to being saved.
    pub unsaved: usize,
    /// Own edits that are in the outbox, saved or not. An edit leaves it on a third receipt.
    pub unsettled: usize,
    /// Own attachments with a chunk that is not saved yet.
    pub unsaved_attachments: usize,
    /// Own versions that are still being uploaded. An automatic one may be the only copy of what an edit has erased.
    pub unsaved_versions: usize,
    /// Own attachments that the app is still handing over in pieces.
    pub unfinished_attachments: usize,
    /// Edits that the command line keeps until it has read the board.
    pub postponed: usize,
    /// Own edits that were refused, until the board has them after all or they are discarded.
    pub refused: usize,
    /// Those of the refused edits that [may be saved](crate::Device::may_be_saved) all the same.
    pub may_be_saved: usize,
    /// Own attachments and named versions that were refused, until the device may write again or they are discarded.
    pub refused_attachments: usize,
}

impl BoardStatus {
    /// Own edits, attachments and versions that are on their way to being saved.
    pub fn unsaved_work(&self) -> usize {
        self.unsaved
            + self.postponed
            + self.unfinished_attachments
            + self.unsaved_attachments
            + self.unsaved_versions
    }

    /// Whether erasing the board from this device would lose any of its own work.
    pub fn has_work(&self) -> bool {
        self.unsaved_work() > 0 || self.has_refused_work()
    }

    /// Whether an own edit or attachment is kept as refused.
    pub fn has_refused_work(&self) -> bool {
        self.refused + self.refused_attachments > 0
    }
}
