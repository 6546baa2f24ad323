//! One connection to a node: a WebSocket over TLS that is pinned to the operator's key.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, SinkExt, StreamExt};
use tessellate_trust::tls::{self, Pinned};
use tessellate_wire::limits::{CHASE_AFTER, CHASED_BY_DEVICE, MAX_FRAME_BYTES};
use tessellate_wire::turning_away::{self, Need};
use tessellate_wire::{Federation, NodeId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Sleep, sleep};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Error as SocketError, Message};
use tokio_util::io::InspectReader;

/// Small, because it is held by every idle device and cleared before every read.
const READ_BUFFER_BYTES: usize = 2048;
/// A link that has this much unsent is dropped. The device resends what matters from its outbox.
const MAX_UNSENT_BYTES: usize = 8 * MAX_FRAME_BYTES;

/// A byte stream to a node.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// Connects to a node, given its `host:port`.
pub type Dialer =
    Arc<dyn Fn(NodeId, String) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> + Send + Sync>;

type WebSocket = Box<WebSocketStream<TlsStream<Box<dyn Socket>>>>;

pub(crate) struct Link {
    phase: Phase,
    unsent: VecDeque<Vec<u8>>,
    unsent_bytes: usize,
    needs_flush: bool,
    /// How many more chasers may be sent, and when the next is due.
    chasers: u8,
    chase: Option<Pin<Box<Sleep>>>,
}

enum Phase {
    /// One step of the handshakes: TCP, TLS or WebSocket.
    Dialling(BoxFuture<'static, Result<Phase, SocketError>>),
    Open(WebSocket),
}

pub(crate) enum Received {
    /// The node has answered a step of the handshakes.
    Step,
    Frame(Bytes),
}

#[derive(Debug, thiserror::Error)]
#[error("the node takes no new devices for {0:?}")]
struct TurnedAway(Duration);

/// When to come back, if the link has ended because the node said so in place of a handshake.
pub(crate) fn retry_after(error: &SocketError) -> Option<Duration> {
    let SocketError::Io(error) = error else { return None };
    error.get_ref()?.downcast_ref().map(|TurnedAway(retry)| *retry)
}

impl Link {
    pub fn dial(federation: &Federation, node: NodeId, need: Need, dialer: Option<Dialer>) -> Link {
        let address = federation.device_address(node).map(String::from);
        let relay = Pinned::relay(federation, node.relay);
        Link::new(Phase::Dialling(connect(node, address, relay, need, dialer).boxed()))
    }

    fn new(phase: Phase) -> Link {
        Link { phase, unsent: VecDeque::new(), unsent_bytes: 0, needs_flush: false, chasers: 0, chase: None }
    }

    pub fn queue(&mut self, frame: Vec<u8>) {
        self.chase = (self.chasers > 0).then(|| Box::pin(sleep(CHASE_AFTER)));
        self.unsent_bytes += frame.len();
        self.unsent.push_back(frame);
    }

    /// After an error the link must be dropped.
    pub fn poll_receive(&mut self, cx: &mut Context) -> Poll<Result<Received, SocketError>> {
        loop {
            match &mut self.phase {
                Phase::Dialling(dialling) => {
                    self.phase = ready!(dialling.poll_unpin(cx))?;
                    return Poll::Ready(Ok(Received::Step));
                }
                Phase::Open(socket) => match ready!(socket.poll_next_unpin(cx)).transpose()? {
                    Some(Message::Binary(frame)) if frame.is_empty() => self.chasers = CHASED_BY_DEVICE,
                    Some(Message::Binary(frame)) => return Poll::Ready(Ok(Received::Frame(frame))),
                    Some(Message::Ping(_) | Message::Pong(_)) => {}
                    _ => return Poll::Ready(Err(SocketError::ConnectionClosed)),
                },
            }
        }
    }

