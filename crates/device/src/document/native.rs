//! A board on `yrs`.

use std::panic::{AssertUnwindSafe, catch_unwind};

use yrs::updates::decoder::Decode;
use yrs::{ClientID, Doc, ID, Options, ReadTxn, StateVector, Transact, TransactionMut, Update, WriteTxn};

use super::{BadUpdate, Document, apply_all, outline};

#[derive(Debug, Clone)]
pub struct YrsDocument {
    doc: Doc,
}

impl YrsDocument {
    /// `client_id` must be fresh and random each time a board is opened. Its low 53 bits are used.
    pub fn new(client_id: u64) -> YrsDocument {
        let client_id = ClientID::new(client_id & ((1 << 53) - 1));
        YrsDocument { doc: Doc::with_options(Options::with_guid_and_client_id("board".into(), client_id)) }
    }

    /// For reading. It is replaced when the board is [rebuilt](crate::Event::Rebuilt).
    pub fn doc(&self) -> &Doc {
        &self.doc
    }

    /// Runs one local transaction. Its update, if it changed anything, goes to
    /// [`Device::submit_edit`](crate::Device::submit_edit).
    pub fn edit<T>(&self, change: impl FnOnce(&mut TransactionMut) -> T) -> (T, Option<Vec<u8>>) {
        let mut transaction = self.doc.transact_mut();
        let result = change(&mut transaction);
        let has_changed = !transaction.insert_set().is_empty() || !transaction.delete_set().is_empty();
        (result, has_changed.then(|| transaction.encode_update_v1()))
    }
}

impl Document for YrsDocument {
    fn empty(client_id: u32) -> YrsDocument {
        YrsDocument::new(client_id.into())
    }

