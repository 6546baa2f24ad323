//! Child processes, and their CPU time and memory from Linux's `/proc`.

use std::ffi::OsStr;
use std::path::Path;
use std::process::{Child, Command};

use anyhow::{Context, Result};

/// Killed when dropped.
pub struct Process(pub Child);

#[derive(Debug, Clone, Copy, Default)]
pub struct Usage {
    /// User and system time of all its threads.
    pub cpu_us: u64,
    pub rss_kib: u64,
    /// How often one of its threads has gone to sleep, and so had to be woken.
    pub wake_ups: u64,
    pub disk_bytes: u64,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Result<Process> {
        command
            .spawn()
            .map(Process)
            .with_context(|| format!("cannot start {}", command.get_program().display()))
    }

    pub fn usage(&self) -> Result<Usage> {
        usage(self.0.id())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// `cpus` is a list such as `0-5`.
pub fn pinned(program: impl AsRef<OsStr>, cpus: Option<&str>) -> Command {
    let Some(cpus) = cpus else { return Command::new(program) };
    let mut command = Command::new("taskset");
    command.args(["--cpu-list", cpus]).arg(program);
    command
}

/// A device with thousands of busy boards needs them to keep up. The allocator turns them off in every other process.
pub fn allow_huge_pages(command: &mut Command) -> Result<()> {
    command.env("MIMALLOC_ALLOW_THP", "1");
    // A child inherits this.
    Ok(rustix::thread::disable_transparent_huge_pages(false)?)
}

fn count(file: impl AsRef<Path>, label: &str) -> Option<u64> {
    std::fs::read_to_string(file).ok()?.lines().find_map(|line| line.strip_prefix(label))?.trim().parse().ok()
}

fn usage(pid: u32) -> Result<Usage> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    // The second field is the program's name, which may hold spaces.
    let fields: Vec<&str> = stat.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
    let field =
        |number: usize| anyhow::Ok(fields.get(number - 3).context("a short stat line")?.parse::<u64>()?);
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    Ok(Usage {
        wake_ups: threads
            .filter_map(|thread| count(thread.path().join("status"), "voluntary_ctxt_switches:"))
            .sum(),
        disk_bytes: count(format!("/proc/{pid}/io"), "write_bytes:").unwrap_or(0),
        cpu_us: (field(14)? + field(15)?) * 1_000_000 / rustix::param::clock_ticks_per_second(),
        rss_kib: field(24)? * rustix::param::page_size() as u64 / 1024,
    })
}
