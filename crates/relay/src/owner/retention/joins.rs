//! Holding back a board from a user who has just joined, until this node has heard which snapshots its peers offer.
//!
//! An epoch can overtake the renewal that was made for it. Repair would bring that in time, but the newcomer could read
//! the records under it until then. A node that is behind and hears no peer only serves a reading that has begun.
//! One that lacks a [renewal which the roster names](tessellate_group::Renewals) serves nothing old until it has heard
//! two peers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tessellate_group::Roster;
use tessellate_storage::Store;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::log::{Head, Heads, LogId, head_of, records_under};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::record::Header;
use tessellate_wire::repair::{Holding, RepairMessage, TopicPage};
use tessellate_wire::{BoardId, DeviceId, GroupId, NodeId, Refusal, RelayId, RelaySet, Time, Topic};

use crate::owner::Owner;
use crate::owner::repair::pulls::is_lacking;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;
use crate::owner::timers::{OFFERS_WITHIN, ONE_PEER_AWAITED_FOR};
use crate::timers::SILENCE;

/// The rows of further groups are deleted when they are next read.
const MAX_QUEUED: usize = 16_384;
const FORGOTTEN_PER_TICK: usize = 64;
const SURVEYING: Refusal = Refusal::Later { retry_ms: 50 };
const BEHIND: Refusal = Refusal::Later { retry_ms: 500 };

/// A group's epochs that have added users, until repair has caught up with the moment at which the last was learned.
#[derive(Serialize, Deserialize)]
struct Joins {
    epochs: RangeInclusive<u64>,
    /// The start of this node by whose clock `learned_at` is counted.
    boot: u64,
    learned_at: Time,
    /// This node had then caught up with two peers since they came into touch.
    was_in_step: bool,
}

/// What peers have offered of a board since an epoch was learned.
#[derive(Default)]
pub struct Survey {
    epoch: u64,
    id: u64,
    began: Time,
    asked_at: Option<Time>,
    answered: RelaySet,
    /// Peers were in touch when they were asked. Their falling silent is no answer.
    has_waited: bool,
    /// Those who had joined by this epoch are let in without it, since no earlier edit is here.
    put_off_in: u64,
    /// The answers that may name records under a snapshot which have yet to come. Those would be delivered live.
    claims: BTreeMap<RelayId, Holding>,
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn note_joins(&mut self, group: GroupId, epochs: RangeInclusive<u64>) {
        let first = *self.recent_joins(group).as_ref().unwrap_or(&epochs).start();
        let epochs = first.min(*epochs.start())..=*epochs.end();
        self.shared.put_off_survey_if_empty(group.first_board(), *epochs.end());
        let was_in_step = self.follower.is_in_step(&self.shared.cx.peers, group.shard());
        let joins = Joins { epochs, boot: self.feed.boot(), learned_at: self.shared.cx.now(), was_in_step };
        Table::Joins.put(&mut self.shared.store, &group.0, &joins);
        if self.joins.len() < MAX_QUEUED {
            self.joins.push_back((joins.learned_at, group));
        }
    }

    /// Or else a restart would make those users wait again.
    pub(in crate::owner) fn forget_old_joins(&mut self) {
        for _ in 0..FORGOTTEN_PER_TICK {
            let Some((_, group)) = self.joins.pop_front_if(|(at, _)| self.follower.has_caught_up_since(*at))
            else {
                break;
            };
            self.recent_joins(group);
        }
        self.joins.shrink_to(2 * self.joins.len());
    }

