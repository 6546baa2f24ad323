//! The thread that compacts the index.
//!
//! fjall's own workers take one step for each ingestion. A large index needs more, so they fall behind even while
//! idle. This takes steps until none is left, and nobody waits for it unless it is at work.
//!
//! A step writes its result before it frees anything, and a full disk stops the node. So a step waits for room, and
//! the node keeps that room free.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use fjall::compaction::Leveled;
use fjall::{AbstractTree, Keyspace};
use lsm_tree::SeqNo;

use super::room::Room;
use crate::engine::backend::{Failure, Outcome};

/// Ingestion has no brake of its own, and every run that awaits compaction slows reads.
const BEHIND_RUNS: usize = 24;
/// lsm-tree stores a level's number of runs in one byte, and does not check that it fits.
const FULL_RUNS: usize = 200;
/// Each reader holds the files of its own version, so the tree need keep no older value or version for it.
const KEEP_NOTHING_OLD: SeqNo = SeqNo::MAX;
const REWRITTEN_TABLE_BYTES: u64 = 64_000_000;
/// Choosing a step takes time with the square of a level's files. Beyond this many in all, files and levels grow instead.
/// The tree then stays at four levels, of which the largest that is drained has 800 files.
const MOST_FILES: u64 = 5120;
/// The library merges at most this many files of a deeper level in one step.
const MOST_MERGED_FILES: u64 = 50;
const ROOM_CHECKED_EVERY: Duration = Duration::from_secs(1);

/// Dropping it waits for the present step.
pub struct Compactor {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    keyspace: Keyspace,
    least_file_bytes: u64,
    room: Room,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// The tree has changed since the last step began.
    is_due: bool,
    is_stepping: bool,
    awaits_room: bool,
    is_closed: bool,
    failure: Option<Failure>,
}

#[derive(PartialEq)]
enum Step {
    Changed,
    Needless,
    LacksRoom,
}

impl Compactor {
    /// It begins with whatever the last run left undone.
    pub fn start(keyspace: Keyspace, least_file_bytes: u64, room: Room) -> Outcome<Compactor> {
        let state = Mutex::new(State { is_due: true, ..State::default() });
        let shared = Arc::new(Shared { keyspace, least_file_bytes, room, state, changed: Condvar::new() });
        let for_thread = shared.clone();
        let thread =
            std::thread::Builder::new().name("store-compact".into()).spawn(move || for_thread.run())?;
        Ok(Compactor { shared, thread: Some(thread) })
    }

    /// Call it after every change to the tree.
    pub fn wake(&self) {
        self.shared.update(|state| state.is_due = true);
    }

    pub fn check(&self) -> Outcome<()> {
        self.shared.state().failure.clone().map_or(Ok(()), Err)
    }

    /// Waits while compaction is behind and at work, for `patience` at most.
    pub fn let_catch_up(&self, patience: Duration) -> Outcome<()> {
        self.wait_for_fewer(BEHIND_RUNS, patience)
    }

    /// Waits until the tree can take another run.
    pub fn await_room(&self) -> Outcome<()> {
        self.wait_for_fewer(FULL_RUNS, Duration::MAX)
    }

    /// Rewrites the tree without what was deleted, on the caller's thread. No step is taken meanwhile.
    pub fn rewrite(&self) -> Outcome<()> {
        self.shared.rewrite()?;
        self.wake();
        Ok(())
    }

    fn wait_for_fewer(&self, runs: usize, patience: Duration) -> Outcome<()> {
        let Shared { keyspace, changed, .. } = &*self.shared;
        drop(changed.wait_timeout_while(self.shared.state(), patience, |state| {
            state.failure.is_none()
                && (state.is_due || state.is_stepping)
                && keyspace.tree.l0_run_count() >= runs
        }));
        self.check()
    }
}

