//! A timer that knows how late it rang.
//!
//! The runtime rounds timers up to a millisecond, and looks at them only between other devices' turns. That lateness
//! is the lab's own. The time from the ring until the task runs is not counted, since its own work may be the cause.

use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures_util::task::AtomicWaker;
use tokio::time::Sleep;

/// It belongs to the runtime on which it is first set.
#[derive(Default)]
pub struct Alarm(Option<(Pin<Box<Sleep>>, Arc<Bell>)>);

#[derive(Default)]
struct Bell {
    task: AtomicWaker,
    /// `None` while the alarm is set.
    rang: Mutex<Option<Instant>>,
}

impl Alarm {
    /// Wakes the task at `due`, or sooner if the alarm is still set for an earlier time.
    pub fn set(&mut self, due: Instant, context: &mut Context) {
        let (timer, bell) =
            self.0.get_or_insert_with(|| (Box::pin(tokio::time::sleep_until(due.into())), Arc::default()));
        let deadline = timer.deadline().into_std();
        if deadline <= Instant::now() || due < deadline {
            timer.as_mut().reset(due.into());
        }
        bell.task.register(context.waker());
        *bell.rang() = None;
        if timer.as_mut().poll(&mut Context::from_waker(&Waker::from(bell.clone()))).is_ready() {
            bell.wake_by_ref();
        }
    }

    /// For how long after `due` the task was left waiting for this alarm.
    pub fn lateness(&self, due: Instant) -> Duration {
        let waited_until = self.0.as_ref().map(|(_, bell)| bell.rang().unwrap_or_else(Instant::now));
        waited_until.map_or(Duration::ZERO, |until| until.saturating_duration_since(due))
    }

    /// Returns how late the alarm was, which is not at all if `due` had passed already.
    pub async fn sleep_until(due: Instant) -> Duration {
        let mut alarm = Alarm::default();
        std::future::poll_fn(|context| {
            if Instant::now() >= due {
                return Poll::Ready(alarm.lateness(due));
            }
            alarm.set(due, context);
            Poll::Pending
        })
        .await
    }
}

impl Bell {
    fn rang(&self) -> std::sync::MutexGuard<'_, Option<Instant>> {
        self.rang.lock().expect("nothing panics under this lock")
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Bell>) {
        self.rang().get_or_insert_with(Instant::now);
        self.task.wake();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HELD_UP: Duration = Duration::from_millis(50);

    #[tokio::test]
    async fn a_runtime_that_is_held_up_rings_late() {
        let due = Instant::now() + HELD_UP;
        let hold_up = async { std::thread::sleep(2 * HELD_UP) };
        let (lateness, ()) = tokio::join!(biased; Alarm::sleep_until(due), hold_up);
        assert!((HELD_UP..=due.elapsed()).contains(&lateness), "{lateness:?}");
    }

    #[tokio::test]
    async fn a_task_that_is_late_by_itself_cannot_blame_the_alarm() {
        assert_eq!(Alarm::sleep_until(Instant::now() - HELD_UP).await, Duration::ZERO);

        let (mut alarm, due) = (Alarm::default(), Instant::now() + Duration::from_millis(1));
        alarm.set(due, &mut Context::from_waker(Waker::noop()));
        tokio::time::sleep(HELD_UP).await;
        let at_first = alarm.lateness(due);
        std::thread::sleep(HELD_UP);
        assert_eq!(alarm.lateness(due), at_first);
    }
}
