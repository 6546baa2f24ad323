//! Watching, stopping and starting one node.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::FileExt;
use std::process::Stdio;
use std::sync::Arc;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tessellate_node::config::{CertificateFiles, LogFormat};
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::{Refusal, encode};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tokio_tungstenite::tungstenite;

use crate::harness::{
    Bucket, Outcome, RawDevice, Relays, copy_folder, eventually, files_under, noise, operator,
    status_once_safe, tessellate,
};

fn get(address: SocketAddr, path: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn is_challenged(stream: impl Read + Write) -> bool {
    tungstenite::client("ws://localhost/", stream).is_ok_and(|(mut socket, _)| {
        matches!(
            tessellate_wire::codec::decode_first(&socket.read().unwrap().into_data()),
            Ok((ToDevice::Challenge { .. }, _))
        )
    })
}

#[test]
fn status_says_when_a_restart_is_safe() {
    let mut relays = Relays::start();
    assert_eq!(status_once_safe(&relays, 0)["safe_to_restart"], true);
    let dir = relays.node(0).dir.clone();

    relays.kill([2]);
    eventually(|| operator(&dir, "status --config node.toml").expect(0).contains("no, wait for tokyo-0"));
    operator(&dir, "status --config node.toml --wait 1").expect_failure("waiting for tokyo-0");
    operator(&relays.node(2).dir, "status --config node.toml").expect_failure("is the node running?");

    relays.restart([2]);
    let status = status_once_safe(&relays, 0);
    assert_eq!(status["peer_names"], json!(["frankfurt-0", "tokyo-0", "sao-paulo-0", "sydney-0"]));
}

#[test]
fn status_shows_what_repair_has_fetched_and_each_peers_lag() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    alice.set(&alice.group_with(&[]), "a", "1");
    relays.kill([0]);
    relays.wipe(0);
    relays.restart([0]);
    status_once_safe(&relays, 0);
    eventually(|| {
        let text = operator(&relays.node(0).dir, "status --config node.toml").expect(0);
        // A peer's row has a round trip and a lag.
        let peers = text.lines().filter(|row| row.contains(" up ") && row.matches(" ms").count() == 2);
        peers.count() == 4 && text.contains("done, ") && !text.contains(" 0 records fetched")
    });
}

#[test]
fn a_node_without_a_majority_is_alive_and_not_ready() {
    let mut relays = Relays::start();
    let admin = relays.node(0).config.listen.admin;
    let probes = || ["/alive", "/ready"].map(|path| get(admin, path)[9..12].to_owned());
    for (victim, left, expected) in [(4, 3, "200"), (3, 2, "200"), (2, 1, "503"), (1, 0, "503")] {
        relays.kill([victim]);
        relays.wait_until(|report| report.core.peers.iter().filter(|peer| peer.is_up).count() == left);
        assert_eq!(probes(), ["200", expected], "with {left} peers");
    }
    let metrics = get(admin, "/metrics");
    assert!(
        ["ready 0", "alive 1", "can_vote 1"]
            .iter()
            .all(|line| metrics.contains(&format!("\ntessellate_{line}\n")))
    );
    relays.restart([1, 2]);
    eventually(|| probes() == ["200", "200"]);
}

#[test]
fn readiness_and_metrics_follow_the_node() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    alice.set(&alice.group_with(&[]), "a", "1");
    let admin = relays.node(0).config.listen.admin;
    assert!(get(admin, "/ready").starts_with("HTTP/1.0 200"));
    assert!(get(admin, "/elsewhere").starts_with("HTTP/1.0 404"));
    let metrics = get(admin, "/metrics");
    assert!(
        metrics.contains("\ntessellate_ready 1\n")
            && metrics.contains("tessellate_peer_up{peer=\"tokyo-0\"} 1\n")
    );

    // After a reboot, two peers are too few to vouch for a disk.
    relays.kill([0, 1, 2]);
    relays.forget_memory(0);
    relays.restart([0]);
    relays.wait_until(|report| report.core.peers.iter().filter(|peer| peer.is_up).count() == 2);
    assert!(get(admin, "/ready").starts_with("HTTP/1.0 503"));
    relays.restart([1]);
    eventually(|| get(admin, "/ready").starts_with("HTTP/1.0 200"));
    eventually(|| get(admin, "/metrics").contains("\ntessellate_repaired 1\n"));
}

