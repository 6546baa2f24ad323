//! Bringing objects into the cache: from the bucket, or from peers if that has lost them, fails or is slow.

use std::collections::BTreeMap;

use tessellate_storage::Store;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::log::{Heads, Records};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::record::Record;
use tessellate_wire::repair::{Object, RepairMessage, TopicPage};
use tessellate_wire::{Map, NodeId, RelaySet, Time, Topic};

use super::Call;
use super::cache::AtHand;
use super::doubts::Prospect;
use super::job::{Content, Work};
use super::objects::{self, name_of};
use super::timers::{PEER_SUPPLIES_WITHIN, RETRY, SEARCH_AGAIN, SLOW_GET};
use crate::owner::Shared;
use crate::owner::serving::backfill::Page;

/// The one that is being read, and those after it.
const OBJECTS_AHEAD: usize = 3;
const GETS_AT_ONCE: usize = 48;
const SEARCHES_AT_ONCE: usize = 16;

/// Who waits for an object. Later ones go first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reader {
    /// Nobody: the question is whether the bucket has it.
    Check,
    /// It asks the other relays itself, so they are not asked for its sake.
    Peer,
    Device,
}

#[derive(Default)]
pub struct Downloads {
    wanted: BTreeMap<String, Wanted>,
    /// Those that could not be had, with when they may be wanted again.
    resting: Map<String, Time>,
    gets: usize,
    /// Blobs whose readers can go on.
    pub arrived: Vec<Topic>,
}

struct Wanted {
    topic: Topic,
    object: Object,
    reader: Reader,
    since: Time,
    get: Get,
    search: Option<Search>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Get {
    Queued,
    Asked,
    Failed,
    Lost,
}

/// Pulling an object's records from one peer after another. The row's digests tell which are true.
#[derive(Default)]
struct Search {
    /// The last is being asked.
    peers: Vec<NodeId>,
    pull: u64,
    asked_at: Time,
    records: Vec<u8>,
    count: usize,
    /// How many have answered that they never had all its records.
    denials: usize,
    /// Those, and the ones whose buckets have lost them too.
    lacking: RelaySet,
}

impl Reader {
    /// With so many objects wanted, it has to ask again.
    fn most_wanted(self) -> usize {
        match self {
            Reader::Check => 32,
            Reader::Peer => 256,
            Reader::Device => 1024,
        }
    }
}

impl Wanted {
    fn needs_peers(&self, now: Time) -> bool {
        let is_late = self.get == Get::Failed || now >= self.since + SLOW_GET;
        self.search.is_none() && (self.get == Get::Lost || self.reader == Reader::Device && is_late)
    }
}

impl Downloads {
    pub fn are_idle(&self) -> bool {
        self.wanted.is_empty() && self.resting.is_empty()
    }

    pub fn may_start(&self, name: &str) -> bool {
        !self.wanted.contains_key(name) && !self.resting.contains_key(name)
    }

    pub fn checks(&self) -> usize {
        self.wanted.values().filter(|wanted| wanted.reader == Reader::Check).count()
    }

    fn first(&mut self, is_ready: impl Fn(&Wanted) -> bool) -> Option<(&String, &mut Wanted)> {
        let ready = self.wanted.iter_mut().filter(|(_, wanted)| is_ready(wanted));
        ready.min_by_key(|(_, it)| (std::cmp::Reverse(it.reader), it.since, it.object.after.position))
    }
}

impl<S: Store> Shared<S> {
    pub(in crate::owner) fn at_hand(&self) -> AtHand<'_, S> {
        AtHand { store: &self.store, cache: &self.bucket.cache, beyond_disk: Default::default() }
    }

    /// `None` if the page's records have yet to come from the bucket.
    pub(in crate::owner) fn read_or_download(
        &mut self,
        topic: Topic,
        reader: Reader,
        read: impl FnOnce(&AtHand<S>) -> Page,
    ) -> Option<Page> {
        let at_hand = self.at_hand();
        let (page, mut is_in_bucket) = (read(&at_hand), false);
        for (log, position) in at_hand.beyond_disk.into_inner() {
            for object in objects::after(&self.store, &topic, log, position, OBJECTS_AHEAD) {
                is_in_bucket = true;
                if self.bucket.cache.get(&name_of(&topic, &object)).is_none() {
                    self.download(topic, object, reader);
                }
            }
        }
        (!is_in_bucket || !page.runs.is_empty()).then_some(page)
    }

