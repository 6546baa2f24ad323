//! One QUIC connection to another node.

use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{
    Connection, ConnectionError, ConnectionEvent, ConnectionHandle, Dir, Endpoint, Event, StreamEvent,
    StreamId,
};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use tessellate_relay::Haste;
use tessellate_wire::charter::Edition;
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::peer::Lane;
use tessellate_wire::{Charter, NodeId, PublicKey, Release, decode, encode, framed};

use super::CallId;
use super::burst::Spacing;
use super::congestion::{NARROW_WINDOW_BYTES, Path};
use super::gathering::Gathering;
use super::live::Live;
use super::ration::BulkRation;
use super::socket::Socket;
use super::streams::{Channel, MAX_STREAMS, Reader, Writer};
use super::timers::{BULK_MEMORY, LONGEST_SPACED_TURN, UNUSED};
use crate::report::TrunkReport;
use crate::timers::ANNOUNCEMENT;

/// A reason for closing that the peer acts on, so every release gives it in these words.
pub const STOPPING: &str = "stopping";
/// A smaller frame on that lane is routine, such as the feed's answer that nothing is new.
const LEAST_BULK_BYTES: usize = 4 << 10;

/// What the two ends say about the link itself, in order.
#[derive(Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum LinkMessage {
    Hello {
        from: NodeId,
        edition: Edition,
        release: Release,
    },
    Offer {
        attempt: u64,
    },
    Chosen,
    Edition(Edition),
    SendCharter,
    Charter(Box<Charter>),
    /// Tells a sender of bulk how much of the round trip is this node's own delay.
    TurnLength {
        ms: u8,
    },
    /// From the relay's own operator, in place of a greeting.
    Order(Bytes),
    Answer(Bytes),
    /// Of a later release. New variants go above it.
    #[serde(skip)]
    Unknown(Bytes),
}

framed!(LinkMessage);

pub enum Heard<'a> {
    Connected,
    Stopped(NodeId),
    Message(LinkMessage),
    Frame(NodeId, Lane, &'a [u8]),
}

pub struct Link {
    handle: ConnectionHandle,
    connection: Connection,
    dialled: Option<NodeId>,
    /// Set once the peer's name has been checked against its key.
    peer: Option<NodeId>,
    /// The peer's.
    pub release: Option<Release>,
    /// Set if the operator is at the other end.
    pub call: Option<CallId>,
    writer: Writer,
    reader: Reader,
    live: Live,
    pub ration: BulkRation,
    /// The turn length that the peer was last told, and when its last bulk frame came.
    told_turn_ms: u8,
    bulk_heard_at: Option<Instant>,
    dropped_frames: u64,
    last_used: Instant,
    /// Set once the peer is retired. Nothing more is heard from it.
    farewell_ends: Option<Instant>,
    deadline: Option<Instant>,
    spacing: Spacing,
    gathering: Gathering,
    pub is_full: bool,
}

impl Link {
    pub fn new(
        now: Instant,
        handle: ConnectionHandle,
        connection: Connection,
        dialled: Option<NodeId>,
    ) -> Link {
        Link {
            handle,
            connection,
            dialled,
            peer: None,
            release: None,
            call: None,
            writer: Writer::default(),
            reader: Reader::default(),
            live: Live::default(),
            ration: BulkRation::default(),
            told_turn_ms: 0,
            bulk_heard_at: None,
            dropped_frames: 0,
            last_used: now,
            farewell_ends: None,
            deadline: None,
            spacing: Spacing::new(now),
            gathering: Gathering::new(now),
            is_full: false,
        }
    }

    pub fn peer(&self) -> Option<NodeId> {
        self.peer
    }

    /// The key that the peer proved in the handshake.
    pub fn key(&self) -> Option<PublicKey> {
        let identity = self.connection.crypto_session().peer_identity()?;
        tessellate_trust::tls::presented_key(identity.downcast_ref::<Vec<CertificateDer>>()?.first()?)
    }

    /// Accepts the peer's name if it holds `key`, and is the node that was dialled.
    #[must_use]
    pub fn identify(&mut self, claimed: NodeId, key: PublicKey) -> bool {
        if self.key() == Some(key) && self.dialled.is_none_or(|dialled| dialled == claimed) {
            self.peer = Some(claimed);
            self.connection.set_max_concurrent_streams(Dir::Uni, MAX_STREAMS.into());
        }
        self.peer.is_some()
    }

    pub fn lacks_features_of(&self, charter: &Charter) -> bool {
        self.release.is_some_and(|release| !release.features.contains(charter.federation.features))
    }

