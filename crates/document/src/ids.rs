//! Yjs names each character, value and mark by the client that made it and that client's clock.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id {
    pub client: u64,
    pub clock: u32,
}

/// Consecutive ids of one Yjs client.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ids {
    pub client: u64,
    pub start: u32,
    pub end: u32,
}

/// Runs that neither overlap nor touch, as the first id and the end of each.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IdSet(BTreeMap<Id, u32>);

impl From<Id> for Ids {
    fn from(Id { client, clock }: Id) -> Ids {
        Ids { client, start: clock, end: clock + 1 }
    }
}

impl Ids {
    pub fn overlaps(&self, other: &Ids) -> bool {
        self.client == other.client && self.start < other.end && other.start < self.end
    }

    pub(super) fn first(&self) -> Id {
        Id { client: self.client, clock: self.start }
    }

    pub(super) fn last(&self) -> Id {
        Id { client: self.client, clock: self.end - 1 }
    }

    pub(super) fn len(&self) -> u32 {
        self.end - self.start
    }
}

impl IdSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn runs(&self) -> impl Iterator<Item = Ids> {
        self.0.iter().map(|(first, end)| Ids { client: first.client, start: first.clock, end: *end })
    }

    pub fn insert(&mut self, mut ids: Ids) {
        while ids.start < ids.end {
            let after = Id { client: ids.client, clock: ids.end };
            match self.0.range_mut(..=after).next_back() {
                Some((&first, end)) if first.client == ids.client && *end >= ids.start => {
                    ids.end = ids.end.max(*end);
                    if first.clock <= ids.start {
                        *end = ids.end;
                        break;
                    }
                    self.0.remove(&first);
                }
                _ => {
                    self.0.insert(ids.first(), ids.end);
                    break;
                }
            }
        }
    }

    pub fn remove(&mut self, ids: Ids) {
        while let Some(run) = self.last_run_in(ids) {
            self.0.remove(&run.first());
            self.insert(Ids { end: ids.start, ..run });
            self.insert(Ids { start: ids.end, ..run });
        }
    }

    pub fn overlaps(&self, ids: Ids) -> bool {
        self.last_run_in(ids).is_some()
    }

    pub fn includes(&self, ids: Ids) -> bool {
        self.pieces(ids).all(|(_, is_in)| is_in)
    }

    /// How many of the client's ids it has from the first on, without a gap.
    pub fn unbroken(&self, client: u64) -> u32 {
        self.0.get(&Id { client, clock: 0 }).copied().unwrap_or(0)
    }

    /// Cuts `ids` where the set begins and ends, and says of each piece whether it is in the set.
    pub fn pieces(&self, mut ids: Ids) -> impl Iterator<Item = (Ids, bool)> {
        std::iter::from_fn(move || {
            let first = (ids.start < ids.end).then(|| ids.first())?;
            let around = self.0.range(..=first).next_back();
            let (end, is_in) = match around.filter(|(run, end)| run.client == ids.client && **end > ids.start)
            {
                Some((_, end)) => (ids.end.min(*end), true),
                None => {
                    (self.0.range(first..=ids.last()).next().map_or(ids.end, |(run, _)| run.clock), false)
                }
            };
            let piece = Ids { end, ..ids };
            ids.start = end;
            Some((piece, is_in))
        })
    }

    pub fn intersection(&self, other: &IdSet) -> IdSet {
        self.select(other, true)
    }

    pub fn difference(&self, other: &IdSet) -> IdSet {
        self.select(other, false)
    }

    fn select(&self, other: &IdSet, is_in_other: bool) -> IdSet {
        let pieces = self.runs().flat_map(|run| other.pieces(run));
        pieces.filter(|(_, is_in)| *is_in == is_in_other).map(|(piece, _)| piece).collect()
    }

    fn last_run_in(&self, ids: Ids) -> Option<Ids> {
        let (first, end) = self.0.range(..=(ids.start < ids.end).then(|| ids.last())?).next_back()?;
        Some(Ids { client: first.client, start: first.clock, end: *end }).filter(|run| run.overlaps(&ids))
    }
}

impl FromIterator<Ids> for IdSet {
    fn from_iter<I: IntoIterator<Item = Ids>>(ids: I) -> IdSet {
        let mut runs: Vec<Ids> = ids.into_iter().filter(|ids| ids.start < ids.end).collect();
        runs.sort_by_key(Ids::first);
        runs.dedup_by(|next, run| {
            let touches = next.client == run.client && next.start <= run.end;
            run.end = if touches { run.end.max(next.end) } else { run.end };
            touches
        });
        IdSet(runs.into_iter().map(|run| (run.first(), run.end)).collect())
    }
}
