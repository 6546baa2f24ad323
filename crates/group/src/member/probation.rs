//! Telling a Welcome to a known group from one that three relays have made up.
//!
//! All of a Welcome can be made from public parts, except a member's signature and a link to one of the group's keys. So a device
//! that skips epochs is *on probation* until links lead from the newest key to the last one that it held. It follows
//! the roster and asks to rejoin, but uses no later key, and makes no link to an earlier one.
//! A newcomer is on probation until they lead to the first key, if the group's id is bound to that.

use super::{Member, Status};
use crate::history::Keys;
use crate::{ContentKey, EpochValue, Error, SeatKind};

impl Member {
    /// Whether it waits for proof that the group to which it has skipped is the one that it knew.
    pub fn is_on_probation(&self) -> bool {
        self.proven_through.is_some()
    }

    /// The newest key that it holds and knows to be the group's.
    pub(crate) fn last_key(&self) -> Option<(u64, ContentKey)> {
        (0..=self.epoch()).rev().find_map(|epoch| Some((epoch, self.key(epoch)?)))
    }

    /// For a state fresh from the Welcome of `value`, which is to replace `earlier`. No keys pass in any other way.
    pub(super) fn succeed(&mut self, earlier: &Member, value: &EpochValue) -> Result<(), Error> {
        let reaches = |epoch: u64| earlier.key(epoch).is_some_and(|key| self.keys.get(epoch) == Some(key));
        // A known committer vouches for what no link can show: a reset may have skipped the last key, and a backup
        // gets no key at all. Either may have nobody else to turn to.
        let committer = earlier.roster.seat(value.header.committer).filter(|_| !earlier.is_on_probation());
        let is_vouched = |last: u64| match self.status() {
            Status::LockedOut => committer.is_some_and(|seat| seat.kind == SeatKind::Device),
            _ => committer.is_some() && (0..last).any(reaches),
        };
        let last = earlier.last_key().map(|(epoch, _)| epoch);
        if let Some(last) = last {
            self.proven_through = (!reaches(last) && !is_vouched(last)).then_some(last);
        }
        // Only in the same history does a key with the right hash prove anything later.
        if self.is_on_probation()
            && !self.keys.history().begins_with(earlier.roster.next_epoch(), earlier.roster.history)
        {
            return Err(Error::OtherHistory);
        }
        self.keys.learn(&earlier.keys.unlinked());
        Ok(())
    }

    /// It starts from the newest key alone, since the group's true links lead on from the others that it holds.
    pub(super) fn review_probation(&mut self) {
        let newest = self.keys.get(self.epoch());
        self.proven_through.take_if(|last| {
            newest.is_some() && Keys::new(self.keys.history().clone(), newest).get(*last).is_some()
        });
    }
}
