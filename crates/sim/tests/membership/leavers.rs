//! A user who has left can return by a link that is still open, but only by asking after the leave.

use tessellate_device::membership::{Change, Host, InviteLink, LinkTerms, Role};
use tessellate_group::Reason;
use tessellate_sim::{Dev, World};
use tessellate_wire::{GroupId, encode};

use crate::invites::accept;
use crate::revoking::linked;
use crate::support::{Membership, refused, seconds};

fn with_a_lasting_link() -> (World, [Dev; 2], GroupId, InviteLink) {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    let terms = LinkTerms { outlasts_leavers: true, ..LinkTerms::default() };
    let created = world.act(ann, |core| {
        core.with_membership(|groups, host| {
            groups.create_invite_with(host, group, Role::Editor, seconds(3600), terms)
        })
    });
    let (link, change) = created.unwrap();
    world.await_outcome(ann, change).unwrap();
    (world, [ann, bob], group, link)
}

fn join(world: &mut World, device: Dev, link: &InviteLink) {
    let change = accept(world, device, link);
    world.await_outcome(device, change).unwrap();
}

#[test]
fn a_join_that_has_waited_in_a_backup_or_on_another_device_undoes_no_leave() {
    for (is_backup, error_s) in [(true, 0), (false, 0), (false, 3600), (false, -3600)] {
        let (mut world, [ann, bob], group, link) = with_a_lasting_link();
        let stale = if is_backup { world.copy_device(bob) } else { linked(&mut world, bob) };
        world.isolate(stale);
        world.jump_clock(stale, error_s, seconds(0));
        let waiting = accept(&mut world, stale, &link);
        world.run_for(seconds(2));
        world.kill(stale);
        world.heal();
        join(&mut world, bob, &link);
        world.commit(bob, group, Change::Leave);
        world.start(stale);
        let outcome = world.await_outcome(stale, waiting);
        world.run_for(seconds(10));
        assert_eq!(world.roster(ann, group).len(), 1, "the user is back in");
        assert_eq!(outcome, refused(Reason::Superseded));
        join(&mut world, stale, &link);
    }
}

#[test]
fn a_join_that_waits_behind_its_own_devices_leave_brings_the_user_back() {
    let (mut world, [ann, bob], group, link) = with_a_lasting_link();
    join(&mut world, bob, &link);
    world.kill(ann);
    let changes = [world.change(bob, group, Change::Leave), accept(&mut world, bob, &link)];
    world.run_for(seconds(5));
    world.restart(bob);
    world.start(ann);
    world.open(ann, group);
    changes.into_iter().for_each(|change| _ = world.await_outcome(bob, change).unwrap());
    world.assert_members(group, &[ann, bob]);
}

#[test]
fn a_device_with_a_slow_clock_joins_after_its_user_has_left() {
    let (mut world, [_, bob], group, link) = with_a_lasting_link();
    let phone = linked(&mut world, bob);
    world.kill(phone);
    join(&mut world, bob, &link);
    world.commit(bob, group, Change::Leave);
    world.run_for(seconds(5));
    world.jump_clock(phone, -3600, seconds(0));
    world.start(phone);
    join(&mut world, phone, &link);
}

#[test]
fn a_join_that_release_0_6_has_stored_is_as_old_as_its_change() {
    for is_stale in [false, true] {
        let (mut world, [_, bob], group, link) = with_a_lasting_link();
        let phone = linked(&mut world, bob);
        world.isolate(phone);
        let early = is_stale.then(|| accept(&mut world, phone, &link));
        world.run_for(seconds(5));
        join(&mut world, bob, &link);
        world.commit(bob, group, Change::Leave);
        world.run_for(seconds(5));
        let waiting = early.unwrap_or_else(|| accept(&mut world, phone, &link));
        world.act(phone, |core| {
            core.with_membership(|_, host| {
                // That release's wishes end before their date.
                let [(key, wish)] = &host.rows().scan_bytes(b"W")[..] else { panic!("it has one wish") };
                let undated = &wish[..wish.len() - encode(&host.own_date()).len()];
                host.rows_mut().put_bytes(key.to_vec(), undated.to_vec());
            })
        });
        world.run_for(seconds(1));
        world.restart(phone);
        world.heal();
        assert_eq!(world.await_outcome(phone, waiting).is_err(), is_stale);
    }
}
