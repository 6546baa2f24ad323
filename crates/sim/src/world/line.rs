//! A device's own line to the network, which all its sockets share, and a relay's, which all its devices share.

use std::time::Duration;

use tessellate_wire::{RelayId, Time};

use super::sockets::Direction;
use super::{Dev, World, ms};

/// TCP, TLS and WebSocket, for each packet.
const HEADER_BYTES: usize = 80;
const PACKET_BYTES: usize = 1420;
/// What the line's buffer holds. Any more waits at its sender, where it delays only its own socket.
const QUEUE_MS: u64 = 1_000;

#[derive(Default)]
pub struct Line {
    /// Up and down. `None` carries any amount at once.
    kbit_s: Option<[u64; 2]>,
    free_at: [Time; 2],
    pub traffic: Traffic,
}

/// What a device has used so far, with headers and handshakes.
#[derive(Debug, Default, Clone, Copy)]
pub struct Traffic {
    pub up_bytes: usize,
    pub down_bytes: usize,
    pub down_frames: usize,
    pub dials: usize,
}

impl Line {
    /// What so many bytes need on it, with nothing added to them.
    pub fn time_for(&self, direction: Direction, bytes: usize) -> Duration {
        self.kbit_s.map_or(Duration::ZERO, |kbit_s| time_for(bytes, kbit_s[direction as usize]))
    }

    /// When the last of these bytes has passed. The socket's earlier ones have by `after`.
    pub fn carry(&mut self, direction: Direction, bytes: usize, after: Time, now: Time) -> Time {
        let bytes = with_headers(bytes);
        match direction {
            Direction::Up => self.traffic.up_bytes += bytes,
            Direction::Down => {
                self.traffic.down_bytes += bytes;
                self.traffic.down_frames += 1;
            }
        }
        let Some(kbit_s) = self.kbit_s else { return now };
        let free_at = &mut self.free_at[direction as usize];
        let start = (*free_at).clamp(now, now + ms(QUEUE_MS)).max(after);
        *free_at = start + time_for(bytes, kbit_s[direction as usize]);
        *free_at
    }
}

/// One queue each way, without a limit. So bytes take their turn even if their socket has been given up.
#[derive(Clone, Copy)]
pub struct SharedLine {
    kbit_s: u64,
    free_at: [Time; 2],
}

impl SharedLine {
    /// When the last of these bytes has passed, if they get here `at`.
    pub fn carry(&mut self, direction: Direction, bytes: usize, at: Time) -> Time {
        let free_at = &mut self.free_at[direction as usize];
        *free_at = at.max(*free_at) + time_for(with_headers(bytes), self.kbit_s);
        *free_at
    }
}

fn with_headers(bytes: usize) -> usize {
    bytes + bytes.div_ceil(PACKET_BYTES) * HEADER_BYTES
}

impl World {
    /// Puts a line of this rate between the relay and all its devices.
    pub fn narrow_relay(&mut self, relay: RelayId, kbit_s: u64) {
        self.shared_lines[relay.index()] = Some(SharedLine { kbit_s, free_at: [self.now; 2] });
    }

    /// Gives the device a lossless line with these rates. It is no fault, and does not end with them.
    pub fn narrow(&mut self, device: Dev, up_kbit_s: u64, down_kbit_s: u64) {
        self.note(format_args!("{device:?} has {up_kbit_s} kbit/s up and {down_kbit_s} down"));
        self.handsets[device.0].line.kbit_s = Some([up_kbit_s, down_kbit_s]);
    }

    /// What the device has used since the last call.
    pub fn take_traffic(&mut self, device: Dev) -> Traffic {
        std::mem::take(&mut self.handsets[device.0].line.traffic)
    }
}

/// What so many bytes need, with nothing added to them.
pub fn time_for(bytes: usize, kbit_s: u64) -> Duration {
    Duration::from_micros(bytes as u64 * 8_000 / kbit_s)
}
