//! Devices' requests: who may ask what.

use tessellate_storage::Store;
use tessellate_wire::device::{Freeing, Interest, Opening, Operation, Request, Stub, ToDevice};
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::limits::{MAX_RECALLED_RECORDS, MAX_RECORD_BYTES};
use tessellate_wire::link::{Pace, Up};
use tessellate_wire::log::{Heads, Records, head_of};
use tessellate_wire::record::{Authored, Header, Kind, Record};
use tessellate_wire::retired::is_mark;
use tessellate_wire::{BoardId, GroupId, Refusal, Topic};

use super::audiences::Seat;
use super::downlinks::LinkNumber;
use crate::epochs::{Access, Caller};
use crate::owner::Owner;
use crate::owner::lookahead::Coming;
use crate::owner::replication::rereading::Rereading;
use crate::owner::retention::allowances::{charge_group, charge_handed_in};
use crate::owner::revocations::SUSPENDED;
use crate::timers::RATE_BURST;

/// Past this many refused topics, the owner forgets a session and all its subscriptions.
const MAX_BLOCKED_TOPICS: usize = 100_000;
/// Few enough that they are still in the processor's cache after the look ahead.
const UPS_AT_ONCE: usize = 128;
/// A submission of up to this many is appended as one run.
const SHORT_RECORDS: usize = 32;

impl<S: Store> Owner<S> {
    /// Empties `messages`.
    pub fn handle_ups(&mut self, link: LinkNumber, messages: &mut Vec<Up>) {
        let mut messages = messages.drain(..);
        while !messages.as_slice().is_empty() {
            let topics = messages.as_slice().iter().take(UPS_AT_ONCE).filter_map(live_topic);
            let (lookahead, mut live) = (self.shared.look_ahead(topics), 0);
            for message in messages.by_ref().take(UPS_AT_ONCE) {
                if live_topic(&message).is_some() {
                    self.shared.step_to(&lookahead, live);
                    live += 1;
                }
                self.handle_up(link, message);
            }
        }
    }

    fn handle_up(&mut self, link: LinkNumber, message: Up) {
        match message {
            Up::Closed { session } => {
                self.end_fetching_for(link.session(session));
                self.shared.audiences.forget(link.session(session));
                self.shared.note_last_sent();
                self.waiting.remove(link.session(session));
                self.backfill.forget(link.session(session));
            }
            Up::Unknown(body) => {
                self.shared.cx.counters.unknown_messages += 1;
                if let Some((session, request)) = Up::unknown_request(&body) {
                    let answer = ToDevice::Unsupported(Box::new(request));
                    self.shared.audiences.links.reply(link.session(session), Pace::Now, &answer);
                }
            }
            Up::Rest => self.shared.audiences.links.rest(link),
            Up::Bridge { late, viewers } => viewers
                .into_iter()
                .for_each(|it| self.bridges.add(link, Some(late), it, self.shared.cx.now())),
            Up::Unbridge { late } => self.bridges.end(link, late),
            Up::LateViewer => self.handle_late_viewer(),
            Up::PassedOn { bytes } => self.backfill.handle_passed_on(link, bytes as usize),
            Up::Request { session, device, user, request } => {
                let caller = Caller { session: link.session(session), device, user };
                let followed = match &request {
                    Request::Subscribe { topic: Topic::Board(board), opening: Some(it), .. }
                        if it.was_live =>
                    {
                        Some(*board)
                    }
                    _ => None,
                };
                self.admit(caller, request);
                followed.into_iter().for_each(|board| self.bridge_if_waiting(caller, board));
            }
        }
    }

    pub(super) fn serve(&mut self, caller: Caller, request: Request) {
        if let Some(request) = self.unless_cold_request(caller, request) {
            self.serve_fetched(caller, request);
        }
    }

