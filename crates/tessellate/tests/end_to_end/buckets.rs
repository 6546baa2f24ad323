//! Attachments in object storage. `scripts/test` runs these with a folder, and again with an S3 server.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

use tessellate_node::Report;
use tessellate_node::config::Blobs;
use tessellate_relay::BucketStatus;

use crate::federation::{free_address, seat};
use crate::harness::{Bucket, Home, Outcome, Relays, eventually, noise, operator, tessellate};

/// Two objects.
const SIZE: usize = 3 << 20;

fn status(report: &Report) -> &BucketStatus {
    report.core.bucket.as_ref().unwrap()
}

fn start() -> (Bucket, Relays, Home, String) {
    let bucket = Bucket::new();
    let relays = Relays::start_with(1, |config| config.blobs = Some(bucket.settings.clone()));
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    (bucket, relays, alice, group)
}

fn attach(relays: &Relays, author: &Home, group: &str) -> String {
    std::fs::write(relays.path("picture"), noise(SIZE)).unwrap();
    author.ok(&["attachment", "add", group, relays.path("picture").to_str().unwrap()])
}

fn await_upload(relays: &mut Relays) {
    relays.wait_until(|report| {
        status(report).uploaded_bytes > SIZE as u64 && status(report).waiting_blobs == 0
    });
}

fn restart_all(relays: &mut Relays) {
    relays.kill(0..5);
    relays.restart(0..5);
    relays.wait_until_ready();
}

fn read_as_newcomer(relays: &Relays, admin: &Home, group: &str, id: &str, name: &str) {
    let (reader, copy) = (relays.user(name), relays.path(&format!("{name}'s copy")));
    admin.ok(&["group", "add", group, &reader.user]);
    reader.ok(&["attachment", "get", group, id, "--output", copy.to_str().unwrap()]);
    assert!(std::fs::read(copy).unwrap() == noise(SIZE));
}

#[test]
fn an_attachment_waits_out_an_outage_is_read_from_the_bucket_and_is_erased_there() {
    let (bucket, mut relays, alice, group) = start();
    let id = bucket.while_away(|| {
        let id = attach(&relays, &alice, &group);
        restart_all(&mut relays);
        relays.wait_until(|report| status(report).is_failing && status(report).waiting_blobs == 1);
        alice.set(&group, "title", "saved meanwhile");
        let shown = || operator(&relays.node(0).dir, "status --config node.toml").expect(0);
        eventually(|| shown().contains("its bucket fails"));
        id
    });
    await_upload(&mut relays);
    restart_all(&mut relays);
    read_as_newcomer(&relays, &alice, &group, &id, "bob");

    assert!(bucket.names().len() >= 10);
    alice.ok(&["group", "delete", &group]);
    eventually(|| bucket.names().is_empty());
}

#[test]
fn nodes_that_first_start_while_their_bucket_is_away_fill_it_once_it_is_back() {
    let bucket = Bucket::new();
    let mut relays = bucket.while_away(|| {
        let relays = Relays::start_with(1, |config| config.blobs = Some(bucket.settings.clone()));
        let alice = relays.user("alice");
        attach(&relays, &alice, &alice.group_with(&[]));
        relays
    });
    await_upload(&mut relays);
    assert!(bucket.names().len() >= 10);
}

fn check(blobs: Blobs) -> Outcome {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = tessellate_node::cluster::Layout::local(1).unwrap().create(folder.path()).unwrap();
    let node = &mut cluster.nodes[0];
    node.config.blobs = Some(blobs);
    node.save().unwrap();
    Outcome::of(tessellate().args(["node", "--check", "--config"]).arg(node.config_path()))
}

#[test]
fn a_mount_point_is_refused_as_a_bucket() {
    check(Blobs { url: "file:///dev/shm".into(), ..Bucket::new().settings })
        .expect_failure("is a mount point");
}

/// A service with one object and no call to delete many. Returns its endpoint.
fn serve_one_object(version: &'static str, status_of_old_version: u16) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (mut key, mut content) = (String::new(), String::new());
        for stream in listener.incoming().flatten() {
            let mut reader = BufReader::new(&stream);
            let head = Vec::from_iter(
                (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()),
            );
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            let body = std::io::read_to_string(reader.take(length.unwrap_or(0))).unwrap();
            let (code, answer) = match Vec::from_iter(head[0].split(' '))[..2] {
                ["PUT", path] => {
                    (key, content) = (path.trim_start_matches("/bucket/").into(), body);
                    (200, String::new())
                }
                ["GET", path] if path.contains("versionId") => (status_of_old_version, content.clone()),
                ["GET", path] if path.contains('?') => (
                    200,
                    format!(
                        "<ListBucketResult><Contents><Key>{key}</Key><Size>1</Size>\
                     <LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>"
                    ),
                ),
                ["GET", _] => (200, content.clone()),
                ["DELETE", _] => (204, String::new()),
                _ => (400, String::new()),
            };
            let headers =
                format!("etag: 1\r\nx-amz-version-id: {version}\r\ncontent-length: {}", answer.len());
            _ = write!(&stream, "HTTP/1.1 {code} -\r\nconnection: close\r\n{headers}\r\n\r\n{answer}");
        }
    });
    endpoint
}

