//! Freeing the blobs of snapshots that are not on their board's list: the notice never came, or was crowded out.
//!
//! Such a snapshot may yet be confirmed, and nothing here says what it covers. But its author had read no more than
//! the board held when the upload began. So one trim notes the board's heads, and a later one that reaches them
//! frees the blob, as it would any snapshot that it replaces.

use tessellate_storage::Store;
use tessellate_wire::limits::SNAPSHOT_STREAM;
use tessellate_wire::log::{Heads, head_of};
use tessellate_wire::record::{Header, Record};
use tessellate_wire::{BlobId, BoardId, Topic};

use super::snapshot_list::Snapshots;
use crate::epochs::Access;
use crate::owner::rows::{Table, parse};
use crate::owner::shared::Shared;

const BLOBS_PER_TRIM: usize = 256;

/// A snapshot's blob, and heads that it cannot cover more than.
type Upload = (BlobId, Option<Heads>);

impl<S: Store> Shared<S> {
    /// Only a writer's signature says that a blob is a snapshot, or a lying relay could have any attachment freed.
    pub(in crate::owner) fn note_upload(
        &mut self,
        board: BoardId,
        blob: BlobId,
        header: &Header,
        chunk: &[u8],
    ) {
        let topic = Topic::Blob(board, blob);
        if header.stream == SNAPSHOT_STREAM
            && header.sequence == 0
            && self.access(board.group, header.author) == Access::Write
            && Table::Uploads.get::<Upload>(&self.store, &topic.key()).is_none()
            && matches!(Record::parse(chunk), Ok(Record::Authored(chunk)) if chunk.is_signed_for(&topic))
        {
            Table::Uploads.put(&mut self.store, &topic.key(), &(blob, None::<Heads>));
        }
    }

    /// The keeper saw the signature while its author could write.
    pub(in crate::owner) fn inherit_upload(&mut self, board: BoardId, blob: BlobId) {
        let topic = Topic::Blob(board, blob);
        if !self.store.logs(&topic).is_empty()
            && Table::Uploads.get::<Upload>(&self.store, &topic.key()).is_none()
        {
            Table::Uploads.put(&mut self.store, &topic.key(), &(blob, None::<Heads>));
        }
    }

    /// Call it on trimming by a snapshot with these `covers`, when this node has caught up with its peers.
    pub(super) fn free_orphans(&mut self, board: BoardId, covers: &Heads, listed: &Snapshots) {
        let of_kind = |span: [BlobId; 2]| {
            let [first, last] = span.map(|blob| Table::Uploads.key(&Topic::Blob(board, blob).key()));
            self.store.scan(&first[..]..&last[..], BLOBS_PER_TRIM)
        };
        for (_, row) in BlobId::SPANS.map(of_kind).into_iter().flatten() {
            let (blob, bound): Upload = parse(&row);
            match bound {
                _ if listed.0.iter().any(|snapshot| snapshot.notice.blob == blob) => {}
                Some(bound)
                    if bound.iter().all(|(log, head)| head_of(covers, *log).position >= head.position) =>
                {
                    self.release_blob(board, blob)
                }
                Some(_) => {}
                None => {
                    // Devices know a liar's other stories by other names.
                    let mut heads = self.topic(&Topic::Board(board)).heads();
                    heads.retain(|(log, _)| !log.is_branch());
                    Table::Uploads.put(
                        &mut self.store,
                        &Topic::Blob(board, blob).key(),
                        &(blob, Some(heads)),
                    );
                }
            }
        }
    }
}
