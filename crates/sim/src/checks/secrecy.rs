//! Relays see no plaintext, and a removed device's keys open nothing later.

use std::collections::BTreeMap;

use memchr::memmem;
use tessellate_device::membership::{ContentKey, Event};
use tessellate_wire::log::Records;
use tessellate_wire::record::{Kind, Record};
use tessellate_wire::{DeviceId, GroupId, Map, Topic, encode};

use crate::{Dev, SimDevice};

/// Part of every edit and title.
pub const PLAINTEXT: &str = "plaintext";

#[derive(Default)]
pub struct Secrecy {
    keys: BTreeMap<(GroupId, u64), ContentKey>,
    /// The last epoch that each running device has reported as taking someone's rights.
    revocations: Map<(Dev, GroupId), (DeviceId, u64)>,
    removals: Map<(Dev, GroupId), u64>,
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
                if revokes {
                    self.revocations.insert((device, group), (core.id(), epoch));
                }
                if !self.keys.contains_key(&(group, epoch)) {
                    let key = core.with_membership(|groups, host| groups.content_key(host, group, epoch));
                    self.keys.extend(key.map(|key| ((group, epoch), key)));
                }
            }
            Event::Removed { group, epoch } => _ = self.removals.insert((device, group), epoch),
            _ => {}
        }
    }

    pub fn see_submitted(&mut self, device: Dev, topic: &Topic, records: &Records) {
        let Some((id, revocation)) = topic.group().and_then(|group| self.revocations.get(&(device, group))) else { return };
        for record in records.iter() {
            let Ok(Record::Authored(record)) = Record::parse(record) else { continue };
            let header = record.header;
            let is_stale = header.kind == Kind::Edit && header.author == *id && header.epoch < *revocation;
            assert!(!is_stale, "{:?} knows of the removal in epoch {revocation}, and sealed {header:?}", device);
        }
    }

    pub fn removal(&self, device: Dev, group: GroupId) -> Option<u64> {
        self.removals.get(&(device, group)).copied()
    }

    /// `stored` is every value that the device ever wrote.
    pub fn probe_removed(&self, device: Dev, group: GroupId, removal: u64, stored: &[u8]) {
        for ((_, epoch), key) in self.keys.range((group, removal)..=(group, u64::MAX)) {
            let is_held = memmem::find(stored, &encode(key)[1..]).is_some();
            assert!(!is_held, "{:?} was removed in epoch {removal}, and has the key of {epoch}", device);
        }
    }
}
