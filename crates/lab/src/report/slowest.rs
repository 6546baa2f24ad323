//! Which step, at which node, held up the slowest edits.
//!
//! It goes by what the two devices saw, so it works with nodes of any release. An edit that is saved promptly has
//! passed its author's node, so the rest of its wait is on the viewer's side.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tessellate_node::cluster::REGIONS;
use tessellate_wire::NodeId;
use tessellate_wire::ids::RELAYS;

use super::round;
use crate::history::{Arrival, Seat, Sent};
use crate::network::Network;
use crate::time::{Micros, NEVER};

const BUCKETS_PER_DOUBLING: f64 = 4.0;
const LISTED_CAUSES: usize = 8;
/// A worker hands in its slowest tenth, and every wait above this.
const ALWAYS_KEPT: Micros = 20_000;

/// The workloads' reference describes each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Generator,
    AuthorDevice,
    AuthorLink,
    AuthorMoving,
    AuthorNode,
    Detour,
    ViewerNode,
    ViewerMoving,
    ViewerKey,
    ViewerLink,
}

/// The step that took longest, and the name of its node. That is empty for a step that has none.
pub type Cause = (Step, String);

/// How many waits of each length had each cause.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Causes(BTreeMap<Step, BTreeMap<String, BTreeMap<u8, u64>>>);

/// One edit's way to one viewer.
pub struct Journey<'a> {
    pub network: &'a Network,
    /// The number of the board's owner at each relay.
    pub owners: Option<[u16; RELAYS]>,
    pub author: &'a Seat,
    pub viewer: &'a Seat,
    pub edit: &'a Sent,
    pub arrival: Option<&'a Arrival>,
}

impl Journey<'_> {
    /// What losses and narrow links cost it, which no design avoids.
    pub fn on_links(&self) -> Micros {
        self.edit.hindered + self.arrival.map_or(0, |arrival| arrival.hindered)
    }

    /// `excess` is that of the wait until it was seen, and `saved_excess` that of the wait until it was saved.
    pub fn cause(&self, excess: Micros, saved_excess: Micros) -> Cause {
        let Journey { author, viewer, edit, arrival, .. } = *self;
        let (seen, viewer_link) = arrival.map_or((NEVER, 0), |arrival| (arrival.at, arrival.hindered));
        let left = edit.left.min(edit.saved).min(seen);
        let generator = edit.made.saturating_sub(edit.due).saturating_sub(edit.added);
        let held = left.saturating_sub(edit.made).saturating_sub(author.absence_with(edit, left));
        let (from, to) = (author.node_at(left), viewer.node_at(seen));
        let (detour, away) = from.zip(to).map_or((0, None), |(from, to)| self.detour(from, to));

        let less =
            |whole: Micros, parts: &[Micros]| parts.iter().fold(whole, |rest, it| rest.saturating_sub(*it));
        let in_relays = less(excess, &[generator, held, edit.hindered, detour, viewer_link]);
        let until_saved =
            less(saved_excess, &[generator, held, edit.hindered, detour, detour, edit.receipt_hindered]);
        let (taking, delivering) = (in_relays.min(until_saved), in_relays.saturating_sub(until_saved));

        let moving = |seat: &Seat, step, span| seat.node_left_during(span).map(|node| (step, Some(node)));
        let waited_for_key = arrival.is_some_and(|arrival| {
            (seen.saturating_sub(delivering / 2)..=seen).contains(&viewer.reached(arrival.epoch.into()))
        });
        let at_viewer = if waited_for_key { Step::ViewerKey } else { Step::ViewerNode };
        let parts = [
            (generator, (Step::Generator, None)),
            (held, moving(author, Step::AuthorMoving, edit.made..left).unwrap_or((Step::AuthorDevice, None))),
            (edit.hindered, (Step::AuthorLink, None)),
            (detour, (Step::Detour, away)),
            (viewer_link, (Step::ViewerLink, None)),
            (delivering, moving(viewer, Step::ViewerMoving, edit.due..seen).unwrap_or((at_viewer, to))),
            (
                taking,
                moving(author, Step::AuthorMoving, left..edit.saved.min(seen))
                    .unwrap_or((Step::AuthorNode, from)),
            ),
        ];
        let (_, (step, node)) = parts.into_iter().max_by_key(|(part, _)| *part).expect("there are parts");
        (step, place(node, self.owners))
    }

    /// By how much the way through these nodes is longer than the best, and the one that is not its device's nearest.
    fn detour(&self, from: NodeId, to: NodeId) -> (Micros, Option<NodeId>) {
        let now = self.network.at(self.edit.due);
        let [author, viewer, first, last] =
            [self.author.region, self.viewer.region, from.relay, to.relay].map(|relay| relay.index());
        let hops = [now.access[author][first], now.trunk[first][last], now.access[viewer][last]];
        let way =
            hops.into_iter().try_fold(0, |way: Micros, hop| way.checked_add(hop).filter(|_| hop != NEVER));
        (
            way.unwrap_or(0).saturating_sub(now.seen[author][viewer]),
            Some(if author == first { to } else { from }),
        )
    }
}

