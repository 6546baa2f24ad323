//! A board as the updates that make it up. All that a device stores, publishes or exports is made from these.

use bytes::Bytes;
use tessellate_wire::Set;

use super::BadUpdate;
use super::block::Detail;
use super::catalogue::Catalogue;
use super::copies::Findings;
use super::gate::Gate;
use super::ids::{Id, IdSet, Ids};
use super::outline::{Part, outline};
use super::pairs::Pairs;
use super::reader::Reader;
use super::repeats::is_plain_repeat;
use super::restore::restoring_update;
use super::rivals::{Rivals, has_rivals_from};
use super::union::Union;
use super::writer::Writer;

#[derive(Default)]
pub struct BoardState {
    /// Each has been checked.
    updates: Vec<Bytes>,
    held: IdSet,
    /// What the updates refer to and none of them inserts.
    missing: IdSet,
    /// The clients with a gap in their ids. Yjs shows nothing of a client past one.
    broken: Set<u64>,
    gate: Gate,
    /// What has passed the gate since the last call of [`BoardState::take_showable`].
    showable: Vec<Bytes>,
    pairs: Pairs,
    rivals: Rivals,
    /// Since the last call of [`BoardState::take_split`].
    has_split_pair: bool,
    keeps_history: bool,
    /// How many of the updates were there at [`BoardState::mark`].
    marked: Option<usize>,
    /// The board is about to keep history, and the content of these deleted ids with it.
    wish: Option<IdSet>,
    catalogue: Catalogue,
}

#[derive(Default)]
struct Outline {
    inserted: Vec<Ids>,
    referred_to: Vec<Ids>,
    keeps_history: bool,
    has_catalogue: bool,
}

impl BoardState {
    /// Adding an update twice changes nothing, and neither does the order.
    pub fn add(&mut self, update: Bytes) -> Result<(), BadUpdate> {
        let outline = Outline::of(&update)?;
        if self.may_add_rival(&update, &outline) {
            self.rivals.note_repeat(self.updates.len());
        }
        for ids in outline.inserted {
            // Only a library that cannot split pairs has shown the author's later items, and it puts these ahead of them.
            self.has_split_pair |= self.gate.has_forgone(ids);
            self.held.insert(ids);
            self.missing.remove(ids);
            let later = Ids { start: self.held.unbroken(ids.client), end: u32::MAX, ..ids };
            _ = if self.held.overlaps(later) {
                self.broken.insert(ids.client)
            } else {
                self.broken.remove(&ids.client)
            };
        }
        for ids in outline.referred_to.into_iter().filter(|ids| ids.end > self.held.unbroken(ids.client)) {
            self.held
                .pieces(ids)
                .filter(|(_, is_held)| !is_held)
                .for_each(|(ids, _)| self.missing.insert(ids));
        }
        self.keeps_history |= outline.keeps_history;
        // It may ask for content that the marked updates delete.
        self.marked.take_if(|_| outline.keeps_history);
        if outline.has_catalogue {
            self.catalogue.merge(Catalogue::in_update(&update)?);
        }
        let passed = self.gate.pass(update.clone());
        self.has_split_pair |= self.pairs.note(&update, &self.gate);
        // A pair may have been split while it waited.
        for late in passed.iter().filter(|passed| **passed != update) {
            self.has_split_pair |= self.pairs.note(late, &self.gate);
        }
        self.showable.extend(passed);
        self.updates.push(update);
        Ok(())
    }

