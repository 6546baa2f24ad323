//! What the owner keeps in memory of a busy topic, and loading that.

use smallvec::SmallVec;
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::budget::Budget;
use tessellate_wire::log::{Head, Heads, LogId};
use tessellate_wire::prefetch::prefetch;
use tessellate_wire::repair::Holding;
use tessellate_wire::{BoardId, Hash, RelayId, Set, Time, Topic};

use super::bucket::objects;
use super::fences::Authors;
use super::groups::GroupState;
use super::replication::parked::Parked;
use super::replication::repeats::Recent;
use super::retention::history::History;
use super::retention::joins::Survey;
use super::retention::snapshot_questions::SnapshotWatch;
use super::retention::usage::Usage;
use super::shared::Shared;
use crate::scheduler::LOOKUP_BYTES;

const MAX_IDLE_SWEEPS: u8 = 4;

#[derive(Default)]
pub struct TopicState {
    pub logs: SmallVec<[LogSpan; 2]>,
    /// Whole in the entry of [`Topic::of_group`]. The group's other topics have only a copy of its standing.
    pub group: GroupState,
    /// For each log, the furthest head that its own origin has told this node.
    pub first_hand: Heads,
    /// Branches whose last page fell short of its story's end, each with the relay that sent it.
    unfinished: Vec<(LogId, RelayId)>,
    /// Each relay's logs of whose starts it has no more than the rootless grafts here.
    pub startless: Vec<(RelayId, LogId)>,
    pub recent: Recent,
    /// Digests of the records that this node has rescued into its own log.
    pub handed_in: Set<Hash>,
    pub records: Budget,
    pub parked: Parked,
    /// What the rows of usage do not count yet.
    pub uncounted: Usage,
    /// A blob that was freed, a topic of a purged board or an ended user, or one that has no records. None may come from a peer.
    pub is_released: bool,
    /// A blob whose keeper has named objects that do not continue its logs here.
    pub needs_records: bool,
    pub snapshots: SnapshotWatch,
    /// The digests that witnesses name, until the board's snapshots change.
    pub confirmed_snapshots: Option<Vec<Hash>>,
    /// The heads that the standing snapshots or the cuts name, until those change.
    pub covered: Option<Heads>,
    pub history: Option<Box<History>>,
    pub survey: Option<Box<Survey>>,
    /// How far each log of intents has been searched for those that a cut would hide.
    pub searched: Vec<(LogId, u64)>,
    /// Of a further board, once they have been read.
    pub authors: Option<Box<Authors>>,
    /// Until then an edit leaves the board where it is in its group's list.
    pub listed_until: Time,
    /// The feed's era when the topic was last listed in it.
    pub noted_era: u64,
    /// Where the topic last was in an open batch. It is checked before use.
    pub likely_entry: usize,
    idle_sweeps: u8,
}

impl TopicState {
    pub fn span(&self, log: LogId) -> Option<&LogSpan> {
        self.logs.iter().find(|span| span.log == log)
    }

    pub fn head(&self, log: LogId) -> Head {
        self.span(log).map_or(Head::START, |span| span.head)
    }

    pub fn heads(&self) -> Heads {
        self.logs.iter().filter(|span| span.head.position > 0).map(|span| (span.log, span.head)).collect()
    }

    pub fn advance(&mut self, log: LogId, head: Head) {
        match self.logs.iter_mut().find(|span| span.log == log) {
            Some(span) => span.head = head,
            None => self.logs.push(LogSpan { log, base: Head::START, head }),
        }
    }

    /// What an append touches outside the state itself.
    pub fn prefetch_logs(&self) {
        prefetch(&self.logs[..]);
        self.recent.prefetch();
    }

    /// Rises whenever a log grows.
    pub fn length(&self) -> u64 {
        self.logs.iter().fold(0, |length, span| length.wrapping_add(span.head.position))
    }

    pub fn trimmed(&self) -> Heads {
        self.logs.iter().filter(|span| span.base.position > 0).map(|span| (span.log, span.base)).collect()
    }

    pub fn note_first_hand(&mut self, log: LogId, head: Head) {
        match self.first_hand.iter_mut().find(|(name, _)| *name == log) {
            Some((_, told)) => *told = head,
            None => self.first_hand.push((log, head)),
        }
    }

    /// Only a story's end shows whether its pages were true. So nobody else may add to a branch that a relay is
    /// part of the way through, or a liar could spoil each copy of a long story.
    pub fn is_open_to(&self, teller: RelayId, log: LogId) -> bool {
        self.teller_of_unfinished(log).is_none_or(|relay| relay == teller)
    }

    pub fn teller_of_unfinished(&self, log: LogId) -> Option<RelayId> {
        self.unfinished.iter().find(|(branch, _)| *branch == log).map(|(_, teller)| *teller)
    }

    pub fn note_extended(&mut self, log: LogId, teller: RelayId, is_cut_short: bool) {
        self.unfinished.retain(|(branch, _)| *branch != log);
        if is_cut_short && log.is_branch() {
            self.unfinished.push((log, teller));
        }
    }

    pub fn epoch(&self) -> Option<u64> {
        self.group.epoch()
    }

