//! A client on a bare, blocking socket.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::time::Duration;

use anyhow::{Result, ensure};

use super::protocol::{Delivery, Session};

const READ_TIMEOUT: Duration = Duration::from_secs(10);
const READ_BYTES: usize = 256 * 1024;

pub struct Connection {
    socket: TcpStream,
    session: Session,
    subject: String,
    space: Vec<u8>,
}

impl Connection {
    /// Subscribes to `subject`, which is also where replies go.
    pub fn open(port: u16, subject: String) -> Result<Connection> {
        let socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        Ok(Connection {
            socket,
            session: Session::new([subject.as_str()]),
            subject,
            space: vec![0; READ_BYTES],
        })
    }

    /// It leaves when [`Connection::receive`] has to wait.
    pub fn publish(&mut self, subject: &str, payload: &[u8]) {
        self.session.publish(subject, &self.subject, payload);
    }

    pub fn receive(&mut self) -> Result<Delivery> {
        loop {
            if let Some(delivery) = self.session.next_delivery()? {
                return Ok(delivery);
            }
            self.socket.write_all(self.session.unsent.drain(..).as_slice())?;
            let bytes = self.socket.read(&mut self.space)?;
            ensure!(bytes > 0, "the server closed the connection");
            self.session.received.extend_from_slice(&self.space[..bytes]);
        }
    }
}
