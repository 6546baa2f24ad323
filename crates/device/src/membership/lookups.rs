//! Fetches other users' key packages, many at a time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use rand::RngExt;
use tessellate_group::Directory;
use tessellate_wire::device::Request;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::log::Records;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{GroupId, Map, RelayId, RelaySet, Time, Topic, UserId};

use super::Host;
use super::retry::Retry;

const MAX_IN_FLIGHT: usize = 512;
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(8);
const ATTEMPTS_PER_RELAY: u32 = 4;
/// A new user's keys take a moment to reach every relay, so one empty answer proves nothing.
const EMPTY_ANSWERS_PER_RELAY: u32 = 4;
/// About 16 s of them. Only then is a relay that is silent, or that alone claims a record, left out of account.
const EMPTY_ANSWERS_IN_DOUBT: u32 = 16;
const EMPTY_ANSWER_WAIT: Duration = Duration::from_millis(400);

/// A user's keys, on their way from the relay. Use it soon: it does not follow later revocations.
#[derive(Clone)]
pub struct Lookup {
    pub(super) user: UserId,
    pub(super) directory: Arc<OnceLock<Directory>>,
}

#[derive(Default)]
pub(super) struct Lookups {
    wanted_by: Map<UserId, Wanters>,
    queued: VecDeque<UserId>,
    in_flight: BTreeMap<UserId, InFlight>,
}

#[derive(Default)]
struct Wanters {
    groups: Vec<GroupId>,
    app: Weak<OnceLock<Directory>>,
}

#[derive(Default)]
struct InFlight {
    retry: Retry,
    empty_answers: u32,
    /// Those from each relay since it signed that it holds a record.
    empty_while_holding: [u8; RELAYS],
    nonce: u64,
    /// Relays that have signed for what they hold of the user's keys, and those of them that hold a record.
    witnesses: RelaySet,
    holders: RelaySet,
}

impl Lookup {
    pub fn is_answered(&self) -> bool {
        self.directory.get().is_some()
    }
}

impl Lookups {
    pub fn want(&mut self, user: UserId, group: GroupId) {
        let groups = &mut self.wanters(user).groups;
        if !groups.contains(&group) {
            groups.push(group);
        }
    }

    pub fn want_for_app(&mut self, user: UserId) -> Lookup {
        let wanters = self.wanters(user);
        let directory = wanters.app.upgrade().unwrap_or_default();
        wanters.app = Arc::downgrade(&directory);
        Lookup { user, directory }
    }

    fn wanters(&mut self, user: UserId) -> &mut Wanters {
        self.wanted_by.entry(user).or_insert_with(|| {
            self.queued.push_back(user);
            Wanters::default()
        })
    }

    /// Whether the relay has answered that it does not know the user, and is being asked again.
    pub fn is_in_doubt(&self, user: UserId) -> bool {
        self.in_flight.get(&user).is_some_and(|lookup| lookup.empty_answers > 0)
    }

    /// The groups that wanted the user, with its directory unless that is still in doubt.
    /// The directory of a user who does not exist is empty.
    pub fn handle_answer(
        &mut self,
        host: &mut dyn Host,
        user: UserId,
        records: &Records,
    ) -> Option<(Vec<GroupId>, Option<Directory>)> {
        let lookup = self.in_flight.get_mut(&user)?;
        let mut directory = Directory::new(user);
        for record in records.iter() {
            directory.insert(record);
        }
        if directory.devices().is_empty() && !lookup.believe_empty(host) {
            let rounds = lookup.empty_answers.div_ceil(EMPTY_ANSWERS_PER_RELAY);
            lookup.retry = Retry::after(host, LONGEST_RETRY.min(EMPTY_ANSWER_WAIT * rounds));
            // Asking for witnesses makes the relay fetch what its peers hold.
            let relays = RelayId::ALL.into_iter().collect();
            host.send(Request::AskWitnesses {
                topic: Topic::Keys(user),
                nonce: lookup.nonce,
                relays,
                is_routine: false,
            });
            return Some((self.wanted_by.get(&user)?.groups.clone(), None));
        }
        self.in_flight.remove(&user);
        let Wanters { groups, app } = self.wanted_by.remove(&user)?;
        app.upgrade().into_iter().for_each(|answer| _ = answer.set(directory.clone()));
        Some((groups, Some(directory)))
    }

    pub fn handle_witness(&mut self, host: &dyn Host, witness: &Witness) {
        if let Topic::Keys(user) = witness.statement.topic
            && let Some(lookup) = self.in_flight.get_mut(&user)
            && witness.statement.nonce == lookup.nonce
            && witness.is_current(host.federation())
        {
            lookup.witnesses.insert(witness.relay);
            if !witness.statement.heads.is_empty() {
                lookup.holders.insert(witness.relay);
            }
        }
    }

    pub fn handle_connected(&mut self) {
        self.in_flight.values_mut().for_each(|lookup| lookup.retry = Retry::default());
    }

    pub fn advance(&mut self, host: &mut dyn Host) {
        let room = MAX_IN_FLIGHT.saturating_sub(self.in_flight.len()).min(self.queued.len());
        self.in_flight.extend(
            self.queued
                .drain(..room)
                .map(|user| (user, InFlight { nonce: host.rng().random(), ..InFlight::default() })),
        );
        for (user, lookup) in &mut self.in_flight {
            if lookup.retry.fire(host, FIRST_RETRY, LONGEST_RETRY) {
                if lookup.retry.calls_for_another_relay(ATTEMPTS_PER_RELAY) {
                    host.change_relay();
                }
                host.send(Request::Lookup { user: *user });
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.in_flight.values().map(|lookup| lookup.retry.at()).min()
    }
}

impl InFlight {
    /// Counts an empty answer. Saved keys may be at only two relays, while the other three lag.
    fn believe_empty(&mut self, host: &mut dyn Host) -> bool {
        self.empty_answers += 1;
        if let Some(relay) = host.relay().filter(|relay| self.holders.contains(*relay)) {
            let count = &mut self.empty_while_holding[relay.index()];
            *count = count.saturating_add(1);
        }
        let is_believed = self.is_nothing_saved() || self.is_nothing_usable();
        let rounds = self.empty_answers / EMPTY_ANSWERS_PER_RELAY;
        if !is_believed
            && self.empty_answers.is_multiple_of(EMPTY_ANSWERS_PER_RELAY)
            && rounds.is_power_of_two()
        {
            host.change_relay();
        }
        is_believed
    }

    fn is_nothing_saved(&self) -> bool {
        let lacking = self.witnesses.len() - self.holders.len();
        if self.holders.is_empty() && lacking > RELAYS - SAVED_RELAYS {
            self.empty_answers >= EMPTY_ANSWERS_PER_RELAY
        } else {
            self.empty_answers >= EMPTY_ANSWERS_IN_DOUBT && lacking >= MAJORITY && self.holders.len() <= 1
        }
    }

    /// A relay's first such answer may have been made before it had the record.
    fn is_nothing_usable(&self) -> bool {
        self.empty_while_holding.iter().filter(|count| **count > 1).count() > 1
    }
}
