//! What it costs a device to catch up, and what has to wait meanwhile.

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, World, ms};
use tessellate_wire::device::ToDevice;
use tessellate_wire::{GroupId, Topic};

use crate::blobs::blob_bytes_to;
use crate::snapshots::{absent_viewer, await_trim, world, write};
use crate::synced::is_synced;
use crate::unsafe_work::noise;
use crate::{await_key, message_to, meter, team};

#[test]
#[should_panic(expected = "it has read every value that was overwritten")]
fn a_newcomer_downloads_at_most_thrice_what_the_board_holds() {
    let mut world = World::new(1);
    let ([ann, _], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    let value = noise(35_000);
    for _ in 0..22 {
        world.set(ann, group, "shape", &value);
        world.run_for(ms(200));
    }
    world.start(viewer);
    world.run_until("it has joined", |world| world.is_member(viewer, group));
    world.take_traffic(viewer);
    world.open(viewer, group);
    world.run_until("it is synced", |world| is_synced(world, viewer, group));
    let bytes = world.take_traffic(viewer).down_bytes;
    assert!(bytes < 3 * value.len(), "it has read every value that was overwritten, in {bytes} bytes");
}

/// The fences lie before the paste in its log, and no round of witnesses confirms them until it has been read.
#[test]
#[should_panic(expected = "it fetches the paste again")]
fn a_reader_that_restarts_in_a_paste_behind_a_removal_fetches_only_the_rest() {
    let [plain, behind_fences] = [false, true].map(bytes_for_a_paste_with_a_restart);
    assert!(behind_fences < plain + 150_000, "it fetches the paste again: {behind_fences} against {plain}");
}

fn bytes_for_a_paste_with_a_restart(removes: bool) -> usize {
    let mut world = World::new(2);
    let ([ann, bob, cy], group) = team(&mut world);
    world.set(cy, group, "last", "1");
    world.run_for(ms(1_000));
    world.kill(bob);
    if removes {
        world.commit(ann, group, Change::Remove { user: world.user(cy) });
    }
    world.run_for(ms(1_000));
    world.set(ann, group, "paste", &noise(600_000));
    world.run_for(ms(2_000));
    world.narrow(bob, 500, 500);
    world.take_traffic(bob);
    world.start(bob);
    world.run_for(ms(8_000));
    assert!(!world.board(bob, group).contains_key("paste"));
    world.restart(bob);
    await_key(&mut world, bob, group, "paste");
    world.take_traffic(bob).down_bytes
}

#[test]
fn a_reader_whose_witnesses_are_older_than_its_snapshot_loads_that_once() {
    for seed in 0..2 {
        let mut world = world(seed, 20);
        let ([ann, _], group) = team(&mut world);
        let viewer = absent_viewer(&mut world, ann, group);
        world.set(ann, group, "paste", &noise(40_000));
        world.start(viewer);
        world.run_until("it has joined", |world| world.is_member(viewer, group));
        world.narrow(viewer, 64, 64);
        world.tamper(move |packet| match message_to(packet, viewer) {
            Some(
                ToDevice::Page { topic: Topic::Board(_), .. } | ToDevice::Run { .. } | ToDevice::Short(_),
            ) => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.open(viewer, group);
        world.run_for(ms(500));
        write(&mut world, ann, group, 25);
        await_trim(&mut world, group);
        world.stop_tampering();
        let bytes = meter(&mut world, blob_bytes_to(viewer));
        world.run_until("it is synced", |world| is_synced(world, viewer, group));
        assert!((80_000..100_000).contains(&bytes.get()), "{bytes:?}");
    }
}

/// Ann comes back on a line of 64 kbit/s, and has two megabytes to read.
fn far_behind() -> (World, Dev, GroupId) {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    world.isolate(ann);
    for key in 0..25 {
        world.set(bob, group, &key.to_string(), &noise(40_000));
        world.run_for(ms(200));
    }
    world.narrow(ann, 64, 64);
    world.heal();
    world.run_for(ms(10_000));
    (world, ann, group)
}

/// It builds on an edit that no witness bears out until Ann has read as far as their heads.
#[test]
#[should_panic(expected = "the edit waits")]
fn a_slow_device_saves_an_edit_while_it_catches_up() {
    let (mut world, ann, group) = far_behind();
    await_key(&mut world, ann, group, "0");
    let edit = world.set(ann, group, "0", "1");
    assert!(world.run_within(ms(60_000), |world| world.is_saved(edit)), "the edit waits");
}

#[test]
#[should_panic(expected = "the add waits for the board")]
fn an_add_does_not_wait_until_a_slow_admin_has_caught_up() {
    let (mut world, ann, group) = far_behind();
    let [cy] = world.add_users();
    let change = world.change(ann, group, Change::Add { users: vec![world.user(cy)], role: Role::Editor });
    assert!(
        world.run_within(ms(60_000), |world| world.outcome(ann, change).is_some()),
        "the add waits for the board"
    );
}
