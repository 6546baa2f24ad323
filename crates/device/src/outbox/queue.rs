//! One topic's unsettled records, sent in order and recalled until relays have signed for them.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::Bytes;
use tessellate_wire::device::{Freeing, Request};
use tessellate_wire::limits::{MAX_BATCH_RECORDS, SAVED_RELAYS, SETTLED_RELAYS};
use tessellate_wire::log::{Heads, Records};
use tessellate_wire::{Hash, Map, RelayId, RelaySet, StreamId, Time, Topic};

use super::copies::Copied;
use super::counts::Counts;
use super::edit_window::{self, EditWindow};
use super::entry::{Cargo, Entry};
use super::one_relay::Stride;
use super::quota::Room;
use super::recall::Recall;
use super::resting::Rest;
use super::second_opinion::Doubt;
use super::timers::{MOVE_WITHIN, PROBE_AFTER, RESEND_AFTER, SETTLE_WITHIN, SWAMPED_WAIT};
use crate::agenda::{doubled, jittered, up_to};
use crate::carrier::Carrier;
use crate::context::{Context, Core};
use crate::link::Trouble;
use crate::membership::{ContentKey, Host};
use crate::refusals::PutOff;
use crate::rows::{Table, Ticket};
use crate::sealing::PLAINTEXT_BYTES;
use crate::{EditId, EditState, Edits, Event, Store, merge_updates};

/// Nothing in a submission is saved before all of it has arrived.
pub(crate) const SUBMIT_BYTES: usize = 16 * 1024;
/// A store that has to load an attachment's chunks is asked for this many at once. One turn may seal them all.
const READ_AHEAD_CHUNKS: usize = 8;
/// So many in one turn come from a program, such as an import. Merging them spares every reader their signatures.
const BURST_EDITS: usize = 8;
/// However small the window. Below this, a record's signatures and receipts outweigh its edits.
const LEAST_MERGED_BYTES: usize = 1024;

/// Which entry each record in flight belongs to, by the number of its first row.
pub(super) type Awaited = Map<Hash, (Topic, u64)>;

pub(super) struct Queue {
    pub topic: Topic,
    pub entries: VecDeque<Entry>,
    pub next_row: u64,
    /// As [`Queue::counts`] last found them.
    pub counts: Cell<Counts>,
    /// Bytes sent in this pass and not saved yet.
    pub in_flight: usize,
    window: EditWindow,
    pub paused_until: Time,
    /// When the last wait for more of a gesture was to end.
    pub gesture_ends: Time,
    /// Timeouts and refusals since anything was saved.
    pub failures: u32,
    /// After a refusal that names no record, they go one at a time to find the culprit.
    pub is_careful: bool,
    /// The relays that have refused for good, which one alone must not, and when the first did.
    pub refused_at: RelaySet,
    pub refused_since: Time,
    /// The relays that say they have freed the blob. No other refusal seconds that.
    pub freed_at: RelaySet,
    pub put_off: PutOff,
    pub room: Room,
    /// What the next submission tells the relay.
    frees: Option<Freeing>,
    /// Whether edits had to wait, and so may be merged.
    pub has_backlog: bool,
    pub recall: Recall,
    pub rest: Rest,
    /// The epoch up to which the device is known to have kept its right since it made the large edits here.
    pub entitled_until: u64,
    pub stride: Stride,
    pub doubt: Doubt,
    pub copied: Option<Copied>,
    /// See [`super::Outbox::held`]. It is of this session.
    pub held: Heads,
    /// Entries before this index have been sent in this pass.
    pub sent: usize,
    /// Entries before this index are saved.
    pub saved: usize,
    /// The first edit that receipts alone do not save.
    pub gate: Option<EditId>,
    /// The latest edit in which the device has published what that one may build on.
    pub copy: Option<EditId>,
    /// Rows before this number have been reported as local.
    reported: u64,
    starts_pass: bool,
    /// What this pass has submitted behind the records that it has handed in, if there were any.
    behind_hand_in: Option<usize>,
    /// How many submissions have been made, and how many of those had reached the relay at the last look.
    submissions: u64,
    taken: u64,
    progress_at: Time,
    /// Until then nothing is sent again merely for a third receipt.
    settles_from: Time,
}

/// What the rest of the device allows a queue to send this turn.
pub(super) struct Clearance<'a> {
    /// `None` holds back everything but verbatim records.
    pub key: Option<(u64, ContentKey)>,
    pub window: usize,
    /// Entries from this row on must wait.
    pub barrier: u64,
    pub awaited: &'a mut Awaited,
}

