//! Who listens to each topic, and telling them.

mod abroad;
mod groups;

use std::collections::BTreeSet;

use bytes::Bytes;
use indexmap::IndexMap;
use smallvec::SmallVec;
use tessellate_wire::device::{Interest, ToDevice};
use tessellate_wire::hashing::MapHasher;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::link::{Down, Pace};
use tessellate_wire::log::Records;
use tessellate_wire::prefetch::{guess_index, prefetch, prefetch_entry};
use tessellate_wire::record::Header;
use tessellate_wire::shorthand;
use tessellate_wire::{BoardId, DeviceId, GroupId, Map, RelayId, RelaySet, Set, Time, Topic, encode};

use super::cursors::{Cursors, State};
use super::downlinks::{Downlinks, LinkNumber, name_of};
use super::pacing::Pacing;
use crate::blocked::Blocked;
use crate::epochs::Caller;
use crate::owner::logs::Appended;
use crate::owner::topics::further_board;

/// When each board that holds presence back must let it go.
type Ticks = BTreeSet<(Time, BoardId)>;

#[derive(Default)]
pub struct Audiences {
    pub links: Downlinks,
    by_topic: IndexMap<Topic, Audience, MapHasher>,
    /// One record asks for its audience several times in a row. This place is checked before use.
    likely: usize,
    by_session: Map<u64, SessionTopics>,
    /// Apart from that, since every edit asks and few sessions have any.
    blocked: Map<u64, Blocked>,
    /// Those that have an audience.
    further_boards: BTreeSet<BoardId>,
    /// The sessions that are owed a hint at the group's next news.
    awaiting_news: BTreeSet<(GroupId, u64)>,
    /// When each topic that holds records back lets them go.
    releases: BTreeSet<(Time, Topic)>,
    ticks: Ticks,
    /// The ladder's.
    pub cursor_stretch: u32,
    /// Boards that have got their first viewer, of which the other relays have yet to be told.
    pub newly_viewed: Vec<BoardId>,
    /// Live readers that have just left, and when their board was last served.
    pub left: Vec<(BoardId, DeviceId, Time)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Seat {
    Live,
    Hint {
        is_told: bool,
    },
    /// Not a member, so it gets no records.
    Waiting,
}

#[derive(Default)]
struct Audience {
    listeners: Vec<(Caller, Seat)>,
    /// Each gateway with live listeners, and how many.
    live_links: SmallVec<[(LinkNumber, u32); 2]>,
    has_untold: bool,
    pacing: Pacing,
    shorthand: shorthand::Writer,
    cursors: Option<Box<Cursors>>,
    /// The relays that have said that they have no viewers.
    unviewed_at: RelaySet,
    /// How many each has said that it has.
    viewers_at: [u8; RELAYS],
    may_remind_at: Time,
    /// When records last left for the listeners.
    delivered_at: Time,
    /// When a record last came, or a live reader.
    served_at: Time,
}

#[derive(Default)]
struct SessionTopics {
    subscribed: Set<Topic>,
}

impl Seat {
    pub fn interest(self) -> Option<Interest> {
        match self {
            Seat::Live => Some(Interest::Live),
            Seat::Hint { .. } => Some(Interest::Hint),
            Seat::Waiting => None,
        }
    }
}

impl Audiences {
    pub fn listeners(&self, topic: &Topic) -> &[(Caller, Seat)] {
        self.by_topic.get(topic).map_or(&[], |audience| &audience.listeners)
    }

    #[inline]
    fn find(&mut self, topic: &Topic) -> Option<usize> {
        if self.by_topic.get_index(self.likely).is_none_or(|(likely, _)| likely != topic) {
            self.likely = self.by_topic.get_index_of(topic)?;
        }
        Some(self.likely)
    }

    fn audience(&mut self, topic: &Topic) -> Option<&mut Audience> {
        self.find(topic).map(|index| &mut self.by_topic[index])
    }

    /// Where the topic's audience probably is. Only speed may depend on that.
    pub fn guess(&self, topic: &Topic) -> usize {
        guess_index(&self.by_topic, topic)
    }

