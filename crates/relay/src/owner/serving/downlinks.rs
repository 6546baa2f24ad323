//! An owner's links to gateways, through which it reaches sessions.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tessellate_wire::buffers::Arena;
use tessellate_wire::device::ToDevice;
use tessellate_wire::limits::MAX_MESSAGE_BYTES;
use tessellate_wire::link::{Down, Filling, LinkFrame, Pace, Up};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{NodeId, Refusal, RelaySet};

use crate::beats::Haste;
use crate::context::Context;
use crate::link_end::{LinkEnd, Ticks};
use crate::owner::timers::GATEWAY_SILENCE;
use crate::timers::TICK;

const NAME_BITS: u32 = 44;

/// A link's number at this owner. The gateway in this process has number zero.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkNumber(u32);

impl LinkNumber {
    pub const LOCAL: LinkNumber = LinkNumber(0);

    /// What this owner calls the session that the link's gateway calls `name`.
    pub fn session(self, name: u64) -> u64 {
        u64::from(self.0) << NAME_BITS | name_of(name)
    }

    pub fn of(session: u64) -> LinkNumber {
        LinkNumber((session >> NAME_BITS) as u32)
    }
}

/// What a session's own gateway calls it.
pub fn name_of(session: u64) -> u64 {
    session & ((1 << NAME_BITS) - 1)
}

/// Why a gateway might do better at another relay's owner. The change restarts every session that has a closed board here.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub enum Lag {
    #[default]
    None,
    /// It is only short of time. A gateway with shards of its own has hardly any open board here, and stays.
    Late,
    /// The gateway in this process would be no better off with a stand-in.
    OutOfStep,
    Gaps,
}

impl Lag {
    fn counts_for(self, cx: &Context, gateway: NodeId) -> bool {
        match self {
            Lag::None => false,
            Lag::Late => {
                gateway != cx.id && cx.federation.node(gateway).is_none_or(|it| it.shards.is_empty())
            }
            Lag::OutOfStep => gateway != cx.id,
            Lag::Gaps => true,
        }
    }
}

#[derive(Default)]
pub struct Downlinks {
    /// For the gateway in this process.
    pub local: Vec<Down>,
    pub arena: Arena,
    /// Links that have ended, whose sessions the owner has yet to forget.
    pub ended: Vec<LinkNumber>,
    /// Gateways whose trunk has much still to carry.
    pub backed_up: Vec<NodeId>,
    links: BTreeMap<LinkNumber, (NodeId, LinkEnd<Down>)>,
    numbers: BTreeMap<NodeId, LinkNumber>,
    last_number: u32,
    lag: Lag,
    is_braking: bool,
    filling: Filling,
    /// See [`Down::Congested`].
    congested: RelaySet,
    /// See [`Up::Rest`].
    resting: BTreeSet<NodeId>,
    ticks: Ticks,
}

impl Downlinks {
    pub fn set_lag(&mut self, cx: &Context, lag: Lag) {
        let earlier = std::mem::replace(&mut self.lag, lag);
        let news = |gateway| {
            let lags = lag.counts_for(cx, gateway);
            (lags != earlier.counts_for(cx, gateway)).then_some(Down::Lagging(lags))
        };
        for (gateway, end) in self.links.values_mut() {
            news(*gateway).into_iter().for_each(|news| end.push(news, 0));
        }
        self.local.extend(news(cx.id));
    }

    pub fn set_congested(&mut self, busy: RelaySet) {
        if std::mem::replace(&mut self.congested, busy) != busy {
            self.links.values_mut().for_each(|(_, end)| end.push(Down::Congested(busy), 0));
        }
    }

    pub fn set_filling(&mut self, filling: Filling) {
        if self.filling != filling {
            self.filling = filling.clone();
            self.links.values_mut().for_each(|(_, end)| end.push(Down::Filling(filling.clone()), 0));
            self.local.push(Down::Filling(filling));
        }
    }

    pub fn rest(&mut self, link: LinkNumber) {
        if let Some((gateway, end)) = self.links.get_mut(&link) {
            end.owes_frame = true;
            self.resting.insert(*gateway);
        }
    }

    pub fn set_braking(&mut self, is_braking: bool) {
        if std::mem::replace(&mut self.is_braking, is_braking) != is_braking {
            self.links.values_mut().for_each(|(_, end)| end.push(Down::Brake(is_braking), 0));
            self.local.push(Down::Brake(is_braking));
        }
    }

    /// The link that the frame continues. `None` if a frame was lost, which the gateway is then told.
    pub fn accept(&mut self, cx: &mut Context, from: NodeId, frame: &LinkFrame<Up>) -> Option<LinkNumber> {
        let current = self.numbers.get(&from).copied().filter(|number| self.links[number].1.id == frame.link);
        let number = current.or_else(|| (frame.sequence == 0).then(|| self.open(cx, from, frame.link)));
        if let Some((number, (_, end))) =
            number.and_then(|number| Some((number, self.links.get_mut(&number)?)))
        {
            if end.has_seen(frame.sequence) {
                return None;
            }
            if end.accept(frame.sequence, cx.now()) {
                self.resting.remove(&from);
                return Some(number);
            }
            self.end(from);
        }
        cx.send(from, Lane::Sessions, &PeerMessage::Unlinked { link: frame.link });
        None
    }

