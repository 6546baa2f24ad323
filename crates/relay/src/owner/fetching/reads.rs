//! What each kind of work is expected to read. One that is missing here only waits on the main thread, which the
//! simulator's `cold_stores` scripts notice.

use std::cell::RefCell;

use tessellate_storage::{LogSpan, Read, Store, Values};
use tessellate_wire::device::Request;
use tessellate_wire::epoch::{EpochPeerMessage, EpochRequest, Findings, Report, Subject};
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Head, Heads, LogId, Run, head_of};
use tessellate_wire::peer::{DirectoryMessage, PeerMessage};
use tessellate_wire::repair::{Holding, RepairMessage};
use tessellate_wire::{BoardId, DeviceId, GroupId, Topic, TopicKey, encode};

use crate::epochs::{Caller, rehearsals};
use crate::owner::Shared;
use crate::owner::bucket::ReadLogs;
use crate::owner::repair::peer_reads::PULL_BYTES;
use crate::owner::retention::usage::oversized_edits_key;
use crate::owner::serving::backfill::{Due, read_page};
use crate::owner::serving::{last_sent, own_edits};
use crate::owner::topics::hash_at;
use crate::rows::Table;

/// Of a list that a request names. A longer one is refused.
const MAX_TOPICS: usize = 1024;
/// Of what anyone may have grown, so that asking again and again keeps no thread busy.
const MAX_ROWS: usize = 32;
/// A change looks at all of a group's seats.
const MAX_SEATS: usize = 4096;
const LEAST_SHARE_BYTES: usize = 4 << 10;
const OUTLINED_BYTES: usize = 8 << 10;

struct Guess<'a, S> {
    shared: &'a Shared<S>,
    reads: Vec<Read>,
}

/// Notes the reads of a page instead of making them.
#[derive(Default)]
struct Noted(RefCell<Vec<Read>>);

impl<S: Store> Shared<S> {
    pub(super) fn reads_for_request(&self, caller: Caller, request: &Request) -> Vec<Read> {
        let mut guess = Guess { shared: self, reads: Vec::new() };
        for topic in request.topics().take(MAX_TOPICS).filter(|topic| self.cx.owns(topic.shard())) {
            match request {
                Request::Unsubscribe { .. } => continue,
                Request::Submit { .. } | Request::Recall { .. } | Request::Notice { .. } => {
                    guess.append(topic)
                }
                Request::Subscribe { .. } => guess.subscription(topic),
                Request::Resubscribe { .. } => guess.resubscription(topic),
                Request::AskWitnesses { is_routine, .. } => guess.witness(topic, *is_routine),
                Request::AskNews { .. } => guess.news(topic),
                Request::Lookup { .. } => guess.directory(topic),
                &Request::Epoch { group, request: EpochRequest::Fetch { from, .. } } => {
                    guess.missed_epochs(group, from)
                }
                Request::Epoch { group, .. } => guess.epochs(*group),
                Request::AskFenced { board, after, .. } if self.store.is_cold(Values::Large) => {
                    guess.topic(topic);
                    guess.reads.push(own_edits::reads_of_search(*board, caller.device, after));
                }
                _ => guess.topic(topic),
            }
            guess.seat(topic, caller.device);
        }
        guess.reads
    }

    pub(super) fn reads_for_message(&self, message: &PeerMessage) -> Vec<Read> {
        let mut guess = Guess { shared: self, reads: Vec::new() };
        match message {
            PeerMessage::Batch(instalment) => {
                instalment.entries.iter().for_each(|entry| guess.append(entry.topic));
                if instalment.seal.as_ref().is_some_and(|seal| seal.is_outline) {
                    instalment.entries.iter().for_each(|entry| guess.outlined(entry.topic, &entry.run));
                }
            }
            PeerMessage::AskWitness { topic, asker, .. } => guess.witness(*topic, asker.pace == Pace::Lazy),
            PeerMessage::Witness { witness, .. } => guess.topic(witness.statement.topic),
            PeerMessage::AskNews { groups, .. } => {
                groups.iter().take(MAX_TOPICS).for_each(|known| guess.news(Topic::Group(known.group)))
            }
            PeerMessage::AskListing(question) => guess.directory(Topic::Keys(question.user)),
            PeerMessage::Directory(DirectoryMessage::Check { check, .. }) => {
                guess.directory(Topic::Keys(check.user))
            }
            // It must not come after an epoch that removes the device, so it does not wait while one is being made.
            PeerMessage::LastSent { board, device, .. } if !self.epochs.is_busy(board.group) => {
                let topic = Topic::Board(*board);
                guess.topic(topic);
                guess.seat(topic, *device);
                guess.snapshots(topic);
                guess.row(Table::LastSent, &last_sent::id(*board, *device));
            }
            PeerMessage::Repair(RepairMessage::Changes(changes)) => {
                changes.holdings.iter().for_each(|holding| guess.holding(holding))
            }
            PeerMessage::Repair(RepairMessage::Pulled { pages, .. }) => {
                pages.iter().take(MAX_TOPICS).for_each(|page| guess.append(page.holding.topic))
            }
            PeerMessage::Repair(RepairMessage::AskDates(boards)) => boards
                .iter()
                .take(MAX_TOPICS)
                .for_each(|board| guess.row(Table::Boards, &Topic::Board(*board).key())),
            PeerMessage::Epoch(message) if self.store.is_cold(Values::Large) => guess.recovery(message),
            _ => {}
        }
        guess.reads
    }

