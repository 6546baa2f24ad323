//! From a group's history to samples.

use std::collections::BTreeSet;

use tessellate_wire::Map;
use tessellate_wire::ids::RELAYS;

use super::slowest::{Cause, Journey, Step, place};
use super::tally::{Count, PeriodTally, Wait};
use crate::check::Group;
use crate::history::{Arrival, GroupHistory, Outcome, Seat, Sent};
use crate::network::{Conditions, Network};
use crate::time::{Micros, NEVER, Span};
use crate::workload::{Region, Timeline};

/// What a record adds to its update at the least: header, nonce, tag, signature and lengths.
pub const RECORD_OVERHEAD_BYTES: u64 = 142;

pub struct Measurer<'a> {
    pub timeline: &'a Timeline,
    pub network: &'a Network,
    pub periods: &'a mut [PeriodTally],
}

/// A wait for an edit to be saved or seen, or for a cursor to be shown.
struct Sample {
    due: Micros,
    ended: Micros,
    /// The configured delay on the best path. `None` if at some point there was no path.
    floor: Option<Micros>,
    /// What the lab's own timers and jitter were measured to add.
    added: Micros,
    /// For how long the lab kept the author offline meanwhile, with the edit unsaved.
    absence: Micros,
    /// The worse of the two devices'.
    link_class: Option<usize>,
    /// The part of the excess that it also counts for.
    part: Option<Wait>,
}

impl<'a> Measurer<'a> {
    pub fn add(&mut self, teams: &str, history: &GroupHistory) {
        let group = Group::new(history.seats.iter().collect(), &history.changes);
        for (device, seat) in history.seats.iter().enumerate() {
            self.edits(&group, history.owners, device, seat);
            if seat.is_timed {
                self.views(teams, &group, history.owners, device, seat);
                self.cursors(&group, device, seat);
            }
            if let Some(span) = &seat.first_edit {
                self.record(Wait::FirstEdit, seat.region, span.start, span.end);
            }
            for span in &seat.looks_around {
                self.record(Wait::LookAround, seat.region, span.start, span.end);
            }
            for span in &seat.catch_ups {
                self.record(Wait::CatchUp, seat.region, span.start, span.end);
                self.needs(&group, device, seat, span.start);
            }
        }
        if !history.repeats_changes {
            self.changes(history);
        }
    }

    fn edits(&mut self, group: &Group, owners: Option<[u16; RELAYS]>, device: usize, seat: &Seat) {
        let mut samples = Vec::new();
        for edit in seat.sent.values().flatten().filter(|edit| edit.due != NEVER) {
            self.record(Wait::GeneratorLag, seat.region, edit.due, edit.made);
            self.count(Count::EditsSaved, edit.saved);
            if seat.absence_with(edit, edit.saved) == 0 && group.is_owed_saving(device, edit) {
                self.note_end(edit.due..edit.saved, || {
                    (Step::AuthorNode, place(seat.node_at(edit.made), owners))
                });
            }
            if seat.is_timed && (edit.saved != NEVER || group.is_owed_saving(device, edit)) {
                // A removed author has its answer with the refusal, even if that is taken back later.
                let refused = edit.refused.filter(|_| !group.is_owed_saving(device, edit));
                let answered = refused.map_or(edit.saved, |at| edit.saved.min(at.get()));
                let part = if edit.continues_drag { Wait::SavedRestExcess } else { Wait::SavedFirstExcess };
                samples.push(Sample { part: Some(part), ..self.saving(seat, edit, answered) });
            }
        }
        self.record_all([Wait::Saved, Wait::SavedExcess], seat, &mut samples);
        samples.iter().for_each(|sample| {
            self.record_wait(Wait::SavedGrossExcess, seat.region, sample.due, sample.gross_excess())
        });
    }

