//! Object storage for relays: the S3 server of `scripts/with-s3` if that runs the tests, and otherwise a folder.

use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use tempfile::TempDir;
use tessellate_node::config::Blobs;
use tokio::runtime::Runtime;

/// Of the server's bucket, its key and that key's secret.
const NAME: &str = "tessellate";

pub struct Bucket {
    pub settings: Blobs,
    store: Box<dyn ObjectStore>,
    runtime: Runtime,
    folder: TempDir,
}

impl Bucket {
    pub fn new() -> Bucket {
        let folder = TempDir::with_prefix("bucket").unwrap();
        let (prefix, files) =
            (folder.path().file_name().unwrap().to_str().unwrap(), folder.path().join("here"));
        let endpoint = std::env::var("TESSELLATE_TEST_S3").ok();
        std::fs::create_dir(&files).unwrap();
        let (url, store): (String, Box<dyn ObjectStore>) = match &endpoint {
            None => (
                format!("file://{}", files.display()),
                Box::new(LocalFileSystem::new_with_prefix(files).unwrap()),
            ),
            Some(endpoint) => {
                let s3 = AmazonS3Builder::new().with_access_key_id(NAME).with_secret_access_key(NAME);
                let s3 =
                    s3.with_endpoint(endpoint).with_allow_http(true).with_bucket_name(NAME).build().unwrap();
                (format!("s3://{NAME}/{prefix}"), Box::new(PrefixStore::new(s3, prefix)))
            }
        };
        let credentials_file = endpoint.as_ref().map(|_| folder.path().join("credentials"));
        let settings = Blobs { url, endpoint, region: None, credentials_file, cache_mib: 64 };
        let bucket = Bucket { settings, store, runtime: Runtime::new().unwrap(), folder };
        bucket.give_secret(NAME);
        bucket
    }

    /// Meanwhile the server refuses the relays' key, or the folder is gone.
    pub fn while_away<T>(&self, work: impl FnOnce() -> T) -> T {
        let [here, away] = ["here", "away"].map(|name| self.folder.path().join(name));
        self.give_secret("revoked");
        std::fs::rename(&here, &away).unwrap();
        let outcome = work();
        assert!(!here.exists(), "a node has made the folder in the volume's place");
        std::fs::rename(&away, &here).unwrap();
        self.give_secret(NAME);
        outcome
    }

    /// In order, so each relay's are together.
    pub fn names(&self) -> Vec<Path> {
        let listed = self.store.list(None).map_ok(|object| object.location);
        let mut names: Vec<Path> = self.runtime.block_on(listed.try_collect()).unwrap();
        names.sort();
        names
    }

    pub fn get(&self, name: &Path) -> Vec<u8> {
        self.runtime.block_on(async { self.store.get(name).await?.bytes().await }).unwrap().into()
    }

    pub fn put(&self, name: &Path, content: Vec<u8>) {
        self.runtime.block_on(self.store.put(name, content.into())).unwrap();
    }

    pub fn delete(&self, name: &Path) {
        self.runtime.block_on(self.store.delete(name)).unwrap();
    }

    fn give_secret(&self, secret: &str) {
        let text = format!("[default]\naws_access_key_id = {NAME}\naws_secret_access_key = {secret}\n");
        std::fs::write(self.folder.path().join("credentials"), text).unwrap();
    }
}