    /// The asker names about as many topics as fill its answer.
    pub(in crate::owner) fn reads_for_pull(&self, cursors: &[(Topic, Heads)]) -> Vec<Read> {
        let mut guess = Guess { shared: self, reads: Vec::new() };
        let max_bytes =
            (2 * PULL_BYTES / cursors.len().max(1)).clamp(LEAST_SHARE_BYTES, PULL_BYTES + LEAST_SHARE_BYTES);
        for (topic, cursor) in cursors.iter().take(MAX_TOPICS).filter(|_| self.store.is_cold(Values::Large)) {
            guess.topic(*topic);
            if let Topic::Intents(group) = topic {
                guess.row(Table::Cuts, &group.0);
            }
            if let Topic::Board(board) = topic {
                [Table::Snapshots, Table::Proposed]
                    .into_iter()
                    .for_each(|it| guess.row(it, &board.to_bytes()));
            }
            let Some(state) = self.logs.get(topic) else {
                guess.reads.push(Read::Records { topic: *topic, cursor: cursor.clone(), max_bytes });
                continue;
            };
            let noted = Noted::default();
            read_page(&noted, topic, &state.logs, cursor, max_bytes);
            guess.reads.extend(noted.0.into_inner());
        }
        guess.reads
    }

    pub(in crate::owner) fn reads_for_listing(&self, topics: &[Topic]) -> Vec<Read> {
        let mut guess = Guess { shared: self, reads: Vec::new() };
        topics.iter().for_each(|topic| guess.topic(*topic));
        guess.reads
    }

    pub(in crate::owner) fn reads_for_fences(&self, boards: &[BoardId]) -> Vec<Read> {
        let mut guess = Guess { shared: self, reads: Vec::new() };
        for board in boards {
            guess.append(Topic::Board(*board));
            guess.snapshots(Topic::Board(*board));
            guess.row(Table::Authors, &board.to_bytes());
        }
        guess.reads
    }

    pub(super) fn reads_of_rows(&self, keys: impl Iterator<Item = Vec<u8>>) -> Vec<Read> {
        keys.take_while(|_| self.store.is_cold(Values::Small)).map(Read::Row).collect()
    }

    pub(super) fn reads_for_page(&self, due: &Due) -> Vec<Read> {
        let noted = Noted::default();
        if self.store.is_cold(Values::Large)
            && !due.has_waited_for_disk
            && let Some(state) = self.logs.get(&due.fetch.topic)
        {
            due.fetch.read(&noted, &state.logs);
        }
        noted.0.into_inner()
    }
}

