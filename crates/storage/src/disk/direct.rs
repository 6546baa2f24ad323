//! Writing past the system's page cache, which takes whole blocks from aligned memory.

use std::fs::File;
use std::ops::{Deref, DerefMut};

/// What a direct write's memory, offset and length are multiples of.
pub const BLOCK_BYTES: usize = 4096;
pub const BUFFER_BYTES: usize = 1 << 20;

/// Up to [`BUFFER_BYTES`], starting at a block's boundary in memory.
pub struct AlignedBuffer {
    /// Never grows, so what follows the first `skipped` bytes stays aligned.
    bytes: Vec<u8>,
    skipped: usize,
}

impl AlignedBuffer {
    pub fn new() -> AlignedBuffer {
        let mut bytes = Vec::<u8>::with_capacity(BLOCK_BYTES + BUFFER_BYTES);
        let skipped = bytes.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        bytes.resize(skipped, 0);
        AlignedBuffer { bytes, skipped }
    }

    /// Hands `write` the buffer each time that it fills, and then empties it.
    pub fn append<E>(
        &mut self,
        mut bytes: &[u8],
        mut write: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        while let Some((fitting, rest)) = bytes.split_at_checked(BUFFER_BYTES - self.len()) {
            self.bytes.extend_from_slice(fitting);
            write(self)?;
            self.resize(0);
            bytes = rest;
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    /// New bytes are zeros.
    pub fn resize(&mut self, length: usize) {
        assert!(length <= BUFFER_BYTES);
        self.bytes.resize(self.skipped + length, 0);
    }

    pub fn pad_to_block(&mut self) {
        self.resize(self.len().next_multiple_of(BLOCK_BYTES));
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.skipped..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.skipped..]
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
