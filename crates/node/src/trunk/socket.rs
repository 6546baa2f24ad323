//! The UDP socket, with many packets to a system call where the kernel allows.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::time::{Instant, SystemTime};

use bytes::BytesMut;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use quinn_proto::{Connection, Transmit};
use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use socket2::{Domain, Type};

/// The kernel grants at most `net.core.rmem_max` and `wmem_max`.
const BUFFER_BYTES: usize = 16 << 20;
/// The most that one message to or from the kernel holds.
const MESSAGE_BYTES: usize = 65_536;
const HEADER_ALLOWANCE_BYTES: usize = 128;

pub struct Socket {
    pub is_readable: bool,
    socket: UdpSocket,
    state: UdpSocketState,
    outgoing: Vec<u8>,
}

/// The last read.
pub struct Inbox {
    buffer: Vec<u8>,
    metas: [RecvMeta; BATCH_SIZE],
    count: usize,
    first_arrival: Option<Instant>,
}

impl Inbox {
    pub fn new() -> Inbox {
        let (buffer, metas) = (vec![0; BATCH_SIZE * MESSAGE_BYTES], [RecvMeta::default(); BATCH_SIZE]);
        Inbox { buffer, metas, count: 0, first_arrival: None }
    }

    pub fn packets(&self) -> impl Iterator<Item = (RecvMeta, BytesMut)> {
        self.metas[..self.count].iter().zip(self.buffer.chunks(MESSAGE_BYTES)).flat_map(|(meta, message)| {
            let mut packets = BytesMut::from(&message[..meta.len]);
            std::iter::from_fn(move || {
                let bytes = meta.stride.max(1).min(packets.len());
                (bytes > 0).then(|| (*meta, packets.split_to(bytes)))
            })
        })
    }

    /// When the kernel got the first of the packets. Only Linux says.
    pub fn first_arrival(&self) -> Option<Instant> {
        self.first_arrival
    }
}

impl Socket {
    pub fn bind(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Socket> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        let mut socket = UdpSocket::from_std(socket.into());
        registry.register(&mut socket, token, Interest::READABLE)?;
        let state = UdpSocketState::new((&socket).into())?;
        let receive = state.set_recv_buffer_size((&socket).into(), BUFFER_BYTES);
        if let Err(error) = receive.and(state.set_send_buffer_size((&socket).into(), BUFFER_BYTES)) {
            tracing::warn!(%error, "cannot enlarge the trunk socket's buffers");
        }
        Ok(Socket { is_readable: true, socket, state, outgoing: Vec::new() })
    }

    pub fn may_fragment(&self) -> bool {
        self.state.may_fragment()
    }

    /// Makes one read, and returns the time just after it. QUIC would take an earlier one for a shorter round trip.
    pub fn receive(&mut self, inbox: &mut Inbox) -> Instant {
        inbox.count = if self.is_readable { self.read(inbox) } else { 0 };
        let stamp = inbox.metas[..inbox.count].first().and_then(|meta| meta.timestamp);
        let age = stamp.map(|stamp| (SystemTime::UNIX_EPOCH + stamp).elapsed().unwrap_or_default());
        let now = Instant::now();
        inbox.first_arrival = age.and_then(|age| now.checked_sub(age));
        now
    }

    /// Sends what the connection has ready, up to `most` packets, and says how many that was.
    pub fn send_ready(&mut self, now: Instant, connection: &mut Connection, most: usize) -> usize {
        let fit = (MESSAGE_BYTES - HEADER_ALLOWANCE_BYTES) / usize::from(connection.current_mtu());
        let packets = fit.clamp(1, self.state.max_gso_segments());
        let mut sent = 0;
        while sent < most
            && let Some(transmit) =
                connection.poll_transmit(now, packets.min(most - sent), &mut self.outgoing)
        {
            sent += transmit.segment_size.map_or(1, |bytes| transmit.size.div_ceil(bytes));
            self.send(&transmit, &self.outgoing);
            self.outgoing.clear();
        }
        sent
    }

    /// A packet that the kernel refuses is lost, and QUIC treats it as such.
    pub fn send(&self, transmit: &Transmit, buffer: &[u8]) {
        let Transmit { destination, segment_size, src_ip, size, .. } = *transmit;
        let packets =
            quinn_udp::Transmit { destination, ecn: None, contents: &buffer[..size], segment_size, src_ip };
        if let Err(error) = self.state.try_send((&self.socket).into(), &packets) {
            tracing::debug!(%destination, %error, "cannot send a packet");
        }
    }

    fn read(&mut self, inbox: &mut Inbox) -> usize {
        let mut messages = inbox.buffer.chunks_mut(MESSAGE_BYTES).map(IoSliceMut::new);
        let mut messages: [_; BATCH_SIZE] = std::array::from_fn(|_| messages.next().expect("sized to match"));
        match self.state.recv((&self.socket).into(), &mut messages, &mut inbox.metas) {
            Ok(count) => {
                // A short read emptied the socket, and the next packet is reported anew.
                self.is_readable = count == BATCH_SIZE;
                count
            }
            Err(error) => {
                self.is_readable = error.kind() != io::ErrorKind::WouldBlock;
                0
            }
        }
    }
}
