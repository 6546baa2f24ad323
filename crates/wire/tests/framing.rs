//! Two releases of one set of messages, each reading what the other writes.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::{decode_first, messages};
use tessellate_wire::device::{Operation, Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{Denial, EpochReply, EpochRequest};
use tessellate_wire::link::Up;
use tessellate_wire::record::{Cut, Record};
use tessellate_wire::{DeviceId, GroupId, Refusal, Topic, UserId, decode, encode, framed};

const GROUP: GroupId = GroupId([1; 32]);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
enum Earlier {
    Plain,
    Pair {
        left: u8,
        right: Vec<u8>,
    },
    #[serde(skip)]
    Unknown(Bytes),
}

framed!(Earlier);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
enum Later {
    Plain {
        #[serde(default)]
        hint: Option<u64>,
    },
    Pair {
        left: u8,
        right: Vec<u8>,
        #[serde(default)]
        label: String,
    },
    Further(u64),
    #[serde(skip)]
    Unknown(Bytes),
}

framed!(Later);

fn read<T: DeserializeOwned>(frame: &[impl Serialize]) -> Vec<T> {
    messages(&frame.iter().flat_map(encode).collect::<Vec<u8>>()).map(Result::unwrap).collect()
}

/// The message with its last `cut` bytes replaced.
fn with_tail(message: &impl Serialize, cut: usize, tail: &[u8]) -> Vec<u8> {
    let body: Bytes = decode(&encode(message)).unwrap();
    encode(&Bytes::from([&body[..body.len() - cut], tail].concat()))
}

#[test]
fn an_earlier_release_reads_past_messages_and_fields_that_it_does_not_know() {
    let pair = Later::Pair { left: 1, right: vec![2], label: "long ".repeat(50) };
    let read: Vec<Earlier> = read(&[pair, Later::Further(7), Later::Plain { hint: Some(3) }]);
    let unknown = Earlier::Unknown(Bytes::from_static(&[2, 7]));
    assert_eq!(read, [Earlier::Pair { left: 1, right: vec![2] }, unknown, Earlier::Plain]);
    assert_eq!(decode(&encode(&read[1])), Ok(Later::Further(7)));
}

#[test]
fn a_later_release_gives_missing_fields_their_defaults() {
    let read: Vec<Later> = read(&[Earlier::Pair { left: 1, right: vec![2] }, Earlier::Plain]);
    assert_eq!(
        read,
        [Later::Pair { left: 1, right: vec![2], label: String::new() }, Later::Plain { hint: None }]
    );
}

#[test]
fn a_message_that_lacks_a_first_field_or_part_of_a_list_is_not_read() {
    for cut in 1..=4 {
        let short = with_tail(&Earlier::Pair { left: 1, right: vec![2, 3] }, cut, &[]);
        assert!(matches!(decode(&short), Ok(Later::Unknown(_))), "{cut} bytes short");
    }
    assert!(decode::<Later>(&[3, 0]).is_err(), "a length past the frame's end");
}

#[test]
fn a_reason_of_a_later_release_is_still_a_refusal() {
    let refused =
        |refusal| ToDevice::Refused { topic: Topic::Intents(GROUP), operation: Operation::Fetch, refusal };
    let denied = |denial| ToDevice::Epoch { group: GROUP, reply: EpochReply::Denied(denial) };
    for (known, unknown) in [
        (refused(Refusal::Gone), refused(Refusal::Unknown)),
        (ToDevice::Goodbye(Refusal::Gone), ToDevice::Goodbye(Refusal::Unknown)),
        (denied(Denial::CatchingUp), denied(Denial::Unknown)),
    ] {
        assert_eq!(decode(&with_tail(&known, 1, &[99, 1, 2])), Ok(unknown));
    }
}

#[test]
fn an_owner_finds_the_device_s_message_in_a_request_that_it_cannot_read() {
    let request = Request::Epoch { group: GROUP, request: EpochRequest::Decline };
    let up = Up::Request {
        session: 300,
        device: DeviceId([2; 32]),
        user: UserId([3; 32]),
        request: request.clone(),
    };
    let Ok(Up::Unknown(body)) = decode(&with_tail(&up, 1, &[99, 1])) else { panic!("it was read") };
    let (session, message) = Up::unknown_request(&body).unwrap();
    assert_eq!((session, encode(&message)), (300, with_tail(&ToRelay::Request(request), 1, &[99, 1])));
    assert_eq!(Up::unknown_request(&[&[99], &body[1..]].concat()), None);
}

#[test]
fn a_connection_begins_with_a_zero_and_the_version_in_every_protocol() {
    let challenge = ToDevice::Challenge { version: 5, challenge: 9 };
    assert_eq!(encode(&challenge), [0, 5, 9]);
    assert_eq!(decode_first(&[0, 5, 9, 1]), Ok((challenge, &[1][..])));
}

#[test]
fn nothing_is_skipped_in_what_is_signed_or_stored() {
    let cut = encode(&Cut { group: GROUP, bases: Vec::new() });
    assert!(decode::<Cut>(&cut).is_ok() && decode::<Cut>(&[&cut[..], &[0]].concat()).is_err());
    assert!(Record::parse(&[99, 0]).is_err());
}

#[test]
fn a_length_takes_two_bytes_at_most_below_16_kib() {
    for (size, extra) in [(100, 1), (200, 2), (16_000, 2)] {
        let framed = encode(&Earlier::Pair { left: 1, right: vec![0; size] });
        assert_eq!(framed.len() - encode(&(1u8, 1u8, vec![0u8; size])).len(), extra);
    }
}