impl<S: Store> Guess<'_, S> {
    /// What loading it and its group takes.
    fn topic(&mut self, topic: Topic) {
        let first_board = topic.group().map(Topic::of_group).filter(|first| *first != topic);
        for topic in first_board.into_iter().chain([topic]) {
            if self.is_cold() && self.shared.logs.get(&topic).is_none() {
                self.reads.push(Read::Logs(topic));
                topic.group().into_iter().for_each(|group| self.row(Table::Standing, &group.0));
                if let Some(board) = topic.board().filter(|board| !board.is_first()) {
                    self.row(Table::Purged, &board.to_bytes());
                }
                match topic {
                    Topic::Blob(..) | Topic::Keys(_) | Topic::Inbox(_) => {
                        self.row(Table::Released, &topic.key())
                    }
                    Topic::Board(board) if !board.is_first() => self.row(Table::Authors, &board.to_bytes()),
                    _ => {}
                }
            }
        }
    }

    fn seat(&mut self, topic: Topic, device: DeviceId) {
        let Some(group) = topic.group().filter(|_| self.is_cold()) else { return };
        let state = self.shared.logs.get(&Topic::of_group(group));
        if state.is_none_or(|state| state.group.access.binary_search_by(|(id, _)| id.cmp(&device)).is_err()) {
            self.row(Table::Seats, &[&group.0[..], &encode(&device)].concat());
        }
    }

    fn append(&mut self, topic: Topic) {
        if let Topic::Intents(group) = topic {
            self.epochs(group);
        }
        if !self.is_cold() {
            return;
        }
        // One that has taken a record since it was loaded reads little more.
        if let Some(state) = self.shared.logs.get(&topic).filter(|state| state.noted_era > 0) {
            if matches!(topic, Topic::Board(_)) && state.listed_until <= self.shared.cx.now() {
                self.row(Table::Boards, &topic.key());
            }
            return;
        }
        self.topic(topic);
        self.snapshots(topic);
        let Some(group) = topic.group() else { return };
        self.row(Table::Usage, &topic.key());
        if let Topic::Board(board) = topic {
            self.row(Table::Boards, &topic.key());
            if !board.is_first() {
                self.row(Table::Boards, &group.0);
            }
        }
    }

    fn subscription(&mut self, topic: Topic) {
        self.topic(topic);
        self.snapshots(topic);
        let Some(group) = topic.group() else { return };
        [Table::Attention, Table::Embargoes].into_iter().for_each(|table| self.row(table, &group.0));
        match topic {
            Topic::Board(_) => self.row(Table::Joins, &group.0),
            _ => self.rows(Table::Proposed, group),
        }
    }

    /// Most subscriptions that are taken over find nothing to tell.
    fn resubscription(&mut self, topic: Topic) {
        match topic {
            Topic::Board(board) if board.is_first() => {
                self.topic(topic);
                self.row(Table::Attention, &board.group.0);
                self.row(Table::Proposed, &board.to_bytes());
            }
            _ => self.subscription(topic),
        }
    }

    /// What tells whether a snapshot is due.
    fn snapshots(&mut self, topic: Topic) {
        topic.group().into_iter().for_each(|group| self.row(Table::Usage, &group.0));
        if let Topic::Board(board) = topic {
            self.row(Table::Snapshots, &board.to_bytes());
            self.row(Table::Retained, &topic.key());
            self.row(Table::Usage, &oversized_edits_key(board));
        }
    }

    fn witness(&mut self, topic: Topic, is_routine: bool) {
        self.topic(topic);
        if let Topic::Board(board) = topic
            && !is_routine
            && self.shared.logs.get(&topic).is_none_or(|state| state.confirmed_snapshots.is_none())
        {
            self.row(Table::Snapshots, &board.to_bytes());
        }
    }

    fn news(&mut self, topic: Topic) {
        let Some(group) = topic.group() else { return };
        self.topic(Topic::of_group(group));
        self.rows(Table::Edited, group);
        self.row(Table::Boards, &Topic::of_group(group).key());
    }

    fn directory(&mut self, topic: Topic) {
        if self.shared.store.is_cold(Values::Large) {
            self.reads.push(Read::rehearsed(move |store| super::rehearsals::directory(store, topic)));
        }
    }

    /// An intent reaches every relay well before the votes on it do.
    fn epochs(&mut self, group: GroupId) {
        if self.shared.store.is_cold(Values::Large) && !self.shared.epochs.is_busy(group) {
            use Table::*;
            self.append(Topic::of_group(group));
            for board in self.shared.audiences.boards_of(group).into_iter().take(MAX_ROWS) {
                self.topic(Topic::Board(board));
                self.snapshots(Topic::Board(board));
            }
            self.reads.push(Read::rehearsed(move |store| rehearsals::change(store, group)));
            for table in [Attention, Scarce, Withheld, Forks, Cuts, Joins, Embargoes, Removals, Kept] {
                self.row(table, &group.0);
            }
            let topics =
                [Topic::of_group(group), Topic::Intents(group), Topic::Lifts(group), Topic::Group(group)];
            let is_cold = self.is_cold();
            self.reads.extend(topics.into_iter().filter(|_| is_cold).map(Read::Logs));
            [Intents, Losses, Resets, LastSent, Authors, Edited]
                .into_iter()
                .for_each(|table| self.rows(table, group));
            self.rows_from(Seats, &group.0, &group.0, MAX_SEATS);
            // There are none unless a relay is away.
            self.rows_from(Pledges, &[], &[], MAX_ROWS);
        }
    }

    /// A busy group's members share the pages that they ask for, so those are fetched for each only if all else is cold too.
    fn missed_epochs(&mut self, group: GroupId, from: u64) {
        self.epochs(group);
        if self.is_cold() || self.shared.store.is_cold(Values::Large) && !self.shared.epochs.is_busy(group) {
            self.reads.push(Read::rehearsed(move |store| rehearsals::page_for_device(store, group, from)));
        }
    }

    /// The questions and pages of a node that catches up. Ballots never wait.
    fn recovery(&mut self, message: &EpochPeerMessage) {
        use EpochPeerMessage::{AskKept, Fetch, Holds, Kept, Recover};
        match *message {
            Recover { subject: Subject::From(from), .. }
            | AskKept(Subject::From(from))
            | EpochPeerMessage::Report(Report { findings: Findings::Page { from, .. }, .. })
            | Kept { findings: Findings::Page { from, .. }, .. } => {
                self.rows_from(Table::Acceptors, &from.0, &[], rehearsals::PAGE_GROUPS + 1);
                self.rows_from(Table::Assents, &from.0, &[], MAX_ROWS);
            }
            Recover { subject: Subject::Group(group), .. }
            | AskKept(Subject::Group(group))
            | Holds { group, .. }
                if !self.shared.epochs.is_busy(group) =>
            {
                use Table::{Acceptors, Assents, Attention, Scarce, Standing, Withheld};
                self.reads.push(Read::rehearsed(move |store| rehearsals::history(store, group, u64::MAX)));
                [Standing, Acceptors, Assents, Attention, Scarce, Withheld]
                    .into_iter()
                    .for_each(|it| self.row(it, &group.0))
            }
            Fetch { group, from } if !self.shared.epochs.is_busy(group) => {
                self.topic(Topic::of_group(group));
                self.reads.push(Read::rehearsed(move |store| rehearsals::history(store, group, from)));
            }
            _ => {}
        }
    }

    /// An outline is compared with the records here.
    fn outlined(&mut self, topic: Topic, &Run { log, after, .. }: &Run) {
        let may_be_here =
            self.shared.logs.get(&topic).is_none_or(|state| after.position < state.head(log).position);
        if may_be_here && self.shared.store.is_cold(Values::Large) {
            self.reads.push(Read::Run { topic, log, position: after.position, max_bytes: OUTLINED_BYTES });
        }
    }

    /// A peer's heads are compared with the hashes here.
    fn holding(&mut self, Holding { topic, heads, .. }: &Holding) {
        let topic = *topic;
        self.topic(topic);
        let is_behind = |logs: &[LogSpan], (log, head): &(LogId, Head)| {
            logs.iter().any(|span| span.log == *log && head.position < span.head.position)
        };
        match self.shared.logs.get(&topic) {
            Some(state) if self.shared.store.is_cold(Values::Large) => {
                let behind = heads.iter().take(MAX_ROWS).filter(|head| is_behind(&state.logs, head));
                self.reads.extend(behind.map(|&(log, head)| Read::Run {
                    topic,
                    log,
                    position: head.position,
                    max_bytes: 1,
                }));
            }
            None if self.is_cold() => {
                let heads = heads.clone();
                self.reads.push(Read::rehearsed(move |store| {
                    for span in store.logs(&topic) {
                        hash_at(store, &topic, &span, head_of(&heads, span.log).position);
                    }
                }));
            }
            _ => {}
        }
    }

    fn row(&mut self, table: Table, id: &[u8]) {
        if self.is_cold() {
            self.reads.push(Read::Row(table.key(id)));
        }
    }

    fn rows(&mut self, table: Table, group: GroupId) {
        self.rows_from(table, &group.0, &group.0, MAX_ROWS);
    }

    fn rows_from(&mut self, table: Table, first: &[u8], prefix: &[u8], limit: usize) {
        if self.is_cold() {
            let end = [&table.key(prefix)[..], &[u8::MAX; TopicKey::MAX_BYTES]].concat();
            self.reads.push(Read::Rows { keys: table.key(first)..end, limit });
        }
    }

    fn is_cold(&self) -> bool {
        self.shared.store.is_cold(Values::Small)
    }
}

impl ReadLogs for Noted {
    fn read_log(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Option<Run> {
        self.0.borrow_mut().push(Read::Run { topic: *topic, log, position, max_bytes });
        None
    }
}
