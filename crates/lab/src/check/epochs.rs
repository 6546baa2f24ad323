//! Every device sees the same epochs, and committed changes take effect.

use tessellate_wire::Map;

use super::{Finding, Group, Promise};
use crate::history::{Outcome, Seat};

pub fn fork(group: &Group) -> Option<Finding> {
    let mut first_seen = Map::default();
    for (device, seat) in group.seats.iter().enumerate() {
        if let Some(epoch) = seat.forked_in {
            return Some((
                Promise::OneHistory,
                format!("device {device} saw two certificates for epoch {epoch}"),
            ));
        }
        for entered in &seat.epochs {
            let (other, fingerprint) =
                *first_seen.entry(entered.epoch).or_insert((device, entered.fingerprint));
            if fingerprint != entered.fingerprint {
                let detail =
                    format!("devices {other} and {device} entered different epochs {}", entered.epoch);
                return Some((Promise::OneHistory, detail));
            }
        }
    }
    None
}

pub fn step_back(group: &Group) -> Option<Finding> {
    group.seats.iter().enumerate().find_map(|(device, seat)| {
        let pair = seat.epochs.windows(2).find(|pair| pair[1].epoch < pair[0].epoch)?;
        Some((
            Promise::OneHistory,
            format!("device {device} went from epoch {} to {}", pair[0].epoch, pair[1].epoch),
        ))
    })
}

pub fn left_behind(group: &Group) -> Option<Finding> {
    let newest = newest(group)?;
    let (device, lag) = group.viewers().find_map(|(device, seat)| Some((device, lag(seat, newest)?)))?;
    Some((Promise::OneHistory, format!("device {device} {lag}")))
}

/// Words for a committed epoch that a device from outside the record did not find at the relays.
pub fn lack(group: &Group, seat: &Seat) -> Option<String> {
    let differs = group.seats.iter().flat_map(|other| &other.epochs).find(|known| {
        seat.epochs.iter().any(|own| own.epoch == known.epoch && own.fingerprint != known.fingerprint)
    });
    differs
        .map(|known| format!("entered another epoch {}", known.epoch))
        .or_else(|| lag(seat, newest(group)?))
}

fn newest(group: &Group) -> Option<u64> {
    let entered = group.seats.iter().filter_map(|seat| Some(seat.epochs.last()?.epoch));
    entered.chain(group.changes.iter().filter_map(|change| change.committed_in())).max()
}

fn lag(seat: &Seat, newest: u64) -> Option<String> {
    let last = seat.epochs.last().map(|entered| entered.epoch);
    (last < Some(newest)).then(|| format!("ended in epoch {last:?}, but epoch {newest} was committed"))
}

pub fn wrong_membership(group: &Group) -> Option<Finding> {
    let mut present = group.seats.iter().enumerate().filter(|(_, seat)| !seat.is_away);
    present.find_map(|(device, seat)| {
        let was_member = !seat.epochs.is_empty();
        // A change whose asker was cut off may have been committed unobserved.
        let mut waiting = group.changes.iter().filter(|change| change.outcome == Outcome::Waiting);
        let is_unknown = waiting.any(|change| change.adds(device) || change.removes(device));
        let detail = match (group.last_word_on(device).unwrap_or(was_member), seat.is_member) {
            (true, false) if !is_unknown => "should be a member, and is not",
            (false, true) if !is_unknown => "was removed, and still acts as a member",
            _ => return None,
        };
        Some((Promise::OneHistory, format!("device {device} {detail}")))
    })
}

pub fn endless_change(group: &Group) -> Option<Finding> {
    let mut waiting = group.changes.iter().filter(|change| change.outcome == Outcome::Waiting);
    let change = waiting.find(|change| !group.seats[change.asker].is_away)?;
    let detail = format!(
        "device {} asked for {:?} at {} µs and got no outcome",
        change.asker, change.kind, change.asked
    );
    Some((Promise::Progress, detail))
}
