//! What becomes of a purged board on a device.
//!
//! It is neither read nor sent any more, and its unsaved work is refused. The device's copy stays for as long as the
//! app has it open or it holds refused work, so that this can be exported.

use std::collections::BTreeSet;

use tessellate_wire::{BoardId, Topic};

use super::Device;
use crate::rows::Table;
use crate::{Document, Event, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// As far as the device knows.
    pub fn is_purged(&self, id: BoardId) -> bool {
        self.core.context.purged.contains(id)
    }

    /// Returns whether there was anything to do.
    pub(super) fn tend_purges(&mut self) -> bool {
        let Some(group) = self.core.context.purged.next_due() else { return false };
        let mut kept = self.boards_with_work(group);
        kept.retain(|id| self.is_purged(*id));
        kept.iter().for_each(|id| self.wind_up(*id));
        kept.retain(|id| self.boards.contains_key(id) || self.work_on(*id).has_work());
        let context = &mut self.core.context;
        self.downloads.retain(|topic, _| !topic.board().is_some_and(|id| context.purged.contains(id)));
        context.purged.erase_copies(&mut context.rows, group, &kept);
        context.agenda.touch(Topic::Board(group.index()));
        self.forget_titles(group);
        true
    }

    /// In place of all that the device would otherwise do for one of the board's topics.
    pub(super) fn attend_to_purged(&mut self, topic: Topic, id: BoardId) {
        if let (Topic::Blob(_, blob), true) = (topic, topic.is_version()) {
            self.advance_version(id, blob);
        }
        self.downloads.remove(&topic);
        self.wind_up(id);
    }

    /// Call it when a board has been closed, or has lost some of its work.
    pub(super) fn review_if_purged(&mut self, id: BoardId) {
        if self.is_purged(id) {
            self.core.context.purged.review_copy(id);
        }
    }

    fn wind_up(&mut self, id: BoardId) {
        let topic = Topic::Board(id);
        if self.core.context.is_backstage(id) {
            self.close_board(id);
        }
        if self.subscriptions.contains(topic) {
            self.subscriptions.set_live(&mut self.core.context, topic, false);
            self.core.context.emit(Event::Purged { board: id });
        }
        for topic in BTreeSet::from_iter(self.outbox.topics_of(id)) {
            self.outbox.end_purged(&mut self.core, topic, id);
            if let (Topic::Blob(_, blob), true) = (topic, topic.is_version()) {
                self.advance_version(id, blob);
            }
        }
        self.snapshot_wishes.remove(&id);
        self.doubtful_uploads.remove(&id);
        self.end_checks(id);
        self.news.end_reading(id);
        self.news.stop(&mut self.core.context, id);
        self.advance_board_check(id);
        for key in [Table::Renewals, Table::Residue].map(|table| table.of_board(id)) {
            if self.core.context.rows.get_bytes(&key).is_some() {
                self.core.context.rows.delete(key);
            }
        }
        self.advance_renewals(id);
        self.review_ledger(id);
    }
}
