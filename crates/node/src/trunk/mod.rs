//! QUIC connections between nodes: one for each pair that has something to say.
//!
//! Both ends prove their operator's key. Like the core, this is driven in turns: [`Trunks::receive`],
//! any number of [`Trunks::send`], then [`Trunks::flush`].

mod burst;
mod calls;
mod congestion;
mod dial;
mod gathering;
mod link;
mod links;
mod live;
mod parity;
mod ration;
mod settings;
mod socket;
mod streams;
mod timers;
mod turn_length;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use mio::{Registry, Token};
use quinn_proto::{ConnectionHandle, DatagramEvent, Endpoint, Incoming};
use tessellate_relay::Haste;
use tessellate_wire::charter::MAX_NODES;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::peer::Lane;
use tessellate_wire::{Charter, NodeId, Release, SecretKey};

pub(crate) use self::timers::LONGEST_CALL;
use self::timers::LONGEST_READING;
use crate::cluster::node_name;
use crate::report::TrunkReport;
pub use calls::{CallId, Caller, NewerKey};
use dial::Dial;
use link::{Heard, Link, LinkMessage, STOPPING};
use links::Links;
use socket::{Inbox, Socket};
use turn_length::TurnLength;

/// So that no relay can use up the links that the others need.
const LINKS_PER_RELAY: usize = MAX_NODES + 64;
const MAX_LINKS: usize = (RELAYS + 1) * LINKS_PER_RELAY;
/// With more handshakes than this under way, a caller first has to prove its address.
const UNPROVEN_HANDSHAKES: usize = 64;
/// So that a charter gets round a relay although some of its nodes are down.
const CALLED_SIBLINGS: usize = 3;

pub struct TrunkConfig {
    pub id: NodeId,
    pub secret: SecretKey,
    pub charter: Arc<Charter>,
    pub listen: SocketAddr,
    pub routes: BTreeMap<String, SocketAddr>,
    pub max_packet_bytes: u16,
}

pub enum Arrival<'a> {
    Frame(NodeId, Lane, &'a [u8]),
    /// Said to be newer than ours, and not verified.
    Charter(Box<Charter>),
    /// The node has closed its trunk because it is stopping.
    Stopped(NodeId),
    /// From a holder of this relay's key. Reply with [`Trunks::answer_call`].
    Order(CallId, Bytes),
    /// The same from another relay's operator.
    Question(CallId, Bytes),
}

pub struct Trunks {
    config: TrunkConfig,
    endpoint: Endpoint,
    socket: Socket,
    inbox: Inbox,
    turn_began: Instant,
    turn_length: TurnLength,
    links: Links,
    /// The link that carries each peer's frames.
    chosen: HashMap<NodeId, usize>,
    dials: BTreeMap<NodeId, Dial>,
    /// Drawn afresh after losing a link, so that the peer can tell a replacement from a duplicate.
    attempts: HashMap<NodeId, u64>,
}

impl Trunks {
    pub fn bind(config: TrunkConfig, registry: &Registry, token: Token) -> io::Result<Trunks> {
        let socket = Socket::bind(config.listen, registry, token)?;
        let server = Some(settings::server(&config));
        Ok(Trunks {
            endpoint: Endpoint::new(settings::endpoint(&config), server, !socket.may_fragment(), None),
            socket,
            inbox: Inbox::new(),
            turn_began: Instant::now(),
            turn_length: TurnLength::default(),
            config,
            links: Links::default(),
            chosen: HashMap::new(),
            dials: BTreeMap::new(),
            attempts: HashMap::new(),
        })
    }

    /// Call when the socket's token is reported.
    pub fn set_readable(&mut self) {
        self.socket.is_readable = true;
    }

