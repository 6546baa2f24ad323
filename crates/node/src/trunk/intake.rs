//! Frames that have been read, and wait for the main thread to have time for them.
//!
//! Reading is cheap and handling is not. A node that handled all that it read would, when short of processor time,
//! never find its socket empty: it would send no acknowledgement or heartbeat, and lose every trunk.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tessellate_wire::NodeId;
use tessellate_wire::peer::Lane;

use super::Arrival;

/// For live frames in one turn. Reading goes on for as long again.
const LIVE_TIME: Duration = Duration::from_millis(40);
/// For repair in one turn, or as long as the rest took.
const BULK_TIME: Duration = Duration::from_millis(4);
const LATE_AFTER: Duration = Duration::from_millis(500);
/// With more waiting the socket is left unread, which slows the senders.
const MAX_LIVE_BYTES: usize = 2 << 20;
/// More than repair asks for at once. The rest is dropped.
const MAX_BULK_BYTES: usize = 128 << 20;

pub struct Intake {
    turn_began: Instant,
    live: Queue,
    bulk: Queue,
    /// Live frames read by then are late. They all go together, so that the next ones are fresh and have no gaps.
    late_until: Option<Instant>,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Waiting>,
    bytes: usize,
}

struct Waiting {
    read_at: Instant,
    from: NodeId,
    frame: Vec<u8>,
}

impl Intake {
    pub fn new() -> Intake {
        Intake {
            turn_began: Instant::now(),
            live: Queue::default(),
            bulk: Queue::default(),
            late_until: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.live.frames.is_empty() && self.bulk.frames.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.live.bytes < MAX_LIVE_BYTES
    }

    pub fn has_time_to_read(&self) -> bool {
        self.spent() < 2 * LIVE_TIME
    }

    /// Passes on live frames that earlier turns left.
    pub fn begin_turn(&mut self, deliver: &mut impl FnMut(Arrival<'_>)) {
        self.turn_began = Instant::now();
        while let Some(Waiting { read_at, from, frame }) = self.live.pop() {
            if Some(read_at) > self.late_until && self.turn_began > read_at + LATE_AFTER {
                self.late_until = Some(self.turn_began);
            }
            deliver(match Some(read_at) <= self.late_until {
                true => Arrival::LateFrame(from, &frame),
                false => Arrival::Frame(from, Lane::Live, &frame),
            });
            if self.spent() >= LIVE_TIME {
                break;
            }
        }
    }

    /// Consensus, heartbeats and the relay's own devices never wait.
    pub fn take(&mut self, from: NodeId, lane: Lane, frame: &[u8], deliver: &mut impl FnMut(Arrival<'_>)) {
        match lane {
            Lane::Live if !self.live.frames.is_empty() || self.spent() >= LIVE_TIME => {
                self.live.push(from, frame)
            }
            Lane::Bulk if self.bulk.bytes < MAX_BULK_BYTES => self.bulk.push(from, frame),
            Lane::Bulk => {}
            _ => deliver(Arrival::Frame(from, lane, frame)),
        }
    }

    /// Gives repair its share.
    pub fn end_turn(&mut self, deliver: &mut impl FnMut(Arrival<'_>)) {
        let spent = self.spent();
        while let Some(Waiting { from, frame, .. }) = self.bulk.pop() {
            deliver(Arrival::Frame(from, Lane::Bulk, &frame));
            if self.spent() >= spent + spent.clamp(BULK_TIME, LIVE_TIME) {
                break;
            }
        }
    }

    pub fn spent(&self) -> Duration {
        self.turn_began.elapsed()
    }
}

impl Queue {
    fn push(&mut self, from: NodeId, frame: &[u8]) {
        self.bytes += frame.len() + size_of::<Waiting>();
        self.frames.push_back(Waiting { read_at: Instant::now(), from, frame: frame.to_vec() });
    }

    fn pop(&mut self) -> Option<Waiting> {
        self.frames.pop_front().inspect(|waiting| self.bytes -= waiting.frame.len() + size_of::<Waiting>())
    }
}
