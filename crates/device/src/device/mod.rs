//! One device: its connection, groups and boards.

pub(crate) mod attachments;
mod backstage;
mod belonging;
mod boards;
mod clearing;
pub(crate) mod diagnosis;
pub(crate) mod embargoes;
mod foreign_attachments;
pub(crate) mod import;
mod inbound;
pub(crate) mod ledger;
mod lost_attachments;
pub(crate) mod moving;
#[cfg(feature = "yrs")]
pub(crate) mod postponed;
mod purging;
mod reading_places;
mod recovering;
mod refreshes;
mod refused;
mod renewals;
mod renewers_turn;
pub(crate) mod spaces;
mod tokens;
mod turn;
mod unwatched;
mod upkeep;
pub(crate) mod versions;
mod withheld;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tessellate_wire::codec::decode_first;
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::{
    BoardId, Clock, DeviceId, Federation, GroupId, Map, RelayId, Rng, StreamId, Time, Topic, UserId,
};

pub(crate) use self::embargoes::Embargoes;
pub(crate) use self::renewals::Sharing;
use crate::blob::Download;
use crate::board::Board;
use crate::calendar::Calendar;
use crate::context::{Context, Core};
use crate::drafts::Drafts;
use crate::link::Link;
use crate::membership::{Enrolment, Membership};
use crate::outbox::Outbox;
use crate::reading::closed_boards::ClosedBoards;
use crate::reading::mailbox::Mailbox;
use crate::reading::news::News;
use crate::reading::subscriptions::Subscriptions;
use crate::rows::{Rows, Table, parse_board};
use crate::{Config, Connectivity, Document, Error, Store, encrypted, learned_charter, upgrade};

pub struct Device<S, D> {
    core: Core<S>,
    outbox: Outbox,
    subscriptions: Subscriptions,
    boards: Map<BoardId, Board<D>>,
    /// How many edits of other devices each held when the app last looked. `None` if it was opened with news.
    unwatched: Map<BoardId, Option<u64>>,
    awaiting_backstage: BTreeSet<BoardId>,
    reading_places: reading_places::ReadingPlaces,
    /// Relays' wishes for snapshots of those boards.
    snapshot_wishes: Map<BoardId, Option<Bytes>>,
    closed_boards: ClosedBoards,
    news: News,
    spaces: spaces::Spaces,
    shorthand: tessellate_wire::shorthand::Reader,
    /// The user's `Keys` and `Inbox` topics.
    mailboxes: Map<Topic, Mailbox>,
    downloads: Map<Topic, Download>,
    drafts: Drafts,
    /// Of the boards that have postponed edits.
    postponed_counts: BTreeMap<BoardId, usize>,
    attended: Vec<Topic>,
    /// Open boards that the app has asked to have kept current, and has yet to get a copy of.
    asked_refreshes: BTreeSet<BoardId>,
    /// A reader of an attachment has asked for other chunks.
    wants_turn: bool,
    checks: lost_attachments::Checks,
    withheld: BTreeMap<GroupId, withheld::Withheld>,
    renewal: tokens::Renewal,
    /// When a closed board may next be opened for a renewal of its snapshot.
    renewal_retries: Map<BoardId, Time>,
    restores: BTreeMap<BoardId, versions::turns::Turns>,
    /// Own versions whose uploads relays have refused.
    refused_versions: BTreeSet<crate::VersionId>,
    /// Those found unsaved since the last turn. Each that is awaited is asked about after every turn.
    awaited_versions: BTreeSet<crate::VersionId>,
    /// The own uploads that may have to be given up, once their board's running sync has ended.
    doubtful_uploads: Map<BoardId, BTreeSet<tessellate_wire::BlobId>>,
    /// Those that may hold a copy for an automatic version.
    holding_boards: Vec<BoardId>,
    reported: Connectivity,
    /// When a report that the device was online last ceased to hold.
    lost_majority_at: Option<Time>,
    /// The date of the last word from the relay in use, if that has a majority.
    in_touch_at: Option<u64>,
    has_failed: bool,
    /// On the device's own clock, which is behind the driver's by `stalled`.
    deadline: Option<Time>,
    stalled: Duration,
}

