//! Threads that run only when the rest of the process leaves a processor free.
//!
//! Real devices each have a processor. Thousands that follow one commit on one machine would keep the few
//! whose waits are being measured in a queue that exists nowhere else.

use std::sync::LazyLock;

use tokio::runtime::{Builder, EnterGuard, Runtime};

const LOWEST_PRIORITY: i32 = 19;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    // On Linux each thread has its own priority, and may always lower it.
    let step_back = || _ = rustix::process::setpriority_process(None, LOWEST_PRIORITY);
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
