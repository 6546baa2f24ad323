//! How far back each member may read a board. A user gets nothing that a snapshot from before its joining covers.
//!
//! A board that keeps its history on purpose has that in its snapshots, so it needs no exception.

use std::collections::BTreeSet;

use bytes::Bytes;
use tessellate_group::Roster;
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::hold::Hold;
use tessellate_wire::log::{Head, Heads, LogId, Records, head_of, records_under};
use tessellate_wire::record::Header;
use tessellate_wire::retired::{Retired, is_mark};
use tessellate_wire::{BlobId, BoardId, DeviceId, Map, Set, Topic, UserId};

use super::objections::Objector;
use super::retained::Trim;
use super::snapshot_list::{Snapshot, Snapshots};
use super::stories::Stories;
use crate::owner::shared::Shared;

/// What the rows say of a cached board, until they or its members change.
#[derive(Default)]
pub struct History {
    epoch: Option<u64>,
    /// Of the trims that are kept, and of the confirmed snapshots that have yet to be trimmed by.
    curtains: Vec<Curtain>,
    /// When each device's user has joined, if that is behind any of them. Its seat says who that is, since any user
    /// can certify any device for a session.
    joined: Map<DeviceId, u64>,
    /// On the removed attachments that [versions](super::versions) keep.
    pub holds: Vec<Hold>,
    /// The author and epoch of each snapshot that is only [presented](super::presented).
    pub presenters: Vec<(DeviceId, u64)>,
    /// How many records are trimmed and still kept.
    pub retained_records: u64,
    /// Those that devices are not told of.
    pub erased_logs: Retired,
    pub objectors: Vec<Objector>,
    /// The newest round, and the most records under any of its standing snapshots.
    pub round: u64,
    pub records: u64,
    /// The rest is known only while there are objectors: the devices that have signed those snapshots,
    pub signers: Set<DeviceId>,
    /// the epoch since which two of the present writers have been members, or else the only one,
    pub second_writer_joined: u64,
    /// the one since which both a writer and an objector to the newest round have,
    pub early_writer_joined: u64,
    /// and each member's user.
    users: Map<DeviceId, UserId>,
}

/// What is hidden from those who have joined since an epoch.
struct Curtain {
    epoch: u64,
    covers: Heads,
    /// A trim's are in rows of their own.
    blobs: Set<BlobId>,
}

impl History {
    pub fn joined(&self, device: DeviceId) -> u64 {
        self.joined.get(&device).copied().unwrap_or(0)
    }

    pub fn user_of(&self, device: DeviceId) -> Option<UserId> {
        self.users.get(&device).copied()
    }

    /// A record that objects to the newest round.
    pub fn open_objection(&self) -> Option<&Bytes> {
        self.objectors.iter().find(|objector| objector.round == self.round).map(|objector| &objector.record)
    }

    fn curtains_since(&self, joined: u64) -> impl Iterator<Item = &Curtain> {
        self.curtains.iter().filter(move |curtain| curtain.epoch < joined)
    }

    fn curtains_of(&self, device: DeviceId) -> impl Iterator<Item = &Curtain> {
        self.curtains_since(self.joined(device))
    }

    fn note_members(&mut self, roster: &Roster) {
        let oldest = self.curtains.iter().map(|curtain| curtain.epoch).min().unwrap_or(u64::MAX);
        let first = roster.joinings();
        self.joined =
            roster.seats().filter_map(|(device, seat)| Some((device, *first.get(&seat.user)?))).collect();
        self.joined.retain(|_, joined| *joined > oldest);
        if !self.objectors.is_empty() {
            self.users = roster.seats().map(|(device, seat)| (device, seat.user)).collect();
            let writers: BTreeSet<(u64, UserId)> =
                roster.regular_writers().map(|(device, seat)| (self.joined(device), seat.user)).collect();
            self.second_writer_joined = writers.iter().take(2).next_back().map_or(0, |(joined, _)| *joined);
            // Writers answer no objection whose author they do not know. It must not stand in for one that they would.
            let is_known =
                |record: &[u8]| Header::of(record).and_then(|it| roster.user_of(it.author)).is_some();
            self.objectors.retain(|objector| objector.round != self.round || is_known(&objector.record));
            let open = self.objectors.iter().filter(|objector| objector.round == self.round);
            let objector_joined = open.filter_map(|objector| first.get(&objector.user).copied()).min();
            self.early_writer_joined =
                objector_joined.max(writers.first().map(|(joined, _)| *joined)).unwrap_or(0);
        }
    }
}

