//! A device's TLS and WebSocket handshakes.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_tungstenite::tungstenite::handshake::machine::TryParse;
use tokio_tungstenite::tungstenite::handshake::server::{Request, create_response, write_response};
use tokio_tungstenite::tungstenite::http::header::{CONNECTION, HeaderValue};

use super::tls::{Opening, Tls};

const MAX_REQUEST_BYTES: usize = 64 << 10;
const READ_BYTES: usize = 2 << 10;
const UPGRADE_REQUIRED: &[u8] =
    b"HTTP/1.1 426 Upgrade Required\r\nConnection: Upgrade, close\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nContent-Length: 0\r\n\r\n";
const TLS_REQUIRED: &[u8] = b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\nThis port speaks TLS.\n";

pub async fn shake_hands(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    config: Option<Arc<ServerConfig>>,
) -> Result<Option<Tls>> {
    let (mut opening, mut tls) = (config.map(Opening::new).transpose()?, None);
    let (mut received, mut request) = (Vec::with_capacity(READ_BYTES), Vec::new());
    let (mut searched, mut is_plain) = (0, None);
    while !ends_head(&request[searched..]) {
        searched = request.len().saturating_sub(2);
        ensure!(request.len() < MAX_REQUEST_BYTES, "the request is too long");
        ensure!(socket.read_buf(&mut received).await? > 0, "the device hung up");
        // A method begins with a capital letter, and no TLS record does.
        let is_plain = *is_plain.get_or_insert(received[0].is_ascii_uppercase());
        if let Some(under_way) = opening.as_mut().filter(|_| !is_plain) {
            let mut answer = Vec::new();
            let is_over = under_way.take(&received, &mut answer);
            socket.write_all(&answer).await?;
            received.clear();
            if is_over? {
                tls = opening.take().map(Opening::finish).transpose()?;
            }
        }
        match &mut tls {
            None => request.extend_from_slice(&received),
            Some(tls) => {
                let mut alert = Vec::new();
                let outcome = tls.open(&mut received, &mut request, &mut alert);
                socket.write_all(&alert).await?;
                outcome?;
            }
        }
        received.clear();
    }
    if opening.is_some() {
        socket.write_all(TLS_REQUIRED).await?;
        bail!("the request came without TLS");
    }
    let upgraded = upgrade(&request);
    let federation = upgraded.is_err().then(|| crate::newest::answer(&request)).flatten();
    let mut answer =
        upgraded.as_deref().unwrap_or(federation.as_deref().unwrap_or(UPGRADE_REQUIRED)).to_vec();
    if let Some(tls) = &mut tls {
        tls.seal(&[], &std::mem::take(&mut answer), &mut answer)?;
    }
    socket.write_all(&answer).await?;
    upgraded.map(|_| tls)
}

/// Whether these bytes of a request hold the empty line that ends its head.
fn ends_head(bytes: &[u8]) -> bool {
    bytes.windows(3).any(|three| matches!(three, b"\n\r\n" | [_, b'\n', b'\n']))
}

/// The answer to a whole request, if that is a WebSocket's.
fn upgrade(bytes: &[u8]) -> Result<Vec<u8>> {
    let (length, mut request) = Request::try_parse(bytes)?.context("the request is cut short")?;
    ensure!(length == bytes.len(), "bytes follow the request");
    // A proxy may add a line of its own, and tungstenite reads only the first.
    let lines: Vec<_> = request.headers().get_all(CONNECTION).iter().map(HeaderValue::as_bytes).collect();
    let connection = HeaderValue::from_bytes(&lines.join(&b','))?;
    request.headers_mut().insert(CONNECTION, connection);
    let mut answer = Vec::new();
    write_response(&mut answer, &create_response(&request)?)?;
    Ok(answer)
}