    /// Call it before a member is given any of the topic's records.
    pub(in crate::owner) fn check_newcomer(&mut self, device: DeviceId, topic: Topic) -> Result<(), Refusal> {
        let Some(board) = topic.board() else { return Ok(()) };
        let Some(epochs) = self.recent_joins(board.group) else { return Ok(()) };
        let seated = self.shared.with_epochs(|epochs, host| epochs.seated_in(host, board.group, device));
        if seated < Some(*epochs.start()) {
            return Ok(());
        }
        let (shared, epoch) = (&mut self.shared, *epochs.end());
        shared.put_off_survey_if_empty(board, epoch);
        let mut survey = shared.topic(&Topic::Board(board)).survey.take().unwrap_or_default();
        let joined = seated.unwrap_or(epoch).min(epoch);
        let lifted = shared.lifted_records(board, *epochs.start()..=joined);
        let is_put_off = joined <= survey.put_off_in && lifted == 0;
        if !is_put_off && joined > survey.epoch {
            let (id, began, put_off_in) = (shared.cx.random(), shared.cx.now(), survey.put_off_in);
            *survey = Survey { epoch, id, began, put_off_in, ..Survey::default() };
        }
        let is_complete = is_put_off || survey.advance(shared, board);
        shared.topic(&Topic::Board(board)).survey = Some(survey);
        // The records under a lift's snapshot may be as young as the add, so nothing would stop their live delivery.
        let lacks_lifted = lifted > 0
            && !shared.has_snapshot_of(board, lifted)
            && self
                .stored_joins(board.group)
                .is_some_and(|joins| !self.has_heard(MAJORITY - 1, board, &joins));
        (is_complete && !lacks_lifted).then_some(()).ok_or(SURVEYING)
    }

    /// Call it before a member is given stored records.
    pub(in crate::owner) fn check_newcomers_fetch(
        &mut self,
        device: DeviceId,
        topic: Topic,
        cursor: &Heads,
    ) -> Result<(), Refusal> {
        self.check_newcomer(device, topic)?;
        let Some(board) = topic.board() else { return Ok(()) };
        let Some(joins) = self.stored_joins(board.group) else { return Ok(()) };
        let seated = self.shared.with_epochs(|epochs, host| epochs.seated_in(host, board.group, device));
        if seated < Some(*joins.epochs.start()) {
            return Ok(());
        }
        let lacks_renewal = self.may_lack_renewal(board, &joins);
        if !lacks_renewal && !self.may_be_behind(board, &joins) {
            return Ok(());
        }
        let roster = self.shared.with_epochs(|epochs, host| epochs.roster(host, board.group));
        let joined = roster.and_then(|roster| roster.joined(roster.user_of(device)?));
        let is_held = (joined.filter(|joined| joins.epochs.contains(joined)))
            .is_some_and(|joined| self.shared.reads_before(joined, topic, cursor, !lacks_renewal));
        if is_held { Err(BEHIND) } else { Ok(()) }
    }

    /// Whether this node may have missed records, and no peer has since said what it holds.
    fn may_be_behind(&mut self, board: BoardId, joins: &Joins) -> bool {
        let has_waited =
            self.shared.topic(&Topic::Board(board)).survey.as_ref().is_some_and(|it| it.has_waited);
        (has_waited || !joins.was_in_step || self.follower.lacks_missed_batches())
            && !self.has_heard(1, board, joins)
    }

    /// A majority held the renewal before the add. So if two peers do not have it, it was made up or is lost.
    fn may_lack_renewal(&mut self, board: BoardId, joins: &Joins) -> bool {
        if self.has_heard(MAJORITY - 1, board, joins) {
            return false;
        }
        let roster = self.shared.with_epochs(|epochs, host| epochs.roster(host, board.group));
        !self.shared.has_named_renewal(board, roster.as_deref())
    }

    /// Whether so many peers' snapshots have been taken in since the joins.
    fn has_heard(&mut self, peers: usize, board: BoardId, joins: &Joins) -> bool {
        let survey = self.shared.topic(&Topic::Board(board)).survey.as_ref();
        survey.is_some_and(|survey| survey.settled().count() >= peers)
            || self.follower.caught_up_with(peers) >= Some(joins.learned_at)
    }

