//! Taking a proposal that has come [without promises](tessellate_consensus::early), until this node has gathered them.

use std::collections::BTreeMap;

use tessellate_consensus::{Rejection, early, is_signed_proposal, is_valid_claim};
use tessellate_wire::RelayId;
use tessellate_wire::epoch::{Accept, Claim, Promise, RoundMark, Value};

use super::Host;
use super::busy::Group;
use super::voting::Pending;

/// What each relay has last promised, unchecked.
#[derive(Default)]
pub struct Answers {
    latest: BTreeMap<RelayId, (Promise, RoundMark)>,
    /// Of all that have come.
    count: u64,
}

impl Answers {
    pub fn note(&mut self, promise: &Promise, mark: &RoundMark) {
        let order = |promise: &Promise| (promise.statement.ballot, promise.statement.slot);
        if mark.relay == promise.relay
            && self.latest.get(&promise.relay).is_none_or(|(held, _)| order(held) <= order(promise))
        {
            self.latest.insert(promise.relay, (promise.clone(), mark.clone()));
            self.count += 1;
        }
    }
}

impl<H: Host> Group<'_, H> {
    /// Gives the proposal its promises, if they have come. It is then looked at like any other.
    pub fn complete(&mut self, pending: &mut Pending<(Accept, Value)>) {
        if !pending.is_checked
            || pending.answers_tried.replace(self.voter.answers.count) == Some(self.voter.answers.count)
        {
            return;
        }
        let (members, voter) = (self.members(), &mut self.busy.voter);
        let (accept, answers) = (&mut pending.request.0, voter.answers.latest.values());
        if let Some(whole) =
            early::complete(self.host.federation(), &mut voter.verifier, accept, answers, members)
        {
            (*accept, pending.is_checked) = (whole, false);
        }
    }

    /// Whether the proposal is done with.
    pub fn settle_early(&mut self, pending: &mut Pending<(Accept, Value)>) -> bool {
        let (accept, value) = &pending.request;
        let choice = accept.proposal.choice;
        // Its `Prepare` goes first, since new ballots are paced there.
        if self.is_recovered() && choice.ballot > self.row.acceptor.ballot() {
            return false;
        }
        let verdict = self.row.acceptor.clone().assent_early(accept);
        if matches!(verdict, Err(Rejection::Outbid | Rejection::SecondValue)) {
            return true;
        }
        if !pending.is_checked {
            let claim = Claim { ballot: choice.ballot, backing: accept.backing.clone() };
            pending.is_checked = choice.group == self.id
                && self.members()(&choice.ballot.device)
                && is_signed_proposal(&accept.proposal)
                && is_valid_claim(self.host.federation(), &mut self.busy.voter.verifier, self.id, &claim);
            if !pending.is_checked {
                return true;
            }
            self.suspend_unseated(choice, value);
            if self.is_recovered() && verdict.is_ok() {
                // The sender has had it for its proposer.
                let relays = self.peers().into_iter().chain([self.host.id()]);
                relays.filter(|to| *to != pending.from).for_each(|to| self.send_promise(to));
            }
        }
        // A rival has been validated since. The two must not take turns at that.
        let has_rival = pending.was_validated && self.learner.validated(&choice.value).is_none();
        let may_assent =
            self.is_recovered() && verdict.is_ok() && !has_rival && self.objection(value).is_none();
        if may_assent && self.is_valid(choice.value, value) {
            pending.was_validated = true;
            self.start_check(choice.value);
            if self.may_assent(&choice, pending.came_at) {
                self.assent(accept);
            }
        }
        false
    }
}
