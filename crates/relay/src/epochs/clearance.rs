//! Holding back a vote until a majority of relays have found what the value assumes in users' directories.
//!
//! Each relay asks its own directories and tells the others. Its own word would not do: one vote can bind every later
//! proposer to a value, and this relay may have missed a revocation. Any majority includes a relay that endorsed it.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_group::Assumption;
use tessellate_wire::epoch::{Choice, EpochPeerMessage, EpochReply};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::peer::DirectoryCheck;
use tessellate_wire::{Hash, NodeId, RelayId, UserId};

use super::Host;
use super::busy::Group;

#[derive(Default)]
pub struct Clearance {
    own: Option<OwnCheck>,
    /// Each relay's latest word: a value, and whether its directories agree with it.
    verdicts: [Option<(Hash, bool)>; RELAYS],
    /// For the node to pass to the directories' owners.
    pub questions: Vec<(DirectoryCheck, Vec<Assumption>)>,
}

struct OwnCheck {
    value: Hash,
    nonce: u64,
    unanswered: BTreeSet<UserId>,
    /// The proposer has asked again, so a message may have been lost or a directory may have changed.
    is_outdated: bool,
    has_told_proposer: bool,
}

impl Clearance {
    pub fn note_request(&mut self) {
        self.own.iter_mut().for_each(|own| own.is_outdated = true);
    }

    pub fn note_verdict(&mut self, relay: RelayId, value: Hash, agrees: bool) {
        self.verdicts[relay.index()] = Some((value, agrees));
    }
}

impl<H: Host> Group<'_, H> {
    /// Whether this node may vote for the value that it has validated. `from` has the proposer's session.
    pub fn is_cleared(&mut self, choice: &Choice, from: NodeId) -> bool {
        let me = self.host.id();
        if self.learner.assumptions().is_empty() || self.learner.tally.has_vote(me.relay, choice) {
            return true;
        }
        self.start_check(choice.value);
        let says =
            |relay: RelayId, agrees| self.clearance.verdicts[relay.index()] == Some((choice.value, agrees));
        let agrees = |relay: &RelayId| says(*relay, true) || self.learner.tally.has_vote(*relay, choice);
        if RelayId::ALL.into_iter().filter(agrees).count() >= MAJORITY {
            return true;
        }
        // One other relay alone may be lying.
        let is_doubted =
            says(me.relay, false) || me.relay.others().filter(|other| says(*other, false)).count() > 1;
        if is_doubted && from == me {
            self.tell_doubted(choice.value);
        }
        false
    }

    pub fn handle_directory_answer(&mut self, check: DirectoryCheck, agrees: bool) {
        let Some(own) = self.clearance.own.as_mut().filter(|own| own.nonce == check.nonce) else { return };
        if own.unanswered.remove(&check.user) && (!agrees || own.unanswered.is_empty()) {
            own.unanswered.clear();
            let value = own.value;
            self.busy.clearance.note_verdict(self.host.id().relay, value, agrees);
            self.tell_peers(&EpochPeerMessage::Checked { group: self.id, value, agrees });
        }
    }

    pub fn start_check(&mut self, value: Hash) {
        let earlier = self.busy.clearance.own.take().filter(|own| own.value == value);
        if earlier.as_ref().is_some_and(|own| !own.is_outdated) {
            return self.clearance.own = earlier;
        }
        let mut by_user: BTreeMap<UserId, Vec<Assumption>> = BTreeMap::new();
        for assumption in self.learner.assumptions() {
            by_user.entry(assumption.0.user()).or_default().push(assumption.clone());
        }
        // A check that is under way keeps its answers, so that a slow node ends it.
        let nonce = match earlier.filter(|own| !own.unanswered.is_empty()) {
            Some(unfinished) => {
                by_user.retain(|user, _| unfinished.unanswered.contains(user));
                unfinished.nonce
            }
            None => rand::Rng::next_u64(self.host.rng()),
        };
        let (group, unanswered) = (self.id, by_user.keys().copied().collect());
        self.clearance.own =
            Some(OwnCheck { value, nonce, unanswered, is_outdated: false, has_told_proposer: false });
        let questions =
            by_user.into_iter().map(|(user, assumed)| (DirectoryCheck { group, user, nonce }, assumed));
        self.clearance.questions.extend(questions);
    }

    fn tell_doubted(&mut self, value: Hash) {
        if self.clearance.own.as_mut().is_some_and(|own| !std::mem::replace(&mut own.has_told_proposer, true))
        {
            for session in self.proposers() {
                self.reply(session, EpochReply::Doubted(value));
            }
        }
    }
}
