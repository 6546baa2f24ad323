//! Members who craft keys and signatures, so that others might disagree about them.

use std::cell::Cell;
use std::rc::Rc;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::SeedableRng;
use sha2::{Digest, Sha512};
use tessellate_device::membership::{Change, Identity, Role};
use tessellate_group::{Action, INTENT_WINDOW_EPOCHS, Intent, Keyring};
use tessellate_sim::{Dev, Fate, Message, World, ms};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::EpochReply;
use tessellate_wire::record::{Kind, Record};
use tessellate_wire::{DeviceId, GroupId, Rng, SecretKey, Signature, Topic, decode, encode};

use crate::support::{Membership, seconds};

fn group_with_a_viewer() -> (World, GroupId, [Dev; 4]) {
    let mut world = World::new(1);
    let [ann, bob, cat, eve] = world.add_users();
    let group = world.group_of(ann, &[bob, cat, eve]);
    world.commit(ann, group, Change::SetRole { user: world.user(eve), role: Role::Viewer });
    (world, group, [ann, bob, cat, eve])
}

/// The viewer sends a crafted intent along with a key rotation and leaves both to others, who must all carry on.
fn assert_nobody_is_stuck(
    (mut world, group, [ann, bob, cat, eve]): (World, GroupId, [Dev; 4]),
    craft: impl Fn(&Identity, &Intent, &mut Rng) -> Intent + 'static,
) {
    world.run_for(seconds(5));
    let (identity, is_sent) = (world.device(eve).membership().identity().clone(), Rc::new(Cell::new(false)));
    let (sent, before) = (is_sent.clone(), world.epoch(ann, group));
    world.tamper(move |packet| {
        match &mut packet.message {
            Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { .. }, .. })
                if packet.to == eve.into() =>
            {
                return Fate::Drop;
            }
            Message::ToRelay(ToRelay::Request(Request::Submit {
                topic: Topic::Intents(_), records, ..
            })) if packet.from == eve.into() && !sent.replace(true) => {
                let rotation = Intent::parse(group, records.iter().next().unwrap()).unwrap();
                let crafted = craft(&identity, &rotation, &mut Rng::seed_from_u64(1));
                *records = [&rotation.record()[..], crafted.record()].into_iter().collect();
            }
            _ => {}
        }
        Fate::Deliver
    });
    world.change(eve, group, Change::Rotate);
    world.run_for(seconds(10));
    world.destroy(eve);
    assert!(is_sent.get() && [ann, bob, cat].iter().all(|device| world.epoch(*device, group) > before));
    let viewer = world.user(eve);
    assert!(world.roster(ann, group).iter().any(|member| member.user == viewer && member.devices.len() == 1));

    world.commit(ann, group, world.removing(eve));
    world.save(bob, group, "afterwards");
    world.await_key(cat, group, "afterwards");
    world.assert_members(group, &[ann, bob, cat]);
}

/// The roster forgets an intent this old in the epoch that decides it, so its hash does not show the outcome.
#[test]
fn a_wrongly_signed_key_update_at_the_edge_of_the_window_stops_nobody() {
    let (mut world, group, devices) = group_with_a_viewer();
    let [ann, bob, ..] = devices;
    while world.epoch(ann, group) < INTENT_WINDOW_EPOCHS + 4 {
        world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Editor });
    }
    assert_nobody_is_stuck((world, group, devices), move |viewer, rotation, rng| {
        let mut action = encode(rotation.action());
        // In the new leaf's encryption key.
        action[12] ^= 1;
        Intent::sign(viewer, group, rotation.epoch() - INTENT_WINDOW_EPOCHS, decode(&action).unwrap(), rng)
    });
}

#[test]
fn a_device_linked_by_a_key_that_anyone_can_sign_for_gets_no_seat() {
    let neutral = Scalar::ONE.to_bytes();
    let mut with_sign = neutral;
    with_sign[31] = 0x80;
    for odd in [neutral, with_sign] {
        assert_nobody_is_stuck(group_with_a_viewer(), move |viewer, rotation, rng| {
            let key = SecretKey::generate(rng);
            let mut credential = viewer.credential.extend(&viewer.key, DeviceId(odd));
            let signature = Signature([neutral, [0; 32]].concat().try_into().unwrap());
            credential.links.push((DeviceId(key.public().0), signature));
            let package = Keyring::new(&Identity { key, credential }, rng).last_resort().clone();
            Intent::sign(viewer, rotation.group(), rotation.epoch(), Action::AddDevice(package), rng)
        });
    }
}

/// Its point has a part of order 2, which half of all batches would not notice without the cofactor.
fn sign_with_small_part(key: &SecretKey, message: [u8; 32]) -> Signature {
    let secret = clamp_integer(*Sha512::digest(key.seed().0).first_chunk().unwrap());
    let nonce = Scalar::from_bytes_mod_order(message);
    let point = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[4]).compress().0;
    let h =
        Scalar::from_bytes_mod_order_wide(&Sha512::digest([point, key.public().0, message].concat()).into());
    let s = nonce + h * Scalar::from_bytes_mod_order(secret);
    Signature([point, s.to_bytes()].concat().try_into().unwrap())
}

#[test]
fn a_crafted_signature_counts_alike_live_and_in_a_newcomers_batch() {
    for seed in 0..8 {
        let mut world = World::new(seed);
        let [ann, eve, new] = world.add_users();
        let group = world.group_of(ann, &[eve]);
        (0..6).for_each(|nth| world.save(ann, group, &format!("key {nth}")));
        let key = world.device(eve).membership().identity().key.clone();
        world.tamper(move |packet| {
            if let Message::ToRelay(ToRelay::Request(Request::Submit { topic, records, .. })) =
                &mut packet.message
                && packet.from == eve.into()
            {
                let craft = |bytes: &[u8]| match Record::parse(bytes).unwrap() {
                    Record::Authored(mut record) if record.header.kind == Kind::Edit => {
                        record.signature = sign_with_small_part(&key, record.signed_hash(topic).0);
                        encode(&Record::Authored(record))
                    }
                    _ => bytes.to_vec(),
                };
                let crafted: Vec<_> = records.iter().map(craft).collect();
                *records = crafted.iter().map(Vec::as_slice).collect();
            }
            Fate::Deliver
        });
        world.open(eve, group);
        world.run_for(seconds(2));
        world.set(eve, group, "crafted", "yes");
        world.run_for(ms(800));
        world.kill(eve);
        world.commit(ann, group, world.adding(&[new]));
        world.run_until("it has joined", |world| world.is_member(new, group));
        [ann, new].into_iter().for_each(|device| world.await_key(device, group, "crafted"));
    }
}
