//! A removed device gets nothing that was sent after its removal.

use super::{Finding, Group, Promise};
use crate::history::{Arrival, Change, ChangeKind};
use crate::network::Network;
use crate::time::Micros;

pub fn leak(group: &Group, network: &Network) -> Option<Finding> {
    group.changes.iter().find_map(|change| {
        let (ChangeKind::Remove(device), Some(epoch)) = (&change.kind, change.committed_in()) else {
            return None;
        };
        let removal = Removal { group, network, change, epoch, told: group.first_told(change)? };
        // A member reads the whole board, so being added again opens everything.
        let (seat, added_again) = (group.seats[*device], group.added_again(*device, change));
        let mut arrivals = seat.arrivals.iter().flatten().filter(|arrival| arrival.at < added_again);
        let detail = if seat.reached(epoch) < added_again {
            "went on into a later epoch".to_owned()
        } else {
            arrivals.find_map(|arrival| removal.forbids(arrival))?
        };
        Some((Promise::RemovalHolds, format!("device {device}, removed in epoch {epoch}, {detail}")))
    })
}

struct Removal<'a> {
    group: &'a Group<'a>,
    network: &'a Network,
    change: &'a Change,
    epoch: u64,
    /// When the first device learned of it.
    told: Micros,
}

impl Removal<'_> {
    fn forbids(&self, arrival: &Arrival) -> Option<String> {
        let (author, sent) = self.group.streams.get(&arrival.stream)?;
        let last = arrival.sequences.end.checked_sub(1)?;
        let made = sent.get(last as usize)?.made;
        let reason = if u64::from(arrival.epoch) >= self.epoch {
            "sealed in that epoch or later"
        } else if made > self.group.seats[*author].reached(self.epoch) {
            "made by a device that knew of the removal"
        } else if made > self.told && !self.could_be_cut_off(arrival.at) {
            "made after another device was told of the removal"
        } else {
            return None;
        };
        Some(format!("got edit {last} of device {author} at {} µs, {reason}", arrival.at))
    }

    /// A relay that hears nothing cannot enforce a removal. That is the one stated exception.
    fn could_be_cut_off(&self, until: Micros) -> bool {
        self.network.during(&(self.change.asked..until)).any(|conditions| conditions.is_split)
    }
}
