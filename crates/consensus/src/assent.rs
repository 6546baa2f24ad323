//! The round before the votes, which leaves each ballot one value whatever its proposer signs.
//!
//! A relay assents to one value under a ballot, and votes only once enough relays have. Two sets that are enough share
//! an honest relay. A vote is reported with its assents, so not even a relay and a member together can invent one.

use tessellate_wire::epoch::{Assent, Assented, Choice, PastVote};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{Federation, RelayId, RelaySet, RelaySigned};

use crate::Verifier;
use crate::quorum::outweighs_a_liar;

/// Each relay's latest assent in one group.
#[derive(Debug, Clone, Default)]
pub struct Assents([Option<Assent>; RELAYS]);

impl Assents {
    /// Starts from the assents that earlier votes rest on.
    pub fn behind(votes: &[PastVote]) -> Assents {
        let mut assents = Assents::default();
        votes.iter().flat_map(whole_assents).for_each(|assent| assents.add(assent));
        assents
    }

    /// Whether [`Assents::add`] would keep it.
    pub fn is_news(&self, relay: RelayId, new: &Assented) -> bool {
        let rank = |of: &Assented| (of.choice.slot, of.choice.ballot, of.silent.len());
        let held = self.0[relay.index()].as_ref().map(|held| &held.statement);
        held.is_none_or(|held| held != new && rank(held) <= rank(new))
    }

    /// Takes an assent whose signature the caller has checked.
    pub fn add(&mut self, assent: Assent) {
        if self.is_news(assent.relay, &assent.statement) {
            let index = assent.relay.index();
            self.0[index] = Some(assent);
        }
    }

    pub fn to(&self, choice: Choice) -> impl Iterator<Item = &Assent> {
        self.0.iter().flatten().filter(move |assent| assent.statement.choice == choice)
    }

    /// Whether a relay has assented to another value under the choice's ballot.
    pub fn has_rival(&self, choice: Choice) -> bool {
        let mut others = self.0.iter().flatten().map(|assent| assent.statement.choice);
        others.any(|other| (other.slot, other.ballot) == (choice.slot, choice.ballot) && other != choice)
    }

    /// What a vote for the choice rests on, once there is enough.
    pub fn proof(&self, choice: Choice) -> Option<Vec<RelaySigned<RelaySet>>> {
        let proof = self.to(choice).take(MAJORITY + 1).map(|assent| assent.restated(assent.statement.silent));
        Some(proof.collect()).filter(|proof: &Vec<_>| is_enough(proof))
    }
}

/// Whether each vote has enough genuine assents, or none. Releases before 0.5 stored votes with none.
pub(crate) fn are_genuine(federation: &Federation, verifier: &mut Verifier, votes: &[PastVote]) -> bool {
    votes.len() <= RELAYS
        && votes.iter().all(|vote| {
            (vote.assents.is_empty() || is_enough(&vote.assents))
                && whole_assents(vote).all(|assent| verifier.is_valid(federation, &assent))
        })
}

fn is_enough(assents: &[RelaySigned<RelaySet>]) -> bool {
    let signers: RelaySet = assents.iter().map(|assent| assent.relay).collect();
    signers.len() == assents.len() && outweighs_a_liar(signers, assents.iter().map(|assent| assent.statement))
}

fn whole_assents(vote: &PastVote) -> impl Iterator<Item = Assent> {
    vote.assents
        .iter()
        .map(|assent| assent.restated(Assented { choice: vote.choice, silent: assent.statement }))
}
