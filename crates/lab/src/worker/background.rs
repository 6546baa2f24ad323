//! Threads that run only when the rest of the process leaves a processor free.
//!
//! Real devices each have a processor. Thousands that follow one commit on one machine would keep the few
//! whose waits are being measured in a queue that exists nowhere else.

use std::process::Command;
use std::sync::LazyLock;

use tokio::runtime::{Builder, EnterGuard, Runtime};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .on_thread_start(step_back)
        .enable_all()
        .build()
        .expect("threads can be started")
});

/// Tasks spawned while the guard lives run in the background.
pub fn enter() -> EnterGuard<'static> {
    RUNTIME.enter()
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