#[test]
fn a_scraper_on_the_private_network_gets_every_metric_that_an_alert_or_the_dashboard_names() {
    let bucket = Bucket::new();
    let relays = Relays::start_with(1, |node| {
        node.blobs = Some(bucket.settings.clone());
        node.listen.metrics = Some(SocketAddr::new([127, 0, 0, 2].into(), node.listen.admin.port()));
    });
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    alice.set(&group, "a", "1");
    alice.ok(&["group", "rotate", &group]);
    let scrape = |node: usize, path| get(relays.node(node).config.listen.metrics.unwrap(), path);
    assert!(scrape(0, "/status").starts_with("HTTP/1.0 404"));
    for histogram in ["save", "commit", "fsync"] {
        let count = |node| {
            let name = format!("tessellate_{histogram}_seconds_bucket{{le=\"30\"}} ");
            scrape(node, "/metrics").lines().find_map(|line| line.strip_prefix(&name)?.parse::<u64>().ok())
        };
        eventually(|| (0..5).any(|node| count(node) > Some(0)));
    }
    let (metrics, alerts) = (scrape(0, "/metrics"), include_str!("../../../../deploy/alerts.yml"));
    let dashboard: Value = serde_json::from_str(include_str!("../../../../deploy/dashboard.json")).unwrap();
    let texts = format!("{alerts} {dashboard} {}", include_str!("../../../../docs/operations.md"));
    let words = texts.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for name in words.filter(|word| word.starts_with("tessellate_")) {
        assert!(metrics.contains(&format!(" {} ", name.trim_end_matches("_bucket"))), "{name}");
    }
}

pub fn metric(relays: &Relays, node: usize, name: &str) -> Option<f64> {
    let page = get(relays.node(node).config.listen.admin, "/metrics");
    page.lines().find_map(|line| line.strip_prefix(&format!("tessellate_{name} "))?.parse().ok())
}

#[test]
fn a_slow_disk_and_its_headroom_show_in_the_metrics() {
    let relays = Relays::start();
    let value = |name: &str| metric(&relays, 0, name).unwrap();
    assert!(0.0 < value("disk_headroom_bytes") && value("disk_headroom_bytes") < value("disk_size_bytes"));
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    std::fs::write(relays.node(0).dir.join("faults.toml"), "sync_delay_ms = 800").unwrap();
    eventually(|| {
        alice.set(&group, "a", "1");
        value("fsync_seconds_count") > value("fsync_seconds_bucket{le=\"0.5\"}")
    });
    std::fs::write(relays.node(0).dir.join("faults.toml"), "sync_delay_ms = 3600000").unwrap();
    eventually(|| {
        alice.set(&group, "a", "2");
        value("sync_wait_seconds") > 2.0
    });
}

#[test]
fn no_restart_is_safe_beside_an_idle_node_whose_disk_is_stuck() {
    let relays = Relays::start();
    std::fs::write(relays.node(0).dir.join("faults.toml"), "sync_delay_ms = 3600000").unwrap();
    eventually(|| !relays.node(0).report().unwrap().is_ready());
    eventually(|| relays.node(1).report().unwrap().unready_peers == ["washington-0"]);
    eventually(|| {
        operator(&relays.node(0).dir, "status --config node.toml").expect(0).contains("finished no sync")
    });
}

#[test]
fn a_node_knows_what_has_happened_to_its_disk() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    let (data, backup) = (relays.node(0).data_dir(), relays.path("backup"));
    assert_eq!(relays.node(0).report().unwrap().boot, "first");
    let mut boot_after = |event: &dyn Fn(&Relays)| {
        relays.kill([0]);
        event(&relays);
        relays.restart([0]);
        alice.ok(&["group", "rotate", &group]);
        status_once_safe(&relays, 0)["boot"].take()
    };
    assert_eq!(boot_after(&|_| copy_folder(&data, &backup)), "current");
    assert_eq!(boot_after(&|relays| relays.forget_memory(0)), "unproven");
    assert_eq!(boot_after(&|_| copy_folder(&backup, &data)), "lost");
    assert_eq!(boot_after(&|_| {}), "current");
    assert_eq!(boot_after(&|relays| relays.wipe(0)), "lost");
    let spoil =
        |_: &Relays| files_under(&data).iter().for_each(|file| std::fs::write(file, noise(999)).unwrap());
    assert_eq!(boot_after(&spoil), "lost");
    assert!(data.join("damaged").exists());
}

#[test]
fn a_node_runs_once_and_only_on_its_own_disk() {
    let mut relays = Relays::start();
    let start = |relays: &Relays| {
        Outcome::of(tessellate().args(["node", "--config"]).arg(relays.node(0).config_path()))
    };
    start(&relays).expect_failure("in use by another process");
    let pid = std::fs::read_to_string(relays.node(0).dir.join("pid")).unwrap();
    assert_eq!(pid.trim(), relays.node(0).report().unwrap().pid.to_string());

    relays.user("alice");
    relays.kill([0, 1]);
    copy_folder(&relays.node(1).data_dir(), &relays.node(0).data_dir());
    start(&relays).expect_failure("belongs to another node");
}

