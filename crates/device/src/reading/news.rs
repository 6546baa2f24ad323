//! Whether a closed board has an edit that the app has not seen.
//!
//! Longer logs do not show that, since they also take own edits, repeats, fences and notices. So the device *peeks*: it
//! fetches what is new and reads only the headers, until one is another device's edit that the stored board lacks.
//! Records that are erased or withheld cannot be peeked at. The device then reads the board, unknown to the app.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_wire::device::Request;
use tessellate_wire::log::{Head, Heads, LogId, Run};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BoardId, DeviceId, GroupId, Map, Refusal, Set, Shards, Topic};

use super::cursor::{Arrival, Cursor, Relation};
use super::exchange::Exchange;
use crate::board::stored_streams;
use crate::context::{Context, Errand};
use crate::membership::Host;
use crate::rows::{Rows, Table};
use crate::sealing::{edits_of, parse_authored};
use crate::{Event, Store};

const PEEKS_AT_ONCE: usize = 16;
/// The first record usually settles it. Each further page is twice as large.
pub(crate) const FIRST_PAGE_BYTES: u32 = 1 << 10;
/// A relay could send records without end.
const MAX_PAGES: u32 = 64;
/// A device that has read or written a board has a row in one of these.
const TOUCHED: [Table; 4] = [Table::Cursor, Table::Extent, Table::Saved, Table::Outbox];

/// A board's row. It has none while the app has it open.
#[derive(Serialize, Deserialize)]
enum Stored {
    /// Up to these heads. They go further than the stored cursor, which witnesses have confirmed.
    NoNews(Heads),
    News,
    /// No news up to these heads either, but edits that a copy of this device may have made.
    OwnEdits(Heads),
}

#[derive(Default)]
pub(crate) struct News {
    peeks: BTreeMap<BoardId, Peek>,
    /// Those that are fetching.
    running: Set<BoardId>,
    /// Those that the app has been told of, since they were last subscribed to.
    told: Set<BoardId>,
    /// Those that a peek could not settle, with the heads that it did not reach.
    to_read: Map<BoardId, Heads>,
    /// The same once they have been read. Those heads lead to no second reading.
    read: Map<BoardId, Heads>,
    /// Those that have been read without a majority, and are read again with one.
    put_off: BTreeMap<BoardId, Heads>,
}

struct Peek {
    unread: Option<(Vec<Run>, bool)>,
    cursor: Cursor,
    /// What relays have named.
    target: Heads,
    /// The relay's one hint is spent.
    must_subscribe: bool,
    /// The page that is on its way may be older than the target.
    is_page_stale: bool,
    has_own_edits: bool,
    pages: u32,
    fetch: Exchange,
}

impl News {
    pub fn note_opened<S: Store>(&mut self, rows: &mut Rows<S>, board: BoardId) {
        self.to_read.remove(&board);
        self.put_off.remove(&board);
        self.told.remove(&board);
        rows.delete(Table::News.of_board(board));
    }

    /// The board has merged all the edits under these heads, or with `None` it has one that the app has not seen.
    pub fn note_read<S: Store>(rows: &mut Rows<S>, board: BoardId, heads: Option<Heads>) {
        if !has_news(rows, board) {
            rows.put(Table::News.of_board(board), &heads.map_or(Stored::News, Stored::NoNews));
        }
    }

    pub fn needs_reading(&self, board: BoardId) -> bool {
        self.to_read.contains_key(&board)
    }

    /// Whether a peek or a reading is under way.
    pub fn is_judging(&self, board: BoardId) -> bool {
        self.peeks.contains_key(&board) || self.needs_reading(board)
    }

    pub fn has_told(&self, board: BoardId) -> bool {
        self.told.contains(&board)
    }

    pub fn begin_reading(&mut self, board: BoardId) {
        self.to_read.entry(board).or_default();
    }

    /// Returns whether the board was being read for news.
    pub fn end_reading(&mut self, board: BoardId) -> bool {
        self.resume_reading(board);
        self.to_read.remove(&board).map(|heads| self.read.insert(board, heads)).is_some()
    }

    /// The same for a board that has only what a minority holds.
    pub fn put_off_reading(&mut self, board: BoardId) -> bool {
        self.to_read.remove(&board).map(|heads| self.put_off.insert(board, heads)).is_some()
    }

    pub fn is_put_off(&self, board: BoardId) -> bool {
        self.put_off.contains_key(&board)
    }

    pub fn first_put_off(&self) -> Option<BoardId> {
        self.put_off.keys().next().copied()
    }

    pub fn resume_reading(&mut self, board: BoardId) {
        self.put_off
            .remove(&board)
            .into_iter()
            .for_each(|heads| _ = self.to_read.entry(board).or_insert(heads));
    }

