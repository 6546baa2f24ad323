//! The path of an edit, from a device's outbox to every other board, under scripted faults.

mod added_again;
mod alarms;
mod at_scale;
mod at_the_limits;
mod backing_off;
mod blobs;
mod bridging;
mod buckets;
mod busy_relays;
mod catching_up;
mod cells;
mod circles;
mod claims;
mod cold_stores;
mod collapse;
mod connection;
mod contested_edits;
mod crowds;
mod diagnosis;
mod dialling;
mod discarding;
mod doors;
mod dormant;
mod ended_accounts;
mod entrances;
mod evidence;
mod failing_over;
mod fenced_stories;
mod fleets;
mod floods;
mod forwarding;
mod fragments;
mod full_disks;
mod full_downlinks;
mod full_networks;
mod gestures;
mod grafts;
mod guests;
mod herds;
mod history;
mod last_sent;
mod late_receipts;
mod late_relays;
mod leaving;
mod level;
mod liars;
mod live_moves;
mod lone_copies;
mod long_stories;
mod many_boards;
mod moves;
mod names;
mod narrow_links;
mod new_operator;
mod news;
mod odd_updates;
mod office;
mod offline_adds;
mod old_keys;
mod one_relay;
mod opening;
mod outages;
mod outbox;
mod overlaps;
mod overload;
mod own_removals;
mod pending;
mod postponed;
mod presence;
mod proportion;
mod reading;
mod rebuilds;
mod refilling;
mod refused_work;
mod refusing;
mod releases;
mod removal;
mod restarts;
mod restored_relays;
mod resuming;
mod returning_relays;
mod sending_once;
mod settling;
mod short_visits;
mod shutting_out;
mod signing_twice;
mod slow_repair;
mod slow_stores;
mod snapshots;
mod space;
mod spaces;
mod spared_nodes;
mod spreading;
mod stale_relays;
mod stalls;
mod stand_ins;
mod starved_majorities;
mod starved_nodes;
mod status;
mod stories;
mod streams;
mod swapped_blobs;
mod synced;
mod trimmed;
mod undecided_removals;
mod unreadable;
mod unsafe_work;
mod versions;
mod written_twice;

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Connectivity, Event};
use tessellate_sim::{Dev, Fate, Message, NamesBoard, Packet, Place, World, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::{GroupId, RelayId, Topic};

/// `N` editors of one board, the first of them its admin. The device at index `n` uses relay `n`.
fn team<const N: usize>(world: &mut World) -> ([Dev; N], GroupId) {
    let devices: [Dev; N] = world.add_users();
    let group = world.group_of(devices[0], &devices[1..]);
    devices.iter().zip(RelayId::ALL).for_each(|(device, relay)| move_to(world, *device, relay));
    (devices, group)
}

/// The topics that the packet subscribes the device to, singly or in bulk.
fn subscribed_by(packet: &Packet, device: Dev) -> impl Iterator<Item = Topic> {
    let subscribes = |it: &&Request| matches!(it, Request::Subscribe { .. } | Request::Resubscribe { .. });
    request_from(packet, device).filter(subscribes).into_iter().flat_map(Request::topics)
}

fn move_to(world: &mut World, device: Dev, relay: RelayId) {
    world.prefer_relay(device, relay);
    world.run_until("the device has moved", |world| relay_of(world, device) == Some(relay));
}

fn relay_of(world: &World, device: Dev) -> Option<RelayId> {
    match world.device(device).connectivity() {
        Connectivity::Online { node, .. } | Connectivity::CutOff { node, .. } => Some(node.relay),
        Connectivity::Offline => None,
    }
}

fn await_key(world: &mut World, device: Dev, board: impl NamesBoard, key: &str) {
    world.run_until(&format!("{device:?} sees {key}"), |world| world.board(device, board).contains_key(key));
}

fn count_events(world: &World, device: Dev, is_wanted: impl Fn(&Event) -> bool) -> usize {
    world.events(device).iter().filter(|event| is_wanted(event)).count()
}

fn request_from(packet: &Packet, device: Dev) -> Option<&Request> {
    match &packet.message {
        Message::ToRelay(ToRelay::Request(request)) if packet.from == Place::from(device) => Some(request),
        _ => None,
    }
}

/// A new user's device, which joins at the relay in this seat.
fn add_member(world: &mut World, admin: Dev, group: GroupId, seat: usize, role: Role) -> Dev {
    let [member] = world.add_users();
    move_to(world, member, relay(seat));
    world.commit(admin, group, Change::Add { users: vec![world.user(member)], role });
    world.run_until("it has joined", |world| world.is_member(member, group));
    member
}

fn message_to(packet: &Packet, device: Dev) -> Option<&ToDevice> {
    match &packet.message {
        Message::ToDevice(message) if packet.to == Place::from(device) => Some(message),
        _ => None,
    }
}

#[track_caller]
fn meter(world: &mut World, weigh: impl Fn(&Packet) -> usize + 'static) -> Rc<Cell<usize>> {
    world.meter(weigh)
}

/// Cuts one relay off from the other four. Devices still reach it.
fn cut_from_peers(world: &mut World, relay: RelayId) {
    relay.others().for_each(|other| world.cut(relay, other));
}

/// Devices then stay at a relay that is cut off until it says so itself, and carry none of its records elsewhere.
fn mute_warnings(world: &mut World) {
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Unheard(_) | ToDevice::Bridged { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
}

/// The device can reach no other relay.
fn pin(world: &mut World, device: Dev, relay: RelayId) {
    relay.others().for_each(|other| world.cut(device, other));
}
