//! Time within a run.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::alarm::Alarm;

/// Microseconds since the first phase began. Everything in set-up happens at zero.
pub type Micros = u32;
pub type Span = Range<Micros>;

/// Later than any run, since a timeline lasts an hour at most.
pub const NEVER: Micros = Micros::MAX;

pub fn from_seconds(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

pub fn from_ms(ms: f64) -> Micros {
    from_seconds(ms / 1e3)
}

pub fn duration(micros: Micros) -> Duration {
    Duration::from_micros(micros.into())
}

pub fn micros(duration: Duration) -> Micros {
    duration.as_micros().try_into().unwrap_or(NEVER - 1)
}

pub fn overlap(a: &Span, b: &Span) -> bool {
    a.start < b.end && b.start < a.end
}

pub fn unix_seconds() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

/// One process's view of the timeline. It stands at zero until the start.
#[derive(Debug, Clone, Default)]
pub struct RunClock(Arc<OnceLock<Instant>>);

impl RunClock {
    /// The wall clock is read once, here. Returns how long ago the start was, if it has passed.
    pub fn start_at(&self, unix_s: f64) -> Duration {
        let wait_s = unix_s - unix_seconds();
        let late = Duration::from_secs_f64((-wait_s).max(0.0));
        self.0.get_or_init(|| Instant::now() + Duration::from_secs_f64(wait_s.max(0.0)) - late);
        late
    }

    pub fn now(&self) -> Micros {
        self.at(Instant::now())
    }

    pub fn at(&self, instant: Instant) -> Micros {
        self.0.get().map_or(0, |start| micros(instant.saturating_duration_since(*start)))
    }

    /// `None` during set-up.
    pub fn instant(&self, at: Micros) -> Option<Instant> {
        self.0.get().map(|start| *start + duration(at))
    }

    pub async fn sleep_until(&self, at: Micros) {
        tokio::time::sleep_until(self.deadline(at).into()).await;
    }

    /// The same, and returns how much of any lateness is the timer's.
    pub async fn wake_at(&self, at: Micros) -> Micros {
        micros(Alarm::sleep_until(self.deadline(at)).await)
    }

    /// `None` if the time comes first.
    pub async fn by<T>(&self, at: Micros, wait: impl Future<Output = T>) -> Option<T> {
        tokio::time::timeout_at(self.deadline(at).into(), wait).await.ok()
    }

    pub fn block_until(&self, at: Micros) {
        std::thread::sleep(self.deadline(at).saturating_duration_since(Instant::now()));
    }

    fn deadline(&self, at: Micros) -> Instant {
        self.instant(at).expect("only a started run follows its timeline")
    }
}
