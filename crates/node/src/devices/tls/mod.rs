//! A device's TLS 1.3 connection. rustls shakes hands and derives every key, and this frames the records (RFC 8446, 5).
//!
//! A connection is used too rarely to stay in the processor's cache. In rustls a record follows pointers to two
//! kilobytes of it, and here it needs a few bytes that lie beside the socket. See `journal/the-lane.md`.

mod keys;
mod opening;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::{Result, anyhow, bail};
use aws_lc_rs::aead::LessSafeKey;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, ServerConfig};

use keys::Keys;
pub use opening::Opening;

const RECORD_BYTES: usize = 1 << 14;
const MOST_SEALED_BYTES: usize = RECORD_BYTES + 256;
const HEADER_BYTES: usize = 5;
/// AES-GCM allows a key 2^24.5 full records.
const RECORDS_PER_KEY: u64 = if cfg!(test) { 100 } else { 1 << 23 };
/// In a row, without data.
const MOST_IDLE_RECORDS: u8 = 32;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
/// The only handshake message that a device may still send. Its last byte says whether to answer with one.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];

pub struct Tls {
    outgoing: Keys,
    incoming: Keys,
    /// The start of a record.
    unfinished: Vec<u8>,
    /// How much of a [`KEY_UPDATE`] has come.
    update_bytes: u8,
    owes_update: bool,
    idle_records: u8,
    secrets: Box<KernelConnection<ServerConnectionData>>,
}

enum Failure {
    /// The device is told this.
    Alert(AlertDescription),
    /// It has sent an alert itself.
    HungUp,
}

pub fn for_devices(mut config: ServerConfig) -> Arc<ServerConfig> {
    config.enable_secret_extraction = true;
    Arc::new(config)
}

impl Tls {
    /// Takes the next bytes from the device, and may change them. Appends their data to `plaintext`.
    /// An error ends the connection. The data before it still counts, and `out` may then hold an alert.
    pub fn open(&mut self, bytes: &mut [u8], plaintext: &mut Vec<u8>, out: &mut Vec<u8>) -> Result<()> {
        let mut joined = std::mem::take(&mut self.unfinished);
        let was_empty = joined.is_empty();
        if !was_empty {
            joined.extend_from_slice(bytes);
        }
        let input = if was_empty { bytes } else { &mut joined[..] };
        match self.open_whole(input, plaintext) {
            Ok(used) => self.unfinished = if was_empty || used > 0 { input[used..].to_vec() } else { joined },
            Err(Failure::HungUp) => bail!("the device hung up"),
            Err(Failure::Alert(alert)) => {
                self.alert(alert, out)?;
                bail!("a record is wrong: {alert:?}");
            }
        }
        Ok(())
    }

    /// Appends records that hold a few bytes of `head`, and then `body`.
    pub fn seal(&mut self, head: &[u8], body: &[u8], out: &mut Vec<u8>) -> Result<()> {
        let (first, rest) = body.split_at(body.len().min(RECORD_BYTES - head.len()));
        let mut key = self.outgoing.expand();
        for parts in [[head, first]].into_iter().chain(rest.chunks(RECORD_BYTES).map(|part| [part, &[]])) {
            // However many updates were asked for, a device that does not read is owed only one.
            if std::mem::take(&mut self.owes_update) || self.outgoing.sequence >= RECORDS_PER_KEY {
                self.outgoing.seal(&key, [&KEY_UPDATE, &[]], HANDSHAKE, out)?;
                self.outgoing = Keys::new(self.secrets.update_tx_secret()?)?;
                key = self.outgoing.expand();
            }
            self.outgoing.seal(&key, parts, DATA, out)?;
        }
        Ok(())
    }

    pub fn close(&mut self, out: &mut Vec<u8>) -> Result<()> {
        self.alert(AlertDescription::CloseNotify, out)
    }

    fn alert(&mut self, alert: AlertDescription, out: &mut Vec<u8>) -> Result<()> {
        let level = if alert == AlertDescription::CloseNotify { 1 } else { 2 };
        self.outgoing.seal(&self.outgoing.expand(), [&[level, alert.into()], &[]], ALERT, out)
    }

    /// Returns how many bytes the whole records took.
    fn open_whole(&mut self, input: &mut [u8], plaintext: &mut Vec<u8>) -> Result<usize, Failure> {
        use AlertDescription::{BadRecordMac, RecordOverflow, UnexpectedMessage};
        let (mut used, mut key) = (0, None::<LessSafeKey>);
        while let Some((header, rest)) = input[used..].split_first_chunk_mut::<HEADER_BYTES>() {
            require(header[0] == DATA, UnexpectedMessage)?;
            require(body_bytes(header) <= MOST_SEALED_BYTES, RecordOverflow)?;
            let Some(sealed) = rest.get_mut(..body_bytes(header)) else { break };
            used += HEADER_BYTES + sealed.len();
            let expanded = key.get_or_insert_with(|| self.incoming.expand());
            let padded = self.incoming.open(expanded, header, sealed).ok_or(Failure::Alert(BadRecordMac))?;
            require(padded.len() <= RECORD_BYTES + 1, RecordOverflow)?;
            let end = padded.iter().rposition(|byte| *byte != 0).ok_or(Failure::Alert(UnexpectedMessage))?;
            let (content, kind) = (&padded[..end], padded[end]);
            self.idle_records = if kind == DATA && !content.is_empty() { 0 } else { self.idle_records + 1 };
            require(self.idle_records <= MOST_IDLE_RECORDS, UnexpectedMessage)?;
            match kind {
                DATA if self.update_bytes == 0 => plaintext.extend_from_slice(content),
                HANDSHAKE => {
                    self.take_update(content)?;
                    key = None;
                }
                ALERT => return Err(Failure::HungUp),
                _ => return Err(Failure::Alert(UnexpectedMessage)),
            }
        }
        Ok(used)
    }

    /// It may come in pieces, and must end with its record.
    fn take_update(&mut self, piece: &[u8]) -> Result<(), Failure> {
        use AlertDescription::{IllegalParameter, InternalError, UnexpectedMessage};
        let awaited = &KEY_UPDATE[self.update_bytes.into()..KEY_UPDATE.len() - 1];
        if !piece.is_empty() && awaited.starts_with(piece) {
            self.update_bytes += piece.len() as u8;
            return Ok(());
        }
        let Some(&[is_asking]) = piece.strip_prefix(awaited) else {
            return Err(Failure::Alert(UnexpectedMessage));
        };
        require(is_asking <= 1, IllegalParameter)?;
        self.owes_update |= is_asking == 1;
        self.update_bytes = 0;
        let next = self.secrets.update_rx_secret().map_err(|error| anyhow!(error)).and_then(Keys::new);
        self.incoming = next.map_err(|_| Failure::Alert(InternalError))?;
        Ok(())
    }
}

fn require(holds: bool, otherwise: AlertDescription) -> Result<(), Failure> {
    if holds { Ok(()) } else { Err(Failure::Alert(otherwise)) }
}

fn body_bytes(header: &[u8; HEADER_BYTES]) -> usize {
    u16::from_be_bytes([header[3], header[4]]).into()
}