#[test]
fn a_node_stops_cleanly_and_logs_json() {
    let mut relays = Relays::start_with(1, |config| config.log = LogFormat::Json);
    relays.signal(0, Signal::TERM);
    assert_eq!(relays.exit_code(0), Some(0));
    let log = std::fs::read_to_string(relays.log(0)).unwrap();
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(lines.last().unwrap()["message"], "stopped");
    relays.restart([0]);
    assert_eq!(status_once_safe(&relays, 0)["boot"], "current");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_told_to_stop_sends_its_devices_elsewhere() {
    let mut relays = Relays::start();
    let device = RawDevice::admitted(&relays).await;
    relays.signal(0, Signal::TERM);
    assert_eq!(device.refusal_of(encode(&ToRelay::Ping)).await, Some(Refusal::Draining));
    assert_eq!(relays.exit_code(0), Some(0));
}

#[test]
fn browsers_get_a_renewed_certificate_without_a_restart() {
    let mut relays = Relays::start();
    let address = relays.node(0).config.browsers.as_ref().unwrap().listen;
    assert!(is_challenged(TcpStream::connect(address).unwrap()));

    let node = &mut relays.cluster.nodes[0];
    let (chain, key) = (node.dir.join("chain.pem"), node.dir.join("key.pem"));
    node.config.browsers.as_mut().unwrap().tls =
        Some(CertificateFiles { chain: chain.clone(), key: key.clone() });
    node.save().unwrap();
    let renew = || {
        let pair = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        std::fs::write(&chain, pair.cert.pem()).unwrap();
        std::fs::write(&key, pair.signing_key.serialize_pem()).unwrap();
        pair.cert.der().clone()
    };
    let is_served = |certificate: &CertificateDer<'static>| {
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone()).unwrap();
        let config = ClientConfig::builder_with_provider(tessellate_trust::tls::provider());
        let config = config
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let tls = ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
        TcpStream::connect(address).is_ok_and(|socket| is_challenged(StreamOwned::new(tls, socket)))
    };
    let first = renew();
    relays.kill([0]);
    relays.restart([0]);
    eventually(|| is_served(&first));
    let expiry = rcgen::CertificateParams::default().not_after.unix_timestamp() as f64;
    assert_eq!(
        [0, 1].map(|node| metric(&relays, node, "certificate_expiry_timestamp_seconds")),
        [Some(expiry), None]
    );

    std::fs::write(&chain, "cut short").unwrap();
    eventually(|| std::fs::read_to_string(relays.log(0)).unwrap().contains("keeping the old certificate"));
    assert!(is_served(&first));
    let second = renew();
    eventually(|| is_served(&second));
    assert!(!is_served(&first));

    // As when a hook hands the key to the node's user a moment later: its size and time of writing stay the same.
    let errors = || std::fs::read_to_string(relays.log(0)).unwrap().matches("keeping the old").count();
    relays.signal(0, Signal::STOP);
    let (third, before) = (renew(), errors());
    let (secret, file) = (std::fs::read(&key).unwrap(), File::options().write(true).open(&key).unwrap());
    file.write_all_at(&vec![b'?'; secret.len()], 0).unwrap();
    let written = file.metadata().unwrap().modified().unwrap();
    relays.signal(0, Signal::CONT);
    eventually(|| errors() > before);
    relays.signal(0, Signal::STOP);
    file.write_all_at(&secret, 0).unwrap();
    file.set_modified(written).unwrap();
    relays.signal(0, Signal::CONT);
    eventually(|| is_served(&third));
}

#[test]
fn nothing_unencrypted_listens_on_a_public_address() {
    let mut relays = Relays::start();
    relays.kill(0..5);
    let path = relays.node(0).config_path();
    let text = std::fs::read_to_string(&path).unwrap();
    for (key, cause) in [("admin", "must be on loopback"), ("listen", "browsers need `tls")] {
        std::fs::write(&path, text.replace(&format!("{key} = \"127.0.0.1"), &format!("{key} = \"0.0.0.0")))
            .unwrap();
        Outcome::of(tessellate().args(["node", "--config"]).arg(&path)).expect_failure(cause);
    }
}

#[test]
fn a_temporary_cluster_deletes_its_own_files_and_no_others() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, mut up) = (folder.path().join("cluster"), tessellate());
    up.args(["cluster", "up", "--temporary", "--dir"]).arg(&dir);
    let mut running = up.stdout(Stdio::piped()).spawn().unwrap();
    let first_line = BufReader::new(running.stdout.take().unwrap()).lines().next();
    let second = Outcome::of(&mut up);
    kill_process(Pid::from_child(&running), Signal::INT).unwrap();
    assert!(running.wait().unwrap().success());
    assert_eq!(first_line.unwrap().unwrap(), "ready");
    second.expect_failure("would delete");
    assert!(!dir.exists());
}

#[test]
fn damage_found_while_running_starts_the_node_over() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    let value: String = noise(10_000).iter().map(|byte| format!("{byte:02x}")).collect();
    (0..10).for_each(|key| alice.set(&group, &key.to_string(), &value));
    eventually(|| relays.node(0).report().unwrap().stored_bytes > 200_000);
    relays.kill([0]);
    // Opening the store does not read records, so only the background check can find this.
    for file in files_under(&relays.node(0).data_dir().join("store/table/heap")) {
        File::options().write(true).open(file).unwrap().write_all_at(&noise(64), 1_000).unwrap();
    }
    relays.restart([0]);
    relays.wait_until(|report| {
        report.id.relay.index() != 0 || (report.boot == "lost" && report.core.is_repaired)
    });
    assert!(std::fs::read_to_string(relays.log(0)).unwrap().contains("starting over"));
    assert!(relays.node(0).report().unwrap().core.records_repaired >= 10);
}
