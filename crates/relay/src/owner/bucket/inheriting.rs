//! Moving a shard without its objects: the heir takes its keeper's rows, and only the pinned records themselves.

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Head, Heads, head_of};
use tessellate_wire::repair::{InBucket, Object, TopicPage};
use tessellate_wire::{NodeId, Topic};

use super::objects;
use super::timers::KEEPER_CALLS_WITHIN;
use crate::owner::retention::usage::Usage;
use crate::owner::{Owner, Shared};

const OBJECTS_PER_PAGE: usize = 64;

impl<S: Store> Shared<S> {
    /// Whether to leave a topic that this peer offers until a keeper has had its chance to name the objects.
    pub(in crate::owner) fn awaits_keeper(&mut self, peer: NodeId, topic: Topic) -> bool {
        self.bucket.id.is_some()
            && matches!(topic, Topic::Blob(..))
            && peer.relay != self.cx.id.relay
            && (self.has_just_gained()
                || self.cx.peers.keepers().any(|(_, it)| it.is_up && it.shards.contains(&topic.shard().0)))
    }

    /// Those of a pull's topics for which rows will do. Rows cannot follow records that are on the disk.
    pub(in crate::owner) fn in_bucket(
        &mut self,
        peer: NodeId,
        cursors: &[(Topic, Heads)],
    ) -> Option<InBucket> {
        let bucket = self.bucket.id.filter(|_| peer.relay == self.cx.id.relay)?;
        let takes_rows = |topic: &Topic| {
            matches!(topic, Topic::Blob(..))
                && !self.topic(topic).needs_records
                && self.store.logs(topic).iter().all(|span| span.base == span.head)
        };
        Some(InBucket {
            bucket,
            topics: cursors.iter().map(|(topic, _)| *topic).filter(takes_rows).collect(),
        })
    }

    /// The first objects after the cursor, if the asker can use them.
    pub(in crate::owner) fn objects_for_heir(
        &mut self,
        asker: NodeId,
        asked: Option<&InBucket>,
        topic: Topic,
        cursor: &Heads,
    ) -> Vec<(Object, u64)> {
        let is_shared = |it: &InBucket| Some(it.bucket) == self.bucket.id && it.topics.contains(&topic);
        if asker.relay != self.cx.id.relay || !asked.is_some_and(is_shared) {
            return Vec::new();
        }
        let usage = self.topic_usage(topic).plus(self.peek(&topic, |state, _| state.uncounted));
        let with_charge = |object: Object| {
            let charged =
                u128::from(object.bytes) * u128::from(usage.charged) / u128::from(usage.stored.max(1));
            (object, charged as u64)
        };
        let unread = |span: LogSpan| {
            objects::after(
                &self.store,
                &topic,
                span.log,
                head_of(cursor, span.log).position,
                OBJECTS_PER_PAGE,
            )
        };
        self.store.logs(&topic).into_iter().flat_map(unread).take(OBJECTS_PER_PAGE).map(with_charge).collect()
    }

    pub(super) fn is_inheriting(&mut self) -> bool {
        self.has_just_gained() || self.cx.peers.keepers().any(|(_, keeper)| keeper.is_up)
    }

    pub(in crate::owner) fn await_keepers(&mut self) {
        self.bucket.keepers_awaited_until = self.cx.now() + KEEPER_CALLS_WITHIN;
    }

    fn has_just_gained(&self) -> bool {
        self.cx.now() < self.bucket.keepers_awaited_until
    }
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn inherit_objects(&mut self, from: NodeId, page: &TopicPage) {
        if from.relay != self.shared.cx.id.relay || self.shared.bucket.id.is_none() {
            return;
        }
        let topic = page.holding.topic;
        for (object, charged) in &page.objects {
            let stored = self.shared.store.logs(&topic).into_iter().find(|span| span.log == object.log);
            let ends = stored.map_or([Head::START; 2], |span| [span.base, span.head]);
            let state = self.shared.topic(&topic);
            // A liar's stories are told apart by their records.
            let has_lies = state.has_branches() || page.holding.heads.iter().any(|(log, _)| log.is_branch());
            if ends != [object.after; 2] || has_lies || state.is_gone() || object.log == self.origin.log() {
                state.needs_records = true;
                return;
            }
            state.advance(object.log, object.end());
            objects::put(&mut self.shared.store, &topic, object);
            self.feed.note_change(&mut self.shared, &topic);
            self.shared.count_usage(&topic, Usage { stored: object.bytes.into(), charged: *charged });
        }
    }
}
