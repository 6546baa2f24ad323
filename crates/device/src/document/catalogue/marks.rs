//! What a version's maker says of attachments whose notes may be missing.
//!
//! It *claims* each string that could be an attachment's id and that it does not know, as when an id was sent by chat.
//! And it *disowns* each blob that it has seen released. Snapshots forget the note of such a one, while a member who was
//! away may still have an earlier form of it.
//!
//! A claimed string may be a secret of the board, so a mark has only a short hash. A version's marks are the lasting
//! absences of an id that no blob has. Folds of every release keep those until the board has no version.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::{BlobId, Hash, Set};

use super::notes::LASTING;
use super::{Catalogue, Ticks};

/// Such an id begins with one of these, and ends with the version's tick.
type Kind = [u8; 8];
const CLAIMED: Kind = *b"claimed ";
const DISOWNED: Kind = *b"disowned";
/// Snapshots carry them. Past the first number, each version adds only so many.
const MAX_CLAIMS: usize = 16_384;
const MAX_FURTHER_CLAIMS: usize = 256;
const ID_DIGITS: usize = 64;
/// The bytes around a string, such as its length, may look like digits too.
const STRAY_DIGITS: usize = 4;

impl Catalogue {
    /// The marks of the version with this tick and content.
    pub fn marking(&self, tick: u64, content: &[u8], spent: &Set<BlobId>) -> Catalogue {
        let runs = content
            .split(|byte| !byte.is_ascii_hexdigit())
            .filter(|run| run.len() <= ID_DIGITS + STRAY_DIGITS);
        let ids = runs
            .flat_map(|run| run.windows(ID_DIGITS))
            .filter_map(|id| str::from_utf8(id).ok()?.parse().ok());
        // The key of a deleted entry is still in the content.
        let unknown = ids.filter(|id| !self.attachments.contains_key(id) && !spent.contains(id));
        let room = MAX_CLAIMS.saturating_sub(self.marks(CLAIMED).len()).max(MAX_FURTHER_CLAIMS);
        let gone = spent.iter().copied().filter(|blob| {
            blob.version_epoch().is_none() && self.attachments.get(blob).is_none_or(|it| it.restored == 0)
        });
        let claimed = self.new_marks(CLAIMED, tick, unknown, room);
        Catalogue::of_attachments(claimed.into_iter().chain(self.new_marks(DISOWNED, tick, gone, usize::MAX)))
    }

    /// Dates each attachment's addition no later than the first version that has claimed it, and its absence no later
    /// than the first that has disowned it.
    pub(super) fn honour_marks(&mut self) {
        let [claimed, disowned] = [CLAIMED, DISOWNED].map(|kind| self.marks(kind));
        for (blob, ticks) in self.attachments.iter_mut().filter(|_| claimed.len() + disowned.len() > 0) {
            let key = key_of(*blob);
            ticks.added = claimed.get(&key).map_or(ticks.added, |tick| ticks.added.min(*tick));
            if let Some(tick) = disowned.get(&key).filter(|_| ticks.is_removed() && ticks.restored == 0) {
                ticks.absences.entry(tick.saturating_sub(1)).or_insert(LASTING);
            }
        }
    }

    /// How many spent blobs have no note of a removal, and have not been disowned.
    pub(super) fn count_undated_removals(&self, spent: &Set<BlobId>) -> u64 {
        let disowned = self.marks(DISOWNED);
        let undated = spent.iter().filter(|blob| {
            blob.version_epoch().is_none() && self.attachments.get(blob).is_none_or(|it| it.removed == 0)
        });
        undated.filter(|blob| !disowned.contains_key(&key_of(**blob))).count() as u64
    }

    /// Those of real attachments.
    pub(super) fn notes(&self) -> impl Iterator<Item = (&BlobId, &Ticks)> {
        let is_real = |blob: &BlobId| [CLAIMED, DISOWNED].iter().all(|kind| tick_in(blob, *kind).is_none());
        self.attachments.iter().filter(move |(blob, _)| is_real(blob))
    }

    /// Each with the earliest tick that it has.
    fn marks(&self, kind: Kind) -> BTreeMap<u64, u64> {
        let lists = self.attachments.iter().filter_map(|(blob, ticks)| Some((tick_in(blob, kind)?, ticks)));
        lists.rev().flat_map(|(tick, ticks)| ticks.absences.keys().map(move |key| (*key, tick))).collect()
    }

    fn new_marks(
        &self,
        kind: Kind,
        tick: u64,
        blobs: impl Iterator<Item = BlobId>,
        room: usize,
    ) -> Option<(BlobId, Ticks)> {
        // Without a version, snapshots may have dropped those that this device still has.
        let known = if self.versions.is_empty() { BTreeMap::new() } else { self.marks(kind) };
        let keys = BTreeSet::from_iter(blobs.map(key_of).filter(|key| !known.contains_key(key)));
        let absences = BTreeMap::from_iter(keys.into_iter().take(room).map(|key| (key, LASTING)));
        let id = BlobId::Short([kind, tick.to_be_bytes()].as_flattened().try_into().expect("16 bytes"));
        (!absences.is_empty()).then(|| (id, Ticks { absences, ..Ticks::default() }))
    }
}

fn tick_in(blob: &BlobId, kind: Kind) -> Option<u64> {
    Some(u64::from_be_bytes(blob.bytes().strip_prefix(&kind)?.try_into().ok()?))
}

fn key_of(blob: BlobId) -> u64 {
    u64::from_be_bytes(*Hash::of("tessellate claimed attachment", &blob).0.first_chunk().expect("32 bytes"))
        >> 16
}
