//! Asking a second relay directly, for an answer that the one in use can neither hide nor forge.

use rand::seq::IteratorRandom;
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::{Federation, GroupId, RelayId, RelaySet, Rng, Time, Topic};

use super::connection::{Connection, Stage};
use super::timers::{IN_USE_FOR, STEP_WITHIN};
use super::{Link, TOKENS};
use crate::{DialReason, Output};

impl Link {
    /// Asks for a witness, which names the epoch.
    pub fn consult(&mut self, group: GroupId, may_dial: bool, now: Time) {
        if self.standby.is_some() || self.consultant.is_some() || may_dial {
            self.questions.insert(group);
            self.consulted_at = now;
        }
    }

    pub fn consult_last(&mut self, relays: RelaySet) {
        self.unpromising = relays;
    }

    /// The one that takes such questions, once it can.
    pub fn second_relay(&self) -> Option<RelayId> {
        self.second().filter(|other| other.stage == Stage::Greeted).map(|other| other.node.relay)
    }

    pub fn second_relay_heard_since(&self, at: Time) -> Option<RelayId> {
        self.second().filter(|other| other.answered_ping >= at).map(|other| other.node.relay)
    }

    pub fn send_to_second_relay(&mut self, request: Request) {
        if let Some(other) = self.consultant.as_mut().or(self.standby.as_mut()) {
            other.send(&ToRelay::Request(request), &mut self.outputs);
        }
    }

    fn second(&self) -> Option<&Connection> {
        self.consultant.as_ref().or(self.standby.as_ref())
    }

    /// Under load, or on a line that is full, every editor's handshake would add to the cause.
    pub fn seems_sound(&self, now: Time) -> bool {
        let (Some(session), Some(word)) = (&self.session, self.word()) else { return false };
        word.busy.is_empty()
            && self.storing_relays().len() >= SAVED_RELAYS
            && !(self.is_in_trouble(now) || session.is_crowded(now) || self.has_queue(now))
            && self.patience(STEP_WITHIN, now) == STEP_WITHIN
    }

    /// Puts the questions to the standby, or else to a relay that is dialled for them at random.
    pub(super) fn tend_consulting(&mut self, federation: &Federation, now: Time, rng: &mut Rng) {
        if self.consulting_ends().is_some_and(|at| at <= now) {
            self.stop_consulting();
        }
        let Some(own) = self.relay().filter(|_| !self.questions.is_empty()) else { return };
        let may_dial = self.consultant_due(now).is_some_and(|at| at <= now);
        match self.consultant.as_mut().or(self.standby.as_mut()) {
            Some(other) if other.stage == Stage::Greeted => {
                let relays = [other.node.relay].into_iter().collect();
                for topic in std::mem::take(&mut self.questions).into_iter().map(Topic::Intents) {
                    let question = Request::AskWitnesses { topic, nonce: 0, relays, is_routine: false };
                    other.send(&ToRelay::Request(question), &mut self.outputs);
                }
                // One that has died is then given up.
                if !other.awaits_pong {
                    other.ping(now);
                }
            }
            Some(_) => {}
            None if may_dial => {
                let free = || own.others().filter(|relay| self.may_consult_at(*relay) <= now);
                let doubt =
                    |relay: RelayId| (self.relays.has_missed(relay), self.unpromising.contains(relay));
                let least = free().map(doubt).min();
                let relay = free().filter(|relay| Some(doubt(*relay)) == least).choose(rng);
                let node = relay.and_then(|relay| self.gateways.next_to_try(federation, relay, now));
                self.consultant = node.map(|node| self.open(node, DialReason::SecondOpinion, now));
            }
            None => {}
        }
    }

    /// When to dial a relay for the questions, if no connection can take them.
    pub(super) fn consultant_due(&self, now: Time) -> Option<Time> {
        let is_needed = !self.questions.is_empty() && self.consultant.is_none() && self.standby.is_none();
        let free_at = self.relay().filter(|_| is_needed)?.others().map(|it| self.may_consult_at(it)).min()?;
        Some(free_at.max(self.token_at(TOKENS / 2, now)))
    }

    /// A pause from before the question does not count, since the own relay may have brought it about.
    fn may_consult_at(&self, relay: RelayId) -> Time {
        let paused_until = self.relays.pause_since(relay, self.consulted_at).unwrap_or(self.consulted_at);
        paused_until.max(self.gateways.open_at(relay))
    }

    pub(super) fn consulting_ends(&self) -> Option<Time> {
        (self.consultant.is_some() || !self.questions.is_empty()).then_some(self.consulted_at + IN_USE_FOR)
    }

    pub(super) fn stop_consulting(&mut self) {
        self.outputs.extend(self.consultant.take().map(|other| Output::Close { connection: other.id }));
        (self.questions, self.unpromising) = Default::default();
    }
}
