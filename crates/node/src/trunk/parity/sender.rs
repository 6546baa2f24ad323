//! Cuts parcels into datagrams, adds parity, and remembers each parcel until the peer has it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use reed_solomon_simd::ReedSolomonEncoder;
use tessellate_wire::codec::encode_into;

use super::loss::LossMeter;
use super::{Datagram, HEADER_BYTES, Have, MAX_BLOCK_PIECES, Piece, padded};
use crate::trunk::timers::{EARLY_PARITY, OVERTAKEN, PATIENCE};

#[derive(Default)]
pub struct Sender {
    block: u64,
    block_started: Option<Instant>,
    /// Of the latest block.
    block_age: Duration,
    shards: Vec<Bytes>,
    /// Parcels from `first_unreported` on, with when they were sent. `None` once reported.
    unreported: VecDeque<Option<(Instant, Bytes)>>,
    first_unreported: u64,
    /// When the newest reported parcel was sent.
    reported_until: Option<Instant>,
}

impl Sender {
    pub fn send(
        &mut self,
        now: Instant,
        parcel: Bytes,
        datagram_bytes: usize,
        loss: &LossMeter,
        out: &mut Vec<Bytes>,
    ) {
        let number = self.first_unreported + self.unreported.len() as u64;
        let pieces = parcel.chunks(datagram_bytes - HEADER_BYTES);
        let count = pieces.len() as u16;
        for (index, bytes) in pieces.enumerate() {
            let shard = encode(&Piece { parcel: number, index: index as u16, count, bytes }, bytes.len());
            let source =
                Datagram::Source { block: self.block, index: self.shards.len() as u8, shard: &shard };
            out.push(encode(&source, shard.len()));
            self.shards.push(shard);
            if self.block_started.is_none() {
                (self.block_started, self.block_age) = (Some(now), loss.block_age());
            }
            if self.shards.len() == MAX_BLOCK_PIECES {
                self.close_block(loss, out);
            }
        }
        self.unreported.push_back(Some((now, parcel)));
    }

    /// Call it before the turn's `send`, so that no piece shares a packet with its own parity.
    /// Parity that can go with a frame goes early, and saves a system call.
    pub fn close_due_block(
        &mut self,
        now: Instant,
        has_company: bool,
        loss: &LossMeter,
        out: &mut Vec<Bytes>,
    ) {
        let age =
            if has_company { self.block_age - EARLY_PARITY.min(self.block_age) } else { self.block_age };
        if self.block_started.is_some_and(|started| now >= started + age) {
            self.close_block(loss, out);
        }
    }

    pub fn handle_have(&mut self, have: Have) {
        for parcel in have.parcels() {
            let index =
                parcel.checked_sub(self.first_unreported).and_then(|index| usize::try_from(index).ok());
            let reported = index.and_then(|index| self.unreported.get_mut(index)?.take());
            self.reported_until = self.reported_until.max(reported.map(|(sent, _)| sent));
        }
        self.forget_reported();
    }

    /// The next parcel that has to be sent again.
    pub fn pop_overdue(&mut self, now: Instant, round_trip: Duration) -> Option<Bytes> {
        let block_age = self.block_age;
        let is_lost = |sent: Instant| {
            self.reported_until >= Some(sent + block_age + OVERTAKEN) || now >= given_up(sent, round_trip)
        };
        let (_, parcel) = self.unreported.front_mut()?.take_if(|(sent, _)| is_lost(*sent))?;
        self.forget_reported();
        Some(parcel)
    }

    pub fn deadline(&self, round_trip: Duration) -> Option<Instant> {
        let resend =
            self.unreported.front().into_iter().flatten().map(|(sent, _)| given_up(*sent, round_trip));
        resend.chain(self.block_started.map(|started| started + self.block_age)).min()
    }

    fn forget_reported(&mut self) {
        while self.unreported.pop_front_if(|parcel| parcel.is_none()).is_some() {
            self.first_unreported += 1;
        }
    }

    fn close_block(&mut self, loss: &LossMeter, out: &mut Vec<Bytes>) {
        const VALID: &str = "the counts and sizes are within the code's range";
        let (sources, parities) = (self.shards.len(), loss.parities(self.shards.len()));
        let shard_bytes = self.shards.iter().map(Bytes::len).max().expect(VALID).next_multiple_of(2);
        let mut encoder = ReedSolomonEncoder::new(sources, parities, shard_bytes).expect(VALID);
        let mut buffer = Vec::new();
        for shard in self.shards.drain(..) {
            encoder.add_original_shard(padded(&shard, shard_bytes, &mut buffer)).expect(VALID);
        }
        for (index, shard) in encoder.encode().expect(VALID).recovery_iter().enumerate() {
            let (index, sources, parities) = (index as u8, sources as u8, parities as u8);
            out.push(encode(
                &Datagram::Parity { block: self.block, index, sources, parities, shard },
                shard_bytes,
            ));
        }
        self.block += 1;
        self.block_started = None;
    }
}

fn given_up(sent: Instant, round_trip: Duration) -> Instant {
    sent + 2 * round_trip + PATIENCE
}

fn encode(value: &impl serde::Serialize, payload_bytes: usize) -> Bytes {
    let mut bytes = Vec::with_capacity(payload_bytes + HEADER_BYTES);
    encode_into(value, &mut bytes);
    bytes.into()
}
