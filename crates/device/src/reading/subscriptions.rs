//! The topics that the device wants to hear about, kept across sessions.

use tessellate_wire::device::{Interest, Opening, Request};
use tessellate_wire::log::Heads;
use tessellate_wire::{BoardId, Map, Refusal, Shards, Topic};

use crate::Store;
use crate::context::{Context, Core};
use crate::membership::Host;
use crate::reading::dormant::{DormantTopics, TopicAt};
use crate::reading::exchange::Exchange;

#[derive(Default)]
pub(crate) struct Subscriptions {
    by_topic: Map<Topic, Subscription>,
    pub dormant: DormantTopics,
}

#[derive(Default)]
struct Subscription {
    is_live: bool,
    /// Whether membership needs it even while the board is closed.
    is_watched: bool,
    /// `None` once the relay has answered, if only by putting the device on its waiting list.
    request: Option<Exchange>,
    /// Whether the relay has named its newest epoch in this session.
    knows_epoch: bool,
}

impl Subscriptions {
    pub fn set_live<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, is_live: bool) {
        self.change(context, topic, |subscription| subscription.is_live = is_live);
    }

    pub fn set_watched<S: Store>(&mut self, context: &mut Context<S>, topic: Topic, is_watched: bool) {
        self.change(context, topic, |subscription| subscription.is_watched = is_watched);
    }

    pub fn renew<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        self.change(context, topic, |_| ());
    }

    /// A device that has been away must not seal for members that were removed meanwhile.
    pub fn knows_epoch(&self, topic: Topic) -> bool {
        self.by_topic.get(&topic).is_some_and(|subscription| subscription.knows_epoch)
    }

    /// The relay has named it ahead of its answer, which waits.
    pub fn note_epoch(&mut self, topic: Topic) {
        let waiting =
            self.by_topic.get_mut(&topic).filter(|it| it.request.as_ref().is_some_and(Exchange::is_asked));
        waiting.into_iter().for_each(|subscription| subscription.knows_epoch = true);
    }

    pub fn is_watched(&self, topic: Topic) -> bool {
        self.by_topic.get(&topic).is_some_and(|subscription| subscription.is_watched)
    }

    pub fn contains(&self, topic: Topic) -> bool {
        self.by_topic.contains_key(&topic)
    }

    pub fn closed_boards(&self) -> impl Iterator<Item = BoardId> {
        self.by_topic.iter().filter(|(_, one)| !one.is_live).filter_map(|(topic, _)| topic.board())
    }

    /// Returns the topics to subscribe to one by one, open boards first, and the dormant ones. `if_idle` passes those
    /// in which nothing is under way.
    pub fn restart<S: Store>(
        &mut self,
        context: &mut Context<S>,
        shards: &Shards,
        is_handover: bool,
        if_idle: impl Fn(Topic) -> Option<TopicAt>,
    ) -> (Vec<Topic>, Vec<TopicAt>) {
        let mut topics: Vec<_> = self.by_topic.iter().map(|(topic, one)| (!one.is_live, *topic)).collect();
        topics.retain(|(_, topic)| shards.contains(&topic.shard().0));
        topics.sort_unstable();
        let (mut dormant, mut others) = (Vec::new(), Vec::new());
        for (_, topic) in topics {
            let subscription = self.by_topic.get_mut(&topic).expect("it was just listed");
            subscription.knows_epoch &= is_handover;
            if let Some(idle) = self.dormant.has_answer(topic).then(|| if_idle(topic)).flatten() {
                subscription.request.insert(Exchange::default()).await_answer(context, topic);
                context.agenda.touch(topic);
                dormant.push(idle);
            } else {
                self.renew(context, topic);
                others.push(topic);
            }
        }
        (others, dormant)
    }

    pub fn handle_heads(&mut self, topic: Topic, heads: &Heads) {
        if let Some(subscription) = self.by_topic.get_mut(&topic) {
            // These may answer an earlier request. One that has yet to go out can ask for something else.
            subscription.request.take_if(|request| request.is_asked());
            subscription.knows_epoch = true;
            if !subscription.is_live && topic.board().is_some_and(|board| board.is_first()) {
                self.dormant.note_answer(topic, heads.clone());
            }
        }
    }

    /// `is_expected` says that the device is no member, and so waits for its Welcome.
    pub fn handle_refused<S: Store>(
        &mut self,
        context: &mut Context<S>,
        topic: Topic,
        refusal: &Refusal,
        is_expected: bool,
    ) {
        let Some(subscription) = self.by_topic.get_mut(&topic) else { return };
        subscription.knows_epoch = matches!(refusal, Refusal::Embargoed { .. });
        self.dormant.forget(topic);
        if is_expected {
            subscription.request = None;
        } else {
            subscription.request.get_or_insert_default().retry_later(context, Some(refusal));
        }
    }

    /// The relay has refused to take some dormant topics together.
    pub fn ask_one_by_one<S: Store>(&mut self, context: &mut Context<S>) {
        self.dormant.take_unanswered().for_each(|topic| self.renew(context, topic));
    }

    pub fn advance<S: Store>(
        &mut self,
        core: &mut Core<S>,
        topic: Topic,
        opening: impl FnOnce(&mut Core<S>) -> Option<Opening>,
    ) {
        if let Some(Subscription { request: Some(request), is_live, .. }) = self.by_topic.get_mut(&topic)
            && request.should_ask(&mut core.context, topic)
        {
            let interest = if *is_live { Interest::Live } else { Interest::Hint };
            let opening = opening(core).map(Box::new);
            core.context.send(Request::Subscribe { topic, interest, opening });
        }
    }

    fn change<S: Store>(
        &mut self,
        context: &mut Context<S>,
        topic: Topic,
        change: impl FnOnce(&mut Subscription),
    ) {
        self.dormant.forget(topic);
        let was_subscribed = self.contains(topic);
        let subscription = self.by_topic.entry(topic).or_default();
        change(subscription);
        subscription.request = Some(Exchange::default());
        context.agenda.touch(topic);
        if !subscription.is_live && !subscription.is_watched {
            self.by_topic.remove(&topic);
            if was_subscribed {
                context.send(Request::Unsubscribe { topic });
            }
        }
    }
}
