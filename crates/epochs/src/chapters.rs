//! Serving the closed chapters of a group's history, and fetching them before starting from a checkpoint.
//!
//! Nobody can read old edits without them, so a node that holds an epoch holds every chapter before it.

use bytes::Bytes;
use tessellate_group::Chapter;
use tessellate_storage::Store;
use tessellate_wire::epoch::{Epoch, EpochPeerMessage};
use tessellate_wire::limits::MAX_PAGE_BYTES;
use tessellate_wire::{GroupId, Hash, NodeId, Time};

use super::busy::Group;
use super::job::Work;
use super::timers::FETCH_TIMEOUT;
use super::{Host, rows};

/// A checkpoint that waits for chapters.
pub struct Gathering {
    checkpoint: Epoch,
    source: NodeId,
    wanted: Hash,
    until: Time,
    is_answered: bool,
}

/// Going back from `newest`, for as long as they are held.
pub fn held(store: &dyn Store, group: GroupId, newest: Option<Hash>) -> impl Iterator<Item = Bytes> {
    let read = move |hash: Option<Hash>| rows::CHAPTERS.get(store, group, &hash?);
    std::iter::successors(read(newest), move |chapter| read(Chapter(chapter.clone()).previous()))
}

/// At least one, if `newest` is held.
pub fn page(store: &dyn Store, group: GroupId, newest: Hash) -> Vec<Bytes> {
    let mut bytes = 0;
    let fits = |chapter: &Bytes| {
        let is_first = bytes == 0;
        bytes += chapter.len();
        is_first || bytes <= MAX_PAGE_BYTES as usize
    };
    held(store, group, Some(newest)).take_while(fits).collect()
}

pub fn keep<'a>(store: &mut dyn Store, group: GroupId, chapters: impl IntoIterator<Item = &'a Chapter>) {
    chapters.into_iter().for_each(|chapter| rows::CHAPTERS.put(store, group, &chapter.hash(), &chapter.0));
}

impl<H: Host> Group<'_, H> {
    pub fn resume_from(&mut self, checkpoint: Epoch, source: NodeId) {
        let chapters = self.learner.chapters.clone();
        self.spawn(Work::Resume { checkpoint, source, chapters });
    }

    /// Asks every peer, since the one that offered the checkpoint may withhold them. If that is this relay's keeper,
    /// no peer need have them.
    pub fn fetch_chapters(&mut self, checkpoint: Epoch, source: NodeId, wanted: Hash) {
        let own = held(self.host.store(), self.id, Some(wanted));
        let Some(wanted) = self.busy.learner.chapters.add(wanted, own) else {
            return self.resume_from(checkpoint, source);
        };
        let question = EpochPeerMessage::FetchChapters { group: self.id, newest: wanted };
        self.tell_peers(&question);
        if source.relay == self.host.id().relay {
            self.host.send(source, question);
        }
        self.learner.gathering = Some(Gathering {
            checkpoint,
            source,
            wanted,
            until: self.now + FETCH_TIMEOUT,
            is_answered: false,
        });
    }

    pub fn handle_chapters(&mut self, page: Vec<Bytes>) {
        let Some(wanted) = self.learner.gathering.as_ref().map(|gathering| gathering.wanted) else { return };
        if self.learner.chapters.add(wanted, page) != Some(wanted) {
            self.learner.gathering.iter_mut().for_each(|gathering| gathering.is_answered = true);
        }
    }

    /// Whether a checkpoint is being worked on. One that no peer answers for is given up, and offered again.
    pub fn tend_gathering(&mut self) -> bool {
        let slot = self.slot();
        match self.learner.gathering.take().filter(|gathering| gathering.checkpoint.number() > slot) {
            Some(Gathering { checkpoint, source, wanted, is_answered: true, .. }) => {
                self.fetch_chapters(checkpoint, source, wanted);
                self.wake_by(self.now + FETCH_TIMEOUT);
            }
            Some(gathering) if !self.is_due(gathering.until) => self.learner.gathering = Some(gathering),
            _ => return false,
        }
        true
    }
}
