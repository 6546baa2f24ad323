//! Finding out which unsaved edits count all the same, when the device has lost the right to write.
//!
//! Their receipts may have been lost, or a copy of the device may have sent them. The question opens each session, so
//! a device that has been away has the answer before the news of its loss, and calls no such edit refused. One that
//! gets the news live refuses its edits at once, since apps must keep them, and takes that back on the answer.

use bytes::Bytes;
use tessellate_wire::fenced::Fenced;
use tessellate_wire::record::Kind;
use tessellate_wire::tally::{Key, key_of};
use tessellate_wire::{BoardId, Map, Set, Shards, StreamId, Time, Topic};

use super::entry::Entry;
use super::fenced_pages::Pages;
use super::quota::carrier_of;
use super::timers::{ASK_FENCED_AFTER, FENCED_PAGE_WITHIN};
use super::{Cargo, Outbox, RefusedEdit};
use crate::agenda::doubled;
use crate::board::stored_kept;
use crate::context::{Context, Core, Standing};
use crate::membership::{Authority, Host};
use crate::rows::Table;
use crate::sealing::{edits_of, parse_authored};
use crate::{EditId, Edits, Store};

/// More questions would hold up the session. Other boards are asked about if their edits are refused.
const BOARDS_AHEAD: usize = 32;
/// In one session, about edits that have been refused. The fences may be slow to arrive.
const QUESTIONS: u32 = 3;

/// Of one board, in this session.
#[derive(Default)]
pub(super) struct Inquiry {
    pages: Option<Pages>,
    /// Refused edits have yet to be compared with the answer.
    is_unread: bool,
    times_asked: u32,
    ask_at: Option<Time>,
}

impl Inquiry {
    /// Its records are the device's own, with good signatures.
    fn answer(&self) -> Option<&Fenced> {
        self.pages.as_ref()?.so_far.as_deref()
    }

    fn awaits_page(&self) -> bool {
        self.pages.as_ref().is_some_and(Pages::have_more)
    }

    fn ask_for_page<S: Store>(&mut self, context: &mut Context<S>, board: BoardId) {
        self.pages.iter().for_each(|pages| context.send(pages.question()));
        self.ask_at = Some(context.now() + FENCED_PAGE_WITHIN);
        context.agenda.touch(Topic::Board(board));
    }
}

/// What an answer proves.
struct Counted {
    /// Each stream's records under the fences, in order.
    fenced: Map<StreamId, Vec<Edits>>,
    tallied: Map<Key, u64>,
    /// Whether all the merged records that those may build on are under the fences too.
    has_premises: bool,
}

impl Counted {
    fn is_tallied(&self, edits: Edits) -> bool {
        self.tallied_of(edits.first) >= edits.sequences().end
    }

    fn has(&self, edits: Edits) -> bool {
        let fenced = self.fenced.get(&edits.first.stream).map_or(&[][..], Vec::as_slice);
        let mut next = edits.first.sequence.max(self.tallied_of(edits.first));
        let start = fenced.partition_point(|record| record.first.sequence <= next).saturating_sub(1);
        let completes = |record: &Edits| {
            next = if record.first.sequence <= next { next.max(record.sequences().end) } else { next };
            next >= edits.sequences().end
        };
        self.is_tallied(edits) || fenced[start..].iter().any(completes)
    }

    fn tallied_of(&self, edit: EditId) -> u64 {
        self.tallied.get(&key_of(edit.author, edit.stream)).copied().unwrap_or(0)
    }
}

impl Outbox {
    /// Must come first in a session.
    pub fn ask_about_unsaved<S: Store>(&mut self, context: &mut Context<S>, shards: &Shards) {
        self.inquiries.retain(|board, _| !shards.contains(&board.shard().0));
        let boards =
            self.queues.keys().filter(|topic| matches!(topic, Topic::Board(_)) && !self.is_light(**topic));
        let unsaved = |board: &BoardId| {
            shards.contains(&board.shard().0) && self.own_edits(*board).any(|(.., is_saved)| !is_saved)
        };
        for board in boards.filter_map(Topic::board).filter(unsaved).take(BOARDS_AHEAD).collect::<Vec<_>>() {
            let queue = &self.queues[&Topic::Board(board)];
            let from = starts(queue.entries.range(queue.saved..).filter_map(Entry::numbers));
            self.ask_fenced(context, board, from, self.held_back(board).is_some());
        }
        self.boards_with_refused_work().for_each(|board| context.agenda.touch(Topic::Board(board)));
    }