    pub(in crate::owner) fn serve_fetched(&mut self, caller: Caller, request: Request) {
        let (topic, operation) = (request.topic(), request.operation());
        if let Err(refusal) = self.handle_request(caller, request) {
            if operation == Operation::Submit
                && self.shared.audiences.block(topic, caller.session) > MAX_BLOCKED_TOPICS
            {
                self.shared.audiences.forget(caller.session);
            } else {
                self.shared.refuse(caller.session, topic, operation, refusal);
            }
        }
        self.shared.note_last_sent();
    }

    pub(super) fn check_reader(&mut self, caller: Caller, topic: Topic) -> Result<(), Refusal> {
        match topic {
            Topic::Board(BoardId { group, .. })
            | Topic::Intents(group)
            | Topic::Group(group)
            | Topic::Lifts(group)
            | Topic::Blob(BoardId { group, .. }, _) => {
                self.check_access(caller, group, Access::Read)?;
                if self.shared.epochs.is_suspended(group, caller.device) {
                    return Err(SUSPENDED);
                }
                self.shared.check_unpurged(topic)?;
                let is_sure = self.shared.with_epochs(|epochs, host| epochs.knows_readers(host, group));
                if is_sure { Ok(()) } else { Err(Refusal::Later { retry_ms: 200 }) }
            }
            Topic::Inbox(user) if user != caller.user => Err(Refusal::NotMember { epoch: None }),
            Topic::Inbox(_) | Topic::Keys(_) => self.shared.check_unended(topic),
        }
    }

    pub(super) fn check_owned(&self, topic: Topic) -> Result<(), Refusal> {
        if self.shared.cx.owns(topic.shard()) { Ok(()) } else { Err(Refusal::Later { retry_ms: 500 }) }
    }

    fn handle_request(&mut self, caller: Caller, request: Request) -> Result<(), Refusal> {
        if !matches!(request, Request::AskNews { .. } | Request::Resubscribe { .. }) {
            self.check_owned(request.topic())?;
        }
        match request {
            Request::Submit { topic, records, resend, frees } => {
                if !self.shared.audiences.stays_blocked(&topic, caller.session, resend) {
                    self.submit(caller, topic, records, resend, frees)?;
                }
            }
            Request::Recall { topic, stubs } => self.recall(caller, topic, &stubs)?,
            Request::Notice { board, record } => self.take_notice(caller, board, &record)?,
            Request::AskFenced { board, from, covers_all, after } => {
                self.settle_fences(&Topic::Board(board));
                self.shared.show_fenced(caller, board, from, covers_all, after)?
            }
            Request::Subscribe { topic, interest, opening } => {
                self.subscribe(caller, topic, interest, opening)?
            }
            Request::Unsubscribe { topic } => {
                self.shared.audiences.unsubscribe(topic, caller.session);
                // The session was spared the hint at this board's last edit, and needs one at the next.
                topic.board().into_iter().for_each(|board| self.shared.list_at_next_edit(board));
            }
            Request::Resubscribe { topics } => self.resubscribe(caller, &topics)?,
            Request::AskNews { relay, nonce, groups } => self.ask_for_news(caller, relay, nonce, &groups)?,
            Request::Fetch { topic, cursor, max_bytes } => match (self.check_reader(caller, topic), topic) {
                (Err(refusal @ Refusal::NotMember { .. }), Topic::Board(board)) => {
                    self.shared.send_again(caller, board, cursor, max_bytes, refusal)?
                }
                (Err(refusal @ Refusal::NotMember { .. }), Topic::Blob(board, blob)) => {
                    self.shared.send_blob_again(caller, (board, blob), cursor, refusal)?
                }
                (Err(refusal), _) => return Err(refusal),
                (_, Topic::Inbox(_)) => self.vet_inbox_fetch(caller, cursor, max_bytes)?,
                _ => {
                    self.check_embargo(caller.device, topic)?;
                    self.check_newcomers_fetch(caller.device, topic, &cursor)?;
                    self.backfill.queue(&mut self.shared, caller, topic, cursor, max_bytes)?
                }
            },
            Request::AskWitnesses { topic, nonce, relays, is_routine } => {
                self.check_reader(caller, topic)?;
                self.ask_witnesses(caller.session, topic, nonce, relays, is_routine);
            }
            Request::Prompt { board, relays } => {
                self.check_reader(caller, Topic::Board(board))?;
                self.prompt(Topic::Board(board), relays);
            }
            Request::Presence { board, record, waited_ms } => {
                self.check_access(caller, board.group, Access::Read)?;
                self.shared.take_presence(caller, board, record, waited_ms)?;
            }
            Request::AskPresence { board, bases } => {
                self.check_reader(caller, Topic::Board(board))?;
                self.shared.send_bases(caller.session, board, &bases)?;
            }
            Request::Lookup { user, nonce, breadth } => self.look_up(caller, user, nonce, breadth)?,
            Request::Epoch { .. } if self.is_disk_overflowing => {
                return Err(Refusal::Later { retry_ms: 1000 });
            }
            Request::Epoch { group, request } => {
                if matches!(request, EpochRequest::Create(_)) && self.shared.group(group).epoch().is_none() {
                    charge_group(&mut self.shared, caller)?;
                }
                self.run_epochs(|epochs, host| epochs.handle_request(host, caller, group, request));
            }
        }
        Ok(())
    }

