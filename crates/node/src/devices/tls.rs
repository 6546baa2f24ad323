//! A device's TLS connection. rustls does all of TLS; this lends it buffers, so that an idle connection keeps none.

use std::cell::RefCell;
use std::sync::Arc;

use anyhow::{Result, bail};
use rustls::ServerConfig;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, EncryptError, UnbufferedStatus, WriteTraffic,
};

const RECORD_BYTES: usize = 1 << 14;
/// A record's header, type and tag.
const OVERHEAD_BYTES: usize = 22;
/// A record, and a handshake message that spans records, are both far smaller.
const MAX_UNFINISHED_BYTES: usize = 96 << 10;

thread_local! {
    /// rustls takes a record's plaintext in one piece.
    static JOINED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub struct Tls {
    connection: UnbufferedServerConnection,
    /// The start of a record or of a handshake message. rustls must be shown it in every call until it is whole.
    unfinished: Vec<u8>,
}

type Writer<'a> = WriteTraffic<'a, ServerConnectionData>;

impl Tls {
    pub fn new(config: Arc<ServerConfig>) -> Result<Tls> {
        Ok(Tls { connection: UnbufferedServerConnection::new(config)?, unfinished: Vec::new() })
    }

    /// Takes the next bytes from the device, and may change them. Appends their data to `plaintext`, and any answer
    /// to `out`. An error ends the connection. The data before it still counts, and `out` may then hold an alert.
    pub fn open(&mut self, bytes: &mut [u8], plaintext: &mut Vec<u8>, out: &mut Vec<u8>) -> Result<()> {
        let mut joined = std::mem::take(&mut self.unfinished);
        let input = if joined.is_empty() {
            bytes
        } else {
            joined.extend_from_slice(bytes);
            &mut joined[..]
        };
        let rest = advance(&mut self.connection, input, plaintext, out, |_, _| ())?;
        if rest.len() > MAX_UNFINISHED_BYTES {
            bail!("a handshake message is too long");
        }
        self.unfinished = rest.to_vec();
        Ok(())
    }

    /// Appends records that hold a few bytes of `head`, and then `body`.
    pub fn seal(&mut self, head: &[u8], body: &[u8], out: &mut Vec<u8>) -> Result<()> {
        let (first, rest) = body.split_at(body.len().min(RECORD_BYTES - head.len()));
        JOINED.with_borrow_mut(|joined| {
            joined.clear();
            joined.extend_from_slice(head);
            joined.extend_from_slice(first);
            self.write(joined.len(), out, |writer, room| writer.encrypt(joined, room))
        })?;
        let mut records = rest.chunks(RECORD_BYTES);
        records
            .try_for_each(|record| self.write(record.len(), out, |writer, room| writer.encrypt(record, room)))
    }

    pub fn close(&mut self, out: &mut Vec<u8>) -> Result<()> {
        self.write(0, out, |writer, room| writer.queue_close_notify(room))
    }

    /// Appends one record with about this many bytes of data, after any update of keys that is due.
    fn write(
        &mut self,
        bytes: usize,
        out: &mut Vec<u8>,
        mut fill: impl FnMut(&mut Writer, &mut [u8]) -> Result<usize, EncryptError>,
    ) -> Result<()> {
        let mut outcome = Err(EncryptError::EncryptExhausted);
        advance(&mut self.connection, &mut self.unfinished, &mut Vec::new(), out, |mut writer, out| {
            let start = out.len();
            out.resize(start + bytes + OVERHEAD_BYTES, 0);
            outcome = fill(&mut writer, &mut out[start..]);
            if let Err(EncryptError::InsufficientSize(size)) = outcome {
                out.resize(start + size.required_size, 0);
                outcome = fill(&mut writer, &mut out[start..]);
            }
            out.truncate(start + *outcome.as_ref().unwrap_or(&0));
        })?;
        Ok(outcome.map(drop)?)
    }
}

/// Goes as far as `input` allows, and gives back what rustls still needs of it.
fn advance<'a>(
    connection: &mut UnbufferedServerConnection,
    mut input: &'a mut [u8],
    plaintext: &mut Vec<u8>,
    out: &mut Vec<u8>,
    write: impl FnOnce(Writer, &mut Vec<u8>),
) -> Result<&'a [u8]> {
    loop {
        let UnbufferedStatus { mut discard, state } = connection.process_tls_records(input);
        match state {
            Ok(ConnectionState::WriteTraffic(writer)) => {
                write(writer, out);
                return Ok(&input[discard..]);
            }
            Ok(ConnectionState::BlockedHandshake) => return Ok(&input[discard..]),
            Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    plaintext.extend_from_slice(record.payload);
                    discard += record.discard;
                }
            }
            Ok(ConnectionState::EncodeTlsData(data)) => encode(data, out)?,
            Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
            Ok(_) => bail!("the device hung up"),
            Err(error) => {
                while connection.wants_write()
                    && let Ok(ConnectionState::EncodeTlsData(alert)) =
                        connection.process_tls_records(&mut input[discard..]).state
                {
                    encode(alert, out)?;
                }
                return Err(error.into());
            }
        }
        input = &mut input[discard..];
    }
}

