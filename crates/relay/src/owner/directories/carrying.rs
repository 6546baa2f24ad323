//! Bringing a revocation to its user's groups, in case the device that made it does not.
//!
//! That device may be lost midway, or have no seat in some group. So every relay looks at those groups a while later,
//! and leaves an intent in each that still has a seat to take away. The next member online commits it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tessellate_group::{Mail, Revocation};
use tessellate_storage::Store;
use tessellate_wire::{GroupId, Time, Topic, UserId};

use crate::epochs::seatings;
use crate::owner::Shared;
use crate::owner::repair::follower::Follower;
use crate::owner::timers::CARRYING_WAITS;
use crate::rows::Table;

const GROUPS_PER_TICK: usize = 64;
const MAX_ROUNDS_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Carrying {
    /// When each user's next round is due, and its number.
    due: BTreeMap<UserId, (Time, usize)>,
    /// They take turns, so that a user with many groups holds up no other.
    rounds: VecDeque<Round>,
}

struct Round {
    user: UserId,
    revocations: Bytes,
    groups: BTreeSet<GroupId>,
}

impl Carrying {
    pub fn open(store: &impl Store, now: Time) -> Carrying {
        let due = Table::Carrying.values(store).into_iter().map(|user| (user, (now + CARRYING_WAITS[0], 0)));
        Carrying { due: due.collect(), ..Carrying::default() }
    }

    /// A record has been added to the user's directory. A node that is being refilled reads old ones.
    pub fn inspect(
        &mut self,
        shared: &mut Shared<impl Store>,
        follower: &Follower,
        user: UserId,
        record: &[u8],
    ) {
        if let Some(Mail::Revocation(revocation) | Mail::Confirmed(revocation, _)) = Mail::in_record(record)
            && is_carried(&revocation)
            && !follower.is_repairing()
        {
            self.plan(shared, user);
        }
    }

    pub fn plan(&mut self, shared: &mut Shared<impl Store>, user: UserId) {
        let first = shared.cx.now() + CARRYING_WAITS[0];
        let (at, number) = self.due.entry(user).or_insert((first, 0));
        (*at, *number) = (first.min(*at), 0);
        Table::Carrying.put(&mut shared.store, &user.0, &user);
    }

    pub fn start_round(
        &mut self,
        store: &impl Store,
        user: UserId,
        invited: Vec<GroupId>,
        revocations: Bytes,
    ) {
        let groups = seatings::groups_of(store, user).into_iter().chain(invited).collect();
        self.rounds.retain(|round| round.user != user);
        self.rounds.push_back(Round { user, revocations, groups });
    }

    /// The users whose directories are to be looked up, as far as there is room for their rounds.
    pub fn due(&self, now: Time) -> Vec<UserId> {
        let due = self.due.iter().filter(|(_, (at, _))| *at <= now).map(|(user, _)| *user);
        due.take(MAX_ROUNDS_AT_ONCE.saturating_sub(self.rounds.len())).collect()
    }

    /// The user's lookup has started, or is now another node's to make.
    pub fn plan_next(&mut self, Shared { cx, store, .. }: &mut Shared<impl Store>, user: UserId) {
        let next = self.due.remove(&user).map_or(0, |(_, number)| number + 1);
        match CARRYING_WAITS.get(next).filter(|_| cx.owns(Topic::Keys(user).shard())) {
            Some(wait) => _ = self.due.insert(user, (cx.now() + *wait, next)),
            None => Table::Carrying.delete(store, &user.0),
        }
    }

    /// A tick's worth of groups, each with the revocations to bring it.
    pub fn take_groups(&mut self) -> Vec<(GroupId, Bytes)> {
        let mut groups = Vec::new();
        for _ in 0..GROUPS_PER_TICK {
            let Some(mut round) = self.rounds.pop_front() else { break };
            if let Some(group) = round.groups.pop_first() {
                groups.push((group, round.revocations.clone()));
                self.rounds.push_back(round);
            }
        }
        groups
    }
}

/// A used code's seat is its device's way in, and expires by itself.
pub(super) fn is_carried(revocation: &Revocation) -> bool {
    !revocation.is_of_code()
}