    /// Call it before an edit of an earlier epoch is delivered. Newcomers that were let in without a peer's
    /// answer, or without the renewal, subscribe again, and so must fetch it.
    pub(super) fn note_late_edit(&mut self, board: BoardId, epoch: u64) {
        let topic = Topic::Board(board);
        // A subscription outlasts the board's entry in the cache.
        let is_put_off = match self.shared.topic(&topic).survey.as_ref() {
            Some(survey) if epoch < survey.put_off_in || epoch < survey.epoch && !survey.is_answered() => {
                true
            }
            Some(survey) => {
                epoch < survey.epoch
                    && self
                        .stored_joins(board.group)
                        .is_some_and(|joins| self.may_lack_renewal(board, &joins))
            }
            None => !self.shared.audiences.listeners(&topic).is_empty(),
        };
        if !is_put_off {
            return;
        }
        self.shared.topic(&topic).survey.get_or_insert_default().put_off_in = 0;
        if let Some(joins) = self.recent_joins(board.group).filter(|joins| epoch < *joins.end()) {
            self.evict(board.group, SURVEYING, |shared, device| {
                shared.with_epochs(|epochs, host| epochs.seated_in(host, board.group, device))
                    >= Some(*joins.start())
            });
        }
    }

    /// Takes in the answer to a pull, if that was a survey's.
    pub(in crate::owner) fn note_surveyed(&mut self, from: NodeId, id: u64, pages: &[TopicPage]) {
        let [page @ TopicPage { holding: Holding { topic: topic @ Topic::Board(board), .. }, .. }] = pages
        else {
            return;
        };
        let is_awaited = |survey: &mut Box<Survey>| survey.id == id && !survey.answered.contains(from.relay);
        let Some(mut survey) = self.shared.logs.get_mut(topic).and_then(|it| it.survey.take_if(is_awaited))
        else {
            return;
        };
        self.adopt_notices(*board, from.relay, &page.snapshots);
        // Notices that were passed over for want of time are asked for again.
        if !self.shared.heavy_reads.are_spent_on(board.group.0) {
            let mut holding = page.holding.clone();
            self.shared.shorten_claim(&mut holding);
            survey.answered.insert(from.relay);
            survey.claims.insert(from.relay, holding.clone());
            if !page.snapshots.0.is_empty() {
                self.want_now(from, holding);
            }
        }
        self.shared.topic(topic).survey = Some(survey);
    }

    fn recent_joins(&mut self, group: GroupId) -> Option<RangeInclusive<u64>> {
        let Joins { epochs, learned_at, .. } = self.stored_joins(group)?;
        if self.follower.has_caught_up_since(learned_at) {
            Table::Joins.delete(&mut self.shared.store, &group.0);
            return None;
        }
        Some(epochs)
    }

    /// A device that was seated before this epoch is under no embargo, and passes the checks for newcomers.
    pub(in crate::owner) fn first_newcomers_epoch(&self, group: GroupId) -> Option<u64> {
        let joined = self.stored_joins(group).map(|joins| *joins.epochs.start());
        joined.into_iter().chain(self.shared.embargoes(group).oldest()).min()
    }

    fn stored_joins(&self, group: GroupId) -> Option<Joins> {
        let joins: Joins = Table::Joins.get(&self.shared.store, &group.0)?;
        Some(match joins.boot == self.feed.boot() {
            true => joins,
            false => Joins { learned_at: self.shared.cx.started, was_in_step: false, ..joins },
        })
    }
}

impl<S: Store> Shared<S> {
    /// Whether this node is sure to have the latest snapshot that an add, a link or a lift has followed.
    pub(super) fn has_named_renewal(&mut self, board: BoardId, roster: Option<&Roster>) -> bool {
        let named = roster.and_then(|roster| roster.renewed_records(board.key));
        let named = named.map(|records| records.max(self.lifted_records(board, 0..=u64::MAX)));
        named.is_some_and(|records| records == 0 || self.has_snapshot_of(board, records))
    }

