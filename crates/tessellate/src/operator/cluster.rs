//! `tessellate cluster`: every node of a federation as a child process.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Subcommand;
use rustix::process::{Pid, Signal, kill_process};
use tessellate_node::cluster::{Cluster, ClusterNode, Layout};
use tessellate_node::files;
use tessellate_wire::ids::RELAYS;
use tokio::signal::unix::{SignalKind, signal};

use crate::output;

const LOG: &str = "log";
const STARTING_POLL: Duration = Duration::from_millis(20);
const SLOW_START: Duration = Duration::from_secs(15);
const RUNNING_POLL: Duration = Duration::from_millis(100);

#[derive(Subcommand)]
pub enum Command {
    /// Start five relays on free loopback ports, print "ready" once all can vote, and stay until interrupted
    Up {
        /// Holds the cluster. An existing one is started again
        #[arg(long)]
        dir: PathBuf,
        /// Nodes in each relay of a new cluster [default: 1]
        #[arg(long)]
        nodes: Option<usize>,
        /// Delete the cluster on stopping. The folder must be new or empty
        #[arg(long)]
        temporary: bool,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let Command::Up { dir, nodes, temporary } = self;
        let is_used = dir.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!(temporary && is_used), "--temporary would delete what is in {}", dir.display());
        let cluster = open_or_create(&dir, nodes)?;
        let outcome =
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(&cluster));
        if temporary {
            cluster.forget_proofs()?;
            std::fs::remove_dir_all(&dir).with_context(|| format!("cannot delete {}", dir.display()))?;
        }
        outcome
    }
}

async fn serve(cluster: &Cluster) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut children = Children::start(cluster)?;
    tokio::select! {
        failure = children.watch() => failure,
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

fn open_or_create(dir: &Path, nodes: Option<usize>) -> anyhow::Result<Cluster> {
    if !dir.join(files::FEDERATION).exists() {
        return Layout::local(nodes.unwrap_or(1))?.create(dir);
    }
    let cluster = Cluster::open(dir)?;
    let found = cluster.nodes.len();
    ensure!(
        nodes.is_none_or(|nodes| nodes.checked_mul(RELAYS) == Some(found)),
        "{} already holds a cluster of {found} nodes in all; leave out --nodes to start it",
        dir.display()
    );
    Ok(cluster)
}

/// Stopped when dropped.
struct Children<'a>(Vec<(&'a ClusterNode, Child)>);

impl<'a> Children<'a> {
    fn start(cluster: &'a Cluster) -> anyhow::Result<Children<'a>> {
        let mut children = Children(Vec::new());
        for node in &cluster.nodes {
            let child = std::process::Command::new(std::env::current_exe()?)
                .args(["node", "--stop-with-parent", "--config"])
                .arg(node.config_path())
                .stdin(Stdio::null())
                .stdout(Stdio::null())
                .stderr(File::options().create(true).append(true).open(node.dir.join(LOG))?)
                .spawn();
            children.0.push((node, child.with_context(|| format!("cannot start {}", node.name))?));
        }
        Ok(children)
    }

    /// Ends only if a node fails to start. One that dies later is reported and left alone.
    async fn watch(&mut self) -> anyhow::Result<()> {
        let is_ready = |(node, child): &(&ClusterNode, Child)| {
            node.report().is_ok_and(|report| report.pid == child.id() && report.has_started())
        };
        let mut next_notice = Instant::now() + SLOW_START;
        while let Some((node, _)) = self.0.iter().find(|child| !is_ready(child)) {
            if Instant::now() > next_notice {
                next_notice += SLOW_START;
                output::note(format!("{} cannot vote yet; see {}", node.name, node.dir.join(LOG).display()));
            }
            if let Some((node, status)) = self.take_ended() {
                let log = std::fs::read_to_string(node.dir.join(LOG)).unwrap_or_default();
                let last: Vec<&str> = log.lines().rev().take(5).collect();
                let last: Vec<&str> = last.into_iter().rev().collect();
                bail!("{} did not start ({status}). Its log ends:\n{}", node.name, last.join("\n"));
            }
            tokio::time::sleep(STARTING_POLL).await;
        }
        output::line("ready")?;
        loop {
            while let Some((node, status)) = self.take_ended() {
                let config = node.config_path();
                output::note(format!(
                    "{} ended ({status}); to start it: tessellate node --config {}",
                    node.name,
                    config.display()
                ));
            }
            tokio::time::sleep(RUNNING_POLL).await;
        }
    }

    fn take_ended(&mut self) -> Option<(&'a ClusterNode, ExitStatus)> {
        let mut children = self.0.iter_mut().enumerate();
        let (index, status) =
            children.find_map(|(index, (_, child))| Some((index, child.try_wait().ok()??)))?;
        Some((self.0.remove(index).0, status))
    }
}

impl Drop for Children<'_> {
    fn drop(&mut self) {
        for (_, child) in &self.0 {
            // A paused node has to be woken to hear it.
            let _ = [Signal::TERM, Signal::CONT].map(|signal| kill_process(Pid::from_child(child), signal));
        }
        self.0.iter_mut().for_each(|(_, child)| drop(child.wait()));
    }
}
