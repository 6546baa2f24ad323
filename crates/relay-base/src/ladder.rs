//! What a node gives up, in a fixed order, as its work waits longer.
//!
//! Nothing here asks why it waits. A slow machine, a stolen processor and too many devices all look the same to a device.
//! The lower rungs delay no edit, so a node takes them whatever its peers do. The upper ones cost a detour.

use std::ops::Range;
use std::time::Duration;

use tessellate_wire::Time;

use crate::timers::{
    EASY_WAIT, LATE, LONGEST_AWAY, PAUSE, RELAPSE_WITHIN, RUNG_LASTS, SHORT_WAIT, SHORTEST_AWAY, SLOW_WAIT,
    STARVED_AFTER, STARVED_FOR, STRAINED_WAIT, WIDEST_SPACING,
};

/// The wait that is reported halves in about two seconds, so that a node is not ready between two fits.
const EASING_TICKS: u32 = 16;
/// So that a long wait is soon lived down. It also fits a heartbeat.
const MOST_STRAIN: Duration = Duration::from_millis(250);
/// A node whose neighbours are further still sends devices away all the same, since its strain can show no more.
const LONGEST_DETOUR: Duration = Duration::from_millis(160);
/// Nodes are compared over about so long. Among equals on noisy machines, two always look prompt at any one moment.
const COMPARED_OVER: Duration = Duration::from_secs(3);
/// A node is tipping over if its queues have not emptied for so many ticks, are longer than at first, and make work wait so long.
const TIPPING_TICKS: u32 = 4;
const TIPPING_WAIT: Duration = Duration::from_millis(120);
/// A node is thrifty at any height, spared from this one, and climbs no higher than twice that.
const SPARED_HEIGHT: f32 = 1.5;
/// Of its devices, what a node sends away in a tick while its work waits [`SLOW_WAIT`] and its peers' not at all.
const SHARE_PER_TICK: f32 = 1.0 / 16.0;
/// What it takes back in a second while its work waits [`EASY_WAIT`] without them. A longer wait takes back less.
const SHARE_BACK_PER_S: f32 = 1.0 / 64.0;

/// Each includes those before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rung {
    #[default]
    Prompt,
    /// Cursors move less often, and longer turns and beats share more of their system calls.
    Thrifty,
    /// It stores its peers' batches, but neither checks nor makes signatures for those that others can sign for.
    Spared,
    /// It sends some of its devices to other relays.
    Slow,
    /// It only keeps its copy and its vote, in few and large steps.
    Starved,
}

#[derive(Default)]
pub struct Ladder {
    rung: Rung,
    ticked_at: Time,
    turned_at: Time,
    /// The waits of the turns since the last tick, each times the seconds for which it stands.
    summed: Duration,
    last_mean: Duration,
    /// How long work stood in the node's own queues: the least of the turns since the last tick, and in the last one.
    least_queued: Duration,
    last_queued: Duration,
    wait: Duration,
    /// For how many ticks in a row work has stood, and for how long in the first of them.
    backlog: Option<(u32, Duration)>,
    /// The backlog has lasted and grown. That of a stall is longest at first.
    is_falling_behind: bool,
    strain: Duration,
    /// This node's strain and the others', averaged.
    usual: [Duration; 2],
    /// What the wait of its requests amounts to.
    requests_strain: Duration,
    height: f32,
    sent_away: f32,
    /// When it came to its rung, or last had devices left to send away or work that did not wait.
    since: Time,
    /// When it last began to send devices away, for how long at least, and when it took them back.
    slow_since: Time,
    least_away: Duration,
    took_back_at: Option<Time>,
    /// Whether viewers of lively boards were among them. Otherwise it does not owe its promptness to their absence.
    has_sent_viewers: bool,
    /// What the way round by the nearest ready relay adds to an edit.
    detour: Duration,
    has_few_devices: bool,
}

impl Ladder {
    pub fn new(now: Time) -> Ladder {
        Ladder { ticked_at: now, turned_at: now, ..Ladder::default() }
    }

    pub fn rung(&self) -> Rung {
        self.rung
    }