    fn submit(
        &mut self,
        caller: Caller,
        topic: Topic,
        records: Records,
        resend: bool,
        frees: Option<Freeing>,
    ) -> Result<(), Refusal> {
        if !records.is_well_formed() {
            return Err(Refusal::Malformed("a record's length runs past the end".into()));
        }
        match topic {
            Topic::Intents(group) => return self.submit_intents(caller, group, &records),
            Topic::Keys(user) if user == caller.user => return self.submit_keys_mail(caller, records),
            _ => self.check_submission(caller, topic, &records, frees)?,
        }
        if resend || self.shared.topic(&topic).recent.may_repeat(caller.session) {
            self.take_again(caller, topic, &records);
        } else if (1..=SHORT_RECORDS).contains(&records.iter().take(SHORT_RECORDS + 1).count()) {
            self.take(topic, records, Some(caller.session));
        } else {
            self.take_all(topic, records, Some(caller.session));
        }
        Ok(())
    }

    fn take_notice(&mut self, caller: Caller, board: BoardId, record: &[u8]) -> Result<(), Refusal> {
        if Header::of(record).is_none_or(|header| header.kind == Kind::Edit) {
            return Err(Refusal::Malformed("this record is no notice".into()));
        }
        let (topic, records) = (Topic::Board(board), Records::one(record));
        self.check_submission(caller, topic, &records, None)?;
        self.take_all(topic, records, None);
        Ok(())
    }

    fn recall(&mut self, caller: Caller, topic: Topic, stubs: &[Stub]) -> Result<(), Refusal> {
        match topic {
            _ if stubs.len() > MAX_RECALLED_RECORDS => {
                return Err(Refusal::Malformed("only a few records can be recalled at once".into()));
            }
            Topic::Board(board) | Topic::Blob(board, _) => {
                self.check_access(caller, board.group, Access::Write)?
            }
            Topic::Lifts(group) => self.check_access(caller, group, Access::Write)?,
            Topic::Keys(user) if user == caller.user => {}
            _ => return Err(Refusal::Malformed("this topic's records cannot be recalled".into())),
        }
        let rereading = &mut Rereading::default();
        let runs: Vec<_> =
            stubs.iter().filter_map(|stub| self.find_recalled(rereading, &topic, *stub)).collect();
        let records = Records(runs.iter().map(|run| &run.records.0[..]).collect::<Vec<_>>().concat().into());
        self.check_submission(caller, topic, &records, None)?;
        runs.iter().for_each(|run| self.vouch_again(topic, run, caller.session));
        let answer = match topic {
            Topic::Blob(..) => ToDevice::Recalled {
                topic,
                held: Record::digests(records.iter().map(|record| (&topic, record))),
            },
            _ if runs.len() < stubs.len() => ToDevice::Lacks { topic },
            _ => return Ok(()),
        };
        self.shared.audiences.links.reply(caller.session, Pace::Now, &answer);
        Ok(())
    }