impl<S: Store, D: Document> Device<S, D> {
    /// Sets up a new device in an empty store. It is durable after the first [`Output::Sync`](crate::Output::Sync).
    pub fn create(config: Config, store: S, enrolment: Enrolment, clock: Clock) -> Result<Self, Error> {
        let (mut context, version) = Self::start(config, store, clock)?;
        if version.is_some() {
            return Err(Error::AlreadySetUp);
        }
        context.rows.set_version(upgrade::STORE_VERSION);
        let settings = context.config.membership.clone();
        let membership = Membership::enrol(&mut context, settings, enrolment);
        context.rows.ticket();
        Self::assemble(context, membership)
    }

    /// Resumes the device that the store holds.
    pub fn open(config: Config, store: S, clock: Clock) -> Result<Self, Error> {
        let (mut context, version) = Self::start(config, store, clock)?;
        upgrade::convert(&mut context.rows, version.ok_or(Error::NotSetUp)?)?;
        context.rows.check_census();
        context.rows.check()?;
        let settings = context.config.membership.clone();
        let membership = Membership::open(&mut context, settings);
        context.rows.check()?;
        let mut device = Self::assemble(context, membership?)?;
        device.check_federation()?;
        device.resume_withholding();
        Ok(device)
    }

    pub fn id(&self) -> DeviceId {
        self.core.id
    }

    pub fn user(&self) -> UserId {
        self.core.membership.identity().user()
    }

    /// Where to look up the nodes named by [`Output::Connect`](crate::Output::Connect).
    pub fn federation(&self) -> &Arc<Federation> {
        &self.core.context.config.federation
    }

    pub fn store(&self) -> &S {
        &self.core.context.rows.store
    }

    pub fn store_mut(&mut self) -> &mut S {
        &mut self.core.context.rows.store
    }

    /// What the driver has kept under this name.
    pub fn note(&self, name: &str) -> Option<String> {
        self.core.context.rows.get(&Table::Notes.of(&name))
    }

    /// Stores a text for the driver, in one batch with the rest of this turn. `None` erases it.
    pub fn set_note(&mut self, name: &str, text: Option<&str>) {
        let (rows, key) = (&mut self.core.context.rows, Table::Notes.of(&name));
        match text {
            Some(text) => rows.put(key, &text),
            None => rows.delete(key),
        }
    }

    pub fn membership(&self) -> &Membership {
        &self.core.membership
    }

    /// For the calls on [`Membership`] that need a host.
    pub fn with_membership<T>(&mut self, call: impl FnOnce(&mut Membership, &mut Context<S>) -> T) -> T {
        call(&mut self.core.membership, &mut self.core.context)
    }

    pub fn connectivity(&self) -> Connectivity {
        self.core.context.link.connectivity()
    }

    /// Why the device came to its session.
    pub fn move_reason(&self) -> crate::MoveReason {
        self.core.context.link.move_reason()
    }

    /// How often it has dialled, and why.
    pub fn dials(&self) -> &[(crate::DialReason, u32)] {
        self.core.context.link.dials()
    }

    /// That of the gateway in use, which says what may be asked of it.
    pub fn relay_release(&self) -> Option<tessellate_wire::Release> {
        self.core.context.link.release()
    }

    /// Moves to this relay as soon as it answers, and tries it first from now on.
    pub fn prefer_relay(&mut self, relay: Option<RelayId>) {
        self.core.context.link.prefer(relay, self.core.context.clock.now);
    }

    /// Somebody is waiting for an answer, so a relay that is slow to take the device in is soon passed over.
    pub fn hurry(&mut self) {
        self.core.context.link.hurry();
    }

