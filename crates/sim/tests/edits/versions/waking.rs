//! Automatic versions by a device whose last sync is old.

use std::time::Duration;

use tessellate_device::membership::Role;
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::GroupId;

use super::{list, sync, view};
use crate::trimmed::{pass_hours, world};
use crate::{add_member, team};

/// Ann sleeps for three days with the board open, and overwrites `old` before her device has noticed anything.
fn sleep_and_edit(stops_clock: bool, meanwhile: impl FnOnce(&mut World, Dev, GroupId)) -> Vec<(u64, String)> {
    let mut world = world(1, |_| {});
    let ([ann, bob], group) = team(&mut world);
    world.set(ann, group, "old", "kept");
    world.settle();
    world.pause(ann);
    world.isolate(ann);
    let pass = |world: &mut World, hours: u32| {
        let span = Duration::from_hours(hours.into());
        for place in world.places() {
            let runs_on = !stops_clock && place == ann.into();
            world.jump_clock(place, span.as_secs() as i64, if runs_on { span } else { ms(0) });
        }
        world.run_for(Duration::from_secs(30));
    };
    pass(&mut world, 2);
    meanwhile(&mut world, bob, group);
    pass(&mut world, 72);
    world.resume(ann);
    world.run_for(ms(300));
    world.set(ann, group, "old", "erased");
    world.heal();
    world.settle();
    let versions = list(&mut world, bob, group);
    let now_s = world.clock(bob.into()).unix_s;
    let mut shown = |id| Vec::from_iter(view(&mut world, bob, group, id).into_values()).join(" ");
    versions.iter().map(|it| ((now_s - it.unix_s + 1800) / 3600, shown(it.id))).collect()
}

#[test]
fn a_laptop_that_wakes_keeps_the_work_that_it_has_missed() {
    for stops_clock in [true, false] {
        let versions = sleep_and_edit(stops_clock, |world, bob, group| {
            sync(world, bob, group);
            world.set(bob, group, "work", "his");
            world.run_for(Duration::from_secs(5));
        });
        let [(72, before), (0, today)] = &versions[..] else { panic!("{versions:?}") };
        assert_eq!((before.as_str(), today.split(' ').count()), ("kept", 2));
    }
}

#[test]
fn one_that_has_missed_nothing_keeps_the_board_from_before_its_edit() {
    for stops_clock in [true, false] {
        assert_eq!(sleep_and_edit(stops_clock, |_, _, _| {}), [(0, "kept".into())]);
    }
}

#[test]
fn an_editor_sees_the_version_that_a_quiet_board_gets_after_it_has_joined() {
    let mut world = world(1, |_| {});
    let ([ann], group) = team(&mut world);
    world.set(ann, group, "note", "work");
    world.settle();
    pass_hours(&mut world, 24);
    sync(&mut world, ann, group);
    let newcomer = add_member(&mut world, ann, group, 1, Role::Editor);
    world.run_for(Duration::from_secs(20));
    world.set(ann, group, "note", "erased");
    world.settle();
    let [version] = &list(&mut world, newcomer, group)[..] else { panic!("the editor sees no version") };
    assert_eq!(view(&mut world, newcomer, group, version.id)["note"], "work");
}

#[test]
fn a_group_that_was_founded_by_a_fast_clock_gets_versions() {
    let mut world = world(1, |_| {});
    let [ann] = world.add_users();
    world.isolate(ann);
    world.jump_clock(ann, 365 * 86_400, ms(0));
    let (group, founding) = world.create_group(ann);
    world.jump_clock(ann, -365 * 86_400, ms(0));
    world.heal();
    world.await_outcome(ann, founding).unwrap();
    world.open(ann, group);
    world.set(ann, group, "note", "work");
    pass_hours(&mut world, 2);
    world.set(ann, group, "note", "erased");
    world.settle();
    let versions = list(&mut world, ann, group);
    assert_eq!(view(&mut world, ann, group, versions.last().expect("it has none").id)["note"], "work");
}
