//! What promises allow. A proposer applies this rule to pick a value, and every acceptor checks it again.

use serde::Serialize;
use tessellate_wire::epoch::{Accept, Ballot, Claim, PastVote, Prepare, Promise, Promised, Proposal};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{DeviceId, Federation, GroupId, Hash, RelaySet, Signable};

use crate::quorum::{self, Signer, is_quorum};
use crate::{Verifier, assent};

/// Whether a majority has signed for the round before the claim's.
#[must_use]
pub fn is_valid_claim(
    federation: &Federation,
    verifier: &mut Verifier,
    group: GroupId,
    claim: &Claim,
) -> bool {
    let Claim { ballot, backing } = claim;
    let backers: RelaySet = backing.iter().map(|mark| mark.relay).collect();
    backers.len() == backing.len()
        && (ballot.round <= 1 || backers.len() >= MAJORITY)
        && backing.iter().all(|mark| {
            mark.statement.group == group
                && mark.statement.round >= ballot.round.saturating_sub(1)
                && verifier.is_valid(federation, mark)
        })
}

#[must_use]
pub fn is_signed_prepare(group: GroupId, prepare: &Prepare) -> bool {
    let ballot = prepare.claim.ballot;
    ballot.round > 0
        && ballot.device.key().verifies(&Prepares(group, prepare.slot, ballot), &prepare.signature)
}

#[must_use]
pub fn is_signed_proposal(proposal: &Proposal) -> bool {
    proposal.choice.ballot.device.key().verifies(&proposal.choice, &proposal.signature)
}

/// Whether a member signed the proposal, and its value follows from a quorum of genuine promises. A relay's signature
/// will do for a value that they force.
/// `is_member` answers for the epoch before the proposal's slot.
#[must_use]
pub fn is_justified(
    federation: &Federation,
    verifier: &mut Verifier,
    accept: &Accept,
    is_member: impl Fn(&DeviceId) -> bool,
) -> bool {
    let choice = accept.proposal.choice;
    let promises: Vec<&Promise> = accept.promises.iter().collect();
    let may_choose = is_member(&choice.ballot.device);
    (may_choose || federation.is_relay_key(choice.ballot.device.key()))
        && is_quorum(&promises.iter().map(|promise| signer(promise)).collect::<Vec<_>>())
        && outweighs_a_liar(&promises, choice.slot)
        && promises.iter().all(|promise| {
            (promise.statement.group, promise.statement.ballot) == (choice.group, choice.ballot)
                && speaks_for(federation, promise, choice.slot, &is_member)
                && is_genuine(federation, verifier, promise)
        })
        && match allowed(&promises, choice.slot) {
            Allowed::Any => may_choose,
            Allowed::Only(value) => value == choice.value,
            Allowed::Undecided => false,
        }
        && is_signed_proposal(&accept.proposal)
        && is_valid_claim(
            federation,
            verifier,
            choice.group,
            &Claim { ballot: choice.ballot, backing: accept.backing.clone() },
        )
}

/// Whether a justified proposal's value is its proposer's own choice. Otherwise it may have been chosen already, and
/// an acceptor must not refuse it for any reason that can come about later.
#[must_use]
pub fn is_free_choice(accept: &Accept) -> bool {
    allowed(&accept.promises.iter().collect::<Vec<_>>(), accept.proposal.choice.slot) == Allowed::Any
}

/// Whether nothing in a justified proposal shows that an honest relay has ever approved its value.
#[must_use]
pub fn is_unvouched(accept: &Accept) -> bool {
    is_free_choice(accept)
        || has_lone_bare_vote(&accept.promises.iter().collect::<Vec<_>>(), accept.proposal.choice.slot)
}

/// Whether the vote shows that a member has made a proposal in the slot.
#[must_use]
pub fn is_genuine_vote(
    federation: &Federation,
    verifier: &mut Verifier,
    vote: &PastVote,
    group: GroupId,
    slot: u64,
    is_member: impl Fn(&DeviceId) -> bool,
) -> bool {
    let voted = std::slice::from_ref(vote);
    are_genuine(federation, voted, group, slot, is_member) && assent::are_genuine(federation, verifier, voted)
}

