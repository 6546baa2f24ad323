//! Taking on a relay's names for a liar's stories, so that what is read need not be read again.
//!
//! Each relay keeps the story that it heard first under the log's own name, and the others as branches.
//! A wrong guess here costs only a second reading, since the next run contradicts it.

use tessellate_wire::log::{Head, Heads, LogId, head_of};

use crate::cursor::{Cursor, Relation};

/// Exchanges of two names, in order. So no two logs ever end under one.
#[derive(Debug, Default)]
pub struct Renaming(Vec<(LogId, LogId)>);

/// How likely a log that the device has read is to be one of the relay's. The fields are in order of weight.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Likeness {
    meets_by_hash: bool,
    has_same_name: bool,
    records_spared: u64,
    relays_length: u64,
}

impl Renaming {
    /// Gives each of the cursor's logs the name that it most likely has at a relay with these heads.
    /// Renames nothing if that would leave a log before where the relay has `trimmed` it.
    pub fn towards(heads: &Heads, trimmed: &Heads, cursor: &Cursor) -> Renaming {
        let read = cursor.heads();
        let pairs = read.iter().flat_map(|own| heads.iter().map(move |held| (*own, *held)));
        let mut pairs: Vec<_> = pairs
            .filter_map(|(own, held)| Some((likeness(cursor, own, held, trimmed)?, own.0, held.0)))
            .collect();
        pairs.sort_by(|one, other| other.0.cmp(&one.0));
        let (mut renaming, mut chosen) = (Renaming::default(), Vec::new());
        for (_, old, new) in pairs {
            if chosen.iter().all(|pair: &(LogId, LogId)| pair.0 != old && pair.1 != new) {
                chosen.push((old, new));
                renaming.0.extend(Some((renaming.of(old), new)).filter(|(now, new)| now != new));
            }
        }
        let renamed = Cursor::at(read.iter().map(|&(log, end)| (renaming.of(log), end)).collect(), false);
        let is_stranded = |&(log, base): &(LogId, Head)| {
            cursor.has_read((log, base.position)) && !renamed.has_read((log, base.position))
        };
        if trimmed.iter().any(is_stranded) { Renaming::default() } else { renaming }
    }

    /// Gives a story of a snapshot the name of the log that begins at its head. That goes for a graft too, since the
    /// snapshot stands for its start.
    pub fn follow_starts(&mut self, covers: &Heads, trimmed: &Heads) {
        for &(story, end) in covers {
            let name = self.of(story);
            let goes_on =
                |(log, base): &&(LogId, Head)| *base == end && log.is_family_of(story) && !log.is_graft();
            if !trimmed.contains(&(name, end)) {
                self.0.extend(trimmed.iter().find(goes_on).map(|(log, _)| (name, *log)));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn apply(&self, log: &mut LogId) {
        *log = self.of(*log);
    }

    pub fn of(&self, log: LogId) -> LogId {
        self.0.iter().fold(log, |log, &(one, other)| match log {
            _ if log == one => other,
            _ if log == other => one,
            _ => log,
        })
    }
}

/// A graft keeps its name, which says that its start was never read. So does a retired log.
fn likeness(
    cursor: &Cursor,
    (own, end): (LogId, Head),
    (held, head): (LogId, Head),
    trimmed: &Heads,
) -> Option<Likeness> {
    // Unrelated names are exchanged only to undo a lie, before witnesses have borne either out.
    let may_be_same = (own.is_family_of(held) || (end == head && !cursor.is_confirmed((own, 1))))
        && !own.is_graft()
        && !held.is_graft()
        && !cursor.is_retired(held)
        && matches!(cursor.relation(own, head), Relation::Read | Relation::Ahead);
    may_be_same.then(|| Likeness {
        meets_by_hash: end == head || end == head_of(trimmed, held),
        has_same_name: own == held,
        records_spared: end.position.min(head.position),
        relays_length: head.position,
    })
}

#[cfg(test)]
mod tests {
    use tessellate_wire::log::Run;
    use tessellate_wire::{GroupId, Hash, RelayId, Topic};

    use super::*;

    #[test]
    fn a_log_keeps_its_name_if_only_that_gets_the_reader_past_a_trim() {
        let log = LogId { relay: RelayId::ALL[0], run: 1 };
        let [start, end] = [1, 9].map(|position| Head { position, hash: Hash([position as u8; 32]) });
        let (branch, cursor) = (log.branch(&end.hash), Cursor::at(vec![(log, end)], true));
        let heads = vec![(log, start), (branch, end)];
        assert_eq!(Renaming::towards(&heads, &Heads::new(), &cursor).of(log), branch);
        assert!(Renaming::towards(&heads, &vec![(log, start)], &cursor).is_empty());
    }

    #[test]
    fn no_log_takes_the_name_of_a_retired_one() {
        let [live, retired] = [1, 2].map(|run| LogId { relay: RelayId::ALL[0], run });
        let (topic, mut cursor) = (Topic::of_group(GroupId([0; 32])), Cursor::at(Vec::new(), true));
        cursor.retire([(retired, Head { position: 9, hash: Hash([9; 32]) })]);
        let run = Run { log: live, after: Head::START, records: [[1]].into_iter().collect() };
        cursor.read(&topic, &run, &mut Vec::new()).unwrap();
        let heads = vec![(retired, cursor.heads()[0].1)];
        assert!(Renaming::towards(&heads, &Heads::new(), &cursor).is_empty());
    }
}
