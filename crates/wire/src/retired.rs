//! One head that stands for many ended logs of a board, so that lists of heads do not grow with each crash of a node.
//!
//! A snapshot *retires* logs by adding their heads to a list, and then a *mark*: a head of no log, whose hash is that of
//! the list before it. Notices and relays then name the mark in their place. A log that goes on is simply named again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::log::{Head, Heads, LogId, records_under};
use crate::{Hash, RelayId};

/// A snapshot retires a board's logs when more than this many are named.
pub const MAX_NAMED_LOGS: usize = 64;
/// So many entries of a list fit one record.
pub const ENTRIES_PER_RECORD: usize = 1024;

/// Empty, or it ends with a mark. It only grows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired(pub Heads);

pub fn is_mark((log, head): &(LogId, Head)) -> bool {
    *log == log_of_mark(&head.hash)
}

pub fn mark_in(heads: &[(LogId, Head)]) -> Option<(LogId, Head)> {
    heads.iter().copied().find(is_mark)
}

impl Retired {
    pub fn mark(&self) -> Option<(LogId, Head)> {
        self.0.last().copied()
    }

    pub fn add(&mut self, heads: Heads) {
        self.0.extend(heads);
        self.0.push(mark_of(&self.0));
    }

    pub fn is_marked_by(&self, mark: (LogId, Head)) -> bool {
        self.0.split_last().is_some_and(|(last, rest)| *last == mark && mark_of(rest) == mark)
    }

    /// Each log's last entry, and the marks.
    pub fn heads(&self) -> BTreeMap<LogId, Head> {
        self.0.iter().copied().collect()
    }

    /// The heads that this list does not stand for.
    pub fn others(&self, heads: &[(LogId, Head)]) -> Heads {
        let retired = self.heads();
        heads.iter().copied().filter(|(log, head)| retired.get(log) != Some(head)).collect()
    }

    /// The same, and the mark.
    pub fn abridge(&self, heads: &[(LogId, Head)]) -> Heads {
        self.others(heads).into_iter().chain(self.mark()).collect()
    }

    /// The list as it was at its last mark before which every log's entry passes the test.
    pub fn prefix_where(&self, test: impl Fn(LogId, Head) -> bool) -> Retired {
        let passed = self.0.iter().take_while(|entry| is_mark(entry) || test(entry.0, entry.1)).count();
        self.marked_within(passed)
    }

    /// The list as it was at the last mark that both have.
    pub fn shared_with(&self, other: &Retired) -> Retired {
        self.marked_within(self.0.iter().zip(&other.0).take_while(|(own, other)| own == other).count())
    }

    fn marked_within(&self, entries: usize) -> Retired {
        Retired(self.0[..self.0[..entries].iter().rposition(is_mark).map_or(0, |last| last + 1)].to_vec())
    }
}

/// Its position counts every entry, so the records under a notice's heads never become fewer.
fn mark_of(entries: &[(LogId, Head)]) -> (LogId, Head) {
    let logs: Heads = entries.iter().copied().filter(|entry| !is_mark(entry)).collect();
    let hash = Hash::of("tessellate retired logs", &entries);
    (log_of_mark(&hash), Head { position: records_under(&logs), hash })
}

/// No branch has such a name.
fn log_of_mark(hash: &Hash) -> LogId {
    LogId { relay: RelayId::ALL[0], run: u64::from_le_bytes(*hash.0.first_chunk().expect("32 bytes")) >> 1 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(run: u64, position: u64) -> (LogId, Head) {
        (LogId { relay: RelayId::ALL[1], run }, Head { position, hash: Hash([position as u8; 32]) })
    }

    #[test]
    fn a_log_that_goes_on_is_named_again_and_each_mark_ends_a_list_of_its_own() {
        let mut retired = Retired::default();
        retired.add(vec![entry(1, 5), entry(2, 7)]);
        let first = retired.clone();
        let heads = [entry(1, 5), entry(2, 9), entry(3, 1)];
        assert_eq!(retired.abridge(&heads), [entry(2, 9), entry(3, 1), first.mark().unwrap()]);

        retired.add(retired.others(&heads));
        assert_eq!(retired.abridge(&heads), [retired.mark().unwrap()]);
        assert_eq!(retired.prefix_where(|_, head| head.position != 1), first);
        assert!(first.is_marked_by(first.mark().unwrap()) && !retired.is_marked_by(first.mark().unwrap()));
    }
}
