//! Links: delay, cuts, bad weather between nodes, and tampering.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use tessellate_wire::codec::{encode_into, messages};
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{NodeId, Time};

use super::brief::Brief;
use super::tampering::{Fate, Tamperer};
use super::{Place, Step, World, ms};
use crate::{Interceptor, Longhand};

/// One message on its way. `from` and `to` are nodes or devices.
#[derive(Debug, Clone, PartialEq)]
pub struct Packet {
    pub from: Place,
    pub to: Place,
    pub message: Message,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Message {
    ToRelay(ToRelay),
    ToDevice(ToDevice),
    Peer(PeerMessage),
}

/// The chance of each mishap, for each frame between nodes. A device's socket only straggles.
#[derive(Debug, Clone, Copy, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// Arriving up to a few seconds late, and so out of order.
    pub straggling: f64,
}

#[derive(Default)]
pub struct Network {
    /// Frames so far that were more than heartbeats.
    pub frames: u64,
    trunk_bytes: usize,
    device_bytes: usize,
    cuts: Vec<(Place, Place)>,
    pub(super) tamperers: Vec<Tamperer>,
    /// When the last frame of each ordered lane arrives.
    ordered_until: BTreeMap<(NodeId, NodeId), Time>,
}

/// From one node to another: heartbeats, and routine questions about changes.
const IDLE_BYTES_PER_S: usize = 400;
/// Four peers get each record. With everything else, seeds come to five times at most.
const MOST_TRUNK_MULTIPLE: usize = 20;

/// Between Washington, Frankfurt, Tokyo, São Paulo and Sydney.
const ROUND_TRIP_MS: [[u64; 5]; 5] = [
    [0, 91, 166, 118, 214],
    [91, 0, 228, 196, 250],
    [166, 228, 0, 284, 115],
    [118, 196, 284, 0, 328],
    [214, 250, 115, 328, 0],
];

impl World {
    /// Loses what `from` sends to `to`. A device's socket stays open, and catches up after healing.
    pub fn cut_one_way(&mut self, from: impl Into<Place>, to: impl Into<Place>) {
        let cut = (from.into(), to.into());
        self.note(format_args!("FAULT cut {:?} -> {:?}", cut.0, cut.1));
        self.network.cuts.push(cut);
    }

    pub fn cut(&mut self, one: impl Into<Place> + Copy, other: impl Into<Place> + Copy) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    /// Cuts `side` off from every other node and device that exists now.
    pub fn partition(&mut self, side: &[Place]) {
        let others = self.places().into_iter().filter(|other| !side.iter().any(|place| place.covers(*other)));
        others.for_each(|other| side.iter().for_each(|place| self.cut(*place, other)));
    }

    pub fn isolate(&mut self, place: impl Into<Place>) {
        self.partition(&[place.into()]);
    }

    /// Ends every cut.
    pub fn heal(&mut self) {
        self.note(format_args!("FAULT healed"));
        self.network.cuts.clear();
    }

    /// Sends a packet past the tamperers. One to or from a device needs an open socket, or is dropped.
    pub fn inject(&mut self, packet: Packet) {
        self.note(format_args!("{:?} -> {:?} forged {}", packet.from, packet.to, Brief(&packet.message)));
        self.checks.see_forgery(&packet);
        let mut frame = Vec::new();
        packet.message.encode_into(&mut frame);
        self.inject_bytes(packet.from, packet.to, frame.into());
    }

    pub fn inject_bytes(&mut self, from: Place, to: Place, frame: Bytes) {
        match (from, to) {
            (Place::Node(from), Place::Node(to)) => self.carry(from, to, Lane::Live, frame, Duration::ZERO),
            _ => self.inject_into_socket(from, to, frame),
        }
    }

    /// For what a device sends past its own core. A tamperer's packets only stand in for ones that are counted.
    pub(crate) fn count_device_bytes(&mut self, bytes: usize) {
        self.network.device_bytes += bytes;
    }

    /// Faults and overload may cost bytes, but must not breed them. A liar can make honest relays send any amount.
    pub(crate) fn check_trunk_bytes(&self) {
        let Network { trunk_bytes, device_bytes, .. } = self.network;
        let pair_seconds = self.nodes().len().pow(2) * (self.now.0 / 1_000_000) as usize;
        let multiple = trunk_bytes.saturating_sub(IDLE_BYTES_PER_S * pair_seconds) / device_bytes.max(1);
        assert!(
            multiple <= MOST_TRUNK_MULTIPLE || !self.checks.liars.is_empty(),
            "the trunks carried {multiple} times what the devices sent"
        );
    }

    pub(super) fn send_to_peer(&mut self, from: NodeId, to: NodeId, lane: Lane, frame: &[u8]) {
        let (frame, delay, forged) = self.inspect(
            from.into(),
            to.into(),
            frame,
            &mut Interceptor::default(),
            &mut Longhand::default(),
        );
        let frame = self.in_senders_release(from.into(), to.into(), frame);
        self.carry(from, to, lane, frame, delay);
        forged.into_iter().for_each(|packet| self.inject(packet));
    }

