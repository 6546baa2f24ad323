//! Five NATS servers with five streams. Each stream has five replicas, and syncs before every acknowledgement.

use std::path::Path;
use std::process::Stdio;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustls::pki_types::CertificateDer;
use serde_json::json;
use tempfile::TempDir;
use tessellate_node::cluster::free_places;
use tessellate_wire::ids::RELAYS;

use super::connection::Connection;
use crate::process::{self, Process, Usage};

const STREAMS: usize = 5;
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Dropping it ends them.
pub struct Servers {
    processes: Vec<Process>,
    /// One of each for every region.
    pub plain_ports: Vec<u16>,
    pub websocket_ports: Vec<u16>,
    /// Of the WebSocket listeners, for `localhost`.
    pub certificate: CertificateDer<'static>,
    _dir: TempDir,
}

pub fn subject_of(board: usize) -> String {
    format!("edits.{}.{board}", board % STREAMS)
}

impl Servers {
    pub fn start(program: &Path, cpus: Option<&str>) -> Result<Servers> {
        let dir = TempDir::with_prefix("tessellate-lab-")?;
        let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
        let [cert_file, key_file] = ["cert.pem", "key.pem"].map(|name| dir.path().join(name));
        std::fs::write(&cert_file, identity.cert.pem())?;
        std::fs::write(&key_file, identity.signing_key.serialize_pem())?;

        let mut plain_ports: Vec<u16> = free_places(2 * RELAYS)?.iter().map(|place| place.port).collect();
        let websocket_ports = plain_ports.split_off(RELAYS);
        let routes: Vec<_> =
            plain_ports.iter().map(|port| format!("nats://127.0.0.1:{}", port + 1)).collect();
        let processes = plain_ports.iter().zip(&websocket_ports).map(|(port, websocket_port)| {
            let config = json!({
                "server_name": format!("server-{port}"),
                "listen": format!("127.0.0.1:{port}"),
                "websocket": {
                    "listen": format!("127.0.0.1:{websocket_port}"),
                    "tls": { "cert_file": cert_file, "key_file": key_file },
                },
                "jetstream": { "store_dir": dir.path().join(port.to_string()), "sync_interval": "always" },
                "cluster": { "name": "lab", "listen": format!("127.0.0.1:{}", port + 1), "routes": routes },
            });
            let path = dir.path().join(format!("{port}.conf"));
            std::fs::write(&path, serde_json::to_string_pretty(&config)?)?;
            Process::spawn(process::pinned(program, cpus).arg("--config").arg(path).stderr(Stdio::null()))
        });
        let processes = processes.collect::<Result<_>>()?;
        (0..STREAMS).try_for_each(|stream| create_stream(plain_ports[0], stream))?;
        Ok(Servers {
            processes,
            plain_ports,
            websocket_ports,
            certificate: identity.cert.der().clone(),
            _dir: dir,
        })
    }

    pub fn total(&self, part: fn(Usage) -> u64) -> Result<u64> {
        self.processes.iter().map(|process| process.usage().map(part)).sum()
    }
}

/// Tries until the servers have elected a leader.
fn create_stream(port: u16, stream: usize) -> Result<()> {
    let name = format!("edits{stream}");
    let config = json!({ "name": name, "subjects": [format!("edits.{stream}.*")], "num_replicas": RELAYS });
    let create = || {
        let mut connection = Connection::open(port, "created".into())?;
        connection.publish(&format!("$JS.API.STREAM.CREATE.{name}"), config.to_string().as_bytes());
        anyhow::Ok(connection.receive()?.is_success())
    };
    let began = Instant::now();
    while !create().unwrap_or(false) {
        ensure!(
            began.elapsed() < START_TIMEOUT,
            "JetStream did not start; `sync_interval` needs version 2.10"
        );
        thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}
