//! Bringing a revocation to its user's groups, in case the device that made it does not.
//!
//! That device may be lost midway, or have no seat in some group. So every relay looks at those groups,
//! and leaves an intent in each that still has a seat to take away. The next member online commits it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tessellate_group::{Mail, Revocation};
use tessellate_storage::Store;
use tessellate_wire::{GroupId, Shards, Time, Topic, UserId};

use crate::epochs::seatings;
use crate::owner::Shared;
use crate::owner::timers::CARRYING_WAITS;
use crate::rows::Table;

const GROUPS_PER_TICK: usize = 64;
const MAX_ROUNDS_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Carrying {
    due: BTreeMap<UserId, Due>,
    /// They take turns, so that a user with many groups holds up no other.
    rounds: VecDeque<Round>,
    has_all_seatings: bool,
}

/// A user's next round.
#[derive(Default)]
struct Due {
    at: Time,
    number: usize,
    /// Until then a confirmation may be on its way that voids the newest revocation.
    settled_at: Time,
}

struct Round {
    user: UserId,
    revocations: Bytes,
    groups: VecDeque<GroupId>,
}

impl Carrying {
    pub fn open(store: &impl Store, now: Time) -> Carrying {
        let first = || Due { at: now, number: 0, settled_at: now + CARRYING_WAITS[1] };
        let due = Table::Carrying.values(store).into_iter().map(|user| (user, first()));
        Carrying { due: due.collect(), ..Carrying::default() }
    }

    /// These shards have moved here, and their groups' seatings have yet to follow.
    pub fn resume(&mut self, store: &impl Store, shards: &Shards, now: Time) {
        let stored = Carrying::open(store, now).due.into_iter();
        self.due.extend(stored.filter(|(user, _)| shards.contains(&Topic::Keys(*user).shard().0)));
        self.has_all_seatings = false;
    }

    /// A record has been added to the user's directory. Even an old one may be uncarried, if every relay has moved it.
    pub fn inspect(&mut self, shared: &mut Shared<impl Store>, user: UserId, record: &[u8]) {
        if Mail::in_record(record).as_ref().and_then(Mail::revocation).is_some_and(is_carried) {
            self.due.entry(user).or_default().settled_at = shared.cx.now() + CARRYING_WAITS[1];
            self.plan(shared, user);
        }
    }

    pub fn plan(&mut self, shared: &mut Shared<impl Store>, user: UserId) {
        let due = self.due.entry(user).or_default();
        (due.at, due.number) = (shared.cx.now() + CARRYING_WAITS[0], 0);
        Table::Carrying.put(&mut shared.store, &user.0, &user);
    }

    pub fn start_round(
        &mut self,
        store: &mut impl Store,
        user: UserId,
        invited: Vec<GroupId>,
        revocations: Bytes,
    ) {
        if !self.has_all_seatings {
            Table::EarlyRounds.put(store, &user.0, &(user, &revocations));
        }
        // What an earlier round has left comes first, so that restarting rounds keeps no group waiting.
        let earlier = self.rounds.iter().position(|round| round.user == user);
        let mut groups =
            earlier.and_then(|at| self.rounds.remove(at)).map_or_else(VecDeque::new, |it| it.groups);
        let mut others: BTreeSet<_> = seatings::groups_of(store, user).into_iter().chain(invited).collect();
        groups.iter().for_each(|group| _ = others.remove(group));
        groups.extend(others);
        self.rounds.push_back(Round { user, revocations, groups });
    }

    /// Call it once the node has all its seatings, which it lacks while it is being filled or upgraded.
    pub fn repeat_early_rounds(&mut self, store: &mut impl Store) {
        if !self.has_all_seatings {
            self.has_all_seatings = true;
            for (user, revocations) in Table::EarlyRounds.values::<(UserId, Bytes)>(store) {
                Table::EarlyRounds.delete(store, &user.0);
                self.start_round(store, user, Vec::new(), revocations);
            }
        }
    }

    /// Whether the user's unconfirmed revocations are left to a later round.
    pub fn awaits_confirmations(&self, user: UserId, now: Time) -> bool {
        self.due.get(&user).is_some_and(|due| now < due.settled_at)
    }

    /// The users whose directories are to be looked up, as far as there is room for their rounds.
    pub fn due(&self, now: Time) -> Vec<UserId> {
        let due = self.due.iter().filter(|(_, due)| due.at <= now).map(|(user, _)| *user);
        due.take(MAX_ROUNDS_AT_ONCE.saturating_sub(self.rounds.len())).collect()
    }

    /// The user's lookup has started, or is now an heir's to make. The row then stays, since the shard may come back.
    pub fn plan_next(&mut self, Shared { cx, store, .. }: &mut Shared<impl Store>, user: UserId) {
        let due = self.due.remove(&user).unwrap_or_default();
        let number = due.number + 1;
        match CARRYING_WAITS.get(number) {
            _ if !cx.owns(Topic::Keys(user).shard()) => {}
            Some(wait) => _ = self.due.insert(user, Due { at: cx.now() + *wait, number, ..due }),
            None => Table::Carrying.delete(store, &user.0),
        }
    }

    /// A tick's worth of groups, each with the revocations to bring it.
    pub fn take_groups(&mut self) -> Vec<(GroupId, Bytes)> {
        let mut groups = Vec::new();
        for _ in 0..GROUPS_PER_TICK {
            let Some(mut round) = self.rounds.pop_front() else { break };
            if let Some(group) = round.groups.pop_front() {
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