impl Queue {
    pub fn new(topic: Topic) -> Queue {
        Queue {
            topic,
            entries: VecDeque::new(),
            next_row: 0,
            counts: Cell::default(),
            in_flight: 0,
            window: EditWindow::default(),
            paused_until: Time(0),
            gesture_ends: Time(0),
            failures: 0,
            is_careful: false,
            refused_at: RelaySet::default(),
            refused_since: Time::default(),
            freed_at: RelaySet::default(),
            put_off: PutOff::default(),
            room: Room::default(),
            frees: None,
            has_backlog: false,
            recall: Recall::default(),
            rest: Rest::None,
            entitled_until: 0,
            stride: Stride::default(),
            doubt: Doubt::default(),
            copied: None,
            held: Vec::new(),
            sent: 0,
            saved: 0,
            gate: None,
            copy: None,
            reported: 0,
            starts_pass: true,
            behind_hand_in: None,
            submissions: 0,
            taken: 0,
            progress_at: Time(0),
            settles_from: Time(0),
        }
    }

    pub fn push(&mut self, row: u64, cargo: Cargo, ticket: Ticket) {
        self.next_row = row + 1;
        self.entries.push_back(Entry::new(&self.topic, row, cargo, ticket));
    }

    pub fn has_unsent(&self) -> bool {
        self.sent < self.entries.len()
    }

    pub fn sent_at(&self) -> Option<Time> {
        self.entries.range(..self.sent).next_back().map(|entry| entry.sent_at)
    }

    pub fn has_burst(&self) -> bool {
        self.sent + BURST_EDITS <= self.entries.len()
    }

    /// How many bytes may be in flight, unless the topic is a blob.
    pub fn window<S: Store>(&self, context: &Context<S>) -> usize {
        // Where receipts are late for another reason, or cannot come, edits can still be seen promptly.
        let can_save = context.link.storing_relays().len() >= SAVED_RELAYS;
        if !(context.link.is_congested() && can_save && matches!(self.topic, Topic::Board(_))) {
            return edit_window::MOST_BYTES;
        }
        let oldest = self.first_unsaved().filter(|_| self.signed() < self.sent);
        self.window.bytes(oldest.map(|entry| context.now() - entry.sent_at).unwrap_or_default())
    }

    pub fn first_unsaved(&self) -> Option<&Entry> {
        self.entries.get(self.signed())
    }

    /// Entries before this index have their receipts. They are saved too, unless they wait behind the gate.
    fn signed(&self) -> usize {
        self.saved + self.entries.range(self.saved..).take_while(|entry| entry.has_receipts).count()
    }

    /// The row at which a stream begins while an earlier one is unsaved. It builds on that one, and readers
    /// cannot tell. So it waits, or a relay could swallow the earlier one and leave every board with a gap.
    pub fn next_stream(&self) -> Option<u64> {
        let stream = |entry: &Entry| entry.numbers().map(|numbers| numbers.first.stream);
        let signed = self.signed();
        let markers = self.entries.range(signed..).take_while(|entry| entry.is_marker()).count();
        let unsaved = || self.entries.range(signed + markers..);
        let first =
            unsaved().find_map(stream).filter(|first| unsaved().rev().find_map(stream) != Some(*first))?;
        unsaved()
            .find(|entry| stream(entry).is_some_and(|stream| stream != first))
            .map(|entry| entry.rows.start)
    }

    /// The row of the first marker that follows an unsaved edit. `current` is the stream of the next edit.
    pub fn next_marker(&self, current: Option<StreamId>) -> Option<u64> {
        // The copy that an edit waits for may lie behind the marker.
        let first = if self.copy.is_some() { self.signed() } else { self.saved };
        let mut unsaved = self.entries.range(first..).skip_while(|entry| entry.is_marker());
        // A marker ends its stream, so most queues need no search.
        let first = unsaved.clone().find_map(Entry::numbers)?.first.stream;
        (current != Some(first))
            .then(|| unsaved.find(|entry| entry.is_marker()))?
            .map(|entry| entry.rows.start)
    }

    pub fn entry(&self, row: u64) -> Option<&Entry> {
        self.entries.get(self.entries.binary_search_by_key(&row, |entry| entry.rows.start).ok()?)
    }

