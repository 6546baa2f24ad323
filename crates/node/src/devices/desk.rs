//! Where a bank waits with its orders for a thread, and where their outcome waits for the main one.
//!
//! The lock is held only to hand things over, so the main thread never waits for a helper that has lost its processor.

use std::sync::{Mutex, MutexGuard};

use tessellate_relay::SessionId;

use super::bank::{Bank, Order, Outcome};
use super::connection::Scratch;

pub type Orders = Vec<(SessionId, Order)>;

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
