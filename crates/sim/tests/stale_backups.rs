//! What teams' histories find a backup to do.

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Ask, History, World, ms};

#[test]
#[should_panic(expected = "BackupRepeatsChange")]
fn a_backup_does_not_carry_out_an_add_that_gave_way_to_a_removal() {
    let mut world = World::new(1);
    let [ann, bob, dan] = world.add_users();
    let space = world.group_of(ann, &[bob]);
    let mut history = History::begin(&mut world, space);
    history.write(&mut world, ann, space.first_board());
    history.erase(&mut world, ann, space.first_board());
    history.pass(&mut world, ms(2_000));
    world.isolate(ann);
    let add = Change::Add { users: vec![world.user(dan)], role: Role::Editor };
    history.ask(&mut world, ann, Ask::Change(space, add));
    history.back_up(&mut world, ann);
    // The add gives way, and then the last admin's leave is refused.
    for change in [Change::Leave, Change::Remove { user: world.user(bob) }] {
        history.ask(&mut world, ann, Ask::Change(space, change));
    }
    history.assert_sound(&mut world);
}
