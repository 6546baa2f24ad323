//! TLS 1.3 records (RFC 8446, section 5) for a connection whose handshake rustls has done.
//!
//! rustls would copy each record, and reach through kilobytes of state that a gateway never has in the processor's
//! cache. Here records are sealed and opened where they lie. rustls still derives every key.

use aws_lc_rs::aead::{self, Aad, LessSafeKey, UnboundKey};
use rustls::crypto::cipher::{Iv, Nonce, make_tls13_aad};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::{ConnectionTrafficSecrets, Error};

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
/// With its type and any padding.
const MAX_SEALED_BYTES: usize = MAX_PLAINTEXT_BYTES + 1 + TAG_BYTES;
/// Half of what AES-GCM is safe for.
const RECORDS_PER_KEY: u64 = 1 << 23;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
const CLOSE_NOTIFY: &[u8] = &[1, 0];
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const KEY_UPDATE_REQUEST: &[u8] = &[24, 0, 0, 1, 1];

pub struct Tls {
    sealing: Key,
    opening: Key,
    /// The other side has asked for a new key. However often it asks, that costs one record with the next write.
    owes_update: bool,
    schedule: Box<KernelConnection<ServerConnectionData>>,
}

struct Key {
    cipher: LessSafeKey,
    iv: Iv,
    records: u64,
}

impl Tls {
    pub fn after(handshake: UnbufferedServerConnection) -> Result<Tls, Error> {
        let (secrets, schedule) = handshake.dangerous_into_kernel_connection()?;
        let (sealing, opening) = (Key::new(secrets.tx)?, Key::new(secrets.rx)?);
        Ok(Tls { sealing, opening, owes_update: false, schedule: Box::new(schedule) })
    }

    /// Appends records that hold a few bytes of `head`, and then `body`.
    pub fn seal(&mut self, mut head: &[u8], mut body: &[u8], out: &mut Vec<u8>) {
        while !(head.is_empty() && body.is_empty()) {
            if std::mem::take(&mut self.owes_update) || self.sealing.records >= RECORDS_PER_KEY {
                self.sealing.seal(HANDSHAKE, KEY_UPDATE, &[], out);
                self.sealing = self.schedule.update_tx_secret().and_then(Key::new).expect("it is TLS 1.3");
            }
            let part;
            (part, body) = body.split_at(body.len().min(MAX_PLAINTEXT_BYTES - head.len()));
            self.sealing.seal(DATA, std::mem::take(&mut head), part, out);
        }
    }

    pub fn close(&mut self, out: &mut Vec<u8>) {
        self.sealing.seal(ALERT, CLOSE_NOTIFY, &[], out);
    }

    /// Takes a record off the front of `input` if all of it is there, and gives its data.
    /// An error ends the connection, and any alert is one.
    pub fn open<'a>(&mut self, input: &mut &'a mut [u8]) -> Result<Option<&'a mut [u8]>, Error> {
        let Some(&header @ [_, _, _, high, low]) = input.first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let length = u16::from_be_bytes([high, low]).into();
        if header != make_tls13_aad(length) || length > MAX_SEALED_BYTES {
            return Err(Error::DecryptError);
        }
        let Some(record) = input.split_off_mut(..HEADER_BYTES + length) else { return Ok(None) };
        let nonce = self.opening.next_nonce();
        let opened = self.opening.cipher.open_in_place(nonce, Aad::from(header), &mut record[HEADER_BYTES..]);
        let padded = opened.map_err(|_| Error::DecryptError)?;
        let end = padded.iter().rposition(|byte| *byte != 0).ok_or(Error::DecryptError)?;
        match (padded[end], &padded[..end]) {
            (DATA, _) => Ok(Some(&mut padded[..end])),
            (HANDSHAKE, message @ (KEY_UPDATE | KEY_UPDATE_REQUEST)) => {
                self.owes_update |= message == KEY_UPDATE_REQUEST;
                self.opening = Key::new(self.schedule.update_rx_secret()?)?;
                Ok(Some(&mut []))
            }
            _ => Err(Error::DecryptError),
        }
    }
}

impl Key {
    fn new((records, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Key, Error> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(Error::General("a cipher that this node does not offer".into())),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(|_| Error::EncryptError)?;
        Ok(Key { cipher: LessSafeKey::new(key), iv, records })
    }

    fn next_nonce(&mut self) -> aead::Nonce {
        self.records += 1;
        aead::Nonce::assume_unique_for_key(Nonce::new(&self.iv, self.records - 1).0)
    }

    fn seal(&mut self, kind: u8, head: &[u8], body: &[u8], out: &mut Vec<u8>) {
        let (length, nonce) = (head.len() + body.len() + 1 + TAG_BYTES, self.next_nonce());
        let (header, start) = (make_tls13_aad(length), out.len() + HEADER_BYTES);
        out.reserve(HEADER_BYTES + length);
        [&header, head, body, &[kind]].into_iter().for_each(|part| out.extend_from_slice(part));
        let tag = self.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), &mut out[start..]);
        out.extend_from_slice(tag.expect("a record is far below the cipher's limit").as_ref());
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::Arc;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use rustls::{ClientConnection, ServerConfig};
    use tessellate_trust::tls::{SERVER_NAME, client_config, server_config};
    use tessellate_wire::SecretKey;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::devices::handshake::shake_hands;

