//! A board's state at a cursor, as one blob: taking one, and starting from one.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::limits::{MAX_AWAITED, MAX_RELEASES};
use tessellate_wire::log::{Head, Heads, LogId, Records, covers_base, head_of};
use tessellate_wire::record::{Endorsement, Header, Kind, SnapshotNotice};
use tessellate_wire::{BlobId, BoardId, Map, Set, Topic, decode, encode};

use super::content::Content;
use super::replica::{Pending, StreamKey, first_edits};
use crate::blob::{self, Availability, MAX_BLOB_BYTES};
use crate::context::{Context, Core, Errand};
use crate::membership::{Authority, Role};
use crate::outbox::{Cargo, Outbox};
use crate::reading::cursor::{Cursor, Place};
use crate::reading::feed::Feed;
use crate::reading::renaming::Renaming;
use crate::reading::witnesses::Witnesses;
use crate::rows::Table;
use crate::sealing::parse_authored;
use crate::{Document, Event, Store};

const VERSION: u8 = 1;
/// As many as a relay offers.
const REMEMBERED_LOADS: usize = 8;
/// Reading a record takes about as long as loading this much of a snapshot.
pub(super) const BYTES_PER_RECORD: u64 = 256;

#[derive(Serialize, Deserialize)]
pub(super) struct Snapshot {
    pub covers: Heads,
    pub streams: Vec<(StreamKey, u64)>,
    /// Records under `covers` that are not merged travel along, so trimming cannot lose them.
    pub pending: Pending,
    pub state: Bytes,
}

pub(super) enum Fetched {
    Ready(Box<Snapshot>),
    NotYet,
    Unusable,
}

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Load,
    Check,
}

/// A notice's sequence number, which tells a sole writer's two notices apart.
#[derive(Debug, Clone, Copy)]
pub(super) enum Stance {
    Proposes = 0,
    Confirms = 1,
}

impl Snapshot {
    /// Starts the upload. The notice is for posting once that is settled.
    pub fn take<S: Store, D: Document>(
        core: &mut Core<S>,
        outbox: &mut Outbox,
        content: &Content<D>,
        cursor: &Cursor,
    ) -> Option<SnapshotNotice> {
        let (covers, mut pending) = (cursor.heads(), content.replica.pending.clone());
        let unjudged: Vec<_> = content.replica.waiting_places().collect();
        pending.evidence.locate(cursor);
        pending.evidence.prune(&Cursor::at(covers.clone(), false), &unjudged);
        let releases = pending.spent.iter().rev().take(MAX_RELEASES).copied().collect();
        let streams = content.replica.streams.clone().into_iter().collect();
        let snapshot = Snapshot { covers, streams, pending, state: content.state.encode().into() };
        let bytes = Bytes::from(encode(&(VERSION, &snapshot)));
        let awaits = content.replica.awaited_places(core);
        let blob = (bytes.len() <= MAX_BLOB_BYTES && awaits.len() <= MAX_AWAITED)
            .then(|| outbox.push_snapshot(core, content.board, &bytes))?;
        Some(SnapshotNotice { blob, bytes: bytes.len() as u64, covers: snapshot.covers, releases, awaits })
    }

    pub fn fetch<S: Store>(
        core: &mut Core<S>,
        board: BoardId,
        notice: &SnapshotNotice,
        purpose: Purpose,
    ) -> Fetched {
        let topic = Topic::Blob(board, notice.blob);
        let bytes = match blob::request(&mut core.context, topic) {
            Availability::Stored(bytes) => bytes,
            Availability::Fetching => {
                discard_earlier(&mut core.context, board, notice.blob, purpose);
                return Fetched::NotYet;
            }
            Availability::NotFound(_) => return Fetched::Unusable,
        };
        let is_bound = blob::is_bound(&core.context.rows, topic);
        blob::delete(&mut core.context.rows, topic);
        if matches!(purpose, Purpose::Check) && !is_bound {
            // Its author could give newcomers other content than this.
            return Fetched::Unusable;
        }
        match bytes.split_first().map(|(version, rest)| (*version, decode::<Snapshot>(rest))) {
            Some((VERSION, Ok(snapshot)))
                if snapshot.covers == notice.covers && snapshot.pending.is_genuine(board) =>
            {
                Fetched::Ready(Box::new(snapshot))
            }
            unusable => {
                let version = unusable.map(|(version, _)| version);
                tracing::warn!(?board, version, supported = VERSION, "cannot read a snapshot");
                Fetched::Unusable
            }
        }
    }