    fn views(
        &mut self,
        teams: &str,
        group: &Group,
        owners: Option<[u16; RELAYS]>,
        device: usize,
        seat: &Seat,
    ) {
        let mut first_arrivals: Map<_, Vec<Option<&Arrival>>> = Map::default();
        for arrival in seat.arrivals.iter().flatten() {
            let (firsts, end) =
                (first_arrivals.entry(arrival.stream).or_default(), arrival.sequences.end as usize);
            firsts.resize(firsts.len().max(end), None);
            firsts[arrival.sequences.start as usize..end]
                .iter_mut()
                .for_each(|first| _ = first.get_or_insert(arrival));
        }
        let mut samples = Vec::new();
        for (stream, (author, sent)) in group.streams.iter().filter(|(_, (author, _))| *author != device) {
            let (firsts, writer) = (first_arrivals.remove(stream).unwrap_or_default(), group.seats[*author]);
            for (sequence, edit) in sent.iter().enumerate() {
                let arrival = firsts.get(sequence).copied().flatten();
                let (seen, added) = arrival.map_or((NEVER, 0), |arrival| (arrival.at, arrival.added));
                let is_owed = || edit.saved != NEVER || group.is_owed_saving(*author, edit);
                if seat.watched(edit.due, seen) && (seen != NEVER || is_owed()) {
                    let by_nearest =
                        |now: &Conditions| now.seen_by_nearest[writer.region.index()][seat.region.index()];
                    let nearest =
                        self.sample(edit.due..seen, [writer, seat], by_nearest).of_edit(writer, edit, added);
                    self.record_wait(Wait::SeenNearestExcess, seat.region, edit.due, nearest.excess());
                    let sample =
                        self.sample_between(edit.due..seen, writer, seat).of_edit(writer, edit, added);
                    let network = self.network;
                    self.explain(
                        &sample,
                        &Journey { network, owners, author: writer, viewer: seat, edit, arrival },
                    );
                    let part = if edit.continues_drag { Wait::SeenRestExcess } else { Wait::SeenFirstExcess };
                    samples.push(Sample { part: Some(part), ..sample });
                }
            }
        }
        self.record_all([Wait::Seen, Wait::SeenExcess], seat, &mut samples);
        for sample in &samples {
            self.record_wait(Wait::SeenGrossExcess, seat.region, sample.due, sample.gross_excess());
            self.record_wait(Wait::LabAdded, seat.region, sample.due, Some(sample.added));
        }
        for (span, tally) in self.timeline.periods().zip(self.periods.iter_mut()) {
            let begun = samples.iter().filter(|sample| sample.due > 0 && span.contains(&sample.due));
            let latency = tally.seen_excess_by_teams.entry(teams.to_owned()).or_default();
            begun.filter_map(Sample::excess).for_each(|excess| latency.record(excess));
        }
    }

    fn explain(&mut self, sample: &Sample, journey: &Journey) {
        let (Some(excess), Journey { author, viewer, edit, .. }) = (sample.excess(), journey) else { return };
        let cause = journey.cause(excess, self.saving(author, edit, edit.saved).excess().unwrap_or(0));
        self.record_wait(Wait::SeenLimitExcess, viewer.region, sample.due, Some(journey.on_links()));
        self.at(sample.due, |tally| tally.causes.record(&cause, excess));
        if sample.absence == 0 {
            self.note_end(sample.due..sample.ended, || cause.clone());
        }
    }

