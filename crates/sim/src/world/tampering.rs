//! Scripts' hands on the network.

use std::time::Duration;

use super::{Packet, World};

/// What a tamperer does with a packet, which it may also have changed.
#[derive(Debug, Clone)]
pub enum Fate {
    Deliver,
    Drop,
    Duplicate,
    /// Holds back the packet's frame, and on a device's socket all that follow it.
    Delay(Duration),
    /// Sends these packets instead, between any places.
    Replace(Vec<Packet>),
}

pub type Tamperer = Box<dyn FnMut(&mut Packet) -> Fate>;

impl World {
    /// Shows every message to `decide` as it is sent, until [`World::stop_tampering`].
    pub fn tamper(&mut self, decide: impl FnMut(&mut Packet) -> Fate + 'static) {
        self.network.tamperers.push(Box::new(decide));
    }

    pub fn stop_tampering(&mut self) {
        self.network.tamperers.clear();
    }
}
