//! Sharing a long turn's socket writes among threads.
//!
//! Writes are half of a full gateway's work, and the only part that needs nothing of the core.

use std::num::NonZeroUsize;
use std::sync::Mutex;

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

/// Fewer take under a millisecond, which is not worth waking a thread for.
const WRITES_PER_THREAD: usize = 64;
/// Taken at a time, so that a thread which starts late leaves its share to the others.
const WRITES_AT_ONCE: usize = 8;

pub struct Writers {
    /// `None` on a single processor.
    helpers: Option<ThreadPool>,
}

impl Writers {
    pub fn start(most_helpers: u8) -> Result<Writers, ThreadPoolBuildError> {
        let spare_processors = std::thread::available_parallelism().map_or(1, NonZeroUsize::get) - 1;
        Writers::with_helpers(spare_processors.min(most_helpers.into()))
    }

    fn with_helpers(count: usize) -> Result<Writers, ThreadPoolBuildError> {
        let builder = ThreadPoolBuilder::new().num_threads(count).thread_name(|_| "writer".into());
        Ok(Writers { helpers: (count > 0).then(|| builder.build()).transpose()? })
    }

    /// Returns when all are done. The calling thread takes part.
    pub fn for_each<T: Send>(&self, writes: &mut [T], write: impl Fn(&mut T) + Sync) {
        let wanted = (writes.len() / WRITES_PER_THREAD).saturating_sub(1);
        let Some(helpers) = self.helpers.as_ref().filter(|_| wanted > 0) else {
            return writes.iter_mut().for_each(write);
        };
        let chunks = Mutex::new(writes.chunks_mut(WRITES_AT_ONCE));
        let next = || chunks.lock().ok()?.next();
        let work = || std::iter::from_fn(next).flatten().for_each(&write);
        helpers.in_place_scope(|scope| {
            (0..wanted.min(helpers.current_num_threads())).for_each(|_| scope.spawn(|_| work()));
            work();
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread::{ThreadId, current};

    use super::*;

    #[test]
    fn a_few_writes_stay_on_the_calling_thread() {
        let mut writes: Vec<Option<ThreadId>> = vec![None; 2 * WRITES_PER_THREAD - 1];
        Writers::with_helpers(2).unwrap().for_each(&mut writes, |by| *by = Some(current().id()));
        assert!(writes.iter().all(|by| *by == Some(current().id())));
    }

    #[test]
    fn many_writes_are_each_made_once_by_three_threads_at_a_time() {
        let mut writes: Vec<(usize, u32)> = (0..1000).map(|index| (index, 0)).collect();
        let all_three = Barrier::new(3);
        Writers::with_helpers(2).unwrap().for_each(&mut writes, |(index, times)| {
            if *index < 3 * WRITES_AT_ONCE {
                all_three.wait();
            }
            *times += 1;
        });
        assert!(writes.iter().all(|(_, times)| *times == 1));
    }
}
