//! Which peers an origin asks to sign for a batch, and how soon.

use std::ops::RangeInclusive;
use std::time::Duration;

use smallvec::SmallVec;
use tessellate_wire::limits::SETTLED_RELAYS;
use tessellate_wire::{NodeId, RelaySet};

use crate::context::Context;
use crate::timers::UNHURRIED_SYNC;

/// Of a batch that may excuse peers. A smaller one comes from a cell with time to spare. A larger one shares its
/// signatures well, and a peer that had to sign it after all would read it all again.
pub const RECORDS_TO_EXCUSE: RangeInclusive<usize> = 8..=128;

/// A peer is hurried unless its receipt would come after the nearest one's anyway. A spared one signs only if it is
/// hurried, so it is just when the others are too few for a third receipt.
pub fn to_hurry(cx: &Context, peers: &[(NodeId, Duration)]) -> RelaySet {
    // One that is catching up may have to fetch what the records build on first.
    let is_prompt = |peer: &NodeId| !cx.peers.is_catching_up(peer.relay);
    let (mut spared, others): (SmallVec<[_; 4]>, SmallVec<[_; 4]>) =
        peers.iter().copied().partition(|(peer, _)| cx.peers.is_spared(*peer));
    let nearest = others.iter().filter(|(peer, _)| is_prompt(peer)).map(|(_, round_trip)| *round_trip).min();
    let far = others.iter().filter(|(_, own)| *own >= nearest.unwrap_or_default() + UNHURRIED_SYNC / 2);
    let is_ready = |peer: NodeId| cx.peers.get(peer).is_some_and(|peer| !peer.is_busy());
    let needed =
        (SETTLED_RELAYS - 1).saturating_sub(others.iter().filter(|(peer, _)| is_ready(*peer)).count());
    spared.sort_by_key(|(peer, round_trip)| (!is_ready(*peer), *round_trip));
    let unhurried: RelaySet = far.chain(spared.iter().skip(needed)).map(|(peer, _)| peer.relay).collect();
    cx.id.relay.others().filter(|relay| !unhurried.contains(*relay)).collect()
}

/// An author needs only two peers' receipts, so the others need not sign while the nearest two answer in time.
pub fn to_excuse(
    cx: &Context,
    peers: &[(NodeId, Duration)],
    hurried: RelaySet,
    is_on_time: impl Fn(NodeId, Duration) -> bool,
) -> RelaySet {
    let mut willing: SmallVec<[_; 4]> =
        peers.iter().copied().filter(|(peer, _)| !cx.peers.is_spared(*peer)).collect();
    willing.sort_by_key(|(_, round_trip)| *round_trip);
    let (signers, others) = willing.split_at(willing.len().min(SETTLED_RELAYS - 1));
    let is_reliable = |&(peer, round_trip): &(NodeId, Duration)| {
        cx.peers.get(peer).is_some_and(|peer| !peer.is_busy()) && is_on_time(peer, round_trip)
    };
    match signers.iter().all(is_reliable) {
        true => others.iter().map(|(peer, _)| peer.relay).filter(|relay| !hurried.contains(*relay)).collect(),
        false => RelaySet::default(),
    }
}
