//! The epochs that two relays may both lack. A newcomer fetches them, so that it can carry them there.

use tessellate_wire::epoch::EpochReply;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::WITH_ONE_SIGNER;

use super::{Group, Host};
use crate::rows;

impl<H: Host> Group<'_, H> {
    pub(super) fn note_scarce(&mut self, epoch: u64) {
        if rows::SCARCE.get(self.host.store(), self.id, &()).is_none() {
            rows::SCARCE.put(self.host.store(), self.id, &(), &epoch);
        }
    }

    /// Call it when this relay or another has come to hold more.
    pub fn review_scarce(&mut self) {
        let mut held = self.audience.holders;
        held[self.host.id().relay.index()] = self.newest();
        held.sort_unstable();
        let Some(spread) = held[RELAYS - WITH_ONE_SIGNER] else { return };
        match rows::SCARCE.get(self.host.store(), self.id, &()).filter(|first| *first <= spread) {
            Some(_) if Some(spread) >= self.newest() => rows::SCARCE.delete(self.host.store(), self.id, &()),
            Some(_) => rows::SCARCE.put(self.host.store(), self.id, &(), &(spread + 1)),
            None => {}
        }
    }

    /// Relays that are in touch are about to get them from their peers.
    pub(super) fn tell_scarce(&mut self, session: u64) {
        if self.host.relays_in_touch(self.id).len() + 1 < WITH_ONE_SIGNER
            && let Some(first) = rows::SCARCE.get(self.host.store(), self.id, &())
        {
            let first = first.max(self.horizon().first);
            self.reply(session, EpochReply::Scarce { first });
        }
    }
}
