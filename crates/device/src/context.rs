//! What every part of a device shares: the clock, the store, the link and the event queue.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessellate_group::Renewals;
use tessellate_wire::charter::SignedMap;
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::device::Request;
use tessellate_wire::receipt::Holds;
use tessellate_wire::record::Header;
use tessellate_wire::{
    BlobId, BoardId, BoardKey, Charter, Clock, DeviceId, Federation, GroupId, Hash, Map, Refusal, RelayId,
    RelaySet, Rng, Set, StreamId, Time, Topic,
};

use crate::agenda::{Agenda, doubled, jittered};
use crate::attachment_cache::AttachmentCache;
use crate::blob::Absence;
use crate::calendar::Calendar;
use crate::carrier::Carrier;
use crate::device::Sharing;
use crate::link::{Link, Trouble};
use crate::membership::{Authority, ContentKey, Host, Membership, Role, Status, Unlifted};
use crate::membership::{Purge, Refused};
use crate::own_removals::OwnRemovals;
use crate::reading::holdings::{Holdings, Question};
use crate::rows::{Rows, Table, Ticket};
use crate::sealing::parse_authored;
use crate::timers::{AFTER_REFUSAL, FIRST_RETRY, LONGEST_RETRY};
use crate::{Config, Event, Store, learned_charter};

/// The device, as the [`Host`] of its [`Membership`].
pub struct Context<S> {
    pub(crate) config: Config,
    pub(crate) clock: Clock,
    pub(crate) calendar: Calendar,
    pub(crate) rng: Rng,
    pub(crate) rows: Rows<S>,
    pub(crate) link: Link,
    pub(crate) carrier: Carrier,
    pub(crate) agenda: Agenda,
    pub(crate) holdings: Holdings,
    pub(crate) events: VecDeque<Event>,
    pub(crate) errands: VecDeque<Errand>,
    /// Requests that wait for the disk.
    pub(crate) held: VecDeque<(Ticket, Request)>,
    /// Blobs that no relay would supply.
    pub(crate) absent_blobs: Map<Topic, Absence>,
    pub(crate) cache: AttachmentCache,
    /// Topics that wait for the store to load rows.
    pub(crate) awaiting_rows: Set<Topic>,
    pub(crate) own_removals: OwnRemovals,
    /// Each group's boards on which the ledger has work that waits, and whether a change waits for those.
    pub(crate) sending: Map<GroupId, (Set<BoardId>, bool)>,
    pub(crate) sharing: BTreeMap<BoardId, Sharing>,
    /// For each space, the ids of the wishes that wait for its further boards' renewals.
    pub(crate) shared_spaces: Map<GroupId, Range<u64>>,
    pub(crate) embargoes: crate::device::Embargoes,
    pub(crate) purged: crate::purged::Purged,
    pub(crate) trash: crate::trash::Trash,
    pub(crate) moves: crate::moves::Moves,
    pub(crate) differing_folds: u64,
    pub(crate) wrong_snapshots: u64,
    pub(crate) stream: StreamId,
    pub(crate) refusals: crate::refusals::StandingRefusals,
    pub(crate) backstage: Map<BoardId, Backstage>,
    /// For the board that is being opened.
    pub(crate) preloaded: Option<Box<crate::Preloading>>,
}

/// A board that the device has opened by itself. The app sees nothing of it.
#[derive(Default)]
pub(crate) struct Backstage {
    /// A relay's wish for a snapshot, until the work begins, with the signed notice if it is to be checked.
    pub wish: Option<Option<Bytes>>,
    pub opened_at: Time,
    pub until: Time,
    /// When it last had a snapshot to take or check.
    pub busy_at: Time,
    /// How many edits of other devices it had when it was opened.
    pub seen: u64,
    /// It has been read for news, and synced, since the app last got a copy.
    pub is_read: bool,
    /// How many of those edits that copy had, and when the app may get the next.
    pub reported: u64,
    pub next_report_at: Time,
}

