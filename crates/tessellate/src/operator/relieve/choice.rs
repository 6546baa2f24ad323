//! Which shards to move off a slow node, and where to.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use tessellate_node::Report;
use tessellate_wire::Shards;
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::ids::SHARDS;
use tessellate_wire::plan::Move;

/// The waits from which a node spares itself work, and from which it is strained.
const SLOW_WAIT: Duration = Duration::from_millis(50);
const STRAINED_WAIT: Duration = Duration::from_millis(20);
/// In eighths of an even share: what one move takes, what a slow node keeps, and the most that another gets.
const MOVED: usize = 1;
const KEPT: usize = 2;
const MOST: usize = 12;

#[derive(Clone, Copy, PartialEq)]
pub enum Sample {
    Prompt,
    Strained,
    Slow,
}

pub struct Record {
    /// The newest first.
    pub samples: Vec<Sample>,
    pub stored_bytes: u64,
    pub room_bytes: u64,
}

impl Sample {
    pub fn of(Report { core, .. }: &Report) -> Sample {
        match core.wait {
            wait if wait >= SLOW_WAIT || core.is_slow || core.is_disk_slow => Sample::Slow,
            wait if wait >= STRAINED_WAIT => Sample::Strained,
            _ => Sample::Prompt,
        }
    }
}

impl Record {
    fn count(&self, wanted: Sample) -> usize {
        self.samples.iter().filter(|sample| **sample == wanted).count()
    }

    /// Now, and for three quarters of the time.
    fn stays(&self, wanted: Sample) -> bool {
        self.samples.first() == Some(&wanted) && 4 * self.count(wanted) >= 3 * self.samples.len()
    }
}

/// `None` if no owner stays slow. Fails with the reason if one does, and cannot be helped.
pub fn choose(map: &Operator, records: &BTreeMap<u16, Record>) -> anyhow::Result<Option<Move>> {
    let owners = Vec::from_iter(map.nodes.iter().filter(|node| !node.shards.is_empty()));
    let record = |node: &NodeInfo| &records[&node.number];
    let slow = Vec::from_iter(owners.iter().filter(|node| record(node).stays(Sample::Slow)));
    let Some(giver) = slow.iter().max_by_key(|node| node.shards.len()) else { return Ok(None) };
    ensure!(2 * slow.len() <= owners.len(), "most of your owners are slow, so add one");

    let (name, even) = (format!("{}-{}", map.name, giver.number), usize::from(SHARDS) / owners.len());
    let eighths = |count: usize| (even * count).div_ceil(8);
    let count = eighths(MOVED).min(giver.shards.len().saturating_sub(eighths(KEPT)));
    ensure!(count > 0, "{name} is slow even with a quarter of its share, so replace its machine");

    let bytes = record(giver).stored_bytes / giver.shards.len() as u64 * count as u64;
    // One that has been relieved only looks prompt, and shards would go back and forth.
    let can_take = |node: &&&NodeInfo| {
        (even..=eighths(MOST).saturating_sub(count)).contains(&node.shards.len())
            && record(node).stays(Sample::Prompt)
            && record(node).room_bytes > 2 * bytes
    };
    let heir = owners
        .iter()
        .filter(can_take)
        .min_by_key(|node| (node.shards.len(), record(node).count(Sample::Slow)));
    let heir =
        heir.with_context(|| format!("{name} is slow, and no other owner has time and room for more"))?;

    // Those that it has had longest go first, or one very busy board would be handed round the nodes.
    let mut tenures = map.tenures_of(&giver.shards);
    tenures.sort_by_key(|tenure| tenure.since);
    let from_the_top = |shards: &Shards| Vec::from_iter(shards.iter()).into_iter().rev();
    let shards = tenures.iter().flat_map(|tenure| from_the_top(&tenure.shards)).take(count).collect();
    Ok(Some(Move { from: giver.number, to: heir.number, shards }))
}

#[cfg(test)]
mod tests {
    use tessellate_wire::{Federation, PublicKey};

    use super::Sample::*;
    use super::*;
    use crate::operator::description::parse_node;
    use crate::operator::placement::give;

    /// Each node shows its samples in turn. Returns their shards in the end, and why no more move.
    fn relieve(nodes: &[&[Sample]], room_bytes: u64) -> (Vec<usize>, Option<String>) {
        let node = |number: usize| NodeInfo {
            number: number as u16,
            shards: Federation::even_shards(number, nodes.len()),
            ..parse_node(&format!("host:{number}")).unwrap()
        };
        let mut map = Operator {
            name: "oslo".into(),
            keys: vec![PublicKey([1; 32])],
            map_version: 1,
            nodes: Vec::from_iter((0..nodes.len()).map(node)).into(),
            tenures: Vec::new(),
            lasting_name: None,
            plan: Default::default(),
        };
        let record =
            |samples: &&[Sample]| Record { samples: samples.to_vec(), stored_bytes: 1 << 20, room_bytes };
        let records = (0..).zip(nodes.iter().map(record)).collect();
        loop {
            match choose(&map, &records) {
                Ok(Some(Move { to, shards, .. })) => {
                    assert!(shards.len() <= 512 / nodes.len());
                    let mut nodes = map.nodes.to_vec();
                    give(&mut nodes, &shards, to).unwrap();
                    map.set_next_map(nodes);
                }
                end => {
                    return (
                        map.nodes.iter().map(|it| it.shards.len()).collect(),
                        end.err().map(|it| it.to_string()),
                    );
                }
            }
        }
    }

    #[test]
    fn a_slow_node_keeps_a_quarter_and_a_strained_one_gets_nothing() {
        let (shards, end) = relieve(&[&[Slow], &[Prompt], &[Strained], &[Prompt]], u64::MAX);
        assert_eq!(shards, [256, 1408, 1024, 1408]);
        assert!(end.unwrap().contains("replace its machine"));
    }

    #[test]
    fn no_node_gets_over_half_as_much_again() {
        let (shards, end) = relieve(&[&[Slow], &[Prompt]], u64::MAX);
        assert_eq!(shards, [1024, 3072]);
        assert!(end.unwrap().contains("no other owner"));
    }

    #[test]
    fn nothing_moves_for_a_fit_or_an_overload_or_onto_a_full_disk() {
        assert_eq!(relieve(&[&[Slow, Prompt], &[Prompt]], u64::MAX), (vec![2048; 2], None));
        assert_eq!(relieve(&[&[Prompt, Slow, Slow, Slow], &[Prompt]], u64::MAX), (vec![2048; 2], None));
        assert_eq!(relieve(&[&[Slow], &[Slow], &[Slow], &[Prompt]], u64::MAX).0, [1024; 4]);
        assert_eq!(relieve(&[&[Slow], &[Prompt]], 1 << 18).0, [2048; 2]);
    }
}