    pub fn is_gone(&self) -> bool {
        self.is_released || self.group.standing.is_some_and(|standing| standing.is_deleted)
    }

    pub fn has_grafts(&self) -> bool {
        self.logs.iter().any(|span| span.log.is_graft())
    }

    pub fn has_branches(&self) -> bool {
        self.logs.iter().any(|span| span.log.is_branch())
    }

    /// The logs here that may hold the story that a peer calls `log`. Without lies, only that of the name.
    pub fn kin(&self, log: LogId) -> impl Iterator<Item = &LogSpan> {
        self.logs.iter().filter(move |span| span.log.is_kin_of(log))
    }

    /// Whether the story that a peer calls `log` is here as far as `head`. A zero hash claims only a position.
    pub fn holds(&self, store: &impl Store, topic: &Topic, log: LogId, head: Head) -> bool {
        head.position == 0
            || self.kin(log).filter(|span| span.head.position >= head.position).any(|span| {
                head.hash == Hash::ZERO
                    || hash_at(store, topic, span, head.position)
                        .map_or(span.log == log, |hash| hash == head.hash)
            })
    }

    pub fn holding(&self, topic: Topic) -> Holding {
        Holding { topic, epoch: self.epoch(), heads: self.heads() }
    }
}

impl<S: Store> Shared<S> {
    /// Loads the topic into the cache if need be.
    #[inline]
    pub(super) fn topic(&mut self, topic: &Topic) -> &mut TopicState {
        let place = self.logs.find(topic).unwrap_or_else(|| self.cache_topic(topic));
        let state = self.logs.at(place);
        state.idle_sweeps = 0;
        state
    }

    /// Looks at a topic without caching it, so that listing every group leaves memory flat.
    pub(super) fn peek<T>(&mut self, topic: &Topic, look: impl FnOnce(&TopicState, &S) -> T) -> T {
        self.peek_and_keep_if(topic, look, |_| false)
    }

    pub(super) fn peek_and_keep_if<T>(
        &mut self,
        topic: &Topic,
        look: impl FnOnce(&TopicState, &S) -> T,
        is_needed: impl FnOnce(&T) -> bool,
    ) -> T {
        if let Some(state) = self.logs.get(topic) {
            return look(state, &self.store);
        }
        let state = self.load_topic(topic);
        let seen = look(&state, &self.store);
        if is_needed(&seen) {
            self.logs.insert(*topic, state);
        }
        seen
    }

    /// What looking at the topic takes, in the bytes that could be passed on meanwhile.
    pub(super) fn peek_cost(&self, topic: &Topic) -> usize {
        if self.logs.get(topic).is_some() { LOOKUP_BYTES / 8 } else { LOOKUP_BYTES }
    }

    pub(super) fn evict_topics(&mut self) {
        self.evict_topics_if(|_, state| {
            state.idle_sweeps += 1;
            state.idle_sweeps > MAX_IDLE_SWEEPS
        });
    }

    pub(super) fn evict_topics_if(&mut self, is_idle: impl FnMut(&Topic, &mut TopicState) -> bool) {
        for (topic, uncounted) in self.logs.remove_if(is_idle) {
            self.settle_usage(topic, uncounted);
        }
    }

    /// Changes the topic's state if that is cached.
    pub(super) fn if_cached(&mut self, topic: &Topic, change: impl FnOnce(&mut TopicState)) {
        if let Some(state) = self.logs.get_mut(topic) {
            change(state);
        }
    }

    #[inline(never)]
    fn cache_topic(&mut self, topic: &Topic) -> usize {
        let state = self.load_topic(topic);
        self.logs.insert(*topic, state)
    }

    fn load_topic(&mut self, topic: &Topic) -> TopicState {
        let standing =
            topic.group().and_then(|group| self.with_epochs(|epochs, host| epochs.standing(host, group)));
        let mut logs = self.store.logs(topic);
        if matches!(topic, Topic::Blob(..)) {
            // What the store has dropped of them is in the bucket.
            logs.iter_mut().for_each(|span| span.base = Head::START);
        }
        TopicState {
            logs: logs.into(),
            group: GroupState { standing, ..GroupState::default() },
            is_released: self.is_released(topic) || matches!(topic, Topic::Group(_)),
            ..TopicState::default()
        }
    }
}

/// Whether the head is one of the stored part of this log, whatever name it came under.
pub fn passes_through(store: &impl Store, topic: &Topic, span: &LogSpan, head: Head) -> bool {
    hash_at(store, topic, span, head.position) == Some(head.hash)
}

/// The chain hash of a stored log at `position`. `None` if that lies outside what is stored.
pub fn hash_at(store: &impl Store, topic: &Topic, span: &LogSpan, position: u64) -> Option<Hash> {
    if let Some(end) = [span.head, span.base].into_iter().find(|end| end.position == position) {
        return Some(end.hash);
    }
    let in_bucket = || Some(objects::holding(store, topic, span.log, position)?.head_at(position));
    store.read(topic, span.log, position, 1).map(|run| run.after).or_else(in_bucket).map(|head| head.hash)
}

pub fn further_board(topic: &Topic) -> Option<BoardId> {
    match topic {
        Topic::Board(board) if !board.is_first() => Some(*board),
        _ => None,
    }
}