/// Work for a part of the device that the asker cannot reach. It is done in the same turn.
pub(crate) enum Errand {
    Post(Topic, Bytes),
    Withdraw(Topic, Hash),
    Follow(Topic),
    AskWitnesses(Topic),
    Watch(GroupId),
    Unwatch(GroupId),
    /// Fetches a blob that a board is waiting for.
    Download(Topic),
    /// Drops a blob that is no longer wanted, however much of it has come.
    Discard(Topic),
    /// An edit says that its board no longer uses the blob.
    Spent(BoardId, BlobId),
    /// The board's document holds edits that were refused.
    Taint(BoardId),
    /// Relays have lost records of the board, and so perhaps attachments too.
    Doubt(BoardId),
    /// Three relays have signed for each chunk of an attachment or a version.
    Uploaded(Topic),
    /// A refused attachment goes out after all. The edit that noted it for versions may have been refused too.
    Reattach(BoardId, BlobId),
    /// The index has merged edits, or a closed board has news.
    Relist(BoardId),
}

impl<S: Store> Context<S> {
    pub(crate) fn now(&self) -> Time {
        self.clock.now
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.refusals.note(&event);
        match event {
            Event::Merged { board, .. }
            | Event::SnapshotMerged { board, .. }
            | Event::Rebuilt { board }
            | Event::Synced { board }
                if board.key == BoardKey::INDEX =>
            {
                self.errands.push_back(Errand::Relist(board))
            }
            Event::Merged { board, .. }
            | Event::SnapshotMerged { board, .. }
            | Event::Rebuilt { board }
            | Event::Synced { board }
            | Event::Presence { board, .. }
                if self.is_backstage(board) => {}
            event => self.events.push_back(event),
        }
    }

    /// Whether the board's rows in these tables can be read now. If not, it is attended to once they can.
    pub(crate) fn has_rows(&mut self, board: BoardId, tables: &[Table]) -> bool {
        let lacking = tables.iter().filter(|table| !self.rows.is_at_hand(&table.of_board(board))).count();
        self.awaiting_rows.extend((lacking > 0).then_some(Topic::Board(board)));
        lacking == 0
    }

    pub(crate) fn is_backstage(&self, board: BoardId) -> bool {
        self.backstage.contains_key(&board)
    }

    /// Whether `at` has come. If not, the topic is attended to then.
    pub(crate) fn is_due(&mut self, topic: Topic, at: Time) -> bool {
        self.agenda.is_due(topic, at, self.clock.now)
    }

    /// The same for an answer, which may be waiting behind something large on a slow link.
    pub(crate) fn is_overdue(&mut self, topic: Topic, due: Time) -> bool {
        self.is_due(topic, self.allowing_for_link(due))
    }

    /// Takes from a relay's charter whatever it proves to be newer.
    pub(crate) fn follow_charter(&mut self, theirs: &Charter) {
        if let Some(Ok(Some(merged))) = self.config.charter.as_ref().map(|own| own.merge(theirs)) {
            learned_charter::store(&mut self.rows, &merged);
            self.config.federation = Arc::new(merged.federation.clone());
            self.config.charter = Some(Arc::new(merged));
        }
    }

    pub(crate) fn follow_map(&mut self, map: SignedMap) {
        if let Some(theirs) = self.config.charter.as_ref().map(|own| own.with_map(map)) {
            self.follow_charter(&theirs);
        }
    }

    /// A timeout, stretched while answers are slow.
    pub(crate) fn patience(&self, usual: Duration) -> Duration {
        self.link.patience(usual, self.clock.now)
    }

    pub(crate) fn report(&mut self, trouble: Trouble) {
        self.link.report(trouble, self.clock.now);
    }

    pub(crate) fn new_stream(&mut self) -> StreamId {
        StreamId(random_bytes(&mut self.rng))
    }

    /// When to try again after this many earlier failures, or when the relay said to.
    pub(crate) fn retry_time(&mut self, refusal: Option<&Refusal>, failures: u32) -> Time {
        let wait = match refusal {
            Some(Refusal::TooFast { retry_ms } | Refusal::Later { retry_ms }) => {
                Duration::from_millis((*retry_ms).max(5).into()).min(LONGEST_RETRY)
            }
            Some(Refusal::Embargoed { .. }) => FIRST_RETRY,
            Some(Refusal::Quota(_) | Refusal::TooLarge { .. } | Refusal::Malformed(_)) => LONGEST_RETRY,
            _ => doubled(AFTER_REFUSAL, failures),
        };
        self.clock.now + jittered(wait, &mut self.rng)
    }
}

