//! Once the faults have ended, no device keeps the relays busy with handshakes, or with moves that need none.

use std::collections::BTreeMap;
use std::time::Duration;

use tessellate_wire::device::ToRelay;

use crate::{Dev, Message, Packet, Place};

/// A few rounds of all five relays, and then one handshake in this time.
const BURST: u64 = 20;
const ONE_IN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Dials(BTreeMap<(Dev, &'static str), u64>);

impl Dials {
    pub fn see(&mut self, packet: &Packet) {
        let key = match (&packet.message, packet.from) {
            (Message::ToRelay(ToRelay::Hello(_)), Place::Device(device)) => (device, "greeted relays"),
            (Message::ToRelay(ToRelay::Hurry), Place::Device(device)) => (device, "moved"),
            _ => return,
        };
        *self.0.entry(key).or_default() += 1;
    }

    pub fn begin_counting(&mut self) {
        self.0.clear();
    }

    pub fn check(&self, after: Duration) {
        for ((device, deed), dials) in &self.0 {
            let most = BURST + after.div_duration_f64(ONE_IN) as u64;
            assert!(*dials <= most, "{device:?} has {deed} {dials} times in {after:?} without a fault");
        }
    }
}
