//! Connections between devices and nodes: ordered and reliable, until they break.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tessellate_device::ConnectionId;
use tessellate_relay::SessionId;
use tessellate_wire::codec::messages;
use tessellate_wire::device::ToDevice;
use tessellate_wire::parts::Assembler;
use tessellate_wire::turning_away::Need;
use tessellate_wire::{NodeId, Time};

use super::processor::{HANDSHAKE_NS, TURNING_AWAY_NS};
use super::{Dev, Place, Step, World, ms};
use crate::{Interceptor, Longhand};

pub struct Socket {
    device: Dev,
    node: NodeId,
    /// `None` once the device's end is closed.
    connection: Option<ConnectionId>,
    /// `None` until the node accepts, and once its end is closed.
    session: Option<SessionId>,
    pipes: [Pipe; 2],
    interceptors: [Interceptor; 2],
    longhand: Longhand,
    /// Of the parts that have reached the device.
    arrived: Assembler,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Up,
    Down,
}

#[derive(Default)]
struct Pipe {
    segments: VecDeque<(Time, Segment)>,
    bytes: usize,
    retry_at: Time,
    /// When the last segment has passed the device's line.
    carried_at: Time,
}

enum Segment {
    Open(Need),
    /// With the bytes that the node has yet to be told are written.
    Frame(Bytes, usize),
    /// With the time to come back.
    TurnedAway(Duration),
    Close,
}

const SEND_BUFFER_BYTES: usize = 32 * 1024;
/// TCP's, TLS's and WebSocket's, in each direction.
const HANDSHAKE_BYTES: usize = 2_000;
const RETRANSMIT_MS: u64 = 200;

impl Socket {
    pub fn ends(&self, direction: Direction) -> (Place, Place) {
        let (device, node) = (self.device.into(), self.node.into());
        if direction == Direction::Up { (device, node) } else { (node, device) }
    }
}

impl World {
    /// Breaks the place's connections to or from devices. Frames in flight are lost, and both ends are told.
    pub fn reset_connections(&mut self, place: impl Into<Place>) {
        let place = place.into();
        self.note(format_args!("FAULT reset the connections of {place:?}"));
        for index in self.sockets_where(|socket| {
            (place.covers(socket.node) || place.covers(socket.device))
                && (socket.connection.is_some() || socket.session.is_some())
        }) {
            self.sockets[index].pipes = Default::default();
            self.push(index, Direction::Up, Segment::Close, Duration::ZERO);
            self.push(index, Direction::Down, Segment::Close, Duration::ZERO);
        }
    }

    pub(super) fn dial(&mut self, device: Dev, connection: ConnectionId, node: NodeId, need: Need) {
        self.note(format_args!("{:?} dials {:?}", device, Place::from(node)));
        let (pipes, interceptors) = Default::default();
        self.sockets.push(Socket {
            device,
            node,
            connection: Some(connection),
            session: None,
            pipes,
            interceptors,
            arrived: Assembler::default(),
            longhand: Longhand::default(),
        });
        self.handsets[device.0].line.traffic.dials += 1;
        self.push(self.sockets.len() - 1, Direction::Up, Segment::Open(need), Duration::ZERO);
    }

    /// Sends a frame from a device, or with `None` closes its end.
    pub(super) fn send_up(&mut self, device: Dev, connection: ConnectionId, frame: Option<&[u8]>) {
        let is_it = |socket: &Socket| socket.device == device && socket.connection == Some(connection);
        if let Some(index) = self.sockets.iter().rposition(is_it) {
            self.send(index, Direction::Up, frame);
        }
    }

    /// Sends a frame from a node, or with `None` closes its end.
    pub(super) fn send_down(&mut self, node: NodeId, session: SessionId, frame: Option<&[u8]>) {
        let is_it = |socket: &Socket| socket.node == node && socket.session == Some(session);
        if let Some(index) = self.sockets.iter().rposition(is_it) {
            self.send(index, Direction::Down, frame);
        }
    }

