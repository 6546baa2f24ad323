//! Coming to one board although its updates hold rival copies of some Yjs ids.
//!
//! Every member chooses the same copy. But one that has dropped deleted content under the other cannot get that back,
//! and a snapshot may have dropped it too. So all start from the same place: they read the board afresh from its newest
//! snapshot, and drop nothing. They do so again for each later snapshot, until one has settled the matter.
//!
//! The same goes for a large edit that is both finished and given up, of which some have dropped the fragments.

use serde::{Deserialize, Serialize};
use tessellate_wire::log::Heads;
use tessellate_wire::retired::is_mark;
use tessellate_wire::{BoardId, Time, Topic};

use super::content::Content;
use super::timers::SOON;
use crate::context::{Core, Standing};
use crate::outbox::Outbox;
use crate::reading::cursor::Cursor;
use crate::rows::Table;
use crate::{Document, Store};

/// The waits between inquiries grow to about an hour.
const MOST_DOUBLINGS: u32 = 12;

/// It is stored, and outlasts a rebuild.
#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Dispute {
    /// How far snapshots took the present reading before it read any record. `None` if it is no such reading.
    start: Option<Heads>,
}

/// When a board with rivals next asks which snapshots its relay offers, and how often it has. A relay may offer one
/// long after it has passed on the confirmation.
#[derive(Default)]
pub(super) struct Inquiry(Option<(Time, u32)>);

impl Inquiry {
    pub fn is_due<S: Store, D: Document>(&mut self, core: &mut Core<S>, content: &mut Content<D>) -> bool {
        let (now, confirmed) = (core.context.now(), std::mem::take(&mut content.replica.confirmed_snapshots));
        if !content.is_disputed() || core.standing(content.board.group) == Standing::Out {
            return false;
        } else if confirmed.iter().any(|snapshot| !content.loaded.contains(snapshot)) {
            self.0 = Some((now, 0));
        }
        let (topic, (at, count)) = (Topic::Board(content.board), self.0.get_or_insert((now + SOON * 8, 3)));
        let is_due = core.context.is_due(topic, *at);
        if is_due {
            (*at, *count) = (now + SOON * (2 << *count), (*count + 1).min(MOST_DOUBLINGS));
            core.context.agenda.wake(topic, *at);
        }
        is_due
    }
}

impl Dispute {
    /// Release 0.5's row has no number, and is not read. Its board shows the rivals, and is read afresh.
    pub fn key(board: BoardId) -> Vec<u8> {
        Table::Dispute.numbered(Topic::Board(board), 0)
    }

    /// Whether a snapshot that reaches so far holds records that the reading did not start from.
    pub fn began_before(&self, mut reach: Heads) -> bool {
        reach.retain(|head| !is_mark(head));
        self.start.clone().is_some_and(|start| Cursor::at(start, false).distance_to(&reach) > 0)
    }
}

impl<D: Document> Content<D> {
    /// Call it when the state has found rivals.
    pub fn begin_dispute<S: Store>(&mut self, core: &mut Core<S>) {
        self.set_dispute(core, Some(self.dispute.clone().unwrap_or_default()));
    }

    /// A snapshot with this `reach` has taken the board to `cursor`. `is_base` says that it had read no record yet.
    pub fn note_snapshot<S: Store>(
        &mut self,
        core: &mut Core<S>,
        reach: Heads,
        cursor: &Cursor,
        is_base: bool,
    ) {
        if self.dispute.as_ref().is_some_and(|dispute| dispute.began_before(reach)) {
            let start = is_base.then(|| cursor.heads().into_iter().chain(cursor.retired()).collect());
            self.set_dispute(core, Some(Dispute { start }));
        }
    }

    /// Whether other members may hold another board of the same records.
    pub fn must_read_afresh(&self) -> bool {
        self.footing.is_void
            || self.state.has_rivals() && self.dispute.as_ref().is_some_and(|dispute| dispute.start.is_none())
            || self.replica.endings.has_contested && self.dispute.as_ref().is_none_or(|it| it.start.is_none())
    }

    /// Call it while witnesses agree. A rebuild forgets the kept records, so it waits while anything hangs on those.
    pub fn read_afresh_if_due<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox) {
        if self.replica.endings.has_contested {
            self.begin_dispute(core);
        }
        if self.must_read_afresh()
            && outbox.held_back(self.board).is_none()
            && !self.kept.has_doubts()
            && self.prepare_interim(core)
        {
            tracing::warn!(board = ?self.board, "a snapshot is undone, or records contradict each other, so the board is read again");
            outbox.end_stream(self.board);
        }
    }

    pub fn note_rebuild<S: Store>(&mut self, core: &mut Core<S>) {
        self.set_dispute(core, self.dispute.as_ref().map(|_| Dispute { start: Some(Heads::new()) }));
    }

    /// Call it when the board has become synced.
    pub fn end_dispute_if_settled<S: Store>(&mut self, core: &mut Core<S>) {
        self.set_dispute(core, self.dispute.clone().filter(|_| self.is_disputed()));
    }

    fn is_disputed(&self) -> bool {
        self.state.has_rivals() || self.replica.endings.has_contested
    }

    fn set_dispute<S: Store>(&mut self, core: &mut Core<S>, dispute: Option<Dispute>) {
        if dispute != self.dispute {
            core.context.rows.delete_all(&Table::Dispute.of_board(self.board));
            dispute.iter().for_each(|dispute| core.context.rows.put(Dispute::key(self.board), dispute));
            self.dispute = dispute;
        }
    }
}
