//! Attachments, snapshots and older releases' large edits: sealed chunks in a topic of their own, read on demand.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::decode_first;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::WITH_ONE_SIGNER;
use tessellate_wire::log::{Head, Heads, Run, head_of};
use tessellate_wire::receipt::Holds;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BlobId, BoardId, Refusal, RelayId, RelaySet, Time, Topic, decode, encode};

use crate::Store;
use crate::blob_name::{Name, passes_check, proved_data};
pub use crate::compression::MAX_BLOB_BYTES;
use crate::context::{Context, Core, Errand};
use crate::link::Trouble;
use crate::membership::{Authority, Host};
use crate::reading::cursor::{Arrival, Cursor};
use crate::reading::feed::Feed;
use crate::reading::holdings::Question;
use crate::rows::{Rows, Table, is_chunk_key, or_default};
use crate::sealing::{PLAINTEXT_BYTES, count_of, parse_authored, unseal};
use crate::seeking::Seeking;
use crate::timers::ABSENT_FOR;

/// A session that ends takes an unfinished chunk with it, so each should be a small share of its blob.
const WANTED_CHUNKS: usize = 16;
/// A blob of this size has chunks of the largest.
pub(crate) const FULL_CHUNKS_FROM_BYTES: usize = WANTED_CHUNKS * PLAINTEXT_BYTES;
/// A second at 64 kbit/s. Smaller ones would cost more in signatures and receipts than they can save.
const LEAST_CHUNK_BYTES: usize = 8 << 10;
/// The largest chunk, with its header, signature and proof.
const CHUNK_RECORD_BYTES: u32 = PLAINTEXT_BYTES as u32 + 1024;
/// A stream's pages are opened so many chunks a turn, since a keystroke waits for the turn.
const CHUNKS_PER_TURN: usize = 4;
/// Over a page. No further one is fetched for a stream while more wait to be opened.
const UNOPENED_CHUNKS: usize = 24;
/// Useless answers in a row after which a blob is taken not to exist. An attachment is waited for instead.
const PATIENCE: u32 = 12;
/// The same if witnesses agree. One that is further away has had time to differ.
const PATIENCE_WITH_WITNESSES: u32 = 3;

/// Each chunk's index, the number of chunks, and its data. An empty blob has one.
pub(crate) fn chunks(content: &Bytes) -> impl Iterator<Item = (u64, u64, Bytes)> {
    let size = content.len().div_ceil(WANTED_CHUNKS).clamp(LEAST_CHUNK_BYTES, PLAINTEXT_BYTES);
    let count = content.len().div_ceil(size).max(1);
    (0..count).map(move |index| {
        let start = index * size;
        (index as u64, count as u64, content.slice(start..content.len().min(start + size)))
    })
}

/// A blob's own row, beside its numbered chunks, says that all of them are there, and since format 3 how many.
pub(crate) fn is_stored<S: Store>(rows: &Rows<S>, topic: Topic) -> bool {
    rows.get_bytes(&Table::Chunk.of_topic(topic)).is_some()
}

pub(crate) fn mark_whole<S: Store>(rows: &mut Rows<S>, topic: Topic, chunks: usize, name: Option<Name>) {
    rows.put(Table::Chunk.of_topic(topic), &(chunks, name));
}

/// The topic under which a blob's chunks are stored, given its row in the table of [drafts](crate::drafts).
pub(crate) fn home(topic: Topic, draft: Option<BlobId>) -> Topic {
    topic.board().zip(draft).map_or(topic, |(board, draft)| Topic::Blob(board, draft))
}

fn home_in<S: Store>(rows: &Rows<S>, topic: Topic) -> Topic {
    home(topic, rows.get(&Table::Draft.of_topic(topic)))
}

pub(crate) fn chunk_key<S: Store>(rows: &Rows<S>, topic: Topic, index: u64) -> Vec<u8> {
    Table::Chunk.numbered(home_in(rows, topic), index)
}

/// Those that are stored, in order.
pub(crate) fn chunk_keys<S: Store>(rows: &Rows<S>, topic: Topic) -> Vec<Vec<u8>> {
    let mut keys = rows.keys(&Table::Chunk.of_topic(home_in(rows, topic)));
    keys.retain(|key| is_chunk_key(key));
    keys
}

