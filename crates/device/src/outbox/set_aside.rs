//! Refused work. It stays on the device, and is reported, until it has gone out after all or the app discards it.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::{BlobId, GroupId, Topic};

use super::{Cargo, Outbox};
use crate::context::{Context, Core, Standing};
use crate::rows::{Rows, Table, or_default};
use crate::{Edits, Event, Store, blob};

/// Once it is dealt with only `edits` is left, so that their state can still be told.
#[derive(Serialize, Deserialize)]
pub(crate) struct RefusedEdit {
    /// None are counted for an update that was turned down before it got an id.
    pub edits: Edits,
    pub update: Bytes,
    /// The attachment that it would have removed.
    #[serde(deserialize_with = "or_default")]
    pub release: Option<BlobId>,
}

/// What is outstanding in one group.
#[derive(Default)]
pub(super) struct SetAside {
    edits: usize,
    next_row: u64,
    uploads: BTreeSet<BlobId>,
}

impl RefusedEdit {
    /// Oldest first, with those that have been dealt with.
    pub fn all<S: Store>(rows: &Rows<S>, group: GroupId) -> Vec<RefusedEdit> {
        rows.scan(&Table::Refused.of_group(group)).into_iter().map(|(_, _, refused)| refused).collect()
    }

    fn outstanding(&self) -> usize {
        if self.update.is_empty() && self.release.is_none() { 0 } else { self.edits.count.max(1) as usize }
    }
}

impl Outbox {
    pub fn refused_edits(&self, group: GroupId) -> usize {
        self.set_aside.get(&group).map_or(0, |aside| aside.edits)
    }

    pub fn refused_attachments(&self, group: GroupId) -> impl Iterator<Item = BlobId> {
        self.set_aside.get(&group).into_iter().flat_map(|aside| aside.uploads.iter().copied())
    }

    pub fn groups_with_refused_work(&self) -> impl Iterator<Item = GroupId> {
        self.set_aside
            .iter()
            .filter(|(_, aside)| aside.edits > 0 || !aside.uploads.is_empty())
            .map(|(group, _)| *group)
    }

    pub fn set_edit_aside<S: Store>(&mut self, rows: &mut Rows<S>, group: GroupId, edit: &RefusedEdit) {
        let aside = self.set_aside.entry(group).or_default();
        rows.put(Table::Refused.numbered(Topic::Board(group), aside.next_row), edit);
        aside.next_row += 1;
        aside.edits += edit.outstanding();
    }

    pub fn drop_refused_edits<S: Store>(&mut self, rows: &mut Rows<S>, group: GroupId) {
        for (topic, row, RefusedEdit { edits, .. }) in rows.scan(&Table::Refused.of_group(group)) {
            let outcome = RefusedEdit { edits, update: Bytes::new(), release: None };
            rows.put(Table::Refused.numbered(topic, row), &outcome);
        }
        self.set_aside.get_mut(&group).into_iter().for_each(|aside| aside.edits = 0);
    }

    pub fn drop_refused_attachments<S: Store>(&mut self, rows: &mut Rows<S>, group: GroupId) {
        for (topic, _) in self.take_refused_uploads(rows, group) {
            blob::delete(rows, topic);
        }
    }

    /// The group's rows have been erased.
    pub fn forget_refused(&mut self, group: GroupId) {
        self.set_aside.remove(&group);
    }

    /// `chunks` are those that three relays have yet to sign for. Their data stays in the attachment's own rows.
    pub(super) fn set_upload_aside<S: Store>(
        &mut self,
        context: &mut Context<S>,
        group: GroupId,
        blob: BlobId,
        chunks: &[Cargo],
    ) {
        context.rows.put(Table::RefusedUpload.of_topic(Topic::Blob(group, blob)), &chunks);
        self.set_aside.entry(group).or_default().uploads.insert(blob);
        context.emit(Event::AttachmentRefused { group, blob });
    }

    /// The edit that names an attachment may count, and other members then wait for it.
    pub(super) fn resume_uploads<S: Store>(&mut self, core: &mut Core<S>, group: GroupId) {
        if self.refused_attachments(group).next().is_none() || core.standing(group) != Standing::Writer {
            return;
        }
        for (topic, chunks) in self.take_refused_uploads(&mut core.context.rows, group) {
            for chunk in chunks {
                // A chunk's row has its index for a number.
                let Cargo::Chunk { index, .. } = chunk else { continue };
                core.context.rows.put(Table::Outbox.numbered(topic, index), &chunk);
                self.enqueue(&mut core.context, topic, index, chunk);
            }
        }
    }

    pub(super) fn load_set_aside<S: Store>(&mut self, context: &Context<S>) {
        for (topic, row, edit) in context.rows.scan::<RefusedEdit>(&Table::Refused.key()) {
            let Some(aside) = topic.group().map(|group| self.set_aside.entry(group).or_default()) else {
                continue;
            };
            (aside.edits, aside.next_row) = (aside.edits + edit.outstanding(), row + 1);
        }
        for key in context.rows.keys(&Table::RefusedUpload.key()) {
            let Some(Topic::Blob(group, blob)) = Topic::from_key(&key[1..]) else { continue };
            self.set_aside.entry(group).or_default().uploads.insert(blob);
        }
    }

    fn take_refused_uploads<S: Store>(
        &mut self,
        rows: &mut Rows<S>,
        group: GroupId,
    ) -> Vec<(Topic, Vec<Cargo>)> {
        let blobs = self.set_aside.get_mut(&group).map(|aside| std::mem::take(&mut aside.uploads));
        let take = |topic| {
            let chunks = rows.get(&Table::RefusedUpload.of_topic(topic)).unwrap_or_default();
            rows.delete(Table::RefusedUpload.of_topic(topic));
            (topic, chunks)
        };
        blobs.into_iter().flatten().map(|blob| Topic::Blob(group, blob)).map(take).collect()
    }
}