    fn apply(&mut self, update: &[u8]) -> Result<(), BadUpdate> {
        let update = decode(update)?;
        let mut transaction = self.doc.transact_mut();
        let applied = guarded(|| {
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

    fn is_missing_dependencies(&self) -> bool {
        self.doc.transact().has_missing_updates()
    }

    fn supplies_missing(&self, update: &[u8]) -> bool {
        let Ok(inserted) = guarded(|| decode(update).map(|update| update.insertions(true))) else {
            return false;
        };
        let transaction = self.doc.transact();
        let (store, held) = (transaction.store(), transaction.state_vector());
        let mut awaited = store.pending_update().into_iter().flat_map(|pending| pending.missing.iter());
        awaited.any(|(client, _)| inserted.contains(&ID::new(*client, held.get(client))))
            || store.pending_ds().is_some_and(|deleted| !deleted.intersect(&inserted).is_empty())
    }

    fn encode_state(&self) -> Option<Vec<u8>> {
        catch_unwind(AssertUnwindSafe(|| self.doc.transact().encode_diff_v1(&StateVector::default()))).ok()
    }

    fn is_rebuilt_by(&self, updates: &[&[u8]]) -> bool {
        let mut scratch = YrsDocument::new(0);
        apply_all(&mut scratch, updates);
        let is_same = || scratch.doc.transact().snapshot() == self.doc.transact().snapshot();
        !scratch.is_missing_dependencies() && catch_unwind(AssertUnwindSafe(is_same)).unwrap_or(false)
    }

    fn reset(&mut self, client_id: u32) {
        *self = YrsDocument::new(client_id.into());
    }

    fn merge_updates(updates: &[&[u8]]) -> Result<Vec<u8>, BadUpdate> {
        // The library sorts all its inputs at every step, so a long list is merged as a tree.
        const FAN_IN: usize = 8;
        let mut level = updates.iter().map(|update| decode(update)).collect::<Result<Vec<_>, _>>()?;
        guarded(|| {
            while level.len() > FAN_IN {
                let mut below = std::mem::take(&mut level).into_iter().peekable();
                while below.peek().is_some() {
                    level.push(Update::merge_updates(below.by_ref().take(FAN_IN)));
                }
            }
            Ok::<_, BadUpdate>(yrs::updates::encoder::Encode::encode_v1(&Update::merge_updates(level)))
        })
    }
}

impl BadUpdate {
    fn broke_library() -> BadUpdate {
        BadUpdate("it broke the decoder".into())
    }
}

fn decode(update: &[u8]) -> Result<Update, BadUpdate> {
    outline::check(update)?;
    guarded(|| Update::decode_v1(update))
}

/// `yrs` can panic on corrupt input, which any member could send.
fn guarded<T, E: ToString>(work: impl FnOnce() -> Result<T, E>) -> Result<T, BadUpdate> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(result) => result.map_err(|error| BadUpdate(error.to_string())),
        Err(_) => Err(BadUpdate::broke_library()),
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};
    use tessellate_wire::Rng;
    use yrs::{Map, Text};

    use super::*;

    fn set(document: &YrsDocument, key: &str) -> Vec<u8> {
        document
            .edit(|transaction| transaction.get_or_insert_map("map").insert(transaction, key, 1))
            .1
            .unwrap()
    }

    #[test]
    fn only_every_insertion_and_deletion_rebuilds_a_document() {
        let document = YrsDocument::new(1);
        let (first, second) = (set(&document, "a"), set(&document, "b"));
        let removal = document
            .edit(|transaction| transaction.get_or_insert_map("map").remove(transaction, "a"))
            .1
            .unwrap();
        let foreign = set(&YrsDocument::new(2), "c");
        assert!(document.is_rebuilt_by(&[&first, &second, &removal]));
        assert!(document.is_rebuilt_by(&[&document.encode_state().unwrap()]));
        assert!(!document.is_rebuilt_by(&[&first, &removal]));
        assert!(!document.is_rebuilt_by(&[&second, &removal]));
        assert!(!document.is_rebuilt_by(&[&first, &second]));
        assert!(!document.is_rebuilt_by(&[&first, &second, &removal, &foreign]));
    }

    #[test]
    fn only_the_update_that_is_built_on_supplies_what_is_missing() {
        let (author, mut builder, mut reader) =
            (YrsDocument::new(1), YrsDocument::new(2), YrsDocument::new(3));
        let (base, unrelated) = (set(&author, "a"), set(&YrsDocument::new(4), "b"));
        builder.apply(&base).unwrap();
        reader.apply(&set(&builder, "a")).unwrap();
        assert!(reader.is_missing_dependencies());
        assert!(reader.supplies_missing(&base));
        assert!(!reader.supplies_missing(&unrelated) && !reader.supplies_missing(&set(&author, "later")));
        reader.apply(&base).unwrap();
        assert!(!reader.is_missing_dependencies());
    }

    #[test]
    fn a_clock_that_wraps_round_is_refused() {
        let mut document = YrsDocument::new(2);
        let update = [&[1, 3, 0, 1, 0, 1, 4, 0, 0, 0, 0, 0][..], &[255; 8], &[154, 0, 0, 64, 0]].concat();
        assert!(document.apply(&update).is_err() && document.encode_state().is_some());
    }

    #[test]
    fn an_update_on_which_the_library_loops_for_ever_is_refused() {
        let mut document = YrsDocument::new(2);
        document.apply(&set(&YrsDocument::new(1), "a")).unwrap();
        let refusal = document.apply(include_bytes!("never-ends.bin"));
        assert_eq!(refusal, outline::check(include_bytes!("never-ends.bin")));
        assert!(refusal.is_err());
    }

    #[test]
    fn an_update_that_also_breaks_the_commit_does_not_abort() {
        assert!(YrsDocument::new(2).apply(include_bytes!("panics-twice.bin")).is_err());
    }

    /// Republishing puts part of one writer's updates in another's stream, so they come in any order.
    #[test]
    fn updates_in_any_order_and_grouping_give_one_document() {
        for seed in 0..2000 {
            let mut rng = Rng::seed_from_u64(seed);
            let mut writers = [1, 2, 3].map(YrsDocument::new);
            let mut updates = Vec::new();
            for _ in 0..12 {
                let (author, place) = (rng.random_range(0..3), rng.random::<u32>());
                let ((), update) = writers[author].edit(|transaction| {
                    transaction.get_or_insert_map("map").insert(transaction, (place % 3).to_string(), 1);
                    let text = transaction.get_or_insert_text("text");
                    text.insert(transaction, place % (text.len(transaction) + 1), "ab");
                });
                let update = update.unwrap();
                writers.iter_mut().for_each(|writer| writer.apply(&update).unwrap());
                updates.push(update);
            }
            updates.push(updates[rng.random_range(0..12)].clone());
            updates.shuffle(&mut rng);
            let updates: Vec<&[u8]> = updates.iter().map(Vec::as_slice).collect();
            let mut reader = YrsDocument::new(4);
            updates.chunks(rng.random_range(1..13)).for_each(|chunk| apply_all(&mut reader, chunk));
            assert!(!reader.is_missing_dependencies(), "seed {seed}");
            assert!(writers[0].is_rebuilt_by(&[&reader.encode_state().unwrap()]), "seed {seed}");
        }
    }
}
