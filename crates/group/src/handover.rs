//! Agreeing on the one key that a link code or a recovery key is handed over to.
//!
//! This is Paxos for one value, in which a relay's whole state is the records that it holds. Each signed handover is an
//! *attempt*, and holding one promises to serve no lower one. Relays first endorse a *lock* on a handover, and once that
//! is published, its *decision*. A later attempt must take over the highest lock, so a decision may be published at
//! any time and still be the only one.
//!
//! A replacement that would disown a device which the old key has started since must never be decided, even if its
//! lock is on its way. Relays endorse an *objection* to it, which is an attempt just above it that hands the key to
//! nobody. Such a *void* is locked and decided like a handover, but binds no later attempt.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{DeviceId, Hash, RelayId, RelaySet};

use crate::Revocation;

/// What relays are asked to endorse next for a key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandoverStep {
    pub handover: Revocation,
    round: Round,
    stage: Stage,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    /// `silent` is empty, or the two relays that its endorsers do not hear from.
    Lock {
        silent: RelaySet,
    },
    Decision,
    Objection,
    VoidLock {
        silent: RelaySet,
    },
    VoidDecision,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Round {
    attempt: Rank,
    /// Zero for the attempt's own handover. Any other takes over a lock, and is one above that lock's turn.
    turn: u32,
}

/// How many attempts it supersedes, and its hash.
type Rank = (u32, Hash);

/// The published steps that confirm no handover, and their records, by the key that each is about.
#[derive(Debug, Clone, Default)]
pub(crate) struct Steps(BTreeMap<DeviceId, BTreeMap<Place, (HandoverStep, Bytes)>>);

/// Orders the steps: a round, the handover that it is for, and the progress of a void.
type Place = (Round, Option<Hash>, u8);

impl HandoverStep {
    pub fn hash(&self) -> Hash {
        Hash::of("tessellate handover step", self)
    }

    /// Whether it confirms its handover.
    pub fn is_decision(&self) -> bool {
        self.stage == Stage::Decision
    }

    /// Whether it goes towards ending its handover, and every lower one, unconfirmed.
    pub fn is_void(&self) -> bool {
        matches!(self.stage, Stage::Objection | Stage::VoidLock { .. } | Stage::VoidDecision)
    }

    /// Whether no lock precedes it. Only the handover's maker publishes such a step, and so may still give it up.
    pub fn is_first(&self) -> bool {
        self.round.turn == 0 && matches!(self.stage, Stage::Lock { .. })
    }

    /// Three relays may share only a liar with the three that decided. So the lock on a recovery key takes four,
    /// or three that all call the other two silent, as an epoch does.
    pub fn is_passed_by(&self, endorsers: RelaySet) -> bool {
        match self.stage {
            Stage::Lock { silent } | Stage::VoidLock { silent } if self.handover.replaces_recovery_key() => {
                let is_counted = |relay: RelayId| endorsers.contains(relay) || silent.contains(relay);
                endorsers.len() > MAJORITY
                    || endorsers.len() == MAJORITY && RelayId::ALL.into_iter().all(is_counted)
            }
            _ => endorsers.len() >= MAJORITY,
        }
    }

    /// What a relay also endorses while these others are silent, if that can help.
    pub fn despite(&self, silent: RelaySet) -> Option<HandoverStep> {
        let stage = match self.stage {
            Stage::Lock { .. } => Stage::Lock { silent },
            Stage::VoidLock { .. } => Stage::VoidLock { silent },
            Stage::Decision | Stage::Objection | Stage::VoidDecision => return None,
        };
        let helps = self.handover.replaces_recovery_key() && silent.len() == RELAYS - MAJORITY;
        helps.then(|| HandoverStep { stage, ..self.clone() })
    }

    /// Itself, or the form for two silent relays, that has this hash.
    pub fn form(&self, hash: Hash) -> Option<HandoverStep> {
        let pairs = RelayId::ALL.into_iter().flat_map(|one| one.others().map(move |other| [one, other]));
        let forms = pairs.filter_map(|pair| self.despite(pair.into_iter().collect()));
        std::iter::once(self.clone()).chain(forms).find(|form| form.hash() == hash)
    }

    fn value(&self) -> Option<Hash> {
        (!self.is_void()).then(|| self.handover.hash())
    }

