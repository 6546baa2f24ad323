//! The table's large values, in numbered append-only files that compaction never rewrites.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::appender::Appender;
use super::direct::fetch_into_cache;
use super::waits::note_large_value;
use crate::engine::backend::{Failure, Outcome};

const FILE_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub file: u64,
    offset: u64,
    pub length: u64,
    checksum: u32,
}

pub struct HeapWriter {
    dir: PathBuf,
    /// Each file's length, by number.
    pub files: BTreeMap<u64, u64>,
    /// Until then, writing leaves most of the disk's time to the log.
    pub gentle_until: Option<Instant>,
    open: Option<(u64, Appender)>,
    next_number: u64,
}

impl Place {
    pub fn read(&self, dir: &Path) -> Outcome<Vec<u8>> {
        self.read_from(&self.open(dir)?)
    }

    pub fn open(&self, dir: &Path) -> io::Result<File> {
        File::open(dir.join(self.file.to_string()))
    }

    /// Has the disk begin on the value, if it is not in the page cache.
    pub fn announce(&self, file: &File) {
        fetch_into_cache(file, self.offset, self.length);
    }

    pub fn read_from(&self, file: &File) -> Outcome<Vec<u8>> {
        note_large_value();
        let mut value = vec![0; self.length as usize];
        file.read_exact_at(&mut value, self.offset)?;
        if crc32fast::hash(&value) != self.checksum {
            return Err(Failure::Damaged(format!(
                "bad checksum in heap file {} at {}",
                self.file, self.offset
            )));
        }
        Ok(value)
    }
}

impl HeapWriter {
    pub fn open(dir: PathBuf) -> io::Result<HeapWriter> {
        fs::create_dir_all(&dir)?;
        let mut files = BTreeMap::new();
        for entry in fs::read_dir(&dir)? {
            let entry = entry?;
            if let Some(number) = entry.file_name().to_str().and_then(|name| name.parse().ok()) {
                files.insert(number, entry.metadata()?.len());
            }
        }
        let next_number = files.last_key_value().map_or(0, |(number, _)| number + 1);
        Ok(HeapWriter { dir, files, gentle_until: None, open: None, next_number })
    }

    /// The value is readable and durable after [`HeapWriter::sync`].
    pub fn append(&mut self, value: &[u8], is_flood: bool) -> io::Result<Place> {
        let (file, writer) = match &mut self.open {
            Some(open) => open,
            None => {
                let appender = Appender::create(&self.dir.join(self.next_number.to_string()), is_flood)?;
                File::open(&self.dir)?.sync_all()?;
                self.next_number += 1;
                self.open.insert((self.next_number - 1, appender))
            }
        };
        writer.append(value, self.gentle_until)?;
        let end = self.files.entry(*file).or_default();
        let place =
            Place { file: *file, offset: *end, length: value.len() as u64, checksum: crc32fast::hash(value) };
        *end += place.length;
        if *end >= FILE_BYTES {
            self.close_file()?;
        }
        Ok(place)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if let Some((file, writer)) = &mut self.open {
            *self.files.entry(*file).or_default() += writer.sync()?;
        }
        Ok(())
    }

    /// Later values go to a new file.
    pub fn close_file(&mut self) -> io::Result<()> {
        self.sync()?;
        self.open = None;
        Ok(())
    }

    pub fn delete(&mut self, file: u64) -> io::Result<()> {
        self.files.remove(&file);
        fs::remove_file(self.dir.join(file.to_string()))
    }
}
