//! Where a bank waits with its orders for a thread, and where their outcome waits for the main one.
//!
//! The lock is held only to hand things over, so the main thread never waits for a helper that has lost its processor.

use std::sync::{Mutex, MutexGuard};

use tessellate_relay::SessionId;

use super::bank::{Bank, Order, Outcome};
use super::connection::Scratch;

pub type Orders = Vec<(SessionId, Order)>;

/// A longer frame gains little from sharing a write, and would make the buffer outgrow the processor's cache.
const JOINED_FRAME_BYTES: usize = 8 << 10;

/// Frames for one session that follow each other, as the parts of a message do, share a write.
pub fn add(orders: &mut Orders, session: SessionId, order: Order) {
    if let (Order::Send(_), Some((earlier_session, earlier))) = (&order, orders.last_mut())
        && *earlier_session == session
        && let Order::Send(frame) = earlier
        && frame.len() <= JOINED_FRAME_BYTES
    {
        *earlier = Order::Queue(std::mem::take(frame));
    }
    orders.push((session, order));
}

pub struct Desk(Mutex<Contents>);

struct Contents {
    /// `None` while a thread serves it.
    bank: Option<Bank>,
    orders: Orders,
    outcome: Outcome,
}

/// What a thread needs to serve any desk.
pub struct Tools {
    scratch: Scratch,
    orders: Orders,
    outcome: Outcome,
}

impl Tools {
    pub fn new() -> Tools {
        Tools { scratch: Scratch::new(), orders: Vec::new(), outcome: Outcome::default() }
    }
}

impl Desk {
    pub fn new(bank: Bank) -> Desk {
        Desk(Mutex::new(Contents { bank: Some(bank), orders: Vec::new(), outcome: Outcome::default() }))
    }

    /// Returns whether they are the only ones that wait.
    pub fn leave(&self, orders: &mut Orders) -> bool {
        let waiting = &mut self.lock().orders;
        let are_first = waiting.is_empty();
        waiting.append(orders);
        are_first
    }

    /// Carries out orders until none is left. Returns at once if another thread is doing so.
    /// Says whether a message was read.
    pub fn serve(&self, tools: &mut Tools) -> bool {
        let (mut contents, mut has_read) = (self.lock(), false);
        let Some(mut bank) = contents.bank.take() else { return false };
        while !contents.orders.is_empty() {
            std::mem::swap(&mut contents.orders, &mut tools.orders);
            drop(contents);
            tools.orders.iter().for_each(|(session, _)| bank.prefetch(*session));
            for (session, order) in tools.orders.drain(..) {
                bank.carry_out(session, order, &mut tools.scratch, &mut tools.outcome);
            }
            has_read |= !tools.outcome.frames.is_empty();
            contents = self.lock();
            contents.outcome.append(&mut tools.outcome);
        }
        contents.bank = Some(bank);
        has_read
    }

    /// Returns whether more is to come.
    pub fn collect(&self, outcome: &mut Outcome) -> bool {
        let mut contents = self.lock();
        outcome.append(&mut contents.outcome);
        contents.bank.is_none() || !contents.orders.is_empty()
    }

    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::super::connection::Connection;
    use super::*;

    #[test]
    fn frames_that_follow_each_other_share_a_write() {
        let (desk, mut orders) = (Desk::new(Bank::new(Default::default())), Orders::new());
        let devices = [1, 2].map(|session| {
            let (connection, device) = Connection::on_loopback();
            add(&mut orders, SessionId(session), Order::Insert(connection));
            device
        });
        for (session, frame) in [(1, "a"), (1, "b"), (1, "c"), (2, "d")] {
            add(&mut orders, SessionId(session), Order::Send(frame.into()));
        }
        desk.leave(&mut orders);
        desk.serve(&mut Tools::new());
        let mut outcome = Outcome::default();
        desk.collect(&mut outcome);
        assert_eq!(outcome.calls.writes, 2);
        drop(desk);
        for (mut device, expected) in
            devices.into_iter().zip([&b"\x82\x01a\x82\x01b\x82\x01c"[..], b"\x82\x01d"])
        {
            let mut received = Vec::new();
            device.read_to_end(&mut received).unwrap();
            assert_eq!(received, expected);
        }
    }
}
