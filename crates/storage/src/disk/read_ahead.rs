//! Reading a range's values so that the disk fetches many at once.
//!
//! A board that is edited all day has a chunk in the heap for each flush. Read in turn, each would be a wait.

use std::collections::VecDeque;
use std::fs::File;
use std::path::Path;

use bytes::Bytes;
use fjall::Slice;
use tessellate_wire::codec;

use super::heap::Place;
use super::table::Value;
use crate::engine::backend::Outcome;

const MOST_VALUES: usize = 32;

pub struct ReadAhead<'a, E> {
    /// While they last, no heap file that they name is deleted.
    entries: E,
    heap_dir: &'a Path,
    /// What the reader has said that it will take, beyond the batches so far.
    wanted_bytes: usize,
    batch: VecDeque<(Slice, Pending)>,
    /// With its number. Many threads read at once, and a node may have few descriptors to spare, so it is the only one.
    open: Option<(u64, File)>,
}

enum Pending {
    Inline(Bytes),
    Heap(Place),
}

impl<'a, E: Iterator<Item = Outcome<(Slice, Slice)>>> ReadAhead<'a, E> {
    pub fn new(entries: E, heap_dir: &'a Path, wanted_bytes: usize) -> Self {
        ReadAhead { entries, heap_dir, wanted_bytes, batch: VecDeque::new(), open: None }
    }

    fn begin_batch(&mut self) -> Outcome<()> {
        let mut is_first = true;
        for entry in self.entries.by_ref().take(MOST_VALUES) {
            let (key, stored) = entry?;
            let (bytes, pending) = match codec::decode(&stored)? {
                Value::Inline(value) => (value.len(), Pending::Inline(Bytes::copy_from_slice(value))),
                Value::Heap(place) => {
                    if !std::mem::take(&mut is_first) {
                        place.announce(file_of(&mut self.open, self.heap_dir, place)?);
                    }
                    (place.length as usize, Pending::Heap(place))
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
            Pending::Heap(place) => place.read_from(file_of(&mut self.open, self.heap_dir, place)?)?.into(),
        };
        Ok(Some((Bytes::from_owner(key), value)))
    }
}

fn file_of<'a>(open: &'a mut Option<(u64, File)>, heap_dir: &Path, place: Place) -> Outcome<&'a File> {
    let file = match open.take().filter(|(number, _)| *number == place.file) {
        Some((_, file)) => file,
        None => place.open(heap_dir)?,
    };
    Ok(&open.insert((place.file, file)).1)
}

impl<E: Iterator<Item = Outcome<(Slice, Slice)>>> Iterator for ReadAhead<'_, E> {
    type Item = Outcome<(Bytes, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_next().transpose()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::super::heap::HeapWriter;
    use super::*;

    #[test]
    fn a_reader_keeps_one_heap_file_open() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().canonicalize().unwrap();
        let mut heap = HeapWriter::open(folder.clone()).unwrap();
        let entries = Vec::from_iter((0..12).map(|number| {
            let place = heap.append(&[number; 100], false).unwrap();
            heap.close_file().unwrap();
            Ok((Slice::from([number]), Slice::from(tessellate_wire::encode(&Value::Heap(place)))))
        }));
        let open_files = || {
            let all = std::fs::read_dir("/proc/self/fd").unwrap();
            let paths = all.filter_map(|entry| entry.ok()?.path().read_link().ok());
            paths.filter(|path| path.starts_with(&folder)).count()
        };
        let reader = ReadAhead::new(entries.into_iter(), &folder, usize::MAX);
        let read = Vec::from_iter(reader.map(|entry| (entry.unwrap().1[0], open_files())));
        assert_eq!(read, Vec::from_iter((0..12).map(|number| (number, 1))));
    }
}
