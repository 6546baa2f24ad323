//! The `tessellate` command.

mod operator;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Operator(operator::Command),
}

fn main() -> anyhow::Result<()> {
    match Arguments::parse().command {
        Command::Operator(command) => command.run(),
    }
}
