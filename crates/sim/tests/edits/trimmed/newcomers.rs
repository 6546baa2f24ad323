//! Relays give a newcomer nothing that a snapshot from before its joining has made redundant.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Lie, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BlobId, GroupId, Topic};

use super::{add_attachment, change_user, pass_hours, remove_attachment, snapshot, world};
use crate::stories::tell_stories;
use crate::{add_member, await_key, message_to, meter, move_to, relay_of, team};

/// How many edits or chunks its relay hands a device that asks for all of a topic, as changed code might.
pub fn pry(world: &mut World, device: Dev, topic: Topic) -> usize {
    let handed = world.meter_or_none(move |packet| match message_to(packet, device) {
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
    world.watch(move |packet| {
        if let Message::ToRelay(ToRelay::Request(Request::Submit {
            topic: topic @ Topic::Blob(..), ..
        })) = &packet.message
        {
            noted.borrow_mut().push(*topic);
        }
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

#[test]
fn a_newcomer_gets_no_more_by_a_second_device_or_as_another_user() {
    let mut world = world(4, |_| {});
    let ([ann, _], group) = team(&mut world);
    let [attachment, first] = board_with_a_past(&mut world, ann, group);
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    let second_device = world.link_device(guest);
    world.run_until("it has a seat", |world| world.is_member(second_device, group));
    change_user(&mut world, guest, 1);
    for device in [second_device, guest] {
        let handed = [Topic::of_group(group), attachment, first].map(|topic| pry(&mut world, device, topic));
        assert_eq!(handed, [0; 3], "the past reaches {device:?}");
    }
}

#[test]
fn a_user_who_is_removed_and_added_again_is_a_newcomer() {
    let mut world = world(5, |_| {});
    let ([ann, bob], group) = team(&mut world);
    world.set(bob, group, "early", "1");
    world.settle();
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    let [attachment, first] = board_with_a_past(&mut world, ann, group);
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    world.run_until("it is back", |world| world.is_member(bob, group));
    world.settle();
    assert_eq!([Topic::of_group(group), attachment, first].map(|topic| pry(&mut world, bob, topic)), [0; 3]);
}

#[test]
fn honest_relays_refuse_a_newcomer_on_a_board_of_which_one_has_told_two_stories() {
    let mut world = world(6, |_| {});
    let ([ann, bob], group) = team(&mut world);
    world.make_liar(relay(0), &[Lie::TwoStories], 0.5);
    crate::snapshots::write(&mut world, ann, group, 40);
    world.stop_tampering();
    world.settle();
    let [attachment, _] = board_with_a_past(&mut world, bob, group);
    let guest = add_member(&mut world, ann, group, 2, Role::Viewer);
    assert_eq!(pry(&mut world, guest, attachment), 0, "the past reaches the guest");
}

/// The two writers' relays have other names for the stories, and the liar's log has the deleted text.
#[test]
fn a_newcomer_reads_such_a_board_at_each_honest_relay_and_none_of_its_past() {
    for seed in 6..9 {
        let mut world = world(seed, |_| {});
        let ([ann, bob, cat], group) = team(&mut world);
        world.make_liar(relay(0), &[Lie::TwoStories], 0.5);
        world.set(ann, group, "note", "the salary");
        crate::snapshots::write(&mut world, ann, group, 40);
        world.stop_tampering();
        world.settle();
        let [attachment, first] = board_with_a_past(&mut world, bob, group);
        world.set(cat, group, "note", "for everyone");
        snapshot(&mut world, cat, group);
        for seat in 1..5 {
            let guest = add_member(&mut world, ann, group, seat, Role::Viewer);
            world.open(guest, group);
            await_key(&mut world, guest, group, "d2 2");
            world.run_for(ms(10_000));
            assert_eq!(relay_of(&world, guest), Some(relay(seat)));
            assert!(!world.has_ever_stored(guest, "the salary"), "relay {seat} offers deleted text");
            let handed =
                [Topic::of_group(group), attachment, first].map(|topic| pry(&mut world, guest, topic));
            assert_eq!(handed, [0; 3], "the past reaches the guest at relay {seat}");
        }
        world.settle();
    }
}

fn assert_newcomers_sync_at_each_honest_relay(world: &mut World, admin: Dev, group: GroupId) {
    let guests = [0, 1, 2, 3].map(|seat| add_member(world, admin, group, seat, Role::Viewer));
    for (seat, guest) in guests.into_iter().enumerate() {
        crate::pin(world, guest, relay(seat));
        world.open(guest, group);
        let is_synced = |world: &mut World| world.device(guest).board_status(group.first_board()).is_synced;
        assert!(world.run_within(ms(10_000), is_synced), "no sync at relay {seat}");
        assert_eq!(world.board(guest, group), world.board(admin, group));
    }
}

/// Both stories pass through the first snapshot's head. The second snapshot, which alone is offered, knows only one.
#[test]
fn a_newcomer_reads_a_story_that_parts_between_two_snapshots() {
    let mut world = world(1, |_| {});
    let ([ann, _], group) = team(&mut world);
    for letter in ["a", "b"] {
        tell_stories(&mut world, group, &[(0, 1, letter)]);
        world.run_for(Duration::from_secs(30));
        snapshot(&mut world, ann, group);
        pass_hours(&mut world, 3);
    }
    let (log, records) = (LogId { relay: relay(4), run: 1 }, [b"a", b"x"].into_iter().collect());
    crate::liars::tell(&mut world, relay(1), group, Run { log, after: Head::START, records });
    world.run_for(Duration::from_secs(30));
    assert_newcomers_sync_at_each_honest_relay(&mut world, ann, group);
}

#[test]
fn a_newcomer_reads_a_story_that_was_trimmed_before_the_newest_snapshot_took_another() {
    let mut world = world(1, |_| {});
    let ([ann, _], group) = team(&mut world);
    tell_stories(&mut world, group, &[0, 1, 2, 3].map(|peer| (peer, 1, "a")));
    snapshot(&mut world, ann, group);
    crate::claims::keep_records_at(&mut world, &[3]);
    world.allow_idle_tamper();
    tell_stories(&mut world, group, &[(0, 1, "b"), (1, 1, "b"), (2, 1, "b"), (3, 1, "xy")]);
    world.run_for(ms(1_000));
    world.isolate(relay(3));
    world.stop_tampering();
    snapshot(&mut world, ann, group);
    world.heal();
    world.run_for(Duration::from_secs(60));
    assert_newcomers_sync_at_each_honest_relay(&mut world, ann, group);
}

#[test]
fn a_sole_writers_renewal_holds_although_a_second_writer_overtakes_it() {
    let mut world = world(1, |_| {});
    let ([ann], group) = team(&mut world);
    let bob = add_member(&mut world, ann, group, 1, Role::Viewer);
    world.kill(bob);
    let [guest] = world.add_users();
    move_to(&mut world, guest, relay(4));
    for value in ["the erased salary", "for everyone"] {
        world.set(ann, group, "note", value);
    }
    world.run_for(ms(5_000));
    let notices = meter(&mut world, crate::snapshots::notices_from(ann));
    crate::snapshots::ask_for_snapshot(&mut world, ann, 0, group);
    world.run_until("Ann proposes a snapshot", |_| notices.get() > 0);
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(_)) => Fate::Delay(ms(2_000)),
        _ => Fate::Deliver,
    });
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Editor });
    world.stop_tampering();
    world.run_for(ms(2_500));
    let asked = world.now();
    world.commit(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Viewer });
    assert!(world.now() - asked < ms(3_000), "the add has given up on a confirmation");
    world.open(guest, group);
    await_key(&mut world, guest, group, "note");
    assert!(!world.has_ever_stored(guest, "the erased salary"), "it was given deleted text");
}
