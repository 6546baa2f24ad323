//! An honest relay never puts two records in one place of its log, whatever crashes come between.

use std::collections::BTreeSet;

use tessellate_wire::log::LogId;
use tessellate_wire::peer::Instalment;
use tessellate_wire::record::Record;
use tessellate_wire::{Hash, Map, RelayId, Topic};

use crate::Place;

#[derive(Default)]
pub struct Logs {
    told: Map<(Topic, LogId, u64), Hash>,
    /// Where each has gone whole in a batch.
    sent: BTreeSet<(Topic, LogId, u64, Place)>,
}

impl Logs {
    pub fn see_batch(&mut self, sender: RelayId, to: Place, batch: &Instalment) {
        // A relay also signs again for records in another's log, which may be a liar's.
        let own = batch.entries.iter().filter(|entry| entry.run.log.relay == sender);
        for (topic, run) in own.map(|entry| (entry.topic, &entry.run)) {
            for (position, record) in (run.after.position..).zip(run.records.iter()) {
                let digest = match batch.is_outline() {
                    true => tessellate_wire::outline::digest_in(record).expect("an outline has a digest"),
                    false => Record::digest(&topic, record),
                };
                let told = *self.told.entry((topic, run.log, position)).or_insert(digest);
                let is_first = batch.is_outline() || self.sent.insert((topic, run.log, position, to));
                assert!(is_first, "record {position} of {:?} of {topic:?} has gone to {to:?} twice", run.log);
                assert!(told == digest, "{:?} of {topic:?} has had two records at {position}", run.log);
            }
        }
    }
}
