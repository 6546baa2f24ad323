//! A model of one committer in Washington and devices in five regions. Times are in milliseconds.

const ROUND_TRIPS: [f64; 5] = [0.0, 91.0, 166.0, 118.0, 214.0];
/// The round trip to the third relay.
const VOTE: f64 = 118.0;
/// For 2,000 members in a blank tree, from the group crate's benchmark.
const BUILD: f64 = 120.0;
const PROCESS: f64 = 20.0;

#[derive(Clone, Copy, Debug)]
enum Updates {
    CarryOver,
    /// The committer pauses this long after each epoch, so that remade proposals can arrive.
    Remade {
        pause: f64,
    },
}

struct Change {
    asked: f64,
    one_way: f64,
    is_update: bool,
}

pub fn compare() {
    let designs = [Updates::CarryOver, Updates::Remade { pause: 0.0 }, Updates::Remade { pause: 240.0 }];
    for (name, seconds) in [("300 changes in 1 s", 1), ("300 changes a second for 10 s", 10)] {
        println!("{name}");
        designs.into_iter().for_each(|design| play(design, seconds));
    }
}

fn play(design: Updates, seconds: usize) {
    let change = |index: usize| Change {
        asked: index as f64 / 0.3,
        one_way: ROUND_TRIPS[index % 5] / 2.0,
        is_update: index % 3 == 0,
    };
    let mut waiting: Vec<_> = (0..300 * seconds).map(change).collect();
    let (mut now, mut chosen_at, mut epochs, mut remade) = (0.0, f64::NEG_INFINITY, 0, 0);
    let mut waits = [Vec::new(), Vec::new()];
    while !waiting.is_empty() {
        let is_bound = |change: &Change| change.is_update && matches!(design, Updates::Remade { .. });
        let arrival = |change: &Change| {
            let learned = if is_bound(change) { chosen_at + change.one_way + PROCESS } else { 0.0 };
            change.asked.max(learned) + change.one_way
        };
        let start = waiting.iter().map(arrival).fold(f64::INFINITY, f64::min).max(now);
        let chosen = start + BUILD + PROCESS + VOTE;
        for change in waiting.extract_if(.., |change| arrival(change) <= start) {
            waits[usize::from(change.is_update)].push(chosen + change.one_way + PROCESS - change.asked);
        }
        remade += waiting
            .iter()
            .filter(|change| is_bound(change) && change.asked < chosen + change.one_way)
            .count();
        (chosen_at, epochs) = (chosen, epochs + 1);
        now = chosen + if let Updates::Remade { pause } = design { pause } else { 0.0 };
    }
    let [others, updates] = waits.map(|mut waits| {
        waits.sort_by(f64::total_cmp);
        format!("median {:.0}, slowest {:.0}", waits[waits.len() / 2], waits[waits.len() - 1])
    });
    println!("  {design:?}: {epochs} epochs, {remade} remade; updates {updates}; adds and removals {others}");
}
