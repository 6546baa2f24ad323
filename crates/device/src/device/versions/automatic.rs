//! The versions that a board gets by itself, and their thinning.
//!
//! A writer makes one just before an edit of its own, if the last is an hour old. So the board is kept as it was left,
//! before anyone can erase it, and a quiet board needs no timer.

use tessellate_wire::{BlobId, BoardId, BoardKey, Hash, Set};

use super::Device;
use crate::context::Standing;
use crate::document::{Catalogue, Entry};
use crate::membership::Role;
use crate::{Document, Store};

const HOUR_S: u64 = 3600;
const DAY_S: u64 = 24 * HOUR_S;
/// Up to each age, the first version of each such period stays.
const KEPT: [(u64, u64); 3] = [(DAY_S, 1), (30 * DAY_S, DAY_S), (OLDEST_S, 7 * DAY_S)];
const OLDEST_S: u64 = 90 * DAY_S;
/// A board that compresses to over 0.9 MB waits longer than an hour, up to a day.
const BYTES_PER_S: u64 = 256;
/// Writers that are at work when the hour ends take turns within this, so that the first is heard by the others.
const SPREAD_S: u64 = 300;

impl<S: Store, D: Document> Device<S, D> {
    /// Call it before each edit of the app's.
    pub(in crate::device) fn make_version_if_due(&mut self, id: BoardId) {
        let context = &mut self.core.context;
        let is_wanted = context.config.makes_versions && id.key != BoardKey::INDEX;
        let Some(board) = self.boards.get_mut(&id).filter(|_| is_wanted) else { return };
        let Some(date) = context.calendar.date() else { return self.keep_undated_copy(id) };
        let copy = board.undated_copy.take();
        board.owes_version = copy.is_none() && board.last_synced_in().is_none();
        if board.owes_version || date < board.version_due_s {
            return;
        }
        let automatic = board.catalogue().versions.into_values().filter(|it| it.name.is_none());
        let due_s = automatic
            .filter(|it| it.unix_s < date + HOUR_S)
            .map(|it| it.unix_s + (it.bytes / BYTES_PER_S).clamp(HOUR_S, DAY_S));
        // Nothing dates a board, but it is no older than its group.
        let due_s = due_s.max().unwrap_or_else(|| match board.state().is_none_or(|state| state.is_empty()) {
            true => date + HOUR_S,
            false => self.core.membership.oldest_key_s(context, id.group).unwrap_or(0).saturating_add(HOUR_S),
        });
        let next_s = if date < due_s { due_s } else { date + HOUR_S };
        let turn = Hash::of("tessellate version turn", &(context.stream, next_s)).0[0];
        board.version_due_s = next_s + u64::from(turn) * SPREAD_S / 256;
        if date >= due_s
            && self.core.standing_on(id) == Standing::Writer
            && let Some(copy) = copy.or_else(|| self.copy_board(id))
        {
            _ = self
                .make_version(id, copy, None)
                .inspect_err(|error| tracing::warn!(?id, %error, "made no version"));
            self.thin_versions(id);
        }
    }

    /// A device whose clock is wrong, or has jumped, can be synced before it has learnt the date.
    fn keep_undated_copy(&mut self, id: BoardId) {
        let has_content = self.board_state(id).is_some_and(|state| !state.is_empty());
        let is_first_edit = self.boards.get(&id).is_some_and(|board| !board.owes_version);
        let copy = if has_content && is_first_edit { self.copy_board(id) } else { None };
        if let Some(board) = self.boards.get_mut(&id).filter(|_| is_first_edit) {
            self.undated_boards.extend(copy.is_some().then_some(id));
            (board.owes_version, board.undated_copy) = (true, copy);
        }
    }

    /// Call it in each turn.
    pub(in crate::device) fn date_copies(&mut self) {
        if self.core.context.calendar.date().is_some() {
            for id in std::mem::take(&mut self.undated_boards) {
                if self.boards.get(&id).is_some_and(|board| board.undated_copy.is_some()) {
                    self.make_version_if_due(id);
                }
                self.review_ledger(id);
            }
        }
    }

    /// Call it when the board has become synced. A quiet one gets no new version, and must be thinned all the same.
    pub(in crate::device) fn review_versions(&mut self, id: BoardId) {
        if self.shown_board(id).is_some_and(|board| board.owes_version) {
            self.make_version_if_due(id);
        }
        self.thin_versions(id);
        self.end_orphaned_drafts(id);
        self.review_uploads(id);
    }

    /// An unfinished named version waits for as long as its maker could finish it.
    fn end_orphaned_drafts(&mut self, id: BoardId) {
        let Some(date) = self.date_for_thinning(id) else { return };
        let all = self.catalogue(id).versions;
        let is_unlisted =
            |entry: &&Entry| !all.values().any(|other| other.id == entry.id && other.is_uploaded);
        // The roster may have yet to show the maker of a new one.
        let old = all.values().filter(|it| !it.is_uploaded && date.abs_diff(it.unix_s) > DAY_S);
        for (version, maker) in old.filter(is_unlisted).filter_map(|it| Some((it.id, it.name.as_ref()?.1))) {
            let members = self.core.membership.members(&mut self.core.context, id.group);
            if !members.is_empty() && members.iter().all(|it| it.user != maker || it.role == Role::Viewer) {
                self.end_versions(id, |_, entry| entry.id == version);
            }
        }
    }

    fn date_for_thinning(&self, id: BoardId) -> Option<u64> {
        self.core.context.calendar.date().filter(|_| self.core.standing_on(id) == Standing::Writer)
    }

    fn thin_versions(&mut self, id: BoardId) {
        let date = self.date_for_thinning(id);
        let surplus = date.map(|date| surplus(&self.catalogue(id), date)).unwrap_or_default();
        if !surplus.is_empty() {
            self.end_versions(id, |blob, _| surplus.contains(&blob));
        }
    }
}

/// A version goes only in favour of an earlier one, or of its own later blob. So writers that thin at once, each with
/// its own date and part of the catalogue, never leave a period empty.
pub(super) fn surplus(catalogue: &Catalogue, date: u64) -> Set<BlobId> {
    let mut all: Vec<(&BlobId, &Entry)> = catalogue.versions.iter().rev().collect();
    all.sort_by_key(|(_, entry)| (entry.unix_s, entry.id));
    let (mut seen, mut last_kept_s) = (Set::default(), None::<u64>);
    all.retain(|(_, Entry { is_uploaded, id, unix_s, name, .. })| {
        let age = date.abs_diff(*unix_s);
        if catalogue.has_deleted(*id) {
            return true;
        } else if !is_uploaded {
            // Its listing may be on its way, so it goes no sooner than it would with that.
            return name.is_none() && age > OLDEST_S;
        } else if !seen.insert(*id) {
            return true;
        } else if name.is_some() {
            return false;
        }
        let is_kept = KEPT.iter().find(|(oldest, _)| age <= *oldest).is_some_and(|(_, period)| {
            last_kept_s.is_none_or(|last| unix_s - last >= HOUR_S && unix_s / period > last / period)
        });
        last_kept_s = if is_kept { Some(*unix_s) } else { last_kept_s };
        !is_kept
    });
    all.into_iter().map(|(blob, _)| *blob).collect()
}
