//! What a relay does with messages of a release later than its own.

use bytes::Bytes;
use tessellate_relay::Limits;
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::link::{Down, LinkFrame, Up};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{DeviceId, GroupId, UserId, codec, decode, encode};

use crate::rig::{Rig, inbox, node};

const REQUEST: Request = Request::Epoch { group: GroupId([1; 32]), request: EpochRequest::Decline };

/// The body of a message that ends in [`REQUEST`], with an epoch request that this release lacks.
fn later(message: &impl serde::Serialize, padding: usize) -> Bytes {
    let body: Bytes = decode(&encode(message)).unwrap();
    [&body[..body.len() - 1], &[99], &vec![7; padding]].concat().into()
}

#[test]
fn a_gateway_hands_back_what_it_does_not_know_and_serves_the_rest_of_the_frame() {
    let mut rig = Rig::new(1, [1; 5], Limits::default());
    let client = rig.connect(node(0, 0), 1);
    let unknown = [Bytes::from_static(&[99]), later(&ToRelay::Request(REQUEST), 5000)].map(ToRelay::Unknown);
    rig.send_frame(client, &[encode(&unknown[0]), encode(&unknown[1]), encode(&ToRelay::Ping)].concat());
    let digest = rig.submit(client, inbox(2), 50, false);
    rig.run_ms(500);
    let got = &rig.clients[client].got;
    assert_eq!(got[..2], unknown.map(|message| ToDevice::Unsupported(Box::new(message))));
    assert!(matches!(got[2], ToDevice::Pong(_)) && rig.saved(client, 2).contains(&digest));
    assert_eq!(rig.nodes[&node(0, 0)].status().unknown_messages, 2);
}

#[test]
fn a_flood_of_empty_messages_ends_the_connection() {
    let mut rig = Rig::new(1, [1; 5], Limits::default());
    let client = rig.connect(node(0, 0), 1);
    rig.run_ms(10);
    rig.send_frame(client, &vec![0; 1 << 20]);
    rig.run_ms(10);
    assert!(rig.clients[client].is_closed && rig.clients[client].got.len() < 2000);
}

#[test]
fn an_owner_hands_back_a_request_that_a_newer_gateway_has_passed_on() {
    let mut rig = Rig::new(1, [2, 1, 1, 1, 1], Limits::default());
    let (owner, gateway) = (node(0, 0), node(0, 1));
    rig.kill(gateway);
    let up = Up::Request { session: 9, device: DeviceId([2; 32]), user: UserId([3; 32]), request: REQUEST };
    let messages = vec![Up::Unknown(Bytes::from_static(&[99])), Up::Unknown(later(&up, 3))];
    let link = PeerMessage::Up(LinkFrame { link: 1, sequence: 0, messages });
    let frame = [encode(&PeerMessage::Unknown(Bytes::from_static(&[99]))), encode(&link)].concat();
    rig.nodes.get_mut(&owner).unwrap().handle_peer_frame(gateway, Lane::Sessions, &frame);
    rig.run_ms(100);

    let sent = rig.undelivered.iter().flat_map(|(_, frame)| codec::messages(frame).map(Result::unwrap));
    let downs =
        sent.flat_map(|message| if let PeerMessage::Down(frame) = message { frame.messages } else { vec![] });
    let replies: Vec<(u64, ToDevice)> = downs
        .filter_map(|down| match down {
            Down::Reply { session, message, .. } => Some((session, decode(&message).unwrap())),
            _ => None,
        })
        .collect();
    let request = ToRelay::Unknown(later(&ToRelay::Request(REQUEST), 3));
    assert_eq!(replies, [(9, ToDevice::Unsupported(Box::new(request)))]);
}

#[test]
fn no_more_is_handed_back_than_a_device_may_send() {
    let few_requests = Limits { device_requests_per_s: 1, ..Limits::default() };
    for limits in [few_requests, Limits { device_bytes_per_s: 20_000, ..Limits::default() }] {
        let mut rig = Rig::new(1, [1; 5], limits);
        let client = rig.connect(node(0, 0), 1);
        rig.run_ms(10);
        let unknown = encode(&ToRelay::Unknown(later(&ToRelay::Request(REQUEST), 10_000)));
        let mut handed_back = |count| {
            (0..count).for_each(|_| rig.send_frame(client, &unknown));
            rig.run_ms(2000);
            std::mem::take(&mut rig.clients[client].got).len()
        };
        let of_flood = handed_back(200);
        assert!((1..20).contains(&of_flood), "{of_flood}");
        assert_eq!(handed_back(1), 1);
    }
}