    pub(super) fn subscribe(
        &mut self,
        caller: Caller,
        topic: Topic,
        interest: Interest,
        opening: Option<Box<Opening>>,
    ) -> Result<(), Refusal> {
        topic.group().map_or(Ok(()), |group| self.shared.heavy_reads.check(group.0))?;
        let verdict = self.check_reader(caller, topic);
        // A removal evicts only a group's and its boards' listeners, so the other private topics give no more than hints.
        let is_live =
            interest == Interest::Live && matches!(topic, Topic::Board(_) | Topic::Group(_) | Topic::Keys(_));
        if is_live && verdict.is_ok() && self.seat_if_embargoed(caller, topic) {
            return Ok(());
        }
        let verdict =
            verdict.and_then(|()| if is_live { self.check_newcomer(caller.device, topic) } else { Ok(()) });
        let is_member = verdict.is_ok();
        if is_member {
            self.settle_fences(&topic);
            self.shared.audiences.seat(
                topic,
                caller,
                if is_live { Seat::Live } else { Seat::Hint { is_told: false } },
            );
            if is_live {
                self.shared.audiences.note_served(&topic, self.shared.cx.now());
                self.bridges.note_subscribed(&topic, caller.device, self.shared.cx.now());
            }
            let snapshots = self.shared.notices_for(caller.device, topic);
            let trimmed = self.shared.trimmed_for(caller.device, topic);
            let retained = self.shared.retained_for(caller, topic);
            let state = self.shared.topic(&topic);
            let (epoch, heads) = (state.epoch(), state.heads());
            let [heads, trimmed] = [heads, trimmed].map(|heads| self.shared.abridge(topic, heads));
            let is_fetching = opening.as_deref().filter(|it| it.max_bytes > 0).is_some_and(
                |Opening { epoch: known, cursor, .. }| {
                    let needs_snapshot =
                        is_behind(cursor, &trimmed) || cursor.is_empty() && !snapshots.0.is_empty();
                    // Only the heads tell the reader what this relay calls each story.
                    let has_stories = cursor.iter().chain(&heads).any(|(log, _)| log.is_branch());
                    is_behind(cursor, &heads) && *known >= epoch && !needs_snapshot && !has_stories
                },
            );
            let heads = ToDevice::Heads { topic, epoch, heads, trimmed, snapshots, retained, is_fetching };
            self.shared.audiences.links.reply(caller.session, Pace::Now, &heads);
            if let Some(Opening { cursor, max_bytes, nonce, relays, is_routine, .. }) = opening.map(|it| *it)
            {
                let fetch = Request::Fetch { topic, cursor, max_bytes };
                if is_fetching && let Err(refusal) = self.handle_request(caller, fetch) {
                    self.shared.refuse(caller.session, topic, Operation::Fetch, refusal);
                }
                self.ask_witnesses(caller.session, topic, nonce, relays, is_routine);
            }
        }
        let (Topic::Board(BoardId { group, .. }) | Topic::Group(group)) = topic else { return verdict };
        if let Err(refusal) = verdict {
            self.shared.audiences.seat(topic, caller, Seat::Waiting);
            self.shared.refuse(caller.session, topic, Operation::Subscribe, refusal);
        }
        self.run_epochs(|epochs, host| epochs.handle_subscribed(host, caller, group));
        match topic.board() {
            _ if !is_member => {}
            Some(board) => self.ask_subscriber(board),
            None => self.ask_newly_come(group),
        }
        if is_member && topic == Topic::of_group(group) {
            self.shared.ask_about_abandoned_embargoes(group, vec![caller]);
        }
        Ok(())
    }

