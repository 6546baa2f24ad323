//! Writing one heap file, through the system's page cache or past it.
//!
//! Filling fresh pages of the cache costs up to seventeen times as much CPU as writing past it. That is worth
//! paying only while the cache can keep what is written for long enough to be read.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::Instant;

use super::direct::{AlignedBuffer, bypass_cache};

const REST_OVER_WORK: u32 = 3;

pub struct Appender {
    file: File,
    is_direct: bool,
    buffer: AlignedBuffer,
}

impl Appender {
    pub fn create(path: &Path, is_flood: bool) -> io::Result<Appender> {
        let file = File::create_new(path)?;
        Ok(Appender { is_direct: is_flood && bypass_cache(&file), file, buffer: AlignedBuffer::new()? })
    }

    /// Until `gentle_until`, it syncs and rests after each buffer. The log's syncs would wait behind one large one.
    pub fn append(&mut self, bytes: &[u8], gentle_until: Option<Instant>) -> io::Result<()> {
        self.buffer.append(bytes, |full| {
            let began = Instant::now();
            self.file.write_all(full)?;
            if let Some(until) = gentle_until.filter(|until| began < *until) {
                self.file.sync_data()?;
                std::thread::sleep((began.elapsed() * REST_OVER_WORK).min(until - began));
            }
            Ok(())
        })
    }

    /// Returns how many bytes of padding that added.
    pub fn sync(&mut self) -> io::Result<u64> {
        let unpadded = self.buffer.len();
        if self.is_direct {
            self.buffer.pad_to_block();
        }
        let padding = self.buffer.len() - unpadded;
        self.file.write_all(&self.buffer)?;
        self.buffer.resize(0);
        self.file.sync_data()?;
        Ok(padding as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::disk::direct::{BLOCK_BYTES, BUFFER_BYTES};

    #[test]
    fn every_value_lies_where_the_lengths_and_the_padding_put_it() {
        let later = Some(Instant::now() + Duration::from_secs(3600));
        for (is_flood, gentle_until) in [(false, None), (true, None), (false, later), (true, later)] {
            let dir = tempfile::tempdir().unwrap();
            let path = dir.path().join("0");
            let (mut appender, mut expected) = (Appender::create(&path, is_flood).unwrap(), Vec::new());
            for (fill, bytes) in (1..).zip([1, BLOCK_BYTES, BUFFER_BYTES, 0, 3 * BUFFER_BYTES + 7, 400]) {
                for value in [vec![fill; bytes], vec![!fill; bytes]] {
                    appender.append(&value, gentle_until).unwrap();
                    expected.extend(value);
                }
                expected.resize(expected.len() + appender.sync().unwrap() as usize, 0);
                assert!(std::fs::read(&path).unwrap() == expected);
            }
        }
    }
}
