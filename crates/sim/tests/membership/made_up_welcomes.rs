//! A Welcome must prove that it is to the group that the device knew, or that its link is for. True ones always can.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use rand::SeedableRng;
use tessellate_device::membership::{Change, Role};
use tessellate_group::{EpochValue, Mail};
use tessellate_sim::{Dev, Fate, Message, World, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{Certificate, Choice, EpochReply, Incarnations, Seating, Voted};
use tessellate_wire::{GroupId, RelaySigner, Rng, Topic};

use crate::invites::{accept, ask_for_link, invite};
use crate::support::{Membership, seconds};
use crate::trimming::{age, world_with_checkpoints};

/// Ann leaves the group to a new admin, who has relays drop every epoch so far.
fn pass_to_a_stranger(world: &mut World, ann: Dev, group: GroupId) -> Dev {
    let [stranger] = world.add_users();
    world.commit(ann, group, world.adding(&[stranger]));
    world.await_key(stranger, group, "old");
    world.promote(ann, group, stranger);
    world.commit(stranger, group, world.removing(ann));
    world.destroy(ann);
    age(world, stranger, group);
    world.save(stranger, group, "new");
    stranger
}

fn group_with_bob() -> (World, GroupId, [Dev; 2]) {
    let mut world = world_with_checkpoints(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.save(ann, group, "old");
    world.await_key(bob, group, "old");
    (world, group, [ann, bob])
}

#[test]
fn a_strangers_checkpoint_is_taken_with_nobody_else_online() {
    let (mut world, group, [ann, bob]) = group_with_bob();
    world.kill(bob);
    let stranger = pass_to_a_stranger(&mut world, ann, group);
    world.kill(stranger);
    world.start(bob);
    world.await_key(bob, group, "new");
    world.save(bob, group, "back");
    world.settle();
}

#[test]
fn so_is_a_strangers_welcome_to_a_former_member() {
    let (mut world, group, [ann, bob]) = group_with_bob();
    world.commit(ann, group, world.removing(bob));
    world.run_until("it knows", |world| !world.is_member(bob, group));
    world.kill(bob);
    let stranger = pass_to_a_stranger(&mut world, ann, group);
    world.commit(stranger, group, world.adding(&[bob]));
    world.kill(stranger);
    world.start(bob);
    world.await_key(bob, group, "new");
    world.save(bob, group, "back");
    world.settle();
}

#[test]
fn a_backup_that_arrives_without_the_key_seals_nothing_until_a_member_is_online() {
    let (mut world, group, [ann, bob]) = group_with_bob();
    let backup = world.copy_device(bob);
    world.kill(backup);
    world.commit(bob, group, Change::Rotate);
    world.destroy(bob);
    let stranger = pass_to_a_stranger(&mut world, ann, group);
    let epoch = world.epoch(stranger, group);
    world.kill(stranger);
    world.start(backup);
    world.open(backup, group);
    world.run_until("it has reset the group", |world| world.epoch(backup, group) > epoch);
    world.run_for(seconds(1));
    world.kill(backup);
    world.start(backup);
    world.open(backup, group);
    let edit = world.set(backup, group, "back", "yes");
    world.run_for(seconds(30));
    assert!(!world.is_saved(edit));
    assert_eq!(world.epoch(backup, group), epoch + 1, "it asks for no more keys meanwhile");
    world.start(stranger);
    world.await_key(backup, group, "new");
    world.await_key(stranger, group, "back");
    world.settle();
}

#[test]
fn a_link_takes_a_welcome_that_is_older_than_itself() {
    let (mut world, group, [ann, _]) = group_with_bob();
    let [cat] = world.add_users();
    world.isolate(cat);
    world.commit(ann, group, world.adding(&[cat]));
    world.commit(ann, group, Change::Rotate);
    let (link, made) = ask_for_link(&mut world, ann, group, Role::Editor, 1);
    world.await_outcome(ann, made).unwrap();
    let joining = accept(&mut world, cat, &link);
    world.heal();
    world.await_outcome(cat, joining).unwrap();
    world.await_key(cat, group, "old");
    world.settle();
}

#[test]
fn a_links_holder_enters_no_group_that_three_relays_have_made_up() {
    let (mut world, group, [ann, _]) = group_with_bob();
    let link = invite(&mut world, ann, group, Role::Editor);
    let published = Rc::new(RefCell::new(Vec::new()));
    let seen = published.clone();
    world.watch(move |packet| {
        if let Message::ToRelay(ToRelay::Request(Request::Submit {
            topic: Topic::Keys(_), records, ..
        })) = &packet.message
        {
            for record in records.iter() {
                if let Some(Mail::Packages { packages, .. }) = Mail::in_record(record) {
                    seen.borrow_mut().extend(packages);
                }
            }
        }
    });
    let [cat] = world.add_users();
    world.run_for(seconds(2));
    let package = published.take().into_iter().find(|package| package.device() == Some(world.device_id(cat)));
    let forged = EpochValue::made_up(group, &package.unwrap(), &mut Rng::seed_from_u64(1)).unwrap().to_wire();
    let keys = [0, 1, 2].map(|seat| world.signer(relay(seat)).clone());
    let count = Rc::new(Cell::new(0));
    let (counter, federation) = (count.clone(), world.federation().clone());
    world.tamper(move |packet| {
        if packet.to == cat.into()
            && let Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Welcome { seating, .. }, .. }) =
                &mut packet.message
        {
            let choice = Choice { slot: 1, value: forged.hash(), ..seating.certificate.choice };
            let incarnations = Incarnations::default();
            let vote = |key: &RelaySigner| key.sign(Voted { choice, incarnations }).restated(incarnations);
            let certificate = Certificate { choice, votes: keys.iter().map(vote).collect() };
            assert!(tessellate_consensus::is_valid_certificate(&federation, &certificate));
            let (header, welcome) = (forged.header.clone(), forged.welcome.clone());
            **seating = Seating { certificate, header, welcome };
            counter.set(counter.get() + 1);
        }
        Fate::Deliver
    });
    let joining = accept(&mut world, cat, &link);
    world.run_until("it has been offered one", |_| count.get() > 0);
    world.run_for(seconds(1));
    assert!(!world.is_member(cat, group));
    world.stop_tampering();
    world.await_outcome(cat, joining).unwrap();
    world.await_key(cat, group, "old");
    world.settle();
}
