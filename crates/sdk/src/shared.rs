//! The device core behind a lock, shared by the app's handles and the background task.
//!
//! The app's calls run on the caller's thread, so an edit is in the document when its call returns.
//! They then wake the task, which ends the turn and does the I/O.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::{Instant, SystemTime};

use futures_util::task::AtomicWaker;
use tessellate_device::membership::{ChangeId, Committed};
use tessellate_device::{Connectivity, Device};
use tessellate_wire::{BlobId, BoardId, Clock, Time, Topic};
use tokio::sync::{Notify, broadcast, oneshot};

use crate::event::Event;
use crate::storage::AnyStorage;
use crate::view::View;
use crate::waits::{Subject, Waits};
use crate::{Error, Result};

pub(crate) type Core = Device<AnyStorage, View>;

pub(crate) struct Shared {
    /// Once the task has ended, the reason why.
    state: Mutex<Result<State>>,
    pub task: AtomicWaker,
    pub turn_ended: Notify,
    pub has_outside_edits: AtomicBool,
}

pub(crate) struct State {
    pub device: Core,
    /// The app has called since the last turn.
    pub is_turn_due: bool,
    pub is_online: bool,
    /// The app has gone offline since the last turn, even if it is back already.
    pub was_offline: bool,
    pub is_closing: bool,
    /// How many handles each open board has.
    pub open_boards: HashMap<BoardId, usize>,
    pub outcomes: HashMap<ChangeId, oneshot::Sender<Result<Committed>>>,
    pub uploads: HashMap<BlobId, oneshot::Sender<Result<()>>>,
    pub waits: Waits,
    /// Made on first use, since its buffer is the largest part of an idle client.
    pub events: Option<broadcast::Sender<Event>>,
}

/// The app's share. The task ends when the last one is dropped.
pub(crate) struct Handle(pub Arc<Shared>);

impl State {
    fn submit_outside_edits(&mut self) {
        self.is_turn_due = true;
        self.device.set_clock(clock());
        for id in self.open_boards.keys().copied() {
            for update in self.device.document(id).map(|view| view.outside_edits.take()).unwrap_or_default() {
                // There is no caller to tell, so it is reported as refused work is.
                if self.device.submit_edit(id, update.clone()).is_err() {
                    self.device.keep_refused(id, update);
                }
            }
        }
    }

    pub fn end_upload(&mut self, blob: BlobId, outcome: Result<()>) {
        // A send fails if the app has stopped waiting, which it may.
        self.uploads.remove(&blob).into_iter().for_each(|waiter| _ = waiter.send(outcome.clone()));
    }

    /// No event tells of those.
    pub fn end_dropped_uploads(&mut self) {
        for topic in self.device.attended() {
            if let Topic::Blob(board, blob) = topic
                && self.uploads.contains_key(blob)
                && self.device.has_dropped_attachment(*board, *blob)
                && let Some(waiter) = self.uploads.remove(blob)
            {
                _ = waiter.send(Err(tessellate_device::Error::NoSuchAttachment.into()));
            }
        }
    }
}

impl Shared {
    pub fn new(device: Core) -> Shared {
        let state = State {
            device,
            is_turn_due: true,
            is_online: true,
            was_offline: false,
            is_closing: false,
            open_boards: HashMap::new(),
            outcomes: HashMap::new(),
            uploads: HashMap::new(),
            waits: Waits::default(),
            events: None,
        };
        Shared {
            state: Mutex::new(Ok(state)),
            task: AtomicWaker::new(),
            turn_ended: Notify::new(),
            has_outside_edits: AtomicBool::new(false),
        }
    }

    /// For calls that leave the core nothing to send or store.
    pub fn read<T>(&self, call: impl FnOnce(&mut State) -> Result<T>) -> Result<T> {
        let _inside = Inside::enter()?;
        let mut state = self.lock();
        let state = state.as_mut().map_err(|error| error.clone())?;
        if self.has_outside_edits.swap(false, Ordering::Acquire) {
            state.submit_outside_edits();
            self.task.wake();
        }
        call(state)
    }

