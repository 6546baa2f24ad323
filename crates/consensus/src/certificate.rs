//! Assembling and checking the proof that a value was chosen.

use tessellate_wire::epoch::{Certificate, Choice, Epoch, Incarnations, Vote, Voted};
use tessellate_wire::{Federation, GroupId, RelayId, RelaySigned};

use crate::quorum::{is_quorum, quorums};

/// Whether `epoch` is the group's, with a valid certificate for exactly its value.
#[must_use]
pub fn is_certified(federation: &Federation, group: GroupId, epoch: &Epoch) -> bool {
    let choice = &epoch.certificate.choice;
    choice.group == group
        && choice.value == epoch.value.hash()
        && is_valid_certificate(federation, &epoch.certificate)
}

#[must_use]
pub fn is_valid_certificate(federation: &Federation, certificate: &Certificate) -> bool {
    let Certificate { choice, votes } = certificate;
    let signers: Vec<_> = votes.iter().map(|vote| (vote.relay, vote.key, &vote.statement)).collect();
    (choice.slot > 0 || choice.value.0 == choice.group.0)
        && is_quorum(&signers)
        && votes.iter().all(|vote| {
            vote.restated(Voted { choice: *choice, incarnations: vote.statement }).is_valid(federation)
        })
}

/// Whether whoever holds retired keys could have made it, with the help of one relay at most.
#[must_use]
pub fn rests_on_retired_keys(federation: &Federation, certificate: &Certificate) -> bool {
    certificate.votes.iter().filter(|vote| !vote.has_current_key(federation)).count() > 1
}

/// Whether two of its votes are under keys that were retired before the group's `newest` epoch, as two of that one's
/// voters say. It is then of no later epoch. One of either would let a liar void a sound certificate.
///
/// The federation's current keys cannot decide this, since a sound certificate may come long after it was made.
#[must_use]
pub fn is_backdated(
    federation: &Federation,
    certificate: &Certificate,
    newest: impl FnOnce() -> Option<Certificate>,
) -> bool {
    let retired = || certificate.votes.iter().filter(|vote| !vote.has_current_key(federation));
    let Some(newest) = rests_on_retired_keys(federation, certificate).then(newest).flatten() else {
        return false;
    };
    let was_retired = |vote: &&RelaySigned<Incarnations>| {
        newest.votes.iter().filter(|later| later.statement[vote.relay.index()].key > vote.key).count() > 1
    };
    retired().filter(was_retired).count() > 1
}

/// Whether these prove that two values were chosen in one slot.
#[must_use]
pub fn is_fork(federation: &Federation, certificates: &[Certificate; 2]) -> bool {
    let [first, second] = certificates.each_ref().map(|certificate| certificate.choice);
    (first.group, first.slot) == (second.group, second.slot)
        && first.value != second.value
        && certificates.iter().all(|certificate| is_valid_certificate(federation, certificate))
}

/// The votes seen in one group. Each relay has room for a few, so that a liar cannot crowd out the others.
#[derive(Debug, Clone, Default)]
pub struct Tally {
    votes: Vec<Vote>,
}

const VOTES_PER_RELAY: usize = 4;

impl Tally {
    /// Takes a vote whose signature the caller has checked.
    pub fn add(&mut self, vote: Vote) {
        let (relay, choice) = (vote.relay, vote.statement.choice);
        self.votes.retain(|held| (held.relay, held.statement.choice) != (relay, choice));
        let mut held = self.votes.iter().enumerate().filter(|(_, held)| held.relay == relay);
        if let Some((oldest, _)) = held.next()
            && held.count() + 1 == VOTES_PER_RELAY
        {
            self.votes.remove(oldest);
        }
        self.votes.push(vote);
    }

    pub fn certificate(&self, slot: u64) -> Option<Certificate> {
        let choices = self.votes.iter().map(|vote| vote.statement.choice);
        choices.filter(|choice| choice.slot == slot).find_map(|choice| self.certify(choice))
    }

    pub fn has_vote(&self, relay: RelayId, choice: &Choice) -> bool {
        self.votes.iter().any(|vote| vote.relay == relay && vote.statement.choice == *choice)
    }

    pub fn has_votes_in(&self, slot: u64) -> bool {
        self.votes.iter().any(|vote| vote.statement.choice.slot == slot)
    }

    pub fn forget_below(&mut self, slot: u64) {
        self.votes.retain(|vote| vote.statement.choice.slot >= slot);
    }

    fn certify(&self, choice: Choice) -> Option<Certificate> {
        let votes: Vec<&Vote> = self.votes.iter().filter(|vote| vote.statement.choice == choice).collect();
        let smallest = quorums(&votes, |vote| (vote.relay, vote.key, &vote.statement.incarnations))
            .into_iter()
            .next()?;
        let votes = smallest.into_iter().map(|vote| vote.restated(vote.statement.incarnations)).collect();
        Some(Certificate { choice, votes })
    }
}
