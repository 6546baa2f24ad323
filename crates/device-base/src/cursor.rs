//! How far a device has read each log of a topic, by hashes that it computed itself.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tessellate_wire::log::{Head, Heads, LogId, Run};
use tessellate_wire::record::Record;
use tessellate_wire::retired::is_mark;
use tessellate_wire::{BoardId, Hash, Topic};

use crate::Store;
use crate::renaming::Renaming;
use crate::rows::{Rows, Table};

/// Of this many relays, one tells the truth.
pub const WITH_ONE_HONEST: usize = 2;

/// Where a record lies: its log, and the number of records up to and including it.
pub type Place = (LogId, u64);

/// A record that the cursor has just passed.
#[derive(Clone)]
pub struct Arrival {
    pub record: Bytes,
    pub digest: Hash,
    pub place: Place,
}

/// How a head that some relay names relates to what the device has read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Relation {
    /// The device has read exactly that prefix.
    Read,
    /// It lies in the confirmed part of the log, whose hashes are forgotten.
    Confirmed,
    Ahead,
    /// The device read other records up to that position.
    Conflicts,
}

#[derive(Debug, Default)]
pub struct Cursor {
    logs: Vec<Log>,
    /// The logs and marks that a snapshot has retired. They are read, and are named only to a relay that names them.
    retired: BTreeMap<LogId, Log>,
    /// Whether hashes are kept until witnesses confirm them. If not, whatever is read counts as confirmed.
    keeps_trail: bool,
}

#[derive(Debug)]
struct Log {
    id: LogId,
    confirmed: Head,
    /// The chain hash after each record beyond `confirmed`.
    trail: VecDeque<Hash>,
    /// How many of a story's first records were skipped on a relay's word, with no snapshot that ends there.
    unproven: u64,
}

impl Relation {
    pub fn is_covered(self) -> bool {
        matches!(self, Relation::Read | Relation::Confirmed)
    }
}

impl Cursor {
    pub fn at(heads: Heads, keeps_trail: bool) -> Cursor {
        let logs = heads.into_iter().map(|(id, confirmed)| Log::at(id, confirmed));
        Cursor { logs: logs.collect(), retired: BTreeMap::new(), keeps_trail }
    }

    /// Where a board is to be read on from.
    pub fn stored<S: Store>(rows: &Rows<S>, board: BoardId) -> Cursor {
        let mut cursor = Cursor::at(rows.get(&Table::Cursor.of_board(board)).unwrap_or_default(), true);
        cursor.retire(rows.get::<Heads>(&Table::Retired.of_board(board)).unwrap_or_default());
        let mut bases: Vec<Place> = rows.get(&Cursor::key_of_rootless(board)).unwrap_or_default();
        // Earlier releases left the row behind when its last graft had gone.
        bases.retain(|base| cursor.has_read(*base));
        bases.into_iter().for_each(|(log, base)| cursor.log_mut(log).unproven = base);
        cursor
    }

    /// Where [`Cursor::rootless`] is stored.
    pub fn key_of_rootless(board: BoardId) -> Vec<u8> {
        Table::Retired.numbered(Topic::Board(board), 0)
    }

    /// Call it in the turn in which the cursor is stored.
    pub fn store_retired<S: Store>(&self, rows: &mut Rows<S>, board: BoardId) {
        let retired: Heads = self.retired.values().map(|log| (log.id, log.confirmed)).collect();
        rows.put(Table::Retired.of_board(board), &retired);
    }

    pub fn heads(&self) -> Heads {
        self.logs.iter().map(|log| (log.id, log.head())).filter(|(_, head)| head.position > 0).collect()
    }

    /// With the retired logs that a relay names.
    pub fn heads_for(&self, named: &Heads) -> Heads {
        let retired = named.iter().filter_map(|(log, _)| Some((*log, self.retired.get(log)?.confirmed)));
        self.heads().into_iter().chain(retired.filter(|head| !is_mark(head))).collect()
    }

    /// The retired logs, without the marks.
    pub fn retired(&self) -> impl Iterator<Item = (LogId, Head)> {
        self.retired.values().map(|log| (log.id, log.confirmed)).filter(|head| !is_mark(head))
    }

    /// The stories whose starts nothing accounts for, with their bases.
    pub fn rootless(&self) -> Vec<Place> {
        self.logs.iter().filter(|log| log.unproven > 0).map(|log| (log.id, log.unproven)).collect()
    }

