//! A group while something is happening to it. All that must last is in its rows as well.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use tessellate_consensus::{Acceptor, Assents};
use tessellate_group::Roster;
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply};
use tessellate_wire::{DeviceId, GroupId, NodeId, RelayId, RelaySet, Time, UserId};

use super::acceptor_row::AcceptorRow;
use super::clearance::Clearance;
use super::finishing::Finishing;
use super::inquiry::Inquiry;
use super::learning::Learner;
use super::load::Load;
use super::memory::Memory;
use super::merging::Merging;
use super::pages::{PageBudgets, Pages};
use super::pool::Pool;
use super::rows;
use super::serving::Audience;
use super::suspension::Suspension;
use super::timers::LINGER;
use super::turns::Turns;
use super::voting::Voter;
use super::{Host, Learned};
use tessellate_relay_base::Histogram;

pub struct Busy {
    pub loaded_at: Time,
    pub row: AcceptorRow,
    pub is_forked: bool,
    /// Read on first use. It is that of the epoch before the acceptor's slot.
    pub roster: Option<Arc<Roster>>,
    pub voter: Voter,
    pub assents: Assents,
    pub finishing: Finishing,
    pub clearance: Clearance,
    pub inquiry: Inquiry,
    pub suspension: Suspension,
    pub learner: Learner,
    pub audience: Audience,
    pub pages: Pages,
    pub pool: Pool,
    pub turns: Turns,
    pub merging: Merging,
    /// It is in line for one of the node's [places](crate::places).
    pub awaits_place: bool,
    /// `None` once the group can be dropped from memory, unless it is in that line.
    pub wake_at: Option<Time>,
    touched_at: Time,
}

/// A busy group with the node around it. Each neighbouring file adds the methods for one job.
pub struct Group<'a, H> {
    pub host: &'a mut H,
    pub id: GroupId,
    pub now: Time,
    pub memory: &'a Memory,
    pub load: &'a mut Load,
    pub budgets: &'a mut PageBudgets,
    pub learned: &'a mut VecDeque<Learned>,
    pub dropped: &'a mut u64,
    pub time_to_commit: &'a mut Histogram,
    pub busy: &'a mut Busy,
}

impl Busy {
    pub fn load(host: &mut impl Host, id: GroupId) -> Busy {
        let loaded_at = host.clock().now;
        let now = host.clock().now;
        let store = host.store();
        let row = AcceptorRow::read(store, id);
        let needs_attention = rows::ATTENTION.get(store, id, &()).is_some();
        let pool = if needs_attention { Pool::load(store, id, now) } else { Pool::default() };
        Busy {
            loaded_at,
            is_forked: needs_attention && rows::FORKS.get(store, id, &()).is_some(),
            roster: None,
            voter: Voter::new(&row.acceptor),
            assents: Assents::behind(&row.acceptor.state().voted),
            finishing: Finishing::default(),
            clearance: Clearance::default(),
            inquiry: Inquiry::default(),
            suspension: Suspension::default(),
            learner: Learner::default(),
            audience: Audience::new(row.acceptor.slot()),
            turns: Turns::new(row.acceptor.state().promised.clone(), !pool.is_empty()),
            pages: Pages::default(),
            pool,
            merging: Merging::default(),
            awaits_place: false,
            wake_at: None,
            touched_at: now,
            row,
        }
    }
}