    fn merge_into<S: Store, D: Document>(
        mut self,
        core: &mut Core<S>,
        content: &mut Content<D>,
        feed: &mut Feed,
        trimmed: &Heads,
    ) {
        let ((reach, renaming), cursor) = (reach(&self.covers, trimmed, feed), &mut feed.cursor);
        self.pending.rename(&renaming);
        // A log that is not followed holds other records here, which other fences cover.
        self.pending.keep_places(|(log, _)| reach.iter().any(|(followed, _)| *followed == log));
        // Nothing links what was read of a skipped log to the snapshot's head, so it may have been another story.
        let is_skipped = |log: LogId| cursor.position(log) < head_of(&reach, log).position;
        content.replica.pending.keep_places(|(log, _)| !is_skipped(log));
        let is_unproven = |place: Place| is_skipped(place.0) && !cursor.is_confirmed(place);
        content.replica.pending.evidence.forget_found(is_unproven);
        let streams: Map<StreamKey, u64> = self.streams.iter().copied().collect();
        content.kept.unplace_left_out(&streams, &self.pending, is_unproven);
        content.add_and_store(core, self.state, false);
        content.echoes.handle_snapshot(&self.streams, self.pending.waiting_records());
        blob::drop_if_scarce(&mut core.context, content.board, &self.pending.spent);
        content.replica.absorb(&self.streams, self.pending);
        cursor.skip_to(&reach);
        content.skipped.skip_to(&reach);
        content.replica.hearsay.retain(|hearsay| !cursor.is_confirmed(hearsay.place));
        content.kept.handle_snapshot(cursor, &streams);
        let streams = self.streams.into_iter().map(|(stream, count)| first_edits(stream, count));
        core.context.emit(Event::SnapshotMerged { board: content.board, streams: streams.collect() });
    }
}

/// A download outlives whatever asked for it, so that it can resume. One that is overtaken would stay for ever.
fn discard_earlier<S: Store>(context: &mut Context<S>, board: BoardId, blob: BlobId, purpose: Purpose) {
    let key = Table::Fetched.of_board(board);
    let mut fetched: [Option<BlobId>; 2] = context.rows.get(&key).unwrap_or_default();
    let earlier = fetched[purpose as usize].replace(blob);
    if earlier != Some(blob) {
        let unwanted = earlier.filter(|_| !fetched.contains(&earlier));
        context.errands.extend(unwanted.map(|blob| Errand::Discard(Topic::Blob(board, blob))));
        context.rows.put(key, &fetched);
    }
}

/// Whether the blob is a snapshot that the device fetches to confirm it, and has no need of itself.
pub(crate) fn is_only_being_checked<S: Store>(context: &Context<S>, board: BoardId, blob: BlobId) -> bool {
    let fetched: [Option<BlobId>; 2] = context.rows.get(&Table::Fetched.of_board(board)).unwrap_or_default();
    fetched[Purpose::Check as usize] == Some(blob) && fetched[Purpose::Load as usize] != Some(blob)
}

/// How far a snapshot takes a reader: to what it covers, and to the bases of branches grafted onto that.
/// Where the relay has told another story, only to where that relay's log begins.
/// The logs go by the relay's names, to which the renaming leads from the author's.
fn reach(covers: &Heads, trimmed: &Heads, feed: &Feed) -> (Heads, Renaming) {
    let mut cursor = Cursor::at(covers.clone(), false);
    let renaming = feed.target().map(|heads| Renaming::towards(heads, trimmed, &cursor)).unwrap_or_default();
    cursor.rename(&renaming);
    let covers = &cursor.heads();
    let is_followed =
        |place: &&(LogId, Head)| !feed.contradicted.contains(&place.0) || trimmed.contains(place);
    let grafts = trimmed.iter().filter(|(log, base)| log.is_graft() && covers_base(covers, *log, *base));
    (covers.iter().filter(is_followed).chain(grafts).copied().collect(), renaming)
}

pub(super) fn post_notice<S: Store>(
    core: &mut Core<S>,
    outbox: &mut Outbox,
    board: BoardId,
    notice: &SnapshotNotice,
    stance: Stance,
) {
    let Some(epoch) = core.epoch(board.group) else { return };
    let records: u64 = notice.covers.iter().map(|(_, head)| head.position).fold(0, u64::saturating_add);
    tracing::debug!(?board, ?stance, records, bytes = notice.bytes, "posting a snapshot's notice");
    let (topic, stream) = (Topic::Board(board), core.context.stream);
    let header = Header { kind: Kind::Snapshot, epoch, author: core.id, stream, sequence: stance as u64 };
    let record = core.sign(&topic, header, &encode(notice));
    outbox.push(&mut core.context, topic, Cargo::Record(record));
}

