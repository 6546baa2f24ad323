//! Made-up idle groups, which make a node's store as large as a workload wants it.
//!
//! No device knows them. Their keys lie among the real groups', so that each of those has blocks of its own.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tessellate_relay_base::rows::Table;
use tessellate_storage::{DiskStore, Options, Store};
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, RelayId, Shards, Topic};

const SEATS: usize = 4;
const RECORDS: usize = 40;
const RECORD_BYTES: usize = 200;
const GROUPS_PER_COMMIT: usize = 256;
const LOG: LogId = LogId { relay: RelayId::ALL[0], run: 1 };

/// Nodes with the same shards get the same groups, so repair finds nothing to copy.
pub fn fill(data: &Path, shards: &Shards, mib: u64) -> Result<()> {
    let mut store = DiskStore::open(data, Options::default(), drop)?.store;
    let mut ids = SmallRng::seed_from_u64(0);
    let groups = std::iter::repeat_with(|| GroupId(ids.random()));
    let count = (mib << 20) as usize / (RECORDS * RECORD_BYTES);
    for (nth, group) in groups.filter(|group| shards.contains(&group.shard().0)).take(count).enumerate() {
        add_group(&mut store, group);
        if nth.is_multiple_of(GROUPS_PER_COMMIT) {
            store.commit();
        }
        while store.is_backlogged() {
            std::thread::sleep(Duration::from_millis(10));
            store.commit();
        }
    }
    store.commit();
    Ok(())
}

fn add_group(store: &mut DiskStore, group: GroupId) {
    let (topic, mut rng) = (Topic::of_group(group), SmallRng::from_seed(group.0));
    for _ in 0..SEATS {
        Table::Seats.put(store, &[group.0, rng.random()].concat(), &[0_u8; 3]);
    }
    let records: Vec<[u8; RECORD_BYTES]> = (0..RECORDS).map(|_| rng.random()).collect();
    let head = records.iter().fold(Head::START, |head, record| head.next(&Record::digest(&topic, record)));
    store.append(&topic, &Run { log: LOG, after: Head::START, records: Records::from_iter(&records) }, head);
}
