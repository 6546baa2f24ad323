//! What travels on links.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_wire::receipt::{Pledge, SavedProof};
use tessellate_wire::record::{Fence, Header, Record};
use tessellate_wire::{GroupId, RelaySigned, Topic, codec, decode, encode};

use crate::examples;
use crate::text::{charter, key};

const TOPIC: Topic = Topic::of_group(GroupId([1; 32]));

pub fn samples<T: Serialize + DeserializeOwned>() -> Vec<Vec<u8>> {
    examples::<T>().iter().map(|example| encode(&example.value)).collect()
}

/// Whatever decodes from a frame encodes again to the same message, and to no more bytes.
pub fn round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(frame: &[u8]) -> bool {
    let mut bytes = 0;
    for message in codec::messages::<T>(frame).flatten() {
        let again = encode(&message);
        bytes += again.len();
        assert_eq!(decode(&again), Ok(message));
    }
    assert!(bytes <= frame.len());
    bytes > 0
}

pub fn records() -> Vec<Vec<u8>> {
    let authored =
        examples::<Header>().into_iter().map(|header| Record::author(&TOPIC, header.value, b"body", &key(0)));
    let fences = examples::<RelaySigned<Fence>>().into_iter().map(|fence| Record::Fence(fence.value));
    let proofs = examples::<SavedProof>().into_iter().map(|proof| Record::Proof(proof.value));
    let pledges = examples::<Box<Pledge>>().into_iter().map(|pledge| Record::Pledge(pledge.value));
    authored.chain(fences.chain(proofs).chain(pledges).map(|record| encode(&record))).collect()
}

/// No sample is signed by the key that it names, so no change to one may verify.
pub fn check_record(bytes: &[u8]) -> bool {
    let Ok(record) = Record::parse(bytes) else { return false };
    let federation = &charter().federation;
    match record {
        Record::Authored(authored) => assert!(!authored.is_signed_for(&TOPIC)),
        Record::Fence(fence) => assert!(!fence.is_valid(federation)),
        Record::Endorsement(endorsement) => assert!(!endorsement.is_valid(federation)),
        Record::Cut(cut) => assert!(!cut.is_valid(federation)),
        Record::Proof(proof) => assert_eq!(proof.saved_digests(federation), []),
        Record::Pledge(pledge) => assert_eq!(pledge.accepted_digests(federation), []),
    }
    true
}
