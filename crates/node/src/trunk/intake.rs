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
    /// Of this turn, for live frames that are not late.
    live_time: Duration,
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
            live_time: LIVE_TIME,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.live.frames.is_empty() && self.bulk.frames.is_empty()
    }

    pub fn has_live_frames(&self) -> bool {
        !self.live.frames.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.live.bytes < MAX_LIVE_BYTES
    }

    pub fn has_time_to_read(&self) -> bool {
        self.spent() < 2 * LIVE_TIME
    }

    /// Passes on live frames that earlier turns left. If those left packets too, reading comes first: in the socket
    /// heartbeats wait behind batches, and nothing shows how old a batch is.
    pub fn begin_turn(&mut self, has_unread_packets: bool, deliver: &mut impl FnMut(Arrival<'_>)) {
        self.turn_began = Instant::now();
        self.live_time = if has_unread_packets && self.has_room() { Duration::ZERO } else { LIVE_TIME };
        while let Some(&Waiting { read_at, .. }) = self.live.frames.front() {
            if Some(read_at) > self.late_until && self.turn_began > read_at + LATE_AFTER {
                self.late_until = Some(self.turn_began);
            }
            let is_late = Some(read_at) <= self.late_until;
            if self.spent() >= if is_late { LIVE_TIME } else { self.live_time } {
                break;
            }
            let Some(Waiting { from, frame, .. }) = self.live.pop() else { break };
            deliver(match is_late {
                true => Arrival::LateFrame(from, &frame),
                false => Arrival::Frame(from, Lane::Live, &frame),
            });
        }
    }

    /// Consensus, heartbeats and the relay's own devices never wait.
    pub fn take(&mut self, from: NodeId, lane: Lane, frame: &[u8], deliver: &mut impl FnMut(Arrival<'_>)) {
        match lane {
            Lane::Live if !self.live.frames.is_empty() || self.spent() >= self.live_time => {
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

#[cfg(test)]
mod tests {
    use tessellate_wire::RelayId;

    use super::*;

    #[test]
    fn while_packets_are_unread_batches_wait_where_their_age_shows() {
        let (mut intake, from) = (Intake::new(), NodeId { relay: RelayId::ALL[0], number: 0 });
        let mut lateness = Vec::new();
        let mut deliver = |arrival: Arrival<'_>| lateness.push(matches!(arrival, Arrival::LateFrame(..)));
        intake.begin_turn(true, &mut deliver);
        intake.take(from, Lane::Live, &[], &mut deliver);
        intake.live.frames.iter_mut().for_each(|waiting| waiting.read_at -= 2 * LATE_AFTER);
        while !intake.is_empty() {
            intake.begin_turn(true, &mut deliver);
        }
        assert_eq!(lateness, [true]);
    }
}