    pub fn send(&mut self, link: LinkNumber, message: Down) {
        let bytes = match &message {
            Down::Reply { message, .. } | Down::Page { message, .. } | Down::Bridged { message, .. } => {
                message.len()
            }
            Down::FanOut { message, for_author, .. } => {
                message.len() + for_author.as_ref().map_or(0, Bytes::len)
            }
            Down::Join { .. }
            | Down::Leave { .. }
            | Down::Lagging(_)
            | Down::Brake(_)
            | Down::Filling(_)
            | Down::Congested(_)
            | Down::Unknown(_) => 0,
        };
        if bytes > MAX_MESSAGE_BYTES {
            tracing::debug!("dropping a message that a peer has made too large to pass on");
        } else if link == LinkNumber::LOCAL {
            self.local.push(message);
        } else if let Some((_, end)) = self.links.get_mut(&link) {
            end.is_urgent |= matches!(message, Down::FanOut { pace: Pace::Soon, .. } | Down::Bridged { .. });
            end.push(message, bytes);
        }
    }

    pub fn reply(&mut self, session: u64, pace: Pace, message: &ToDevice) {
        let message = self.arena.encode(message);
        self.reply_encoded(session, pace, message);
    }

    pub fn reply_encoded(&mut self, session: u64, pace: Pace, message: Bytes) {
        self.send(LinkNumber::of(session), Down::Reply { session: name_of(session), pace, message });
    }

    /// One copy of a group's epochs for each gateway, which writes it to the sessions as it has time.
    pub fn reply_to_all(&mut self, sessions: &[u64], message: &Bytes) {
        for sessions in sessions.chunk_by(|one, next| LinkNumber::of(*one) == LinkNumber::of(*next)) {
            if let [session] = sessions {
                self.reply_encoded(*session, Pace::Now, message.clone());
            } else {
                let names = sessions.iter().copied().map(name_of).collect();
                self.send(
                    LinkNumber::of(sessions[0]),
                    Down::Page { sessions: names, message: message.clone() },
                );
            }
        }
    }

    /// `None` for the gateway in this process.
    pub fn gateway_of(&self, session: u64) -> Option<NodeId> {
        self.links.get(&LinkNumber::of(session)).map(|(gateway, _)| *gateway)
    }

    pub fn is_open(&self, link: LinkNumber) -> bool {
        link == LinkNumber::LOCAL || self.links.contains_key(&link)
    }

    /// Whether the session's link can take a large answer now.
    pub fn check_room(&self, session: u64) -> Result<(), Refusal> {
        match self.links.get(&LinkNumber::of(session)) {
            Some((gateway, _)) if self.backed_up.contains(gateway) => Err(Refusal::Later { retry_ms: 200 }),
            _ => Ok(()),
        }
    }

    pub fn keep_alive(&mut self, cx: &Context) {
        // A gateway checks one resting link at each tick.
        let (now, longest_rest) =
            (cx.now(), 2 * TICK * cx.federation.operator(cx.id.relay).nodes.len() as u32);
        let absence = self.ticks.absence(now);
        self.links.values_mut().for_each(|(_, end)| end.excuse(absence, now));
        let resting = &self.resting;
        self.links.values_mut().for_each(|(gateway, end)| end.owes_frame |= !resting.contains(gateway));
        let patience = |gateway| GATEWAY_SILENCE + longest_rest * resting.contains(gateway).into();
        let silent =
            self.links.values().filter(|(gateway, end)| cx.silence_since(end.heard_at) > patience(gateway));
        let gateways: Vec<NodeId> = silent.map(|(gateway, _)| *gateway).collect();
        gateways.into_iter().for_each(|gateway| self.end(gateway));
    }

    pub fn haste(&self) -> Option<Haste> {
        self.links.values().filter_map(|(_, end)| end.haste()).max()
    }

    pub fn flush(&mut self, cx: &mut Context) {
        for (gateway, end) in self.links.values_mut() {
            while let Some(frame) = end.poll_frame() {
                cx.send(*gateway, Lane::Sessions, &PeerMessage::Down(frame));
            }
        }
    }

    fn open(&mut self, cx: &Context, gateway: NodeId, id: u64) -> LinkNumber {
        self.end(gateway);
        let number = loop {
            self.last_number = self.last_number % ((1 << (64 - NAME_BITS)) - 1) + 1;
            if !self.links.contains_key(&LinkNumber(self.last_number)) {
                break LinkNumber(self.last_number);
            }
        };
        self.links.insert(number, (gateway, LinkEnd::new(id, cx.now())));
        self.numbers.insert(gateway, number);
        self.send(number, Down::Lagging(self.lag.counts_for(cx, gateway)));
        self.send(number, Down::Brake(self.is_braking));
        self.send(number, Down::Filling(self.filling.clone()));
        if !self.congested.is_empty() {
            self.send(number, Down::Congested(self.congested));
        }
        number
    }

    fn end(&mut self, gateway: NodeId) {
        if let Some(number) = self.numbers.remove(&gateway) {
            self.links.remove(&number);
            self.resting.remove(&gateway);
            self.ended.push(number);
        }
    }
}
