//! A slow machine: its process runs for only a share of the time.
//!
//! The process is stopped and continued many times a second. The kernel counts a stop neither as running nor as
//! waiting for a processor, which is also so for the time that a host takes from a virtual machine.

use std::os::fd::OwnedFd;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// A run and a stop together. The length varies, so that no timer of the node keeps step with it.
const CYCLE_MS: std::ops::Range<f64> = 10.0..30.0;
/// Makes up for a late wake-up over several cycles, since one long stop would be a pause.
const LONGEST_STOP: Duration = Duration::from_millis(40);

/// The process runs freely again once this is dropped.
pub struct Throttle(Option<(Sender<()>, JoinHandle<()>)>);

impl Throttle {
    pub fn start(pid: Pid, share: f64) -> Result<Throttle> {
        let (process, (end, ended)) = (pidfd_open(pid, PidfdFlags::empty())?, channel());
        let thread = std::thread::Builder::new().name("throttle".into());
        Ok(Throttle(Some((end, thread.spawn(move || hold(&process, share, &ended))?))))
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        if let Some((end, thread)) = self.0.take() {
            drop(end);
            thread.join().expect("sending signals does not panic");
        }
    }
}

fn hold(process: &OwnedFd, share: f64, ended: &Receiver<()>) {
    let mut rng = SmallRng::seed_from_u64(0);
    let is_over_after = |wait| ended.recv_timeout(wait) != Err(RecvTimeoutError::Timeout);
    // It fails only for a process that has ended, which the host reports.
    let signal = |signal| _ = pidfd_send_signal(process, signal);
    let (began, mut ran) = (Instant::now(), Duration::ZERO);
    loop {
        let resumed = Instant::now();
        signal(Signal::CONT);
        if is_over_after(Duration::from_secs_f64(share * rng.random_range(CYCLE_MS) / 1e3)) {
            return;
        }
        signal(Signal::STOP);
        ran += resumed.elapsed();
        if is_over_after(ran.div_f64(share).saturating_sub(began.elapsed()).min(LONGEST_STOP)) {
            return signal(Signal::CONT);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;
    use crate::process::Process;

    /// The share of a second for which the kernel saw the process running or waiting to.
    fn runnable(process: &Process) -> f64 {
        let read = || {
            let line = std::fs::read_to_string(format!("/proc/{}/schedstat", process.0.id())).unwrap();
            line.split_whitespace().take(2).map(|nanos| nanos.parse::<f64>().unwrap() / 1e9).sum::<f64>()
        };
        let (before, began) = (read(), Instant::now());
        std::thread::sleep(Duration::from_secs(1));
        (read() - before) / began.elapsed().as_secs_f64()
    }

    #[test]
    fn the_time_that_is_taken_is_not_in_the_kernels_counts_and_is_given_back() {
        let spinner = Process::spawn(Command::new("sh").args(["-c", "while :; do :; done"])).unwrap();
        let throttle = Throttle::start(Pid::from_child(&spinner.0), 0.1).unwrap();
        let slow = runnable(&spinner);
        drop(throttle);
        let free = runnable(&spinner);
        // A busy machine adds the wait for the processor on which the process stops.
        assert!(0.05 < slow && slow < 0.7 && 0.8 < free, "{slow} and {free}");
    }
}