/// A device's gateway, with the board's owner at that relay if that is another node.
pub fn place(gateway: Option<NodeId>, owners: Option<[u16; RELAYS]>) -> String {
    let Some(NodeId { relay, number }) = gateway else { return String::new() };
    let name = REGIONS[relay.index()];
    match owners.map(|owners| owners[relay.index()]).filter(|owner| *owner != number) {
        Some(owner) => format!("{name}-{owner} through {name}-{number}"),
        None => format!("{name}-{number}"),
    }
}

impl Causes {
    pub fn record(&mut self, (step, node): &Cause, excess: Micros) {
        *self
            .0
            .entry(*step)
            .or_default()
            .entry(node.clone())
            .or_default()
            .entry(bucket(excess))
            .or_default() += 1;
    }

    pub fn add(&mut self, other: &Causes) {
        for (step, node, bucket, count) in other.counts() {
            *self.0.entry(step).or_default().entry(node.into()).or_default().entry(bucket).or_default() +=
                count;
        }
    }

    /// Keeps a worker's result small.
    pub fn drop_quick_ones(&mut self) {
        let all = self.counts().map(|(.., count)| count as f64).sum::<f64>();
        let least = self.cut(all / 10.0).0.min(bucket(ALWAYS_KEPT));
        for nodes in self.0.values_mut() {
            nodes.values_mut().for_each(|buckets| buckets.retain(|bucket, _| *bucket >= least));
            nodes.retain(|_, buckets| !buckets.is_empty());
        }
    }

    /// Percentages of the slowest hundredth of so many samples: by step, by node, and for the commonest pairs.
    pub fn summary(&self, samples: u64) -> Value {
        let wanted = samples as f64 / 100.0;
        let (least, part) = self.cut(wanted);
        let (mut steps, mut nodes, mut pairs) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (step, node, bucket, count) in self.counts().filter(|(_, _, bucket, _)| *bucket >= least) {
            let percent = 100.0 * count as f64 * if bucket == least { part } else { 1.0 } / wanted;
            *steps.entry(step).or_insert(0.0) += percent;
            *pairs.entry((step, node)).or_insert(0.0) += percent;
            if let Some(owner) = node.split(' ').next().filter(|owner| !owner.is_empty()) {
                *nodes.entry(owner).or_insert(0.0) += percent;
            }
        }
        json!({
            "steps": commonest(steps, |step| json!({ "step": step })),
            "nodes": commonest(nodes, |node| json!({ "node": node })),
            "causes": commonest(pairs, |(step, node)| json!({ "step": step, "node": node })),
        })
    }

    /// The lowest bucket that the slowest so many reach into, and the share of it that they take.
    fn cut(&self, mut slowest: f64) -> (u8, f64) {
        let mut totals = BTreeMap::<u8, f64>::new();
        self.counts().for_each(|(_, _, bucket, count)| *totals.entry(bucket).or_default() += count as f64);
        for (bucket, total) in totals.into_iter().rev() {
            if total >= slowest {
                return (bucket, slowest / total);
            }
            slowest -= total;
        }
        (0, 1.0)
    }

    fn counts(&self) -> impl Iterator<Item = (Step, &str, u8, u64)> {
        let causes = self.0.iter().flat_map(|(step, nodes)| nodes.iter().map(move |node| (*step, node)));
        causes.flat_map(|(step, (node, buckets))| {
            buckets.iter().map(move |(bucket, count)| (step, node.as_str(), *bucket, *count))
        })
    }
}

fn bucket(excess: Micros) -> u8 {
    (f64::from(excess).log2() * BUCKETS_PER_DOUBLING) as u8
}

