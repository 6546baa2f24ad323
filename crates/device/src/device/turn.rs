//! The end of a turn: every part does what is due, and the results are stored and sent together.

use std::time::Duration;

use bytes::Bytes;
use tessellate_wire::bridge::MAX_BOARDS;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::parts::WHOLE_BYTES;
use tessellate_wire::{BoardId, Clock, Time, Topic};

use super::Device;
use crate::blob::{self, Download, Progress};
use crate::board::{Board, stored_kept};
use crate::context::{Errand, Standing};
use crate::membership::{self, Host};
use crate::outbox::{Cargo, Permit};
use crate::reading::mailbox::Mailbox;
use crate::timers::{ASLEEP_AFTER, USUAL_LATENESS};
use crate::{Connectivity, Document, Event, Output, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// Time by which a turn is late does not count towards any timeout: the device was not listening.
    pub fn set_clock(&mut self, clock: Clock) {
        let context = &mut self.core.context;
        let late = self.deadline.map_or(Duration::ZERO, |deadline| clock.now - (deadline + self.stalled));
        self.stalled += late.saturating_sub(USUAL_LATENESS);
        let now = Time((clock.now - (Time(0) + self.stalled)).as_micros() as u64).max(context.clock.now);
        context.clock = Clock { now, ..clock };
        context.carrier.real_now = clock.now;
        let last_date = context.calendar.best_guess();
        let has_jumped = context.calendar.set_own_clock(clock);
        if has_jumped {
            context.link.probe();
        }
        if has_jumped || late >= ASLEEP_AFTER {
            self.doubt_boards_after_sleep(last_date);
        }
    }

    /// Answers [`Output::Sync`].
    pub fn handle_synced(&mut self) {
        let context = &mut self.core.context;
        context.rows.handle_synced();
        self.outbox.handle_synced(context);
    }

    /// The store has loaded rows that were not [at hand](Store::is_at_hand).
    pub fn handle_loaded(&mut self) {
        let context = &mut self.core.context;
        context.awaiting_rows.drain().for_each(|topic| context.agenda.touch(topic));
    }

    /// Runs what is due, writes one batch to the store and queues the outputs.
    pub fn end_turn(&mut self) {
        if self.has_failed {
            return;
        }
        let now = self.core.context.now();
        self.release_overdue(now);
        self.review_held_copies();
        self.awaited_versions.clear();
        self.attended.clear();
        self.attended.shrink_to(8);
        while self.change_session(now) | self.work(now) {}
        self.spaces.lists.flush(&mut self.core.context);
        self.report_lists();
        let check_at = self.closed_boards.advance(&mut self.core, &self.subscriptions);
        let release_at = self.withheld_deadline();

        let context = &mut self.core.context;
        context
            .holdings
            .sweep(now, |topic| matches!(topic, Topic::Board(id) if self.boards.contains_key(id)));
        let poll_at = context.calendar.advance(&mut context.link, &mut context.rng, now);
        context.carrier.end_turn(&mut context.link, now);
        let may_dial = !self.renewal.awaits_first;
        if may_dial {
            context.link.dial(&context.config.federation, now, &mut context.rng);
        }
        context.link.flush(now);
        if context.rows.flush() {
            context.link.outputs.push_back(Output::Sync);
        }
        self.report_connectivity();
        let context = &mut self.core.context;
        let deadlines = [
            context.link.deadline(now).filter(|_| may_dial),
            context.agenda.deadline(),
            context.carrier.deadline(now),
            self.core.membership.deadline(),
            poll_at,
            self.renewal.ask_at,
            check_at,
            release_at,
            context.own_removals.deadline(context.link.relay().is_some()),
        ];
        self.deadline = deadlines.into_iter().flatten().min().map(|deadline| deadline.max(now));
        if let Err(error) = context.rows.check() {
            // What this turn did may rest on rows that could not be read or written.
            (self.has_failed, self.deadline) = (true, None);
            context.link.shut_down();
            context.events = [Event::Failed(error)].into();
            self.withheld.clear();
        }
    }

    /// The topics that the last turn has attended to, with repeats. A driver with many waits asks about these first.
    pub fn attended(&self) -> &[Topic] {
        &self.attended
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.core.context.link.outputs.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        let events = &mut self.core.context.events;
        if events.is_empty() {
            events.shrink_to(8);
        }
        events.pop_front()
    }

    /// When to take a turn even if nothing arrives.
    pub fn deadline(&self) -> Option<Time> {
        self.deadline.map(|deadline| deadline + self.stalled)
    }

    /// Of the whole blob.
    pub(super) fn download(&mut self, topic: Topic) -> &mut Download {
        let context = &mut self.core.context;
        let download = self.downloads.entry(topic).or_insert_with(|| {
            context.agenda.touch(topic);
            context.link.note_bulk(context.clock.now);
            Download::resume(context, topic)
        });
        if download.seeking.take_if(|seeking| seeking.is_for_readers()).is_some() {
            context.agenda.touch(topic);
        }
        download
    }

    /// Returns whether a new session has begun.
    fn change_session(&mut self, now: Time) -> bool {
        let context = &mut self.core.context;
        let open = self.boards.keys().copied().filter(|board| !context.is_backstage(*board));
        let mut open = open.map(Some).chain(std::iter::repeat(None));
        let first: [_; MAX_BOARDS] = std::array::from_fn(|_| open.next().flatten());
        context.link.set_open_boards(first.into_iter().flatten());
        let has_moved = context.link.advance(&context.config.federation, now, &mut context.rng);
        if has_moved {
            self.note_federation();
            self.begin_session();
        }
        // The app hears of a session before it hears that a board has synced in it.
        self.report_connectivity();
        has_moved
    }

    fn report_connectivity(&mut self) {
        let connectivity = self.connectivity();
        let before = std::mem::replace(&mut self.reported, connectivity);
        if connectivity != before {
            if matches!(before, Connectivity::Online { .. }) {
                self.lost_majority_at = Some(self.core.context.now());
            }
            self.core.context.emit(Event::Connectivity(connectivity));
            self.mailboxes.keys().for_each(|topic| self.core.context.agenda.touch(*topic));
            if connectivity != Connectivity::Offline {
                self.renewal.handle_online();
            }
        }
    }

    /// One pass over everything that needs attention. Returns whether there was anything.
    fn work(&mut self, now: Time) -> bool {
        self.core.membership.end_turn(&mut self.core.context);
        self.core.review_own_removals();
        let mut has_worked = false;
        while let Some(event) = self.core.membership.poll_event() {
            self.handle_membership_event(event);
            has_worked = true;
        }
        while let Some(errand) = self.core.context.errands.pop_front() {
            self.run_errand(errand);
        }
        has_worked |= self.tend_purges();
        self.start_board_checks();
        self.fill_backstage();
        for topic in self.core.context.agenda.take_due(now) {
            self.attend_to(topic);
            self.attended.push(topic);
            has_worked = true;
        }
        has_worked |= self.tend_moves() | self.tend_trash();
        let context = &mut self.core.context;
        while let Some((_, request)) =
            context.held.pop_front_if(|(ticket, _)| context.rows.is_durable(*ticket))
        {
            context.send(request);
        }
        has_worked
    }

    fn handle_membership_event(&mut self, event: membership::Event) {
        use membership::Event::{Epoch, Joined, Removed};
        if let Joined { group } | Epoch { group, .. } | Removed { group, .. } = event {
            // The first board has the group's title.
            self.note_list_change(group);
            let boards = self.touch_group(group);
            self.outbox.touch_uploads(&mut self.core.context, group);
            if matches!(event, Joined { .. }) {
                self.handle_joined(group);
            }
            let core = &mut self.core;
            if matches!(event, Joined { .. }) {
                // A removed device gets no Welcome again, and needs the keys to read what a power cut has taken.
                core.context.sync_rows();
                // They may have been refused for want of a seat.
                core.context.absent_blobs.retain(|blob, _| blob.group() != Some(group));
            }
            if matches!(event, Removed { .. }) || core.standing(group) == Standing::Reader {
                self.outbox.end_streams(group);
            }
            if matches!(event, Epoch { revokes: true, .. }) {
                // After a power cut the device would seal under the old key again.
                core.context.sync_rows();
            }
            for id in
                boards.into_iter().filter(|_| matches!(event, Joined { .. } | Epoch { revokes: true, .. }))
            {
                self.boards.get_mut(&id).into_iter().for_each(|board| board.handle_revocation(core));
                self.outbox.reseal_unsent(&mut core.context, id);
            }
        }
        if let membership::Event::Outcome { group: Some(group), .. } = event {
            // A founder's edits have waited for its change, which may have ended with no epoch.
            self.touch_group(group);
            self.outbox.touch_uploads(&mut self.core.context, group);
        }
        let may_refocus = matches!(event, Joined { .. })
            || matches!(event, Epoch { .. }) && self.core.context.link.has_focus();
        self.tell_app(event);
        if may_refocus {
            self.refocus();
        }
    }

    fn run_errand(&mut self, errand: Errand) {
        let context = &mut self.core.context;
        match errand {
            Errand::Post(topic, record) => self.outbox.push(context, topic, Cargo::Record(record)),
            Errand::Withdraw(topic, digest) => self.outbox.withdraw(context, topic, digest),
            Errand::Follow(topic) => {
                self.mailboxes.entry(topic).or_insert_with(|| Mailbox::open(context, topic));
                self.subscriptions.set_live(context, topic, true);
            }
            Errand::AskWitnesses(topic) => {
                self.mailboxes
                    .get_mut(&topic)
                    .into_iter()
                    .for_each(|mailbox| mailbox.witnesses.ask_everyone());
                context.agenda.touch(topic);
            }
            Errand::Watch(group) => self.listen_to_group(group, true),
            Errand::Unwatch(group) => self.listen_to_group(group, false),
            // It may have arrived since it was asked for.
            Errand::Download(topic) if blob::is_stored(&context.rows, topic) => {}
            Errand::Download(topic) => {
                self.download(topic);
            }
            Errand::Discard(topic) => {
                self.downloads.remove(&topic);
                blob::delete(&mut context.rows, topic);
            }
            Errand::Spent(id, blob) => self.drop_spent(id, blob),
            Errand::Doubt(id) => {
                self.core.membership.compare_epoch(context, id.group);
                self.doubt_attachments(id);
            }
            Errand::Uploaded(topic) => self.count_records(topic),
            Errand::Reattach(id, blob) => self.note_attachment_added(id, blob),
            Errand::Relist(id) => self.relist(id),
            Errand::Taint(id) => {
                context.agenda.touch(Topic::Board(id));
                self.boards.get_mut(&id).into_iter().for_each(Board::taint);
            }
        }
    }

    fn attend_to(&mut self, topic: Topic) {
        if let Some(id) = topic.board().filter(|id| self.is_purged(*id)) {
            return self.attend_to_purged(topic, id);
        }
        let mut permit = Permit { may_seal: false, missing: Vec::new(), is_open: false };
        if let Some(id) = topic.board().filter(|id| !id.is_first() && self.outbox.has_entries(topic)) {
            self.make_space(id.group);
        }
        match topic {
            Topic::Group(group) => self.attend_to_space(group),
            Topic::Board(id) => {
                self.attend_to_board(id);
                self.advance_board_check(id);
                self.advance_renewals(id);
                self.advance_turns(id);
                permit = self.permit(id);
            }
            Topic::Blob(id, blob) => {
                self.advance_check(topic);
                self.drafts.feed(&mut self.core, &mut self.outbox, topic);
                permit.may_seal = self.subscriptions.knows_epoch(Topic::of_group(id.group));
                let is_foreign = self.is_foreign_attachment(id, blob);
                let download = self.downloads.get_mut(&topic);
                let progress = download.map(|download| download.advance(&mut self.core, id, is_foreign));
                let context = &mut self.core.context;
                if progress.is_some_and(|progress| progress != Progress::Fetching) {
                    context.agenda.touch(Topic::Board(id));
                    let is_attachment =
                        self.downloads.remove(&topic).is_some_and(|download| download.is_attachment);
                    if is_attachment && progress == Some(Progress::Stored) {
                        context.emit(Event::AttachmentReady { board: id, blob });
                        self.core.note_attachment_downloaded(topic);
                    }
                }
            }
            _ => {
                self.mailboxes.get_mut(&topic).into_iter().for_each(|mailbox| mailbox.advance(&mut self.core))
            }
        }
        self.subscribe_if_due(topic);
        self.outbox.advance(&mut self.core, topic, permit);
        if let (Topic::Blob(id, blob), true) = (topic, topic.is_version()) {
            self.advance_version(id, blob);
        }
        topic.board().into_iter().for_each(|id| self.review_ledger(id));
        if let Topic::Board(id) = topic
            && let Some(board) = self.boards.get_mut(&id)
        {
            board.send_presence(&mut self.core, &self.outbox);
        }
    }

    pub(super) fn subscribe_if_due(&mut self, topic: Topic) {
        self.subscriptions.advance(&mut self.core, topic, |core| match topic {
            Topic::Board(id) => {
                let opening = self.boards.get_mut(&id)?.opening(core)?;
                Some(tessellate_wire::device::Opening {
                    has_edits: self.outbox.has_entries(topic),
                    ..opening
                })
            }
            _ => self.mailboxes.get_mut(&topic)?.opening(core),
        });
    }

    fn attend_to_board(&mut self, id: BoardId) {
        let Some(board) = self.boards.get_mut(&id) else {
            if !id.is_first() && self.core.epoch(id.group).is_none() {
                self.news.stop(&mut self.core.context, id);
            }
            self.news.take_page(id).into_iter().for_each(|(runs, more)| self.handle_peeked(id, &runs, more));
            self.news.advance(&mut self.core.context, id);
            return self.open_if_needed(id);
        };
        let was_synced = board.is_synced();
        if board.advance(&mut self.core, &mut self.outbox) {
            self.subscriptions.renew(&mut self.core.context, Topic::Board(id));
        }
        if board.is_synced() && !was_synced {
            self.review_refused(id);
            self.ask_for_date(id);
            self.review_versions(id);
        }
        if self.boards.get_mut(&id).is_some_and(|board| board.serve_later_calls()) {
            self.subscriptions.renew(&mut self.core.context, Topic::Board(id));
        }
        self.rebuild_if_tainted(id);
        self.give_refused_titles(id);
        self.erase_purged_titles(id);
        self.note_unwatched_news(id);
        self.advance_backstage(id);
        self.report_if_asked(id);
    }

    /// Must follow anything that taints a board or lets the device write again, before the app can edit:
    /// an edit that built on what is about to be shed could never be merged.
    pub(super) fn rebuild_if_tainted(&mut self, id: BoardId) {
        if !self.boards.get(&id).is_some_and(|board| board.needs_rebuilding(&self.core))
            || self.is_offline_viewer(id)
        {
            return self.restore_former_copy(id);
        }
        self.keep_former_copy(id);
        if let Some(board) = self.boards.remove(&id) {
            self.boards.insert(id, board.rebuild(&mut self.core, &self.outbox));
            self.subscriptions.renew(&mut self.core.context, Topic::Board(id));
        }
    }

    fn missing_at_relay(&self, board: &Board<D>) -> Option<Vec<Bytes>> {
        let mut missing = board.missing_at_relay()?;
        // A relay that hears a majority fetches them by itself.
        if self.core.context.link.reachable().len() < MAJORITY {
            missing.extend(board.own_missing_at_relay(&self.outbox).cloned());
        }
        Some(missing)
    }

    /// After an outage every editor hands in the same records, and its own edits wait behind them. So it starts
    /// over once the relay has shown that it has most of them from another.
    fn shorten_hand_in(&mut self, id: BoardId) {
        let topic = Topic::Board(id);
        let unsent = self.outbox.unsent_hand_in(&self.core.context, topic);
        // Records also stop being missing once the device has published a copy, which the relay has yet to get.
        if unsent > WHOLE_BYTES
            && !self.outbox.awaits_copy(id)
            && let Some(missing) = self.boards.get(&id).and_then(|board| self.missing_at_relay(board))
            && 2 * missing.iter().map(|record| record.len()).sum::<usize>() + WHOLE_BYTES < unsent
        {
            self.outbox.rewind(topic);
        }
    }

    fn permit(&mut self, id: BoardId) -> Permit {
        let topic = Topic::Board(id);
        let knows_epoch = self.subscriptions.knows_epoch(Topic::of_group(id.group));
        self.shorten_hand_in(id);
        let missing = match self.boards.get(&id) {
            _ if !knows_epoch => None,
            _ if !self.outbox.starts_pass(topic) => Some(Vec::new()),
            Some(board) => self.missing_at_relay(board),
            None if self.outbox.has_entries(topic) => {
                stored_kept(&mut self.core.context, id, &self.outbox.held(topic))
            }
            None => None,
        };
        let is_writer = self.core.standing(id.group) == Standing::Writer;
        Permit {
            may_seal: missing.is_some(),
            missing: missing.filter(|_| is_writer).unwrap_or_default(),
            is_open: self.boards.contains_key(&id),
        }
    }
}