    /// Ready once everything queued is written. After an error the link must be dropped.
    pub fn poll_send(&mut self, cx: &mut Context) -> Poll<Result<(), SocketError>> {
        let Phase::Open(socket) = &mut self.phase else { return Poll::Pending };
        if self.unsent_bytes > MAX_UNSENT_BYTES {
            return Poll::Ready(Err(io::Error::other("the relay is not reading").into()));
        }
        if self.chase.take_if(|due| due.poll_unpin(cx).is_ready()).is_some() {
            self.chasers -= 1;
            self.unsent.push_back(Vec::new());
        }
        loop {
            // Frames that shared a TLS record would reach the relay only together.
            if self.needs_flush {
                ready!(socket.poll_flush_unpin(cx))?;
                self.needs_flush = false;
            }
            if self.unsent.is_empty() {
                return Poll::Ready(Ok(()));
            }
            ready!(socket.poll_ready_unpin(cx))?;
            let frame = self.unsent.pop_front().expect("checked above");
            self.unsent_bytes -= frame.len();
            socket.start_send_unpin(Message::Binary(frame.into()))?;
            self.needs_flush = true;
        }
    }
}

async fn connect(
    node: NodeId,
    address: Option<String>,
    relay: Pinned,
    need: Need,
    dialer: Option<Dialer>,
) -> Result<Phase, SocketError> {
    let address = address.ok_or_else(|| io::Error::other("the node takes no devices"))?;
    let url = format!("wss://{address}/");
    let socket = match dialer {
        Some(dialer) => dialer(node, address).await?,
        None => Box::new(crate::tcp::connect(&address).await?),
    };
    Ok(Phase::Dialling(secure(socket, relay, need, url).boxed()))
}

async fn secure(
    socket: Box<dyn Socket>,
    relay: Pinned,
    need: Need,
    url: String,
) -> Result<Phase, SocketError> {
    let name = tls::SERVER_NAME.try_into().expect("a valid name");
    let retry = Arc::new(OnceLock::new());
    let told = retry.clone();
    let socket: Box<dyn Socket> = Box::new(InspectReader::new(socket, move |bytes| {
        _ = told.get_or_init(|| turning_away::parse(bytes))
    }));
    let mut config = Arc::unwrap_or_clone(tls::client_config(relay));
    config.alpn_protocols.extend(need.protocol().map(Vec::from));
    let tls = TlsConnector::from(Arc::new(config)).connect(name, socket).await.map_err(|error| {
        retry.get().copied().flatten().map_or(error, |retry| io::Error::other(TurnedAway(retry)))
    })?;
    Ok(Phase::Dialling(upgrade(tls, url).boxed()))
}

async fn upgrade(tls: TlsStream<Box<dyn Socket>>, url: String) -> Result<Phase, SocketError> {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(Some(MAX_FRAME_BYTES))
        .max_frame_size(Some(MAX_FRAME_BYTES));
    let (socket, _) = tokio_tungstenite::client_async_with_config(url, tls, Some(config)).await?;
    Ok(Phase::Open(Box::new(socket)))
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tessellate_wire::SecretKey;
    use tokio_rustls::TlsAcceptor;

    use super::*;

    #[tokio::test]
    async fn a_refusal_in_place_of_a_handshake_says_when_to_come_back() {
        let (key, retry) =
            (SecretKey::generate(&mut rand::SeedableRng::seed_from_u64(7)), Duration::from_secs(4));
        for (answer, expected) in [(turning_away::answer(retry), Some(retry)), ("no TLS at all".into(), None)]
        {
            let (near, mut far) = tokio::io::duplex(4096);
            tokio::io::AsyncWriteExt::write_all(&mut far, answer.as_bytes()).await.unwrap();
            let error = secure(Box::new(near), key.public().into(), Need::Other, "wss://relay/".into())
                .await
                .err()
                .unwrap();
            assert_eq!(retry_after(&error), expected);
        }
    }

    #[tokio::test]
    async fn a_node_can_read_the_need_in_the_first_bytes() {
        let key = SecretKey::generate(&mut rand::SeedableRng::seed_from_u64(7));
        for need in Need::ALL {
            let ((near, mut far), mut first) = (tokio::io::duplex(4096), [0; 512]);
            tokio::spawn(secure(Box::new(near), key.public().into(), need, "wss://relay/".into()));
            let length = tokio::io::AsyncReadExt::read(&mut far, &mut first).await.unwrap();
            assert_eq!(Need::claimed_in(&first[..length]), need);
        }
    }

    #[tokio::test]
    async fn a_device_chases_a_few_writes_after_each_chaser_from_the_relay() {
        let (key, (near, far)) =
            (SecretKey::generate(&mut rand::SeedableRng::seed_from_u64(7)), tokio::io::duplex(4096));
        let mut link = Link::new(Phase::Dialling(
            secure(Box::new(near), key.public().into(), Need::Editing, "wss://relay/".into()).boxed(),
        ));
        let acceptor = TlsAcceptor::from(Arc::new(tls::server_config(tls::Identity::new(&key, &[]), None)));
        let relay = async {
            let mut socket =
                tokio_tungstenite::accept_async(acceptor.accept(far).await.unwrap()).await.unwrap();
            for frame in ["", "answer"] {
                socket.send(Message::binary(frame)).await.unwrap();
            }
            let mut sizes = Vec::new();
            while let Some(Ok(message)) = socket.next().await {
                sizes.push(message.len());
            }
            sizes
        };
        let device = async move {
            loop {
                if let Received::Frame(frame) = poll_fn(|cx| link.poll_receive(cx)).await.unwrap() {
                    assert_eq!(frame, "answer");
                    break;
                }
            }
            for _ in 0..CHASED_BY_DEVICE + 2 {
                [1, 2].into_iter().for_each(|bytes| link.queue(vec![0; bytes]));
                sleep(2 * CHASE_AFTER).await;
                poll_fn(|cx| link.poll_send(cx)).await.unwrap();
            }
        };
        let expected = [[1, 2, 0].repeat(CHASED_BY_DEVICE.into()), [1, 2].repeat(2)].concat();
        assert_eq!(tokio::join!(relay, device).0, expected);
    }
}
