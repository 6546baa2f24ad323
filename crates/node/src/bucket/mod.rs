//! The operator's object storage, and the threads that run the core's jobs on it.

mod credentials;
mod folder;
pub mod settings;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpClient, HttpConnector};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, Error, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use tessellate_relay::{BucketJob, BucketSettings, objects};
use tessellate_storage::{Bucket, BucketError, Listed, Store};
use tessellate_wire::{Charter, Features, Hash, RelayId};
use tokio::runtime::{Builder, Runtime};

use self::credentials::CredentialsFile;
use self::folder::Folder;
use self::settings::{Blobs, Location};
use crate::mailbox::{Input, Mailbox};
use crate::services::yield_to_live_work;
use crate::timers::{BUCKET_CALL, BUCKET_CONNECTS, BUCKET_TRIAL, BUCKET_TRIAL_EVERY, LONGEST_BUCKET_CALL};
use crate::{Home, Report, files};

/// The core tries again by itself. These only spare it a passing fault, such as a connection that had been closed.
const RETRIES: usize = 2;
const NEEDS_BUCKET: &str = "this node has attachments in a bucket, so node.toml needs its `[blobs]`";
const KEEPS_VERSIONS: &str =
    "the bucket keeps versions, so erased attachments would stay in it; turn that off";

pub struct BucketJobs {
    pub settings: BucketSettings,
    bucket: Arc<ObjectStorage>,
    keeps_versions: Arc<AtomicBool>,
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
        let (bucket, keeps_versions) = (Arc::new(ObjectStorage::open(blobs, home)?), Arc::default());
        let runtime = Builder::new_multi_thread()
            .worker_threads(home.config.tuning.worker_threads())
            .thread_name("bucket")
            .on_thread_start(yield_to_live_work)
            .enable_all()
            .build()?;
        if bucket.folder.is_none() {
            runtime.spawn(bucket.clone().watch_versioning(BUCKET_TRIAL_EVERY, Arc::clone(&keeps_versions)));
        }
        Ok(Some(BucketJobs {
            settings: settings_of(blobs),
            bucket,
            keeps_versions,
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
                .and_then(|keeps_versions| (!keeps_versions).then_some(()).context(KEEPS_VERSIONS))
                .with_context(|| format!("cannot use {}", blobs.url));
        }
        let running = Report::fetch(home.config.listen.admin).ok().filter(|report| report.id == home.id);
        let bucket = running.and_then(|report| report.core.bucket);
        anyhow::ensure!(!bucket.is_some_and(|bucket| bucket.has_objects), NEEDS_BUCKET);
        Ok(())
    }

    pub fn keeps_versions(&self) -> bool {
        self.keeps_versions.load(Ordering::Relaxed)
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
        let seat = &folder_of_seat(&home.charter, home.id.relay);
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

    /// Writes, lists, reads and erases an object that is in no shard's folder. Returns whether a version of it stays.
    async fn try_out(&self) -> anyhow::Result<bool> {
        let folder = format!("check-{}", u64::from_le_bytes(files::random()));
        let (name, content) = (format!("{folder}/object"), Bytes::from_static(b"node --check"));
        let version = self.put_version(&name, content.clone()).await.context("writing fails")?;
        let (listed, read) = futures_util::future::join(self.list(&folder), self.get(&name)).await;
        self.delete(vec![name.clone()]).await.context("deleting fails")?;
        ensure!(listed.context("listing fails")?.iter().any(|it| it.name == name), "it lists no new object");
        ensure!(read.context("reading fails")? == Some(content), "it does not return what was written");
        let Some(version) = version.filter(|version| version != "null") else { return Ok(false) };
        // Some services name a version and keep none. Reading one takes a right that the key need not have.
        let old = self
            .store
            .get_opts(&name.into(), GetOptions { version: Some(version), ..Default::default() })
            .await;
        Ok(matches!(old, Ok(_) | Err(Error::PermissionDenied { .. })))
    }

    /// Versioning can be turned on at any time.
    async fn watch_versioning(self: Arc<Self>, every: Duration, keeps_versions: Arc<AtomicBool>) {
        loop {
            tokio::time::sleep(every).await;
            let Ok(keeps) = self.try_out().await else { continue };
            if !keeps_versions.swap(keeps, Ordering::Relaxed) && keeps {
                tracing::error!("{KEEPS_VERSIONS}");
            }
        }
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
                Err(error) if is_absent(&error) => Ok(None),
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
                Err(error) if !is_absent(&error) => return Err(failure(error)),
                _ => {}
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

/// Relays that are given one URL must not delete each other's objects. Older federations keep the names that they have.
fn folder_of_seat(charter: &Charter, relay: RelayId) -> String {
    let first_key = charter.federation.operator(relay).keys[0];
    let seat = match charter.began_with(Features::SAFEGUARDS) {
        true => Hash::of("tessellate seat", &(first_key, charter.federation.founding_hash())),
        false => Hash::of("tessellate seat", &first_key),
    };
    format!("{:.16}", seat.to_string())
}

/// A missing bucket has the same status as a missing object, and says nothing of what it held.
fn is_absent(error: &Error) -> bool {
    matches!(error, Error::NotFound { .. }) && !error.to_string().contains("NoSuchBucket")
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
    use tessellate_wire::activation::{Activation, EndorsedActivation};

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
    fn only_a_new_federation_names_its_folders_after_itself() {
        let folder = tempfile::tempdir().unwrap();
        let charter =
            crate::cluster::Layout::local(1).unwrap().create(folder.path()).unwrap().federation.charter;
        let mut charters = [charter.clone(), charter];
        charters[1].federation.relays.swap(1, 2);
        let names =
            |charters: &[Charter; 2]| charters.each_ref().map(|it| folder_of_seat(it, RelayId::ALL[0]));
        assert_ne!(names(&charters)[0], names(&charters)[1]);

        let activation = Activation { follows: Hash([0; 32]), features: Features::SAFEGUARDS };
        charters[0].activations.push(EndorsedActivation { activation, endorsements: Vec::new() });
        charters[1].federation.features = Features::default();
        let earlier = Hash::of("tessellate seat", &charters[0].federation.relays[0].keys[0]).to_string();
        assert_eq!(names(&charters), [&earlier[..16]; 2]);
    }

    #[test]
    fn a_missing_bucket_is_no_missing_object() {
        let not_found = |code: &str| Error::NotFound { path: "0001/a".into(), source: code.into() };
        assert!(
            is_absent(&not_found("<Code>NoSuchKey</Code>"))
                && !is_absent(&not_found("<Code>NoSuchBucket</Code>"))
        );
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
