//! Asking a writer for a snapshot of a long board and a second to confirm it, until they do.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tessellate_storage::Store;
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::device::ToDevice;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::{EDIT_MARK, MAX_RELEASES, SNAPSHOT_MARK};
use tessellate_wire::link::Pace;
use tessellate_wire::log::records_under;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BlobId, BoardId, BoardKey, GroupId, Map, Time, Topic};

use super::idle_snapshots::Sequel;
use super::seconders::Occasion;
use super::snapshot_list::{Snapshot, Snapshots};
use crate::epochs::{Access, Caller};
use crate::owner::Shared;
use crate::owner::serving::audiences::Seat;
use crate::owner::timers::{CONFIRMED_WITHIN, SNAPSHOT_WITHIN};
use crate::rows::{Table, parse};

/// A new snapshot must replace at least about its own size in records.
const TYPICAL_RECORD_BYTES: u64 = 256;
/// Between two snapshots, however large the records are.
const FEWEST_RECORDS: u64 = 64;
const MOST_DOUBLINGS: u32 = 4;
/// With records enough for this many more snapshots, that time is cut short.
const BURST: u64 = 4;
/// A proposal and its confirmation.
const NOTICES: u64 = 2;
/// Of a group's closed boards, each of which a confirmer must read.
pub(super) const PROPOSALS_AT_ONCE: usize = 4;

/// The boards for which a snapshot is being taken or confirmed. Each has one timer, which outlasts its cache entry.
#[derive(Default)]
pub struct SnapshotQuestions {
    open: Map<BoardId, Question>,
    timers: BTreeSet<(Time, BoardId)>,
    /// Notices and objections from logs that could not be noted when they came.
    pub(super) deferred: Vec<(BoardId, Kind, Vec<u8>)>,
}

#[derive(Clone, Copy)]
struct Question {
    stage: Stage,
    /// Or when an answer was last seen to be under way.
    asked_at: Time,
    repeat_at: Time,
    /// The session that was asked, until an answer is seen to be under way.
    asked: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// A snapshot is new, and writers that have the board open get a moment to confirm it.
    Proposed,
    /// The next wait is doubled this many times.
    Asked(u32),
    /// A snapshot is confirmed, and no edit came while it was made. Notices alone could call for ever more.
    Answered,
}

/// What a board calls for.
struct Need {
    /// Records until a new snapshot is due.
    left: u64,
    /// The snapshot that awaits confirmation, and how many records follow it.
    unconfirmed: Option<(Snapshot, u64)>,
}

/// When a cached board next needs looking at.
#[derive(Default)]
pub struct SnapshotWatch {
    /// Records to let pass first.
    patience: u64,
    /// Whether no edit has come since a new snapshot was last asked for.
    is_quiet: bool,
    /// Whether the list has a snapshot that is not confirmed, if that has been looked up since it changed.
    pub has_proposal: Option<bool>,
    /// The standing snapshots of a full group that have been looked past.
    pub(super) sequels: Vec<Sequel>,
}

impl SnapshotQuestions {
    fn open(&mut self, board: BoardId, stage: Stage, asked: Option<u64>, now: Time, wait: Duration) {
        self.close(board);
        self.open.insert(board, Question { stage, asked_at: now, repeat_at: now + wait, asked });
        self.timers.insert((now + wait, board));
    }

    fn close(&mut self, board: BoardId) -> Option<Question> {
        self.open.remove(&board).inspect(|question| _ = self.timers.remove(&(question.repeat_at, board)))
    }

