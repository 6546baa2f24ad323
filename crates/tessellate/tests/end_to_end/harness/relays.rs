//! Five relays, each node a child process.

use std::fs::OpenOptions;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tessellate_node::cluster::{Cluster, ClusterNode, Layout};
use tessellate_node::{NodeFile, Report};
use tessellate_sdk::{Options, RelayId};

use super::{Home, eventually, tessellate};

/// Nodes are numbered relay by relay, so with one node each a node's number is its relay's.
pub struct Relays {
    pub cluster: Cluster,
    processes: Vec<Option<Child>>,
    folder: TempDir,
}

impl Relays {
    pub fn start() -> Relays {
        Relays::start_with(1, |_| {})
    }

    pub fn start_with(nodes_per_relay: usize, configure: impl Fn(&mut NodeFile)) -> Relays {
        let spawn = || {
            let folder = tempfile::tempdir().unwrap();
            let mut cluster =
                Layout::local(nodes_per_relay).unwrap().create(&folder.path().join("relays")).unwrap();
            for node in &mut cluster.nodes {
                node.config.disk.faults_file = Some("faults.toml".into());
                configure(&mut node.config);
                node.save().unwrap();
            }
            Relays::spawn(cluster, folder)
        };
        let mut relays = spawn();
        if relays.has_lost_a_port() {
            relays = spawn();
        }
        relays.wait_until(Report::has_started);
        relays
    }

    /// Starts a cluster that lies in `folder`.
    pub fn run(cluster: Cluster, folder: TempDir) -> Relays {
        let mut relays = Relays::spawn(cluster, folder);
        relays.wait_until(Report::has_started);
        relays
    }

    fn spawn(cluster: Cluster, folder: TempDir) -> Relays {
        cluster.nodes.iter().for_each(|node| await_release(&node.config));
        let mut relays = Relays { processes: cluster.nodes.iter().map(|_| None).collect(), cluster, folder };
        relays.restart(0..relays.processes.len());
        relays
    }

    /// Another program may take a port between its being found free and a node's start.
    fn has_lost_a_port(&mut self) -> bool {
        for (node, process) in self.cluster.nodes.iter().zip(self.processes.iter_mut().flatten()) {
            eventually(|| process.try_wait().unwrap().is_some() || node.report().is_ok());
        }
        (0..self.processes.len())
            .any(|node| std::fs::read_to_string(self.log(node)).unwrap().contains("Address already in use"))
    }

    pub fn node(&self, node: usize) -> &ClusterNode {
        &self.cluster.nodes[node]
    }

    /// A place for a test's own files.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn options(&self, relay: usize) -> Options {
        let mut options = Options::from(self.cluster.federation.clone());
        options.config.preferred_relay = Some(RelayId::ALL[relay]);
        options
    }

    pub fn federation(&self) -> String {
        self.cluster.federation_path().display().to_string()
    }

    /// A new user, made with `init`.
    pub fn user(&self, name: &str) -> Home {
        Home::init(self.path(name), &self.federation())
    }

    pub fn kill(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let mut doomed: Vec<_> = nodes.into_iter().filter_map(|node| self.processes[node].take()).collect();
        doomed.iter_mut().for_each(|process| process.kill().unwrap());
        doomed.iter_mut().for_each(|process| _ = process.wait().unwrap());
    }

    pub fn restart(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.restart_with(nodes, &[]);
    }

    /// With these variables in the nodes' environment.
    pub fn restart_with(&mut self, nodes: impl IntoIterator<Item = usize>, variables: &[(&str, &Path)]) {
        for node in nodes {
            let mut command = tessellate();
            command.envs(variables.iter().copied());
            self.restart_as(node, command);
        }
    }

    pub fn restart_as(&mut self, node: usize, mut program: std::process::Command) {
        let log = OpenOptions::new().create(true).append(true).open(self.log(node)).unwrap();
        program.args(["node", "--config"]).arg(self.node(node).config_path());
        let process = program.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        assert!(self.processes[node].replace(process).is_none(), "the node was running");
    }

    /// Starts a node that has been set up in `dir` since the cluster was laid out, and returns its number.
    pub fn adopt(&mut self, dir: PathBuf) -> usize {
        let home = tessellate_node::Home::open(&dir.join("node.toml")).unwrap();
        await_release(&home.config);
        self.cluster.nodes.push(ClusterNode { id: home.id, name: home.name(), dir, config: home.config });
        self.processes.push(None);
        let node = self.processes.len() - 1;
        self.restart([node]);
        node
    }

    /// Waits for a node to end by itself.
    #[track_caller]
    pub fn exit_code(&mut self, node: usize) -> Option<i32> {
        eventually(|| self.processes[node].as_mut().unwrap().try_wait().unwrap().is_some());
        self.processes[node].take().unwrap().wait().unwrap().code()
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        kill_process(Pid::from_child(self.processes[node].as_ref().unwrap()), signal).unwrap();
    }

    /// Until every running node can vote.
    #[track_caller]
    pub fn wait_until_ready(&mut self) {
        self.wait_until(Report::is_voting);
    }

    /// Until every running node has also got back any data that it has lost.
    #[track_caller]
    pub fn wait_until_repaired(&mut self) {
        self.wait_until(|report| report.is_voting() && report.core.is_repaired);
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Report) -> bool) {
        for (node, process) in self.cluster.nodes.iter().zip(&mut self.processes) {
            let Some(process) = process else { continue };
            eventually(|| {
                assert_eq!(process.try_wait().unwrap(), None, "{} has exited", node.name);
                node.report().is_ok_and(|report| condition(&report))
            });
        }
    }

    /// Empties a stopped node's disk.
    pub fn wipe(&self, node: usize) {
        std::fs::remove_dir_all(self.node(node).data_dir()).unwrap();
        std::fs::create_dir(self.node(node).data_dir()).unwrap();
    }

    /// Makes a stopped node forget what a machine forgets when it reboots.
    pub fn forget_memory(&self, node: usize) {
        self.cluster.forget_proof(self.node(node)).unwrap();
    }

    pub fn set_disk_full(&self, node: usize, is_full: bool) {
        let node = self.node(node);
        std::fs::write(node.dir.join("faults.toml"), format!("full = {is_full}")).unwrap();
        eventually(|| node.report().unwrap().is_disk_nearly_full == is_full);
    }

    /// Restarts the nodes with their dates this far from the machine's.
    pub fn set_clocks_ahead(&mut self, nodes: std::ops::Range<usize>, seconds: i64) {
        self.kill(nodes.clone());
        for node in nodes.clone() {
            std::fs::write(self.node(node).dir.join("faults.toml"), format!("clock_ahead_s = {seconds}"))
                .unwrap();
        }
        self.restart(nodes);
        self.wait_until_repaired();
    }

    pub fn log(&self, node: usize) -> PathBuf {
        self.node(node).dir.join("test.log")
    }
}

