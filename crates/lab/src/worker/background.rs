//! Threads that run only when the rest of the process leaves a processor free.
//!
//! Real devices each have a processor. Thousands that follow one commit on one machine would keep the few
//! whose waits are being measured in a queue that exists nowhere else.

use std::process::Command;
use std::sync::OnceLock;

use tokio::runtime::{Builder, EnterGuard, Handle, Runtime};

static RUNTIME: OnceLock<Runtime> = OnceLock::new();

/// Tasks spawned while the guard lives run in the background, on as many threads as the foreground has.
pub fn enter() -> EnterGuard<'static> {
    let threads = Handle::current().metrics().num_workers();
    let start = || {
        Builder::new_multi_thread().worker_threads(threads).on_thread_start(step_back).enable_all().build()
    };
    RUNTIME.get_or_init(|| start().expect("threads can be started")).enter()
}

/// A high niceness is not enough: the kernel then takes these threads' processors for busy, and queues others
/// behind each other.
fn step_back() {
    let thread = rustix::thread::gettid().as_raw_nonzero().to_string();
    let status = Command::new("chrt").args(["--idle", "--pid", "0", &thread]).status();
    if !status.is_ok_and(|status| status.success()) {
        eprintln!("`chrt` failed, so readers do not yield");
    }
}