    /// A new session owes no page, and names every board's heads.
    pub fn restart<S: Store>(&mut self, context: &mut Context<S>, shards: &Shards) {
        self.peeks.retain(|board, _| !shards.contains(&board.shard().0));
        self.running.retain(|board| self.peeks.contains_key(board));
        // Some may have been waiting for their turn.
        self.peeks.keys().for_each(|board| context.agenda.touch(Topic::Board(*board)));
    }

    /// The answer to a subscription.
    pub fn handle_heads<S: Store>(&mut self, context: &mut Context<S>, board: BoardId, heads: &Heads) {
        self.told.remove(&board);
        self.handle_word(context, board, Some(heads));
    }

    /// A relay holds these heads, or with `None` the own one hints that it has more.
    pub fn handle_word<S: Store>(&mut self, context: &mut Context<S>, board: BoardId, heads: Option<&Heads>) {
        let stored = context.rows.get(&Table::News.of_board(board));
        let looked_at = match stored {
            Some(Stored::News) => return self.tell(context, board),
            Some(Stored::NoNews(heads) | Stored::OwnEdits(heads)) => heads,
            None if heads.is_none_or(|heads| !heads.is_empty()) && is_untouched(&context.rows, board) => {
                return self.tell(context, board);
            }
            None => Heads::new(),
        };
        let mut cursor = Cursor::stored(&context.rows, board);
        let mut target = heads.cloned().unwrap_or_default();
        let was_read = |held| self.read.get(&board).is_some_and(|heads| heads.contains(&held));
        target.retain(|held| !is_passed(&cursor, held) && !looked_at.contains(held) && !was_read(*held));
        if heads.is_some() && target.is_empty() {
            return;
        }
        // Only its hash shows that an earlier head lies in what was looked at, which the own relay may have made up.
        let further = Cursor::at(looked_at.clone(), false);
        if target.iter().all(|&(log, head)| further.relation(log, head) == Relation::Ahead) {
            cursor.skip_to(&looked_at);
        }
        let peek = self.peeks.entry(board).or_insert_with(|| Peek::new(cursor));
        peek.target.extend(target);
        peek.must_subscribe |= heads.is_none();
        peek.is_page_stale |= peek.fetch.is_asked();
        context.agenda.touch(Topic::Board(board));
    }

    /// Returns whether to subscribe again.
    pub fn handle_page<S: Store>(
        &mut self,
        context: &mut Context<S>,
        own: DeviceId,
        board: BoardId,
        runs: &[Run],
        has_more: bool,
    ) -> bool {
        let Some(peek) = self.peeks.get_mut(&board).filter(|peek| peek.fetch.is_asked()) else {
            return false;
        };
        if !runs.is_empty() && !context.has_rows(board, &[Table::Journal]) {
            peek.unread = Some((runs.to_vec(), has_more));
            return false;
        }
        let (mut arrivals, named) = (Vec::new(), peek.cursor.heads().len());
        // If not, what the device lacks has been trimmed, or lies in another story.
        let do_all_fit =
            runs.iter().all(|run| peek.cursor.read(&Topic::Board(board), run, &mut arrivals).is_ok());
        peek.target.retain(|held| !is_passed(&peek.cursor, held));
        peek.fetch.succeed();
        peek.pages += 1;
        let is_stale = std::mem::take(&mut peek.is_page_stale);
        let is_short = has_more || !peek.target.is_empty();
        // A relay sends retired logs that it has yet to erase. The next fetch names those, and so gets further.
        let has_advanced = !arrivals.is_empty() || peek.cursor.heads().len() > named;
        let is_withheld = is_short && (peek.pages >= MAX_PAGES || !has_advanced && !is_stale);
        // The own relay has sent other records than a witness holds, so it may be lying to a reader too.
        let is_contradicted =
            peek.target.iter().any(|&(log, head)| peek.cursor.relation(log, head) == Relation::Conflicts);
        peek.has_own_edits |=
            matches!(context.rows.get(&Table::News.of_board(board)), Some(Stored::OwnEdits(_)))
                || has_unseen_edit(&context.rows, board, &arrivals, |it| {
                    it.author == own && it.stream != context.stream
                });
        if is_contradicted || has_unseen_edit(&context.rows, board, &arrivals, |it| it.author != own) {
            News::note_read(&mut context.rows, board, None);
            self.tell(context, board);
        } else if !do_all_fit || is_withheld {
            self.to_read.insert(board, std::mem::take(&mut peek.target));
            context.agenda.touch(Topic::Board(board));
        } else if is_short {
            context.agenda.touch(Topic::Board(board));
            return false;
        } else if peek.has_own_edits && !has_news(&context.rows, board) {
            context.rows.put(Table::News.of_board(board), &Stored::OwnEdits(peek.cursor.heads()));
        } else {
            News::note_read(&mut context.rows, board, Some(peek.cursor.heads()));
        }
        self.stop(context, board) && !has_news(&context.rows, board)
    }

