//! The write-ahead log's files.

use std::fs::File;
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;

use crate::engine::backend::LogFiles;

/// A file grows by this many zeros at a time, so that nearly every sync overwrites blocks that exist and
/// need not wait for the file system's journal.
static GROWTH: [u8; 1 << 20] = [0; 1 << 20];

pub struct Files([(File, usize); 2]);

impl Files {
    pub fn open(dir: &Path, create: bool) -> io::Result<Files> {
        let open = |name| {
            let file = File::options().read(true).write(true).create(create).open(dir.join(name))?;
            let length = file.metadata()?.len() as usize;
            io::Result::Ok((file, length))
        };
        Ok(Files([open("log-0")?, open("log-1")?]))
    }
}

impl LogFiles for Files {
    fn read(&mut self, file: usize) -> io::Result<Vec<u8>> {
        let (file, length) = &self.0[file];
        let mut bytes = vec![0; *length];
        file.read_exact_at(&mut bytes, 0)?;
        Ok(bytes)
    }

    fn write(&mut self, file: usize, offset: usize, parts: &[Bytes]) -> io::Result<()> {
        let (file, length) = &mut self.0[file];
        let mut slices: Vec<IoSlice> = parts.iter().map(|part| IoSlice::new(part)).collect();
        let (mut unwritten, mut end) = (&mut slices[..], offset);
        file.seek(SeekFrom::Start(offset as u64))?;
        while !unwritten.is_empty() {
            let written = match file.write_vectored(unwritten) {
                Ok(0) => Err(io::ErrorKind::WriteZero.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result,
            }?;
            IoSlice::advance_slices(&mut unwritten, written);
            end += written;
        }
        if end > *length {
            file.write_all_at(&GROWTH, end as u64)?;
            *length = end + GROWTH.len();
        }
        Ok(())
    }

    fn sync(&mut self, file: usize) -> io::Result<()> {
        self.0[file].0.sync_data()
    }
}
