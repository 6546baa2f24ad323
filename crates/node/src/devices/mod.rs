//! Devices' connections, from the end of their handshakes on.
//!
//! They are dealt out to banks. The main thread serves those itself while a turn has few calls, since waking a thread
//! costs as much as several writes. Otherwise it wakes helpers, and they wake it when they have read something.

mod bank;
mod chasing;
mod connection;
mod desk;
pub mod entrance;
pub mod handshake;
mod helpers;
pub mod listener;
mod places;
pub mod proxies;
pub mod tls;
mod websocket;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use indexmap::IndexMap;
use mio::event::Event;
use mio::{Interest, Registry, Token};
use tessellate_relay::{Node, SessionId};
use tessellate_storage::Store;
use tessellate_wire::limits::CHASE_AFTER;

use bank::{Bank, Notice, Order, Outcome, Readiness};
use chasing::WriteNumber;
use connection::Connection;
use desk::{Desk, Orders, Tools};
use helpers::Helpers;
pub use listener::Accepted;
pub use tls::for_devices;

use crate::mailbox::{Input, Mailbox};
use crate::report::SocketCalls;
use crate::timers::{COLLECT_AFTER, HELP_OVERDUE, LINGER, LONG_TURN};

/// Keeps a turn short however many devices speak at once.
const READS_PER_TURN: usize = 2_048;
/// More sessions than this would not stay in the processor's cache until their frames come.
const EXPECTED_PER_TURN: usize = 128;
/// Several for each thread, so that one which starts late leaves its share to the others.
const BANKS_PER_THREAD: usize = 2;
/// Its wake-up then adds about a tenth to their cost. A call is an order, or [`BYTES_PER_CALL`] more of a write.
const CALLS_FOR_A_HELPER: usize = 32;
/// A millisecond's worth. A further helper only shortens the wait for the last of them, and so does one for reads, which
/// may cost the main thread another turn.
const CALLS_PER_HELPER: usize = 96;
const BYTES_PER_CALL: usize = 8 << 10;
/// A buffer of messages that has grown beyond this is given back.
const KEPT_FRAME_BYTES: usize = 1 << 20;

pub struct Devices {
    pub calls: SocketCalls,
    desks: Arc<[Desk]>,
    /// For each desk, those that have yet to be left there, and what all of them will cost.
    orders: Vec<Orders>,
    ordered_calls: usize,
    /// For each desk whose outcome has yet to be collected, when its oldest waiting order was left.
    awaited: Vec<Option<Instant>>,
    helpers: Helpers,
    /// Helpers have been woken for the last orders. They take all of them, so that the main thread is free for the core.
    is_helped: bool,
    /// The core has been told something since the end of its turn.
    has_news: bool,
    tools: Tools,
    outcome: Outcome,
    open: usize,
    /// Those whose reads have been ordered in this turn.
    reading: Vec<SessionId>,
    /// With since when.
    unread: IndexMap<SessionId, (Instant, Readiness), foldhash::fast::RandomState>,
    closing: VecDeque<(Instant, SessionId)>,
    chased: VecDeque<(Instant, SessionId, WriteNumber)>,
}