    /// What a document that has had the earlier results lacks, and can take.
    pub fn take_showable(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.showable)
    }

    /// All that a new document can take, which replaces the last one.
    pub fn show_afresh(&mut self) -> Bytes {
        (self.gate, self.showable) = (self.gate.afresh(), Vec::new());
        let board = self.gate.pass_whole(self.encode());
        self.take_loser();
        // It may have a pair whole that only a discarded copy of some block had split.
        self.pairs.note(&board, &self.gate);
        board
    }

    /// What a new document can take of an update that stands for the whole board, such as an export.
    pub fn showable_of(&self, board: Vec<u8>) -> Result<Bytes, BadUpdate> {
        Outline::of(&board).map(|_| self.gate.afresh().pass_whole(board))
    }

    /// Refuses an edit of which no document would show all, such as one that nests types too deeply.
    pub fn check(&self, update: &[u8]) -> Result<(), BadUpdate> {
        outline(update, |_| {}).and_then(|()| self.gate.check(update))
    }

    /// Shows what waits only for its author's earlier edits, and from now on does not wait for those.
    /// Returns whether there was any.
    pub fn forgo_gaps(&mut self) -> bool {
        let all_of = |client: &u64| Ids { client: *client, start: 0, end: u32::MAX };
        let pieces = self.broken.iter().flat_map(|client| self.held.pieces(all_of(client)));
        let gaps = pieces.filter(|(ids, is_held)| !is_held && ids.end < u32::MAX).map(|(ids, _)| ids);
        let Some(freed) = self.gate.forgo(gaps) else { return false };
        self.has_split_pair |= self.pairs.note(&freed, &self.gate);
        self.showable.push(freed);
        true
    }

    /// Whether the updates that were added since the last call may have split a surrogate pair, or filled a gap.
    pub fn take_split(&mut self) -> bool {
        std::mem::take(&mut self.has_split_pair)
    }

    /// Whether the updates that were added since the last call give an id another place or content than another
    /// update does. A document may then show the copy that has lost, and must be filled afresh.
    pub fn take_rivals(&mut self) -> bool {
        let is_whole = !self.is_missing_dependencies();
        self.rivals.review(self.updates.iter().map(|update| &update[..]), is_whole)
    }

    /// Whether merging the updates since the last call may have deleted content that none of them lists as deleted.
    pub fn take_loser(&mut self) -> bool {
        std::mem::take(&mut self.gate.losers.is_found)
    }

    /// Reads the whole board, so that [`BoardState::take_loser`] notices what is put into a loser from now on.
    pub fn identify_losers(&mut self) {
        self.gate.losers.deleted = self.pruned_with(&[]).deleted;
    }

    /// Whether [`BoardState::take_rivals`] has ever found any.
    pub fn has_rivals(&self) -> bool {
        self.rivals.are_found
    }

    /// Whether that cannot be told until what is missing has come, and could not be told at all after a fold.
    pub fn may_have_rivals(&self) -> bool {
        self.rivals.is_undecided()
    }

    /// Whether these updates, which have been checked, only repeat what the board holds.
    pub fn has_all(&self, updates: &[&[u8]]) -> bool {
        let (union, findings) = self.gather(updates);
        let (own, both) = (self.pruned_with(&[]), self.pruned_with(updates));
        !has_rivals_from(self.updates.len(), union, findings)
            && both.forgotten == own.forgotten
            && both.beyond(&own).is_empty()
    }

    /// Refuses an edit that uses an id of the board for something else. It could displace what is there.
    pub fn check_ids(&self, update: &[u8]) -> Result<(), BadUpdate> {
        match self.has_rival_of(update)? {
            true => {
                Err("the board has other content under its ids, since two documents have shared a client id"
                    .into())
            }
            false => Ok(()),
        }
    }

    /// Whether the board has other content under an id of `update`. [`BoardState::news_in`] passes over such ids.
    /// Values that it has deleted do not count: Yjs keeps an object by reference, and apps alter one to set it again.
    pub fn reuses_ids(&self, update: &[u8]) -> Result<bool, BadUpdate> {
        Ok(self.has_rival_of(update)?
            && self.has_rival_of(&Union::of([update])?.without_deleted_values().encode())?)
    }

    fn has_rival_of(&self, update: &[u8]) -> Result<bool, BadUpdate> {
        if !self.may_add_rival(update, &Outline::of(update)?) {
            return Ok(false);
        }
        let board = self.encode();
        let differs_through = |gate: &Gate| -> Result<bool, BadUpdate> {
            let (own, other) = (gate.with_shown_neighbours(&board)?, gate.with_shown_neighbours(update)?);
            Ok(Union::gather([&own[..], &other], 1)?.1.last_rival.is_some())
        };
        // The board may have a mended copy, from an export, and the update the original.
        Ok(differs_through(&self.gate)?
            && differs_through(&self.gate.after(&Union::gather([update, &board], 1)?.0.encode()))?)
    }

    /// Whether only a pass over the board can tell.
    fn may_add_rival(&self, update: &[u8], outline: &Outline) -> bool {
        let inserted = outline.inserted.iter().copied();
        // An update may even overlap itself.
        let (count, once) = (|ids: Ids| u64::from(ids.len()), IdSet::from_iter(inserted.clone()));
        let repeated = once.intersection(&self.held);
        inserted.map(count).sum::<u64>() > once.runs().map(count).sum()
            || !(repeated.is_empty()
                || self.rivals.are_ruled_out() && is_plain_repeat(&self.updates, update, &repeated))
    }

    /// Whether something waits for an update that has not come.
    pub fn is_missing_dependencies(&self) -> bool {
        !self.missing.is_empty() || !self.broken.is_empty()
    }

    pub fn has_gaps(&self) -> bool {
        !self.broken.is_empty()
    }

    /// Whether it holds all that it refers to. A gap alone may stay for good, since release 0.3 skipped some updates.
    pub fn is_whole(&self) -> bool {
        self.missing.is_empty()
    }

    /// Whether `update` holds something that is waited for.
    pub fn supplies_missing(&self, update: &[u8]) -> bool {
        let inserted = Outline::of(update).map(|outline| outline.inserted).unwrap_or_default();
        inserted.into_iter().any(|ids| {
            let next = Id { client: ids.client, clock: self.held.unbroken(ids.client) };
            self.missing.overlaps(ids) || (self.broken.contains(&ids.client) && ids.overlaps(&next.into()))
        })
    }

    /// Whether the board has all that `update` builds on, its author's earlier edits included.
    pub fn supports(&self, update: &[u8]) -> Result<bool, BadUpdate> {
        let outline = Outline::of(update)?;
        let own: IdSet = outline.inserted.into_iter().collect();
        let earlier = own.runs().map(|ids| Ids { start: ids.start.saturating_sub(1), end: ids.start, ..ids });
        let pieces = outline.referred_to.into_iter().chain(earlier).flat_map(|ids| self.held.pieces(ids));
        Ok(pieces.filter(|(_, is_held)| !is_held).all(|(ids, _)| own.includes(ids)))
    }

    /// The whole board as one update. It depends only on what the updates say, not on their order or grouping.
    pub fn encode(&self) -> Vec<u8> {
        self.pruned_with(&[]).encode()
    }

    /// The same for an app, and so without the catalogue. It has the `refused` edits too, as far as they can be read.
    pub fn encode_with(&self, refused: &[&[u8]]) -> Vec<u8> {
        let union = self.pruned_with(&refused.iter().copied().filter(is_readable).collect::<Vec<_>>());
        Union { catalogue: Catalogue::default(), ..union }.encode()
    }

    /// The same as it leaves the device: any library puts its items in the order in which members see them.
    pub fn export_with(&self, refused: &[&[u8]]) -> Vec<u8> {
        let board = self.encode_with(refused);
        self.gate.after(&board).with_shown_neighbours(&board).expect("it was written here")
    }

    /// The same for a version, which has no deleted content even if the board keeps history.
    pub fn encode_version(&self) -> Vec<u8> {
        Union { forgotten: None, catalogue: Catalogue::default(), ..self.gather(&[]).0 }.pruned().encode()
    }

    /// The update after which the board shows what `version` does. Its client ids follow from `client`, which is random.
    pub fn restoring_update(
        &self,
        version: &[u8],
        kept: Option<&[u8]>,
        client: u32,
    ) -> Result<Vec<u8>, BadUpdate> {
        Outline::of(version)?;
        let board = self.encode();
        let spared = kept
            .map(Outline::of)
            .transpose()?
            .map(|kept| self.held.difference(&kept.inserted.into_iter().collect()));
        Ok(restoring_update(
            &self.gate.tree(version),
            &self.gate.tree(&board),
            &spared.unwrap_or_default(),
            &self.held,
            client,
        ))
    }

    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    /// Of all its updates.
    pub fn bytes(&self) -> usize {
        self.updates.iter().map(Bytes::len).sum()
    }

    /// Whether it has never had any content.
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// What a document with this Yjs state vector may lack.
    pub fn encode_since(&self, state_vector: &[u8]) -> Result<Vec<u8>, BadUpdate> {
        let showable = self.gate.afresh().pass_whole(self.encode_with(&[]));
        let mut union = Union::of([&showable[..]])?;
        union.remove_blocks(&Reader::new(state_vector).state_vector()?.into_iter().collect());
        Ok(union.encode())
    }

    pub fn state_vector(&self) -> Vec<u8> {
        let ends: Vec<Ids> = self.held.runs().filter(|ids| ids.start == 0).collect();
        let mut writer = Writer::default();
        writer.count(ends.len());
        ends.iter().for_each(|ids| writer.id(Id { client: ids.client, clock: ids.end }));
        writer.0
    }

    /// The part of `update` that would change the board, if any.
    pub fn news_in(&self, update: &[u8]) -> Result<Option<Vec<u8>>, BadUpdate> {
        let outline = Outline::of(update)?;
        if outline.inserted.is_empty() && outline.referred_to.is_empty() && !outline.keeps_history {
            return Ok(None);
        }
        self.gate.check(update)?;
        let news = self.pruned_with(&[update]).beyond(&self.pruned_with(&[]));
        Ok((!news.is_empty()).then(|| news.encode()))
    }

    /// The same with the catalogue's news, for an update that has been checked. Empty if there are none.
    pub fn lacked_of(&self, update: &[u8]) -> Vec<u8> {
        let news = self.pruned_with(&[update]).beyond(&self.pruned_with(&[]));
        if news.is_empty() && news.catalogue.is_empty() { Vec::new() } else { news.encode() }
    }

    /// Whether the board has an item or a deletion of `update` that the board `other` lacks. Both have been read before.
    pub fn has_more_of(&self, update: &[u8], other: &[u8]) -> bool {
        let [part, other] = [update, other].map(|it| Union::of([it]).expect("it has been read before"));
        let inserted = part.ids(Detail::Length).difference(&other.ids(Detail::Length));
        !inserted.intersection(&self.held).is_empty()
            || !part.deleted.difference(&other.deleted).intersection(&self.gather(&[]).0.deleted).is_empty()
    }

    /// An update that has been read before, without the content that the board has deleted since, unless history keeps it.
    pub fn without_deleted(&self, update: &[u8]) -> Option<Vec<u8>> {
        let inserted = Union::of([update]).ok()?.ids(Detail::Content);
        let deleted = self.pruned_with(&[]).deleted.intersection(&inserted);
        (!deleted.is_empty()).then_some(())?;
        self.condense(&[update, &Union { deleted, ..Union::default() }.encode()])
    }

    /// Whether the board has all of these updates, but perhaps for the content of what it has as deleted.
    pub fn has_all_but_deleted_content(&self, updates: &[&[u8]]) -> bool {
        if updates.iter().any(|update| !update.is_empty() && !is_readable(update)) {
            return false;
        }
        let whole = self.encode_with(updates);
        self.news_in(&whole).is_ok_and(|news| {
            news.is_none_or(|news| {
                Union::of([&news[..]]).is_ok_and(|mut news| {
                    let own = self.pruned_with(&[]);
                    news.remove_blocks(&own.deleted.intersection(&self.held));
                    news.is_empty()
                })
            })
        }) && super::merge_updates(updates.iter().copied()).and_then(|all| self.reuses_ids(&all)) != Ok(true)
    }

    /// Their guids.
    pub fn subdocuments(&self) -> Vec<String> {
        use super::block::{Content, kind};
        let guids = self.pruned_with(&[]).blocks.into_iter().filter_map(|block| match block.content {
            Content::Single { kind: kind::SUBDOCUMENT, bytes } => {
                super::reader::Reader::new(bytes).text().ok()
            }
            _ => None,
        });
        guids.map(String::from).collect()
    }

    pub fn keeps_history(&self) -> bool {
        self.keeps_history
    }

    /// From now on it keeps the deleted content that `import` has, and that of [`BoardState::keep_deletions`].
    pub fn wish_for_history(&mut self, import: &[u8]) {
        let wish = self.wish.get_or_insert_default();
        if let Ok(import) = Union::of([import]) {
            import.ids(Detail::Content).intersection(&import.deleted).runs().for_each(|ids| wish.insert(ids));
        }
    }

    /// Returns whether there is a wish for history, and these deletions have been added to it.
    pub fn keep_deletions(&mut self, update: &[u8]) -> bool {
        let Some(wish) = &mut self.wish else { return false };
        let deleted = Union::of([update]).map(|union| union.deleted).unwrap_or_default();
        deleted.runs().for_each(|ids| wish.insert(ids));
        !deleted.is_empty()
    }

    /// Its deletions, as an update.
    pub fn history_wish(&self) -> Option<Vec<u8>> {
        self.wish.clone().map(|deleted| Union { deleted, ..Union::default() }.encode())
    }

    /// An update after which every member keeps what was wished for and whatever else is deleted, unless they do already.
    pub fn grant_history_wish(&mut self) -> Option<Vec<u8>> {
        let wish = self.wish.take().filter(|wish| !self.keeps_history || !wish.is_empty())?;
        let Union { deleted, forgotten: earlier, .. } = self.pruned_with(&[]);
        let forgotten = Some(earlier.as_ref().unwrap_or(&deleted).difference(&wish));
        (forgotten != earlier).then(|| Union { forgotten, ..Union::default() }.encode())
    }

    /// One update in place of some of the board's, without what they delete themselves. `None` if history keeps that.
    pub fn condense(&self, updates: &[&[u8]]) -> Option<Vec<u8>> {
        let union = Union::of(updates.iter().copied()).ok();
        union.filter(|_| !self.keeps_history && self.wish.is_none()).map(|union| union.pruned().encode())
    }

    /// Notes how far the updates go now, for [`BoardState::fold_marked`]. Call it when they could all be folded.
    pub fn mark(&mut self) {
        self.marked = Some(self.updates.len());
    }

    pub fn is_marked(&self) -> bool {
        self.marked.is_some()
    }

    /// Replaces the marked updates by one, without deleted content. Returns all that the board then has.
    pub fn fold_marked(&mut self) -> Vec<Bytes> {
        let later = self.updates.split_off(self.marked.take().expect("they have been marked"));
        self.updates = [self.encode().into()].into_iter().chain(later).collect();
        self.rivals.handle_fold();
        self.updates.clone()
    }

    /// The same for all of them.
    pub fn fold(&mut self) -> Bytes {
        self.mark();
        self.fold_marked().remove(0)
    }

    /// For a document that fails on the whole.
    pub fn showable_in_parts(&self) -> Vec<Bytes> {
        let mut gate = self.gate.afresh();
        self.updates.iter().flat_map(|update| gate.pass(update.clone())).collect()
    }

    /// The deleted content that this board keeps as history and a snapshot's `state` has dropped, as an update.
    /// That happens if the snapshot or an earlier one was made just before the board began to keep it.
    pub fn history_beyond(&self, state: &[u8]) -> Option<Vec<u8>> {
        let theirs = Union::of([state]).ok().filter(|_| self.keeps_history && !self.has_rivals())?;
        let own = self.pruned_with(&[]);
        let dropped = theirs.ids(Detail::Length).intersection(&theirs.deleted);
        let (forgotten, mut lacking) = (own.forgotten.clone(), own.beyond(&theirs));
        lacking.remove_blocks(&lacking.ids(Detail::Length).difference(&dropped));
        let deleted = lacking.ids(Detail::Length);
        (!deleted.is_empty())
            .then(|| Union { blocks: lacking.blocks, deleted, forgotten, ..Union::default() }.encode())
    }

    /// An empty board that forgoes the same gaps.
    pub(super) fn emptied(&self) -> BoardState {
        BoardState { gate: self.gate.afresh(), ..BoardState::default() }
    }

    pub(super) fn holds_any(&self, ids: Ids) -> bool {
        self.held.overlaps(ids)
    }

    /// Where the client's next item would begin.
    pub(super) fn clock_of(&self, client: u64) -> u32 {
        self.held.unbroken(client)
    }

    pub(super) fn updates(&self) -> impl Iterator<Item = &[u8]> {
        self.updates.iter().map(|update| &update[..])
    }

    /// The board's own copies count ahead of those in `readable`.
    pub(super) fn gather<'a>(&'a self, readable: &[&'a [u8]]) -> (Union<'a>, Findings) {
        let updates = self.updates().chain(readable.iter().copied());
        Union::gather(updates, self.updates.len()).expect("they have been read before")
    }

    fn pruned_with<'a>(&'a self, readable: &[&'a [u8]]) -> Union<'a> {
        let union_with = |others: &[&'a [u8]]| self.gather(others).0;
        let union = union_with(readable);
        let Some(wish) = self.wish.as_ref().filter(|_| union.forgotten.is_none()) else {
            return union.pruned();
        };
        let forgotten = Some(union_with(&[]).pruned().deleted.difference(wish));
        Union { forgotten: None, ..Union { forgotten, ..union }.pruned() }
    }
}

pub(super) fn is_readable(update: &&[u8]) -> bool {
    Reader::new(update).update(drop).is_ok()
}

impl Outline {
    fn of(update: &[u8]) -> Result<Outline, BadUpdate> {
        let mut parts = Outline::default();
        outline(update, |part| match part {
            Part::Inserts(ids) => parts.inserted.push(ids),
            Part::RefersTo(ids) => parts.referred_to.push(ids),
            Part::KeepsHistory => parts.keeps_history = true,
            Part::Catalogue => parts.has_catalogue = true,
        })?;
        Ok(parts)
    }
}
