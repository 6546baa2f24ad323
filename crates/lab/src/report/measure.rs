//! From a group's history to samples.

use std::collections::BTreeSet;

use tessellate_wire::Map;

use super::tally::{Count, PhaseTally, Wait};
use crate::check::Group;
use crate::history::{GroupHistory, Outcome, Seat};
use crate::network::{Conditions, Network};
use crate::time::{Micros, NEVER};
use crate::workload::{Region, Timeline};

/// What a record adds to its update at the least: header, nonce, tag, signature and lengths.
const RECORD_OVERHEAD_BYTES: u64 = 142;

pub struct Measurer<'a> {
    pub timeline: &'a Timeline,
    pub network: &'a Network,
    pub phases: &'a mut [PhaseTally],
}

/// A wait for an edit to be saved or seen.
struct Sample {
    due: Micros,
    ended: Micros,
    /// The configured delay on the best path. `None` if at some point there was no path.
    floor: Option<Micros>,
}

impl Measurer<'_> {
    pub fn add(&mut self, teams: &str, history: &GroupHistory) {
        let group = Group::new(history.seats.iter().collect(), &history.changes);
        for (device, seat) in history.seats.iter().enumerate() {
            self.edits(&group, device, seat);
            if seat.is_full {
                self.views(teams, &group, device, seat);
            }
            if let Some(span) = &seat.first_edit {
                self.record(Wait::FirstEdit, seat.region, span.start, span.end);
            }
            for span in &seat.catch_ups {
                self.record(Wait::CatchUp, seat.region, span.start, span.end);
                self.needs(&group, device, seat, span.start);
            }
        }
        self.changes(history);
    }

    fn edits(&mut self, group: &Group, device: usize, seat: &Seat) {
        let mut samples = Vec::new();
        for edit in seat.sent.values().flatten().filter(|edit| edit.due != NEVER) {
            self.record(Wait::GeneratorLag, seat.region, edit.due, edit.made);
            self.count(Count::EditsSaved, edit.saved);
            if seat.is_full && (edit.saved != NEVER || group.is_owed_saving(device, edit)) {
                samples.push(self.sample(edit.due, edit.saved, |now| now.saved[seat.region.index()]));
            }
        }
        self.record_all([Wait::Saved, Wait::SavedExcess], seat, &mut samples);
    }

    fn views(&mut self, teams: &str, group: &Group, device: usize, seat: &Seat) {
        let mut seen_at: Map<_, Vec<Micros>> = Map::default();
        for arrival in seat.arrivals.iter().flatten() {
            let (times, end) = (seen_at.entry(arrival.stream).or_default(), arrival.sequences.end as usize);
            times.resize(times.len().max(end), NEVER);
            times[arrival.sequences.start as usize..end].iter_mut().for_each(|at| *at = arrival.at.min(*at));
        }
        let mut samples = Vec::new();
        for (stream, (author, sent)) in group.streams.iter().filter(|(_, (author, _))| *author != device) {
            let (times, from) =
                (seen_at.remove(stream).unwrap_or_default(), group.seats[*author].region.index());
            for (sequence, edit) in sent.iter().enumerate() {
                let seen = times.get(sequence).copied().unwrap_or(NEVER);
                let is_owed = || edit.saved != NEVER || group.is_owed_saving(*author, edit);
                let was_watching =
                    seat.watching.iter().any(|span| span.contains(&edit.due) && seen <= span.end);
                if was_watching && (seen != NEVER || is_owed()) {
                    samples.push(self.sample(edit.due, seen, |now| now.seen[from][seat.region.index()]));
                }
            }
        }
        self.record_all([Wait::Seen, Wait::SeenExcess], seat, &mut samples);
        for (phase, tally) in self.phases.iter_mut().enumerate() {
            let begun = samples.iter().filter(|sample| self.timeline.phase_at(sample.due) == Some(phase));
            let latency = tally.seen_excess_by_teams.entry(teams.to_owned()).or_default();
            begun.filter_map(Sample::excess).for_each(|excess| latency.record(excess));
        }
    }

    /// What others wrote between the device's leaving and its coming back.
    fn needs(&mut self, group: &Group, device: usize, seat: &Seat, returned: Micros) {
        let last = seat.watching.iter().rfind(|span| span.start < returned);
        let (Some(last), Some(phase)) = (last, self.timeline.phase_at(returned)) else { return };
        let others = group.streams.values().filter(|(author, _)| *author != device);
        let missed =
            others.flat_map(|(_, sent)| sent.iter()).filter(|edit| (last.end..returned).contains(&edit.made));
        let bytes = missed.map(|edit| u64::from(edit.bytes) + RECORD_OVERHEAD_BYTES).sum();
        self.phases[phase].count(Count::NeededBytes, bytes);
    }

    fn changes(&mut self, history: &GroupHistory) {
        let mut epochs = BTreeSet::new();
        for change in &history.changes {
            let asker = &history.seats[change.asker];
            if change.outcome != Outcome::Waiting || !asker.is_away {
                self.record(Wait::Commit, asker.region, change.asked, change.ended);
            }
            if let Outcome::Refused(_) = change.outcome {
                self.count(Count::ChangesRefused, change.asked);
            }
            let Some(epoch) = change.committed_in() else { continue };
            self.count(Count::ChangesCommitted, change.asked);
            if epochs.insert(epoch) {
                self.count(Count::Epochs, change.asked);
            }
            for (_, seat) in history.seats.iter().enumerate().filter(|(device, _)| change.adds(*device)) {
                let joined = seat.epochs.iter().find(|entered| entered.at > change.asked);
                self.record(
                    Wait::Join,
                    seat.region,
                    change.asked,
                    joined.map_or(NEVER, |entered| entered.at),
                );
            }
        }
    }

    fn sample(&self, due: Micros, ended: Micros, best: impl Fn(&Conditions) -> Micros) -> Sample {
        let had_path = self.network.during(&(due..ended)).all(|conditions| best(conditions) != NEVER);
        Sample { due, ended, floor: had_path.then(|| best(self.network.at(due))) }
    }

    /// A stall lasts from when a writer begins to wait until anything that it waits for comes.
    fn record_all(&mut self, [whole, excess]: [Wait; 2], seat: &Seat, samples: &mut [Sample]) {
        samples.sort_unstable_by_key(|sample| (sample.ended, sample.due));
        let mut last_progress = 0;
        for sample in samples {
            let waiting_since = sample.due.max(std::mem::replace(&mut last_progress, sample.ended));
            let Some(phase) = self.timeline.phase_at(sample.due) else { continue };
            let tally = &mut self.phases[phase];
            tally.record(whole, seat.region, wait(sample.due, sample.ended));
            let Some(micros) = sample.excess() else { continue };
            tally.record(excess, seat.region, micros);
            if seat.is_writer {
                tally.longest_stall = tally.longest_stall.max(wait(waiting_since, sample.ended));
            }
        }
    }

    fn record(&mut self, kind: Wait, region: Region, began: Micros, ended: Micros) {
        if let Some(phase) = self.timeline.phase_at(began) {
            self.phases[phase].record(kind, region, wait(began, ended));
        }
    }

    fn count(&mut self, count: Count, at: Micros) {
        if let Some(phase) = self.timeline.phase_at(at) {
            self.phases[phase].count(count, 1);
        }
    }
}

