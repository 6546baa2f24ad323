//! Once the faults have ended, no device keeps the relays busy with handshakes.

use std::collections::BTreeMap;
use std::time::Duration;

use tessellate_wire::device::ToRelay;

use crate::{Dev, Message, Packet, Place};

/// A few rounds of all five relays, and then one handshake in this time.
const BURST: u64 = 20;
const ONE_IN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Dials(BTreeMap<Dev, u64>);

impl Dials {
    pub fn see(&mut self, packet: &Packet) {
        if let (Message::ToRelay(ToRelay::Hello(_)), Place::Device(device)) = (&packet.message, packet.from) {
            *self.0.entry(device).or_default() += 1;
        }
    }

    pub fn begin_counting(&mut self) {
        self.0.clear();
    }

    pub fn check(&self, after: Duration) {
        for (device, dials) in &self.0 {
            let most = BURST + after.div_duration_f64(ONE_IN) as u64;
            assert!(
                *dials <= most,
                "{device:?} has greeted relays {dials} times in {after:?} without a fault"
            );
        }
    }
}
