//! Signatures are checked in batches, and must get the verdicts that they get alone.

use ed25519_dalek::{Signer, SigningKey};
use mls_rs::mls_rs_codec::MlsEncode;
use tessellate_group::Role::*;
use tessellate_group::*;
use tessellate_wire::crypto::batch;
use tessellate_wire::{decode, encode};

use crate::world::*;

/// What follows the leaf in a key package: its one extension, then its own signature with its length.
const EXTENSION_BYTES: usize = 5;
const SIGNATURE_BYTES: usize = 64;

fn with_flipped_bit(bytes: &[u8], from_end: usize) -> Vec<u8> {
    let mut flipped = bytes.to_vec();
    flipped[bytes.len() - from_end] ^= 1;
    flipped
}

/// Rightly signed as a whole, around a leaf that is not.
fn package_with_bad_leaf(world: &World, who: Who) -> KeyPackage {
    let package = world.package(who);
    let mut mls = with_flipped_bit(&package.mls, SIGNATURE_BYTES + 2 + EXTENSION_BYTES + SIGNATURE_BYTES / 2);
    let end = mls.len() - SIGNATURE_BYTES;
    let signed = (b"MLS 1.0 KeyPackageTBS".to_vec(), mls[4..end - 2].to_vec()).mls_encode_to_vec().unwrap();
    let key = SigningKey::from_bytes(&world.devices[who].identity.key.seed().0);
    mls[end..].copy_from_slice(&key.sign(&signed).to_bytes());
    KeyPackage { mls: mls.into(), ..package }
}

fn add_with(world: &mut World, package: KeyPackage) -> Intent {
    let (user, packages) = (package.credential.user, vec![package]);
    world.ask(FOUNDER, Action::Add { user, role: Editor, packages, revocations: Vec::new() })
}

#[test]
fn members_refuse_a_forgery_that_the_committer_and_the_relays_let_through() {
    let mut world = World::with(&[Editor, Editor]);
    let newcomer = world.new_user();
    let honest = world.package(newcomer);
    let mut uncertified = honest.clone();
    uncertified.credential.links[0].1.0[0] ^= 1;
    let unsigned = KeyPackage { mls: with_flipped_bit(&honest.mls, SIGNATURE_BYTES / 2).into(), ..honest };
    let mut forged_removal = world.remove(FOUNDER, 2).record().to_vec();
    let target = forged_removal.windows(32).position(|bytes| bytes == world.user(2).0).unwrap();
    forged_removal[target] ^= 1;
    let forged_removal = batch::waived(|| Intent::parse(world.group(), &forged_removal).unwrap());

    for intent in [add_with(&mut world, uncertified), add_with(&mut world, unsigned), forged_removal] {
        let value = batch::waived(|| world.propose(1, &[intent]).unwrap());
        assert!(world.relay.validate(&value).is_err());
        let Device { keyring, member, .. } = &mut world.devices[2];
        assert!(matches!(member.as_mut().unwrap().process(keyring, &value), Err(Error::Invalid(_))));
    }
    let add = world.add(newcomer, Editor);
    assert_eq!(world.commit(1, &[add]), [COMMITTED]);
}

#[test]
fn a_wrongly_signed_leaf_is_left_out_by_everyone() {
    let mut world = World::with(&[Editor, Editor]);
    let newcomer = world.new_user();
    let package = package_with_bad_leaf(&world, newcomer);
    let add = add_with(&mut world, package);
    let left_out = vec![(world.id(newcomer), Reason::BadKeyPackage)];
    assert_eq!(world.commit(FOUNDER, &[add]), [Outcome::Committed { left_out }]);

    // After one reset, the roster of a second is the same whether or not it uses a package.
    for package in [world.package(2), package_with_bad_leaf(&world, 2)] {
        let packages = [world.package(1), package];
        let value = world.with_member(FOUNDER, |member, rng| member.propose_reset(&packages, &[], 0, rng));
        world.choose(&value.unwrap());
    }
    assert_eq!([1, 2].map(|who| world.member(who).status()), [Status::Active, Status::LockedOut]);
}

/// A relay that catches up checks the signatures of a page's last epoch only, and of all if that fails.
#[test]
fn a_relay_that_let_a_wrong_signature_pass_fails_by_the_next_epoch() {
    let mut world = World::with(&[Editor, Editor]);
    let mut hasty = Ok(world.relay.clone());
    for package in [world.package(2), package_with_bad_leaf(&world, 2)] {
        let packages = [world.package(1), package];
        let value = world.with_member(FOUNDER, |member, rng| member.propose_reset(&packages, &[], 0, rng));
        let value = value.unwrap();
        assert!(hasty.is_ok());
        hasty = hasty.and_then(|hasty| Ok(batch::waived(|| hasty.apply(&value))?.0));
        world.choose(&value);
    }
    let removal = world.remove(FOUNDER, 1);
    let next = world.propose(FOUNDER, &[removal]).unwrap();
    assert!(world.relay.apply(&next).is_ok() && hasty.and_then(|hasty| hasty.apply(&next)).is_err());
}

/// mls-rs would refuse it, and with it every commit for as long as the intent waited.
#[test]
fn a_key_update_whose_signature_field_only_ends_in_a_right_one_is_refused() {
    let mut world = World::with(&[Viewer]);
    let Action::Rotate { update, standby } = world.update(1).action().clone() else { unreachable!() };
    let update: Vec<u8> = decode(&encode(&update)).unwrap();
    let (leaf, replaced) = update.split_at(update.len() - 32);
    let fields = [&leaf[..leaf.len() - SIGNATURE_BYTES - 2], &[0x40, 66]].concat();
    // The MLS group's id follows the commit's version and wire format.
    let body = &world.chosen[1].body;
    let id_at = body.windows(5).rposition(|bytes| bytes == [0, 1, 0, 1, 32]).unwrap() + 4;
    let place = [&body[id_at..id_at + 33], &1u32.to_be_bytes()].concat();
    let key = SigningKey::from_bytes(&world.devices[1].identity.key.seed().0);
    let with_fields = |fields: &[u8]| {
        let signed =
            (b"MLS 1.0 LeafNodeTBS".to_vec(), [fields, &place].concat()).mls_encode_to_vec().unwrap();
        [fields, &[0x40, 64], &key.sign(&signed).to_bytes(), replaced].concat()
    };
    assert_eq!(with_fields(&fields[..fields.len() - 2]), update);
    let update = decode(&encode(&with_fields(&fields))).unwrap();
    assert_eq!(world.decide(1, Action::Rotate { update, standby }), Outcome::Refused(Reason::BadKeyUpdate));
}
