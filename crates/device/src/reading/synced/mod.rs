//! When a topic is synced, as a function of the witnesses' answers, the cursor and the time.
//!
//! A saved edit is at two relays, so any four include one of them. Only a relay whose every head the device has read
//! counts towards those four. A relay that names more has made a *claim*, which may be a lie. So a claim ends a sync's
//! wait only if the others are enough by themselves, and the app is then told of it.

use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::WITH_ONE_SIGNER;
use tessellate_wire::log::{Head, Heads, LogId};
use tessellate_wire::receipt::Holds;
use tessellate_wire::{RelayId, RelaySet, Time};

use super::cursor::Cursor;
use super::timers::{DELIVERY_WITHIN, STRAGGLERS_WITHIN};

#[cfg(test)]
mod tests;

/// How much the device has of what a witness names. Later is better.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reading {
    /// It names a record or an epoch that the device lacks.
    Unread,
    /// A head may lie in a story whose hashes are forgotten, so it can be neither matched nor refuted.
    Unmatched,
    /// A wait could bring nothing, but the answer confirms nothing either. It has overtaken a slow disk, or its unmatched
    /// heads are those of logs that the witness has trimmed whole.
    NothingNew,
    Read,
}

/// What the device has read.
pub(crate) struct Reader<'a> {
    pub cursor: &'a Cursor,
    pub epoch: Option<u64>,
    /// The own relay has records that the device has yet to fetch.
    pub is_behind: bool,
    /// The heads of each relay that has answered the round.
    pub witnessed: &'a [&'a Heads],
    /// No head is taken for read by its log's name. A relay that lags looks just like one with another story.
    pub needs_hashes: bool,
}

impl Reader<'_> {
    pub fn reading(&self, holds: &Holds) -> Reading {
        let goes_by_name = !self.needs_hashes || !self.cursor.keeps_trail();
        let is_read = |log, head| {
            self.cursor.matches(log, head, holds.lost_of(log))
                || goes_by_name && self.cursor.covers_by_name(log, head, self.witnessed)
        };
        let of_head = |&(log, head): &(LogId, Head)| match is_read(log, head) {
            true => Reading::Read,
            false if self.is_behind || !self.cursor.may_cover(log, head) => Reading::Unread,
            false if holds.emptied.contains(&log) => Reading::NothingNew,
            false => Reading::Unmatched,
        };
        let at_best = match holds.is_durable {
            _ if holds.epoch > self.epoch => Reading::Unread,
            true => Reading::Read,
            false => Reading::NothingNew,
        };
        holds.heads.iter().map(of_head).fold(at_best, Reading::min)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Quorum {
    /// For a board's sync.
    Four,
    /// The same, if the board's owner has said that no fourth can answer.
    ThreeOfFew,
    /// For mail, which its sender keeps until three relays have it, and for checks of a board that is synced.
    AnyThree,
}

impl Quorum {
    pub fn size(self) -> usize {
        if self == Quorum::Four { WITH_ONE_SIGNER } else { MAJORITY }
    }
}

/// One relay's answer.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Word {
    pub reading: Reading,
    pub came_at: Time,
    /// If not, it is a claim from an earlier round of the same sync. A relay's silence does not take that back.
    pub is_fresh: bool,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Tally {
    pub words: [Option<Word>; RELAYS],
    pub quorum: Quorum,
    /// The relays that were asked and are in reach.
    pub expected: RelaySet,
    pub is_behind: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It takes more answers or more records.
    Short,
    /// Synced at this time, unless an answer comes first.
    DueAt(Time),
    Synced {
        claimant: Option<RelayId>,
    },
}

impl Tally {
    pub fn verdict(&self, now: Time) -> Verdict {
        let claimants = self.claimants();
        // Three that stand in for four do not outweigh a claim: its relay may be the very one that they stand in for.
        let needed = match self.quorum {
            Quorum::ThreeOfFew if !claimants.is_empty() => WITH_ONE_SIGNER,
            quorum => quorum.size(),
        };
        // A majority must be matched by hash, or the own relay could pass off a copy of one log for another.
        let has_enough = self.denials().len() >= needed && self.read().len() >= MAJORITY;
        // Of two claims one is honest, and a page that is on its way may bear out a single one.
        if !has_enough || claimants.len() > usize::from(!self.is_behind) {
            return Verdict::Short;
        }
        let (claimant, answered) = (claimants.iter().next(), self.answered());
        let has_stragglers = self.expected.iter().any(|relay| !answered.contains(relay));
        let for_stragglers = self.answered_at(MAJORITY).filter(|_| has_stragglers);
        let for_claim = claimant.and_then(|relay| self.words[relay.index()]).map(|word| word.came_at);
        let due =
            for_stragglers.map(|at| at + STRAGGLERS_WITHIN).max(for_claim.map(|at| at + DELIVERY_WITHIN));
        due.filter(|due| now < *due).map_or(Verdict::Synced { claimant }, Verdict::DueAt)
    }

    pub fn answered(&self) -> RelaySet {
        self.relays(|word| word.is_fresh)
    }

    /// When this many had answered.
    pub fn answered_at(&self, relays: usize) -> Option<Time> {
        let mut times = self.words.map(|word| word.filter(|word| word.is_fresh).map(|word| word.came_at));
        times.sort_by_key(|at| (at.is_none(), *at));
        times[relays - 1]
    }

    pub fn read(&self) -> RelaySet {
        self.relays(|word| word.is_fresh && word.reading == Reading::Read)
    }

    /// Those that hold no record which the device has yet to get.
    pub fn denials(&self) -> RelaySet {
        self.relays(|word| word.is_fresh && word.reading >= Reading::NothingNew)
    }

    /// Those that have answered with something that the device is sure to lack.
    pub fn unread(&self) -> RelaySet {
        self.relays(|word| word.is_fresh && word.reading == Reading::Unread)
    }

    /// Those that have answered with a head where the device has forgotten its hashes.
    pub fn unmatched(&self) -> RelaySet {
        self.relays(|word| word.is_fresh && word.reading == Reading::Unmatched)
    }

    pub fn claimants(&self) -> RelaySet {
        match self.quorum {
            Quorum::AnyThree => self.unread(),
            Quorum::Four | Quorum::ThreeOfFew => self.relays(|word| word.reading < Reading::NothingNew),
        }
    }

    fn relays(&self, test: impl Fn(Word) -> bool) -> RelaySet {
        RelayId::ALL.into_iter().filter(|relay| self.words[relay.index()].is_some_and(&test)).collect()
    }
}
