//! The versions that a board gets by itself.

use tessellate_sim::{Fate, World, ms};
use tessellate_wire::device::ToDevice;

use super::{list, read_attachment, restore, stored, sync, view};
use crate::trimmed::{add_attachment, pass_hours, remove_attachment, snapshot, world};
use crate::{message_to, team};

#[test]
fn a_board_that_a_member_erases_is_restored_as_it_was_left_after_its_records_are_gone() {
    let mut world = world(1, |_| {});
    let ([ann, bob], group) = team(&mut world);
    (0..5).for_each(|key| _ = world.set(ann, group, &key.to_string(), "work"));
    world.settle();
    assert_eq!(list(&mut world, ann, group), []);
    let left = world.board(ann, group);
    pass_hours(&mut world, 72);
    sync(&mut world, bob, group);
    let erasing = world.expect_wrong_snapshots(bob, group);
    world.act(bob, |core| core.apply_edit(group.into(), erasing)).unwrap();
    snapshot(&mut world, bob, group);
    pass_hours(&mut world, 48);
    let [version] = &list(&mut world, ann, group)[..] else { panic!("the board has no version") };
    restore(&mut world, ann, group, version.id);
    world.run_until("both have it back", |world| [ann, bob].iter().all(|it| world.board(*it, group) == left));
}

#[test]
fn a_board_is_kept_as_it_was_left_by_a_device_that_is_still_asking_for_the_date() {
    for error_s in [-7_200, 7_200] {
        let mut world = world(5, |_| {});
        let ([ann, bob], group) = team(&mut world);
        world.set(ann, group, "note", "work");
        let attachment = add_attachment(&mut world, ann, group, 1_000);
        pass_hours(&mut world, 2);
        world.tamper(move |packet| match message_to(packet, bob) {
            Some(ToDevice::Date(_)) => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.jump_clock(bob, error_s, ms(0));
        sync(&mut world, bob, group);
        remove_attachment(&mut world, bob, group, attachment);
        world.set(bob, group, "note", "erased");
        world.stop_tampering();
        world.run_until("a command would exit", |world| !world.device(bob).has_upkeep());
        let [version] = &list(&mut world, ann, group)[..] else { panic!("the board has no version") };
        assert_eq!(view(&mut world, ann, group, version.id)["note"], "work");
        assert_eq!(read_attachment(&mut world, ann, group, attachment), Ok(1_000));
    }
}

#[test]
fn a_board_that_is_edited_only_offline_gets_a_version_at_the_next_sync_and_then_no_more() {
    let mut world = world(4, |_| {});
    let ([ann], group) = team(&mut world);
    pass_hours(&mut world, 2);
    world.isolate(ann);
    world.restart(ann);
    world.set(ann, group, "made", "offline");
    world.settle();
    pass_hours(&mut world, 2);
    sync(&mut world, ann, group);
    world.settle();
    let [version] = &list(&mut world, ann, group)[..] else { panic!("it has not got one version") };
    assert_eq!(view(&mut world, ann, group, version.id)["made"], "offline");
}

#[test]
fn writers_that_edit_at_the_same_moments_get_one_version_an_hour_between_them() {
    let mut world = world(2, |_| {});
    let (writers, group) = team::<5>(&mut world);
    let edit_at_once = |world: &mut World| {
        writers.iter().for_each(|writer| _ = world.set(*writer, group, &format!("{writer:?}"), "1"));
        world.run_for(ms(2_000));
        (world.act(writers[0], |core| core.versions(group.into())).unwrap().len(), stored(world, group).len())
    };
    assert_eq!(edit_at_once(&mut world), (0, 0));
    pass_hours(&mut world, 2);
    assert_eq!(edit_at_once(&mut world), (1, 5), "after a pause, none can have heard of another's");
    world.places().into_iter().for_each(|place| world.jump_clock(place, 3500, ms(0)));
    let counts = Vec::from_iter((0..220).map(|_| edit_at_once(&mut world)));
    assert_eq!((counts[40], counts[219]), ((1, 5), (2, 6)), "those who are at work take turns");
}

#[test]
fn versions_thin_out_with_age_and_end_after_ninety_days() {
    let mut world = world(3, |_| {});
    let ([ann], group) = team(&mut world);
    world.set(ann, group, "hours", "0");
    let named = super::save(&mut world, ann, group).unwrap();
    let mut now = 0;
    for hours in [[48; 35], [12; 35], [2; 35]].concat() {
        pass_hours(&mut world, hours);
        now += hours;
        sync(&mut world, ann, group);
        world.set(ann, group, "hours", &now.to_string());
        world.run_for(ms(2_000));
    }
    let versions = list(&mut world, ann, group);
    let newest = versions.last().unwrap().clone();
    assert_eq!(view(&mut world, ann, group, newest.id)["hours"], (now - 2).to_string());
    let aged = |days: std::ops::Range<u64>| {
        versions
            .iter()
            .filter(|it| it.name.is_none() && days.contains(&((newest.unix_s - it.unix_s) / 86_400)))
            .count()
    };
    let counts = [aged(0..1), aged(1..20), aged(30..90)];
    assert!(matches!(counts, [12, 18..=20, 7..=9]), "{counts:?}");

    pass_hours(&mut world, 91 * 24);
    assert_eq!(Vec::from_iter(list(&mut world, ann, group).iter().map(|version| version.id)), [named]);
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 25);
    assert_eq!(stored(&mut world, group).len(), 2, "the named one, and the one of those edits");
}

#[test]
fn a_wrong_clock_hides_no_version() {
    let mut world = world(5, |_| {});
    let ([ann], group) = team(&mut world);
    world.set(ann, group, "note", "work");
    pass_hours(&mut world, 2);
    world.set(ann, group, "note", "erased");
    world.run_until("all is saved", |world| !world.device(ann).has_unsaved_work());
    world.isolate(ann);
    world.jump_clock(ann, 365 * 86_400, ms(0));
    assert_eq!(world.act(ann, |core| core.versions(group.into())).unwrap().len(), 1);
}