fn commonest<K>(percents: BTreeMap<K, f64>, keys: impl Fn(K) -> Value) -> Value {
    let mut percents: Vec<_> = percents.into_iter().collect();
    percents.sort_by(|(_, a), (_, b)| b.total_cmp(a));
    let listed = percents.into_iter().take(LISTED_CAUSES).map(|(key, percent)| {
        let mut keys = keys(key);
        keys["percent"] = json!(round(percent));
        keys
    });
    listed.collect()
}

#[cfg(test)]
mod tests {
    use tessellate_wire::RelayId;

    use super::*;
    use crate::check::tests::{SECOND, stream};
    use crate::history::{Entered, Stay};
    use crate::network::tests::network;

    fn stay(since: Micros, relay: usize, node: u16) -> Stay {
        Stay { since, relay: Some(RelayId::ALL[relay]), node, hears: Default::default() }
    }

    /// An edit from Washington that is due after a second, and seen in Frankfurt 200 ms too late.
    fn cause(saved_excess: Micros, change: impl Fn(&mut [Seat; 2], &mut Sent, &mut Arrival)) -> Cause {
        let mut seats = [0, 1].map(|at| Seat { stays: vec![stay(0, at, 1)], ..Seat::new(RelayId::ALL[at]) });
        let saved = SECOND + 91_000 + saved_excess;
        let mut edit = Sent { due: SECOND, left: SECOND, saved, ..Sent::new(SECOND) };
        let at = SECOND + 245_500;
        let mut arrival = Arrival { stream: stream(0), sequences: 0..1, epoch: 2, at, added: 0, hindered: 0 };
        change(&mut seats, &mut edit, &mut arrival);
        let (network, [author, viewer]) = (&network("regions = true", ""), &seats);
        Journey { network, owners: Some([1; RELAYS]), author, viewer, edit: &edit, arrival: Some(&arrival) }
            .cause(200_000, saved_excess)
    }

    #[test]
    fn each_way_of_being_late_has_its_step_and_node() {
        let entered = Entered { epoch: 2, fingerprint: tessellate_wire::Hash::ZERO, at: SECOND + 245_000 };
        let late = SECOND + 190_000;
        for (found, step, node) in [
            (cause(0, |_, _, _| {}), Step::ViewerNode, "frankfurt-1"),
            (
                cause(0, |seats, _, _| seats[1].stays[0].node = 2),
                Step::ViewerNode,
                "frankfurt-1 through frankfurt-2",
            ),
            (cause(200_000, |_, _, _| {}), Step::AuthorNode, "washington-1"),
            (cause(200_000, |_, edit, _| edit.receipt_hindered = 190_000), Step::ViewerNode, "frankfurt-1"),
            (cause(200_000, |_, edit, _| (edit.made, edit.left) = (late, late)), Step::Generator, ""),
            (cause(200_000, |_, edit, _| edit.left = late), Step::AuthorDevice, ""),
            (cause(200_000, |_, edit, _| edit.hindered = 190_000), Step::AuthorLink, ""),
            (cause(0, |_, _, arrival| arrival.hindered = 190_000), Step::ViewerLink, ""),
            (
                cause(200_000, |seats, _, _| seats[0].stays.push(stay(late, 1, 1))),
                Step::AuthorMoving,
                "washington-1",
            ),
            (
                cause(0, |seats, _, _| seats[1].stays.push(stay(late, 0, 1))),
                Step::ViewerMoving,
                "frankfurt-1",
            ),
            (cause(0, |seats, _, _| seats[1].stays[0] = stay(0, 2, 1)), Step::Detour, "tokyo-1"),
            (cause(0, |seats, _, _| seats[1].epochs.push(entered)), Step::ViewerKey, "frankfurt-1"),
        ] {
            assert_eq!(found, (step, node.into()));
        }
    }

    #[test]
    fn the_slowest_hundredth_is_that_of_all_workers_together() {
        let mut all = Causes::default();
        for (node, slow, excess) in [("tokyo-0", 15, 900_000), ("sydney-0", 100, 3_000)] {
            let mut worker = Causes::default();
            (0..slow).for_each(|_| worker.record(&(Step::ViewerNode, node.into()), excess));
            (slow..1000).for_each(|n| worker.record(&(Step::ViewerLink, String::new()), n));
            worker.drop_quick_ones();
            all.add(&serde_json::from_value(json!(worker)).unwrap());
        }
        let nodes = json!([{ "node": "tokyo-0", "percent": 75.0 }, { "node": "sydney-0", "percent": 25.0 }]);
        assert_eq!(all.summary(2000)["nodes"], nodes);
    }
}
