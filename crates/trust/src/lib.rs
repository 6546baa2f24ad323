//! Whom to trust: the federation file, and TLS that is pinned to its keys.

pub mod addresses;
mod federation_file;
#[cfg(feature = "tls")]
pub mod tls;
pub mod toml_file;

pub use federation_file::{FederationFile, parse_token, token_text};
pub use toml_file::FileError;
