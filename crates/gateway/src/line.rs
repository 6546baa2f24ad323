//! Whether the frames that go at once are more than a device's line carries.
//!
//! Such frames are too many to acknowledge one by one. So while they come quickly, one at a time is sent as a part,
//! the *probe*. Its acknowledgement shows that all before it have arrived.

use tessellate_wire::Time;
use tessellate_wire::parts::{ONE_FLIGHT_BYTES, Sender, WHOLE_BYTES};

use super::timers::{LINE_QUEUE, LINE_RATE_HOLDS};

/// Half of what the narrowest line carries.
const HARMLESS_BYTES_PER_S: f32 = 4_000.0;
const PROBE_AFTER_BYTES: usize = 2 * WHOLE_BYTES;

#[derive(Default)]
pub struct Line {
    /// Written after the probe.
    unprobed: Stretch,
    /// What the probe ends, and its place among the parts.
    probe: Option<(Stretch, u64)>,
    /// What the line was last seen to carry in [`LINE_QUEUE`], and when.
    carried: (usize, Time),
}

#[derive(Default, Clone, Copy)]
struct Stretch {
    bytes: usize,
    began: Time,
}

impl Line {
    /// Whether an answer would wait too long behind so many more bytes.
    pub fn is_full(&self, more: usize, now: Time) -> bool {
        // With no probe on its way, only the next frame can show that the line has cleared.
        let ahead = self.probe.map_or(0, |(probed, _)| probed.bytes + self.unprobed.bytes) + more;
        let (carried, seen_at) = self.carried;
        ahead > ONE_FLIGHT_BYTES && (ahead > carried || now - seen_at > LINE_RATE_HOLDS)
    }

    /// Half a second's worth, which covers any round trip, if the line's rate is known.
    pub fn room_for_bulk(&self, now: Time) -> Option<usize> {
        let (carried, seen_at) = self.carried;
        (carried > 0 && now - seen_at <= LINE_RATE_HOLDS).then_some(carried / 2)
    }

    /// Returns whether the frame is to be the probe.
    pub fn note_frame(&mut self, bytes: usize, now: Time) -> bool {
        let harmless = (now - self.unprobed.began).as_secs_f32() * HARMLESS_BYTES_PER_S;
        if self.unprobed.bytes == 0 || self.probe.is_none() && self.unprobed.bytes < harmless as usize {
            self.unprobed = Stretch { bytes: 0, began: now };
        }
        self.unprobed.bytes += bytes;
        self.probe.is_none() && self.unprobed.bytes >= PROBE_AFTER_BYTES
    }

    /// The sender has just cut the probe.
    pub fn note_probe(&mut self, sender: &Sender) {
        self.probe = Some((std::mem::take(&mut self.unprobed), sender.sent_bytes()));
    }

    pub fn handle_took(&mut self, sender: &Sender, now: Time) {
        if let Some((probed, _)) = self.probe.take_if(|(_, end)| *end <= sender.taken_bytes()) {
            // On a far line the stretch began a round trip before the last probe's acknowledgement.
            let (since_first, since_last) = (now - probed.began, now - self.carried.1);
            let share = LINE_QUEUE.div_duration_f32(since_last.clamp(since_first / 2, since_first));
            self.carried = ((probed.bytes as f32 * share) as usize, now);
        }
    }
}
