//! Bad input ends its own connection or command, with the cause, and nothing else.

use futures_util::{SinkExt, StreamExt};
use serde_json::json;
use tessellate_wire::crypto::Seed;
use tessellate_wire::device::{Hello, Interest, Request, ToDevice, ToRelay};
use tessellate_wire::identity::{Credential, SessionProof};
use tessellate_wire::limits::{MAX_FRAME_BYTES, MAX_RECORD_BYTES, PROTOCOL_VERSION};
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{DeviceId, Refusal, SecretKey, StreamId, Topic, UserId, codec, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;

use crate::harness::{Home, Outcome, Relays, Socket, dial, noise, soon, tessellate};

/// A hand-driven connection to the first relay.
struct RawDevice {
    socket: Socket,
    key: SecretKey,
    hello: Hello,
}

impl RawDevice {
    async fn connect(relays: &Relays) -> RawDevice {
        let (node, file) = (relays.node(0), &relays.cluster.federation);
        let mut socket = dial(&file.charter.federation, node.id).await.unwrap();
        let first = socket.next().await.unwrap().unwrap().into_data();
        let Ok((ToDevice::Challenge { challenge, .. }, _)) = codec::decode_first(&first) else {
            panic!("no challenge")
        };

        let key = SecretKey::from(Seed([7; 32]));
        let hello = Hello {
            version: PROTOCOL_VERSION,
            credential: Credential::issue(&Seed([8; 32]).into(), DeviceId(key.public().0)),
            signature: key.sign(&SessionProof { relay: node.id.relay, challenge }),
            token: file.token.clone(),
            edition: file.charter.federation.edition(),
        };
        RawDevice { socket, key, hello }
    }

    fn greeting(&self) -> Vec<u8> {
        encode(&ToRelay::Hello(Box::new(self.hello.clone())))
    }

    fn submit(&self, topic: Topic, kind: Kind, body: &[u8]) -> Request {
        let author = DeviceId(self.key.public().0);
        let header = Header { kind, epoch: 0, author, stream: StreamId([0; 8]), sequence: 0 };
        let record = Record::author(&topic, header, body, &self.key);
        Request::Submit { topic, records: [record.as_slice()].into_iter().collect(), resend: true }
    }

    /// `None` if the relay hangs up without saying why.
    async fn refusal_of(mut self, frame: Vec<u8>) -> Option<Refusal> {
        // The relay may hang up before a large frame is out.
        let _ = self.socket.send(Message::binary(frame)).await;
        while let Some(Ok(Message::Binary(frame))) = soon(self.socket.next()).await {
            for message in codec::messages(&frame) {
                if let ToDevice::Goodbye(refusal) | ToDevice::Refused { refusal, .. } = message.unwrap() {
                    return Some(refusal);
                }
            }
        }
        None
    }

    async fn refusal_of_request(self, request: Request) -> Option<Refusal> {
        let frame = [self.greeting(), encode(&ToRelay::Request(request))].concat();
        self.refusal_of(frame).await
    }
}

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
        Request::Subscribe { topic: board, interest: Interest::Live },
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