#[derive(Serialize)]
pub(crate) struct Prepares(pub GroupId, pub u64, pub Ballot);

impl Signable for Prepares {
    const PURPOSE: &'static str = "tessellate prepare";
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Allowed {
    Any,
    Only(Hash),
    /// Two values have votes under one ballot, and either may have been chosen. That takes a faulty member, and votes
    /// from before assents or a relay that forgot its assent.
    Undecided,
}

pub(crate) fn is_genuine(federation: &Federation, verifier: &mut Verifier, promise: &Promise) -> bool {
    verifier.is_valid(federation, promise)
        && assent::are_genuine(federation, verifier, &promise.statement.voted)
}

pub(crate) fn signer(promise: &Promise) -> Signer<'_> {
    (promise.relay, promise.key, &promise.statement.incarnations)
}

/// Silence counts only in the slot in which it was named.
pub(crate) fn outweighs_a_liar(promises: &[&Promise], slot: u64) -> bool {
    let named =
        |promised: &Promised| if promised.slot == slot { promised.silent } else { RelaySet::default() };
    let signers = promises.iter().map(|promise| promise.relay).collect();
    quorum::outweighs_a_liar(signers, promises.iter().map(|promise| named(&promise.statement)))
}

/// A promise from a later slot says nothing about this one, and one that reports an invented vote is a lie.
pub(crate) fn speaks_for(
    federation: &Federation,
    promise: &Promise,
    slot: u64,
    is_member: impl Fn(&DeviceId) -> bool,
) -> bool {
    let promised = &promise.statement;
    promised.slot < slot
        || promised.slot == slot && are_genuine(federation, &promised.voted, promised.group, slot, is_member)
}

/// A vote under a relay's ballot needs assents, or that relay could invent it.
pub(crate) fn are_genuine(
    federation: &Federation,
    voted: &[PastVote],
    group: GroupId,
    slot: u64,
    is_member: impl Fn(&DeviceId) -> bool,
) -> bool {
    let is_of_relay = |vote: &PastVote| {
        federation.relays.iter().any(|operator| operator.keys.contains(&vote.choice.ballot.device.key()))
    };
    voted.len() <= RELAYS
        && voted.iter().all(|vote| {
            (vote.choice.group, vote.choice.slot) == (group, slot)
                && (is_member(&vote.choice.ballot.device) || is_of_relay(vote) && !vote.assents.is_empty())
                && is_signed_proposal(&vote.proposal())
        })
}

/// Whether only one relay reports a vote, and has no assents to show. A liar and a member can invent such a vote.
pub(crate) fn has_lone_bare_vote(promises: &[&Promise], slot: u64) -> bool {
    let in_slot = promises.iter().map(|promise| &promise.statement).filter(|promised| promised.slot == slot);
    let reports: Vec<_> = in_slot.map(|promised| &promised.voted).filter(|voted| !voted.is_empty()).collect();
    matches!(reports[..], [voted] if voted.iter().all(|vote| vote.assents.is_empty()))
}

/// `promises` are a quorum, and each [`speaks_for`] the slot.
pub(crate) fn allowed(promises: &[&Promise], slot: u64) -> Allowed {
    // Even with a vote that a liar hides, it has too few.
    if promises.len() == RELAYS && has_lone_bare_vote(promises, slot) {
        return Allowed::Any;
    }
    let in_slot = || promises.iter().filter(|promise| promise.statement.slot == slot);
    let votes = || in_slot().flat_map(|promise| &promise.statement.voted);
    let Some(highest) = votes().max_by_key(|vote| (vote.rank(), vote.choice.value)) else {
        return Allowed::Any;
    };
    let rivals = || votes().filter(|vote| vote.rank() == highest.rank()).map(|vote| vote.choice);
    let unheard = RELAYS - promises.len();
    let mut possible = rivals().filter(|rival| {
        let voters =
            in_slot().filter(|promise| promise.statement.voted.iter().any(|vote| vote.choice == *rival));
        voters.count() + unheard >= MAJORITY
    });
    match possible.next() {
        None => Allowed::Only(highest.choice.value),
        Some(first) if possible.all(|other| other == first) => Allowed::Only(first.value),
        Some(_) => Allowed::Undecided,
    }
}
