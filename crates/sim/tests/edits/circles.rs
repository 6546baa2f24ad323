//! A device that must look for a relay tries every one before it tries one again.

use tessellate_device::membership::Change;
use tessellate_sim::{Fate, Message, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply};
use tessellate_wire::log::{Head, LogId};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{Hash, RelayId, Topic};

use crate::stories::tell_stories;
use crate::synced::has_when_synced;
use crate::{move_to, relay_of, team};

/// Relays 0 and 1 each name a story that may lie inside the one which Ann has read.
#[test]
fn a_sync_visits_each_relay_whose_head_it_cannot_match() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    move_to(&mut world, ann, relay(3));
    tell_stories(&mut world, group, &[0, 1, 2, 3, 4].map(|peer| (peer, 1, "abc")));
    world.run_for(ms(1_000));
    assert!(has_when_synced(&mut world, ann, group, 5).is_some());
    let signers = [0, 1].map(|seat| world.signer(relay(seat)).clone());
    signers.iter().for_each(|signer| world.distrust(signer.relay));
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Witness(witness)) = &mut packet.message
            && let Some(signer) = signers.get(witness.relay.index())
            && matches!(witness.statement.topic, Topic::Board(_))
        {
            let (mut holds, hash) = (witness.statement.clone(), Hash([witness.relay.index() as u8 + 1; 32]));
            holds.heads.push((LogId { relay: relay(4), run: 1 }.branch(&hash), Head { position: 1, hash }));
            *witness = Witness::sign(signer, holds);
        }
        Fate::Deliver
    });
    world.act(ann, |core| core.sync_board(group.first_board()));
    let mut tried: Vec<RelayId> = vec![relay(3)];
    world.run_within(ms(120_000), |world| {
        tried.extend(relay_of(world, ann));
        tried.dedup();
        tried.contains(&relay(1))
    });
    assert_eq!(tried, [3, 0, 3, 1].map(relay), "it visits only the first");
}

/// Her home relay passes on no promises. It does not suspend Bob either, so the others hold back their votes a while.
#[test]
fn a_committer_soon_leaves_a_relay_that_stalls_it_and_stays_where_its_commit_advances() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    world.distrust(relay(0));
    world.tamper(|packet| match &packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Promise { .. }, .. })
        | Message::Peer(PeerMessage::Epoch(_))
            if packet.from.relay() == Some(relay(0)) =>
        {
            Fate::Drop
        }
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Promise { .. })) => Fate::Delay(ms(900)),
        _ => Fate::Deliver,
    });
    world.restart(ann);
    move_to(&mut world, ann, relay(0));
    let (began, change) = (world.now(), world.change(ann, group, Change::Remove { user: world.user(bob) }));
    world.run_until("she has left", |world| relay_of(world, ann) != Some(relay(0)));
    let stayed = world.now() - began;
    world.run_until("it is committed", |world| {
        assert_ne!(
            relay_of(world, ann),
            Some(relay(0)),
            "she goes home in the middle, after {stayed:?} there"
        );
        world.outcome(ann, change).is_some()
    });
    assert!(stayed < ms(15_000), "she stays for {stayed:?}");
}