/// Whether each byte lies where a reader of a range would look for it. The chunks must be at hand.
pub(crate) fn is_evenly_cut<S: Store>(rows: &Rows<S>, topic: Topic) -> bool {
    let sizes =
        Vec::from_iter(chunk_keys(rows, topic).iter().filter_map(|key| Some(rows.get_bytes(key)?.len())));
    (1..).zip(&sizes).all(|(nth, size)| fits(*size, sizes[0], nth == sizes.len()))
}

/// Every chunk has the size of the first, but the last may be smaller.
pub(crate) fn fits(size: usize, first: usize, is_last: bool) -> bool {
    size == first || is_last && size < first
}

/// How many chunks a stored blob has.
pub(crate) fn count<S: Store>(rows: &Rows<S>, topic: Topic) -> Option<u64> {
    let row = rows.get_bytes(&Table::Chunk.of_topic(topic))?;
    Some(decode_first(&row).map_or_else(|_| chunk_keys(rows, topic).len().max(1) as u64, |(count, _)| count))
}

/// Whether a blob's own row allows that it has this many chunks.
pub(crate) fn counts(row: &[u8], chunks: usize) -> bool {
    row.is_empty() || row.starts_with(&encode(&chunks))
}

/// How many chunks a stored blob has, and its name. One from release 0.4 or earlier has none.
pub(crate) fn name_of<S: Store>(rows: &Rows<S>, topic: Topic) -> Option<(u64, Name)> {
    let (count, name): (u64, Option<Name>) = decode(&rows.get_bytes(&Table::Chunk.of_topic(topic))?).ok()?;
    Some((count, name?))
}

/// Whether a witness names as many records as the stored blob has chunks. Some may be repeats.
pub(crate) fn may_be_held<S: Store>(rows: &Rows<S>, holds: &Holds) -> bool {
    name_of(rows, holds.topic).is_none_or(|(chunks, _)| records_in(holds) >= chunks)
}

pub(crate) fn records_in(holds: &Holds) -> u64 {
    holds.heads.iter().map(|(_, head)| head.position).fold(0, u64::saturating_add)
}

/// Whether a witness names all the records from which the stored blob was downloaded. An own one has no such records.
pub(crate) fn has_sources<S: Store>(rows: &Rows<S>, holds: &Holds) -> bool {
    let Some(stored): Option<StoredDownload> = rows.get(&Table::Cursor.of_topic(holds.topic)) else {
        return false;
    };
    stored.sources().iter().all(|(log, source)| {
        let held = head_of(&holds.heads, *log);
        held == *source || held.position > source.position
    })
}

/// Whether the app gave the device this blob. One that was downloaded keeps its cursor.
pub(crate) fn is_own_attachment<S: Store>(rows: &Rows<S>, topic: Topic) -> bool {
    !topic.is_version() && is_stored(rows, topic) && rows.get_bytes(&Table::Cursor.of_topic(topic)).is_none()
}

/// Whether the blob was downloaded, and its id stands for its content.
pub(crate) fn is_bound<S: Store>(rows: &Rows<S>, topic: Topic) -> bool {
    rows.get(&Table::Cursor.of_topic(topic)).is_some_and(|stored: StoredDownload| stored.is_bound)
}

pub(crate) enum Availability {
    Stored(Vec<u8>),
    Fetching,
    NotFound(Absence),
}

/// A download that was given up.
#[derive(Clone, Copy)]
pub(crate) struct Absence {
    /// When to try again.
    until: Time,
    /// Or as soon as a relay beyond these is in reach, which may be the only one that has it.
    reachable: RelaySet,
    /// The relays that have signed that they hold no more of it, if they are as many as a sync needs.
    witnesses: RelaySet,
}

impl Absence {
    /// Otherwise the blob may only have been refused or withheld.
    pub fn is_witnessed(&self) -> bool {
        !self.witnesses.is_empty()
    }

    /// Whether a relay that has not been heard may have saved it, with one that lies or has lost its disk.
    pub fn may_be_saved(&self) -> bool {
        self.witnesses.len() < RELAYS
    }
}

/// Whether all five relays have lately signed that they lack the blob. One that has freed it would not.
pub(crate) fn is_nowhere<S: Store>(context: &Context<S>, topic: Topic) -> bool {
    context.absent_blobs.get(&topic).is_some_and(|absence| absence.witnesses.len() == RELAYS)
}

