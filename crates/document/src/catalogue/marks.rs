//! What a version's maker says of attachments whose notes have yet to arrive.
//!
//! It *claims* each string that could be an attachment's id and that it does not know, as when an id was sent by chat.
//!
//! A claimed string may be a secret of the board, so a mark has only a short hash. A version's marks are the lasting
//! absences of an id that no blob has. Folds of every release keep those until the board has no version.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::{BlobId, Hash, Set};

use super::departures::is_list;
use super::endings::is_ending;
use super::notes::LASTING;
use super::{Catalogue, Ticks};
use crate::blob_name::passes_check;

/// Such an id begins with this, and ends with the version's tick.
const CLAIMED: [u8; 8] = *b"claimed ";
/// Snapshots carry them. Once this many are of strings that have left the board, a version may add only the second number.
const MAX_STALE_CLAIMS: usize = 16_384;
const MAX_FURTHER_CLAIMS: usize = 256;
const ID_DIGITS: usize = 64;
/// The bytes around a string, such as its length, may look like digits too.
const STRAY_DIGITS: usize = 4;

impl Catalogue {
    /// The marks of the version with this tick and content.
    pub(super) fn marking(&self, tick: u64, content: &[u8], spent: &Set<BlobId>) -> Catalogue {
        let runs = content
            .split(|byte| !byte.is_ascii_hexdigit())
            .filter(|run| run.len() <= ID_DIGITS + STRAY_DIGITS);
        let ids = runs
            .flat_map(|run| run.windows(ID_DIGITS))
            .filter_map(|id| str::from_utf8(id).ok()?.parse().ok());
        // The key of a deleted entry is still in the content.
        let unknown = ids.filter(|id| !self.attachments.contains_key(id) && !spent.contains(id));
        // Without a version, snapshots may have dropped those that this device still has.
        let known = if self.versions.is_empty() { BTreeMap::new() } else { self.claims() };
        let mut keys = Vec::from_iter(BTreeSet::from_iter(unknown.map(|id| (!passes_check(id), key_of(id)))));
        let room = (keys.len() + MAX_STALE_CLAIMS).saturating_sub(known.len()).max(MAX_FURTHER_CLAIMS);
        keys.retain(|(_, key)| !known.contains_key(key));
        // Those come first that pass the check of an attachment's id, as one other string in a thousand does.
        let absences = BTreeMap::from_iter(keys.into_iter().take(room).map(|(_, key)| (key, LASTING)));
        let id = BlobId::Short([CLAIMED, tick.to_be_bytes()].as_flattened().try_into().expect("16 bytes"));
        Catalogue::of_attachments(
            (!absences.is_empty()).then(|| (id, Ticks { absences, ..Ticks::default() })),
        )
    }

    /// Dates each attachment's addition no later than the first version that has claimed it.
    pub(super) fn honour_marks(&mut self) {
        let claimed = self.claims();
        for (blob, ticks) in self.attachments.iter_mut().filter(|_| !claimed.is_empty()) {
            ticks.added = claimed.get(&key_of(*blob)).map_or(ticks.added, |tick| ticks.added.min(*tick));
        }
    }

    /// Those of real attachments.
    pub(super) fn notes(&self) -> impl Iterator<Item = (&BlobId, &Ticks)> {
        let is_attachment = |blob: &BlobId| tick_in(blob).is_none() && !is_ending(blob);
        self.attachments.iter().filter(move |note| is_attachment(note.0) && !is_list(*note))
    }

    /// Each with the earliest tick that it has.
    fn claims(&self) -> BTreeMap<u64, u64> {
        let lists = self.attachments.iter().filter_map(|(blob, ticks)| Some((tick_in(blob)?, ticks)));
        lists.rev().flat_map(|(tick, ticks)| ticks.absences.keys().map(move |key| (*key, tick))).collect()
    }
}

fn tick_in(blob: &BlobId) -> Option<u64> {
    Some(u64::from_be_bytes(blob.bytes().strip_prefix(&CLAIMED)?.try_into().ok()?))
}

pub(super) fn key_of(blob: BlobId) -> u64 {
    u64::from_be_bytes(*Hash::of("tessellate claimed attachment", &blob).0.first_chunk().expect("32 bytes"))
        >> 16
}
