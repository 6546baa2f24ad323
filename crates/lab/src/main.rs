//! Loads a federation as its users would, breaks it, and checks the promises on what devices saw.

mod alarm;
mod check;
mod cluster;
mod commands;
mod history;
mod local;
mod nats;
mod network;
mod plan;
mod process;
mod processors;
mod report;
mod time;
mod worker;
mod workload;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The lab itself could not do its job. 1 is for violations.
const EXIT_FAILURE: u8 = 2;

fn main() -> ExitCode {
    let descriptors = getrlimit(Resource::Nofile);
    // Small runs do without, and a large one fails with the cause.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: descriptors.maximum, ..descriptors });
    commands::Command::parse().run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        EXIT_FAILURE.into()
    })
}
