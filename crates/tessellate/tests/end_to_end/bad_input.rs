//! Bad input ends its own connection or command, with the cause, and nothing else.

use serde_json::json;
use tessellate_wire::device::{Hello, Interest, Request};
use tessellate_wire::limits::{MAX_FRAME_BYTES, MAX_RECORD_BYTES, PROTOCOL_VERSION};
use tessellate_wire::record::Kind;
use tessellate_wire::{Refusal, Topic, UserId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Home, Outcome, RawDevice, Relays, noise, soon, tessellate};

#[tokio::test]
async fn a_relay_turns_bad_devices_away_and_serves_on() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    alice.set(&group, "before", "1");
    let board = Topic::Board(group.parse().unwrap());
    let connect = || RawDevice::connect(&relays);

    let refusal = connect().await.refusal_of(vec![0xff; 100]).await;
    assert!(matches!(refusal, Some(Refusal::Malformed(_))), "{refusal:?}");
    let refusal = connect().await.refusal_of(vec![1; MAX_FRAME_BYTES + 1]).await;
    assert!(matches!(refusal, Some(Refusal::TooLarge { .. })), "{refusal:?}");

    type Spoil = fn(&mut Hello);
    let bad_greetings: [(Spoil, Refusal); 4] = [
        (|hello| hello.version += 1, Refusal::Version { supported: PROTOCOL_VERSION }),
        (|hello| hello.signature.0[0] ^= 1, Refusal::BadCredential),
        (|hello| hello.credential.user = UserId([3; 32]), Refusal::BadCredential),
        (|hello| hello.token = None, Refusal::NotAdmitted),
    ];
    for (spoil, expected) in bad_greetings {
        let mut device = connect().await;
        spoil(&mut device.hello);
        let greeting = device.greeting();
        assert_eq!(device.refusal_of(greeting).await, Some(expected));
    }

    let device = connect().await;
    let oversized =
        device.submit(Topic::Keys(device.hello.credential.user), Kind::Mail, &noise(MAX_RECORD_BYTES));
    let unauthorised = [
        device.submit(board, Kind::Edit, b"graffiti"),
        Request::Subscribe { topic: board, interest: Interest::Live, opening: None },
        Request::Fetch { topic: board, cursor: Default::default(), max_bytes: u32::MAX },
    ];
    let refusal = device.refusal_of_request(oversized).await;
    assert!(matches!(refusal, Some(Refusal::TooLarge { .. })), "{refusal:?}");
    let device = connect().await;
    let misplaced = device.submit(Topic::Keys(alice.user.parse().unwrap()), Kind::Mail, b"graffiti");
    let refusal = device.refusal_of_request(misplaced).await;
    assert!(
        matches!(&refusal, Some(Refusal::Malformed(cause)) if cause.contains("cannot put")),
        "{refusal:?}"
    );
    for request in unauthorised {
        let refusal = connect().await.refusal_of_request(request.clone()).await;
        assert!(matches!(refusal, Some(Refusal::NotMember { .. })), "{request:?} got {refusal:?}");
    }

    relays.wait_until_ready();
    alice.ok(&["board", "set", &group, "after", "2", "--relay", "washington"]);
    assert_eq!(alice.board(&group), json!({ "before": "1", "after": "2" }));
}

#[tokio::test]
async fn noise_on_a_nodes_ports_stops_nothing() {
    let mut relays = Relays::start();
    let listen = relays.node(0).config.listen.clone();
    let udp = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for length in [1, 40, 1300, 60_000] {
        udp.send_to(&noise(length), listen.trunks).await.unwrap();
        for address in [listen.devices.unwrap(), listen.admin] {
            let mut tcp = TcpStream::connect(address).await.unwrap();
            // The node may reset the connection at any of these steps.
            let _ = tcp.write_all(&noise(length)).await;
            let _ = tcp.shutdown().await;
            let _ = soon(tcp.read_to_end(&mut Vec::new())).await;
        }
    }
    relays.kill([3, 4]);
    let alice = relays.user("alice");
    alice.set(&alice.group_with(&[]), "a", "1");
}

#[test]
fn a_mistake_in_a_config_file_is_named_with_its_line() {
    let mut relays = Relays::start();
    relays.kill(0..5);
    let spoil = |path: &std::path::Path, start: &str, replacement: &str| {
        let text = std::fs::read_to_string(path).unwrap();
        let mut lines: Vec<_> = text.lines().collect();
        let index = lines.iter().position(|line| line.starts_with(start)).unwrap();
        lines[index] = replacement;
        let spoilt = path.with_file_name("spoilt.toml");
        std::fs::write(&spoilt, lines.join("\n")).unwrap();
        (spoilt.display().to_string(), format!("line {}", index + 1))
    };
    for (start, mistake) in
        [("number", "nubmer = 0"), ("trunks", "trunks = \"nowhere\""), ("keys", "keys = ")]
    {
        let (path, line) = spoil(&relays.node(0).config_path(), start, mistake);
        Outcome::of(tessellate().args(["node", "--config", &path])).expect_failure(&line);
    }
    let home = Home::empty(relays.path("alice"));
    for (start, mistake) in
        [("keys", "keys = [\"12\"]"), ("token", "token = \"x\""), ("version", "version = 9")]
    {
        let (path, line) = spoil(&relays.cluster.federation_path(), start, mistake);
        home.refused(&["init", "--federation", &path], &line);
    }
    home.refused(&["init", "--federation", "missing.toml"], "missing.toml");
    assert!(!home.path.exists());
}

#[test]
fn a_damaged_device_store_is_reported() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    std::fs::write(alice.path.join("device.sqlite"), noise(10_000)).unwrap();
    alice.refused(&["group", "list"], "not a database");
}
