//! The threads behind a [`DiskStore`]: one writes the log, one flushes, one scrubs and reclaims, and some fetch.

use std::cell::Cell;
use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use super::files::Files;
use super::readers::{self, Readers};
use super::table::DiskTable;
use super::upkeep::Flushed;
use super::waits::Waits;
use super::{DAMAGE_NOTE, DiskStore, Event, Options, SUSPECT_NOTE, upkeep, write_durably};
use crate::engine::backend::{Backend, Failure, Outcome, Work};
use crate::engine::fetched::Finding;
use crate::engine::flush::{RecentSpans, flush};
use crate::engine::layout::Checkpoint;
use crate::engine::tail::Tail;
use crate::engine::wal::{Recovered, Wal};
use crate::{Engine, FetchId, Read, Ticket, Values};

/// Reading back the spans of so few is cheap.
const FEW_TOPICS: usize = 256;
/// For each flush, so that a long compaction slows writers and does not stop them.
const LONGEST_BRAKE: Duration = Duration::from_secs(1);

/// Fields drop in order: closing the channels ends the threads, and the lock goes last.
pub struct Threads {
    to_writer: Sender<Work>,
    to_flusher: Sender<FlushWork>,
    _joiner: Joiner,
    shared: Arc<Shared>,
    /// When the active tail was first seen to hold something.
    tail_began: Option<Instant>,
    sealed_at: Instant,
    /// How many of the core's own reads have waited for the disk, and for how long.
    pub(super) blocked: Cell<(u64, Duration)>,
    _lock: File,
}

pub struct Shared {
    pub table: DiskTable,
    pub options: Options,
    pub scrubs_finished: AtomicU64,
    pub readers: Readers,
    pub waits: Waits,
    home: PathBuf,
    on_event: Box<dyn Fn(Event) + Send + Sync>,
    has_failed: AtomicBool,
    is_flushing: AtomicBool,
    unsynced_bytes: AtomicUsize,
    /// An emptied tail, whose pages need not be faulted in again.
    spare: Mutex<Option<Tail>>,
}

enum FlushWork {
    Flush(Arc<Tail>, Checkpoint),
    Retire(Arc<Tail>),
}

struct Joiner(Vec<JoinHandle<()>>);

impl Threads {
    pub(super) fn start(
        home: PathBuf,
        lock: File,
        options: Options,
        table: DiskTable,
        Recovered { wal, sealed, active }: Recovered<Files>,
        on_event: Box<dyn Fn(Event) + Send + Sync>,
    ) -> DiskStore {
        let shared = Arc::new(Shared {
            table,
            readers: Readers::default(),
            waits: Waits::new(options.read_delay_ms.clone()),
            options,
            scrubs_finished: AtomicU64::new(0),
            home,
            on_event,
            has_failed: AtomicBool::new(false),
            is_flushing: AtomicBool::new(sealed.is_some()),
            unsynced_bytes: AtomicUsize::new(0),
            spare: Mutex::new(None),
        });
        let ((to_writer, work), (to_flusher, flushes), (to_upkeep, freed)) =
            (channel(), channel(), channel());
        let sealed = sealed.map(|(tail, checkpoint)| {
            let tail = Arc::new(tail);
            _ = to_flusher.send(FlushWork::Flush(tail.clone(), checkpoint));
            tail
        });
        let flusher = to_flusher.clone();
        let _joiner = Joiner(vec![
            shared.spawn("store-log", move |shared| shared.write_log(wal, work, flusher)),
            shared.spawn("store-flush", move |shared| shared.flush_tails(flushes, to_upkeep)),
            shared.spawn("store-upkeep", move |shared| upkeep::run(shared, freed)),
            shared.spawn("store-read", readers::run),
        ]);
        Engine::new(
            Threads {
                to_writer,
                to_flusher,
                _joiner,
                shared,
                tail_began: None,
                sealed_at: Instant::now(),
                blocked: Cell::default(),
                _lock: lock,
            },
            sealed,
            active,
        )
    }