/// A notice with a good signature, and who signed it.
pub(super) fn parse_notice(board: BoardId, record: &[u8]) -> Option<(Header, SnapshotNotice)> {
    let record = parse_authored(record).filter(|record| record.header.kind == Kind::Snapshot)?;
    record.is_signed_for(&Topic::Board(board)).then_some((record.header, decode(record.body).ok()?))
}

/// The snapshots that the relay has offered, and which of them the device is loading.
#[derive(Default)]
pub(super) struct Offers {
    notices: Records,
    trimmed: Heads,
    tried: BTreeSet<BlobId>,
    loading: Option<Choice>,
}

struct Choice {
    notice: SnapshotNotice,
    /// Its signers alone do not make it sound, and the own relay may only pretend to have trimmed under it.
    needs_vouchers: bool,
}

/// Who stands behind a snapshot. Any but the best is a last resort.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Backing {
    /// It may be from when nobody else could write.
    OneUser,
    /// Two users, but this signer has been removed, and could have signed since in an old epoch.
    FormerWriter,
    Sound,
}

/// Of loading a snapshot, against reading the records under it.
#[derive(PartialEq, PartialOrd)]
enum Worth {
    Nothing,
    Quicker,
    Needed,
}

impl Offers {
    pub fn new(notices: Records, trimmed: Heads) -> Offers {
        Offers { notices, trimmed, tried: BTreeSet::new(), loading: None }
    }

    /// Loads the snapshots that are needed or save time. Returns whether the device is waiting for one.
    pub fn advance<S: Store, D: Document>(
        &mut self,
        core: &mut Core<S>,
        content: &mut Content<D>,
        feed: &mut Feed,
        witnesses: &mut Witnesses,
    ) -> bool {
        while !self.notices.0.is_empty() {
            if self.loading.is_none() {
                // Who may vouch for a snapshot depends on the epoch. Reading stops for that only if one could help.
                let is_in_step = core.membership.is_current(content.board.group);
                if core.epoch(content.board.group).is_none() || !is_in_step && self.may_help(content, feed) {
                    return true;
                }
                self.heed_releases(core, content, feed);
                self.loading = self.choose(core, content, feed);
            }
            let Some(Choice { notice, needs_vouchers }) = &mut self.loading else {
                *self = Offers::default();
                break;
            };
            if *needs_vouchers {
                match witnesses.vouch_for(&mut core.context, feed.topic, notice.digest()) {
                    Some(is_vouched) => *needs_vouchers = !is_vouched,
                    None => return true,
                }
            }
            if !*needs_vouchers {
                match Snapshot::fetch(core, content.board, notice, Purpose::Load) {
                    Fetched::Ready(snapshot) => {
                        let is_base = content.skipped.distance_to(&feed.cursor.heads()) == 0;
                        content.loaded.truncate(REMEMBERED_LOADS - 1);
                        content.loaded.push_front(notice.blob);
                        content.note_snapshot(core, notice.blob, is_base);
                        snapshot.merge_into(core, content, feed, &self.trimmed)
                    }
                    Fetched::NotYet => return true,
                    Fetched::Unusable => {}
                }
            }
            self.tried.extend(self.loading.take().map(|choice| choice.notice.blob));
        }
        false
    }

    /// Release 0.4 passed over the removal of an attachment if a snapshot counted it as merged. A later snapshot names it.
    fn heed_releases<S: Store, D>(&self, core: &mut Core<S>, content: &mut Content<D>, feed: &Feed) {
        let board = content.board;
        let spent: Set<BlobId> = content.replica.pending.spent.iter().copied().collect();
        let is_news = |record: &&[u8]| {
            parse_authored(record).and_then(|record| decode(record.body).ok()).is_some_and(
                |notice: SnapshotNotice| {
                    feed.cursor.distance_to(&notice.covers) == 0
                        && notice.releases.iter().any(|blob| !spent.contains(blob))
                },
            )
        };
        let mut notices: Vec<_> =
            self.notices.iter().filter(is_news).filter_map(|record| parse_notice(board, record)).collect();
        notices.retain(|(header, _)| core.authority(board.group, header) == Authority::Holds);
        for (_, notice) in notices.iter().filter(|(header, _)| header.sequence == Stance::Confirms as u64) {
            let signers = notices.iter().filter(|(_, other)| other == notice).map(|(header, _)| header);
            if is_seconded(core, board, signers) {
                notice.releases.iter().for_each(|blob| content.replica.spend(*blob));
            }
        }
    }

