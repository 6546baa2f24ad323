//! Stores written by earlier releases, which every later one must open.
//!
//! For each release, add its archive with `KEEP_STORES=1 cargo test -p tessellate --test end_to_end this_releases_stores`.

use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use tessellate_node::cluster::ClusterNode;
use tessellate_node::files::FIRST_BOOT;
use tessellate_sdk::{Client, SqliteStorage};

use crate::harness::{Home, Relays, files_under, lay_out_stored_cluster, noise, set, soon};
use crate::users::{devices, link};

const ATTACHMENT_BYTES: usize = 2_000;
/// More than one record holds.
const BLOB_BYTES: usize = 70_000;

fn archives() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn tar(arguments: &[&str], archive: &Path, folder: &Path) {
    let status = Command::new("tar").arg("--file").arg(archive).args(arguments).current_dir(folder).status();
    assert!(status.unwrap().success());
}

fn start_relays(archive: Option<&Path>) -> Relays {
    let folder = tempfile::tempdir().unwrap();
    let cluster = lay_out_stored_cluster(&folder.path().join("relays"));
    if let Some(archive) = archive {
        tar(&["--extract", "--gzip"], archive, folder.path());
        cluster.nodes.iter().for_each(|node| std::fs::remove_file(node.dir.join(FIRST_BOOT)).unwrap());
    }
    Relays::run(cluster, folder)
}

#[test]
fn the_stores_of_every_release_open_and_work() {
    let archives = files_under(&archives());
    assert!(!archives.is_empty());
    archives.iter().for_each(|archive| check_stores(archive));
}

#[test]
fn this_releases_stores_open_and_work() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = if std::env::var_os("KEEP_STORES").is_some() { archives() } else { scratch.path().into() };
    let archive = folder.join(format!("stores-{}.tar.gz", env!("CARGO_PKG_VERSION")));
    write_stores(&archive);
    check_stores(&archive);
}

fn check_stores(archive: &Path) {
    let relays = start_relays(Some(archive));
    // A node that could not read its disk would set it aside and start empty.
    relays.cluster.nodes.iter().for_each(|node| assert_eq!(node.report().unwrap().boot, "unproven"));
    let [alice, bob] = ["alice", "bob"].map(|name| stored_home(&relays, name));
    let facts: Value = serde_json::from_slice(&std::fs::read(relays.path("facts.json")).unwrap()).unwrap();
    let [group, attachment] = ["group", "attachment"].map(|fact| facts[fact].as_str().unwrap());

    // Bob has not joined yet, so all that he reads comes from the relays' disks.
    assert_eq!(bob.board(group), json!({ "first epoch": "1", "last epoch": "2" }));
    // But for the epochs in which he seats the recovery keys that the release which wrote them has not.
    let mut status = bob.status(group);
    let [now, then] = [&status, &facts["status"]].map(|status| status["epoch"].as_u64().unwrap());
    assert!((then..=then + 2).contains(&now), "{status}");
    for field in ["epoch", "fingerprint"] {
        status[field] = facts["status"][field].clone();
    }
    assert_eq!(status, facts["status"]);
    assert_eq!(fetch(&relays, &bob, group, attachment), noise(ATTACHMENT_BYTES));

    alice.ok(&["sync"]);
    assert_eq!(bob.board(group), json!({ "first epoch": "1", "last epoch": "2", "in the outbox": "3" }));
    assert_eq!(bob.status(group)["title"], "Renamed offline");
    bob.ok(&["group", "rotate", group]);
    assert_eq!(alice.status(group), bob.status(group));

    if let Some(trimmed) = facts["trimmed"]["group"].as_str() {
        assert_eq!(bob.board(trimmed), facts["trimmed"]["board"]);
        assert_eq!(alice.board(trimmed), facts["trimmed"]["board"]);
    }
    if facts["blobs"].is_object() {
        check_blobs_and_revocation(&relays, &alice, &bob, &facts["blobs"]);
    }
    // So that the release which wrote them refuses them from now on.
    let format = std::fs::read_to_string(relays.node(0).data_dir().join("store/format")).unwrap();
    assert!(format.ends_with("5\n"), "{format}");
}

fn stored_home(relays: &Relays, name: &str) -> Home {
    std::fs::copy(relays.federation(), relays.path(name).join("federation.toml")).unwrap();
    Home::empty(relays.path(name))
}

fn fetch(relays: &Relays, reader: &Home, group: &str, attachment: &str) -> Vec<u8> {
    let fetched = relays.path(&format!("fetched-{attachment}"));
    reader.ok(&["attachment", "get", group, attachment, "--output", fetched.to_str().unwrap()]);
    std::fs::read(fetched).unwrap()
}

fn large_value(letter: char) -> String {
    letter.to_string().repeat(BLOB_BYTES)
}

