//! A removed device gets nothing that was sent after its removal.

use tessellate_wire::RelayId;

use super::{Finding, Group, Promise};
use crate::history::{Arrival, ChangeKind, Seat};
use crate::network::Network;
use crate::time::{Micros, Span};

/// After a cut heals, a relay learns that it has only when a peer is heard. That includes a new connection.
const FIRST_HEARTBEAT: Micros = 1_000_000;

pub fn leak(group: &Group, network: &Network) -> Option<Finding> {
    group.changes.iter().find_map(|change| {
        let (ChangeKind::Remove(device), Some(epoch)) = (&change.kind, change.committed_in()) else {
            return None;
        };
        let removal = Removal { group, network, epoch, told: group.first_told(change)? };
        // A member reads the whole board, so being added again opens everything.
        let (seat, added_again) = (group.seats[*device], group.added_again(*device, change));
        let mut arrivals = seat.arrivals.iter().flatten().filter(|arrival| arrival.at < added_again);
        let detail = if seat.reached(epoch) < added_again {
            "went on into a later epoch".to_owned()
        } else {
            arrivals.find_map(|arrival| removal.forbids(seat, arrival))?
        };
        Some((Promise::RemovalHolds, format!("device {device}, removed in epoch {epoch}, {detail}")))
    })
}

struct Removal<'a> {
    group: &'a Group<'a>,
    network: &'a Network,
    epoch: u64,
    /// When the first device learned of it.
    told: Micros,
}

impl Removal<'_> {
    fn forbids(&self, removed: &Seat, arrival: &Arrival) -> Option<String> {
        let (author, sent) = self.group.streams.get(&arrival.stream)?;
        let last = arrival.sequences.end.checked_sub(1)?;
        let made = sent.get(last as usize)?.made;
        let reason = if u64::from(arrival.epoch) >= self.epoch {
            "sealed in that epoch or later"
        } else if made > self.group.seats[*author].reached(self.epoch) {
            "made by a device that knew of the removal"
        } else if made > self.told
            && !self.met_unawares([self.group.seats[*author], removed], made..arrival.at + 1)
        {
            "made after another device was told of the removal"
        } else {
            return None;
        };
        Some(format!("got edit {last} of device {author} at {} µs, {reason}", arrival.at))
    }

    /// The one stated exception: while the edit was on its way, both devices were at relays that could not know.
    fn met_unawares(&self, devices: [&Seat; 2], way: Span) -> bool {
        devices.iter().all(|seat| {
            seat.relays_during(way.clone()).any(|(relay, stay)| self.is_unaware(relay, stay.start))
        })
    }

    /// It has been apart ever since the removal was told, or was until a moment ago, which a heartbeat has yet to show.
    fn is_unaware(&self, relay: RelayId, at: Micros) -> bool {
        let since_told = self.told..at.saturating_sub(FIRST_HEARTBEAT).max(self.told + 1);
        self.network.during(&since_told).all(|conditions| conditions.apart.contains(relay))
    }
}
