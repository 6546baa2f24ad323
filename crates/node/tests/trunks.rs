//! Trunks between two nodes, over an emulated link.

mod wan;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tessellate_node::files::new_secret;
use tessellate_node::trunk::{Arrival, TrunkConfig};
use tessellate_wire::Charter;
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::peer::Lane;
use wan::{Conditions, End, Wan};

const LANES: [Lane; 4] = [Lane::Control, Lane::Live, Lane::Sessions, Lane::Bulk];
const ROUND_TRIP: Duration = Duration::from_millis(30);

struct Pair {
    ends: [End; 2],
    /// The lane, number and size of each frame that reached each end.
    arrived: [Vec<(Lane, u32, usize)>; 2],
    charters: Vec<Charter>,
}

impl Pair {
    fn new(configs: [TrunkConfig; 2]) -> Pair {
        Pair { ends: configs.map(End::new), arrived: Default::default(), charters: Vec::new() }
    }

    fn send(&mut self, from: usize, lane: Lane, number: u32, bytes: usize) {
        let frame: Vec<u8> = number.to_le_bytes().into_iter().cycle().take(bytes).collect();
        let to = self.ends[1 - from].id;
        self.ends[from].trunks.send(Instant::now(), to, lane, frame.into());
    }

    fn turn(&mut self) {
        let senders = [self.ends[1].id, self.ends[0].id];
        for ((end, arrived), sender) in self.ends.iter_mut().zip(&mut self.arrived).zip(senders) {
            let mut note = |from, lane, frame: &[u8]| {
                assert_eq!(from, sender);
                assert!(frame.chunks(4).all(|word| frame.starts_with(word)), "a frame was damaged");
                arrived.push((lane, u32::from_le_bytes(*frame.first_chunk().unwrap()), frame.len()));
            };
            end.turn(Duration::from_millis(1), |arrival| match arrival {
                Arrival::Frame(from, lane, frame) => note(from, lane, frame),
                Arrival::Stopped(_) | Arrival::Order(..) | Arrival::Question(..) => {}
                Arrival::Charter(charter) => self.charters.push(*charter),
            });
        }
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut Pair) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !is_done(self) {
            assert!(Instant::now() < deadline, "it never happened");
            self.turn();
        }
    }

    /// Sends as a heartbeat would, until one arrives.
    fn reach(&mut self, from: usize, number: u32) {
        self.run_until(|pair| {
            pair.send(from, Lane::Control, number, 4);
            pair.arrived[1 - from].contains(&(Lane::Control, number, 4))
        });
    }

    fn run_for(&mut self, time: Duration) {
        let end = Instant::now() + time;
        self.run_until(|_| Instant::now() > end);
    }
}

#[test]
fn every_lane_delivers_everything_over_a_bad_link_when_both_ends_dial() {
    let wan = Wan::new(Conditions { jitter: Duration::from_millis(3), ..Conditions::clean(ROUND_TRIP) });
    let mut pair = Pair::new([wan.config(0), wan.config(1)]);
    let mut expected = BTreeSet::new();
    for number in 0..400 {
        let bytes = [4, 300, 1_400, 20_000][number as usize % 4];
        for lane in LANES {
            (0..2).for_each(|from| pair.send(from, lane, number, bytes));
            expected.insert((lane, number, bytes));
        }
        pair.run_until(|pair| pair.arrived.iter().all(|arrived| !arrived.is_empty()));
        // Parity cannot mend the short outage, so those frames have to be sent again.
        wan.conditions.lock().unwrap().loss = if (200..220).contains(&number) { 1.0 } else { 0.03 };
        pair.turn();
    }
    pair.run_until(|pair| {
        pair.arrived.iter().all(|got| got.iter().copied().collect::<BTreeSet<_>>() == expected)
    });
    for (end, arrived) in pair.ends.iter().zip(&pair.arrived) {
        let ordered =
            arrived.iter().filter(|(lane, ..)| *lane == Lane::Sessions).map(|(_, number, _)| *number);
        assert!(ordered.eq(0..400));
        assert_eq!(end.trunks.report().len(), 1);
    }
}

