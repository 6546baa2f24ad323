//! Everything that the device has written and three relays have yet to sign for.

mod attachments;
mod condensing;
mod copies;
mod counts;
mod edit_window;
mod entry;
mod fenced;
mod fenced_pages;
mod gate;
mod gesture;
mod large_edits;
mod one_relay;
mod queue;
mod quota;
mod recall;
mod receipts;
mod refusals;
mod resting;
mod second_opinion;
mod set_aside;
mod shared_window;
mod timers;
mod upload_window;
mod uploads;
mod versions;

use bytes::Bytes;
use rand::RngExt;
use tessellate_wire::encode;
use tessellate_wire::hold::{self, HOLDS_STREAM, MAX_HOLDS};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::limits::{SAVED_RELAYS, SNAPSHOT_STREAM};
use tessellate_wire::log::Heads;
use tessellate_wire::merkle::Tree;
use tessellate_wire::receipt::SavedProof;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::retired::{ENTRIES_PER_RECORD, Retired};
use tessellate_wire::tally::{COUNTS_PER_RECORD, TALLY_STREAM, Tally};
use tessellate_wire::{BlobId, BoardId, GroupId, Hash, Map, Set, Shards, StreamId, Topic};

pub(crate) use self::entry::Cargo;
use self::entry::Entry;
use self::fenced::Inquiry;
pub(crate) use self::queue::SUBMIT_BYTES;
use self::queue::{Awaited, Clearance, Queue};
use self::second_opinion::{Hold, Opinion};
use self::set_aside::SetAside;
pub(crate) use self::set_aside::{RefusedEdit, Request, Stranded};
use self::shared_window::SharedWindow;
use self::timers::BACKLOG_AFTER;
use self::uploads::{Share, Uploads};
pub(crate) use self::versions::Upload;
use crate::blob_name::{Name, leaf};
use crate::context::{Context, Core, Errand, Standing};
use crate::fragment::LargeEdit;
use crate::membership::{Host, Status};
use crate::rows::Table;
use crate::sealing::PLAINTEXT_BYTES;
use crate::{EditId, Edits, Event, Store, blob};

#[derive(Default)]
pub(crate) struct Outbox {
    /// As in release 0.6.
    #[cfg(feature = "faults")]
    pub holds_versions_itself: bool,
    /// Groups whose edits are neither stored nor checked against signatures.
    pub light: Set<BoardId>,
    queues: Map<Topic, Queue>,
    groups: Map<GroupId, Shared>,
    /// The id of each board's next own edit. It outlasts the board's queue.
    streams: Map<BoardId, (StreamId, u64)>,
    awaited: Awaited,
    /// By batch root, to match later receipts.
    proofs: Map<Hash, Vec<SavedProof>>,
    uploads: Uploads,
    awaiting_disk: Set<Topic>,
    awaiting_link: Set<Topic>,
    set_aside: Map<BoardId, SetAside>,
    inquiries: Map<BoardId, Inquiry>,
    /// Boards with an edit in such a blob, until it is known whether their members can read that.
    with_short_blobs: Set<BoardId>,
    /// At the last look, only the own relay could store.
    is_alone: bool,
}

/// What the queues of one group have in common.
#[derive(Default)]
struct Shared {
    window: SharedWindow,
    opinion: Opinion,
}

/// What a topic's queue may do this turn.
pub(crate) struct Permit {
    /// The relay has named its newest epoch, and the board knows which merged records the relay lacks.
    pub may_seal: bool,
    /// Those records, if it is their turn.
    pub missing: Vec<Bytes>,
    /// An open board keeps its queue between edits.
    pub is_open: bool,
}

/// Where the data of a blob's chunks waits.
#[derive(Clone, Copy, PartialEq)]
enum ChunkHome {
    Outbox,
    /// In the attachment's own rows, from which it is read as it is sent.
    Blob,
}

impl Outbox {
    pub fn load<S: Store>(context: &mut Context<S>) -> Outbox {
        let mut outbox = Outbox::default();
        for (topic, row, cargo) in context.rows.scan(&Table::Outbox.key()) {
            outbox.enqueue(context, topic, row, cargo);
        }
        outbox.queues.values_mut().for_each(|queue| queue.expect_backlog(context.now()));
        outbox.load_gates(context);
        outbox.load_proofs(context);
        outbox.load_holders(context);
        outbox.load_set_aside(context);
        outbox.with_short_blobs =
            outbox.boards().filter(|board| outbox.unsaved_short_blobs(*board).next().is_some()).collect();
        outbox
    }

