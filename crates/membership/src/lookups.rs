//! Fetches users' directories, many at a time. An answer is all that a majority of relays sign for.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock, Weak};

use rand::RngExt;
use tessellate_group::Directory;
use tessellate_wire::device::Request;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::listing::{Breadth, Endorsement, Listed, Listing};
use tessellate_wire::log::Records;
use tessellate_wire::{GroupId, Hash, Map, RelayId, Shards, Time, Topic, UserId};

use super::Host;
use super::retry::Retry;
use super::timers::{EMPTY_WAIT, EMPTY_WAIT_IN_DOUBT, FIRST_POLL};
use tessellate_device_base::timers::{FIRST_RETRY, LONGEST_RETRY};

const MAX_IN_FLIGHT: usize = 512;
const ATTEMPTS_PER_RELAY: u32 = 4;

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

struct InFlight {
    retry: Retry,
    nonce: u64,
    breadth: Breadth,
    /// From every list of records that has come.
    directory: Directory,
    /// The digests of those lists.
    received: Vec<Hash>,
    /// What each relay has signed for. It counts once a list with that digest has come, from whichever relay.
    listed: BTreeMap<RelayId, Hash>,
    /// When a majority first knew no such user, and how often since.
    empty: Option<(Time, u32)>,
    is_overdue: bool,
}

/// A majority's word, and the groups that wanted it. `None` while it is in doubt that the user exists.
/// The directory of a user who does not exist is empty.
pub(super) type Answer = (Vec<GroupId>, Option<Directory>);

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

    pub fn is_wanted_by_a_group(&self, user: UserId) -> bool {
        self.wanted_by.get(&user).is_some_and(|wanters| !wanters.groups.is_empty())
    }

    /// Whether relays have answered that they do not know the user, and are being asked again.
    pub fn is_in_doubt(&self, user: UserId) -> bool {
        self.in_flight.get(&user).is_some_and(|lookup| lookup.empty.is_some())
    }

    pub fn handle_listing(&mut self, host: &mut dyn Host, listing: &Listing) -> Option<Answer> {
        let user = listing.signed.statement.user;
        let lookup = self.in_flight.get_mut(&user)?;
        lookup.note(host, listing)?;
        let vouchers = lookup.vouchers();
        if vouchers < MAJORITY {
            match lookup.breadth {
                _ if lookup.listed.len() < MAJORITY => {}
                Breadth::Nearest => lookup.retry.hasten(),
                Breadth::All { records_from }
                    if lookup.unmatched().any(|relay| records_from.contains(relay)) => {}
                Breadth::All { .. } => lookup.retry.repeat(),
            }
            return None;
        }
        if lookup.directory.records().is_empty() && !lookup.believe_empty(host, vouchers) {
            return Some((self.wanted_by.get(&user)?.groups.clone(), None));
        }
        let directory = self.in_flight.remove(&user)?.directory;
        let Wanters { groups, app } = self.wanted_by.remove(&user)?;
        app.upgrade().into_iter().for_each(|answer| _ = answer.set(directory.clone()));
        Some((groups, Some(directory)))
    }

    /// What was signed before the break may be long out of date.
    pub fn handle_connected(&mut self, host: &mut dyn Host, shards: &Shards) {
        for (user, lookup) in
            self.in_flight.iter_mut().filter(|(user, _)| shards.contains(&Topic::Keys(**user).shard().0))
        {
            *lookup = InFlight { empty: lookup.empty, breadth: lookup.breadth, ..InFlight::new(host, *user) };
        }
    }

    /// Whether no majority has answered in time.
    pub fn is_overdue(&self, user: UserId) -> bool {
        self.in_flight.get(&user).is_some_and(|lookup| lookup.is_overdue)
    }

    /// Returns the groups that want a lookup which has just become overdue.
    pub fn advance(&mut self, host: &mut dyn Host) -> Vec<GroupId> {
        let mut delayed = Vec::new();
        let room = MAX_IN_FLIGHT.saturating_sub(self.in_flight.len()).min(self.queued.len());
        self.in_flight.extend(self.queued.drain(..room).map(|user| (user, InFlight::new(host, user))));
        for (user, lookup) in &mut self.in_flight {
            let has_waited = lookup.retry.at() > Time::default() && lookup.listed.len() < MAJORITY;
            if lookup.retry.fire(host, FIRST_RETRY, LONGEST_RETRY) {
                if has_waited && !std::mem::replace(&mut lookup.is_overdue, true) {
                    delayed.extend(self.wanted_by.get(user).iter().flat_map(|wanters| &wanters.groups));
                }
                if lookup.retry.calls_for_another_relay(ATTEMPTS_PER_RELAY) {
                    host.report_stuck();
                }
                // A relay that knew no such user may by now.
                if lookup.vouchers() >= MAJORITY {
                    (lookup.nonce, lookup.listed) = (host.rng().random(), BTreeMap::new());
                }
                if lookup.retry.attempts() > 1 || lookup.breadth != Breadth::Nearest {
                    // Five copies of a list would take a narrow line longer than the wait for them.
                    let own = host.relay().filter(|own| !lookup.listed.contains_key(own));
                    lookup.breadth = Breadth::All { records_from: lookup.unmatched().chain(own).collect() };
                }
                host.send(Request::Lookup { user: *user, nonce: lookup.nonce, breadth: lookup.breadth });
            }
        }
        delayed
    }

    pub fn deadline(&self) -> Option<Time> {
        self.in_flight.values().map(|lookup| lookup.retry.at()).min()
    }
}