    /// A page that has waited for the board's rows, to be handled again.
    pub fn take_page(&mut self, board: BoardId) -> Option<(Vec<Run>, bool)> {
        self.peeks.get_mut(&board)?.unread.take()
    }

    pub fn handle_refused<S: Store>(&mut self, context: &mut Context<S>, board: BoardId, refusal: &Refusal) {
        match (self.peeks.get_mut(&board), refusal) {
            // Witnesses name a first board's heads again and again, but relays list another only once.
            (_, Refusal::NotMember { .. } | Refusal::Gone) if board.is_first() => {
                _ = self.stop(context, board)
            }
            (Some(peek), _) => peek.fetch.retry_later(context, Some(refusal)),
            (None, _) => {}
        }
    }

    pub fn advance<S: Store>(&mut self, context: &mut Context<S>, board: BoardId) {
        let (topic, Some(peek)) = (Topic::Board(board), self.peeks.get_mut(&board)) else { return };
        if self.running.len() < PEEKS_AT_ONCE {
            self.running.insert(board);
        }
        if self.running.contains(&board) && peek.fetch.should_ask(context, topic) {
            let max_bytes = (FIRST_PAGE_BYTES << peek.pages.min(16)).min(context.config.page_bytes);
            context.send(Request::Fetch { topic, cursor: peek.cursor.heads(), max_bytes });
        }
    }

    /// Ends the board's peek, and starts another's. Returns whether it had used up the relay's hint.
    pub fn stop<S: Store>(&mut self, context: &mut Context<S>, board: BoardId) -> bool {
        let peek = self.peeks.remove(&board);
        if self.running.remove(&board)
            && let Some(&next) = self.peeks.keys().find(|next| !self.running.contains(*next))
        {
            self.running.insert(next);
            context.agenda.touch(Topic::Board(next));
        }
        peek.is_some_and(|peek| peek.must_subscribe)
    }

    pub fn tell<S: Store>(&mut self, context: &mut Context<S>, board: BoardId) {
        if self.told.insert(board) {
            context.emit(Event::Changed { board });
            context.errands.push_back(Errand::Relist(board));
        }
    }
}

impl Peek {
    fn new(cursor: Cursor) -> Peek {
        let (target, must_subscribe, is_page_stale, pages) = Default::default();
        Peek {
            cursor,
            target,
            must_subscribe,
            is_page_stale,
            pages,
            has_own_edits: false,
            unread: None,
            fetch: Exchange::for_page(),
        }
    }
}

pub(crate) fn has_news<S: Store>(rows: &Rows<S>, board: BoardId) -> bool {
    matches!(rows.get(&Table::News.of_board(board)), Some(Stored::News))
}

/// A board begins with an edit, so a new device need not peek at the thousands that it has never read or written.
pub(crate) fn is_untouched<S: Store>(rows: &Rows<S>, board: BoardId) -> bool {
    TOUCHED.iter().all(|table| rows.keys(&table.of_board(board)).is_empty())
}

/// Whether the stored board has every edit that the device knows of.
pub(crate) fn is_read_through<S: Store>(rows: &Rows<S>, board: BoardId) -> bool {
    matches!(rows.get(&Table::News.of_board(board)), None | Some(Stored::NoNews(_)))
        && !is_untouched(rows, board)
}

pub(crate) fn touched_boards<S: Store>(rows: &Rows<S>, group: GroupId) -> BTreeSet<BoardId> {
    TOUCHED.iter().flat_map(|table| rows.boards_in(*table, group)).collect()
}

pub(crate) fn boards_with_news<S: Store>(rows: &Rows<S>, group: GroupId) -> BTreeSet<BoardId> {
    let stored = rows.of_boards(Table::News, group).into_iter();
    stored.filter_map(|(board, stored)| matches!(stored, Stored::News).then_some(board)).collect()
}

fn is_passed(cursor: &Cursor, &(log, head): &(LogId, Head)) -> bool {
    cursor.relation(log, head).is_covered() || cursor.logs_with(head).next().is_some()
}

fn has_unseen_edit<S: Store>(
    rows: &Rows<S>,
    board: BoardId,
    arrivals: &[Arrival],
    counts: impl Fn(&Header) -> bool,
) -> bool {
    let authored = arrivals.iter().filter_map(|arrival| parse_authored(&arrival.record));
    let counted = authored.filter(|record| record.header.kind == Kind::Edit && counts(&record.header));
    let mut merged = None;
    counted.filter_map(|record| edits_of(&record)).any(|edits| {
        let merged = merged.get_or_insert_with(|| stored_streams(rows, board));
        merged.get(&(edits.first.author, edits.first.stream)) < Some(&edits.sequences().end)
    })
}
