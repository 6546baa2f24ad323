//! How far this node can trust its own disk, and its answers to peers that cannot trust theirs.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessellate_consensus::Ledger;
use tessellate_storage::Store;
use tessellate_wire::epoch::{
    Announced, Announcement, EpochPeerMessage, Findings, Footing, Incarnation, Incarnations, OnceWhole, Past,
    Report, Subject,
};
use tessellate_wire::ids::{MAJORITY, RELAYS, SHARDS};
use tessellate_wire::{Federation, GroupId, Hash, NodeId, RelayId, RelaySet, Shard, Shards, encode};

use super::acceptor_row::AcceptorRow;
use super::custody::{Contested, Custody, Kept};
use super::doubts::Doubts;
use super::gathering::{self, Gathering};
use super::{Host, rows};
use tessellate_relay_base::Boot;
use tessellate_relay_base::rows::{Table, parse};

/// Of all the acceptor's rows.
const FORMAT_VERSION: u16 = 1;
pub const PAGE_GROUPS: usize = 2048;
/// Read at once. Few, since those past the end of a range are read for nothing.
const SCAN_GROUPS: usize = 128;
const CUSTODY_ROW: &[u8] = b"custody";
const DOUBTS_ROW: &[u8] = b"doubts";
const EMPTIED_ROW: &[u8] = b"emptied";
const ONCE_WHOLE_ROW: &[u8] = b"once whole";

#[derive(Debug, Serialize, Deserialize)]
pub struct Memory {
    relay: RelayId,
    ledger: Ledger,
    owned: Shards,
    /// Of the operator's map that `owned` is from.
    map_version: u64,
    /// The shards for which the disk shows no sign of loss. It may answer peers for them while it recovers.
    intact: Shards,
    /// While recovering: the lowest group id that the sweep has yet to cover.
    unswept: Option<GroupId>,
    /// The peers whose last answer was that they have lost their own memory.
    #[serde(skip)]
    pub forgetful: BTreeSet<NodeId>,
    /// The relays that have told this process what incarnations they know.
    #[serde(skip)]
    heard: RelaySet,
    /// While it recovers only for having gained shards: the others, whose epochs it has followed all along.
    #[serde(skip)]
    pub followed: Shards,
    /// Whether this start, or the last map since, gave the node shards that the disk was not following.
    #[serde(skip)]
    pub has_gained: bool,
    /// Whether this start found the disk empty.
    #[serde(skip)]
    is_new: bool,
    /// The shards whose votes the disk has erased or began without, and has not had since. It has a row of its own.
    #[serde(skip)]
    emptied: Shards,
    /// It has a row of its own.
    #[serde(skip)]
    pub custody: Custody,
    #[serde(skip)]
    pub gathering: Option<Gathering>,
    /// It has a row of its own.
    #[serde(skip)]
    pub doubts: Doubts,
}

/// Whether a node on this disk owned shards when it last ran, or kept some for their new owners.
pub fn holds_shards(store: &dyn Store) -> bool {
    Memory::load(store)
        .is_some_and(|memory| !memory.owned.is_empty() || !memory.custody.kept_shards().is_empty())
}

impl Memory {
    pub fn open(host: &mut impl Host, boot: Boot) -> Memory {
        let stored = Memory::load(host.store());
        let is_founding =
            boot == Boot::Founding && stored.is_none() && !host.federation().shards_of(host.id()).is_empty();
        // A disk that has been used has no first boot, and one without this row has no past.
        let boot = match (boot, &stored) {
            (Boot::First, Some(_)) | (Boot::Founding, _) => Boot::Unproven,
            (Boot::Current | Boot::Unproven, None) => Boot::Lost,
            _ => boot,
        };
        let owned = host.federation().shards_of(host.id());
        let relay = host.id().relay;
        let map_version = host.federation().operator(relay).map_version;
        let mut memory = stored.unwrap_or(Memory {
            relay,
            ledger: Ledger::default(),
            intact: owned.clone(),
            owned,
            map_version,
            unswept: None,
            forgetful: BTreeSet::new(),
            heard: RelaySet::default(),
            followed: Shards::default(),
            has_gained: false,
            is_new: true,
            emptied: Shards::default(),
            custody: Custody::default(),
            gathering: None,
            doubts: Doubts::default(),
        });
        memory.emptied = memory.side_row(host.store(), EMPTIED_ROW);
        memory.custody.once_whole = memory.side_row(host.store(), ONCE_WHOLE_ROW);
        memory.doubts = memory.side_row(host.store(), DOUBTS_ROW);
        memory.doubts.is_founding |= is_founding;
        if boot == Boot::Unproven && !memory.doubts.is_founding {
            memory.doubts.note_unproven(memory.lives());
        }
        if boot == Boot::Lost {
            memory.doubts.note_lost();
            memory.disown_votes();
            memory.custody.disown_kept_votes();
            if memory.is_new {
                memory.emptied = Shards::all();
            }
        }
        memory.note_what_is_intact();
        memory.has_gained = memory.take_shard_map(host);
        // A life under the new key is what makes peers' votes void the old key's.
        let has_new_key = memory.life().key < host.signer().key;
        if memory.has_gained || has_new_key || matches!(boot, Boot::Unproven | Boot::Lost) {
            memory.reincarnate(host);
        }
        memory.save(host);
        memory
    }

