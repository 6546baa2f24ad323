//! Fetching the chapters of a group's history that a Welcome names and does not hold.
//!
//! It needs no timer: a device that gets no further asks for the Welcome again, at another relay in the end.

use bytes::Bytes;
use tessellate_group::{Chapters, Roster};
use tessellate_wire::Hash;
use tessellate_wire::epoch::{EpochRequest, LeafProof, Seating};

use super::{Context, Group, ask};

#[derive(Default)]
pub(super) struct Gathering {
    chapters: Chapters,
    awaited: Option<(Hash, Waiting)>,
}

/// What is taken up again once no chapter is missing.
pub(super) enum Waiting {
    Welcome { seating: Seating, newest: u64, leaf: Option<LeafProof> },
    Checkpoint(Seating),
}

impl Group {
    pub(super) fn chapters(&self) -> Chapters {
        self.gathering.as_ref().map(|gathering| gathering.chapters.clone()).unwrap_or_default()
    }

    /// The device has started from a Welcome with this roster.
    pub(super) fn note_skipped_purges(&self, context: &mut Context, roster: &Roster) {
        let boards = roster.purged_boards(&self.chapters()).expect("the Welcome was opened with them");
        context.host.note_purged(self.id(), &boards);
        context.host.note_moves(self.id(), roster.moves().unwrap_or(&Default::default()));
        self.review_followers_afresh(context, roster);
    }

    pub(super) fn fetch_chapters(&mut self, context: &mut Context, newest: Hash, waiting: Waiting) {
        let leaf = if let Waiting::Welcome { leaf, .. } = &waiting { leaf.clone() } else { None };
        ask(context.host, self.id(), EpochRequest::FetchChapters { newest, leaf });
        self.gathering.get_or_insert_default().awaited = Some((newest, waiting));
    }

    pub(super) fn handle_chapters(&mut self, context: &mut Context, page: Vec<Bytes>) {
        let Some(Gathering { chapters, awaited }) = self.gathering.as_deref_mut() else { return };
        let Some((wanted, waiting)) = awaited.take() else { return };
        match (chapters.add(wanted, page), waiting) {
            (Some(missing), waiting) if missing == wanted => *awaited = Some((wanted, waiting)),
            (Some(missing), waiting) => self.fetch_chapters(context, missing, waiting),
            (None, Waiting::Welcome { seating, newest, .. }) => {
                self.handle_welcome(context, &seating, newest)
            }
            (None, Waiting::Checkpoint(seating)) => {
                if self.is_seated() && seating.certificate.choice.slot > self.info().epoch {
                    self.resume(context, &seating);
                }
            }
        }
    }
}
