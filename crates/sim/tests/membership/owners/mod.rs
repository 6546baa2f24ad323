//! Groups that a company owns.

mod deletion;
mod ended_users;
mod limits;
mod offboarding;
mod stale_calls;

use tessellate_device::membership::{Change, Enrolment, Error, Role, Status};
use tessellate_group::Reason;
use tessellate_sim::{Dev, Setup, World, ms, relay};
use tessellate_wire::{Features, GroupId, RelayId};

use crate::support::{DAY_S, Membership, refused, seconds};

/// Its board is closed everywhere.
fn owned_group(world: &mut World, admin: Dev, owner: Dev, editors: &[Dev]) -> GroupId {
    let users = [owner].into_iter().chain(editors.iter().copied()).map(|device| world.user(device));
    let users = Vec::from_iter(users);
    let lookups = world.act(admin, |core| {
        core.with_membership(|groups, _| Vec::from_iter(users.iter().map(|user| groups.look_up(*user))))
    });
    world.run_until("the users are looked up", |_| lookups.iter().all(|lookup| lookup.is_answered()));
    let editors = Vec::from_iter(lookups[1..].iter().map(|lookup| (lookup.clone(), Role::Editor)));
    let created = world.act(admin, |core| {
        core.with_membership(|groups, host| groups.create_owned_group(host, "", &lookups[0], &editors))
    });
    let (group, change) = created.unwrap();
    world.await_outcome(admin, change).unwrap();
    group
}

fn pass_days(world: &mut World, days: i64) {
    RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, days * DAY_S, seconds(0)));
    world.devices().into_iter().for_each(|device| world.jump_clock(device, days * DAY_S, seconds(0)));
    world.run_for(seconds(45));
}

fn await_status(world: &mut World, device: Dev, group: GroupId, status: Status) {
    let what = format!("{device:?} is {status:?}");
    world.run_until(&what, |world| world.group(device, group).is_some_and(|info| info.status == status));
}

#[test]
fn no_admin_removes_or_demotes_the_owner() {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let (group, user) = (owned_group(&mut world, ann, company, &[bob]), world.user(company));
    world.assert_members(group, &[ann, bob, company]);
    for change in [Change::Remove { user }, Change::SetRole { user, role: Role::Editor }] {
        let change = world.change(ann, group, change);
        assert_eq!(world.await_outcome(ann, change), refused(Reason::Owner));
    }
    let taking = world.try_change(ann, group, Change::SetOwner { user: world.user(ann) });
    assert_eq!(taking, Err(Error::Refused(Reason::NotOwner.into())));
    let owners = world.roster(bob, group).into_iter().filter(|member| member.is_owner);
    assert_eq!(Vec::from_iter(owners.map(|member| member.user)), [user]);
    world.settle();
}

#[test]
fn an_older_group_takes_an_owner_once_the_feature_is_on() {
    let mut world = World::with(Setup { features: Features::SAFEGUARDS, ..Setup::new(1) });
    let [ann, bob, cat] = world.add_users();
    let (company, key) = world.add_user();
    world.await_accounts(&[company]);
    world.destroy(company);
    let (group, user) = (world.group_of(ann, &[bob, cat]), key.user());
    world.save(bob, group, "old");
    world.install_release(cat, 5);
    let early = world.try_change(ann, group, Change::SetOwner { user }).unwrap_err();
    assert!(early.to_string().contains("`teams`"), "{early}");

    world.turn_on(Features::TEAMS).unwrap();
    world.run_for(seconds(10));
    let by_editor = world.change(bob, group, Change::SetOwner { user });
    assert_eq!(world.await_outcome(bob, by_editor), refused(Reason::NotAllowed));
    assert!(world.roster(bob, group).iter().all(|member| member.user != user));
    world.commit(ann, group, Change::SetOwner { user });
    world.run_until("the old release is told", |world| world.group(cat, group).unwrap().needs_upgrade);
    world.restart(cat);
    world.run_until("it sees the owner", |world| world.group(cat, group).unwrap().owner == Some(user));

    [ann, bob, cat].into_iter().for_each(|device| world.kill(device));
    let recovered = world.add_device(Enrolment::Recover(key));
    world.await_key(recovered, group, "old");
}

#[test]
fn an_unknown_user_becomes_no_owner() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let (group, user) = (world.group_of(ann, &[]), tessellate_wire::UserId([7; 32]));
    let epoch = world.epoch(ann, group);
    let change = world.change(ann, group, Change::SetOwner { user });
    assert!(world.await_outcome(ann, change).unwrap_err().0.contains("has published keys"));
    assert_eq!(world.epoch(ann, group), epoch);
}

#[test]
fn no_snapshot_waits_for_an_absent_owner() {
    let mut setup = Setup::new(1);
    (setup.limits.snapshot_after_records, setup.limits.trim_grace_s) = (20, 1);
    let mut world = World::with(setup);
    let [ann, company] = world.add_users();
    world.kill(company);
    let group = owned_group(&mut world, ann, company, &[]);
    world.open(ann, group);
    (0..40).for_each(|nth| world.save(ann, group, &format!("key {}", nth % 2)));
    let topic = tessellate_wire::Topic::of_group(group);
    world.run_until("every relay has trimmed the board", |world| {
        world
            .nodes()
            .into_iter()
            .all(|node| world.store(node).logs(&topic).iter().any(|span| span.base.position > 0))
    });
    world.start(company);
    world.await_key(company, group, "key 1");
    world.settle();
}

#[test]
fn edits_cost_no_more_messages_in_an_owned_group() {
    let [plain, owned] = [false, true].map(|is_owned| {
        let mut setup = Setup::new(1);
        setup.limits.snapshot_after_records = 100;
        let mut world = World::with(setup);
        let [ann, bob, company] = world.add_users();
        world.kill(company);
        let group = if is_owned {
            owned_group(&mut world, ann, company, &[bob])
        } else {
            world.group_of(ann, &[bob])
        };
        for (device, seat) in [(ann, 0), (bob, 1)] {
            world.prefer_relay(device, relay(seat));
            world.open(device, group);
        }
        world.run_for(seconds(30));
        let messages = world.meter(|_| 1);
        for nth in 0..300 {
            world.set([ann, bob][nth % 2], group, &format!("key {nth}"), "value");
            world.run_for(ms(100));
        }
        messages.get()
    });
    eprintln!("{plain} messages without an owner, and {owned} with one");
    assert!(owned * 100 <= plain * 103);
}
