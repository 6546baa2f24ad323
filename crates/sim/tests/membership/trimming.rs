//! Relays that drop old epochs, and those who come back after that.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tessellate_device::Event;
use tessellate_device::membership::{self, Change, Enrolment, Host, Role, Status};
use tessellate_group::INTENT_WINDOW_EPOCHS;
use tessellate_sim::{Dev, Fate, Lie, Message, Packet, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{EpochReply, EpochRequest, Trimmed};
use tessellate_wire::{GroupId, RelayId, Topic};

use crate::invites::{accept, invite_for};
use crate::support::{DAY_S, Membership, seconds};

/// With the default time for keeping epochs.
pub fn world_with_checkpoints(seed: u64) -> World {
    let mut world = World::with(Setup::new(seed));
    world.device_config.membership.checkpoint_every = 4;
    world
}

fn rotate(world: &mut World, device: Dev, group: GroupId, times: usize) {
    for _ in 0..times {
        world.commit(device, group, Change::Rotate);
        world.run_for(ms(700));
    }
}

/// Has the relays drop every epoch so far. The first 91 days are for any checkpoint that was already waiting.
pub fn age(world: &mut World, device: Dev, group: GroupId) {
    for _ in 0..2 {
        rotate(world, device, group, 5);
        RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, 91 * DAY_S, ms(0)));
        // For the relays to agree on the new date.
        world.run_for(seconds(1));
        rotate(world, device, group, 1);
    }
}

fn epochs_entered(world: &World, device: Dev) -> Vec<u64> {
    let epoch = |event: &Event| match event {
        Event::Membership(membership::Event::Epoch { epoch, .. }) => Some(*epoch),
        _ => None,
    };
    world.events(device).iter().filter_map(epoch).collect()
}

#[test]
fn an_ordinary_absence_is_a_plain_catch_up_even_at_a_liar() {
    let mut world = world_with_checkpoints(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.make_liar(relay(0), &[Lie::FakeTrimmed], 1.0);
    world.prefer_relay(ann, relay(1));
    world.prefer_relay(bob, relay(0));
    world.kill(bob);
    world.kill(relay(4));
    rotate(&mut world, ann, group, 6);
    RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, 89 * DAY_S, ms(0)));
    rotate(&mut world, ann, group, 6);
    world.settle();
    assert!(epochs_entered(&world, bob).windows(2).all(|pair| pair[1] <= pair[0] + 1));
    assert_eq!(world.skips().devices_resumed + world.skips().devices_told_of_removal, 0);
}

#[test]
fn a_liars_notice_stops_no_device_at_another_relay() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.prefer_relay(ann, relay(1));
    world.run_for(seconds(20));
    world.distrust(relay(0));
    let notice = world.signer(relay(0)).sign(Trimmed {
        group,
        first: 1_000,
        unseated: Some(world.device_id(ann)),
        unseen: Default::default(),
    });
    world.tamper(move |packet| {
        let Message::ToDevice(ToDevice::Saved(_)) = packet.message else { return Fate::Deliver };
        let reply = EpochReply::Trimmed { notice: notice.clone(), checkpoint: None };
        let passed_on = Packet { message: Message::ToDevice(ToDevice::Epoch { group, reply }), ..*packet };
        Fate::Replace(vec![passed_on, packet.clone()])
    });
    for key in ["first", "second"] {
        let edit = world.set(ann, group, key, "yes");
        world.run_for(seconds(1));
        assert!(world.is_saved(edit));
    }
}

#[test]
fn devices_that_were_away_read_and_write_with_nobody_else_online() {
    let mut world = world_with_checkpoints(1);
    let [ann, rotated, joined, invited] = world.add_users();
    let group = world.group_of(ann, &[rotated, joined]);
    world.kill(invited);
    world.commit(ann, group, world.adding(&[invited]));
    rotate(&mut world, rotated, group, 1);
    world.save(ann, group, "old");
    for device in [rotated, joined] {
        world.isolate(device);
        world.set(device, group, &format!("unsent {device:?}"), "yes");
    }
    world.run_for(seconds(1));
    [rotated, joined].into_iter().for_each(|device| world.kill(device));
    world.heal();
    rotate(&mut world, ann, group, 3);
    world.save(ann, group, "in a dropped epoch");
    let dropped = world.epoch(ann, group);
    age(&mut world, ann, group);
    world.save(ann, group, "new");
    let epoch = world.epoch(ann, group);
    world.destroy(ann);

    // Their keys are old enough for that.
    world.device_config.membership.rotate_after = None;
    for device in [rotated, joined, invited] {
        world.start(device);
        ["old", "in a dropped epoch", "new"].into_iter().for_each(|key| world.await_key(device, group, key));
        world.save(device, group, &format!("back {device:?}"));
        assert_eq!(world.epoch(device, group), epoch, "it needed no epoch to get back in");
        assert!(!epochs_entered(&world, device).contains(&dropped));
        world.kill(device);
    }
    world.settle();
    assert_eq!(world.board(invited, group).len(), 8);
}