/// A sync needs fresh word that a blob is absent, from all the relays that it has `heard`. `None` as it begins.
pub(crate) fn doubt_absences<S: Store>(context: &mut Context<S>, board: BoardId, heard: Option<RelaySet>) {
    context.absent_blobs.retain(|blob, absence| {
        blob.group() != Some(board.group)
            || !absence.is_witnessed()
            || heard.is_some_and(|relays| relays.iter().all(|relay| absence.witnesses.contains(relay)))
    });
}

/// Reads the blob from the store, or has it fetched. Its board is attended to when that ends.
pub(crate) fn request<S: Store>(context: &mut Context<S>, topic: Topic) -> Availability {
    let (key, left_out) = (Table::Chunk.of_topic(topic), context.rows.left_out());
    if let Some(count) = context.rows.get_bytes(&key) {
        let key = Table::Chunk.of_topic(home_in(&context.rows, topic));
        if !context.rows.is_at_hand(&key) {
            context.awaiting_rows.extend(topic.board().map(Topic::Board));
            return Availability::Fetching;
        }
        let rows = context.rows.scan_bytes(&key);
        let chunks: Vec<&[u8]> = rows.iter().filter(|row| row.0 != key).map(|(_, data)| &data[..]).collect();
        if context.rows.left_out() == left_out && counts(&count, chunks.len()) {
            return Availability::Stored(chunks.concat());
        }
        delete(&mut context.rows, topic);
    }
    if let Some(absence) = absence(context, topic) {
        return Availability::NotFound(absence);
    }
    context.errands.push_back(Errand::Download(topic));
    Availability::Fetching
}

pub(crate) fn absence<S: Store>(context: &mut Context<S>, topic: Topic) -> Option<Absence> {
    let (now, reachable) = (context.now(), context.link.reachable());
    context.absent_blobs.retain(|_, absence| {
        let has_new_source = reachable.iter().any(|relay| !absence.reachable.contains(relay));
        absence.until > now && !has_new_source
    });
    context.absent_blobs.get(&topic).copied()
}

pub(crate) fn store<S: Store>(rows: &mut Rows<S>, topic: Topic, name: Name, content: &Bytes) {
    chunks(content)
        .for_each(|(index, _, data)| rows.put_bytes(Table::Chunk.numbered(topic, index), data.into()));
    mark_whole(rows, topic, chunks(content).count(), Some(name));
}

pub(crate) fn delete<S: Store>(rows: &mut Rows<S>, topic: Topic) {
    rows.delete_all(&Table::Chunk.of_topic(home_in(rows, topic)));
    rows.delete_all(&Table::Chunk.of_topic(topic));
    rows.delete_all(&Table::Draft.of_topic(topic));
    rows.delete(Table::Cursor.of_topic(topic));
    rows.delete(Table::Cached.of_topic(topic));
}

/// A blob on its way into the store. Each page is stored with the cursor, so it resumes after a restart.
pub(crate) struct Download {
    pub is_attachment: bool,
    /// `None` if all of it is read in order.
    pub seeking: Option<Seeking>,
    feed: Feed,
    /// It waits for the next turn, so that the relay is at work on the page after it meanwhile.
    unopened: Option<Page>,
    held: BTreeSet<u64>,
    count: Option<u64>,
    is_bound: bool,
    name: Option<Name>,
    /// How far each log had been read when it last gave a chunk. The cursor may since have started again.
    sources: Heads,
    failures: u32,
    has_seen_forgery: bool,
    /// The last answer said that this device will not get the blob.
    is_denied: bool,
    /// The attachment is another board's.
    is_foreign: bool,
    /// That is so, or no member can have given an attachment this id. So its upload is not waited for.
    is_made_up: bool,
    /// To witnesses, since the last chunk came.
    question: Option<Question>,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredDownload {
    heads: Heads,
    held: BTreeSet<u64>,
    count: Option<u64>,
    #[serde(deserialize_with = "or_default")]
    is_bound: bool,
    #[serde(deserialize_with = "or_default")]
    name: Option<Name>,
    #[serde(deserialize_with = "or_default")]
    sources: Heads,
}

impl StoredDownload {
    /// Earlier releases kept only the cursor.
    fn sources(&self) -> &Heads {
        if self.sources.is_empty() && !self.held.is_empty() { &self.heads } else { &self.sources }
    }
}

struct Page {
    after: Heads,
    came_at: Time,
    arrivals: Vec<Arrival>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    Fetching,
    Stored,
    NotFound,
}

impl Download {
    pub fn resume<S: Store>(context: &Context<S>, topic: Topic) -> Download {
        let stored: StoredDownload = context.rows.get(&Table::Cursor.of_topic(topic)).unwrap_or_default();
        let (sources, StoredDownload { heads, held, count, is_bound, name, .. }) =
            (stored.sources().clone(), stored);
        Download {
            is_attachment: false,
            seeking: None,
            feed: Feed::new(topic, Cursor::at(heads, false)),
            unopened: None,
            held,
            count,
            is_bound,
            name,
            sources,
            failures: 0,
            has_seen_forgery: false,
            is_denied: false,
            is_foreign: false,
            is_made_up: false,
            question: None,
        }
    }