    pub fn follow_shard_map(&mut self, host: &mut impl Host) {
        let followed = if self.is_whole() { self.owned.clone() } else { self.followed.clone() };
        self.has_gained = self.take_shard_map(host);
        if self.has_gained {
            self.reincarnate(host);
            (self.followed, self.heard) = (&followed & &self.all_intact(), RelaySet::default());
        }
        self.save(host);
    }

    pub fn owns(&self, group: GroupId) -> bool {
        self.owned.contains(&group.shard().0)
    }

    pub fn is_whole(&self) -> bool {
        self.unswept.is_none()
    }

    pub fn is_intact(&self, group: GroupId) -> bool {
        [&self.intact, &self.custody.inherited].iter().any(|shards| shards.contains(&group.shard().0))
    }

    pub fn arrived_shards(&self, federation: &Federation) -> Shards {
        let mut moved = federation.operator(self.relay).tenures_of(&self.owned);
        moved.retain(|tenure| tenure.since > 0 && (self.has_gained || self.is_new));
        &Shards::from_iter(moved.iter().map(|tenure| &tenure.shards)) - &self.all_intact()
    }

    /// Whether a keeper's votes would add to what is intact here, and are not known to be out of date. Had this node
    /// voted since on another disk, three relays would have recorded that life, so it hears three first.
    pub fn wants_inheritance(&self, shards: &Shards, votes: Incarnation) -> bool {
        self.heard.len() >= MAJORITY && self.custody.may_inherit(votes) && !self.all_intact().covers(shards)
    }

    pub fn note_inherited(&mut self, host: &mut impl Host, shards: Shards) {
        tracing::info!(?shards, "copied the votes of moved shards from their last owner");
        self.custody.inherited = &self.custody.inherited | &shards;
        self.save(host);
    }

    pub fn note_handed_over(&mut self, host: &mut impl Host, shards: &Shards) {
        tracing::info!(?shards, "the new owner has the records and votes of these shards");
        self.custody.let_go(shards);
        self.custody.forget_once_whole(shards);
        self.emptied = &self.emptied | shards;
        self.save(host);
    }

    /// The operator says that this disk has the relay's last votes for these shards. Returns those for which that can be so.
    pub fn vouch(&mut self, host: &mut impl Host, shards: &Shards) -> Shards {
        let emptied = shards & &self.emptied;
        if !emptied.is_empty() {
            tracing::error!(shards = ?emptied, "ignoring the vouch for these, since the disk has none of their votes");
        }
        let vouched = shards - &emptied;
        self.custody.note_once_whole(OnceWhole {
            shards: vouched.clone(),
            life: self.life(),
            is_vouched: true,
        });
        let shards = &(&vouched - &self.owned) - &self.custody.kept_shards();
        if !shards.is_empty() {
            self.custody.keep(Kept { shards, owned_in: self.map_version, votes: None });
        }
        self.save(host);
        vouched
    }

    /// Takes [`gathering`] a step further. Returns the gathered shards that are vouched for.
    pub fn gather(&mut self, host: &mut impl Host, has_records_of: impl Fn(NodeId) -> bool) -> Shards {
        let wanted = &self.owned - &self.all_intact();
        if wanted.is_empty() || self.heard.len() < RELAYS - 1 {
            return Shards::default();
        }
        let own = self.past();
        let gathering = self.gathering.get_or_insert_default();
        gathering.ask_siblings(host);
        gathering.note_past(host.id().number, own);
        gathering.review(host, &wanted, has_records_of);
        let found = gathering.footings.iter().filter(|(_, footing)| *footing != Footing::Lost);
        found.map(|(shards, _)| shards).collect()
    }

