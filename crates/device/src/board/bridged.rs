//! Showing the edits that a standby passes on while the session's relay is [late](tessellate_wire::bridge).
//!
//! They stay out of the cursor, so the standby can say nothing about logs. Each is merged if it is its stream's next, and
//! is then kept like any record that the own relay has yet to deliver. Whatever is not that simple waits for the session.

use bytes::Bytes;
use tessellate_wire::log::Run;
use tessellate_wire::record::{Header, Record};

use super::Board;
use super::content::Content;
use super::residue::leaves_residue;
use crate::context::Core;
use crate::reading::cursor::{Arrival, Cursor};
use crate::{Document, Store};

impl<D: Document> Board<D> {
    /// Whether it has been caught up since it was opened.
    pub fn is_followed(&self) -> bool {
        self.is_caught_up || self.was_caught_up
    }

    pub fn handle_bridged<S: Store>(&mut self, core: &mut Core<S>, runs: &[Run]) {
        if !self.is_followed() {
            return;
        }
        let mut records: Vec<&[u8]> = runs.iter().flat_map(|run| run.records.iter()).collect();
        // A stream may go on in another log.
        records.sort_by_key(|record| Header::of(record).map(|header| header.sequence));
        for record in records {
            match &mut self.full {
                Some(full) => full.content.take_bridged(core, &self.feed.cursor, record),
                #[cfg(feature = "light")]
                None => self.tally.handle_record(core, self.id, record),
                #[cfg(not(feature = "light"))]
                None => {}
            }
        }
    }
}

impl<D: Document> Content<D> {
    fn take_bridged<S: Store>(&mut self, core: &mut Core<S>, cursor: &Cursor, record: &[u8]) {
        let Some((edits, epoch, update)) = self.replica.accept_bridged(core, record) else { return };
        let digest = Record::digest(&tessellate_wire::Topic::Board(self.board), record);
        let has_residue = leaves_residue(&update, self.state.keeps_history());
        if has_residue {
            self.residue.expect(&mut core.context);
        }
        self.bridged.insert(digest, has_residue);
        self.kept.add(cursor, digest, Bytes::copy_from_slice(record), None, edits.first.sequence);
        self.queue(edits, epoch, update);
    }

    /// A kept record has been delivered. Returns whether it had been bridged, and so is no repeat.
    pub fn place_bridged<S: Store>(&mut self, core: &mut Core<S>, arrival: &Arrival) -> bool {
        let has_residue = self.bridged.remove(&arrival.digest);
        if has_residue == Some(true) {
            self.residue.add(&mut core.context, arrival.place, false);
        }
        has_residue.is_some()
    }
}