    /// The epoch in which the entry with this row was last sealed.
    pub fn sealed_epoch(&self, row: u64) -> Option<u64> {
        let entry = self.entry(row)?;
        entry.parcel.as_ref().filter(|_| !entry.is_verbatim()).map(|parcel| parcel.epoch)
    }

    /// Starts a new pass from the first unsettled record.
    pub fn rewind(&mut self) {
        (self.sent, self.in_flight, self.starts_pass) = (0, 0, true);
        (self.recall, self.stride, self.behind_hand_in) = Default::default();
    }

    /// The same, but what has reached the relay is only recalled.
    pub fn rewind_for_receipts(&mut self) {
        let (sent, taken) = (self.sent, self.taken);
        self.assume_delivered(|index, entry| {
            entry.is_delivered() || (index < sent && (entry.submission < taken || entry.has_receipts))
        });
        self.rewind();
    }

    /// Takes entries out, with their rows.
    pub fn remove<S: Store>(
        &mut self,
        context: &mut Context<S>,
        awaited: &mut Awaited,
        is_doomed: impl Fn(&Entry) -> bool,
    ) {
        let (mut sent, mut saved, mut index) = (0, 0, 0);
        for entry in std::mem::take(&mut self.entries) {
            if is_doomed(&entry) {
                self.in_flight -=
                    if index < self.sent && !entry.has_receipts { entry.record_bytes() } else { 0 };
                self.forget(context, awaited, &entry, index < self.saved);
            } else {
                sent += usize::from(index < self.sent);
                saved += usize::from(index < self.saved);
                self.entries.push_back(entry);
            }
            index += 1;
        }
        self.sent = sent;
        self.saved = saved;
        self.report_saved(context);
    }

    /// If these signers complete the entry's receipts, returns the entry.
    pub fn credit<S: Store>(
        &mut self,
        context: &mut Context<S>,
        row: u64,
        signers: RelaySet,
    ) -> Option<&mut Entry> {
        let index = self.entries.binary_search_by_key(&row, |entry| entry.rows.start).ok()?;
        let entry = &mut self.entries[index];
        let parcel = entry.parcel.as_mut()?;
        parcel.signers = parcel.signers.iter().chain(signers.iter()).collect();
        let (earlier, signers) = (entry.holders, parcel.signers);
        entry.holders = earlier.iter().chain(signers.iter()).collect();
        // It may go on waiting for a third receipt, and the next start must not send it to these relays again.
        if (entry.proof.is_some() || entry.is_chunk() && entry.has_receipts)
            && entry.holders != earlier
            && !entry.is_settled()
        {
            entry.store_holders(context, self.topic);
        }
        if entry.has_receipts || signers.len() < SAVED_RELAYS {
            return None;
        }
        entry.has_receipts = true;
        self.in_flight -= if index < self.sent { entry.record_bytes() } else { 0 };
        self.window.note_saved(entry.record_bytes(), context.now() - entry.sent_at, self.in_flight);
        entry.shed();
        Some(entry)
    }

    /// An edit is saved only once all before it are. A relay could swallow those and pass on this one,
    /// which no reader could then merge.
    pub fn report_saved<S: Store>(&mut self, context: &mut Context<S>) {
        let is_saved =
            |entry: &&Entry| entry.has_receipts && self.gate.is_none_or(|gate| !entry.has_edit(gate));
        while let Some(entry) = self.entries.get(self.saved).filter(is_saved) {
            if let (Topic::Board(board), Some(edits)) = (self.topic, entry.edits()) {
                context.emit(Event::Edits { board, edits, state: EditState::Saved });
            }
            (self.saved, self.progress_at, self.failures) = (self.saved + 1, context.now(), 0);
            (self.put_off, self.room) = Default::default();
        }
    }

    /// Only from the front, so that what a crash leaves of a stream has no holes.
    pub fn drop_settled<S: Store>(&mut self, context: &mut Context<S>, awaited: &mut Awaited) {
        while let Some(entry) = self.entries.pop_front_if(|entry| self.saved > 0 && entry.is_settled()) {
            self.forget(context, awaited, &entry, true);
            (self.sent, self.saved) = (self.sent.saturating_sub(1), self.saved.saturating_sub(1));
        }
        if self.entries.is_empty() {
            (self.entries, self.is_careful, self.refused_at) = Default::default();
        }
    }

