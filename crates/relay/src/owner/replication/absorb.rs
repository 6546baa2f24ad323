//! Fitting a run from a peer into this node's logs, even if some relay has told two stories.
//!
//! A second story is kept as a branch. Relays that met the stories in another order name them differently,
//! so wherever a branch is involved, logs are matched by their hashes. A story that is already held is then
//! never stored again, and the number of branches is bounded by the number of lies.
//!
//! A branch has its own copy of what it shares with other stories. That may take many pages, none of them new.

use smallvec::SmallVec;
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Head, Heads, LogId, Run, head_of};
use tessellate_wire::record::Record;
use tessellate_wire::repair::TopicPage;
use tessellate_wire::{Hash, RelayId, Topic};

use crate::owner::Owner;
use crate::owner::repair::claims::holds_claimed;
use crate::owner::topics::{TopicState, hash_at};
use crate::owner::vetting::is_storable;
use crate::scheduler::{Class, LOOKUP_BYTES};

/// The store finds a hash inside an append by hashing from its start. After a pull, every live entry that was
/// waiting for it asks for one.
const PIECE_RECORDS: usize = 32;
/// A run this long may end where its page did, and not where its story does.
const CUT_SHORT_BYTES: usize = 64 * 1024;

#[derive(Debug, PartialEq, Eq)]
pub enum Absorbed {
    /// Every record of the run is now in a log here.
    Held,
    /// Earlier records of its story must come first.
    Gap,
    /// It lies in a part that has been trimmed or erased, no log may hold it, or its teller may start no log yet.
    Unverifiable,
}

/// A run as one relay tells it.
#[derive(Clone, Copy)]
pub(in crate::owner) struct Told<'a> {
    pub teller: RelayId,
    pub run: &'a Run,
    /// Those of its records.
    pub digests: &'a [Hash],
    /// The teller's story goes on, to a head that this node lacks.
    pub is_cut_short: bool,
    /// Grafts here that hold its head, and less of its start than the teller does.
    pub outreached: &'a [LogId],
}

impl<S: Store> Owner<S> {
    /// Takes a run from its origin. `digests` are those of its records, and `end` is where they lead.
    pub(super) fn absorb(&mut self, topic: &Topic, run: &Run, digests: &[Hash], end: Head) -> Absorbed {
        if !is_storable(run, end) {
            return Absorbed::Unverifiable;
        }
        let state = self.shared.topic(topic);
        let (head, is_plain) = (state.head(run.log), !state.has_branches() && !state.is_gone());
        if is_plain && head == run.after && head.position > 0 && digests.len() <= PIECE_RECORDS {
            state.note_first_hand(run.log, end);
            self.shared.cx.counters.records_copied += digests.len() as u64;
            self.append(topic, run, digests, end, None);
            return Absorbed::Held;
        }
        self.shared.cx.scheduler.charge(Class::Copies, LOOKUP_BYTES);
        self.absorb_from(
            *topic,
            Told { teller: run.log.relay, run, digests, is_cut_short: false, outreached: &[] },
        )
    }

    /// A run is found by the hash at its end, which also matches if the log here begins inside it. Nothing need hold
    /// what lies before that: intents are skipped at a cut, and a board's base may be a liar's word.
    pub(super) fn begins_under_cut(&mut self, topic: &Topic, run: &Run) -> bool {
        let is_cut =
            |span: &LogSpan| span.log.is_family_of(run.log) && span.base.position > run.after.position;
        matches!(topic, Topic::Intents(_) | Topic::Board(_))
            && self.shared.topic(topic).logs.iter().any(is_cut)
    }

    /// For a run that one relay vouches for in another's log. It adds nothing here: only a pull may do that.
    pub(super) fn look_for(&mut self, topic: &Topic, log: LogId, end: Head) -> Absorbed {
        self.shared.cx.scheduler.charge(Class::Copies, LOOKUP_BYTES);
        let kin: SmallVec<[LogSpan; 1]> = self.shared.topic(topic).kin(log).copied().collect();
        if kin.iter().any(|span| {
            span.base.position < end.position
                && hash_at(&self.shared.store, topic, span, end.position) == Some(end.hash)
        }) {
            return Absorbed::Held;
        }
        let is_trimmed = kin.iter().any(|span| span.log == log && span.base.position >= end.position);
        if is_trimmed || self.shared.topic(topic).is_gone() { Absorbed::Unverifiable } else { Absorbed::Gap }
    }