    pub fn past(&self) -> Past {
        Past {
            map_version: self.map_version,
            whole: self.custody.once_whole.clone(),
            kept: self.custody.kept_shards(),
        }
    }

    /// Under another map the sibling may still be voting. Its vouch says nothing of votes that this node has lost since.
    pub fn handle_past(&mut self, sibling: NodeId, mut past: Past) {
        past.whole.retain(|whole| self.custody.may_inherit(whole.life));
        if let Some(gathering) = self.gathering.as_mut().filter(|_| past.map_version == self.map_version) {
            gathering.note_past(sibling.number, past);
        }
    }

    /// If these peers' reports and this relay's own votes end the recovery from `group` on: the last id for which they do.
    pub fn recovers_through(&self, group: GroupId, peers: &[(NodeId, Footing)]) -> Option<GroupId> {
        let (own, end_shard) = (peers.len() == RELAYS - 1).then(|| self.footing(group))??;
        let current = peers.iter().filter(|(peer, _)| !self.ledger.is_replaced(*peer, &group.shard().into()));
        let footings = Vec::from_iter(current.map(|(_, footing)| *footing).chain([own]));
        gathering::suffice(&footings).then(|| last_id(end_shard - 1))
    }

    /// Also returns the shard before which it ends.
    fn footing(&self, group: GroupId) -> Option<(Footing, u16)> {
        let (intact, shard) = ((self.all_intact(), Footing::Intact), group.shard().0);
        let mut footings = [&intact].into_iter().chain(self.gathering.iter().flat_map(|it| &it.footings));
        let (shards, footing) = footings.find(|(shards, _)| shards.contains(&shard))?;
        Some((*footing, shards.range_from(shard)?.end))
    }

    /// The disk has records of these shards, and nothing is known of its votes for them.
    pub fn keep_leftovers(&mut self, host: &mut impl Host, shards: Shards) {
        self.custody.keep(Kept { shards, owned_in: 0, votes: None });
        self.save(host);
    }

    pub fn unswept(&self) -> Option<GroupId> {
        self.unswept
    }

    /// Tells one recovery from the next.
    pub fn attempt(&self) -> Option<u64> {
        self.ledger.own().map(|own| own.statement.nonce)
    }

    pub fn has_recovered(&self, group: GroupId, row: &AcceptorRow) -> bool {
        self.owns(group)
            && (self.unswept.is_none_or(|unswept| group < unswept) || row.recovered_in == self.attempt())
    }

    pub fn incarnations(&self, group: GroupId) -> Incarnations {
        self.ledger.incarnations(self.relay, group.shard())
    }

    /// The announcement goes to disk first, so that a peer never knows an incarnation that this node does not.
    pub fn ask(&self, host: &mut impl Host, peer: NodeId, subject: Subject) {
        if let Some(announcement) = self.ledger.own().cloned() {
            host.send_when_synced(peer, EpochPeerMessage::Recover { announcement, subject });
        }
    }

    pub fn note_swept(&mut self, host: &mut impl Host, through: GroupId) {
        self.unswept = id_after(through, &self.owned);
        if self.is_whole() {
            self.intact = self.owned.clone();
            self.custody.note_whole();
            self.doubts.note_recovered(self.lives(), host.clock().unix_s);
            self.gathering = None;
            tracing::info!("recovered the promises and votes of every group");
        }
        self.save(host);
    }

    /// Records the peer's incarnation and reports this node's state, in one step.
    pub fn answer(
        &mut self,
        host: &mut impl Host,
        peer: NodeId,
        announcement: &Announcement,
        subject: Subject,
    ) {
        if announcement.relay != peer.relay {
            return;
        }
        self.absorb(host, std::slice::from_ref(announcement));
        // Had the relay run before, one of three others would say so.
        let may_speak = !self.doubts.is_founding || self.heard.len() >= MAJORITY;
        let findings = match subject {
            _ if !may_speak => Findings::Nothing,
            Subject::Group(group) => self.find_group(host, group),
            Subject::From(from) => self.find_page(host, from, &announcement.statement.shards),
        };
        if matches!(subject, Subject::From(_)) && self.doubts.is_sure(host.clock().unix_s) {
            host.send(peer, EpochPeerMessage::Unrestored { nonce: announcement.statement.nonce });
        }
        let known = self.ledger.all().cloned().collect();
        let report = Report { nonce: announcement.statement.nonce, known, findings };
        let (Subject::Group(group) | Subject::From(group)) = subject;
        if may_speak
            && report.findings == Findings::Nothing
            && let Some((footing, end_shard)) = self.footing(group)
        {
            let findings = findings_on(host, subject, &announcement.statement.shards, end_shard);
            let report = Box::new(Report { findings, ..report.clone() });
            host.send_when_synced(peer, EpochPeerMessage::Gathered { footing, report });
        }
        host.send_when_synced(peer, EpochPeerMessage::Report(report));
    }