#[test]
fn the_largest_frame_passes_and_control_overtakes_bulk() {
    let wan = Wan::new(Conditions { bytes_per_s: 20e6, ..Conditions::clean(ROUND_TRIP) });
    let mut pair = Pair::new([wan.config(0), wan.config(1)]);
    pair.reach(0, 0);
    pair.send(0, Lane::Bulk, 1, MAX_FRAME_BYTES);
    pair.turn();
    pair.send(0, Lane::Control, 2, 100);
    pair.run_until(|pair| pair.arrived[1].contains(&(Lane::Bulk, 1, MAX_FRAME_BYTES)));
    assert_eq!(pair.arrived[1].iter().rev().nth(1), Some(&(Lane::Control, 2, 100)));
}

#[test]
fn control_overtakes_session_frames_that_have_begun_to_leave() {
    const FRAMES: u32 = 24;
    let wan = Wan::new(Conditions { bytes_per_s: 20e6, ..Conditions::clean(ROUND_TRIP) });
    let mut pair = Pair::new([wan.config(0), wan.config(1)]);
    pair.reach(0, 0);
    (1..=FRAMES).for_each(|number| pair.send(0, Lane::Sessions, number, 1 << 20));
    pair.ends[0].trunks.flush(Instant::now());
    pair.run_until(|pair| pair.ends[0].trunks.report()[0].sent_bytes > 100_000);
    pair.send(0, Lane::Control, 1, 100);
    pair.run_until(|pair| pair.arrived[1].contains(&(Lane::Control, 1, 100)));
    let ahead = pair.arrived[1].iter().filter(|(lane, ..)| *lane == Lane::Sessions).count();
    assert!(ahead < FRAMES as usize / 2, "{ahead} session frames came first");
}

#[test]
fn a_long_turn_sends_all_that_gathered_during_it() {
    let wan = Wan::new(Conditions::clean(ROUND_TRIP));
    let mut pair = Pair::new([wan.config(0), wan.config(1)]);
    pair.reach(0, 0);
    pair.run_for(10 * ROUND_TRIP);
    std::thread::sleep(2 * ROUND_TRIP);
    pair.send(0, Lane::Sessions, 1, 400_000);
    pair.ends[0].trunks.flush(Instant::now());
    assert!(pair.ends[0].trunks.report()[0].sent_bytes > 400_000);
}

#[test]
fn a_backlog_of_session_frames_is_reported_before_any_is_dropped() {
    let wan = Wan::new(Conditions::clean(Duration::from_millis(2)));
    let mut pair = Pair::new([wan.config(0), wan.config(1)]);
    pair.reach(0, 0);
    // The other end takes no turn, so nothing drains.
    let mut sent = 0;
    while pair.ends[0].trunks.backed_up().is_empty() {
        assert!(sent < 64, "the lane would have overflowed");
        pair.send(0, Lane::Sessions, sent, 1 << 20);
        pair.ends[0].trunks.flush(Instant::now());
        sent += 1;
    }
    assert_eq!(pair.ends[0].trunks.backed_up(), [pair.ends[1].id]);
    assert_eq!(pair.ends[0].trunks.report()[0].dropped_frames, 0);
}

