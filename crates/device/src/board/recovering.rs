//! Getting back the edits that a wrong snapshot has lost.
//!
//! The device objects, so that relays hold their trims and hand out what they have retained. Once a majority has
//! that objection, it reads the board afresh from there. Other members do so when a writer has begun a new round.
//! One relay may lack or withhold an earlier snapshot, so the device then looks at a second.

use bytes::Bytes;
use tessellate_wire::objection::Objection;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::retired::mark_in;
use tessellate_wire::{RelayId, RelaySet, Time, Topic, encode};

use super::Board;
use super::content::Content;
use super::notices::Notices;
use super::offers::Offers;
use super::rounds::notice_in;
use super::timers::{ANSWERED_WITHIN, SOON, VISITED_WITHIN};
use crate::context::{Core, Standing};
use crate::reading::cursor::{Arrival, Place};
use crate::reading::feed::Feed;
use crate::reading::renaming::Renaming;
use crate::reading::witnesses::Witnesses;
use crate::{Document, Store};

#[derive(Default)]
pub(super) struct Recovering {
    /// What the relay has offered since the last turn.
    offers: Option<Offers>,
    must_ask: bool,
    posted: Option<Posted>,
    search: Option<Search>,
    /// The objection comes from an audit, so the own board needs no second reading.
    is_unasked: bool,
    answer: Option<Answer>,
}

/// The new round that an objection in the log calls for.
struct Answer {
    objected_round: u64,
    visited: RelaySet,
    /// When to look for it at another relay.
    next_at: Option<Time>,
}

/// For a second relay that holds the objection, and so says what it has retained.
struct Search {
    first: RelayId,
    visited: RelaySet,
    next_at: Time,
}

/// The own objection, until the offers that follow it have come.
struct Posted {
    record: Bytes,
    notices: Notices,
    place: Option<Place>,
    is_witnessed: bool,
}

impl<D: Document> Board<D> {
    pub fn recover<S: Store>(&mut self, core: &mut Core<S>) {
        self.full.iter_mut().for_each(|full| full.recovering.begin(core, &mut full.content, false));
    }

    pub fn is_recovering(&self) -> bool {
        self.full.as_ref().is_some_and(|full| {
            let footing = full.content.footing;
            footing.is_objecting || footing.starts_earliest || full.recovering.search.is_some()
        })
    }
}

impl Recovering {
    pub fn rename(&mut self, renaming: &Renaming) {
        self.posted.iter_mut().flat_map(|posted| &mut posted.place).for_each(|(log, _)| renaming.apply(log));
    }

    pub fn begin<S: Store, D>(&mut self, core: &mut Core<S>, content: &mut Content<D>, is_unasked: bool) {
        content.footing.change(core, content.board, |footing| footing.is_objecting = true);
        (self.must_ask, self.is_unasked) = (true, is_unasked);
        core.context.agenda.touch(Topic::Board(content.board));
    }

    pub fn is_objecting_unasked(&self) -> bool {
        self.is_unasked
    }

    /// The first reading may have started from a snapshot that is earlier and still wrong.
    pub fn after_rebuild(self) -> Recovering {
        Recovering { search: self.search, answer: self.answer, ..Recovering::default() }
    }

