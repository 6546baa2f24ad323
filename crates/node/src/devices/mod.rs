//! Devices' connections, from the end of their handshakes on.
//!
//! An idle connection holds its TLS keys and no buffer: all reading goes through two shared ones.

mod connection;
pub mod listener;
mod websocket;
mod writers;

use std::collections::{HashMap, VecDeque};
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::event::Event;
use mio::{Interest, Registry, Token};
use smallvec::SmallVec;
use tessellate_relay::{Node, SessionId};
use tessellate_storage::Store;
use tessellate_wire::device::ToDevice;
use tessellate_wire::{Refusal, encode};

use connection::{Connection, Ending, Scratch};
pub use listener::Accepted;
pub use writers::Writers;

use crate::report::SocketCalls;

/// Keeps a turn short however many devices speak at once.
const READS_PER_TURN: usize = 2_048;
/// All the unfinished messages that are large, together.
const UNFINISHED_BYTES: usize = 512 << 20;
const SMALL_MESSAGE_BYTES: usize = 128 << 10;
/// How long a closing connection may take to send its last frames.
const LINGER: Duration = Duration::from_secs(2);

pub struct Devices {
    pub calls: SocketCalls,
    connections: HashMap<SessionId, Connection, foldhash::fast::RandomState>,
    unread: VecDeque<SessionId>,
    closing: VecDeque<(Instant, SessionId)>,
    unfinished_bytes: usize,
    scratch: Scratch,
}

/// A connection that is lent to whichever thread sends its frames.
struct Write {
    session: SessionId,
    connection: Connection,
    frames: SmallVec<[Bytes; 1]>,
    written: io::Result<usize>,
    calls: SocketCalls,
}

impl Write {
    fn run(&mut self) {
        self.written = self.frames.iter().try_fold(0, |bytes, frame| {
            self.connection.queue(frame);
            Ok(bytes + self.connection.flush(&mut self.calls)?)
        });
    }
}

impl Devices {
    pub fn new() -> Devices {
        Devices {
            calls: SocketCalls::default(),
            connections: HashMap::default(),
            unread: VecDeque::new(),
            closing: VecDeque::new(),
            unfinished_bytes: 0,
            scratch: Scratch::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.connections.is_empty()
    }

    /// The connection's token is its session's number.
    pub fn insert<S: Store>(&mut self, core: &mut Node<S>, registry: &Registry, accepted: Accepted) {
        let session = core.handle_device_connected();
        let mut connection = Connection::new(accepted);
        let interest = Interest::READABLE | Interest::WRITABLE;
        match registry.register(&mut connection.socket, Token(session.0 as usize), interest) {
            Ok(()) => drop(self.connections.insert(session, connection)),
            Err(_) => core.handle_device_closed(session),
        }
    }

    pub fn handle_event<S: Store>(&mut self, core: &mut Node<S>, event: &Event) {
        let session = SessionId(event.token().0 as u64);
        let Some(connection) = self.connections.get_mut(&session) else { return };
        connection.has_hung_up |= event.is_read_closed() || event.is_error();
        if (event.is_readable() || connection.has_hung_up)
            && !std::mem::replace(&mut connection.is_unread, true)
        {
            self.unread.push_back(session);
        }
        if event.is_writable() && std::mem::take(&mut connection.is_blocked) {
            self.flush(core, session);
        }
    }

    /// Reads once from each connection that has something, so that none can crowd out the rest.
    pub fn read<S: Store>(&mut self, core: &mut Node<S>, now: Instant) {
        while let Some((_, session)) = self.closing.pop_front_if(|(deadline, _)| *deadline <= now) {
            self.remove(core, session);
        }
        for _ in 0..self.unread.len().min(READS_PER_TURN) {
            let session = self.unread.pop_front().expect("counted");
            let Some(connection) = self.connections.get_mut(&session) else { continue };
            self.unfinished_bytes -= connection.unfinished_bytes();
            let mut outcome =
                connection.read(&mut self.scratch, |frame| core.handle_device_frame(session, frame));
            self.unfinished_bytes += connection.unfinished_bytes();
            self.calls.reads += 1;
            self.calls.read_bytes += connection.last_read_bytes as u64;
            if self.unfinished_bytes > UNFINISHED_BYTES && connection.unfinished_bytes() > SMALL_MESSAGE_BYTES
            {
                outcome = Err(Ending::Refused(Refusal::Later { retry_ms: 1_000 }));
            }
            if connection.is_unread {
                self.unread.push_back(session);
            }
            match outcome {
                Ok(()) if connection.has_unsent() => self.flush(core, session),
                Ok(()) => {}
                Err(Ending::Gone) => self.remove(core, session),
                Err(Ending::Closed) => self.close(core, now, session),
                Err(Ending::Refused(refusal)) => {
                    connection.queue(&encode(&ToDevice::Goodbye(refusal)));
                    self.close(core, now, session);
                }
            }
        }
    }

    /// Each session's frames leave in the order given.
    pub fn send<S: Store>(
        &mut self,
        core: &mut Node<S>,
        writers: &Writers,
        mut frames: Vec<(SessionId, Bytes)>,
    ) {
        frames.sort_by_key(|(session, _)| *session);
        let writes = frames.chunk_by_mut(|one, next| one.0 == next.0).filter_map(|frames| {
            let (session, connection) = self.connections.remove_entry(&frames[0].0)?;
            let frames = frames.iter_mut().map(|(_, frame)| std::mem::take(frame)).collect();
            Some(Write { session, connection, frames, written: Ok(0), calls: SocketCalls::default() })
        });
        for Write { session, connection, written, calls, .. } in
            writers.write_all(writes.collect(), Write::run)
        {
            self.calls.writes += calls.writes;
            self.calls.written_bytes += calls.written_bytes;
            let is_closing = connection.is_closing();
            self.connections.insert(session, connection);
            self.report_written(core, session, is_closing, written);
        }
    }

    /// Sends what is queued, then waits for the device to hang up. Closing at once with unread input
    /// would reset the connection, and the device might never see why.
    pub fn close<S: Store>(&mut self, core: &mut Node<S>, now: Instant, session: SessionId) {
        let Some(connection) = self.connections.get_mut(&session).filter(|open| !open.is_closing()) else {
            return;
        };
        self.unfinished_bytes -= connection.unfinished_bytes();
        connection.start_closing();
        core.handle_device_closed(session);
        self.closing.push_back((now + LINGER, session));
        self.flush(core, session);
    }

    pub fn deadline(&self) -> Option<Instant> {
        if self.unread.is_empty() {
            self.closing.front().map(|(deadline, _)| *deadline)
        } else {
            Some(Instant::now())
        }
    }

    fn flush<S: Store>(&mut self, core: &mut Node<S>, session: SessionId) {
        let Some(connection) = self.connections.get_mut(&session) else { return };
        let (written, is_closing) = (connection.flush(&mut self.calls), connection.is_closing());
        self.report_written(core, session, is_closing, written);
    }

    fn report_written<S: Store>(
        &mut self,
        core: &mut Node<S>,
        session: SessionId,
        is_closing: bool,
        written: io::Result<usize>,
    ) {
        match written {
            Ok(bytes) if bytes > 0 && !is_closing => core.handle_device_written(session, bytes),
            Ok(_) => {}
            Err(_) => self.remove(core, session),
        }
    }

    fn remove<S: Store>(&mut self, core: &mut Node<S>, session: SessionId) {
        if let Some(connection) = self.connections.remove(&session).filter(|gone| !gone.is_closing()) {
            self.unfinished_bytes -= connection.unfinished_bytes();
            core.handle_device_closed(session);
        }
    }
}