    /// Tells a node with a retired key or an outdated release what has changed, since no node will tell it anything else.
    pub fn retire(&mut self, now: Instant, charter: &Charter) {
        self.say(&LinkMessage::Charter(Box::new(charter.clone())));
        (self.peer, self.farewell_ends) = (None, Some(now + ANNOUNCEMENT));
    }

    /// Whether the link has ended, or is only seeing off a retired peer.
    pub fn is_over(&self) -> bool {
        self.connection.is_closed() || self.farewell_ends.is_some()
    }

    pub fn say(&mut self, message: &LinkMessage) {
        self.push(Instant::now(), Channel::Link, encode(message).into());
    }

    pub fn send(&mut self, now: Instant, lane: Lane, frame: Bytes, haste: Haste) {
        self.last_used = now;
        self.gathering.note_frame(frame.len(), haste == Haste::Urgent);
        if !self.live.push(lane, &frame, haste > Haste::Unhurried) {
            self.push(now, Channel::Lane(lane), frame);
        }
    }

    pub fn set_own_turn(&mut self, now: Instant, ms: u8) {
        self.ration.own_turn_ms = ms;
        let ms = if self.takes_bulk(now) { ms } else { 0 };
        if std::mem::replace(&mut self.told_turn_ms, ms) != ms {
            self.say(&LinkMessage::TurnLength { ms });
        }
    }

    fn takes_bulk(&self, now: Instant) -> bool {
        self.bulk_heard_at.is_some_and(|at| now < at + BULK_MEMORY)
    }

    /// The peer logs a reason that is not empty.
    pub fn close(&mut self, now: Instant, reason: &'static str) {
        self.connection.close(now, 0u32.into(), Bytes::from_static(reason.as_bytes()));
    }

    /// Whether a frame's worth of session traffic waits behind a full stream.
    pub fn is_backed_up(&self) -> bool {
        self.writer.held_bytes(Channel::Lane(Lane::Sessions)) > MAX_FRAME_BYTES
    }