    fn check_access(&mut self, caller: Caller, group: GroupId, needed: Access) -> Result<(), Refusal> {
        let access = self.shared.access(group, caller.device);
        if access >= needed {
            return self.check_briefed(group);
        }
        // The device may know an epoch that this relay has missed.
        self.run_epochs(|epochs, host| epochs.catch_up(host, group, None));
        Err(match self.shared.group(group).epoch() {
            Some(epoch) if access == Access::Read => Refusal::ReadOnly { epoch },
            epoch => Refusal::NotMember { epoch },
        })
    }

    fn check_submission(
        &mut self,
        caller: Caller,
        topic: Topic,
        records: &Records,
        frees: Option<Freeing>,
    ) -> Result<(), Refusal> {
        let count = self.check_records(caller, topic, records)?;
        topic.board().map_or(Ok(()), |board| self.shared.check_board_limit(board))?;
        self.check_quota(caller.device, topic, records, frees)?;
        self.charge(caller, topic, records, count)
    }

    /// Returns how many there are.
    pub(super) fn check_records(
        &mut self,
        caller: Caller,
        topic: Topic,
        records: &Records,
    ) -> Result<u64, Refusal> {
        if self.reserve.is_reached() && !matches!(topic, Topic::Intents(_) | Topic::Keys(_) | Topic::Lifts(_))
        {
            return Err(Refusal::DiskFull);
        }
        if self.origin.is_saturated()
            || self.disk_behind_since.is_some()
            || !self.shared.when_synced.has_synced()
        {
            return Err(Refusal::Later { retry_ms: 50 });
        }
        let (now, per_s) = (self.shared.cx.now(), self.shared.cx.limits.group_records_per_s.into());
        self.shared.check_unpurged(topic)?;
        self.shared.check_unended(topic)?;
        if matches!(topic, Topic::Blob(..)) && self.shared.topic(&topic).is_released {
            return Err(Refusal::Gone);
        }
        // Only what is taken counts against a group, or a stranger could use up its budget.
        self.shared.topic(&rated_as(topic)).records.try_spend(now, 0, per_s, RATE_BURST)?;
        let mut count = 0;
        for bytes in records.iter() {
            if let Topic::Blob(board, _) = topic {
                self.shared.heavy_reads.check(board.group.0)?;
            }
            self.check_record(caller, topic, bytes, count)?;
            count += 1;
        }
        Ok(count)
    }

    pub(super) fn charge(
        &mut self,
        caller: Caller,
        topic: Topic,
        records: &Records,
        count: u64,
    ) -> Result<(), Refusal> {
        // A directory stores no repeat, and a device that reaches one relay repeats for as long as that lasts.
        if !(matches!(topic, Topic::Keys(_))
            && records.iter().all(|it| self.find_stored(&topic, it).is_some()))
        {
            self.allowances.charge_records(&mut self.shared, caller, topic, count, records.0.len())?;
        }
        let (now, per_s) = (self.shared.cx.now(), self.shared.cx.limits.group_records_per_s.into());
        self.shared.topic(&rated_as(topic)).records.spend(now, count, per_s);
        Ok(())
    }

