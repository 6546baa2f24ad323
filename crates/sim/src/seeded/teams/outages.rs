//! Faults that take the majority away for long, and leave two sound relays.

use rand::seq::IndexedRandom;
use tessellate_wire::{NodeId, RelayId, Rng};

use super::pick;
use crate::{Place, World, ms};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Outage {
    Killed,
    Frozen,
    CutOff,
    HungDisks,
    /// Each has two owners, and loses the same one.
    WithoutOneCell,
}

impl Outage {
    pub const ALL: [Outage; 5] =
        [Outage::Killed, Outage::Frozen, Outage::CutOff, Outage::HungDisks, Outage::WithoutOneCell];

    pub fn begin(self, world: &mut World, rng: &mut Rng) -> [Place; 3] {
        let (relays, number) = (RelayId::ALL.sample_array(rng).expect("there are five"), pick(rng, &[0, 1]));
        let stricken = relays.map(|relay| match self {
            Outage::WithoutOneCell => NodeId { relay, number }.into(),
            _ => Place::from(relay),
        });
        for place in stricken {
            match self {
                Outage::Killed | Outage::WithoutOneCell => world.kill(place),
                Outage::Frozen => world.pause(place),
                Outage::CutOff => world.isolate(place),
                Outage::HungDisks => world.slow_disk(place, ms(3_600_000)),
            }
        }
        stricken
    }

    /// Only a restart ends a sync that hangs.
    pub fn end(self, world: &mut World, stricken: &[Place]) {
        stricken.iter().filter(|_| self == Outage::HungDisks).for_each(|place| world.kill(*place));
        world.end_faults();
    }
}
