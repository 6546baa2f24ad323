//! A snapshot needs two users, where two write.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_sim::{Dev, Fate, Message, Packet, World, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::log::Records;
use tessellate_wire::{GroupId, Topic};

use super::{
    absent_viewer, ask_for_snapshot, ask_to_confirm, await_trim, is_notice, notices_from, trimmed, world,
    write,
};
use crate::{await_key, count_events, message_to, meter, move_to, request_from, team};

fn second_device(world: &mut World, first: Dev, group: GroupId) -> Dev {
    let second = world.link_device(first);
    world.open(second, group);
    world.run_until("it may write", |world| world.device(second).check_writable(group).is_ok());
    move_to(world, second, relay(0));
    second
}

#[test]
fn one_users_two_devices_get_nothing_trimmed_while_another_user_writes() {
    let mut world = world(1, 20);
    let ([ann, bob], group) = team(&mut world);
    let laptop = second_device(&mut world, ann, group);
    world.kill(bob);
    let questions = meter(&mut world, move |packet: &Packet| {
        let asks = |device| {
            matches!(message_to(packet, device), Some(ToDevice::SnapshotWanted { confirm: Some(_), .. }))
        };
        usize::from(asks(ann) || asks(laptop))
    });
    write(&mut world, ann, group, 40);
    world.run_for(Duration::from_secs(40));
    assert_eq!(questions.get(), 0);

    let confirmations = [ann, laptop].map(|device| meter(&mut world, notices_from(device)));
    [ann, laptop].into_iter().for_each(|device| ask_to_confirm(&mut world, device, 0, group));
    world.run_for(Duration::from_secs(30));
    assert!(confirmations.iter().all(|count| count.get() > 0));
    assert_eq!(trimmed(&mut world, group).1, 0);

    world.start(bob);
    await_trim(&mut world, group);
}

#[test]
fn a_sole_users_two_devices_get_the_board_trimmed() {
    let mut world = world(2, 20);
    let ([ann], group) = team(&mut world);
    second_device(&mut world, ann, group);
    write(&mut world, ann, group, 40);
    await_trim(&mut world, group);
}

#[test]
fn a_reader_does_not_start_from_one_users_snapshot_that_a_relay_offers() {
    let mut world = world(3, 5000);
    let ([ann, bob], group) = team(&mut world);
    let laptop = second_device(&mut world, ann, group);
    let newcomer = absent_viewer(&mut world, ann, group);
    world.power_off(bob);
    write(&mut world, ann, group, 40);
    let confirmations = meter(&mut world, notices_from(laptop));
    let mut notices: Vec<Vec<u8>> = Vec::new();
    world.tamper(move |packet| {
        if let Some(Request::Submit { records, .. }) =
            request_from(packet, ann).or(request_from(packet, laptop))
        {
            notices.extend(records.iter().filter(|record| is_notice(record)).map(<[u8]>::to_vec));
        } else if let Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), snapshots, .. }) =
            &mut packet.message
        {
            *snapshots = notices.iter().collect::<Records>();
        }
        Fate::Deliver
    });
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(3));
    ask_to_confirm(&mut world, laptop, 0, group);
    world.run_until("it has confirmed", |_| confirmations.get() > 0);
    world.start(newcomer);
    world.open(newcomer, group);
    await_key(&mut world, newcomer, group, "d0 39");
    assert_eq!(count_events(&world, newcomer, |event| matches!(event, Event::SnapshotMerged { .. })), 0);
}
