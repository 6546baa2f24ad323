//! A device says why it waits, and stops saying so when that ends.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Code;
use tessellate_sim::{Dev, Fate, Message, World, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::{Refusal, RelayId};

use crate::space::with_quota;
use crate::team;

#[track_caller]
fn await_codes(world: &mut World, device: Dev, expected: &[Code]) {
    let codes = |world: &World| {
        let mut codes = Vec::from_iter(world.device(device).diagnose().iter().map(|finding| finding.code));
        codes.dedup();
        codes
    };
    world.run_within(Duration::from_secs(120), |world| codes(world) == expected);
    assert_eq!(codes(world), expected);
}

#[test]
fn findings_follow_the_relays_that_are_lost_and_return() {
    let mut world = World::new(134_000_010);
    let ([ann], group) = team(&mut world);
    world.set(ann, group, "key", "1");
    await_codes(&mut world, ann, &[Code::Saving]);
    await_codes(&mut world, ann, &[]);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    await_codes(&mut world, ann, &[Code::NoMajority]);
    world.kill(relay(1));
    await_codes(&mut world, ann, &[Code::NoMajority, Code::CannotSave]);
    world.kill(relay(0));
    await_codes(&mut world, ann, &[Code::Offline]);
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    await_codes(&mut world, ann, &[]);
}

#[test]
fn a_relays_dismissal_is_a_finding_until_that_relay_fails_in_another_way() {
    let mut world = World::new(134_000_011);
    let ([ann], _) = team(&mut world);
    let is_shut = Rc::new(Cell::new(true));
    let shuts = is_shut.clone();
    world.tamper(move |packet| {
        if shuts.get() && matches!(packet.message, Message::ToDevice(_)) {
            packet.message = Message::ToDevice(ToDevice::Goodbye(Refusal::NotAdmitted));
        }
        Fate::Deliver
    });
    world.restart(ann);
    await_codes(&mut world, ann, &[Code::NotAdmitted, Code::Offline]);
    assert!(world.device(ann).diagnose()[0].relay.is_some());
    RelayId::ALL.into_iter().for_each(|relay| world.kill(relay));
    await_codes(&mut world, ann, &[Code::Offline]);
    is_shut.set(false);
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    await_codes(&mut world, ann, &[]);
}

#[test]
fn a_board_waits_for_its_quota_until_the_attachment_is_removed() {
    let mut world = with_quota(300_000);
    let ([ann], group) = team(&mut world);
    let board = group.first_board();
    let blob = world.attach_in_pieces(ann, board, &vec![7; 3_000_000], 1 << 20).unwrap();
    await_codes(&mut world, ann, &[Code::Quota]);
    assert_eq!(world.device(ann).diagnose()[0].board, Some(board));
    world.act(ann, |core| core.remove_attachment(board, blob)).unwrap();
    await_codes(&mut world, ann, &[]);
}