    /// For a signer of the last snapshot. Its relay may ask for no new round, or offer only a late start. So it goes
    /// to another if none comes, and at once if the round that is objected to was an answer already.
    pub fn answer_elsewhere<S: Store, D>(
        &mut self,
        core: &mut Core<S>,
        content: &Content<D>,
        is_at_work: bool,
    ) {
        let is_writer = core.standing(content.board.group) == Standing::Writer;
        self.answer.take_if(|answer| answer.objected_round < content.footing.round || !is_writer);
        let (context, topic) = (&mut core.context, Topic::Board(content.board));
        let (Some(answer), Some(own), now) = (&mut self.answer, context.link.relay(), context.now()) else {
            return;
        };
        let first_at = if answer.objected_round > 0 { now } else { now + ANSWERED_WITHIN };
        let is_untried = answer.visited.is_empty() && answer.objected_round > 0;
        if is_at_work && !is_untried {
            context.link.prolong_visit(now);
        } else if context.is_due(topic, *answer.next_at.get_or_insert(first_at)) {
            answer.visited.insert(own);
            let left = context.link.reachable().iter().filter(|relay| !answer.visited.contains(*relay));
            let left = RelaySet::from_iter(left);
            answer.next_at = Some(now + ANSWERED_WITHIN);
            context.agenda.wake(topic, now + ANSWERED_WITHIN);
            context.link.visit_one_of(left, now);
            self.answer.take_if(|_| left.is_empty());
        } else if !answer.visited.is_empty() {
            context.link.prolong_visit(now);
        }
        context.agenda.wake(topic, now + VISITED_WITHIN);
    }

    pub fn handle_offers(&mut self, offers: Offers) {
        self.offers = Some(offers);
        self.posted.iter_mut().for_each(|posted| posted.notices.restart());
    }

    /// Whether the board must subscribe again, to hear what the relay offers now.
    pub fn take_question(&mut self) -> bool {
        std::mem::take(&mut self.must_ask)
    }

    pub fn handle_arrivals<D>(&mut self, content: &Content<D>, feed: &Feed, arrivals: &[Arrival]) {
        for Arrival { record, place, .. } in arrivals {
            let kind = Header::of(record).map(|header| header.kind);
            if kind == Some(Kind::Objection)
                && let Some((_, Objection { round })) = Objection::in_record(content.board, record)
                && round == content.footing.round
                && self.answer.as_ref().is_none_or(|answer| answer.objected_round < round)
            {
                self.answer =
                    Some(Answer { objected_round: round, visited: RelaySet::default(), next_at: None });
            }
            match (kind, &mut self.posted) {
                (Some(Kind::Objection), Some(posted)) if posted.record == *record => {
                    posted.place = Some(*place)
                }
                // It may be this user's, and the relay then refuses this device's.
                (Some(Kind::Objection), Some(posted)) => self.must_ask |= posted.place.is_none(),
                // The board may need this snapshot, though it has read all the records.
                (Some(Kind::Snapshot), _) => {
                    self.must_ask |= notice_in(record).is_some_and(|notice| {
                        notice.round().number > content.footing.round
                            || feed.cursor.distance_to(&mark_in(&notice.covers).into_iter().collect()) > 0
                    })
                }
                _ => {}
            }
        }
    }

    /// Returns the snapshots that the board may start from, when those have changed.
    pub fn take_offers<S: Store, D>(
        &mut self,
        core: &mut Core<S>,
        content: &mut Content<D>,
    ) -> Option<Offers> {
        let (offers, board) = (self.offers.take()?, content.board);
        if content.footing.is_objecting {
            self.object(core, content, &offers);
        } else if offers.retained.is_some()
            && self.search.take_if(|search| Some(search.first) != core.context.link.relay()).is_some()
        {
            start_earliest(core, content, &offers);
        }
        // The same faulty writer may have made the new round.
        let has_objected = offers.retained.as_ref().is_some_and(|it| it.has_objected || it.has_doubted);
        let is_wary = content.footing.starts_earliest || has_objected || offers.are_objected_to(core, board);
        // The relay may have freed a large edit's blob all the same.
        let is_wary = is_wary && !content.replica.lacks_blob;
        Some(if is_wary { offers.earliest(0).0 } else { offers.current() })
    }