#[test]
fn a_bucket_needs_no_call_to_delete_many_objects_and_must_keep_no_versions() {
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().join("keys");
    std::fs::write(&keys, "aws_access_key_id = a\naws_secret_access_key = b").unwrap();
    let check_with = |version, status| {
        let (endpoint, credentials_file) = (Some(serve_one_object(version, status)), Some(keys.clone()));
        check(Blobs { url: "s3://bucket".into(), endpoint, region: None, credentials_file, cache_mib: 64 })
    };
    check_with("null", 200).expect(0);
    [200, 403].into_iter().for_each(|status| check_with("1", status).expect_failure("keeps versions"));
    check_with("1", 404).expect(0);
}

#[test]
fn a_lost_object_and_a_damaged_one_are_repaired() {
    let (bucket, mut relays, alice, group) = start();
    attach(&relays, &alice, &group);
    await_upload(&mut relays);
    let names = bucket.names();
    let contents = || [0, 1].map(|index| bucket.get(&names[index]));
    let sound = contents();
    bucket.delete(&names[0]);
    bucket.put(&names[1], sound[1][1..].into());
    restart_all(&mut relays);
    eventually(|| bucket.names().contains(&names[0]) && contents() == sound);
}

#[test]
fn a_node_that_takes_over_a_shard_copies_no_object() {
    let (bucket, mut relays, alice, group) = start();
    attach(&relays, &alice, &group);
    await_upload(&mut relays);
    // With no other source, it does not matter how long the old node takes to call.
    relays.kill(1..5);
    let line =
        format!("replace-node {} --unchecked --number 0 --node {}", seat("washington"), free_address());
    operator(&relays.cluster.dir, &line).expect(0);
    let (line, dir) =
        (format!("init-node {} --number 1 --dir heir", seat("washington")), relays.cluster.dir.join("heir"));
    operator(&relays.cluster.dir, &line).expect(0);
    let (path, without) =
        (dir.join("node.toml"), tessellate_node::NodeFile::load(&dir.join("node.toml")).unwrap());
    tessellate_node::NodeFile { blobs: Some(bucket.settings.clone()), ..without.clone() }
        .save(&path)
        .unwrap();
    let heir = relays.adopt(dir);
    relays.wait_until(|report| report.id.number == 0 || report.core.records_copied > 0);
    relays.restart(1..5);
    assert_eq!(relays.exit_code(0), Some(0));
    relays.wait_until(|report| {
        let BucketStatus { uploaded_bytes, downloaded_bytes, waiting_blobs, .. } = *status(report);
        // The others may have been killed before their rows were synced, and then upload again.
        assert!(report.id.number == 0 || uploaded_bytes == 0, "the heir has written objects");
        assert_eq!(downloaded_bytes, 0, "{} has read objects", report.name);
        report.core.is_repaired && waiting_blobs == 0
    });

    relays.kill([heir]);
    without.save(&path).unwrap();
    Outcome::of(tessellate().args(["node", "--config"]).arg(path)).expect_failure("needs its `[blobs]`");
}

#[test]
fn a_node_refuses_a_restart_that_its_buckets_settings_would_not_survive() {
    let (bucket, mut relays, alice, group) = start();
    attach(&relays, &alice, &group);
    await_upload(&mut relays);
    let dir = &relays.node(0).dir;
    let without_credentials = Blobs {
        url: "s3://bucket".into(),
        endpoint: Some(format!("http://{}", free_address())),
        credentials_file: Some("mistyped.keys".into()),
        ..bucket.settings.clone()
    };
    for (blobs, cause) in [(None, "needs its `[blobs]`"), (Some(without_credentials), "mistyped.keys")] {
        let path = dir.join("node.toml");
        tessellate_node::NodeFile { blobs, ..tessellate_node::NodeFile::load(&path).unwrap() }
            .save(&path)
            .unwrap();
        Outcome::of(tessellate().args(["node", "--check", "--config"]).arg(path)).expect_failure(cause);
        operator(dir, "rolling-restart --config node.toml").expect_failure(cause);
    }
}