    /// Returns whether the rest of the run's log can be had from the teller. `had` is what was here on asking.
    pub(in crate::owner) fn absorb_pulled(
        &mut self,
        teller: RelayId,
        page: &TopicPage,
        run: &Run,
        had: &Heads,
    ) -> bool {
        let topic = page.holding.topic;
        let digests = Record::digests(run.records.iter().map(|record| (&topic, record)));
        let (claimed, end) = (head_of(&page.holding.heads, run.log), run.after.followed_by(&digests));
        // Keeping a run that contradicts its own teller would let a liar add a branch with every answer.
        if end.position >= claimed.position && end != claimed || !is_storable(run, end) {
            return false;
        }
        let length = self.shared.topic(&topic).length();
        let outreached = &self.shared.outreached_grafts(page, run.log);
        let lacks_story = |owner: &mut Self| {
            !outreached.is_empty()
                || !owner
                    .shared
                    .peek(&topic, |state, store| holds_claimed(state, store, &page.holding, run.log, claimed))
        };
        let told = Told {
            teller,
            run,
            digests: &digests,
            is_cut_short: end != claimed && lacks_story(self),
            outreached,
        };
        let mut absorbed = self.absorb_from(topic, told);
        // The teller went back as far as it could, and that brought nothing. So its story parts from those
        // held here, after the page's end or where this node has trimmed.
        // Without a known lie, a gap only means that this node has yet to adopt the teller's snapshot.
        let (own_log, state) = (self.origin.log(), self.shared.topic(&topic));
        let may_part_later = absorbed != Absorbed::Unverifiable && branches_of(state, run.log.relay) > 0;
        let went_back = run.after == head_of(&page.trimmed, run.log)
            && (run.log.is_branch() || may_part_later || head_of(had, run.log).position > run.after.position);
        let can_go_on =
            |span: &LogSpan| span.head == end && span.log != own_log && state.is_open_to(teller, span.log);
        if went_back
            && state.length() == length
            && !state.is_gone()
            && !state.kin(run.log).filter(|span| !outreached.contains(&span.log)).any(can_go_on)
            && lacks_story(self)
        {
            absorbed = self.start_log(topic, told);
        }
        let state = self.shared.topic(&topic);
        // Another story may have taken the place that was offered for this one.
        let is_displaced = absorbed == Absorbed::Gap
            && state.has_branches()
            && ![head_of(&page.trimmed, run.log), state.head(own_log)].contains(&run.after);
        absorbed == Absorbed::Held
            || is_displaced
            || (run.after != Head::START
                && state.kin(run.log).all(|span| span.head.position < run.after.position))
    }

    fn absorb_from(&mut self, topic: Topic, told: Told) -> Absorbed {
        let Told { teller, run, digests, is_cut_short, outreached } = told;
        let state = self.shared.topic(&topic);
        if state.is_gone() {
            return Absorbed::Unverifiable;
        }
        let is_next = !run.log.is_branch() && !state.has_branches() && state.head(run.log) == run.after;
        if is_next && run.after.position > 0 && run.log != self.origin.log() {
            return self.extend(topic, run.log, run.after, told);
        }
        let state = self.shared.topic(&topic);
        let kin: SmallVec<[LogSpan; 1]> =
            state.kin(run.log).filter(|span| !outreached.contains(&span.log)).copied().collect();
        let (mut extendable, mut is_trimmed, mut is_held) = (None, false, false);
        for span in kin {
            let Some(known) = span.head.position.checked_sub(run.after.position) else { continue };
            let known = digests.len().min(known as usize);
            let meeting = run.after.followed_by(&digests[..known]);
            match hash_at(&self.shared.store, &topic, &span, meeting.position) {
                None => is_trimmed |= span.log == run.log,
                Some(hash) if hash != meeting.hash => {}
                // Another story has these records too, and this one needs them in its own branch.
                Some(_) if known == digests.len() && is_cut_short => is_held = true,
                Some(_) if known == digests.len() => return Absorbed::Held,
                // Nobody else can know more of this node's own log than it does.
                Some(_) if span.log == self.origin.log() => {}
                Some(_) if !self.shared.topic(&topic).is_open_to(teller, span.log) => {}
                Some(_) if extendable.is_none() || span.log == run.log => {
                    extendable = Some((span.log, meeting))
                }
                Some(_) => {}
            }
        }
        match extendable {
            Some((log, _)) if !self.heeds(topic, log, told) => Absorbed::Unverifiable,
            Some((log, meeting)) => self.extend(topic, log, meeting, told),
            None if is_held => Absorbed::Held,
            None if is_trimmed => Absorbed::Unverifiable,
            None if run.after == Head::START => self.start_log(topic, told),
            None => Absorbed::Gap,
        }
    }