    /// Reports the edits that have reached the disk. Returns whether any entry has yet to.
    pub fn report_local<S: Store>(&mut self, context: &mut Context<S>) -> bool {
        let first = self.entries.partition_point(|entry| entry.rows.end <= self.reported);
        for (index, entry) in (first..).zip(self.entries.range(first..)) {
            if !context.rows.is_durable(entry.ticket) {
                return true;
            }
            self.reported = entry.rows.end;
            if let (Topic::Board(board), Some(edits), false) = (self.topic, entry.edits(), index < self.saved)
            {
                context.emit(Event::Edits { board, edits, state: EditState::Local });
            }
        }
        false
    }

    /// The wait for a record's receipts begins once the link has carried it.
    pub fn follow_link(&mut self, carrier: &Carrier) {
        let is_leaving = |entry: &&mut Entry| entry.submission >= self.taken;
        for entry in self.entries.range_mut(..self.sent).rev().take_while(is_leaving) {
            entry.sent_at = entry.sent_at.max(carrier.moved_at);
        }
        self.taken = self.submissions.saturating_sub(carrier.untaken(self.topic) as u64);
    }

    /// Starts a new pass if receipts are overdue, and leaves a relay that keeps failing to bring them.
    pub fn check_receipts<S: Store>(&mut self, context: &mut Context<S>) {
        let Some(oldest) = self.entries.range(..self.sent).find(|entry| !entry.is_settled()) else { return };
        // A device that has just come online waits in the relay's lobby, and its records wait with it.
        let excused_until = context.link.allowing_for_crowd(oldest.sent_at);
        if !context.link.was_in_use(context.now()) && !context.is_due(self.topic, excused_until) {
            return;
        }
        // At a relay that is quick to answer pings, the wait grows only once the device has tried to leave.
        let doublings = self.failures.saturating_sub(u32::from(!context.link.is_slow()));
        let [save_delay, settle_delay] = [SAVED_RELAYS, SETTLED_RELAYS]
            .map(|signers| SWAMPED_WAIT * context.link.is_short_of_signers(signers, context.now()).into());
        let settled_by = oldest.sent_at + doubled(context.patience(SETTLE_WITHIN), doublings) + settle_delay;
        if context.link.storing_relays().len() < SETTLED_RELAYS
            && !(oldest.has_receipts && oldest.has_new_signer_in_reach(&context.link))
            && self.settles_from < context.now() + SETTLE_WITHIN / 2
        {
            // A third relay that returns has to catch up, and is not helped by every writer resending at once.
            self.settles_from = context.now() + jittered(SETTLE_WITHIN, &mut context.rng);
        }
        if context.link.is_congested() && self.settles_from < context.now() + SETTLE_WITHIN / 2 {
            // Nor is a network that has only just cleared.
            self.settles_from = context.now() + SETTLE_WITHIN + up_to(4 * SETTLE_WITHIN, &mut context.rng);
        }
        let mut is_overdue = context.is_overdue(self.topic, settled_by.max(self.settles_from));
        if let Some(unsaved) = self.first_unsaved().filter(|_| self.signed() < self.sent) {
            let since = unsaved.sent_at.max(self.progress_at);
            context.link.expect_answer(context.clock.now);
            if context.is_due(self.topic, since + context.patience(PROBE_AFTER)) {
                context.report(Trouble::Slow);
            }
            // Nothing at all from a relay that is quick to answer pings is more likely a lost batch than a queue.
            let wait = match context.link.is_slow() {
                false => doubled(RESEND_AFTER, self.failures.min(2)),
                true => doubled(context.patience(RESEND_AFTER), self.failures),
            };
            is_overdue |= context.is_overdue(self.topic, since + wait + save_delay);
        }
        if is_overdue {
            let paid_at = context.link.pay_for_resend(context.clock.now);
            is_overdue = context.is_due(self.topic, paid_at);
        }
        if is_overdue {
            // A relay that is saving other records is more likely busy than broken.
            let is_working = context.link.saved_at().is_some_and(|at| context.now() - at < RESEND_AFTER);
            context.report(match self.failures.checked_sub(if is_working { 2 } else { 0 }) {
                None => Trouble::Slow,
                Some(0) => Trouble::Late,
                Some(_) => Trouble::Stuck,
            });
            // Every reader would have to get through what is sent to both relays twice.
            if context.link.is_leaving(context.now()) {
                self.paused_until = self.paused_until.max(context.now() + MOVE_WITHIN);
            }
            self.failures = self.failures.saturating_add(1);
            self.window.note_timeout(self.in_flight);
            if self.is_too_long_to_repeat(context) {
                self.progress_at = context.now();
                context.agenda.touch(self.topic);
            } else {
                self.rewind_for_receipts();
            }
        }
    }

