//! No single relay's refusal is final for a device, whatever reason it gives.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, Packet, World, relay};
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::{GroupId, Refusal};

use crate::{count_events, move_to, relay_of, request_from, team};

fn refusals() -> [Refusal; 10] {
    [
        Refusal::Quota("anything".into()),
        Refusal::TooLarge { what: "it".into(), limit: 0 },
        Refusal::Malformed("no".into()),
        Refusal::BadCredential,
        Refusal::NotMember { epoch: Some(1) },
        Refusal::NotMember { epoch: Some(99) },
        Refusal::ReadOnly { epoch: 1 },
        Refusal::TooFast { retry_ms: 100 },
        Refusal::Later { retry_ms: 60_000 },
        Refusal::Gone,
    ]
}

/// The first `relays` give this answer to every such request of the device.
fn refuse(world: &mut World, relays: usize, device: Dev, operation: Operation, refusal: Refusal) {
    world.tamper(move |packet| {
        let is_there = packet.to.relay().is_some_and(|relay| relay.index() < relays);
        let Some(request) = request_from(packet, device).filter(|it| is_there && it.operation() == operation)
        else {
            return Fate::Deliver;
        };
        let refused = ToDevice::Refused { topic: request.topic(), operation, refusal: refusal.clone() };
        Fate::Replace(vec![Packet { from: packet.to, to: packet.from, message: Message::ToDevice(refused) }])
    });
}

/// Ann starts again at the first relay, having missed an edit.
fn returning(operation: Operation, refusal: Refusal) -> (World, Dev, GroupId) {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.kill(ann);
    let missed = world.set(bob, group, "missed", "1");
    world.run_until("it is saved", |world| world.is_saved(missed));
    world.distrust(relay(0));
    refuse(&mut world, 1, ann, operation, refusal);
    // A subscription's opening mostly makes these needless.
    if matches!(operation, Operation::Fetch | Operation::AskWitnesses) {
        world.allow_idle_tamper();
    }
    world.start(ann);
    world.prefer_relay(ann, relay(0));
    (world, ann, group)
}

#[test]
fn a_device_gets_its_work_done_at_another_relay_within_a_commands_time() {
    let mut stuck = Vec::new();
    let of_edits = [Operation::Subscribe, Operation::Submit, Operation::Fetch, Operation::AskWitnesses];
    let of_changes = [Operation::Submit, Operation::Epoch];
    for (operation, is_change) in
        of_edits.map(|it| (it, false)).into_iter().chain(of_changes.map(|it| (it, true)))
    {
        for refusal in refusals() {
            let (mut world, ann, group) = returning(operation, refusal.clone());
            let edit = (!is_change).then(|| world.set(ann, group, "key", "value"));
            let change = is_change.then(|| world.change(ann, group, Change::Rotate));
            let is_done = world.run_within(Duration::from_secs(18), |world| {
                edit.is_none_or(|edit| world.is_saved(edit))
                    && world.device(ann).board_status(group.first_board()).is_synced
                    && change.is_none_or(|change| world.outcome(ann, change).is_some_and(|it| it.is_ok()))
            });
            stuck.extend((!is_done).then_some((operation, is_change, refusal)));
        }
    }
    assert_eq!(stuck, []);
}

#[test]
fn an_epoch_that_does_not_exist_holds_up_edits_only_briefly() {
    let epoch = Some(99);
    let (mut world, ann, group) = returning(Operation::Submit, Refusal::NotMember { epoch });
    let edit = world.set(ann, group, "key", "value");
    assert!(world.run_within(Duration::from_secs(5), |world| world.is_saved(edit)), "the edit is held up");
}

#[test]
fn a_refused_subscription_is_named() {
    let (mut world, ann, _) = returning(Operation::Subscribe, Refusal::Quota("subscriptions".into()));
    world.run_for(Duration::from_secs(2));
    assert!(count_events(&world, ann, |event| matches!(event, Event::Throttled { .. })) > 0);
}

#[test]
fn a_device_comes_to_rest_once_two_relays_say_that_a_quota_is_spent() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    refuse(&mut world, 5, ann, Operation::Submit, Refusal::Quota("a group's storage".into()));
    move_to(&mut world, ann, relay(0));
    world.set(ann, group, "key", "value");
    let mut visited = vec![relay(0)];
    world.run_within(Duration::from_secs(120), |world| {
        visited.extend(relay_of(world, ann).filter(|relay| visited.last() != Some(relay)));
        false
    });
    assert!(visited.len() <= 3, "{visited:?}");
}
