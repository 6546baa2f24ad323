//! A deterministic simulator of relays, devices, disks and links.
//!
//! It drives the production relay core, storage engine and device core on one thread, in virtual time.
//! A [`World`] checks the promises after every step and panics when one breaks. Script one by hand:
//!
//! ```no_run
//! use tessellate_sim::{World, relay};
//!
//! let mut world = World::new(1);
//! let [ann, bob] = world.add_users();
//! let group = world.group_of(ann, &[bob]);
//! world.power_off(relay(0));
//! let edit = world.set(ann, group, "colour", "red");
//! world.run_until("the edit is saved", |world| world.is_saved(edit));
//! world.settle();
//! assert_eq!(world.board(bob, group)["colour"], "red");
//! ```
//!
//! Set `TESSELLATE_SIM_TRACE=1` to print every message, event and fault.

mod checks;
mod dice;
mod forger;
mod interceptor;
mod liar;
mod longhand;
mod runner;
mod seeded;
mod thief;
mod world;

pub use checks::{Ask, Finding, Harm, History, PLAINTEXT, Skips, read_map};
pub use forger::Unsealed;
pub use interceptor::Interceptor;
pub use liar::Lie;
pub use longhand::Longhand;
pub use runner::{Command, Violation, run_seeds};
pub use seeded::{Moves, Outcome, run_moving_seed, run_seed, run_stalling_seed, run_team_seed};
pub use thief::{Theft, keys_mail};
pub use world::{
    Dev, Fate, LATER_FEATURE, Message, NamesBoard, Packet, Place, Setup, SimDevice, Traffic, Weather, World,
    ms, nth_board, relay, time_for,
};
