//! Fetching what the next few records or cursors will touch into the processor's cache, while the present one is
//! dealt with.
//!
//! Met one at a time, the misses cost more than the work. They come in a chain: a map's entry, the state that it
//! points at, and that state's lists. So each link is asked for two records before the next.

use smallvec::SmallVec;
use tessellate_storage::Store;
use tessellate_wire::Topic;
use tessellate_wire::prefetch::prefetch;

use super::shared::Shared;

const STEP: usize = 2;
const LINKS: usize = 3;

pub struct Lookahead(SmallVec<[Guess; 32]>);

/// What is about to come to a topic.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coming {
    Edit,
    Cursor,
    Copy,
}

/// Where a topic probably is among the logs and the audiences. Nothing relies on that.
struct Guess {
    coming: Coming,
    logs: usize,
    audience: usize,
}

impl<S: Store> Shared<S> {
    /// For topics that are about to be dealt with, in this order.
    pub(super) fn look_ahead(&self, topics: impl Iterator<Item = (Topic, Coming)>) -> Lookahead {
        let guess = |(topic, coming)| Guess {
            coming,
            logs: self.logs.guess(&topic),
            audience: self.audiences.guess(&topic),
        };
        let guesses: SmallVec<_> = topics.map(guess).collect();
        // Most turns have only a few, which no earlier step would have asked for.
        for link in 0..LINKS {
            for guess in guesses.iter().take((LINKS - link) * STEP) {
                self.prefetch_link(guess, link);
            }
        }
        Lookahead(guesses)
    }

    /// Call it just before dealing with each of those topics.
    pub(super) fn step_to(&mut self, Lookahead(guesses): &Lookahead, index: usize) {
        for link in 0..LINKS {
            if let Some(guess) = guesses.get(index + (LINKS - link) * STEP) {
                self.prefetch_link(guess, link);
            }
        }
        self.logs.expect(guesses[index].logs);
        self.audiences.expect(guesses[index].audience);
    }

    fn prefetch_link(&self, &Guess { coming, logs, audience }: &Guess, link: usize) {
        self.audiences.prefetch(audience, link, coming != Coming::Cursor);
        if link == 0 {
            return self.logs.prefetch(logs);
        }
        let Some(state) = self.logs.at_guess(logs) else { return };
        match (link, coming) {
            (1, Coming::Cursor) => prefetch(&state.group),
            (1, Coming::Edit | Coming::Copy) => prefetch(state),
            (_, Coming::Cursor) => prefetch(&state.group.access[..]),
            (_, Coming::Edit) => {
                state.prefetch_logs();
                prefetch(&state.group.access[..]);
            }
            (_, Coming::Copy) => {
                state.prefetch_logs();
                prefetch(&state.first_hand[..]);
            }
        }
    }
}