    /// Keeps the wait that ends last in each period.
    fn note_end(&mut self, wait: Span, cause: impl Fn() -> Cause) {
        for period in self.timeline.periods_at(wait.start) {
            let last = &mut self.periods[period].last;
            if last.as_ref().is_none_or(|(ended, _)| *ended < wait.end) {
                *last = Some((wait.end, cause()));
            }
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
                let (at, added) = shown.peek().map_or((NEVER, 0), |shown| (shown.at, shown.added));
                if seat.watched(moved, at) && author.watched(moved, at) {
                    let sample = Sample { added, ..self.sample_between(moved..at, author, seat) };
                    self.record_sample([Wait::CursorAge, Wait::CursorAgeExcess], seat.region, &sample);
                }
            }
        }
    }

    /// What others wrote between the device's leaving and its coming back.
    fn needs(&mut self, group: &Group, device: usize, seat: &Seat, returned: Micros) {
        let Some(last) = seat.watching.iter().rfind(|span| span.start < returned) else { return };
        let others = group.streams.values().filter(|(author, _)| *author != device);
        let missed =
            others.flat_map(|(_, sent)| sent.iter()).filter(|edit| (last.end..returned).contains(&edit.made));
        let bytes = missed.map(|edit| u64::from(edit.bytes) + RECORD_OVERHEAD_BYTES).sum();
        self.at(returned, |tally| tally.count(Count::NeededBytes, bytes));
    }

    fn changes(&mut self, history: &GroupHistory) {
        let mut epochs = BTreeSet::new();
        for change in &history.changes {
            let asker = &history.seats[change.asker];
            // A device that hears nothing cannot learn an outcome, whatever the others do.
            if asker.silenced.is_some_and(|silenced| silenced < change.ended) {
                self.record(Wait::SilencedCommit, asker.region, change.asked, change.ended);
            } else if change.outcome != Outcome::Waiting || !asker.is_away {
                let absence =
                    if change.ended == NEVER { 0 } else { asker.absence_within(change.asked..change.ended) };
                self.record(Wait::Commit, asker.region, change.asked, change.ended - absence);
                self.record(Wait::CommitGross, asker.region, change.asked, change.ended);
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

    fn saving(&self, author: &Seat, edit: &Sent, answered: Micros) -> Sample {
        let sample = self.sample(edit.due..answered, [author; 2], |now| now.saved[author.region.index()]);
        sample.of_edit(author, edit, edit.added_to_receipt)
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
            added: 0,
            absence: 0,
            link_class: ends[0].link_class.max(ends[1].link_class),
            part: None,
        }
    }

    /// A stall lasts from when a writer begins to wait until anything that it waits for comes.
    fn record_all(&mut self, waits: [Wait; 2], seat: &Seat, samples: &mut [Sample]) {
        samples.sort_unstable_by_key(|sample| (sample.ended, sample.due));
        let mut last_progress = 0;
        for sample in samples {
            let waiting_since = sample.began().max(std::mem::replace(&mut last_progress, sample.ended));
            self.record_sample(waits, seat.region, sample);
            if seat.is_writer && sample.floor.is_some() {
                let link = self.link(sample);
                // The longest stalls are often of edits that were in flight when the fault struck.
                let stall = waiting_since..sample.ended;
                for period in
                    self.timeline.phase_at(sample.due).into_iter().chain(self.timeline.windows_during(&stall))
                {
                    self.periods[period].note_stall(link, wait(stall.start, stall.end));
                }
            }
        }
    }

    fn record_sample(&mut self, [whole, excess]: [Wait; 2], region: Region, sample: &Sample) {
        let link = self.link(sample);
        self.at(sample.due, |tally| {
            tally.record(whole, region, wait(sample.began(), sample.ended));
            let Some(micros) = sample.excess() else { return };
            for kind in [excess].into_iter().chain(sample.part) {
                tally.record(kind, region, micros);
                link.into_iter().for_each(|link| tally.record_by_link(link, kind, micros));
            }
        });
    }

    fn link(&self, sample: &Sample) -> Option<&'a str> {
        self.network.links.class(sample.link_class).map(|class| class.name.as_str())
    }

    fn record(&mut self, kind: Wait, region: Region, began: Micros, ended: Micros) {
        self.record_wait(kind, region, began, Some(wait(began, ended)));
    }

    fn record_wait(&mut self, kind: Wait, region: Region, began: Micros, wait: Option<Micros>) {
        wait.into_iter().for_each(|wait| self.at(began, |tally| tally.record(kind, region, wait)));
    }

    fn count(&mut self, count: Count, at: Micros) {
        self.at(at, |tally| tally.count(count, 1));
    }

    /// For each period that holds the moment.
    fn at(&mut self, at: Micros, mut note: impl FnMut(&mut PeriodTally)) {
        self.timeline.periods_at(at).for_each(|period| note(&mut self.periods[period]));
    }
}