    /// The next audience that is asked for is probably there.
    pub fn expect(&mut self, guess: usize) {
        self.likely = guess;
    }

    /// One link of the [chain](crate::owner::lookahead).
    pub fn prefetch(&self, guess: usize, link: usize, is_for_records: bool) {
        match (link, self.by_topic.get_index(guess)) {
            (0, _) => prefetch_entry(&self.by_topic, guess),
            (1, Some((_, audience))) => {
                audience.cursors.as_deref().inspect(|cursors| prefetch(*cursors));
                if is_for_records {
                    audience.shorthand.prefetch();
                }
            }
            (_, Some((_, audience))) if !is_for_records => {
                audience.cursors.iter().for_each(|cursors| cursors.prefetch_held())
            }
            _ => {}
        }
    }

    pub fn topics(&self) -> impl Iterator<Item = Topic> {
        self.by_topic.keys().copied()
    }

    /// Whether the session has subscribed to anything here and has not ended.
    pub fn is_known(&self, session: u64) -> bool {
        self.by_session.contains_key(&session)
    }

    /// Replaces the session's seat, if it had one.
    pub fn seat(&mut self, topic: Topic, caller: Caller, seat: Seat) {
        if !self.by_session.entry(caller.session).or_default().subscribed.insert(topic) {
            self.vacate(topic, caller.session);
        }
        self.further_boards.extend(further_board(&topic));
        if let (Topic::Group(group), true) = (topic, seat != Seat::Waiting) {
            self.await_news(group, caller.session);
        }
        let audience = self.by_topic.entry(topic).or_default();
        audience.listeners.reserve_exact(usize::from(audience.listeners.is_empty()));
        audience.listeners.push((caller, seat));
        audience.has_untold |= seat == Seat::Hint { is_told: false };
        if seat == Seat::Live {
            audience.release(&mut self.links, topic);
            audience.shorthand.restart();
            if let (Topic::Board(board), true) = (topic, audience.live_links.is_empty()) {
                self.newly_viewed.push(board);
            }
            let link = LinkNumber::of(caller.session);
            match audience.live_links.iter_mut().find(|(known, _)| *known == link) {
                Some((_, count)) => *count += 1,
                None => audience.live_links.push((link, 1)),
            }
            self.links.send(link, Down::Join { session: name_of(caller.session), topic });
        }
    }

    pub fn note_served(&mut self, topic: &Topic, now: Time) {
        self.by_topic.get_mut(topic).into_iter().for_each(|audience| audience.served_at = now);
    }

    pub fn unsubscribe(&mut self, topic: Topic, session: u64) {
        if self.by_session.get_mut(&session).is_some_and(|topics| topics.subscribed.remove(&topic)) {
            self.vacate(topic, session);
        }
    }

    pub fn forget(&mut self, session: u64) {
        self.blocked.remove(&session);
        for topic in self.by_session.remove(&session).unwrap_or_default().subscribed {
            self.vacate(topic, session);
        }
    }

    pub fn forget_ended_links(&mut self) {
        if self.links.ended.is_empty() {
            return;
        }
        let ended = std::mem::take(&mut self.links.ended);
        let sessions = self.by_session.keys().filter(|session| ended.contains(&LinkNumber::of(**session)));
        sessions.copied().collect::<Vec<u64>>().into_iter().for_each(|session| self.forget(session));
    }

    /// Returns how many topics the session now has blocked.
    pub fn block(&mut self, topic: Topic, session: u64) -> usize {
        self.by_session.entry(session).or_default();
        self.blocked.entry(session).or_default().block(topic)
    }

    /// Whether a submission must be ignored, because an earlier one was refused.
    pub fn stays_blocked(&mut self, topic: &Topic, session: u64, is_resend: bool) -> bool {
        self.blocked.get_mut(&session).is_some_and(|blocked| blocked.holds_back(topic, is_resend))
    }