    /// Returns when the first of the packets reached this machine.
    pub fn receive(&mut self, mut deliver: impl FnMut(Arrival<'_>)) -> Option<Instant> {
        self.turn_began = Instant::now();
        let mut first_arrival = None;
        // Each read is passed on before the next, so frames keep roughly the order in which they came, and
        // are handled while the processor's cache still has them.
        loop {
            let now = self.read_packets();
            first_arrival = first_arrival.or(self.inbox.first_arrival());
            self.poll_links(now, &mut deliver);
            // What waited for this turn is all read, or a slow node's heartbeats would fall ever further behind.
            let is_old = self.inbox.first_arrival().is_some_and(|at| at < self.turn_began);
            if !self.socket.is_readable || !is_old && self.turn_began.elapsed() > LONGEST_READING {
                return first_arrival;
            }
        }
    }

    fn poll_links(&mut self, now: Instant, deliver: &mut impl FnMut(Arrival<'_>)) {
        let mut messages = Vec::new();
        let due = self.links.take_due(now);
        for handle in &due {
            let link = self.links.get_mut(*handle).expect("only links are due");
            link.poll(now, &mut self.endpoint, &mut |heard| match heard {
                Heard::Frame(from, lane, frame) => deliver(Arrival::Frame(from, lane, frame)),
                Heard::Message(LinkMessage::Charter(charter)) => deliver(Arrival::Charter(charter)),
                Heard::Message(message) => messages.push((*handle, Some(message))),
                Heard::Stopped(peer) => deliver(Arrival::Stopped(peer)),
                Heard::Connected => messages.push((*handle, None)),
            });
        }
        for (handle, message) in messages {
            match message {
                Some(LinkMessage::Order(order)) => {
                    self.accept_call(now, handle, order).into_iter().for_each(&mut *deliver)
                }
                Some(message) => self.handle_message(now, handle, message),
                None => self.greet(handle),
            }
        }
        due.into_iter().for_each(|handle| self.forget_if_closed(handle));
    }

    /// Queues a frame, and dials if need be. Drops it if the peer stays out of reach or the lane is full.
    pub fn send(&mut self, now: Instant, to: NodeId, lane: Lane, frame: Bytes) {
        self.send_with(now, to, lane, frame, Haste::Hurried);
    }

    /// An unhurried frame gets no parity, and an urgent one waits for no others.
    pub fn send_with(&mut self, now: Instant, to: NodeId, lane: Lane, frame: Bytes, haste: Haste) {
        match self
            .chosen
            .get(&to)
            .and_then(|handle| self.links.get_mut(*handle))
            .filter(|link| !link.is_over())
        {
            Some(link) => link.send(now, lane, frame, haste),
            None => self.dials.entry(to).or_insert_with(|| Dial::new(now)).hold(now, lane, frame),
        }
    }

    /// Compares charters with the next nodes in this relay's map, which do the same when they learn something.
    /// Owners of different shards may otherwise never talk.
    pub fn call_siblings(&mut self, now: Instant) {
        let id = self.config.id;
        let nodes = &self.config.charter.federation.operator(id.relay).nodes;
        let (before, after): (Vec<u16>, Vec<u16>) =
            nodes.iter().map(|node| node.number).partition(|number| *number <= id.number);
        let siblings = after.into_iter().chain(before).map(|number| NodeId { number, ..id });
        for sibling in siblings.filter(|sibling| *sibling != id).take(CALLED_SIBLINGS) {
            if !self.chosen.contains_key(&sibling) {
                self.dials.entry(sibling).or_insert_with(|| Dial::new(now)).call(now);
            }
        }
    }

    /// Nobody dials a node without shards, and all the siblings that it knows of may be gone.
    pub fn call_anyone_if_alone(&mut self, now: Instant) {
        let (id, federation) = (self.config.id, &self.config.charter.federation);
        if self.chosen.is_empty() && federation.node(id).is_some_and(|node| node.shards.is_empty()) {
            let others = Vec::from_iter(federation.nodes().map(|(node, _)| node).filter(|node| *node != id));
            let other = others[usize::from_le_bytes(crate::files::random()) % others.len()];
            self.dials.entry(other).or_insert_with(|| Dial::new(now)).call(now);
        }
    }

    pub fn flush(&mut self, now: Instant) {
        self.dial(now);
        self.turn_length.note(now, self.turn_began.elapsed());
        let mut closed = Vec::new();
        self.links.flush(|handle, link| {
            link.set_own_turn(now, self.turn_length.ms);
            link.flush(now, &mut self.socket);
            closed.extend(link.is_over().then_some(handle));
        });
        closed.into_iter().for_each(|handle| self.forget_if_closed(handle));
    }

    /// Peers that take [`Lane::Sessions`] more slowly than it is sent. If that lane fills, the link ends.
    pub fn backed_up(&self) -> Vec<NodeId> {
        self.links.strained().filter(|link| link.is_backed_up()).filter_map(Link::peer).collect()
    }

    /// Peers to which the path is full. What was sent to them is on its way, however late it is.
    pub fn full(&self) -> Vec<NodeId> {
        self.links.strained().filter(|link| link.is_full).filter_map(Link::peer).collect()
    }

    /// When the next turn is due, if no packet comes first.
    pub fn deadline(&self) -> Option<Instant> {
        let unread = self.socket.is_readable.then(Instant::now);
        self.dials.values().map(Dial::deadline).chain(self.links.deadline()).chain(unread).min()
    }

    /// Takes a verified charter: ends links to retired keys and outdated releases, and offers it on the rest.
    pub fn set_charter(&mut self, now: Instant, charter: Arc<Charter>) {
        self.config.charter = charter;
        self.endpoint.set_server_config(Some(settings::server(&self.config)));
        let federation = &self.config.charter.federation;
        for handle in self.links.handles() {
            let link = self.links.get_mut(handle).expect("it was just listed");
            let Some(peer) = link.peer() else { continue };
            if link.key() == Some(federation.operator(peer.relay).current_key())
                && !link.lacks_features_of(&self.config.charter)
            {
                link.say(&LinkMessage::Edition(federation.edition()));
            } else {
                link.retire(now, &self.config.charter);
            }
        }
    }

    /// Tells every peer at once, so that none waits for a timeout. One that starts over is back before they could move.
    pub fn close(&mut self, now: Instant, stays_away: bool) {
        for handle in self.links.handles() {
            let link = self.links.get_mut(handle).expect("it was just listed");
            link.flush_at_once(now, &mut self.socket);
            link.close(now, if stays_away { STOPPING } else { "starting over" });
            link.flush(now, &mut self.socket);
        }
    }

    pub fn report(&self) -> Vec<TrunkReport> {
        let federation = &self.config.charter.federation;
        let links = self.chosen.iter().filter_map(|(peer, handle)| Some((*peer, self.links.get(*handle)?)));
        let mut trunks: Vec<_> =
            links.map(|(peer, link)| link.report(peer, node_name(federation, peer))).collect();
        trunks.sort_by_key(|trunk| trunk.node);
        trunks
    }

    /// Returns the time of the read.
    fn read_packets(&mut self) -> Instant {
        let mut callers = Vec::new();
        let mut reply = Vec::new();
        let now = self.socket.receive(&mut self.inbox);
        for (meta, packet) in self.inbox.packets() {
            reply.clear();
            match self.endpoint.handle(now, meta.addr, meta.dst_ip, None, packet, &mut reply) {
                Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                    self.links.handle_event(handle.0, event)
                }
                Some(DatagramEvent::NewConnection(incoming)) => callers.push(incoming),
                Some(DatagramEvent::Response(transmit)) => self.socket.send(&transmit, &reply),
                None => {}
            }
        }
        callers.into_iter().for_each(|incoming| self.answer(now, incoming));
        now
    }

    fn answer(&mut self, now: Instant, incoming: Incoming) {
        let mut reply = Vec::new();
        let is_crowded = self.links.len() - self.chosen.len() > UNPROVEN_HANDSHAKES;
        let transmit = if self.links.len() >= MAX_LINKS {
            Some(self.endpoint.refuse(incoming, &mut reply))
        } else if is_crowded && incoming.may_retry() {
            self.endpoint.retry(incoming, &mut reply).ok()
        } else {
            match self.endpoint.accept(incoming, now, &mut reply, None) {
                Ok((handle, connection)) => return self.insert(now, handle, connection, None),
                Err(error) => error.response,
            }
        };
        if let Some(transmit) = transmit {
            self.socket.send(&transmit, &reply);
        }
    }

    fn dial(&mut self, now: Instant) {
        let config = &self.config;
        let mut dialled = Vec::new();
        self.dials.retain(|peer, dial| {
            let Some(info) = config.charter.federation.node(*peer) else { return false };
            if let Some(address) = dial.poll(now, config, *peer, &info.trunk_address) {
                let (client, name) =
                    (settings::client(config, peer.relay), tessellate_trust::tls::SERVER_NAME);
                match self.endpoint.connect(now, client, address, name) {
                    Ok(connection) => dialled.push((*peer, connection)),
                    Err(error) => tracing::warn!(%address, %error, "cannot dial a node"),
                }
            }
            dial.is_wanted(now)
        });
        for (peer, (handle, connection)) in dialled {
            self.insert(now, handle, connection, Some(peer));
        }
    }

    fn insert(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
        connection: quinn_proto::Connection,
        to: Option<NodeId>,
    ) {
        self.links.insert(handle.0, Link::new(now, handle, connection, to));
    }

    fn greet(&mut self, handle: usize) {
        let (from, edition) = (self.config.id, self.config.charter.federation.edition());
        self.link(handle).say(&LinkMessage::Hello { from, edition, release: Release::own() });
    }

    /// Two nodes may dial each other at once, or one may dial twice. The node with the higher id offers
    /// every connection, and the other chooses, so that both use the same and ordered frames stay in order.
    fn handle_message(&mut self, now: Instant, handle: usize, message: LinkMessage) {
        let (own_id, charter) = (self.config.id, self.config.charter.clone());
        let link = self.link(handle);
        match (message, link.peer()) {
            _ if link.is_over() => {}
            (LinkMessage::Hello { from, edition, release }, None) => {
                link.release = Some(release);
                let (key, retired) =
                    charter.federation.operator(from.relay).keys.split_last().expect("a seat has a key");
                if link.key().is_some_and(|key| retired.contains(&key)) || link.lacks_features_of(&charter) {
                    return link.retire(now, &charter);
                }
                if edition.generation > charter.federation.generation && link.key() != Some(*key) {
                    // The handshake has shown it to hold a later key. Its charter follows.
                    return;
                }
                if edition.generation < charter.federation.generation {
                    link.say(&LinkMessage::Charter(Box::new((*charter).clone())));
                }
                if from == own_id || !link.identify(from, *key) {
                    return link.close(now, "you are not the node that I expected");
                }
                let peers = self.links.iter().filter_map(|(_, link)| link.peer());
                if peers.filter(|peer| peer.relay == from.relay).count() > LINKS_PER_RELAY {
                    return self.link(handle).close(now, "your relay has too many links");
                }
                self.handle_message(now, handle, LinkMessage::Edition(edition));
                if own_id > from {
                    let attempt = *self.attempts.entry(from).or_insert_with(draw_attempt);
                    self.link(handle).say(&LinkMessage::Offer { attempt });
                }
            }
            (LinkMessage::Offer { attempt }, Some(peer)) if own_id < peer => {
                if self.attempts.insert(peer, attempt) == Some(attempt) && self.chosen.contains_key(&peer) {
                    return self.link(handle).close(now, "");
                }
                self.link(handle).say(&LinkMessage::Chosen);
                self.choose(now, peer, handle);
            }
            (LinkMessage::Chosen, Some(peer)) if own_id > peer => self.choose(now, peer, handle),
            (LinkMessage::Edition(edition), Some(_)) => {
                if edition.has_news_for(&charter.federation.edition()) {
                    link.say(&LinkMessage::SendCharter);
                }
            }
            (LinkMessage::TurnLength { ms }, Some(_)) => link.ration.peer_turn_ms = ms,
            (LinkMessage::SendCharter, Some(_)) => {
                link.say(&LinkMessage::Charter(Box::new((*charter).clone())))
            }
            _ => link.close(now, "unexpected message"),
        }
    }

    fn choose(&mut self, now: Instant, peer: NodeId, handle: usize) {
        if let Some(old) = self.chosen.insert(peer, handle).filter(|old| *old != handle) {
            self.link(old).close(now, "");
        }
        tracing::info!(peer = node_name(&self.config.charter.federation, peer), "trunk is up");
        let held = self.dials.remove(&peer);
        let link = self.link(handle);
        for (lane, frame) in held.into_iter().flat_map(Dial::into_frames) {
            link.send(now, lane, frame, Haste::Hurried);
        }
    }

    fn forget_if_closed(&mut self, handle: usize) {
        let Some(link) = self.links.get(handle).filter(|link| link.is_over()) else { return };
        if let Some((peer, _)) = self.chosen.extract_if(|_, chosen| *chosen == handle).next() {
            tracing::info!(peer = node_name(&self.config.charter.federation, peer), "trunk is down");
            self.attempts.remove(&peer);
        }
        if link.is_drained() {
            self.links.remove(handle);
        }
    }

    fn link(&mut self, handle: usize) -> &mut Link {
        self.links.get_mut(handle).expect("a link is forgotten only after its messages")
    }
}

fn draw_attempt() -> u64 {
    u64::from_le_bytes(crate::files::random())
}
