//! Keeping attachments and versions in the operator's object storage.
//!
//! A blob arrives, is synced and is signed for on the node's disk like any other log, so no receipt waits for the
//! bucket. Its records are *pinned* there until the bucket has confirmed them. Then a [row](objects) takes their
//! place. The rest of the owner still sees a whole log, and only [reading](downloads) it may have to wait.

mod cache;
mod doubts;
mod downloads;
mod inheriting;
mod inventory;
mod job;
pub mod objects;
mod restored;
mod timers;
mod uploads;

use std::collections::BTreeSet;

use tessellate_storage::{BucketError, Store};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::repair::Fill;
use tessellate_wire::{Hash, Time};

use self::cache::Cache;
pub use self::cache::ReadLogs;
use self::doubts::{Doubts, Prospect};
use self::downloads::Downloads;
pub use self::downloads::Reader;
use self::inventory::Inventory;
pub use self::job::{BucketDone, BucketJob};
use self::job::{Outcome, Work};
use self::restored::Compared;
pub use self::timers::READER_WAITS;
use self::uploads::Uploads;
use super::rows::Table;
use super::{Owner, Shared};
use crate::{BucketStatus, Output};

const PROVEN_ROW: &[u8] = b"proven bucket";

#[derive(Debug, Clone, Copy)]
pub struct BucketSettings {
    /// Both are the same at the nodes of a relay that share their objects.
    pub id: Hash,
    pub endpoint: Hash,
    pub cache_bytes: usize,
}

#[derive(Default)]
pub struct BucketState {
    /// `None` at a node that keeps all blobs on its disk.
    id: Option<Hash>,
    pub(super) endpoint: Option<Hash>,
    /// Whether this is the bucket that last had all the node's objects.
    is_proven: bool,
    compared: Compared,
    cache: Cache,
    uploads: Uploads,
    downloads: Downloads,
    doubts: Doubts,
    /// The kinds of call of which the last has failed. A bucket that is full still serves reads.
    failing: BTreeSet<Call>,
    inventory: Inventory,
    /// When a majority last took this node for the owner of its shards. A newer map may have been signed since.
    confirmed_at: Option<Time>,
    keepers_awaited_until: Time,
    status: BucketStatus,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Call {
    Put,
    Get,
    Delete,
    List,
}

/// Whether a node can serve the records that its rows stand for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stock {
    Whole,
    /// It is comparing or refilling its bucket, which ends by itself.
    Filling,
    /// It lacks objects until its own bucket, or another relay's, is mended.
    Lacking,
}

impl BucketState {
    pub fn stock(&self) -> Stock {
        let is_unchecked = self.inventory.is_owed;
        if !is_unchecked && self.doubts.prospects().next().is_none() {
            Stock::Whole
        } else if self.failing.iter().all(|call| *call == Call::Delete)
            && (is_unchecked || self.doubts.prospects().any(|prospect| prospect == Prospect::Untried))
        {
            Stock::Filling
        } else {
            Stock::Lacking
        }
    }

    pub fn status(&self, store: &impl Store) -> Option<BucketStatus> {
        self.id.map(|_| BucketStatus {
            has_objects: objects::are_any(store),
            is_failing: !self.failing.is_empty(),
            is_unchecked: self.inventory.is_owed,
            missing_objects: self.doubts.prospects().count(),
            unobtainable_objects: self.doubts.prospects().filter(|it| *it == Prospect::Unobtainable).count(),
            waiting_blobs: self.uploads.len(),
            ..self.status.clone()
        })
    }
}

impl<S: Store> Owner<S> {
    pub fn use_bucket(&mut self, settings: BucketSettings) {
        let shared = &mut self.shared;
        shared.bucket = BucketState {
            id: Some(settings.id),
            endpoint: Some(settings.endpoint),
            is_proven: Table::Repairing.get(&shared.store, PROVEN_ROW)
                == Some((settings.id, settings.endpoint)),
            compared: Compared::load(&shared.store),
            cache: Cache::new(settings.cache_bytes),
            ..BucketState::default()
        };
        shared.resume_uploads();
        shared.review_inventory(false);
        if self.follower.filling.of(&shared.cx.shards) == Fill::Unfilled {
            shared.await_keepers();
        }
    }

