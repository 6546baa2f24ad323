//! Records that wait on a device are not written or sent over and over.

use std::time::Duration;

use tessellate_device::membership::Role;
use tessellate_sim::{World, ms, relay};
use tessellate_wire::Topic;

use crate::{add_member, pin, team};

#[test]
fn a_newcomer_writes_little_more_than_it_reads_although_records_wait_behind_large_edits() {
    let mut world = World::new(1);
    let ([ann, absent], group) = team(&mut world);
    world.kill(absent);
    for pair in 0..30 {
        for bytes in [60_000, 40_000] {
            let edit = world.set(ann, group, &format!("{pair} {bytes}"), &"x".repeat(bytes));
            world.run_until("it is saved", |world| world.is_saved(edit));
        }
    }
    let newcomer = add_member(&mut world, ann, group, 0, Role::Viewer);
    world.open(newcomer, group);
    world.run_until("it is synced", |world| {
        world.device(newcomer).board_status(group.first_board()).is_synced
    });
    assert_eq!(world.board(newcomer, group).len(), 60);
    let times = world.disk_history(newcomer).len() as f64 / 3e6;
    assert!(times < 5.0, "it has written the edits {times:.1} times");
}

#[test]
fn a_start_hands_in_nothing_of_a_closed_board_that_the_relay_holds() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    [ann, bob].into_iter().for_each(|device| pin(&mut world, device, relay(0)));
    world.run_for(Duration::from_secs(10));
    for writer in [ann; 20].into_iter().chain([bob]) {
        let edit = world.set(writer, group, "key", "1");
        world.run_until("it is saved", |world| world.is_saved(edit));
        world.run_for(ms(200));
    }
    world.close(bob, group);
    world.kill(ann);
    let owner = world.federation().owner(relay(0), group.shard());
    let records = |world: &mut World| -> u64 {
        world
            .store(owner)
            .logs(&Topic::Board(group.first_board()))
            .iter()
            .map(|span| span.head.position)
            .sum()
    };
    let before = records(&mut world);
    for _ in 0..3 {
        world.kill(bob);
        world.run_for(Duration::from_secs(60));
        world.start(bob);
        world.run_for(Duration::from_secs(10));
    }
    assert!(records(&mut world) - before <= 3, "others' records are stored again");
}
