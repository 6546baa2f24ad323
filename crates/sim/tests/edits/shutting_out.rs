//! Every call that shuts someone out keeps the caller's later work from it, and not only a removal or a revocation.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, Host, RecoveryKey, Role};
use tessellate_group::{Action, Intent};
use tessellate_sim::{Dev, World, ms, relay};
use tessellate_wire::device::Request;
use tessellate_wire::{GroupId, RelayId, Topic};

use crate::own_removals::{count_readable, write_every_kind};
use crate::{await_key, move_to, request_from, team};

/// Ann, her recovery key, and a group that has Bob as its other admin.
fn with_a_key(world: &mut World) -> (Dev, RecoveryKey, Dev, GroupId) {
    let ((ann, key), [bob]) = (world.add_user(), world.add_users());
    let group = world.group_of(ann, &[bob]);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
    (ann, key, bob, group)
}

/// The titles that the device sends from now on under a key of this epoch or an earlier one.
fn count_titles(world: &mut World, device: Dev, group: GroupId, last: u64) -> Rc<Cell<usize>> {
    let is_readable =
        move |intent: &Intent| matches!(intent.action(), Action::SetTitle { epoch, .. } if *epoch <= last);
    world.meter_or_none(move |packet| match request_from(packet, device) {
        Some(Request::Submit { topic: Topic::Intents(_), records, .. }) => {
            let intents = records.iter().filter_map(|it| Intent::parse(group, it).ok());
            intents.filter(is_readable).count()
        }
        _ => 0,
    })
}

fn rest(world: &mut World, device: Dev, is_offline: bool) {
    world.run_for(Duration::from_secs(10));
    if is_offline {
        world.isolate(device);
        world.run_for(Duration::from_secs(10));
    }
}

#[test]
fn a_replaced_recovery_key_opens_nothing_that_was_written_after_the_call() {
    for is_offline in [false, true] {
        let mut world = World::new(1);
        let (ann, key, bob, group) = with_a_key(&mut world);
        rest(&mut world, ann, is_offline);
        let epoch = world.group(ann, group).unwrap().epoch;
        let readable = [count_readable(&mut world, ann, group), count_titles(&mut world, ann, group, epoch)];
        let replaced = world.act(ann, |core| {
            core.with_membership(|groups, host| {
                let new = key.successor(host.rng())?;
                groups.replace_recovery_key(host, &key, &new)
            })
        });
        write_every_kind(&mut world, ann, group);
        let renamed = world.change(ann, group, Change::SetTitle { title: "secret".into() });
        world.heal();
        [replaced.unwrap(), renamed].into_iter().for_each(|it| _ = world.await_outcome(ann, it).unwrap());
        await_key(&mut world, bob, group, "paste");
        assert_eq!(readable.map(|it| it.get()), [0, 0], "records and titles, offline: {is_offline}");
    }
}

#[test]
fn a_deleted_accounts_other_device_gets_nothing_that_was_written_after_the_call() {
    for is_offline in [false, true] {
        let mut world = World::new(1);
        let (ann, key, bob, group) = with_a_key(&mut world);
        let phone = world.link_device(ann);
        world.run_until("it has joined", |world| world.is_member(phone, group));
        world.open(phone, group);
        rest(&mut world, ann, is_offline);
        let readable = count_readable(&mut world, ann, group);
        let deleted = world.delete_account(ann, &key).unwrap();
        world.set(ann, group, "secret", "1");
        let renamed = world.try_change(ann, group, Change::SetTitle { title: "secret".into() });
        world.heal();
        world.await_outcome(ann, deleted).unwrap();
        await_key(&mut world, bob, group, "secret");
        assert_eq!(readable.get(), 0, "offline: {is_offline}");
        assert!(renamed.is_err(), "a title would be sealed before the phone goes");
    }
}

#[test]
fn a_deletion_of_the_account_lets_an_earlier_add_make_its_snapshot() {
    let mut world = World::new(1);
    let ((ann, key, _, group), [guest]) = (with_a_key(&mut world), world.add_users());
    rest(&mut world, ann, true);
    ["deleted", "kept"].into_iter().for_each(|value| _ = world.set(ann, group, "key", value));
    let added = world.change(ann, group, Change::Add { users: vec![world.user(guest)], role: Role::Admin });
    let deleted = world.delete_account(ann, &key).unwrap();
    world.heal();
    [added, deleted].into_iter().for_each(|it| _ = world.await_outcome(ann, it).unwrap());
}

/// All five lose power again and again, each time before they can answer. None is ever without the others.
#[test]
fn a_remover_takes_no_loss_of_its_connection_for_the_loss_of_a_majority() {
    for (seed, up_ms) in [(1, 300), (2, 400), (3, 500), (4, 600)] {
        let mut world = World::new(seed);
        let ([ann, eve], group) = team(&mut world);
        move_to(&mut world, eve, relay(0));
        world.run_for(Duration::from_secs(10));
        let readable = count_readable(&mut world, ann, group);
        let change = world.change(ann, group, Change::Remove { user: world.user(eve) });
        let edit = world.set(ann, group, "secret", "1");
        for round in 0..10 {
            RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
            world.prefer_relay(ann, relay(round % 2));
            world.run_for(ms(500));
            RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
            world.run_for(ms(up_ms));
        }
        world.await_outcome(ann, change).unwrap();
        world.run_until("it is saved", |world| world.is_saved(edit));
        assert_eq!(readable.get(), 0, "seed {seed}");
    }
}

#[test]
fn a_power_cut_makes_no_reader_forget_a_removal() {
    for seed in 0..8 {
        let mut world = World::new(seed);
        let ([ann, bob, eve], group) = team(&mut world);
        world.run_for(Duration::from_secs(10));
        let epoch = world.commit(ann, group, Change::Remove { user: world.user(bob) }).epoch;
        world.run_for(Duration::from_secs(1));
        world.isolate(eve);
        world.power_off(eve);
        world.start(eve);
        assert_eq!(world.group(eve, group).unwrap().epoch, epoch, "seed {seed}");
    }
}
