use std::io::{Read, Write};

use proptest::collection::vec;
use proptest::prelude::*;
use rustls::{AlertDescription, ClientConfig, ClientConnection, Error};
use tessellate_trust::tls::{Pinned, SERVER_NAME, server_config};
use tessellate_wire::SecretKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::devices::handshake::shake_hands;

const REQUEST: &str = "GET / HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

fn pair(updates_keys_before_asking: bool) -> (ClientConnection, Tls) {
    pair_with(updates_keys_before_asking, false, None)
}

/// A device and its relay after their handshakes.
fn pair_with(
    updates_keys_before_asking: bool,
    wants_chacha: bool,
    record_bytes: Option<usize>,
) -> (ClientConnection, Tls) {
    let key = SecretKey::generate(&mut rand::SeedableRng::seed_from_u64(7));
    let mut provider = Arc::unwrap_or_clone(tessellate_trust::tls::provider());
    provider.cipher_suites.remove((!wants_chacha).into());
    let builder = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let pinned = Arc::new(Pinned::from(key.public()));
    let mut config =
        builder.unwrap().dangerous().with_custom_certificate_verifier(pinned).with_no_client_auth();
    config.max_fragment_size = record_bytes;
    let mut device = ClientConnection::new(config.into(), SERVER_NAME.try_into().unwrap()).unwrap();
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
    let config = Some(for_devices(server_config(tessellate_trust::tls::Identity::new(&key, &[]), None)));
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
        wants_chacha in any::<bool>(),
        record_bytes in proptest::option::of(32..200usize),
        steps in vec((0..40_000usize, any::<bool>(), 1..20_000usize), 1..8),
    ) {
        let (mut device, mut relay) = pair_with(is_update_early, wants_chacha, record_bytes);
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

/// What the relay makes of records that only the holder of the device's key could send.
fn answer_to(records: &[&[u8]]) -> (Vec<u8>, Result<Vec<u8>, Error>) {
    let (mut device, mut relay) = pair(false);
    let (mut forger, mut bytes) = (relay.incoming.clone(), Vec::new());
    let key = forger.expand();
    for (last, body) in records.iter().map(|record| record.split_last().unwrap()) {
        forger.seal(&key, [body, &[]], *last, &mut bytes).unwrap();
    }
    let (mut opened, mut out) = (Vec::new(), Vec::new());
    if relay.open(&mut bytes, &mut opened, &mut out).is_ok() {
        relay.seal(b"fine", &[], &mut out).unwrap();
    }
    (opened, hear(&mut device, &out))
}

#[test]
fn padding_and_a_key_update_in_pieces_are_understood() {
    let fine = Ok(b"fine".to_vec());
    assert_eq!(answer_to(&[b"a\0\x17\0\0", b"\x17", b"b\x17"]), (b"a\0b".to_vec(), fine.clone()));
    assert_eq!(answer_to(&[b"\x18\0\x16", b"\0\x01\x01\x16"]), (Vec::new(), fine));
}

#[test]
fn a_record_that_breaks_a_rule_ends_the_connection_with_its_alert() {
    use AlertDescription::*;
    let long = [vec![1; RECORD_BYTES + 1], vec![DATA]].concat();
    let cases: [(&[&[u8]], _); 10] = [
        (&[b"\0\0\0"], UnexpectedMessage),
        (&[b"\x01\x14"], UnexpectedMessage),
        (&[b"\x16"], UnexpectedMessage),
        (&[b"\x01\0\0\x01\0\x16"], UnexpectedMessage),
        (&[b"\x18\0\0\x01\0\x18\x16"], UnexpectedMessage),
        (&[b"\x18\0\x16", b"data\x17"], UnexpectedMessage),
        (&[b"\x18\0\0\x01\x02\x16"], IllegalParameter),
        (&[b"\x18\0\0\x01\0\x16", b"under the old key\x17"], BadRecordMac),
        (&[&long], RecordOverflow),
        (&[&b"\x17"[..]; MOST_IDLE_RECORDS as usize + 1], UnexpectedMessage),
    ];
    for (records, alert) in cases {
        assert_eq!(answer_to(records), (Vec::new(), Err(Error::AlertReceived(alert))), "{alert:?}");
    }
}

#[test]
fn a_bad_header_is_refused_before_its_body_has_come() {
    use AlertDescription::*;
    for (mut header, alert) in
        [(*b"\x17\x03\x03\x41\x01", RecordOverflow), (*b"\x14\x03\x03\0\x01", UnexpectedMessage)]
    {
        let ((mut device, mut relay), mut out) = (pair(false), Vec::new());
        assert!(relay.open(&mut header, &mut Vec::new(), &mut out).is_err());
        assert_eq!(hear(&mut device, &out), Err(Error::AlertReceived(alert)));
    }
}

#[test]
fn the_relay_changes_its_key_before_it_is_worn_out() {
    let ((mut device, mut relay), mut out) = (pair(false), Vec::new());
    for _ in 0..3 * RECORDS_PER_KEY {
        relay.seal(b"x", &[], &mut out).unwrap();
        assert!(relay.outgoing.sequence <= RECORDS_PER_KEY);
    }
    assert_eq!(hear(&mut device, &out).unwrap().len() as u64, 3 * RECORDS_PER_KEY);
}
