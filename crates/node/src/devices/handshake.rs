//! A device's TLS and WebSocket handshakes. They leave nothing buffered, since a client may not send until it has the answer.

use std::io::{self, Read, Write};
use std::sync::Arc;

use anyhow::{Result, anyhow, bail, ensure};
use rustls::ServerConfig;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_tungstenite::tungstenite;

use super::tls::Tls;

/// Of a flight of TLS messages, and of the request.
const MAX_BYTES: usize = 64 << 10;
const READ_BYTES: usize = 2 << 10;

/// The configuration must allow its secrets to be extracted.
pub async fn shake_hands(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    config: Option<Arc<ServerConfig>>,
) -> Result<Option<Tls>> {
    let mut handshake = config.map(UnbufferedServerConnection::new).transpose()?;
    let (mut received, mut request) = (Vec::new(), Vec::new());
    while !is_whole(&request) {
        received.reserve(READ_BYTES);
        ensure!(received.len().max(request.len()) < MAX_BYTES, "the handshake is too long");
        ensure!(socket.read_buf(&mut received).await? > 0, "the device hung up");
        match &mut handshake {
            None => request.append(&mut received),
            Some(handshake) => {
                let mut answer = Vec::new();
                let outcome = advance(handshake, &mut received, &mut request, &mut answer);
                socket.write_all(&answer).await?;
                outcome?;
            }
        }
    }
    ensure!(received.is_empty(), "the device did not wait for the answer");
    let (mut tls, mut answer) = (handshake.map(Tls::after).transpose()?, upgrade(&request)?);
    if let Some(tls) = &mut tls {
        tls.seal(&[], &std::mem::take(&mut answer), &mut answer);
    }
    socket.write_all(&answer).await?;
    Ok(tls)
}

fn is_whole(request: &[u8]) -> bool {
    request.ends_with(b"\n\r\n") || request.ends_with(b"\n\n")
}

/// Goes as far as `received` allows. After an error `answer` holds the alert.
fn advance(
    handshake: &mut UnbufferedServerConnection,
    received: &mut Vec<u8>,
    plaintext: &mut Vec<u8>,
    answer: &mut Vec<u8>,
) -> Result<()> {
    loop {
        let UnbufferedStatus { mut discard, state } = handshake.process_tls_records(received);
        let mut needs_more = false;
        match state {
            Ok(ConnectionState::EncodeTlsData(data)) => encode(data, answer)?,
            Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
            Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    plaintext.extend_from_slice(record.payload);
                    discard += record.discard;
                }
            }
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => needs_more = true,
            Ok(_) => bail!("the device hung up"),
            Err(error) => {
                while handshake.wants_write()
                    && let Ok(ConnectionState::EncodeTlsData(alert)) =
                        handshake.process_tls_records(received).state
                {
                    encode(alert, answer)?;
                }
                return Err(error.into());
            }
        }
        received.drain(..discard);
        if needs_more {
            return Ok(());
        }
    }
}

fn encode<T>(mut data: EncodeTlsData<'_, T>, answer: &mut Vec<u8>) -> Result<()> {
    let start = answer.len();
    if let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut []) {
        answer.resize(start + size.required_size, 0);
        data.encode(&mut answer[start..])?;
    }
    Ok(())
}

/// The answer to a whole request.
fn upgrade(request: &[u8]) -> Result<Vec<u8>> {
    let config = tungstenite::protocol::WebSocketConfig::default().read_buffer_size(0);
    let accepted = tungstenite::accept_with_config(Exchange { request, answer: Vec::new() }, Some(config));
    Ok(std::mem::take(&mut accepted.map_err(|error| anyhow!("{error}"))?.get_mut().answer))
}

struct Exchange<'a> {
    request: &'a [u8],
    answer: Vec<u8>,
}

impl Read for Exchange<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        Read::read(&mut self.request, bytes)
    }
}

impl Write for Exchange<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Write::write(&mut self.answer, bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
