//! The newest federation that a node knows, for commands that hold no key or know no living node.
//!
//! It is served on the devices' port, which a lasting name leads to. Its path names the founding keys, so only the
//! holder of an earlier file can ask.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::RwLock;
use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use rustls::{ClientConnection, StreamOwned};
use tessellate_trust::FederationFile;
use tessellate_trust::addresses::in_turn;
use tessellate_trust::tls::{Pinned, SERVER_NAME, client_config};
use tessellate_wire::{Charter, Federation, RelayId};

use crate::timers::ASK_FOR_NEWEST;

const MAX_ANSWER_BYTES: u64 = 16 << 20;
const FOUND: &str = "HTTP/1.1 200 OK\r\n";
const NO_PANIC: &str = "nothing panics under this lock";

/// How a request begins, and its answer. The threads that shake hands need nothing of the main one for it.
static PUBLISHED: RwLock<Option<(String, Bytes)>> = RwLock::new(None);

/// Every read fails after this time, however slowly the other end sends.
struct Limited(TcpStream, Instant);

pub(crate) fn publish(charter: &Charter) {
    let text = FederationFile { charter: charter.clone(), token: None }.to_toml();
    let answer = format!("{FOUND}Connection: close\r\nContent-Length: {}\r\n\r\n{text}", text.len());
    *PUBLISHED.write().expect(NO_PANIC) = Some((request_line(&charter.federation), answer.into()));
}

pub(crate) fn answer(request: &[u8]) -> Option<Bytes> {
    let published = PUBLISHED.read().expect(NO_PANIC);
    published.as_ref().filter(|(line, _)| request.starts_with(line.as_bytes())).map(|(_, it)| it.clone())
}

/// Its history is not verified. `None` if the relay is there and does not tell.
pub fn fetch(federation: &Federation, relay: RelayId, address: &str) -> anyhow::Result<Option<Charter>> {
    let mut addresses = in_turn(address.to_socket_addrs()?).into_iter();
    let socket = addresses.find_map(|it| TcpStream::connect_timeout(&it, ASK_FOR_NEWEST).ok());
    let socket = Limited(socket.context("nothing answers")?, Instant::now() + ASK_FOR_NEWEST);
    let tls =
        ClientConnection::new(client_config(Pinned::relay(federation, relay)), SERVER_NAME.try_into()?)?;
    let mut stream = StreamOwned::new(tls, socket);
    stream.write_all(format!("{}Host: {SERVER_NAME}\r\n\r\n", request_line(federation)).as_bytes())?;
    let (mut reader, mut line) = (BufReader::new(stream.take(MAX_ANSWER_BYTES)), String::new());
    if reader.read_line(&mut line).is_err() || line != FOUND {
        return Ok(None);
    }
    let mut length = 0;
    while std::mem::take(&mut line) != "\r\n" && reader.read_line(&mut line)? > 0 {
        length = line.strip_prefix("Content-Length: ").map_or(Ok(length), |it| it.trim().parse())?;
    }
    reader.take(length).read_to_string(&mut line)?;
    Ok(Some(FederationFile::parse_signed(&line)?.charter))
}

fn request_line(federation: &Federation) -> String {
    format!("GET /federation/{} HTTP/1.1\r\n", federation.founding_hash())
}

impl Read for Limited {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        // A timeout of zero is refused.
        self.0.set_read_timeout(Some(self.1.saturating_duration_since(Instant::now())))?;
        self.0.read(buffer)
    }
}

impl Write for Limited {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.0.flush()
    }
}
