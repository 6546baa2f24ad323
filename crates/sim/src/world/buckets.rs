//! Each relay's object storage, which can be slow, fail before or after a call's effect, and lose objects.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use tessellate_relay::{BucketJob, BucketSettings, objects};
use tessellate_storage::{Bucket, BucketError, Listed, Store};
use tessellate_wire::{Hash, NodeId, RelayId};

use super::{START_UNIX_S, Step, World};

/// A deletion can be under way when the operator signs a map. Its node may not hear of that at once either.
const MAP_SPREADS_WITHIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct SimBucket {
    /// Each with the date when it was written.
    pub objects: BTreeMap<String, (Bytes, u64)>,
    pub delay: Duration,
    /// Each call that is under way delays a new one by this much.
    pub delay_per_call: Duration,
    pub longest_call: Duration,
    calls: u32,
    /// These nodes have a `url` of their own, at which nothing answers.
    pub stranded: BTreeSet<u16>,
    /// How often the operator has given its nodes another `url`.
    pub moves: u32,
    pub failing_share: f64,
    /// Calls that fail have had their effect.
    pub loses_answers: bool,
    /// As when it is over its quota.
    pub refuses_puts: bool,
    /// It has checksums of its own, and answers for a damaged object with an error.
    pub notices_damage: bool,
    pub puts: usize,
    pub gets: usize,
    /// Those that a fault has taken or damaged, and nobody has written since.
    spoiled: BTreeSet<String>,
}

/// One job's view of the bucket.
struct Call<'a> {
    bucket: RefCell<&'a mut SimBucket>,
    does_fail: bool,
    unix_s: u64,
    deleted: RefCell<Vec<String>>,
}

impl SimBucket {
    pub fn lose_all(&mut self) {
        self.spoiled.extend(std::mem::take(&mut self.objects).into_keys());
    }

    /// Flips a bit of each object, and keeps its size.
    pub fn damage_all(&mut self) {
        for (_, (content, _)) in
            self.objects.iter_mut().filter(|(name, _)| self.spoiled.insert((*name).clone()))
        {
            let mut bytes = content.to_vec();
            bytes[content.len() / 2] ^= 1;
            *content = bytes.into();
        }
    }

    pub fn is_repaired(&self) -> bool {
        self.spoiled.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.objects.values().map(|(content, _)| content.len()).sum()
    }

    pub fn mend(&mut self) {
        (self.delay, self.failing_share, self.refuses_puts) = Default::default();
    }
}

impl World {
    /// The relay's nodes use it from their next starts.
    pub fn bucket(&mut self, relay: RelayId) -> &mut SimBucket {
        self.buckets.entry(relay).or_default()
    }

    pub(super) fn bucket_settings(&self, node: NodeId) -> Option<BucketSettings> {
        let endpoint = Hash::of("endpoint", &self.buckets.get(&node.relay)?.stranded.contains(&node.number));
        Some(BucketSettings {
            id: Hash::of("bucket", &(node.relay, self.buckets[&node.relay].moves)),
            endpoint,
            cache_bytes: 16 << 20,
        })
    }

    pub(super) fn call_bucket(&mut self, node: NodeId, life: u64, job: BucketJob) {
        let bucket = self.bucket(node.relay);
        bucket.calls += 1;
        let least = (bucket.delay + bucket.delay_per_call * bucket.calls).as_micros() as u64;
        bucket.longest_call = bucket.longest_call.max(Duration::from_micros(least));
        self.schedule_in(
            "bucket",
            least + 2_000..least + 60_000,
            Step::Bucket { node, life, job: Box::new(job) },
        );
    }