    pub(super) fn tend_bucket(&mut self) {
        if self.shared.bucket.id.is_none() {
            return;
        }
        self.shared.bucket.confirmed_at = self.follower.caught_up_with(MAJORITY - 1);
        self.shared.start_uploads();
        self.shared.tend_downloads();
        let has_all_rows = !self.shared.is_inheriting() && self.is_repaired();
        self.shared.review_inventory(has_all_rows);
        if self.shared.bucket.uploads.len() == 0 && self.shared.bucket.downloads.are_idle() {
            // Nothing is left to try again, so no call would end these.
            self.shared.bucket.failing.retain(|call| *call == Call::List);
        }
        self.shared.note_proven_bucket();
        if has_all_rows && !self.shared.bucket.inventory.is_owed {
            self.shared.note_missed_at_restore();
        }
        self.shared.take_inventory();
        self.shared.check_one_object();
        if has_all_rows && self.has_all_records() {
            self.shared.delete_strays();
        }
        self.resume_reads();
        self.backfill.refuse_overdue(&mut self.shared);
        self.peer_reads.resume_overdue(self.shared.cx.now());
    }

    pub fn handle_bucket_done(&mut self, BucketDone(outcome): BucketDone) {
        let shared = &mut self.shared;
        match outcome {
            Outcome::Put { topic, object, records, is_repair, began, result } => {
                let is_confirmed = shared.note_result(Call::Put, result).is_some();
                shared.bucket.uploads.pace(is_confirmed, shared.cx.now() - began);
                shared.handle_put(topic, object, records, is_repair, is_confirmed)
            }
            Outcome::Got { topic, object, result, is_listable } => {
                let content = shared.note_result(Call::Get, result);
                shared.handle_got(topic, object, content, is_listable)
            }
            Outcome::Erased { topic, result } => {
                let is_confirmed = shared.note_result(Call::Delete, result).is_some();
                shared.handle_erased(topic, is_confirmed)
            }
            Outcome::Deleted(result) => {
                shared.note_result(Call::Delete, result);
                shared.bucket.inventory.is_deleting = false;
            }
            Outcome::Listed { round, result } => {
                let found = shared.note_result(Call::List, result);
                shared.bucket.inventory.handle_found(round, found, shared.cx.now())
            }
        }
        self.resume_reads();
    }

    pub(super) fn resume_reads(&mut self) {
        for topic in std::mem::take(&mut self.shared.bucket.downloads.arrived) {
            self.backfill.resume(&mut self.shared, topic);
            self.peer_reads.resume(topic);
        }
    }
}

impl<S: Store> Shared<S> {
    fn ask_bucket(&mut self, work: Work) {
        self.jobs.push(&mut self.cx, Output::Bucket(BucketJob(work)));
    }

    fn note_proven_bucket(&mut self) {
        let bucket = &mut self.bucket;
        if let Some(place) = bucket.id.zip(bucket.endpoint)
            && !bucket.is_proven
            && bucket.stock() == Stock::Whole
        {
            bucket.is_proven = true;
            Table::Repairing.put(&mut self.store, PROVEN_ROW, &place);
        }
    }

    fn note_result<T>(&mut self, call: Call, result: Result<T, BucketError>) -> Option<T> {
        let BucketState { status, failing, .. } = &mut self.bucket;
        match &result {
            Err(error) if failing.insert(call) => tracing::warn!(?call, %error, "the bucket fails"),
            Ok(_) if failing.remove(&call) => tracing::info!(?call, "the bucket answers again"),
            _ => {}
        }
        status.failures += u64::from(result.is_err());
        result.ok()
    }
}
