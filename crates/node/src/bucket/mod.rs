//! The operator's object storage, and the threads that run the core's jobs on it.

mod credentials;
mod folder;
pub mod settings;

use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpClient, HttpConnector};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, Error, ObjectStore, ObjectStoreExt, RetryConfig};
use tessellate_relay::{BucketJob, BucketSettings, objects};
use tessellate_storage::{Bucket, BucketError, Listed, Store};
use tessellate_wire::Hash;
use tokio::runtime::{Builder, Runtime};

use self::credentials::CredentialsFile;
use self::folder::Folder;
use self::settings::{Blobs, Location};
use crate::mailbox::{Input, Mailbox};
use crate::services::yield_to_live_work;
use crate::timers::{BUCKET_CALL, BUCKET_CONNECTS, BUCKET_TRIAL, LONGEST_BUCKET_CALL};
use crate::{Home, Report, files};

/// The core tries again by itself. These only spare it a passing fault, such as a connection that had been closed.
const RETRIES: usize = 2;
const NEEDS_BUCKET: &str = "this node has attachments in a bucket, so node.toml needs its `[blobs]`";
const KEEPS_VERSIONS: &str =
    "the bucket keeps versions, so erased attachments would stay in it; turn that off";

pub struct BucketJobs {
    pub settings: BucketSettings,
    bucket: Arc<ObjectStorage>,
    /// `None` only while this is dropped.
    runtime: Option<Runtime>,
    mailbox: Mailbox,
}

struct ObjectStorage {
    store: Box<dyn ObjectStore>,
    folder: Option<Folder>,
}

/// Goes to the endpoint and nowhere else. The library's own client follows redirects and the environment's proxies.
#[derive(Debug)]
struct DirectConnector(reqwest::Client);

impl BucketJobs {
    /// It makes no call, so a node starts while its bucket is down.
    pub fn start(home: &Home, store: &impl Store, mailbox: &Mailbox) -> anyhow::Result<Option<BucketJobs>> {
        let Some(blobs) = &home.config.blobs else {
            anyhow::ensure!(!objects::are_any(store), NEEDS_BUCKET);
            return Ok(None);
        };
        let bucket = ObjectStorage::open(blobs, home)?;
        let runtime = Builder::new_multi_thread()
            .worker_threads(home.config.tuning.worker_threads())
            .thread_name("bucket")
            .on_thread_start(yield_to_live_work)
            .enable_all()
            .build()?;
        Ok(Some(BucketJobs {
            settings: settings_of(blobs),
            bucket: Arc::new(bucket),
            runtime: Some(runtime),
            mailbox: mailbox.clone(),
        }))
    }

    /// Fails where `start` would, or every call. A running node has locked its store, so it is asked whether it has objects.
    pub fn check(home: &Home) -> anyhow::Result<()> {
        if let Some(blobs) = &home.config.blobs {
            let (bucket, runtime) = (ObjectStorage::open(blobs, home)?, Runtime::new()?);
            let tried =
                runtime.block_on(async { tokio::time::timeout(BUCKET_TRIAL, bucket.try_out()).await });
            runtime.shutdown_background();
            return tried
                .context("it does not answer")
                .flatten()
                .with_context(|| format!("cannot use {}", blobs.url));
        }
        let running = Report::fetch(home.config.listen.admin).ok().filter(|report| report.id == home.id);
        let bucket = running.and_then(|report| report.core.bucket);
        anyhow::ensure!(!bucket.is_some_and(|bucket| bucket.has_objects), NEEDS_BUCKET);
        Ok(())
    }

    pub fn submit(&self, job: BucketJob) {
        let (bucket, mailbox) = (self.bucket.clone(), self.mailbox.clone());
        self.runtime.as_ref().expect("it is running").spawn(async move {
            // The core would wait for this job for ever. The panic has been logged.
            let done = std::panic::AssertUnwindSafe(job.run(&*bucket)).catch_unwind().await;
            mailbox.post(Input::BucketDone(Box::new(done.unwrap_or_else(|_| std::process::exit(1)))));
        });
    }
}

impl Drop for BucketJobs {
    /// A volume that hangs must not keep the node from stopping.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl ObjectStorage {
    fn open(blobs: &Blobs, home: &Home) -> anyhow::Result<ObjectStorage> {
        // Relays that are given one URL must not delete each other's objects.
        let seat = Hash::of("tessellate seat", &home.charter.federation.operator(home.id.relay).keys[0]);
        let seat = &format!("{:.16}", seat.to_string());
        Ok(match blobs.location().map_err(anyhow::Error::msg)? {
            Location::Folder(folder) => {
                let prefix = Path::from_absolute_path(folder.join(seat))?;
                let files = LocalFileSystem::new().with_fsync(true);
                ObjectStorage {
                    store: Box::new(PrefixStore::new(files, prefix)),
                    folder: Some(Folder { path: folder.join(seat), longest_call: BUCKET_CALL }),
                }
            }
            Location::S3 { bucket, prefix, credentials_file } => {
                let credentials = CredentialsFile::open(home.dir.join(credentials_file))?;
                let mut client = reqwest::Client::builder();
                if blobs.endpoint.as_ref().is_some_and(|endpoint| endpoint.starts_with("http:")) {
                    // A machine without trusted roots could otherwise make no client.
                    client = client.tls_certs_only([]);
                }
                let client = client
                    .no_proxy()
                    .redirect(reqwest::redirect::Policy::none())
                    .http1_only()
                    .connect_timeout(BUCKET_CONNECTS)
                    .read_timeout(BUCKET_CALL)
                    .timeout(LONGEST_BUCKET_CALL)
                    .build()?;
                // Only `from_env` reads the environment. With a provider given, the builder makes none of its own,
                // the last of which would ask the machine's metadata service.
                let mut s3 = AmazonS3Builder::new()
                    .with_credentials(Arc::new(credentials))
                    .with_http_connector(DirectConnector(client))
                    .with_retry(RetryConfig {
                        max_retries: RETRIES,
                        retry_timeout: BUCKET_CALL,
                        ..Default::default()
                    })
                    // Not every service has the call for many objects.
                    .with_disable_bulk_delete(true)
                    .with_bucket_name(bucket);
                s3 = blobs.endpoint.iter().fold(s3, AmazonS3Builder::with_endpoint);
                s3 = blobs.region.iter().fold(s3, AmazonS3Builder::with_region);
                let store = PrefixStore::new(s3.build()?, format!("{prefix}/{seat}"));
                ObjectStorage { store: Box::new(store), folder: None }
            }
        })
    }

