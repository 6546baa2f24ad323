//! Merged large edits whose blobs the device cannot upload again: release 0.4 deleted those that it had merged, and
//! gave them ids under which only their authors can send them.
//!
//! Each was saved at two relays, so one of any four has it. Until four have answered, the relays in reach may lack it.
//! An own edit may build on it, and is then saved only together with the whole board.

use tessellate_wire::limits::{SAVED_RELAYS, WITH_ONE_SIGNER};
use tessellate_wire::{GroupId, Time, Topic, decode};

use super::content::Content;
use super::replica::Pending;
use super::timers::{FOURTH_WITHIN, SHOWN_WITHIN};
use crate::context::{Core, Standing};
use crate::outbox::Outbox;
use crate::reading::witnesses::Witnesses;
use crate::rows::{Rows, Table};
use crate::{Document, EditId, Store};

/// A board has one while it may hold such an edit.
#[derive(Default)]
pub(super) struct OldBlobs {
    /// The own edit that has the whole board.
    published: Option<EditId>,
    /// For a fourth relay.
    waits_since: Option<Time>,
}

impl OldBlobs {
    pub fn load<S: Store>(rows: &Rows<S>, group: GroupId) -> Option<OldBlobs> {
        rows.get(&key(group)).map(|published| OldBlobs { published, waits_since: None })
    }

    pub fn begin<S: Store>(rows: &mut Rows<S>, group: GroupId) -> OldBlobs {
        rows.put(key(group), &None::<EditId>);
        OldBlobs::default()
    }
}

/// For a store of release 0.4 or earlier.
pub(crate) fn note_old_blobs<S: Store>(rows: &mut Rows<S>) {
    for (key, row) in rows.scan_bytes(&Table::Waiting.key()) {
        if let Some(Topic::Board(group)) = Topic::from_key(&key[1..])
            && decode(&row).is_ok_and(|pending: Pending| !pending.spent.is_empty())
        {
            OldBlobs::begin(rows, group);
        }
    }
}

/// The first own edit that must wait, if the board may hold such an edit.
pub(crate) fn first_behind_old_blobs<S: Store>(
    rows: &Rows<S>,
    outbox: &Outbox,
    group: GroupId,
) -> Option<EditId> {
    let (edits, ..) = outbox.own_edits(group).find(|(.., is_saved)| !is_saved)?;
    OldBlobs::load(rows, group).map(|_| edits.first)
}

impl<D: Document> Content<D> {
    /// Call it when a round of witnesses has succeeded.
    pub fn review_old_blobs<S: Store>(&mut self, core: &mut Core<S>, witnesses: &Witnesses) {
        if witnesses.heard.len() >= WITH_ONE_SIGNER {
            self.forget_old_blobs(core);
        }
    }

    pub fn advance_old_blobs<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        witnesses: &mut Witnesses,
    ) {
        let (Some(old), group) = (&mut self.old_blobs, self.group) else { return };
        if let Some(edit) = old.published {
            if outbox.has_receipts_through(group, edit) {
                self.forget_old_blobs(core);
            }
            return;
        }
        let is_due = self.premises.has_waiting()
            && self.is_caught_up
            && !self.replica.is_fetching_blob
            && core.standing(group) == Standing::Writer
            && core.context.link.storing_relays().len() >= SAVED_RELAYS
            && !outbox.has_edits_behind_quota(group);
        if !is_due {
            old.waits_since = None;
            return;
        }
        let context = &mut core.context;
        let since = *old.waits_since.get_or_insert_with(|| {
            // A sync asks everyone anyway.
            if witnesses.is_synced {
                witnesses.ask_everyone();
            }
            context.now()
        });
        // After an upgrade every device syncs at once, and busy relays must not get every board again.
        let expects_fourth = !witnesses.is_synced && context.link.storing_relays().len() >= WITH_ONE_SIGNER;
        let wait = if expects_fourth { FOURTH_WITHIN } else { context.patience(SHOWN_WITHIN) };
        if context.is_overdue(Topic::Board(group), since + wait) {
            let published = Some(self.publish_whole(core, outbox));
            core.context.rows.put(key(group), &published);
            self.old_blobs = Some(OldBlobs { published, waits_since: None });
        }
    }

    fn forget_old_blobs<S: Store>(&mut self, core: &mut Core<S>) {
        if self.old_blobs.take().is_some() {
            core.context.rows.delete(key(self.group));
        }
    }
}

fn key(group: GroupId) -> Vec<u8> {
    Table::Scarce.of_group(group)
}