    pub fn keeps_trail(&self) -> bool {
        self.keeps_trail
    }

    pub fn is_retired(&self, log: LogId) -> bool {
        self.retired.contains_key(&log)
    }

    /// Takes these as read. A log of which more is read, or another story, stays as it is.
    pub fn retire(&mut self, heads: impl IntoIterator<Item = (LogId, Head)>) {
        for (id, confirmed) in heads {
            // Whatever else has had a mark's name was a relay's lie.
            if is_mark(&(id, confirmed)) || self.log(id).is_none_or(|log| log.head() == confirmed) {
                self.logs.retain(|log| log.id != id);
                self.retired.insert(id, Log::at(id, confirmed));
            }
        }
    }

    /// A relay that names one is then ahead, so its snapshot is loaded again.
    pub fn forget_marks(&mut self) {
        self.retired.retain(|id, log| !is_mark(&(*id, log.confirmed)));
    }

    /// A log of which a relay has two stories may have to change its name, like any other.
    pub fn revive_branched(&mut self, heads: &Heads) {
        for (branch, _) in heads.iter().filter(|(log, _)| log.is_branch()) {
            let family = self.retired.extract_if(.., |id, _| id.is_family_of(*branch));
            self.logs.extend(family.map(|(_, log)| log));
        }
    }

    pub fn confirmed(&self) -> Heads {
        self.logs.iter().map(|log| (log.id, log.confirmed)).filter(|(_, head)| head.position > 0).collect()
    }

    /// The first record of each log that is read and not confirmed.
    pub fn unconfirmed(&self) -> impl Iterator<Item = Place> {
        self.logs.iter().filter(|log| !log.trail.is_empty()).map(|log| (log.id, log.confirmed.position + 1))
    }

    pub fn position(&self, log: LogId) -> u64 {
        self.log(log).map_or(0, |log| log.head().position)
    }

    /// The logs that are known to pass through this head.
    pub fn logs_with(&self, head: Head) -> impl Iterator<Item = LogId> {
        self.all_logs().filter(move |log| log.relation(head) == Relation::Read).map(|log| log.id)
    }

    pub fn has_read(&self, (log, position): Place) -> bool {
        position <= self.position(log)
    }

    pub fn is_confirmed(&self, (log, position): Place) -> bool {
        self.log(log).is_some_and(|log| position <= log.confirmed.position)
    }

    pub fn relation(&self, log: LogId, head: Head) -> Relation {
        match self.log(log) {
            Some(log) => log.relation(head),
            None if head.position == 0 => Relation::Read,
            None => Relation::Ahead,
        }
    }

    /// Whether a witness's head lies in the confirmed part of the log of that name. It may yet end a shorter story of a
    /// liar's. `witnessed` are the heads of all witnesses in the round.
    pub fn covers_by_name(&self, log: LogId, head: Head, witnessed: &[&Heads]) -> bool {
        self.relation(log, head) == Relation::Confirmed && self.is_rightly_named(log, witnessed)
    }

    /// Whether the device has all of a witness's log, under whichever name its own relay uses.
    /// The witness has `lost` so many of its first records, and has no snapshot of them.
    pub fn matches(&self, log: LogId, head: Head, lost: u64) -> bool {
        // A graft's start was skipped on the word of a snapshot, which spoke only of its family.
        let stands_for =
            |own: LogId| own.is_kin_of(log) && (!own.is_graft() || log.is_branch() || own.is_family_of(log));
        let has_start = |own: &LogId| self.log(*own).is_none_or(|own| own.unproven <= lost);
        (self.relation(log, head) == Relation::Read && has_start(&log))
            || self.logs_with(head).filter(has_start).any(stands_for)
    }

    /// Whether the head may lie in a story whose hashes are forgotten.
    pub fn may_cover(&self, log: LogId, head: Head) -> bool {
        self.all_logs().any(|own| own.id.is_kin_of(log) && own.relation(head) == Relation::Confirmed)
    }

    /// How many records lie between the cursor and `heads`.
    pub fn distance_to(&self, heads: &Heads) -> u64 {
        let gaps = heads.iter().map(|(log, head)| head.position.saturating_sub(self.position(*log)));
        gaps.fold(0, u64::saturating_add)
    }

