//! Relays decide on one new recovery key, however late each record comes and whatever one of them endorses.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng};
use tessellate_group::{Directory, HandoverStep, Identity, Keyring, Mail, Revocation};
use tessellate_wire::identity::LinkKind;
use tessellate_wire::listing::{Endorsement, Endorses};
use tessellate_wire::{DeviceId, Hash, RelayId, RelaySet, Rng, SecretKey, Signature};

use crate::mailbox::post;

const LIAR: RelayId = RelayId::ALL[4];

struct Race {
    old: Identity,
    key: DeviceId,
    /// Of the honest relays.
    directories: [Directory; 4],
    /// Every attempt, and every step that has passed.
    records: Vec<Vec<u8>>,
    locks: usize,
    endorsers: BTreeMap<Hash, RelaySet>,
    attempts: [Revocation; 3],
    decided: BTreeSet<Hash>,
    /// Holds every step that has passed, even if no relay ever gets it.
    passed: Directory,
}

impl Race {
    fn new(rng: &mut Rng) -> Race {
        let old = Identity::of_user(SecretKey::generate(rng));
        let empty = Directory::new(old.user());
        let attempts = [(); 3].map(|()| {
            empty.replacement(&old, &old.certify(SecretKey::generate(rng), LinkKind::RecoveryKey), Vec::new())
        });
        let key = attempts[0].device;
        let records =
            attempts.clone().map(|attempt| post(&old, old.user(), &Mail::Revocation(attempt))).into();
        let directories = [(); 4].map(|()| empty.clone());
        Race {
            old,
            key,
            directories,
            records,
            locks: 0,
            endorsers: BTreeMap::new(),
            attempts,
            decided: BTreeSet::new(),
            passed: empty,
        }
    }

    fn deliver(&mut self, record: usize, relay: usize) {
        self.directories[relay].insert([&self.records[record]], |_| true);
    }

    /// Mostly to all relays but one, or few steps would pass.
    fn spread(&mut self, rng: &mut Rng, record: usize) {
        for relay in (0..4).filter(|_| rng.random_ratio(2, 3)) {
            self.deliver(record, relay);
            self.ask(relay);
        }
    }

    /// Delivers records at random, and then all of them everywhere.
    fn run(&mut self, rng: &mut Rng, deliveries: usize, rounds: usize) {
        for _ in 0..deliveries {
            let record = rng.random_range(0..self.records.len());
            self.spread(rng, record);
        }
        for _ in 0..rounds {
            for relay in 0..4 {
                (0..self.records.len()).for_each(|record| self.deliver(record, relay));
            }
            (0..4).for_each(|relay| self.ask(relay));
        }
    }

    /// No decision is published, since a relay that holds one endorses nothing more.
    fn ask(&mut self, relay: usize) {
        let directory = &self.directories[relay];
        let Some(step) = directory.handover_step(self.key) else { return };
        let mut endorsable = directory.endorsable(0, RelaySet::default());
        endorsable.retain(|hash| directory.revocation(hash).is_none_or(|(known, _)| known.is_handover()));
        assert_eq!(endorsable, [step.hash()]);
        let endorsers = self.endorsers.entry(step.hash()).or_insert(RelaySet::from_iter([LIAR]));
        if endorsers.insert(RelayId::ALL[relay]) && step.is_passed_by(*endorsers) {
            let endorsements = endorsers.iter().map(|relay| endorsement(relay, &step)).collect();
            if step.is_decision() {
                self.decided.insert(step.handover.hash());
            } else {
                self.records.push(post(&self.old, self.old.user(), &Mail::Passed(step, endorsements)));
                self.passed.insert(self.records.last(), |_| true);
                self.locks += 1;
            }
        }
    }
}

fn endorsement(relay: RelayId, step: &HandoverStep) -> Endorsement {
    Endorsement { statement: Endorses(step.hash()), relay, key: 0, signature: Signature([0; 64]) }
}

#[test]
fn just_one_of_three_attempts_is_decided_in_any_order_beside_a_liar() {
    let mut contested = 0;
    for seed in 0..400 {
        let rng = &mut Rng::seed_from_u64(seed);
        let mut race = Race::new(rng);
        race.run(rng, 24, 4);
        assert_eq!(race.decided.len(), 1, "seed {seed}");
        contested += usize::from(race.locks > 2);
    }
    assert!(contested > 50, "only {contested} races had several locks");
}

/// The device is the ground for objections until it is revoked, and relays hear of both in any order.
#[test]
fn no_attempt_is_both_decided_and_voided_when_the_old_key_has_started_a_device() {
    let mut endings = BTreeMap::new();
    for seed in 0..400 {
        let rng = &mut Rng::seed_from_u64(seed);
        let mut race = Race::new(rng);
        let (user, device) = (race.old.user(), race.old.certify(SecretKey::generate(rng), LinkKind::Device));
        let revocation = Revocation::sign(&race.old, device.device(), Vec::new());
        let mut later = race.records.split_off(1);
        later.insert(0, post(&device, user, &Keyring::new(&device, rng).mail()));
        later.insert(rng.random_range(1..4), post(&race.old, user, &Mail::Revocation(revocation)));
        for record in later {
            for _ in 0..rng.random_range(1..16) {
                // Mostly one of the latest, or few steps would follow each other.
                let among = rng.random_range(1..=race.records.len());
                let record = race.records.len() - rng.random_range(1..=among);
                race.spread(rng, record);
            }
            race.records.push(record);
        }
        race.run(rng, 12, 5);
        let (voided, left): (Vec<_>, Vec<_>) =
            race.attempts.iter().partition(|it| race.passed.has_voided(it));
        assert!(voided.iter().all(|attempt| !race.decided.contains(&attempt.hash())), "seed {seed}");
        assert_eq!(race.decided.len(), usize::from(!left.is_empty()), "seed {seed}");
        *endings.entry(voided.len()).or_insert(0) += 1;
    }
    assert_eq!(endings.len(), 4, "too few kinds of race: {endings:?}");
}
