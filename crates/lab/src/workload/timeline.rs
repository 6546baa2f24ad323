//! Phases, and what happens in them.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{NodeId, RelayId};

use super::teams::yes;
use super::{Workload, one};
use crate::time::{self, Micros, NEVER, Span};

/// The lengths of the windows after each fault's start and end. No option scales them.
const WINDOWS_S: [u32; 2] = [4, 10];
/// A sign-in commits in every group of its user, and thousands may be needed.
const REREADING_DRAINS: Micros = 3;
const SHORTEST_REREADING: Micros = 30_000_000;

/// Each region has one relay, and is named by its seat.
pub type Region = RelayId;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub seconds: f64,
    /// A phase that is not measured is still checked.
    #[serde(default = "yes")]
    pub measured: bool,
    /// Multiplies every rate.
    #[serde(default = "one")]
    pub load: f64,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub events: Vec<Event>,
}

/// Something that happens to relays or links.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// From the start of the phase.
    pub at_s: f64,
    /// It may outlast the phase. Until the last phase ends if not given.
    pub for_s: Option<f64>,
    #[serde(rename = "do")]
    pub kind: FaultKind,
    pub relays: Vec<RelayId>,
    /// One node of each of those relays. All their nodes if not given.
    pub node: Option<u16>,
    /// In place of `node`: one of every so many nodes, spread over the relays and the cells.
    pub one_in: Option<NonZeroUsize>,
    /// For `slow_node`: the share of the time in which the node runs.
    pub share: Option<f64>,
    /// For `cut_one_way`: the relays that no longer hear those. All others if not given.
    pub to: Option<Vec<RelayId>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, and later a start on the same disk.
    Kill,
    /// The same, but the disk is emptied.
    Wipe,
    /// SIGSTOP, and later SIGCONT.
    Pause,
    /// These regions, with their devices, lose every packet to and from the others.
    Partition,
    /// The same between relays, but devices still reach all five.
    CutTrunks,
    /// What these relays send to others is lost, and what others send still arrives.
    CutOneWay,
    /// As on a virtual machine whose host is short of processors.
    SlowNode,
    SlowDisk,
    FullDisk,
    /// The store's table is kept out of the page cache.
    ColdStore,
    SlowReads,
}

/// Something that devices do once.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Event {
    pub at_s: f64,
    pub teams: String,
    /// What the devices do is spread evenly over this time.
    #[serde(default)]
    pub within_s: f64,
    #[serde(flatten)]
    pub action: Action,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// Different members of each team's first group ask for this many adds, removes and key updates each.
    Burst {
        each: usize,
        /// Cuts off the device that made the burst's first commit, for the rest of the run.
        #[serde(default)]
        kill_committer: bool,
    },
    /// The first device adds every guest to the first group, in one call.
    Onboard {},
    /// The first user revokes a second device, which is in all the team's groups.
    Revoke {},
    /// The founders that do not write go offline.
    Leave {},
    /// They come back.
    Return {},
}

/// The phases laid end to end.
#[derive(Debug, Clone)]
pub struct Timeline {
    pub phases: Vec<(Span, Phase)>,
    /// Every fault is over when the last phase ends.
    pub faults: Vec<(Span, Fault)>,
    pub windows: Vec<Window>,
    pub end: Micros,
    pub drained: Micros,
    /// The audit gets as long again as draining.
    pub audited: Micros,
    /// Boards with violations are read between that and this.
    pub reread: Micros,
}

/// The first seconds after a fault has begun or ended, as far as the last phase reaches.
#[derive(Debug, Clone)]
pub struct Window {
    /// An index into the timeline's faults.
    pub fault: usize,
    /// As in `4s_after_start`.
    pub name: String,
    pub span: Span,
}

impl Timeline {
    pub(super) fn new(listed: &[Phase], drain_s: f64) -> Timeline {
        let (mut phases, mut faults, mut end) = (Vec::new(), Vec::new(), 0);
        for phase in listed {
            let start = end;
            end += time::from_seconds(phase.seconds);
            phases.push((start..end, phase.clone()));
            faults.extend(phase.faults.iter().map(|fault| {
                let from = start + time::from_seconds(fault.at_s);
                (from..from.saturating_add(fault.for_s.map_or(NEVER, time::from_seconds)), fault.clone())
            }));
        }
        faults.iter_mut().for_each(|(span, _)| span.end = span.end.min(end));
        let mut windows = Vec::new();
        for (fault, (span, _)) in faults.iter().enumerate() {
            for (edge, at) in
                [("start", span.start), ("end", span.end)].into_iter().filter(|(_, at)| *at < end)
            {
                windows.extend(WINDOWS_S.map(|seconds| Window {
                    fault,
                    name: format!("{seconds}s_after_{edge}"),
                    span: at..end.min(at + time::from_seconds(seconds.into())),
                }));
            }
        }
        let drain = time::from_seconds(drain_s);
        let (drained, audited) = (end + drain, end + 2 * drain);
        let reread = audited + (REREADING_DRAINS * drain).max(SHORTEST_REREADING);
        Timeline { phases, faults, windows, end, drained, audited, reread }
    }

    /// `None` in set-up and while draining.
    pub fn phase_at(&self, at: Micros) -> Option<usize> {
        self.phases.iter().position(|(span, _)| at > 0 && span.contains(&at))
    }