    pub fn deliver(
        &mut self,
        &Appended { topic: &topic, run, digests }: &Appended,
        author: Option<u64>,
        now: Time,
    ) {
        let Some(index) = self.find(&topic) else { return };
        let audience = &mut self.by_topic[index];
        audience.served_at = now;
        if std::mem::take(&mut audience.has_untold) {
            let hint = Bytes::from(encode(&ToDevice::Changed { topic }));
            for (caller, seat) in &mut audience.listeners {
                if *seat == (Seat::Hint { is_told: false }) {
                    *seat = Seat::Hint { is_told: true };
                    self.links.reply_encoded(caller.session, Pace::Soon, hint.clone());
                }
            }
        }
        if audience.live_links.is_empty() {
            return;
        }
        let (wait, was_holding) = (audience.pacing.wait(now), audience.pacing.is_holding());
        if wait.is_zero() && !was_holding {
            audience.spend(now);
            let is_own = |records: &Records| {
                let mut callers = audience.listeners.iter().map(|(caller, _)| caller);
                let device =
                    callers.find(|caller| Some(caller.session) == author).map(|caller| caller.device);
                records.iter().all(|record| Header::of(record).map(|header| header.author) == device)
            };
            let (message, for_author) =
                audience.shorthand.shorten(topic, run, digests, author.is_some(), is_own);
            let arena = &mut self.links.arena;
            let (message, for_author) = (arena.encode(&message), for_author.map(|own| arena.encode(&own)));
            let author = author.map(|session| (session, for_author));
            audience.fan_out(&mut self.links, topic, Pace::Soon, author, message);
            return audience.show_cursors(&mut self.links, &mut self.ticks, topic, now);
        }
        audience.pacing.hold(run);
        if audience.pacing.is_full() {
            audience.release(&mut self.links, topic);
        } else if !was_holding {
            self.releases.insert((now + wait, topic));
        }
    }

