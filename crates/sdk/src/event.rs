//! What a client tells the app.

use bytes::Bytes;
use tessellate_device::Event as Core;
use tessellate_wire::Refusal;

use crate::{
    BlobId, BoardId, BoardKey, Connectivity, DeviceId, EditState, Edits, GroupId, MembershipEvent, NodeId,
    StoreError,
};

/// A group's id names its first board. Those of its other boards come inside [`Event::OfBoard`].
#[derive(Debug, Clone, PartialEq)]
pub enum Event {
    Connectivity(Connectivity),
    Membership(MembershipEvent),
    /// The relay ended the connection and said why. The client tries again by itself.
    Dismissed {
        node: NodeId,
        refusal: Refusal,
    },
    /// Own edits left the device, sealed in `epoch`. Repeated for each retry.
    Sent {
        group: GroupId,
        edits: Edits,
        epoch: u64,
    },
    /// Own edits reached a new state.
    Edits {
        group: GroupId,
        edits: Edits,
        state: EditState,
    },
    /// Edits from elsewhere are now in the document. They may be reported again after a rebuild or a restart.
    Merged {
        group: GroupId,
        edits: Edits,
        epoch: u64,
        update: Bytes,
    },
    /// The device has made others' edits its own, since they might not have counted for everyone.
    Republished {
        group: GroupId,
        edits: Edits,
    },
    /// The document took in a snapshot, which holds each of these streams from its start.
    SnapshotMerged {
        group: GroupId,
        streams: Vec<Edits>,
    },
    /// The document was emptied to shed edits that do not count, and is being read afresh.
    Rebuilt {
        group: GroupId,
    },
    /// The board has been synced since it was opened, asked to sync, or reconnected.
    Synced {
        group: GroupId,
    },
    /// A board that is not open has news.
    Changed {
        group: GroupId,
    },
    /// The relay turned a write or a subscription away for now. The client keeps the write, and tries again.
    /// With [`Refusal::Outdated`], the board has a record that only a later release can read, and is not synced.
    Throttled {
        group: GroupId,
        refusal: Refusal,
    },
    Presence {
        group: GroupId,
        device: DeviceId,
        state: Bytes,
    },
    /// An attachment that this device added is saved.
    AttachmentSaved {
        group: GroupId,
        blob: BlobId,
    },
    /// The device lost the right to write first. It keeps the attachment, and uploads it if it may write again.
    AttachmentRefused {
        group: GroupId,
        blob: BlobId,
    },
    /// An attachment has been downloaded.
    AttachmentReady {
        group: GroupId,
        blob: BlobId,
    },
    /// An event of a board other than its group's first, such as [`Event::Merged`].
    OfBoard {
        board: BoardId,
        event: Box<Event>,
    },
    /// The group's list may have changed. See [`Group::boards`](crate::Group::boards).
    Listed {
        group: GroupId,
    },
    /// A closed board that is [kept current](crate::Group::keep_current) has been read. The Yjs update is all of it,
    /// and [`document_of`](crate::document_of) shows it.
    Refreshed {
        board: BoardId,
        update: Bytes,
    },
    /// An open board has become the first of the group `to`. Open that instead. This may be repeated.
    Moved {
        group: GroupId,
        to: GroupId,
    },
    /// An open board has been purged, or a purged one opened. It takes no edits, and is no longer read.
    Purged {
        group: GroupId,
    },
    /// The client has stopped for good. Opening the storage again resumes from what was durable.
    Failed(StoreError),
}

impl Event {
    /// The event inside [`Event::OfBoard`], or else this one.
    pub fn inner(&self) -> &Event {
        if let Event::OfBoard { event, .. } = self { event } else { self }
    }

    /// `None` for what is no concern of the app's.
    pub(crate) fn of(event: Core) -> Option<Event> {
        match (event.board().filter(|board| !board.is_first()), Event::by_group(event)) {
            (None, event) | (_, event @ Event::Refreshed { .. }) => Some(event),
            (Some(BoardId { key: BoardKey::INDEX, .. }), event) => {
                matches!(event, Event::Throttled { .. }).then_some(event)
            }
            (Some(board), event) => Some(Event::OfBoard { board, event: Box::new(event) }),
        }
    }

    fn by_group(event: Core) -> Event {
        match event {
            Core::Connectivity(connectivity) => Event::Connectivity(connectivity),
            Core::Membership(event) => Event::Membership(event),
            Core::Dismissed { node, refusal } => Event::Dismissed { node, refusal },
            Core::Sent { board, edits, epoch } => Event::Sent { group: board.group, edits, epoch },
            Core::Edits { board, edits, state } => Event::Edits { group: board.group, edits, state },
            Core::Merged { board, edits, epoch, update } => {
                Event::Merged { group: board.group, edits, epoch, update }
            }
            Core::Republished { board, edits } => Event::Republished { group: board.group, edits },
            Core::SnapshotMerged { board, streams } => Event::SnapshotMerged { group: board.group, streams },
            Core::Rebuilt { board } => Event::Rebuilt { group: board.group },
            Core::Synced { board } => Event::Synced { group: board.group },
            Core::Changed { board } => Event::Changed { group: board.group },
            Core::Throttled { board, refusal } => Event::Throttled { group: board.group, refusal },
            Core::Presence { board, device, state } => Event::Presence { group: board.group, device, state },
            Core::AttachmentSaved { board, blob } => Event::AttachmentSaved { group: board.group, blob },
            Core::AttachmentRefused { board, blob } => Event::AttachmentRefused { group: board.group, blob },
            Core::AttachmentReady { board, blob } => Event::AttachmentReady { group: board.group, blob },
            Core::Moved { board, to } => Event::Moved { group: board.group, to },
            Core::Purged { board } => Event::Purged { group: board.group },
            Core::Listed { group } => Event::Listed { group },
            Core::Refreshed { board, update } => Event::Refreshed { board, update },
            Core::Failed(error) => Event::Failed(error),
        }
    }
}