    pub fn push<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, cargo: Cargo) {
        // Receipts name a record by its digest, so of two equal entries one would wait for ever.
        if let Cargo::Record(record) = &cargo {
            self.withdraw(context, topic, Record::digest(&topic, record));
        }
        let row = self.queues.get(&topic).map_or(0, |queue| queue.next_row);
        if !self.is_light(topic) {
            context.rows.put(Table::Outbox.numbered(topic, row), &cargo);
        }
        self.enqueue(context, topic, row, cargo);
    }

    /// Also says if the edit travels in fragments.
    pub fn push_edit<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        update: Bytes,
    ) -> (Edits, Option<LargeEdit>) {
        match update.len() > PLAINTEXT_BYTES {
            true => self.push_fragments(core, board, update),
            false => (self.push_in_stream(core, board, update, None), None),
        }
    }

    pub fn push_release<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, blob: BlobId) -> Edits {
        self.push_in_stream(core, board, Bytes::new(), Some(blob))
    }

    fn push_in_stream<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        update: Bytes,
        blob: Option<BlobId>,
    ) -> Edits {
        let edits = self.take_numbers(core, board, 1);
        self.push(&mut core.context, Topic::Board(board), Cargo::Edits { edits, update, blob });
        edits
    }

    /// The next numbers of the board's own stream, for an edit that is about to be queued.
    fn take_numbers<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, count: u64) -> Edits {
        let topic = Topic::Board(board);
        let queue = self.queues.entry(topic).or_insert_with(|| Queue::new(topic));
        let (stream, sequence) = self.streams.entry(board).or_insert_with(|| (core.context.new_stream(), 0));
        self.groups.entry(board.group).or_default().window.edited_last = Some(board);
        let edits = Edits { first: EditId { author: core.id, stream: *stream, sequence: *sequence }, count };
        *sequence += count;
        if core.context.config.merge_backlog {
            queue.hold_gesture(core.context.now(), core.context.config.gesture_span);
        }
        core.context.link.note_edit(core.context.clock.now);
        edits
    }

    /// Also stores the attachment.
    pub fn push_attachment<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        content: &Bytes,
    ) -> BlobId {
        let stream = core.context.new_stream();
        self.push_chunks(core, board, stream, content, ChunkHome::Blob)
    }

    /// Relays read the list of retired logs, the tally and the further holds, which go ahead of the chunks.
    pub fn push_snapshot<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        content: &Bytes,
        retired: &Retired,
        tally: &Tally,
        holds: &[hold::Hold],
    ) -> BlobId {
        let name = Name { author: core.id, stream: SNAPSHOT_STREAM, salt: core.context.rng.random() };
        let (_, blob, chunks) = chunk_cargo(name, content, ChunkHome::Outbox);
        let (topic, epoch) = (Topic::Blob(board, blob), core.epoch(board.group).unwrap_or(0));
        let retired = retired.0.chunks(ENTRIES_PER_RECORD).map(|part| (StreamId([0; 8]), encode(part)));
        let tally = tally.0.chunks(COUNTS_PER_RECORD).map(|part| (TALLY_STREAM, encode(part)));
        let holds = holds.chunks(MAX_HOLDS).map(|part| (HOLDS_STREAM, encode(part)));
        for (sequence, (stream, part)) in (0..).zip(retired.chain(tally).chain(holds)) {
            let header = Header { kind: Kind::Retired, epoch, author: core.id, stream, sequence };
            let record = core.sign(&topic, header, &part);
            self.push(&mut core.context, topic, Cargo::Record(record));
        }
        chunks.for_each(|chunk| self.push(&mut core.context, topic, chunk));
        blob
    }

    fn push_chunks<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        stream: StreamId,
        content: &Bytes,
        home: ChunkHome,
    ) -> BlobId {
        let name = Name { author: core.id, stream, salt: core.context.rng.random() };
        let (name, blob, cargo) = chunk_cargo(name, content, home);
        let topic = Topic::Blob(board, blob);
        if home == ChunkHome::Blob {
            blob::store(&mut core.context.rows, topic, name, content);
        }
        cargo.for_each(|chunk| self.push(&mut core.context, topic, chunk));
        blob
    }

    pub fn withdraw<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, digest: Hash) {
        let Some(queue) = self.queues.get_mut(&topic) else { return };
        let is_named = |entry: &Entry| entry.verbatim_digest == Some(digest);
        if queue.entries.iter().any(is_named) {
            queue.remove(context, &mut self.awaited, is_named);
        }
        context.agenda.touch(topic);
    }

    /// Each unsettled own edit with its update, and whether it is saved.
    pub fn own_edits(&self, board: BoardId) -> impl DoubleEndedIterator<Item = (Edits, &Bytes, bool)> {
        self.queues.get(&Topic::Board(board)).into_iter().flat_map(Queue::own_edits)
    }

    pub fn count_edits(&self, board: BoardId, has_uploads: bool) -> counts::Counts {
        self.queues.get(&Topic::Board(board)).map(|queue| queue.counts(has_uploads)).unwrap_or_default()
    }

    /// It looks from both ends, since the oldest and the newest are asked about most.
    pub fn is_unsaved(&self, board: BoardId, edit: EditId) -> bool {
        let mut pairs = self.unsaved_edits(board).zip(self.unsaved_edits(board).rev());
        pairs.any(|((early, _), (late, _))| early.contains(edit) || late.contains(edit))
    }

    pub fn unsaved_edits(&self, board: BoardId) -> impl DoubleEndedIterator<Item = (Edits, &Bytes)> {
        self.unsaved_cargo(board).filter_map(Cargo::edits)
    }

    fn unsaved_cargo(&self, board: BoardId) -> impl DoubleEndedIterator<Item = &Cargo> {
        let queue = self.queues.get(&Topic::Board(board)).into_iter();
        queue.flat_map(|queue| queue.entries.range(queue.saved..)).map(|entry| &entry.cargo)
    }

    /// The numbers of the own unsettled records, with those of fragments.
    pub fn own_numbers(&self, board: BoardId) -> impl Iterator<Item = Edits> {
        self.cargo(Topic::Board(board)).filter_map(Cargo::numbers)
    }

    /// Later edits start a new stream, which depends on nothing that a loss of rights has put in doubt.
    pub fn end_stream(&mut self, board: BoardId) {
        self.streams.remove(&board);
    }

    pub fn is_uploading(&self, board: BoardId, blob: BlobId) -> bool {
        self.uploads.get(Topic::Blob(board, blob)).is_some()
    }

    pub fn unsaved_attachments(&self, board: BoardId) -> usize {
        self.uploads.unsaved(board).attachments
    }

    /// Ends the streams of all the group's boards.
    pub fn end_streams(&mut self, group: GroupId) {
        self.streams.retain(|board, _| board.group != group);
    }

    /// With repeats.
    pub fn boards(&self) -> impl Iterator<Item = BoardId> {
        self.queues.keys().filter_map(Topic::board)
    }

    pub fn topics_of(&self, board: BoardId) -> impl Iterator<Item = Topic> {
        self.uploads.of(board..=board).chain([Topic::Board(board)])
    }

    pub fn has_entries(&self, topic: Topic) -> bool {
        self.queues.get(&topic).is_some_and(|queue| !queue.entries.is_empty())
    }

    /// When the topic's last record left, unless that is settled.
    pub fn sent_at(&self, topic: Topic) -> Option<tessellate_wire::Time> {
        self.queues.get(&topic)?.sent_at()
    }

    /// Whether the next submission starts from the first unsettled record.
    pub fn starts_pass(&self, topic: Topic) -> bool {
        self.queues.get(&topic).is_none_or(Queue::starts_pass)
    }

    /// What the own relay is known to hold of a closed board. Others' records up to there are not handed in.
    pub fn held(&self, topic: Topic) -> Heads {
        self.queues.get(&topic).map(|queue| queue.held.clone()).unwrap_or_default()
    }

    pub fn note_held(&mut self, topic: Topic, heads: Heads) {
        if let Some(queue) = self.queues.get_mut(&topic).filter(|queue| !queue.entries.is_empty()) {
            queue.held = heads;
        }
    }

    pub fn rewind(&mut self, topic: Topic) {
        self.queues.get_mut(&topic).map(Queue::rewind);
    }

    /// The relay knows nothing of what was sent before to these shards.
    pub fn restart<S: Store>(&mut self, context: &mut Context<S>, shards: &Shards, is_handover: bool) {
        self.uploads.window = Default::default();
        let hears_majority = context.link.reachable().len() >= MAJORITY;
        let groups = self.groups.iter_mut().filter(|(group, _)| shards.contains(&group.shard().0));
        groups.for_each(|(_, shared)| shared.opinion.restart(context.now(), is_handover));
        for queue in self.queues.values_mut().filter(|queue| shards.contains(&queue.topic.shard().0)) {
            queue.assume_delivered(|_, entry| entry.has_receipts && hears_majority);
            queue.rewind();
            queue.held = Heads::new();
            (queue.paused_until, queue.failures, queue.put_off) = (context.now(), 0, Default::default());
            if !queue.entries.is_empty() {
                context.agenda.touch(queue.topic);
            }
        }
    }

    /// The relay hears from more others. It may have given up on what it took meanwhile, and resends have backed off.
    pub fn retry_overdue<S: Store>(&mut self, context: &mut Context<S>) {
        for queue in self.queues.values_mut().filter(|queue| queue.failures > 0) {
            queue.rewind_for_receipts();
            (queue.paused_until, queue.failures) = (context.now(), 0);
            context.agenda.touch(queue.topic);
        }
    }

    /// What has been waiting for a swamped relay may be overdue now.
    pub fn touch_waiting<S: Store>(&self, context: &mut Context<S>) {
        let waiting = self.queues.values().filter(|queue| !queue.entries.is_empty());
        waiting.for_each(|queue| context.agenda.touch(queue.topic));
    }

    pub fn handle_synced<S: Store>(&mut self, context: &mut Context<S>) {
        self.awaiting_disk.drain().for_each(|topic| context.agenda.touch(topic));
    }

    pub fn handle_took<S: Store>(&mut self, context: &mut Context<S>) {
        self.awaiting_link.drain().for_each(|topic| context.agenda.touch(topic));
    }

    pub fn handle_recalled<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, held: Vec<Hash>) {
        if let Some(queue) = self.queues.get_mut(&topic) {
            queue.recall.handle_answer(held);
            context.agenda.touch(topic);
        }
    }

    /// Someone may have lost the right to read. What has yet to leave is sealed again, with a key that they lack.
    pub fn reseal_unsent<S: Store>(&mut self, context: &mut Context<S>, board: BoardId) {
        let blobs = self.uploads.of(board..=board);
        for topic in blobs.chain([Topic::Board(board)]).filter(|topic| context.carrier.withdraw(*topic)) {
            self.queues.get_mut(&topic).map(Queue::rewind);
        }
    }

    /// The group's epoch has changed, or a change has ended.
    pub fn touch_uploads<S: Store>(&mut self, context: &mut Context<S>, group: GroupId) {
        self.uploads.of(group.boards()).for_each(|topic| context.agenda.touch(topic));
        self.touch_stalled_uploads(context);
    }

    /// The relay has named an epoch.
    pub fn touch_stalled_uploads<S: Store>(&mut self, context: &mut Context<S>) {
        self.uploads.take_stalled().into_iter().for_each(|topic| context.agenda.touch(topic));
    }

    pub fn advance<S: Store>(&mut self, core: &mut Core<S>, topic: Topic, permit: Permit) {
        topic.board().into_iter().for_each(|board| self.replace_unreadable_blobs(core, board));
        if let Topic::Board(board) = topic {
            self.resume_uploads(core, board);
            self.restart_interrupted(core, board);
        }
        if let Topic::Board(board) = topic
            && !self.set_aside.is_empty()
        {
            self.ask_about_refused(core, board);
        }
        if !self.has_entries(topic) && permit.missing.is_empty() {
            return self.tidy(core, topic, permit.is_open);
        }
        if let Topic::Board(board) | Topic::Blob(board, _) = topic
            && (matches!(core.standing(board.group), Standing::Reader | Standing::Out)
                || core.membership.group(board.group).is_some_and(|info| info.status == Status::Forked))
        {
            if topic == Topic::Board(board) && self.awaits_premises(&mut core.context, board) {
                return;
            }
            self.give_up_writing(core, topic, board);
        }
        if let Topic::Blob(..) = topic
            && let Some(queue) = self.queues.get_mut(&topic)
            && queue.entries.back().is_some_and(Entry::is_in_attachment)
            && !blob::is_stored(&core.context.rows, topic)
            && blob::chunk_keys(&core.context.rows, topic).is_empty()
        {
            // The attachment was removed before its upload ended.
            core.context.carrier.withdraw(topic);
            queue.remove(&mut core.context, &mut self.awaited, |_| true);
        }
        self.let_edits_pass_markers(&mut core.context, topic);
        let upload_room = matches!(topic, Topic::Blob(..)).then(|| self.uploads.room_for(topic));
        let barrier = self.barrier(topic);
        let can_save = core.context.link.storing_relays().len() >= SAVED_RELAYS;
        let queue = self.queues.entry(topic).or_insert_with(|| Queue::new(topic));
        let mut apart = Shared::default();
        let shared = topic.board().map_or(&mut apart, |board| self.groups.entry(board.group).or_default());
        let room = match topic {
            Topic::Board(board) if can_save => shared.window.room_for(board),
            _ => usize::MAX,
        };
        let is_attachment = queue.entries.back().is_some_and(Entry::is_in_attachment);
        // An add may be waiting for a snapshot, which so has a chunk on its way even if attachments fill the window.
        let upload_room =
            upload_room.map(|room| room.max(usize::from(!is_attachment && !topic.is_version())));
        queue.drop_settled(&mut core.context, &mut self.awaited);
        if is_attachment && queue.entries.is_empty() {
            core.list_attachment(topic);
            core.context.errands.push_back(Errand::Uploaded(topic));
        }
        if queue.report_local(&mut core.context) {
            self.awaiting_disk.insert(topic);
        }
        if core.context.relay().is_some() {
            queue.follow_link(&core.context.carrier);
            queue.check_receipts(&mut core.context);
            // Edits that would only wait for the link may as well wait here, where they are merged.
            let is_link_full = !queue.starts_pass()
                && core.context.carrier.has_waiting(topic)
                && matches!(topic, Topic::Board(_));
            let (wider_window, beyond) = queue.limits_with_one_relay(&mut core.context).unzip();
            let barrier = barrier.min(beyond.unwrap_or(u64::MAX));
            let window =
                wider_window.or(upload_room).unwrap_or_else(|| queue.window(&core.context).min(room));
            let is_window_full = upload_room.is_none() && queue.in_flight >= window;
            if (queue.has_unsent() || !permit.missing.is_empty())
                && !(is_link_full || is_window_full)
                && core.context.is_due(topic, queue.paused_until)
            {
                let key = permit.may_seal.then(|| core.sealing_key(topic)).flatten();
                let key = key.filter(|(epoch, _)| !queue.must_rest(core, *epoch));
                let hold = if key.is_some() {
                    queue.hold(&mut core.context, &mut shared.opinion)
                } else {
                    Hold::Nothing
                };
                let key = key.filter(|_| hold != Hold::Everything);
                if key.is_some() {
                    queue.hand_in(&mut core.context, &permit.missing);
                    if (queue.has_backlog || queue.has_burst() || queue.has_split_record())
                        && core.context.config.merge_backlog
                    {
                        queue.merge_backlog(window, core.context.link.relay());
                    }
                }
                // A writer's pass on a board begins with what it hands in, so even notices wait for that.
                let is_held = key.is_none()
                    && matches!(topic, Topic::Board(board) if core.standing(board.group) == Standing::Writer);
                if !is_held {
                    let barrier =
                        queue.next_stream().filter(|_| can_save).map_or(barrier, |row| row.min(barrier));
                    let unsealed = (hold == Hold::Unsealed).then(|| queue.first_unsealed()).flatten();
                    let stream = topic.board().and_then(|board| self.streams.get(&board)).map(|next| next.0);
                    let barrier =
                        unsealed.into_iter().chain(queue.next_marker(stream)).fold(barrier, u64::min);
                    queue.send(core, Clearance { key, window, barrier, awaited: &mut self.awaited });
                }
                queue.check_receipts(&mut core.context);
            }
            if permit.may_seal {
                queue.copy_to_standby(core);
            }
            queue.wake_for_next_stride(&mut core.context);
            queue.consult_if_unsigned(&mut core.context, &mut shared.opinion);
            if core.context.carrier.untaken(topic) > 0 {
                self.awaiting_link.insert(topic);
            }
        }
        queue.has_backlog = queue.has_unsent();
        if !queue.has_backlog {
            queue.doubt.end_backlog();
        }
        self.tidy(core, topic, permit.is_open);
    }

    fn enqueue<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, row: u64, cargo: Cargo) {
        let ticket = if self.is_light(topic) { 0 } else { context.rows.ticket() };
        if let Some(board) = topic.board().filter(|_| !matches!(cargo, Cargo::Record(_))) {
            context.sending.entry(board.group).or_default().0.insert(board);
        }
        let queue = self.queues.entry(topic).or_insert_with(|| Queue::new(topic));
        queue.push(row, cargo, ticket);
        queue.expect_backlog(context.now() + BACKLOG_AFTER);
        if matches!(topic, Topic::Blob(..)) {
            let share = self.uploads.get(topic).unwrap_or_else(|| Share {
                is_stored: blob::is_stored(&context.rows, topic),
                ..Share::default()
            });
            self.uploads.set(topic, Some(Share { is_saved: false, ..share }));
        }
        context.agenda.touch(topic);
    }

    fn is_light(&self, topic: Topic) -> bool {
        matches!(topic, Topic::Board(board) if self.light.contains(&board))
    }

    fn cargo(&self, topic: Topic) -> impl Iterator<Item = &Cargo> {
        self.queues.get(&topic).into_iter().flat_map(|queue| &queue.entries).map(|entry| &entry.cargo)
    }

    /// Reports finished uploads, and frees what an empty queue no longer needs.
    fn tidy<S: Store>(&mut self, core: &mut Core<S>, topic: Topic, is_open: bool) {
        let Some(queue) = self.queues.get(&topic) else { return };
        if let Some(shared) = topic.board().and_then(|board| self.groups.get_mut(&board.group)) {
            if queue.entries.is_empty() {
                shared.opinion.forget(topic);
            }
            if let Topic::Board(board) = topic
                && let Some(next) = shared.window.account(board, queue.in_flight, queue.has_unsent())
            {
                core.context.agenda.touch(Topic::Board(next));
            }
        }
        if let Topic::Blob(board, blob) = topic {
            let is_saved = queue.first_unsaved().is_none();
            let was_saved = self.uploads.get(topic).is_some_and(|share| share.is_saved);
            let is_stored = blob::is_stored(&core.context.rows, topic);
            let share = Share { is_saved, is_stored, in_flight: queue.in_flight };
            self.uploads.set(topic, (!queue.entries.is_empty()).then_some(share));
            if is_saved
                && !was_saved
                && !self.is_refused(board, blob)
                && blob::is_own_attachment(&core.context.rows, topic)
            {
                core.context.emit(Event::AttachmentSaved { board, blob });
            }
            if is_saved {
                core.context.agenda.touch(Topic::Board(board));
            }
            if let Some(next) = self.uploads.pass_turn(topic, queue.has_unsent()) {
                core.context.agenda.touch(next);
            }
        }
        if queue.entries.is_empty() {
            if !is_open && !self.is_light(topic) {
                self.queues.remove(&topic);
            }
            if self.awaited.is_empty() {
                (self.awaited, self.proofs) = Default::default();
            }
        }
    }
}

/// An attachment's name comes back with another salt.
fn chunk_cargo(name: Name, content: &Bytes, home: ChunkHome) -> (Name, BlobId, impl Iterator<Item = Cargo>) {
    let tree = Tree::new(blob::chunks(content).map(|(.., data)| leaf(&data)).collect());
    let is_attachment = home == ChunkHome::Blob && name.id(tree.root()).version_epoch().is_none();
    let name = if is_attachment { name.checked(tree.root()) } else { name };
    let blob = name.id(tree.root());
    let cargo = blob::chunks(content).map(move |(index, count, data)| {
        let path = name.path(name.author, &tree, index);
        let data = if home == ChunkHome::Outbox { data } else { Bytes::new() };
        Cargo::Chunk { stream: name.stream, index, count, data, path }
    });
    (name, blob, cargo)
}
