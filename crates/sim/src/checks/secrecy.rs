//! Relays see no plaintext, and a removed device's keys open nothing later.

use std::collections::BTreeMap;

use memchr::memmem;
use tessellate_device::membership::{ContentKey, Event};
use tessellate_device::unseal;
use tessellate_wire::log::Records;
use tessellate_wire::record::{Authored, Kind, Record};
use tessellate_wire::{DeviceId, GroupId, Map, Set, Topic, encode};

use crate::{Dev, SimDevice};

/// Part of every edit and title.
pub const PLAINTEXT: &str = "plaintext";

#[derive(Default)]
pub struct Secrecy {
    keys: BTreeMap<(GroupId, u64), ContentKey>,
    /// The last epoch that each running device has reported as taking someone's rights.
    revocations: Map<(Dev, GroupId), (DeviceId, u64)>,
    /// For each device, the first epoch after all that it has been a member in. It may have been
    /// removed and added again, and forgotten that in a crash.
    outside_from: Map<(DeviceId, GroupId), u64>,
    sealed: Set<(GroupId, Topic, Vec<u8>)>,
}

impl Secrecy {
    pub fn see_bytes(&self, bytes: &[u8], place: &str) {
        assert!(memmem::find(bytes, PLAINTEXT.as_bytes()).is_none(), "plaintext in {place}");
    }

    pub fn see_device_start(&mut self, device: Dev) {
        self.revocations.retain(|(knower, _), _| *knower != device);
    }

    pub fn see_event(&mut self, device: Dev, core: &mut SimDevice, event: &Event) {
        match *event {
            Event::Epoch { group, epoch, revokes, .. } => {
                let outside_from = self.outside_from.entry((core.id(), group)).or_default();
                *outside_from = (epoch + 1).max(*outside_from);
                if revokes {
                    self.revocations.insert((device, group), (core.id(), epoch));
                }
                if !self.keys.contains_key(&(group, epoch)) {
                    let key = core.with_membership(|groups, host| groups.content_key(host, group, epoch));
                    self.keys.extend(key.map(|key| ((group, epoch), key)));
                }
            }
            // It follows the `Epoch` event of the same epoch.
            Event::Removed { group, epoch } => {
                self.outside_from
                    .entry((core.id(), group))
                    .and_modify(|from| *from -= u64::from(*from == epoch + 1));
            }
            _ => {}
        }
    }

    pub fn see_submitted(&mut self, device: Dev, topic: &Topic, records: &Records) {
        let Some(group) = topic.group() else { return };
        for bytes in records.iter() {
            let Ok(Record::Authored(Authored { header, .. })) = Record::parse(bytes) else { continue };
            if !matches!(header.kind, Kind::Edit | Kind::Chunk) {
                continue;
            }
            // A record that was sent before may be handed in again as it is.
            if self.sealed.insert((group, *topic, bytes.to_vec()))
                && let Some((id, revocation)) = self.revocations.get(&(device, group))
            {
                let is_stale = header.author == *id && header.epoch < *revocation;
                assert!(
                    !is_stale,
                    "{device:?} knows of the removal in epoch {revocation}, and sealed {header:?}"
                );
            }
        }
    }

    /// A copy of the forger's device may read the record, and hand it in as it is.
    pub fn see_forged(&mut self, group: GroupId, topic: Topic, record: &[u8]) {
        self.sealed.insert((group, topic, record.to_vec()));
    }

    pub fn removal(&self, device: DeviceId, group: GroupId) -> Option<u64> {
        self.outside_from.get(&(device, group)).copied()
    }

    /// Tries every key of an earlier epoch, and every later key found among the values that the device
    /// ever `stored`, on all that was sealed from its removal on.
    pub fn probe_removed(&self, device: Dev, group: GroupId, removal: u64, stored: &[u8]) {
        let keys = self.keys.range((group, 0)..=(group, u64::MAX));
        let held: Vec<_> = keys
            .filter(|((_, epoch), key)| *epoch < removal || memmem::find(stored, &encode(key)).is_some())
            .collect();
        let newest = held.last().map(|((_, epoch), _)| *epoch);
        assert!(
            newest < Some(removal),
            "{device:?} was removed in epoch {removal}, and has the key of {newest:?}"
        );
        for (_, topic, bytes) in self.sealed.iter().filter(|(of, ..)| *of == group) {
            let Ok(Record::Authored(record)) = Record::parse(bytes) else { continue };
            let header = record.header;
            if header.epoch >= removal {
                let is_open = held.iter().any(|(_, key)| unseal(topic, &record, key).is_some());
                assert!(!is_open, "{device:?} was removed in epoch {removal}, and can open {header:?}");
            }
            if let Some(key) = self.keys.get(&(group, header.epoch)).filter(|_| header.kind == Kind::Edit) {
                assert!(unseal(topic, &record, key).is_some(), "the right key does not open {header:?}");
            }
        }
    }
}