    pub fn consider(&mut self, shared: &mut Shared<impl Store>, board: BoardId) {
        if shared.heavy_reads.are_spent_on(board.group.0) {
            return shared.topic(&Topic::Board(board)).snapshots.look_again();
        }
        let (Need { left, unconfirmed }, now) = (weigh_snapshots(shared, board), shared.cx.now());
        let (usual, is_over_quota) =
            (shared.cx.limits.snapshot_after_records, shared.is_over_quota(board.group));
        let is_due = left == 0 || unconfirmed.is_some();
        let watch = &mut shared.topic(&Topic::Board(board)).snapshots;
        watch.patience = if is_over_quota {
            0
        } else if is_due {
            usual / 16
        } else {
            left
        };
        let is_quiet = watch.is_quiet;
        let is_outrun = unconfirmed.as_ref().is_some_and(|(_, later)| *later > usual.saturating_mul(BURST));
        match self.open.get(&board).copied() {
            _ if !is_due => self.await_next_round(shared, board),
            Some(Question { stage: Stage::Proposed, .. }) if is_outrun => self.repeat(shared, board),
            // A writer may have opened the board since, and not stay until the wait is over.
            Some(Question { stage: Stage::Proposed, asked: None, .. }) => {
                let asked = unconfirmed.and_then(|(one, _)| ask_without_waiting(shared, board, Some(&one)));
                self.open.entry(board).and_modify(|question| question.asked = asked);
            }
            Some(Question { stage, asked_at, asked, .. })
                if now - asked_at < SNAPSHOT_WITHIN
                    && (stage != Stage::Answered || is_quiet)
                    && asked.is_none_or(|session| may_answer(shared, board, session)) => {}
            _ => {
                let unconfirmed = unconfirmed.filter(|_| left > 0);
                self.ask_open_boards(shared, board, unconfirmed.as_ref().map(|(snapshot, _)| snapshot));
            }
        }
    }

    /// A member has come, or has confirmed a snapshot, and may be the second writer that closed boards wait for.
    pub fn consider_proposed(&mut self, shared: &mut Shared<impl Store>, group: GroupId) {
        if !is_any_member_here(shared, group) {
            return;
        }
        let mut rows = Table::Proposed.scan_group(&shared.store, group, &group.0, PROPOSALS_AT_ONCE + 1);
        if rows.len() > PROPOSALS_AT_ONCE {
            // The first few may be ones that nobody here can confirm.
            let from = BoardId { group, key: BoardKey(random_bytes(&mut shared.cx.rng)) }.to_bytes();
            rows.splice(..0, Table::Proposed.scan_group(&shared.store, group, &from, PROPOSALS_AT_ONCE));
        }
        for (key, row) in rows.iter().take(PROPOSALS_AT_ONCE) {
            if shared.heavy_reads.are_spent_on(group.0) {
                return;
            }
            match weigh_snapshots(shared, parse(row)).unconfirmed {
                Some(_) => self.consider(shared, parse(row)),
                None => shared.store.delete(key),
            }
        }
    }

    /// Returns whether a writer has been asked for a snapshot of the board, though none here has it open.
    pub fn ask_about_closed(&mut self, shared: &mut Shared<impl Store>, board: BoardId) -> bool {
        let is_due = !self.open.contains_key(&board)
            && shared.audiences.listeners(&Topic::Board(board)).iter().all(|(_, seat)| *seat != Seat::Live)
            && is_any_member_here(shared, board.group)
            && !shared.heavy_reads.are_spent_on(board.group.0)
            && weigh_snapshots(shared, board).left == 0;
        if is_due
            && let Some(session) = pick_a_writer(shared, board, None, |seat| seat != Seat::Waiting)
            && let Some(proof) = shared.writers_record(board)
        {
            shared.audiences.links.reply(session, Pace::Soon, &ToDevice::SpaceWanted { board, proof });
            self.open(board, Stage::Asked(1), Some(session), shared.cx.now(), SNAPSHOT_WITHIN);
            return true;
        }
        false
    }

    pub fn inspect_chunk(
        &mut self,
        shared: &mut Shared<impl Store>,
        board: BoardId,
        blob: BlobId,
        header: &Header,
        bytes: usize,
    ) {
        if header.stream.0.starts_with(EDIT_MARK) {
            if header.sequence == 0 {
                shared.note_passing(board, blob);
            }
            shared.count_oversized_edit(board, header.sequence, bytes as u64);
            shared.topic(&Topic::Board(board)).snapshots.look_again();
        } else if header.stream.0.starts_with(SNAPSHOT_MARK) {
            if header.sequence == 0 {
                shared.note_passing(board, blob);
                shared.give_snapshot_place(board, blob);
                shared.forget_oversized_edits(board);
            }
            self.handle_chunk(shared, board);
        }
    }

