//! Many proposers at once.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tessellate_device::membership::{Change, ChangeId, Role};
use tessellate_sim::{Dev, Message, Packet, Setup, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::codec::size_of;
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::{EpochReply, EpochRequest};
use tessellate_wire::peer::PeerMessage;

use crate::support::{Membership, epoch_request, seconds};

struct Burst {
    group: GroupId,
    first_epoch: u64,
    changes: Vec<(Dev, ChangeId)>,
    /// Those that should be members afterwards.
    staying: Vec<Dev>,
}

/// Within one second, `each` admins add a user, `each` remove one, and `each` members rotate their keys.
fn start_burst(world: &mut World, each: usize) -> Burst {
    let [owner] = world.add_users();
    let [adders, removers, rotators, leaving, arriving] = [(); 5].map(|()| world.add_many(each));
    let group = world.group_of(owner, &[]);
    let users = adders.iter().chain(&removers).map(|admin| world.user(*admin)).collect();
    world.commit(owner, group, Change::Add { users, role: Role::Admin });
    world.commit(owner, group, world.adding(&[&rotators[..], &leaving].concat()));
    world.assert_members(group, &[&[owner], &adders[..], &removers, &rotators, &leaving].concat());
    world.run_for(seconds(3));

    let (first_epoch, mut changes) = (world.epoch(owner, group), Vec::new());
    for index in 0..each {
        let asked = [
            (adders[index], world.adding(&[arriving[index]])),
            (removers[index], world.removing(leaving[index])),
            (rotators[index], Change::Rotate),
        ];
        changes.extend(asked.map(|(device, change)| (device, world.change(device, group, change))));
        world.run_for(ms(1000 / each as u64));
    }
    Burst {
        group,
        first_epoch,
        changes,
        staying: [vec![owner], adders, removers, rotators, arriving].concat(),
    }
}

fn assert_few_commits(world: &mut World, each: usize) {
    let burst = start_burst(world, each);
    for (device, change) in burst.changes {
        let epoch = world.await_outcome(device, change).unwrap().epoch;
        assert!(epoch <= burst.first_epoch + 6, "a change waited until epoch {epoch}");
    }
    world.assert_members(burst.group, &burst.staying);
}

#[test]
fn sixty_proposers_share_a_few_commits() {
    let mut world = World::new(1);
    assert_few_commits(&mut world, 20);
    world.settle();
}

/// The group is large enough for its committer to rehearse commits.
#[test]
fn three_hundred_proposers_share_a_few_commits() {
    assert_few_commits(&mut World::new(5), 100);
}

/// Receipts tell the writers of each epoch while it is on its way to them.
#[test]
fn a_large_epoch_reaches_each_writer_once_and_crosses_to_each_gateway_a_few_times() {
    let mut world = World::with(Setup { gateways: [3; 5], ..Setup::new(1) });
    let [owner] = world.add_users();
    let (group, writers, arriving) = (world.group_of(owner, &[]), world.add_many(100), world.add_many(100));
    world.commit(owner, group, world.adding(&writers));
    world.assert_members(group, &[&[owner], &writers[..]].concat());
    writers.iter().for_each(|writer| world.open(*writer, group));
    writers.iter().for_each(|writer| world.narrow(*writer, 2_000, 8_000));
    world.run_for(seconds(3));

    let (epoch_bytes, places) =
        (Rc::new(Cell::new(0)), Vec::from_iter(writers.iter().map(|it| (*it).into())));
    let noted = epoch_bytes.clone();
    world.watch(move |packet| {
        if let Some(EpochRequest::Accept { value: Some(value), .. }) = epoch_request(packet) {
            noted.set(value.header.len() + value.body.len());
        }
    });
    let to_writers = world.meter(move |packet| match &packet.message {
        Message::ToDevice(message @ (ToDevice::Part(_) | ToDevice::Epoch { .. }))
            if places.contains(&packet.to) =>
        {
            size_of(message)
        }
        _ => 0,
    });
    let to_gateways = world.meter(|packet: &Packet| match &packet.message {
        Message::Peer(PeerMessage::Down(frame)) => {
            Some(size_of(frame)).filter(|it| *it > 16 << 10).unwrap_or(0)
        }
        _ => 0,
    });
    let change = world.change(owner, group, world.adding(&arriving));
    for (nth, writer) in writers.iter().cycle().take(300).enumerate() {
        world.set(*writer, group, "key", &nth.to_string());
        world.run_for(ms(10));
    }
    world.await_outcome(owner, change).unwrap();
    world.assert_members(group, &[&[owner], &writers[..], &arriving].concat());
    let [each, crossings] =
        [to_writers.get() / 100, to_gateways.get()].map(|it| it as f64 / epoch_bytes.get() as f64);
    assert!((1.0..1.1).contains(&each), "{each} copies for each writer");
    // The newcomers' Welcomes count too, and each is larger than the epoch.
    assert!(crossings < 75.0, "{crossings} epochs' worth has crossed to gateways");
}

#[test]
fn another_member_takes_over_from_a_committer_that_dies_mid_burst() {
    let mut world = World::new(2);
    let Burst { group, first_epoch, mut changes, staying } = start_burst(&mut world, 20);
    world.run_until("a commit is chosen", |world| world.epoch(staying[0], group) > first_epoch);
    let seat = world.group(staying[0], group).unwrap().committer;
    let committer = *staying.iter().find(|device| Some(world.device_id(**device)) == seat).unwrap();
    assert!(changes.iter().any(|(device, change)| world.outcome(*device, *change).is_none()));
    world.power_off(committer);

    let own: Vec<_> = changes.extract_if(.., |(device, _)| *device == committer).collect();
    for (device, change) in changes {
        world.await_outcome(device, change).unwrap();
    }
    world.start(committer);
    for (device, change) in own {
        world.await_outcome(device, change).unwrap();
    }
    world.assert_members(group, &staying);
    world.settle();
}

#[test]
fn a_large_group_fills_its_tree_once_it_is_onboarded_and_then_rests() {
    // Which devices rotate is left to chance.
    let runs = [1, 2, 3, 4].map(|seed| std::thread::spawn(move || first_removal_bytes_once_filled(seed)));
    let bytes = runs.map(|run| run.join().unwrap());
    // What 300 masked secrets took in a blank tree. As plain HPKE they would take 24,600 bytes.
    assert!(bytes.iter().all(|bytes| *bytes < 300 * 34), "first removals took {bytes:?} bytes");
}

fn first_removal_bytes_once_filled(seed: u64) -> usize {
    let mut world = World::new(seed);
    let [owner] = world.add_users();
    // Each has a seat for its device, and one for its recovery key, which never rotates.
    let (group, members) = (world.group_of(owner, &[]), world.add_many(150));
    let commit_bytes = Rc::new(Cell::new(0));
    let latest = commit_bytes.clone();
    world.watch(move |packet| {
        if let Some(EpochRequest::Accept { value: Some(value), .. }) = epoch_request(packet) {
            latest.set(value.body.len());
        }
    });
    let onboarded = world.commit(owner, group, world.adding(&members)).epoch;
    // Each device waits up to three seconds a seat, and rotates only if it would still fill a wide gap.
    world.run_for(seconds(10 + 3 * 302));
    let filled = world.epoch(owner, group);
    assert!((1..20).contains(&(filled - onboarded)), "{} rotations", filled - onboarded);
    world.run_for(seconds(120));
    assert_eq!(world.epoch(owner, group), filled);
    world.commit(owner, group, world.removing(members[149]));
    commit_bytes.get()
}

/// A group of 600 seats, whose tree is still blank.
fn blank_group() -> (World, Dev, GroupId, Vec<Dev>) {
    let mut world = World::new(1);
    let [owner] = world.add_users();
    let (group, members) = (world.group_of(owner, &[]), world.add_many(299));
    world.commit(owner, group, world.adding(&members));
    world.assert_members(group, &[&[owner], &members[..]].concat());
    (world, owner, group, members)
}

#[test]
fn a_large_group_that_has_just_changed_fills_its_tree_gently() {
    let (mut world, owner, group, members) = blank_group();
    let removed = world.commit(owner, group, world.removing(members[0])).epoch;
    world.run_for(seconds(70));
    let rotations = world.epoch(owner, group) - removed;
    assert!(rotations <= 5, "{rotations} rotations in a minute");
}

#[test]
fn no_tree_is_filled_while_a_relay_is_down() {
    let (mut world, owner, group, _) = blank_group();
    let onboarded = world.epoch(owner, group);
    world.kill(relay(2));
    world.run_for(seconds(60));
    assert_eq!(world.epoch(owner, group), onboarded);
    world.start(relay(2));
    assert!(world.run_within(seconds(60), |world| world.epoch(owner, group) > onboarded));
}

#[test]
fn a_member_of_a_large_group_restarts_whole_at_any_point_of_a_run_of_epochs() {
    let mut world = World::new(1);
    let [owner, reader] = world.add_users();
    let (group, others) = (world.group_of(owner, &[reader]), world.add_many(260));
    others.iter().for_each(|other| world.destroy(*other));
    world.commit(owner, group, world.adding(&others));
    // Its state is written in a lull, so these runs end before, at and after the last epoch that it may wait for.
    for epochs in [9, 7, 15, 16, 17] {
        for nth in 0..epochs {
            world.commit(owner, group, Change::SetTitle { title: format!("{nth}") });
        }
        let key = format!("after {epochs}");
        world.save(owner, group, &key);
        world.await_key(reader, group, &key);
        world.restart(reader);
        assert_eq!(world.roster(reader, group).len(), 262);
    }
    world.commit(reader, group, Change::Rotate);
}

#[test]
fn a_sync_ends_while_others_keep_committing() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let flood: Vec<_> = (0..60).map(|_| world.change(ann, group, Change::Rotate)).collect();
    for change in flood.iter().step_by(10).take(5) {
        world.await_outcome(ann, *change).unwrap();
        world.run_for(ms(60));
        let began_in = world.epoch(bob, group);
        world.act(bob, |core| core.with_membership(|membership, host| membership.sync(host, group)));
        world.run_until("the sync ends", |world| world.device(bob).membership().is_settled(group));
        assert!(world.epoch(bob, group) <= began_in + 4);
    }
}

