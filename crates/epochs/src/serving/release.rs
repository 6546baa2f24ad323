//! When devices are sent an epoch, and when their apps may hear of it.
//!
//! Devices get every epoch at once, so that they give up the old key. One that takes rights away is withheld from
//! apps until every relay holds it that is in touch with this one, or with another holder. Whatever a device sends
//! after its release meets only relays that enforce it.

use std::ops::Range;
use std::time::Duration;

use tessellate_group::{Access, Transition};
use tessellate_wire::device::Interest;
use tessellate_wire::epoch::EpochReply;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{DeviceId, RelayId, Set};

use super::{Group, Host, Withheld};
use crate::pages::{SMALL_PAGE_BYTES, size};
use crate::rows::{self, SeatRow, Welcomes};
use crate::timers::{ASK_AGAIN_AFTER, LONGEST_WITHHOLDING, POLL, WITHHOLDING};

/// An epoch takes a while to reach this many listeners, so those who wait for it get a copy first: the
/// committer, and the authors of its intents.
const CROWD: usize = 32;

impl<H: Host> Group<'_, H> {
    pub fn note_holder(&mut self, relay: RelayId, epoch: u64) {
        let held = self.audience.holders[relay.index()];
        self.audience.holders[relay.index()] = held.max(Some(epoch));
        if held < Some(epoch) {
            self.review_scarce();
        }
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
        self.note_scarce(transition.epoch);
        let moves = transition.access.iter().filter(|change| change.before.min(change.after) == Access::None);
        let spent = self.spent_on_suspension();
        let (epoch, audience) = (transition.epoch, &mut self.busy.audience);
        audience.moved.extend(moves.map(|change| change.device));
        if transition.revokes() {
            audience.withheld.push_back(Withheld { epoch, learned_at: self.now, spent, is_resumed: false });
            rows::WITHHELD.put(self.host.store(), self.id, &(), &audience.withheld[0].epoch);
        }
    }

    /// The node has skipped to a checkpoint, which devices were told of long ago.
    pub fn note_resumed(&mut self, checkpoint: u64, seated_or_removed: Vec<DeviceId>) {
        self.audience.announced = checkpoint;
        self.audience.moved.extend(seated_or_removed);
        self.audience.withheld.clear();
    }

    /// The node stopped while it was withholding the epochs from `first` on.
    pub fn resume_withholding(&mut self, first: u64) {
        let resumed =
            |epoch| Withheld { epoch, learned_at: self.now, spent: Duration::ZERO, is_resumed: true };
        self.busy.audience.holders[self.host.id().relay.index()] = self.newest();
        self.busy.audience.withheld = (first..self.slot()).map(resumed).collect();
    }

    pub fn has_unannounced(&self) -> bool {
        self.audience.announced < self.slot()
    }

    pub fn tend_release(&mut self) {
        // The node evicts removed subscribers only once it has drained what was learned.
        if self.learned.iter().rev().any(|learned| learned.group == self.id) {
            return self.wake_by(self.now);
        }
        while self.may_release_next() {
            self.audience.withheld.pop_front();
            if self.audience.withheld.is_empty() {
                rows::WITHHELD.delete(self.host.store(), self.id, &());
            }
        }
        if self.has_unannounced() {
            let slot = self.slot();
            let first = std::mem::replace(&mut self.audience.announced, slot);
            let moved = std::mem::take(&mut self.audience.moved);
            self.announce(first, &moved);
            self.busy.turns.note_release(self.now);
        }
        let released = self.audience.released();
        let told: Vec<_> = self.audience.awaiting.extract_if(.., |_, epoch| *epoch < released).collect();
        told.into_iter().for_each(|(session, _)| self.reply(session, EpochReply::Released(released - 1)));
    }

    /// What must come before these epochs on their way to a device.
    pub fn notices_for(&self, epochs: Range<u64>) -> Vec<EpochReply> {
        let withheld = self.audience.withheld.iter().map(|withheld| withheld.epoch);
        withheld.filter(|epoch| epochs.contains(epoch)).map(EpochReply::Withheld).collect()
    }

    fn may_release_next(&mut self) -> bool {
        let Some(next) = self.audience.withheld.front() else { return false };
        let epoch = Some(next.epoch);
        let waited = self.now - next.learned_at;
        let holds = |relay: &RelayId| self.audience.holders[relay.index()] >= epoch;
        let (peers, in_touch) = (|| self.host.id().relay.others(), self.host.relays_in_touch(self.id));
        let is_awaited = |relay: RelayId| {
            next.is_resumed
                || in_touch.contains(relay)
                || self.host.may_still_have_devices(self.host.federation().owner(relay, self.id.shard()))
                || peers().filter(holds).any(|holder| self.audience.heard_by[holder.index()].contains(relay))
        };
        let has_had_time = |relay: RelayId| {
            let lag = self.host.lag(self.host.federation().owner(relay, self.id.shard()));
            waited >= (WITHHOLDING + 2 * lag).min(LONGEST_WITHHOLDING - next.spent)
        };
        // However slow their disks are, a crash of them all must not erase it.
        let is_durable = RelayId::ALL.into_iter().filter(holds).count() >= MAJORITY.min(in_touch.len() + 1);
        let may_release =
            is_durable && peers().all(|relay| holds(&relay) || !is_awaited(relay) || has_had_time(relay));
        if !may_release {
            self.wake_by(self.now + POLL);
            if waited >= ASK_AGAIN_AFTER {
                self.probe();
            }
        }
        may_release
    }

    fn announce(&mut self, first: u64, moved: &Set<DeviceId>) {
        let announced = self.audience.announced;
        let newest = announced - 1;
        let subscribers = self.host.subscribers(self.id);
        let live = subscribers.iter().filter(|(_, interest)| *interest == Interest::Live);
        let live: Set<u64> = live.map(|(caller, _)| caller.session).collect();
        for (session, (from, end)) in std::mem::take(&mut self.audience.followers) {
            if !live.contains(&session) {
                self.follow(session, from, end);
            }
        }
        self.tend_pages();
        let authors = std::mem::take(&mut self.audience.authors);
        self.busy.audience.under_way.keep_only(&live, self.now);
        if !live.is_empty() {
            let epochs = rows::epochs(self.host.store(), self.id, first..announced, Welcomes::Without);
            if size(&epochs) > SMALL_PAGE_BYTES {
                self.busy.audience.under_way.add(first..first + epochs.len() as u64, live.clone(), self.now);
            }
            let mut replies = self.notices_for(first..announced);
            replies.push(EpochReply::Epochs { epochs, newest });
            if live.len() >= CROWD {
                let authors = subscribers.iter().filter(|(caller, _)| authors.contains(&caller.device));
                let committer = self.turns.session();
                let authors =
                    authors.map(|(caller, _)| caller.session).filter(|session| Some(*session) != committer);
                let mut authors: Vec<u64> =
                    authors.filter(|session| live.contains(session)).take(live.len() / 2).collect();
                authors.sort_unstable();
                let committer = Vec::from_iter(committer.filter(|session| live.contains(session)));
                for sessions in [committer, authors].iter().filter(|sessions| !sessions.is_empty()) {
                    self.host.reply_to_all(sessions, self.id, replies.clone());
                }
            }
            replies.into_iter().for_each(|reply| self.host.broadcast(self.id, Interest::Live, reply));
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
