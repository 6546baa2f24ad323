//! An add that is asked for without a connection gets its outcome in the next session.

use tessellate_device::membership::{Change, Role};
use tessellate_sim::World;

use crate::team;

#[test]
fn an_add_that_an_editor_asks_for_before_it_has_connected_is_refused() {
    let mut world = World::new(1);
    let ([_, bob], group) = team(&mut world);
    let [cy] = world.add_users();
    world.settle();
    world.restart(bob);
    let change = world.change(bob, group, Change::Add { users: vec![world.user(cy)], role: Role::Editor });
    world.run_until("it has an outcome", |world| world.outcome(bob, change).is_some());
    assert!(world.outcome(bob, change).unwrap().is_err());
}
