//! How much of what other relays send counts against a group's quota.
//!
//! A liar could fill any quota with inventions, or with one real record over and over. So only what a member has
//! signed counts, and only once. Checking every signature would cost too much, so a sample stands for the rest.

use tessellate_storage::Store;
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, Hash, Topic};

use super::usage::Usage;
use crate::epochs::Access;
use crate::owner::logs::Appended;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;

/// So that a full group's usage is off by about 3%.
const SAMPLES_PER_QUOTA: u64 = 1024;

impl<S: Store> Shared<S> {
    /// Records that one of this relay's own sessions has sent count in full.
    pub(in crate::owner) fn weigh(&mut self, appended: &Appended, session: Option<u64>) -> Usage {
        let (topic, records, digests) = (appended.topic, &appended.run.records, appended.digests);
        let Some(group) = topic.group() else { return Usage::default() };
        let stride = self.cx.limits.group_stored_bytes / SAMPLES_PER_QUOTA + 1;
        let mut sampled = 0;
        for (record, digest) in records.iter().zip(digests) {
            // The digest decides, so a repeat is drawn just when its original was.
            let lot = u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])) % stride;
            if lot < record.len() as u64 && self.take_sample(topic, group, record, digest) {
                sampled += stride.max(record.len() as u64);
            }
        }
        let gateway = session.and_then(|session| self.audiences.links.gateway_of(session));
        let (stored, is_own) =
            (records.0.len() as u64, gateway.is_some_and(|node| node.relay == self.cx.id.relay));
        Usage { stored, charged: if is_own { stored } else { sampled } }
    }

    pub(super) fn forget_samples(&mut self, topic: Topic) {
        let first = Table::Samples.key(&topic.key());
        let end = [&first[..], &[u8::MAX; size_of::<Hash>() + 1]].concat();
        for (key, _) in self.store.scan(&first[..]..&end[..], usize::MAX) {
            self.store.delete(&key);
        }
    }

    fn take_sample(&mut self, topic: &Topic, group: GroupId, record: &[u8], digest: &Hash) -> bool {
        let Ok(Record::Authored(record)) = Record::parse(record) else { return false };
        let needed = if matches!(topic, Topic::Intents(_)) { Access::Read } else { Access::Write };
        let id = [&topic.key()[..], &digest.0].concat();
        let counts = self.access(group, record.header.author) >= needed
            && Table::Samples.get::<()>(&self.store, &id).is_none()
            && record.is_signed_for(topic);
        if counts {
            Table::Samples.put(&mut self.store, &id, &());
        }
        counts
    }
}
