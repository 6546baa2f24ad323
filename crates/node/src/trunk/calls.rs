//! Calls from an operator to one of its own nodes. Each is a connection to the trunks' port with one order and one answer.
//!
//! Both ends prove their relay's current key. Another relay's operator can give no order, and may only ask a question.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use mio::{Events, Poll, Token};
use quinn_proto::{DatagramEvent, Endpoint};
use tessellate_trust::addresses::in_turn;
use tessellate_trust::tls::SERVER_NAME;
use tessellate_wire::federation::NodeInfo;
use tessellate_wire::{Charter, NodeId, RelayId, RelaySigner};

use super::link::{Heard, Link, LinkMessage};
use super::socket::{Inbox, Socket};
use super::timers::LONGEST_CALL;
use super::{Arrival, TrunkConfig, Trunks, settings};
use crate::cluster::node_name;
use crate::config::Tuning;

/// Names a call until it is answered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CallId([u8; 16]);

/// Whoever holds a relay's key: its operator, or one of its nodes.
#[derive(Clone)]
pub struct Caller {
    pub signer: RelaySigner,
    pub charter: Arc<Charter>,
    pub routes: BTreeMap<String, SocketAddr>,
}

#[derive(Debug, thiserror::Error)]
#[error("it has a newer key than your federation file names; `operator merge` a newer file first")]
pub struct NewerKey;

struct Call {
    poll: Poll,
    endpoint: Endpoint,
    socket: Socket,
    inbox: Inbox,
    link: Link,
    ends: Instant,
}

impl Trunks {
    /// Does nothing if the caller has hung up.
    pub fn answer_call(&mut self, call: CallId, answer: Bytes) {
        let found = self.links.iter().find(|(_, link)| link.call == Some(call)).map(|(handle, _)| handle);
        if let Some(handle) = found {
            self.link(handle).say(&LinkMessage::Answer(answer));
        }
    }

    pub(super) fn accept_call(
        &mut self,
        now: Instant,
        handle: usize,
        text: Bytes,
    ) -> Option<Arrival<'static>> {
        let charter = self.config.charter.clone();
        let own_key = charter.federation.operator(self.config.id.relay).current_key();
        let link = self.link(handle);
        let is_operator = link.key().is_some_and(|key| charter.federation.is_relay_key(key));
        if link.is_over() || !is_operator || link.call.is_some() {
            link.close(now, "you may give no order");
            return None;
        }
        let call = *link.call.insert(CallId(crate::files::random()));
        Some(if link.key() == Some(own_key) {
            Arrival::Order(call, text)
        } else {
            Arrival::Question(call, text)
        })
    }
}

impl Caller {
    pub fn id(&self, node: &NodeInfo) -> NodeId {
        NodeId { relay: self.signer.relay, number: node.number }
    }

    pub fn name(&self, node: &NodeInfo) -> String {
        node_name(&self.charter.federation, self.id(node))
    }

    /// Those in the relay's map.
    pub fn nodes(&self) -> &[NodeInfo] {
        &self.charter.federation.operator(self.signer.relay).nodes
    }

    pub(crate) fn call(&self, relay: RelayId, node: &NodeInfo, order: Bytes) -> anyhow::Result<Bytes> {
        let (id, federation) = (NodeId { relay, number: node.number }, &self.charter.federation);
        let addresses = match self.routes.get(&node_name(federation, id)) {
            Some(route) => vec![*route],
            None => in_turn(node.trunk_address.to_socket_addrs().context(node.trunk_address.clone())?),
        };
        for address in addresses {
            let Ok(mut call) = self.dial(id, address) else { continue };
            let Some(LinkMessage::Hello { from, .. }) = call.hear() else { continue };
            let other = node_name(federation, from);
            ensure!(from == id, "{other} answers at {address} instead");
            ensure!(call.link.identify(from, federation.operator(relay).current_key()), NewerKey);
            call.link.say(&LinkMessage::Order(order));
            let Some(LinkMessage::Answer(answer)) = call.hear() else { bail!("it did not finish the call") };
            return Ok(answer);
        }
        bail!("no node with your key answers at {}", node.trunk_address)
    }

