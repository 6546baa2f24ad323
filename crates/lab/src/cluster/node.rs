//! One node's process, and the faults that can be done to it.

use std::fs::File;
use std::path::PathBuf;

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use tessellate_node::cluster::ClusterNode;
use tessellate_node::config::DiskFaults;

use super::evictor::Evictor;
use super::throttle::Throttle;
use crate::process::{Cpu, Process, Usage, pinned};
use crate::workload::{Fault, FaultKind};

pub const FAULTS_FILE: &str = "disk-faults.toml";
const LOG_FILE: &str = "node.log";
const SLOW_SYNC_MS: u64 = 500;
const SLOW_READ_MS: u64 = 2;

/// Killed when dropped.
pub struct NodeProcess {
    pub node: ClusterNode,
    lab: PathBuf,
    cpus: Option<String>,
    child: Option<Process>,
    disk: DiskFaults,
    is_paused: bool,
    /// Of each `slow_node` fault that is on. They multiply.
    shares: Vec<f64>,
    throttle: Option<Throttle>,
    evictor: Option<Evictor>,
    /// Of the node's earlier processes.
    past_cpu: Cpu,
}

impl NodeProcess {
    pub fn start(node: ClusterNode, lab: PathBuf, cpus: Option<String>) -> Result<NodeProcess> {
        let (child, disk, is_paused, shares, throttle, evictor, past_cpu) = Default::default();
        let mut process =
            NodeProcess { node, lab, cpus, child, disk, is_paused, shares, throttle, evictor, past_cpu };
        process.write_disk_faults()?;
        process.spawn()?;
        Ok(process)
    }

    /// Begins or ends a fault. The links see to partitions.
    pub fn set_fault(&mut self, fault: &Fault, is_on: bool) -> Result<()> {
        match fault.kind {
            FaultKind::Kill | FaultKind::Wipe if !is_on => self.spawn().and_then(|()| self.pace()),
            FaultKind::Kill => {
                self.kill();
                Ok(())
            }
            FaultKind::Wipe => {
                self.kill();
                std::fs::remove_dir_all(self.node.data_dir())?;
                Ok(std::fs::create_dir(self.node.data_dir())?)
            }
            FaultKind::Pause => {
                self.is_paused = is_on;
                self.pace()
            }
            FaultKind::SlowNode => {
                if is_on {
                    self.shares.extend(fault.share);
                } else if let Some(index) = self.shares.iter().position(|share| Some(*share) == fault.share) {
                    self.shares.remove(index);
                }
                self.pace()
            }
            FaultKind::SlowDisk => {
                self.disk.sync_delay_ms = if is_on { SLOW_SYNC_MS } else { 0 };
                self.write_disk_faults()
            }
            FaultKind::SlowReads => {
                self.disk.read_delay_ms = is_on.then_some(SLOW_READ_MS);
                self.write_disk_faults()
            }
            FaultKind::ColdStore => {
                let table = self.node.data_dir().join("store/table");
                self.evictor = is_on.then(|| Evictor::start(table)).transpose()?;
                Ok(())
            }
            FaultKind::FullDisk => {
                self.disk.full = is_on;
                self.write_disk_faults()
            }
            FaultKind::Partition | FaultKind::CutTrunks | FaultKind::CutOneWay => Ok(()),
        }
    }

    pub fn stop(&mut self) -> Result<()> {
        self.throttle = None;
        self.signal(Signal::STOP)
    }

    pub fn usage(&self) -> Usage {
        let now = self.child.as_ref().and_then(|child| child.usage().ok()).unwrap_or_default();
        Usage { cpu: self.past_cpu.plus(now.cpu), ..now }
    }

    /// Says, once, that the process ended although nobody killed it.
    pub fn take_crash(&mut self) -> Option<String> {
        let cpu = self.usage().cpu;
        let status = self.child.as_mut()?.0.try_wait().ok()??;
        (self.child, self.past_cpu) = (None, cpu);
        let log = std::fs::read_to_string(self.node.dir.join(LOG_FILE)).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        Some(format!(
            "{} ended with {status}: {}",
            self.node.name,
            lines[lines.len().saturating_sub(5)..].join("\n")
        ))
    }

    fn spawn(&mut self) -> Result<()> {
        if self.child.is_none() {
            let log = File::options().create(true).append(true).open(self.node.dir.join(LOG_FILE))?;
            let mut command = pinned(&self.lab, self.cpus.as_deref());
            command.arg("node").arg(self.node.config_path()).stdout(log.try_clone()?).stderr(log);
            self.child = Some(Process::spawn(&mut command)?);
        }
        Ok(())
    }

    /// Lets the process run as much as its faults allow.
    fn pace(&mut self) -> Result<()> {
        if self.is_paused {
            return self.stop();
        }
        self.throttle = None;
        if let Some(child) = self.child.as_ref().filter(|_| !self.shares.is_empty()) {
            self.throttle = Some(Throttle::start(Pid::from_child(&child.0), self.shares.iter().product())?);
        }
        self.signal(Signal::CONT)
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.child.iter().try_for_each(|child| kill_process(Pid::from_child(&child.0), signal))?)
    }

    fn kill(&mut self) {
        self.past_cpu = self.usage().cpu;
        self.child = None;
    }

    fn write_disk_faults(&self) -> Result<()> {
        tessellate_node::files::replace(
            &self.node.dir.join(FAULTS_FILE),
            toml::to_string(&self.disk)?.as_bytes(),
        )
    }
}
