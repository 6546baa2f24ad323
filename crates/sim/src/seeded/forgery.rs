//! Writers in a seeded run that now and then upload other content under the ids of their blobs, or sign edits that
//! share a number or Yjs ids.

use rand::{RngExt, SeedableRng};
use tessellate_device::YrsDocument;
use tessellate_wire::{GroupId, RelayId, Rng, StreamId};
use yrs::{Map, MapPrelim, WriteTxn};

use super::{has_narrow_lines, pick};
use crate::World;
use crate::checks::FORGED;

pub struct Forgery {
    /// Its own, so that a seed without forgery plays as it otherwise would.
    rng: Rng,
    signs_twice: bool,
}

impl Forgery {
    /// A quarter of the seeds have it, and half of those sign twice. Narrow lines are timed by what honest writers send.
    pub fn begin(seed: u64) -> Option<Forgery> {
        let mut rng = Rng::seed_from_u64(seed);
        rng.set_stream(11);
        (rng.random_ratio(1, 4) && !has_narrow_lines(seed))
            .then(|| Forgery { signs_twice: rng.random(), rng })
    }

    pub fn step(&mut self, world: &mut World, group: GroupId) {
        let rng = &mut self.rng;
        let (writer, source) = (pick(rng, &world.devices()), pick(rng, &RelayId::ALL));
        if rng.random_ratio(1, 4)
            && world.is_awake(writer)
            && world.device(writer).check_writable(group.first_board()).is_ok()
            && world.is_running(world.federation().owner(source, group.shard()))
        {
            world.swap_blobs(writer, source, group, rng);
        }
        let writer = pick(rng, &world.devices());
        if self.signs_twice
            && rng.random_ratio(1, 3)
            && world.is_awake(writer)
            && world.device(writer).check_writable(group.first_board()).is_ok()
        {
            let stream = StreamId([rng.random_range(0..6); 8]);
            world.sign_as_first(writer, group, stream, &rival_update(rng), rng);
        }
    }
}

/// Few clients and keys, so that ids collide and values overwrite each other.
fn rival_update(rng: &mut Rng) -> Vec<u8> {
    let (_, update) = YrsDocument::new(rng.random_range(1..5)).edit(|edit| {
        let (map, key, value) = (edit.get_or_insert_map(FORGED), pick(rng, &["a", "b"]), rng.random::<u8>());
        match rng.random() {
            true if value < 32 => _ = map.insert(edit, key, format!("{value:02}").repeat(25_000)),
            true => _ = map.insert(edit, key, u32::from(value)),
            false => _ = map.insert(edit, key, MapPrelim::from([("inner", u32::from(value))])),
        }
    });
    update.expect("it has changed")
}
