//! Accepts devices and runs their TLS and WebSocket handshakes, away from the main thread.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::ServerConfig;
use socket2::SockRef;
use tessellate_wire::turning_away::{self, Need};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use super::entrance::Entrance;
use super::proxies::Proxies;
use super::{handshake, tls};
use crate::mailbox::{Input, Mailbox};
use crate::timers::{ACCEPT_RETRY, FAREWELL, HANDSHAKE_TIMEOUT};

const BACKLOG: u32 = 8_192;
/// Most wait for their device. This bounds their memory.
const HANDSHAKES_AT_ONCE: usize = 16_384;
/// Descriptors that devices cannot take, since the store needs them: 256 for its index, and two for each of 64 readers.
const RESERVED_DESCRIPTORS: u64 = 512;
/// Under a lower limit than that, devices still get these.
const LEAST_DESCRIPTORS: u64 = 40;

/// A device's whole hello fits.
const PEEKED_BYTES: usize = 512;

/// A connection that has finished its handshakes.
pub struct Accepted {
    pub socket: std::net::TcpStream,
    pub tls: Option<tls::Tls>,
    pub descriptor: OwnedSemaphorePermit,
}

/// Follows a certificate as it is renewed.
pub type Tls = watch::Receiver<Arc<ServerConfig>>;

/// Raises the process's limit on descriptors, and gives one permit for each that devices may use.
pub fn descriptor_budget() -> Arc<Semaphore> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 24);
    // Linux doubles its table of descriptors as needed, and each time stalls every thread that opens a file.
    drop(rustix::io::fcntl_dupfd_cloexec(io::stderr(), limit.min(1 << 16) as i32 - 1));
    Arc::new(Semaphore::new(limit.saturating_sub(RESERVED_DESCRIPTORS).max(LEAST_DESCRIPTORS) as usize))
}

pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// A caller that claims no need is taken to have `unspoken_need`.
pub async fn serve(
    listener: TcpListener,
    entrance: Arc<Entrance>,
    unspoken_need: Need,
    tls: Option<Tls>,
    proxies: Arc<Proxies>,
    descriptors: Arc<Semaphore>,
    mailbox: Mailbox,
) {
    let handshakes = Arc::new(Semaphore::new(HANDSHAKES_AT_ONCE));
    while let (Ok(descriptor), Ok(turn)) =
        (descriptors.clone().acquire_owned().await, handshakes.clone().acquire_owned().await)
    {
        let socket = accept(&listener).await;
        let (tls, mailbox) = (tls.as_ref().map(|tls| tls.borrow().clone()), mailbox.clone());
        let (proxies, entrance) = (proxies.clone(), entrance.clone());
        tokio::spawn(async move {
            let setting_up = set_up(socket, tls, &proxies, &entrance, unspoken_need, descriptor);
            let outcome = tokio::time::timeout(HANDSHAKE_TIMEOUT, setting_up).await;
            match outcome.unwrap_or_else(|late| Err(late.into())) {
                Ok(accepted) => mailbox.post(Input::Device(accepted)),
                Err(error) => tracing::debug!("a device's handshake failed: {error:#}"),
            }
            drop(turn);
        });
    }
}

pub async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY).await;
    }
}

async fn turn_away(mut socket: TcpStream, retry: Duration) -> io::Result<u64> {
    socket.write_all(turning_away::answer(retry).as_bytes()).await?;
    socket.shutdown().await?;
    tokio::time::timeout(FAREWELL, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await?
}

async fn set_up(
    mut socket: TcpStream,
    tls: Option<Arc<ServerConfig>>,
    proxies: &Proxies,
    entrance: &Entrance,
    unspoken_need: Need,
    descriptor: OwnedSemaphorePermit,
) -> anyhow::Result<Accepted> {
    let caller = socket.peer_addr()?;
    let address = proxies.admit(&mut socket, caller).await.context(caller)?;
    // A balancer's health check sends nothing, and so spends none of the budget.
    let mut first = [0; PEEKED_BYTES];
    let length = socket.peek(&mut first).await?;
    ensure!(length > 0, "{address} hung up");
    if let Err(retry) = entrance.knock(Need::claimed_in(&first[..length]).min(unspoken_need)) {
        turn_away(socket, retry).await?;
        bail!("there is no time for {address}");
    }
    socket.set_nodelay(true)?;
    // Backfill that waits in the kernel would stand in front of live edits. The core orders it better.
    #[cfg(target_os = "linux")]
    SockRef::from(&socket).set_tcp_notsent_lowat(64 << 10)?;
    let tls = handshake::shake_hands(&mut socket, tls).await.context(address)?;
    tracing::debug!(%address, "a device has connected");
    Ok(Accepted { socket: socket.into_std()?, tls, descriptor })
}

#[cfg(test)]
mod tests {
    use tessellate_relay::Boot;
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_caller_that_is_turned_away_reads_when_to_come_back_and_a_mute_one_does_not_count() {
        let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, poll) = (listener.local_addr().unwrap(), mio::Poll::new().unwrap());
        let (mailbox, inputs) = Mailbox::new(poll.registry(), mio::Token(0)).unwrap();
        let proxies = Arc::new(Proxies { balancers: Default::default(), ingresses: Default::default() });
        let entrance = Arc::new(Entrance::new(Boot::Current));
        entrance.set_rates([4; 3]);
        let mut callers = Vec::new();
        for _ in 0..64 {
            drop(TcpStream::connect(address).await.unwrap());
            let mut caller = TcpStream::connect(address).await.unwrap();
            caller.write_all(b"\x16\x03\x01").await.unwrap();
            callers.push(caller);
        }
        tokio::spawn(serve(
            listener,
            entrance.clone(),
            Need::Other,
            None,
            proxies,
            Arc::new(Semaphore::new(128)),
            mailbox,
        ));
        let mut answers = Vec::new();
        for mut caller in callers {
            caller.shutdown().await.unwrap();
            let mut answer = Vec::new();
            caller.read_to_end(&mut answer).await.unwrap();
            answers.extend(turning_away::parse(&answer));
        }
        assert!(!answers.is_empty() && answers.iter().all(|retry| *retry == Duration::from_secs(1)));
        assert_eq!(answers.len() as u64, entrance.turned_away());
        assert!(inputs.take(1).is_empty());
    }
}