    /// How many times as far apart as usual the moves of a cursor are.
    pub fn cursor_stretch(&self) -> u32 {
        1 << self.rung.min(Rung::Spared) as u32
    }

    /// The same for turns and beats.
    pub fn turn_stretch(&self) -> u32 {
        1 << self.rung.min(Rung::Thrifty) as u32
    }

    /// The part of the strain that even the promptest turns of a tick have. Batches are spaced by it, which must not follow
    /// every fit. A starved node has no live work, but origins that it has to sign for should still send fewer batches.
    pub fn wait(&self) -> Duration {
        self.wait.max(2 * WIDEST_SPACING * (self.rung == Rung::Starved).into())
    }

    /// The wait that devices have met in the last tick.
    pub fn last_wait(&self) -> Duration {
        self.last_mean
    }

    /// The wait that devices have met in the last second.
    pub fn strain(&self) -> Duration {
        self.strain
    }

    /// The wait that devices have met over the last seconds.
    pub fn usual_strain(&self) -> Duration {
        self.usual[0]
    }

    /// Of [`tessellate_wire::peer::Health`]. A node that is prompt only because its requests wait has little.
    pub fn room(&self) -> u8 {
        let strain = self.strain.max(self.requests_strain);
        if self.rung >= Rung::Slow { 0 } else { u8::MAX - strain.as_millis() as u8 }
    }

    pub fn set_requests_strain(&mut self, strain: Duration) {
        // From a long wait on, peers would no longer take a queue on the line for one.
        self.requests_strain = strain.min(2 * SLOW_WAIT);
    }

    /// The share of its devices that the node should do without.
    pub fn sent_away(&self) -> f32 {
        self.sent_away
    }

    /// For how long: until the node may take them back, and then not all at once. If it is still slow by then, its word
    /// keeps them away.
    pub fn away_for(&self, now: Time) -> Range<Duration> {
        let hold = self.least_away * self.has_sent_viewers.into();
        let least = hold.saturating_sub(now - self.slow_since).max(SHORTEST_AWAY);
        least..least + (hold / 4).max(SHORTEST_AWAY)
    }

    pub fn note_viewers_sent(&mut self) {
        self.has_sent_viewers = true;
    }

    /// Some have yet to be sent away, so the node has not shown that it is slow without them.
    pub fn note_devices_left(&mut self, now: Time) {
        self.since = now;
    }

    pub fn set_detour(&mut self, detour: Duration) {
        self.detour = detour.min(LONGEST_DETOUR);
    }

    pub fn set_few_devices(&mut self, has_few_devices: bool) {
        self.has_few_devices = has_few_devices;
    }

    pub fn was_paused(&self) -> bool {
        self.last_queued > PAUSE
    }

    /// The oldest live work has stood in a queue for `queued`. From its arrival to its answer it waits for `met`.
    pub fn note_turn(&mut self, now: Time, queued: Duration, met: Duration) {
        let span = now - std::mem::replace(&mut self.turned_at, now);
        self.summed += met.min(PAUSE).mul_f64(span.as_secs_f64());
        (self.least_queued, self.last_queued) = (self.least_queued.min(queued), queued);
    }

    /// If it was far later than the others already, its viewers are better off elsewhere. Without any, it has shown that it
    /// cannot even keep its copy live.
    pub fn note_dropped_batch(&mut self, now: Time, has_devices: bool) {
        self.wait = self.wait.max(LATE);
        if self.rung < Rung::Starved && self.usual[0] >= SHORT_WAIT.max(2 * self.usual[1]) {
            self.sent_away = 1.0;
            self.step_to(if has_devices { Rung::Slow } else { Rung::Starved }, now);
        }
    }

