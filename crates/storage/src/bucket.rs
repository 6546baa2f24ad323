//! What the relay core's jobs ask of object storage.

use bytes::Bytes;

/// The call may have had its effect all the same, or may have it later.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BucketError(pub String);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Listed {
    pub name: String,
    pub bytes: u64,
    pub written_unix_s: u64,
}

/// One relay's objects, which all its nodes share. Slashes divide names into folders.
pub trait Bucket {
    /// The object is durable once this has succeeded.
    fn put(&self, name: &str, content: Bytes) -> impl Future<Output = Result<(), BucketError>>;
    fn get(&self, name: &str) -> impl Future<Output = Result<Option<Bytes>, BucketError>>;
    /// An object that is absent is no error.
    fn delete(&self, names: Vec<String>) -> impl Future<Output = Result<(), BucketError>>;
    /// The objects at any depth under a folder.
    fn list(&self, folder: &str) -> impl Future<Output = Result<Vec<Listed>, BucketError>>;
    /// The folders at the top.
    fn folders(&self) -> impl Future<Output = Result<Vec<String>, BucketError>>;
}
