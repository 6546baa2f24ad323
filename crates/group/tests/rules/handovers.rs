//! Relays decide on one new recovery key, however late each record comes and whatever one of them endorses.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng};
use tessellate_group::{Directory, HandoverStep, Identity, Mail};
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
    decided: BTreeSet<Hash>,
}

impl Race {
    fn new(rng: &mut Rng) -> Race {
        let old = Identity::of_user(SecretKey::generate(rng));
        let empty = Directory::new(old.user());
        let attempts = [(); 3].map(|()| {
            empty.replacement(&old, &old.certify(SecretKey::generate(rng), LinkKind::RecoveryKey), Vec::new())
        });
        let key = attempts[0].device;
        let records = attempts.map(|attempt| post(&old, old.user(), &Mail::Revocation(attempt))).into();
        let directories = [(); 4].map(|()| empty.clone());
        Race {
            old,
            key,
            directories,
            records,
            locks: 0,
            endorsers: BTreeMap::new(),
            decided: BTreeSet::new(),
        }
    }

    fn deliver(&mut self, record: usize, relay: usize) {
        self.directories[relay].insert([&self.records[record]], |_| true);
    }

    /// No decision is published, since a relay that holds one endorses nothing more.
    fn ask(&mut self, relay: usize) {
        let directory = &self.directories[relay];
        let Some(step) = directory.handover_step(self.key) else { return };
        assert_eq!(directory.endorsable(0, RelaySet::default()), [step.hash()]);
        let endorsers = self.endorsers.entry(step.hash()).or_insert(RelaySet::from_iter([LIAR]));
        if endorsers.insert(RelayId::ALL[relay]) && step.is_passed_by(*endorsers) {
            let endorsements = endorsers.iter().map(|relay| endorsement(relay, &step)).collect();
            if step.is_decision() {
                self.decided.insert(step.handover.hash());
            } else {
                self.records.push(post(&self.old, self.old.user(), &Mail::Passed(step, endorsements)));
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
        for _ in 0..24 {
            // Mostly to all relays but one, or few steps would pass.
            let record = rng.random_range(0..race.records.len());
            for relay in (0..4).filter(|_| rng.random_ratio(2, 3)) {
                race.deliver(record, relay);
                race.ask(relay);
            }
        }
        for _ in 0..4 {
            for relay in 0..4 {
                (0..race.records.len()).for_each(|record| race.deliver(record, relay));
            }
            (0..4).for_each(|relay| race.ask(relay));
        }
        assert_eq!(race.decided.len(), 1, "seed {seed}");
        contested += usize::from(race.locks > 2);
    }
    assert!(contested > 50, "only {contested} races had several locks");
}