    pub(super) fn inject_into_socket(&mut self, from: Place, to: Place, frame: Bytes) {
        let direction = if matches!(from, Place::Device(_)) { Direction::Up } else { Direction::Down };
        let is_it = |socket: &Socket| socket.ends(direction) == (from, to) && socket.connection.is_some();
        if let Some(index) = self.sockets.iter().rposition(is_it) {
            self.push(index, direction, Segment::Frame(frame, 0), Duration::ZERO);
        }
    }

    /// Closes the ends that a dead process held. A machine without power tells nobody.
    pub(super) fn drop_sockets(&mut self, place: Place, is_silent: bool) {
        let direction = if matches!(place, Place::Device(_)) { Direction::Up } else { Direction::Down };
        for index in self.sockets_where(|socket| socket.ends(direction).0 == place) {
            if self.close_end(index, direction) && !is_silent {
                self.push(index, direction, Segment::Close, Duration::ZERO);
            }
        }
    }

    /// Delivers what has arrived. Across a cut it tries again later, as TCP would.
    pub(super) fn pump(&mut self, index: usize, direction: Direction) {
        let ((from, to), now) = (self.sockets[index].ends(direction), self.now);
        let is_blocked = self.is_cut(from, to) || self.host(to).is_powered_off;
        let pipe = &mut self.sockets[index].pipes[direction as usize];
        if is_blocked {
            if !pipe.segments.is_empty() && pipe.retry_at <= now {
                pipe.retry_at = now + ms(RETRANSMIT_MS);
                self.schedule(now + ms(RETRANSMIT_MS), Step::Socket { socket: index, direction });
            }
            return;
        }
        while let Some((_, segment)) = self.sockets[index].pipes[direction as usize]
            .segments
            .pop_front_if(|(arrival, _)| *arrival <= now)
        {
            if let Segment::Frame(frame, _) = &segment {
                self.sockets[index].pipes[direction as usize].bytes -= frame.len();
            }
            match direction {
                Direction::Up => self.arrive_at_node(index, segment),
                Direction::Down => self.arrive_at_device(index, segment),
            }
        }
    }

    fn arrive_at_node(&mut self, index: usize, segment: Segment) {
        let Socket { device, node, connection, session, .. } = self.sockets[index];
        match (segment, session) {
            (Segment::Open(need), _) if self.is_running(node) => {
                if let Some(connection) = connection {
                    self.feed_device(device, |core| core.handle_progress(connection));
                }
                if let Err(retry) = self.knock(node, need) {
                    self.note(format_args!("{:?} turns {device:?} away for {retry:?}", Place::from(node)));
                    return self.push(index, Direction::Down, Segment::TurnedAway(retry), Duration::ZERO);
                }
                self.carry_on_line(index, Direction::Down, HANDSHAKE_BYTES);
                let mut session = None;
                self.feed_node(node, |core| session = Some(core.handle_device_connected()));
                self.sockets[index].session = session;
            }
            (Segment::Frame(frame, _), Some(session)) => {
                self.feed_node(node, |core| core.handle_device_frame(session, &frame));
            }
            (Segment::Close, Some(session)) => {
                self.sockets[index].session = None;
                self.feed_node(node, |core| core.handle_device_closed(session));
            }
            (Segment::Close, None) => {}
            _ => self.push(index, Direction::Down, Segment::Close, Duration::ZERO),
        }
    }

    fn knock(&mut self, node: NodeId, need: Need) -> Result<(), Duration> {
        let (now, machine) = (self.now, self.machine(node));
        let verdict =
            machine.door.knock(now, need, machine.core.as_ref().expect("it is running").connections_per_s());
        machine.processor.charge(if verdict.is_ok() { HANDSHAKE_NS } else { TURNING_AWAY_NS });
        verdict
    }

    fn arrive_at_device(&mut self, index: usize, segment: Segment) {
        let Socket { device, connection, .. } = self.sockets[index];
        match (segment, connection) {
            (Segment::Frame(frame, unreported), Some(connection)) => {
                self.report_written(index, unreported);
                self.check_arrival(index, &frame);
                self.feed_device(device, |core| core.handle_frame(connection, &frame));
            }
            (Segment::Frame(..), None) => self.push(index, Direction::Up, Segment::Close, Duration::ZERO),
            (Segment::TurnedAway(retry), Some(connection)) => {
                self.sockets[index].connection = None;
                self.feed_device(device, |core| core.handle_turned_away(connection, retry));
            }
            (_, Some(connection)) => {
                self.sockets[index].connection = None;
                self.feed_device(device, |core| core.handle_closed(connection));
            }
            (_, None) => {}
        }
    }

