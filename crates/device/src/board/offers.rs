//! The confirmed snapshots that a relay offers: which of them to believe, and starting from one.

use std::collections::BTreeSet;

use tessellate_wire::log::{Head, Heads, LogId, Records, covers_base, head_of};
use tessellate_wire::objection::Retained;
use tessellate_wire::record::{Endorsement, Header, SnapshotNotice};
use tessellate_wire::retired::{is_mark, mark_in};
use tessellate_wire::{BlobId, BoardId, Map, Set, Topic, decode};

use super::content::Content;
use super::entrance::{reach, story_ending_at};
use super::replica::{Replica, StreamKey, first_edits};
use super::snapshot::{Fetched, Purpose, Snapshot, Stance, is_admin, parse_notice};
use crate::context::Core;
use crate::membership::{Authority, Role};
use crate::reading::cursor::Place;
use crate::reading::feed::Feed;
use crate::reading::witnesses::Witnesses;
use crate::sealing::parse_authored;
use crate::{Document, Event, Store};

/// As many as a relay offers.
const REMEMBERED_LOADS: usize = 8;
/// Reading a record takes about as long as loading this much of a snapshot.
const BYTES_PER_RECORD: u64 = 256;

/// The snapshots that the relay has offered, and which of them the device is loading.
#[derive(Default, Clone)]
pub(super) struct Offers {
    pub notices: Records,
    pub trimmed: Heads,
    pub retained: Option<Box<Retained>>,
    tried: BTreeSet<BlobId>,
    loading: Option<Choice>,
}

#[derive(Clone)]
pub(super) struct Choice {
    pub notice: SnapshotNotice,
    backing: Backing,
    /// Its signers alone do not make it sound, and the own relay may only pretend to have trimmed under it.
    needs_vouchers: bool,
}

/// Who stands behind a snapshot. Any but the best is a last resort.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Backing {
    /// An admin has presented it, and nobody has confirmed it.
    Inviter,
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

impl Choice {
    pub fn is_only_presented(&self) -> bool {
        self.backing == Backing::Inviter
    }

    /// `None` while witnesses may yet vouch for it.
    pub fn is_believed<S: Store>(
        &mut self,
        core: &mut Core<S>,
        topic: Topic,
        witnesses: &mut Witnesses,
    ) -> Option<bool> {
        if self.needs_vouchers {
            let digest = self.notice.digest();
            let digest =
                if self.is_only_presented() { SnapshotNotice::presented_digest(digest) } else { digest };
            self.needs_vouchers = !witnesses.vouch_for(&mut core.context, topic, digest)?;
        }
        Some(!self.needs_vouchers)
    }
}