    fn dial(&self, id: NodeId, address: SocketAddr) -> anyhow::Result<Call> {
        let own_ip: IpAddr = match address.ip() {
            ip if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let config = TrunkConfig {
            id,
            secret: self.signer.secret.clone(),
            charter: self.charter.clone(),
            listen: (own_ip, 0).into(),
            routes: BTreeMap::new(),
            max_packet_bytes: Tuning::default().max_packet_bytes,
        };
        Call::dial(&config, address)
    }
}

impl Call {
    /// The configuration's id is that of the node which is called.
    fn dial(config: &TrunkConfig, address: SocketAddr) -> anyhow::Result<Call> {
        let (poll, now) = (Poll::new()?, Instant::now());
        let socket = Socket::bind(config.listen, poll.registry(), Token(0))?;
        let mut endpoint = Endpoint::new(Arc::default(), None, false, None);
        let (handle, connection) =
            endpoint.connect(now, settings::client(config, config.id.relay), address, SERVER_NAME)?;
        let link = Link::new(now, handle, connection, Some(config.id));
        Ok(Call { poll, endpoint, socket, inbox: Inbox::new(), link, ends: now + LONGEST_CALL })
    }

    /// The node's greeting or its answer. `None` if the connection or the time ends first.
    fn hear(&mut self) -> Option<LinkMessage> {
        let (mut events, mut heard) = (Events::with_capacity(1), None);
        while heard.is_none() && !self.link.is_over() && Instant::now() < self.ends {
            self.link.flush(Instant::now(), &mut self.socket);
            if !self.socket.is_readable {
                let due = self.link.deadline().map_or(self.ends, |deadline| deadline.min(self.ends));
                // An interrupted wait only makes the next round come early.
                _ = self.poll.poll(&mut events, Some(due.saturating_duration_since(Instant::now())));
                self.socket.is_readable = true;
            }
            let now = self.socket.receive(&mut self.inbox);
            for (meta, packet) in self.inbox.packets() {
                if let Some(DatagramEvent::ConnectionEvent(_, event)) =
                    self.endpoint.handle(now, meta.addr, meta.dst_ip, None, packet, &mut Vec::new())
                {
                    self.link.handle_event(event);
                }
            }
            self.link.poll(now, &mut self.endpoint, &mut |event| {
                if let Heard::Message(message @ (LinkMessage::Hello { .. } | LinkMessage::Answer(_))) = event
                {
                    heard = Some(message);
                }
            });
        }
        heard
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.link.close(Instant::now(), "");
        self.link.flush(Instant::now(), &mut self.socket);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Home;
    use crate::cluster::Layout;

    #[test]
    fn only_the_relays_own_key_can_give_an_order() {
        let folder = tempfile::tempdir().unwrap();
        let cluster = Layout::local(1).unwrap().create(folder.path()).unwrap();
        let [own, other] = [0, 1].map(|node| Home::open(&cluster.nodes[node].config_path()).unwrap());
        let poll = Poll::new().unwrap();
        let mut trunks = Trunks::bind(own.trunk_config(), poll.registry(), Token(0)).unwrap();
        for (holder, expected) in [(&other, 0), (&own, 1)] {
            let (secret, listen) = (holder.signer.secret.clone(), (Ipv4Addr::LOCALHOST, 0).into());
            let (config, address) =
                (TrunkConfig { secret, listen, ..own.trunk_config() }, own.config.listen.trunks);
            let caller = std::thread::spawn(move || {
                let mut call = Call::dial(&config, address).unwrap();
                assert!(matches!(call.hear(), Some(LinkMessage::Hello { .. })));
                call.link.say(&LinkMessage::Order("restart".into()));
                assert!(call.hear().is_some());
            });
            let mut calls = Vec::new();
            while !caller.is_finished() {
                let answered = calls.len();
                trunks.set_readable();
                trunks.receive(|arrival| match arrival {
                    Arrival::Order(call, _) => calls.push((call, true)),
                    Arrival::Question(call, _) => calls.push((call, false)),
                    _ => {}
                });
                calls[answered..].iter().for_each(|(call, _)| trunks.answer_call(*call, "done".into()));
                trunks.flush(Instant::now());
                std::thread::sleep(Duration::from_millis(1));
            }
            caller.join().unwrap();
            assert_eq!(calls.len(), 1);
            assert_eq!(calls.iter().filter(|(_, is_order)| *is_order).count(), expected);
        }
    }
}
