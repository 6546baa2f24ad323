//! Holding back an assent until this relay has found what the value assumes in users' directories.
//!
//! One vote binds every later proposer to a value, and a liar can claim a vote for any value that has four assents. So
//! the assents are what must prove the check. Any four include an honest relay that holds a confirmed revocation.
//!
//! A relay whose own directory gives no answer, or lacks a record, goes by the word of three others.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_group::Assumption;
use tessellate_wire::epoch::{Choice, EpochPeerMessage, EpochReply};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::peer::{DirectoryCheck, Finding};
use tessellate_wire::{Hash, NodeId, RelayId, Time, UserId};

use super::Host;
use super::busy::Group;
use super::timers::{FOURTH_CHECK_WITHIN, OWN_CHECK_WITHIN};

#[derive(Default)]
pub struct Clearance {
    own: Option<OwnCheck>,
    /// The end of this relay's last check of a value.
    own_finding: Option<(Hash, Finding)>,
    /// Each relay's latest word: a value, and what its directories say to it.
    verdicts: [Option<(Hash, Finding)>; RELAYS],
    /// When three relays had agreed with the first epoch.
    agreed_at: Option<Time>,
    /// For the node to pass to the directories' owners.
    pub questions: Vec<(DirectoryCheck, Vec<Assumption>)>,
}

struct OwnCheck {
    value: Hash,
    nonce: u64,
    unanswered: BTreeSet<UserId>,
    worst: Finding,
    /// The proposer has asked again, so a message may have been lost or a directory may have changed.
    is_outdated: bool,
    has_told_proposer: bool,
}

impl Clearance {
    pub fn note_request(&mut self) {
        self.own.iter_mut().for_each(|own| own.is_outdated = true);
    }

    pub fn note_verdict(&mut self, relay: RelayId, value: Hash, finding: Finding) {
        self.verdicts[relay.index()] = Some((value, finding));
    }

    fn verdict(&self, relay: RelayId, value: Hash) -> Option<Finding> {
        self.verdicts[relay.index()].filter(|(checked, _)| *checked == value).map(|(_, finding)| finding)
    }
}

impl<H: Host> Group<'_, H> {
    /// Whether this node may assent to a new value. `since` is when it came.
    pub fn may_assent(&mut self, choice: &Choice, since: Time) -> bool {
        let own = self.clearance.own_finding.filter(|(value, _)| *value == choice.value);
        match own.map(|(_, finding)| finding) {
            _ if self.learner.validated(&choice.value).is_some() && self.learner.assumptions().is_empty() => {
                true
            }
            Some(Finding::Agrees) => true,
            Some(Finding::Revoked) => false,
            Some(Finding::Disagrees) => self.is_agreed(choice),
            None => self.is_agreed(choice) && self.is_due(since + OWN_CHECK_WITHIN),
        }
    }

    /// Whether this node may vote for the first epoch that it has validated, which has no round of assents.
    pub fn is_cleared(&mut self, choice: &Choice, from: NodeId) -> bool {
        if self.learner.assumptions().is_empty() || self.learner.tally.has_vote(self.host.id().relay, choice)
        {
            return true;
        }
        self.start_check(choice.value);
        let is_cleared = self.is_agreed(choice) && self.has_fourth_word(choice);
        if !is_cleared {
            self.tell_if_doubted(choice.value, from);
        }
        is_cleared
    }

    /// The three that agree may be a liar and two that have missed a revocation. So a fourth must hold none either,
    /// unless both others are silent.
    fn has_fourth_word(&mut self, choice: &Choice) -> bool {
        let mut others = RelayId::ALL.into_iter().filter(|relay| !self.agrees(*relay, choice));
        let (Some(one), Some(other)) = (others.next(), others.next()) else { return true };
        let verdicts = [one, other].map(|relay| self.clearance.verdict(relay, choice.value));
        if verdicts != [None; 2] {
            return verdicts.contains(&Some(Finding::Disagrees));
        }
        let (in_touch, since) =
            (self.host.relays_in_touch(self.id), *self.busy.clearance.agreed_at.get_or_insert(self.now));
        !(in_touch.contains(one) || in_touch.contains(other)) || self.is_due(since + FOURTH_CHECK_WITHIN)
    }

    /// One other relay alone may be lying.
    pub fn is_doubted(&self, value: Hash) -> bool {
        let me = self.host.id().relay;
        let objects = |relay: &RelayId| self.clearance.verdict(*relay, value) > Some(Finding::Agrees);
        objects(&me) || me.others().filter(objects).count() > 1
    }

    fn is_agreed(&self, choice: &Choice) -> bool {
        RelayId::ALL.into_iter().filter(|relay| self.agrees(*relay, choice)).count() >= MAJORITY
    }

    fn agrees(&self, relay: RelayId, choice: &Choice) -> bool {
        self.clearance.verdict(relay, choice.value) == Some(Finding::Agrees)
            || self.assents.to(*choice).any(|assent| assent.relay == relay)
            || self.learner.tally.has_vote(relay, choice)
    }

    pub fn handle_directory_answer(&mut self, check: DirectoryCheck, finding: Finding) {
        let clearance = &mut self.busy.clearance;
        let Some(own) = clearance.own.as_mut().filter(|own| own.nonce == check.nonce) else { return };
        if !own.unanswered.remove(&check.user) {
            return;
        }
        let is_worse = finding > own.worst;
        own.worst = own.worst.max(finding);
        let (value, finding, is_final) =
            (own.value, own.worst, own.unanswered.is_empty() || own.worst == Finding::Revoked);
        if is_final {
            own.unanswered.clear();
            clearance.own_finding = Some((value, own.worst));
        }
        if is_worse || (is_final && finding == Finding::Agrees) {
            clearance.note_verdict(self.host.id().relay, value, finding);
            self.tell_peers(&EpochPeerMessage::Checked { group: self.id, value, finding });
        }
    }

    pub fn start_check(&mut self, value: Hash) {
        if self.learner.assumptions().is_empty() {
            return;
        }
        let earlier = self.busy.clearance.own.take().filter(|own| own.value == value);
        if earlier.as_ref().is_some_and(|own| !own.is_outdated) {
            return self.clearance.own = earlier;
        }
        let mut by_user: BTreeMap<UserId, Vec<Assumption>> = BTreeMap::new();
        for assumption in self.learner.assumptions() {
            by_user.entry(assumption.0.user()).or_default().push(assumption.clone());
        }
        // A check that is under way keeps its answers, so that a slow node ends it.
        let (nonce, worst) = match earlier.filter(|own| !own.unanswered.is_empty()) {
            Some(unfinished) => {
                by_user.retain(|user, _| unfinished.unanswered.contains(user));
                (unfinished.nonce, unfinished.worst)
            }
            None => (rand::Rng::next_u64(self.host.rng()), Finding::Agrees),
        };
        let (group, unanswered) = (self.id, by_user.keys().copied().collect());
        self.clearance.own =
            Some(OwnCheck { value, nonce, unanswered, worst, is_outdated: false, has_told_proposer: false });
        let questions =
            by_user.into_iter().map(|(user, assumed)| (DirectoryCheck { group, user, nonce }, assumed));
        self.clearance.questions.extend(questions);
    }

    /// `from` has the proposer's session.
    pub fn tell_if_doubted(&mut self, value: Hash, from: NodeId) {
        if from == self.host.id()
            && self.is_doubted(value)
            && self
                .clearance
                .own
                .as_mut()
                .is_some_and(|own| !std::mem::replace(&mut own.has_told_proposer, true))
        {
            for session in self.proposers() {
                self.reply(session, EpochReply::Doubted(value));
            }
        }
    }
}
