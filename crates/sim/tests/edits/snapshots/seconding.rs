//! A snapshot needs two users, where two write.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, World, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::Records;
use tessellate_wire::{GroupId, Hash, Topic};

use super::{
    absent_viewer, ask_for_snapshot, ask_to_confirm, await_trim, notice_from, notices_from,
    open_from_snapshot, parse_notice, trimmed, world, write,
};
use crate::{await_key, count_events, message_to, meter, move_to, team};

fn second_device(world: &mut World, first: Dev, group: GroupId) -> Dev {
    let second = world.link_device(first);
    world.open(second, group);
    world.run_until("it may write", |world| world.device(second).check_writable(group.first_board()).is_ok());
    move_to(world, second, relay(0));
    second
}

#[test]
fn one_users_two_devices_get_nothing_trimmed_while_another_user_writes() {
    let mut world = world(1, 20);
    let ([ann, bob], group) = team(&mut world);
    let laptop = second_device(&mut world, ann, group);
    world.kill(bob);
    let questions = world.meter_or_none(move |packet: &Packet| {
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
    offer_one_users_snapshot(false);
}

#[test]
fn a_reader_does_not_start_from_one_users_snapshot_that_a_relay_pretends_to_have_trimmed_under() {
    offer_one_users_snapshot(true);
}

#[test]
fn a_newcomer_starts_from_the_snapshot_of_a_user_who_wrote_alone() {
    let mut world = world(4, 20);
    let ([ann], group) = team(&mut world);
    write(&mut world, ann, group, 40);
    await_trim(&mut world, group);
    let [bob] = world.add_users();
    world.kill(bob);
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    world.kill(ann);
    open_from_snapshot(&mut world, bob, group);
    await_key(&mut world, bob, group, "d0 39");
}

fn offer_one_users_snapshot(pretends_to_trim: bool) {
    let mut world = world(3, 5000);
    let ([ann, bob], group) = team(&mut world);
    let laptop = second_device(&mut world, ann, group);
    let newcomer = absent_viewer(&mut world, ann, group);
    world.power_off(bob);
    write(&mut world, ann, group, 40);
    let confirmations = meter(&mut world, notices_from(laptop));
    let mut notices: Vec<Vec<u8>> = Vec::new();
    let mut liar = None;
    world.tamper(move |packet| {
        let covers = notices.first().map(|record| parse_notice(record).covers);
        let lies = pretends_to_trim
            && packet.to == newcomer.into()
            && *liar.get_or_insert(packet.from) == packet.from;
        if let Some(notice) = notice_from(packet, ann).or(notice_from(packet, laptop)) {
            notices.push(notice.to_vec());
        } else if let Message::ToDevice(ToDevice::Heads {
            topic: Topic::Board(_), snapshots, trimmed, ..
        }) = &mut packet.message
        {
            *snapshots = notices.iter().collect::<Records>();
            *trimmed = covers.filter(|_| lies).unwrap_or_default();
        } else if let Message::ToDevice(ToDevice::Page { topic: Topic::Board(_), runs, .. }) =
            &mut packet.message
            && lies
        {
            runs.clear();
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

#[test]
fn a_sole_users_board_is_trimmed_though_its_other_device_is_gone() {
    use crate::trimmed::{add_attachment, pass_hours, relays_with, remove_attachment, snapshot};
    let mut world = crate::trimmed::world(1, |_| {});
    let ([ann], group) = team(&mut world);
    let browser = world.link_device(ann);
    world.run_until("it has joined", |world| world.is_member(browser, group));
    world.destroy(browser);
    let blob = add_attachment(&mut world, ann, group, 1_000);
    remove_attachment(&mut world, ann, group, blob);
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 25);
    assert_eq!(relays_with(&mut world, group, blob), 0, "the removed attachment stays");
}

#[test]
fn a_writer_that_uses_only_the_first_board_confirms_the_snapshots_of_the_others() {
    for comes_later in [false, true] {
        let mut world = crate::space::with_quota(500_000);
        let ([ann, bob], group) = team(&mut world);
        let further = tessellate_sim::nth_board(group, 1);
        if comes_later {
            world.kill(bob);
        }
        world.open(ann, further);
        let blob = world.act(ann, |core| core.add_attachment(further, &[7; 600_000])).unwrap();
        world.run_for(Duration::from_secs(10));
        world.act(ann, |core| core.remove_attachment(further, blob)).unwrap();
        world.act(ann, |core| core.add_attachment(group.into(), &[7; 1_000])).unwrap();
        world.run_for(Duration::from_secs(30));
        world.start(bob);
        let has_room =
            world.run_within(Duration::from_secs(120), |world| !world.device(ann).has_unsaved_work());
        assert!(has_room, "the group stays full, with a writer that comes later: {comes_later}");
    }
}

#[test]
fn so_does_one_whose_edits_of_many_closed_boards_wait_for_room() {
    let mut world = crate::space::with_quota(500_000);
    let ([ann, bob], group) = team(&mut world);
    let blob = world.act(ann, |core| core.add_attachment(group.into(), &[7; 900_000])).unwrap();
    world.run_for(Duration::from_secs(10));
    world.close(bob, group);
    for board in (1..=6).map(|number| tessellate_sim::nth_board(group, number)) {
        world.open(bob, board);
        // The first board's edits use up what edits get beyond the quota.
        let parts = if board == tessellate_sim::nth_board(group, 1) { 600 } else { 1 };
        let noise =
            |nth| String::from_iter((0..parts).map(|part| Hash::of("noise", &(nth, part)).to_string()));
        let edits = [0, 1, 2, 3].map(|nth| {
            world.run_for(Duration::from_secs(1));
            world.set(bob, board, &nth.to_string(), &noise(nth))
        });
        world.close(bob, board);
        world.run_for(Duration::from_secs(1));
        assert!(!world.is_saved(edits[3]));
    }
    world.restart(bob);
    world.run_for(Duration::from_secs(5));
    crate::trimmed::remove_attachment(&mut world, ann, group, blob);
    let has_room = world.run_within(Duration::from_secs(120), |world| !world.device(bob).has_unsaved_work());
    assert!(has_room, "the group stays full");
}
