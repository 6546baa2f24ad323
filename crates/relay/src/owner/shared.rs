//! What every part of the owner works with: the disk, the logs, the epochs and the listeners.
//!
//! No part appends to a log or acts on a new epoch. So a part that is lent this is never called again
//! before it returns, and it hands back what should be appended.

use serde::de::DeserializeOwned;
use tessellate_storage::Store;
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::link::Pace;
use tessellate_wire::{GroupId, Refusal, Topic};

use super::bucket::BucketState;
use super::durable::WhenSynced;
use super::fences::Sweep;
use super::heavy_reads::HeavyReads;
use super::host::OwnerHost;
use super::logs::Logs;
use super::retention::erasures::Erasures;
use super::retention::retired_logs::RetiredLists;
use super::retention::snapshot_list::Rewrites;
use super::serving::audiences::Audiences;
use crate::Boot;
use crate::context::Context;
use crate::epochs::Epochs;
use crate::job::OwnerJobs;
use crate::rows::{Table, parse};

pub struct Shared<S> {
    pub cx: Context,
    pub store: S,
    pub audiences: Audiences,
    pub jobs: OwnerJobs,
    pub(super) when_synced: WhenSynced,
    pub(super) epochs: Epochs,
    pub(super) logs: Logs,
    pub(super) sweep: Sweep,
    pub(super) heavy_reads: HeavyReads,
    pub(super) rewrites: Rewrites,
    pub(super) erasures: Erasures,
    pub(super) bucket: BucketState,
    /// No allowance has a debt that waits for an agreed date.
    pub(super) are_debts_dated: bool,
    pub(super) retired_lists: RetiredLists,
}

impl<S: Store> Shared<S> {
    pub fn new(mut cx: Context, mut store: S, boot: Boot) -> Shared<S> {
        let (mut audiences, mut when_synced) = (Audiences::default(), WhenSynced::default());
        let mut jobs = OwnerJobs::default();
        let host = &mut OwnerHost {
            cx: &mut cx,
            store: &mut store,
            audiences: &mut audiences,
            when_synced: &mut when_synced,
            jobs: &mut jobs,
        };
        let epochs = Epochs::new(host, boot);
        let (logs, heavy_reads, rewrites, retired_lists) = Default::default();
        let erasures = Erasures::open(&store);
        Shared {
            sweep: Sweep::open(&store, cx.now()),
            cx,
            store,
            audiences,
            jobs,
            when_synced,
            epochs,
            logs,
            heavy_reads,
            rewrites,
            erasures,
            bucket: BucketState::default(),
            are_debts_dated: false,
            retired_lists,
        }
    }

    /// For questions. Anything that can make the acceptor learn an epoch goes through `Owner::run_epochs`.
    pub(super) fn with_epochs<T>(&mut self, call: impl FnOnce(&mut Epochs, &mut OwnerHost<S>) -> T) -> T {
        let Shared { cx, store, audiences, when_synced, jobs, epochs, .. } = self;
        call(epochs, &mut OwnerHost { cx, store, audiences, when_synced, jobs })
    }

    /// A row whose size others decide. Reading it is charged to the group.
    pub(super) fn heavy_row<T: DeserializeOwned + Default>(
        &self,
        table: Table,
        group: GroupId,
        id: &[u8],
    ) -> T {
        let row = self.store.get(&table.key(id)).inspect(|row| self.heavy_reads.count(group.0, row.len()));
        row.map(|row| parse(&row)).unwrap_or_default()
    }

    pub(super) fn refuse(&mut self, session: u64, topic: Topic, operation: Operation, refusal: Refusal) {
        self.cx.counters.count_refusal(&refusal);
        self.audiences.links.reply(session, Pace::Now, &ToDevice::Refused { topic, operation, refusal });
    }
}
