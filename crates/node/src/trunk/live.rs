//! Chooses, turn by turn, how a link's live frames travel.
//!
//! A stream is cheapest, and is used where a loss is rare, is quickly mended or keeps nobody waiting. Otherwise
//! frames go as datagrams with parity. Datagrams outrank every stream, so a congested link goes back to streams,
//! where consensus comes first.
//!
//! A large consensus frame shares that parity. One of its many packets is often lost, and a removal waits for
//! every relay.

use std::time::Instant;

use bytes::Bytes;
use quinn_proto::Connection;
use tessellate_wire::peer::Lane;
use tessellate_wire::{codec::decode_first, encode};

use super::congestion::Path;
use super::parity::{Datagram, LossMeter, MAX_PARCEL_BYTES, Receiver, Sender};
use super::streams::{Channel, Writer, length_prefix, split_frames};
use super::timers::SHORT_ROUND_TRIP;

pub const DATAGRAM_BUFFER_BYTES: usize = 32 << 20;
const MIN_DATAGRAM_BYTES: usize = 1_000;
const CHANNEL: Channel = Channel::Lane(Lane::Live);
const LARGE_CONTROL_BYTES: usize = 4_000;
/// In a parcel, an empty frame says that the next one is of [`Lane::Control`].
const CONTROL_MARK: [u8; 4] = [0; 4];

#[derive(Default)]
pub struct Live {
    /// This turn's frames, if they go as datagrams.
    parcel: Vec<u8>,
    /// A packet leaves in this turn anyway.
    has_frames: bool,
    uses_parity: bool,
    loss: LossMeter,
    sender: Sender,
    receiver: Receiver,
    pub resent_parcels: u64,
}

impl Live {
    /// Whether it took the frame. If not, the frame belongs on a stream.
    #[must_use]
    pub fn push(&mut self, lane: Lane, frame: &[u8], is_awaited: bool) -> bool {
        self.has_frames = true;
        let mark: &[u8] = match lane {
            Lane::Live if !frame.is_empty() => &[],
            Lane::Control if frame.len() >= LARGE_CONTROL_BYTES => &CONTROL_MARK,
            _ => return false,
        };
        let length = length_prefix(frame);
        let fits = self.uses_parity
            && is_awaited
            && self.parcel.len() + mark.len() + length.len() + frame.len() <= MAX_PARCEL_BYTES;
        if fits {
            self.parcel.extend_from_slice(mark);
            self.parcel.extend_from_slice(&length);
            self.parcel.extend_from_slice(frame);
        }
        fits
    }

    pub fn receive(
        &mut self,
        now: Instant,
        datagram: &[u8],
        mut deliver: impl FnMut(Lane, &[u8]),
    ) -> Result<(), &'static str> {
        let mut outcome = Ok(0);
        // A datagram is its own frame, so it grows as a message does. One of an unknown kind is as good as lost.
        let Ok((datagram, _)) = decode_first(datagram) else { return Ok(()) };
        let mut deliver = |parcel: &[u8]| outcome = outcome.and(split_parcel(parcel, &mut deliver));
        if let Some(have) = self.receiver.receive(now, datagram, &mut deliver)? {
            self.sender.handle_have(have);
        }
        outcome.map(drop)
    }

    /// Hands the connection its datagrams, and the writer what has to be sent again.
    /// Returns how many frames found no room.
    pub fn flush(
        &mut self,
        now: Instant,
        connection: &mut Connection,
        path_estimate: Path,
        writer: &mut Writer,
    ) -> u64 {
        // A peer that takes no datagrams of this size gets every parcel again on a stream.
        let datagram_bytes = connection.datagrams().max_size().unwrap_or(0).max(MIN_DATAGRAM_BYTES);
        let path = connection.stats().path;
        let backlog = DATAGRAM_BUFFER_BYTES - connection.datagrams().send_buffer_space();
        let Path { window, is_overloaded, room, .. } = path_estimate;
        let is_congested = is_overloaded
            || room.is_some()
            || backlog as u64 > window / 4
            || writer.held_bytes(CHANNEL) as u64 > window;
        if is_congested {
            self.loss.skip(path.sent_packets, path.lost_packets);
        }
        self.loss.update(path.sent_packets, path.lost_packets);
        self.uses_parity =
            connection.min_rtt() > SHORT_ROUND_TRIP && !self.loss.is_negligible() && !is_congested;

        let (mut datagrams, has_frames) = (Vec::new(), std::mem::take(&mut self.has_frames));
        self.sender.close_due_block(now, has_frames, &self.loss, &mut datagrams);
        if !self.parcel.is_empty() {
            let parcel = std::mem::take(&mut self.parcel).into();
            self.sender.send(now, parcel, datagram_bytes, &self.loss, &mut datagrams);
        }
        let report = self.receiver.due_report(now, has_frames || !datagrams.is_empty());
        datagrams.extend(report.map(|have| Bytes::from(encode(&Datagram::Have(have)))));
        for datagram in datagrams {
            // One that no longer fits the path, or the buffer, is mended like any other loss.
            let _ = connection.datagrams().send(datagram, false);
        }

        let mut dropped = 0;
        while let Some(parcel) = self.sender.pop_overdue(now, connection.rtt()) {
            self.resent_parcels += 1;
            let resend = |lane, frame: &[u8]| {
                dropped += u64::from(!writer.push(Channel::Lane(lane), parcel.slice_ref(frame)))
            };
            split_parcel(&parcel, resend).expect("the parcel was made here");
        }
        dropped
    }

    pub fn deadline(&self, connection: &Connection) -> Option<Instant> {
        self.sender.deadline(connection.rtt()).into_iter().chain(self.receiver.deadline()).min()
    }
}

fn split_parcel(parcel: &[u8], mut deliver: impl FnMut(Lane, &[u8])) -> Result<usize, &'static str> {
    let mut lane = Lane::Live;
    split_frames(parcel, |frame| match frame {
        [] => lane = Lane::Control,
        _ => deliver(std::mem::replace(&mut lane, Lane::Live), frame),
    })
}