fn encode<T>(mut data: EncodeTlsData<'_, T>, out: &mut Vec<u8>) -> Result<()> {
    let start = out.len();
    if let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut []) {
        out.resize(start + size.required_size, 0);
        data.encode(&mut out[start..])?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use proptest::collection::vec;
    use proptest::prelude::*;
    use rustls::{AlertDescription, ClientConnection, Error};
    use tessellate_trust::tls::{SERVER_NAME, client_config, server_config};
    use tessellate_wire::SecretKey;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::devices::handshake::shake_hands;

    const REQUEST: &str = "GET / HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

    /// A device and its relay after their handshakes.
    fn pair(updates_keys_before_asking: bool) -> (ClientConnection, Tls) {
        let key = SecretKey::generate(&mut rand::SeedableRng::seed_from_u64(7));
        let mut device =
            ClientConnection::new(client_config(key.public()), SERVER_NAME.try_into().unwrap()).unwrap();
        device.set_buffer_limit(None);
        let (mut near, mut far) = tokio::io::duplex(4096);
        let dial = async {
            let (mut answer, mut has_asked) = (Vec::new(), false);
            while !answer.ends_with(b"\r\n\r\n") {
                if !device.is_handshaking() && !std::mem::replace(&mut has_asked, true) {
                    if updates_keys_before_asking {
                        device.refresh_traffic_keys().unwrap();
                    }
                    device.writer().write_all(REQUEST.as_bytes()).unwrap();
                }
                near.write_all(&sent_by(&mut device)).await.unwrap();
                let mut bytes = Vec::new();
                assert!(near.read_buf(&mut bytes).await.unwrap() > 0);
                answer.extend(hear(&mut device, &bytes).unwrap());
            }
            assert!(answer.starts_with(b"HTTP/1.1 101"));
        };
        let config = Some(Arc::new(server_config(tessellate_trust::tls::Identity::new(&key, &[]), None)));
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (relay, ()) = runtime
            .block_on(async { tokio::join!(async { shake_hands(&mut far, config).await.unwrap() }, dial) });
        (device, relay.unwrap())
    }

    fn sent_by(device: &mut ClientConnection) -> Vec<u8> {
        let mut bytes = Vec::new();
        while device.wants_write() {
            device.write_tls(&mut bytes).unwrap();
        }
        bytes
    }

    fn hear(device: &mut ClientConnection, mut bytes: &[u8]) -> Result<Vec<u8>, Error> {
        let mut heard = Vec::new();
        while !bytes.is_empty() {
            device.read_tls(&mut bytes).unwrap();
            device.process_new_packets()?;
            let _ = device.reader().read_to_end(&mut heard);
        }
        Ok(heard)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn data_passes_both_ways_through_key_updates_and_any_reads(
            is_update_early in any::<bool>(),
            steps in vec((0..40_000usize, any::<bool>(), 1..20_000usize), 1..8),
        ) {
            let (mut device, mut relay) = pair(is_update_early);
            for (length, updates, read_bytes) in steps {
                let body: Vec<u8> = (0..length).map(|nth| (nth % 251 / 2) as u8).collect();
                if updates {
                    device.refresh_traffic_keys().unwrap();
                }
                device.writer().write_all(&body).unwrap();
                let (mut opened, mut out, mut sealed) = (Vec::new(), Vec::new(), Vec::new());
                for read in sent_by(&mut device).chunks_mut(read_bytes.max(length / 50)) {
                    relay.open(read, &mut opened, &mut out).unwrap();
                    // Also while a record is unfinished.
                    relay.seal(b"between", &[], &mut out).unwrap();
                    sealed.extend_from_slice(b"between");
                }
                prop_assert_eq!(&opened, &body);
                prop_assert_eq!(relay.unfinished.capacity(), 0);
                relay.seal(b"head", &body, &mut out).unwrap();
                prop_assert_eq!(hear(&mut device, &out).unwrap(), [&sealed[..], b"head", &body[..]].concat());
            }
            let mut out = Vec::new();
            relay.close(&mut out).unwrap();
            device.read_tls(&mut &out[..]).unwrap();
            prop_assert!(device.process_new_packets().unwrap().peer_has_closed());
        }

        #[test]
        fn a_record_that_is_changed_or_repeated_gives_no_data_but_an_alert(at in 5..27usize, flip in 0..=255u8) {
            let (mut device, mut relay) = pair(false);
            device.writer().write_all(b"first").unwrap();
            let (mut record, mut opened, mut out) = (sent_by(&mut device), Vec::new(), Vec::new());
            if flip == 0 || at == 5 {
                relay.open(&mut record.clone(), &mut opened, &mut out).unwrap();
                prop_assert_eq!(std::mem::take(&mut opened), b"first");
            } else {
                record[at] ^= flip;
            }
            prop_assert!(relay.open(&mut record, &mut opened, &mut out).is_err() && opened.is_empty());
            prop_assert_eq!(hear(&mut device, &out), Err(Error::AlertReceived(AlertDescription::BadRecordMac)));
        }
    }

    #[test]
    fn what_comes_with_the_device_s_close_is_delivered() {
        let (mut device, mut relay) = pair(false);
        device.writer().write_all(b"last").unwrap();
        device.send_close_notify();
        let mut opened = Vec::new();
        assert!(relay.open(&mut sent_by(&mut device), &mut opened, &mut Vec::new()).is_err());
        assert_eq!(opened, b"last");
    }
}