    /// So one is being made, whichever relay asked. A chunk that comes after its notice delays no confirmation.
    fn handle_chunk(&mut self, shared: &mut Shared<impl Store>, board: BoardId) {
        if self.open.get(&board).is_none_or(|question| question.stage != Stage::Proposed)
            && !shared.audiences.listeners(&Topic::Board(board)).is_empty()
        {
            self.open(board, Stage::Asked(0), None, shared.cx.now(), SNAPSHOT_WITHIN);
        }
    }

    /// Records may have piled up while it was made, and no more may come to prompt a look.
    pub fn handle_confirmed(&mut self, shared: &mut Shared<impl Store>, board: BoardId) {
        self.open(board, Stage::Answered, None, shared.cx.now(), SNAPSHOT_WITHIN);
        self.consider(shared, board);
        self.consider_proposed(shared, board.group);
    }

    /// Whatever was asked for before would only build on the doubted snapshot.
    pub fn handle_objection(&mut self, shared: &mut Shared<impl Store>, board: BoardId) {
        self.close(board);
        self.consider(shared, board);
    }

    /// The writers may now be those who can answer an objection, or confirm a proposal: its author may be left alone.
    pub fn handle_epoch(&mut self, shared: &mut Shared<impl Store>, board: BoardId) {
        let is_proposed = self.open.get(&board).is_some_and(|question| question.stage == Stage::Proposed);
        if !shared.audiences.listeners(&Topic::Board(board)).is_empty()
            && (is_proposed
                || shared.is_objected_to(board)
                || has_proposal(shared, board) && !shared.history(board).presenters.is_empty())
        {
            self.consider(shared, board);
        }
    }

    /// Asks a writer that has the board open to take a snapshot, or to confirm this one.
    pub fn ask_open_boards(
        &mut self,
        shared: &mut Shared<impl Store>,
        board: BoardId,
        unconfirmed: Option<&Snapshot>,
    ) {
        let asked = ask_without_waiting(shared, board, unconfirmed);
        if let Some(snapshot) = unconfirmed {
            // A writer at another relay may be checking it, at about a megabyte a second.
            let extra_s = rank(shared, board) + (snapshot.notice.bytes >> 20).min(SNAPSHOT_WITHIN.as_secs());
            let wait = CONFIRMED_WITHIN + Duration::from_secs(extra_s);
            self.open(board, Stage::Proposed, asked, shared.cx.now(), wait);
        } else if asked.is_some() {
            self.open(board, Stage::Asked(1), asked, shared.cx.now(), SNAPSHOT_WITHIN);
        }
    }

    pub fn tick(&mut self, shared: &mut Shared<impl Store>) {
        let now = shared.cx.now();
        while let Some(&(_, board)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.repeat(shared, board);
        }
        let is_repeated = |question: &&Question| matches!(question.stage, Stage::Asked(2..));
        shared.cx.counters.snapshots_overdue = self.open.values().filter(is_repeated).count();
    }

    /// To confirm, a writer with the board closed will now do. With nobody to ask, the next subscriber prompts a look.
    fn repeat(&mut self, shared: &mut Shared<impl Store>, board: BoardId) {
        let stage = self.close(board).map(|question| question.stage);
        let Need { left, unconfirmed } = weigh_snapshots(shared, board);
        let mut asked = unconfirmed.and_then(|(snapshot, _)| {
            ask_a_writer(shared, board, Some(&snapshot), |seat| seat != Seat::Waiting)
        });
        if left == 0 && !(asked.is_some() && stage == Some(Stage::Proposed)) {
            asked = ask_a_writer(shared, board, None, |seat| seat == Seat::Live).or(asked);
        }
        if asked.is_some() {
            let doublings = if let Some(Stage::Asked(doublings)) = stage { doublings } else { 0 };
            let next = Stage::Asked(MOST_DOUBLINGS.min(doublings + 1));
            self.open(board, next, asked, shared.cx.now(), SNAPSHOT_WITHIN * (1 << doublings));
        }
        self.await_next_round(shared, board);
    }