    /// `others` is the strain at two relays that could take this node's work. Unless theirs is far less, moves would only
    /// pass the overload on, and add to it.
    pub fn tick(&mut self, now: Time, others: Option<Duration>) {
        let span = now - std::mem::replace(&mut self.ticked_at, now);
        let live = self.measure(span, others.unwrap_or(MOST_STRAIN));
        // In between it stays, since it may be prompt only for what it has given up.
        if live >= STRAINED_WAIT {
            self.height += live.div_duration_f32(2 * STRAINED_WAIT);
        } else if live < EASY_WAIT {
            self.height -= span.div_duration_f32(RUNG_LASTS);
        }
        self.height = self.height.clamp(0.0, 2.0 * SPARED_HEIGHT);

        let [own, theirs] = self.usual;
        let room = others.map_or(0.0, |others| 1.0 - others.div_duration_f32(SLOW_WAIT));
        // The average would take seconds to show what is already certain.
        let own = if self.is_falling_behind && live >= TIPPING_WAIT { own.max(live) } else { own };
        // A node that waits with few devices cannot keep up with its peers, which only the upper rungs mend.
        let gains_by_detour = own >= self.detour || self.has_few_devices && self.strain >= self.detour;
        let is_outdone =
            live >= SLOW_WAIT && own >= SLOW_WAIT.max(2 * theirs) && gains_by_detour && room > 0.0;
        let is_starved = match self.rung {
            _ if others.is_none() => false,
            Rung::Starved => now - self.since < STARVED_FOR && self.strain >= SLOW_WAIT / 16,
            _ => is_outdone && self.sent_away == 1.0 && now - self.since >= STARVED_AFTER,
        };
        let is_helpless = is_outdone && self.sent_away == 1.0;
        let share = match others {
            _ if is_starved => 1.0,
            // A few at first, since the wait may be about to end.
            _ if is_outdone => {
                let more = SHARE_PER_TICK * live.div_duration_f32(SLOW_WAIT) * room;
                self.sent_away + more.min(self.sent_away + SHARE_PER_TICK)
            }
            Some(others) if self.strain >= others.max(SHORT_WAIT) => self.sent_away,
            _ if !self.has_sent_viewers => 0.0,
            Some(others) if others < SHORT_WAIT && now - self.slow_since < self.least_away => self.sent_away,
            Some(others) if others < SHORT_WAIT && self.height >= SPARED_HEIGHT && live >= EASY_WAIT => {
                self.sent_away - SHARE_BACK_PER_S * span.as_secs_f32() * EASY_WAIT.div_duration_f32(live)
            }
            _ => 0.0,
        };
        self.sent_away = share.clamp(0.0, 1.0);
        let rung = match self.height {
            _ if is_starved => Rung::Starved,
            _ if self.sent_away > 0.0 => Rung::Slow,
            SPARED_HEIGHT.. => Rung::Spared,
            0.0 => Rung::Prompt,
            _ => Rung::Thrifty,
        };
        if self.rung != rung || !is_starved && !is_helpless {
            self.step_to(rung, now);
        }
    }

    fn step_to(&mut self, rung: Rung, now: Time) {
        self.since = now;
        match (std::mem::replace(&mut self.rung, rung) >= Rung::Slow, rung >= Rung::Slow) {
            (true, false) => self.took_back_at = std::mem::take(&mut self.has_sent_viewers).then_some(now),
            (false, true) => {
                // Any machine looks well once its devices have left. This one has shown that it was not.
                let is_relapse = self.took_back_at.is_some_and(|at| now - at < RELAPSE_WITHIN);
                let span = if is_relapse { 4 * self.least_away } else { SHORTEST_AWAY };
                (self.slow_since, self.least_away) = (now, span.min(LONGEST_AWAY));
            }
            _ => {}
        }
    }

