//! A proposal that leaves with its ballot's `Prepare`, and so has no promises yet.
//!
//! Relays then send their promises to each other, along with their assents. Each completes the proposal itself, and
//! votes by the usual rules. So no vote is cast that a proposer could not have asked for.
//!
//! Only the assents come sooner, and a liar can claim a vote for any value that has enough. So a relay that has voted in
//! the slot gives none. Enough of them then show, as promises do, that no lower ballot can choose a value.

use tessellate_wire::epoch::{Accept, Promise, RoundMark};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{DeviceId, Federation};

use crate::Verifier;
use crate::phase1::{self, Allowed};
use crate::quorum::quorums;

pub fn is_early(accept: &Accept) -> bool {
    accept.promises.is_empty()
}

/// The early proposal with promises that justify it, if `answers` hold any. Those are unchecked, and one for each relay.
pub fn complete<'a>(
    federation: &Federation,
    verifier: &mut Verifier,
    early: &Accept,
    answers: impl Iterator<Item = &'a (Promise, RoundMark)>,
    is_member: impl Fn(&DeviceId) -> bool,
) -> Option<Accept> {
    let choice = early.proposal.choice;
    let is_for_it = |promise: &Promise| {
        (promise.statement.group, promise.statement.ballot) == (choice.group, choice.ballot)
    };
    let (mut promises, marks): (Vec<_>, Vec<_>) =
        answers.filter(|(promise, _)| is_for_it(promise)).map(|(promise, mark)| (promise, mark)).unzip();
    if promises.len() < MAJORITY {
        return None;
    }
    promises.retain(|promise| {
        phase1::speaks_for(federation, promise, choice.slot, &is_member)
            && phase1::is_genuine(federation, verifier, promise)
    });
    let quorum = quorums(&promises, phase1::signer).into_iter().find(|quorum| {
        phase1::outweighs_a_liar(quorum, choice.slot)
            && [Allowed::Any, Allowed::Only(choice.value)].contains(&phase1::allowed(quorum, choice.slot))
    })?;
    // Marks for this very round let the next committer start one round higher without asking.
    let reached = marks.into_iter().filter(|mark| {
        (mark.statement.group, mark.statement.round) == (choice.group, choice.ballot.round)
            && verifier.is_valid(federation, mark)
    });
    let reached = Vec::from_iter(reached.take(MAJORITY).cloned());
    Some(Accept {
        proposal: early.proposal.clone(),
        backing: if reached.len() == MAJORITY { reached } else { early.backing.clone() },
        promises: quorum.into_iter().cloned().collect(),
    })
}
