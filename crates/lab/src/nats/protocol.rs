//! The five verbs of the NATS protocol that the comparison needs. Speaking them directly keeps the generator's
//! cost out of the result.

use std::io::Write;

use anyhow::{Context, Result, bail};
use bytes::{Buf, BytesMut};

/// Both directions of one client's connection, without its socket.
#[derive(Default)]
pub struct Session {
    pub received: BytesMut,
    pub unsent: Vec<u8>,
}

pub struct Delivery {
    /// The subscription's index among those that the session was opened with.
    pub subscription: usize,
    pub payload: BytesMut,
}

impl Session {
    pub fn new<'a>(subjects: impl IntoIterator<Item = &'a str>) -> Session {
        let mut unsent = b"CONNECT {\"verbose\":false,\"protocol\":1,\"echo\":false}\r\n".to_vec();
        for (index, subject) in subjects.into_iter().enumerate() {
            unsent.extend(format!("SUB {subject} {index}\r\n").bytes());
        }
        Session { received: BytesMut::new(), unsent }
    }

    pub fn publish(&mut self, subject: &str, reply_to: &str, payload: &[u8]) {
        write!(self.unsent, "PUB {subject} {reply_to} {}\r\n", payload.len()).expect("a vector has room");
        self.unsent.extend_from_slice(payload);
        self.unsent.extend_from_slice(b"\r\n");
    }

    /// `None` until more has been received.
    pub fn next_delivery(&mut self) -> Result<Option<Delivery>> {
        while let Some(end) = self.received.iter().position(|byte| *byte == b'\n') {
            let line = str::from_utf8(&self.received[..end])?;
            let mut words = line.split_ascii_whitespace();
            match words.next() {
                Some("MSG") => {
                    let subscription = words.nth(1).context("a message has no subscription")?.parse()?;
                    let bytes: usize = words.next_back().context("a message has no length")?.parse()?;
                    if self.received.len() < end + 1 + bytes + 2 {
                        break;
                    }
                    self.received.advance(end + 1);
                    let payload = self.received.split_to(bytes);
                    self.received.advance(2);
                    return Ok(Some(Delivery { subscription, payload }));
                }
                Some("PING") => self.unsent.extend_from_slice(b"PONG\r\n"),
                Some("-ERR") => bail!("the server said {}", line.trim()),
                _ => {}
            }
            self.received.advance(end + 1);
        }
        Ok(None)
    }
}

impl Delivery {
    /// For an answer from JetStream.
    pub fn is_success(&self) -> bool {
        !self.payload.windows(7).any(|window| window == b"\"error\"")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_are_read_however_they_are_split() {
        let (mut session, mut read) = (Session::default(), Vec::new());
        for byte in b"INFO {}\r\nMSG a 1 reply 3\r\nx\ny\r\nPING\r\nMSG b 0 0\r\n\r\n" {
            session.received.extend_from_slice(&[*byte]);
            read.extend(session.next_delivery().unwrap().map(|one| (one.subscription, one.payload.to_vec())));
        }
        assert_eq!(read, [(1, b"x\ny".to_vec()), (0, Vec::new())]);
        assert_eq!(session.unsent, b"PONG\r\n");
    }
}