    fn place(&self) -> Place {
        let progress = match self.stage {
            Stage::Objection => 0,
            Stage::Lock { .. } | Stage::VoidLock { .. } => 1,
            Stage::Decision | Stage::VoidDecision => 2,
        };
        (self.round, self.value(), progress)
    }

    /// The step that locks or decides the same value in this round.
    fn repeat(&self, round: Round, is_decision: bool) -> HandoverStep {
        let silent = RelaySet::default();
        let stage = match (self.is_void(), is_decision) {
            (false, false) => Stage::Lock { silent },
            (false, true) => Stage::Decision,
            (true, false) => Stage::VoidLock { silent },
            (true, true) => Stage::VoidDecision,
        };
        HandoverStep { handover: self.handover.clone(), round, stage }
    }

    fn first(handover: &Revocation) -> HandoverStep {
        let round = Round { attempt: (handover.superseded_count(), handover.hash()), turn: 0 };
        HandoverStep { handover: handover.clone(), round, stage: Stage::Lock { silent: RelaySet::default() } }
    }

    /// The objection to a first step. No other attempt ranks between them, since no two hashes begin alike.
    pub(crate) fn objection(mut self) -> HandoverStep {
        self.round.attempt.1.0[24..].fill(u8::MAX);
        HandoverStep { stage: Stage::Objection, ..self }
    }
}

impl Steps {
    pub fn holds(&self, step: &HandoverStep) -> bool {
        self.0.get(&step.handover.device).is_some_and(|steps| steps.contains_key(&step.place()))
    }

    pub fn insert(&mut self, step: HandoverStep, record: Bytes) {
        self.0.entry(step.handover.device).or_default().insert(step.place(), (step, record));
    }

    pub fn keys(&self) -> impl Iterator<Item = DeviceId> {
        self.0.keys().copied()
    }

    pub fn records(&self) -> impl Iterator<Item = &Bytes> {
        self.keys().flat_map(|key| self.records_of(key))
    }

    pub fn records_of(&self, key: DeviceId) -> impl Iterator<Item = &Bytes> {
        self.0.get(&key).into_iter().flat_map(|steps| steps.values()).map(|(_, record)| record)
    }

    pub fn have_voided(&self, handover: &Revocation) -> bool {
        self.voided(handover.device) >= Some(HandoverStep::first(handover).round.attempt)
    }

    /// `attempts` are the key's handovers, of which none is confirmed. `None` if they are all void.
    pub fn next_step<'a>(
        &self,
        key: DeviceId,
        attempts: impl Iterator<Item = &'a Revocation>,
    ) -> Option<HandoverStep> {
        let (objections, locks): (Vec<_>, Vec<_>) =
            self.of(key).partition(|step| step.stage == Stage::Objection);
        let objections = objections.into_iter().map(|objection| objection.repeat(objection.round, false));
        let top = attempts.map(HandoverStep::first).chain(objections).max_by_key(|step| step.round);
        let attempt = top.iter().chain(locks.last().copied()).map(|step| step.round.attempt).max()?;
        if self.voided(key) >= Some(attempt) {
            return None;
        }
        let binds = |lock: &&&HandoverStep| !lock.is_void() || lock.round.attempt == attempt;
        let Some(highest) = locks.last().filter(binds) else { return top };
        let after = |earlier: Round| {
            let turn = if earlier.attempt == attempt { earlier.turn } else { 0 };
            Round { attempt, turn: turn.saturating_add(1) }
        };
        // The relay may have endorsed the round after any lock that it holds, and must not decide against that.
        let (round, value) = (highest.round, highest.value());
        let is_final = round.attempt == attempt
            && locks.iter().filter(binds).all(|lock| lock.value() == value || after(lock.round) < round);
        Some(highest.repeat(if is_final { round } else { after(round) }, is_final))
    }

    /// In the order of their rounds.
    fn of(&self, key: DeviceId) -> impl Iterator<Item = &HandoverStep> {
        self.0.get(&key).into_iter().flat_map(|steps| steps.values()).map(|(step, _)| step)
    }

    fn voided(&self, key: DeviceId) -> Option<Rank> {
        self.of(key).filter(|step| step.stage == Stage::VoidDecision).map(|step| step.round.attempt).max()
    }
}