/// Ports are found free by binding them. A process that another test starts just then holds copies of those
/// sockets until it gets to `exec`. Binding again to find out could leave new copies, so this asks the kernel.
fn await_release(config: &NodeFile) {
    const LISTENING: &str = "0A";
    const UNCONNECTED: &str = "07";
    let is_bound = |protocol: &str, state: &str, addresses: &[SocketAddr]| {
        let ports: Vec<_> = addresses.iter().map(|address| format!(":{:04X}", address.port())).collect();
        std::fs::read_to_string(format!("/proc/net/{protocol}")).unwrap().lines().any(|row| {
            let columns: Vec<_> = row.split_whitespace().take(4).collect();
            columns[3] == state && ports.iter().any(|port| columns[1].ends_with(port))
        })
    };
    let (listen, browsers) = (&config.listen, config.browsers.as_ref().map(|browsers| browsers.listen));
    let tcp: Vec<_> = [listen.devices, Some(listen.admin), browsers].into_iter().flatten().collect();
    eventually(|| !is_bound("tcp", LISTENING, &tcp) && !is_bound("udp", UNCONNECTED, &[listen.trunks]));
}

/// A log does not tell a node that is paused or hung from one that something else has killed.
fn describe(node: &ClusterNode, process: &mut Child) -> String {
    if let Ok(Some(status)) = process.try_wait() {
        return format!("gone, with {status}");
    }
    let threads = std::fs::read_dir(format!("/proc/{}/task", process.id())).into_iter().flatten().flatten();
    let threads = threads.map(|thread| {
        let read = |name| std::fs::read_to_string(thread.path().join(name)).unwrap_or_default();
        // Its id, name and state come first.
        let stat = read("stat").split_whitespace().take(3).collect::<Vec<_>>().join(" ");
        format!("{stat} in {}", read("wchan"))
    });
    format!("there, with threads {:?} and the report {:?}", threads.collect::<Vec<_>>(), node.report())
}

impl Drop for Relays {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for (node, process) in self.cluster.nodes.iter().zip(&mut self.processes) {
                let state = process.as_mut().map_or("ended by the test".into(), |it| describe(node, it));
                eprintln!("--- {} is {state}", node.name);
            }
        }
        self.kill(0..self.processes.len());
        self.cluster.forget_proofs().unwrap();
        for node in 0..self.processes.len() {
            let log = std::fs::read_to_string(self.log(node)).unwrap_or_default();
            if std::thread::panicking() || log.contains("panicked") {
                let tail: Vec<_> = log.lines().rev().take(15).collect();
                eprintln!("--- {}", self.node(node).name);
                tail.iter().rev().for_each(|line| eprintln!("{line}"));
                assert!(std::thread::panicking(), "a node panicked");
            }
        }
    }
}