    /// Reports the votes that this node keeps, once the disk shows that it will cast no more.
    pub fn answer_heir(&self, host: &mut impl Host, heir: NodeId, subject: Subject) {
        let (Subject::Group(group) | Subject::From(group)) = subject;
        let Some(end_shard) = self.custody.kept_end(group.shard().0) else { return };
        let findings = findings_on(host, subject, &Shards::all(), end_shard);
        host.send_when_synced(
            heir,
            EpochPeerMessage::Kept { known: self.ledger.all().cloned().collect(), findings },
        );
    }

    /// Takes in what the report knows of incarnations, and says whether its findings count towards recovery.
    pub fn trusts(&mut self, host: &mut impl Host, peer: NodeId, report: &Report) -> bool {
        self.absorb(host, &report.known);
        self.heard.insert(peer.relay);
        if report.known.iter().all(|life| life.relay != peer.relay) && report.findings != Findings::Nothing {
            self.doubts.elders.insert(peer.relay);
        }
        // One relay's word would let it keep a new federation from ever voting.
        if self.doubts.is_founding && (self.doubts.elders.len() > 1 || self.custody.once_whole.is_empty()) {
            tracing::warn!("the federation has run before, so this counts as a lost disk and no first boot");
            (self.doubts.is_founding, self.emptied) = (false, Shards::all());
            self.disown_votes();
            self.save(host);
        }
        let ends = match &report.findings {
            Findings::Group { group, .. } => [group, group],
            Findings::Page { from, through, .. } => [from, through],
            Findings::Nothing => {
                self.forgetful.insert(peer);
                return false;
            }
        };
        self.forgetful.remove(&peer);
        !self.is_whole()
            && peer.relay != self.relay
            && self.ledger.is_recorded_in(report, &self.owned)
            && !self
                .ledger
                .is_replaced(peer, &(&self.owned & &(ends[0].shard().0..ends[1].shard().0 + 1).into()))
    }

    pub fn absorb(&mut self, host: &mut impl Host, announcements: &[Announcement]) {
        let (federation, relay) = (host.federation().clone(), self.relay);
        let news = announcements.iter().filter(|announcement| self.ledger.record(&federation, announcement));
        let news: Vec<_> = news.collect();
        if news.is_empty() {
            return;
        }
        for Announcement { statement, .. } in news.into_iter().filter(|news| news.relay == relay) {
            if self.custody.is_from_another_disk(statement) {
                self.custody.note_forgotten(statement.incarnation);
            }
            if statement.incarnation >= self.life() {
                self.yield_to(host.id().number, statement);
            }
        }
        if self.ledger.rival(self.relay, &self.owned).is_some() {
            // Those that a rival has claimed are no longer intact, and it casts no doubt on the rest.
            let followed = &self.followed & &self.all_intact();
            self.reincarnate(host);
            self.followed = followed;
        }
        self.save(host);
    }

    /// A peer that signs under a superseded incarnation wastes its promises and votes until it is told.
    pub fn check_incarnation(
        &self,
        host: &mut impl Host,
        peer: NodeId,
        group: GroupId,
        listed: &Incarnations,
    ) {
        let seat = peer.relay.index();
        if peer.relay != self.relay && listed[seat] < self.incarnations(group)[seat] {
            let known = self.ledger.all().filter(|held| held.relay == peer.relay).cloned().collect();
            host.send(peer, EpochPeerMessage::Outdated(known));
        }
    }

    fn load(store: &dyn Store) -> Option<Memory> {
        let (version, memory): (u16, Vec<u8>) = Table::Memory.get(store, &[])?;
        assert_eq!(version, FORMAT_VERSION, "this release cannot read the disk's consensus format");
        Some(Memory { custody: Table::Memory.get(store, CUSTODY_ROW).unwrap_or_default(), ..parse(&memory) })
    }

    fn life(&self) -> Incarnation {
        self.ledger.own().map(|own| own.statement.incarnation).unwrap_or_default()
    }

    fn lives(&self) -> Incarnations {
        self.ledger.incarnations(self.relay, Shard(self.owned.first().unwrap_or(0)))
    }

