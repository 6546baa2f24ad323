//! Missing receipts are asked for without the records.

use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, Stub, ToDevice, ToRelay};
use tessellate_wire::log::{Records, Run};
use tessellate_wire::merkle::Tree;
use tessellate_wire::peer::{Batch, BatchEntry, PeerMessage};
use tessellate_wire::receipt::Taken;
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, Topic, codec, outline};

use crate::{message_to, meter, move_to, request_from, team};

const EDIT_BYTES: usize = 20_000;

/// Ann makes an edit while such packets are lost, and then `next` happens. Returns how often she has uploaded it, and
/// how often it has been in a batch, by when it is settled.
fn copies(is_lost: fn(&Packet, Dev) -> bool, next: fn(&mut World, Dev)) -> [usize; 2] {
    let mut world = World::new(1);
    let ([ann, _], group) = team(&mut world);
    world.run_for(Duration::from_secs(30));
    let uploaded = meter(&mut world, move |packet| request_from(packet, ann).map_or(0, codec::size_of));
    let batched = meter(&mut world, |packet| match &packet.message {
        Message::Peer(PeerMessage::Batch(batch)) => codec::size_of(batch),
        _ => 0,
    });
    let is_faulty = std::rc::Rc::new(std::cell::Cell::new(true));
    let fault = is_faulty.clone();
    world.tamper(move |packet| if fault.get() && is_lost(packet, ann) { Fate::Drop } else { Fate::Deliver });
    world.set(ann, group, "key", &"x".repeat(EDIT_BYTES));
    world.run_for(ms(1_500));
    next(&mut world, ann);
    is_faulty.set(false);
    world.run_until("it is settled", |world| unsettled(world, ann, group) == 0);
    [uploaded, batched].map(|bytes| bytes.get() / EDIT_BYTES)
}

fn unsettled(world: &World, device: Dev, group: GroupId) -> usize {
    world.device(device).board_status(group.first_board()).unsettled
}

#[test]
fn a_record_crosses_each_link_once_whichever_receipts_are_lost() {
    let losses: [fn(&Packet, Dev) -> bool; 3] = [
        |packet, ann| matches!(message_to(packet, ann), Some(ToDevice::Saved(_))),
        |packet, ann| matches!(message_to(packet, ann), Some(ToDevice::Receipt(_))),
        |packet, _| matches!(packet.message, Message::Peer(PeerMessage::Receipt(_))),
    ];
    assert_eq!(losses.map(|is_lost| copies(is_lost, |_, _| {})), [[1, 4]; 3]);
    assert_eq!(copies(losses[1], |world, ann| move_to(world, ann, relay(3))), [1, 4]);
}

#[test]
fn a_relay_that_lacks_a_recalled_record_is_sent_it() {
    let is_upload = |packet: &Packet, ann| matches!(request_from(packet, ann), Some(Request::Submit { .. }));
    assert_eq!(copies(is_upload, |_, _| {}), [2, 4]);
}

#[test]
fn recalls_add_no_repeats_while_earlier_ones_lack_their_receipts() {
    const EDITS: usize = 50;
    let mut world = World::new(1);
    let ([ann, _], group) = team(&mut world);
    world.run_for(Duration::from_secs(30));
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Receipt(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let repeated = world.meter_or_none(|packet| match &packet.message {
        Message::Peer(PeerMessage::Batch(it))
            if packet.to.relay() == Some(relay(1)) && it.seal.as_ref().is_some_and(|it| it.is_outline) =>
        {
            it.entries.iter().map(|entry| entry.run.records.iter().count()).sum()
        }
        _ => 0,
    });
    for key in 0..EDITS {
        world.set(ann, group, &key.to_string(), "1");
        world.run_for(ms(10));
    }
    world.run_for(ms(100));
    let (topic, owner) =
        (Topic::Board(group.first_board()), world.federation().owner(relay(0), group.shard()));
    let store = world.store(owner);
    let run = store.read(&topic, store.logs(&topic)[0].log, 0, usize::MAX).unwrap();
    let stubs: Vec<Stub> = run.records.iter().map(|it| Stub::of(&Record::digest(&topic, it), it)).collect();
    assert!(stubs.len() > EDITS / 5, "only {} records", stubs.len());

    // As many as a crowd would make.
    for _ in 0..10_000 / stubs.len() {
        let message = Message::ToRelay(ToRelay::Request(Request::Recall { topic, stubs: stubs.clone() }));
        world.inject(Packet { from: ann.into(), to: owner.into(), message });
    }
    world.run_for(ms(400));
    assert!((1_000..1_300).contains(&repeated.get()), "{repeated:?} of 10,000 were repeated");
    world.stop_tampering();
    world.run_until("all is settled", |world| unsettled(world, ann, group) == 0);
}

#[test]
fn an_outline_with_a_false_header_gets_a_removed_writer_no_receipt() {
    let mut world = World::new(2);
    let ([ann, eve], group) = team(&mut world);
    world.set(eve, group, "key", "1");
    world.run_for(ms(1_000));
    let topic = Topic::Board(group.first_board());
    let [liar, owner] = [4, 0].map(|seat| world.federation().owner(relay(seat), group.shard()));
    let store = world.store(owner);
    let run = store.read(&topic, store.logs(&topic)[0].log, 0, 1).unwrap();
    world.commit(ann, group, Change::Remove { user: world.user(eve) });

    let digest = Record::digest(&topic, run.records.iter().next().unwrap());
    let (root, run) =
        (Tree::new(vec![digest]).root(), Run { records: Records::one(&outline::of(&[], &digest)), ..run });
    let entries = vec![BatchEntry { topic, run, builds_on: Default::default(), revoked: Default::default() }];
    let taken = world.signer(relay(4)).sign(Taken { root, except: Vec::new() });
    let [receipts, covering] = [1, 0].map(|most_excepted| {
        world.meter_or_none(move |packet| match &packet.message {
            Message::Peer(PeerMessage::Receipt(it)) => {
                (it.statement.root == root && it.statement.except.len() <= most_excepted).into()
            }
            _ => 0,
        })
    });
    world.distrust(relay(4));
    let batch =
        Batch { entries, taken, hurried: Default::default(), excused: Default::default(), is_outline: true };
    world.inject(Packet {
        from: liar.into(),
        to: owner.into(),
        message: Message::Peer(PeerMessage::Batch(batch.into())),
    });
    world.run_for(ms(1_000));
    assert_eq!((receipts.get(), covering.get()), (1, 0));
}