    /// Nothing else may prompt a look when an objection's pause ends.
    fn await_next_round(&mut self, shared: &mut Shared<impl Store>, board: BoardId) {
        if !self.open.contains_key(&board)
            && let Some(pause) = shared.pause_before_answer(board)
        {
            self.open(board, Stage::Answered, None, shared.cx.now(), pause);
        }
    }
}

/// What an objection calls for, if a writer that is here could begin a new round or one has.
/// That round must come to cover all that the last one did.
fn weigh_objection(shared: &mut Shared<impl Store>, board: BoardId) -> Option<Need> {
    let (topic, history) = (Topic::Board(board), shared.history(board));
    history.objectors.first()?;
    let is_open = history.open_objection().is_some();
    let round = history.round.saturating_add(is_open.into());
    let (logs, snapshots) = (shared.topic(&topic).logs.clone(), shared.snapshots_of(board));
    if !is_open && !snapshots.leave_some_to_void(&logs) {
        return None;
    }
    let is_answer = |one: &Snapshot| one.notice.round().number >= round && one.may_be_confirmed(&logs);
    if let Some(answer) = snapshots.0.into_iter().rfind(is_answer) {
        let later =
            records_under(&shared.topic(&topic).heads()).saturating_sub(records_under(&answer.notice.covers));
        let left = shared.cx.limits.snapshot_after_records.saturating_sub(later);
        return Some(Need { left, unconfirmed: Some((answer, later)) });
    }
    let live = shared.audiences.listeners(&topic).iter().filter(|(_, seat)| *seat == Seat::Live);
    let mut live: Vec<_> = live.map(|(caller, _)| *caller).collect();
    live.retain(|caller| shared.access(board.group, caller.device) == Access::Write);
    (!is_open || shared.can_answer_objection(board, &live)).then_some(Need { left: 0, unconfirmed: None })
}

