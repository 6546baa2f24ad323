//! The membership rules, through the public API.

mod checkpoints;
mod conflicts;
mod copies;
mod devices;
mod epochs;
mod faulty;
mod handovers;
mod invites;
mod limits;
mod link_users;
mod mailbox;
mod owners;
mod past;
mod platforms;
mod random;
mod rotations;
mod signatures;
mod tenure;
mod world;