    pub fn ask_fenced<S: Store>(
        &mut self,
        context: &mut Context<S>,
        board: BoardId,
        from: Vec<(StreamId, u64)>,
        covers_all: bool,
    ) {
        if !from.is_empty() {
            let inquiry = self.inquiries.entry(board).or_default();
            context.send(inquiry.pages.insert(Pages::new(board, from, covers_all)).question());
        }
    }

    pub fn handle_fenced<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, fenced: Fenced) {
        let has_doubts = self.has_doubts(core, board);
        let Some(inquiry) = self.inquiries.get_mut(&board) else { return };
        let was_awaited = inquiry.awaits_page();
        if !inquiry.pages.as_mut().is_some_and(|pages| pages.add(fenced, core.id)) {
            return;
        } else if inquiry.awaits_page() {
            return inquiry.ask_for_page(&mut core.context, board);
        }
        inquiry.ask_at.take_if(|_| was_awaited);
        inquiry.is_unread = has_doubts;
        self.read_answer(core, board);
    }

    /// Whether the store is loading what it takes to judge an answer. The board is attended to after that.
    pub(super) fn awaits_premises<S: Store>(&self, context: &mut Context<S>, board: BoardId) -> bool {
        self.inquiries.get(&board).is_some_and(|it| it.answer().is_some())
            && !context.has_rows(board, &[Table::Kept])
    }

    fn read_answer<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) {
        if !self.inquiries.get(&board).is_some_and(|it| it.is_unread)
            || self.awaits_premises(&mut core.context, board)
        {
            return;
        }
        self.inquiries.entry(board).and_modify(|it| it.is_unread = false);
        if self.has_doubts(core, board)
            && let Some(counted) = self.counted(core, board)
        {
            self.take_back_refusals(&mut core.context, board, |edit| {
                counted.is_tallied(edit.edits)
                    || (counted.has_premises && edit.numbers().is_some_and(|it| counted.has(it)))
            });
            let found = self.counted_markers(core, board, &markers_in_doubt(&core.context, board));
            self.take_back_requests(&mut core.context.rows, board, &found.unwrap_or_default());
        }
    }

    /// A marker leaves only once the edits before it are saved, so its signature is proof enough. `None` until the relay has answered.
    pub fn counted_markers<S: Store>(
        &self,
        core: &mut Core<S>,
        board: BoardId,
        markers: &[StreamId],
    ) -> Option<Vec<StreamId>> {
        let answer = self.inquiries.get(&board).filter(|it| !it.awaits_page())?.answer()?;
        let (counted, records) =
            (self.counted(core, board)?, answer.records.iter().filter_map(parse_authored));
        let sent: Set<StreamId> = records.map(|record| record.header.stream).collect();
        let is_found = |stream: &StreamId| sent.contains(stream) || counted.is_tallied(marker(core, *stream));
        Some(markers.iter().copied().filter(is_found).collect())
    }

    /// An empty edit in a stream of its own, which leaves once the edits before it are saved.
    pub fn push_marker<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, stream: StreamId) -> Edits {
        let edits = marker(core, stream);
        let cargo = Cargo::Edits { edits, update: Bytes::new(), blob: None };
        self.push(&mut core.context, Topic::Board(board), cargo);
        self.end_stream(board);
        edits
    }

    pub(super) fn ask_about_refused<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) {
        self.read_answer(core, board);
        if !self.has_doubts(core, board) || core.context.relay().is_none() {
            return;
        }
        let (context, inquiry) = (&mut core.context, self.inquiries.entry(board).or_default());
        let at =
            *inquiry.ask_at.get_or_insert(context.now() + doubled(ASK_FENCED_AFTER, 2 * inquiry.times_asked));
        if inquiry.awaits_page() {
            if context.is_due(Topic::Board(board), at) {
                inquiry.ask_for_page(context, board);
            }
        } else if inquiry.times_asked < QUESTIONS && context.is_due(Topic::Board(board), at) {
            (inquiry.ask_at, inquiry.times_asked) = (None, inquiry.times_asked + 1);
            let refused = RefusedEdit::all(&context.rows, board).into_iter();
            let mut from =
                starts(refused.filter(|edit| edit.may_be_saved).map(|it| it.numbers().unwrap_or(it.edits)));
            from.extend(markers_in_doubt(context, board).into_iter().map(|marker| (marker, 0)));
            self.ask_fenced(context, board, from, true);
            context.agenda.touch(Topic::Board(board));
        }
    }

    /// Reports as saved the edits that count for every member. Call it before the rest are refused.
    pub(super) fn credit_fenced<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) {
        let Some(counted) = self.counted(core, board) else { return };
        let Some(queue) = self.queues.get_mut(&Topic::Board(board)) else { return };
        let (mut gate, mut is_behind_gate) = (queue.gate, false);
        for entry in queue.entries.range_mut(queue.saved..) {
            let Some(edits) = entry.numbers() else { continue };
            is_behind_gate |= queue.gate.is_some_and(|gate| edits.contains(gate));
            gate = if is_behind_gate { entry.cargo.first_edit() } else { gate };
            let has_premises = !is_behind_gate || counted.has_premises || counted.is_tallied(edits);
            // Release 0.5 may have sent a record before its blob was saved.
            let counts = if carrier_of(&entry.cargo).is_some() {
                counted.is_tallied(edits)
            } else {
                counted.has(edits)
            };
            if !(has_premises && (entry.has_receipts || counts)) {
                break;
            }
            (entry.has_receipts, gate) = (true, gate.filter(|_| !is_behind_gate));
        }
        queue.rewind();
        queue.report_saved(&mut core.context);
        self.hold_back(&mut core.context, board, gate);
    }

    /// A device that may still read finds out by syncing.
    fn has_doubts<S: Store>(&self, core: &Core<S>, board: BoardId) -> bool {
        self.edits_that_may_be_saved(board) > 0
            && matches!(core.standing(board.group), Standing::Out | Standing::Unknown)
    }

    fn counted<S: Store>(&self, core: &mut Core<S>, board: BoardId) -> Option<Counted> {
        let (answer, federation) = (self.inquiries.get(&board)?.answer()?, core.context.federation());
        let mut counts: Vec<_> =
            answer.tallied.iter().flat_map(|one| one.proved(board, federation)).copied().collect();
        counts.sort_unstable();
        let (epochs, mut fenced) = (answer.epochs(board, federation), Map::<_, Vec<_>>::default());
        for bytes in answer.records.iter() {
            if let Some(record) = parse_authored(bytes)
                && record.header.kind == Kind::Edit
                && let Authority::LostIn(epoch) = core.authority(board.group, &record.header)
                && epochs.precedes(bytes, epoch)
            {
                fenced.entry(record.header.stream).or_default().extend(edits_of(&record));
            }
        }
        fenced.values_mut().for_each(|edits| edits.sort_by_key(|edits| (edits.first.sequence, edits.count)));
        let has_premises = !fenced.is_empty()
            && stored_kept(&mut core.context, board, &Vec::new())
                .is_some_and(|premises| premises.iter().all(|record| epochs.precedes(record, u64::MAX)));
        Some(Counted { fenced, tallied: counts.into_iter().collect(), has_premises })
    }
}

fn markers_in_doubt<S: Store>(context: &Context<S>, board: BoardId) -> Vec<StreamId> {
    let in_doubt = RefusedEdit::all(&context.rows, board).into_iter().filter(|edit| edit.may_be_saved);
    in_doubt.filter_map(|edit| Some(edit.request?.marker)).collect()
}

fn marker<S>(core: &Core<S>, stream: StreamId) -> Edits {
    Edits { first: EditId { author: core.id, stream, sequence: 0 }, count: 1 }
}

fn starts(edits: impl Iterator<Item = Edits>) -> Vec<(StreamId, u64)> {
    let firsts = edits.filter(|edits| edits.count > 0).map(|edits| edits.first);
    let mut starts: Vec<_> = firsts.map(|first| (first.stream, first.sequence)).collect();
    starts.dedup_by_key(|(stream, _)| *stream);
    starts
}
