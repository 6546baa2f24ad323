//! When a person's edits and cursor moves fall.

use rand::RngExt;
use rand::distr::uniform::SampleUniform;
use rand::rngs::SmallRng;

use super::edits::EditKind;
use crate::time::{self, Micros};
use crate::workload::{EditMix, Habits};

/// No typist keeps an even beat. Each gap is up to this much longer or shorter than the mean.
const TYPING_UNEVENNESS: f64 = 0.3;

/// A run of keystrokes, a drag or a paste.
pub struct Gesture {
    pub kind: EditKind,
    /// When each edit is due.
    pub edits: Vec<Micros>,
    pub end: Micros,
}

impl Gesture {
    pub fn draw(start: Micros, mix: &EditMix, habits: &Habits, rng: &mut SmallRng) -> Gesture {
        let kind = EditKind::pick(&per_edit(mix, habits), rng);
        let (count, per_s, unevenness) = match kind {
            EditKind::Type => {
                (between(habits.keystrokes, rng), between(habits.keystrokes_per_s, rng), TYPING_UNEVENNESS)
            }
            EditKind::Drag => (between(habits.drag_frames, rng), habits.drag_frames_per_s, 0.0),
            EditKind::Paste(_) => return Gesture { kind, edits: vec![start], end: start },
        };
        let mut end = start;
        let edits = (0..count).map(|_| {
            let gap = time::from_seconds(between([1.0 - unevenness, 1.0 + unevenness], rng) / per_s);
            end += gap;
            end - gap
        });
        Gesture { kind, edits: edits.collect(), end }
    }

    /// How many gestures make up `edits_per_s`.
    pub fn rate(edits_per_s: f64, mix: &EditMix, habits: &Habits) -> f64 {
        edits_per_s * per_edit(mix, habits).total() / mix.total()
    }
}

pub fn cursor_moves(span: time::Span, habits: &Habits, rng: &mut SmallRng) -> Vec<Micros> {
    span.step_by(time::from_seconds(1.0 / between(habits.cursor_moves_per_s, rng)).max(1) as usize).collect()
}

pub fn between<T: SampleUniform + PartialOrd>([least, most]: [T; 2], rng: &mut SmallRng) -> T {
    rng.random_range(least..=most)
}

/// The weights of gestures that give edits the weights of `mix`.
fn per_edit(mix: &EditMix, habits: &Habits) -> EditMix {
    let mean = |[least, most]: [u32; 2]| f64::from(least + most) / 2.0;
    EditMix {
        typing: mix.typing / mean(habits.keystrokes),
        dragging: mix.dragging / mean(habits.drag_frames),
        ..*mix
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn gestures_keep_the_mean_rate_and_mix_of_edits() {
        let (mix, habits, mut rng) = (EditMix::default(), Habits::default(), SmallRng::seed_from_u64(1));
        let count = Gesture::rate(1e6, &mix, &habits) as usize;
        let gestures: Vec<_> = (0..count).map(|_| Gesture::draw(0, &mix, &habits, &mut rng)).collect();
        let of_kind = |kind| gestures.iter().filter(move |gesture| gesture.kind == kind);
        for (kind, expected) in [(EditKind::Type, 5e5), (EditKind::Drag, 4.9e5), (EditKind::Paste(2000), 1e4)]
        {
            let edits: usize = of_kind(kind).map(|gesture| gesture.edits.len()).sum();
            assert!((edits as f64 / expected - 1.0).abs() < 0.03, "{edits} of {kind:?}");
        }
        assert!(of_kind(EditKind::Drag).all(|drag| drag.edits[1] == 16_667));
        assert!(of_kind(EditKind::Type).all(|run| (87_000..434_000).contains(&run.edits[1])));
    }
}
