//! The same marks and promises come back with every proposal, and a signature is slow to check.

use std::collections::VecDeque;

use tessellate_wire::{Federation, Hash, RelaySigned, Signable};

/// Enough for the marks and promises of a few rival ballots.
const REMEMBERED: usize = 32;

/// Checks relays' signatures in one group, and remembers the last few that held.
#[derive(Debug, Clone, Default)]
pub struct Verifier {
    genuine: VecDeque<Hash>,
}

impl Verifier {
    #[must_use]
    pub fn is_valid<T: Signable>(&mut self, federation: &Federation, signed: &RelaySigned<T>) -> bool {
        if self.genuine.contains(&Hash::of(T::PURPOSE, signed)) {
            return true;
        }
        let is_valid = signed.is_valid(federation);
        if is_valid {
            self.trust(signed);
        }
        is_valid
    }

    /// For what the caller has signed itself, or checked before.
    pub fn trust<T: Signable>(&mut self, signed: &RelaySigned<T>) {
        self.genuine.truncate(REMEMBERED - 1);
        self.genuine.push_front(Hash::of(T::PURPOSE, signed));
    }
}
