//! Which of this machine's processors each part of a local run gets.

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

/// In a workload whose parts would each have machines of their own. The numbers are relative.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shares {
    links: u16,
    workers: u16,
    /// One for each relay. The last is shared by the rest.
    relays: Vec<u16>,
    own_workers: u16,
}

#[derive(Debug, Clone, Default, PartialEq, clap::Args)]
pub struct Pins {
    /// Pins the nodes to these processors, such as `0-5`. If repeated, each is for one relay and the last for the rest.
    #[arg(long)]
    pub relay_cpus: Vec<String>,
    /// Pins the workers that teams share.
    #[arg(long)]
    pub worker_cpus: Option<String>,
    /// Pins the workers that teams have to themselves, so that they take no time from the others.
    #[arg(long)]
    pub own_worker_cpus: Option<String>,
}

impl Pins {
    /// If nothing is pinned yet, divides the processors, and moves this thread to those for the links.
    pub fn or_shared_out(&self, shares: Option<&Shares>) -> Result<Pins> {
        let allowed = sched_getaffinity(None)?;
        let processors: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).collect();
        let divided =
            shares.filter(|_| *self == Pins::default()).and_then(|shares| shares.divide(&processors));
        let Some((links, pins)) = divided else { return Ok(self.clone()) };
        let mut own = CpuSet::new();
        links.iter().for_each(|cpu| own.set(*cpu));
        sched_setaffinity(None, &own)?;
        Ok(pins)
    }
}

impl Shares {
    /// The links' processors, and the others'. `None` if a part would get none.
    fn divide<'a>(&self, processors: &'a [usize]) -> Option<(&'a [usize], Pins)> {
        let shares = [&[self.links, self.workers, self.own_workers], &self.relays[..]].concat();
        let total: usize = shares.iter().copied().map(usize::from).sum();
        let (mut before, mut parts) = (0, Vec::new());
        for share in shares {
            let bound = |shares: usize| (shares * processors.len()).checked_div(total);
            let part = &processors[bound(before)?..bound(before + usize::from(share))?];
            before += usize::from(share);
            parts.push(Some(part).filter(|part| !part.is_empty())?);
        }
        let list = |part: &&[usize]| part.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
        let mut lists = parts[1..].iter().map(list);
        let (worker_cpus, own_worker_cpus) = (lists.next(), lists.next());
        Some((parts[0], Pins { worker_cpus, own_worker_cpus, relay_cpus: lists.collect() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processors_are_divided_in_proportion_unless_they_are_too_few() {
        let shares = Shares { links: 2, workers: 4, relays: vec![2, 4], own_workers: 4 };
        let pins = Pins {
            worker_cpus: Some("9,10".into()),
            own_worker_cpus: Some("11,12".into()),
            relay_cpus: vec!["13".into(), "14,20".into()],
        };
        assert_eq!(shares.divide(&[8, 9, 10, 11, 12, 13, 14, 20]), Some((&[8][..], pins)));
        assert_eq!(shares.divide(&[0, 1, 2, 3]), None);
    }
}