impl Offers {
    pub fn new(notices: Records, trimmed: Heads, retained: Option<Box<Retained>>) -> Offers {
        Offers { notices, trimmed, retained, tried: BTreeSet::new(), loading: None }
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
                self.heed_rounds(core, content);
                self.heed_releases(core, content, feed);
                self.loading = self.choose(core, content, feed);
            }
            let Some(choice) = &mut self.loading else {
                *self = Offers::default();
                break;
            };
            let Some(is_believed) = choice.is_believed(core, feed.topic, witnesses) else { return true };
            if is_believed {
                let notice = &choice.notice.clone();
                match Snapshot::fetch(core, content.board, notice, Purpose::Load) {
                    Fetched::Ready(snapshot) => {
                        content.loaded.truncate(REMEMBERED_LOADS - 1);
                        content.loaded.push_front(notice.blob);
                        content.footing.change(core, content.board, |footing| footing.note_merged(notice));
                        snapshot.merge_into(core, content, feed, notice, self)
                    }
                    Fetched::NotYet => return true,
                    Fetched::Unusable => {}
                }
            }
            self.tried.extend(self.loading.take().map(|choice| choice.notice.blob));
        }
        false
    }

    fn heed_rounds<S: Store, D>(&self, core: &mut Core<S>, content: &mut Content<D>) {
        let known = content.footing.round;
        if self.round().number > known {
            let later = self.confirmed(core, content.board, |notice| notice.round().number > known);
            let believed =
                later.iter().filter(|choice| !choice.needs_vouchers).map(|choice| choice.notice.round());
            content
                .footing
                .change(core, content.board, |footing| footing.enter(believed.max().unwrap_or_default()));
        }
    }

    /// Release 0.4 passed over the removal of an attachment if a snapshot counted it as merged. A later snapshot names it.
    fn heed_releases<S: Store, D>(&self, core: &mut Core<S>, content: &mut Content<D>, feed: &Feed) {
        let board = content.board;
        let spent: Set<BlobId> = content.replica.pending.spent.iter().copied().collect();
        // The catalogue is younger than that release, so only a wrong snapshot frees what it shows.
        let is_new = |blob: &&BlobId| !spent.contains(blob) && !content.state.catalogue().shows(blob);
        let is_news = |record: &&[u8]| {
            parse_authored(record).and_then(|record| decode(record.body).ok()).is_some_and(
                |notice: SnapshotNotice| {
                    feed.cursor.distance_to(&notice.covers) == 0
                        && notice.releases.iter().any(|blob| is_new(&blob))
                },
            )
        };
        let mut notices: Vec<_> =
            self.notices.iter().filter(is_news).filter_map(|record| parse_notice(board, record)).collect();
        notices.retain(|(header, _)| core.authority(board.group, header) == Authority::Holds);
        for (_, notice) in notices.iter().filter(|(header, _)| header.sequence == Stance::Confirms as u64) {
            let signers = notices.iter().filter(|(_, other)| other == notice).map(|(header, _)| header);
            if is_seconded(core, board, signers) {
                notice.releases.iter().filter(is_new).for_each(|blob| content.replica.spend(*blob));
            }
        }
    }

    /// Checks no signature, since it is asked in every turn of a wait.
    fn may_help<D>(&self, content: &Content<D>, feed: &Feed) -> bool {
        self.unchecked_notices().any(|notice| self.worth(&notice, content, feed) > Worth::Nothing)
    }

    fn worth<D>(&self, notice: &SnapshotNotice, content: &Content<D>, feed: &Feed) -> Worth {
        let mut covers = notice.covers.clone();
        if mark_in(&covers).is_some() {
            // A lie may have made the device step back in a retired log.
            covers.extend(self.trimmed.iter().filter(|(log, _)| head_of(&notice.covers, *log).position == 0));
        }
        let skips = |covers: &Heads| {
            let entered = reach(covers, &self.trimmed, feed);
            [&entered[..], &self.rootless_under(covers, &entered, feed)].concat()
        };
        let saves = feed.cursor.distance_to(&skips(&covers));
        let is_only_start = feed.cursor.distance_to(&self.trimmed) > 0 || content.dispute.is_some();
        // The records under it may hold content that has been deleted since, or stand for oversized edits.
        let is_first = saves > 0 && feed.cursor.heads().is_empty();
        // Relays will name the mark in place of logs.
        let has_new_mark =
            mark_in(&notice.covers).is_some_and(|(log, head)| !feed.cursor.has_read((log, head.position)));
        // Only its list of retired logs shows whether a graft begins at one of its heads.
        let may_root = mark_in(&notice.covers).is_some()
            && feed.cursor.rootless().iter().any(|(log, base)| feed.cursor.position(*log) == *base)
            && !self.tried.is_empty();
        // Of rivals, it may have kept other content than the records under it do.
        let is_later_start = !content.loaded.contains(&notice.blob)
            && content.dispute.as_ref().is_some_and(|dispute| dispute.began_before(skips(&notice.covers)));
        if (is_only_start && saves > 0)
            || is_later_start
            || has_new_mark
            || may_root
            || (content.replica.lacks_blob && !content.loaded.contains(&notice.blob))
        {
            Worth::Needed
        } else if is_first || saves.saturating_mul(BYTES_PER_RECORD) > notice.bytes {
            Worth::Quicker
        } else {
            Worth::Nothing
        }
    }

    /// The stories that begin at no head of any snapshot on offer, if this one covers as much of another. `entered` is how
    /// far it leads into the relay's logs.
    fn rootless_under(&self, covers: &Heads, entered: &Heads, feed: &Feed) -> Heads {
        let is_rooted = |log: LogId, base: Head| {
            self.unchecked_notices().any(|notice| story_ending_at(&notice.covers, log, base).is_some())
        };
        // The snapshot that it was trimmed under may have given way to one of another story.
        let is_stranded = |log: LogId, base: Head| {
            let mut held = feed.target().into_iter().flatten();
            head_of(entered, log).position < base.position
                && held.any(|(other, _)| other.is_branch() && other.is_family_of(log))
        };
        let stories =
            self.trimmed.iter().copied().filter(|&(log, base)| log.is_graft() || is_stranded(log, base));
        stories
            .filter(|&(log, base)| covers_base(covers, log.graft(&base.hash), base) && !is_rooted(log, base))
            .collect()
    }

    fn unchecked_notices(&self) -> impl Iterator<Item = SnapshotNotice> {
        self.notices.iter().filter_map(|record| decode(parse_authored(record)?.body).ok())
    }

    fn choose<S: Store, D>(&self, core: &mut Core<S>, content: &Content<D>, feed: &Feed) -> Option<Choice> {
        let is_of_use = |notice: &SnapshotNotice| {
            !self.tried.contains(&notice.blob) && self.worth(notice, content, feed) > Worth::Nothing
        };
        let usable = self.confirmed(core, content.board, is_of_use).into_iter().filter(|choice| {
            choice.backing == Backing::Sound || self.worth(&choice.notice, content, feed) == Worth::Needed
        });
        usable.max_by_key(|Choice { notice, backing, .. }| {
            (*backing > Backing::OneUser, feed.cursor.distance_to(&notice.covers), *backing)
        })
    }

    /// Each of those that writers have confirmed, or that an admin has presented to this user, once.
    pub fn confirmed<S: Store>(
        &self,
        core: &mut Core<S>,
        board: BoardId,
        is_wanted: impl Fn(&SnapshotNotice) -> bool,
    ) -> Vec<Choice> {
        let notices: Vec<_> = self.notices.iter().filter_map(|record| parse_notice(board, record)).collect();
        let mut choices: Vec<Choice> = Vec::new();
        // Only the writer that confirms one has seen for itself that a majority of relays hold what it covers.
        for (header, notice) in
            notices.iter().filter(|(header, _)| header.sequence == Stance::Confirms as u64)
        {
            let is_known = choices.iter().any(|choice| choice.notice == *notice);
            if is_known || !could_write(core, board, header) || !is_wanted(notice) {
                continue;
            }
            let signers = || notices.iter().filter(|(_, other)| other == notice).map(|(header, _)| header);
            let backing = if !is_seconded(core, board, signers()) {
                Backing::OneUser
            } else if signers().any(|header| core.authority(board.group, header) == Authority::Holds) {
                Backing::Sound
            } else {
                Backing::FormerWriter
            };
            let statement = Endorsement { board, snapshot: notice.digest() };
            let needs_vouchers = backing < Backing::Sound && !self.is_endorsed(core, statement);
            choices.push(Choice { notice: notice.clone(), backing, needs_vouchers });
        }
        for (header, notice) in notices.iter().filter(|(header, _)| Stance::of(header) == Stance::Presents) {
            // A sole writer's confirmation counts for nothing at the relays that heard of its add first.
            let is_doubtful = |choice: &Choice| choice.backing == Backing::OneUser && choice.needs_vouchers;
            let known = choices.iter().position(|choice| choice.notice == *notice);
            if known.is_none_or(|index| is_doubtful(&choices[index]))
                && could_write(core, board, header)
                && is_wanted(notice)
                // Its own epoch may be later than the joining, if it has replaced the one that this user started from.
                && core.membership.joined(&mut core.context, board.group) > Some(0)
            {
                let statement =
                    Endorsement { board, snapshot: SnapshotNotice::presented_digest(notice.digest()) };
                let needs_vouchers =
                    !is_admin(core, board, header.author) && !self.is_endorsed(core, statement);
                let choice = Choice { notice: notice.clone(), backing: Backing::Inviter, needs_vouchers };
                match known {
                    None => choices.push(choice),
                    Some(index) if !needs_vouchers => choices[index] = choice,
                    Some(_) => {}
                }
            }
        }
        choices
    }

    fn is_endorsed<S: Store>(&self, core: &Core<S>, statement: Endorsement) -> bool {
        statement.find_in(self.notices.iter(), &core.context.config.federation).is_some()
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
        let writers = members.iter().filter(|it| it.role != Role::Viewer && !it.devices.is_empty());
        // No snapshot waits for the group's owner.
        writers.filter(|it| !it.is_owner || users.contains(&it.user)).count() <= 1
    }
}