impl<S: Store> Host for Context<S> {
    fn clock(&self) -> Clock {
        Clock { unix_s: self.calendar.best_guess(), ..self.clock }
    }

    fn date(&self) -> Option<u64> {
        self.calendar.date()
    }

    fn own_date(&self) -> u64 {
        self.calendar.own_date()
    }

    fn rng(&mut self) -> &mut Rng {
        &mut self.rng
    }

    fn federation(&self) -> &Arc<Federation> {
        &self.config.federation
    }

    fn rows(&self) -> &Rows<dyn Store + '_> {
        &self.rows
    }

    fn rows_mut(&mut self) -> &mut Rows<dyn Store + '_> {
        &mut self.rows
    }

    fn sync_rows(&mut self) {
        self.rows.ticket();
    }

    fn relay(&self) -> Option<RelayId> {
        self.link.relay()
    }

    fn reachable(&self) -> RelaySet {
        self.link.reachable()
    }

    fn has_open_board(&self, group: GroupId) -> bool {
        self.link.open_boards().iter().any(|board| board.group == group)
    }

    fn is_uploading(&self) -> bool {
        self.carrier.is_uploading(self.clock.now)
    }

    fn report_stuck(&mut self) {
        self.report(Trouble::Stuck);
    }

    fn report_withholding(&mut self) {
        self.report(Trouble::Withholding);
    }

    fn stay_until(&mut self, until: Time) {
        self.link.stay_until(until, self.clock.now);
    }

    fn excuse_until(&mut self, until: Time) {
        self.link.excuse_until(until);
    }

    fn relay_has_strikes(&self) -> bool {
        self.link.has_strikes(self.clock.now)
    }

    fn allowing_for_link(&self, due: Time) -> Time {
        self.carrier.allowing_for_link(&self.link, due, self.clock.now)
    }

    fn allowing_for_bulk(&self, due: Time) -> Time {
        self.carrier.allowing_for_bulk(&self.link, due, self.clock.now)
    }

    fn send(&mut self, request: Request) {
        self.carrier.send(&mut self.link, request, self.clock.now);
    }

    fn witnesses(&self, topic: Topic, question: Question, test: &dyn Fn(&Holds) -> bool) -> RelaySet {
        self.holdings.relays(topic, question, test)
    }

    fn new_question(&mut self) -> Question {
        self.holdings.new_question(&mut self.rng)
    }

    fn ask(&mut self, topic: Topic, question: Question, relays: RelaySet, is_routine: bool) {
        let request = self.holdings.ask(topic, question, relays, is_routine, self.clock.now);
        self.send(request);
    }

    fn send_when_durable(&mut self, request: Request) {
        if self.relay().is_some() {
            self.held.push_back((self.rows.ticket(), request));
        }
    }

    fn post(&mut self, topic: Topic, record: Bytes) {
        self.errands.push_back(Errand::Post(topic, record));
    }

    fn withdraw(&mut self, topic: Topic, digest: Hash) {
        self.errands.push_back(Errand::Withdraw(topic, digest));
    }

    fn is_sending(&mut self, group: GroupId) -> bool {
        self.sending.get_mut(&group).map(|(_, is_awaited)| *is_awaited = true).is_some()
    }

    fn holds_back_work(&self, group: GroupId) -> bool {
        self.own_removals.hold_back_work(group)
    }

    fn may_share(&mut self, group: GroupId, wish: u64) -> bool {
        // A newcomer must not get the values that they replace.
        if self.rows.boards_in(Table::Postponed, group).next().is_some() {
            return false;
        }
        let may_share_first = self.may_share_board(group.first_board(), wish);
        if !self.config.takes_snapshots {
            return may_share_first;
        }
        let waiting = self.shared_spaces.entry(group).or_default();
        if wish >= waiting.end {
            waiting.end = wish + 1;
            self.agenda.touch(Topic::Group(group));
        }
        may_share_first && wish < waiting.start
    }

    fn foresee_embargo(&mut self, group: GroupId, has_rivals: bool) {
        Context::foresee_embargo(self, group, has_rivals)
    }

    fn owe_lift(&mut self, group: GroupId, wish: u64, user: Unlifted, rank: u32) {
        Context::owe_lift(self, group, wish, user, rank)
    }

    fn awaiting_lifts(&self, group: GroupId) -> crate::membership::OwedLifts {
        self.unlifted_users(group)
    }

    fn knows_of_residue(&self, group: GroupId) -> bool {
        self.rows.boards_in(Table::Residue, group).any(|id| crate::board::has_residue(&self.rows, id))
    }

    fn renewals(&self, group: GroupId) -> Renewals {
        crate::board::latest_renewals(&self.rows, group)
    }

    fn note_purged(&mut self, group: GroupId, boards: &[BoardKey]) {
        self.purged.note(&mut self.rows, group, boards);
    }

    fn may_purge(&mut self, group: GroupId, purge: Purge) -> Option<Result<(), Refused>> {
        self.trash.verdict(group, purge, self.clock.now)
    }

    fn note_moves(&mut self, group: GroupId, moves: &tessellate_group::Moves) {
        self.moves.note(&mut self.rows, group, moves);
    }

    fn follow(&mut self, topic: Topic) {
        self.errands.push_back(Errand::Follow(topic));
    }

    fn ask_witnesses(&mut self, topic: Topic) {
        self.errands.push_back(Errand::AskWitnesses(topic));
    }

    fn watch(&mut self, group: GroupId) {
        self.errands.push_back(Errand::Watch(group));
    }

    fn unwatch(&mut self, group: GroupId) {
        self.errands.push_back(Errand::Unwatch(group));
    }
}