impl<H: Host> Group<'_, H> {
    /// Does whatever has become possible or due, and sets the next timer.
    pub fn tend(&mut self) {
        self.wake_at = None;
        let linger_until = self.touched_at + LINGER;
        if self.now < linger_until || self.learner.is_working {
            self.wake_by(if self.now < linger_until { linger_until } else { self.now + LINGER });
        }
        let has_waited = std::mem::take(&mut self.awaits_place);
        let is_voting = !self.is_forked && self.memory.owns(self.id);
        if is_voting {
            self.tend_parts(has_waited);
        }
        if !self.awaits_place {
            self.load.places.leave_line(self.id);
        }
        if !(is_voting && (self.is_committing() || self.finishing.is_proposing())) {
            self.load.places.release(self.id);
        }
    }

    /// Whether a ballot may begin, for this user. If not, the group is tended again when it may.
    pub fn take_place(&mut self, user: Option<UserId>) -> bool {
        let has_place = self.load.places.take(self.id, user, self.now);
        self.awaits_place |= !has_place;
        has_place
    }

    fn tend_parts(&mut self, has_waited: bool) {
        self.tend_learning();
        self.tend_merging();
        self.tend_suspension();
        self.tend_voting();
        self.tend_finishing(has_waited);
        self.tend_inquiry();
        self.tend_release();
        self.tend_pages();
        self.tend_welcomes();
        self.tend_holds();
        self.tend_turns(has_waited);
    }

    pub fn touch(&mut self) {
        self.touched_at = self.now;
    }

    pub fn wake_by(&mut self, at: Time) {
        self.wake_at = Some(self.wake_at.map_or(at, |earlier| earlier.min(at)));
    }

    /// Whether `at` has come. If not, the group wakes then.
    pub fn is_due(&mut self, at: Time) -> bool {
        if self.now < at {
            self.wake_by(at);
        }
        self.now >= at
    }

    /// The first epoch that this node does not hold.
    pub fn slot(&self) -> u64 {
        self.row.acceptor.slot()
    }

    pub fn newest(&self) -> Option<u64> {
        self.slot().checked_sub(1)
    }

    pub fn roster(&mut self) -> Option<Arc<Roster>> {
        if self.roster.is_none() && self.slot() > 0 {
            self.roster = super::state_rows::roster(self.host.store(), self.id).map(Arc::new);
        }
        self.roster.clone()
    }

    /// Says who may propose in the open slot.
    pub fn members(&mut self) -> impl Fn(&DeviceId) -> bool + use<H> {
        let roster = self.roster().filter(|roster| !roster.is_deleted());
        move |device| roster.as_ref().is_some_and(|roster| roster.seat(*device).is_some())
    }

    /// Stores the acceptor, and drops the values of votes that it has replaced.
    pub fn set_acceptor(&mut self, acceptor: Acceptor) {
        let old = std::mem::replace(&mut self.row.acceptor, acceptor);
        let store = self.host.store();
        for vote in old.state().voted.iter().map(|vote| vote.choice) {
            let is_voted =
                self.busy.row.acceptor.state().voted.iter().any(|kept| kept.choice.value == vote.value);
            let certificate = || rows::CERTIFICATES.get(store, self.id, &vote.slot);
            if !is_voted && certificate().is_none_or(|chosen| chosen.choice.value != vote.value) {
                rows::delete_value(store, self.id, &vote.value);
            }
        }
        self.busy.row.write(store, self.id, &old);
    }

    /// The other relays' owners of this group.
    pub fn peers(&self) -> Vec<NodeId> {
        let others = self.host.id().relay.others();
        others.map(|relay| self.host.federation().owner(relay, self.id.shard())).collect()
    }

    pub fn peers_in_touch(&self, is_wanted: impl Fn(RelayId) -> bool) -> RelaySet {
        let in_touch = self.host.relays_in_touch(self.id);
        self.host.id().relay.others().filter(|relay| in_touch.contains(*relay) && is_wanted(*relay)).collect()
    }

    pub fn tell_peers(&mut self, message: &EpochPeerMessage) {
        for peer in self.peers() {
            self.host.send(peer, message.clone());
        }
    }

    pub fn reply(&mut self, session: u64, reply: EpochReply) {
        self.host.reply(session, self.id, reply);
    }
}

impl<H> Deref for Group<'_, H> {
    type Target = Busy;
    fn deref(&self) -> &Busy {
        self.busy
    }
}

impl<H> DerefMut for Group<'_, H> {
    fn deref_mut(&mut self) -> &mut Busy {
        self.busy
    }
}
