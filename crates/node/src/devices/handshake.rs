//! A device's TLS and WebSocket handshakes.

use std::io::{self, Read, Write};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_tungstenite::tungstenite;

use super::tls::Tls;

const MAX_REQUEST_BYTES: usize = 64 << 10;
const READ_BYTES: usize = 2 << 10;

pub async fn shake_hands(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    config: Option<Arc<ServerConfig>>,
) -> Result<Option<Tls>> {
    let mut tls = config.map(Tls::new).transpose()?;
    let (mut received, mut request) = (Vec::with_capacity(READ_BYTES), Vec::new());
    while !is_whole(&request) {
        ensure!(request.len() < MAX_REQUEST_BYTES, "the request is too long");
        ensure!(socket.read_buf(&mut received).await? > 0, "the device hung up");
        match &mut tls {
            None => request.extend_from_slice(&received),
            Some(tls) => {
                let mut answer = Vec::new();
                let outcome = tls.open(&mut received, &mut request, &mut answer);
                socket.write_all(&answer).await?;
                outcome?;
            }
        }
        received.clear();
    }
    let mut answer = upgrade(&request)?;
    if let Some(tls) = &mut tls {
        tls.seal(&[], &std::mem::take(&mut answer), &mut answer)?;
    }
    socket.write_all(&answer).await?;
    Ok(tls)
}

fn is_whole(request: &[u8]) -> bool {
    request.ends_with(b"\n\r\n") || request.ends_with(b"\n\n")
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
