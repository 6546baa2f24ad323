//! A board's document, which takes in large batches on a thread of its own.
//!
//! Building a large board takes `yrs` far longer than it takes the core. Under the client's lock, that would hold up
//! every other board's edits.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};

use tessellate_device::{Added, BadUpdate, Document, Showing, YrsDocument};

use crate::outside_edits::OutsideEdits;
use crate::shared::{Inside, Shared};

/// A few milliseconds' work. Less is not worth a thread.
const LARGE_BYTES: usize = 32 << 10;
/// A device that reads faster than it can show waits here.
const MAX_WAITING_BYTES: usize = 4 << 20;

pub(crate) struct View {
    document: YrsDocument,
    backlog: Arc<Backlog>,
    pub outside_edits: OutsideEdits,
}

#[derive(Default)]
pub(crate) struct Backlog {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<Added>,
    waiting_bytes: usize,
    has_thread: bool,
    has_failed: bool,
}

impl View {
    pub fn of(document: YrsDocument, client: Weak<Shared>) -> View {
        View { outside_edits: OutsideEdits::watch(document.doc(), client), document, backlog: Arc::default() }
    }

    /// Waits until the document has all that the core has merged.
    pub fn current(&self) -> &YrsDocument {
        self.backlog.wait();
        &self.document
    }

    /// For waiting outside the client's lock. `None` if the document is current.
    pub fn backlog(&self) -> Option<Arc<Backlog>> {
        self.backlog.lock().has_thread.then(|| self.backlog.clone())
    }
}

impl Document for View {
    const SPLITS_PAIRS: bool = YrsDocument::SPLITS_PAIRS;

    fn empty(client_id: u32) -> View {
        View::of(YrsDocument::empty(client_id), Weak::new())
    }

    fn apply(&mut self, update: &[u8]) -> Result<(), BadUpdate> {
        self.backlog.wait();
        self.document.apply(update)
    }

    fn reset(&mut self, client_id: u32) {
        *self = View::of(YrsDocument::empty(client_id), self.outside_edits.client.clone());
    }

    fn show(&mut self, added: Added) -> bool {
        let bytes = added.bytes();
        if bytes == 0 {
            return true;
        }
        let mut state = self.backlog.wait_while(|state| state.waiting_bytes > MAX_WAITING_BYTES);
        if !state.has_thread && bytes >= LARGE_BYTES {
            let (backlog, document) = (self.backlog.clone(), self.document.clone());
            state.has_thread = std::thread::Builder::new().spawn(move || backlog.work_off(document)).is_ok();
        }
        if !state.has_thread {
            drop(state);
            return added.show(&mut self.document);
        }
        state.waiting_bytes += bytes;
        state.waiting.push_back(added);
        true
    }

    fn showing(&self) -> Showing {
        match *self.backlog.lock() {
            State { has_failed: true, .. } => Showing::Failed,
            State { has_thread: true, .. } => Showing::Behind,
            _ => Showing::All,
        }
    }
}

impl Backlog {
    pub fn wait(&self) {
        drop(self.wait_while(|state| state.has_thread));
    }

    fn work_off(&self, mut document: YrsDocument) {
        // The app's observers run here. One that called the client could wait for a lock whose holder waits for it.
        let _inside = Inside::enter();
        while let Some(added) = self.next() {
            let is_shown = catch_unwind(AssertUnwindSafe(|| added.show(&mut document)));
            self.lock().has_failed |= !is_shown.unwrap_or(false);
        }
    }

    fn next(&self) -> Option<Added> {
        let mut state = self.lock();
        let next = state.waiting.pop_front();
        state.waiting_bytes -= next.as_ref().map_or(0, Added::bytes);
        state.has_thread = next.is_some();
        self.changed.notify_all();
        next
    }

    fn wait_while(&self, condition: impl FnMut(&mut State) -> bool) -> MutexGuard<'_, State> {
        self.changed.wait_while(self.lock(), condition).expect("nothing panics under this lock")
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}