    /// Known once any chunk is held.
    pub fn count(&self) -> Option<u64> {
        self.count
    }

    /// It is of an attachment, and the relay has had none of that so far.
    pub fn is_in_vain(&self) -> bool {
        self.is_attachment && self.held.is_empty() && self.failures > 0
    }

    pub fn holds(&self, index: u64) -> bool {
        self.held.contains(&index)
    }

    /// The app wants the whole of it. Chunks that reads of ranges have left are skipped.
    pub fn want_attachment(&mut self) {
        let is_resumed = !std::mem::replace(&mut self.is_attachment, true);
        let has_gaps = self.held.last().is_some_and(|last| *last >= self.held.len() as u64);
        let read =
            self.feed.cursor.heads().iter().map(|(_, head)| head.position).fold(0, u64::saturating_add);
        if self.seeking.is_none() && (self.held.len() as u64 > read || is_resumed && has_gaps) {
            self.seeking = self.count.map(Seeking::all);
        }
    }

    pub fn restart(&mut self) {
        self.feed.restart();
        if let Some(page) = self.unopened.take() {
            self.feed.cursor = Cursor::at(page.after, false);
        }
        // The last relay may have led the cursor past chunks that it spoiled.
        if std::mem::take(&mut self.has_seen_forgery) || self.failures > 0 {
            self.feed.cursor = Cursor::default();
        }
    }

    pub fn handle_page<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, runs: &[Run]) {
        let (topic, cursor) = (self.feed.topic, &self.feed.cursor);
        let guessed = self.seeking.as_mut().and_then(|seeking| seeking.handle_page(&topic, cursor, runs));
        let must_open = |_: &mut Page| self.seeking.is_none() || guessed.is_some();
        self.unopened.take_if(must_open).into_iter().for_each(|page| _ = self.open(core, board, page));
        if self.is_deleted(&core.context.rows) {
            return;
        }
        let (after, came_at) = (self.feed.cursor.heads(), core.context.now());
        if let Some(arrivals) = guessed {
            let has_helped = self.open(core, board, Page { after, came_at, arrivals });
            return self.feed.end_fetch(&mut core.context, has_helped, None);
        }
        let arrivals = self.feed.handle_page(runs).0;
        let (come, mut page) =
            (arrivals.len(), self.unopened.take().unwrap_or(Page { after, came_at, arrivals: Vec::new() }));
        page.arrivals.extend(arrivals);
        let missing = self.count.map_or(0, |count| count as usize - self.held.len());
        if self.failures == 0 && (1..missing).contains(&come) {
            self.unopened = Some(page);
            return self.feed.end_fetch(&mut core.context, true, None);
        }
        let has_helped = self.open(core, board, page);
        if self.is_awaited() && self.is_overdue() && !has_helped {
            // A second relay has no more of it either, so its author has yet to upload the rest.
            self.feed.postpone_fetch(&mut core.context);
        } else {
            self.feed.end_fetch(&mut core.context, has_helped, None);
        }
    }

    pub fn handle_refused<S: Store>(&mut self, context: &mut Context<S>, refusal: &Refusal) {
        self.is_denied = matches!(refusal, Refusal::NotMember { .. } | Refusal::Gone);
        self.failures += u32::from(self.is_denied);
        if *refusal == Refusal::Gone && !self.is_attachment {
            // The board looks for the snapshot that has freed it. The download goes on, in case that is a lie.
            let absence = Absence {
                until: context.now() + ABSENT_FOR,
                witnesses: RelaySet::default(),
                reachable: context.link.reachable(),
            };
            context.absent_blobs.insert(self.feed.topic, absence);
            self.feed.topic.board().into_iter().for_each(|board| context.agenda.touch(Topic::Board(board)));
        }
        self.feed.end_fetch(context, false, Some(refusal));
    }