    const REQUEST: &str = "GET / HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

    /// rustls as a device that uses the cipher at this index, and this module as its relay.
    fn pair(cipher: usize) -> (ClientConnection, Tls) {
        let key = SecretKey::generate(&mut rand::SeedableRng::seed_from_u64(7));
        let mut config: ServerConfig = server_config(&key, None);
        if cipher > 0 {
            let mut provider = (**config.crypto_provider()).clone();
            provider.cipher_suites.drain(..cipher);
            let builder = ServerConfig::builder_with_provider(provider.into());
            let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
            config = builder.with_no_client_auth().with_cert_resolver(config.cert_resolver);
        }
        config.enable_secret_extraction = true;
        let mut device =
            ClientConnection::new(client_config(key.public()), SERVER_NAME.try_into().unwrap()).unwrap();
        device.set_buffer_limit(None);
        device.writer().write_all(REQUEST.as_bytes()).unwrap();
        let (mut near, mut far) = tokio::io::duplex(4096);
        let dial = async {
            let mut answer = Vec::new();
            while !answer.ends_with(b"\r\n\r\n") {
                near.write_all(&sent_by(&mut device)).await.unwrap();
                let mut bytes = Vec::new();
                assert!(near.read_buf(&mut bytes).await.unwrap() > 0);
                answer.extend(hear(&mut device, &bytes));
            }
            assert!(answer.starts_with(b"HTTP/1.1 101"));
        };
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (relay, ()) = runtime.block_on(async {
            tokio::join!(async { shake_hands(&mut far, Some(Arc::new(config))).await.unwrap() }, dial)
        });
        (device, relay.unwrap())
    }

    fn sent_by(device: &mut ClientConnection) -> Vec<u8> {
        let mut bytes = Vec::new();
        while device.wants_write() {
            device.write_tls(&mut bytes).unwrap();
        }
        bytes
    }

    fn hear(device: &mut ClientConnection, mut bytes: &[u8]) -> Vec<u8> {
        let mut heard = Vec::new();
        while !bytes.is_empty() {
            device.read_tls(&mut bytes).unwrap();
            device.process_new_packets().unwrap();
            let _ = device.reader().read_to_end(&mut heard);
        }
        heard
    }

    fn open_all(relay: &mut Tls, mut bytes: &mut [u8]) -> Result<Vec<u8>, Error> {
        let mut data = Vec::new();
        while let Some(more) = relay.open(&mut bytes)? {
            data.extend_from_slice(more);
        }
        Ok(data)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn rustls_and_this_understand_each_other_through_key_updates(
            cipher in 0..2usize,
            steps in vec((0..40_000usize, any::<bool>()), 1..8),
        ) {
            let (mut device, mut relay) = pair(cipher);
            for (length, updates) in steps {
                let body: Vec<u8> = (0..length).map(|nth| (nth % 251 / 2) as u8).collect();
                if updates {
                    device.refresh_traffic_keys().unwrap();
                }
                device.writer().write_all(&body).unwrap();
                prop_assert_eq!(&open_all(&mut relay, &mut sent_by(&mut device)).unwrap(), &body);
                let (mut out, records) = (Vec::new(), relay.sealing.records);
                relay.seal(b"head", &body, &mut out);
                prop_assert_eq!(hear(&mut device, &out), [b"head", &body[..]].concat());
                prop_assert_eq!(relay.sealing.records - if updates { 0 } else { records }, (length as u64 + 4).div_ceil(1 << 14));
            }
            let mut out = Vec::new();
            relay.close(&mut out);
            device.read_tls(&mut &out[..]).unwrap();
            prop_assert!(device.process_new_packets().unwrap().peer_has_closed());
        }

        #[test]
        fn a_record_that_is_changed_or_repeated_gives_no_data(at in 0..27usize, flip in 1..=255u8) {
            let (mut device, mut relay) = pair(0);
            device.writer().write_all(b"first").unwrap();
            let mut first = sent_by(&mut device);
            prop_assert_eq!(open_all(&mut relay, &mut first.clone()).unwrap(), b"first");
            prop_assert!(open_all(&mut relay, &mut first).is_err());

            let (mut device, mut relay) = pair(0);
            device.writer().write_all(b"first").unwrap();
            let mut changed = sent_by(&mut device);
            changed[at] ^= flip;
            prop_assert!(open_all(&mut relay, &mut changed).unwrap_or_default().is_empty());
        }
    }

    #[test]
    fn a_key_is_replaced_before_it_wears_out() {
        let (_, mut relay) = pair(0);
        relay.sealing.records = RECORDS_PER_KEY - 1;
        (0..2).for_each(|_| relay.seal(b"head", &[], &mut Vec::new()));
        assert_eq!(relay.sealing.records, 1);
    }
}
