//! Relays to break, and devices to watch them with.

mod bucket;
mod downlink;
mod home;
pub mod line;
mod operator;
mod puppet;
mod raw;
mod relays;
mod sdk;
mod stored_cluster;
pub mod transfers;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub use bucket::Bucket;
pub use downlink::Downlink;
pub use home::{Home, Outcome, tessellate};
pub use operator::{operator, status_once_safe};
pub use puppet::Puppet;
pub use raw::RawDevice;
pub use relays::Relays;
pub use sdk::{contents, new_user, set, team};
pub use stored_cluster::lay_out_stored_cluster;

pub const PATIENCE: Duration = Duration::from_secs(90);

/// Awaits something that must end.
#[track_caller]
pub fn soon<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    let caller = std::panic::Location::caller();
    async move { tokio::time::timeout(PATIENCE, work).await.unwrap_or_else(|_| panic!("{caller} never ended")) }
}

/// Blocks until `condition` holds.
#[track_caller]
pub fn eventually(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < PATIENCE, "the condition never held");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Whether any file under the folder has these bytes.
pub fn holds(folder: &Path, needle: &[u8]) -> bool {
    let mut files = files_under(folder).into_iter().map(|path| std::fs::read(path).unwrap());
    files.any(|bytes| memchr::memmem::find(&bytes, needle).is_some())
}

/// Replaces `to` with a copy of `from`.
pub fn copy_folder(from: &Path, to: &Path) {
    if to.exists() {
        std::fs::remove_dir_all(to).unwrap();
    }
    assert!(std::process::Command::new("cp").arg("-Rp").args([from, to]).status().unwrap().success());
}

/// Bytes that do not compress, the same in every run.
pub fn noise(length: usize) -> Vec<u8> {
    use rand::{Rng, SeedableRng};
    let mut bytes = vec![0; length];
    tessellate_wire::Rng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes
}

/// Text that takes at least this many bytes when it is compressed, and few more when it is not.
pub fn noisy_text(bytes: usize) -> String {
    use rand::{RngExt, SeedableRng};
    let (mut rng, mut text) = (tessellate_wire::Rng::seed_from_u64(bytes as u64), String::from("x"));
    while text.len() < bytes + bytes / 15 {
        // This mixture uses most byte values about equally often.
        let letters = if rng.random_ratio(2, 7) { '\u{80}'..='\u{7ff}' } else { '\u{1}'..='\u{7f}' };
        text.push(rng.random_range(letters));
    }
    text
}
