//! Devices' requests for pages, in the order in which they are served.

use std::collections::VecDeque;

use tessellate_wire::log::Heads;
use tessellate_wire::{Map, Refusal, Topic};

use crate::epochs::Caller;

const MAX_SESSIONS: usize = 65_536;
const MAX_PER_SESSION: usize = 256;
/// Readers that one read serves, and how many are looked at to find them.
const MAX_SHARERS: usize = 64;

#[derive(Clone, PartialEq, Eq)]
pub struct Fetch {
    pub topic: Topic,
    pub cursor: Heads,
    pub max_bytes: usize,
}

/// Sessions take turns, so one that asks for much delays only itself.
#[derive(Default)]
pub struct Fetches {
    /// The keys of `by_session`, each once.
    turns: VecDeque<u64>,
    by_session: Map<u64, VecDeque<(Caller, Fetch)>>,
    by_topic: Map<Topic, Vec<u64>>,
}

impl Fetches {
    pub fn sessions(&self) -> usize {
        self.turns.len()
    }

    /// A device that asks again keeps its place, and gets one answer.
    pub fn push(&mut self, caller: Caller, fetch: Fetch) -> Result<(), Refusal> {
        const LATER: Refusal = Refusal::Later { retry_ms: 500 };
        if !self.by_session.contains_key(&caller.session) {
            if self.turns.len() >= MAX_SESSIONS {
                return Err(LATER);
            }
            self.turns.push_back(caller.session);
        }
        let own = self.by_session.entry(caller.session).or_default();
        if let Some((_, earlier)) = own.iter_mut().find(|(_, earlier)| earlier.topic == fetch.topic) {
            *earlier = fetch;
        } else if own.len() < MAX_PER_SESSION {
            self.by_topic.entry(fetch.topic).or_default().push(caller.session);
            own.reserve_exact(usize::from(own.is_empty()));
            own.push_back((caller, fetch));
        } else {
            return Err(LATER);
        }
        Ok(())
    }

    pub fn withdraw(&mut self, session: u64, topic: Topic) {
        if let Some(own) = self.by_session.get_mut(&session)
            && let Some(index) = own.iter().position(|(_, fetch)| fetch.topic == topic)
        {
            own.remove(index);
            self.unlist(topic, |reader| reader == session);
        }
    }

    pub fn forget(&mut self, session: u64) {
        for (_, fetch) in self.by_session.get_mut(&session).map(std::mem::take).unwrap_or_default() {
            self.unlist(fetch.topic, |reader| reader == session);
        }
    }

    /// The next fetch, with everyone who is waiting for the very same page.
    pub fn pop(&mut self) -> Option<(Fetch, Vec<Caller>)> {
        let (first, fetch) = loop {
            let session = self.turns.pop_front()?;
            match self.by_session.get_mut(&session).and_then(VecDeque::pop_front) {
                Some(next) => break next,
                None => drop(self.by_session.remove(&session)),
            }
        };
        if self.by_session[&first.session].is_empty() {
            self.by_session.remove(&first.session);
        } else {
            self.turns.push_back(first.session);
        }
        let mut callers = vec![first];
        for reader in self.by_topic.get(&fetch.topic).into_iter().flatten().take(MAX_SHARERS) {
            if let Some(theirs) = self.by_session.get_mut(reader)
                && let Some(index) = theirs.iter().position(|(_, wanted)| *wanted == fetch)
            {
                callers.extend(theirs.remove(index).map(|(caller, _)| caller));
            }
        }
        self.unlist(fetch.topic, |reader| callers.iter().any(|caller| caller.session == reader));
        Some((fetch, callers))
    }

    fn unlist(&mut self, topic: Topic, is_done: impl Fn(u64) -> bool) {
        let Some(readers) = self.by_topic.get_mut(&topic) else { return };
        readers.retain(|reader| !is_done(*reader));
        if readers.is_empty() {
            self.by_topic.remove(&topic);
        }
    }
}