    pub fn is_drained(&self) -> bool {
        self.connection.is_drained()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn handle_event(&mut self, event: ConnectionEvent) {
        self.connection.handle_event(event);
    }

    pub fn poll(&mut self, now: Instant, endpoint: &mut Endpoint, deliver: &mut impl FnMut(Heard<'_>)) {
        self.connection.handle_timeout(now);
        while let Some(event) = self.connection.poll_endpoint_events() {
            if let Some(event) = endpoint.handle_event(self.handle, event) {
                self.connection.handle_event(event);
            }
        }
        while let Some(event) = self.connection.poll() {
            // Keep-alives raise no event.
            self.last_used = now;
            if let Err(reason) = self.handle_quic_event(now, event, deliver) {
                self.close(now, reason);
            }
        }
        if now > self.farewell_ends.unwrap_or(self.last_used + UNUSED) {
            self.close(now, "");
        }
    }

    pub fn flush(&mut self, now: Instant, socket: &mut Socket) {
        // Bulk goes by round trips, which must not seem longer than they are.
        let may_gather = !self.writer.has_unwritten_bulk() && !self.takes_bulk(now) && !self.is_over();
        match self.gathering.ends(now).filter(|_| may_gather) {
            Some(end) => self.deadline = Some(end),
            None => self.flush_at_once(now, socket),
        }
    }

    pub fn flush_at_once(&mut self, now: Instant, socket: &mut Socket) {
        let path = Path::of(now, &self.connection);
        self.is_full = path.is_full;
        self.dropped_frames += self.live.flush(now, &mut self.connection, path, &mut self.writer);
        let has_bulk = self.writer.has_unwritten_bulk();
        let bulk_bytes = if has_bulk { self.ration.allowance(now, &self.connection) } else { 0 };
        if let Err(reason) =
            self.writer.flush(&mut self.connection, path.room.unwrap_or(usize::MAX), bulk_bytes)
        {
            self.close(now, reason);
        }
        // A long turn would send too little, and a closing one must tell the peer.
        let is_prompt = Duration::from_millis(self.ration.own_turn_ms.into()) <= LONGEST_SPACED_TURN;
        let is_spaced = path.drops_bursts && is_prompt && !self.connection.is_closed();
        let mut send = |most| {
            let packets = socket.send_ready(now, &mut self.connection, most);
            if packets > 0 {
                self.gathering.note_sent(now, self.connection.min_rtt());
            }
            packets
        };
        let held = if is_spaced {
            self.spacing.send(now, send)
        } else {
            send(usize::MAX);
            None
        };
        let has_backlog = self.writer.held_bytes(Channel::Lane(Lane::Live)) as f64 > NARROW_WINDOW_BYTES;
        self.ration.note_flushed(self.writer.has_unwritten_bulk(), has_backlog, &self.connection);
        let bulk = self.writer.has_unwritten_bulk().then(|| self.ration.deadline(now));
        let deadlines = [self.connection.poll_timeout(), self.live.deadline(&self.connection), bulk, held];
        self.deadline = deadlines.into_iter().flatten().min();
    }

    pub fn report(&self, node: NodeId, name: String) -> TrunkReport {
        let stats = self.connection.stats();
        TrunkReport {
            node,
            name,
            release: self.release,
            round_trip: stats.path.rtt,
            window_bytes: Path::of(Instant::now(), &self.connection).window,
            packet_bytes: stats.path.current_mtu,
            sent_bytes: stats.udp_tx.bytes,
            sent_packets: stats.path.sent_packets,
            lost_packets: stats.path.lost_packets,
            resent_parcels: self.live.resent_parcels,
            dropped_frames: self.dropped_frames,
        }
    }

    fn push(&mut self, now: Instant, channel: Channel, frame: Bytes) {
        if !self.writer.push(channel, frame) {
            self.dropped_frames += 1;
            // Ordered frames may be lost only with their connection.
            if channel.is_ordered() {
                self.close(now, "you read too slowly");
            }
        }
    }

    fn handle_quic_event(
        &mut self,
        now: Instant,
        event: Event,
        deliver: &mut impl FnMut(Heard<'_>),
    ) -> Result<(), &'static str> {
        match event {
            _ if self.farewell_ends.is_some() => {}
            Event::Connected => deliver(Heard::Connected),
            Event::ConnectionLost { reason } => {
                self.log_loss(&reason);
                if let (ConnectionError::ApplicationClosed(close), Some(peer)) = (reason, self.peer)
                    && close.reason == STOPPING
                {
                    deliver(Heard::Stopped(peer));
                }
            }
            Event::Stream(StreamEvent::Opened { .. }) => {
                while let Some(id) = self.connection.streams().accept(Dir::Uni) {
                    self.read(id, deliver)?;
                }
            }
            Event::Stream(StreamEvent::Readable { id }) => self.read(id, deliver)?,
            Event::Stream(StreamEvent::Finished { id }) => self.writer.handle_acknowledged(id),
            Event::DatagramReceived => {
                while let Some(datagram) = self.connection.datagrams().recv() {
                    // One that overtook the greeting is mended like a lost one.
                    let Some(peer) = self.peer else { continue };
                    self.live
                        .receive(now, &datagram, |lane, frame| deliver(Heard::Frame(peer, lane, frame)))?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn read(&mut self, id: StreamId, deliver: &mut impl FnMut(Heard<'_>)) -> Result<(), &'static str> {
        let mut outcome = Ok(());
        self.reader.read(&mut self.connection, id, |channel, frame| match (channel, self.peer) {
            (Channel::Link, _) => match decode(frame) {
                Ok(LinkMessage::Unknown(_)) => {}
                Ok(message) => deliver(Heard::Message(message)),
                Err(_) => outcome = Err("malformed message"),
            },
            (Channel::Lane(lane), Some(peer)) => {
                if lane == Lane::Bulk && frame.len() >= LEAST_BULK_BYTES {
                    self.bulk_heard_at = Some(self.last_used);
                }
                deliver(Heard::Frame(peer, lane, frame))
            }
            (_, None) => outcome = Err("a frame came before the greeting"),
        })?;
        outcome
    }

    /// Timeouts and resets are ordinary. A refusal usually means a wrong key, address or version.
    fn log_loss(&self, reason: &ConnectionError) {
        let address = self.connection.remote_address();
        match reason {
            ConnectionError::ApplicationClosed(close) if close.reason.is_empty() => {}
            ConnectionError::ApplicationClosed(_) => {
                tracing::info!(%address, %reason, "the peer closed a trunk")
            }
            ConnectionError::TimedOut | ConnectionError::Reset => {
                tracing::debug!(%address, %reason, "trunk lost")
            }
            _ if self.dialled.is_none() => tracing::debug!(%address, %reason, "refused a caller"),
            _ => tracing::warn!(%address, %reason, "trunk refused; compare federation files and versions"),
        }
    }
}