    /// For all other calls. The task takes a turn afterwards.
    pub fn act<T>(&self, call: impl FnOnce(&mut State) -> Result<T>) -> Result<T> {
        let result = self.read(|state| {
            if state.is_closing {
                return Err(Error::Closed);
            }
            state.is_turn_due = true;
            state.device.set_clock(clock());
            call(state)
        });
        self.task.wake();
        result
    }

    /// Asks `condition` now and after each turn, until it answers or fails.
    pub async fn wait_for<T>(&self, mut condition: impl FnMut(&mut State) -> Result<Option<T>>) -> Result<T> {
        self.hurry_if_offline()?;
        loop {
            let turn_ended = self.turn_ended.notified();
            if let Some(answer) = self.read(&mut condition)? {
                return Ok(answer);
            }
            turn_ended.await;
        }
    }

    /// The same, but among many waits only after the turns that concern the subject.
    pub async fn wait_on<T>(
        &self,
        subject: Subject,
        mut condition: impl FnMut(&mut State) -> Result<Option<T>>,
    ) -> Result<T> {
        self.hurry_if_offline()?;
        loop {
            let ask = |state: &mut State| {
                Ok(condition(state)?.ok_or_else(|| state.waits.bell(subject).notified_owned()))
            };
            match self.read(ask)? {
                Ok(answer) => return Ok(answer),
                Err(woken) => woken.await,
            }
        }
    }

    fn hurry_if_offline(&self) -> Result<()> {
        if self.read(|state| Ok(state.device.connectivity() == Connectivity::Offline))? {
            // A client that is closing may still have the answer.
            let _ = self.act(|state| {
                state.device.hurry();
                Ok(())
            });
        }
        Ok(())
    }

    pub fn request_close(&self) {
        // An error means that it is closing or closed already.
        let _ = self.act(|state| {
            state.device.checkpoint();
            state.is_closing = true;
            Ok(())
        });
    }

    /// Drops the core and its store, and ends every wait with `reason`.
    pub fn stop(&self, reason: Error) {
        halt(&mut self.lock(), reason);
        self.turn_ended.notify_waiters();
    }

    fn lock(&self) -> MutexGuard<'_, Result<State>> {
        // A panic inside an edit leaves changes in the document that no other device will get.
        self.state.lock().unwrap_or_else(|poisoned| {
            let mut state = poisoned.into_inner();
            halt(&mut state, Error::Panicked);
            self.task.wake();
            state
        })
    }
}

/// Marks a thread that holds a client's lock, so that a call from the app's closure fails instead of hanging.
pub(crate) struct Inside;

thread_local!(static IS_INSIDE: Cell<bool> = const { Cell::new(false) });

impl Inside {
    pub fn enter() -> Result<Inside> {
        if IS_INSIDE.replace(true) { Err(Error::NestedCall) } else { Ok(Inside) }
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        IS_INSIDE.set(false);
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.request_close();
    }
}

impl std::ops::Deref for Handle {
    type Target = Shared;
    fn deref(&self) -> &Shared {
        &self.0
    }
}

fn halt(state: &mut Result<State>, reason: Error) {
    let Ok(running) = state else { return };
    running.outcomes.drain().for_each(|(_, waiter)| drop(waiter.send(Err(reason.clone()))));
    running.uploads.drain().for_each(|(_, waiter)| drop(waiter.send(Err(reason.clone()))));
    running.waits.wake_all();
    *state = Err(reason);
}

static CLOCK_START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn clock() -> Clock {
    let unix_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
    Clock { now: Time::default() + CLOCK_START.elapsed(), unix_s }
}

pub(crate) fn instant(time: Time) -> Instant {
    *CLOCK_START + (time - Time::default())
}
