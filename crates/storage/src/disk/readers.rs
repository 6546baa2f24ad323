//! The threads that fetch. There are as many as have lately been needed to keep the disk busy.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::thread::Scope;
use std::time::{Duration, Instant};

use super::threads::Shared;
use crate::engine::backend::Outcome;
use crate::engine::fetched::{self, Finding};
use crate::{FetchId, Read};

/// Enough for 2,000 openings a second, if each waits a dozen times for a disk that takes 2 ms.
const MOST_THREADS: usize = 64;
/// A fetch is shared among threads in parts of so many reads. Smaller ones would end sooner, and wake more threads.
const PART_READS: usize = 8;
/// Other threads free what these have read, and the allocator gives that back only once its thread has ended. So each but
/// the first ends after this long, as soon as it can be spared. See `journal/half-an-hour-on-a-large-store.md`.
const LIFE: Duration = Duration::from_secs(2);

type Found = (FetchId, Vec<Finding>);

#[derive(Default)]
pub struct Readers {
    state: Mutex<State>,
    has_work: Condvar,
    /// Called when a fetch has ended and no earlier one waits to be polled.
    pub wake: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Default)]
struct State {
    /// The urgent ones, and the others.
    parts: [VecDeque<Part>; 2],
    ended: VecDeque<Found>,
    /// Besides the first.
    threads: usize,
    idle: usize,
    /// A thread has been woken. It wakes the next, so the core pays for one waking however many fetches it starts.
    is_waking: bool,
    is_closed: bool,
}

struct Part {
    reads: Vec<Read>,
    /// Whoever holds the last ends the fetch.
    fetch: Arc<Mutex<Found>>,
}

impl Readers {
    pub fn push(&self, id: FetchId, mut reads: Vec<Read>, is_urgent: bool) {
        let (fetch, mut state) = (Arc::new(Mutex::new((id, Vec::new()))), self.state());
        let parts = &mut state.parts[usize::from(!is_urgent)];
        while reads.len() > PART_READS {
            parts.push_back(Part { reads: reads.split_off(reads.len() - PART_READS), fetch: fetch.clone() });
        }
        parts.push_back(Part { reads, fetch });
        self.wake_one(state);
    }

    pub fn poll_ended(&self) -> Option<Found> {
        self.state().ended.pop_front()
    }

    /// Each thread ends after its present part.
    pub fn close(&self) {
        self.state().is_closed = true;
        self.has_work.notify_all();
    }

    /// With whether to start another thread, so that one is always idle.
    fn next_part(&self, ends_at: Option<Instant>) -> Option<(Part, bool)> {
        let mut state = self.state();
        while !state.is_closed {
            let left = ends_at.map(|at| at.saturating_duration_since(Instant::now()));
            if left == Some(Duration::ZERO) && state.idle > 0 {
                state.threads -= 1;
                self.wake_one(state);
                return None;
            }
            if let Some(part) = state.parts.iter_mut().find_map(VecDeque::pop_front) {
                let needs_another = state.idle == 0 && state.threads + 1 < MOST_THREADS;
                state.threads += usize::from(needs_another);
                self.wake_one(state);
                return Some((part, needs_another));
            }
            state.idle += 1;
            let patience = left.map_or(Duration::MAX, |left| if left.is_zero() { LIFE } else { left });
            state = self.has_work.wait_timeout(state, patience).expect("nothing panics under this lock").0;
            (state.idle, state.is_waking) = (state.idle - 1, false);
        }
        None
    }

    fn wake_one(&self, mut state: MutexGuard<State>) {
        if state.idle > 0 && !state.is_waking && state.parts.iter().any(|parts| !parts.is_empty()) {
            state.is_waking = true;
            drop(state);
            self.has_work.notify_one();
        }
    }

    fn end(&self, found: Found) {
        let mut state = self.state();
        state.ended.push_back(found);
        if let Some(wake) = self.wake.get().filter(|_| state.ended.len() == 1) {
            drop(state);
            wake();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

/// Runs until [`Readers::close`].
pub fn run(shared: &Shared) -> Outcome<()> {
    std::thread::scope(|scope| read(shared, scope, None));
    Ok(())
}

fn read<'a>(shared: &'a Shared, scope: &'a Scope<'a, '_>, ends_at: Option<Instant>) {
    while let Some((Part { reads, fetch }, needs_another)) = shared.readers.next_part(ends_at) {
        if needs_another {
            // If the system has no more threads to give, these will do.
            let thread = std::thread::Builder::new().name("store-read".into());
            _ = thread.spawn_scoped(scope, || read(shared, scope, Some(Instant::now() + LIFE)));
        }
        let mut findings = Vec::new();
        shared.report("store-read", |shared| {
            reads.iter().try_for_each(|read| {
                shared.waits.watch(|| fetched::fetch(&shared.table, read, &mut findings)).0
            })
        });
        fetch.lock().expect("nothing panics under this lock").1.append(&mut findings);
        if let Some(found) = Arc::into_inner(fetch) {
            shared.readers.end(found.into_inner().expect("nothing panics under this lock"));
        }
    }
}
