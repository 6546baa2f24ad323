//! What a stranger sends to a node's port for devices: its handshakes, and TLS records once it has keys.

use std::io::Read;
use std::sync::{Arc, LazyLock, Mutex};

use aws_lc_rs::{aead, hkdf};
use futures_util::FutureExt;
use rand::SeedableRng;
use rustls::{ClientConnection, Error, KeyLog, ServerConfig};
use tessellate_node::handshakes::{Opening, Tls, for_devices, shake_hands};
use tessellate_trust::tls::{Identity, SERVER_NAME, client_config, server_config};
use tessellate_wire::{Rng, SecretKey};
use tokio::io::AsyncReadExt;

const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;

/// The steps of a script. Each is followed by a length and so many bytes, and any other step seals those as a record.
const UNSEALED: u8 = 1;
const NEXT_KEY: u8 = 2;
/// A record that the bytes bring to about the largest size.
const LARGE: u8 = 3;
const LARGE_BYTES: usize = (1 << 14) - 8;

static KEY: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::generate(&mut Rng::seed_from_u64(7)));
static RELAY: LazyLock<Arc<ServerConfig>> =
    LazyLock::new(|| for_devices(server_config(Identity::new(&KEY, &[]), None)));

pub fn openings() -> Vec<Vec<u8>> {
    let hello = sent_by(&mut device(Arc::default()));
    let body = &hello[5..];
    let in_pieces =
        body.chunks(60).flat_map(|piece| [&[HANDSHAKE, 3, 3, 0, piece.len() as u8], piece].concat());
    [hello.clone(), in_pieces.collect(), REQUEST.to_vec()].map(|bytes| [vec![9], bytes].concat()).into()
}

/// The first byte says where the first read ends. The rest goes to a port with TLS and to one without.
pub fn open(input: &[u8]) -> bool {
    let Some((&first_read, bytes)) = input.split_first() else { return false };
    let (early, late) = bytes.split_at(bytes.len().min(first_read.into()));
    let [with_tls, without] = [Some(RELAY.clone()), None].map(|config| {
        let mut socket = tokio::io::join(AsyncReadExt::chain(early, late), Vec::new());
        let outcome = shake_hands(&mut socket, config).now_or_never().expect("nothing waits");
        (outcome.is_ok(), socket.into_inner().1)
    });
    assert!(!with_tls.0, "a handshake has ended without the device's keys");
    assert_eq!(without.0, without.1.starts_with(b"HTTP/1.1 101"));
    without.0 || with_tls.1.first() == Some(&HANDSHAKE)
}

pub fn scripts() -> Vec<Vec<u8>> {
    let scripts: [&[(u8, &[u8])]; 4] = [
        &[(0, b"edit\x17"), (0, b"\x17"), (0, b"padded\x17\0\0\0")],
        &[(0, b"\x18\0\0\x01\x01\x16"), (NEXT_KEY, b""), (0, b"later\x17")],
        &[(0, b"\x18\0\x16"), (0, b"\0\x01\0\x16"), (NEXT_KEY, b""), (0, b"later\x17")],
        &[(LARGE, b"12345678\x17"), (UNSEALED, b"\x17\x03\x03\0\x20begun")],
    ];
    let encoded = |(step, bytes): &(u8, &[u8])| [&[*step, bytes.len() as u8], *bytes].concat();
    scripts.map(|steps| [6].into_iter().chain(steps.iter().flat_map(encoded)).collect()).into()
}

/// The first byte sets the size of reads, and the rest is a script for a device that has shaken hands.
pub fn play(input: &[u8]) -> bool {
    let Some((&read_bytes, script)) = input.split_first() else { return false };
    let (at_once, in_pieces) = (hear(script, usize::MAX), hear(script, usize::from(read_bytes) + 1));
    assert!(at_once == in_pieces, "the size of reads has changed the outcome");
    at_once.1
}

/// The data that the relay took, and whether it is still connected.
fn hear(script: &[u8], read_bytes: usize) -> (Vec<u8>, bool) {
    let (mut device, mut relay, secret) = connect();
    let (mut bytes, data) = follow(script, secret);
    let (mut taken, mut answer) = (Vec::new(), Vec::new());
    let is_open = bytes.chunks_mut(read_bytes).all(|read| relay.open(read, &mut taken, &mut answer).is_ok());
    assert!(data.starts_with(&taken), "the relay took data that was not sent");
    if is_open {
        relay.seal(b"fi", b"ne", &mut answer).unwrap();
    }
    match shown_to(&mut device, &answer) {
        Ok(heard) => assert_eq!(heard, if is_open { &b"fine"[..] } else { b"" }),
        Err(error) => assert!(!is_open && matches!(error, Error::AlertReceived(_)), "{error}"),
    }
    (taken, is_open)
}

