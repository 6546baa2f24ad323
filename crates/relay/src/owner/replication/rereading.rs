//! Reading stored records again, one by one, for devices and peers that ask to have them signed for.
//!
//! The store finds and walks a whole chunk for each read. A backlog asks for nearly every record of a chunk in turn,
//! and would pay that for each.

use tessellate_wire::Topic;
use tessellate_wire::log::{LogId, Run};
use tessellate_wire::record::Record;

use crate::owner::bucket::ReadLogs;

const READ_BYTES: usize = 8 << 10;

/// What is left of the last read. Keep it no longer than one request or batch, since logs are trimmed.
#[derive(Default)]
pub struct Rereading {
    rest: Option<(Topic, Run)>,
    /// From the store, for the caller to pay for.
    pub reads: usize,
}

impl Rereading {
    /// A run of just the record at this position.
    pub fn record(&mut self, logs: &impl ReadLogs, topic: &Topic, log: LogId, position: u64) -> Option<Run> {
        let kept = self.rest.take().filter(|(of, run)| of == topic && run.log == log).and_then(|(_, run)| {
            let (skipped, records) = run.records.split_at(position.checked_sub(run.after.position)? as usize);
            let after = || run.after.followed_by(&Record::digests_in(topic, skipped.iter()));
            (!records.0.is_empty()).then(|| Run { log, after: after(), records })
        });
        let run = kept.or_else(|| {
            self.reads += 1;
            logs.read_log(topic, log, position, READ_BYTES).filter(|run| run.after.position == position)
        })?;
        let first = Run { records: run.records.split_at(1).0, ..run };
        self.rest = Some((*topic, run));
        (!first.records.0.is_empty()).then_some(first)
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::log::{Head, Records};
    use tessellate_wire::{GroupId, RelayId};

    use super::*;

    struct OneLog(Run);

    impl ReadLogs for OneLog {
        fn read_log(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Option<Run> {
            let (skipped, rest) = self.0.records.split_at(position as usize);
            let after = self.0.after.followed_by(&Record::digests_in(topic, skipped.iter()));
            (!rest.0.is_empty()).then(|| Run { log, after, records: rest.split_at(max_bytes / 128).0 })
        }
    }

    #[test]
    fn records_that_are_asked_for_in_order_share_reads_and_any_order_gives_the_same_runs() {
        let topic = Topic::of_group(GroupId([1; 32]));
        let log = LogId::fresh(RelayId::ALL[0], &mut rand::SeedableRng::from_seed([0; 32]));
        let records: Records = (0..=255).map(|byte| [byte; 127]).collect();
        let logs = OneLog(Run { log, after: Head::START, records });
        let reads_for = |positions: Vec<u64>| {
            let mut rereading = Rereading::default();
            for position in positions {
                let alone = logs.read_log(&topic, log, position, 128);
                assert_eq!(rereading.record(&logs, &topic, log, position), alone);
            }
            rereading.reads
        };
        assert_eq!(reads_for((0..256).step_by(2).collect()), 4);
        assert_eq!(reads_for(vec![9, 9, 8, 300, 255]), 4);
    }
}
