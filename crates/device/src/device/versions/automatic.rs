//! The versions that a board gets by itself, and their thinning.
//!
//! A writer makes one just before an edit of its own, if the last is an hour old. So the board is kept as it was left,
//! before anyone can erase it, and a quiet board needs no timer.
//!
//! A device may not know the date, or may have slept or seen a user join since its last sync. It then holds the copy
//! while it finds out, since only a fresh sync shows that the copy is the board of today, and fit for that user.

use tessellate_wire::{BlobId, BoardId, BoardKey, Hash, Set, Topic};

use super::Device;
use crate::board::{BoardCopy, Doubt, HeldCopy};
use crate::context::Standing;
use crate::device::backstage::count_foreign;
use crate::document::{Catalogue, Entry};
use crate::membership::Role;
use crate::{Connectivity, Document, Store};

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
        let (is_wanted, is_online) = (self.wants_versions(id), self.has_majority());
        let date = self.core.context.calendar.date();
        let Some(board) = self.boards.get_mut(&id).filter(|it| is_wanted && it.versioning.held.is_none())
        else {
            return;
        };
        let (is_followed, has_checked) = (board.last_synced_in().is_some(), board.has_checked_doubt());
        let Some(date) = date else { return self.hold_copy(id) };
        board.versioning.is_owed = !is_followed;
        if !is_followed || date < board.versioning.due_s {
            return;
        }
        if !has_checked {
            self.hold_copy(id);
        } else if is_online && date >= self.version_due_s(id, date) && self.has_newcomer(id) {
            self.doubt_board(id, Doubt::Newcomer);
            self.hold_copy(id);
        } else {
            self.take_version_turn(id, date, None);
        }
    }

    /// Makes a version of the copy, or else of the board, if one is due. Plans the next in any case.
    fn take_version_turn(&mut self, id: BoardId, date: u64, copy: Option<BoardCopy>) {
        let due_s = self.version_due_s(id, date);
        let Some(board) = self.boards.get_mut(&id).filter(|it| date >= it.versioning.due_s) else { return };
        let next_s = if date < due_s { due_s } else { date + HOUR_S };
        let turn = Hash::of("tessellate version turn", &(self.core.context.stream, next_s)).0[0];
        board.versioning.due_s = next_s + u64::from(turn) * SPREAD_S / 256;
        if date >= due_s
            && let Some(copy) = copy.or_else(|| self.copy_board(id))
        {
            self.make_automatic_version(id, copy, date);
        }
    }

    fn make_automatic_version(&mut self, id: BoardId, copy: BoardCopy, date: u64) {
        if self.core.standing_on(id) == Standing::Writer {
            _ = self
                .make_dated_version(id, copy, None, date)
                .inspect_err(|error| tracing::warn!(?id, %error, "made no version"));
            self.thin_versions(id);
        }
    }

    fn version_due_s(&mut self, id: BoardId, date: u64) -> u64 {
        let due_s = self
            .automatic_versions(id, date)
            .map(|it| it.unix_s + (it.bytes / BYTES_PER_S).clamp(HOUR_S, DAY_S));
        // Nothing dates a board, but it is no older than its group, unless its founder's clock was ahead.
        due_s.max().unwrap_or_else(|| match self.board_state(id).is_none_or(|state| state.is_empty()) {
            true => date + HOUR_S,
            false => self
                .core
                .membership
                .oldest_key_s(&mut self.core.context, id.group)
                .filter(|keyed_s| *keyed_s < date + HOUR_S)
                .unwrap_or(0)
                .saturating_add(HOUR_S),
        })
    }

    /// But for those that a wrong clock has dated.
    fn automatic_versions(&self, id: BoardId, date: u64) -> impl Iterator<Item = Entry> + use<S, D> {
        let all = self.boards.get(&id).map(|board| board.catalogue()).unwrap_or_default().versions;
        all.into_values().filter(move |it| it.name.is_none() && it.unix_s < date + HOUR_S)
    }

    /// Whether a user has joined who could not see a version that is made now.
    fn has_newcomer(&mut self, id: BoardId) -> bool {
        let last_joined = self.core.membership.last_joined(&mut self.core.context, id.group);
        self.epoch_of_copy(id).is_some_and(|epoch| Some(epoch) < last_joined)
    }

    fn has_majority(&self) -> bool {
        matches!(self.connectivity(), Connectivity::Online { .. })
    }

    fn hold_copy(&mut self, id: BoardId) {
        let has_content = self.board_state(id).is_some_and(|state| !state.is_empty());
        let is_first_edit = self.boards.get(&id).is_some_and(|board| !board.versioning.is_owed);
        let copy = if has_content && is_first_edit { self.copy_board(id) } else { None };
        let Some(board) = self.boards.get_mut(&id) else { return };
        self.holding_boards.extend(copy.is_some().then_some(id));
        board.versioning.held =
            copy.map(|copy| HeldCopy { copy, foreign_edits: count_foreign(board, self.core.id) });
        board.versioning.is_owed = true;
    }

    pub(in crate::device) fn doubt_boards_after_sleep(&mut self, since_s: u64) {
        let open = self
            .boards
            .keys()
            .copied()
            .filter(|id| self.wants_versions(*id) && self.shown_board(*id).is_some());
        for id in Vec::from_iter(open.filter(|id| self.core.standing_on(*id) == Standing::Writer)) {
            self.doubt_board(id, Doubt::Slept(since_s));
        }
    }

    fn doubt_board(&mut self, id: BoardId, doubt: Doubt) {
        let board = self.boards.get_mut(&id).expect("it is open");
        if !matches!(board.versioning.doubt, Some(Doubt::Slept(_))) {
            board.versioning.doubt = Some(doubt);
        }
        board.sync_quietly();
        self.subscriptions.renew(&mut self.core.context, Topic::Board(id));
        self.core.context.agenda.touch(Topic::Board(id));
    }

    fn wants_versions(&self, id: BoardId) -> bool {
        self.core.context.config.makes_versions && id.key != BoardKey::INDEX
    }

    /// Call it in each turn.
    pub(in crate::device) fn review_held_copies(&mut self) {
        for id in std::mem::take(&mut self.holding_boards) {
            self.release_copy_if_known(id);
            self.holding_boards.extend(self.has_held_copy(id).then_some(id));
        }
    }

    fn release_copy_if_known(&mut self, id: BoardId) {
        let Some(board) = self.boards.get(&id) else { return self.review_ledger(id) };
        // A newcomer's right to see the version is not worth holding it through an outage.
        let has_slept = matches!(board.versioning.doubt, Some(Doubt::Slept(_)));
        if board.has_checked_doubt() || !has_slept && !self.has_majority() {
            self.release_copy(id);
        }
    }

    /// Makes what is due of a held copy, if the date is known. Call it too before the board closes.
    pub(in crate::device) fn release_copy(&mut self, id: BoardId) {
        let Some((board, date)) = self.boards.get_mut(&id).zip(self.core.context.calendar.date()) else {
            return;
        };
        let Some(HeldCopy { mut copy, foreign_edits }) = board.versioning.held.take() else { return };
        let is_current = board.has_checked_doubt() && count_foreign(board, self.core.id) == foreign_edits;
        match board.versioning.doubt {
            Some(Doubt::Slept(slept_s)) if !is_current => {
                self.keep_outdated_copy(id, copy, slept_s, date);
                self.make_version_if_due(id);
            }
            _ => {
                board.versioning.is_owed = false;
                copy.epoch = self.epoch_of_copy(id).filter(|_| is_current).unwrap_or(0).max(copy.epoch);
                self.take_version_turn(id, date, Some(copy));
            }
        }
        self.review_ledger(id);
    }

    /// It gets the date on which it was the board, unless another writer has made a version since. That date leaves
    /// room for the version of today's board.
    fn keep_outdated_copy(&mut self, id: BoardId, copy: BoardCopy, slept_s: u64, date: u64) {
        let left_s = self.version_due_s(id, date).max(slept_s);
        let until_due_s = (copy.content.len() as u64 / BYTES_PER_S).clamp(HOUR_S, DAY_S);
        if left_s + until_due_s <= date && self.automatic_versions(id, date).all(|it| it.unix_s <= slept_s) {
            self.make_automatic_version(id, copy, left_s);
        }
    }

    /// Call it when the board has become synced. A quiet one gets no new version, and must be thinned all the same.
    pub(in crate::device) fn review_versions(&mut self, id: BoardId) {
        self.release_copy_if_known(id);
        if let Some(versioning) = self.boards.get_mut(&id).map(|board| &mut board.versioning) {
            versioning.was_synced = true;
            versioning.doubt.take_if(|_| versioning.held.is_none());
        }
        if self.shown_board(id).is_some_and(|board| board.versioning.is_owed) {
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