/// What the script sends, and the data in its records.
fn follow(mut script: &[u8], mut secret: Vec<u8>) -> (Vec<u8>, Vec<u8>) {
    let (mut sent, mut data, mut sequence) = (Vec::new(), Vec::new(), 0);
    while let [step, length, rest @ ..] = script {
        let bytes;
        (bytes, script) = rest.split_at(rest.len().min((*length).into()));
        match *step {
            UNSEALED => sent.extend_from_slice(bytes),
            NEXT_KEY => (secret, sequence) = (expand(&secret, "traffic upd", 32), 0),
            _ => {
                let padded = [&vec![1; if *step == LARGE { LARGE_BYTES } else { 0 }], bytes].concat();
                if let Some(end) =
                    padded.iter().rposition(|byte| *byte != 0).filter(|end| padded[*end] == DATA)
                {
                    data.extend_from_slice(&padded[..end]);
                }
                sent.extend(seal(&secret, sequence, padded));
                sequence += 1;
            }
        }
    }
    (sent, data)
}

/// RFC 8446, 5.2. It shares no code with the relay's.
fn seal(secret: &[u8], sequence: u64, mut body: Vec<u8>) -> Vec<u8> {
    let key = aead::UnboundKey::new(&aead::AES_128_GCM, &expand(secret, "key", 16)).unwrap();
    let counted = &u128::from(sequence).to_be_bytes()[4..];
    let nonce: Vec<u8> = expand(secret, "iv", 12).iter().zip(counted).map(|(iv, count)| iv ^ count).collect();
    let [high, low] = (body.len() as u16 + 16).to_be_bytes();
    let (header, nonce) = ([DATA, 3, 3, high, low], aead::Nonce::try_assume_unique_for_key(&nonce).unwrap());
    aead::LessSafeKey::new(key).seal_in_place_append_tag(nonce, aead::Aad::from(header), &mut body).unwrap();
    [&header, &body[..]].concat()
}

/// RFC 8446, 7.1. No output here is longer than one hash, so each is the start of that.
fn expand(secret: &[u8], label: &str, bytes: u8) -> Vec<u8> {
    let info = [&[0, bytes, 6 + label.len() as u8][..], b"tls13 ", label.as_bytes(), &[0]];
    let (secret, mut out) = (hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, secret), [0; 32]);
    secret.expand(&info, hkdf::HKDF_SHA256).and_then(|output| output.fill(&mut out)).unwrap();
    out[..bytes.into()].to_vec()
}

#[derive(Debug, Default)]
struct DevicesSecret(Mutex<Vec<u8>>);

impl KeyLog for DevicesSecret {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        if label == "CLIENT_TRAFFIC_SECRET_0" {
            *self.0.lock().unwrap() = secret.to_vec();
        }
    }
}

fn device(secret: Arc<DevicesSecret>) -> ClientConnection {
    let mut config = Arc::unwrap_or_clone(client_config(KEY.public()));
    config.key_log = secret;
    ClientConnection::new(config.into(), SERVER_NAME.try_into().unwrap()).unwrap()
}

/// Both ends after their handshake, and the secret of the device's records.
fn connect() -> (ClientConnection, Tls, Vec<u8>) {
    let secret = Arc::<DevicesSecret>::default();
    let (mut device, mut opening) = (device(secret.clone()), Opening::new(RELAY.clone()).unwrap());
    let mut answer = Vec::new();
    while !opening.take(&sent_by(&mut device), &mut answer).unwrap() {
        shown_to(&mut device, &std::mem::take(&mut answer)).unwrap();
    }
    (device, opening.finish().unwrap(), std::mem::take(&mut secret.0.lock().unwrap()))
}

fn sent_by(device: &mut ClientConnection) -> Vec<u8> {
    let mut bytes = Vec::new();
    while device.wants_write() {
        device.write_tls(&mut bytes).unwrap();
    }
    bytes
}

fn shown_to(device: &mut ClientConnection, mut bytes: &[u8]) -> Result<Vec<u8>, Error> {
    let mut heard = Vec::new();
    while !bytes.is_empty() {
        device.read_tls(&mut bytes).unwrap();
        device.process_new_packets()?;
        _ = Read::read_to_end(&mut device.reader(), &mut heard);
    }
    Ok(heard)
}
