//! Child processes, and their CPU time and memory from Linux's `/proc`.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result};

/// Killed when dropped.
pub struct Process(pub Child);

#[derive(Debug, Clone, Default)]
pub struct Usage {
    pub pid: u32,
    /// User and system time of all its threads.
    pub cpu_us: u64,
    /// The same for each thread, by its id.
    pub thread_cpu_us: BTreeMap<u32, u64>,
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

/// A numbered field of the `stat` file in the folder of a process or a thread.
fn field(stat: &str, number: usize) -> Result<u64> {
    // The second field is the program's name, which may hold spaces.
    let mut fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    Ok(fields.nth(number - 3).context("a short stat line")?.parse()?)
}

fn cpu_us(stat: &str) -> Result<u64> {
    Ok((field(stat, 14)? + field(stat, 15)?) * 1_000_000 / rustix::param::clock_ticks_per_second())
}

fn usage(pid: u32) -> Result<Usage> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten().map(|thread| thread.path());
    let threads: Vec<PathBuf> = threads.collect();
    let thread_cpu_us = threads.iter().filter_map(|thread| {
        let stat = std::fs::read_to_string(thread.join("stat")).ok()?;
        Some((thread.file_name()?.to_str()?.parse().ok()?, cpu_us(&stat).ok()?))
    });
    Ok(Usage {
        pid,
        wake_ups: threads
            .iter()
            .filter_map(|thread| count(thread.join("status"), "voluntary_ctxt_switches:"))
            .sum(),
        disk_bytes: count(format!("/proc/{pid}/io"), "write_bytes:").unwrap_or(0),
        cpu_us: cpu_us(&stat)?,
        thread_cpu_us: thread_cpu_us.collect(),
        rss_kib: field(&stat, 24)? * rustix::param::page_size() as u64 / 1024,
    })
}
