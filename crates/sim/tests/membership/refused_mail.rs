//! What relays refuse to take into a user's directory is not called done, and what they take is not called refused.

use tessellate_device::membership::{Asked, DeviceStanding, Enrolment};
use tessellate_group::Mail;
use tessellate_sim::{Fate, Message, World};
use tessellate_wire::device::{Operation, Request, ToDevice, ToRelay};
use tessellate_wire::{Refusal, Topic};

use crate::devices::make_code;
use crate::recovery_keys::replace;
use crate::support::seconds;

/// Plays for a while with relays that have no quota left for such mail.
fn run_refusing(world: &mut World, is_refused: fn(&Mail) -> bool) {
    let (refuse, refusals) = std::sync::mpsc::channel();
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit {
            topic: topic @ Topic::Keys(_),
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