    pub(super) fn download(&mut self, topic: Topic, object: Object, reader: Reader) {
        let (name, since, downloads) = (name_of(&topic, &object), self.cx.now(), &mut self.bucket.downloads);
        if let Some(wanted) = downloads.wanted.get_mut(&name) {
            wanted.reader = wanted.reader.max(reader);
        } else if downloads.wanted.len() < reader.most_wanted() && !downloads.resting.contains_key(&name) {
            downloads
                .wanted
                .insert(name, Wanted { topic, object, reader, since, get: Get::Queued, search: None });
            self.start_gets();
        }
    }

    pub(super) fn tend_downloads(&mut self) {
        let (now, downloads) = (self.cx.now(), &mut self.bucket.downloads);
        downloads.resting.retain(|_, until| now < *until);
        let is_overdue = |search: &Search| now >= search.asked_at + PEER_SUPPLIES_WITHIN;
        let overdue =
            downloads.wanted.iter().filter(|(_, wanted)| wanted.search.as_ref().is_some_and(is_overdue));
        for name in overdue.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            self.ask_peer(name, true);
        }
        self.start_searches();
    }

    /// `content` is `None` if the bucket has failed.
    pub(super) fn handle_got(
        &mut self,
        topic: Topic,
        object: Object,
        mut content: Option<Content>,
        is_listable: bool,
    ) {
        let name = name_of(&topic, &object);
        self.bucket.downloads.gets -= 1;
        if content.is_none() && self.has_row(&topic, &object) {
            self.doubt(topic, std::slice::from_ref(&object));
            if is_listable && self.bucket.doubts.count_failed_read(&topic, &object) {
                content = Some(Content::Lost);
            }
        }
        match content {
            _ if !self.has_row(&topic, &object) => _ = self.bucket.downloads.wanted.remove(&name),
            Some(Content::Sound(records)) => {
                self.end_doubt(topic, &object);
                self.arrive(topic, name, records);
            }
            Some(Content::Lost) => {
                tracing::warn!(name, "an object is lost or damaged; repairing it from the other relays");
                self.bucket.status.lost_objects += 1;
                if self.doubt(topic, std::slice::from_ref(&object)) {
                    self.bucket.inventory.suspect_more();
                }
                if let Some(records) = self.bucket.cache.get(&name) {
                    self.put_again(topic, &object, records.clone());
                    self.arrive(topic, name, records);
                } else if let Some(wanted) = self.bucket.downloads.wanted.get_mut(&name) {
                    wanted.get = Get::Lost;
                }
            }
            None => match self.bucket.downloads.wanted.get_mut(&name) {
                Some(wanted) if wanted.reader == Reader::Device => wanted.get = Get::Failed,
                _ => self.give_up(name),
            },
        }
        self.start_gets();
        self.start_searches();
    }

    /// Takes the answer to a pull, if it was for an object.
    pub(in crate::owner) fn handle_supplied(&mut self, from: NodeId, pull: u64, pages: &[TopicPage]) {
        let asked = self.bucket.downloads.wanted.iter_mut().find_map(|(name, wanted)| {
            let search =
                wanted.search.as_mut().filter(|it| it.pull == pull && it.peers.last() == Some(&from))?;
            Some((name.clone(), wanted.topic, wanted.object.clone(), wanted.get, search))
        });
        let Some((name, topic, object, get, search)) = asked else { return };
        let had = search.count;
        for record in pages.iter().take(1).flat_map(|page| &page.runs).flat_map(|run| run.records.iter()) {
            if object.digests.get(search.count).is_some_and(|next| *next == Record::digest(&topic, record)) {
                Records::push(&mut search.records, record);
                search.count += 1;
            }
        }
        if search.count < object.digests.len() {
            let has_failed = search.count == had;
            let end = object.after.position + object.digests.len() as u64;
            let denies = |page: &TopicPage| {
                page.holding.heads.iter().all(|(log, head)| !log.is_kin_of(object.log) || head.position < end)
            };
            if has_failed && pages.first().is_some_and(denies) {
                search.denials += 1;
                search.lacking.insert(from.relay);
            }
            return self.ask_peer(name, has_failed);
        }
        let records = Records(std::mem::take(&mut search.records).into());
        if !self.has_row(&topic, &object) {
            return self.give_up(name);
        }
        if get == Get::Lost {
            self.put_again(topic, &object, records.clone());
        }
        self.arrive(topic, name, records);
        self.start_searches();
    }

    /// A pull's answer does not tell a lost object from a bucket that fails, and after a restore that matters.
    pub(in crate::owner) fn tell_of_lost_objects(
        &mut self,
        asker: NodeId,
        id: u64,
        cursors: &[(Topic, Heads)],
    ) {
        if let [(topic, _)] = cursors
            && self.bucket.doubts.has_sought_in_vain(topic)
            && !self.bucket.failing.contains(&Call::Get)
            && self.epochs.restored_unix_s().is_some()
        {
            self.cx.send(asker, Lane::Bulk, &PeerMessage::Repair(RepairMessage::LostToo { id }));
        }
    }

    pub(in crate::owner) fn handle_lost_too(&mut self, from: NodeId, pull: u64) {
        let searches = self.bucket.downloads.wanted.values_mut().filter_map(|wanted| wanted.search.as_mut());
        for search in searches.filter(|it| it.pull == pull && it.peers.last() == Some(&from)) {
            search.lacking.insert(from.relay);
        }
    }

    fn start_gets(&mut self) {
        while self.bucket.downloads.gets < GETS_AT_ONCE
            && let Some((_, wanted)) = self.bucket.downloads.first(|wanted| wanted.get == Get::Queued)
        {
            wanted.get = Get::Asked;
            let work = Work::Get { topic: wanted.topic, object: wanted.object.clone() };
            self.bucket.downloads.gets += 1;
            self.ask_bucket(work);
        }
    }

    fn start_searches(&mut self) {
        let now = self.cx.now();
        while self.bucket.downloads.wanted.values().filter(|it| it.search.is_some()).count()
            < SEARCHES_AT_ONCE
            && let Some((name, wanted)) = self.bucket.downloads.first(|wanted| wanted.needs_peers(now))
        {
            let owners =
                self.cx.id.relay.others().map(|relay| self.cx.federation.owner(relay, wanted.topic.shard()));
            let mut peers: Vec<NodeId> =
                owners.filter(|peer| self.cx.peers.round_trip(*peer).is_some()).collect();
            peers.sort_by_key(|peer| std::cmp::Reverse(self.cx.peers.round_trip(*peer)));
            wanted.search = Some(Search { peers, ..Search::default() });
            let name = name.clone();
            self.ask_peer(name, false);
        }
    }

    fn ask_peer(&mut self, name: String, has_last_failed: bool) {
        let topic = self.bucket.downloads.wanted[&name].topic;
        let mut cursor = self.peek(&topic, |state, _| state.heads());
        let Some(Wanted { object, search: Some(search), .. }) = self.bucket.downloads.wanted.get_mut(&name)
        else {
            return;
        };
        search.peers.pop_if(|_| has_last_failed);
        let Some(&peer) = search.peers.last() else { return self.give_up(name) };
        // After a lie, the peer may have this story under another name.
        let next = object.head_at(object.after.position + search.count as u64);
        cursor.iter_mut().filter(|(log, _)| log.is_kin_of(object.log)).for_each(|(_, head)| *head = next);
        (search.pull, search.asked_at) = (self.cx.random(), self.cx.now());
        let cursors = vec![(topic, cursor)];
        let pull = RepairMessage::Pull {
            id: search.pull,
            is_urgent: false,
            cursors,
            in_bucket: None,
            further: 0,
            endpoint: None,
        };
        self.cx.send(peer, Lane::Bulk, &PeerMessage::Repair(pull));
    }

    fn has_row(&self, topic: &Topic, object: &Object) -> bool {
        objects::holding(&self.store, topic, object.log, object.after.position).as_ref() == Some(object)
    }

    fn arrive(&mut self, topic: Topic, name: String, records: Records) {
        self.bucket.downloads.wanted.remove(&name);
        self.bucket.downloads.arrived.push(topic);
        self.bucket.status.downloaded_bytes += records.0.len() as u64;
        self.bucket.cache.insert(name, records);
    }

    fn give_up(&mut self, name: String) {
        if let Some(wanted) = self.bucket.downloads.wanted.remove(&name) {
            // A new bucket's may be in the old one.
            let may_be_erased = self.bucket.is_proven && self.was_missed_at_restore(&wanted.topic);
            let prospect = match wanted.search.filter(|_| wanted.get == Get::Lost) {
                Some(search) if search.denials == RELAYS - 1 => Prospect::Nowhere,
                Some(search) if search.lacking.len() == RELAYS - 1 && may_be_erased => Prospect::Nowhere,
                _ => Prospect::Unobtainable,
            };
            self.bucket.doubts.set_prospect(&wanted.topic, &wanted.object, prospect);
            let rest = if wanted.get == Get::Lost { SEARCH_AGAIN } else { RETRY };
            self.bucket.downloads.resting.insert(name, self.cx.now() + rest);
        }
    }
}
