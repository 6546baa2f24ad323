//! Finding the ids in frames to one peer, and naming those that come again.

use std::hash::BuildHasher;
use std::time::Instant;

use tessellate_wire::{Map, codec};

use super::{Edition, Mark, NAMES, Named, named_at};
use crate::files;
use crate::timers::NAMES_LAST;

const ID_BYTES: usize = 32;
/// The strings of a few seconds. Most are hashes, which never come again.
const SIGHTINGS: usize = 1 << 14;
/// A record can be nothing but the byte that is looked for.
const BYTES_PER_LOOK: usize = 16;

pub struct Writer {
    pub edition: Edition,
    began: Instant,
    /// By the start of the id.
    numbers: Map<u64, u16>,
    /// By number, each with whether the reader knows it.
    names: Vec<(Named, bool)>,
    /// Part of the hash of the last unnamed id that fell on each place.
    sightings: Box<[u16]>,
    hasher: foldhash::fast::RandomState,
}

impl Writer {
    pub fn new(now: Instant) -> Writer {
        Writer {
            edition: Edition(files::random()),
            began: now,
            numbers: Map::default(),
            names: Vec::new(),
            sightings: vec![0; SIGHTINGS].into(),
            hasher: Default::default(),
        }
    }

    pub fn write(&mut self, frame: &[u8], out: &mut Vec<u8>, now: Instant) {
        if self.names.len() == NAMES && now >= self.began + NAMES_LAST {
            *self = Writer::new(now);
        }
        codec::encode_into(&self.edition, out);
        let (mut written, mut searched) = (0, 0);
        for _ in 0..frame.len() / BYTES_PER_LOOK {
            let Some(skipped) = memchr::memchr(ID_BYTES as u8, &frame[searched..]) else { break };
            let at = searched + skipped;
            searched = at + 1;
            if let Some(mark) = self.mark(&frame[at..]) {
                codec::encode_into(&(serde_bytes::Bytes::new(&frame[written..at]), &mark), out);
                written = at + usize::from(mark.bytes);
                searched = written.max(at + 1 + ID_BYTES);
            }
        }
        codec::encode_into(serde_bytes::Bytes::new(&frame[written..]), out);
    }

    pub fn handle_learned(&mut self, numbers: &[u16]) {
        for number in numbers {
            self.names.get_mut(usize::from(*number)).into_iter().for_each(|(_, is_known)| *is_known = true);
        }
    }

    /// For what may be an id at the start of `rest`.
    fn mark(&mut self, rest: &[u8]) -> Option<Mark> {
        let start = u64::from_le_bytes(*rest.get(1..=ID_BYTES)?.first_chunk()?);
        if let Some(number) = self.numbers.get(&start) {
            let (named, is_known) = &self.names[usize::from(*number)];
            let bytes = named.iter().zip(rest).take_while(|(named, byte)| named == byte).count();
            let mark = Mark { number: number.to_le_bytes(), bytes: bytes as u8 };
            return (*is_known && bytes > ID_BYTES).then_some(mark);
        }
        let hash = self.hasher.hash_one(start);
        let (place, sighting) = (hash as usize % SIGHTINGS, (hash >> 48) as u16);
        if std::mem::replace(&mut self.sightings[place], sighting) != sighting || self.names.len() == NAMES {
            return None;
        }
        let number = self.names.len() as u16;
        self.numbers.insert(start, number);
        self.names.push((named_at(rest), false));
        Some(Mark { number: number.to_le_bytes(), bytes: 0 })
    }
}
