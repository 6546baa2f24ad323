//! An upload on a narrow line goes on where it was interrupted, and little else interrupts it.

use tessellate_device::Event;
use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay, time_for};
use tessellate_wire::device::{Operation, Request, ToDevice};
use tessellate_wire::{BlobId, GroupId, Refusal, Topic};

use crate::snapshots::{notices_from, write};
use crate::{count_events, message_to, meter, move_to, relay_of, request_from, snapshots, team};

const BYTES: usize = 150_000;

/// Ann's attachment is under way at the first relay.
struct Upload {
    world: World,
    ann: Dev,
    bob: Dev,
    eve: Dev,
    group: GroupId,
    blob: BlobId,
}

impl Upload {
    fn begin(kbit_s: u64, prepare: impl FnOnce(&mut World, Dev)) -> Upload {
        let mut world = World::new(1);
        let ([ann, bob, eve], group) = team(&mut world);
        world.run_for(ms(5_000));
        world.narrow(ann, kbit_s, kbit_s);
        prepare(&mut world, ann);
        world.take_traffic(ann);
        let blob = world.act(ann, |core| core.add_attachment(group.first_board(), &[7; BYTES])).unwrap();
        Upload { world, ann, bob, eve, group, blob }
    }

    /// Returns the multiple of its bytes that went up, and the dials.
    fn finish(mut self) -> (f64, usize) {
        let Upload { ann, bob, group, blob, .. } = self;
        self.world.run_until("it is saved", |world| {
            count_events(world, ann, |event| matches!(event, Event::AttachmentSaved { .. })) > 0
        });
        let traffic = self.world.take_traffic(ann);
        self.world.stop_tampering();
        self.world.settle();
        self.world.run_until("another member reads it", |world| {
            world.act(bob, |core| core.attachment(group.first_board(), blob)) == Ok(Some(vec![7; BYTES]))
        });
        (traffic.up_bytes as f64 / BYTES as f64, traffic.dials)
    }
}

/// No chunk is settled, so each new pass begins with the first.
pub fn withhold_third_receipts(world: &mut World, ann: Dev) {
    world.tamper(move |packet| {
        match &mut packet.message {
            Message::ToDevice(ToDevice::Receipt(_)) if packet.to == ann.into() => return Fate::Drop,
            Message::ToDevice(ToDevice::Saved(proof)) if packet.to == ann.into() => {
                proof.receipts.truncate(2)
            }
            _ => {}
        }
        Fate::Deliver
    });
}

#[test]
fn a_move_costs_a_small_share_of_an_upload_whenever_it_comes() {
    for tenths in 1..10 {
        let mut upload = Upload::begin(64, |_, _| ());
        upload.world.run_for(time_for(BYTES, 64) * tenths / 10);
        upload.world.reset_connections(upload.ann);
        let (share, _) = upload.finish();
        assert!(share < 1.3, "{share:.2} times, after {tenths} tenths");
    }
}

#[test]
fn chunks_that_have_reached_the_next_relay_do_not_go_up_again() {
    let mut upload = Upload::begin(500, withhold_third_receipts);
    upload.world.run_for(ms(1_500));
    upload.world.kill(relay(0));
    let (share, _) = upload.finish();
    assert!(share < 1.35, "{share:.2} times");
}

#[test]
fn a_removal_seals_again_only_the_chunks_that_no_relay_has() {
    let mut upload = Upload::begin(256, withhold_third_receipts);
    upload.world.run_for(ms(2_000));
    let user = upload.world.user(upload.eve);
    upload.world.commit(upload.ann, upload.group, Change::Remove { user });
    let (share, _) = upload.finish();
    assert!(share < 1.35, "{share:.2} times");
}

#[test]
fn chunks_that_died_with_their_relay_go_up_again() {
    let mut upload = Upload::begin(500, |world, _| crate::cut_from_peers(world, relay(0)));
    upload.world.run_for(ms(600));
    upload.world.kill(relay(0));
    upload.finish();
}

#[test]
fn a_relay_that_claims_chunks_falsely_or_will_not_say_is_left() {
    for is_mute in [false, true] {
        let mut upload = Upload::begin(500, |world, _| world.distrust(relay(0)));
        let ann = upload.ann;
        let mut swallowed = Vec::new();
        upload.world.tamper(move |packet| {
            if packet.from.relay() != Some(relay(0)) && packet.to.relay() != Some(relay(0)) {
                return Fate::Deliver;
            }
            if let Some(Request::Submit { topic, records, .. }) = request_from(packet, ann) {
                swallowed.extend(
                    records.iter().map(|record| tessellate_wire::record::Record::digest(topic, record)),
                );
                return Fate::Drop;
            }
            match &mut packet.message {
                Message::ToDevice(ToDevice::Recalled { .. }) if is_mute => return Fate::Drop,
                Message::ToDevice(ToDevice::Recalled { held, .. }) => held.clone_from(&swallowed),
                _ => {}
            }
            Fate::Deliver
        });
        upload.finish();
    }
}

#[test]
fn leaving_a_relay_in_mid_upload_takes_one_dial() {
    let mut upload = Upload::begin(64, |world, _| world.distrust(relay(0)));
    let Upload { ann, group, .. } = upload;
    upload.world.run_for(ms(1_000));
    // No honest relay has more and sends none of it.
    let page = ToDevice::Page { topic: Topic::Board(group.first_board()), runs: Vec::new(), more: true };
    let from = upload.world.federation().owner(relay(0), group.shard()).into();
    upload.world.inject(Packet { from, to: ann.into(), message: Message::ToDevice(page) });
    upload.world.run_until("it has left", |world| relay_of(world, ann) != Some(relay(0)));
    assert_eq!(upload.world.take_traffic(ann).dials, 1);
}

#[test]
fn a_snapshot_that_is_freed_while_it_is_checked_is_not_asked_for_again() {
    let mut world = snapshots::world(1, 20);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, bob, relay(0));
    let mut frozen = None;
    world.tamper(move |packet| match &mut packet.message {
        Message::ToDevice(message @ ToDevice::Page { topic: Topic::Blob(..), .. }) => {
            let ToDevice::Page { topic, .. } = *message else { unreachable!() };
            if *frozen.get_or_insert(topic) == topic {
                *message = ToDevice::Refused { topic, operation: Operation::Fetch, refusal: Refusal::Gone };
            }
            Fate::Deliver
        }
        _ => Fate::Deliver,
    });
    let refusals = meter(&mut world, move |packet| {
        let is_gone = |device| {
            matches!(message_to(packet, device), Some(ToDevice::Refused { refusal: Refusal::Gone, .. }))
        };
        (is_gone(ann) || is_gone(bob)).into()
    });
    let notices = [ann, bob].map(|device| world.meter_or_none(notices_from(device)));
    // Enough for a snapshot, whatever rank the group's id gives the relay.
    write(&mut world, ann, group, 31);
    world.run_until("a check has begun", |_| refusals.get() > 0);
    world.run_for(ms(3_000));
    assert_eq!((refusals.get(), notices[0].get() + notices[1].get()), (1, 1));
}
