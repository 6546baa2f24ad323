//! Agreeing on the one key that a link code or a recovery key is handed over to.
//!
//! This is Paxos for one value, in which a relay's whole state is the records that it holds. Each signed handover is an
//! *attempt*, and holding one promises to serve no lower one. Relays first endorse a *lock* on a handover, and once that
//! is published, its *decision*. A later attempt must take over the highest lock, so a decision may be published at
//! any time and still be the only one.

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
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Round {
    attempt: Rank,
    /// Zero for the attempt's own handover. Any other takes over a lock, and is one above that lock's turn.
    turn: u32,
}

/// How many attempts it supersedes, and its hash.
type Rank = (u32, Hash);

/// The published locks, by the key that each hands over.
#[derive(Debug, Clone, Default)]
pub(crate) struct Locks(BTreeMap<DeviceId, BTreeMap<(Round, Hash), Lock>>);

#[derive(Debug, Clone)]
struct Lock {
    handover: Revocation,
    record: Bytes,
}

impl HandoverStep {
    pub fn hash(&self) -> Hash {
        Hash::of("tessellate handover step", self)
    }

    pub fn is_decision(&self) -> bool {
        self.stage == Stage::Decision
    }

    /// Whether no lock precedes it. Only the handover's maker publishes such a step, and so may still give it up.
    pub fn is_first(&self) -> bool {
        self.round.turn == 0 && !self.is_decision()
    }

    /// Three relays may share only a liar with the three that decided. So the lock on a recovery key takes four,
    /// or three that all call the other two silent, as an epoch does.
    pub fn is_passed_by(&self, endorsers: RelaySet) -> bool {
        match self.stage {
            Stage::Lock { silent } if self.handover.replaces_recovery_key() => {
                let is_counted = |relay: RelayId| endorsers.contains(relay) || silent.contains(relay);
                endorsers.len() > MAJORITY
                    || endorsers.len() == MAJORITY && RelayId::ALL.into_iter().all(is_counted)
            }
            _ => endorsers.len() >= MAJORITY,
        }
    }

    /// What a relay also endorses while these others are silent, if that can help.
    pub fn despite(&self, silent: RelaySet) -> Option<HandoverStep> {
        let helps =
            !self.is_decision() && self.handover.replaces_recovery_key() && silent.len() == RELAYS - MAJORITY;
        helps.then(|| HandoverStep { stage: Stage::Lock { silent }, ..self.clone() })
    }

    /// Itself, or the form for two silent relays, that has this hash.
    pub fn form(&self, hash: Hash) -> Option<HandoverStep> {
        let pairs = RelayId::ALL.into_iter().flat_map(|one| one.others().map(move |other| [one, other]));
        let forms = pairs.filter_map(|pair| self.despite(pair.into_iter().collect()));
        std::iter::once(self.clone()).chain(forms).find(|form| form.hash() == hash)
    }
}

impl Locks {
    pub fn holds(&self, step: &HandoverStep) -> bool {
        let locks = self.0.get(&step.handover.device);
        locks.is_some_and(|locks| locks.contains_key(&(step.round, step.handover.hash())))
    }

    pub fn insert(&mut self, HandoverStep { handover, round, .. }: HandoverStep, record: Bytes) {
        let locks = self.0.entry(handover.device).or_default();
        locks.insert((round, handover.hash()), Lock { handover, record });
    }

    pub fn keys(&self) -> impl Iterator<Item = DeviceId> {
        self.0.keys().copied()
    }

    pub fn records(&self) -> impl Iterator<Item = &Bytes> {
        self.0.values().flat_map(|locks| locks.values()).map(|lock| &lock.record)
    }

    /// `attempts` are the key's handovers, of which none is confirmed.
    pub fn next_step<'a>(
        &self,
        key: DeviceId,
        attempts: impl Iterator<Item = &'a Revocation>,
    ) -> Option<HandoverStep> {
        let rank = |attempt: &Revocation| (attempt.superseded_count(), attempt.hash());
        let top = attempts.max_by_key(|attempt| rank(attempt));
        let to_lock = Stage::Lock { silent: RelaySet::default() };
        let Some(locks) = self.0.get(&key) else {
            let round = Round { attempt: rank(top?), turn: 0 };
            return Some(HandoverStep { handover: top?.clone(), round, stage: to_lock });
        };
        let (&(round, hash), Lock { handover, .. }) = locks.last_key_value()?;
        let attempt = top.map_or(round.attempt, |top| round.attempt.max(rank(top)));
        let after = |earlier: Round| {
            let turn = if earlier.attempt == attempt { earlier.turn } else { 0 };
            Round { attempt, turn: turn.saturating_add(1) }
        };
        // The relay may have endorsed the round after any lock that it holds, and must not decide against that.
        let is_final = round.attempt == attempt
            && locks.keys().all(|(earlier, locked)| *locked == hash || after(*earlier) < round);
        let (round, stage) = if is_final { (round, Stage::Decision) } else { (after(round), to_lock) };
        Some(HandoverStep { handover: handover.clone(), round, stage })
    }
}
