//! What must and must not happen while relays are out of reach.

use super::{Finding, Group, Promise};
use crate::network::{Conditions, Network};
use crate::time::{Micros, NEVER};

/// Faults strike a little late, and machines' clocks differ.
const MARGIN: Micros = 250_000;
/// Time for a device to find a relay that works, and to save.
const FAILOVER: Micros = 5_000_000;

pub fn commit_without_majority(group: &Group, network: &Network) -> Option<Finding> {
    let change = group.changes.iter().filter(|change| change.committed_in().is_some()).find(|change| {
        let region = group.seats[change.asker].region.index();
        throughout(network, change.asked, change.ended, |conditions| !conditions.has_majority[region])
    })?;
    let detail = format!("{:?} was committed at {} µs with no majority in reach", change.kind, change.ended);
    Some((Promise::MajorityRule, detail))
}

pub fn saved_by_one_relay(group: &Group, network: &Network) -> Option<Finding> {
    group.streams.values().find_map(|(author, sent)| {
        let region = group.seats[*author].region.index();
        let sequence = sent.iter().position(|edit| {
            edit.saved != NEVER
                && throughout(network, edit.made, edit.saved, |now| now.saved[region] == NEVER)
        })?;
        let detail =
            format!("edit {sequence} of device {author} was shown as saved without two relays in reach");
        Some((Promise::SavedIsDelivered, detail))
    })
}

pub fn edits_stopped(group: &Group, network: &Network) -> Option<Finding> {
    group.streams.values().find_map(|(author, sent)| {
        let region = group.seats[*author].region.index();
        let mut outages = network
            .periods()
            .iter()
            .filter(|(_, now)| !now.has_majority[region] && now.saved[region] != NEVER);
        let sequence = outages.find_map(|(outage, _)| {
            let in_good_time = outage.start..outage.end.saturating_sub(FAILOVER);
            sent.iter().position(|edit| {
                in_good_time.contains(&edit.made)
                    && edit.saved > outage.end
                    && group.is_owed_saving(*author, edit)
            })
        })?;
        let detail =
            format!("edit {sequence} of device {author} waited for a majority, with two relays in reach");
        Some((Promise::MajorityRule, detail))
    })
}

fn throughout(network: &Network, from: Micros, to: Micros, holds: impl Fn(&Conditions) -> bool) -> bool {
    holds(network.at(from))
        && network.during(&(from.saturating_sub(MARGIN)..to.saturating_add(MARGIN))).all(holds)
}
