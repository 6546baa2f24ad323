//! One relay's promises, assents and votes in one group.

use serde::Serialize;
use tessellate_wire::epoch::{
    Accept, AcceptorState, Ballot, Choice, Claim, Incarnations, PastVote, Promised,
};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{DeviceId, Federation, GroupId, Hash, RelaySet, RelaySigned};

use crate::{Verifier, assent, phase1};

/// The caller checks signatures first, syncs every change before a promise, assent or vote leaves, and signs
/// none until it has recovered the group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Acceptor(AcceptorState);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rejection {
    OtherSlot,
    Outbid,
    /// The proposer has signed two values under one ballot.
    SecondValue,
    /// Only promises can show that an earlier vote leaves the slot free.
    HasVoted,
}

impl Default for Acceptor {
    fn default() -> Acceptor {
        Acceptor(AcceptorState { slot: 0, promised: Claim::ZERO, voted: Vec::new(), assented: None })
    }
}

impl From<AcceptorState> for Acceptor {
    fn from(stored: AcceptorState) -> Acceptor {
        Acceptor(stored)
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

    /// Assents to a justified proposal, which may be of an invalid value. This binds no later ballot.
    pub fn assent(&mut self, accept: &Accept) -> Result<(), Rejection> {
        let choice = accept.proposal.choice;
        let mut earlier = self.0.voted.iter().map(|vote| vote.choice).chain(self.0.assented);
        if choice.slot != self.slot() {
            return Err(Rejection::OtherSlot);
        } else if choice.ballot < self.ballot() {
            return Err(Rejection::Outbid);
        } else if earlier.any(|earlier| earlier.ballot >= choice.ballot && earlier != choice) {
            return Err(Rejection::SecondValue);
        }
        self.0.promised = Claim { ballot: choice.ballot, backing: accept.backing.clone() };
        self.0.assented = Some(choice);
        Ok(())
    }

    /// Assents to an [early](crate::early) proposal.
    pub fn assent_early(&mut self, accept: &Accept) -> Result<(), Rejection> {
        if self.0.voted.is_empty() { self.assent(accept) } else { Err(Rejection::HasVoted) }
    }

    /// Votes for a justified proposal of a valid value. `assents` are a [proof](crate::Assents::proof) for it.
    pub fn vote(&mut self, accept: &Accept, assents: Vec<RelaySigned<RelaySet>>) -> Result<(), Rejection> {
        self.assent(accept)?;
        self.0.voted = vec![PastVote::new(&accept.proposal, assents)];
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
        self.0.assented = None;
    }

    /// Takes on a peer's promise, assent and vote, since this relay may have made them too and forgotten.
    /// Returns false, changing nothing, if the state is forged or this acceptor must first catch up with it.
    #[must_use]
    pub fn merge(
        &mut self,
        federation: &Federation,
        group: GroupId,
        peer: &AcceptorState,
        is_member: impl Fn(&DeviceId) -> bool,
    ) -> bool {
        let (votes, assented): (&[PastVote], _) =
            if peer.slot == self.slot() { (&peer.voted, peer.assented) } else { (&[], None) };
        let verifier = &mut Verifier::default();
        let is_sound = peer.slot <= self.slot()
            && (peer.promised.ballot <= self.ballot()
                || phase1::is_valid_claim(federation, verifier, group, &peer.promised))
            && votes
                .iter()
                .map(|vote| vote.choice)
                .chain(assented)
                .all(|of| of.ballot <= peer.promised.ballot)
            && phase1::are_genuine(federation, votes, group, self.slot(), is_member)
            && assent::are_genuine(federation, verifier, votes);
        if !is_sound {
            return false;
        }
        self.promise(&peer.promised);
        assented.into_iter().for_each(|choice| self.merge_assent(choice));
        let voted = &mut self.0.voted;
        voted.extend_from_slice(votes);
        voted.sort_by_key(|vote| std::cmp::Reverse((vote.rank(), vote.choice.value)));
        voted.dedup_by_key(|vote| vote.choice);
        let highest = voted.first().map(PastVote::rank);
        voted.retain(|vote| Some(vote.rank()) == highest);
        voted.truncate(RELAYS);
        true
    }

    fn merge_assent(&mut self, other: Choice) {
        let own = self.0.assented.get_or_insert(other);
        if own.ballot < other.ballot {
            *own = other;
        } else if own.ballot == other.ballot && *own != other {
            // Either may have been this relay's, so it assents to nothing more under that ballot.
            own.value = Hash::ZERO;
        }
    }

    /// Equal for two acceptors when merging one into the other would change nothing.
    pub fn fingerprint(&self) -> u128 {
        let votes: Vec<_> = self.0.voted.iter().map(|vote| (vote.choice, vote.rank())).collect();
        let hash = Hash::of("tessellate acceptor", &(self.slot(), self.ballot(), votes, self.0.assented));
        u128::from_le_bytes(*hash.0.first_chunk().expect("32 bytes"))
    }
}
