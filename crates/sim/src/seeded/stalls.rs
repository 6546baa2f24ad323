//! Hosts that stall one relay after another for a few tenths of a second, beside the seed's own faults.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use tessellate_wire::device::ToDevice;
use tessellate_wire::{RelayId, Rng, Time};

use super::pick;
use crate::{Message, World, ms};

#[derive(Default)]
pub struct Stalls {
    current: Option<(RelayId, Time)>,
    bridged: Rc<Cell<usize>>,
}

impl Stalls {
    /// Most seeds are over before their devices have standbys.
    pub fn begin(&mut self, world: &mut World) {
        world.run_for(Duration::from_secs(30));
        self.bridged = world.meter_or_none(|packet| {
            matches!(packet.message, Message::ToDevice(ToDevice::Bridged { .. })).into()
        });
    }

    pub fn step(&mut self, world: &mut World, rng: &mut Rng) {
        if self.current.is_none_or(|(_, until)| until <= world.now()) {
            self.end(world);
            let relay = pick(rng, &RelayId::ALL);
            world.pause(relay);
            self.current = Some((relay, world.now() + ms(rng.random_range(100..500))));
        }
    }

    pub fn end(&mut self, world: &mut World) {
        self.current.take().into_iter().for_each(|(relay, _)| world.resume(relay));
    }

    pub fn bridged(&self) -> usize {
        self.bridged.get()
    }
}