/// Alice has synced, so what waited on her device is at the relays too.
fn check_blobs_and_revocation(relays: &Relays, alice: &Home, bob: &Home, facts: &Value) {
    let [group, saved, waiting] = ["group", "saved", "waiting"].map(|fact| facts[fact].as_str().unwrap());
    for reader in [bob, alice] {
        let expected = json!({ "saved": large_value('s'), "waiting": large_value('w'), "revoked": "kept" });
        assert!(reader.board(group) == expected);
        assert!(fetch(relays, reader, group, saved) == noise(BLOB_BYTES));
        assert!(fetch(relays, reader, group, waiting) == noise(BLOB_BYTES + 1));
    }
    assert_eq!(devices(alice, "revoked"), [facts["revoked"].as_str().unwrap()]);
    stored_home(relays, "stolen").refused(&["board", "set", group, "late", "1"], "has been revoked");
}

/// A board whose start is only in a snapshot, and whose last edits are by a writer that has been removed.
fn write_trimmed_board(relays: &Relays, author: &Home, reader: &Home) -> Value {
    let removed = relays.user("carol");
    let group = author.group_with(&[&removed]);
    let is_trimmed = |node: &ClusterNode| node.report().unwrap().core.records_trimmed > 0;
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let open = |home: &Home| Client::open(SqliteStorage::open(&home.path).unwrap(), relays.options(0));
        let clients = [author, &removed].map(|home| open(home).unwrap());
        let mut boards = Vec::new();
        for client in &clients {
            let group = client.group(group.parse().unwrap());
            soon(group.joined()).await.unwrap();
            boards.push(group.open_board().unwrap());
        }
        for key in (0..).take_while(|_| !relays.cluster.nodes.iter().all(is_trimmed)) {
            let board = &boards[key % 2];
            soon(board.saved(set(board, key, "trimmed or not"))).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
        for client in clients {
            client.close().await.unwrap();
        }
    });
    removed.set(&group, "last word", "kept");
    author.ok(&["group", "remove", &group, &removed.user]);
    author.ok(&["group", "add", &group, &reader.user]);
    json!({ "board": author.board(&group), "group": group })
}

/// A board with an edit and an attachment of several chunks, and an edit by a device that was then revoked.
fn write_blobs_and_revocation(relays: &Relays, author: &Home, reader: &Home) -> Value {
    let group = author.group_with(&[reader]);
    let stolen = link(relays, author, "stolen");
    stolen.set(&group, "revoked", "kept");
    let revoked = devices(&stolen, "this").remove(0);
    author.ok(&["device", "revoke", &revoked]);
    author.set(&group, "saved", &large_value('s'));
    std::fs::write(relays.path("file"), noise(BLOB_BYTES)).unwrap();
    let saved = author.ok(&["attachment", "add", &group, relays.path("file").to_str().unwrap()]);
    json!({ "group": group, "saved": saved, "revoked": revoked })
}

fn write_stores(archive: &Path) {
    let mut relays = start_relays(None);
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[]);
    alice.set(&group, "first epoch", "1");
    std::fs::write(relays.path("file"), noise(ATTACHMENT_BYTES)).unwrap();
    let attachment = alice.ok(&["attachment", "add", &group, relays.path("file").to_str().unwrap()]);
    alice.ok(&["group", "add", &group, &bob.user]);
    let trimmed = write_trimmed_board(&relays, &alice, &bob);
    let mut blobs = write_blobs_and_revocation(&relays, &alice, &bob);

    // A clean stop moves the log into the tables, and a kill does not, so the disks hold some of each.
    for node in 0..5 {
        relays.signal(node, Signal::TERM);
        assert_eq!(relays.exit_code(node), Some(0));
        relays.restart([node]);
        relays.wait_until_repaired();
    }
    alice.ok(&["group", "rotate", &group]);
    alice.set(&group, "last epoch", "2");
    let status = alice.status(&group);
    relays.kill(0..5);
    alice.unconfirmed(&["board", "set", &group, "in the outbox", "3"]);
    alice.unconfirmed(&["group", "rename", &group, "Renamed offline"]);
    let with_blobs = blobs["group"].as_str().unwrap().to_owned();
    alice.unconfirmed(&["board", "set", &with_blobs, "waiting", &large_value('w')]);
    std::fs::write(relays.path("file"), noise(BLOB_BYTES + 1)).unwrap();
    blobs["waiting"] =
        alice.unconfirmed(&["attachment", "add", &with_blobs, relays.path("file").to_str().unwrap()]).into();
    let facts = json!({ "group": group, "attachment": attachment, "status": status, "trimmed": trimmed, "blobs": blobs });
    std::fs::write(relays.path("facts.json"), facts.to_string()).unwrap();

    let disks: Vec<_> =
        relays.cluster.nodes.iter().map(|node| format!("relays/nodes/{}/data", node.name)).collect();
    let mut arguments = vec!["--create", "--gzip", "--sparse", "--owner=0", "--group=0", "facts.json"];
    arguments.extend(["alice/device.sqlite", "bob/device.sqlite", "stolen/device.sqlite"]);
    arguments.extend(disks.iter().map(String::as_str));
    tar(&arguments, archive, &relays.path(""));
}
