//! What travels on links.

use std::fmt::Debug;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_wire::framing::Framed;
use tessellate_wire::receipt::{Pledge, SavedProof};
use tessellate_wire::record::{Fence, Header, Record};
use tessellate_wire::{GroupId, RelaySigned, Topic, codec, decode, encode};

use crate::examples;
use crate::text::{charter, key};

const TOPIC: Topic = Topic::of_group(GroupId([1; 32]));

pub fn samples<T: Serialize + DeserializeOwned>() -> Vec<Vec<u8>> {
    examples::<T>().iter().map(|example| encode(&example.value)).collect()
}

/// Most changes to a frame break a length, so it is also read with the first one put right.
pub fn round_trip<T: Framed + Serialize + DeserializeOwned + PartialEq + Debug>(frame: &[u8]) -> bool {
    round_trip_frame::<T>(frame) | round_trip_frame::<T>(&with_true_length(frame))
}

/// The bytes as one message, whatever length they begin with.
pub fn with_true_length(frame: &[u8]) -> Vec<u8> {
    let body = codec::decode_first::<u64>(frame).map_or(frame, |(_, body)| body);
    encode(&Bytes::copy_from_slice(body))
}

/// The start of a message, read as a plain one and as one that ends with another message.
fn cut_at(message: &[u8], end: usize) -> impl Iterator<Item = Vec<u8>> {
    let is_length = |at: &usize| {
        codec::decode_first::<u64>(&message[*at..]).is_ok_and(|(length, rest)| length == rest.len() as u64)
    };
    let holding = (1..end)
        .filter(is_length)
        .map(move |at| with_true_length(&[&message[..at], &with_true_length(&message[at..end])].concat()));
    holding.chain([with_true_length(&message[..end])])
}

/// Whatever decodes encodes again to the same message, and to no more bytes. Fields of a later release change nothing
/// in a known one. Returns whether there was a known one.
fn round_trip_frame<T: Framed + Serialize + DeserializeOwned + PartialEq + Debug>(frame: &[u8]) -> bool {
    let (mut bytes, mut has_known) = (0, false);
    for message in codec::messages::<T>(frame).flatten() {
        let again = encode(&message);
        // An earlier release's message ends before the fields that were added since.
        let ends = (1..again.len()).rev().take_while(|end| again[*end] == 0);
        let whole =
            ends.flat_map(|end| cut_at(&again, end)).filter(|cut| decode(cut).as_ref() == Ok(&message));
        bytes += whole.map(|cut| cut.len()).min().unwrap_or(again.len());
        has_known |= message.as_unknown().is_none();
        if message.as_unknown().is_none() && again[0] != 0 {
            let grown = with_true_length(&[&again, &frame[..frame.len().min(8)]].concat());
            assert_eq!(decode(&grown).as_ref(), Ok(&message));
        }
        assert_eq!(decode(&again), Ok(message));
    }
    assert!(bytes <= frame.len());
    has_known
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
