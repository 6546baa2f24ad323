//! A board that is called synced has the saved edits that a majority of relays held when the device asked.

use std::collections::BTreeMap;

use tessellate_device::membership::Authority;
use tessellate_device::{EditId, EditState};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{GroupId, Map, RelayId, RelaySet};

use super::edits::{Made, read_text};
use crate::{Dev, SimDevice};

#[derive(Default)]
pub struct Synced {
    /// The group's newest epoch when each relay first synced the edit.
    arrivals: Map<(GroupId, EditId), BTreeMap<RelayId, u64>>,
    owed: BTreeMap<(Dev, GroupId), Vec<Made>>,
}

impl Synced {
    pub fn see_held(&mut self, relay: RelayId, edit: (GroupId, EditId), newest_epoch: u64) {
        self.arrivals.entry(edit).or_default().entry(relay).or_insert(newest_epoch);
    }

    pub fn see_subscribed(&mut self, device: Dev, group: GroupId, made: &[Made], liars: RelaySet) {
        if !self.owed.contains_key(&(device, group)) {
            let is_owed = |made: &&Made| {
                made.group == group
                    && made.state == Some(EditState::Saved)
                    && self.honest_holders(made, liars, u64::MAX) >= MAJORITY
            };
            let owed = made.iter().filter(is_owed).cloned().collect();
            self.owed.insert((device, group), owed);
        }
    }

    /// An edit that raced its author's removal may count only later, when a fence or a pledge has come.
    pub fn see_synced(&mut self, device: Dev, core: &mut SimDevice, group: GroupId, liars: RelaySet) {
        let Some(text) = core.document(group).map(read_text) else { return };
        let owed = self.owed.remove(&(device, group)).unwrap_or_default();
        for made in owed.iter().filter(|made| !text.contains(&made.mark)) {
            let has_raced = removal_of(core, made).is_some_and(|epoch| {
                self.honest_holders(made, liars, epoch) + liars.len() < RelayId::ALL.len()
            });
            assert!(has_raced, "{device:?} calls {group:?} synced without the saved edit {made:?}");
        }
    }

    fn honest_holders(&self, made: &Made, liars: RelaySet, before_epoch: u64) -> usize {
        let arrivals = self.arrivals.get(&(made.group, made.id)).into_iter().flatten();
        arrivals.filter(|(relay, epoch)| !liars.contains(**relay) && **epoch < before_epoch).count()
    }
}

/// The epoch in which the edit's author lost the right to write, as far as the device knows.
fn removal_of(core: &mut SimDevice, made: &Made) -> Option<u64> {
    let newest = core.membership().group(made.group)?.epoch;
    core.with_membership(|groups, host| {
        (made.enforced_epoch..=newest).find_map(|epoch| {
            match groups.authority(host, made.group, made.id.author, epoch) {
                Authority::LostIn(epoch) => Some(epoch),
                _ => None,
            }
        })
    })
}
