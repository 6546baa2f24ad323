//! The busy topics' logs, and the one place where a log takes records. An idle topic is only rows on disk.

use std::collections::BTreeSet;

use indexmap::IndexMap;
use tessellate_storage::Store;
use tessellate_wire::hashing::MapHasher;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::log::{Head, Records, Run};
use tessellate_wire::prefetch::{guess_index, prefetch_entry};
use tessellate_wire::{BlobId, BoardId, GroupId, Hash, Topic};

use super::retention::usage::Usage;
use super::topics::{TopicState, further_board};

/// The store finds a hash inside an append by hashing from its start, and a few bytes can ask for one.
const FULL_PIECE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Logs {
    topics: IndexMap<Topic, Box<TopicState>, MapHasher>,
    /// One record asks for its topic many times in a row. This place is checked before use.
    likely: usize,
    /// The most that `topics` has had since its boxes were last moved together.
    most: usize,
    /// Those among `topics`.
    further_boards: BTreeSet<BoardId>,
    /// Blobs that the store lacked when they were loaded, so that erasing their group could miss them.
    unstored_blobs: BTreeSet<(BoardId, BlobId)>,
}

/// Records that a log has just taken.
#[must_use = "retention, directories and delivery have yet to hear of the records"]
pub struct Appended<'a> {
    pub topic: &'a Topic,
    pub run: &'a Run,
    pub digests: &'a [Hash],
}

impl Logs {
    /// The topic must be loaded. `head` is the head after `run`, and `digests` are those of its records.
    pub fn append<'a>(
        &mut self,
        store: &mut impl Store,
        topic: &'a Topic,
        run: &'a Run,
        digests: &'a [Hash],
        head: Head,
    ) -> Appended<'a> {
        let state = self.get_mut(topic).expect("the topic is loaded");
        assert!(state.head(run.log) == run.after, "a run must continue its log");
        assert!(head.position == run.after.position + digests.len() as u64, "each record has a digest");
        state.advance(run.log, head);
        state.recent.note(run, digests);
        store_in_pieces(store, topic, run, digests, head);
        Appended { topic, run, digests }
    }

    pub fn len(&self) -> usize {
        self.topics.len()
    }

    pub fn get(&self, topic: &Topic) -> Option<&TopicState> {
        self.topics.get(topic).map(|state| &**state)
    }

    pub fn get_mut(&mut self, topic: &Topic) -> Option<&mut TopicState> {
        self.find(topic).map(|place| self.at(place))
    }

    /// A place holds until a topic is removed.
    #[inline]
    pub fn find(&mut self, topic: &Topic) -> Option<usize> {
        if self.topics.get_index(self.likely).is_none_or(|(likely, _)| likely != topic) {
            self.likely = self.look_up(topic)?;
        }
        Some(self.likely)
    }

    #[inline]
    pub fn at(&mut self, place: usize) -> &mut TopicState {
        &mut self.topics[place]
    }

    /// Returns the topic's place.
    pub fn insert(&mut self, topic: Topic, state: TopicState) -> usize {
        self.further_boards.extend(further_board(&topic));
        if let Topic::Blob(board, blob) = topic
            && state.logs.is_empty()
        {
            self.unstored_blobs.insert((board, blob));
        }
        self.likely = self.topics.insert_full(topic, Box::new(state)).0;
        self.likely
    }

    pub fn remove(&mut self, topic: &Topic) {
        self.topics.swap_remove(topic);
    }

    /// Returns what the rows of usage have yet to count for those topics.
    pub fn remove_if(
        &mut self,
        mut is_idle: impl FnMut(&Topic, &mut TopicState) -> bool,
    ) -> Vec<(Topic, Usage)> {
        self.most = self.most.max(self.topics.len());
        let idle = self.topics.extract_if(.., |topic, state| is_idle(topic, state));
        let uncounted = idle.map(|(topic, state)| (topic, state.uncounted)).collect();
        self.further_boards.retain(|board| self.topics.contains_key(&Topic::Board(*board)));
        self.unstored_blobs.retain(|(board, blob)| self.topics.contains_key(&Topic::Blob(*board, *blob)));
        self.topics.shrink_to(self.topics.len() * 2);
        if self.topics.len() < self.most / 2 {
            // What a crowd leaves is scattered, and keeps all of the allocator's pages resident.
            #[expect(clippy::replace_box, reason = "new boxes fill only a few")]
            self.topics.values_mut().for_each(|state| *state = Box::new(std::mem::take(&mut **state)));
            self.most = 0;
        }
        uncounted
    }

    /// A blob keeps the standing that it was loaded with. These are loaded again when they are next needed.
    pub fn remove_unstored_blobs(&mut self, group: GroupId) {
        let blobs = self.unstored_blobs.range((group.first_board(), BlobId::Short([0; _]))..);
        for &(board, blob) in blobs.take_while(|(board, _)| board.group == group) {
            let topic = Topic::Blob(board, blob);
            if self.topics.get(&topic).is_some_and(|state| state.logs.is_empty()) {
                self.topics.swap_remove(&topic);
            }
        }
    }

    /// Those that are loaded.
    pub fn further_boards_of(&self, group: GroupId) -> Vec<BoardId> {
        self.further_boards.range(group.boards()).copied().collect()
    }

    /// Where the topic probably is. Only speed may depend on that.
    pub fn guess(&self, topic: &Topic) -> usize {
        guess_index(&self.topics, topic)
    }

    pub fn at_guess(&self, guess: usize) -> Option<&TopicState> {
        self.topics.get_index(guess).map(|(_, state)| &**state)
    }

    pub fn prefetch(&self, guess: usize) {
        prefetch_entry(&self.topics, guess);
    }

    /// The next topic that is asked for is probably there.
    pub fn expect(&mut self, guess: usize) {
        self.likely = guess;
    }

    #[inline(never)]
    fn look_up(&self, topic: &Topic) -> Option<usize> {
        self.topics.get_index_of(topic)
    }
}

fn store_in_pieces(store: &mut impl Store, topic: &Topic, run: &Run, mut digests: &[Hash], head: Head) {
    if run.records.0.len() <= FULL_PIECE_BYTES {
        return store.append(topic, run, head);
    }
    let (mut after, mut rest) = (run.after, run.records.clone());
    while !rest.0.is_empty() {
        let count = count_to_fill(&rest, FULL_PIECE_BYTES);
        let ((records, later), end) = (rest.split_at(count), after.followed_by(&digests[..count]));
        store.append(topic, &Run { log: run.log, after, records }, end);
        (after, rest, digests) = (end, later, &digests[count..]);
    }
}

/// How many of the first records reach this size, or fill a batch.
pub fn count_to_fill(records: &Records, full_bytes: usize) -> usize {
    let mut bytes = 0;
    let has_room = |record: &&[u8]| {
        bytes += record.len();
        bytes - record.len() < full_bytes
    };
    records.iter().take(MAX_BATCH_RECORDS).take_while(has_room).count()
}
