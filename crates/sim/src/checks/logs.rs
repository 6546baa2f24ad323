//! An honest relay never puts two records in one place of its log, whatever crashes come between.

use tessellate_wire::log::LogId;
use tessellate_wire::peer::Batch;
use tessellate_wire::record::Record;
use tessellate_wire::{Hash, Map, RelayId, Topic};

#[derive(Default)]
pub struct Logs {
    told: Map<(Topic, LogId, u64), Hash>,
}

impl Logs {
    pub fn see_batch(&mut self, sender: RelayId, batch: &Batch) {
        // A relay also signs again for records in another's log, which may be a liar's.
        let own = batch.entries.iter().filter(|entry| entry.run.log.relay == sender);
        for (topic, run) in own.map(|entry| (entry.topic, &entry.run)) {
            for (position, record) in (run.after.position..).zip(run.records.iter()) {
                let digest = Record::digest(&topic, record);
                let told = *self.told.entry((topic, run.log, position)).or_insert(digest);
                assert!(told == digest, "{:?} of {topic:?} has had two records at {position}", run.log);
            }
        }
    }
}