    /// Passes the records of `run` that are new. Does nothing if the run is ahead or conflicts.
    pub fn read(&mut self, topic: &Topic, run: &Run, arrivals: &mut Vec<Arrival>) -> Result<(), Relation> {
        let start = self.relation(run.log, run.after);
        if !start.is_covered() {
            return Err(start);
        }
        let keeps_trail = self.keeps_trail;
        let log = self.log_mut(run.log);
        let mut head = run.after;
        for record in run.records.iter() {
            let digest = Record::digest(topic, record);
            head = head.next(&digest);
            match log.relation(head) {
                Relation::Ahead if keeps_trail => log.trail.push_back(head.hash),
                Relation::Ahead => log.confirmed = head,
                Relation::Conflicts => return Err(Relation::Conflicts),
                Relation::Read | Relation::Confirmed => continue,
            }
            let record = run.records.0.slice_ref(record);
            arrivals.push(Arrival { record, digest, place: (run.log, head.position) });
        }
        Ok(())
    }

    /// Confirms each log as far as `quorum` of these witnesses hold it.
    pub fn confirm(&mut self, witnessed: &[&Heads], quorum: usize) {
        let agreed = |log: &Log| {
            let mut held: Vec<Head> =
                witnessed.iter().filter_map(|heads| self.held_of(log.id, heads)).collect();
            held.sort_by_key(|head| std::cmp::Reverse(head.position));
            held.get(quorum - 1).copied()
        };
        let agreed: Vec<Option<Head>> = self.logs.iter().map(agreed).collect();
        for (log, head) in self.logs.iter_mut().zip(agreed).filter_map(|(log, head)| Some((log, head?))) {
            log.trail.drain(..(head.position - log.confirmed.position) as usize);
            log.trail.shrink_to(2 * log.trail.len());
            log.confirmed = head;
        }
    }

    /// How much of what the device has read of a log is shown to be at a relay with these heads.
    /// A witness does not name a story that lies inside another.
    pub fn held_of(&self, log: LogId, heads: &Heads) -> Option<Head> {
        let furthest = |log: &Log| {
            let kin = heads.iter().filter(|(name, _)| name.is_kin_of(log.id));
            let read = kin.map(|(_, head)| *head).filter(|head| log.relation(*head) == Relation::Read);
            read.max_by_key(|head| head.position)
        };
        let end = self.log(log)?.head();
        let stories = self
            .logs
            .iter()
            .filter(|story| story.id.relay == log.relay && story.relation(end) == Relation::Read);
        let held = stories.filter_map(furthest).max_by_key(|head| head.position)?;
        if held.position >= end.position { Some(end) } else { furthest(self.log(log)?) }
    }

    /// Steps back to `heads`, but not into what is confirmed. Returns whether anything was unread.
    pub fn retreat(&mut self, heads: &Heads) -> bool {
        let mut has_moved = false;
        for log in &mut self.logs {
            let head = tessellate_wire::log::head_of(heads, log.id);
            let length = head.position.saturating_sub(log.confirmed.position).min(log.trail.len() as u64);
            has_moved |= length < log.trail.len() as u64;
            log.trail.truncate(length as usize);
        }
        has_moved
    }

    /// Returns whether the place was read, and not confirmed.
    pub fn unread_from(&mut self, place @ (id, position): Place) -> bool {
        let is_on_trail = self.has_read(place) && !self.is_confirmed(place);
        if is_on_trail {
            let log = self.log_mut(id);
            log.trail.truncate((position - log.confirmed.position - 1) as usize);
        }
        is_on_trail
    }

    /// Unreads a log that tells another story at or after `head`: as far as it is unconfirmed, or else all of it.
    pub fn step_back(&mut self, id: LogId, head: Head) {
        let log = self.log_mut(id);
        let is_wrong =
            log.trail.is_empty() || (head.position <= log.confirmed.position && head != log.confirmed);
        log.trail = VecDeque::new();
        if is_wrong {
            *log = Log::at(id, Head::START);
        }
    }

    /// Takes it on trust that the log is read up to `head`, which may be its start.
    pub fn jump(&mut self, id: LogId, head: Head) {
        *self.log_mut(id) = Log::at(id, head);
    }

    /// Jumps in each log in which `heads` is ahead. They also account for the start of a graft that passes one of them.
    pub fn skip_to(&mut self, heads: &Heads) {
        for &(log, head) in heads {
            match self.relation(log, head) {
                Relation::Ahead => self.jump(log, head),
                Relation::Read if self.log(log).is_some_and(|it| it.unproven > 0) => {
                    self.log_mut(log).unproven = 0
                }
                _ => {}
            }
        }
    }

