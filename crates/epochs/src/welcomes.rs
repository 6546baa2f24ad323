//! Completing epochs that came without their Welcomes, as those do that a device carries.

use std::collections::BTreeSet;

use bytes::Bytes;
use tessellate_group::Access;
use tessellate_storage::Store;
use tessellate_wire::epoch::{Epoch, Value};
use tessellate_wire::{GroupId, NodeId};

use super::job::is_complete;
use super::{Epochs, Host, rows};

/// A group has fewer seats.
const MAX_ASKED: usize = 8192;
const PAGE_EPOCHS: usize = 128;
const PAGE_BYTES: usize = 1 << 20;

impl Epochs {
    /// Those of the epochs that a seat dates from, and that lack their Welcome here.
    pub fn unwelcomed(
        &self,
        host: &mut impl Host,
        group: GroupId,
        is_among: impl Fn(&u64) -> bool,
    ) -> BTreeSet<u64> {
        let store = host.store();
        let is_deleted = rows::STANDING.get(store, group, &()).is_none_or(|standing| standing.is_deleted);
        let seats = rows::SEATS.of_group(store, group).into_iter().filter(|seat| seat.access != Access::None);
        let mut epochs: BTreeSet<u64> = seats.map(|seat| seat.since).filter(is_among).collect();
        let first = rows::horizon(store, group).first;
        let is_bare = |epoch: Epoch| epoch.value.welcome.is_empty() && !is_complete(&epoch.value);
        epochs.retain(|epoch| {
            !is_deleted && *epoch >= first && rows::epoch(store, group, *epoch).is_some_and(is_bare)
        });
        epochs
    }

    pub fn read_welcomes(
        &mut self,
        host: &mut impl Host,
        to: NodeId,
        group: GroupId,
        epochs: &[u64],
    ) -> Option<Vec<(u64, Bytes)>> {
        self.budgets.read_welcomes(host, to, group, epochs)
    }

    /// Returns whether it is the epoch's.
    pub fn add_welcome(&mut self, host: &mut impl Host, group: GroupId, epoch: u64, welcome: Bytes) -> bool {
        let Some(held) = rows::epoch(host.store(), group, epoch) else { return false };
        let value = Value { welcome, ..held.value };
        let is_its = is_complete(&value);
        if is_its {
            rows::WELCOMES.put(host.store(), group, &held.certificate.choice.value, &value.welcome);
            self.visit_lazily(host, group, |group| group.audience.note_welcome(epoch));
        }
        is_its
    }
}

/// The first that are held, and at least one if any is.
pub fn page(store: &dyn Store, group: GroupId, epochs: &[u64]) -> Vec<(u64, Bytes)> {
    let mut bytes = 0;
    let fits = |(_, welcome): &(u64, Bytes)| {
        bytes += welcome.len();
        bytes == welcome.len() || bytes <= PAGE_BYTES
    };
    let held =
        epochs.iter().take(MAX_ASKED).filter_map(|epoch| Some((*epoch, welcome(store, group, *epoch)?)));
    held.take(PAGE_EPOCHS).take_while(fits).collect()
}

fn welcome(store: &dyn Store, group: GroupId, epoch: u64) -> Option<Bytes> {
    rows::WELCOMES.get(store, group, &rows::CERTIFICATES.get(store, group, &epoch)?.choice.value)
}
