//! `[blobs]` in `node.toml`.

use std::path::{Path, PathBuf};

use reqwest::Url;
use serde::{Deserialize, Deserializer, Serialize};

/// A reader's next objects must fit beside other readers'.
const LEAST_CACHE_MIB: usize = 64;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Blobs {
    /// `s3://BUCKET/PREFIX` or `file:///FOLDER`.
    pub url: String,
    /// Of a service other than Amazon's.
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub credentials_file: Option<PathBuf>,
    /// Memory for the objects that were last read or written.
    #[serde(default = "default_cache_mib")]
    pub cache_mib: usize,
}

pub(super) enum Location<'a> {
    Folder(PathBuf),
    S3 { bucket: String, prefix: String, credentials_file: &'a Path },
}

impl Blobs {
    pub(crate) fn checked<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Blobs>, D::Error> {
        let blobs = Blobs::deserialize(deserializer)?;
        blobs.location().map_err(serde::de::Error::custom)?;
        if blobs.cache_mib < LEAST_CACHE_MIB {
            return Err(serde::de::Error::custom(format!("`cache_mib` must be at least {LEAST_CACHE_MIB}")));
        }
        Ok(Some(blobs))
    }

    pub(super) fn location(&self) -> Result<Location<'_>, &'static str> {
        const UNKNOWN: &str = "`url` must be s3://BUCKET/PREFIX or file:///FOLDER";
        let url = plain_url(&self.url, ["s3", "file"]).ok_or(UNKNOWN)?;
        if url.scheme() == "file" {
            return url.to_file_path().map(Location::Folder).map_err(|()| UNKNOWN);
        }
        let bucket = url.host_str().filter(|name| is_name(name)).ok_or(UNKNOWN)?.into();
        let credentials_file = self.credentials_file.as_deref().ok_or(
            "an s3:// URL needs `credentials_file`, since a node looks for credentials nowhere else",
        )?;
        match (&self.endpoint, &self.region) {
            (None, None) => Err("an s3:// URL needs `endpoint`, or `region` for Amazon's service"),
            (Some(endpoint), _) if plain_url(endpoint, ["http", "https"]).is_none() => {
                Err("`endpoint` must be an http:// or https:// URL")
            }
            (_, Some(region)) if !is_name(region) => Err("`region` must be a name such as eu-central-1"),
            _ => Ok(Location::S3 { bucket, prefix: url.path().into(), credentials_file }),
        }
    }
}

/// Parsing mends spaces and missing slashes, which the library would then meet unmended.
fn plain_url(text: &str, schemes: [&str; 2]) -> Option<Url> {
    let (url, (scheme, _)) = (Url::parse(text).ok()?, text.split_once("://")?);
    let has_extras =
        url.query().or(url.fragment()).or(url.password()).is_some() || !url.username().is_empty();
    let is_spelt_out = scheme == "file" || text.bytes().all(|byte| byte.is_ascii_graphic());
    (schemes.contains(&scheme) && is_spelt_out && !has_extras).then_some(url)
}

fn is_name(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|letter| letter.is_ascii_alphanumeric() || "-._".contains(letter))
}

fn default_cache_mib() -> usize {
    256
}

#[cfg(test)]
mod tests {
    use super::*;

    fn problem(text: &str) -> String {
        let table = toml::Value::Table(text.parse().unwrap());
        Blobs::checked(table).err().map(|error| error.to_string()).unwrap_or_default()
    }

    #[test]
    fn a_bucket_needs_its_credentials_and_its_place_spelt_out() {
        let with_keys = "url = 's3://b/p'\ncredentials_file = 'keys'";
        assert!(problem("url = 's3://b/p'\nendpoint = 'http://127.0.0.1:1'").contains("`credentials_file`"));
        assert!(problem(with_keys).contains("needs `endpoint`"));
        assert!(problem(&format!("{with_keys}\nendpoint = 'localhost:1'")).contains("`endpoint` must"));
        assert!(problem(&format!("{with_keys}\nregion = 'a b'")).contains("`region` must"));
        assert_eq!(problem(&format!("{with_keys}\nendpoint = 'http://127.0.0.1:1'")), "");
        assert_eq!(problem("url = 'file:///my blobs'"), "");
        for url in ["blobs", "file:blobs", "file://blobs/here", "s3:///p", "gs://b", "s3://key:secret@b/p"] {
            assert!(problem(&format!("url = '{url}'")).contains("`url` must"), "{url}");
        }
    }
}
