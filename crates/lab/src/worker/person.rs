//! A device in the hands of someone with [`Habits`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use super::device::Device;
use super::edits::{EditKind, Writer};
use super::gestures::{Gesture, between, cursor_moves};
use super::team::Team;
use crate::plan::{Arrivals, derive_seed, exponential};
use crate::time::{self, Micros, NEVER};
use crate::workload::Habits;

/// How long someone who is about to leave waits for the app to say "saved".
const PATIENCE: Micros = 3_000_000;

struct Person<'a> {
    team: &'a Team,
    habits: &'a Habits,
    index: usize,
    device: &'a Device,
    rng: SmallRng,
    writer: Writer,
    /// The group whose board is open.
    board: usize,
}

/// The group whose board a founder has open when the run begins.
pub fn first_board(team: &Team, habits: &Habits, device: usize) -> usize {
    pick_board(team, habits, &mut SmallRng::seed_from_u64(derive_seed(team.plan.seed, "board", device)))
}

/// One thing at a time: a gesture that is due during another begins when that ends.
/// A guest has every board open that it was added to, and stays online.
pub async fn live(team: Arc<Team>, index: usize) {
    let (run, class, plan) = (&team.run, team.class(), &team.plan);
    let Some(habits) = &class.habits else { return };
    let (seed, is_founder) = (derive_seed(plan.seed, "habits", index), index < plan.founders);
    let mut person = Person {
        team: &team,
        habits,
        index,
        device: &team.devices[index],
        rng: SmallRng::seed_from_u64(!seed),
        writer: Writer::new(team.clone(), index, derive_seed(plan.seed, "edits", index)),
        board: if is_founder { first_board(&team, habits, index) } else { 0 },
    };
    let edits_per_s =
        if index < plan.writers { team.edits_per_writer_s() / habits.online_share() } else { 0.0 };
    let mut starts =
        Arrivals::new(&run.timeline, class, Gesture::rate(edits_per_s, &class.mix, habits), seed);
    let (mut free_at, mut gesture_at) = (run.clock.now(), 0);
    let (mut switch_at, mut leave_at) = (NEVER, NEVER);
    if is_founder {
        switch_at = person.after(0, habits.board_s);
        // As many are away at the start as at any later time.
        let is_online = person.rng.random_bool(habits.online_share());
        leave_at = if is_online { person.after(0, habits.online_s) } else { 0 };
    }
    let mut absence = 0..free_at.max(1);
    loop {
        while gesture_at < absence.end && gesture_at >= absence.start {
            gesture_at = starts.next().unwrap_or(NEVER);
        }
        let next = gesture_at.min(switch_at).min(leave_at);
        let due = next.max(free_at);
        if due >= run.timeline.end {
            return;
        }
        if next == gesture_at {
            free_at = person.perform(due).await;
            gesture_at = starts.next().unwrap_or(NEVER);
            continue;
        }
        run.clock.sleep_until(due).await;
        if next == switch_at {
            person.switch_board(due);
            switch_at = person.after(due, habits.board_s);
        } else {
            free_at = person.stay_away(due).await;
            absence = leave_at..free_at;
            leave_at = person.after(free_at, habits.online_s);
        }
    }
}

/// Now and then a few of the team's founders move their cursors at the same time, as people do in a meeting.
pub async fn point_together(team: Arc<Team>) {
    let (run, class, founders) = (&team.run, team.class(), team.plan.founders);
    let Some(habits) = &class.habits else { return };
    let [fewest, most] = habits.pointing_devices.map(|count| count as usize);
    let sizes = (fewest..=most).map(|size| size.min(founders) as f64);
    let device_seconds =
        sizes.sum::<f64>() / (most - fewest + 1) as f64 * habits.pointing_s.iter().sum::<f64>() / 2.0;
    let per_s = habits.pointing_share * founders as f64 / device_seconds;
    let seed = derive_seed(team.plan.seed, "pointing", 0);
    let (mut rng, ready) = (SmallRng::seed_from_u64(!seed), run.clock.now());
    for start in Arrivals::new(&run.timeline, class, per_s, seed).skip_while(|start| *start < ready) {
        run.clock.sleep_until(start).await;
        let size = between([fewest, most], &mut rng);
        for device in (0..founders).sample(&mut rng, size) {
            // Hands do not start in step.
            let from = start + rng.random_range(0..time::from_seconds(0.2));
            let until = from + time::from_seconds(between(habits.pointing_s, &mut rng));
            let (team, moves) = (team.clone(), cursor_moves(from..until, habits, &mut rng));
            tokio::spawn(async move { move_cursor(&team, device, moves).await });
        }
    }
}

impl Person<'_> {
    /// Returns when the gesture ends.
    async fn perform(&mut self, start: Micros) -> Micros {
        let (team, run) = (self.team, &self.team.run);
        let gesture = Gesture::draw(start, &team.class().mix, self.habits, &mut self.rng);
        let is_drag = gesture.kind == EditKind::Drag;
        let moves =
            cursor_moves(start..if is_drag { gesture.end } else { start }, self.habits, &mut self.rng);
        let edits = async {
            for due in gesture.edits.iter().copied().take_while(|due| *due < run.timeline.end) {
                self.writer.wait_until(due).await;
                self.writer.edit_in(self.board, due, gesture.kind, is_drag && due != start);
            }
        };
        tokio::join!(edits, move_cursor(team, self.index, moves));
        gesture.end
    }

    fn switch_board(&mut self, due: Micros) {
        let (team, next) = (self.team, pick_board(self.team, self.habits, &mut self.rng));
        if next != self.board {
            self.device.close(team.groups[self.board].id);
            self.board = next;
            // It fails only for a client that has stopped, which the checker then finds behind.
            let _ = self.device.open_timed(team.groups[next].id, team.opening(next, self.index), due);
        }
    }

    /// Returns when the device came back. All do by the end, so that the checks cover them.
    async fn stay_away(&mut self, from: Micros) -> Micros {
        let (run, recorder) = (&self.team.run, &self.device.recorder);
        let all_saved = async {
            while recorder.unsaved.load(Relaxed) > 0 {
                recorder.some_saved.notified().await;
            }
        };
        run.clock.by(from + PATIENCE, all_saved).await;
        self.device.leave();
        let back = self.after(run.clock.now(), self.habits.away_s).min(run.timeline.end);
        run.clock.sleep_until(back).await;
        self.device.come_back(back);
        back
    }

    fn after(&mut self, at: Micros, mean_s: f64) -> Micros {
        at.saturating_add(time::from_seconds(mean_s * exponential(&mut self.rng)))
    }
}

async fn move_cursor(team: &Team, device: usize, moves: Vec<Micros>) {
    for due in moves.into_iter().take_while(|due| *due < team.run.timeline.end) {
        team.run.clock.sleep_until(due).await;
        team.devices[device].move_cursor(device, due);
    }
}

fn pick_board(team: &Team, habits: &Habits, rng: &mut SmallRng) -> usize {
    let other = (1..team.plan.groups.len()).choose(rng);
    other.filter(|_| !rng.random_bool(habits.main_board_share)).unwrap_or(0)
}
