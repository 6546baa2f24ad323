//! Slowing the devices that send in bulk while a live relay, or a viewer that reads in bulk, cannot keep up.
//!
//! Two relays save an edit, so nothing else ties writers to the slowest, whose viewers would fall behind. Nobody is
//! slowed below a rate far above typing, so one slow operator cannot throttle ordinary use.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tessellate_wire::budget::{BURST, Budget};
use tessellate_wire::device::Request;
use tessellate_wire::{Map, NodeId, Time};

use super::restarts::UsedOwner;
use crate::SessionId;
use crate::scheduler::{Class, Scheduler};

const LEAST_BYTES_PER_S: u64 = 2_000_000;
/// Devices' own windows keep far below this. Beyond it, nothing more is held.
const MAX_HELD_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Brake {
    /// The owners that have asked for it.
    owners: BTreeSet<NodeId>,
    /// The owners that have yet to hear of a viewer that is falling behind.
    pub late_viewers: BTreeSet<NodeId>,
    /// Of the sessions that have lately sent records to one of those.
    budgets: Map<SessionId, Budget>,
    /// Each session's requests keep their order.
    held: BTreeMap<SessionId, VecDeque<(Request, usize)>>,
    held_bytes: usize,
    last_released: Option<SessionId>,
}

impl Brake {
    pub fn set(&mut self, owner: NodeId, is_on: bool) {
        _ = if is_on { self.owners.insert(owner) } else { self.owners.remove(&owner) };
    }

    /// Gives the request back if it need not wait. `owners` are those that the session uses.
    pub fn pass(
        &mut self,
        now: Time,
        (id, owners): (SessionId, &[UsedOwner]),
        request: Request,
        bytes: usize,
    ) -> Option<Request> {
        let is_free = || !matches!(request, Request::Submit { .. }) || self.wait(now, id, owners).is_zero();
        if !self.held.contains_key(&id) && is_free() {
            self.spend(now, id, owners, bytes);
            return Some(request);
        }
        self.held_bytes += bytes + size_of::<Request>();
        self.held.entry(id).or_default().push_back((request, bytes));
        None
    }

    /// The next request whose wait is over. Sessions take turns.
    pub fn release<'a>(
        &mut self,
        now: Time,
        scheduler: &mut Scheduler,
        owners_of: impl Fn(SessionId) -> &'a [UsedOwner],
    ) -> Option<(SessionId, Request, usize)> {
        let is_overfull = self.held_bytes > MAX_HELD_BYTES;
        if !scheduler.has_credit(Class::Writers) && !is_overfull {
            return None;
        }
        let next = SessionId(self.last_released.map_or(0, |last| last.0 + 1));
        let mut in_turn = self.held.range(next..).chain(self.held.range(..next)).map(|(id, _)| *id);
        let id = in_turn.find(|id| is_overfull || self.wait(now, *id, owners_of(*id)).is_zero())?;
        let requests = self.held.get_mut(&id)?;
        let (request, bytes) = requests.pop_front().expect("a session is listed only while it has requests");
        if requests.is_empty() {
            self.held.remove(&id);
        }
        self.held_bytes -= bytes + size_of::<Request>();
        self.last_released = Some(id);
        self.spend(now, id, owners_of(id), bytes);
        scheduler.charge(Class::Writers, bytes);
        Some((id, request, bytes))
    }

    pub fn deadline<'a>(&self, now: Time, owners_of: impl Fn(SessionId) -> &'a [UsedOwner]) -> Option<Time> {
        self.held.keys().map(|id| now + self.wait(now, *id, owners_of(*id))).min()
    }

    pub fn retain(&mut self, id: SessionId, stays: impl Fn(&mut Request) -> bool) {
        for (mut request, bytes) in self.held.remove(&id).into_iter().flatten() {
            match stays(&mut request) {
                true => self.held.entry(id).or_default().push_back((request, bytes)),
                false => self.held_bytes -= bytes + size_of::<Request>(),
            }
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.budgets.retain(|_, budget| !budget.wait(now, Duration::ZERO).is_zero());
    }

    fn is_on(&self, owners: &[UsedOwner]) -> bool {
        !self.owners.is_empty() && owners.iter().any(|owner| self.owners.contains(&owner.node))
    }

    fn wait(&self, now: Time, id: SessionId, owners: &[UsedOwner]) -> Duration {
        let budget = self.is_on(owners).then(|| self.budgets.get(&id)).flatten();
        budget.map_or(Duration::ZERO, |budget| budget.wait(now, BURST))
    }

    fn spend(&mut self, now: Time, id: SessionId, owners: &[UsedOwner], bytes: usize) {
        if self.is_on(owners) {
            self.budgets.entry(id).or_default().spend(now, bytes as u64, LEAST_BYTES_PER_S);
        }
    }
}