    /// Writes, lists, reads and erases an object that is in no shard's folder.
    async fn try_out(&self) -> anyhow::Result<()> {
        let folder = format!("check-{}", u64::from_le_bytes(files::random()));
        let (name, content) = (format!("{folder}/object"), Bytes::from_static(b"node --check"));
        let version = self.put_version(&name, content.clone()).await.context("writing fails")?;
        let (listed, read) = futures_util::future::join(self.list(&folder), self.get(&name)).await;
        self.delete(vec![name.clone()]).await.context("deleting fails")?;
        ensure!(listed.context("listing fails")?.iter().any(|it| it.name == name), "it lists no new object");
        ensure!(read.context("reading fails")? == Some(content), "it does not return what was written");
        ensure!(version.is_none_or(|version| version == "null"), KEEPS_VERSIONS);
        Ok(())
    }

    async fn put_version(&self, name: &str, content: Bytes) -> Result<Option<String>, BucketError> {
        self.call(async { Ok(self.store.put(&name.into(), content.into()).await.map_err(failure)?.version) })
            .await
    }

    async fn call<T>(&self, call: impl Future<Output = Result<T, BucketError>>) -> Result<T, BucketError> {
        match &self.folder {
            Some(folder) => folder.in_time(folder.reach().and_then(|()| call)).await,
            None => call.await,
        }
    }
}

impl Bucket for ObjectStorage {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), BucketError> {
        self.put_version(name, content).await.map(drop)
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, BucketError> {
        self.call(async {
            match self.store.get(&name.into()).await {
                Err(Error::NotFound { .. }) => Ok(None),
                found => found.map_err(failure)?.bytes().await.map(Some).map_err(failure),
            }
        })
        .await
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), BucketError> {
        if let Some(folder) = &self.folder {
            return self.call(folder.delete(names)).await;
        }
        let paths: Vec<_> = names.iter().map(|name| Ok(Path::from(name.as_str()))).collect();
        let mut deleted = self.store.delete_stream(stream::iter(paths).boxed());
        while let Some(outcome) = deleted.next().await {
            match outcome {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(failure(error)),
            }
        }
        Ok(())
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        if let Some(own) = &self.folder {
            return self.call(own.list(folder.into())).await;
        }
        let listed = self.store.list(Some(&folder.into())).map_ok(|object| Listed {
            name: object.location.into(),
            bytes: object.size,
            written_unix_s: object.last_modified.timestamp().max(0) as u64,
        });
        listed.try_collect().await.map_err(failure)
    }

    async fn folders(&self) -> Result<Vec<String>, BucketError> {
        let listed = self.call(self.store.list_with_delimiter(None).map_err(failure)).await?;
        Ok(listed.common_prefixes.into_iter().map(String::from).collect())
    }
}

impl HttpConnector for DirectConnector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

fn failure(error: Error) -> BucketError {
    BucketError(error.to_string())
}

fn settings_of(blobs: &Blobs) -> BucketSettings {
    let endpoint = blobs.endpoint.as_ref().map(|endpoint| endpoint.trim_end_matches('/'));
    BucketSettings {
        id: Hash::of("tessellate bucket", &blobs.url.trim_end_matches('/')),
        endpoint: Hash::of("tessellate bucket endpoint", &endpoint),
        cache_bytes: blobs.cache_mib.saturating_mul(1 << 20),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_bucket_keeps_the_id_that_release_0_6_gives_it() {
        let [one, other] = ["https://one.example", "https://other.example"].map(|endpoint| {
            let blobs = serde_json::json!({ "url": "s3://boards", "endpoint": endpoint });
            settings_of(&serde_json::from_value(blobs).unwrap())
        });
        assert_eq!(one.id, Hash::of("tessellate bucket", &"s3://boards"));
        assert_ne!(one.endpoint, other.endpoint);
    }

    #[test]
    fn a_call_on_a_volume_that_hangs_fails() {
        let (volume, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        let path = volume.path().join("seat");
        std::fs::create_dir(&path).unwrap();
        // Opening a pipe waits for a writer.
        rustix::fs::mkfifoat(rustix::fs::CWD, path.join("object"), rustix::fs::Mode::RWXU).unwrap();
        let store = Box::new(LocalFileSystem::new_with_prefix(&path).unwrap());
        let bucket =
            ObjectStorage { store, folder: Some(Folder { path, longest_call: Duration::from_millis(200) }) };
        let got = runtime.block_on(async { tokio::time::timeout(BUCKET_CALL, bucket.get("object")).await });
        runtime.shutdown_background();
        assert!(got.expect("it hangs").unwrap_err().0.contains("no answer"));
    }
}