#[test]
fn a_link_and_a_recovery_key_outlive_their_welcomes() {
    let mut world = world_with_checkpoints(1);
    let (ann, key) = world.add_user();
    let [bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let link = invite_for(&mut world, ann, group, Role::Editor, 183);
    world.save(ann, group, "old");
    age(&mut world, ann, group);
    [ann, bob].into_iter().for_each(|device| world.destroy(device));

    let joining = accept(&mut world, cat, &link);
    world.await_outcome(cat, joining).unwrap();
    world.await_key(cat, group, "old");
    world.kill(cat);
    let found = world.add_device(Enrolment::Recover(key));
    world.await_key(found, group, "old");
    assert!(is_trimmed(&mut world, group));
}

#[test]
fn a_removed_device_is_told_so_and_handed_nothing() {
    let mut world = world_with_checkpoints(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob, cat]);
    world.save(bob, group, "saved before");
    world.kill(bob);
    world.commit(ann, group, world.removing(bob));
    age(&mut world, ann, group);
    world.save(ann, group, "later");
    world.watch(move |packet| {
        if let Message::ToDevice(ToDevice::Epoch { reply, .. }) = &packet.message
            && packet.to == bob.into()
        {
            let is_content = matches!(
                reply,
                EpochReply::Trimmed { checkpoint: Some(_), .. }
                    | EpochReply::Welcome { .. }
                    | EpochReply::Epochs { .. }
            );
            assert!(!is_content, "{reply:?}");
        }
    });
    world.start(bob);
    world.open(bob, group);
    world.run_until("it knows", |world| world.group(bob, group).unwrap().status == Status::Removed);
    world.settle();
    assert!(
        !world.board(bob, group).contains_key("later")
            && world.board(cat, group).contains_key("saved before")
    );

    world.stop_tampering();
    world.commit(ann, group, world.adding(&[bob]));
    world.await_key(bob, group, "later");
    world.settle();
}

#[test]
fn a_device_that_was_removed_and_added_again_meanwhile_gets_back_in() {
    for is_added_before_the_checkpoint in [true, false] {
        let mut world = world_with_checkpoints(1);
        let [ann, bob, cat] = world.add_users();
        let group = world.group_of(ann, &[bob, cat]);
        world.kill(bob);
        world.commit(ann, group, world.removing(bob));
        if is_added_before_the_checkpoint {
            world.commit(ann, group, world.adding(&[bob]));
        }
        age(&mut world, ann, group);
        if !is_added_before_the_checkpoint {
            world.commit(ann, group, world.adding(&[bob]));
        }
        world.save(ann, group, "later");
        [ann, cat].into_iter().for_each(|device| world.kill(device));
        world.start(bob);
        world.await_key(bob, group, "later");
        world.save(bob, group, "back");
        world.settle();
    }
}

#[test]
fn a_checkpoint_does_not_let_back_a_thief_whom_a_rotation_shut_out() {
    let mut world = world_with_checkpoints(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    rotate(&mut world, bob, group, 1);
    let thief = world.copy_device(bob);
    world.kill(thief);
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(
            Request::Submit { .. } | Request::Epoch { request: EpochRequest::Accept { .. }, .. },
        )) if packet.from == thief.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.save(ann, group, "before");
    rotate(&mut world, bob, group, 1);
    world.kill(bob);
    age(&mut world, ann, group);
    world.save(ann, group, "later");
    world.start(thief);
    world.open(thief, group);
    world.run_for(seconds(30));
    assert!(is_trimmed(&mut world, group));
    assert_eq!(world.epoch(thief, group), world.epoch(ann, group));
    assert_eq!(world.board(thief, group).into_keys().collect::<Vec<_>>(), ["before"]);

    // As a backup, which asks for a new leaf.
    world.stop_tampering();
    world.await_key(thief, group, "later");
    world.settle();
}

