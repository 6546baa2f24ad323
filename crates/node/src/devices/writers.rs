//! Sharing a long turn's socket writes among threads.
//!
//! Writes are half of a full gateway's work, and the only part that needs nothing of the core.

use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, mpsc};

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

    /// Returns them done, in any order. The calling thread takes part, and waits for no helper that has yet to begin.
    pub fn write_all<T: Send + 'static>(&self, mut writes: Vec<T>, write: fn(&mut T)) -> Vec<T> {
        let (count, wanted) = (writes.len(), (writes.len() / WRITES_PER_THREAD).saturating_sub(1));
        let Some(helpers) = self.helpers.as_ref().filter(|_| wanted > 0) else {
            writes.iter_mut().for_each(write);
            return writes;
        };
        let (waiting, (finish, done)) = (Arc::new(Mutex::new(writes)), mpsc::channel());
        let work = move || {
            while let Some(mut some) = take_some(&waiting) {
                some.iter_mut().for_each(write);
                finish.send(some).expect("the caller waits for every write");
            }
        };
        (0..wanted.min(helpers.current_num_threads())).for_each(|_| helpers.spawn(work.clone()));
        work();
        done.iter().flatten().take(count).collect()
    }
}

fn take_some<T>(waiting: &Mutex<Vec<T>>) -> Option<Vec<T>> {
    let mut waiting = waiting.lock().ok().filter(|waiting| !waiting.is_empty())?;
    let rest = waiting.len().saturating_sub(WRITES_AT_ONCE);
    Some(waiting.drain(rest..).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread::{ThreadId, current};

    use super::*;

    fn are_all_on_this_thread(writers: &Writers, count: usize) -> bool {
        let done = writers.write_all(vec![None::<ThreadId>; count], |by| *by = Some(current().id()));
        done == vec![Some(current().id()); count]
    }

    #[test]
    fn a_few_writes_stay_on_the_calling_thread() {
        assert!(are_all_on_this_thread(&Writers::with_helpers(2).unwrap(), 2 * WRITES_PER_THREAD - 1));
    }

    #[test]
    fn a_helper_that_gets_no_time_is_not_waited_for() {
        let (writers, (_release, held)) = (Writers::with_helpers(1).unwrap(), mpsc::channel::<()>());
        writers.helpers.as_ref().unwrap().spawn(move || _ = held.recv());
        assert!(are_all_on_this_thread(&writers, 1000));
    }

    #[test]
    fn many_writes_are_each_made_once_by_three_threads_at_a_time() {
        static ALL_THREE: Barrier = Barrier::new(3);
        let writes = (0..1000).map(|index| (index, 0)).collect();
        let mut done =
            Writers::with_helpers(2).unwrap().write_all(writes, |(index, times): &mut (usize, u32)| {
                if *index >= 1000 - 3 * WRITES_AT_ONCE {
                    ALL_THREE.wait();
                }
                *times += 1;
            });
        done.sort_unstable();
        assert!(done.into_iter().eq((0..1000).map(|index| (index, 1))));
    }
}
