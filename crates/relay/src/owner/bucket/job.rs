//! Calls to the bucket and the hashing around them, which the driver runs off the main thread.

use std::collections::BTreeSet;

use tessellate_storage::{Bucket, BucketError, Listed};
use tessellate_wire::log::{Records, Run};
use tessellate_wire::record::Record;
use tessellate_wire::repair::Object;
use tessellate_wire::{Hash, Shard, Time, Topic};

use super::objects::{folder_of, folder_of_shard, name_of};

#[derive(Debug)]
pub struct BucketJob(pub(super) Work);

#[derive(Debug)]
pub struct BucketDone(pub(super) Outcome);

#[derive(Debug)]
pub(super) enum Work {
    Put { topic: Topic, run: Run, is_repair: bool, began: Time },
    Get { topic: Topic, object: Object },
    Erase(Topic),
    Delete(Vec<String>),
    ListShards { round: u64 },
    ListObjects { round: u64, shard: Shard },
}

#[derive(Debug)]
pub(super) enum Outcome {
    Put {
        topic: Topic,
        object: Object,
        records: Records,
        is_repair: bool,
        began: Time,
        result: Result<(), BucketError>,
    },
    /// After a failure, `is_listable` tells an object that cannot be read from a bucket that is down.
    Got {
        topic: Topic,
        object: Object,
        result: Result<Content, BucketError>,
        is_listable: bool,
    },
    Erased {
        topic: Topic,
        result: Result<(), BucketError>,
    },
    Deleted(Result<(), BucketError>),
    Listed {
        round: u64,
        result: Result<Found, BucketError>,
    },
}

#[derive(Debug)]
pub(super) enum Content {
    Sound(Records),
    /// Absent or damaged.
    Lost,
}

#[derive(Debug)]
pub(super) enum Found {
    Shards(BTreeSet<u16>),
    Objects(Vec<Listed>),
}

impl BucketJob {
    pub async fn run(self, bucket: &impl Bucket) -> BucketDone {
        BucketDone(match self.0 {
            Work::Put { topic, run: Run { log, after, records: stored }, is_repair, began } => {
                // Their sender may have spelt the lengths in another way than a repair would.
                let mut plain = Vec::with_capacity(stored.0.len());
                stored.iter().for_each(|record| Records::push(&mut plain, record));
                let records = Records(plain.into());
                let object = Object {
                    log,
                    after,
                    digests: digests_of(&topic, &records),
                    bytes: records.0.len() as u32,
                };
                let result = bucket.put(&name_of(&topic, &object), records.0.clone()).await;
                Outcome::Put { topic, object, records, is_repair, began, result }
            }
            Work::Get { topic, object } => {
                let is_sound = |records: &Records| {
                    records.0.len() == object.bytes as usize && digests_of(&topic, records) == object.digests
                };
                let found = bucket.get(&name_of(&topic, &object)).await;
                let result =
                    found.map(|it| it.map(Records).filter(is_sound).map_or(Content::Lost, Content::Sound));
                let is_listable = result.is_err() && bucket.list(&folder_of(&topic)).await.is_ok();
                Outcome::Got { topic, object, result, is_listable }
            }
            Work::Erase(topic) => Outcome::Erased { topic, result: erase(bucket, &folder_of(&topic)).await },
            Work::Delete(names) => Outcome::Deleted(bucket.delete(names).await),
            Work::ListShards { round } => {
                let shards =
                    |folders: Vec<String>| folders.iter().filter_map(|name| name.parse().ok()).collect();
                Outcome::Listed { round, result: bucket.folders().await.map(shards).map(Found::Shards) }
            }
            Work::ListObjects { round, shard } => Outcome::Listed {
                round,
                result: bucket.list(&folder_of_shard(shard)).await.map(Found::Objects),
            },
        })
    }
}

/// By a listing and not by the rows, since a crash can leave an object without its row.
async fn erase(bucket: &impl Bucket, folder: &str) -> Result<(), BucketError> {
    let listed = bucket.list(folder).await?;
    bucket.delete(listed.into_iter().map(|object| object.name).collect()).await
}

fn digests_of(topic: &Topic, records: &Records) -> Vec<Hash> {
    Record::digests(records.iter().map(|record| (topic, record)))
}
