//! Which of a shard's five owners a gateway uses.
//!
//! A change of owner restarts sessions, so a route stays as it is until another owner is of a better rank.

use std::collections::BTreeSet;
use std::time::Duration;

use tessellate_wire::ids::SHARDS;
use tessellate_wire::{NodeId, RelayId, Shard};

use crate::context::Context;
use crate::peers::Peer;

/// What a gateway knows of an owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Prompt,
    Unheard,
    Lagging,
    Silent,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    PromptAtHome,
    Usable,
    LaggingAtHome,
    LaggingAbroad,
    /// The owner at home answers, and is not left on a guess.
    Untried,
    SilentAtHome,
    SilentAbroad,
}

/// For each shard that has been asked for.
pub struct Routes(Vec<Option<NodeId>>);

#[derive(Default)]
pub struct Review {
    /// Owners that have lost a route.
    pub left: BTreeSet<NodeId>,
    /// Owners whose word could improve a route.
    pub to_probe: BTreeSet<NodeId>,
    /// Whether links to other relays' owners are still of use.
    pub looks_abroad: bool,
    /// Whether a better owner was passed over for now.
    pub is_put_off: bool,
}

impl Default for Routes {
    fn default() -> Routes {
        Routes(vec![None; SHARDS.into()])
    }
}

impl Routes {
    /// The chosen owner, if any.
    pub fn slot(&mut self, shard: Shard) -> &mut Option<NodeId> {
        &mut self.0[usize::from(shard.0)]
    }

    pub fn review(&mut self, cx: &Context, health: impl Fn(NodeId) -> Health) -> Review {
        let mut review = Review::default();
        for (shard, route) in (0..).map(Shard).zip(&mut self.0) {
            let Some(owner) = route else { continue };
            let still_owns = cx.federation.owner(owner.relay, shard) == *owner;
            let best = choose(cx, shard, &health);
            let is_better = rank(cx, shard, best, &health) < rank(cx, shard, *owner, &health);
            let is_put_off = is_better && health(*owner) == Health::Lagging && is_move_futile(cx, best);
            review.is_put_off |= is_put_off;
            if !still_owns || is_better && !is_put_off {
                review.left.insert(std::mem::replace(owner, best));
            }
            if health(*owner) == Health::Lagging {
                review.to_probe.extend(RelayId::ALL.map(|relay| cx.federation.owner(relay, shard)));
            } else if owner.relay != cx.id.relay {
                review.to_probe.insert(cx.federation.owner(cx.id.relay, shard));
            }
            review.looks_abroad |=
                owner.relay != cx.id.relay || matches!(health(*owner), Health::Lagging | Health::Silent);
        }
        review
    }
}

/// The best owner, and among equals this relay's or else the nearest.
pub fn choose(cx: &Context, shard: Shard, health: impl Fn(NodeId) -> Health) -> NodeId {
    let home = cx.federation.owner(cx.id.relay, shard);
    if matches!(health(home), Health::Prompt | Health::Unheard) {
        return home;
    }
    let distance = |owner: NodeId| cx.peers.nearest_round_trip(owner.relay).unwrap_or(Duration::MAX);
    let owners = RelayId::ALL.into_iter().map(|relay| cx.federation.owner(relay, shard));
    owners.min_by_key(|owner| (rank(cx, shard, *owner, &health), distance(*owner))).unwrap_or(home)
}

/// Where every node is short of time, a stand-in soon lags under its guests, and the restarts keep them all behind.
fn is_move_futile(cx: &Context, stand_in: NodeId) -> bool {
    cx.health.wait() >= tessellate_wire::peer::Health::LONG_WAIT
        && cx.peers.get(stand_in).is_some_and(Peer::is_busy)
}

fn rank(cx: &Context, shard: Shard, owner: NodeId, health: impl Fn(NodeId) -> Health) -> Rank {
    let home = cx.federation.owner(cx.id.relay, shard);
    match (health(owner), owner == home) {
        (Health::Prompt, true) => Rank::PromptAtHome,
        (Health::Unheard, false) if health(home) != Health::Silent => Rank::Untried,
        (Health::Prompt | Health::Unheard, _) => Rank::Usable,
        (Health::Lagging, true) => Rank::LaggingAtHome,
        (Health::Lagging, false) => Rank::LaggingAbroad,
        (Health::Silent, true) => Rank::SilentAtHome,
        (Health::Silent, false) => Rank::SilentAbroad,
    }
}