fn weigh_snapshots(shared: &mut Shared<impl Store>, board: BoardId) -> Need {
    if let Some(need) = weigh_objection(shared, board) {
        return need;
    }
    let (least, rank) = (shared.cx.limits.snapshot_after_records, rank(shared, board));
    let weight = record_weight(shared, board);
    let threshold = |typical: u64| {
        let records = (typical / weight).max(least.min(FEWEST_RECORDS));
        records.saturating_add(records.saturating_mul(rank) / 8)
    };
    let state = shared.topic(&Topic::Board(board));
    let (heads, logs) = (state.heads(), state.logs.clone());
    let since = |snapshot: &Snapshot| -> u64 {
        let later =
            heads.iter().map(|(log, head)| head.position.saturating_sub(snapshot.head_of(*log).position));
        later.fold(0, u64::saturating_add)
    };
    let (total, is_over_quota) = (records_under(&heads), shared.is_over_quota(board.group));
    // An oversized edit is one small record, whatever a reader must download for it. A snapshot may well be as
    // large as the largest, so only the others are a saving.
    let edits = shared.oversized_edits(board);
    let oversized = edits.bytes - edits.largest;
    let fewest_bytes = least.saturating_mul(TYPICAL_RECORD_BYTES / 2).max(edits.largest);
    let has_more_to_free = total >= MAX_RELEASES as u64 && shared.has_more_to_free(board);
    let is_young = total < least / weight && oversized <= fewest_bytes && !is_over_quota && !has_more_to_free;
    // Writers propose unasked after deletions.
    let is_young = is_young && (total == 0 || !has_proposal(shared, board));
    let snapshots = if is_young { Snapshots::default() } else { shared.snapshots_of(board) };
    let uncovered = snapshots.standing().map(since).min().unwrap_or(total);
    let idle = if is_over_quota { shared.idle_snapshots(board, &snapshots) } else { Vec::new() };
    let remaining = |snapshot @ Snapshot { notice, is_confirmed, .. }: &Snapshot| {
        let later = since(snapshot);
        let usual = least.max(notice.bytes / TYPICAL_RECORD_BYTES);
        let wanted = match is_confirmed {
            true if has_more_to_free && !shared.awaits_trim(board, notice.blob) => 0,
            // Only a snapshot frees what was deleted. One is under way at a time, and its notices are no news.
            true if is_over_quota
                && !shared.awaits_trim(board, notice.blob)
                && !idle.contains(&notice.blob) =>
            {
                NOTICES + 1
            }
            true => threshold(usual),
            // Each that nobody confirms doubles the wait, so that they do not pile up.
            false => threshold(usual).max(uncovered.saturating_sub(later)),
        };
        wanted.saturating_sub(later)
    };
    let first = if is_over_quota { 0 } else { threshold(least).saturating_sub(total) };
    let ignored = snapshots.0.iter().rev().take_while(|one| !one.is_confirmed).count();
    let spent = Vec::from_iter(
        snapshots.0.iter().filter(|one| snapshots.is_presented_anew(one)).map(|one| one.notice.blob),
    );
    let credible = (snapshots.0.into_iter())
        .filter(|one| one.is_confirmed || one.may_be_confirmed(&logs) && !spent.contains(&one.notice.blob));
    let best = credible.max_by_key(|one| (remaining(one), Reverse(since(one)), one.is_confirmed));
    let enough = best.as_ref().map_or(0, |one| one.notice.bytes).max(fewest_bytes);
    let enough =
        enough.saturating_add(enough / 16 * rank).saturating_mul(1 << ignored.saturating_sub(1).min(16));
    let left = if oversized > enough { 0 } else { best.as_ref().map_or(first, remaining) };
    let later = best.as_ref().map_or(0, since);
    Need { left, unconfirmed: best.filter(|one| !one.is_confirmed).map(|one| (one, later)) }
}

fn has_proposal(shared: &mut Shared<impl Store>, board: BoardId) -> bool {
    let topic = Topic::Board(board);
    let known = shared.topic(&topic).snapshots.has_proposal;
    let has = known.unwrap_or_else(|| shared.snapshots_of(board).0.iter().any(|one| !one.is_confirmed));
    *shared.topic(&topic).snapshots.has_proposal.insert(has)
}

/// How many typical records each of the board's is worth. One that holds a burst of edits takes as long to read.
fn record_weight(shared: &mut Shared<impl Store>, board: BoardId) -> u64 {
    let topic = Topic::Board(board);
    let logs = shared.topic(&topic).logs.iter();
    let stored = logs.map(|span| span.head.position - span.base.position).fold(0, u64::saturating_add);
    let retained = if stored < FEWEST_RECORDS { 0 } else { shared.history(board).retained_records };
    let stored = stored.saturating_sub(retained);
    if stored < FEWEST_RECORDS {
        return 1;
    }
    (shared.topic_usage(topic).stored / stored / TYPICAL_RECORD_BYTES).max(1)
}

/// Relays wait for different lengths, so that usually only one of them asks.
fn rank(shared: &Shared<impl Store>, board: BoardId) -> u64 {
    (shared.cx.id.relay.index() as u64 + u64::from(board.group.0[31] ^ board.key.0[15])) % RELAYS as u64
}

fn may_answer(shared: &mut Shared<impl Store>, board: BoardId, session: u64) -> bool {
    listeners(shared, board).iter().any(|(caller, _)| {
        caller.session == session && shared.access(board.group, caller.device) == Access::Write
    })
}

/// A member that is here listens to one of these at least.
fn group_topics(group: GroupId) -> [Topic; 2] {
    [Topic::Group(group), Topic::of_group(group)]
}

