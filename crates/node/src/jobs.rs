//! Threads for the core's slow work.

use std::io;
use std::sync::{Arc, Mutex, mpsc};

use tessellate_relay::Job;

use crate::mailbox::{Input, Mailbox};

/// The threads end when the sender is dropped. The core bounds how many jobs it has under way.
pub fn start(threads: u8, mailbox: &Mailbox) -> io::Result<mpsc::Sender<Job>> {
    let (sender, receiver) = mpsc::channel::<Job>();
    let receiver = Arc::new(Mutex::new(receiver));
    for _ in 0..threads {
        let (receiver, mailbox) = (receiver.clone(), mailbox.clone());
        let next = move || receiver.lock().ok()?.recv().ok();
        std::thread::Builder::new().name("job".into()).spawn(move || {
            while let Some(job) = next() {
                // The core would wait for this job for ever. The panic has been logged.
                let done = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| job.run()));
                mailbox.post(Input::JobDone(Box::new(done.unwrap_or_else(|_| std::process::exit(1)))));
            }
        })?;
    }
    Ok(sender)
}
