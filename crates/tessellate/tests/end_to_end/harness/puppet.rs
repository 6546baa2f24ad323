//! A device whose clock and messages a test can change, as the SDK would never allow.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use futures_util::{SinkExt, StreamExt};
use tessellate_device::membership::{Change, Host, Identity, Status};
use tessellate_device::{ConnectionId, Device, MemoryStore, Output, YrsDocument};
use tessellate_sdk::{Config, Enrolment, Federation, GroupId, NodeId, UserId, generate_recovery_key};
use tessellate_sim::{Interceptor, Longhand};
use tessellate_trust::tls;
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::parts::Part;
use tessellate_wire::{Clock, Time, codec, encode};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_tungstenite::tungstenite::Message;

use super::{Relays, eventually};

const TICK: Duration = Duration::from_millis(2);

pub type Socket = tokio_tungstenite::WebSocketStream<tokio_rustls::client::TlsStream<TcpStream>>;
/// May change a message, and drops it by returning `false`.
type Filter<T> = Box<dyn FnMut(&mut T) -> bool + Send>;

/// Needs a runtime with several threads, since waits block.
#[derive(Clone)]
pub struct Puppet(Arc<Mutex<Strings>>);

pub struct Strings {
    pub core: Device<MemoryStore, YrsDocument>,
    pub outgoing: Filter<Request>,
    pub incoming: Filter<ToDevice>,
    /// Everything that relays have sent.
    pub heard: Vec<ToDevice>,
    pub is_offline: bool,
    /// For the next restart.
    pub config: Config,
    longhands: HashMap<ConnectionId, Longhand>,
    born: Instant,
    clock_ahead: Duration,
    sockets: HashMap<ConnectionId, (UnboundedSender<Vec<u8>>, Interceptor)>,
}

impl Puppet {
    /// A new user, once its key packages are saved.
    pub fn new_user(relays: &Relays, relay: usize) -> Puppet {
        let puppet = Puppet::start(relays, relay, Enrolment::NewUser(generate_recovery_key()));
        eventually(|| puppet.lock().core.membership().is_account_settled());
        puppet
    }

    pub fn start(relays: &Relays, relay: usize, enrolment: Enrolment) -> Puppet {
        let (mut config, born) = (relays.options(relay).config, Instant::now());
        getrandom::fill(&mut config.seed).unwrap();
        config.membership.rotate_after = None;
        let clock = clock(born, Duration::ZERO);
        let puppet = Puppet(Arc::new(Mutex::new(Strings {
            core: Device::create(config.clone(), MemoryStore::default(), enrolment, clock).unwrap(),
            outgoing: Box::new(|_| true),
            incoming: Box::new(|_| true),
            heard: Vec::new(),
            is_offline: false,
            config,
            born,
            clock_ahead: Duration::ZERO,
            sockets: HashMap::new(),
            longhands: HashMap::new(),
        })));
        let driven = puppet.clone();
        tokio::spawn(async move {
            loop {
                driven.take_turn();
                tokio::time::sleep(TICK).await;
            }
        });
        puppet
    }

