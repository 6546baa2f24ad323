//! What relays refuse to take into a user's directory is not called done, and what they take is not called refused.

use tessellate_device::membership::{Asked, DeviceStanding, Enrolment};
use tessellate_group::Mail;
use tessellate_sim::{Fate, Message, World};
use tessellate_wire::device::{Operation, Request, ToDevice, ToRelay};
use tessellate_wire::{Refusal, Topic};

use crate::devices::{make_code, revoke_with};
use crate::keeping::keeping;
use crate::pardons::revoked;
use crate::recovery_keys::replace;
use crate::revoking::linked;
use crate::support::seconds;

/// Plays for a while with relays that have no quota left for such mail.
fn run_refusing(world: &mut World, is_refused: impl Fn(&Mail) -> bool + 'static) {
    let (refuse, refusals) = std::sync::mpsc::channel();
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit {
            topic: topic @ (Topic::Keys(_) | Topic::Inbox(_)),
            records,
            ..
        })) if records.iter().filter_map(Mail::in_record).any(|mail| is_refused(&mail)) => {
            let refusal = Refusal::Quota("a month".into());
            let message =
                Message::ToDevice(ToDevice::Refused { topic: *topic, operation: Operation::Submit, refusal });
            _ = refuse.send(tessellate_sim::Packet { from: packet.to, to: packet.from, message });
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    for _ in 0..600 {
        world.run_for(seconds(1) / 10);
        refusals.try_iter().for_each(|packet| world.inject(packet));
    }
    world.stop_tampering();
}

#[test]
fn a_replacement_whose_new_key_relays_refuse_leaves_the_old_one() {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    world.await_accounts(&[laptop]);
    let (_, change) = replace(&mut world, laptop, &key).unwrap();
    run_refusing(&mut world, |mail| matches!(mail, Mail::Packages { .. }));
    assert!(world.await_outcome(laptop, change).is_err());
    assert!(!world.device(laptop).membership().is_replaced(&key), "a refused replacement has happened");
}

#[test]
fn a_link_code_that_relays_refuse_is_reported_and_not_listed() {
    let mut world = World::new(1);
    let [laptop] = world.add_users();
    world.act(laptop, |core| core.with_membership(|groups, host| groups.link_device(host))).unwrap();
    run_refusing(&mut world, |_| true);
    let membership = world.device(laptop).membership();
    assert_eq!(membership.devices().len(), 1, "the code is listed");
    assert!(
        membership
            .changes()
            .any(|info| info.asked == Asked::LinkDevice && matches!(info.outcome, Some(Err(_))))
    );
}

#[test]
fn a_device_whose_use_of_a_code_relays_refuse_tries_again() {
    let mut world = World::new(1);
    let [laptop] = world.add_users();
    let code = make_code(&mut world, laptop);
    let phone = world.add_device(Enrolment::Link(code));
    run_refusing(&mut world, |_| true);
    assert_eq!(world.device(phone).membership().standing(), DeviceStanding::Linking);
    world.await_accounts(&[phone]);
    let id = world.device_id(phone);
    world.run_until("its packages are published", |world| {
        world.device(laptop).membership().devices().iter().any(|info| info.device == id)
    });
}

#[test]
fn a_revocation_that_holds_says_so_although_relays_refuse_a_part_of_it() {
    let mut world = World::new(1);
    let (desktop, key) = world.add_user();
    let [stolen, old] = [(); 2].map(|()| linked(&mut world, desktop));
    revoked(&mut world, stolen, old);
    let how = keeping(&world, &[], Some(&key));
    let change = revoke_with(&mut world, desktop, stolen, &how);
    // The old device's restated revocation spares the desktop, where the thief's own only pardons it.
    let old = world.device_id(old);
    run_refusing(&mut world, move |mail| mail.revocation().is_some_and(|restated| restated.device == old));
    assert!(world.device(stolen).membership().is_revoked());
    let why = world.await_outcome(desktop, change).unwrap_err();
    assert!(why.0.starts_with("the device is revoked, but"), "it is only called refused: {why}");
}

#[test]
fn a_name_that_relays_refuse_is_reported() {
    let mut world = World::new(1);
    let [laptop] = world.add_users();
    world
        .act(laptop, |core| core.with_membership(|groups, host| groups.rename_device(host, "Work")))
        .unwrap();
    run_refusing(&mut world, |_| true);
    let mut changes = world.device(laptop).membership().changes();
    assert!(changes.any(|info| matches!(info.outcome, Some(Err(_)))), "the name passes for saved");
}
