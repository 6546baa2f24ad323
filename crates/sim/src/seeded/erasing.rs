//! The founder deletes a text just before it adds the last newcomer, which must not get that text.

use std::time::Duration;

use tessellate_wire::{BoardId, Features};

use crate::checks::PLAINTEXT;
use crate::{Dev, World};

const ERASED: &str = "an erased plaintext";
/// Where no snapshot can be presented yet, an add waits at least this long for a confirmation, and then goes ahead.
const CONFIRMED_WITHIN: Duration = Duration::from_secs(3);

pub fn write_and_erase(world: &mut World, founder: Dev, board: BoardId) {
    world.open(founder, board);
    for value in [ERASED, PLAINTEXT] {
        let edit = world.set(founder, board, "erased", value);
        world.run_until("an edit after the faults is saved", |world| world.is_saved(edit));
    }
}

/// A relay that lies may hand out whatever it holds.
pub fn check(world: &World, newcomer: Dev, add_took: Duration) {
    assert!(
        !world.has_ever_stored(newcomer, ERASED)
            || add_took >= CONFIRMED_WITHIN && !world.federation().features.contains(Features::SAFEGUARDS)
            || !world.checks.liars.is_empty(),
        "{newcomer:?} was given text that was deleted before it joined"
    );
}
