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
    /// Of all its threads.
    pub cpu: Cpu,
    /// By their ids. The main thread's is the process's.
    pub threads: BTreeMap<u32, Thread>,
    /// How long the main thread has waited for a processor.
    pub main_queued_us: u64,
    pub rss_kib: u64,
    /// How often one of its threads has gone to sleep, and so had to be woken.
    pub wake_ups: u64,
    pub disk_bytes: u64,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Cpu {
    pub user_us: u64,
    pub kernel_us: u64,
}

#[derive(Debug, Clone, Copy)]
pub struct Thread {
    pub cpu: Cpu,
    pub writes_to_disk: bool,
}

impl Cpu {
    pub fn total_us(self) -> u64 {
        self.user_us + self.kernel_us
    }

    pub fn plus(self, more: Cpu) -> Cpu {
        Cpu { user_us: self.user_us + more.user_us, kernel_us: self.kernel_us + more.kernel_us }
    }

    pub fn since(self, before: Cpu) -> Cpu {
        Cpu {
            user_us: self.user_us.saturating_sub(before.user_us),
            kernel_us: self.kernel_us.saturating_sub(before.kernel_us),
        }
    }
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

fn cpu(stat: &str) -> Result<Cpu> {
    Ok(Cpu { user_us: ticks_us(field(stat, 14)?), kernel_us: ticks_us(field(stat, 15)?) })
}

fn ticks_us(ticks: u64) -> u64 {
    ticks * 1_000_000 / rustix::param::clock_ticks_per_second()
}

fn word(file: impl AsRef<Path>, index: usize) -> Option<u64> {
    std::fs::read_to_string(file).ok()?.split_whitespace().nth(index)?.parse().ok()
}

/// The processor time that a host has taken from this virtual machine.
pub fn stolen_us() -> u64 {
    word("/proc/stat", 8).map_or(0, ticks_us)
}

/// The packets for which this machine's UDP sockets on a port had no room.
pub fn dropped_packets(port: u16) -> u64 {
    let tables =
        ["/proc/net/udp", "/proc/net/udp6"].map(|path| std::fs::read_to_string(path).unwrap_or_default());
    let ending = format!(":{port:04X}");
    let sockets = tables.iter().flat_map(|table| table.lines()).map(str::split_whitespace);
    sockets
        .filter_map(|mut words| {
            words.nth(1).filter(|local| local.ends_with(&ending)).and(words.last()?.parse::<u64>().ok())
        })
        .sum()
}

fn usage(pid: u32) -> Result<Usage> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let folders = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten().map(|thread| thread.path());
    let folders: Vec<PathBuf> = folders.collect();
    let threads = folders.iter().filter_map(|thread| {
        let cpu = cpu(&std::fs::read_to_string(thread.join("stat")).ok()?).ok()?;
        let writes_to_disk = count(thread.join("io"), "write_bytes:").is_some_and(|bytes| bytes > 0);
        Some((thread.file_name()?.to_str()?.parse().ok()?, Thread { cpu, writes_to_disk }))
    });
    Ok(Usage {
        pid,
        wake_ups: folders
            .iter()
            .filter_map(|thread| count(thread.join("status"), "voluntary_ctxt_switches:"))
            .sum(),
        disk_bytes: count(format!("/proc/{pid}/io"), "write_bytes:").unwrap_or(0),
        cpu: cpu(&stat)?,
        threads: threads.collect(),
        main_queued_us: word(format!("/proc/{pid}/schedstat"), 1).unwrap_or(0) / 1000,
        rss_kib: field(&stat, 24)? * rustix::param::page_size() as u64 / 1024,
    })
}