    pub fn release_due(&mut self, now: Time) {
        while let Some(&(_, topic)) = self.releases.first().filter(|(due, _)| *due <= now) {
            self.releases.pop_first();
            if let Some(audience) =
                self.by_topic.get_mut(&topic).filter(|audience| audience.pacing.is_holding())
            {
                audience.spend(now);
                audience.release(&mut self.links, topic);
                audience.show_cursors(&mut self.links, &mut self.ticks, topic, now);
            }
        }
        while let Some(&(_, board)) = self.ticks.first().filter(|(due, _)| *due <= now) {
            self.ticks.pop_first();
            if let Some(audience) = self.by_topic.get_mut(&Topic::Board(board)) {
                audience.show_cursors(&mut self.links, &mut self.ticks, Topic::Board(board), now);
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let release = self.releases.first().map(|(due, _)| *due);
        release.into_iter().chain(self.ticks.first().map(|(due, _)| *due)).min()
    }

    pub(super) fn has_viewers(&mut self, board: BoardId) -> bool {
        self.find(&Topic::Board(board)).is_some_and(|index| !self.by_topic[index].live_links.is_empty())
    }

    /// `None` unless the board has viewers here.
    pub(super) fn cursors(&mut self, board: BoardId) -> Option<&mut Cursors> {
        let audience = self.audience(&Topic::Board(board))?;
        (!audience.live_links.is_empty()).then(|| &mut **audience.cursors.get_or_insert_default())
    }

    /// Has the board's viewers here get the state by its next tick.
    pub(super) fn hold_presence(
        &mut self,
        board: BoardId,
        source: (RelayId, DeviceId),
        state: State<'_>,
        viewers_elsewhere: u8,
        now: Time,
    ) {
        let topic = Topic::Board(board);
        let Some(audience) = self.find(&topic).map(|index| &mut self.by_topic[index]) else { return };
        let viewers @ 1.. = audience.viewers() else { return };
        let cursors = audience.cursors.get_or_insert_default();
        let earlier = cursors.due();
        cursors.hold(source, state, viewers + u64::from(viewers_elsewhere), self.cursor_stretch, now);
        reschedule(&mut self.ticks, board, earlier, cursors.due());
        // In a drag the state follows an edit, whose writes have yet to be made.
        if audience.delivered_at == now {
            audience.show_cursors(&mut self.links, &mut self.ticks, topic, now);
        }
    }

    /// Sends a message once to each gateway that has live listeners.
    pub fn fan_out(&mut self, topic: Topic, pace: Pace, message: &ToDevice) {
        if let Some(audience) =
            self.by_topic.get_mut(&topic).filter(|audience| !audience.live_links.is_empty())
        {
            audience.release(&mut self.links, topic);
            audience.fan_out(&mut self.links, topic, pace, None, encode(message));
        }
    }

    pub fn sweep(&mut self, now: Time) {
        self.by_topic
            .values_mut()
            .flat_map(|audience| &mut audience.cursors)
            .for_each(|cursors| cursors.expire(now));
        self.by_topic.shrink_to(self.by_topic.len() * 2);
    }

    fn vacate(&mut self, topic: Topic, session: u64) {
        let Some(audience) = self.by_topic.get_mut(&topic) else { return };
        let Some(index) = audience.listeners.iter().position(|(caller, _)| caller.session == session) else {
            return;
        };
        if let (caller, Seat::Live) = audience.listeners.swap_remove(index) {
            self.left.extend(topic.board().map(|board| (board, caller.device, audience.served_at)));
            audience.release(&mut self.links, topic);
            let link = LinkNumber::of(session);
            audience.live_links.retain_mut(|(known, count)| {
                *count -= u32::from(*known == link);
                *count > 0
            });
            self.links.send(link, Down::Leave { session: name_of(session), topic });
        }
        if let Topic::Group(group) = topic {
            self.awaiting_news.remove(&(group, session));
        }
        if audience.listeners.is_empty() {
            further_board(&topic).inspect(|board| _ = self.further_boards.remove(board));
            self.by_topic.swap_remove(&topic);
        }
    }
}

impl Audience {
    /// Must come before anything else is sent for the topic, and before a seat changes.
    fn release(&mut self, links: &mut Downlinks, topic: Topic) {
        if self.pacing.is_holding() {
            let messages = self.pacing.release(topic);
            self.fan_out(links, topic, Pace::Soon, None, messages);
        }
    }

    /// Called at the board's tick, and with its edits, whose socket writes presence then shares.
    fn show_cursors(&mut self, links: &mut Downlinks, ticks: &mut Ticks, topic: Topic, now: Time) {
        let (Topic::Board(board), Some(cursors)) = (topic, &mut self.cursors) else { return };
        let earlier = cursors.due();
        let Some(shown) = cursors.release(&mut links.arena, now) else { return };
        reschedule(ticks, board, earlier, cursors.due());
        let message = links
            .arena
            .encode(&ToDevice::Presence { board: shorthand::name_of(board), records: shown.records });
        self.fan_out(
            links,
            topic,
            Pace::Droppable { wait_ms: shown.wait_ms },
            shown.only_author.map(|session| (session, None)),
            message,
        );
    }

    fn spend(&mut self, now: Time) {
        self.delivered_at = now;
        self.pacing.spend(now, self.viewers());
    }

    fn viewers(&self) -> u64 {
        self.live_links.iter().map(|(_, count)| u64::from(*count)).sum()
    }

    fn fan_out(
        &self,
        links: &mut Downlinks,
        topic: Topic,
        pace: Pace,
        mut author: Option<(u64, Option<Bytes>)>,
        message: impl Into<Bytes>,
    ) {
        let copies = std::iter::repeat_n(message.into(), self.live_links.len());
        for ((link, _), message) in self.live_links.iter().zip(copies) {
            let (author, for_author) =
                author.take_if(|(session, _)| LinkNumber::of(*session) == *link).unzip();
            let (author, for_author) = (author.map(name_of), for_author.flatten());
            links.send(*link, Down::FanOut { topic, pace, author, message, for_author });
        }
    }
}

fn reschedule(ticks: &mut Ticks, board: BoardId, earlier: Option<Time>, due: Option<Time>) {
    if earlier != due {
        earlier.map(|earlier| ticks.remove(&(earlier, board)));
        ticks.extend(due.map(|due| (due, board)));
    }
}
