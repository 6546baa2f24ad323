//! The node's one budget for new connections, which its listeners spend and its main thread sets.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tessellate_relay::{Boot, Door};
use tessellate_wire::Time;

use crate::timers::CLOSED_WHEN_EMPTY;

/// The main thread takes no lock here, since a thread that yields to it might hold that.
pub struct Entrance {
    began: Instant,
    closed_for: Duration,
    door: Mutex<Door>,
    strain_us: AtomicU64,
    turned_away: AtomicU64,
}

impl Entrance {
    pub fn new(boot: Boot) -> Entrance {
        let (door, strain_us, turned_away) = Default::default();
        let closed_for = CLOSED_WHEN_EMPTY * (boot == Boot::Lost).into();
        Entrance { began: Instant::now(), closed_for, door, strain_us, turned_away }
    }

    pub fn set_strain(&self, strain: Duration) {
        self.strain_us.store(strain.as_micros() as u64, Ordering::Relaxed);
    }

    /// Takes a connection, or says when it should come back.
    pub fn knock(&self) -> Result<(), Duration> {
        let mut door = self.door.lock().expect("nothing panics under this lock");
        let now = Time(0) + self.began.elapsed();
        let strain = Duration::from_micros(self.strain_us.load(Ordering::Relaxed));
        let verdict = match Time(0) + self.closed_for - now {
            Duration::ZERO => door.knock(now, strain),
            left => Err(left),
        };
        verdict.inspect_err(|_| _ = self.turned_away.fetch_add(1, Ordering::Relaxed))
    }

    pub fn turned_away(&self) -> u64 {
        self.turned_away.load(Ordering::Relaxed)
    }
}