    /// Returns the strain of the moment.
    fn measure(&mut self, span: Duration, others: Duration) -> Duration {
        let mean = std::mem::take(&mut self.summed).div_f64(span.as_secs_f64().max(1e-6));
        // One hiccup, however long, falls into one tick.
        let live = mean.min(std::mem::replace(&mut self.last_mean, mean));
        let standing = std::mem::replace(&mut self.least_queued, self.last_queued);
        let (ticks, first) = self.backlog.unwrap_or((0, standing));
        self.backlog = (standing >= STRAINED_WAIT).then_some((ticks.saturating_add(1), first));
        self.is_falling_behind =
            self.backlog.is_some_and(|(ticks, _)| ticks >= TIPPING_TICKS) && standing > first;
        self.wait = standing.min(PAUSE).max(self.wait - self.wait / EASING_TICKS);
        self.strain = live.min(MOST_STRAIN).max(self.strain - 2 * self.strain / EASING_TICKS);
        let weight = span.min(COMPARED_OVER / 3).div_duration_f32(COMPARED_OVER);
        for (usual, strain) in self.usual.iter_mut().zip([live, others]) {
            *usual = usual.mul_f32(1.0 - weight) + strain.min(MOST_STRAIN).mul_f32(weight);
        }
        live
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::peer::Health;

    use super::*;
    use crate::timers::TICK;

    /// As a gateway with lively boards does.
    fn send_viewers(ladder: &mut Ladder) {
        if ladder.sent_away() > 0.0 {
            ladder.note_viewers_sent();
        }
    }

    /// Plays a tick of one turn for each wait.
    fn after(waits_ms: impl IntoIterator<Item = u64>, others_ms: u64) -> Ladder {
        let mut ladder = Ladder::new(Time(0));
        for (tick, wait_ms) in (1..).zip(waits_ms) {
            let wait = Duration::from_millis(wait_ms);
            ladder.note_turn(Time(0) + TICK * tick, wait, wait);
            ladder.tick(Time(0) + TICK * tick, Some(Duration::from_millis(others_ms)));
            send_viewers(&mut ladder);
        }
        ladder
    }

    #[test]
    fn one_late_tick_changes_nothing_and_a_standing_wait_is_lived_down_slowly() {
        let ticks_unready = |late_ticks| {
            let waits = |ticks| (1..=ticks).map(move |tick| if tick <= late_ticks { 400 } else { 0 });
            (1..100).filter(|ticks| after(waits(*ticks), 0).wait() >= Health::LONG_WAIT).count()
        };
        assert_eq!([1, 3].map(ticks_unready), [0, 12]);
        assert_eq!(after([400, 0], 0).rung(), Rung::Prompt);
    }

    #[test]
    fn a_stall_of_a_second_now_and_then_sends_nobody_away() {
        let waits = |ticks| (0..ticks).map(|tick| if tick % 25 < 5 { 900 } else { 5 });
        assert!((1..200).all(|ticks| after(waits(ticks), 0).rung() < Rung::Slow));
    }

    #[test]
    fn a_backlog_that_grows_sends_devices_away_within_a_second_and_one_that_drains_does_not() {
        assert_eq!(after([90, 110, 130, 150, 170], 0).rung(), Rung::Slow);
        assert_eq!(after([400, 350, 300, 320, 250], 0).rung(), Rung::Spared);
    }

    #[test]
    fn prompt_turns_do_not_hide_the_time_between_them() {
        let mut ladder = Ladder::new(Time(0));
        for tick in [0, 200_000] {
            (1..=50).for_each(|ms| ladder.note_turn(Time(tick + 1000 * ms), Duration::ZERO, Duration::ZERO));
            ladder.note_turn(Time(tick + 200_000), Duration::from_millis(150), Duration::from_millis(150));
            ladder.tick(Time(tick + 200_000), None);
        }
        assert_eq!((u8::MAX - ladder.room(), ladder.wait()), (112, Duration::ZERO));
    }

    #[test]
    fn the_rungs_are_climbed_in_order() {
        let mut rungs =
            Vec::from_iter((1..70).map(|ticks| after((0..ticks).map(|tick| 10 * tick), 0).rung()));
        rungs.dedup();
        assert_eq!(rungs, [Rung::Prompt, Rung::Thrifty, Rung::Spared, Rung::Slow, Rung::Starved]);
        assert_eq!(
            [6, 7, 35].map(|ticks| after(vec![400; ticks], 0).rung()),
            [Rung::Spared, Rung::Slow, Rung::Starved]
        );
    }

    #[test]
    fn a_node_stays_on_the_rung_that_has_made_it_prompt_until_it_has_time_to_spare() {
        let rung = |late, then| after(vec![30; late].into_iter().chain([then; 50]), 0).rung();
        assert_eq!([rung(2, 15), rung(9, 15), rung(9, 5)], [Rung::Thrifty, Rung::Spared, Rung::Prompt]);
        assert_eq!(after([70; 100], 0).rung(), Rung::Spared);
    }

    #[test]
    fn a_node_sends_away_only_as_many_as_it_must_and_as_its_peers_have_room_for() {
        let enough = after([250; 8].into_iter().chain([70; 50]), 0);
        assert_eq!((enough.sent_away(), enough.room(), enough.rung()), (0.1875, 0, Rung::Slow));
        assert!(after([250; 8].into_iter().chain([70; 50]), 60).sent_away() < 0.1);
    }

    #[test]
    fn it_takes_them_back_soon_if_its_machine_has_recovered_and_slowly_if_they_were_too_many() {
        let rung = |wait, ticks| after([250; 8].into_iter().chain(vec![wait; ticks]), 0).rung();
        assert_eq!([rung(5, 15), rung(25, 100), rung(25, 200)], [Rung::Spared, Rung::Slow, Rung::Spared]);
    }

    #[test]
    fn a_node_that_is_slow_whenever_it_has_devices_takes_them_back_ever_more_rarely() {
        let (mut ladder, mut returns) = (Ladder::new(Time(0)), 0);
        for now in (1..600).map(|tick| Time(0) + TICK * tick) {
            let was_slow = ladder.rung() >= Rung::Slow;
            let wait = Duration::from_millis(if was_slow { 1 } else { 250 });
            ladder.note_turn(now, wait, wait);
            ladder.tick(now, Some(Duration::ZERO));
            send_viewers(&mut ladder);
            returns += u32::from(was_slow && ladder.rung() < Rung::Slow);
        }
        assert_eq!(returns, 5);
    }

    /// Returns for how many ticks it was slow, after three fits of three seconds.
    fn ticks_slow_after_fits(has_viewers: bool) -> usize {
        let mut ladder = Ladder::new(Time(0));
        let is_slow = |tick: &u32| {
            let now = Time(0) + TICK * *tick;
            let wait = Duration::from_millis(if *tick < 135 && tick % 60 < 15 { 250 } else { 1 });
            ladder.note_turn(now, wait, wait);
            ladder.tick(now, Some(Duration::ZERO));
            has_viewers.then(|| send_viewers(&mut ladder));
            let is_slow = *tick >= 135 && ladder.rung() >= Rung::Slow;
            assert!(!is_slow || now + ladder.away_for(now).end < Time(0) + Duration::from_secs(65));
            is_slow
        };
        (1..600).filter(is_slow).count()
    }

    #[test]
    fn only_a_node_that_has_sent_viewers_away_distrusts_its_recovery() {
        assert!(ticks_slow_after_fits(false) < 20);
        assert!(ticks_slow_after_fits(true) > 100);
    }

    #[test]
    fn nobody_is_sent_on_a_detour_that_is_longer_than_the_wait() {
        let rung = |detour_ms| {
            let (mut ladder, wait) = (Ladder::new(Time(0)), Duration::from_millis(110));
            ladder.set_detour(Duration::from_millis(detour_ms));
            for now in (1..100).map(|tick| Time(0) + TICK * tick) {
                ladder.note_turn(now, wait, wait);
                ladder.tick(now, Some(Duration::ZERO));
            }
            ladder.rung()
        };
        assert_eq!([100, 120].map(|detour_ms| rung(detour_ms) >= Rung::Slow), [true, false]);
    }

    #[test]
    fn nobody_is_sent_to_nodes_whose_requests_wait() {
        let mut crowded = after([5; 10], 0);
        crowded.set_requests_strain(Duration::from_secs(1));
        assert_eq!(after([400; 100], (u8::MAX - crowded.room()).into()).rung(), Rung::Spared);
    }

    #[test]
    fn nobody_steps_back_while_all_are_slow() {
        let ladder = after([400; 100], 150);
        assert_eq!((ladder.rung(), ladder.room()), (Rung::Spared, 5));
    }
}