impl Sample {
    /// `added_last` is what the lab added on the link where the wait ends.
    fn of_edit(self, author: &Seat, edit: &Sent, added_last: Micros) -> Sample {
        Sample { added: edit.added + added_last, absence: author.absence_with(edit, self.ended), ..self }
    }

    fn began(&self) -> Micros {
        self.due.saturating_add(self.absence)
    }

    fn gross_excess(&self) -> Option<Micros> {
        Some(wait(self.began().saturating_add(self.floor?), self.ended))
    }

    fn excess(&self) -> Option<Micros> {
        Some(wait(self.added, self.gross_excess()?))
    }
}

fn wait(began: Micros, ended: Micros) -> Micros {
    if ended == NEVER { NEVER } else { ended.saturating_sub(began) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::{SECOND, honest, stream};
    use crate::history::CursorShown;
    use crate::network::tests::workload;

    const CLASSES: &str = "{ name = 'wired', share = 1 }, { name = 'mobile', share = 1, delay_ms = 15 }";

    fn measured(history: &GroupHistory) -> PeriodTally {
        measured_with("", history).remove(0)
    }

    fn measured_with(faults: &str, history: &GroupHistory) -> Vec<PeriodTally> {
        let workload =
            workload(&format!("regions = true, device_delay_ms = 5, classes = [{CLASSES}]"), faults);
        let timeline = workload.timeline();
        let mut periods: Vec<_> = timeline.periods().map(|_| PeriodTally::default()).collect();
        let network = Network::new(&workload.links, &timeline);
        Measurer { timeline: &timeline, network: &network, periods: &mut periods }.add("teams", history);
        periods
    }

    #[test]
    fn an_edit_counts_for_each_window_in_which_it_was_due() {
        let periods = measured_with("{ at_s = 2, for_s = 22, do = 'slow_disk', relays = [4] }", &honest());
        let seen = periods.iter().map(|tally| tally.latency(Wait::SeenExcess).summary()["count"].clone());
        assert!(seen.eq([3, 2, 2, 0, 1]));
    }

    #[test]
    fn a_stall_counts_for_each_window_that_it_reaches_into() {
        let periods = measured_with("{ at_s = 5.1, for_s = 4, do = 'slow_disk', relays = [4] }", &honest());
        assert!(periods.iter().map(|tally| tally.longest_stall).eq([120_000, 120_000, 120_000, 0, 0]));
    }

    #[test]
    fn excess_leaves_out_what_the_lab_added_to_that_very_edit() {
        let mut history = honest();
        let edit = &mut history.seats[0].sent_mut(stream(0), 1..2, 0)[0];
        (edit.added, edit.added_to_receipt) = (3_000, 1_000);
        history.seats[1].arrivals.as_mut().unwrap()[1].added = 4_000;
        let tally = measured(&history);
        let range = |wait| [0.0, 1.0].map(|quantile| tally.latency(wait).ms_at(quantile).round());
        assert_eq!((range(Wait::SeenExcess), range(Wait::SavedExcess)), ([13.0, 20.0], [15.0, 19.0]));
        assert_eq!((range(Wait::SeenGrossExcess), range(Wait::LabAdded)), ([20.0; 2], [0.0, 7.0]));
        assert_eq!(range(Wait::Seen), [30.0; 2]);
    }

    #[test]
    fn an_authors_absence_is_no_wait_unless_the_edit_was_saved_before_it() {
        let stall = |saved: Micros| {
            let mut history = honest();
            history.seats[0].sent_mut(stream(0), 1..2, 0)[0].saved = saved;
            history.seats[0].absences.push(33 * SECOND..50 * SECOND);
            history.seats[1].arrivals.as_mut().unwrap()[1].at = 51 * SECOND;
            measured(&history).longest_stall / SECOND
        };
        assert_eq!((stall(51 * SECOND), stall(31 * SECOND)), (4, 21));
    }

    #[test]
    fn a_refusal_ends_the_wait_of_a_removed_author_and_of_no_other() {
        let stall = |author: usize, refused_s: Micros| {
            let (mut history, due) = (honest(), 19 * SECOND);
            let refused = (refused_s * SECOND).try_into().ok();
            history.seats.iter_mut().for_each(|seat| seat.watching.clear());
            history.seats[author].sent_mut(stream(author), 0..1, 0)[0] =
                Sent { due, refused, saved: 29 * SECOND, ..Sent::new(due) };
            measured(&history).longest_stall / SECOND
        };
        assert_eq!([stall(2, 21), stall(2, 0), stall(1, 21)], [2, 10, 10]);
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
        history.seats[1].cursors_shown =
            vec![CursorShown { author: 0, moved: 41 * SECOND, at: 43 * SECOND, added: 0 }];
        let ages = measured(&history).latency(Wait::CursorAge);
        assert_eq!([0.0, 1.0].map(|quantile| (ages.ms_at(quantile) / 100.0).round()), [20.0, 30.0]);
    }

    #[test]
    fn a_device_needs_only_what_was_written_while_it_was_away() {
        let mut history = honest();
        history.seats[0].sent_mut(stream(0), 2..3, 0)[0] =
            Sent { due: 50 * SECOND, saved: 51 * SECOND, bytes: 57, ..Sent::new(50 * SECOND) };
        assert_eq!(measured(&history).total(Count::NeededBytes), 0);
        history.seats[1].stop_watching(49 * SECOND);
        history.seats[1].catch_ups.push(52 * SECOND..53 * SECOND);
        assert_eq!(measured(&history).total(Count::NeededBytes), 57 + RECORD_OVERHEAD_BYTES);
    }

    #[test]
    fn only_a_change_that_was_waiting_when_its_asker_was_silenced_is_reported_apart() {
        let counts = |silenced: usize, at: Micros| {
            let mut history = honest();
            history.seats[silenced].silenced = Some(at);
            let tally = measured(&history);
            [Wait::Commit, Wait::SilencedCommit].map(|wait| tally.latency(wait).summary()["count"].clone())
        };
        assert_eq!(counts(0, 20 * SECOND + 1), [0, 1]);
        assert_eq!(counts(0, 22 * SECOND), [1, 0]);
        assert_eq!(counts(1, 20 * SECOND + 1), [1, 0]);
    }

    #[test]
    fn a_change_does_not_wait_for_the_time_that_its_asker_is_kept_offline() {
        let waits_s = |absent: usize| {
            let mut history = honest();
            history.changes[0].ended = 29 * SECOND;
            history.seats[absent].absences = vec![SECOND..2 * SECOND, 21 * SECOND..28 * SECOND];
            let tally = measured(&history);
            [Wait::Commit, Wait::CommitGross].map(|wait| (tally.latency(wait).ms_at(1.0) / 1e3).round())
        };
        assert_eq!([waits_s(0), waits_s(1)], [[2.0, 9.0], [9.0, 9.0]]);
    }

    #[test]
    fn an_edit_that_never_arrives_is_the_slowest() {
        let mut history = honest();
        history.seats[0].sent_mut(stream(0), 2..3, 0)[0] =
            Sent { due: 50 * SECOND, ..Sent::new(50 * SECOND) };
        let tally = measured(&history);
        assert!(
            tally.latency(Wait::Seen).ms_at(1.0) > 3.6e6 && tally.latency(Wait::Saved).ms_at(1.0) > 3.6e6
        );
    }
}