    /// Whether a restart has parted edits that were sent as one record.
    pub fn has_split_record(&self) -> bool {
        let unsent = self.entries.range(self.sent..);
        let mut pairs = unsent.clone().zip(unsent.skip(1));
        pairs.any(|(one, next)| one.parcel.is_none() && one.stamp.is_some() && one.stamp == next.stamp)
    }

    /// Merges runs of edits that have not been sealed for this relay, or were sealed as one. Each keeps its id and row.
    pub fn merge_backlog(&mut self, window: usize, relay: Option<RelayId>) {
        let most_bytes = window.clamp(LEAST_MERGED_BYTES, PLAINTEXT_BYTES / 2);
        let first = self
            .entries
            .iter()
            .rposition(|entry| entry.parcel.is_some() || entry.has_receipts)
            .map_or(0, |last| last + 1);
        let mut backlog = self.entries.split_off(first);
        while let Some(mut entry) = backlog.pop_front() {
            let stamp = entry.stamp_at(relay);
            if let Cargo::Edits { edits, update, blob: None } = &mut entry.cargo {
                let mut updates = vec![&update[..]];
                let (mut merged, mut bytes, mut last) =
                    (*edits, update.len(), (entry.rows.end, entry.ticket));
                for next in &backlog {
                    let Cargo::Edits { edits, update, blob: None } = &next.cargo else { break };
                    bytes += update.len();
                    let is_full = stamp.is_none() && bytes > most_bytes;
                    if edits.first.stream != merged.first.stream || next.stamp_at(relay) != stamp || is_full {
                        break;
                    }
                    updates.push(update);
                    (merged.count, last) = (merged.count + edits.count, (next.rows.end, next.ticket));
                }
                if updates.len() > 1
                    && let Ok(union) = merge_updates(updates.iter().copied())
                    && union.len() <= PLAINTEXT_BYTES
                {
                    let mut rest = backlog.drain(..updates.len() - 1);
                    entry.has_holder_rows |= rest.any(|it| it.has_holder_rows);
                    (*edits, *update, (entry.rows.end, entry.ticket)) = (merged, union.into(), last);
                }
            }
            self.entries.push_back(entry);
        }
    }

    /// Submits records of others that this relay lacks. Whatever follows may build on them.
    pub fn hand_in<S: Store>(&mut self, context: &mut Context<S>, records: &[Bytes]) {
        let mut buffer = Vec::new();
        for (index, record) in records.iter().enumerate() {
            Records::push(&mut buffer, record);
            if buffer.len() >= SUBMIT_BYTES || (index + 1) % MAX_BATCH_RECORDS == 0 {
                self.submit(context, &mut buffer);
            }
        }
        self.submit(context, &mut buffer);
        if !records.is_empty() {
            self.behind_hand_in = Some(0);
        }
    }

    pub fn unsent_hand_in(&self, carrier: &Carrier) -> usize {
        self.behind_hand_in.map_or(0, |behind| carrier.unsent_bytes(self.topic).saturating_sub(behind))
    }

    pub fn starts_pass(&self) -> bool {
        self.starts_pass
    }

