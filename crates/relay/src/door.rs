//! How many new connections a node takes. The rest are turned away before their handshakes, and never queued.
//!
//! The budget goes by the node's own wait alone, so it holds when all five relays are slow too. Each [`Need`] has its own,
//! and what a caller takes is also taken from the lesser ones.

use std::time::Duration;

use tessellate_wire::Time;
use tessellate_wire::turning_away::Need;

/// The rate halves with each such wait.
const HALVING_WAIT: Duration = Duration::from_millis(25);
/// However slow a node is, it takes this many a second, and as many as it has within this many seconds. Devices come and
/// go at about a third of that in the calm, and any that are refused only reach the node through another gateway.
const LEAST_PER_S: usize = 4;
const TURNOVER_S: usize = 50;
/// What is unused is saved up for so long, and always for this many.
const BURST: Duration = Duration::from_millis(250);
const LEAST_BURST: f32 = 8.0;
/// In bursts, of a budget that more pressing callers have used.
const MOST_DEBT: f32 = 2.0;
/// Those who are turned away come back at the rate of the moment, but at least at this, since the wait may soon be over.
const LEAST_RETURNS_PER_S: f32 = 64.0;
/// The node may have time again long before it has served all that it has turned away.
const LONGEST_RETRY: Duration = Duration::from_secs(10);

/// Connections a second, in the order of [`Need::ALL`].
pub type Rates = [u32; Need::ALL.len()];

/// A caller is kept out only by the queues that it would wait in. Editors overtake the requests of `viewers`, and
/// those overtake the `others`.
pub fn rates(live: Duration, [viewers, others]: [Duration; 2], sessions: usize) -> Rates {
    [live / 2, live.max(viewers), live.max(others)].map(|strain| rate(strain, sessions))
}

fn rate(strain: Duration, sessions: usize) -> u32 {
    let by_wait = Door::MOST_PER_S as f32 / strain.div_duration_f32(HALVING_WAIT).exp2();
    (by_wait as usize).max(sessions / TURNOVER_S).max(LEAST_PER_S) as u32
}

#[derive(Default)]
pub struct Door([Budget; Need::ALL.len()]);

#[derive(Default)]
struct Budget {
    knocked_at: Time,
    /// The part of the burst that has been spent.
    spent: f32,
    /// For how long those who were turned away will use up the rate.
    promised: Duration,
}

impl Door {
    /// A handshake with its greeting takes about half a millisecond, so this many keep two threads busy.
    pub const MOST_PER_S: u32 = 4_096;

    /// Takes a connection, or says when it should come back. `rates` are [`crate::Node::connections_per_s`].
    pub fn knock(&mut self, now: Time, need: Need, rates: Rates) -> Result<(), Duration> {
        let mut budgets = self.0.iter_mut().zip(rates.map(|per_s| per_s as f32)).skip(need as usize);
        let (own, per_s) = budgets.next().expect("each need has a budget");
        if !own.spend(now, per_s, 1.0) {
            return Err(own.next_retry(per_s));
        }
        budgets.for_each(|(lesser, per_s)| _ = lesser.spend(now, per_s, MOST_DEBT));
        Ok(())
    }
}

impl Budget {
    /// Unless so many bursts are spent already. Returns whether it did.
    fn spend(&mut self, now: Time, per_s: f32, most: f32) -> bool {
        let burst = (per_s * BURST.as_secs_f32()).max(LEAST_BURST);
        let passed = now - std::mem::replace(&mut self.knocked_at, now);
        self.spent = (self.spent - passed.as_secs_f32() * per_s / burst).max(0.0);
        self.promised = self.promised.saturating_sub(passed);
        let has_room = self.spent < most;
        self.spent += f32::from(has_room) / burst;
        has_room
    }

    fn next_retry(&mut self, per_s: f32) -> Duration {
        self.promised += Duration::from_secs_f32(1.0 / per_s.max(LEAST_RETURNS_PER_S));
        if self.promised > LONGEST_RETRY {
            // Round again, or all the rest would come back together.
            self.promised -= LONGEST_RETRY / 2;
        }
        self.promised
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of ten thousand a second, for ten seconds.
    fn taken_per_s(strain_ms: u64) -> usize {
        let mut door = Door::default();
        let rates = rates(Duration::from_millis(strain_ms), Default::default(), 0);
        let knocks = (0..100_000).map(|nth| door.knock(Time(100 * nth), Need::Other, rates));
        knocks.filter(Result::is_ok).count() / 10
    }

    #[test]
    fn the_rate_falls_with_the_wait_but_never_to_nothing() {
        assert_eq!([0, 50, 100, 200, 60_000].map(taken_per_s), [4_198, 1_049, 262, 16, 4]);
        assert_eq!(rate(Duration::from_secs(60), 13_000), 260);
    }

    /// Of so many editors, and ten thousand callers with each lesser need, for one second.
    fn taken(editors: u64, live_ms: u64, requests_ms: u64) -> [usize; 3] {
        let (mut door, mut taken) = (Door::default(), [0; 3]);
        let rates = rates(Duration::from_millis(live_ms), [0, requests_ms].map(Duration::from_millis), 0);
        for nth in 0..10_000 {
            for need in Need::ALL.into_iter().skip(usize::from(nth % (10_000 / editors) > 0)) {
                taken[need as usize] += usize::from(door.knock(Time(100 * nth), need, rates).is_ok());
            }
        }
        taken
    }

    #[test]
    fn editors_go_first_and_requests_that_wait_keep_out_no_open_board() {
        let [editors, viewers, others] = taken(1_000, 50, 1_000);
        assert!(editors == 1_000 && viewers > 100 && others < 10, "{editors}, {viewers} and {others}");
    }

    #[test]
    fn a_flood_that_claims_to_have_edits_is_rationed_too() {
        assert!(taken(10_000, 200, 0)[0] < 400);
    }

    #[test]
    fn those_who_are_turned_away_come_back_at_the_rate_that_is_taken() {
        let mut door = Door::default();
        let retries =
            Vec::from_iter((0..9_216).filter_map(|_| door.knock(Time(0), Need::Other, [4_096; 3]).err()));
        assert_eq!(retries.len(), 8_192);
        assert_eq!([4_095, 8_191].map(|nth| retries[nth].as_secs_f32().round()), [1.0, 2.0]);
        assert!((0..99_999).all(|_| door.knock(Time(0), Need::Other, [4_096; 3]) <= Err(LONGEST_RETRY)));
    }
}
