//! Saved edits reach every member, and boards agree.

use super::{Finding, Group, Promise};
use crate::history::{Ranges, Seat};
use crate::time::NEVER;

pub fn missing_edit(group: &Group) -> Option<Finding> {
    let (device, lack) = group.viewers().find_map(|(device, seat)| Some((device, lack(group, seat)?)))?;
    Some((Promise::SavedIsDelivered, format!("device {device} {lack}")))
}

/// Words for the first saved edits of another device that this one has not got.
pub fn lack(group: &Group, seat: &Seat) -> Option<String> {
    let nothing = Ranges::default();
    let mut others = group.streams.iter().filter(|(stream, _)| !seat.sent.contains_key(stream));
    others.find_map(|(stream, (author, sent))| {
        let gaps = seat.got.get(stream).unwrap_or(&nothing).gaps(sent.len() as u32);
        let mut missing = gaps.filter(|sequence| sent[*sequence as usize].saved != NEVER);
        let first = missing.next()?;
        let (count, saved) = (1 + missing.count(), sent[first as usize].saved);
        Some(format!(
            "lacks {count} saved edits of device {author}, from number {first}, saved at {saved} µs"
        ))
    })
}

pub fn invented_edit(group: &Group) -> Option<Finding> {
    group.seats.iter().enumerate().find_map(|(device, seat)| {
        let made = |stream| group.streams.get(stream).map_or(0, |(_, sent)| sent.len() as u32);
        let (stream, got) = seat.got.iter().find(|(stream, got)| got.end() > made(*stream))?;
        let detail =
            format!("device {device} got edit {} of stream {stream}, which nobody made", got.end() - 1);
        Some((Promise::SameBoard, detail))
    })
}

pub fn unsaved_edit(group: &Group) -> Option<Finding> {
    group.streams.values().find_map(|(author, sent)| {
        let first = sent.iter().position(|edit| {
            edit.saved == NEVER && !edit.is_skipped && group.is_owed_saving(*author, edit)
        })?;
        let detail =
            format!("edit {first} of device {author}, made at {} µs, was never saved", sent[first].made);
        Some((Promise::Progress, detail))
    })
}

pub fn edit_turned_down(group: &Group) -> Option<Finding> {
    let is_guest = |device| group.changes.iter().any(|change| change.adds(device) || change.removes(device));
    let mut members = group.seats.iter().enumerate().filter(|(device, _)| !is_guest(*device));
    members.find_map(|(device, seat)| {
        let at = seat.edits_turned_down.first()?;
        Some((Promise::Progress, format!("device {device}, a member throughout, could not edit at {at} µs")))
    })
}

/// Stricter than the promise: members must also agree on which unsaved edits count.
pub fn different_boards(group: &Group) -> Option<Finding> {
    let mut boards = group.viewers().filter_map(|(device, seat)| Some((device, seat.board?)));
    let (first, board) = boards.next()?;
    let (other, _) = boards.find(|(_, other)| *other != board)?;
    Some((Promise::SameBoard, format!("devices {first} and {other} ended with different boards")))
}

pub fn endless_catch_up(group: &Group) -> Option<Finding> {
    let (device, began) = group.viewers().find_map(|(device, seat)| {
        Some((device, seat.catch_ups.last().filter(|span| span.end == NEVER)?.start))
    })?;
    Some((Promise::Progress, format!("device {device} has been catching up since {began} µs")))
}

pub fn missing_board(group: &Group) -> Option<Finding> {
    group.seats.iter().enumerate().find_map(|(device, seat)| {
        let lacked = seat.lacked_in_space.first()?;
        Some((Promise::SavedIsDelivered, format!("device {device} was synced without {lacked}")))
    })
}

pub fn endless_look_around(group: &Group) -> Option<Finding> {
    group.viewers().find_map(|(device, seat)| {
        let asked = seat.looks_around.iter().find(|span| span.end == NEVER)?.start;
        Some((
            Promise::Progress,
            format!("device {device}, hired at {asked} µs, has yet to list and read the boards"),
        ))
    })
}
