//! The five verbs of the NATS protocol that the comparison needs. A bare socket keeps the generator's
//! cost out of the result.

use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

const READ_TIMEOUT: Duration = Duration::from_secs(10);
const BUFFER_BYTES: usize = 256 * 1024;

pub struct Connection {
    reader: BufReader<TcpStream>,
    writer: BufWriter<TcpStream>,
    subject: String,
    line: String,
    payload: Vec<u8>,
}

impl Connection {
    /// Subscribes to `subject`, which is also where replies go.
    pub fn open(port: u16, subject: String) -> Result<Connection> {
        let socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        let mut writer = BufWriter::with_capacity(BUFFER_BYTES, socket.try_clone()?);
        write!(writer, "CONNECT {{\"verbose\":false}}\r\nSUB {subject} 1\r\n")?;
        let reader = BufReader::with_capacity(BUFFER_BYTES, socket);
        Ok(Connection { reader, writer, subject, line: String::new(), payload: Vec::new() })
    }

    /// It leaves when [`Connection::receive`] has to wait.
    pub fn publish(&mut self, subject: &str, payload: &[u8]) -> Result<()> {
        write!(self.writer, "PUB {subject} {} {}\r\n", self.subject, payload.len())?;
        self.writer.write_all(payload)?;
        Ok(self.writer.write_all(b"\r\n")?)
    }

    pub fn receive(&mut self) -> Result<&[u8]> {
        loop {
            if self.reader.buffer().is_empty() {
                self.writer.flush()?;
            }
            self.line.clear();
            ensure!(self.reader.read_line(&mut self.line)? > 0, "the server closed the connection");
            let mut words = self.line.split_ascii_whitespace();
            match words.next() {
                Some("MSG") => {
                    let bytes: usize = words.next_back().context("a message has no length")?.parse()?;
                    self.payload.resize(bytes + 2, 0);
                    self.reader.read_exact(&mut self.payload)?;
                    return Ok(&self.payload[..bytes]);
                }
                Some("PING") => self.writer.write_all(b"PONG\r\n")?,
                Some("-ERR") => bail!("the server said {}", self.line.trim()),
                _ => {}
            }
        }
    }

    /// Whether JetStream's next answer reports success.
    pub fn receive_outcome(&mut self) -> Result<bool> {
        Ok(!self.receive()?.windows(7).any(|window| window == b"\"error\""))
    }
}
