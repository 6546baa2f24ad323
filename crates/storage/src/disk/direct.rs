//! Getting past the system's page cache. Writing past it takes whole blocks from aligned memory.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::path::Path;

use memmap2::MmapMut;

/// What a direct write's memory, offset and length are multiples of.
pub const BLOCK_BYTES: usize = 4096;
pub const BUFFER_BYTES: usize = 1 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Up to [`BUFFER_BYTES`], in one huge page if the process may have those when the buffer is first filled.
///
/// A disk is handed each piece of physical memory separately. A virtual one took four times as much from huge pages.
pub struct AlignedBuffer {
    /// Not the allocator's, which splits huge pages. Only what has been used is resident.
    memory: MmapMut,
    start: usize,
    length: usize,
}

impl AlignedBuffer {
    pub fn new() -> io::Result<AlignedBuffer> {
        let memory = MmapMut::map_anon(2 * HUGE_PAGE_BYTES)?;
        // Small pages are only slower.
        #[cfg(target_os = "linux")]
        let _ = memory.advise(memmap2::Advice::HugePage);
        let start = memory.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        Ok(AlignedBuffer { memory, start, length: 0 })
    }

    /// Hands `write` the buffer each time that it fills, and then empties it.
    pub fn append<E>(
        &mut self,
        mut bytes: &[u8],
        mut write: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        while let Some((fitting, rest)) = bytes.split_at_checked(BUFFER_BYTES - self.len()) {
            self.grow(fitting.len()).copy_from_slice(fitting);
            write(self)?;
            self.resize(0);
            bytes = rest;
        }
        self.grow(bytes.len()).copy_from_slice(bytes);
        Ok(())
    }

    /// New bytes are zeros.
    pub fn resize(&mut self, length: usize) {
        assert!(length <= BUFFER_BYTES);
        self.length = self.length.min(length);
        self.grow(length - self.length).fill(0);
    }

    pub fn pad_to_block(&mut self) {
        self.resize(self.len().next_multiple_of(BLOCK_BYTES));
    }

    /// Returns the new bytes, which hold anything.
    fn grow(&mut self, bytes: usize) -> &mut [u8] {
        self.length += bytes;
        &mut self.memory[self.start..][self.length - bytes..self.length]
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..][..self.length]
    }
}

/// Returns whether the file system allows it.
#[cfg(target_os = "linux")]
pub fn bypass_cache(file: &File) -> bool {
    use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, statx};
    let fits = |alignment: u32| BLOCK_BYTES.is_multiple_of(alignment as usize);
    statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)
        .is_ok_and(|needs| fits(needs.stx_dio_mem_align) && fits(needs.stx_dio_offset_align))
        && fcntl_setfl(file, OFlags::DIRECT).is_ok()
}

#[cfg(not(target_os = "linux"))]
pub fn bypass_cache(_: &File) -> bool {
    false
}

/// Does not wait for the disk. It is only a hint, so a failure shows when the bytes are read.
#[cfg(target_os = "linux")]
pub fn fetch_into_cache(file: &File, offset: u64, length: u64) {
    _ = rustix::fs::fadvise(file, offset, std::num::NonZero::new(length), rustix::fs::Advice::WillNeed);
}

#[cfg(not(target_os = "linux"))]
pub fn fetch_into_cache(_: &File, _offset: u64, _length: u64) {}

/// Syncs every file under `folder` and drops its cached pages, so that reads show what the disk holds.
pub fn evict_from_cache(folder: &Path) -> io::Result<()> {
    for entry in std::fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            evict_from_cache(&path)?;
        } else {
            let file = File::open(path)?;
            // Dirty pages would stay.
            file.sync_data()?;
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
    }
    Ok(())
}