impl Devices {
    pub fn start(helpers: usize, mailbox: Mailbox) -> io::Result<Devices> {
        let (banks, unfinished_bytes) = ((BANKS_PER_THREAD * helpers).next_power_of_two(), Arc::default());
        let bank = || Bank::new(banks.ilog2(), Arc::clone(&unfinished_bytes));
        let desks = (0..banks).map(|_| Desk::new(bank())).collect();
        Ok(Devices {
            calls: SocketCalls::default(),
            helpers: Helpers::start(helpers, &desks, move || mailbox.post(Input::DevicesRead))?,
            desks,
            orders: (0..banks).map(|_| Vec::new()).collect(),
            ordered_calls: 0,
            awaited: vec![None; banks],
            is_helped: false,
            has_news: false,
            tools: Tools::new(),
            outcome: Outcome::default(),
            open: 0,
            reading: Vec::new(),
            unread: IndexMap::default(),
            closing: VecDeque::new(),
            chased: VecDeque::new(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.open == 0
    }

    /// The connection's token is its session's number.
    pub fn insert<S: Store>(&mut self, core: &mut Node<S>, registry: &Registry, accepted: Accepted) {
        let session = core.handle_device_connected();
        let mut connection = Box::new(Connection::new(accepted));
        let interest = Interest::READABLE | Interest::WRITABLE;
        if registry.register(&mut connection.socket, Token(session.0 as usize), interest).is_err() {
            return core.handle_device_closed(session);
        }
        self.open += 1;
        self.order(session, Order::Insert(connection));
    }

    pub fn handle_event(&mut self, event: &Event, now: Instant) {
        let session = SessionId(event.token().0 as u64);
        let has_hung_up = event.is_read_closed() || event.is_error();
        if event.is_readable() || has_hung_up {
            // Nearly every event says that there is room, which is not worth an order of its own.
            let (_, readiness) = self.unread.entry(session).or_insert((now, Readiness::default()));
            readiness.has_hung_up |= has_hung_up;
            readiness.has_room |= event.is_writable();
        } else if event.is_writable() {
            self.order(session, Order::Resume);
        }
    }

    pub fn unread_since(&self) -> Option<Instant> {
        self.unread.first().map(|(_, (since, _))| *since)
    }

    /// Orders one read from each connection that has something. Any helpers begin at once.
    pub fn begin_reading(&mut self, now: Instant) {
        while let Some((_, session)) = self.closing.pop_front_if(|(deadline, _)| *deadline <= now) {
            self.order(session, Order::Remove);
        }
        let mut unread = std::mem::take(&mut self.unread);
        for (session, (_, readiness)) in unread.drain(..unread.len().min(READS_PER_TURN)) {
            self.reading.push(session);
            self.order(session, Order::Read(readiness));
        }
        self.unread = unread;
        self.hand_over(CALLS_PER_HELPER);
    }

    /// Does the reads unless they are left to helpers, and passes on all that has been read.
    pub fn finish_reading<S: Store>(&mut self, core: &mut Node<S>, now: Instant) {
        for session in self.reading.drain(..).take(EXPECTED_PER_TURN) {
            core.expect_device_frame(session);
        }
        self.go_round(core, now, !self.is_helped);
        // Meanwhile helpers have finished most of the desks that were passed over.
        self.collect(core, now);
    }

    /// Passes on what helpers have done. The core's turn must end afterwards.
    pub fn collect<S: Store>(&mut self, core: &mut Node<S>, now: Instant) {
        self.go_round(core, now, false);
        self.has_news = false;
    }

    /// A session's frames leave in the order given, from the next [`Devices::write`] on.
    pub fn send(&mut self, session: SessionId, frame: Bytes) {
        self.ordered_calls += frame.len() / BYTES_PER_CALL;
        self.order(session, Order::Send(frame));
    }

    pub fn close(&mut self, session: SessionId) {
        self.order(session, Order::Close);
    }

    /// `now` is when the turn began.
    pub fn write<S: Store>(&mut self, core: &mut Node<S>, now: Instant) {
        while let Some((_, session, write)) = self.chased.pop_front_if(|(due, ..)| *due <= now) {
            self.order(session, Order::Chase(write));
        }
        let is_late = now.elapsed() > LONG_TURN;
        self.hand_over(if is_late { CALLS_FOR_A_HELPER / 2 } else { CALLS_FOR_A_HELPER });
        self.go_round(core, now, !self.is_helped);
    }

    fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        let work = [
            (self.has_unread() || self.has_news).then_some(now),
            self.awaited.iter().any(Option::is_some).then(|| now + COLLECT_AFTER),
            self.chased.front().map(|(due, ..)| *due),
        ];
        work.into_iter().flatten().chain(self.closing.front().map(|(deadline, _)| *deadline)).min()
    }

    fn order(&mut self, session: SessionId, order: Order) {
        self.ordered_calls += 1;
        self.orders[session.0 as usize & (self.desks.len() - 1)].push((session, order));
    }

    /// Leaves the orders at their desks, and wakes helpers if there are enough.
    fn hand_over(&mut self, least_calls: usize) {
        let (calls, now) = (std::mem::take(&mut self.ordered_calls), Instant::now());
        for (index, orders) in self.orders.iter_mut().enumerate().filter(|(_, orders)| !orders.is_empty()) {
            if self.desks[index].leave(orders) {
                self.awaited[index] = Some(now);
            }
        }
        self.is_helped =
            calls >= least_calls && self.helpers.wake(1 + (calls - least_calls) / CALLS_PER_HELPER) > 0;
    }

    fn go_round<S: Store>(&mut self, core: &mut Node<S>, now: Instant, serves: bool) {
        for index in 0..self.desks.len() {
            let Some(left_at) = self.awaited[index] else { continue };
            if serves || now > left_at + HELP_OVERDUE {
                self.desks[index].serve(&mut self.tools);
            }
            if !self.desks[index].collect(&mut self.outcome) {
                self.awaited[index] = None;
            }
            self.pass_on(core, now);
        }
    }

    fn pass_on<S: Store>(&mut self, core: &mut Node<S>, now: Instant) {
        let Outcome { notices, frames, calls } = &mut self.outcome;
        self.calls += std::mem::take(calls);
        let mut rest = &frames[..];
        for (session, notice) in notices.drain(..) {
            self.has_news |= !matches!(notice, Notice::Written(_) | Notice::Lossy(_));
            match notice {
                Notice::Frame(bytes) => {
                    core.handle_device_frame(session, rest.split_off(..bytes).expect("the bank counted them"))
                }
                Notice::Unread => _ = self.unread.entry(session).or_insert((now, Readiness::default())),
                Notice::Written(bytes) => core.handle_device_written(session, bytes),
                Notice::Lossy(write) => self.chased.push_back((now + CHASE_AFTER, session, write)),
                Notice::Closing => {
                    core.handle_device_closed(session);
                    self.closing.push_back((now + LINGER, session));
                }
                Notice::Removed { was_closing } => {
                    self.open -= 1;
                    if !was_closing {
                        core.handle_device_closed(session);
                    }
                }
            }
        }
        frames.clear();
        frames.shrink_to(KEPT_FRAME_BYTES);
    }
}
