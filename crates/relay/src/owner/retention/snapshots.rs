//! A board's snapshots, the two notices that confirm each, and skipping what peers have dropped under them.

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::log::{Head, Heads, LogId, Records, Run, head_of};
use tessellate_wire::record::{Endorsement, Header, Kind, Record, SnapshotNotice};
use tessellate_wire::repair::TopicPage;
use tessellate_wire::retired::{is_mark, mark_in};
use tessellate_wire::{BoardId, Hash, RelayId, Topic, decode, encode};

use super::presented::{is_confirmed_among, is_presentation};
use super::seconders::Occasion;
use super::snapshot_list::{Snapshot, Snapshots};
use crate::epochs::Access;
use crate::owner::Owner;
use crate::owner::replication::absorb::{Told, branches_of};
use crate::owner::rows::Table;
use crate::owner::shared::Shared;

/// Room for the standing snapshots, and for the one that each retained trim starts from.
pub(super) const MAX_NOTICES_FROM_PEER: usize = 160;
const MAX_REPLACED_FOR_PEER: usize = 8;
const MAX_DEFERRED_NOTICES: usize = 64;

impl<S: Store> Shared<S> {
    pub(in crate::owner) fn snapshot_notices(&self, topic: &Topic) -> Records {
        if let Topic::Intents(group) = topic {
            return self.cuts_of(*group).into_iter().map(|cut| encode(&Record::Cut(cut))).collect();
        }
        let Topic::Board(board) = topic else { return Records::default() };
        let snapshots = self.snapshots_of(*board);
        self.on_offer(topic, &snapshots).into_iter().flat_map(|snapshot| &snapshot.records).collect()
    }