    pub fn send<S: Store>(&mut self, core: &mut Core<S>, clearance: Clearance) {
        let (mut buffer, mut count, mut stubs) = (Vec::new(), 0, Vec::new());
        while let Some(entry) = self.entries.get_mut(self.sent) {
            if entry.can_rest(&core.context.link, self.room.is_refused_by(core.context.relay())) {
                (self.sent, entry.submission, entry.sent_at) =
                    (self.sent + 1, self.submissions, core.context.now());
                continue;
            }
            let is_ready = match entry.is_verbatim() {
                true => {
                    core.context.rows.is_durable(entry.ticket)
                        || core.context.own_removals.skips_store(self.topic)
                }
                false => clearance.key.is_some() && entry.rows.start < clearance.barrier,
            };
            if !is_ready || self.in_flight >= if self.is_careful { 1 } else { clearance.window } {
                break;
            }
            let rows = &core.context.rows;
            let is_at_hand = |row| rows.is_at_hand(&crate::blob::chunk_key(rows, self.topic, row));
            if entry.is_in_attachment() && !is_at_hand(entry.rows.start) {
                (entry.rows.start..self.next_row).take(READ_AHEAD_CHUNKS).for_each(|row| _ = is_at_hand(row));
                core.context.awaiting_rows.insert(self.topic);
                break;
            }
            let Some(is_held) = self.recall.is_held(entry) else {
                if self.starts_pass {
                    core.context.carrier.withdraw(self.topic);
                }
                self.submit(&mut core.context, &mut buffer);
                return self.recall.ask(&mut core.context, self.topic, self.entries.range(self.sent..));
            };
            self.sent += 1;
            entry.submission = self.submissions;
            if entry.is_settled() {
                continue;
            }
            entry.sent_at = core.context.now();
            if !is_held && let Some(parcel) = entry.repack(core, &self.topic, clearance.key.as_ref()) {
                let digest = parcel.digest;
                entry.parcel.replace(parcel).map(|old| clearance.awaited.remove(&old.digest));
                clearance.awaited.insert(digest, (self.topic, entry.rows.start));
            }
            entry.store_stamp(&mut core.context, self.topic);
            let Some(parcel) = &entry.parcel else { continue };
            self.in_flight += if entry.has_receipts { 0 } else { parcel.record.len() };
            if let (Topic::Board(board), Some(edits)) = (self.topic, entry.edits()) {
                core.context.emit(Event::Sent { board, edits, epoch: parcel.epoch });
            }
            if is_held {
                continue;
            }
            if parcel.is_delivered {
                stubs.push(parcel.stub);
                continue;
            }
            // Relays take a proof only alone. A chunk that has arrived alone outlasts the session.
            let (record, is_alone) = (parcel.record.clone(), entry.is_verbatim() || entry.is_bulk());
            entry.shed();
            if is_alone || buffer.len() >= SUBMIT_BYTES || count == MAX_BATCH_RECORDS {
                self.submit(&mut core.context, &mut buffer);
                (count, self.entries[self.sent - 1].submission) = (0, self.submissions);
            }
            Records::push(&mut buffer, &record);
            count = if is_alone { MAX_BATCH_RECORDS } else { count + 1 };
        }
        self.submit(&mut core.context, &mut buffer);
        self.ask_for_receipts(&mut core.context, &mut stubs);
    }

    pub fn own_edits(&self) -> impl DoubleEndedIterator<Item = (Edits, &Bytes, bool)> {
        let edits =
            self.entries.iter().enumerate().filter_map(|(index, it)| Some((index, it.cargo.edits()?)));
        edits.map(|(index, (edits, update))| (edits, update, index < self.saved))
    }

    fn submit<S: Store>(&mut self, context: &mut Context<S>, buffer: &mut Vec<u8>) {
        if !buffer.is_empty() {
            let (records, resend) = (Records(std::mem::take(buffer).into()), self.starts_pass);
            (self.starts_pass, self.submissions) = (false, self.submissions + 1);
            let frees = if resend { self.freeing_if_refused(context) } else { self.frees };
            self.frees = frees.and_then(|frees| {
                Some(Freeing {
                    backlog_bytes: frees.backlog_bytes.checked_sub(records.0.len() as u64)?,
                    ..frees
                })
            });
            let request = Request::Submit { topic: self.topic, records, resend, frees };
            self.behind_hand_in
                .iter_mut()
                .for_each(|behind| *behind += tessellate_wire::codec::size_of(&request));
            context.send(request);
        }
    }

    fn forget<S: Store>(
        &self,
        context: &mut Context<S>,
        awaited: &mut Awaited,
        entry: &Entry,
        is_saved: bool,
    ) {
        if let Some(edits) = entry.edits().filter(|_| is_saved) {
            context.rows.put(Table::Saved.of_stream(self.topic, edits.first.stream), &edits.sequences().end);
        }
        if entry.may_be_stored() {
            entry.rows.clone().for_each(|row| context.rows.delete(Table::Outbox.numbered(self.topic, row)));
        }
        if entry.has_holder_rows {
            entry.rows.clone().for_each(|row| context.rows.delete(Table::Holders.numbered(self.topic, row)));
        }
        if entry.proof.is_some() {
            context.rows.delete(Table::Proof.numbered(self.topic, entry.rows.end - 1));
        }
        entry.parcel.as_ref().map(|parcel| awaited.remove(&parcel.digest));
    }
}