    /// A call has its effect even if its process has ended.
    pub(super) fn end_bucket_call(&mut self, node: NodeId, is_awaited: bool, job: BucketJob) {
        let bucket = self.buckets.get_mut(&node.relay).expect("the relay has a bucket");
        let does_fail = self.dice.next_at(("bucket fails", node), self.now).random_bool(bucket.failing_share);
        let unix_s = START_UNIX_S + self.now.0 / 1_000_000;
        bucket.calls -= 1;
        let does_fail = does_fail || bucket.stranded.contains(&node.number);
        let call = Call { bucket: RefCell::new(bucket), does_fail, unix_s, deleted: RefCell::default() };
        let Poll::Ready(done) = std::pin::pin!(job.run(&call)).poll(&mut Context::from_waker(Waker::noop()))
        else {
            unreachable!("nothing here waits")
        };
        for (topic, _) in call.deleted.take().iter().filter_map(|name| objects::parse_name(name)) {
            assert!(
                self.federation().owner(node.relay, topic.shard()) == node
                    || self.now < self.moved_at[node.relay.index()] + MAP_SPREADS_WITHIN,
                "{node:?} has deleted an object of {topic:?}, which it does not own"
            );
        }
        if is_awaited {
            self.feed_node(node, |core| core.handle_bucket_done(done));
        }
    }

    /// Every record of a blob is on its owner's disk or in the bucket, unless a fault has taken it from there.
    pub(super) fn check_buckets(&mut self) {
        for (node, machine) in &mut self.machines {
            let (Some(bucket), Some(core)) = (self.buckets.get(&node.relay), &mut machine.core) else {
                continue;
            };
            let store = &core.store_mut().inner;
            let mut topics = store.topics(&[], usize::MAX);
            topics.retain(|topic| self.charter.federation.owner(node.relay, topic.shard()) == *node);
            for topic in topics.iter().filter(|topic| matches!(topic, tessellate_wire::Topic::Blob(..))) {
                for span in store.logs(topic) {
                    let mut position = 0;
                    while position < span.base.position {
                        let object = objects::holding(store, topic, span.log, position).filter(|object| {
                            let name = objects::name_of(topic, object);
                            bucket.objects.contains_key(&name) || bucket.spoiled.contains(&name)
                        });
                        let lack = || {
                            panic!(
                                "{node:?} has record {position} of {topic:?} neither on disk nor in the bucket"
                            )
                        };
                        position = object.unwrap_or_else(lack).end().position;
                    }
                }
            }
        }
    }
}

impl Call<'_> {
    fn make<T>(&self, effect: impl FnOnce(&mut SimBucket) -> T) -> Result<T, BucketError> {
        let mut bucket = self.bucket.borrow_mut();
        let outcome = (!self.does_fail || bucket.loses_answers).then(|| effect(&mut bucket));
        outcome.filter(|_| !self.does_fail).ok_or(BucketError("a simulated fault".into()))
    }
}

impl Bucket for Call<'_> {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), BucketError> {
        if self.bucket.borrow().refuses_puts {
            return Err(BucketError("no room".into()));
        }
        self.make(|bucket| {
            bucket.puts += 1;
            let earlier = bucket.objects.insert(name.into(), (content.clone(), self.unix_s));
            let is_same = earlier.is_none_or(|(earlier, _)| earlier == content);
            assert!(bucket.spoiled.remove(name) || is_same, "{name} has had two contents");
        })
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, BucketError> {
        if self.bucket.borrow().notices_damage && self.bucket.borrow().spoiled.contains(name) {
            return Err(BucketError("a wrong checksum".into()));
        }
        self.make(|bucket| {
            bucket.gets += 1;
            bucket.objects.get(name).map(|(content, _)| content.clone())
        })
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), BucketError> {
        self.make(|bucket| {
            self.deleted
                .borrow_mut()
                .extend(names.into_iter().filter(|name| bucket.objects.remove(name).is_some()))
        })
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.make(|bucket| {
            let within = bucket.objects.range(format!("{folder}/")..format!("{folder}0"));
            let listed = within.map(|(name, (content, written_unix_s))| Listed {
                name: name.clone(),
                bytes: content.len() as u64,
                written_unix_s: *written_unix_s,
            });
            listed.collect()
        })
    }

    async fn folders(&self) -> Result<Vec<String>, BucketError> {
        self.make(|bucket| {
            bucket.objects.keys().filter_map(|name| Some(name.split_once('/')?.0.into())).collect()
        })
    }
}
