//! A writer with changed code that finishes a large edit which members also have reason to give up.

use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng;
use tessellate_device::fragment_payloads;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Unsealed, World, ms, relay};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{GroupId, Rng, StreamId, Topic};

use crate::fragments::trim;
use crate::signing_twice::{common_keys, newcomer, resets, setting};
use crate::{add_member, cut_from_peers, move_to, pin, snapshots, team};

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Begins,
    Finishes,
    Abandons,
}

fn send(world: &mut World, eve: Dev, group: GroupId, steps: &[Step]) {
    let (author, epoch) = (world.device_id(eve), world.group(eve, group).unwrap().epoch);
    for &step in steps {
        let payloads = fragment_payloads(&setting(7, "key", &"x".repeat(60_000)), step == Step::Abandons);
        let last = payloads.len() as u64 - 1;
        let numbers: Range<u64> = if step == Step::Begins { 0..last } else { last..last + 1 };
        let records = Vec::from_iter(numbers.map(|sequence| Unsealed {
            header: Header { kind: Kind::Edit, epoch, author, stream: StreamId([7; 8]), sequence },
            count: 1,
            plaintext: payloads[sequence as usize].clone(),
        }));
        world.submit_forged(eve, Topic::of_group(group), &records, &mut Rng::seed_from_u64(step as u64));
        world.run_for(ms(300));
    }
}

fn member_at(world: &mut World, admin: Dev, group: GroupId, seat: usize, role: Role) -> Dev {
    let member = add_member(world, admin, group, seat, role);
    world.open(member, group);
    pin(world, member, relay(seat));
    world.run_for(ms(3_000));
    member
}

#[test]
fn a_writer_cannot_split_members_by_both_finishing_an_edit_and_abandoning_it() {
    for (role, restarts) in [(Role::Viewer, false), (Role::Viewer, true), (Role::Editor, false)] {
        let mut world = World::new(10);
        let ([eve], group) = team(&mut world);
        let members = [0, 1].map(|seat| member_at(&mut world, eve, group, seat, role));
        for (seat, end) in [(0, Step::Finishes), (1, Step::Abandons)] {
            move_to(&mut world, eve, relay(seat));
            cut_from_peers(&mut world, relay(seat));
            send(&mut world, eve, group, &[Step::Begins, end]);
        }
        world.kill(eve);
        members.into_iter().filter(|_| restarts).for_each(|member| world.restart(member));
        world.heal();
        world.run_for(MINUTE);
        assert_eq!(common_keys(&world, group, &members), ["key"]);
    }
}

/// The reader may also have met the same abandonment behind the whole edit, where it was harmless.
#[test]
fn nor_if_a_snapshot_covers_the_abandonment_and_not_the_end() {
    for steps in [&[Step::Finishes][..], &[Step::Finishes, Step::Abandons]] {
        let mut world = snapshots::world(11, 5_000);
        let ([ann, bob, eve], group) = team(&mut world);
        let reader = member_at(&mut world, ann, group, 3, Role::Viewer);
        send(&mut world, eve, group, &[Step::Begins]);
        move_to(&mut world, eve, relay(3));
        world.run_for(ms(3_000));
        cut_from_peers(&mut world, relay(3));
        send(&mut world, eve, group, steps);
        assert_eq!(common_keys(&world, group, &[reader]), ["key"]);
        move_to(&mut world, eve, relay(2));
        send(&mut world, eve, group, &[Step::Abandons]);
        world.kill(eve);
        assert!(trim(&mut world, ann, group) < 10_000, "the fragments are still carried");
        world.heal();
        world.run_for(MINUTE);
        let members = [ann, bob, reader, newcomer(&mut world, ann, group)];
        assert!(common_keys(&world, group, &members).is_empty());

        let before = members.map(|member| resets(&world, member));
        trim(&mut world, ann, group);
        world.run_for(MINUTE);
        assert_eq!(members.map(|member| resets(&world, member)), before, "the dispute goes on");
    }
}

#[test]
fn nor_by_finishing_an_edit_after_it_has_lost_and_regained_its_right() {
    for is_trimmed in [false, true] {
        let mut world = snapshots::world(12, 5_000);
        let ([ann, bob, eve], group) = team(&mut world);
        let (absent, user) = (newcomer(&mut world, ann, group), world.user(eve));
        send(&mut world, eve, group, &[Step::Begins]);
        world.kill(absent);
        world.commit(ann, group, Change::SetRole { user, role: Role::Viewer });
        world.run_for(MINUTE);
        if is_trimmed {
            trim(&mut world, ann, group);
        }
        world.commit(ann, group, Change::SetRole { user, role: Role::Editor });
        world.run_for(ms(5_000));
        send(&mut world, eve, group, &[Step::Finishes]);
        world.run_for(ms(5_000));
        world.start(absent);
        world.run_for(MINUTE);
        let members = [ann, bob, absent, newcomer(&mut world, ann, group)];
        assert_eq!(common_keys(&world, group, &members).is_empty(), is_trimmed);
    }
}

/// An honest author does this if its quota runs out before the last receipts have come.
#[test]
fn an_abandonment_behind_the_whole_edit_makes_nobody_read_the_board_again() {
    let mut world = World::new(13);
    let ([ann, eve], group) = team(&mut world);
    send(&mut world, eve, group, &[Step::Begins, Step::Finishes, Step::Abandons]);
    world.run_for(MINUTE);
    let members = [ann, newcomer(&mut world, ann, group)];
    assert_eq!(common_keys(&world, group, &members), ["key"]);
    assert_eq!(members.map(|member| resets(&world, member)), [0, 0]);
}
