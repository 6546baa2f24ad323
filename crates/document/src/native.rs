//! A view of a board on `yrs`.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use yrs::{ClientID, Doc, Options, ReadTxn, Transact, TransactionMut, Update, WriteTxn};

use super::{BadUpdate, Document, mending, outline};

/// Of the transactions that merge the board's updates. An `UndoManager` tracks only those without an origin.
const MERGE_ORIGIN: &str = "tessellate";

thread_local! {
    /// Of the document that is in [`YrsDocument::edit`].
    static EDITED: Cell<Option<ClientID>> = const { Cell::new(None) };
}

#[derive(Debug, Clone)]
pub struct YrsDocument {
    doc: Doc,
}

impl YrsDocument {
    /// `client_id` must be fresh and random each time a board is opened. Its low 53 bits are used.
    pub fn new(client_id: u64) -> YrsDocument {
        let client_id = ClientID::new(client_id & ((1 << 53) - 1));
        // Tidying deletes formats that other members go on seeing.
        let options = Options {
            cleanup_formatting: false,
            ..Options::with_guid_and_client_id("board".into(), client_id)
        };
        YrsDocument { doc: Doc::with_options(options) }
    }

    /// With a 32-bit id, as Yjs draws them, whose values win against those of a restore.
    pub fn from_random(random: u64) -> YrsDocument {
        let lowest = u64::from(super::restore::LOW_CLIENTS);
        YrsDocument::new(lowest + random % ((1 << 32) - lowest))
    }

    /// For reading. It is replaced when the board is rebuilt.
    pub fn doc(&self) -> &Doc {
        &self.doc
    }

    /// Runs one local transaction. Its update, if it changed anything, goes to
    /// `Device::submit_edit`.
    pub fn edit<T>(&self, change: impl FnOnce(&mut TransactionMut) -> T) -> (T, Option<Vec<u8>>) {
        let outer = EDITED.replace(Some(self.doc.client_id()));
        let mut transaction = self.doc.transact_mut();
        let result = change(&mut transaction);
        let has_changed = !transaction.insert_set().is_empty() || !transaction.delete_set().is_empty();
        let update = has_changed.then(|| transaction.encode_update_v1());
        drop(transaction);
        EDITED.set(outer);
        (result, update)
    }

    /// Whether its client has used half of the ids that one can have, so that it should give way to a new document.
    pub fn is_worn(&self) -> bool {
        u64::from(self.doc.transact().store().get_local_state()) > super::reader::MAX_CLOCK / 2
    }

    /// Whether a running transaction is neither a merge nor an [edit](YrsDocument::edit), so that nobody gets its update.
    pub fn is_from_outside(transaction: &TransactionMut) -> bool {
        transaction.origin().is_none_or(|origin| origin.as_ref() != MERGE_ORIGIN.as_bytes())
            && EDITED.get() != Some(transaction.doc().client_id())
    }

    /// Whether some applied update is still waiting for a dependency.
    pub fn is_missing_dependencies(&self) -> bool {
        self.doc.transact().has_missing_updates()
    }

    /// Whether anything has been written inside a subdocument, which no update of the board carries.
    pub fn has_subdocument_edits(&self) -> bool {
        self.doc
            .transact()
            .subdocs()
            .any(|inner| inner.try_transact().is_ok_and(|inner| !inner.state_vector().is_empty()))
    }
}

impl Document for YrsDocument {
    /// The halves take six bytes where the pair took four, and `yrs` goes on with the text's old length.
    const SPLITS_PAIRS: bool = false;

    fn empty(client_id: u32) -> YrsDocument {
        YrsDocument::from_random(client_id.into())
    }

    fn apply(&mut self, update: &[u8]) -> Result<(), BadUpdate> {
        outline::check(update)?;
        let update = guarded(|| mending::decode(update))?;
        let mut transaction = self.doc.transact_mut_with(MERGE_ORIGIN);
        let applied = guarded(|| {
            // Alone, it could be shown ahead of its author's earlier edits that wait. Yjs would not show it, so
            // nothing may be built on it.
            let update = match transaction.prune_pending() {
                Some(waiting) => Update::merge_updates([waiting, update]),
                None => update,
            };
            transaction.apply_update(update)?;
            // The library overlooks some waiting parts whose dependency has filled a gap in a client's clock.
            while let Some(waiting) = transaction.prune_pending() {
                let before = transaction.insert_set().clone();
                transaction.apply_update(waiting)?;
                if *transaction.insert_set() == before {
                    break;
                }
            }
            Ok::<_, yrs::error::UpdateError>(())
        });
        // Dropping commits, which can panic too. While unwinding from the first, that would abort the process.
        applied
            .and(catch_unwind(AssertUnwindSafe(|| drop(transaction))).map_err(|_| BadUpdate::broke_library()))
    }

    fn reset(&mut self, client_id: u32) {
        *self = YrsDocument::empty(client_id);
    }
}

impl BadUpdate {
    fn broke_library() -> BadUpdate {
        BadUpdate("it broke the decoder".into())
    }
}

/// `yrs` can panic on corrupt input, which any member could send.
fn guarded<T, E: ToString>(work: impl FnOnce() -> Result<T, E>) -> Result<T, BadUpdate> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(result) => result.map_err(|error| BadUpdate(error.to_string())),
        Err(_) => Err(BadUpdate::broke_library()),
    }
}