    /// How much more waits for the disk than should.
    pub(super) fn excess_bytes(&self, tail_bytes: usize) -> usize {
        let options = &self.shared.options;
        let unsynced = self.shared.unsynced_bytes.load(Relaxed).saturating_sub(options.max_unsynced_bytes);
        unsynced.max(tail_bytes.saturating_sub(options.backlog_bytes()))
    }

    pub(super) fn flush_wait(&self) -> Duration {
        if self.is_flushed() { Duration::ZERO } else { self.sealed_at.elapsed() }
    }

    pub(super) fn readers(&self) -> &Readers {
        &self.shared.readers
    }

    pub(super) fn waits(&self) -> &Waits {
        &self.shared.waits
    }

    pub(super) fn scrubs_finished(&self) -> u64 {
        self.shared.scrubs_finished.load(Relaxed)
    }
}

/// A send fails only after its thread has reported a failure.
impl Backend for Threads {
    type Table = DiskTable;

    fn table(&self) -> &DiskTable {
        &self.shared.table
    }

    fn watch<R>(&self, read: impl FnOnce() -> R) -> R {
        let (result, waited) = self.shared.waits.watch(read);
        waited.into_iter().for_each(|waited| self.blocked.update(|(count, time)| (count + 1, time + waited)));
        result
    }

    #[inline]
    fn is_cold(&self, values: Values) -> bool {
        self.shared.waits.is_cold(values)
    }

    fn fetch(&mut self, id: FetchId, reads: Vec<Read>, is_urgent: bool) {
        self.shared.readers.push(id, reads, is_urgent);
    }

    fn poll_fetched(&mut self) -> Option<(FetchId, Vec<Finding>)> {
        self.shared.readers.poll_ended()
    }

    fn submit(&mut self, work: Work) {
        self.shared.waits.review();
        match &work {
            Work::Commit(_, bytes) => _ = self.shared.unsynced_bytes.fetch_add(bytes.len(), Relaxed),
            Work::Seal(_) => {
                self.shared.is_flushing.store(true, Release);
                (self.tail_began, self.sealed_at) = (None, Instant::now());
            }
        }
        _ = self.to_writer.send(work);
    }

    fn is_flushed(&self) -> bool {
        !self.shared.is_flushing.load(Acquire)
    }

    fn is_flush_due(&mut self, tail_bytes: usize) -> bool {
        let age = self.tail_began.get_or_insert_with(Instant::now).elapsed();
        tail_bytes >= self.shared.options.tail_bytes || age >= self.shared.options.tail_age
    }

    fn retire(&mut self, tail: Arc<Tail>) {
        _ = self.to_flusher.send(FlushWork::Retire(tail));
    }

    fn empty_tail(&mut self) -> Tail {
        let spare = self.shared.spare.try_lock().ok().and_then(|mut spare| spare.take());
        spare.unwrap_or_else(|| Tail::with_capacity(self.shared.options.backlog_bytes()))
    }

    fn stop(&self, failure: Failure) -> ! {
        self.shared.fail(failure.clone());
        panic!("{failure}");
    }
}

