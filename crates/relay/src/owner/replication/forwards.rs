//! Putting together the batches that come in instalments.
//!
//! A forward is stored and shown as it comes. It is also kept here, since the rest of its batch leaves it out. A batch
//! whose forward is lost is as good as lost itself, and is mended in the same ways.

use std::collections::{BTreeMap, VecDeque};

use tessellate_wire::ids::RELAYS;
use tessellate_wire::peer::{Batch, BatchEntry, Instalment};
use tessellate_wire::{Map, NodeId, Time};

use crate::owner::timers::INSTALMENTS_WITHIN;

/// From each relay, so that one which lies displaces no other's.
const MAX_BYTES: usize = 32 << 20;
/// About what a batch takes here without its entries.
const BATCH_BYTES: usize = 4 << 10;

type Name = (NodeId, u32);

#[derive(Default)]
pub struct Forwards {
    partial: Map<Name, Partial>,
    begun: VecDeque<(Time, Name)>,
    bytes: [usize; RELAYS],
}

#[derive(Default)]
struct Partial {
    /// By their places, and whether each is stored.
    forwards: BTreeMap<u16, (BatchEntry, bool)>,
    rest: Option<Instalment>,
    bytes: usize,
}

pub struct Whole {
    pub batch: Batch,
    /// The places of the entries that are stored already, ascending.
    pub held: Vec<usize>,
}

impl Forwards {
    pub fn add_forward(
        &mut self,
        name: Name,
        place: u16,
        forward: (BatchEntry, bool),
        now: Time,
    ) -> Option<Whole> {
        self.with_room(name, bytes_of(&forward.0), now)?.forwards.insert(place, forward);
        self.take_whole(name)
    }

    pub fn add_rest(&mut self, from: NodeId, rest: Instalment, now: Time) -> Option<Whole> {
        if rest.forwarded.is_empty() {
            return join(rest, BTreeMap::new());
        }
        let (name, bytes) = ((from, rest.batch), rest.entries.iter().map(bytes_of).sum::<usize>());
        let lists =
            size_of_val(&rest.forwarded[..]) + size_of_val(&rest.seal.as_ref()?.taken.statement.except[..]);
        let partial = self.with_room(name, bytes + lists, now)?;
        partial.rest = Some(rest);
        self.take_whole(name)
    }

    pub fn expire(&mut self, now: Time) {
        while let Some((_, name)) = self.begun.pop_front_if(|(at, _)| now - *at > INSTALMENTS_WITHIN) {
            self.remove(name);
        }
    }

    fn with_room(&mut self, name: Name, mut bytes: usize, now: Time) -> Option<&mut Partial> {
        let total = Some(&mut self.bytes[name.0.relay.index()]).filter(|total| **total < MAX_BYTES)?;
        let partial = self.partial.entry(name).or_insert_with(|| {
            self.begun.push_back((now, name));
            bytes += BATCH_BYTES;
            Partial::default()
        });
        *total += bytes;
        partial.bytes += bytes;
        Some(partial)
    }

    fn take_whole(&mut self, name: Name) -> Option<Whole> {
        let partial = &self.partial[&name];
        if partial.forwards.len() < partial.rest.as_ref()?.forwarded.len() {
            return None;
        }
        let Partial { forwards, rest, .. } = self.remove(name)?;
        join(rest?, forwards)
    }

    fn remove(&mut self, name: Name) -> Option<Partial> {
        self.partial.remove(&name).inspect(|partial| self.bytes[name.0.relay.index()] -= partial.bytes)
    }
}

/// Whether the entries are the right ones, the seal's signature will show.
fn join(rest: Instalment, forwards: BTreeMap<u16, (BatchEntry, bool)>) -> Option<Whole> {
    // Read as an outline, a stored forward could stand for any digest.
    let seal = rest.seal.filter(|seal| !seal.is_outline || forwards.is_empty())?;
    if forwards.is_empty() {
        return Some(Whole { batch: seal.around(rest.entries), held: Vec::new() });
    }
    let (mut others, mut entries, mut held) = (rest.entries.into_iter(), Vec::new(), Vec::new());
    entries.reserve(others.len() + forwards.len());
    for (place, (entry, is_held)) in forwards {
        entries.extend(others.by_ref().take(usize::from(place) - entries.len()));
        held.extend(is_held.then_some(entries.len()));
        entries.push(entry);
    }
    entries.extend(others);
    Some(Whole { batch: seal.around(entries), held })
}

fn bytes_of(entry: &BatchEntry) -> usize {
    entry.run.records.0.len() + size_of_val(&entry.builds_on[..]) + size_of::<BatchEntry>()
}
