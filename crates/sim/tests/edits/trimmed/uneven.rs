//! A refilled node dates all its trims alike, so it keeps records where its peers keep a snapshot.

use tessellate_sim::{Dev, World, ms, relay};
use tessellate_wire::{GroupId, NodeId, RelayId, Topic};

use super::undoing::{has_edit, open, spoil};
use super::{pass_hours, snapshot, world};
use crate::snapshots::{absent_viewer, trimmed_at, write};
use crate::{await_key, team};

/// Relay 2 has all the records, and the others a right snapshot and the records since. Returns two writers and two viewers.
fn lose_an_edit() -> (World, [Dev; 4], GroupId) {
    let mut world = world(2, |_| {});
    let ([ann, bob], group) = team(&mut world);
    let [objector, other] = [(); 2].map(|()| absent_viewer(&mut world, ann, group));
    world.set(ann, group, "early", "1");
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 20);
    spoil(&mut world, &[ann, bob], group);
    write(&mut world, ann, group, 40);
    snapshot(&mut world, ann, group);
    for signer in [ann, bob] {
        world.act(signer, |core| core.waive_audit(group.first_board()));
    }
    world.wipe(relay(2));
    world.start(relay(2));
    world.run_for(ms(60_000));
    pass_hours(&mut world, 5);
    assert_eq!(RelayId::ALL.map(|at| trimmed_at(&mut world, at, group) > 0), [true, true, false, true, true]);
    (world, [ann, bob, objector, other], group)
}

fn undo(world: &mut World, devices: [Dev; 4], group: GroupId, seats: [usize; 4]) {
    for (device, seat) in devices.into_iter().zip(seats) {
        world.restart(device);
        world.prefer_relay(device, relay(seat));
        world.run_for(ms(5_000));
        open(world, device, group);
    }
    let [.., objector, other] = devices;
    assert!(!has_edit(world, other, group), "the snapshot is right");
    world.recover(objector, group);
    [objector, other].into_iter().for_each(|device| await_key(world, device, group, "early"));
    world.settle();
}

#[test]
fn an_heir_that_begins_where_its_peers_do_keeps_the_snapshot_which_its_keeper_did_not_need() {
    let (mut world, devices, group) = lose_an_edit();
    let [keeper, heir] = [0, 1].map(|number| NodeId { relay: relay(2), number });
    world.move_shards(relay(2), &[1]);
    world.jump_clock(heir, 25 * 3600, ms(0));
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.isolate(keeper);
    world.run_until("it begins where its peers do", |world| {
        world.store(heir).logs(&Topic::Board(group.first_board())).iter().any(|log| log.base.position > 0)
    });
    world.end_faults();
    world.run_until("it has moved", |world| world.has_handed_over(relay(2)));
    world.run_for(ms(20_000));
    undo(&mut world, devices, group, [2; 4]);
}

#[test]
fn writers_undo_a_snapshot_together_at_relays_that_keep_different_starts() {
    for seats in [[0, 2, 0, 2], [2, 0, 2, 0], [0, 2, 2, 0]] {
        let (mut world, devices, group) = lose_an_edit();
        undo(&mut world, devices, group, seats);
    }
}
