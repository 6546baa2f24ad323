//! Times membership changes on a board that is being edited, around the failure of a relay.
//!
//! `changes FIRST_SEED COUNT` prints a line for each change.

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, World, ms, relay};

const KINDS: [&str; 4] = ["add", "add_to_closed", "remove", "rotate"];

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|it| it.parse().expect("a number")).collect();
    (numbers[0]..numbers[0] + numbers[1]).for_each(play);
}

fn play(seed: u64) {
    let (victim, is_paused) = (seed as usize % 5, seed / 5 % 2 == 1);
    let (kind, asker) = (KINDS[seed as usize / 10 % 4], seed as usize / 40 % 5);
    let mut world = World::new(seed);
    let mut writers: [Dev; 5] = world.add_users();
    let guests: [Dev; 8] = world.add_users();
    writers.rotate_left(asker);
    let members = [&writers[1..], if kind == "remove" { &guests } else { &[] }].concat();
    let (admin, group) = (writers[0], world.group_of(writers[0], &members));
    let typists = &writers[usize::from(kind == "add_to_closed")..];
    if kind == "add_to_closed" {
        world.run_for(ms(2000));
        world.set(admin, group, "shape", "0");
        world.run_for(ms(2000));
        world.close(admin, group);
    }
    let mut steps: usize = 0;
    let mut step = |world: &mut World| {
        steps += 1;
        if steps.is_multiple_of(30) {
            world.set(typists[steps / 30 % typists.len()], group, "shape", &steps.to_string());
        }
        world.run_for(ms(10));
    };
    let phases: [(&str, u64); 8] = [
        ("calm", 8000),
        ("failed", 100),
        ("down", 3000),
        ("long_down", 15_000),
        ("back", 300),
        ("back_2", 2000),
        ("back_3", 3000),
        ("calm_again", 10_000),
    ];
    for ((phase, after_ms), guest) in phases.into_iter().zip(guests) {
        if matches!(phase, "failed" | "back") {
            (0..300).for_each(|_| step(&mut world));
        }
        match (phase, is_paused) {
            ("failed", false) => world.kill(relay(victim)),
            ("failed", true) => world.pause(relay(victim)),
            ("back", false) => world.start(relay(victim)),
            ("back", true) => world.resume(relay(victim)),
            _ => {}
        }
        (0..after_ms / 10).for_each(|_| step(&mut world));
        let change = match kind {
            "add" | "add_to_closed" => Change::Add { users: vec![world.user(guest)], role: Role::Editor },
            "remove" => Change::Remove { user: world.user(guest) },
            _ => Change::Rotate,
        };
        world.note(format_args!("ASKED {phase}"));
        let (began, id) = (world.now(), world.change(admin, group, change));
        while world.outcome(admin, id).is_none() {
            step(&mut world);
        }
        world.note(format_args!("ENDED {phase}"));
        let (fault, took) = (if is_paused { "pause" } else { "kill" }, (world.now() - began).as_millis());
        println!("{kind} {fault} {phase} {took} ms, seed {seed}, asker {asker}, relay {victim}");
    }
}