impl<S: Store> Shared<S> {
    /// Where the topic's logs begin for this member.
    pub(in crate::owner) fn trimmed_for(&mut self, device: DeviceId, topic: Topic) -> Heads {
        let Topic::Board(board) = topic else { return self.topic(&topic).trimmed() };
        let joined = self.history(board).joined(device);
        let mut starts = self.trimmed_since(joined, board);
        self.root_stories(joined, board, &mut starts);
        starts
    }

    /// The same for whoever has joined in this epoch.
    pub(in crate::owner) fn trimmed_since(&mut self, joined: u64, board: BoardId) -> Heads {
        let logs = self.topic(&Topic::Board(board)).logs.clone();
        let reach = self.reach_in_stories(joined, board, &logs);
        let history = self.history(board);
        let start = |span: &LogSpan| {
            let hidden = history.curtains_since(joined).map(|curtain| head_of(&curtain.covers, span.log));
            let hidden = hidden.filter(|head| reach.get(&span.log).is_none_or(|end| head.position <= *end));
            let hidden = hidden.map(|head| if head.position < span.head.position { head } else { span.head });
            hidden.chain([span.base]).max_by_key(|head| head.position).unwrap_or(Head::START)
        };
        logs.iter().map(|span| (span.log, start(span))).filter(|(_, head)| head.position > 0).collect()
    }

    /// How far into each of a liar's stories the snapshots lead that such a member is offered. No more of it can be
    /// hidden, since a reader skips nothing on its relay's word.
    fn reach_in_stories(&mut self, joined: u64, board: BoardId, logs: &[LogSpan]) -> Map<LogId, u64> {
        let topic = Topic::Board(board);
        if !self.topic(&topic).has_branches() || self.history(board).curtains_since(joined).next().is_none() {
            return Map::default();
        }
        let snapshots = self.snapshots_of(board);
        let offered = self.on_offer_since(joined, board, &snapshots);
        Stories { store: &self.store, topic, logs }.reach_of(&offered)
    }

