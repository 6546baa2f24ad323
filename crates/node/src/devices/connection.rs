//! One device's socket: TCP, perhaps TLS, then WebSocket frames.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;

use mio::net::TcpStream;
use rustls::ServerConnection;
use socket2::SockRef;
use tessellate_wire::Refusal;
use tokio::sync::OwnedSemaphorePermit;

use super::Accepted;
use super::websocket::{self, Kind, Parser};
use crate::report::SocketCalls;

const READ_BYTES: usize = 128 << 10;
/// Fits the buffer that rustls always keeps.
const SMALL_RECORD_BYTES: usize = 4_000;

pub struct Connection {
    pub socket: TcpStream,
    pub is_unread: bool,
    pub is_blocked: bool,
    pub has_hung_up: bool,
    pub last_read_bytes: usize,
    transport: Transport,
    /// `None` once the connection is closing.
    parser: Option<Parser>,
    /// Bytes of frames that the socket has yet to take.
    queued_bytes: usize,
    _descriptor: OwnedSemaphorePermit,
}

enum Transport {
    Tls(Box<ServerConnection>),
    Plain { unsent: VecDeque<u8> },
}

pub enum Ending {
    Gone,
    /// The device sent a WebSocket close.
    Closed,
    Refused(Refusal),
}

pub struct Scratch {
    received: Vec<u8>,
    plaintext: Vec<u8>,
}

impl Scratch {
    pub fn new() -> Scratch {
        Scratch { received: vec![0; READ_BYTES], plaintext: Vec::new() }
    }
}

impl Connection {
    pub fn new(Accepted { socket, tls, descriptor }: Accepted) -> Connection {
        let transport = tls.map_or(Transport::Plain { unsent: VecDeque::new() }, |mut tls| {
            // The core bounds what it queues for a session.
            tls.set_buffer_limit(None);
            Transport::Tls(tls)
        });
        Connection {
            socket: TcpStream::from_std(socket),
            is_unread: false,
            is_blocked: false,
            has_hung_up: false,
            last_read_bytes: 0,
            transport,
            parser: Some(Parser::default()),
            queued_bytes: 0,
            _descriptor: descriptor,
        }
    }

    pub fn is_closing(&self) -> bool {
        self.parser.is_none()
    }

    pub fn unfinished_bytes(&self) -> usize {
        self.parser.as_ref().map_or(0, Parser::unfinished_bytes)
    }

    pub fn has_unsent(&self) -> bool {
        match &self.transport {
            Transport::Tls(tls) => tls.wants_write(),
            Transport::Plain { unsent } => !unsent.is_empty(),
        }
    }

    /// Makes one system call, and delivers the messages that it completes.
    pub fn read(&mut self, scratch: &mut Scratch, mut deliver: impl FnMut(&[u8])) -> Result<(), Ending> {
        let count = match self.socket.read(&mut scratch.received) {
            Ok(count @ 1..) => count,
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            _ => return Err(Ending::Gone),
        };
        self.last_read_bytes = count;
        // A short read emptied the socket, which saves the call that would only say so.
        self.is_unread = count == READ_BYTES || (self.has_hung_up && count > 0);
        let Some(parser) = &mut self.parser else { return Ok(()) };
        let bytes = match &mut self.transport {
            Transport::Plain { .. } => &mut scratch.received[..count],
            Transport::Tls(tls) => {
                decrypt(tls, &scratch.received[..count], &mut scratch.plaintext).map_err(|_| Ending::Gone)?;
                &mut scratch.plaintext[..]
            }
        };
        let (mut ping, mut is_closed) = (None, false);
        let parsed = parser.feed(bytes, |kind, payload| match kind {
            Kind::Binary => deliver(payload),
            Kind::Ping => ping = Some(payload.to_vec()),
            Kind::Pong => {}
            Kind::Close => is_closed = true,
        });
        // A device that pings and does not read must not fill the queue.
        if let Some(payload) = ping.filter(|_| !self.is_blocked) {
            self.write(Kind::Pong, &payload);
        }
        parsed.map_err(Ending::Refused)?;
        if is_closed { Err(Ending::Closed) } else { Ok(()) }
    }

    pub fn queue(&mut self, frame: &[u8]) {
        if !self.is_closing() {
            self.queued_bytes += frame.len();
            self.write(Kind::Binary, frame);
        }
    }

    pub fn start_closing(&mut self) {
        self.parser = None;
        self.write(Kind::Close, &[]);
        if let Transport::Tls(tls) = &mut self.transport {
            tls.send_close_notify();
        }
    }

    /// Writes what the socket will take, and says how many bytes of queued frames that was.
    pub fn flush(&mut self, calls: &mut SocketCalls) -> io::Result<usize> {
        let mut written = 0;
        while self.has_unsent() && !self.is_blocked {
            let result = match &mut self.transport {
                Transport::Tls(tls) => tls.write_tls(&mut Sending(SockRef::from(&self.socket))),
                Transport::Plain { unsent } => {
                    self.socket.write(unsent.make_contiguous()).inspect(|count| drop(unsent.drain(..count)))
                }
            };
            calls.writes += 1;
            match result {
                Ok(count) => written += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_blocked = true,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        calls.written_bytes += written as u64;
        if !self.has_unsent() {
            if let Transport::Plain { unsent } = &mut self.transport {
                *unsent = VecDeque::new();
            }
            if self.is_closing() {
                self.socket.shutdown(Shutdown::Write)?;
            }
            return Ok(std::mem::take(&mut self.queued_bytes));
        }
        // Headers count here too. A reader that falls behind gains only their share as extra credit.
        let taken = written.min(self.queued_bytes);
        self.queued_bytes -= taken;
        Ok(taken)
    }

    fn write(&mut self, kind: Kind, payload: &[u8]) {
        let (header, length) = websocket::header(kind, payload.len());
        let parts = [IoSlice::new(&header[..length]), IoSlice::new(payload)];
        match &mut self.transport {
            Transport::Tls(tls) => tls.writer().write_vectored(&parts),
            Transport::Plain { unsent } => unsent.write_vectored(&parts),
        }
        .expect("an unlimited buffer takes everything");
    }
}

/// Writes with `send`. `writev` passes through the file layer, which costs a sixth more.
struct Sending<'a>(SockRef<'a>);

impl Write for Sending<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send(bytes)
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        if let [bytes] = parts { self.0.send(bytes) } else { self.0.send_vectored(parts) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct NothingYet;

impl Read for NothingYet {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}

fn decrypt(tls: &mut ServerConnection, mut received: &[u8], plaintext: &mut Vec<u8>) -> io::Result<()> {
    plaintext.clear();
    // Reading yields nothing once the device has closed TLS.
    while !received.is_empty() && tls.read_tls(&mut received)? > 0 {
        let ready = tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
        let start = plaintext.len();
        plaintext.resize(start + ready, 0);
        tls.reader().read_exact(&mut plaintext[start..])?;
    }
    // rustls shrinks its buffer only when it is asked to read again.
    if plaintext.len() > SMALL_RECORD_BYTES {
        let _ = tls.read_tls(&mut NothingYet);
    }
    Ok(())
}
