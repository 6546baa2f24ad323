//! When devices are told of an epoch.
//!
//! An epoch that takes rights away is withheld until every relay holds it that is in touch with this one, or
//! with another holder. Whatever a device sends afterwards then meets only relays that enforce it.

use tessellate_group::{Access, Transition};
use tessellate_wire::device::Interest;
use tessellate_wire::epoch::EpochReply;
use tessellate_wire::{DeviceId, RelayId, Set};

use super::{Group, Host, Unreleased};
use crate::epochs::rows::{self, SeatRow, Welcomes};
use crate::epochs::timers::{ASK_AGAIN_AFTER, POLL, WITHHOLDING, WRITERS_WAIT};

/// An epoch takes a while to reach this many listeners, so those who wait for it get a copy first: the
/// committer, and the authors of its intents.
const CROWD: usize = 32;

impl<H: Host> Group<'_, H> {
    pub fn note_holder(&mut self, relay: RelayId, epoch: u64) {
        let held = self.audience.holders[relay.index()];
        self.audience.holders[relay.index()] = held.max(Some(epoch));
        for (session, asked) in self.audience.askers.clone() {
            if held < Some(asked) && asked <= epoch {
                self.tell_enforced(session, asked);
            }
        }
    }

    pub(super) fn tell_enforced(&mut self, session: u64, epoch: u64) {
        let mut holders = self.audience.holders;
        holders[self.host.id().relay.index()] = self.newest();
        let by = RelayId::ALL.into_iter().filter(|relay| holders[relay.index()] >= Some(epoch)).collect();
        self.reply(session, EpochReply::Enforced { epoch, by });
    }

    pub fn note_decided(&mut self, author: DeviceId) {
        self.audience.authors.insert(author);
    }

    pub fn note_learned(&mut self, transition: &Transition) {
        let moves = transition.access.iter().filter(|change| change.before.min(change.after) == Access::None);
        let seated_or_removed = moves.map(|change| change.device).collect();
        let (revokes, audience) = (transition.revokes(), &mut self.busy.audience);
        audience.unreleased.push_back(Unreleased {
            revokes,
            seated_or_removed,
            learned_at: self.now,
            is_resumed: false,
        });
        if revokes {
            rows::WITHHELD.put(self.host.store(), self.id, &(), &audience.released);
        }
    }

    /// The node has skipped to a checkpoint, which devices were told of long ago.
    pub fn note_resumed(&mut self, checkpoint: u64, seated_or_removed: Vec<DeviceId>) {
        let resumed =
            Unreleased { revokes: false, seated_or_removed, learned_at: self.now, is_resumed: false };
        (self.audience.released, self.audience.unreleased) = (checkpoint, [resumed].into());
    }

    /// The node stopped while it was withholding the epochs from `first` on.
    pub fn resume_withholding(&mut self, first: u64) {
        let resumed = |_| Unreleased {
            revokes: true,
            seated_or_removed: Vec::new(),
            learned_at: self.now,
            is_resumed: true,
        };
        self.busy.audience.unreleased = (first..self.slot()).map(resumed).collect();
        self.audience.released = first;
    }

    pub fn tend_release(&mut self) {
        // The node evicts removed subscribers only once it has drained what was learned.
        if self.learned.iter().rev().any(|learned| learned.group == self.id) {
            return self.wake_by(self.now);
        }
        let first = self.audience.released;
        let was_stored = self.audience.has_revocation_withheld();
        let mut moved = Set::default();
        while self.may_release_next() {
            moved.extend(
                self.audience.unreleased.pop_front().into_iter().flat_map(|next| next.seated_or_removed),
            );
            self.audience.released += 1;
        }
        if was_stored && !self.audience.has_revocation_withheld() {
            rows::WITHHELD.delete(self.host.store(), self.id, &());
        }
        if self.audience.released > first {
            self.announce(first, &moved);
            self.busy.turns.note_release(self.now);
        }
        self.answer_carriers();
        if self.audience.unreleased.front().is_some_and(|next| self.now - next.learned_at >= WRITERS_WAIT) {
            for session in std::mem::take(&mut self.audience.uninformed) {
                self.reply(session, EpochReply::Withheld);
            }
        }
    }

    /// They know of the epoch anyway. The next may be another removal, which must not wait for this one's release.
    fn answer_carriers(&mut self) {
        let slot = self.slot();
        let carriers: Vec<_> = self.audience.carriers.extract_if(.., |_, epoch| *epoch < slot).collect();
        for (session, epoch) in carriers {
            if self.audience.withholds(epoch) {
                self.reply(session, EpochReply::Newest(epoch));
            }
        }
    }

    fn may_release_next(&mut self) -> bool {
        let Some(next) = self.audience.unreleased.front() else { return false };
        let epoch = Some(self.audience.released);
        let waited = self.now - next.learned_at;
        let holds = |relay: &RelayId| self.audience.holders[relay.index()] >= epoch;
        let (peers, in_touch) = (|| self.host.id().relay.others(), self.host.relays_in_touch(self.id));
        let is_awaited = |relay: RelayId| {
            next.is_resumed
                || in_touch.contains(relay)
                || peers().filter(holds).any(|holder| self.audience.heard_by[holder.index()].contains(relay))
        };
        let has_had_time = |relay: RelayId| {
            waited >= WITHHOLDING + 2 * self.host.lag(self.host.federation().owner(relay, self.id.shard()))
        };
        let may_release = !next.revokes
            || self.audience.in_use >= epoch
            || peers().all(|relay| holds(&relay) || !is_awaited(relay) || has_had_time(relay));
        if !may_release {
            self.wake_by(self.now + POLL);
            if waited >= ASK_AGAIN_AFTER {
                self.probe();
            }
        }
        may_release
    }

    fn announce(&mut self, first: u64, moved: &Set<DeviceId>) {
        let released = self.audience.released;
        let newest = released - 1;
        let subscribers = self.host.subscribers(self.id);
        let live = subscribers.iter().filter(|(_, interest)| *interest == Interest::Live);
        let live: Set<u64> = live.map(|(caller, _)| caller.session).collect();
        self.audience.uninformed.clear();
        for (session, (from, end)) in std::mem::take(&mut self.audience.followers) {
            if !live.contains(&session) {
                self.follow(session, from, end);
            }
        }
        self.tend_pages();
        let authors = std::mem::take(&mut self.audience.authors);
        if !live.is_empty() {
            let epochs = rows::epochs(self.host.store(), self.id, first..released, Welcomes::Without);
            let reply = EpochReply::Epochs { epochs, newest };
            if live.len() >= CROWD {
                let authors = subscribers.iter().filter(|(caller, _)| authors.contains(&caller.device));
                let committer = self.turns.session();
                let authors =
                    authors.map(|(caller, _)| caller.session).filter(|session| Some(*session) != committer);
                let waiting = committer.into_iter().chain(authors).filter(|session| live.contains(session));
                waiting.take(live.len() / 2).for_each(|session| self.reply(session, reply.clone()));
            }
            self.host.broadcast(self.id, Interest::Live, reply);
        }
        self.host.broadcast(self.id, Interest::Hint, EpochReply::Newest(newest));

        for caller in self.host.waiting(self.id).into_iter().filter(|caller| moved.contains(&caller.device)) {
            match rows::SEATS.get(self.host.store(), self.id, &caller.device) {
                Some(SeatRow { access: Access::None, since, .. }) => {
                    self.follow(caller.session, first, since + 1)
                }
                Some(seat) => self.audience.joiners.extend([(seat.since, caller.session)]),
                None => {}
            }
        }
    }
}