    pub(super) fn on_offer<'a>(&self, topic: &Topic, snapshots: &'a Snapshots) -> Vec<&'a Snapshot> {
        let mut offered: Vec<&Snapshot> = snapshots.standing().collect();
        // The newest may follow another story. Readers of this node's then start from the one that it trimmed by.
        if offered.len() < snapshots.0.len()
            && let logs = self.store.logs(topic)
            && logs.iter().any(|span| span.log.is_branch())
        {
            offered.extend(snapshots.0.iter().filter(|snapshot| {
                let is_base =
                    |span: &LogSpan| snapshot.head_of(span.log) == span.base && span.base.position > 0;
                snapshot.is_confirmed && snapshots.is_replaced(snapshot) && logs.iter().any(is_base)
            }));
        }
        offered
    }

    /// For a peer that has yet to pull retained records, also the snapshots from which those read on.
    pub(in crate::owner) fn notices_for_peer(&self, topic: &Topic, cursor: &Heads) -> Records {
        let standing = self.snapshot_notices(topic);
        let Topic::Board(board) = topic else { return standing };
        let has_proposal = || Table::Proposed.get::<BoardId>(&self.store, &board.to_bytes()).is_some();
        if standing.0.is_empty() && !has_proposal() {
            return standing;
        }
        let (trims, listed) = (self.retention_of(*board).trims, self.snapshots_of(*board));
        let is_unread = |(log, base): &(LogId, Head)| head_of(cursor, *log).position < base.position;
        let earlier =
            trims.iter().filter(|trim| trim.bases.iter().any(is_unread)).flat_map(|trim| &trim.earlier);
        // These are no trim's yet, and the peer will not ask again.
        let replaced = (listed.0.iter())
            .filter(|one| {
                one.is_confirmed && one.covers().iter().any(|head| !is_mark(head) && is_unread(head))
            })
            .filter(|one| listed.is_replaced(one));
        let (earlier, presented): (Vec<_>, Vec<_>) =
            earlier.chain(replaced.take(MAX_REPLACED_FOR_PEER)).partition(|one| one.is_confirmed);
        standing
            .iter()
            .chain(self.presentations_for_peer(*board, &listed))
            .chain(presented.into_iter().flat_map(Snapshot::proof_of_presentation))
            .chain(earlier.into_iter().flat_map(|snapshot| &snapshot.records).map(|record| &record[..]))
            .collect()
    }

    pub(in crate::owner) fn confirmed_snapshots(&mut self, board: BoardId) -> Vec<Hash> {
        let topic = Topic::Board(board);
        let known = self.logs.get_mut(&topic).and_then(|state| state.confirmed_snapshots.take());
        let digests = known.unwrap_or_else(|| {
            let listed = self.snapshots_of(board);
            let confirmed = listed.0.iter().filter(|one| one.is_confirmed).map(|one| one.notice.digest());
            confirmed.chain(listed.presented(&[]).iter().map(|one| one.endorsed_digest())).collect()
        });
        self.if_cached(&topic, |state| state.confirmed_snapshots = Some(digests.clone()));
        digests
    }

    pub(super) fn snapshots_of(&self, board: BoardId) -> Snapshots {
        let mut snapshots: Snapshots = self.heavy_row(Table::Snapshots, board.group, &board.to_bytes());
        snapshots.0.iter_mut().for_each(|one| one.is_presented = one.presentation(board).is_some());
        self.date_by_lifts(board, &mut snapshots);
        for one in snapshots.0.iter_mut().filter(|one| one.is_only_presented()) {
            one.is_spent =
                self.is_dropped(board, one.notice.blob) || self.awaits_trim(board, one.notice.blob);
        }
        for one in snapshots.0.iter_mut().filter(|one| mark_in(&one.notice.covers).is_some()) {
            one.retired = self.retired_by(board, &one.notice);
            // A trim waits until this node has all that three others had.
            let blob = one.notice.blob;
            one.is_freed = one.retired.is_none()
                && if one.is_confirmed {
                    !self.awaits_trim(board, blob)
                } else {
                    self.is_dropped(board, blob)
                };
        }
        snapshots
    }

    pub(super) fn save_snapshots(&mut self, board: BoardId, mut snapshots: Snapshots) {
        for blob in snapshots.make_room() {
            self.release_blob(board, blob);
        }
        self.if_cached(&Topic::Board(board), |state| {
            state.snapshots.has_proposal = None;
            (state.confirmed_snapshots, state.covered, state.history) = (None, None, None)
        });
        match snapshots.0.iter().any(|one| !one.is_confirmed && !one.signers.is_empty()) {
            true => Table::Proposed.put(&mut self.store, &board.to_bytes(), &board),
            false => Table::Proposed.delete(&mut self.store, &board.to_bytes()),
        }
        Table::Snapshots.put(&mut self.store, &board.to_bytes(), &snapshots);
    }
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn inspect_board_record(&mut self, board: BoardId, header: &Header, bytes: &[u8]) {
        let state = self.shared.topic(&Topic::Board(board));
        let is_due = state.snapshots.count(header.kind);
        let epoch = header.epoch;
        if state.epoch() < Some(epoch) {
            self.run_epochs(|epochs, host| epochs.catch_up(host, board.group, None));
        } else if state.epoch() > Some(epoch) && header.kind == Kind::Edit {
            self.note_late_edit(board, epoch);
        }
        if header.kind == Kind::Disclosure {
            self.shared.note_disclosure(board, bytes);
        }
        if matches!(header.kind, Kind::Snapshot | Kind::Objection) {
            self.note_or_defer(board, header.kind, bytes);
        } else if is_due {
            self.snapshot_questions.consider(&mut self.shared, board);
        }
    }

    /// A node that missed a confirmation would give newcomers what the snapshot keeps from them. One that missed an
    /// objection, or dated it by a wrong clock, would erase too soon or never.
    fn note_or_defer(&mut self, board: BoardId, kind: Kind, bytes: &[u8]) {
        let has_time = !self.shared.heavy_reads.are_spent_on(board.group.0);
        if has_time && kind == Kind::Snapshot {
            self.note_snapshot(board, bytes, None);
        } else if has_time && self.shared.erasable_until_s().is_some() {
            self.note_objection(board, bytes);
        } else if self.snapshot_questions.deferred.len() < MAX_DEFERRED_NOTICES {
            self.snapshot_questions.deferred.push((board, kind, bytes.to_vec()));
        }
    }

    pub(in crate::owner) fn note_deferred_snapshots(&mut self) {
        for (board, kind, bytes) in std::mem::take(&mut self.snapshot_questions.deferred) {
            if self.shared.cx.owns(board.group.shard()) {
                self.note_or_defer(board, kind, &bytes);
            }
        }
    }

    /// Takes note of a signed notice, from the log or from a peer that has trimmed. One that is passed over for
    /// want of time or room only leaves the board longer, and its writers are asked again.
    fn note_snapshot(&mut self, board: BoardId, bytes: &[u8], told: Option<(RelayId, &Records)>) {
        let topic = Topic::Board(board);
        let Ok(Record::Authored(record)) = Record::parse(bytes) else { return };
        let Ok(notice) = decode::<SnapshotNotice>(record.body) else { return };
        let (author, blob, (teller, offered)) = (record.header.author, notice.blob, told.unzip());
        if record.header.kind != Kind::Snapshot
            || self.shared.heavy_reads.are_spent_on(board.group.0)
            || match is_presentation(bytes) {
                // It says whom to hide records from, even once its blob is freed.
                true => {
                    self.shared.dropped_in(board, blob).is_some()
                        || !self.shared.accepts_presentation(board, author, &notice, offered)
                }
                false => {
                    self.shared.is_dropped(board, blob)
                        || self.shared.access(board.group, author) < Access::Write
                }
            }
        {
            return;
        }
        let mut snapshots = self.shared.snapshots_of(board);
        let (place, digest) = (snapshots.place_of(notice), Record::digest(&topic, bytes));
        let snapshot = &snapshots.0[place];
        // Readers take a snapshot only with its confirmation. A proposal that is signed again is none.
        let is_proposal = |record: &[u8]| {
            is_presentation(record) || Header::of(record).is_some_and(|header| header.sequence == 0)
        };
        if snapshot.is_confirmed
            || (!snapshot.signers.is_empty()
                && is_proposal(bytes)
                && snapshot.records.iter().all(|it| is_proposal(it)))
            || snapshot.signers.iter().any(|(_, earlier)| *earlier == digest)
            || !record.is_signed_for(&topic)
            || snapshot.signers.first().is_some_and(|(first, _)| {
                !self.shared.seconders(board, *first, snapshot.is_presented, Occasion::Accepting)(author)
            })
        {
            return;
        }
        let place = match snapshot.signers.is_empty() {
            true => Some(place),
            false => snapshots.make_room_to_confirm(place, teller.is_some()),
        };
        let is_admitted =
            |_: &usize| self.shared.rewrites.admit(teller, bytes, &snapshots, self.shared.cx.now());
        let Some(place) = place.filter(is_admitted) else { return };
        let snapshot = &mut snapshots.0[place];
        snapshot.signers.push((author, digest));
        if snapshot.signers.len() >= 2 {
            snapshot.confirm();
        }
        snapshot.keep_record(bytes);
        snapshot.is_presented = snapshot.presentation(board).is_some();
        if !snapshot.is_confirmed {
            if snapshot.is_presented {
                self.shared.seek_endorsements(board, snapshot);
            }
            let notice = snapshot.notice.clone();
            // A confirmation may be on its way, so they too get a grace period. It takes no room from edits.
            for spent in self.shared.spend_presentations(board, &mut snapshots) {
                self.trims.schedule(&mut self.shared, board, spent);
            }
            // Who may confirm a presented one depends on its being listed.
            self.shared.save_snapshots(board, snapshots);
            if let Some(listed) = self.shared.snapshots_of(board).0.iter().find(|one| one.notice == notice) {
                self.snapshot_questions.ask_open_boards(&mut self.shared, board, Some(listed));
            }
            return;
        }
        self.shared.seek_endorsements(board, snapshot);
        self.trims.schedule(&mut self.shared, board, blob);
        self.shared.save_snapshots(board, snapshots);
        self.snapshot_questions.handle_confirmed(&mut self.shared, board);
    }

    pub(super) fn adopt_notices(&mut self, board: BoardId, teller: RelayId, offered: &Records) {
        let known = if offered.0.is_empty() { Vec::new() } else { self.shared.snapshots_of(board).0 };
        let settled = || known.iter().filter(|one| one.is_confirmed).flat_map(|one| &one.records);
        let is_news =
            |record: &&[u8]| record.len() <= MAX_RECORD_BYTES && settled().all(|known| known != record);
        for record in offered.iter().take(MAX_NOTICES_FROM_PEER).filter(is_news) {
            self.note_snapshot(board, record, Some((teller, offered)));
            if !is_presentation(record) || is_confirmed_among(record, offered) {
                self.note_voucher(board, teller, record, offered);
            }
        }
    }

    /// Lets this node's logs begin where a peer's do, as far as confirmed snapshots or cuts cover the difference.
    pub(in crate::owner) fn adopt_snapshots(&mut self, topic: Topic, teller: RelayId, page: &TopicPage) {
        match topic {
            Topic::Board(board) => self.adopt_notices(board, teller, &page.snapshots),
            Topic::Intents(group) => self.apply_cuts(group, &page.snapshots),
            _ => return,
        }
        for &(log, base) in &page.trimmed {
            // The base of a story that is held may be trimmed here too, and would become a log that never grows.
            // A place that is a head here needs no read, so those come first.
            let starts = page.runs.iter().filter(|run| run.log == log).map(|run| run.after);
            let places = starts.take(1).chain([head_of(&page.holding.heads, log), base]);
            let mut places = places.filter(|place| place.position >= base.position);
            if places
                .any(|place| self.shared.peek(&topic, |state, store| state.holds(store, &topic, log, place)))
            {
                continue;
            }
            if let Topic::Board(board) = topic
                && self.shared.is_under_snapshot(topic, log, base)
            {
                for records in self.pledges.rescue(&mut self.shared, board, log) {
                    self.take_all(topic, records, None);
                }
            }
            let state = self.shared.topic(&topic);
            let is_behind = match state.span(log) {
                // If the origin has lied, what is here may be another story and not the start of this one.
                Some(span) => span.head.position < base.position && branches_of(state, log.relay) == 0,
                None => true,
            };
            let may_skip =
                is_behind && log != self.origin.log() && self.shared.is_under_snapshot(topic, log, base);
            if may_skip && (matches!(topic, Topic::Board(_)) || self.may_begin_at_cut(topic, log, teller)) {
                self.skip_to(topic, log, base);
            } else if !is_behind {
                let run = &Run { log, after: base, records: Records::default() };
                self.start_log(
                    topic,
                    Told { teller, run, digests: &[], is_cut_short: false, outreached: &[] },
                );
            }
        }
    }

    /// At most one relay lies, so a snapshot that two call confirmed is. One of them may show both signatures.
    /// The word of this relay's keeper is this node's own.
    pub(in crate::owner) fn note_voucher(
        &mut self,
        board: BoardId,
        teller: RelayId,
        bytes: &[u8],
        offered: &Records,
    ) {
        let Ok(Record::Authored(record)) = Record::parse(bytes) else { return };
        let Ok(notice) = decode::<SnapshotNotice>(record.body) else { return };
        let blob = notice.blob;
        if self.shared.heavy_reads.are_spent_on(board.group.0) || self.shared.is_dropped(board, blob) {
            return;
        }
        let statement = Endorsement { board, snapshot: notice.digest() };
        let mut snapshots = self.shared.snapshots_of(board);
        let place = snapshots.place_of(notice);
        let snapshot = &snapshots.0[place];
        let is_new_voucher = !snapshot.vouchers.contains(teller);
        let is_own = teller == self.shared.cx.id.relay;
        let offered = offered.iter().take(MAX_NOTICES_FROM_PEER).filter(|_| !snapshot.is_confirmed);
        let endorsements = statement.find_in(offered, &self.shared.cx.federation);
        let confirms = endorsements.is_some()
            || (!snapshot.is_confirmed && (is_own || is_new_voucher && !snapshot.vouchers.is_empty()));
        // The rest of a voucher's records may follow the one that has settled it.
        if (snapshot.is_confirmed && is_new_voucher) || !record.is_signed_for(&Topic::Board(board)) {
            return;
        }
        let place = if confirms { snapshots.make_room_to_confirm(place, true) } else { Some(place) };
        let Some(place) = place else { return };
        let snapshot = &mut snapshots.0[place];
        snapshot.vouchers.insert(teller);
        if confirms {
            snapshot.confirm();
        }
        let is_new_record = snapshot.keep_record(bytes);
        endorsements.into_iter().flatten().for_each(|endorsement| _ = snapshot.keep_endorsement(endorsement));
        if (is_new_record || is_new_voucher || confirms)
            && self.shared.rewrites.admit(Some(teller), bytes, &snapshots, self.shared.cx.now())
        {
            if confirms {
                self.trims.schedule(&mut self.shared, board, blob);
            }
            self.shared.save_snapshots(board, snapshots);
        }
    }
}
