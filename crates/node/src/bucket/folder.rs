//! A bucket that is a folder on a volume.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tessellate_storage::{BucketError, Listed};
use walkdir::WalkDir;

use crate::files;

const MOUNT_POINT: &str =
    "this is a mount point, which stays when its volume is away; name a folder within it";

pub struct Folder {
    /// This relay's, within that of a `file://` URL.
    pub path: PathBuf,
    pub longest_call: Duration,
}

impl Folder {
    /// The folder that the URL names shows that its volume is there, so the library must never get to make it.
    pub async fn reach(&self) -> Result<(), BucketError> {
        self.run(|own| {
            let named = files::folder_of(own);
            let is_mount_point = named.metadata()?.dev() != named.join("..").metadata()?.dev();
            if is_mount_point { Err(io::Error::other(MOUNT_POINT)) } else { Ok(()) }
        })
        .await
    }

    /// Unlike the library's listing, it has the drafts that a killed upload leaves.
    pub async fn list(&self, folder: String) -> Result<Vec<Listed>, BucketError> {
        self.run(move |own| {
            let describe = |entry: walkdir::Result<walkdir::DirEntry>| {
                let entry = entry?;
                let (file, name) =
                    (entry.metadata()?, entry.path().strip_prefix(own).map_err(io::Error::other)?);
                let (name, written_unix_s) = (name.to_string_lossy().into(), file.mtime().max(0) as u64);
                Ok(file.is_file().then_some(Listed { name, bytes: file.len(), written_unix_s }))
            };
            let entries = WalkDir::new(own.join(folder)).follow_links(true).into_iter();
            entries.filter_map(|entry| unless_absent(describe(entry)).transpose()).collect()
        })
        .await
    }

    pub async fn delete(&self, names: Vec<String>) -> Result<(), BucketError> {
        self.run(move |own| {
            for path in names.iter().map(|name| own.join(name)) {
                unless_absent(std::fs::remove_file(&path))?;
                // This fails unless the blob's folder is now empty.
                _ = std::fs::remove_dir(files::folder_of(&path));
            }
            Ok(())
        })
        .await
    }

    /// A network volume hangs without its server.
    pub async fn in_time<T>(
        &self,
        call: impl Future<Output = Result<T, BucketError>>,
    ) -> Result<T, BucketError> {
        let too_late = |_| self.failure(format!("no answer within {} s", self.longest_call.as_secs()));
        tokio::time::timeout(self.longest_call, call).await.map_err(too_late)?
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BucketError> {
        let own = self.path.clone();
        let done = tokio::task::spawn_blocking(move || work(&own)).await;
        done.unwrap_or_else(|error| Err(error.into())).map_err(|error| self.failure(error))
    }

    fn failure(&self, why: impl std::fmt::Display) -> BucketError {
        BucketError(format!("{}: {why}", files::folder_of(&self.path).display()))
    }
}

fn unless_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_draft_of_a_killed_upload_is_listed_and_deleted() {
        let volume = tempfile::tempdir().unwrap();
        let (folder, blob) = (
            Folder { path: volume.path().into(), longest_call: Duration::MAX },
            volume.path().join("0001/blob"),
        );
        std::fs::create_dir_all(&blob).unwrap();
        std::fs::write(blob.join("0-hash#1"), "half").unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let listed = folder.list("0001".into()).await.unwrap();
            folder.delete(listed.into_iter().map(|object| object.name).collect()).await.unwrap();
            assert_eq!(folder.list("0001/blob".into()).await, Ok(Vec::new()));
        });
        assert!(!blob.exists());
    }
}