    pub fn lock(&self) -> MutexGuard<'_, Strings> {
        self.0.lock().unwrap()
    }

    pub fn user(&self) -> UserId {
        self.lock().core.user()
    }

    pub fn identity(&self) -> Identity {
        self.lock().core.membership().identity().clone()
    }

    pub fn is_member(&self, group: GroupId) -> bool {
        self.lock().core.membership().group(group).is_some_and(|info| info.status == Status::Member)
    }

    pub fn change(&self, group: GroupId, change: Change) {
        self.lock().core.with_membership(|membership, host| membership.change(host, group, change)).unwrap();
    }

    pub fn send(&self, request: Request) {
        self.lock().core.with_membership(|_, host| host.send(request));
    }

    /// Opens the store again, as if the device had been switched off for this long.
    pub fn restart_after(&self, pause: Duration) {
        let mut strings = self.lock();
        strings.clock_ahead += pause;
        strings.sockets.clear();
        getrandom::fill(&mut strings.config.seed).unwrap();
        let (store, clock) = (strings.core.store().clone(), clock(strings.born, strings.clock_ahead));
        strings.core = Device::open(strings.config.clone(), store, clock).unwrap();
    }

    fn take_turn(&self) {
        let strings = &mut *self.lock();
        strings.core.set_clock(clock(strings.born, strings.clock_ahead));
        if strings.is_offline {
            strings.sockets.drain().for_each(|(connection, _)| strings.core.handle_closed(connection));
            return;
        }
        strings.core.end_turn();
        while strings.core.poll_event().is_some() {}
        while let Some(output) = strings.core.poll_output() {
            match output {
                Output::Connect { connection, node, .. } => {
                    let (sender, unsent) = unbounded_channel();
                    strings.sockets.insert(connection, (sender, Interceptor::default()));
                    strings.longhands.insert(connection, Longhand::default());
                    tokio::spawn(self.clone().connect(connection, node, unsent));
                }
                Output::Send { connection, frame } => {
                    let Some((socket, interceptor)) = strings.sockets.get_mut(&connection) else { continue };
                    let frame = filtered(&frame, interceptor, &mut |message| match message {
                        ToRelay::Request(request) => {
                            strings.longhands.entry(connection).or_default().note_request(request);
                            (strings.outgoing)(request)
                        }
                        _ => true,
                    });
                    if !frame.is_empty() {
                        let _ = socket.send(frame);
                    }
                }
                Output::Close { connection } => _ = strings.sockets.remove(&connection),
                Output::Sync => strings.core.handle_synced(),
            }
        }
    }

    /// Once its sender is gone, a connection's id may be another's, so it touches the device no more.
    async fn connect(self, connection: ConnectionId, node: NodeId, mut unsent: UnboundedReceiver<Vec<u8>>) {
        let federation = self.lock().core.federation().clone();
        let (mut socket, mut interceptor) = (dial(&federation, node).await, Interceptor::default());
        while let Some(socket) = &mut socket {
            tokio::select! {
                frame = unsent.recv() => match frame {
                    Some(frame) => _ = socket.send(Message::binary(frame)).await,
                    None => return,
                },
                received = socket.next() => {
                    let Some(Ok(Message::Binary(frame))) = received else { break };
                    let strings = &mut *self.lock();
                    let frame = filtered(&frame, &mut interceptor, &mut |message: &mut ToDevice| {
                        strings.longhands.entry(connection).or_default().expand(message);
                        strings.heard.push(message.clone());
                        (strings.incoming)(message)
                    });
                    if !unsent.is_closed() {
                        strings.core.handle_frame(connection, &frame);
                    }
                }
            }
        }
        let mut strings = self.lock();
        if !unsent.is_closed() {
            strings.core.handle_closed(connection);
        }
    }
}

pub async fn dial(federation: &Federation, node: NodeId) -> Option<Socket> {
    let address = federation.node(node)?.device_address.clone()?;
    let config = tls::client_config(federation.operator(node.relay).current_key());
    let tcp = TcpStream::connect(&address).await.ok()?;
    let tls = tokio_rustls::TlsConnector::from(config).connect(tls::SERVER_NAME.try_into().ok()?, tcp);
    Some(tokio_tungstenite::client_async(format!("wss://{address}/"), tls.await.ok()?).await.ok()?.0)
}

trait Framed: serde::Serialize + serde::de::DeserializeOwned {
    fn as_part(&mut self) -> Option<&mut Part>;
}

impl Framed for ToRelay {
    fn as_part(&mut self) -> Option<&mut Part> {
        if let ToRelay::Part(part) = self { Some(part) } else { None }
    }
}

impl Framed for ToDevice {
    fn as_part(&mut self) -> Option<&mut Part> {
        if let ToDevice::Part(part) = self { Some(part) } else { None }
    }
}

fn filtered<T: Framed>(
    frame: &[u8],
    interceptor: &mut Interceptor,
    passes: &mut dyn FnMut(&mut T) -> bool,
) -> Vec<u8> {
    let mut kept = Vec::new();
    for mut message in codec::messages::<T>(frame).map(Result::unwrap) {
        if let Some(part) = message.as_part() {
            let edited = interceptor.pass(part, |whole| filtered(whole, &mut Interceptor::default(), passes));
            kept.extend([encode(&message), edited].concat());
        } else if passes(&mut message) {
            kept.extend(encode(&message));
        }
    }
    kept
}

fn clock(born: Instant, ahead: Duration) -> Clock {
    let unix_s = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + ahead).as_secs();
    Clock { now: Time(0) + born.elapsed(), unix_s }
}
