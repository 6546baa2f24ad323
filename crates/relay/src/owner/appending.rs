//! Making logs grow, and telling the parts that act on what is appended.

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::log::{Head, Records, Run};
use tessellate_wire::record::{Header, Record};
use tessellate_wire::{Hash, Topic};

use super::Owner;

impl<S: Store> Owner<S> {
    pub(super) fn take_all(&mut self, topic: Topic, mut records: Records, session: Option<u64>) {
        while records.iter().nth(MAX_BATCH_RECORDS).is_some() {
            let (first, rest) = records.split_at(MAX_BATCH_RECORDS);
            self.take(topic, first, session);
            records = rest;
        }
        if !records.0.is_empty() {
            self.take(topic, records, session);
        }
    }

    /// Appends at most a batch of records to this relay's log of the topic.
    pub(super) fn take(&mut self, topic: Topic, records: Records, session: Option<u64>) {
        let digests = Record::digests(records.iter().map(|record| (&topic, record)));
        self.take_hashed(topic, records, &digests, session);
    }

    pub(super) fn take_hashed(
        &mut self,
        topic: Topic,
        records: Records,
        digests: &[Hash],
        session: Option<u64>,
    ) {
        let log = self.origin.log_to_continue(&mut self.shared);
        let run = Run { log, after: self.shared.topic(&topic).head(log), records };
        let head = self.origin.add(&mut self.shared, &mut self.pledges, topic, &run, digests, session);
        self.shared.cx.counters.records_taken += head.position - run.after.position;
        self.append(&topic, &run, head, session);
    }

    /// Has the peers sign once more for a run that is stored here, in any relay's log.
    pub(super) fn vouch_again(&mut self, topic: Topic, run: &Run, session: u64) {
        let digests = Record::digests(run.records.iter().map(|record| (&topic, record)));
        self.origin.add(&mut self.shared, &mut self.pledges, topic, run, &digests, Some(session));
        self.shared.cx.counters.records_repeated += digests.len() as u64;
    }

    /// The one place where a log grows. `head` is the head after `run`.
    pub(super) fn append(&mut self, topic: &Topic, run: &Run, head: Head, author: Option<u64>) {
        let state = self.shared.topic(topic);
        assert!(state.head(run.log) == run.after, "a run must continue its log");
        match state.logs.iter_mut().find(|span| span.log == run.log) {
            Some(span) => span.head = head,
            None => state.logs.push(LogSpan { log: run.log, base: Head::START, head }),
        }
        state.recent.note(run);
        let likely_audience = state.likely_audience;
        self.feed.note_change(&mut self.shared, topic);
        self.shared.count_usage(topic, run.records.0.len());
        self.shared.store.append(topic, run, head);
        for bytes in run.records.iter() {
            match *topic {
                Topic::Board(group) => {
                    Header::of(bytes).inspect(|header| self.inspect_board_record(group, header, bytes));
                }
                Topic::Intents(group) => match Record::parse(bytes) {
                    Ok(Record::Authored(record)) => {
                        self.run_epochs(|epochs, host| epochs.handle_intent(host, group, &record))
                    }
                    Ok(Record::Cut(_)) => self.cuts.note_appended(group, bytes),
                    _ => {}
                },
                Topic::Blob(group, _) => {
                    Header::of(bytes).inspect(|header| {
                        self.snapshot_questions.inspect_chunk(&mut self.shared, group, header, bytes.len())
                    });
                }
                Topic::Keys(user) => self.carrying.inspect(&mut self.shared, &self.follower, user, bytes),
                Topic::Inbox(_) => break,
            }
        }
        if let Some(audience) = self.shared.audiences.find(topic, likely_audience) {
            self.shared.topic(topic).likely_audience = audience;
            self.shared.audiences.deliver(audience, run, author, self.shared.cx.now());
        }
    }
}
