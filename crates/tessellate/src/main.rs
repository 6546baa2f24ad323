//! The `tessellate` command.

// Those macros panic if the reader has gone. `output` has what to use.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod demo;
mod device;
mod operator;
mod output;
mod pipes;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXIT_CODES: &str = "\
Exit codes:
  0  Done
  1  Refused or failed; the cause is on standard error
  3  Not confirmed yet; the edit or change is kept on the device and goes out later";

#[derive(Parser)]
#[command(version, about, after_help = EXIT_CODES)]
struct Arguments {
    /// The device's folder [default: ~/.tessellate]
    #[arg(long, global = true, env = "TESSELLATE_HOME", value_name = "FOLDER")]
    home: Option<PathBuf>,
    /// Stop when the process that started this one ends
    #[arg(long, global = true, hide = true)]
    stop_with_parent: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start five relays and three devices on this machine, show them at work, and clean up
    Demo,
    #[command(flatten)]
    Device(device::Command),
    #[command(flatten)]
    Operator(operator::Command),
}

fn main() -> ExitCode {
    match Arguments::try_parse().map(run) {
        Ok(Ok(())) => ExitCode::SUCCESS,
        Ok(Err(error)) if error.is::<device::NotConfirmed>() => {
            output::note(error);
            ExitCode::from(3)
        }
        Ok(Err(error)) => {
            output::note(format!("error: {error:#}"));
            ExitCode::FAILURE
        }
        // Also `--help` and `--version`, which go to standard output.
        Err(usage) if usage.print().is_ok() && !usage.use_stderr() => ExitCode::SUCCESS,
        Err(_) => ExitCode::FAILURE,
    }
}

fn run(Arguments { home, stop_with_parent, command }: Arguments) -> anyhow::Result<()> {
    if stop_with_parent {
        #[cfg(target_os = "linux")]
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::TERM))?;
    }
    match command {
        Command::Demo => run_as_device(demo::run()),
        Command::Device(command) => {
            let home = home.or_else(|| Some(std::env::home_dir()?.join(".tessellate")));
            run_as_device(command.run(home.context("say where the device lives with --home")?))
        }
        Command::Operator(command) => command.run(),
    }
}

fn run_as_device(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::from_default_env())
        .with_writer(std::io::stderr)
        .log_internal_errors(false)
        .init();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(work);
    // A name look-up that hangs must not hold up the exit.
    runtime.shutdown_background();
    result
}
