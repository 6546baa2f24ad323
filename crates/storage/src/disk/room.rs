//! How much background work may write without filling the disk, which would stop the node.

use std::path::PathBuf;

#[derive(Clone)]
pub struct Room {
    /// Any folder on the disk.
    pub dir: PathBuf,
    /// See [`Options::spare_bytes`](super::Options::spare_bytes).
    pub spare_bytes: u64,
}

impl Room {
    pub fn has(&self, bytes: u64) -> std::io::Result<bool> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        Ok(bytes == 0
            || disk.f_bavail.saturating_mul(disk.f_frsize) >= bytes.saturating_add(self.spare_bytes))
    }
}
