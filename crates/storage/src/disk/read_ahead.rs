//! Reading a range's values so that the disk fetches many at once.
//!
//! A board that is edited all day has a chunk in the heap for each flush. Read in turn, each would be a wait.

use std::collections::VecDeque;
use std::fs::File;
use std::path::Path;
use std::rc::Rc;

use bytes::Bytes;
use fjall::Slice;
use tessellate_wire::codec;

use super::heap::Place;
use super::table::Value;
use crate::engine::backend::Outcome;

/// Each may hold a file open.
const MOST_VALUES: usize = 32;

pub struct ReadAhead<'a, E> {
    entries: E,
    heap_dir: &'a Path,
    /// What the reader has said that it will take, beyond the batches so far.
    wanted_bytes: usize,
    batch: VecDeque<(Slice, Pending)>,
}

enum Pending {
    Inline(Bytes),
    Heap(Place, Rc<File>),
}

impl<'a, E: Iterator<Item = Outcome<(Slice, Slice)>>> ReadAhead<'a, E> {
    pub fn new(entries: E, heap_dir: &'a Path, wanted_bytes: usize) -> Self {
        ReadAhead { entries, heap_dir, wanted_bytes, batch: VecDeque::new() }
    }

    fn begin_batch(&mut self) -> Outcome<()> {
        let mut last_opened: Option<(u64, Rc<File>)> = None;
        for entry in self.entries.by_ref().take(MOST_VALUES) {
            let (key, stored) = entry?;
            let (bytes, pending) = match codec::decode(&stored)? {
                Value::Inline(value) => (value.len(), Pending::Inline(Bytes::copy_from_slice(value))),
                Value::Heap(place) => {
                    let is_first = last_opened.is_none();
                    let file = match last_opened.take() {
                        Some((number, file)) if number == place.file => file,
                        _ => Rc::new(place.open(self.heap_dir)?),
                    };
                    if !is_first {
                        place.announce(&file);
                    }
                    last_opened = Some((place.file, file.clone()));
                    (place.length as usize, Pending::Heap(place, file))
                }
            };
            self.batch.push_back((key, pending));
            self.wanted_bytes = self.wanted_bytes.saturating_sub(bytes);
            if self.wanted_bytes == 0 {
                break;
            }
        }
        Ok(())
    }

    fn read_next(&mut self) -> Outcome<Option<(Bytes, Bytes)>> {
        if self.batch.is_empty() {
            self.begin_batch()?;
        }
        let Some((key, pending)) = self.batch.pop_front() else { return Ok(None) };
        let value = match pending {
            Pending::Inline(value) => value,
            Pending::Heap(place, file) => place.read_from(&file)?.into(),
        };
        Ok(Some((Bytes::from_owner(key), value)))
    }
}

impl<E: Iterator<Item = Outcome<(Slice, Slice)>>> Iterator for ReadAhead<'_, E> {
    type Item = Outcome<(Bytes, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_next().transpose()
    }
}
