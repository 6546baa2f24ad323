//! The node's one budget for new connections, which its listeners spend and its main thread sets.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tessellate_relay::{Boot, Door, Rates};
use tessellate_wire::Time;
use tessellate_wire::turning_away::Need;

use crate::timers::CLOSED_WHEN_EMPTY;

/// The main thread takes no lock here, since a thread that yields to it might hold that.
pub struct Entrance {
    began: Instant,
    closed_for: Duration,
    door: Mutex<Door>,
    per_s: [AtomicU32; Need::ALL.len()],
    turned_away: AtomicU64,
}

impl Entrance {
    pub fn new(boot: Boot) -> Entrance {
        // Until the first turn, as at any idle node.
        let (per_s, (door, turned_away)) = (Need::ALL.map(|_| Door::MOST_PER_S.into()), Default::default());
        let closed_for = CLOSED_WHEN_EMPTY * (boot == Boot::Lost).into();
        Entrance { began: Instant::now(), closed_for, door, per_s, turned_away }
    }

    pub fn set_rates(&self, rates: Rates) {
        self.per_s.iter().zip(rates).for_each(|(per_s, rate)| per_s.store(rate, Ordering::Relaxed));
    }

    /// Takes a connection, or says when it should come back.
    pub fn knock(&self, need: Need) -> Result<(), Duration> {
        let mut door = self.door.lock().expect("nothing panics under this lock");
        let now = Time(0) + self.began.elapsed();
        let verdict = match Time(0) + self.closed_for - now {
            Duration::ZERO => {
                door.knock(now, need, self.per_s.each_ref().map(|it| it.load(Ordering::Relaxed)))
            }
            left => Err(left),
        };
        verdict.inspect_err(|_| _ = self.turned_away.fetch_add(1, Ordering::Relaxed))
    }

    pub fn turned_away(&self) -> u64 {
        self.turned_away.load(Ordering::Relaxed)
    }
}