    /// Checks no signature, since it is asked in every turn of a wait.
    fn may_help<D>(&self, content: &Content<D>, feed: &Feed) -> bool {
        let mut notices = self.notices.iter().filter_map(|record| decode(parse_authored(record)?.body).ok());
        notices.any(|notice| self.worth(&notice, content, feed) > Worth::Nothing)
    }

    fn worth<D>(&self, notice: &SnapshotNotice, content: &Content<D>, feed: &Feed) -> Worth {
        let saves = feed.cursor.distance_to(&reach(&notice.covers, &self.trimmed, feed).0);
        let is_only_start = feed.cursor.distance_to(&self.trimmed) > 0 || content.dispute.is_some();
        // A record may stand for an oversized edit, so a count says little where the snapshot frees blobs.
        let saves_blobs = !notice.releases.is_empty()
            && saves > 0
            && feed.cursor.heads().iter().all(|(_, head)| head.position == 0);
        if (is_only_start && saves > 0)
            || (content.replica.lacks_blob && !content.loaded.contains(&notice.blob))
        {
            Worth::Needed
        } else if saves_blobs || saves.saturating_mul(BYTES_PER_RECORD) > notice.bytes {
            Worth::Quicker
        } else {
            Worth::Nothing
        }
    }

    fn choose<S: Store, D>(&self, core: &mut Core<S>, content: &Content<D>, feed: &Feed) -> Option<Choice> {
        let cursor = &feed.cursor;
        let notices: Vec<_> =
            self.notices.iter().filter_map(|record| parse_notice(content.board, record)).collect();
        // Only the writer that confirms one has seen that a majority of relays hold what it covers.
        let confirmations = notices.iter().filter(|(header, _)| {
            header.sequence == Stance::Confirms as u64 && could_write(core, content.board, header)
        });
        let confirmed: Vec<&SnapshotNotice> = confirmations.map(|(_, notice)| notice).collect();
        let mut usable = Vec::new();
        for (header, notice) in &notices {
            let worth = self.worth(notice, content, feed);
            if self.tried.contains(&notice.blob) || !confirmed.contains(&notice) || worth == Worth::Nothing {
                continue;
            }
            let signers = notices.iter().filter(|(_, other)| other == notice).map(|(header, _)| header);
            let backing = match core.authority(content.board.group, header) {
                Authority::Never | Authority::Unknown => continue,
                _ if !is_seconded(core, content.board, signers) => Backing::OneUser,
                Authority::LostIn(_) => Backing::FormerWriter,
                Authority::Holds => Backing::Sound,
            };
            usable.extend((backing == Backing::Sound || worth == Worth::Needed).then_some((backing, notice)));
        }
        let best = usable.into_iter().max_by_key(|(backing, notice)| {
            (*backing > Backing::OneUser, cursor.distance_to(&notice.covers), *backing)
        });
        let is_endorsed = |notice: &SnapshotNotice| {
            let statement = Endorsement { board: content.board, snapshot: notice.digest() };
            statement.find_in(self.notices.iter(), &core.context.config.federation).is_some()
        };
        best.map(|(backing, notice)| Choice {
            notice: notice.clone(),
            needs_vouchers: backing < Backing::Sound && !is_endorsed(notice),
        })
    }
}

fn could_write<S: Store>(core: &mut Core<S>, board: BoardId, header: &Header) -> bool {
    matches!(core.authority(board.group, header), Authority::Holds | Authority::LostIn(_))
}

/// Whether two users that could write have signed, unless the board has only one.
fn is_seconded<'a, S: Store>(
    core: &mut Core<S>,
    board: BoardId,
    signers: impl Iterator<Item = &'a Header>,
) -> bool {
    let mut users = BTreeSet::new();
    for header in signers {
        if could_write(core, board, header) {
            users.extend(core.membership.user_of(&mut core.context, board.group, header.author));
        }
    }
    users.len() > 1 || {
        let members = core.membership.members(&mut core.context, board.group);
        members.iter().filter(|member| member.role != Role::Viewer && !member.devices.is_empty()).count() <= 1
    }
}
