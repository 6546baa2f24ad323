//! What every platform must agree on. `web/checks` runs the same functions as WebAssembly.

use curve25519_dalek::constants::EIGHT_TORSION;
use tessellate_group::faults::{agrees_with, mls_verifies};
use tessellate_group::{ContentKey, EpochValue, Identity, Keyring, Member, Observer};
use tessellate_wire::crypto::{Seed, batch, hold_together};
use tessellate_wire::{PublicKey, SecretKey, Signable, Signature, decode};

#[derive(serde::Serialize)]
struct Number(u8);

impl Signable for Number {
    const PURPOSE: &'static str = "a test";
}

/// Alone, in MLS, in a page's batch and in an epoch's. A batch's weights depend on its neighbours, which vary.
fn assert_verdict(expected: bool, key: PublicKey, message: &[u8], signature: Signature) {
    let signer = SecretKey::from(Seed([1; 32]));
    let honest = |nth| (signer.public(), Number(nth).signed_hash().0.to_vec(), signer.sign(&Number(nth)));
    let mut verdicts =
        vec![key.verifies_bytes(message, signature), mls_verifies(&key.0, message, &signature.0)];
    for neighbours in 0..8 {
        let all: Vec<_> = (0..neighbours).map(honest).chain([(key, message.to_vec(), signature)]).collect();
        let each =
            || Ok(all.iter().all(|(key, message, signature)| mls_verifies(&key.0, message, &signature.0)));
        verdicts.extend([hold_together(all.iter().cloned()), batch::checked(each, ()) == Ok(true)]);
    }
    assert_eq!(verdicts, [expected; 18], "{key} {signature}");
}

pub fn published_signatures() {
    let cases: Vec<_> = include_str!("ed25519.txt").lines().filter(|line| !line.starts_with('#')).collect();
    assert_eq!(cases.len(), 28);
    for case in cases {
        let [verdict, key, signature, message] = case.splitn(4, ' ').collect::<Vec<_>>()[..] else {
            panic!()
        };
        let message = message.parse::<Seed>().map_or(message.into(), |bytes| bytes.0.to_vec());
        assert_verdict(verdict == "yes", key.parse().unwrap(), &message, signature.parse().unwrap());
    }
}

/// The 196 cases of ZIP 215, by Henry de Valence: each of the 14 encodings of a point of small order as the key and
/// as the signature's point, with a scalar of zero. Zcash takes them all. Here no such key is valid.
pub fn zip_215_signatures() {
    let shortest = EIGHT_TORSION.map(|point| point.compress().0);
    let odd = |first, middle, last| [[first].as_slice(), &[middle; 30], &[last]].concat().try_into().unwrap();
    let others = [
        (1, 0, 0x80),
        (0xec, 0xff, 0xff),
        (0xed, 0xff, 0x7f),
        (0xed, 0xff, 0xff),
        (0xee, 0xff, 0x7f),
        (0xee, 0xff, 0xff),
    ];
    let points: Vec<[u8; 32]> =
        shortest.into_iter().chain(others.map(|(first, middle, last)| odd(first, middle, last))).collect();
    for key in &points {
        for point in &points {
            assert_verdict(
                false,
                PublicKey(*key),
                b"Zcash",
                Signature([*point, [0; 32]].concat().try_into().unwrap()),
            );
        }
    }
}

/// RFC 7748 has X25519 take every 32 bytes, and RFC 9180 then refuses those of small order.
pub fn encryption_keys() {
    let with_top_bit = |mut key: [u8; 32]| {
        key[31] |= 0x80;
        key
    };
    let near_prime = |first| [[first].as_slice(), &[0xff; 30], &[0x7f]].concat().try_into().unwrap();
    let small = EIGHT_TORSION
        .map(|point| point.to_montgomery().0)
        .into_iter()
        .chain([0xec, 0xed, 0xee].map(near_prime));
    let others = [[9; 32], near_prime(0xef), near_prime(0xf6)];
    for (key, expected) in small.map(|key| (key, false)).chain(others.map(|key| (key, true))) {
        assert_eq!([key, with_top_bit(key)].map(|key| agrees_with(&key)), [[expected; 2]; 2], "{key:?}");
    }
}

pub fn padded_lengths() {
    for padding in 0..10 {
        let bytes = [&[0x81][..], &vec![0x80; padding], &[0, 7]].concat();
        assert_eq!(decode::<&[u8]>(&bytes).ok(), (padding < 9).then_some(&[7][..]));
        assert_eq!(decode::<Vec<u16>>(&bytes).ok(), (padding < 9).then_some(vec![7]));
    }
}

/// Four members as release 0.3.0 stored them in epoch 1, and its epochs up to 70. They hold masked paths, a reset,
/// a rejoin and a checkpoint, and crafted keys and signatures on which that release's relays ruled otherwise.
pub fn earlier_epochs() -> (Vec<(Identity, Keyring, Member)>, Observer, Vec<EpochValue>) {
    type Stored = (Identity, Vec<u8>, Vec<u8>);
    let (stored, values, last_key): (Vec<Stored>, Vec<EpochValue>, ContentKey) =
        decode(include_bytes!("../fixtures/epochs-0.3.0.bin")).unwrap();
    let start = Observer::start(&values[0]).unwrap().0;
    let relay = values[1..].iter().fold(start, |relay, value| relay.apply(value).unwrap().0);
    let follow = |(identity, keyring, member): Stored| {
        let (keyring, mut member) =
            (Keyring::from_bytes(&keyring).unwrap(), Member::from_bytes(&identity, &member).unwrap());
        for value in &values[2..] {
            member.process(&keyring, value).unwrap();
            assert!(member.key(value.header.epoch).is_some(), "epoch {}", value.header.epoch);
        }
        assert_eq!((member.roster(), member.key(70)), (relay.roster(), Some(last_key)));
        (identity, keyring, member)
    };
    (stored.into_iter().map(follow).collect(), relay, values)
}
