//! Versions in object storage.

use tessellate_sim::{Setup, World};
use tessellate_wire::RelayId;

use super::{save, sync, view};
use crate::team;

#[test]
fn a_version_is_read_from_the_bucket() {
    let mut world = World::with(Setup { buckets: RelayId::ALL.into(), ..Setup::new(1) });
    let ([ann, bob], group) = team(&mut world);
    world.set(ann, group, "colour", "red");
    world.settle();
    let version = save(&mut world, ann, group).unwrap();
    world.run_for(std::time::Duration::from_secs(8));
    world.nodes().into_iter().for_each(|node| world.restart(node));
    world.settle();
    sync(&mut world, bob, group);
    assert_eq!(view(&mut world, bob, group, version)["colour"], "red");
    assert_eq!(RelayId::ALL.map(|relay| world.bucket(relay).gets).iter().sum::<usize>(), 1);
}
