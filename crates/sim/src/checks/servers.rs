//! Which owner serves a device. A gateway passes on unread what that owner sends, and it may be another relay's.

use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::link::Up;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{DeviceId, Map, NodeId, Shard, Topic};

use crate::{Dev, Message, Packet, Place};

/// By gateway.
#[derive(Default)]
pub struct Servers(Map<NodeId, Map<Dev, Session>>);

struct Session {
    id: Option<DeviceId>,
    /// The other nodes to which its requests have gone.
    owners: Map<Shard, NodeId>,
}

impl Servers {
    pub fn see(&mut self, packet: &Packet) {
        match (&packet.message, packet.from, packet.to) {
            (Message::ToRelay(ToRelay::Hello(hello)), Place::Device(device), Place::Node(gateway)) => {
                let session =
                    Session { id: hello.credential.links.last().map(|link| link.0), owners: Map::default() };
                self.0.entry(gateway).or_default().insert(device, session);
            }
            // A session changes owner in no other way.
            (Message::ToDevice(ToDevice::Restart(shards)), Place::Node(gateway), Place::Device(device)) => {
                let session = self.0.get_mut(&gateway).and_then(|sessions| sessions.get_mut(&device));
                session
                    .into_iter()
                    .for_each(|session| session.owners.retain(|shard, _| !shards.contains(&shard.0)));
            }
            (Message::ToRelay(ToRelay::StandBy { .. }), Place::Device(device), Place::Node(gateway)) => {
                let session = self.0.get_mut(&gateway).and_then(|sessions| sessions.get_mut(&device));
                session.into_iter().for_each(|session| session.owners.clear());
            }
            (Message::Peer(PeerMessage::Up(frame)), Place::Node(gateway), Place::Node(owner)) => {
                for message in &frame.messages {
                    let Up::Request { device, request, .. } = message else { continue };
                    let sessions = self.0.entry(gateway).or_default().values_mut();
                    for session in sessions.filter(|session| session.id == Some(*device)) {
                        session.owners.insert(request.topic().shard(), owner);
                    }
                }
            }
            _ => {}
        }
    }

    /// The owner whose records of this topic the gateway hands to the device.
    pub fn owner(&self, gateway: NodeId, device: Dev, topic: &Topic) -> NodeId {
        let session = self.0.get(&gateway).and_then(|sessions| sessions.get(&device));
        session.and_then(|session| session.owners.get(&topic.shard())).copied().unwrap_or(gateway)
    }
}
