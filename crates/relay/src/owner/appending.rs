//! Making logs grow, and telling the parts that act on what is appended.

use tessellate_storage::Store;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{Hash, Topic};

use super::Owner;

/// A run joins a batch whole, which must still fit a frame.
const FULL_RUN_BYTES: usize = 2 << 20;
/// The store finds a hash inside an append by hashing from its start, and a few bytes can ask for one.
const FULL_PIECE_BYTES: usize = 64 << 10;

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
        let digests = Record::digests(records.iter().map(|record| (&topic, record)));
        self.settle_fences(&topic);
        let log = self.origin.log_to_continue(&mut self.shared);
        let run = Run { log, after: self.shared.topic(&topic).head(log), records };
        let head = self.origin.add(&mut self.shared, &mut self.pledges, topic, &run, &digests, session);
        self.shared.cx.counters.records_taken += head.position - run.after.position;
        self.append(&topic, &run, &digests, head, session);
    }

    /// Has the peers sign once more for a run that is stored here, in any relay's log.
    pub(super) fn vouch_again(&mut self, topic: Topic, run: &Run, session: u64) {
        let digests = Record::digests(run.records.iter().map(|record| (&topic, record)));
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

    /// The one place where a log takes records. `head` is the head after `run`.
    pub(super) fn append(
        &mut self,
        topic: &Topic,
        run: &Run,
        digests: &[Hash],
        head: Head,
        author: Option<u64>,
    ) {
        self.settle_fences(topic);
        let state = self.shared.topic(topic);
        assert!(state.head(run.log) == run.after, "a run must continue its log");
        state.advance(run.log, head);
        state.recent.note(run, digests);
        let likely_audience = state.likely_audience;
        self.feed.note_change(&mut self.shared, topic);
        let usage = self.shared.weigh(topic, &run.records, digests, author);
        self.shared.count_usage(topic, usage);
        store_in_pieces(&mut self.shared.store, topic, run, digests, head);
        // Ahead of the rest, which can lead to a new epoch.
        if let Topic::Board(board) = *topic {
            for bytes in run.records.iter() {
                if let Some(Header { kind: Kind::Edit, author, .. }) = Header::of(bytes) {
                    self.shared.note_author(board, Some(author));
                    self.list_board(board, Some(bytes));
                }
            }
        }
        for bytes in run.records.iter() {
            match *topic {
                Topic::Board(board) => {
                    Header::of(bytes).inspect(|header| self.inspect_board_record(board, header, bytes));
                }
                Topic::Intents(group) => match Record::parse(bytes) {
                    Ok(Record::Authored(record)) => {
                        self.run_epochs(|epochs, host| epochs.handle_intent(host, group, &record))
                    }
                    Ok(Record::Cut(_)) => self.cuts.note_appended(group, bytes),
                    _ => {}
                },
                Topic::Blob(board, blob) => {
                    self.shared.pin(*topic, bytes);
                    Header::of(bytes).inspect(|header| {
                        if header.kind == Kind::Retired {
                            let state = self.shared.topic(&Topic::Board(board));
                            (state.covered, state.history) = (None, None);
                        }
                        self.shared.note_upload(board, blob, header, bytes);
                        self.snapshot_questions.inspect_chunk(
                            &mut self.shared,
                            board,
                            blob,
                            header,
                            bytes.len(),
                        )
                    });
                }
                Topic::Keys(user) => self.carrying.inspect(&mut self.shared, user, bytes),
                Topic::Inbox(_) | Topic::Group(_) => break,
            }
        }
        if let Some(audience) = self.shared.audiences.find(topic, likely_audience) {
            self.shared.topic(topic).likely_audience = audience;
            self.shared.audiences.deliver(audience, run, author, self.shared.cx.now());
        }
    }
}

fn store_in_pieces(store: &mut impl Store, topic: &Topic, run: &Run, mut digests: &[Hash], head: Head) {
    if run.records.0.len() <= FULL_PIECE_BYTES {
        return store.append(topic, run, head);
    }
    let (mut after, mut rest) = (run.after, run.records.clone());
    while !rest.0.is_empty() {
        let count = count_to_fill(&rest, FULL_PIECE_BYTES);
        let ((records, later), end) = (rest.split_at(count), after.followed_by(&digests[..count]));
        store.append(topic, &Run { log: run.log, after, records }, end);
        (after, rest, digests) = (end, later, &digests[count..]);
    }
}

/// How many of the first records reach this size, or fill a batch.
fn count_to_fill(records: &Records, full_bytes: usize) -> usize {
    let mut bytes = 0;
    let has_room = |record: &&[u8]| {
        bytes += record.len();
        bytes - record.len() < full_bytes
    };
    records.iter().take(MAX_BATCH_RECORDS).take_while(has_room).count()
}