    /// Checks a frame and lets the tamperers at it. Returns what is left, its delay, and packets to inject.
    /// A message in parts is looked at when its last part is sent.
    pub(super) fn inspect(
        &mut self,
        from: Place,
        to: Place,
        frame: &[u8],
        interceptor: &mut Interceptor,
        longhand: &mut Longhand,
    ) -> (Bytes, Duration, Vec<Packet>) {
        (self.now, frame).hash(&mut self.history);
        self.checks.secrecy.see_bytes(frame, "a frame");
        match (from, to) {
            (Place::Device(_), _) => self.network.device_bytes += frame.len(),
            (_, Place::Device(_)) => {}
            _ => self.network.trunk_bytes += frame.len(),
        }
        let (mut kept, mut delay, mut forged) = (Vec::with_capacity(frame.len()), Duration::ZERO, Vec::new());
        let messages = Message::decode_all(from, to, frame);
        self.network.frames += u64::from(!messages.iter().all(Message::is_heartbeat));
        for mut message in messages {
            if let Message::ToRelay(ToRelay::Part(part)) | Message::ToDevice(ToDevice::Part(part)) =
                &mut message
            {
                let edited = interceptor.pass(part, |whole| {
                    let (edited, late, more) =
                        self.inspect(from, to, whole, &mut Interceptor::default(), longhand);
                    delay = delay.max(late);
                    forged.extend(more);
                    edited.into()
                });
                message.encode_into(&mut kept);
                kept.extend(edited);
                continue;
            }
            let shorthand =
                if let Message::ToDevice(message) = &mut message { longhand.expand(message) } else { None };
            let mut packet = Packet { from, to, message };
            if self.is_tracing && !packet.message.is_heartbeat() {
                let cut = if self.is_cut(from, to) { " (cut)" } else { "" };
                let mut bytes = Vec::new();
                packet.message.encode_into(&mut bytes);
                self.note(format_args!(
                    "{from:?} -> {to:?}{cut} {} [{} B]",
                    Brief(&packet.message),
                    bytes.len()
                ));
            }
            self.checks.see(&packet, self.now);
            let original = self.is_tracing.then(|| packet.message.clone());
            let (mut copies, mut is_dropped) = (1, false);
            for tamperer in &mut self.network.tamperers {
                match tamperer.see(&mut packet) {
                    Fate::Deliver => {}
                    Fate::Drop => (copies, is_dropped) = (0, true),
                    Fate::Duplicate => copies *= 2,
                    Fate::Delay(more) => delay = delay.max(more),
                    Fate::Replace(packets) => {
                        copies = 0;
                        forged.extend(packets);
                    }
                }
            }
            if !is_dropped {
                self.checks.removers.see_passed_on(&packet, self.now);
            }
            if original.is_some_and(|original| copies != 1 || original != packet.message) {
                self.note(format_args!("    tampered: {copies} of {}", Brief(&packet.message)));
            }
            match (&mut packet.message, shorthand) {
                (Message::ToDevice(message), Some(forms)) => longhand.restore(forms, message, copies),
                (Message::ToRelay(ToRelay::Request(request)), _) => longhand.note_request(request),
                _ => {}
            }
            (0..copies).for_each(|_| packet.message.encode_into(&mut kept));
        }
        (kept.into(), delay, forged)
    }

    pub(super) fn is_cut(&self, from: Place, to: Place) -> bool {
        self.network.cuts.iter().any(|cut| cut.0.covers(from) && cut.1.covers(to))
    }

    pub(super) fn latency(&mut self, from: Place, to: Place) -> Duration {
        let mut rng = self.dice.next_at(("delay", from, to), self.now);
        let region = |place| match place {
            Place::Device(device) => (self.handsets[device.0].region, 5),
            Place::Relay(relay) | Place::Node(NodeId { relay, .. }) => (relay.index(), 0),
        };
        let ((from, first_mile), (to, last_mile)) = (region(from), region(to));
        let straggle = if rng.random_bool(self.weather.straggling) { rng.random_range(16..23) } else { 10 };
        ms(first_mile + ROUND_TRIP_MS[from][to] / 2 + last_mile)
            + Duration::from_micros(rng.random_range(100..1 << straggle))
    }

    fn carry(&mut self, from: NodeId, to: NodeId, lane: Lane, frame: Bytes, delay: Duration) {
        if frame.is_empty() || self.is_cut(from.into(), to.into()) {
            return;
        }
        let mut rng = self.dice.next_at(("mishap", from, to), self.now);
        if rng.random_bool(self.weather.loss) {
            return self.note(format_args!("    lost"));
        }
        let is_ordered = lane == Lane::Sessions;
        for _ in 0..1 + u8::from(!is_ordered && rng.random_bool(self.weather.duplication)) {
            let mut arrival = self.now + delay + self.latency(from.into(), to.into());
            if is_ordered {
                let until = self.network.ordered_until.entry((from, to)).or_default();
                arrival = arrival.max(*until);
                *until = arrival;
            }
            self.schedule(arrival, Step::PeerFrame { from, to, lane, frame: frame.clone() });
        }
    }
}

impl Message {
    pub(super) fn decode_all(from: Place, to: Place, frame: &[u8]) -> Vec<Message> {
        let decoded: Result<_, _> = match (from, to) {
            (Place::Device(_), _) => messages(frame).map(|message| message.map(Message::ToRelay)).collect(),
            (_, Place::Device(_)) => messages(frame).map(|message| message.map(Message::ToDevice)).collect(),
            _ => messages(frame).map(|message| message.map(Message::Peer)).collect(),
        };
        decoded.unwrap_or_else(|error| panic!("{from:?} sent {to:?} a {error}"))
    }

    pub(super) fn encode_into(&self, frame: &mut Vec<u8>) {
        match self {
            Message::ToRelay(message) => encode_into(message, frame),
            Message::ToDevice(message) => encode_into(message, frame),
            Message::Peer(message) => encode_into(message, frame),
        }
    }

    fn is_heartbeat(&self) -> bool {
        matches!(self, Message::Peer(message) if message.is_heartbeat())
    }
}