    /// Whether a snapshot on offer covers so many records, and they are all here. Others would be delivered live.
    fn has_snapshot_of(&mut self, board: BoardId, records: u64) -> bool {
        let snapshots = self.snapshots_of(board);
        snapshots
            .standing()
            .chain(snapshots.presented(&[]))
            .any(|one| records_under(&one.notice.covers) >= records)
            && !self.lacks_hidden_records(board)
    }

    /// Whether the fetch is for a snapshot or for records from before that epoch. `may_go_on` excuses a reading that has
    /// passed some of those records.
    fn reads_before(&mut self, joined: u64, topic: Topic, cursor: &Heads, may_go_on: bool) -> bool {
        let board = match topic {
            Topic::Board(board) => board,
            Topic::Blob(board, blob) => {
                let snapshots = self.snapshots_of(board).0;
                return snapshots.iter().any(|one| one.notice.blob == blob && one.epoch() < joined);
            }
            _ => return false,
        };
        let (starts, logs) = (self.trimmed_since(joined, board), self.topic(&topic).heads());
        let is_early = |log: LogId, position: u64| {
            let run = self.store.read(&topic, log, position, 1);
            run.and_then(|run| Header::of(run.records.iter().next()?)).is_some_and(|it| it.epoch < joined)
        };
        let places = || {
            logs.iter()
                .map(|(log, _)| (*log, head_of(&starts, *log).position, head_of(cursor, *log).position))
        };
        places().any(|(log, start, read)| is_early(log, start.max(read)))
            && !(may_go_on && places().any(|(log, start, read)| read > start && is_early(log, start)))
    }

    fn put_off_survey_if_empty(&mut self, board: BoardId, epoch: u64) {
        let state = self.topic(&Topic::Board(board));
        if state.logs.is_empty() {
            state.survey.get_or_insert_default().put_off_in = epoch;
        }
    }
}

impl Survey {
    fn is_answered(&self) -> bool {
        self.settled().next().is_some()
    }

    fn settled(&self) -> impl Iterator<Item = RelayId> {
        self.answered.iter().filter(|relay| !self.claims.contains_key(relay))
    }

    /// Returns whether three peers have been heard, or all that are in touch. One of those may be lying.
    fn advance(&mut self, shared: &mut Shared<impl Store>, board: BoardId) -> bool {
        let has_gap = !self.claims.is_empty() && shared.lacks_hidden_records(board);
        self.claims.retain(|_, holding| has_gap && is_lacking(shared, holding));
        let (now, shard) = (shared.cx.now(), board.shard().0);
        let in_touch = match now - shared.cx.started < SILENCE {
            true => shared.cx.id.relay.others().collect(),
            false => shared.cx.peers.heard_relays(&(shard..shard + 1).into(), now),
        };
        let awaited = in_touch.iter().filter(|relay| self.settled().all(|it| it != *relay)).count();
        let is_complete = self.settled().count() >= MAJORITY
            || awaited <= usize::from(now - self.began >= ONE_PEER_AWAITED_FOR);
        self.has_waited |= !is_complete;
        let wants_more = !is_complete || self.settled().count() < MAJORITY - 1;
        if wants_more && self.asked_at.is_none_or(|at| now - at >= OFFERS_WITHIN) {
            self.ask(shared, board);
        }
        is_complete
    }

    /// A pull from past the end of each log brings only heads and notices.
    fn ask(&mut self, shared: &mut Shared<impl Store>, board: BoardId) {
        let (topic, end) = (Topic::Board(board), Head { position: u64::MAX, ..Head::START });
        let cursors = vec![(topic, shared.topic(&topic).logs.iter().map(|span| (span.log, end)).collect())];
        let pull = PeerMessage::Repair(RepairMessage::Pull {
            id: self.id,
            is_urgent: true,
            cursors,
            in_bucket: None,
            further: 0,
            endpoint: None,
        });
        for relay in shared.cx.id.relay.others().filter(|relay| !self.answered.contains(*relay)) {
            shared.cx.send(shared.cx.federation.owner(relay, board.shard()), Lane::Live, &pull);
        }
        self.asked_at = Some(shared.cx.now());
    }
}
