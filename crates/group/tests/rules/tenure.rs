//! A user's joining outlasts its devices, and ends with its removal.

use tessellate_group::Role::*;
use tessellate_group::*;

use crate::world::*;

/// The user has no seat in between if there is a gap.
fn replace_device(world: &mut World, old: Who, has_gap: bool) -> Who {
    let device = Device::of_user(&world.user_keys[&world.user(old)], &mut world.rng);
    let new = world.adopt(device);
    let mut steps = [Action::AddDevice(world.package(new)), Action::RemoveDevice(world.id(old))];
    steps.rotate_left(has_gap.into());
    steps.into_iter().for_each(|step| assert_eq!(world.decide(FOUNDER, step), COMMITTED));
    new
}

fn outlast_the_rosters_memory(world: &mut World) {
    for _ in 0..=INTENT_WINDOW_EPOCHS {
        world.decide(FOUNDER, Action::ShareKeys(Vec::new()));
    }
}

#[test]
fn older_rules_prove_a_writers_joining_and_newer_ones_keep_everyones() {
    let mut world = World::under(BASE_RULES, 1);
    let [editor, viewer, returner] = [Editor, Viewer, Editor].map(|role| {
        let who = world.new_user();
        let add = world.add(who, role);
        world.commit(FOUNDER, &[add]);
        who
    });
    world.decide(FOUNDER, Action::RemoveUser(world.user(returner)));
    let add = world.add(returner, Editor);
    world.commit(FOUNDER, &[add]);
    let joined =
        |world: &World| [editor, viewer, returner].map(|who| world.roster().joined(world.user(who)).unwrap());
    let second = replace_device(&mut world, editor, false);
    let third = replace_device(&mut world, second, false);
    let returners = replace_device(&mut world, returner, false);
    assert_eq!(joined(&world), [1, 2, 5]);
    outlast_the_rosters_memory(&mut world);
    assert_eq!((world.roster().oldest_rules(), joined(&world)), (BASE_RULES, [1, 2, 5]));

    world.with_member(FOUNDER, |member, _| member.use_rules_up_to(RULES_VERSION));
    world.decide(FOUNDER, Action::AcceptRules(RULES_VERSION));
    let newest = [third, viewer, returners].map(|old| replace_device(&mut world, old, true));
    assert_eq!(joined(&world), [1, 2, 5]);
    world.decide(FOUNDER, Action::RemoveUser(world.user(editor)));
    let add = world.add(newest[0], Editor);
    world.commit(FOUNDER, &[add]);
    assert_eq!(joined(&world), [world.roster().epoch(), 2, 5]);
}