    /// The stretches of time that have figures of their own: the phases, and then the windows.
    pub fn periods(&self) -> impl Iterator<Item = &Span> {
        self.phases.iter().map(|(span, _)| span).chain(self.windows.iter().map(|window| &window.span))
    }

    /// The indexes of the periods that hold a moment. There are none in set-up and while draining.
    pub fn periods_at(&self, at: Micros) -> impl Iterator<Item = usize> {
        self.periods()
            .enumerate()
            .filter(move |(_, span)| at > 0 && span.contains(&at))
            .map(|(index, _)| index)
    }

    /// The indexes of the periods that are windows, and share a moment with the span.
    pub fn windows_during(&self, span: &Span) -> impl Iterator<Item = usize> {
        let windows = self.periods().enumerate().skip(self.phases.len());
        windows.filter(|(_, window)| time::overlap(window, span)).map(|(index, _)| index)
    }

    /// The moments at which a period begins or ends, in order.
    pub fn bounds(&self) -> BTreeSet<Micros> {
        self.periods().flat_map(|span| [span.start, span.end]).collect()
    }

    /// In order, with their times.
    pub fn events_of(&self, teams: &str) -> Vec<(Micros, Event)> {
        let timed = self.phases.iter().flat_map(|(span, phase)| {
            let events = phase.events.iter().filter(|event| event.teams == teams);
            events.map(|event| ((span.start + time::from_seconds(event.at_s)).max(1), event.clone()))
        });
        let mut events: Vec<_> = timed.collect();
        events.sort_by_key(|(at, _)| *at);
        events
    }
}

impl Fault {
    pub fn strikes(&self, node: NodeId) -> bool {
        let is_picked = self.one_in.map(NonZeroUsize::get).is_none_or(|one_in| {
            (usize::from(node.number) + node.relay.index() * one_in.div_ceil(RELAYS)).is_multiple_of(one_in)
        });
        self.relays.contains(&node.relay) && self.node.is_none_or(|number| number == node.number) && is_picked
    }

    pub fn strikes_whole_relays(&self) -> bool {
        self.node.is_none() && self.one_in.is_none_or(|one_in| one_in.get() == 1)
    }
}

impl Phase {
    pub(super) fn scale(&mut self, factor: f64) {
        self.seconds *= factor;
        self.events.iter_mut().for_each(|event| event.at_s *= factor);
        for fault in &mut self.faults {
            fault.at_s *= factor;
            fault.for_s = fault.for_s.map(|seconds| seconds * factor);
        }
    }

    pub(super) fn validate(&self, workload: &Workload) -> Result<()> {
        ensure!(self.seconds > 0.0 && self.load >= 0.0, "`seconds` must be above zero, and `load` not below");
        let namesakes = workload.phases.iter().filter(|other| other.name == self.name).count();
        ensure!(namesakes == 1, "another phase has the same name");
        let starts = self.faults.iter().map(|fault| fault.at_s);
        for at_s in starts.chain(self.events.iter().map(|event| event.at_s)) {
            ensure!((0.0..self.seconds).contains(&at_s), "`at_s = {at_s}` is outside the phase");
        }
        for fault in &self.faults {
            ensure!(fault.for_s.is_none_or(|seconds| seconds > 0.0), "`for_s` must be above zero");
            let exists = fault.node.is_none_or(|node| usize::from(node) < workload.nodes_per_relay);
            ensure!(exists, "a fault names a node that relays do not have");
            ensure!(fault.node.is_none() || fault.one_in.is_none(), "give `node` or `one_in`, not both");
            ensure!(
                fault.share.is_some() == (fault.kind == FaultKind::SlowNode),
                "`slow_node` needs a `share`, and no other fault takes one"
            );
            ensure!(
                fault.share.is_none_or(|share| (0.01..1.0).contains(&share)),
                "`share` is 0.01 to below 1"
            );
            ensure!(
                fault.to.is_none() || fault.kind == FaultKind::CutOneWay,
                "only `cut_one_way` takes `to`"
            );
        }
        for event in &self.events {
            let Some(class) = workload.teams.iter().find(|class| class.name == event.teams) else {
                anyhow::bail!("no teams are named `{}`", event.teams);
            };
            ensure!(class.groups > 0 && class.passing_in.is_none(), "`{}` have no open board", class.name);
            ensure!((0.0..=600.0).contains(&event.within_s), "`within_s` is 0 to 600");
            if let Action::Burst { each, .. } = event.action {
                let fits = class.devices[0] > 4 * each && class.guests >= each && class.admins >= 2 * each;
                ensure!(
                    fits,
                    "a burst needs as many guests as `each`, twice as many admins and over four times as many members"
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::tests::workload;

    #[test]
    fn one_node_in_fifteen_is_spread_over_relays_and_cells() {
        let fault = "{ at_s = 0, do = 'slow_node', relays = [0, 1, 2, 3, 4], one_in = 15, share = 0.5 }";
        let fault = &workload("", fault).phases[0].faults[0];
        let struck = |nodes: u16| {
            let all = (0..nodes).flat_map(|number| RelayId::ALL.map(|relay| NodeId { relay, number }));
            all.filter(|node| fault.strikes(*node))
                .map(|node| (node.relay.index(), node.number))
                .collect::<Vec<_>>()
        };
        assert_eq!(struck(3), [(0, 0)]);
        assert_eq!(struck(15), [(0, 0), (4, 3), (3, 6), (2, 9), (1, 12)]);
    }
}
