//! Rebuilds lost pieces from parity, and parcels from pieces.

use std::collections::BTreeMap;
use std::time::Instant;

use tessellate_wire::codec::decode_first;

use super::{Datagram, Have, MAX_BLOCK_PARITY, MAX_BLOCK_PIECES, MAX_PARCEL_BYTES, Piece, padded};
use crate::trunk::timers::REPORT_DELAY;

/// A quarter of what a report holds.
const REPORT_PARCELS: u32 = 32;
/// Whatever is older than these is left for the sender to send again.
const KEPT_BLOCKS: usize = 32;
const KEPT_PARCELS: usize = 64;
const MALFORMED: &str = "malformed datagram";

#[derive(Default)]
pub struct Receiver {
    blocks: BTreeMap<u64, Block>,
    parcels: BTreeMap<u64, Parcel>,
    have: Have,
    report_due: Option<Instant>,
    unreported: u32,
}

#[derive(Default)]
struct Block {
    sources: BTreeMap<usize, Vec<u8>>,
    parities: BTreeMap<usize, Vec<u8>>,
    /// How many sources and parities were sent, once a parity has said so.
    counts: Option<(usize, usize)>,
    is_done: bool,
}

#[derive(Default)]
struct Parcel {
    pieces: BTreeMap<u16, Vec<u8>>,
    bytes: usize,
}

impl Receiver {
    /// Delivers the parcels that the datagram completes. A report is for the [`super::Sender`], and is returned.
    pub fn receive(
        &mut self,
        now: Instant,
        datagram: Datagram<'_>,
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<Option<Have>, &'static str> {
        let number = match datagram {
            Datagram::Have(have) => return Ok(Some(have)),
            Datagram::Source { block, .. } | Datagram::Parity { block, .. } => block,
        };
        let block = self.blocks.entry(number).or_default();
        let fresh = block.insert(datagram)?;
        let rebuilt = block.rebuild()?;
        for shard in fresh.into_iter().chain(rebuilt.iter().map(Vec::as_slice)) {
            self.add_piece(now, decode_first(shard).map_err(|_| MALFORMED)?.0, deliver)?;
        }
        keep_newest(&mut self.blocks, KEPT_BLOCKS);
        Ok(None)
    }

    /// One that can go with other datagrams goes a little early.
    pub fn due_report(&mut self, now: Instant, has_company: bool) -> Option<Have> {
        let soon = if has_company { now + REPORT_DELAY / 3 } else { now };
        self.report_due.take_if(|due| soon >= *due || self.unreported >= REPORT_PARCELS)?;
        self.unreported = 0;
        Some(self.have)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.report_due
    }

    fn add_piece(
        &mut self,
        now: Instant,
        piece: Piece<'_>,
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), &'static str> {
        if piece.count == 1 {
            deliver(piece.bytes);
        } else {
            let parcel = self.parcels.entry(piece.parcel).or_default();
            parcel.bytes += piece.bytes.len();
            parcel.pieces.insert(piece.index, piece.bytes.to_vec());
            if parcel.bytes > MAX_PARCEL_BYTES {
                return Err(MALFORMED);
            }
            if parcel.pieces.len() != usize::from(piece.count) {
                keep_newest(&mut self.parcels, KEPT_PARCELS);
                return Ok(());
            }
            deliver(&parcel.pieces.values().map(Vec::as_slice).collect::<Vec<_>>().concat());
            self.parcels.remove(&piece.parcel);
        }
        self.have.insert(piece.parcel);
        self.unreported += 1;
        self.report_due.get_or_insert(now + REPORT_DELAY);
        Ok(())
    }
}

impl Block {
    /// Returns a source shard that is new.
    fn insert<'a>(&mut self, datagram: Datagram<'a>) -> Result<Option<&'a [u8]>, &'static str> {
        match datagram {
            _ if self.is_done => Ok(None),
            Datagram::Source { index, shard, .. } if usize::from(index) < MAX_BLOCK_PIECES => {
                Ok(self.sources.insert(index.into(), shard.to_vec()).is_none().then_some(shard))
            }
            Datagram::Parity { index, sources, parities, shard, .. }
                if usize::from(index) < MAX_BLOCK_PARITY =>
            {
                self.counts = Some((sources.into(), parities.into()));
                self.parities.insert(index.into(), shard.to_vec());
                Ok(None)
            }
            _ => Err(MALFORMED),
        }
    }

    /// The missing source shards, once there is enough to tell.
    fn rebuild(&mut self) -> Result<Vec<Vec<u8>>, &'static str> {
        let held = self.sources.len() + self.parities.len();
        let Some((source_count, parity_count)) = self.counts.filter(|(sources, _)| held >= *sources) else {
            return Ok(Vec::new());
        };
        let Block { sources, parities, .. } =
            std::mem::replace(self, Block { is_done: true, ..Block::default() });
        if sources.len() == source_count {
            return Ok(Vec::new());
        }
        let (shard_bytes, mut buffer) = (parities.values().map(Vec::len).max().unwrap_or(0), Vec::new());
        let sources =
            sources.iter().map(|(index, shard)| (*index, padded(shard, shard_bytes, &mut buffer).to_vec()));
        let rebuilt = reed_solomon_simd::decode(source_count, parity_count, sources, parities);
        Ok(rebuilt.map_err(|_| MALFORMED)?.into_values().collect())
    }
}

fn keep_newest<T>(numbered: &mut BTreeMap<u64, T>, count: usize) {
    if numbered.len() > count {
        numbered.pop_first();
    }
}
