//! A device never drops an epoch's key that it has held.
//!
//! With the rule that members at rest hold the same keys, this keeps every saved edit readable from some seat.

use tessellate_device::membership::Event;
use tessellate_wire::{GroupId, Map};

use crate::{Dev, SimDevice};

#[derive(Default)]
pub struct Keys {
    /// The epochs whose keys each device held when it last lost its seat.
    held: Map<(Dev, GroupId), Vec<u64>>,
}

impl Keys {
    /// A power cut may have undone the last epochs that it entered.
    pub fn see_device_start(&mut self, device: Dev, core: &SimDevice) {
        for ((_, group), held) in self.held.iter_mut().filter(|((holder, _), _)| *holder == device) {
            let stored = core.membership().group(*group).map(|info| info.epoch);
            held.retain(|epoch| Some(*epoch) <= stored);
        }
    }

    /// Losing a seat and taking another is where a device replaces its state.
    pub fn see_event(&mut self, device: Dev, core: &mut SimDevice, event: &Event) {
        match *event {
            Event::Removed { group, .. } => _ = self.held.insert((device, group), held_keys(core, group)),
            Event::Joined { group } => {
                let Some(earlier) = self.held.remove(&(device, group)) else { return };
                let now = held_keys(core, group);
                let dropped: Vec<_> = earlier.into_iter().filter(|epoch| !now.contains(epoch)).collect();
                assert!(
                    dropped.is_empty(),
                    "{device:?} has dropped the keys of the epochs {dropped:?} of {group:?}"
                );
            }
            _ => {}
        }
    }
}

/// The past epochs whose keys the device holds.
pub fn held_keys(core: &mut SimDevice, group: GroupId) -> Vec<u64> {
    let newest = core.membership().group(group).map_or(0, |info| info.epoch);
    core.with_membership(|groups, host| {
        (0..newest).filter(|epoch| groups.content_key(host, group, *epoch).is_some()).collect()
    })
}