/// What boards and outboxes work with: the context, and what membership knows.
pub(crate) struct Core<S> {
    pub context: Context<S>,
    pub membership: Membership,
    pub id: DeviceId,
}

/// This device's place in a group, as far as its board is concerned.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// The group is not certified yet. Edits are taken, and wait.
    Creator,
    Writer,
    Reader,
    /// Removed, or the group was deleted, or the board purged.
    Out,
    /// Not joined yet, or stopped by a fork.
    Unknown,
}

impl<S: Store> Core<S> {
    pub fn standing(&self, group: GroupId) -> Standing {
        match self.membership.group(group).map(|info| (info.status, info.role)) {
            Some((Status::Creating, _)) => Standing::Creator,
            Some((Status::Member, Some(Role::Editor | Role::Admin))) => Standing::Writer,
            Some((Status::Member, _)) => Standing::Reader,
            Some((Status::Removed | Status::Deleted, _)) => Standing::Out,
            _ => Standing::Unknown,
        }
    }

    pub fn standing_on(&self, board: BoardId) -> Standing {
        if self.context.purged.contains(board) { Standing::Out } else { self.standing(board.group) }
    }

    /// The newest epoch that this device has entered, while it is a member.
    pub fn epoch(&self, group: GroupId) -> Option<u64> {
        self.membership.group(group).filter(|info| info.status == Status::Member).map(|info| info.epoch)
    }

    pub fn content_key(&mut self, group: GroupId, epoch: u64) -> Option<ContentKey> {
        self.membership.content_key(&mut self.context, group, epoch)
    }

    pub fn authority(&mut self, group: GroupId, header: &Header) -> Authority {
        self.membership.authority(&mut self.context, group, header.author, header.epoch)
    }

    /// Whether a device that could write has signed the record for this board, which therefore exists.
    pub fn is_by_writer(&mut self, board: BoardId, record: &[u8]) -> bool {
        parse_authored(record).is_some_and(|record| {
            matches!(self.authority(board.group, &record.header), Authority::Holds | Authority::LostIn(_))
                && record.is_signed_for(&Topic::Board(board))
        })
    }

    pub fn hear_of_epoch(&mut self, group: GroupId, epoch: u64, from: Option<RelayId>) {
        self.membership.handle_epoch_heard(&mut self.context, group, epoch, from);
    }
}
