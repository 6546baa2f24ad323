//! One device's socket: TCP, perhaps TLS, then WebSocket frames.

use std::cell::Cell;
use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;

use mio::net::TcpStream;
use tessellate_wire::Refusal;
use tokio::sync::OwnedSemaphorePermit;

use super::Accepted;
use super::chasing::Chasing;
use super::tls::Tls;
use super::websocket::{self, Kind, Parser};
use crate::report::SocketCalls;

const READ_BYTES: usize = 128 << 10;
const MAX_SPARE_BYTES: usize = 512 << 10;

thread_local! {
    /// Lent to a connection until its socket has taken what it holds, so that a write allocates nothing.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub struct Connection {
    pub socket: TcpStream,
    pub is_unread: bool,
    pub is_blocked: bool,
    pub has_hung_up: bool,
    pub last_read_bytes: usize,
    pub chasing: Chasing,
    tls: Option<Tls>,
    /// TLS has ended. The next flush sends any alert, and fails.
    is_broken: bool,
    /// For the socket, which has taken the first `sent_bytes`.
    outgoing: Vec<u8>,
    sent_bytes: usize,
    /// `None` once the connection is closing.
    parser: Option<Parser>,
    /// Bytes of frames that the socket has yet to take.
    queued_bytes: usize,
    _descriptor: OwnedSemaphorePermit,
}

pub enum Ending {
    Gone,
    /// The device sent a WebSocket close.
    Closed,
    Refused(Refusal),
}

pub struct Scratch {
    received: Vec<u8>,
    opened: Vec<u8>,
}

impl Scratch {
    pub fn new() -> Scratch {
        Scratch { received: vec![0; READ_BYTES], opened: Vec::new() }
    }
}

impl Connection {
    pub fn new(Accepted { socket, tls, descriptor }: Accepted) -> Connection {
        Connection {
            socket: TcpStream::from_std(socket),
            is_unread: false,
            is_blocked: false,
            has_hung_up: false,
            last_read_bytes: 0,
            chasing: Chasing::default(),
            tls,
            is_broken: false,
            outgoing: Vec::new(),
            sent_bytes: 0,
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

    pub fn needs_flush(&self) -> bool {
        !self.outgoing.is_empty() || self.is_broken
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
        let mut bytes = &mut scratch.received[..count];
        if let Some(tls) = &mut self.tls {
            scratch.opened.clear();
            self.is_broken |= tls.open(bytes, &mut scratch.opened, &mut self.outgoing).is_err();
            bytes = &mut scratch.opened;
        }
        let (mut ping, mut is_closed) = (None, false);
        let fed = parser.feed(bytes, |kind, payload| match kind {
            Kind::Binary => deliver(payload),
            Kind::Ping => ping = Some(payload.to_vec()),
            Kind::Pong => {}
            Kind::Close => is_closed = true,
        });
        fed.map_err(Ending::Refused)?;
        // A device that pings and does not read must not fill the queue.
        if let Some(payload) = ping.filter(|_| !self.is_blocked) {
            self.write(Kind::Pong, &payload);
        }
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
        if let Some(tls) = self.tls.as_mut().filter(|_| !self.is_broken) {
            self.is_broken = tls.close(&mut self.outgoing).is_err();
        }
    }

    /// Writes what the socket will take, and says how many bytes of queued frames that was.
    pub fn flush(&mut self, calls: &mut SocketCalls) -> io::Result<usize> {
        let mut written = 0;
        while self.sent_bytes + written < self.outgoing.len() && !self.is_blocked {
            calls.writes += 1;
            match self.socket.write(&self.outgoing[self.sent_bytes + written..]) {
                Ok(count) => written += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_blocked = true,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        calls.written_bytes += written as u64;
        if self.is_broken {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        self.sent_bytes += written;
        if self.sent_bytes == self.outgoing.len() {
            let mut spare = std::mem::take(&mut self.outgoing);
            spare.clear();
            self.sent_bytes = 0;
            if (1..=MAX_SPARE_BYTES).contains(&spare.capacity()) {
                SPARE.set(spare);
            }
            if self.is_closing() {
                self.socket.shutdown(Shutdown::Write)?;
            }
            return Ok(std::mem::take(&mut self.queued_bytes));
        }
        // A slow reader keeps little more than what it has yet to read.
        if self.outgoing.capacity() > 4 * (self.outgoing.len() - self.sent_bytes) {
            self.outgoing = self.outgoing[std::mem::take(&mut self.sent_bytes)..].to_vec();
        }
        // Headers count here too. A reader that falls behind gains only their share as extra credit.
        let taken = written.min(self.queued_bytes);
        self.queued_bytes -= taken;
        Ok(taken)
    }

    fn write(&mut self, kind: Kind, payload: &[u8]) {
        let (header, length) = websocket::header(kind, payload.len());
        if self.outgoing.is_empty() {
            self.outgoing = SPARE.take();
        }
        match &mut self.tls {
            Some(_) if self.is_broken => {}
            Some(tls) => self.is_broken = tls.seal(&header[..length], payload, &mut self.outgoing).is_err(),
            None => {
                [&header[..length], payload].iter().for_each(|part| self.outgoing.extend_from_slice(part))
            }
        }
    }
}

#[cfg(test)]
impl Connection {
    /// With the device's end. Both ends block.
    pub fn on_loopback() -> (Box<Connection>, std::net::TcpStream) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let device = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let descriptor = std::sync::Arc::new(tokio::sync::Semaphore::new(1)).try_acquire_owned().unwrap();
        let accepted = Accepted { socket: listener.accept().unwrap().0, tls: None, descriptor };
        (Box::new(Connection::new(accepted)), device)
    }
}
