//! Threads that serve desks when the main thread has no time to.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};

use super::desk::{Desk, Tools};

/// The threads end when this is dropped.
pub struct Helpers(Vec<mpsc::SyncSender<()>>);

impl Helpers {
    pub fn start(count: usize, desks: &Arc<[Desk]>) -> io::Result<Helpers> {
        let start = |number: usize| {
            let ((bell, rings), desks) = (mpsc::sync_channel(1), desks.clone());
            // The main thread goes up from the first desk. Each helper goes down from a place of its own, so that
            // connections tend to stay in one processor's cache.
            let (early, late) = (0..desks.len() - number * desks.len() / count, desks.len());
            let help = move || {
                let mut tools = Tools::new();
                for () in rings {
                    let round = early.clone().rev().chain((early.end..late).rev());
                    round.for_each(|index| desks[index].serve(&mut tools));
                }
            };
            // A bank would be gone with its thread. The panic has been logged.
            let run = || catch_unwind(AssertUnwindSafe(help)).unwrap_or_else(|_| std::process::exit(1));
            std::thread::Builder::new().name("sockets".into()).spawn(run).map(|_| bell)
        };
        (0..count).map(start).collect::<io::Result<_>>().map(Helpers)
    }

    /// Up to this many will each go round all the desks. Returns whether any will.
    pub fn wake(&self, count: usize) -> bool {
        // A bell that has been rung and not heard yet needs no second ring.
        self.0.iter().take(count).map(|bell| _ = bell.try_send(())).count() > 0
    }
}
