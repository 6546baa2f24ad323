//! Commands for those who run relays.

mod activating;
mod amending;
mod apply;
mod cluster;
mod consulting;
mod description;
mod fleet;
mod forming;
mod maps;
mod placement;
mod relieve;
mod replanning;
mod rivals;
mod rolling_restart;
mod seat;
mod status;
mod token_keys;
mod users;
mod vouch;

use std::path::PathBuf;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Run one node of a relay in the foreground
    Node {
        /// The node's node.toml
        #[arg(long)]
        config: PathBuf,
        /// Only check that the configuration, the keys, the certificate and the federation file can be used
        #[arg(long)]
        check: bool,
    },
    /// Run all five relays on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Form a federation, change it, and look after its nodes
    #[command(subcommand)]
    Operator(Task),
}

#[derive(Subcommand)]
pub enum Task {
    #[command(flatten)]
    Forming(forming::Command),
    /// Show a node's health, its peers' lag, and whether it is safe to restart
    Status(status::Arguments),
    /// Bring your relay to the nodes that a file lists. It may be interrupted and run again
    Apply(apply::Arguments),
    /// Keep running, and move shards off any of your nodes that stays slow
    Relieve(relieve::Arguments),
    /// Restart your nodes in turn, each when that is safe. They take up their node.toml and the installed program
    RollingRestart(rolling_restart::Arguments),
    #[command(flatten)]
    Users(users::Command),
    #[command(flatten)]
    Maps(maps::Command),
    #[command(flatten)]
    Amending(amending::Command),
    /// For shards that can no longer vote: say that a node's disk has your relay's last votes for them
    Vouch(vouch::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Node { config, check: false } => tessellate_node::run(&config),
            Command::Node { config, check: true } => tessellate_node::check(&config),
            Command::Cluster(command) => command.run(),
            Command::Operator(Task::Forming(command)) => command.run(),
            Command::Operator(Task::Status(arguments)) => arguments.run(),
            Command::Operator(Task::Apply(arguments)) => arguments.run(),
            Command::Operator(Task::Relieve(arguments)) => arguments.run(),
            Command::Operator(Task::RollingRestart(arguments)) => arguments.run(),
            Command::Operator(Task::Vouch(arguments)) => arguments.run(),
            Command::Operator(Task::Users(command)) => command.run(),
            Command::Operator(Task::Maps(command)) => command.run(),
            Command::Operator(Task::Amending(command)) => command.run(),
        }
    }
}
