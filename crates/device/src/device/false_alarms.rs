//! Putting a session aside on a standby's warning, and taking it up again with no subscription if that was false.
//!
//! The former relay goes on sending, and the device holds that back. Back there, it answers each subscription itself
//! with what it knew when it left, and then reads what has come since. So the rest of the device sees a new session.

use tessellate_wire::codec::encode_into;
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::log::Heads;
use tessellate_wire::shorthand::Reader;
use tessellate_wire::{Map, Shards, Topic};

use super::Device;
use crate::membership::Host;
use crate::reading::dormant::TopicAt;
use crate::reading::subscriptions::Offered;
use crate::{ConnectionId, Document, Store};

/// Beyond this the former session is given up.
const MAX_UNREAD_BYTES: usize = 1 << 20;

pub(super) struct Aside {
    pub connection: ConnectionId,
    shorthand: Reader,
    topics: Vec<Topic>,
    open_boards: Map<Topic, Answer>,
    /// They move to the new session only once the device stays there.
    dormant: Vec<TopicAt>,
    /// On the way back, those that need no request.
    spared: Vec<(Topic, Answer)>,
    unread: Vec<u8>,
}

struct Answer {
    epoch: Option<u64>,
    heads: Heads,
    offered: Offered,
}

impl<S: Store, D: Document> Device<S, D> {
    pub(super) fn begin_session(&mut self) {
        let context = &mut self.core.context;
        context.carrier.begin_session(&context.link);
        let (shorthand, kept) = (std::mem::take(&mut self.shorthand), context.link.kept_session());
        if !self.is_back() {
            self.aside = kept.map(|connection| Box::new(self.put_aside(connection, shorthand)));
            return self.restart(&Shards::all());
        }
        self.restart(&Shards::all());
        let Aside { connection, shorthand, topics, spared, unread, .. } =
            *self.aside.take().expect("it is back");
        self.shorthand = shorthand;
        for topic in topics.into_iter().filter(|topic| !self.subscriptions.contains(*topic)) {
            self.core.context.send(Request::Unsubscribe { topic });
        }
        for (topic, Answer { epoch, heads, offered }) in spared {
            self.handle_heads(topic, epoch, heads, offered);
        }
        self.handle_messages(connection, &unread, true);
    }

    /// Takes out of the topics that are to be subscribed to those that can wait, or that the session still has.
    pub(super) fn spare_subscriptions(&mut self, single: &mut Vec<Topic>, dormant: &mut Vec<TopicAt>) {
        let (is_back, subscriptions) = (self.is_back(), &mut self.subscriptions);
        let Some(aside) = &mut self.aside else { return };
        if !is_back {
            return aside.dormant.append(dormant);
        }
        for topic in single.iter().copied().filter(|topic| subscriptions.is_kept(*topic)) {
            let is_settled = topic.group().is_some_and(|group| self.core.membership.is_settled(group));
            aside.spared.extend(aside.open_boards.remove_entry(&topic).filter(|_| is_settled));
        }
        single.retain(|topic| aside.spared.iter().all(|(spared, _)| spared != topic));
        let kept: Vec<_> = dormant.extract_if(.., |(topic, _)| subscriptions.is_kept(*topic)).collect();
        for (topic, epoch) in kept {
            let heads = subscriptions.dormant.take_answer(topic).expect("a dormant topic has one");
            aside.spared.push((topic, Answer { epoch, heads, offered: Offered::default() }));
        }
        aside.spared.iter().for_each(|(topic, _)| subscriptions.spare(*topic));
    }

    /// The message is from the session that has been put aside.
    pub(super) fn hold_back(&mut self, message: &ToDevice) {
        let Some(aside) = &mut self.aside else { return };
        encode_into(message, &mut aside.unread);
        if aside.unread.len() > MAX_UNREAD_BYTES {
            self.core.context.link.give_up_kept_session();
            self.review_aside();
        }
    }

    /// Once the link has given the former session up, the rest of the subscriptions follow.
    pub(super) fn review_aside(&mut self) {
        let context = &mut self.core.context;
        if let Some(mut aside) =
            self.aside.take_if(|aside| context.link.kept_session() != Some(aside.connection))
        {
            aside.dormant.sort_unstable();
            aside.dormant.dedup_by_key(|(topic, _)| *topic);
            aside.dormant.retain(|(topic, _)| self.subscriptions.dormant.has_answer(*topic));
            self.subscriptions.dormant.ask(context, aside.dormant);
        }
    }

    fn is_back(&self) -> bool {
        self.aside.as_ref().is_some_and(|aside| self.core.context.link.is_session(aside.connection))
    }

    fn put_aside(&mut self, connection: ConnectionId, shorthand: Reader) -> Aside {
        let mut topics = self.subscriptions.keep();
        topics.sort_unstable();
        let open_boards = self.boards.iter_mut().filter_map(|(id, board)| {
            let (topic, epoch) = (Topic::Board(*id), Some(self.core.epoch(id.group)?));
            let heads = board.level_heads().filter(|_| self.core.membership.is_settled(id.group))?;
            Some((topic, Answer { epoch, heads, offered: self.subscriptions.offered(topic) }))
        });
        let (open_boards, dormant, spared, unread) =
            (open_boards.collect(), Vec::new(), Vec::new(), Vec::new());
        Aside { connection, shorthand, topics, open_boards, dormant, spared, unread }
    }
}
