//! Machines of a later release, which has a further feature, and further messages and fields in all that it sends.

use std::sync::Arc;

use bytes::Bytes;
use rand::RngExt;
use serde::Serialize;
use tessellate_wire::activation::{Activation, EndorsedActivation};
use tessellate_wire::charter::CharterError;
use tessellate_wire::codec::decode_first;
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::link::{Down, Up};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{Features, RelayId, Release, decode, encode};

use super::{Message, Place, World};

/// By default relays ask it of devices too, once it is on.
pub const LATER_FEATURE: Features = Features::one(63);
/// A variant that no enum has, and its fields.
const FURTHER: &[u8] = &[120, 1, 2, 3];

impl World {
    /// The place's frames change at once, and the release that it names with its next start.
    pub fn install(&mut self, place: impl Into<Place>, is_later: bool) {
        for place in self.hosts_of(place) {
            self.note(format_args!(
                "FAULT {place:?} gets the {} release",
                if is_later { "later" } else { "earlier" }
            ));
            self.host(place).has_later_release = is_later;
        }
    }

    pub fn upgrade(&mut self, place: impl Into<Place> + Copy) {
        self.install(place, true);
        self.restart(place);
    }

    /// Each operator endorses the features if all its nodes run with them, and every node is told the result.
    pub fn turn_on(&mut self, features: Features) -> Result<(), CharterError> {
        let activation = Activation { follows: self.federation().keys_hash(), features };
        let has_it = |relay: &RelayId| {
            let mut machines = self.machines.iter().filter(|(node, _)| node.relay == *relay);
            machines.all(|(_, machine)| machine.host.release.features.contains(features))
        };
        let endorse = |relay: RelayId| (relay, self.signer(relay).secret.sign(&activation));
        let endorsements = RelayId::ALL.into_iter().filter(has_it).map(endorse).collect();
        let mut charter = (*self.charter).clone();
        charter.activate(&EndorsedActivation { activation, endorsements })?;
        self.charter = Arc::new(charter);
        for node in self.nodes() {
            let lacking = self.charter.federation.features.without(self.machine(node).host.release.features);
            assert!(lacking.is_empty(), "{lacking} is on, and {:?} lacks it", Place::from(node));
            self.tell_map(node);
        }
        Ok(())
    }

    /// For a process that is starting.
    pub(super) fn start_release(&mut self, place: Place) -> Release {
        let (host, own) = (self.host(place), Release::own());
        let later = Release { version: [99, 0, 0], features: own.features | LATER_FEATURE };
        host.release = if host.has_later_release { later } else { own };
        host.release
    }

    /// The frame as the sender's release would write it.
    pub(super) fn in_senders_release(&mut self, from: Place, to: Place, frame: Bytes) -> Bytes {
        if !self.host(from).has_later_release {
            return frame;
        }
        let (mut grown, mut rng) = (Vec::new(), self.dice.next_at(("further", from, to), self.now));
        for mut message in Message::decode_all(from, to, &frame) {
            let is_greeting = matches!(
                message,
                Message::ToDevice(ToDevice::Challenge { .. }) | Message::ToRelay(ToRelay::Hello(_))
            );
            // A gateway answers a device's further message, and bears only so many that are this short.
            if !is_greeting && rng.random_ratio(1, if from.relay().is_some() { 3 } else { 20 }) {
                grown.extend(encode(&Bytes::from_static(FURTHER)));
            }
            match &mut message {
                Message::Peer(PeerMessage::Up(frame)) => {
                    let further = frame.messages.iter().find_map(further_request).unwrap_or(FURTHER.into());
                    grow_list(&mut frame.messages, further, Up::Unknown);
                }
                Message::Peer(PeerMessage::Down(frame)) => {
                    grow_list(&mut frame.messages, FURTHER.into(), Down::Unknown)
                }
                _ => {}
            }
            let mut encoded = Vec::new();
            message.encode_into(&mut encoded);
            grown.extend(match decode::<Bytes>(&encoded) {
                Ok(body) => encode(&with_further_field(&body)),
                Err(_challenge) => encoded,
            });
        }
        grown.into()
    }
}

fn grow_list<T: Serialize>(messages: &mut Vec<T>, further: Bytes, raw: fn(Bytes) -> T) {
    let grown = messages.iter().map(|message| with_further_field(&body_of(message)));
    *messages = [further].into_iter().chain(grown).map(raw).collect();
}

/// For the same session.
fn further_request(message: &Up) -> Option<Bytes> {
    let Up::Request { request, .. } = message else { return None };
    let body = body_of(message);
    Some([&body[..body.len() - encode::<Request>(request).len()], FURTHER].concat().into())
}

fn with_further_field(body: &[u8]) -> Bytes {
    [body, FURTHER].concat().into()
}

fn body_of(message: &impl Serialize) -> Bytes {
    decode_first(&encode(message)).expect("a message is framed").0
}