    /// Returns whether the board has just been read afresh from the earliest snapshot.
    pub fn advance<S: Store, D: Document>(
        &mut self,
        core: &mut Core<S>,
        content: &mut Content<D>,
        feed: &Feed,
        witnesses: &mut Witnesses,
    ) -> bool {
        match self.posted.as_mut().filter(|posted| !posted.is_witnessed && feed.is_subscribed()) {
            Some(Posted { notices, place: None, .. }) => {
                notices.send(&mut core.context, content.board, feed.is_caught_up())
            }
            Some(Posted { place: Some(place), is_witnessed, .. }) if feed.cursor.is_confirmed(*place) => {
                (*is_witnessed, self.must_ask) = (true, true)
            }
            Some(Posted { place: Some(place), .. }) if feed.cursor.has_read(*place) => {
                witnesses.ask_by(core.context.now() + SOON / 4)
            }
            Some(_) => (self.posted, self.must_ask) = (None, true),
            None => {}
        }
        let footing = content.footing;
        let is_read =
            footing.starts_earliest && !footing.is_void && witnesses.is_synced && content.is_complete();
        content.footing.change(core, content.board, |footing| footing.starts_earliest &= !is_read);
        if content.footing.starts_earliest {
            // The relay that it has left would offer the wrong snapshot again.
            core.context.link.prolong_visit(core.context.now());
            core.context.agenda.wake(feed.topic, core.context.now() + VISITED_WITHIN);
        }
        self.advance_search(core, content);
        is_read
    }

    fn advance_search<S: Store, D>(&mut self, core: &mut Core<S>, content: &Content<D>) {
        let (context, footing, topic) = (&mut core.context, content.footing, Topic::Board(content.board));
        let Some(search) = self.search.as_mut().filter(|_| !footing.starts_earliest) else { return };
        if context.link.relay().is_none() || !context.is_due(topic, search.next_at) {
            return;
        }
        let is_left =
            |relay: &RelayId| context.link.reachable().contains(*relay) && !search.visited.contains(*relay);
        match search.first.others().find(is_left).filter(|_| footing.records > 0) {
            Some(relay) => {
                search.visited.insert(relay);
                search.next_at = context.now() + context.patience(VISITED_WITHIN);
                context.agenda.wake(topic, search.next_at);
                context.link.visit(relay, context.now());
            }
            None => self.search = None,
        }
    }

    fn object<S: Store, D>(&mut self, core: &mut Core<S>, content: &mut Content<D>, offers: &Offers) {
        let board = content.board;
        let is_needless = offers.notices.0.is_empty()
            || offers.retained.as_ref().is_some_and(|retained| retained.has_objected);
        match &self.posted {
            Some(Posted { place: Some(_), is_witnessed: false, .. }) => {}
            Some(Posted { place: None, .. }) if !is_needless => {}
            None if !is_needless => self.post(core, content, offers.round().number),
            _ if self.is_unasked => {
                (self.posted, self.is_unasked) = (None, false);
                content.footing.change(core, board, |footing| footing.is_objecting = false);
            }
            _ => {
                let search = |first| Search { first, visited: RelaySet::default(), next_at: Time::default() };
                (self.posted, self.search) = (None, core.context.link.relay().map(search));
                content.footing.change(core, board, |footing| footing.is_objecting = false);
                start_earliest(core, content, offers);
            }
        }
    }

    fn post<S: Store, D>(&mut self, core: &mut Core<S>, content: &Content<D>, round: u64) {
        let Some(epoch) = core.epoch(content.board.group) else { return };
        let header = Header {
            kind: Kind::Objection,
            epoch,
            author: core.id,
            stream: core.context.stream,
            sequence: 0,
        };
        let record = core.sign(&Topic::Board(content.board), header, &encode(&Objection { round }));
        let mut notices = Notices::default();
        notices.post(record.clone());
        self.posted = Some(Posted { record, notices, place: None, is_witnessed: false });
    }
}

/// Has the board read afresh, if these offers reach further back than a snapshot that it has merged.
fn start_earliest<S: Store, D>(core: &mut Core<S>, content: &mut Content<D>, offers: &Offers) {
    if content.footing.records > offers.earliest(0).1 {
        content
            .footing
            .change(core, content.board, |footing| (footing.is_void, footing.starts_earliest) = (true, true));
    } else if content.interim.is_some() {
        // It is being read afresh already, as for a new round. The app sees the old copy until that has ended.
        content.footing.change(core, content.board, |footing| footing.starts_earliest = true);
    }
}