impl Shared {
    fn spawn(
        self: &Arc<Shared>,
        name: &'static str,
        run: impl FnOnce(&Shared) -> Outcome<()> + Send + 'static,
    ) -> JoinHandle<()> {
        let shared = self.clone();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || shared.report(name, run));
        thread.expect("the store needs its threads")
    }

    /// Stops the store if the work fails or panics.
    pub fn report(&self, name: &str, work: impl FnOnce(&Shared) -> Outcome<()>) {
        let outcome = catch_unwind(AssertUnwindSafe(|| work(self)));
        if let Err(failure) = outcome.unwrap_or_else(|_| Err(Failure::Io(format!("{name} panicked")))) {
            self.fail(failure);
        }
    }

    fn fail(&self, failure: Failure) {
        if let Failure::Damaged(reason) = &failure {
            // Without the note, the damage is just found again.
            _ = write_durably(&self.home, DAMAGE_NOTE, reason);
        } else {
            // A damaged table would fail compaction at every start.
            _ = File::create(self.home.join(SUSPECT_NOTE));
        }
        if !self.has_failed.swap(true, Relaxed) {
            (self.on_event)(Event::Failed(failure));
        }
    }

    /// Group commit: whatever arrived during one sync goes into the next.
    fn write_log(
        &self,
        mut wal: Wal<Files>,
        work: Receiver<Work>,
        flusher: Sender<FlushWork>,
    ) -> Outcome<()> {
        let (mut review_at, mut needed) = (Instant::now() + self.options.log_review_interval, 0);
        loop {
            needed = wal.generation_bytes().max(needed);
            if Instant::now() >= review_at {
                // Until a flush has ended, the other file is in use too.
                if !self.is_flushing.load(Acquire) {
                    wal.files.shrink_to(std::mem::take(&mut needed))?;
                }
                review_at = Instant::now() + self.options.log_review_interval;
            }
            let first = match work.recv_timeout(review_at.saturating_duration_since(Instant::now())) {
                Ok(first) => first,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => break,
            };
            let (mut last, mut bytes, mut sealed) = (None::<Ticket>, 0, None);
            for item in std::iter::once(first).chain(work.try_iter()) {
                match item {
                    Work::Commit(ticket, commit) => {
                        (last, bytes) = (Some(ticket), bytes + commit.len());
                        wal.push(commit);
                    }
                    Work::Seal(tail) => {
                        sealed = Some(tail);
                        break;
                    }
                }
            }
            if let Some(ticket) = last {
                wal.write()?;
                wal.sync()?;
                if self.has_failed.load(Relaxed) {
                    break;
                }
                self.unsynced_bytes.fetch_sub(bytes, Relaxed);
                (self.on_event)(Event::Synced { ticket, counter: wal.counter() });
                self.table.gauge.count(Instant::now(), bytes);
            }
            if let Some(tail) = sealed {
                needed = wal.generation_bytes().max(needed);
                _ = flusher.send(FlushWork::Flush(tail, wal.seal()));
            }
        }
        Ok(())
    }

    fn flush_tails(&self, work: Receiver<FlushWork>, upkeep: Sender<Flushed>) -> Outcome<()> {
        let mut recent = RecentSpans::default();
        for item in work {
            match item {
                FlushWork::Flush(tail, checkpoint) => {
                    self.table.index.compactor.let_catch_up(LONGEST_BRAKE)?;
                    // A tail that did not fill up in its time leaves time to spare.
                    let is_full = tail.bytes() >= self.options.tail_bytes;
                    self.table.write_gently_for(if is_full {
                        Duration::ZERO
                    } else {
                        self.options.tail_age / 5
                    });
                    let freed = flush(&self.table, &tail, checkpoint, &mut recent)?;
                    let rows = tail.rows.values().flatten().map(|value| value.len() as u64).sum();
                    drop(tail);
                    self.is_flushing.store(false, Release);
                    _ = upkeep.send(Flushed { freed, rows });
                }
                FlushWork::Retire(tail) => {
                    // A quiet node gives the memory back instead.
                    if recent.last_topics < FEW_TOPICS {
                        recent = RecentSpans::default();
                    }
                    // One that did not fill up in its time would lie idle for most of the next's.
                    let is_worth_keeping = |tail: &Tail| tail.bytes() >= self.options.tail_bytes;
                    let tail = Arc::into_inner(tail).filter(is_worth_keeping);
                    let spare = tail.map(|tail| tail.emptied(self.options.backlog_bytes()));
                    *self.spare.lock().expect("nothing panics under this lock") = spare;
                }
            }
        }
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.shared.readers.close();
    }
}

impl Drop for Joiner {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| _ = thread.join());
    }
}
