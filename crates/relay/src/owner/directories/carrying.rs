//! Bringing a revocation to its user's groups, in case the device that made it does not.
//!
//! That device may be lost midway, or have no seat in some group. So every relay looks at those groups a while later,
//! and leaves an intent in each that still has a seat to take away. The next member online commits it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tessellate_group::{Directory, Mail, Revocation};
use tessellate_storage::Store;
use tessellate_wire::log::{Heads, Records};
use tessellate_wire::peer::DirectoryMessage;
use tessellate_wire::{GroupId, Time, Topic, UserId, encode};

use crate::owner::Owner;
use crate::owner::serving::lookup::Purpose;
use crate::owner::timers::CARRYING_WAITS;
use crate::rows::{Table, parse};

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
}

impl<S: Store> Owner<S> {
    /// A record has been added to the user's directory. A node that is being refilled reads old ones.
    pub(in crate::owner) fn inspect_keys_record(&mut self, user: UserId, record: &[u8]) {
        if let Some(Mail::Revocation(revocation) | Mail::Confirmed(revocation, _)) = Mail::in_record(record)
            && is_carried(&revocation)
            && !self.follower.is_repairing()
        {
            self.plan_carrying(user);
        }
    }

    pub(super) fn plan_carrying(&mut self, user: UserId) {
        let first = self.shared.cx.now() + CARRYING_WAITS[0];
        let (at, number) = self.carrying.due.entry(user).or_insert((first, 0));
        (*at, *number) = (first.min(*at), 0);
        Table::Carrying.put(&mut self.shared.store, &user.0, &user);
    }

    /// Invitations show a user's groups too, but a thief need not write any.
    pub(super) fn note_seat(&mut self, user: UserId, group: GroupId) {
        Table::Seatings.put(&mut self.shared.store, &[user.0, group.0].concat(), &group);
    }

    pub(in crate::owner) fn tend_carrying(&mut self) {
        let now = self.shared.cx.now();
        let due = self.carrying.due.iter().filter(|(_, (at, _))| *at <= now).map(|(user, _)| *user);
        let room = MAX_ROUNDS_AT_ONCE.saturating_sub(self.carrying.rounds.len());
        for user in due.take(room).collect::<Vec<_>>() {
            let is_owned = self.shared.cx.owns(Topic::Keys(user).shard());
            if is_owned && self.start_lookup(user, Purpose::Carry).is_err() {
                continue;
            }
            let next = self.carrying.due.remove(&user).map_or(0, |(_, number)| number + 1);
            match CARRYING_WAITS.get(next) {
                Some(wait) if is_owned => _ = self.carrying.due.insert(user, (now + *wait, next)),
                _ => Table::Carrying.delete(&mut self.shared.store, &user.0),
            }
        }
        for _ in 0..GROUPS_PER_TICK {
            let Some(mut round) = self.carrying.rounds.pop_front() else { break };
            if let Some(group) = round.groups.pop_first() {
                let message = DirectoryMessage::Carry { group, revocations: round.revocations.clone() };
                self.tell_own_node(self.own_node_for(group.shard()), message);
                self.carrying.rounds.push_back(round);
            }
        }
    }

    pub(in crate::owner) fn start_round(&mut self, user: UserId, directory: &Directory) {
        let revocations: Vec<_> = directory.in_force().filter(|known| is_carried(known)).collect();
        self.carrying.rounds.retain(|round| round.user != user);
        if !revocations.is_empty() {
            let (start, end) = (Table::Seatings.key(&user.0), [&user.0[..], &[u8::MAX; 33]].concat());
            let seatings = self.shared.store.scan(&start[..]..&Table::Seatings.key(&end)[..], usize::MAX);
            let invitations = self.invitations(user, &Heads::new(), &[]);
            let groups = seatings.iter().map(|(_, row)| parse(row)).chain(invitations).collect();
            self.carrying.rounds.push_back(Round { user, revocations: encode(&revocations).into(), groups });
        }
    }

    pub(super) fn bring_to_group(&mut self, group: GroupId, revocations: Vec<Revocation>) {
        let roster = self.shared.with_epochs(|epochs, host| epochs.roster(host, group));
        let Some(roster) = roster.filter(|_| self.shared.cx.owns(group.shard())) else { return };
        for intent in revocations.iter().filter_map(|revocation| roster.carry(revocation)) {
            if !self.shared.with_epochs(|epochs, host| epochs.is_pooled(host, &intent)) {
                self.take(Topic::Intents(group), Records::one(intent.record()), None);
            }
        }
    }
}

/// A used code's seat is its device's way in, and expires by itself.
fn is_carried(revocation: &Revocation) -> bool {
    !revocation.is_of_code()
}