#[test]
fn in_a_crowd_the_devices_that_wait_for_an_epoch_get_it_first() {
    let mut world = World::new(4);
    let members = world.add_many(40);
    members.iter().for_each(|member| world.prefer_relay(*member, relay(0)));
    let group = world.group_of(members[0], &members[1..]);
    world.run_for(seconds(10));

    let recipients = Rc::new(RefCell::new(Vec::new()));
    let seen = recipients.clone();
    world.watch(move |packet| {
        if let Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Epochs { epochs, .. }, .. }) =
            &packet.message
            && !epochs.is_empty()
        {
            seen.borrow_mut().push(packet.to);
        }
    });
    let (authors, before) = ([members[17], members[31]], world.epoch(members[0], group));
    let changes = authors.map(|author| (author, world.change(author, group, Change::Rotate)));
    for (author, change) in changes {
        assert_eq!(world.await_outcome(author, change).unwrap().epoch, before + 1);
    }
    let mut order = recipients.take();
    order.dedup();
    let first = &order[..2];
    assert!(authors.iter().all(|author| first.contains(&(*author).into())), "{first:?}");
}

/// A keystroke waits for the whole turn.
#[test]
fn a_device_builds_only_a_few_commits_in_one_turn() {
    let mut world = World::new(0);
    let [ann, bob] = world.add_users();
    let groups = [(); 20].map(|()| world.group_of(ann, &[bob]));
    world.kill(bob);
    world.run_for(seconds(10));
    let proposed = Rc::new(Cell::new(0));
    let count = proposed.clone();
    world.watch(move |packet| {
        if let Some(EpochRequest::Accept { value: Some(_), .. }) = epoch_request(packet) {
            count.set(count.get() + 1);
        }
    });
    let changes = groups.map(|group| world.change(ann, group, world.removing(bob)));
    world.run_until("all have ended", |world| {
        let in_turn = proposed.take();
        assert!(in_turn <= 4, "it built {in_turn} commits in one turn");
        changes.iter().all(|change| world.outcome(ann, *change).is_some())
    });
}

/// A known issue. A large epoch travels as bulk, which later ones can overtake.
#[test]
#[should_panic(expected = "it has carried an epoch back")]
fn a_device_carries_no_epoch_to_the_relay_that_has_sent_it() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.open(bob, group);
    world.run_for(seconds(5));
    let overtaken = Rc::new(RefCell::new(None));
    let first = overtaken.clone();
    world.watch(move |packet| {
        if let Message::ToDevice(message @ ToDevice::Epoch { reply: EpochReply::Epochs { epochs, .. }, .. }) =
            &packet.message
            && packet.to == bob.into()
            && !epochs.is_empty()
        {
            let message = Message::ToDevice(message.clone());
            first.borrow_mut().get_or_insert(Packet { from: packet.from, to: packet.to, message });
        }
    });
    (0..2).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
    world.run_for(seconds(2));
    let carried = Rc::new(Cell::new(0));
    let count = carried.clone();
    world.watch(move |packet| {
        count.update(|it| it + usize::from(matches!(epoch_request(packet), Some(EpochRequest::Carry(_)))))
    });
    world.inject(overtaken.take().expect("an epoch has come"));
    world.run_for(seconds(2));
    assert_eq!(carried.get(), 0, "it has carried an epoch back");
}
