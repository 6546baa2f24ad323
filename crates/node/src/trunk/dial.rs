//! Reaching a node that has no trunk yet.

use std::collections::VecDeque;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::JoinHandle;
use std::time::Instant;

use bytes::Bytes;
use tessellate_trust::addresses::in_turn;
use tessellate_wire::NodeId;
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::peer::Lane;

use super::TrunkConfig;
use super::timers::{HOLD, LOOKUP_POLL, REDIAL};
use crate::cluster::node_name;

const HELD_BYTES: usize = 2 * MAX_FRAME_BYTES;

pub struct Dial {
    next_attempt: Instant,
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
    /// What the last lookup found and no attempt has gone to yet. Each attempt takes the next, as some may be silent.
    untried: VecDeque<SocketAddr>,
    held: VecDeque<(Instant, Lane, Bytes)>,
    held_bytes: usize,
    /// Until then the trunk is wanted for its greeting alone.
    called_until: Instant,
}

impl Dial {
    pub fn new(now: Instant) -> Dial {
        Dial {
            next_attempt: now,
            lookup: None,
            untried: VecDeque::new(),
            held: VecDeque::new(),
            held_bytes: 0,
            called_until: now,
        }
    }

    pub fn hold(&mut self, now: Instant, lane: Lane, frame: Bytes) {
        self.held_bytes += frame.len();
        self.held.push_back((now, lane, frame));
        self.drop_oldest(now);
    }

    /// The address to dial, when an attempt is due.
    pub fn poll(
        &mut self,
        now: Instant,
        config: &TrunkConfig,
        peer: NodeId,
        address: &str,
    ) -> Option<SocketAddr> {
        if now < self.next_attempt {
            return None;
        }
        self.drop_oldest(now);
        self.next_attempt = now + REDIAL;
        let route = config.routes.get(&node_name(&config.charter.federation, peer)).copied();
        let found = route.or(address.parse().ok()).or_else(|| self.look_up(now, address, config.listen))?;
        Some(match found {
            SocketAddr::V4(v4) if config.listen.is_ipv6() => (v4.ip().to_ipv6_mapped(), v4.port()).into(),
            _ => found,
        })
    }

    pub fn call(&mut self, now: Instant) {
        self.called_until = now + HOLD;
    }

    pub fn is_wanted(&self, now: Instant) -> bool {
        !self.held.is_empty() || now < self.called_until
    }

    pub fn deadline(&self) -> Instant {
        self.next_attempt
    }

    pub fn into_frames(self) -> impl Iterator<Item = (Lane, Bytes)> {
        self.held.into_iter().map(|(_, lane, frame)| (lane, frame))
    }

    /// The resolver blocks, so it gets a thread.
    fn look_up(&mut self, now: Instant, address: &str, own: SocketAddr) -> Option<SocketAddr> {
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            self.untried = lookup.join().ok()?.into();
            return self.untried.pop_front();
        }
        if let Some(next) = self.untried.pop_front() {
            return Some(next);
        }
        if self.lookup.is_none() {
            let address = address.to_owned();
            let lookup = move || {
                let found = address.to_socket_addrs().into_iter().flatten();
                let usable = in_turn(found.filter(|found| own.is_ipv6() || found.is_ipv4()));
                if usable.is_empty() {
                    tracing::warn!(address, %own, "the name has no address that this socket can reach");
                }
                usable
            };
            self.lookup = Some(std::thread::Builder::new().name("lookup".into()).spawn(lookup).ok()?);
        }
        self.next_attempt = now + LOOKUP_POLL;
        None
    }

    fn drop_oldest(&mut self, now: Instant) {
        while let Some((.., frame)) =
            self.held.pop_front_if(|(since, ..)| self.held_bytes > HELD_BYTES || now > *since + HOLD)
        {
            self.held_bytes -= frame.len();
        }
    }
}
