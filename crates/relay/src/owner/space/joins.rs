//! Holding back a board from a user who has just joined, until this node has heard which snapshots its peers offer.
//!
//! An epoch can overtake the renewal that was made for it. Repair would bring that in time, but the newcomer could read
//! the records under it until then.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::log::Head;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::repair::{Holding, RepairMessage, TopicPage};
use tessellate_wire::{BoardId, DeviceId, GroupId, NodeId, Refusal, RelayId, RelaySet, Time, Topic};

use crate::owner::Owner;
use crate::owner::repair::pulls::is_lacking;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;
use crate::owner::timers::{OFFERS_WITHIN, ONE_PEER_AWAITED_FOR};
use crate::timers::SILENCE;

/// A group's epochs that have added users, until repair has caught up with the moment at which the last was learned.
#[derive(Serialize, Deserialize)]
struct Joins {
    epochs: RangeInclusive<u64>,
    /// The start of this node by whose clock `learned_at` is counted.
    boot: u64,
    learned_at: Time,
}

/// What peers have offered of a board since an epoch was learned.
#[derive(Default)]
pub struct Survey {
    epoch: u64,
    id: u64,
    began: Time,
    asked_at: Option<Time>,
    answered: RelaySet,
    /// The answers that may name records under a snapshot which have yet to come. Those would be delivered live.
    claims: [Option<Holding>; RELAYS],
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn note_joins(&mut self, group: GroupId, epochs: RangeInclusive<u64>) {
        let first = *self.recent_joins(group).as_ref().unwrap_or(&epochs).start();
        let epochs = first.min(*epochs.start())..=*epochs.end();
        let joins = Joins { epochs, boot: self.feed.boot(), learned_at: self.shared.cx.now() };
        Table::Joins.put(&mut self.shared.store, &group.0, &joins);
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
        let known = shared
            .topic(&Topic::Board(board))
            .survey
            .take()
            .filter(|survey| seated.min(Some(epoch)) <= Some(survey.epoch));
        let mut survey = known.unwrap_or_else(|| {
            Box::new(Survey { epoch, id: shared.cx.random(), began: shared.cx.now(), ..Survey::default() })
        });
        let is_complete = survey.advance(shared, board);
        shared.topic(&Topic::Board(board)).survey = Some(survey);
        is_complete.then_some(()).ok_or(Refusal::Later { retry_ms: 50 })
    }

    /// Takes in the answer to a pull, if that was a survey's.
    pub(in crate::owner) fn note_surveyed(&mut self, from: NodeId, id: u64, pages: &[TopicPage]) {
        let [page @ TopicPage { holding: Holding { topic: topic @ Topic::Board(board), .. }, .. }] = pages
        else {
            return;
        };
        let is_awaited = |survey: &mut Box<Survey>| survey.id == id && !survey.answered.contains(from.relay);
        let Some(mut survey) = self.shared.topics.get_mut(topic).and_then(|it| it.survey.take_if(is_awaited))
        else {
            return;
        };
        self.adopt_notices(*board, from.relay, &page.snapshots);
        // Notices that were passed over for want of time are asked for again.
        if !self.shared.heavy_reads.are_spent_on(board.group.0) {
            let mut holding = page.holding.clone();
            self.shared.shorten_claim(&mut holding);
            survey.answered.insert(from.relay);
            survey.claims[from.relay.index()] = Some(holding.clone());
            if !page.snapshots.0.is_empty() {
                self.want_now(from, holding);
            }
        }
        self.shared.topic(topic).survey = Some(survey);
    }

    fn recent_joins(&mut self, group: GroupId) -> Option<RangeInclusive<u64>> {
        let Shared { cx, store, .. } = &mut self.shared;
        let Joins { epochs, boot, learned_at } = Table::Joins.get(store, &group.0)?;
        let since = if boot == self.feed.boot() { learned_at } else { cx.started };
        if self.follower.has_caught_up_since(since) {
            Table::Joins.delete(store, &group.0);
            return None;
        }
        Some(epochs)
    }
}

impl Survey {
    /// Returns whether three peers have been heard, or all that are in touch. One of those may be lying.
    fn advance(&mut self, shared: &mut Shared<impl Store>, board: BoardId) -> bool {
        let has_gap = self.claims.iter().any(Option::is_some) && shared.lacks_hidden_records(board);
        for claim in &mut self.claims {
            claim.take_if(|holding| !has_gap || !is_lacking(shared, holding));
        }
        let (now, shard) = (shared.cx.now(), board.shard().0);
        let in_touch = match now - shared.cx.started < SILENCE {
            true => shared.cx.id.relay.others().collect(),
            false => shared.cx.peers.heard_relays(&(shard..shard + 1), now),
        };
        let is_settled =
            |relay: &RelayId| self.answered.contains(*relay) && self.claims[relay.index()].is_none();
        let awaited = in_touch.iter().filter(|relay| !is_settled(relay)).count();
        let is_complete = self.answered.iter().filter(is_settled).count() >= MAJORITY
            || awaited <= usize::from(now - self.began >= ONE_PEER_AWAITED_FOR);
        if !is_complete && self.asked_at.is_none_or(|at| now - at >= OFFERS_WITHIN) {
            self.ask(shared, board);
        }
        is_complete
    }

    /// A pull from past the end of each log brings only heads and notices.
    fn ask(&mut self, shared: &mut Shared<impl Store>, board: BoardId) {
        let (topic, end) = (Topic::Board(board), Head { position: u64::MAX, ..Head::START });
        let cursors = vec![(topic, shared.topic(&topic).logs.iter().map(|span| (span.log, end)).collect())];
        let pull = PeerMessage::Repair(RepairMessage::Pull { id: self.id, is_urgent: true, cursors });
        for relay in shared.cx.id.relay.others().filter(|relay| !self.answered.contains(*relay)) {
            shared.cx.send(shared.cx.federation.owner(relay, board.shard()), Lane::Live, &pull);
        }
        self.asked_at = Some(shared.cx.now());
    }
}