    /// Stores a run as a new log, under a branch's name if its own is taken. One that does not begin at the
    /// start is grafted onto a snapshot.
    pub(in crate::owner) fn start_log(&mut self, topic: Topic, told: Told) -> Absorbed {
        let Told { teller, run, digests, is_cut_short, outreached } = told;
        let is_own = run.log == self.origin.log();
        let state = self.shared.topic(&topic);
        let is_taken = is_own || state.span(run.log).is_some();
        let is_graft = run.after != Head::START;
        let rename = if is_graft { LogId::graft } else { LogId::branch };
        let end = run.after.followed_by(digests);
        let mut log = if is_taken { rename(run.log, &end.hash) } else { run.log };
        // A liar may have given that name to another story. This one would then be pulled for ever.
        // So may one that begins with the same page.
        while let Some(span) = self.shared.topic(&topic).span(log).copied()
            && span.base.position <= end.position
            && (is_cut_short
                || outreached.contains(&log)
                || hash_at(&self.shared.store, &topic, &span, end.position) != Some(end.hash))
        {
            log = rename(run.log, &Hash::of("tessellate next name", &(log, end.hash)));
        }
        if self.shared.topic(&topic).span(log).is_some()
            || (is_graft && !self.shared.is_under_snapshot(topic, log, run.after))
        {
            return Absorbed::Unverifiable;
        }
        if !self.heeds(topic, log, told) || !self.admits_new_log(topic, log, teller) {
            return Absorbed::Unverifiable;
        }
        if is_taken {
            tracing::warn!(?topic, log = ?run.log, ?teller, "a relay has told two stories; keeping both");
        }
        if is_graft {
            self.skip_to(topic, log, run.after);
        }
        if digests.is_empty() { Absorbed::Held } else { self.extend(topic, log, run.after, told) }
    }

    pub(in crate::owner) fn admits_new_log(&mut self, topic: Topic, log: LogId, teller: RelayId) -> bool {
        // A node that has lost its disk needs every log at once. So does an heir, which lets its keeper go.
        let is_trusted = self.follower.is_repairing_shard(topic.shard()) || teller == self.shared.cx.id.relay;
        let logs = if is_trusted { 0 } else { self.shared.topic(&topic).logs.len() };
        self.new_logs.admit(topic, log, teller, logs, self.shared.cx.now())
    }

    /// Whether the teller may add the run to the log here that is called `log`. An origin that contradicts what
    /// it has itself told this node must wait. Only that is proof, since a liar can forge another's story.
    fn heeds(&mut self, topic: Topic, log: LogId, Told { teller, run, digests, .. }: Told) -> bool {
        if teller != run.log.relay {
            return true;
        }
        let state = self.shared.topic(&topic);
        let (branches, span) = (branches_of(state, teller), state.span(log).copied());
        if branches == 0 && !log.is_branch() {
            return true;
        }
        let told = head_of(&state.first_hand, run.log);
        let hash = match told.position.checked_sub(run.after.position) {
            Some(within) => digests.get(..within as usize).map(|digests| run.after.followed_by(digests).hash),
            None => span
                .and_then(|span| hash_at(&self.shared.store, &topic, &span, told.position))
                .or(Some(told.hash)),
        };
        let is_consistent = hash.map_or(run.records.0.len() >= CUT_SHORT_BYTES, |hash| hash == told.hash);
        (is_consistent && !run.log.is_branch())
            || self.new_logs.admit_own_story(topic, teller, branches, self.shared.cx.now())
    }

    /// Appends the part of the run after `meeting`, which is the head of `log`.
    fn extend(&mut self, topic: Topic, log: LogId, meeting: Head, told: Told) -> Absorbed {
        let Told { teller, run, digests, is_cut_short, .. } = told;
        let known = (meeting.position - run.after.position) as usize;
        self.shared.cx.counters.records_copied += (digests.len() - known) as u64;
        let mut head = meeting;
        if known == 0 && log == run.log && digests.len() <= PIECE_RECORDS {
            head = head.followed_by(digests);
            self.append(&topic, run, digests, head, None);
        } else {
            let mut rest = run.records.split_at(known).1;
            for digests in digests[known..].chunks(PIECE_RECORDS) {
                let (after, (records, later)) = (head, rest.split_at(digests.len()));
                (head, rest) = (after.followed_by(digests), later);
                self.append(&topic, &Run { log, after, records }, digests, head, None);
            }
        }
        self.shared.topic(&topic).note_extended(log, teller, is_cut_short);
        if teller == run.log.relay {
            self.shared.topic(&topic).note_first_hand(run.log, head);
        }
        Absorbed::Held
    }
}

pub fn branches_of(state: &TopicState, origin: RelayId) -> usize {
    state.logs.iter().filter(|span| span.log.relay == origin && span.log.is_branch()).count()
}