    fn disown_votes(&mut self) {
        self.intact = Shards::default();
        self.custody.note_forgotten(self.life());
    }

    fn all_intact(&self) -> Shards {
        &self.intact | &self.custody.inherited
    }

    fn find_group(&self, host: &mut impl Host, group: GroupId) -> Findings {
        let row = AcceptorRow::read(host.store(), group);
        if !self.is_intact(group) && !self.has_recovered(group, &row) {
            return Findings::Nothing;
        }
        group_findings(host, group)
    }

    /// A page spans the gaps between the asker's shards, and ends before the first that this disk cannot answer for.
    fn find_page(&self, host: &mut impl Host, from: GroupId, asked: &Shards) -> Findings {
        let unswept = Shards::from(self.unswept.map_or(SHARDS, |unswept| unswept.shard().0)..SHARDS);
        let known = &self.all_intact() | &(&self.owned - &unswept);
        let asked = asked | &from.shard().into();
        let end_shard = (&asked - &known).range_from(from.shard().0).map_or(SHARDS, |unknown| unknown.start);
        if end_shard <= from.shard().0 {
            return Findings::Nothing;
        }
        page_findings(host, from, &asked, end_shard)
    }

    /// Whether the node has gained shards.
    fn take_shard_map(&mut self, host: &mut impl Host) -> bool {
        let owned = host.federation().shards_of(host.id());
        let has_gained = !self.owned.covers(&owned);
        if owned != self.owned {
            self.keep_all_but(&owned, host.federation());
        }
        self.intact = &self.intact & &owned;
        self.custody.inherited = &self.custody.inherited & &owned;
        self.owned = owned;
        let federation = host.federation();
        // In maps that this node never saw, some of its shards may have been away and come back.
        let mut returned = federation.operator(self.relay).tenures_of(&self.owned);
        returned.retain(|tenure| tenure.since > self.map_version.saturating_add(1));
        returned.iter().for_each(|tenure| self.set_aside(&tenure.shards));
        let mut moved = federation.operator(self.relay).tenures_of(&self.custody.vouched_shards());
        moved.retain(|tenure| tenure.since > self.map_version);
        moved.iter().for_each(|tenure| self.custody.forget_once_whole(&tenure.shards));
        let map_version = federation.operator(self.relay).map_version;
        if map_version < self.map_version {
            // The seat has been taken anew, so its tenures no longer tell who has voted since.
            self.custody.disown_kept_votes();
        }
        self.gathering.take_if(|_| map_version != self.map_version);
        self.map_version = map_version;
        self.unswept = self.unswept.and_then(|unswept| id_from(unswept, &self.owned));
        has_gained || !returned.is_empty()
    }

    /// The disk no longer counts as intact for these shards.
    fn set_aside(&mut self, shards: &Shards) {
        self.custody.inherited = &self.all_intact() - shards;
        self.custody.contested.retain(|part| !part.shards.overlaps(shards));
        self.intact = Shards::default();
    }

    fn keep_all_but(&mut self, owned: &Shards, federation: &Federation) {
        self.custody.let_go(owned);
        let contested = std::mem::take(&mut self.custody.contested);
        let intact = self.all_intact();
        let mut given: BTreeMap<Option<Incarnation>, Vec<u16>> = BTreeMap::new();
        for shard in (&self.owned - owned).iter() {
            let heir = federation.owner(self.relay, Shard(shard)).number;
            let by_heir = contested.iter().find(|part| part.by == heir && part.shards.contains(&shard));
            let votes = intact.contains(&shard).then(|| self.life()).or(by_heir.map(|part| part.life));
            given.entry(votes).or_default().push(shard);
        }
        for (votes, shards) in given {
            self.custody.keep(Kept { shards: Shards::from_iter(shards), owned_in: self.map_version, votes });
        }
    }

    /// Takes in a life of this relay that is not below this node's.
    fn yield_to(&mut self, own_number: u16, later: &Announced) {
        let (by, life) = (later.incarnation.node, self.life());
        self.custody.contested.retain(|part| part.by == by || !part.shards.overlaps(&later.shards));
        let shards = &later.shards & &self.all_intact();
        if shards.is_empty() {
            return;
        }
        if by == own_number {
            // So this disk is an old one.
            return self.disown_votes();
        }
        self.custody.inherited = &self.all_intact() - &shards;
        self.intact = Shards::default();
        self.custody.contested.push(Contested { shards, by, life });
    }