    fn check_arrival(&mut self, index: usize, encoded: &[u8]) {
        for message in messages::<ToDevice>(encoded).map_while(Result::ok) {
            match message {
                ToDevice::Part(part) => {
                    let whole = self.sockets[index].arrived.take(part).ok().flatten();
                    whole.into_iter().for_each(|whole| self.check_arrival(index, &whole));
                }
                message => self.checks.synced.see_arrived(self.sockets[index].device, &message),
            }
        }
    }

    fn send(&mut self, index: usize, direction: Direction, frame: Option<&[u8]>) {
        let (from, to) = self.sockets[index].ends(direction);
        let Some(frame) = frame else {
            self.note(format_args!("{from:?} hangs up on {to:?}"));
            self.close_end(index, direction);
            return self.push(index, direction, Segment::Close, Duration::ZERO);
        };
        let mut interceptor = std::mem::take(&mut self.sockets[index].interceptors[direction as usize]);
        let mut longhand = std::mem::take(&mut self.sockets[index].longhand);
        let (kept, delay, forged) = self.inspect(from, to, frame, &mut interceptor, &mut longhand);
        let kept = self.in_senders_release(from, to, kept);
        self.sockets[index].longhand = longhand;
        self.sockets[index].interceptors[direction as usize] = interceptor;
        let mut unreported = if direction == Direction::Down { frame.len() } else { 0 };
        if kept.is_empty() || self.sockets[index].pipes[direction as usize].bytes < SEND_BUFFER_BYTES {
            self.report_written(index, std::mem::take(&mut unreported));
        }
        if !kept.is_empty() {
            self.push(index, direction, Segment::Frame(kept, unreported), delay);
        }
        forged.into_iter().for_each(|packet| self.inject(packet));
    }

    fn report_written(&mut self, index: usize, bytes: usize) {
        if let Socket { node, session: Some(session), .. } = self.sockets[index]
            && bytes > 0
        {
            self.feed_node(node, |core| core.handle_device_written(session, bytes));
        }
    }

    fn push(&mut self, index: usize, direction: Direction, segment: Segment, delay: Duration) {
        let (from, to) = self.sockets[index].ends(direction);
        let bytes = match &segment {
            Segment::Open(_) => HANDSHAKE_BYTES,
            Segment::Frame(frame, _) => frame.len(),
            Segment::TurnedAway(_) | Segment::Close => 0,
        };
        let arrival = self.carry_on_line(index, direction, bytes) + delay + self.latency(from, to);
        let pipe = &mut self.sockets[index].pipes[direction as usize];
        let arrival = pipe.segments.back().map_or(arrival, |(last, _)| arrival.max(*last));
        if let Segment::Frame(frame, _) = &segment {
            pipe.bytes += frame.len();
        }
        pipe.segments.push_back((arrival, segment));
        self.schedule(arrival, Step::Socket { socket: index, direction });
    }

    /// When these bytes have passed the device's line, and the relay's.
    fn carry_on_line(&mut self, index: usize, direction: Direction, bytes: usize) -> Time {
        let Socket { device, node, pipes, .. } = &mut self.sockets[index];
        let carried_at = &mut pipes[direction as usize].carried_at;
        *carried_at = self.handsets[device.0].line.carry(direction, bytes, *carried_at, self.now);
        let shared = self.shared_lines[node.relay.index()].as_mut();
        shared.map_or(*carried_at, |line| line.carry(direction, bytes, *carried_at))
    }

    /// Closes the end that sends in `direction`, and returns whether it was open.
    fn close_end(&mut self, index: usize, direction: Direction) -> bool {
        match direction {
            Direction::Up => self.sockets[index].connection.take().is_some(),
            Direction::Down => self.sockets[index].session.take().is_some(),
        }
    }

    fn sockets_where(&self, is_wanted: impl Fn(&Socket) -> bool) -> Vec<usize> {
        (0..self.sockets.len()).filter(|index| is_wanted(&self.sockets[*index])).collect()
    }
}
