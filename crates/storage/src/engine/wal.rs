//! The write-ahead log: numbered frames in two files that are written over in turn.
//!
//! A frame holds all the commits that waited for one sync, and the next is not begun until that sync is
//! done. So a crash can tear only the last frame, and a later frame after a bad one proves damage.

use std::io;

use bytes::Bytes;

use super::backend::{Failure, LogFiles, Outcome};
use super::layout::Checkpoint;
use super::tail::Tail;

pub struct Wal<F> {
    pub files: F,
    /// Names the generation being written, and the last frame.
    at: Checkpoint,
    offset: usize,
    /// Of the next frame.
    commits: Vec<Bytes>,
}

/// What the log holds beyond the table.
pub struct Recovered<F> {
    pub wal: Wal<F>,
    /// A generation whose flush had not finished, with the checkpoint to write with it.
    pub sealed: Option<(Tail, Checkpoint)>,
    pub active: Tail,
}

/// The disk's id, the frame's number, the body's length and checksum, and a checksum of those.
/// Clients never see the id, so no record can pose as a frame.
const HEADER_BYTES: usize = 8 + 8 + 8 + 4 + 4;

struct Header {
    number: u64,
    length: usize,
    checksum: u32,
}

impl<F: LogFiles> Wal<F> {
    pub fn recover(files: F, flushed: Checkpoint) -> Outcome<Recovered<F>> {
        let mut wal = Wal { files, at: flushed, offset: 0, commits: Vec::new() };
        let (older, offset, newest_in_older) = wal.replay()?;
        let older_end = wal.at.frame;
        wal.at.generation += 1;
        let (newer, newer_offset, newest_in_newer) = wal.replay()?;
        let torn = wal.at.frame + 1;
        if newest_in_older.max(newest_in_newer) > torn || (offset == 0 && newer_offset > 0) {
            return Err(Failure::Damaged(format!("frame {torn} of the log is unreadable, but not the last")));
        }
        if newer_offset == 0 {
            (wal.at.generation, wal.offset) = (flushed.generation, offset);
            return Ok(Recovered { wal, sealed: None, active: older });
        }
        wal.offset = newer_offset;
        let sealed = Some((older, Checkpoint { frame: older_end, ..wal.at }));
        Ok(Recovered { wal, sealed, active: newer })
    }

    pub fn disk_id(&self) -> u64 {
        self.at.disk_id
    }

    /// The number of the last frame written.
    pub fn counter(&self) -> u64 {
        self.at.frame
    }

    /// How much of the current file its frames take.
    pub fn generation_bytes(&self) -> usize {
        self.offset
    }

    pub fn push(&mut self, commit: Bytes) {
        self.commits.push(commit);
    }

    /// Writes the commits pushed so far as one frame. Call [`Wal::sync`] before writing again.
    pub fn write(&mut self) -> io::Result<()> {
        self.at.frame += 1;
        let (mut header, mut body) = (vec![0; HEADER_BYTES], crc32fast::Hasher::new());
        self.commits.iter().for_each(|commit| body.update(commit));
        let length: usize = self.commits.iter().map(Bytes::len).sum();
        header[..8].copy_from_slice(&self.at.disk_id.to_le_bytes());
        header[8..16].copy_from_slice(&self.at.frame.to_le_bytes());
        header[16..24].copy_from_slice(&(length as u64).to_le_bytes());
        header[24..28].copy_from_slice(&body.finalize().to_le_bytes());
        let checksum = crc32fast::hash(&header[..28]);
        header[28..].copy_from_slice(&checksum.to_le_bytes());
        self.commits.insert(0, header.into());
        self.files.write(self.file(), self.offset, &self.commits)?;
        self.offset += HEADER_BYTES + length;
        self.commits.clear();
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.files.sync(self.file())
    }

    /// Ends a synced generation, and returns the checkpoint for its flush.
    /// The generation before it must be in the table, since the next frame overwrites it.
    pub fn seal(&mut self) -> Checkpoint {
        self.at.generation += 1;
        self.offset = 0;
        self.at
    }

    fn file(&self) -> usize {
        (self.at.generation % 2) as usize
    }

    /// Returns the current generation's changes, where its frames end, and the highest number after that.
    fn replay(&mut self) -> Outcome<(Tail, usize, u64)> {
        // A killed process may have left a whole frame that only the page cache holds.
        self.sync()?;
        let bytes = Bytes::from(self.files.read(self.file())?);
        let (mut tail, mut offset) = (Tail::default(), 0);
        while let Some(body) = self.next_body(&bytes[offset..]) {
            tail.replay(bytes.slice_ref(body))?;
            offset += HEADER_BYTES + body.len();
            self.at.frame += 1;
        }
        let (rest, id) = (&bytes[offset..], self.at.disk_id.to_le_bytes());
        let later = memchr::memmem::find_iter(rest, &id).filter_map(|start| self.header(&rest[start..]));
        Ok((tail, offset, later.map(|header| header.number).max().unwrap_or(0)))
    }

    fn next_body<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let header = self.header(bytes).filter(|header| header.number == self.at.frame + 1)?;
        bytes[HEADER_BYTES..].get(..header.length).filter(|body| crc32fast::hash(body) == header.checksum)
    }

    fn header(&self, bytes: &[u8]) -> Option<Header> {
        let (words, _) = bytes.first_chunk::<HEADER_BYTES>()?.as_chunks();
        let [disk_id, number, length, checksums] = [0, 1, 2, 3].map(|index| u64::from_le_bytes(words[index]));
        let is_sound =
            disk_id == self.at.disk_id && (checksums >> 32) as u32 == crc32fast::hash(&bytes[..28]);
        is_sound.then_some(Header { number, length: length as usize, checksum: checksums as u32 })
    }
}
