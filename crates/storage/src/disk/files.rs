//! The write-ahead log's files. They are read only at a start, so they are written past the page cache.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;

use super::direct::{AlignedBuffer, BLOCK_BYTES, BUFFER_BYTES, bypass_cache};
use crate::engine::backend::LogFiles;

pub struct Files {
    files: [LogFile; 2],
    buffer: AlignedBuffer,
    /// The file and offset at which the last write ended.
    end: Option<(usize, usize)>,
    /// What precedes `end` in its block. The next write repeats it, as the page cache would.
    block_start: Vec<u8>,
}

struct LogFile {
    reader: File,
    writer: File,
    length: usize,
}

impl Files {
    pub fn open(dir: &Path, create: bool) -> io::Result<Files> {
        let open = |name| {
            let writer = File::options().write(true).create(create).open(dir.join(name))?;
            bypass_cache(&writer);
            let length = writer.metadata()?.len() as usize;
            io::Result::Ok(LogFile { reader: File::open(dir.join(name))?, writer, length })
        };
        let files = [open("log-0")?, open("log-1")?];
        Ok(Files { files, buffer: AlignedBuffer::new()?, end: None, block_start: Vec::new() })
    }

    /// Cuts off what lies past `needed` bytes in each file, if that is most of it. None of that may be in use.
    pub fn shrink_to(&mut self, needed: usize) -> io::Result<()> {
        let kept = (needed + 1).next_multiple_of(BUFFER_BYTES);
        for file in self.files.iter_mut().filter(|file| file.length > 2 * kept) {
            file.writer.set_len(kept as u64)?;
            // Or the next sync of a frame would wait for this.
            file.writer.sync_data()?;
            file.length = kept;
        }
        Ok(())
    }
}

impl LogFiles for Files {
    fn read(&mut self, file: usize) -> io::Result<Vec<u8>> {
        let LogFile { reader, length, .. } = &self.files[file];
        let mut bytes = vec![0; *length];
        reader.read_exact_at(&mut bytes, 0)?;
        Ok(bytes)
    }

    /// Leaves zeros in the rest of the last block.
    fn write(&mut self, file: usize, offset: usize, parts: &[Bytes]) -> io::Result<()> {
        let (LogFile { reader, writer, length }, buffer) = (&mut self.files[file], &mut self.buffer);
        if offset == 0 {
            // Huge pages may have been allowed or forbidden since the last file was begun.
            *buffer = AlignedBuffer::new()?;
        }
        let mut at = offset - offset % BLOCK_BYTES;
        if self.end.take() != Some((file, offset)) {
            self.block_start.resize(offset - at, 0);
            reader.read_exact_at(&mut self.block_start, at as u64)?;
        }
        let mut write = |bytes: &[u8]| writer.write_all_at(bytes, at as u64).map(|()| at += bytes.len());
        buffer.resize(0);
        buffer.append(&self.block_start, &mut write)?;
        parts.iter().try_for_each(|part| buffer.append(part, &mut write))?;
        self.block_start.clear();
        self.block_start.extend_from_slice(buffer.as_chunks::<BLOCK_BYTES>().1);
        buffer.pad_to_block();
        write(buffer)?;
        // A file grows by a buffer of zeros at a time, so that nearly every sync overwrites blocks that exist
        // and need not wait for the file system's journal.
        if at > *length {
            buffer.resize(0);
            buffer.resize(BUFFER_BYTES);
            writer.write_all_at(buffer, at as u64)?;
            *length = at + BUFFER_BYTES;
        }
        self.end = Some((file, offset + parts.iter().map(Bytes::len).sum::<usize>()));
        Ok(())
    }

    fn sync(&mut self, file: usize) -> io::Result<()> {
        self.files[file].writer.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_of_any_size_keep_what_precedes_them_across_restarts_and_changes_of_file() {
        let dir = tempfile::tempdir().unwrap();
        // As an earlier release left it: not a whole number of blocks.
        std::fs::write(dir.path().join("log-0"), [9; 5000]).unwrap();
        let (mut files, mut expected) = (Files::open(dir.path(), true).unwrap(), [vec![9; 4500], Vec::new()]);
        let sizes = [1, 700, BLOCK_BYTES, BUFFER_BYTES, 0, 3 * BUFFER_BYTES + 7, BLOCK_BYTES - 709, 3];
        for (step, size) in (1..).zip(sizes.repeat(3)) {
            let file = usize::from(step / 5 % 2);
            if step % 7 == 0 {
                files = Files::open(dir.path(), false).unwrap();
            }
            if step == 15 {
                expected[file].clear();
            }
            let parts = [vec![step; 32], vec![!step; size]].map(Bytes::from);
            files.write(file, expected[file].len(), &parts).unwrap();
            expected[file].extend(parts.concat());
            assert!((0..2).all(|file| files.read(file).unwrap().starts_with(&expected[file])), "step {step}");
        }
    }
}
