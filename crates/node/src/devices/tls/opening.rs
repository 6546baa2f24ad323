//! The handshake, which is all rustls's. It is shown one record at a time, so it never sees what follows its end.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use rustls::ServerConfig;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};

use super::{HEADER_BYTES, Keys, Tls, body_bytes};

/// A record, and a handshake message that spans records, are both far smaller.
const MAX_UNFINISHED_BYTES: usize = 96 << 10;

pub struct Opening {
    connection: UnbufferedServerConnection,
    received: Vec<u8>,
    /// So much of that is the start of a message. rustls must be shown it again until it is whole.
    shown: usize,
}

impl Opening {
    /// The configuration is from [`super::for_devices`].
    pub fn new(config: Arc<ServerConfig>) -> Result<Opening> {
        Ok(Opening { connection: UnbufferedServerConnection::new(config)?, received: Vec::new(), shown: 0 })
    }

    /// Takes the next bytes from the device, and appends any answer to `out`, or after an error any alert.
    /// Returns whether the handshake is over.
    pub fn take(&mut self, bytes: &[u8], out: &mut Vec<u8>) -> Result<bool> {
        self.received.extend_from_slice(bytes);
        while let Some(header) = self.received[self.shown..].first_chunk() {
            let end = self.shown + HEADER_BYTES + body_bytes(header);
            // A piece of one is enough to refuse a wrong header.
            let offered = end.min(self.received.len());
            let used = advance(&mut self.connection, &mut self.received[..offered], out)?;
            self.received.drain(..used);
            if offered < end {
                self.shown -= used;
                break;
            }
            self.shown = end - used;
            if !self.connection.is_handshaking() {
                return Ok(true);
            }
        }
        ensure!(self.received.len() <= MAX_UNFINISHED_BYTES, "a handshake message is too long");
        Ok(false)
    }

    /// Once the handshake is over. Any bytes that followed it are opened by the first call of [`Tls::open`].
    pub fn finish(self) -> Result<Tls> {
        ensure!(self.shown == 0, "a handshake message follows the last");
        let (keys, secrets) = self.connection.dangerous_into_kernel_connection()?;
        Ok(Tls {
            outgoing: Keys::new(keys.tx)?,
            incoming: Keys::new(keys.rx)?,
            unfinished: self.received,
            update_bytes: 0,
            owes_update: false,
            idle_records: 0,
            secrets: Box::new(secrets),
        })
    }
}

/// Goes as far as `input` allows, and returns how much of it rustls has done with.
fn advance(
    connection: &mut UnbufferedServerConnection,
    input: &mut [u8],
    out: &mut Vec<u8>,
) -> Result<usize> {
    let mut used = 0;
    loop {
        let UnbufferedStatus { discard, state } = connection.process_tls_records(&mut input[used..]);
        used += discard;
        match state {
            Ok(ConnectionState::WriteTraffic(_) | ConnectionState::BlockedHandshake) => return Ok(used),
            Ok(ConnectionState::EncodeTlsData(data)) => encode(data, out)?,
            Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
            Ok(_) => bail!("the device hung up"),
            Err(error) => {
                while connection.wants_write()
                    && let Ok(ConnectionState::EncodeTlsData(alert)) =
                        connection.process_tls_records(&mut input[used..]).state
                {
                    encode(alert, out)?;
                }
                return Err(error.into());
            }
        }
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
