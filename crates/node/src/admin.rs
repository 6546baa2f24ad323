//! The HTTP listeners for `/status`, `/alive`, `/ready` and `/metrics`.

use anyhow::Context;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::devices::listener::accept;
use crate::mailbox::{Input, Mailbox};
use crate::metrics;
use crate::timers::ADMIN_TIMEOUT;

const REQUESTS_AT_ONCE: usize = 32;
const REQUEST_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    ThisMachine,
    /// It is not shown `/status`.
    PrivateNetwork,
}

pub async fn serve(listener: TcpListener, reach: Reach, mailbox: Mailbox) {
    let mut requests = JoinSet::new();
    loop {
        if requests.len() == REQUESTS_AT_ONCE {
            requests.join_next().await;
        }
        requests.spawn(tokio::time::timeout(
            ADMIN_TIMEOUT,
            answer(accept(&listener).await, reach, mailbox.clone()),
        ));
    }
}

async fn answer(mut socket: TcpStream, reach: Reach, mailbox: Mailbox) -> anyhow::Result<()> {
    let path = read_path(&mut socket).await?;
    let (reply, report) = oneshot::channel();
    mailbox.post(Input::Report(reply));
    let report = report.await?;
    const TEXT: &str = "text/plain; version=0.0.4";
    let (status, content_type, body) = match path.split('?').next() {
        Some("/status") if reach == Reach::ThisMachine => {
            ("200 OK", "application/json", serde_json::to_string(&report)?)
        }
        Some("/metrics") => ("200 OK", TEXT, metrics::render(&report)),
        Some("/alive") if report.is_alive() => ("200 OK", TEXT, "alive\n".into()),
        Some("/alive") => ("503 Service Unavailable", TEXT, "stopping\n".into()),
        Some("/ready") if report.is_ready() => ("200 OK", TEXT, "ready\n".into()),
        Some("/ready") => ("503 Service Unavailable", TEXT, "not ready\n".into()),
        _ => (
            "404 Not Found",
            TEXT,
            "try /alive, /ready or /metrics, or /status on the admin listener\n".into(),
        ),
    };
    let head = format!("HTTP/1.0 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}", body.len());
    Ok(socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await?)
}

async fn read_path(socket: &mut TcpStream) -> anyhow::Result<String> {
    let (mut socket, mut bytes) = (socket.take(REQUEST_BYTES), Vec::new());
    while socket.read_buf(&mut bytes).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&bytes)?.is_complete() {
            return request.path.map(str::to_owned).context("the request has no path");
        }
    }
    anyhow::bail!("the request is cut short or too long")
}