    /// The same for the bases of stories that are no snapshot's heads.
    pub fn skip_to_rootless(&mut self, bases: &Heads) {
        for &(id, base) in bases {
            if self.relation(id, base) == Relation::Ahead {
                *self.log_mut(id) = Log { unproven: base.position, ..Log::at(id, base) };
            }
        }
    }

    pub fn rename(&mut self, renaming: &Renaming) {
        self.logs.iter_mut().for_each(|log| renaming.apply(&mut log.id));
    }

    /// A head in the confirmed part can be matched only by name, and the own relay may have passed off a longer
    /// log under that name. So an honest witness must call it the same, and none may know of a second story.
    fn is_rightly_named(&self, log: LogId, witnessed: &[&Heads]) -> bool {
        let is_branch_of_it = |(other, _): &(LogId, Head)| other.is_branch() && other.is_family_of(log);
        let is_it =
            |&(other, head): &(LogId, Head)| other == log && self.relation(log, head) == Relation::Read;
        !self.keeps_trail
            || (witnessed.iter().filter(|heads| heads.iter().any(is_it)).count() >= WITH_ONE_HONEST
                && !witnessed.iter().any(|heads| heads.iter().any(is_branch_of_it)))
    }

    fn all_logs(&self) -> impl Iterator<Item = &Log> {
        self.logs.iter().chain(self.retired.values())
    }

    fn log(&self, id: LogId) -> Option<&Log> {
        self.retired.get(&id).or_else(|| self.logs.iter().find(|log| log.id == id))
    }

    fn log_mut(&mut self, id: LogId) -> &mut Log {
        let index = self.logs.iter().position(|log| log.id == id).unwrap_or_else(|| {
            self.logs.reserve_exact(1);
            let retired = self.retired.remove(&id);
            self.logs.push(retired.unwrap_or(Log::at(id, Head::START)));
            self.logs.len() - 1
        });
        &mut self.logs[index]
    }
}

impl Log {
    fn at(id: LogId, confirmed: Head) -> Log {
        Log { id, confirmed, trail: VecDeque::new(), unproven: 0 }
    }

    fn head(&self) -> Head {
        let position = self.confirmed.position.saturating_add(self.trail.len() as u64);
        Head { position, hash: *self.trail.back().unwrap_or(&self.confirmed.hash) }
    }

    fn relation(&self, head: Head) -> Relation {
        let own = match head.position.checked_sub(self.confirmed.position) {
            None => return Relation::Confirmed,
            Some(0) => Some(&self.confirmed.hash),
            Some(beyond) => usize::try_from(beyond - 1).ok().and_then(|index| self.trail.get(index)),
        };
        match own {
            None => Relation::Ahead,
            Some(hash) if *hash == head.hash => Relation::Read,
            Some(_) => Relation::Conflicts,
        }
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::retired::Retired;
    use tessellate_wire::{GroupId, RelayId};

    use super::*;

    #[test]
    fn a_story_is_confirmed_with_a_longer_one_only_if_it_lies_inside_that() {
        let (topic, mut cursor) = (Topic::of_group(GroupId([0; 32])), Cursor::at(Vec::new(), true));
        let [long, inner, parted] = [(1, "abc"), (2, "ab"), (3, "ax")].map(|(run, story)| {
            let (log, records) =
                (LogId { relay: RelayId::ALL[0], run }, story.bytes().map(|byte| [byte]).collect());
            cursor.read(&topic, &Run { log, after: Head::START, records }, &mut Vec::new()).unwrap();
            log
        });
        cursor.confirm(&[&cursor.heads()[..1].to_vec()], 1);
        assert!(cursor.is_confirmed((long, 3)) && cursor.is_confirmed((inner, 2)));
        assert!(!cursor.is_confirmed((parted, 2)));
    }

    #[test]
    fn a_mark_is_taken_although_a_relay_has_given_a_log_its_name() {
        let mut retired = Retired::default();
        retired.add(vec![(LogId { relay: RelayId::ALL[1], run: 1 }, Head { position: 9, ..Head::START })]);
        let mark = retired.mark().unwrap();
        for position in [0, 3] {
            let mut cursor = Cursor::default();
            cursor.jump(mark.0, Head { position, ..Head::START });
            cursor.retire([mark]);
            assert_eq!(cursor.relation(mark.0, mark.1), Relation::Read);
        }
    }
}
