//! One relay's promises and votes in one group.

use serde::{Deserialize, Serialize};
use tessellate_wire::epoch::{Accept, AcceptorState, Ballot, Claim, Incarnations, Promised, Proposal};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{DeviceId, Federation, GroupId, Hash, RelaySet};

use crate::{Verifier, phase1};

/// The caller checks signatures first, syncs every change before a promise or vote leaves, and signs
/// neither until it has recovered the group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptor(AcceptorState);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rejection {
    OtherSlot,
    Outbid,
    /// The proposer has signed two values under one ballot.
    SecondValue,
}

impl Default for Acceptor {
    fn default() -> Acceptor {
        Acceptor(AcceptorState { slot: 0, promised: Claim::ZERO, voted: Vec::new() })
    }
}

impl Acceptor {
    pub fn state(&self) -> &AcceptorState {
        &self.0
    }

    pub fn slot(&self) -> u64 {
        self.0.slot
    }

    pub fn ballot(&self) -> Ballot {
        self.0.promised.ballot
    }

    /// Whether the claim was above the promised one, which it then replaces.
    pub fn promise(&mut self, claim: &Claim) -> bool {
        let is_higher = claim.ballot > self.ballot();
        if is_higher {
            self.0.promised = claim.clone();
        }
        is_higher
    }

    pub fn promised(&self, group: GroupId, incarnations: Incarnations, silent: RelaySet) -> Promised {
        Promised {
            group,
            ballot: self.ballot(),
            slot: self.slot(),
            voted: self.0.voted.clone(),
            silent,
            incarnations,
        }
    }

    pub fn may_vote(&self, proposal: &Proposal) -> Result<(), Rejection> {
        let choice = proposal.choice;
        if choice.slot != self.slot() {
            Err(Rejection::OtherSlot)
        } else if choice.ballot < self.ballot() {
            Err(Rejection::Outbid)
        } else if self.0.voted.iter().any(|vote| vote.choice.ballot >= choice.ballot && vote.choice != choice)
        {
            Err(Rejection::SecondValue)
        } else {
            Ok(())
        }
    }

    /// Votes for a justified proposal of a valid value.
    pub fn vote(&mut self, accept: &Accept) -> Result<(), Rejection> {
        self.may_vote(&accept.proposal)?;
        self.0.promised = Claim { ballot: accept.proposal.choice.ballot, backing: accept.backing.clone() };
        self.0.voted = vec![accept.proposal.clone()];
        Ok(())
    }

    /// The current slot has a certificate. The promise carries over to the next.
    pub fn advance(&mut self) {
        self.advance_past(self.slot());
    }

    /// The current slot or a later one has a certificate, and so has every slot before it.
    pub fn advance_past(&mut self, slot: u64) {
        assert!(slot >= self.slot(), "an acceptor never goes back");
        self.0.slot = slot + 1;
        self.0.voted.clear();
    }

    /// Takes on a peer's promise and vote, since this relay may have made them too and forgotten.
    /// Returns false, changing nothing, if the state is forged or this acceptor must first catch up with it.
    #[must_use]
    pub fn merge(
        &mut self,
        federation: &Federation,
        group: GroupId,
        peer: &AcceptorState,
        is_member: impl Fn(&DeviceId) -> bool,
    ) -> bool {
        let votes: &[Proposal] = if peer.slot == self.slot() { &peer.voted } else { &[] };
        let is_sound = peer.slot <= self.slot()
            && (peer.promised.ballot <= self.ballot()
                || phase1::is_valid_claim(federation, &mut Verifier::default(), group, &peer.promised))
            && votes.iter().all(|vote| vote.choice.ballot <= peer.promised.ballot)
            && phase1::are_genuine(votes, group, self.slot(), is_member);
        if !is_sound {
            return false;
        }
        self.promise(&peer.promised);
        let voted = &mut self.0.voted;
        voted.extend_from_slice(votes);
        voted.sort_by_key(|vote| std::cmp::Reverse((vote.choice.ballot, vote.choice.value)));
        voted.dedup_by_key(|vote| vote.choice);
        let highest = voted.first().map(|vote| vote.choice.ballot);
        voted.retain(|vote| Some(vote.choice.ballot) == highest);
        voted.truncate(RELAYS);
        true
    }

    /// Equal for two acceptors when merging one into the other would change nothing.
    pub fn fingerprint(&self) -> u128 {
        let votes: Vec<_> = self.0.voted.iter().map(|vote| vote.choice).collect();
        let hash = Hash::of("tessellate acceptor", &(self.slot(), self.ballot(), votes));
        u128::from_le_bytes(*hash.0.first_chunk().expect("32 bytes"))
    }
}
