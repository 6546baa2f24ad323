//! Some of the devices' connections, and the system calls and TLS on them. Any one thread at a time can serve a bank.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tessellate_relay::SessionId;
use tessellate_wire::device::ToDevice;
use tessellate_wire::{Refusal, encode};

use super::chasing::{WriteNumber, count_losses};
use super::connection::{Connection, Ending, Scratch};
use super::places::Places;
use crate::report::SocketCalls;

/// All the unfinished messages that are large, in all banks together.
const UNFINISHED_BYTES: usize = 512 << 20;
const SMALL_MESSAGE_BYTES: usize = 128 << 10;

pub struct Bank {
    connections: Places<Connection>,
    /// So many of a session's lowest bits name its bank.
    bank_bits: u32,
    unfinished_bytes: Arc<AtomicUsize>,
}

/// What the main thread wants done with a connection.
pub enum Order {
    Insert(Box<Connection>),
    /// Once, so that no connection can crowd out the rest.
    Read(Readiness),
    Send(Bytes),
    /// Sends a chaser, unless another write has followed this one.
    Chase(WriteNumber),
    /// The socket has room again.
    Resume,
    /// Sends what is queued, then waits for the device to hang up. Closing at once with unread input would reset
    /// the connection, and the device might never see why.
    Close,
    Remove,
}

/// What else is known of a socket that has something to read.
#[derive(Clone, Copy, Default)]
pub struct Readiness {
    pub has_hung_up: bool,
    /// The read then also does what [`Order::Resume`] does.
    pub has_room: bool,
}

/// What came of orders, in order.
#[derive(Default)]
pub struct Outcome {
    pub notices: Vec<(SessionId, Notice)>,
    /// The messages that were read, back to back.
    pub frames: Vec<u8>,
    pub calls: SocketCalls,
}

pub enum Notice {
    /// This many bytes of [`Outcome::frames`].
    Frame(usize),
    /// There is more to read.
    Unread,
    Written(usize),
    /// The connection loses packets, so this write is to be chased.
    Lossy(WriteNumber),
    Closing,
    Removed {
        was_closing: bool,
    },
}

impl Bank {
    pub fn new(bank_bits: u32, unfinished_bytes: Arc<AtomicUsize>) -> Bank {
        Bank { connections: Places::new(), bank_bits, unfinished_bytes }
    }

    /// Call it for several orders before carrying out any, so that their misses of the cache overlap.
    pub fn prefetch(&self, session: SessionId) {
        self.connections.prefetch(session.0 >> self.bank_bits);
    }

    pub fn carry_out(
        &mut self,
        session: SessionId,
        order: Order,
        scratch: &mut Scratch,
        outcome: &mut Outcome,
    ) {
        let number = session.0 >> self.bank_bits;
        if let Order::Insert(connection) = order {
            return self.connections.insert(number, *connection);
        }
        let Some(connection) = self.connections.get_mut(number) else { return };
        let (was_closing, unfinished) = (connection.is_closing(), connection.unfinished_bytes());
        let mut ending = None;
        match order {
            Order::Insert(_) => unreachable!("it was handled above"),
            Order::Read(Readiness { has_hung_up, has_room }) => {
                connection.is_blocked &= !has_room;
                connection.has_hung_up |= has_hung_up;
                ending = read(session, connection, scratch, outcome).err();
                if connection.unfinished_bytes() > SMALL_MESSAGE_BYTES
                    && self.unfinished_bytes.load(Relaxed) > UNFINISHED_BYTES
                {
                    ending = Some(Ending::Refused(Refusal::Later { retry_ms: 1_000 }));
                }
            }
            Order::Send(frame) => {
                connection.queue(&frame);
                let chased = connection.chasing.note_write(|| count_losses(&connection.socket));
                outcome.notices.extend(chased.map(|write| (session, Notice::Lossy(write))));
            }
            Order::Chase(write) => {
                if connection.chasing.is_last(write) && !connection.is_blocked {
                    outcome.calls.chasers += 1;
                    connection.queue(&[]);
                }
            }
            Order::Resume => connection.is_blocked = false,
            Order::Close => ending = Some(Ending::Closed),
            Order::Remove => ending = Some(Ending::Gone),
        }
        if let Some(Ending::Refused(refusal)) = &ending {
            connection.queue(&encode(&ToDevice::Goodbye(refusal.clone())));
        }
        let mut is_gone = matches!(ending, Some(Ending::Gone));
        if ending.is_some() && !is_gone && !was_closing {
            connection.start_closing();
            outcome.notices.push((session, Notice::Closing));
        }
        if !is_gone && connection.needs_flush() {
            match connection.flush(&mut outcome.calls) {
                Ok(bytes @ 1..) if !connection.is_closing() => {
                    outcome.notices.push((session, Notice::Written(bytes)))
                }
                Ok(_) => {}
                Err(_) => is_gone = true,
            }
        }
        let growth = if is_gone { 0 } else { connection.unfinished_bytes() }.wrapping_sub(unfinished);
        if growth != 0 {
            self.unfinished_bytes.fetch_add(growth, Relaxed);
        }
        if is_gone {
            outcome.notices.push((session, Notice::Removed { was_closing: connection.is_closing() }));
            self.connections.remove(number);
        }
    }
}

fn read(
    session: SessionId,
    connection: &mut Connection,
    scratch: &mut Scratch,
    Outcome { notices, frames, calls }: &mut Outcome,
) -> Result<(), Ending> {
    // An interrupted read leaves this as it is.
    connection.is_unread = true;
    let result = connection.read(scratch, |frame| {
        frames.extend_from_slice(frame);
        notices.extend((!frame.is_empty()).then_some((session, Notice::Frame(frame.len()))));
    });
    calls.reads += 1;
    calls.read_bytes += connection.last_read_bytes as u64;
    notices.extend(connection.is_unread.then_some((session, Notice::Unread)));
    result
}

impl Outcome {
    pub fn is_empty(&self) -> bool {
        self.notices.is_empty()
    }

    /// Leaves `later` empty.
    pub fn append(&mut self, later: &mut Outcome) {
        if self.is_empty() {
            std::mem::swap(&mut self.notices, &mut later.notices);
            std::mem::swap(&mut self.frames, &mut later.frames);
        }
        self.notices.append(&mut later.notices);
        self.frames.append(&mut later.frames);
        self.calls += std::mem::take(&mut later.calls);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    /// What a device gets of two frames, when every chase that the bank asks for is ordered after both.
    fn two_frames(losses: u32) -> Vec<u8> {
        let ((mut connection, mut device), mut received) = (Connection::on_loopback(), Vec::new());
        connection.chasing.note_write(|| losses);
        let (mut bank, mut scratch) = (Bank::new(0, Arc::default()), Scratch::new());
        let mut carry_out = |order| {
            let mut outcome = Outcome::default();
            bank.carry_out(SessionId(1), order, &mut scratch, &mut outcome);
            outcome.notices
        };
        let orders = [Order::Insert(connection), Order::Send("a".into()), Order::Send("b".into())];
        for (_, notice) in orders.map(&mut carry_out).into_iter().flatten() {
            if let Notice::Lossy(write) = notice {
                carry_out(Order::Chase(write));
            }
        }
        carry_out(Order::Remove);
        device.read_to_end(&mut received).unwrap();
        received
    }

    #[test]
    fn only_the_last_write_on_a_lossy_connection_is_chased() {
        assert_eq!(two_frames(0), b"\x82\x01a\x82\x01b");
        assert_eq!(two_frames(1), b"\x82\x01a\x82\x01b\x82\0");
    }
}
