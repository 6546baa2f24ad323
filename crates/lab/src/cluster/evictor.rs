//! A store that is far larger than memory: its files keep being dropped from the page cache.

use std::path::PathBuf;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use anyhow::Result;
use tessellate_storage::evict_from_cache;

/// A small store would soon be read back whole.
const EVERY: Duration = Duration::from_millis(250);

/// It ends when this is dropped.
pub struct Evictor {
    _end: Sender<()>,
}

impl Evictor {
    pub fn start(table: PathBuf) -> Result<Evictor> {
        let (_end, ended) = channel();
        std::thread::Builder::new().name("evictor".into()).spawn(move || {
            loop {
                // It fails if the node deletes a file meanwhile, and the next pass makes up for that.
                _ = evict_from_cache(&table);
                if ended.recv_timeout(EVERY) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        })?;
        Ok(Evictor { _end })
    }
}
