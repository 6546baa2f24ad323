//! The edits of a drag share records. Keystrokes never wait.

use std::time::Duration;

use tessellate_device::{Config, Event};
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::GroupId;

use crate::{await_key, team};

const FRAME: Duration = Duration::from_micros(16_667);

fn pair() -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(1);
    world.device_config.gesture_span = Config::GESTURE_SPAN;
    let (devices, group) = team(&mut world);
    world.set(devices[0], group, "warm", "up");
    world.run_for(Duration::from_secs(3));
    (world, devices, group)
}

/// How many edits each of the device's records has held.
fn records(world: &World, device: Dev) -> Vec<u64> {
    let counts = world.events(device).iter().filter_map(|event| match event {
        Event::Sent { edits, .. } => Some(edits.count),
        _ => None,
    });
    counts.skip(1).collect()
}

#[test]
fn a_drags_first_edit_leaves_at_once_and_the_rest_go_in_threes() {
    let (mut world, [ann, bob], group) = pair();
    for frame in 0..31 {
        world.set(ann, group, &format!("frame {frame}"), "x");
        world.run_for(FRAME);
        assert_eq!(records(&world, ann).iter().sum::<u64>(), 1 + frame / 3 * 3);
    }
    assert_eq!(records(&world, ann), [vec![1], vec![3; 10]].concat());
    await_key(&mut world, bob, group, "frame 30");
    assert_eq!(world.board(bob, group), world.board(ann, group));
}

#[test]
fn the_third_frame_takes_the_others_along_at_once() {
    let (mut world, [ann, _], group) = pair();
    for frame in 0..4 {
        world.run_for(FRAME);
        world.set(ann, group, &format!("frame {frame}"), "x");
    }
    world.run_for(ms(1));
    assert_eq!(records(&world, ann), [1, 3]);
}

#[test]
fn a_drags_last_edit_leaves_with_nothing_after_it() {
    let (mut world, [ann, _], group) = pair();
    for key in ["first", "last"] {
        world.set(ann, group, key, "x");
        world.run_for(FRAME);
    }
    world.run_for(Config::GESTURE_SPAN - FRAME + ms(1));
    assert_eq!(records(&world, ann), [1, 1]);
}

#[test]
fn a_quick_typists_keystrokes_each_leave_at_once() {
    let (mut world, [ann, _], group) = pair();
    for typed in 1..=10 {
        world.set(ann, group, "text", &typed.to_string());
        world.run_for(ms(1));
        assert_eq!(records(&world, ann), vec![1; typed]);
        world.run_for(ms(50));
    }
}