impl Snapshot {
    fn merge_into<S: Store, D: Document>(
        mut self,
        core: &mut Core<S>,
        content: &mut Content<D>,
        feed: &mut Feed,
        notice: &SnapshotNotice,
        offers: &Offers,
    ) {
        let named = self.covers.iter().chain(feed.target().into_iter().flatten()).copied();
        let branches: Vec<LogId> =
            named.chain(feed.cursor.heads()).map(|(log, _)| log).filter(|log| log.is_branch()).collect();
        let covered = self.enter(&offers.trimmed, feed, &feed.cursor);
        let (rootless, cursor) = (offers.rootless_under(&self.covers, &covered, feed), &mut feed.cursor);
        let reach: Heads = [&covered[..], &rootless].concat();
        let is_base = content.skipped.distance_to(&cursor.heads()) == 0;
        // Nothing links what was read of a skipped log to the snapshot's head, so it may have been another story.
        let is_skipped = |log: LogId| cursor.position(log) < head_of(&reach, log).position;
        let streams: Map<StreamKey, u64> = self.streams.iter().copied().collect();
        let differing = self.logs_that_differ(&streams, &covered, &content.replica, cursor);
        // Where the reader stays in its own story, the snapshot's records and fences do not lie.
        self.pending.relocate(|log| {
            Some(Vec::from_iter((is_skipped(log) || !differing.contains(&log)).then_some(log)))
        });
        content.replica.pending.keep_places(|(log, _)| !is_skipped(log));
        let is_unproven = |place: Place| is_skipped(place.0) && !cursor.is_confirmed(place);
        // Witnesses may have confirmed both of two stories.
        let is_forked =
            |log: LogId| differing.contains(&log) || branches.iter().any(|branch| branch.is_family_of(log));
        let Replica { pending, hearsay, .. } = &mut content.replica;
        pending.evidence.forget_found(|place| is_unproven(place) && !is_forked(place.0));
        for evidence in hearsay.iter_mut().map(|it| &mut it.evidence).chain([&mut pending.evidence]) {
            evidence.take_found_from(&self.pending.evidence, |log| is_skipped(log) && is_forked(log));
        }
        content.kept.unplace_left_out(&streams, &self.pending, is_unproven);
        content.end_doubts_within(core, &streams, &self.state);
        content.add_and_store(core, self.state, false);
        content.echoes.handle_snapshot(&self.streams, self.pending.waiting_records());
        content.replica.absorb_fragments(self.fragments);
        content.replica.absorb(&self.streams, self.pending);
        cursor.skip_to(&covered);
        cursor.skip_to_rootless(&rootless);
        if self.retired.mark().is_some() {
            let is_followed = |(log, _): &(LogId, Head)| cursor.position(*log) > 0;
            let retired: Heads =
                self.retired.heads().into_iter().filter(|it| is_mark(it) || is_followed(it)).collect();
            cursor.retire(retired);
            cursor.store_retired(&mut core.context.rows, content.board);
        }
        content.residue.handle_loaded(&mut core.context, notice, &covered);
        content.skipped.skip_to(&reach);
        content.note_snapshot(core, reach, cursor, is_base);
        content.replica.hearsay.retain(|hearsay| !cursor.is_confirmed(hearsay.place));
        content.kept.handle_snapshot(cursor, &streams);
        core.context.emit(snapshot_merged(content.board, self.streams));
    }
}

pub(super) fn snapshot_merged(board: BoardId, streams: Vec<(StreamKey, u64)>) -> Event {
    let streams = streams.into_iter().map(|(stream, count)| first_edits(stream, count));
    Event::SnapshotMerged { board, streams: streams.collect() }
}
