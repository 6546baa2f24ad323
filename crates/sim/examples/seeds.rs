//! `tessellate-lab sim` without the rest of the lab, which is quicker to build.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    command: tessellate_sim::Command,
}

fn main() -> std::process::ExitCode {
    Arguments::parse().command.run()
}
