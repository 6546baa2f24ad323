//! Searching a store once for revocations that an earlier release stored and did not carry.

use std::collections::BTreeSet;

use tessellate_storage::Store;
use tessellate_wire::{Topic, UserId};

use crate::owner::Owner;
use crate::owner::serving::lookup::Purpose;
use crate::rows::Table;

const TOPICS_PER_STEP: usize = 256;

#[derive(Default)]
pub struct OldRevocations {
    is_done: bool,
    /// Where the search goes on once this step's directories have been read. Only then is that stored.
    next: Option<Option<Vec<u8>>>,
    unasked: Vec<UserId>,
    unanswered: BTreeSet<UserId>,
}

impl OldRevocations {
    /// The user's directory has been read. Returns whether that was for this search.
    pub(super) fn note_searched(&mut self, user: UserId) -> bool {
        self.unanswered.remove(&user)
    }

    fn take_step(&mut self, store: &mut impl Store) {
        if let Some(next) = self.next.take() {
            Table::DirectoriesDue.put(store, &[], &next);
        }
        let Some(from) = Table::DirectoriesDue.get(store, &[]).unwrap_or(Some(Vec::new())) else {
            return self.is_done = true;
        };
        let topics = store.topics(&from, TOPICS_PER_STEP + 1);
        self.next = Some(topics.get(TOPICS_PER_STEP).map(|topic| topic.key().to_vec()));
        for topic in topics.into_iter().take(TOPICS_PER_STEP) {
            if let Topic::Keys(user) = topic {
                self.unasked.push(user);
            }
        }
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn search_old_directories(&mut self) {
        let search = &mut self.carrying.old;
        if !search.is_done && search.unasked.is_empty() && search.unanswered.is_empty() {
            search.take_step(&mut self.shared.store);
        }
        for user in std::mem::take(&mut self.carrying.old.unasked) {
            if !self.shared.cx.owns(Topic::Keys(user).shard()) {
                continue;
            }
            match self.start_lookup(user, Purpose::Carry) {
                Ok(_) => _ = self.carrying.old.unanswered.insert(user),
                Err(_) => self.carrying.old.unasked.push(user),
            }
        }
    }
}