fn is_any_member_here(shared: &Shared<impl Store>, group: GroupId) -> bool {
    group_topics(group).iter().any(|topic| !shared.audiences.listeners(topic).is_empty())
}

/// The board's own, and its group's as if they had it closed.
fn listeners(shared: &Shared<impl Store>, board: BoardId) -> Vec<(Caller, Seat)> {
    let topics = group_topics(board.group).into_iter().filter(|topic| *topic != Topic::Board(board));
    let members = topics.flat_map(|topic| shared.audiences.listeners(&topic));
    let closed =
        members.filter_map(|(caller, seat)| seat.interest().map(|_| (*caller, Seat::Hint { is_told: true })));
    shared.audiences.listeners(&Topic::Board(board)).iter().copied().chain(closed).collect()
}

/// Asks a writer that has the board open. Any will do to confirm a snapshot that a share or a full group waits for.
fn ask_without_waiting(
    shared: &mut Shared<impl Store>,
    board: BoardId,
    unconfirmed: Option<&Snapshot>,
) -> Option<u64> {
    ask_a_writer(shared, board, unconfirmed, |seat| seat == Seat::Live).or_else(|| {
        let urgent = unconfirmed.filter(|it| it.notice.is_urgent || shared.is_over_quota(board.group))?;
        ask_a_writer(shared, board, Some(urgent), |seat| seat != Seat::Waiting)
    })
}

/// Returns the session that it has asked, if there was one to ask.
fn ask_a_writer(
    shared: &mut Shared<impl Store>,
    board: BoardId,
    unconfirmed: Option<&Snapshot>,
    is_fit: fn(Seat) -> bool,
) -> Option<u64> {
    let session = pick_a_writer(shared, board, unconfirmed, is_fit)?;
    let confirm = unconfirmed.and_then(|snapshot| snapshot.records.first().cloned());
    shared.audiences.links.reply(session, Pace::Soon, &ToDevice::SnapshotWanted { board, confirm });
    shared.topic(&Topic::Board(board)).snapshots.is_quiet |= unconfirmed.is_none();
    Some(session)
}

fn pick_a_writer(
    shared: &mut Shared<impl Store>,
    board: BoardId,
    unconfirmed: Option<&Snapshot>,
    is_fit: fn(Seat) -> bool,
) -> Option<u64> {
    let author = unconfirmed.and_then(|snapshot| snapshot.signers.first());
    let fit = listeners(shared, board).into_iter().filter(|(_, seat)| is_fit(*seat));
    let mut callers: Vec<_> = fit.map(|(caller, _)| caller).collect();
    callers.retain(|caller| shared.access(board.group, caller.device) == Access::Write);
    shared.leave_out_embargoed(board, &mut callers);
    if let Some(((author, _), snapshot)) = author.zip(unconfirmed).filter(|_| !callers.is_empty()) {
        let may_second = shared.seconders(board, *author, snapshot.is_presented, Occasion::Asking);
        callers.retain(|caller| may_second(caller.device));
        // A newcomer could only repeat it.
        if snapshot.is_presented && callers.iter().any(|caller| caller.device == *author) {
            callers.retain(|caller| caller.device == *author);
        }
        let may_ask_author = shared.group(board.group).standing.is_some_and(|it| it.writers == 1)
            || snapshot.notice.is_urgent
            || callers.iter().all(|caller| caller.device == *author);
        callers.retain(|caller| may_ask_author || caller.device != *author);
    }
    shared.prefer_for_new_round(board, unconfirmed, &mut callers);
    callers.choose(&mut shared.cx.rng).map(|caller| caller.session)
}

impl SnapshotWatch {
    pub fn look_again(&mut self) {
        self.patience = 0;
    }

    /// Returns whether it is time for a look.
    pub fn count(&mut self, record: Kind) -> bool {
        let is_due = self.patience == 0;
        self.patience = self.patience.saturating_sub(1);
        self.is_quiet &= record != Kind::Edit;
        is_due
    }
}
