//! Relays give a newcomer nothing that a snapshot from before its joining has made redundant.

use std::time::Duration;

use tessellate_device::membership::Role;
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BlobId, GroupId, Topic};

use super::{add_attachment, pass_hours, remove_attachment, snapshot, world};
use crate::{add_member, await_key, message_to, meter, move_to, relay_of, team};

/// How many edits or chunks its relay hands a device that asks for all of a topic, as changed code might.
pub fn pry(world: &mut World, device: Dev, topic: Topic) -> usize {
    let handed = meter(world, move |packet| match message_to(packet, device) {
        Some(ToDevice::Page { topic: of, runs, .. }) if *of == topic => {
            let headers = runs.iter().flat_map(|run| run.records.iter()).filter_map(Header::of);
            headers.filter(|header| matches!(header.kind, Kind::Edit | Kind::Chunk)).count()
        }
        _ => 0,
    });
    let to = world.federation().owner(relay_of(world, device).unwrap(), topic.shard()).into();
    let fetch = Request::Fetch { topic, cursor: Vec::new(), max_bytes: 1 << 20 };
    world.inject(Packet { from: device.into(), to, message: Message::ToRelay(ToRelay::Request(fetch)) });
    world.run_for(ms(1_000));
    world.stop_tampering();
    handed.get()
}

fn snapshots_uploaded(world: &mut World) -> std::rc::Rc<std::cell::RefCell<Vec<Topic>>> {
    let seen = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let noted = seen.clone();
    world.tamper(move |packet| {
        if let Message::ToRelay(ToRelay::Request(Request::Submit {
            topic: topic @ Topic::Blob(..), ..
        })) = &packet.message
        {
            noted.borrow_mut().push(*topic);
        }
        Fate::Deliver
    });
    seen
}

/// Two snapshots hours apart, with a removed attachment under the second. Returns that and the first snapshot.
fn board_with_a_past(world: &mut World, writer: Dev, group: GroupId) -> [Topic; 2] {
    let uploaded = snapshots_uploaded(world);
    snapshot(world, writer, group);
    let first = uploaded.borrow()[0];
    world.stop_tampering();
    pass_hours(world, 3);
    let attachment: BlobId = add_attachment(world, writer, group, 1_000);
    remove_attachment(world, writer, group, attachment);
    snapshot(world, writer, group);
    [Topic::Blob(group.first_board(), attachment), first]
}

#[test]
fn a_newcomer_is_refused_what_older_members_can_still_read() {
    for grace_s in [2, 10_000] {
        let mut world = world(1, |limits| limits.trim_grace_s = grace_s);
        let ([ann, bob], group) = team(&mut world);
        let [attachment, first] = board_with_a_past(&mut world, ann, group);
        let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
        world.open(guest, group);
        await_key(&mut world, guest, group, "d0 2");
        for topic in [Topic::of_group(group), attachment, first] {
            assert_eq!(pry(&mut world, guest, topic), 0, "{topic:?} reaches the guest");
            assert!(pry(&mut world, bob, topic) > 0, "{topic:?} is not kept");
        }
        world.settle();
    }
}

#[test]
fn a_member_can_go_back_to_where_it_joined_and_no_further() {
    let mut world = world(2, |_| {});
    let ([ann], group) = team(&mut world);
    snapshot(&mut world, ann, group);
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    (0..2).for_each(|_| snapshot(&mut world, ann, group));
    assert_eq!(pry(&mut world, guest, Topic::of_group(group)), 6);
    let second_device = world.link_device(ann);
    world.run_until("it has a seat", |world| world.is_member(second_device, group));
    assert_eq!(pry(&mut world, second_device, Topic::of_group(group)), 9);
}

#[test]
fn a_wiped_relay_refuses_a_newcomer_too() {
    let mut world = world(3, |_| {});
    let ([ann, _], group) = team(&mut world);
    let [attachment, first] = board_with_a_past(&mut world, ann, group);
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    snapshot(&mut world, ann, group);
    let since_joining = pry(&mut world, guest, Topic::of_group(group));
    world.wipe(relay(3));
    world.start(relay(3));
    world.settle();
    world.run_for(Duration::from_secs(60));
    move_to(&mut world, guest, relay(3));
    assert_eq!([attachment, first].map(|topic| pry(&mut world, guest, topic)), [0, 0]);
    assert_eq!((pry(&mut world, guest, Topic::of_group(group)), since_joining), (3, 3));
}
