//! A writer is removed just as its relay rejoins the others.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Fate, Message, relay};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;

use crate::snapshots::{await_trim, world, write};
use crate::{await_key, count_events, cut_from_peers, move_to, pin, team};

#[test]
fn a_newcomer_gets_a_saved_edit_whose_first_copy_stayed_at_one_relay() {
    let mut world = world(1, 40);
    let ([ann, bob, guest], group) = team(&mut world);
    [ann, bob, guest].into_iter().for_each(|device| move_to(&mut world, device, relay(3)));
    write(&mut world, ann, group, 1);
    world.run_for(Duration::from_secs(1));
    [ann, bob, guest].into_iter().for_each(|device| pin(&mut world, device, relay(3)));
    cut_from_peers(&mut world, relay(3));
    let edit = world.set(guest, group, "key", "guest");
    await_key(&mut world, bob, group, "key");
    world.run_for(Duration::from_secs(14));

    // Repair is behind, so the guest saves the edit elsewhere and is removed before the first copy spreads.
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(RepairMessage::Pulled { .. }))
            if packet.from.relay() == Some(relay(3)) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.heal();
    [ann, bob].into_iter().for_each(|device| pin(&mut world, device, relay(3)));
    move_to(&mut world, guest, relay(0));
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(Duration::from_secs(2));
    world.commit(ann, group, Change::Remove { user: world.user(guest) });
    world.stop_tampering();
    world.run_for(Duration::from_secs(30));

    write(&mut world, ann, group, 60);
    await_trim(&mut world, group);
    let [newcomer] = world.add_users();
    world.commit(ann, group, Change::Add { users: vec![world.user(newcomer)], role: Role::Viewer });
    world.open(newcomer, group);
    world.settle();
    let deliveries = count_events(&world, newcomer, |event| match event {
        Event::Merged { edits, .. } => edits.contains(edit),
        Event::SnapshotMerged { streams, .. } => streams.iter().any(|edits| edits.contains(edit)),
        _ => false,
    });
    assert!(deliveries > 0, "the newcomer has {:?}", world.board(newcomer, group).get("key"));
}
