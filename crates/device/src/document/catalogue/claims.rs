//! Attachments that a version names before their notes have come, as when an id was sent by chat.
//!
//! The version's maker *claims* each string that could be an attachment's id and that the catalogue does not know.
//! Such a string may be a secret of the board, so a claim has only a short hash of it. Claims lie among the absences of
//! an id that no blob has, where folds of every release merge them, and drop them once no version is that old.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::{BlobId, Hash};

use super::{Catalogue, Ticks};

const CLAIMS: BlobId = BlobId::Short([0; 16]);
/// For each version, since snapshots carry them.
const MAX_CLAIMS: usize = 256;
const ID_DIGITS: usize = 64;
/// The bytes around a string, such as its length, may look like digits too.
const STRAY_DIGITS: usize = 4;

impl Catalogue {
    /// Says which unknown ids the version with this tick and content names.
    pub fn claiming(&self, tick: u64, content: &[u8]) -> Catalogue {
        let runs = content
            .split(|byte| !byte.is_ascii_hexdigit())
            .filter(|run| run.len() <= ID_DIGITS + STRAY_DIGITS);
        let ids = runs
            .flat_map(|run| run.windows(ID_DIGITS))
            .filter_map(|id| str::from_utf8(id).ok()?.parse().ok());
        let unknown: BTreeSet<u64> =
            ids.filter(|id| !self.attachments.contains_key(id)).map(first_key).collect();
        let absences =
            BTreeMap::from_iter(unknown.into_iter().take(MAX_CLAIMS).map(|key| (key | tick & 0xffff, tick)));
        Catalogue::of_attachments(
            (!absences.is_empty()).then(|| (CLAIMS, Ticks { absences, ..Ticks::default() })),
        )
    }

    /// Dates each attachment's addition no later than the first version that has claimed it.
    pub(super) fn honour_claims(&mut self) {
        let Some(claims) = self.attachments.get(&CLAIMS).map(|ticks| ticks.absences.clone()) else { return };
        for (blob, ticks) in self.attachments.iter_mut().filter(|_| !claims.is_empty()) {
            let first = first_key(*blob);
            ticks.added =
                claims.range(first..=first | 0xffff).map(|(_, tick)| *tick).fold(ticks.added, u64::min);
        }
    }
}

/// The low 16 bits keep versions' claims on one id apart.
fn first_key(blob: BlobId) -> u64 {
    u64::from_be_bytes(*Hash::of("tessellate claimed attachment", &blob).0.first_chunk().expect("32 bytes"))
        << 16
}