impl InFlight {
    fn new(host: &mut dyn Host, user: UserId) -> InFlight {
        InFlight {
            retry: Retry::default(),
            nonce: host.rng().random(),
            breadth: Breadth::Nearest,
            directory: Directory::new(user),
            received: vec![Listed::digest_of(&Records::default())],
            listed: BTreeMap::new(),
            empty: None,
            is_overdue: false,
        }
    }

    /// `None` for an answer that is late, repeated or forged.
    fn note(&mut self, host: &dyn Host, Listing { signed, records, .. }: &Listing) -> Option<()> {
        let (federation, digest) = (host.federation(), signed.statement.records);
        let is_counted = self.listed.get(&signed.relay).is_some_and(|digest| self.received.contains(digest));
        (signed.statement.nonce == self.nonce && !is_counted && signed.is_current(federation))
            .then_some(())?;
        self.listed.insert(signed.relay, digest);
        if !self.received.contains(&digest) && Listed::digest_of(records) == digest {
            self.received.push(digest);
            self.directory.insert(records.iter(), |by: &Endorsement| by.is_valid(federation));
        }
        Some(())
    }

    /// The relays that have signed for a list which has not come.
    fn unmatched(&self) -> impl Iterator<Item = RelayId> {
        self.listed.iter().filter(|(_, digest)| !self.received.contains(digest)).map(|(relay, _)| *relay)
    }

    fn vouchers(&self) -> usize {
        self.listed.values().filter(|digest| self.received.contains(digest)).count()
    }

    /// If not, relays are asked again.
    fn believe_empty(&mut self, host: &mut dyn Host, vouchers: usize) -> bool {
        let now = host.clock().now;
        let (since, rounds) = self.empty.get_or_insert((now, 0));
        if now - *since >= if vouchers > RELAYS - SAVED_RELAYS { EMPTY_WAIT } else { EMPTY_WAIT_IN_DOUBT } {
            return true;
        }
        if vouchers == MAJORITY {
            *rounds += 1;
            // This relay may be keeping back the answers of the two that know the user.
            if *rounds > ATTEMPTS_PER_RELAY && rounds.is_power_of_two() {
                host.report_stuck();
            }
            self.retry = Retry::after(host, FIRST_POLL * rounds.div_ceil(ATTEMPTS_PER_RELAY));
        }
        false
    }
}