    fn check_record(&mut self, caller: Caller, topic: Topic, bytes: &[u8], nth: u64) -> Result<(), Refusal> {
        if bytes.len() > MAX_RECORD_BYTES {
            return Err(Refusal::TooLarge { what: "a record".into(), limit: MAX_RECORD_BYTES as u64 });
        }
        let misplaced =
            || Refusal::Malformed("this device cannot put this kind of record in this topic".into());
        let record = match (Record::parse(bytes).map_err(|error| Refusal::Malformed(error.0))?, topic) {
            (Record::Authored(record), _) => record,
            (Record::Proof(proof), Topic::Board(board)) => {
                return self.check_proof(caller, board.group, &proof, bytes.len());
            }
            _ => return Err(misplaced()),
        };
        let is_own = record.header.author == caller.device;
        match (topic, record.header.kind) {
            (Topic::Board(board), Kind::Edit)
                if !is_own && self.shared.access(board.group, caller.device) == Access::Read =>
            {
                self.check_handed_in(caller, board.group, topic, &record, bytes.len())
            }
            (Topic::Board(board), Kind::Edit) => self.check_access(caller, board.group, Access::Write),
            (Topic::Blob(board, blob), _)
                if self.shared.would_alter_snapshot(board, blob, &record.header) =>
            {
                Err(Refusal::Gone)
            }
            (Topic::Board(board), Kind::Snapshot | Kind::Disclosure)
            | (Topic::Blob(board, _), Kind::Chunk | Kind::Retired)
                if is_own =>
            {
                self.check_access(caller, board.group, Access::Write)
            }
            (Topic::Board(board), Kind::Objection) if is_own && nth == 0 => {
                self.check_access(caller, board.group, Access::Read)?;
                self.check_objection(caller, board, bytes)
            }
            (Topic::Intents(group), Kind::Intent) => {
                self.run_epochs(|epochs, host| epochs.admit_intent(host, caller, group, &record))
            }
            (Topic::Keys(user), Kind::Mail) if is_own && user == caller.user => Ok(()),
            (Topic::Inbox(_), Kind::Mail) if is_own => Ok(()),
            (Topic::Lifts(group), Kind::Mail) if is_own => {
                self.check_access(caller, group, Access::Write)?;
                self.shared.check_lift(group, &record)
            }
            _ => Err(misplaced()),
        }
    }

    /// A viewer may have the only copy of a saved edit. It may hand in what the author could still send itself.
    fn check_handed_in(
        &mut self,
        caller: Caller,
        group: GroupId,
        topic: Topic,
        record: &Authored,
        bytes: usize,
    ) -> Result<(), Refusal> {
        let author = record.header.author;
        self.check_reader(caller, topic)?;
        self.check_access(Caller { device: author, ..caller }, group, Access::Write).map_err(|refusal| {
            match refusal {
                Refusal::NotMember { epoch: Some(epoch) } => Refusal::ReadOnly { epoch },
                refusal => refusal,
            }
        })?;
        charge_handed_in(&mut self.shared, caller, group, &record.header, bytes)?;
        let forged = || Refusal::Malformed("an edit that is handed in is not its author's".into());
        record.is_signed_for(&topic).then_some(()).ok_or_else(forged)
    }

    pub(in crate::owner) fn serve_fetches(&mut self) {
        while let Some(round) = self.backfill.next_round(&self.shared.cx) {
            for due in round {
                let Some(mut due) = self.unless_cold_page(due) else { continue };
                // A device may have been removed while it waited.
                let topic = due.fetch.topic;
                due.callers.retain(|caller| {
                    self.check_reader(*caller, topic)
                        .and_then(|()| self.shared.audiences.links.check_room(caller.session))
                        .map_err(|refusal| {
                            self.shared.refuse(caller.session, topic, Operation::Fetch, refusal)
                        })
                        .is_ok()
                });
                self.backfill.serve(&mut self.shared, due);
            }
        }
    }
}

fn is_behind(cursor: &Heads, heads: &Heads) -> bool {
    heads.iter().any(|named @ (log, head)| !is_mark(named) && head_of(cursor, *log).position < head.position)
}

/// A group's boards share one rate of records.
fn rated_as(topic: Topic) -> Topic {
    if let Topic::Board(board) = topic { Topic::of_group(board.group) } else { topic }
}

fn live_topic(message: &Up) -> Option<(Topic, Coming)> {
    match message {
        Up::Request { request: Request::Submit { topic, .. }, .. } => Some((*topic, Coming::Edit)),
        Up::Request { request: Request::Presence { board, .. }, .. } => {
            Some((Topic::Board(*board), Coming::Cursor))
        }
        _ => None,
    }
}
