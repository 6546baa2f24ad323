//! Signing a map while planned moves are unfinished, without making those all at once.
//!
//! A shard that is forced on through a node that never had it loses its relay's votes. Only the next move's giver signs
//! a step. So if that takes the new map while it stands where we think it does, the remaining moves were never made.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use tessellate_node::OrderRefused;
use tessellate_node::trunk::Caller;
use tessellate_wire::Charter;
use tessellate_wire::federation::{NodeInfo, Operator};

use super::fleet::Fleet;

/// A plan that takes a step before each is nearly over.
const ATTEMPTS: usize = 32;

/// Learns how far the plan has got. Returns the next move's giver, if there is one and it answers.
pub fn follow_plan(fleet: &mut Fleet) -> Option<NodeInfo> {
    loop {
        let (map, version) = (fleet.seat.operator(), fleet.seat.operator().map_version);
        let giver = map.nodes.numbered(map.plan.moves.first()?.from)?.clone();
        fleet.learn_from(std::slice::from_ref(&giver)).pop()?.outcome.ok()?;
        if fleet.seat.operator().map_version == version {
            return Some(giver);
        }
    }
}

/// Signs a map that leads to `target` from where the shards are. Returns `false` if no plan is left, or if its giver
/// cannot confirm where it stands.
pub fn replace_plan(fleet: &mut Fleet, mut giver: NodeInfo, target: &[NodeInfo]) -> anyhow::Result<bool> {
    let (last, dropped) = (fleet.seat.settled().map_version, fleet.seat.settled().nodes);
    let dropped =
        Vec::from_iter(dropped.iter().filter(|old| target.iter().all(|new| new.number != old.number)));
    let change = |map: &mut Operator, nodes| {
        *map = map.without_plan();
        // A plan would wait for ever for a node that is gone.
        let has_shards =
            |gone: &&NodeInfo| map.nodes.numbered(gone.number).is_some_and(|it| !it.shards.is_empty());
        if dropped.iter().any(has_shards) { map.set_next_map(nodes) } else { map.plan_next_map(nodes) }
    };
    for _ in 0..ATTEMPTS {
        let (caller, version) = (fleet.caller(), fleet.seat.operator().map_version);
        let offer = |charter: &Charter| {
            caller.offer_charter(&giver)?;
            let (signer, charter, routes) =
                (caller.signer.clone(), Arc::new(charter.clone()), caller.routes.clone());
            Caller { signer, charter, routes }.offer_charter_at(&giver, version)
        };
        match fleet.seat.sign_next_map_if(target.to_vec(), change, offer) {
            Ok(true) => return Ok(true),
            Ok(false) => {}
            // It is of release 0.7.
            Err(error) if error.is::<OrderRefused>() => return Ok(false),
            Err(error) => {
                return Err(error).with_context(|| {
                    format!("{} may have the map; see `operator status`", caller.name(&giver))
                });
            }
        }
        let next = follow_plan(fleet);
        ensure!(fleet.seat.settled().map_version == last, "another command has changed your map meanwhile");
        let Some(next) = next else { return Ok(false) };
        giver = next;
    }
    bail!("the planned moves are going on; try again when they have ended")
}
