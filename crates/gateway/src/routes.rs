//! Which of a shard's five owners a gateway uses. The [chooser](tessellate_wire::chooser) decides, as for a device.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessellate_wire::chooser::{self, Condition, Standing};
use tessellate_wire::ids::SHARDS;
use tessellate_wire::peer::Health;
use tessellate_wire::{NodeId, RelayId, Shard, Shards};

use crate::context::Context;
use crate::peers::Peer;

/// What an owner has shown of itself. `None` until it has said.
pub trait Conditions: Fn(NodeId) -> Option<Condition> {}

impl<T: Fn(NodeId) -> Option<Condition>> Conditions for T {}

/// For each shard that has been asked for.
pub struct Routes(Vec<Option<NodeId>>);

#[derive(Default)]
pub struct Review {
    /// Owners that have lost routes, with the shards of those.
    pub left: BTreeMap<NodeId, Vec<u16>>,
    /// Owners whose word could improve a route.
    pub to_probe: BTreeSet<NodeId>,
    /// Whether links to other relays' owners are still of use.
    pub looks_abroad: bool,
    /// Whether a route may improve with no word from any owner.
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

    /// An owner that `is_quiet` may be about to count as silent. It shows the same for all its shards that are not `filling`.
    pub fn review(
        &mut self,
        cx: &Context,
        shown: impl Fn(NodeId, Shard) -> Option<Condition>,
        is_quiet: impl Fn(NodeId) -> bool,
        filling: &Shards,
    ) -> Review {
        let mut review = Review::default();
        let next_move = cx.federation.operator(cx.id.relay).plan.moves.first();
        let mut last = None;
        for (shard, route) in (0..).map(Shard).zip(&mut self.0) {
            let Some(owner) = route else { continue };
            // A shard that is about to move will need a stand-in, and then its heir.
            let heir =
                next_move.filter(|planned| planned.shards.contains(&shard.0)).map(|planned| planned.to);
            let owners = RelayId::ALL.map(|relay| cx.federation.owner(relay, shard));
            // Neighbours nearly always share all that decides, and a starved node reviews at every tick.
            let case = (!filling.contains(&shard.0)).then_some((*owner, owners, heir));
            if case.is_some() && case == last {
                continue;
            }
            let shown = &|owner| shown(owner, shard);
            let still_owns = cx.federation.owner(owner.relay, shard) == *owner;
            let (best, home) = (choose(cx, shard, still_owns.then_some(*owner), shown), home(cx, shard));
            last = case.filter(|_| best == *owner);
            if best != *owner {
                review.left.entry(std::mem::replace(owner, best)).or_default().push(shard.0);
            }
            let is_lagging = shown(best) == Some(Condition::Impaired);
            review.to_probe.extend(heir.map(|number| NodeId { number, ..home }));
            // All at once, since trying them in turn would take a timeout for each that is down too.
            let is_in_doubt = heir.is_some() || is_quiet(best) || best != home && shown(best).is_none();
            if is_lagging || is_in_doubt {
                review.to_probe.extend(owners);
            } else if best != home {
                review.to_probe.insert(home);
            }
            review.looks_abroad |= best != home || is_in_doubt || shown(best) >= Some(Condition::Impaired);
            review.is_put_off |=
                is_in_doubt || is_lagging && is_short_of_time(cx) || shown(home) == Some(Condition::Avoided);
        }
        review
    }
}

/// The owner to use from now on: this relay's if it is as good as any, or else the nearest of the best.
pub fn choose(cx: &Context, shard: Shard, in_use: Option<NodeId>, shown: &impl Conditions) -> NodeId {
    let home = home(cx, shard);
    if shown(home) == Some(Condition::Ready) {
        return home;
    }
    let standing = |owner: NodeId| {
        let condition = match shown(owner) {
            // A guess is better only than silence.
            None if owner != home => Condition::Useless,
            condition => condition.unwrap_or(Condition::Ready),
        };
        let latency = cx.peers.nearest_round_trip(owner.relay).unwrap_or(Duration::MAX);
        let latency = if owner == home { Duration::ZERO } else { latency };
        Standing { condition, is_preferred: owner == home && shown(home).is_some(), latency }
    };
    // Where every node is short of time, a stand-in soon lags under its guests, and the restarts keep them all behind.
    let is_futile = |owner| is_short_of_time(cx) && cx.peers.get(owner).is_some_and(Peer::is_busy);
    let options = RelayId::ALL.map(|relay| cx.federation.owner(relay, shard)).map(|owner| {
        let at_best = if is_futile(owner) { Condition::Impaired } else { Condition::Ready };
        (owner, Standing { condition: standing(owner).condition.max(at_best), ..standing(owner) })
    });
    // A change restarts sessions, which neither a nearer stand-in nor the past of the one in use is worth.
    let current = in_use.map(standing).map(|current| Standing {
        condition: if current.condition == Condition::Avoided { Condition::Ready } else { current.condition },
        latency: Duration::ZERO,
        ..current
    });
    chooser::choose(current, options).or(in_use).unwrap_or(home)
}

fn home(cx: &Context, shard: Shard) -> NodeId {
    cx.federation.owner(cx.id.relay, shard)
}

fn is_short_of_time(cx: &Context) -> bool {
    cx.health.wait() >= Health::LONG_WAIT
}