#[test]
fn a_change_whose_outcome_was_dropped_is_not_made_twice() {
    let mut world = world_with_checkpoints(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.promote(ann, group, bob);
    world.tamper(move |packet| match &packet.message {
        Message::ToDevice(ToDevice::Epoch { .. }) if packet.to == bob.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
    let adding = world.change(bob, group, world.adding(&[cat]));
    world.run_until("another commits it", |world| world.roster(ann, group).len() == 3);
    world.kill(bob);
    world.stop_tampering();
    world.commit(ann, group, world.removing(cat));
    rotate(&mut world, ann, group, INTENT_WINDOW_EPOCHS as usize);
    age(&mut world, ann, group);
    world.start(bob);
    world.await_outcome(bob, adding).unwrap();
    world.settle();
    world.assert_members(group, &[ann, bob]);
}

#[test]
fn relays_with_empty_and_old_disks_start_from_a_checkpoint_and_enforce_what_they_missed() {
    let mut world = world_with_checkpoints(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob, cat]);
    world.save(cat, group, "old");
    world.run_for(seconds(2));
    [bob, cat].into_iter().for_each(|device| world.kill(device));
    world.prefer_relay(ann, relay(0));
    world.kill(relay(3));
    world.commit(ann, group, world.removing(cat));
    age(&mut world, ann, group);
    world.save(ann, group, "later");
    world.start(relay(3));
    world.wipe(relay(4));
    world.start(relay(4));
    world.run_until("both have recovered", |world| {
        world.has_recovered(relay(3)) && world.has_recovered(relay(4))
    });
    assert!(world.skips().checkpoints_sent_to_relays >= 4);

    [0, 1].into_iter().for_each(|seat| world.kill(relay(seat)));
    for (device, seat) in [(bob, 4), (cat, 3)] {
        world.prefer_relay(device, relay(seat));
        world.start(device);
        world.open(device, group);
    }
    world.await_key(bob, group, "later");
    world.commit(bob, group, Change::Rotate);
    world.run_until("it knows", |world| !world.is_member(cat, group));
    world.settle();
    assert!(!world.board(cat, group).contains_key("later") && world.board(bob, group).contains_key("old"));
}

#[test]
fn a_rotation_asked_for_before_a_removal_strands_nobody_after_the_return() {
    let mut world = world_with_checkpoints(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let held = Rc::new(RefCell::new(None));
    let (slot, is_holding) = (held.clone(), Rc::new(Cell::new(true)));
    let holds = is_holding.clone();
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { topic: Topic::Intents(_), records, .. }))
            if packet.from == bob.into() && holds.get() =>
        {
            slot.borrow_mut().get_or_insert_with(|| records.iter().next().unwrap().to_vec());
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    let rotation = world.change(bob, group, Change::Rotate);
    world.run_for(ms(100));
    world.kill(bob);
    world.commit(ann, group, world.removing(bob));
    world.start(bob);
    world.await_outcome(bob, rotation).unwrap_err();
    world.commit(ann, group, world.adding(&[bob]));
    world.run_for(seconds(5));
    world.assert_members(group, &[ann, bob]);

    // Its author commits it, and so leaves its standby in the roster.
    is_holding.set(false);
    world.kill(ann);
    let (before, record) = (world.epoch(bob, group), held.take().unwrap());
    world.act(bob, |core| core.with_membership(|_, host| host.post(Topic::Intents(group), record.into())));
    world.run_until("it is committed", |world| world.epoch(bob, group) > before);
    world.kill(bob);
    world.start(ann);
    age(&mut world, ann, group);
    world.save(ann, group, "later");
    world.kill(ann);
    world.start(bob);
    world.await_key(bob, group, "later");
}

#[test]
fn copies_of_a_device_do_not_keep_each_other_making_checkpoints() {
    for seed in 0..8 {
        let mut world = World::new(seed);
        world.device_config.membership.checkpoint_every = 2;
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        world.destroy(bob);
        let copies = [(); 4].map(|()| world.copy_device(ann));
        copies.into_iter().zip(RelayId::ALL).for_each(|(copy, relay)| world.prefer_relay(copy, relay));
        for title in ["one", "two"] {
            world.commit(ann, group, Change::SetTitle { title: title.into() });
        }
        world.run_for(seconds(120));
        assert!(world.epoch(ann, group) < 16, "seed {seed}: {} epochs", world.epoch(ann, group));
    }
}

#[test]
fn a_device_that_was_away_learns_that_the_group_is_deleted() {
    let mut world = world_with_checkpoints(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.kill(bob);
    age(&mut world, ann, group);
    world.commit(ann, group, Change::Delete);
    world.start(bob);
    world.open(bob, group);
    world.run_until("it knows", |world| world.group(bob, group).unwrap().status == Status::Deleted);
    assert!(is_trimmed(&mut world, group));
}

#[test]
fn a_change_asked_before_a_skip_to_a_checkpoint_undoes_nothing_that_was_skipped() {
    for is_past_window in [false, true] {
        let mut world = world_with_checkpoints(1);
        let [ann, bob, cat, dan] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        world.promote(ann, group, bob);
        rotate(&mut world, bob, group, 1);
        world.isolate(bob);
        let [stale, harmless] = [cat, dan].map(|user| world.change(bob, group, world.adding(&[user])));
        world.run_for(seconds(1));
        world.kill(bob);
        world.heal();
        world.commit(ann, group, world.adding(&[cat]));
        world.commit(ann, group, world.removing(cat));
        let removed_in = world.epoch(ann, group);
        while is_past_window && world.epoch(ann, group) <= removed_in + INTENT_WINDOW_EPOCHS {
            world.commit(ann, group, Change::Rotate);
        }
        age(&mut world, ann, group);
        world.start(bob);
        assert!(world.await_outcome(bob, stale).is_err());
        let outcome = world.await_outcome(bob, harmless);
        assert!(world.skips().devices_resumed > 0);
        assert_eq!(outcome.is_err(), is_past_window, "{outcome:?}");
        world.assert_members(group, &[ann, bob, dan][..if is_past_window { 2 } else { 3 }]);
    }
}

fn is_trimmed(world: &mut World, group: GroupId) -> bool {
    let first_certificate = [b"C", &group.0[..], &[0]].concat();
    world.nodes().into_iter().all(|node| world.store(node).get(&first_certificate).is_none())
}

/// The holder has its link's seat, but no turn, until relays have dropped the epochs that it was following.
#[test]
fn a_links_holder_that_has_to_start_again_is_not_told_that_the_link_is_bad() {
    let mut world = world_with_checkpoints(1);
    let [ann, cat, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let link = invite_for(&mut world, ann, group, Role::Editor, 183);
    let may_fetch = Rc::new(Cell::new(false));
    let flag = may_fetch.clone();
    world.tamper(move |packet| {
        let Message::ToRelay(ToRelay::Request(request)) = &packet.message else { return Fate::Deliver };
        let is_fetch = matches!(request, Request::Epoch { request: EpochRequest::Fetch { .. }, .. });
        let is_held = matches!(request, Request::Submit { .. }) || is_fetch && !flag.get();
        if is_held && packet.from == cat.into() { Fate::Drop } else { Fate::Deliver }
    });
    let joining = accept(&mut world, cat, &link);
    world.run_for(seconds(5));
    world.isolate(cat);
    world.reset_connections(cat);
    age(&mut world, ann, group);
    assert!(is_trimmed(&mut world, group));
    world.heal();
    world.run_for(seconds(15));
    may_fetch.set(true);
    world.run_for(seconds(10));
    world.stop_tampering();
    world.await_outcome(cat, joining).unwrap();
}

/// A Welcome seats everyone but its committer, who needs the epoch itself.
#[test]
fn a_liar_cannot_make_a_committer_that_has_crashed_skip_its_own_checkpoint() {
    // One of these makes Ann's epoch the first that relays keep.
    for earlier in 0..4 {
        let mut world = world_with_checkpoints(1);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        world.prefer_relay(ann, relay(1));
        world.prefer_relay(bob, relay(1));
        world.run_for(seconds(20));
        rotate(&mut world, bob, group, earlier);
        world.kill(bob);
        let has_proposed = Rc::new(Cell::new(false));
        let flag = has_proposed.clone();
        world.tamper(move |packet| {
            if let Message::ToRelay(ToRelay::Request(Request::Epoch { request, .. })) = &packet.message {
                flag.set(flag.get() || matches!(request, EpochRequest::Accept { .. }));
            }
            if flag.get() && packet.to == ann.into() { Fate::Drop } else { Fate::Deliver }
        });
        world.change(ann, group, Change::Rotate);
        world.run_until("it has proposed", |_| has_proposed.get());
        world.run_for(seconds(1));
        world.kill(ann);
        world.start(bob);
        world.run_for(seconds(5));
        world.save(bob, group, "in her epoch");
        RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, 91 * DAY_S, ms(0)));
        world.run_for(seconds(1));
        rotate(&mut world, bob, group, 1);
        world.kill(bob);

        // Relay 0 answers as if she had asked for a dropped epoch.
        world.stop_tampering();
        world.distrust(relay(0));
        world.tamper(|packet| {
            if let Message::ToRelay(ToRelay::Request(Request::Epoch { request, .. })) = &mut packet.message
                && let EpochRequest::Fetch { from, .. } = request
                && packet.to.relay() == Some(relay(0))
            {
                *from -= 1;
            }
            Fate::Deliver
        });
        world.prefer_relay(ann, relay(0));
        world.start(ann);
        world.await_key(ann, group, "in her epoch");
        assert_eq!(world.skips().devices_resumed, 0, "it has skipped an epoch that relays hold");
        world.settle();
    }
}
