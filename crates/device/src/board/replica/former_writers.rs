//! Whether a record counts that was sealed before its author lost the right to write.
//!
//! The author may have had another *spell* as a writer since. What it has built on then is judged as if it had been
//! sealed then. So is a rival, since other members may have read that first, and taken it for what was built on.

use super::waiting::end_of;
use super::{Replica, Waiting, WaitingKey};
use crate::Store;
use crate::board::evidence::Verdict;
use crate::context::Core;
use crate::membership::Authority;
use crate::reading::cursor::{Cursor, Place};
use crate::sealing::parse_authored;

impl Replica {
    pub(super) fn judge<S: Store>(
        &self,
        core: &mut Core<S>,
        cursor: &Cursor,
        key @ (.., digest): &WaitingKey,
        places: &[Place],
        lost_in: u64,
    ) -> Verdict {
        let by_evidence = |epoch| self.pending.evidence.judge(cursor, digest, places, epoch);
        let verdict = by_evidence(lost_in);
        if verdict == Verdict::Counts {
            return verdict;
        }
        // Every member must get it too, and it must lie under the fences of the author's next removal.
        let will_spread = || {
            places.iter().any(|place| cursor.is_confirmed(*place))
                || self.evidence_with_hearsay().may_vouch_for(cursor, digest, places, lost_in)
        };
        match self.later_spell(core, cursor, key, lost_in) {
            Some(Authority::Holds) if will_spread() => Verdict::Counts,
            Some(Authority::LostIn(later)) => by_evidence(later),
            _ => verdict,
        }
    }

    /// The authority of its author's latest spell, if a record from before `lost_in` has a claim to that.
    pub(super) fn later_spell<S: Store>(
        &self,
        core: &mut Core<S>,
        cursor: &Cursor,
        key @ (stream, _, digest): &WaitingKey,
        lost_in: u64,
    ) -> Option<Authority> {
        let latest = self.latest_authority(core, stream.0);
        if latest == Authority::LostIn(lost_in) {
            return None;
        }
        let mut is_continuation = |digest, Waiting { record, places }: &Waiting| match parse_authored(record)
            .map(|record| self.authority(core, &record.header))
        {
            Some(Authority::Holds) => true,
            Some(Authority::LostIn(later)) if later > lost_in => {
                self.pending.evidence.judge(cursor, digest, places, later) != Verdict::Waits
            }
            _ => false,
        };
        let mut rest = self.pending.waiting.range(*key..=end_of(*stream)).rev();
        (self.rivals.contains(digest) || rest.any(|((.., digest), waiting)| is_continuation(digest, waiting)))
            .then_some(latest)
    }
}