impl Sample {
    fn excess(&self) -> Option<Micros> {
        Some(wait(self.due.saturating_add(self.floor?), self.ended))
    }
}

fn wait(began: Micros, ended: Micros) -> Micros {
    if ended == NEVER { NEVER } else { ended.saturating_sub(began) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::{SECOND, honest, stream};
    use crate::history::Sent;
    use crate::network::tests::workload;

    fn measured(history: &GroupHistory) -> PhaseTally {
        let workload = workload("regions = true, device_delay_ms = 5", "");
        let (timeline, mut phases) = (workload.timeline(), [PhaseTally::default()]);
        let network = Network::new(&workload.links, &timeline);
        Measurer { timeline: &timeline, network: &network, phases: &mut phases }.add("teams", history);
        phases[0].clone()
    }

    #[test]
    fn excess_leaves_out_the_best_path() {
        let tally = measured(&honest());
        let expected =
            [(Wait::Seen, 30.0), (Wait::SeenExcess, 20.0), (Wait::SavedExcess, 19.0), (Wait::Commit, 1e3)];
        for (wait, ms) in expected {
            assert!((tally.latency(wait).ms_at(1.0) / ms - 1.0).abs() < 0.01, "{wait:?}");
        }
        assert_eq!(tally.latency(Wait::Seen).summary()["count"], 3);
        assert_eq!((tally.total(Count::EditsSaved), tally.longest_stall), (2, 120_000));
    }

    #[test]
    fn a_device_needs_only_what_was_written_while_it_was_away() {
        let mut history = honest();
        history.seats[0].sent_mut(stream(0), 2..3, 0)[0] =
            Sent { due: 50 * SECOND, made: 50 * SECOND, saved: 51 * SECOND, bytes: 57 };
        assert_eq!(measured(&history).total(Count::NeededBytes), 0);
        history.seats[1].stop_watching(49 * SECOND);
        history.seats[1].catch_ups.push(52 * SECOND..53 * SECOND);
        assert_eq!(measured(&history).total(Count::NeededBytes), 57 + RECORD_OVERHEAD_BYTES);
    }

    #[test]
    fn an_edit_that_never_arrives_is_the_slowest() {
        let mut history = honest();
        history.seats[0].sent_mut(stream(0), 2..3, 0)[0] =
            Sent { due: 50 * SECOND, made: 50 * SECOND, saved: NEVER, bytes: 20 };
        let tally = measured(&history);
        assert!(
            tally.latency(Wait::Seen).ms_at(1.0) > 3.6e6 && tally.latency(Wait::Saved).ms_at(1.0) > 3.6e6
        );
    }
}
