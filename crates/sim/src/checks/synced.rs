//! A board that is called synced has the saved edits that a majority of relays held when the device asked.

use std::collections::BTreeMap;

use tessellate_device::membership::Authority;
use tessellate_device::{EditId, EditState};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{GroupId, Map, RelayId, RelaySet, Topic};

use super::edits::{Made, read_text};
use crate::{Dev, SimDevice};

#[derive(Default)]
pub struct Synced {
    /// The group's newest epoch when each relay first synced the edit.
    arrivals: Map<(GroupId, EditId), BTreeMap<RelayId, u64>>,
    owed: BTreeMap<(Dev, GroupId), Vec<Made>>,
    /// The epoch in each relay's last witness that a device was sent since it subscribed.
    witnessed: BTreeMap<(Dev, GroupId), BTreeMap<RelayId, u64>>,
    /// Relays that may have lost data at some time.
    pub forgetful: RelaySet,
}

impl Synced {
    pub fn see_held(&mut self, relay: RelayId, edit: (GroupId, EditId), newest_epoch: u64) {
        self.arrivals.entry(edit).or_default().entry(relay).or_insert(newest_epoch);
    }

    pub fn see_subscribed(&mut self, device: Dev, group: GroupId, made: &[Made], liars: RelaySet) {
        self.witnessed.remove(&(device, group));
        if !self.owed.contains_key(&(device, group)) {
            let is_owed = |made: &&Made| {
                made.group == group
                    && made.state == Some(EditState::Saved)
                    && self.holders(made, u64::MAX).filter(|relay| !liars.contains(*relay)).count()
                        >= MAJORITY
            };
            let owed = made.iter().filter(is_owed).cloned().collect();
            self.owed.insert((device, group), owed);
        }
    }

    pub fn see_witness(&mut self, device: Dev, witness: &Witness) {
        if let (Topic::Board(group), Some(epoch)) = (witness.statement.topic, witness.statement.epoch) {
            self.witnessed.entry((device, group)).or_default().insert(witness.relay, epoch);
        }
    }

    /// A removed writer's edit is excused only if a faulty relay may have signed for it, and a sound one that held
    /// it in time has not been heard since the removal. Nothing then tells it from an edit that was never saved.
    /// A stream is merged in order, so the edits behind such a one wait with it.
    pub fn see_synced(
        &mut self,
        device: Dev,
        core: &mut SimDevice,
        group: GroupId,
        all: &[Made],
        liars: RelaySet,
    ) {
        let Some(text) = core.document(group).map(read_text) else { return };
        let owed = self.owed.remove(&(device, group)).unwrap_or_default();
        let witnessed = self.witnessed.get(&(device, group));
        let mut has_raced = |made: &Made| {
            removal_of(core, made).is_some_and(|removal| {
                let holders: RelaySet = self.holders(made, removal).chain(liars.iter()).collect();
                let is_sound = |relay: &RelayId| !liars.contains(*relay) && !self.forgetful.contains(*relay);
                let is_heard =
                    |relay: &RelayId| witnessed.and_then(|epochs| epochs.get(relay)) >= Some(&removal);
                let sound: RelaySet = holders.iter().filter(is_sound).collect();
                let heard = sound.iter().filter(is_heard).count();
                sound != holders && holders.len() < RELAYS && heard < sound.len().clamp(1, SAVED_RELAYS)
            })
        };
        let is_missing = |made: &&Made| made.group == group && !text.contains(&made.mark);
        for made in owed.iter().filter(is_missing) {
            let is_no_later = |other: &&Made| {
                EditId { sequence: made.id.sequence, ..other.id } == made.id
                    && other.id.sequence <= made.id.sequence
                    && other.state == Some(EditState::Saved)
            };
            let is_excused = all.iter().filter(is_missing).filter(is_no_later).any(&mut has_raced);
            assert!(is_excused, "{device:?} calls {group:?} synced without the saved edit {made:?}");
        }
    }

    fn holders(&self, made: &Made, before_epoch: u64) -> impl Iterator<Item = RelayId> {
        let arrivals = self.arrivals.get(&(made.group, made.id)).into_iter().flatten();
        arrivals.filter(move |(_, epoch)| **epoch < before_epoch).map(|(relay, _)| *relay)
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