impl Shared {
    fn run(&self) {
        while self.begin_step() {
            let step = catch_unwind(AssertUnwindSafe(|| self.step().map_err(|error| error.to_string())));
            let step = step.unwrap_or_else(|_| Err("it panicked".into()));
            self.update(|state| {
                state.is_stepping = false;
                match step {
                    Ok(step) => {
                        state.is_due |= step == Step::Changed;
                        state.awaits_room = step == Step::LacksRoom;
                    }
                    // The next start reads the files' checksums, which tell damage from a failing disk.
                    Err(error) => state.failure = Some(Failure::Io(format!("compaction failed: {error}"))),
                }
            });
        }
    }

    /// Waits for work. Returns whether to go on.
    fn begin_step(&self) -> bool {
        let goes_on = |state: &State| !state.is_closed && state.failure.is_none();
        let state = self.state();
        let patience = if state.awaits_room { ROOM_CHECKED_EVERY } else { Duration::MAX };
        let waited =
            self.changed.wait_timeout_while(state, patience, |state| goes_on(state) && !state.is_due);
        let (mut state, _) = waited.unwrap_or_else(|poisoned| poisoned.into_inner());
        (state.is_due, state.is_stepping) = (false, goes_on(&state));
        state.is_stepping
    }

    fn step(&self) -> lsm_tree::Result<Step> {
        let tree = &self.keyspace.tree;
        let (before, is_full) = (tree.current_version().id(), tree.l0_run_count() >= FULL_RUNS);
        let bytes =
            step_bytes(tree.current_version().iter_levels().map(|level| level.size()), self.least_file_bytes);
        // A full tree takes no flush, so waiting would free nothing. Most steps need far less than the bound.
        if !is_full && !self.room.has(bytes)? {
            return Ok(Step::LacksRoom);
        }
        tree.compact(Arc::new(strategy(self.least_file_bytes, tree.disk_space())), KEEP_NOTHING_OLD)?;
        if tree.current_version().id() != before {
            return Ok(Step::Changed);
        } else if !is_full {
            return Ok(Step::Needless);
        }
        // The strategy looks only at the fullest level, and does nothing if every merge there would be too large.
        if !self.room.has(tree.disk_space())? {
            return Err(std::io::Error::new(
                ErrorKind::StorageFull,
                "the disk has no room to rewrite the index",
            )
            .into());
        }
        self.rewrite().map(|()| Step::Changed)
    }

    fn rewrite(&self) -> lsm_tree::Result<()> {
        self.keyspace.tree.major_compact(REWRITTEN_TABLE_BYTES, KEEP_NOTHING_OLD)
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state());
        self.changed.notify_all();
    }

    /// A waiter panics under this lock if a step has poisoned the tree's, and leaves the state whole.
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }
}

/// About the most that one step writes, given the levels' sizes. It merges all of level 0 with the next that has files.
pub fn step_bytes(levels: impl Iterator<Item = u64>, least_file_bytes: u64) -> u64 {
    let levels = Vec::from_iter(levels);
    let (total, mut deeper) = (levels.iter().sum(), levels.iter().skip(1).filter(|bytes| **bytes > 0));
    let first = levels.first().unwrap_or(&0) + deeper.next().unwrap_or(&0);
    first.max(MOST_MERGED_FILES * file_bytes(least_file_bytes, total)).min(total)
}

fn file_bytes(least_file_bytes: u64, index_bytes: u64) -> u64 {
    least_file_bytes.max(index_bytes / MOST_FILES)
}

pub fn strategy(least_file_bytes: u64, index_bytes: u64) -> Leveled {
    let file_bytes = file_bytes(least_file_bytes, index_bytes);
    // Every flush spans all keys, so merging fewer times, in smaller levels, halves the cost.
    Leveled::default().with_l0_threshold(8).with_table_target_size(file_bytes)
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.shared.update(|state| state.is_closed = true);
        _ = self.thread.take().map(JoinHandle::join);
    }
}