    /// The network has changed: checks the session, dials now instead of backing off, and measures relays anew.
    pub fn reconnect_now(&mut self) {
        self.core.context.link.handle_new_network(self.core.context.clock.now);
    }

    fn start(config: Config, store: S, clock: Clock) -> Result<(Context<S>, Option<u32>), Error> {
        if store.get(encrypted::MARK)?.is_some() {
            return Err(Error::WrongStorageKey);
        }
        let rows = Rows::new(store);
        let version = rows.version();
        rows.check()?;
        let mut rng = Rng::from_seed(config.seed);
        let context = Context {
            calendar: Calendar::new(clock),
            link: Link::default(),
            carrier: Default::default(),
            cache: Default::default(),
            awaiting_rows: Default::default(),
            own_removals: Default::default(),
            sending: Default::default(),
            sharing: Default::default(),
            shared_spaces: Default::default(),
            embargoes: Default::default(),
            purged: Default::default(),
            trash: Default::default(),
            preloaded: None,
            moves: Default::default(),
            differing_folds: 0,
            wrong_snapshots: 0,
            stream: StreamId(random_bytes(&mut rng)),
            agenda: Default::default(),
            holdings: Default::default(),
            events: Default::default(),
            errands: Default::default(),
            held: Default::default(),
            absent_blobs: Default::default(),
            backstage: Default::default(),
            refusals: Default::default(),
            config,
            clock,
            rng,
            rows,
        };
        Ok((context, version))
    }

    fn assemble(mut context: Context<S>, membership: Membership) -> Result<Self, Error> {
        let id = membership.identity().device();
        context.link.recall(context.rows.get(&Table::Distances.key()).unwrap_or_default());
        context.link.prefer(context.config.preferred_relay, context.clock.now);
        context.link.spread_by(id);
        if let Some(learned) = learned_charter::load(&context.rows) {
            context.follow_charter(&learned);
        }
        context.purged = crate::purged::Purged::load(&context.rows);
        context.moves = crate::moves::Moves::load(&context.rows);
        context.trash = crate::trash::Trash::load(&context.rows);
        context.wake_for_renewals();
        context.embargoes = Embargoes::load(&context.rows);
        context.wake_for_embargoes();
        let outbox = Outbox::load(&mut context);
        context.wake_for_versions(&outbox);
        let drafts = Drafts::load(&mut context.rows);
        // Each row is a list, which begins with its length.
        let count = |(key, row): (Bytes, Bytes)| Some((parse_board(&key)?, decode_first(&row).ok()?.0));
        let postponed_counts =
            context.rows.scan_bytes(&Table::Postponed.key()).into_iter().filter_map(count).collect();
        context.rows.check()?;
        let mut device = Device {
            deadline: Some(context.now()),
            core: Core { context, membership, id },
            outbox,
            subscriptions: Subscriptions::default(),
            boards: Map::default(),
            unwatched: Map::default(),
            awaiting_backstage: BTreeSet::new(),
            reading_places: Default::default(),
            snapshot_wishes: Map::default(),
            closed_boards: ClosedBoards::default(),
            news: News::default(),
            spaces: Default::default(),
            shorthand: Default::default(),
            mailboxes: Map::default(),
            downloads: Map::default(),
            drafts,
            postponed_counts,
            attended: Vec::new(),
            asked_refreshes: BTreeSet::new(),
            wants_turn: false,
            checks: Default::default(),
            withheld: BTreeMap::new(),
            renewal: Default::default(),
            renewal_retries: Map::default(),
            restores: BTreeMap::new(),
            refused_versions: BTreeSet::new(),
            awaited_versions: BTreeSet::new(),
            doubtful_uploads: Map::default(),
            holding_boards: Vec::new(),
            reported: Connectivity::Offline,
            lost_majority_at: None,
            in_touch_at: None,
            has_failed: false,
            stalled: Duration::ZERO,
        };
        BTreeSet::from_iter(device.ledger_boards()).into_iter().for_each(|id| device.review_ledger(id));
        Ok(device)
    }
}
