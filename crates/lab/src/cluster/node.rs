//! One node's process, and the faults that can be done to it.

use std::fs::File;

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use tessellate_node::cluster::ClusterNode;
use tessellate_node::config::DiskFaults;

use crate::process::{Process, Usage, pinned};
use crate::workload::FaultKind;

pub const FAULTS_FILE: &str = "disk-faults.toml";
const LOG_FILE: &str = "node.log";
const SLOW_SYNC_MS: u64 = 500;

/// Killed when dropped.
pub struct NodeProcess {
    pub node: ClusterNode,
    cpus: Option<String>,
    child: Option<Process>,
    disk: DiskFaults,
    /// Of the node's earlier processes.
    past_cpu_us: u64,
}

impl NodeProcess {
    pub fn start(node: ClusterNode, cpus: Option<String>) -> Result<NodeProcess> {
        let mut process =
            NodeProcess { node, cpus, child: None, disk: DiskFaults::default(), past_cpu_us: 0 };
        process.write_disk_faults()?;
        process.spawn()?;
        Ok(process)
    }

    /// Begins or ends a fault. The links see to partitions.
    pub fn set_fault(&mut self, kind: FaultKind, is_on: bool) -> Result<()> {
        match kind {
            FaultKind::Kill | FaultKind::Wipe if !is_on => self.spawn(),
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
                let signal = if is_on { Signal::STOP } else { Signal::CONT };
                Ok(self.child.iter().try_for_each(|child| kill_process(Pid::from_child(&child.0), signal))?)
            }
            FaultKind::SlowDisk => {
                self.disk.sync_delay_ms = if is_on { SLOW_SYNC_MS } else { 0 };
                self.write_disk_faults()
            }
            FaultKind::FullDisk => {
                self.disk.full = is_on;
                self.write_disk_faults()
            }
            FaultKind::Partition | FaultKind::CutTrunks | FaultKind::CutOneWay => Ok(()),
        }
    }

    pub fn usage(&self) -> Usage {
        let now = self.child.as_ref().and_then(|child| child.usage().ok()).unwrap_or_default();
        Usage { cpu_us: self.past_cpu_us + now.cpu_us, ..now }
    }

    /// Says, once, that the process ended although nobody killed it.
    pub fn take_crash(&mut self) -> Option<String> {
        let cpu_us = self.usage().cpu_us;
        let status = self.child.as_mut()?.0.try_wait().ok()??;
        (self.child, self.past_cpu_us) = (None, cpu_us);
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
            let mut command = pinned(std::env::current_exe()?, self.cpus.as_deref());
            command.arg("node").arg(self.node.config_path()).stdout(log.try_clone()?).stderr(log);
            self.child = Some(Process::spawn(&mut command)?);
        }
        Ok(())
    }

    fn kill(&mut self) {
        self.past_cpu_us = self.usage().cpu_us;
        self.child = None;
    }

    fn write_disk_faults(&self) -> Result<()> {
        tessellate_node::files::replace(
            &self.node.dir.join(FAULTS_FILE),
            toml::to_string(&self.disk)?.as_bytes(),
        )
    }
}
