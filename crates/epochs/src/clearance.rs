//! Holding back an assent until this relay has found what the value assumes in users' directories.
//!
//! One vote binds every later proposer to a value, and a liar can claim a vote for any value that has four assents. So
//! the assents are what must prove the check. Any four include an honest relay that holds a confirmed revocation.
//!
//! A relay whose own directory gives no answer, or lacks a record, goes by the word of three others. It asks
//! another relay's directory itself if the group's owner there gives no verdict, so each cell may have its own majority.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_group::Assumption;
use tessellate_wire::epoch::{Choice, EpochPeerMessage, EpochReply};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::peer::{DirectoryCheck, Finding};
use tessellate_wire::{Hash, NodeId, RelayId, RelaySet, Time, UserId};

use super::Host;
use super::busy::Group;
use super::timers::{FOURTH_CHECK_WITHIN, OWN_CHECK_WITHIN, VERDICT_WITHIN};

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
    pub questions: Vec<(RelayId, DirectoryCheck, Vec<Assumption>)>,
    abroad: Option<Abroad>,
}

/// Of other relays' directories.
struct Abroad {
    value: Hash,
    nonce: u64,
    since: Time,
    /// Since the proposer last asked.
    asked: RelaySet,
    /// For each user that the value assumes something of, the relays whose directory agrees.
    agreeing: BTreeMap<UserId, RelaySet>,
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
        self.abroad.iter_mut().for_each(|abroad| abroad.asked = RelaySet::default());
    }

    pub fn note_verdict(&mut self, relay: RelayId, value: Hash, finding: Finding) {
        self.verdicts[relay.index()] = Some((value, finding));
    }

    fn note_answer_from_abroad(&mut self, from: RelayId, check: DirectoryCheck, finding: Finding) {
        let Some(abroad) = self.abroad.as_mut().filter(|abroad| abroad.nonce == check.nonce) else { return };
        let value = abroad.value;
        match abroad.agreeing.get_mut(&check.user) {
            Some(agreeing) if finding == Finding::Agrees => _ = agreeing.insert(from),
            Some(_) => {
                self.note_verdict(from, value, self.verdict(from, value).unwrap_or(finding).max(finding))
            }
            None => {}
        }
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
            Some(Finding::Disagrees) => self.seek_agreement(choice),
            None => self.seek_agreement(choice) && self.is_due(since + OWN_CHECK_WITHIN),
        }
    }

    /// Whether this node may vote for the first epoch that it has validated, which has no round of assents.
    pub fn is_cleared(&mut self, choice: &Choice, from: NodeId) -> bool {
        if self.learner.assumptions().is_empty() || self.learner.tally.has_vote(self.host.id().relay, choice)
        {
            return true;
        }
        self.start_check(choice.value);
        let is_cleared = self.seek_agreement(choice) && self.has_fourth_word(choice);
        if !is_cleared {
            self.tell_if_doubted(choice.value, from);
        }
        is_cleared
    }

    /// The three that agree may be a liar and two that have missed a revocation. So a fourth must hold none either,
    /// unless both others are silent.
    fn has_fourth_word(&mut self, choice: &Choice) -> bool {
        let others: RelaySet = RelayId::ALL.into_iter().filter(|it| !self.agrees(*it, choice)).collect();
        if others.len() < RELAYS - MAJORITY {
            return true;
        }
        let verdicts =
            Vec::from_iter(others.iter().filter_map(|it| self.clearance.verdict(it, choice.value)));
        if !verdicts.is_empty() {
            return verdicts.contains(&Finding::Disagrees);
        }
        let (in_touch, since) =
            (self.host.relays_in_touch(self.id), *self.busy.clearance.agreed_at.get_or_insert(self.now));
        !others.iter().any(|relay| in_touch.contains(relay)) || self.is_due(since + FOURTH_CHECK_WITHIN)
    }

    /// One other relay alone may be lying.
    pub fn is_doubted(&self, value: Hash) -> bool {
        let me = self.host.id().relay;
        let objects = |relay: &RelayId| self.clearance.verdict(*relay, value) > Some(Finding::Agrees);
        objects(&me) || me.others().filter(objects).count() > 1
    }

    /// Whether three relays agree about each user. If not, further directories are asked in time.
    fn seek_agreement(&mut self, choice: &Choice) -> bool {
        let whole: RelaySet = RelayId::ALL.into_iter().filter(|it| self.agrees(*it, choice)).collect();
        if whole.len() >= MAJORITY {
            return true;
        }
        if self.learner.validated(&choice.value).is_none() {
            return false;
        }
        let earlier = self.busy.clearance.abroad.take().filter(|abroad| abroad.value == choice.value);
        let mut abroad = earlier.unwrap_or_else(|| {
            let users = self.learner.assumptions().iter().map(|(premise, _)| premise.user());
            let agreeing = users.map(|user| (user, RelaySet::default())).collect();
            let nonce = rand::Rng::next_u64(self.host.rng());
            Abroad { value: choice.value, nonce, since: self.now, asked: RelaySet::default(), agreeing }
        });
        let is_enough =
            |more: &RelaySet| whole.iter().chain(more.iter()).collect::<RelaySet>().len() >= MAJORITY;
        let is_agreed = abroad.agreeing.values().all(is_enough);
        if !is_agreed {
            self.ask_abroad(&mut abroad, whole);
        }
        self.clearance.abroad = Some(abroad);
        is_agreed
    }

    /// That takes a trunk to another cell, so verdicts get their time first.
    fn ask_abroad(&mut self, abroad: &mut Abroad, agreed: RelaySet) {
        let (me, in_touch) = (self.host.id().relay, self.host.relays_in_touch(self.id));
        for relay in me.others().filter(|relay| !agreed.contains(*relay)) {
            let wait = if in_touch.contains(relay) { VERDICT_WITHIN } else { OWN_CHECK_WITHIN };
            if self.clearance.verdict(relay, abroad.value).is_none()
                && self.is_due(abroad.since + wait)
                && abroad.asked.insert(relay)
            {
                self.ask_directories(relay, abroad.nonce, |user| !abroad.agreeing[user].contains(relay));
            }
        }
    }

    fn ask_directories(&mut self, relay: RelayId, nonce: u64, is_wanted: impl Fn(&UserId) -> bool) {
        let mut by_user: BTreeMap<UserId, Vec<Assumption>> = BTreeMap::new();
        for assumption in self.learner.assumptions().iter().filter(|it| is_wanted(&it.0.user())) {
            by_user.entry(assumption.0.user()).or_default().push(assumption.clone());
        }
        let group = self.id;
        let question = |(user, assumed)| (relay, DirectoryCheck { group, user, nonce }, assumed);
        self.clearance.questions.extend(by_user.into_iter().map(question));
    }

    fn agrees(&self, relay: RelayId, choice: &Choice) -> bool {
        self.clearance.verdict(relay, choice.value) == Some(Finding::Agrees)
            || self.assents.to(*choice).any(|assent| assent.relay == relay)
            || self.learner.tally.has_vote(relay, choice)
    }

    pub fn handle_directory_answer(&mut self, from: RelayId, check: DirectoryCheck, finding: Finding) {
        if from != self.host.id().relay {
            return self.clearance.note_answer_from_abroad(from, check, finding);
        }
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
        // A check that is under way keeps its answers, so that a slow node ends it.
        let (nonce, worst, unanswered) = match earlier.filter(|own| !own.unanswered.is_empty()) {
            Some(unfinished) => (unfinished.nonce, unfinished.worst, unfinished.unanswered),
            None => {
                let users = self.learner.assumptions().iter().map(|(premise, _)| premise.user()).collect();
                (rand::Rng::next_u64(self.host.rng()), Finding::Agrees, users)
            }
        };
        self.ask_directories(self.host.id().relay, nonce, |user| unanswered.contains(user));
        self.clearance.own =
            Some(OwnCheck { value, nonce, unanswered, worst, is_outdated: false, has_told_proposer: false });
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
