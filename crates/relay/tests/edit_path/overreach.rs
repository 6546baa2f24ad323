//! A device or a peer that asks for too much costs nobody else their service.

use tessellate_relay::{Boot, Limits, Node, NodeConfig, Output};
use tessellate_storage::{DiskStore, Options};
use tessellate_wire::ids::SHARDS;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::{AskChanges, Mark, RepairMessage};
use tessellate_wire::{Clock, RelaySigner, codec, encode};

use crate::rig;
use crate::rig::{node, user_key};

#[test]
fn a_peer_may_ask_for_a_listing_from_a_key_longer_than_the_disk_allows() {
    let (rig, dir) = (rig([1; 5]), tempfile::tempdir().unwrap());
    let store = DiskStore::open(dir.path(), Options::default(), |_| {}).unwrap().store;
    let id = node(0, 0);
    let signer = RelaySigner { relay: id.relay, key: 0, secret: user_key(0) };
    let (charter, limits) = (rig.charter.clone(), Limits::default());
    let config = NodeConfig { id, charter, signer, boot: Boot::First, limits, seed: [0; 32] };
    let mut owner = Node::new(config, store, Clock::default());

    let since = Some(Mark { boot: 0, sequence: 0, listing_from: Some(vec![1; 70_000]) });
    let ask = AskChanges { id: 7, shards: 0..SHARDS, since, stored: None, up_to_now: false };
    owner.handle_peer_frame(node(1, 0), &encode(&PeerMessage::Repair(RepairMessage::AskChanges(ask))));
    owner.end_turn();
    let is_answer = |message| matches!(message, Ok(PeerMessage::Repair(RepairMessage::Changes(_))));
    assert!(std::iter::from_fn(|| owner.poll_output()).any(|output| {
        matches!(output, Output::Peer { frame, .. } if codec::messages(&frame).any(is_answer))
    }));
}