    pub fn advance<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, is_foreign: bool) -> Progress {
        let topic = self.feed.topic;
        self.is_made_up &= is_foreign || !self.is_foreign;
        self.is_foreign = is_foreign;
        let is_later_turn = |page: &mut Page| core.context.is_due(topic, Time(page.came_at.0 + 1));
        self.unopened.take_if(is_later_turn).into_iter().for_each(|page| self.open_some(core, board, page));
        let context = &mut core.context;
        if self.is_deleted(&context.rows) {
            Progress::NotFound
        } else if self.count == Some(self.held.len() as u64) {
            mark_whole(&mut context.rows, topic, self.held.len(), self.name);
            Progress::Stored
        } else if (self.is_overdue() || self.is_denied_by_all(context)) && !self.is_awaited() {
            let witnesses = self.witnesses_to_absence(context);
            // Otherwise the cursor may be astray. The next try need not fetch the same part again.
            if !self.is_denied_by_all(context) || self.held.is_empty() {
                delete(&mut context.rows, topic);
            }
            let (until, reachable) = (context.clock.now + ABSENT_FOR, context.link.reachable());
            context.absent_blobs.insert(topic, Absence { until, reachable, witnesses });
            Progress::NotFound
        } else {
            let unopened = self.unopened.as_ref().map_or(&[][..], |page| &page.arrivals);
            let has_come = |index| {
                let mut headers = unopened.iter().filter_map(|arrival| Header::of(&arrival.record));
                self.held.contains(&index) || headers.any(|header| header.sequence == index)
            };
            if self.seeking.as_mut().is_none_or(|it| it.aim(has_come) && unopened.len() < UNOPENED_CHUNKS) {
                let guess = self.seeking.as_ref().and_then(|seeking| seeking.guess(&self.feed.cursor));
                let wanted = self.seeking.as_ref().and_then(Seeking::wanted_chunks);
                self.feed.limit_pages(wanted.map(|chunks| chunks.saturating_mul(CHUNK_RECORD_BYTES)));
                self.feed.fetch(context, guess.as_ref());
            }
            Progress::Fetching
        }
    }

    fn open_some<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, mut page: Page) {
        let is_stepwise = self.seeking.is_some()
            && page.arrivals.len() > CHUNKS_PER_TURN
            && !self.is_deleted(&core.context.rows);
        if is_stepwise
            && page.arrivals[..CHUNKS_PER_TURN].iter().all(|it| self.take_chunk(core, board, &it.record))
        {
            page.arrivals.drain(..CHUNKS_PER_TURN);
            page.came_at = core.context.now();
            core.context.agenda.wake(self.feed.topic, Time(page.came_at.0 + 1));
            self.unopened = Some(page);
        } else {
            self.open(core, board, page);
        }
    }

    /// Stores the page's chunks with the cursor. Returns whether it has helped.
    fn open<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, page: Page) -> bool {
        if self.is_deleted(&core.context.rows) {
            return false;
        }
        let held_before = self.held.len();
        let (read, mut has_keys) = (self.feed.cursor.heads(), true);
        for Arrival { record, place: (log, position), .. } in &page.arrivals {
            let held = self.held.len();
            has_keys &= self.take_chunk(core, board, record);
            if self.held.len() > held && head_of(&self.sources, *log).position < *position {
                // The rest of the page may have contradicted it, and then no witness bears it out.
                let head = Some(head_of(&read, *log)).filter(|head| head.position >= *position);
                self.sources.retain(|(known, _)| known != log);
                self.sources.push((*log, head.unwrap_or(Head { position: *position, ..Head::START })));
            }
        }
        if !has_keys {
            self.feed.cursor = Cursor::at(page.after, false);
        }
        let has_helped = has_keys && !page.arrivals.is_empty();
        self.failures =
            if self.held.len() > held_before { 0 } else { self.failures + u32::from(!has_helped) };
        if !has_helped && std::mem::take(&mut self.has_seen_forgery) {
            core.context.report(Trouble::Wrong);
        }
        self.is_denied = false;
        self.is_made_up = self.is_attachment
            && self.held.is_empty()
            && matches!(self.feed.topic, Topic::Blob(_, blob @ BlobId::Long(_)) if self.is_foreign || !passes_check(blob))
            && !self.feed.topic.is_version()
            && !core.membership.takes_unchecked_blob_ids(&mut core.context, board.group);
        if self.failures == 0 {
            self.question = None;
        } else if (!self.is_attachment || self.is_made_up) && !self.is_denied_by_all(&core.context) {
            self.ask_witnesses(&mut core.context);
        }
        let (heads, held) = (self.feed.cursor.heads(), self.held.clone());
        let progress = StoredDownload {
            heads,
            held,
            count: self.count,
            is_bound: self.is_bound,
            name: self.name,
            sources: self.sources.clone(),
        };
        core.context.rows.put(Table::Cursor.of_topic(self.feed.topic), &progress);
        has_helped
    }

    /// An answer that names more also makes the own relay fetch it.
    fn ask_witnesses<S: Store>(&mut self, context: &mut Context<S>) {
        let question = *self.question.get_or_insert_with(|| context.new_question());
        context.ask(self.feed.topic, question, RelayId::ALL.into_iter().collect(), false);
    }

    /// The relays that hold nothing which the device has not read. A chunk is saved at two relays, so there are none
    /// until there are as many as a sync takes.
    fn witnesses_to_absence<S>(&self, context: &Context<S>) -> RelaySet {
        let (topic, Some(question)) = (self.feed.topic, self.question) else { return RelaySet::default() };
        let lacking = context.holdings.relays(topic, question, |holds| self.has_read(holds));
        let needed = if context.holdings.were_few(topic, question) { MAJORITY } else { WITH_ONE_SIGNER };
        if lacking.len() >= needed { lacking } else { RelaySet::default() }
    }

    fn is_denied_by_all<S>(&self, context: &Context<S>) -> bool {
        let differing = |it| context.holdings.relays(self.feed.topic, it, |holds| !self.has_read(holds));
        self.failures >= PATIENCE_WITH_WITNESSES
            && !self.witnesses_to_absence(context).is_empty()
            && self.question.is_some_and(|question| differing(question).is_empty())
    }

    /// By their hashes, since the own relay may have led the cursor past a head under the same name.
    fn has_read(&self, holds: &Holds) -> bool {
        holds.heads.iter().all(|(_, head)| self.feed.cursor.logs_with(*head).next().is_some())
    }

    /// Whether two relays have had their chance to supply more of it.
    fn is_overdue(&self) -> bool {
        self.failures >= PATIENCE
    }

    /// The edit that names an attachment may arrive long before the attachment does.
    fn is_awaited(&self) -> bool {
        self.is_attachment && !self.is_denied && !self.is_made_up
    }

    /// Whether the chunks so far have gone from the store. The rest must not pass for the whole.
    fn is_deleted<S: Store>(&self, rows: &Rows<S>) -> bool {
        !self.held.is_empty() && rows.get_bytes(&Table::Cursor.of_topic(self.feed.topic)).is_none()
    }

    /// Returns `false` if the chunk must be read again, once its epoch's key is here.
    fn take_chunk<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, bytes: &[u8]) -> bool {
        let topic @ Topic::Blob(_, blob) = self.feed.topic else { return true };
        let signed = parse_authored(bytes).filter(|record| record.is_signed_for(&topic));
        self.has_seen_forgery |= signed.is_none();
        let Some((count, record)) = signed.and_then(|record| Some((count_of(&record)?, record))) else {
            return true;
        };
        let header = record.header;
        let is_wanted = header.kind == Kind::Chunk
            && header.sequence < count
            && count <= MAX_BLOB_BYTES.div_ceil(PLAINTEXT_BYTES) as u64
            && self.count.is_none_or(|known| known == count)
            && !self.held.contains(&header.sequence)
            && core.is_readable(board.group, blob);
        if !is_wanted || core.authority(board.group, &header) == Authority::Never {
            return true;
        }
        core.hear_of_epoch(board.group, header.epoch, None);
        let Some(key) = core.content_key(board.group, header.epoch) else { return false };
        let is_bound = !header.is_of_unbound(blob);
        let data = unseal(&topic, &record, &key).and_then(|plaintext| match is_bound {
            true => {
                let (name, data) = proved_data(blob, &header, count, &plaintext)?;
                Some((Some(name), data.to_vec()))
            }
            false => Some((None, plaintext)),
        });
        if let Some((name, data)) = data {
            core.context.rows.put_bytes(Table::Chunk.numbered(topic, header.sequence), data);
            self.held.insert(header.sequence);
            (self.count, self.is_bound, self.name) = (Some(count), is_bound, name);
        }
        true
    }
}
