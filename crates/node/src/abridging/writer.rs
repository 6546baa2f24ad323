//! Finding the ids in frames to one peer, and naming those that come again.

use std::hash::BuildHasher;
use std::time::Instant;

use tessellate_wire::codec;
use tessellate_wire::prefetch::prefetch;

use super::{Edition, Mark, NAMES, Named, named_at};
use crate::files;
use crate::timers::NAMES_LAST;

const ID_BYTES: usize = 32;
/// Beside the names they hold the strings of a few seconds. Most of those are hashes, which never come again.
const BUCKETS: usize = NAMES / 2;
const WAYS: usize = 4;
/// A record can be nothing but the byte that is looked for.
const BYTES_PER_LOOK: usize = 16;

pub struct Writer {
    pub edition: Edition,
    began: Instant,
    buckets: Box<[[Sighting; WAYS]]>,
    /// By number, each with whether the reader knows it.
    names: Vec<(Named, bool)>,
    hasher: foldhash::quality::RandomState,
    /// Those of the frame that is being written.
    candidates: Vec<Candidate>,
}

#[derive(Clone, Copy)]
struct Sighting {
    check: u16,
    /// Past all names, unless the string has one.
    number: u16,
}

/// What may be an id, with parts of its hash.
#[derive(Clone, Copy)]
struct Candidate {
    at: usize,
    bucket: usize,
    check: u16,
}

impl Writer {
    pub fn new(now: Instant) -> Writer {
        Writer {
            edition: Edition(files::random()),
            began: now,
            buckets: vec![[Sighting { check: 0, number: u16::MAX }; WAYS]; BUCKETS].into(),
            names: Vec::new(),
            hasher: Default::default(),
            candidates: Vec::new(),
        }
    }

    pub fn write(&mut self, frame: &[u8], out: &mut Vec<u8>, now: Instant) {
        if self.names.len() == NAMES && now >= self.began + NAMES_LAST {
            *self = Writer::new(now);
        }
        self.find_candidates(frame);
        codec::encode_into(&self.edition, out);
        let (mut written, mut marked) = (0, 0);
        for index in 0..self.candidates.len() {
            let candidate @ Candidate { at, .. } = self.candidates[index];
            if at >= marked
                && let Some(mark) = self.mark(candidate, &frame[at..])
            {
                codec::encode_into(&(serde_bytes::Bytes::new(&frame[written..at]), &mark), out);
                written = at + usize::from(mark.bytes);
                marked = written.max(at + 1 + ID_BYTES);
            }
        }
        codec::encode_into(serde_bytes::Bytes::new(&frame[written..]), out);
    }

    pub fn handle_learned(&mut self, numbers: &[u16]) {
        for number in numbers {
            self.names.get_mut(usize::from(*number)).into_iter().for_each(|(_, is_known)| *is_known = true);
        }
    }

    /// Their buckets and names are rarely in the processor's cache. Asked for together, each kind costs one wait.
    fn find_candidates(&mut self, frame: &[u8]) {
        self.candidates.clear();
        for at in memchr::memchr_iter(ID_BYTES as u8, frame).take(frame.len() / BYTES_PER_LOOK) {
            let Some(id) = frame[at + 1..].first_chunk::<ID_BYTES>() else { break };
            let hash = self.hasher.hash_one(id);
            let candidate = Candidate { at, bucket: hash as usize % BUCKETS, check: (hash >> 48) as u16 };
            prefetch(&self.buckets[candidate.bucket]);
            self.candidates.push(candidate);
        }
        for Candidate { bucket, check, .. } in &self.candidates {
            let sighting = self.buckets[*bucket].iter().find(|sighting| sighting.check == *check);
            sighting
                .and_then(|sighting| self.names.get(usize::from(sighting.number)))
                .inspect(|it| prefetch(*it));
        }
    }

    /// `rest` begins with the candidate.
    fn mark(&mut self, Candidate { bucket, check, .. }: Candidate, rest: &[u8]) -> Option<Mark> {
        let bucket = &mut self.buckets[bucket];
        let Some(sighting) = bucket.iter_mut().find(|sighting| sighting.check == check) else {
            let mut ways = (0..WAYS).map(|nth| (usize::from(check) + nth) % WAYS);
            let unnamed = ways.find(|way| bucket[*way].number == u16::MAX)?;
            bucket[unnamed].check = check;
            return None;
        };
        let Some((named, is_known)) = self.names.get(usize::from(sighting.number)) else {
            sighting.number = Some(self.names.len()).filter(|count| *count < NAMES)? as u16;
            self.names.push((named_at(rest), false));
            return Some(Mark { number: sighting.number.to_le_bytes(), bytes: 0 });
        };
        let is_same = *is_known && named[..=ID_BYTES] == rest[..=ID_BYTES];
        let further = named[1 + ID_BYTES..].iter().zip(&rest[1 + ID_BYTES..]);
        let bytes = 1 + ID_BYTES + further.take_while(|(named, byte)| named == byte).count();
        is_same.then_some(Mark { number: sighting.number.to_le_bytes(), bytes: bytes as u8 })
    }
}
