//! Edits that reach a board's document without a call of the client, as those of `yrs`'s `UndoManager` do.
//!
//! Later edits build on them, so each must be sent like any other.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use tessellate_device::YrsDocument;
use yrs::Doc;

use crate::shared::Shared;

/// Of one document. Those of a document that has been replaced are never read.
#[derive(Clone, Default)]
pub(crate) struct OutsideEdits {
    updates: Arc<Mutex<Vec<Vec<u8>>>>,
    pub client: Weak<Shared>,
}

impl OutsideEdits {
    pub fn watch(doc: &Doc, client: Weak<Shared>) -> OutsideEdits {
        let edits = OutsideEdits { client, ..OutsideEdits::default() };
        let watcher = edits.clone();
        let watching = doc.observe_after_transaction("tessellate", move |transaction| {
            let has_changed = !transaction.insert_set().is_empty() || !transaction.delete_set().is_empty();
            if let Some(client) =
                watcher.client.upgrade().filter(|_| has_changed && YrsDocument::is_from_outside(transaction))
            {
                watcher.lock().push(transaction.encode_update_v1());
                client.has_outside_edits.store(true, Ordering::Release);
                client.task.wake();
            }
        });
        watching.expect("nothing else has the new document");
        edits
    }

    pub fn take(&self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.lock())
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Vec<u8>>> {
        self.updates.lock().expect("nothing panics under this lock")
    }
}