    fn reincarnate(&mut self, host: &mut impl Host) {
        if self.owned.is_empty() {
            return;
        }
        let nonce = rand::Rng::next_u64(host.rng());
        self.ledger.reincarnate(host.signer(), host.id().number, self.owned.clone(), nonce);
        self.ledger.own().into_iter().for_each(|own| self.custody.note_attempt(own.statement.clone()));
        self.unswept = self.owned.first().map(first_id);
        self.forgetful.clear();
        self.followed = Shards::default();
        self.gathering = None;
    }

    fn note_what_is_intact(&mut self) {
        self.custody.note_once_whole(OnceWhole {
            shards: self.all_intact(),
            life: self.life(),
            is_vouched: false,
        });
    }

    /// Release 0.6 leaves such a row as it is, so it counts only beside the memory that it was saved with.
    fn side_row<T: DeserializeOwned + Default>(&self, store: &dyn Store, row: &[u8]) -> T {
        let saved = Table::Memory.get::<(Hash, T)>(store, row);
        saved
            .filter(|(saved_with, _)| *saved_with == self.digest())
            .map(|(_, value)| value)
            .unwrap_or_default()
    }

    fn digest(&self) -> Hash {
        Hash::of("tessellate memory", self)
    }

    fn save(&mut self, host: &mut impl Host) {
        self.emptied = &self.emptied - &self.all_intact();
        Table::Memory.put(host.store(), EMPTIED_ROW, &(self.digest(), &self.emptied));
        self.note_what_is_intact();
        Table::Memory.put(host.store(), ONCE_WHOLE_ROW, &(self.digest(), &self.custody.once_whole));
        Table::Memory.put(host.store(), DOUBTS_ROW, &(self.digest(), &self.doubts));
        Table::Memory.put(host.store(), &[], &(FORMAT_VERSION, encode(self)));
        Table::Memory.put(host.store(), CUSTODY_ROW, &self.custody);
    }
}

fn findings_on(host: &mut impl Host, subject: Subject, shards: &Shards, end_shard: u16) -> Findings {
    match subject {
        Subject::Group(group) => group_findings(host, group),
        Subject::From(from) => page_findings(host, from, shards, end_shard),
    }
}

fn group_findings(host: &mut impl Host, group: GroupId) -> Findings {
    let row = AcceptorRow::read(host.store(), group);
    let values = rows::voted_values(host.store(), group, &row.acceptor);
    Findings::Group { group, state: row.acceptor.state().clone(), values }
}

/// Lists only the groups of `shards`.
fn page_findings(host: &mut impl Host, from: GroupId, shards: &Shards, end_shard: u16) -> Findings {
    let mut groups: Vec<(GroupId, u128)> = Vec::new();
    let shards = shards & &(0..end_shard).into();
    let mut next = id_from(from, &shards);
    while let Some(first) = next.filter(|_| groups.len() < PAGE_GROUPS) {
        let rows = AcceptorRow::read_from(host.store(), first, SCAN_GROUPS);
        next = rows.get(SCAN_GROUPS - 1).and_then(|(last, _)| id_after(*last, &shards));
        let wanted = rows.iter().filter(|(group, _)| shards.contains(&group.shard().0));
        groups.extend(wanted.map(|(group, row)| (*group, row.acceptor.fingerprint())));
    }
    groups.truncate(PAGE_GROUPS);
    let through = groups.get(PAGE_GROUPS - 1).map_or(last_id(end_shard - 1), |(last, _)| *last);
    Findings::Page { from, through, groups }
}

/// The lowest id in these shards that is not below `id`.
fn id_from(id: GroupId, shards: &Shards) -> Option<GroupId> {
    shards.range_from(id.shard().0).map(|range| id.max(first_id(range.start)))
}

pub fn first_id(shard: u16) -> GroupId {
    id_in(shard, 0)
}

fn last_id(shard: u16) -> GroupId {
    id_in(shard, u8::MAX)
}

fn id_in(shard: u16, filler: u8) -> GroupId {
    let mut id = [filler; 32];
    id[..2].copy_from_slice(&(shard.min(SHARDS - 1) << 4 | u16::from(filler >> 4)).to_be_bytes());
    GroupId(id)
}

/// The lowest id in these shards that is above `id`.
pub fn id_after(mut id: GroupId, shards: &Shards) -> Option<GroupId> {
    let carry = id.0.iter().rposition(|byte| *byte < u8::MAX)?;
    id.0[carry] += 1;
    id.0[carry + 1..].fill(0);
    id_from(id, shards)
}
