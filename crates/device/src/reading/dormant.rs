//! Moving the subscriptions of *dormant* topics, in which the device has nothing open or under way, to a new session.
//!
//! The device names many at once, each with a digest of its own epoch and of the heads that the last relay named. The
//! new relay answers in full only where that differs. For the others the device takes the last answer again.

use std::collections::BTreeMap;

use tessellate_wire::device::Request;
use tessellate_wire::dormant::{Dormant, StateDigest};
use tessellate_wire::log::Heads;
use tessellate_wire::{Map, Topic};

use crate::Store;
use crate::context::Context;
use crate::membership::Host;

/// A topic, and the device's epoch in its group.
pub(crate) type TopicAt = (Topic, Option<u64>);

#[derive(Default)]
pub(crate) struct DormantTopics {
    /// The heads that last answered each subscription, and how they have been asked about since.
    answers: Map<Topic, (Heads, Option<StateDigest>)>,
    asked: BTreeMap<StateDigest, TopicAt>,
}

impl DormantTopics {
    pub fn note_answer(&mut self, topic: Topic, heads: Heads) {
        self.forget(topic);
        self.answers.insert(topic, (heads, None));
    }

    pub fn forget(&mut self, topic: Topic) {
        if let Some((_, Some(digest))) = self.answers.remove(&topic) {
            self.asked.remove(&digest);
        }
    }

    pub fn has_answer(&self, topic: Topic) -> bool {
        self.answers.contains_key(&topic)
    }

    pub fn ask<S: Store>(&mut self, context: &mut Context<S>, mut topics: Vec<TopicAt>) {
        // A gateway passes on neighbours that have one owner together.
        topics.sort_by_key(|(topic, _)| topic.shard());
        for some in topics.chunks(Dormant::AT_ONCE) {
            let topics = some.iter().map(|at| self.note_asked(*at)).collect();
            context.send(Request::Resubscribe { topics });
        }
    }

    pub fn take_unchanged(&mut self, digest: StateDigest) -> Option<(TopicAt, Heads)> {
        let at @ (topic, _) = self.asked.remove(&digest)?;
        Some((at, self.answers.remove(&topic)?.0))
    }

    pub fn take_unanswered(&mut self) -> impl Iterator<Item = Topic> + use<> {
        std::mem::take(&mut self.asked).into_values().map(|(topic, _)| topic)
    }

    fn note_asked(&mut self, at @ (topic, epoch): TopicAt) -> Dormant {
        let (heads, digest) = self.answers.get_mut(&topic).expect("only a topic with an answer is dormant");
        let dormant = Dormant::at(topic, epoch, heads.clone());
        digest.replace(dormant.digest).and_then(|earlier| self.asked.remove(&earlier));
        self.asked.insert(dormant.digest, at);
        dormant
    }
}