    pub(super) fn on_offer_since<'a>(
        &mut self,
        joined: u64,
        board: BoardId,
        snapshots: &'a Snapshots,
    ) -> Vec<&'a Snapshot> {
        let mut offered = self.on_offer(&Topic::Board(board), snapshots);
        offered.retain(|one| !self.is_hidden_since(joined, board, one.notice.blob));
        offered
    }

    pub(super) fn lacks_hidden_records(&mut self, board: BoardId) -> bool {
        let heads: Map<_, _> = self.topic(&Topic::Board(board)).heads().into_iter().collect();
        let mut hidden =
            self.history(board).curtains.iter().flat_map(|it| &it.covers).filter(|it| !is_mark(it));
        hidden.any(|(log, end)| heads.get(log).is_none_or(|head| head.position < end.position))
    }

    /// Moves a reader's cursor past what the reader may not have.
    pub(in crate::owner) fn skip_hidden(&mut self, device: DeviceId, board: BoardId, cursor: &mut Heads) {
        if self.history(board).curtains_of(device).next().is_none() {
            return;
        }
        for (log, start) in self.trimmed_for(device, Topic::Board(board)) {
            if head_of(cursor, log).position < start.position {
                cursor.retain(|(named, _)| *named != log);
                cursor.push((log, start));
            }
        }
    }

    pub(in crate::owner) fn is_hidden(&mut self, device: DeviceId, board: BoardId, blob: BlobId) -> bool {
        if self.is_of_closed_version(device, board, blob) {
            return true;
        }
        let Some(joined) = self.history(board).joined.get(&device).copied() else { return false };
        self.is_hidden_since(joined, board, blob)
    }

    fn is_hidden_since(&mut self, joined: u64, board: BoardId, blob: BlobId) -> bool {
        let is_named =
            self.history(board).curtains_since(joined).any(|curtain| curtain.blobs.contains(&blob));
        is_named || self.dropped_in(board, blob).is_some_and(|epoch| epoch < joined)
    }

    /// With the snapshots that were presented before the member joined, and without those that are hidden from it. One
    /// may stand only because a later one is unconfirmed, or has other names for a liar's stories.
    pub(in crate::owner) fn notices_for(&mut self, device: DeviceId, topic: Topic) -> Records {
        let Topic::Board(board) = topic else { return self.snapshot_notices(&topic) };
        if !self.topic(&topic).has_branches() && self.history(board).curtains_of(device).next().is_none() {
            return self.snapshot_notices(&topic);
        }
        let (snapshots, joined) = (self.snapshots_of(board), self.history(board).joined(device));
        let mut offered = self.on_offer(&topic, &snapshots);
        let presented = snapshots.presented(&self.topic(&topic).logs);
        offered.extend(presented.into_iter().filter(|one| snapshots.hiding_epoch(one) < joined));
        offered.retain(|one| !self.is_hidden(device, board, one.notice.blob));
        offered.into_iter().flat_map(|one| &one.records).collect()
    }

    pub(super) fn history(&mut self, board: BoardId) -> &History {
        let (topic, epoch) = (Topic::Board(board), self.group(board.group).epoch());
        let known = self.topic(&topic).history.take().filter(|history| history.epoch == epoch);
        let history = known.unwrap_or_else(|| Box::new(self.read_history(board, epoch)));
        self.topic(&topic).history.insert(history)
    }

    fn curtains_before_trims(&self, board: BoardId, logs: &[LogSpan], snapshots: &Snapshots) -> Vec<Curtain> {
        let is_fresh = |one: &&Snapshot| {
            one.is_confirmed
                && self.awaits_trim(board, one.notice.blob)
                && self.follows_own_story(board, logs, one)
        };
        let standing: Vec<BlobId> = snapshots.standing().map(|one| one.notice.blob).collect();
        let curtain = |fresh: &Snapshot| {
            let replaced = snapshots.0.iter().filter(|old| fresh.replaces(old)).map(|old| old.notice.blob);
            let is_spent = |blob: &BlobId| !standing.contains(blob);
            let blobs = replaced.chain(fresh.notice.releases.iter().copied()).filter(is_spent).collect();
            Curtain { epoch: snapshots.hiding_epoch(fresh), covers: fresh.covers().clone(), blobs }
        };
        snapshots.0.iter().filter(is_fresh).map(curtain).collect()
    }

    /// Of a snapshot that trims nothing. It hides an earlier one of any round.
    fn curtain_without_trim(&self, start: &Snapshot, snapshots: &Snapshots) -> Curtain {
        let is_earlier = |old: &&Snapshot| start.replaces(old) || start.includes(old) && !old.includes(start);
        let earlier = snapshots.0.iter().filter(is_earlier).map(|old| old.notice.blob);
        let is_no_snapshot = |blob: &BlobId| snapshots.0.iter().all(|one| one.notice.blob != *blob);
        let released = start.notice.releases.iter().copied().filter(is_no_snapshot);
        let blobs = earlier.chain(released).filter(|blob| *blob != start.notice.blob).collect();
        Curtain { epoch: snapshots.hiding_epoch(start), covers: start.covers().clone(), blobs }
    }

    /// Trims go by names, and so leave some stories as they are. Each snapshot hides its part of those for good.
    fn curtains_across_stories(
        &self,
        board: BoardId,
        logs: &[LogSpan],
        snapshots: &Snapshots,
        trims: &[Trim],
    ) -> Vec<Curtain> {
        let stories = Stories { store: &self.store, topic: Topic::Board(board), logs };
        let listed = || snapshots.0.iter().filter(|one| one.is_confirmed);
        let curtain = |one: &Snapshot| {
            let covers = stories.covered_by(one);
            let superseded =
                listed().filter(|old| stories.supersedes(one, &covers, old)).map(|old| old.notice.blob);
            let released =
                one.notice.releases.iter().filter(|blob| listed().all(|it| it.notice.blob != **blob));
            let is_void = listed().any(|it| it.notice.round().number > one.notice.round().number);
            let blobs = superseded.chain(released.copied().filter(|_| !is_void));
            let blobs = blobs.filter(|blob| *blob != one.notice.blob).collect();
            // Once its trim is erased it stands for the snapshots before it, which are forgotten.
            let is_erased =
                logs.iter().any(|span| span.base.position > 0 && span.base == one.head_of(span.log))
                    && !self.awaits_trim(board, one.notice.blob)
                    && trims.iter().all(|trim| trim.epoch > one.epoch())
                    && self.follows_own_story(board, logs, one);
            Curtain { epoch: if is_erased { 0 } else { one.epoch() }, covers, blobs }
        };
        listed().chain(trims.iter().flat_map(|trim| &trim.earlier)).map(curtain).collect()
    }

    fn read_history(&mut self, board: BoardId, epoch: Option<u64>) -> History {
        let (retention, snapshots) = (self.retention_of(board), self.snapshots_of(board));
        let logs = self.topic(&Topic::Board(board)).logs.clone();
        let retained_records =
            logs.iter().map(|span| retention.base_of(span).position - span.base.position).sum();
        let mut curtains: Vec<Curtain> = (retention.trims.iter())
            .map(|trim| Curtain { epoch: trim.epoch, covers: trim.bases.clone(), blobs: Set::default() })
            .collect();
        if logs.iter().any(|span| span.log.is_branch()) {
            curtains.extend(self.curtains_across_stories(board, &logs, &snapshots, &retention.trims));
        } else {
            curtains.extend(self.curtains_before_trims(board, &logs, &snapshots));
            let ahead = snapshots.standing().filter(|one| snapshots.is_ahead_of_round(one));
            curtains.extend(ahead.map(|one| self.curtain_without_trim(one, &snapshots)));
        }
        let presented = snapshots.presented(&logs);
        curtains.extend(presented.iter().map(|one| self.curtain_without_trim(one, &snapshots)));
        // Writers decline such a proposal, since it may hold what was deleted before a standing snapshot.
        let is_stale = |one: &&Snapshot| {
            !one.is_confirmed
                && !one.signers.is_empty()
                && presented.iter().all(|it| it.notice.blob != one.notice.blob)
                && snapshots.0.iter().all(|other| !other.is_confirmed || other.notice.blob != one.notice.blob)
                && snapshots.standing().any(|it| it.notice.round() >= one.notice.round() && !one.includes(it))
        };
        curtains.extend(snapshots.0.iter().filter(is_stale).map(|one| Curtain {
            epoch: one.epoch(),
            covers: Heads::new(),
            blobs: [one.notice.blob].into_iter().collect(),
        }));
        let has_newcomers = curtains.iter().any(|curtain| Some(curtain.epoch) < epoch);
        let (objectors, erased_logs) = (retention.objectors, self.erased_logs(board, &logs, &snapshots));
        let mut history =
            History { epoch, curtains, retained_records, erased_logs, objectors, ..History::default() };
        let newest =
            snapshots.0.iter().filter(|one| one.is_confirmed).map(|one| one.notice.round().number).max();
        history.round = newest.unwrap_or(0);
        // One that another has replaced is still unchecked, and its newcomers have edits under the later one.
        let unchecked = snapshots
            .0
            .iter()
            .filter(|one| !presented.is_empty() && one.is_only_presented() && !snapshots.is_replaced(one));
        history.presenters = unchecked.map(|one| (one.signers[0].0, one.epoch())).collect();
        history.holds = self.holds_of(board, &snapshots);
        for snapshot in
            snapshots.0.iter().filter(|one| one.is_confirmed && Some(one.notice.round().number) == newest)
        {
            history.records = history.records.max(records_under(&snapshot.notice.covers));
            let headers = snapshot.records.iter().filter_map(|record| Header::of(record));
            history
                .signers
                .extend(headers.map(|header| header.author).filter(|_| !history.objectors.is_empty()));
        }
        if (has_newcomers || !history.objectors.is_empty())
            && let Some(roster) = self.with_epochs(|epochs, host| epochs.roster(host, board.group))
        {
            history.note_members(&roster);
        }
        history
    }
}
