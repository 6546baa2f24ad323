//! Scripts' hands on the network. One that never meets its message fails the script, which would otherwise pass
//! without its fault once the protocol has changed.

use std::cell::Cell;
use std::panic::Location;
use std::rc::Rc;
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

type Decide = Box<dyn FnMut(&mut Packet) -> Fate>;

pub struct Tamperer {
    decide: Decide,
    made_at: &'static Location<'static>,
    must_still_fire: bool,
    /// A meter's, which has fired once it is above zero.
    total: Option<Rc<Cell<usize>>>,
}

impl World {
    /// Shows every message to `decide` as it is sent, until [`World::stop_tampering`] or the end of the world.
    /// By then it must have changed a message or its fate.
    #[track_caller]
    pub fn tamper(&mut self, decide: impl FnMut(&mut Packet) -> Fate + 'static) {
        self.add_tamperer(Box::new(decide), None);
    }

    /// Adds up `weigh` over every packet, for as long as a tamperer sees them. By then it must be above zero.
    #[track_caller]
    pub fn meter(&mut self, weigh: impl Fn(&Packet) -> usize + 'static) -> Rc<Cell<usize>> {
        let total = Rc::new(Cell::new(0));
        let sum = total.clone();
        let add = move |packet: &mut Packet| {
            sum.set(sum.get() + weigh(packet));
            Fate::Deliver
        };
        self.add_tamperer(Box::new(add), Some(total.clone()));
        total
    }

    /// For what should not happen, or may not.
    pub fn meter_or_none(&mut self, weigh: impl Fn(&Packet) -> usize + 'static) -> Rc<Cell<usize>> {
        let total = self.meter(weigh);
        self.allow_idle_tamper();
        total
    }

    /// Only shows every message to `see`. The script must check that it has seen what it waits for.
    pub fn watch(&mut self, mut see: impl FnMut(&mut Packet) + 'static) {
        self.tamper(move |packet| {
            see(packet);
            Fate::Deliver
        });
        self.allow_idle_tamper();
    }

    /// The latest tamperer need not fire, as when it bars a way that the product may not take.
    pub fn allow_idle_tamper(&mut self) {
        self.network.tamperers.last_mut().expect("there is a tamperer").must_still_fire = false;
    }

    pub fn stop_tampering(&mut self) {
        self.network.tamperers.clear();
    }

    #[track_caller]
    fn add_tamperer(&mut self, decide: Decide, total: Option<Rc<Cell<usize>>>) {
        let made_at = Location::caller();
        self.network.tamperers.push(Tamperer { decide, made_at, must_still_fire: true, total });
    }
}

impl Tamperer {
    pub fn see(&mut self, packet: &mut Packet) -> Fate {
        if !self.must_still_fire {
            return (self.decide)(packet);
        }
        let original = self.total.is_none().then(|| packet.clone());
        let fate = (self.decide)(packet);
        self.must_still_fire = matches!(fate, Fate::Deliver)
            && original.is_none_or(|original| original == *packet)
            && self.total.as_ref().is_none_or(|total| total.get() == 0);
        fate
    }
}

impl Drop for Tamperer {
    fn drop(&mut self) {
        assert!(
            !self.must_still_fire || std::thread::panicking(),
            "the tamperer or meter at {} never fired. If it need not, see `watch`, `meter_or_none` and `allow_idle_tamper`",
            self.made_at
        );
    }
}