#[test]
fn a_large_consensus_frame_that_loses_a_packet_is_mended_without_a_round_trip() {
    const FRAMES: u32 = 60;
    let wan = Wan::new(Conditions::clean(Duration::from_millis(400)));
    let mut pair = Pair::new([wan.config(0), wan.config(1)]);
    pair.reach(0, 0);
    wan.conditions.lock().unwrap().loss = 0.003;
    for number in 1..=FRAMES {
        pair.send(0, Lane::Control, number, 70_000);
        pair.run_for(Duration::from_millis(50));
    }
    pair.run_until(|pair| {
        (1..=FRAMES).all(|number| pair.arrived[1].contains(&(Lane::Control, number, 70_000)))
    });
    // A frame that needs a second try is overtaken by those of a whole round trip.
    let numbers = pair.arrived[1].iter().map(|(_, number, _)| *number).filter(|number| *number > 0);
    let is_overtaken = |newest: &mut u32, number: u32| {
        *newest = number.max(*newest);
        Some(*newest > number + 3)
    };
    let overtaken = numbers.scan(0, is_overtaken).filter(|is_overtaken| *is_overtaken).count();
    assert!(overtaken <= 2, "{overtaken} frames were sent again");
}

#[test]
fn a_trunk_returns_after_either_end_is_killed_or_the_link_is_cut() {
    let wan = Wan::new(Conditions::clean(ROUND_TRIP));
    let mut pair = Pair::new([wan.config(0), wan.config(1)]);
    pair.reach(0, 0);
    for (number, (killed, first_to_speak)) in (1..).zip([(0, 0), (0, 1), (1, 0), (1, 1)]) {
        // The stand-in frees the port, and the old end says no goodbye.
        pair.ends[killed] = End::new(wan.config(2));
        pair.ends[killed] = End::new(wan.config(killed));
        pair.reach(first_to_speak, number);
        pair.reach(1 - first_to_speak, number);
    }
    wan.conditions.lock().unwrap().loss = 1.0;
    pair.run_until(|pair| pair.ends.iter().all(|end| end.trunks.report().is_empty()));
    wan.conditions.lock().unwrap().loss = 0.0;
    pair.reach(1, 9);
}

#[test]
fn neither_a_stranger_nor_another_relay_can_pose_as_a_node() {
    let wan = Wan::new(Conditions::clean(ROUND_TRIP));
    for secret in [new_secret(), wan.config(2).secret] {
        let mut pair = Pair::new([wan.config(0), TrunkConfig { secret, ..wan.config(1) }]);
        (0..2).for_each(|from| pair.send(from, Lane::Control, 1, 4));
        pair.run_for(Duration::from_secs(1));
        assert!(pair.arrived.iter().all(Vec::is_empty));
        assert!(pair.ends[0].trunks.report().is_empty());
    }
}

#[test]
fn a_newer_charter_spreads() {
    let wan = Wan::new(Conditions::clean(ROUND_TRIP));
    let mut pair = Pair::new([wan.config(0), wan.config(1)]);
    pair.reach(0, 0);
    let relay = pair.ends[0].id.relay;
    let mut newer = wan.cluster.federation.charter.clone();
    newer.federation.relays[relay.index()].map_version += 1;
    newer.sign_map(relay, &wan.config(0).secret);
    pair.ends[0].trunks.set_charter(Instant::now(), newer.clone().into());
    pair.run_until(|pair| !pair.charters.is_empty());
    assert_eq!(pair.charters, [newer]);
}

#[test]
fn a_retired_key_is_told_so_and_carries_no_frame() {
    let wan = Wan::new(Conditions::clean(ROUND_TRIP));
    let mut pair = Pair::new([wan.config(0), wan.config(1)]);
    pair.reach(1, 0);
    let mut newer = wan.cluster.federation.charter.clone();
    newer.federation.relays[1].keys.push(new_secret().public());
    pair.ends[0].trunks.set_charter(Instant::now(), newer.clone().into());
    // Once on the old link, and again when it dials anew.
    pair.run_until(|pair| {
        (0..2).for_each(|from| LANES.into_iter().for_each(|lane| pair.send(from, lane, 1, 4)));
        pair.charters.len() >= 2
    });
    assert!(pair.charters.iter().all(|charter| *charter == newer));
    assert!(pair.arrived.iter().flatten().all(|(_, number, _)| *number == 0));
}
