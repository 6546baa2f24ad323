//! Whether what devices lacked at the end was only late, or is lost.

use serde::{Deserialize, Serialize};

use super::{Group, delivery, epochs};
use crate::history::{GroupHistory, Rereading};

/// Of a board with a violation, by what a fresh device got from the relays. The worst comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// It was synced, and yet lacked a saved edit or a committed epoch.
    Lost,
    /// It never got as far as being synced, so the board may be either.
    Unread,
    /// It got all of them.
    Late,
}

/// With what went wrong in the reading, if anything did.
pub fn fate(history: &GroupHistory, rereading: &Rereading) -> (Fate, Option<String>) {
    let seat = match rereading {
        Rereading::Synced(seat) => seat,
        Rereading::Failed(cause) => {
            return (Fate::Unread, Some(format!("could not read the board: {cause}")));
        }
    };
    let group = Group::new(history.seats.iter().collect(), &history.changes);
    match delivery::lack(&group, seat).or_else(|| epochs::lack(&group, seat)) {
        Some(lack) => (Fate::Lost, Some(lack)),
        None => (Fate::Late, None),
    }
}
