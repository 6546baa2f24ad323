//! Finding the users and groups that load a relay most, and shutting users out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::ensure;
use clap::{Subcommand, ValueEnum};
use serde_json::json;
use tessellate_node::Blocklist;
use tessellate_node::trunk::Caller;
use tessellate_wire::UserId;
use tessellate_wire::federation::NodeInfo;

use super::fleet::{Answer, Fleet, Whereabouts, ask_each};
use crate::output::{self, Format};

#[derive(Subcommand)]
pub enum Command {
    /// List the users or groups with the most bytes to and from your relay's devices in the last 10 to 20 minutes
    Top {
        #[command(flatten)]
        relay: Whereabouts,
        #[arg(long, value_enum, default_value = "user")]
        by: Subject,
        /// List at most so many
        #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..=1000))]
        limit: u16,
        #[command(flatten)]
        format: Format,
    },
    /// Shut a user out of your whole relay, and end its open sessions
    Block(Ruling),
    /// Let a blocked user in again
    Unblock(Ruling),
    /// List the users that are blocked
    Blocked {
        #[command(flatten)]
        relay: Whereabouts,
        #[command(flatten)]
        format: Format,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Subject {
    User,
    Group,
}

#[derive(clap::Args)]
pub struct Ruling {
    #[command(flatten)]
    relay: Whereabouts,
    #[arg(long)]
    user: UserId,
}

/// The nodes that have answered every call so far.
struct InReach {
    caller: Caller,
    nodes: Vec<NodeInfo>,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Top { relay, by, limit, format } => {
                let heaviest = InReach::find(relay)?.heaviest(by)?.into_iter().take(limit.into());
                format
                    .table(&["id", "bytes"], heaviest.map(|(id, bytes)| json!({ "id": id, "bytes": bytes })))
            }
            Command::Block(ruling) => ruling.spread(true),
            Command::Unblock(ruling) => ruling.spread(false),
            Command::Blocked { relay, format } => {
                let users = InReach::find(relay)?.blocklist()?.blocked();
                format.table(&["id"], users.iter().map(|user| json!({ "id": user })))
            }
        }
    }
}

impl Ruling {
    fn spread(self, is_blocked: bool) -> anyhow::Result<()> {
        let mut fleet = Fleet::open(self.relay)?;
        let mut relay = InReach::among(&mut fleet)?;
        let mut list = relay.blocklist()?;
        list.merge(&fleet.seat.blocklist()?);
        list.rule(self.user, is_blocked, SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?)?;
        relay.ask(|caller, node| caller.offer_blocklist(node, &list))?;
        if let Err(error) = fleet.seat.keep_blocklist(&list) {
            output::note(format!("note: only the nodes have the list, so it is lost with them: {error:#}"));
        }
        let (reached, all) = (relay.nodes.len(), relay.caller.nodes().len());
        if reached < all {
            output::note("The other nodes get it from these when they are back.");
        }
        output::line(format!(
            "{} at {reached} of {all} nodes",
            if is_blocked { "blocked" } else { "unblocked" }
        ))
    }
}

impl InReach {
    fn find(relay: Whereabouts) -> anyhow::Result<InReach> {
        InReach::among(&mut Fleet::open(relay)?)
    }

    fn among(fleet: &mut Fleet) -> anyhow::Result<InReach> {
        let (nodes, _) = successes(fleet.survey())?;
        Ok(InReach { caller: fleet.caller(), nodes })
    }

    fn heaviest(&mut self, by: Subject) -> anyhow::Result<Vec<(String, u64)>> {
        let mut sums: BTreeMap<String, u64> = BTreeMap::new();
        let mut add = |id: String, bytes: u64| *sums.entry(id).or_default() += bytes;
        for heaviest in self.ask(Caller::heaviest)? {
            match by {
                Subject::User => heaviest.users.iter().for_each(|(id, bytes)| add(id.to_string(), *bytes)),
                Subject::Group => heaviest.groups.iter().for_each(|(id, bytes)| add(id.to_string(), *bytes)),
            }
        }
        let mut sums = Vec::from_iter(sums);
        sums.sort_by_key(|(_, bytes)| Reverse(*bytes));
        Ok(sums)
    }

    fn blocklist(&mut self) -> anyhow::Result<Blocklist> {
        let mut list = Blocklist::default();
        let copies = self.ask(|caller, node| caller.fetch_blocklist(node, &list))?;
        copies.iter().flatten().for_each(|copy| list.merge(copy));
        Ok(list)
    }

    fn ask<T: Send>(
        &mut self,
        ask: impl Fn(&Caller, &NodeInfo) -> anyhow::Result<T> + Sync,
    ) -> anyhow::Result<Vec<T>> {
        let answers;
        (self.nodes, answers) = successes(ask_each(&self.caller, &self.nodes, ask))?;
        Ok(answers)
    }
}

/// Notes each failure, and fails only if there is nothing else.
fn successes<T>(answers: Vec<Answer<T>>) -> anyhow::Result<(Vec<NodeInfo>, Vec<T>)> {
    let successes = answers.into_iter().filter_map(|Answer { node, name, outcome }| {
        Some((
            node,
            outcome.inspect_err(|error| output::note(format!("note: leaving out {name}: {error:#}"))).ok()?,
        ))
    });
    let (nodes, values): (Vec<NodeInfo>, Vec<T>) = successes.unzip();
    ensure!(!nodes.is_empty(), "no node of your relay has carried this out");
    Ok((nodes, values))
}
