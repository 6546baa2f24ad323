//! Making logs grow, and telling the parts that act on what is appended.

use tessellate_storage::Store;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{BlobId, BoardId, GroupId, Hash, Topic};

use super::Owner;
use super::logs::{Appended, count_to_fill};

/// A run joins a batch whole, which must still fit a frame.
const FULL_RUN_BYTES: usize = 2 << 20;

impl<S: Store> Owner<S> {
    pub(super) fn take_all(&mut self, topic: Topic, mut records: Records, session: Option<u64>) {
        while !records.0.is_empty() {
            let (first, rest) = records.split_at(count_to_fill(&records, FULL_RUN_BYTES));
            self.take(topic, first, session);
            records = rest;
        }
    }

    /// Appends at most a batch of records to this relay's log of the topic.
    pub(super) fn take(&mut self, topic: Topic, records: Records, session: Option<u64>) {
        let digests = Record::digests_in(&topic, records.iter());
        self.settle_fences(&topic);
        let log = self.origin.log_to_continue(&mut self.shared);
        let run = Run { log, after: self.shared.topic(&topic).head(log), records };
        let head = self.origin.add(&mut self.shared, &mut self.pledges, topic, &run, &digests, session);
        self.shared.cx.counters.records_taken += head.position - run.after.position;
        self.append(&topic, &run, &digests, head, session);
    }

    /// Has the peers sign once more for a run that is stored here, in any relay's log.
    pub(super) fn vouch_again(&mut self, topic: Topic, run: &Run, session: u64) {
        let digests = Record::digests_in(&topic, run.records.iter());
        self.origin.add(&mut self.shared, &mut self.pledges, topic, run, &digests, Some(session));
        self.shared.cx.counters.records_repeated += digests.len() as u64;
    }

    /// Lets a log begin further on, without the records that a snapshot or a cut stands for.
    pub(super) fn skip_to(&mut self, topic: Topic, log: LogId, base: Head) {
        self.settle_fences(&topic);
        self.shared.trim(topic, log, base);
        self.feed.note_change(&mut self.shared, &topic);
        if let Topic::Board(board) = topic {
            self.shared.note_author(board, None);
            self.list_board(board, None);
        }
    }

    /// Every record that a log takes passes here. `head` is the head after `run`.
    pub(super) fn append(
        &mut self,
        topic: &Topic,
        run: &Run,
        digests: &[Hash],
        head: Head,
        author: Option<u64>,
    ) {
        self.settle_fences(topic);
        self.shared.topic(topic);
        let appended = self.shared.logs.append(&mut self.shared.store, topic, run, digests, head);
        self.feed.note_change(&mut self.shared, topic);
        let usage = self.shared.weigh(&appended, author);
        self.shared.count_usage(topic, usage);
        // These can lead to a new epoch. It is acted on at once, so its removed readers do not get the records.
        self.read_appended(&appended);
        self.bridges.note(topic, run, self.shared.cx.now());
        self.shared.audiences.deliver(&appended, author, self.shared.cx.now());
    }

    fn read_appended(&mut self, &Appended { topic, run: Run { records, .. }, .. }: &Appended) {
        match *topic {
            Topic::Board(board) => self.read_board_records(board, records),
            Topic::Intents(group) => self.read_intents(group, records),
            Topic::Blob(board, blob) => self.read_chunks(board, blob, records),
            Topic::Keys(user) => {
                for bytes in records.iter() {
                    if !self.shared.read_ending(*topic, bytes) {
                        self.carrying.inspect(&mut self.shared, user, bytes);
                    }
                }
            }
            Topic::Lifts(group) => self.read_lifts(group),
            Topic::Inbox(_) | Topic::Group(_) => {}
        }
    }

    fn read_board_records(&mut self, board: BoardId, records: &Records) {
        let authored = || records.iter().filter_map(|bytes| Some((Header::of(bytes)?, bytes)));
        // Ahead of the rest, which can lead to a new epoch.
        for (header, bytes) in authored().filter(|(header, _)| header.kind == Kind::Edit) {
            self.shared.note_author(board, Some(header.author));
            self.list_board(board, Some(bytes));
        }
        for (header, bytes) in authored() {
            self.inspect_board_record(board, &header, bytes);
        }
    }

    fn read_intents(&mut self, group: GroupId, records: &Records) {
        for bytes in records.iter() {
            match Record::parse(bytes) {
                Ok(Record::Authored(record)) => {
                    self.run_epochs(|epochs, host| epochs.handle_intent(host, group, &record))
                }
                Ok(Record::Cut(_)) => self.cuts.note_appended(group, bytes),
                _ => {}
            }
        }
    }

    fn read_chunks(&mut self, board: BoardId, blob: BlobId, records: &Records) {
        for bytes in records.iter() {
            self.shared.pin(Topic::Blob(board, blob), bytes);
            let Some(header) = Header::of(bytes) else { continue };
            if header.kind == Kind::Retired {
                let state = self.shared.topic(&Topic::Board(board));
                (state.covered, state.history) = (None, None);
            }
            self.shared.note_upload(board, blob, &header, bytes);
            self.snapshot_questions.inspect_chunk(&mut self.shared, board, blob, &header, bytes.len());
        }
    }
}
