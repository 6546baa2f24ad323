//! From a group's history to samples.

use std::collections::BTreeSet;

use tessellate_wire::Map;

use super::tally::{Count, PhaseTally, Wait};
use crate::check::Group;
use crate::history::{GroupHistory, Outcome, Seat};
use crate::network::{Conditions, Network};
use crate::time::{Micros, NEVER, Span};
use crate::workload::{Region, Timeline};

/// What a record adds to its update at the least: header, nonce, tag, signature and lengths.
pub const RECORD_OVERHEAD_BYTES: u64 = 142;

pub struct Measurer<'a> {
    pub timeline: &'a Timeline,
    pub network: &'a Network,
    pub phases: &'a mut [PhaseTally],
}

/// A wait for an edit to be saved or seen, or for a cursor to be shown.
struct Sample {
    due: Micros,
    ended: Micros,
    /// The configured delay on the best path. `None` if at some point there was no path.
    floor: Option<Micros>,
    /// The worse of the two devices'.
    link_class: Option<usize>,
    /// The part of the excess that it also counts for.
    part: Option<Wait>,
}

impl Measurer<'_> {
    pub fn add(&mut self, teams: &str, history: &GroupHistory) {
        let group = Group::new(history.seats.iter().collect(), &history.changes);
        for (device, seat) in history.seats.iter().enumerate() {
            self.edits(&group, device, seat);
            if seat.is_full {
                self.views(teams, &group, device, seat);
                self.cursors(&group, device, seat);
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
                let sample =
                    self.sample(edit.due..edit.saved, [seat; 2], |now| now.saved[seat.region.index()]);
                let part = if edit.continues_drag { Wait::SavedRestExcess } else { Wait::SavedFirstExcess };
                samples.push(Sample { part: Some(part), ..sample });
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
            let times = seen_at.remove(stream).unwrap_or_default();
            for (sequence, edit) in sent.iter().enumerate() {
                let seen = times.get(sequence).copied().unwrap_or(NEVER);
                let is_owed = || edit.saved != NEVER || group.is_owed_saving(*author, edit);
                if seat.watched(edit.due, seen) && (seen != NEVER || is_owed()) {
                    let sample = self.sample_between(edit.due..seen, group.seats[*author], seat);
                    let ends = [group.seats[*author], seat];
                    let by_nearest =
                        |now: &Conditions| now.seen_by_nearest[ends[0].region.index()][seat.region.index()];
                    if let Some(excess) = self.sample(edit.due..seen, ends, by_nearest).excess()
                        && let Some(phase) = self.timeline.phase_at(edit.due)
                    {
                        self.phases[phase].record(Wait::SeenNearestExcess, seat.region, excess);
                    }
                    let part = if edit.continues_drag { Wait::SeenRestExcess } else { Wait::SeenFirstExcess };
                    samples.push(Sample { part: Some(part), ..sample });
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

    /// A move that is skipped waits for the next that is shown, so a dropped cursor counts as an old one.
    fn cursors(&mut self, group: &Group, device: usize, seat: &Seat) {
        for (index, author) in group.seats.iter().enumerate().filter(|(index, _)| *index != device) {
            let mut shown =
                seat.cursors_shown.iter().filter(|shown| shown.author as usize == index).peekable();
            let mut moves = author.cursor_moves.clone();
            moves.sort_unstable();
            for moved in moves {
                while shown.next_if(|shown| shown.moved < moved).is_some() {}
                let at = shown.peek().map_or(NEVER, |shown| shown.at);
                if seat.watched(moved, at) && author.watched(moved, at) {
                    let sample = self.sample_between(moved..at, author, seat);
                    self.record_sample([Wait::CursorAge, Wait::CursorAgeExcess], seat.region, &sample);
                }
            }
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

    fn sample_between(&self, wait: Span, author: &Seat, viewer: &Seat) -> Sample {
        self.sample(wait, [author, viewer], |now| now.seen[author.region.index()][viewer.region.index()])
    }

    /// The path begins at one of `ends` and ends at the other.
    fn sample(&self, wait: Span, ends: [&Seat; 2], best: impl Fn(&Conditions) -> Micros) -> Sample {
        let had_path = self.network.during(&wait).all(|conditions| best(conditions) != NEVER);
        let last_hops: Micros = ends.iter().map(|seat| self.network.last_hop(seat.link_class)).sum();
        Sample {
            due: wait.start,
            ended: wait.end,
            floor: had_path.then(|| best(self.network.at(wait.start)).saturating_add(last_hops)),
            link_class: ends[0].link_class.max(ends[1].link_class),
            part: None,
        }
    }

    /// A stall lasts from when a writer begins to wait until anything that it waits for comes.
    fn record_all(&mut self, waits: [Wait; 2], seat: &Seat, samples: &mut [Sample]) {
        samples.sort_unstable_by_key(|sample| (sample.ended, sample.due));
        let mut last_progress = 0;
        for sample in samples {
            let waiting_since = sample.due.max(std::mem::replace(&mut last_progress, sample.ended));
            if let Some(tally) = self.record_sample(waits, seat.region, sample).filter(|_| seat.is_writer) {
                tally.longest_stall = tally.longest_stall.max(wait(waiting_since, sample.ended));
            }
        }
    }

    /// Returns the sample's phase, if it had a path.
    fn record_sample(
        &mut self,
        [whole, excess]: [Wait; 2],
        region: Region,
        sample: &Sample,
    ) -> Option<&mut PhaseTally> {
        let tally = &mut self.phases[self.timeline.phase_at(sample.due)?];
        tally.record(whole, region, wait(sample.due, sample.ended));
        let micros = sample.excess()?;
        for kind in [excess].into_iter().chain(sample.part) {
            tally.record(kind, region, micros);
            if let Some(class) = self.network.links.class(sample.link_class) {
                tally.record_by_link(&class.name, kind, micros);
            }
        }
        Some(tally)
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
    use crate::history::{CursorShown, Sent};
    use crate::network::tests::workload;

    const CLASSES: &str = "{ name = 'wired', share = 1 }, { name = 'mobile', share = 1, delay_ms = 15 }";

    fn measured(history: &GroupHistory) -> PhaseTally {
        let workload = workload(&format!("regions = true, device_delay_ms = 5, classes = [{CLASSES}]"), "");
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
    fn a_wait_counts_for_the_worse_link_and_for_its_part_of_a_drag() {
        let mut history = honest();
        history.seats.iter_mut().zip([0, 0, 1]).for_each(|(seat, class)| seat.link_class = Some(class));
        history.seats[0].sent_mut(stream(0), 1..2, 0)[0].continues_drag = true;
        let by_link = measured(&history).waits_by_link;
        let summary = |link: &str, wait| {
            by_link[link].get(&wait).map(|all| (all.summary()["count"].clone(), all.ms_at(1.0).round()))
        };
        assert_eq!(summary("wired", Wait::SeenFirstExcess), Some((1.into(), 20.0)));
        assert_eq!(summary("wired", Wait::SeenRestExcess), Some((1.into(), 20.0)));
        assert_eq!(summary("mobile", Wait::SeenFirstExcess), Some((1.into(), 5.0)));
        assert_eq!(summary("mobile", Wait::SeenRestExcess), None);
    }

    #[test]
    fn a_cursor_that_is_skipped_ages_until_a_later_one_is_shown() {
        let mut history = honest();
        history.seats[0].cursor_moves = vec![40 * SECOND, 41 * SECOND];
        history.seats[1].cursors_shown = vec![CursorShown { author: 0, moved: 41 * SECOND, at: 43 * SECOND }];
        let ages = measured(&history).latency(Wait::CursorAge);
        assert_eq!([0.0, 1.0].map(|quantile| (ages.ms_at(quantile) / 100.0).round()), [20.0, 30.0]);
    }

    #[test]
    fn a_device_needs_only_what_was_written_while_it_was_away() {
        let mut history = honest();
        history.seats[0].sent_mut(stream(0), 2..3, 0)[0] = Sent {
            due: 50 * SECOND,
            made: 50 * SECOND,
            saved: 51 * SECOND,
            bytes: 57,
            continues_drag: false,
        };
        assert_eq!(measured(&history).total(Count::NeededBytes), 0);
        history.seats[1].stop_watching(49 * SECOND);
        history.seats[1].catch_ups.push(52 * SECOND..53 * SECOND);
        assert_eq!(measured(&history).total(Count::NeededBytes), 57 + RECORD_OVERHEAD_BYTES);
    }

    #[test]
    fn an_edit_that_never_arrives_is_the_slowest() {
        let mut history = honest();
        history.seats[0].sent_mut(stream(0), 2..3, 0)[0] =
            Sent { due: 50 * SECOND, made: 50 * SECOND, saved: NEVER, bytes: 20, continues_drag: false };
        let tally = measured(&history);
        assert!(
            tally.latency(Wait::Seen).ms_at(1.0) > 3.6e6 && tally.latency(Wait::Saved).ms_at(1.0) > 3.6e6
        );
    }
}
