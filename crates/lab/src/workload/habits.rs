//! How people use boards: in gestures, with cursors, on one board at a time, and not all day.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// Pairs are the least and the most, and values are spread evenly between them.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Habits {
    pub keystrokes_per_s: [f64; 2],
    /// How many keystrokes come without a pause.
    pub keystrokes: [u32; 2],
    pub drag_frames_per_s: f64,
    pub drag_frames: [u32; 2],
    pub cursor_moves_per_s: [f64; 2],
    /// The share of founders that are moving a cursor at any moment, besides those that drag.
    pub pointing_share: f64,
    /// How many do so together, and for how long.
    pub pointing_devices: [u32; 2],
    pub pointing_s: [f64; 2],
    /// The mean time until a founder picks its board anew.
    pub board_s: f64,
    /// How often it picks the team's first board. Otherwise it picks any other.
    pub main_board_share: f64,
    /// The mean times that a founder stays online, and away.
    pub online_s: f64,
    pub away_s: f64,
}

impl Default for Habits {
    fn default() -> Habits {
        Habits {
            keystrokes_per_s: [3.0, 8.0],
            keystrokes: [5, 35],
            drag_frames_per_s: 60.0,
            drag_frames: [15, 45],
            cursor_moves_per_s: [20.0, 30.0],
            pointing_share: 0.02,
            pointing_devices: [1, 5],
            pointing_s: [2.0, 6.0],
            board_s: 60.0,
            main_board_share: 0.85,
            online_s: 600.0,
            away_s: 30.0,
        }
    }
}

impl Habits {
    pub fn online_share(&self) -> f64 {
        self.online_s / (self.online_s + self.away_s)
    }

    pub(super) fn validate(&self) -> Result<()> {
        let counts =
            [self.keystrokes, self.drag_frames, self.pointing_devices].map(|pair| pair.map(f64::from));
        let means = [self.drag_frames_per_s, self.board_s, self.online_s, self.away_s].map(|mean| [mean; 2]);
        let amounts = [self.keystrokes_per_s, self.cursor_moves_per_s, self.pointing_s];
        for [least, most] in counts.into_iter().chain(means).chain(amounts) {
            let is_sound = 0.0 < least && least <= most && most.is_finite();
            ensure!(is_sound, "a habit must be above zero, and a pair is [least, most]");
        }
        for share in [self.pointing_share, self.main_board_share] {
            ensure!((0.0..=1.0).contains(&share), "a share of {share} is not between 0 and 1");
        }
        Ok(())
    }
}
