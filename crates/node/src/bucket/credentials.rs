//! The one source of a bucket's credentials: the file that `node.toml` names.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use configparser::ini::Ini;
use object_store::aws::AwsCredential;
use object_store::{CredentialProvider, Error};

/// It is read for each request, so new keys need no restart.
#[derive(Debug)]
pub struct CredentialsFile(PathBuf);

impl CredentialsFile {
    pub fn open(path: PathBuf) -> anyhow::Result<CredentialsFile> {
        let file = CredentialsFile(path);
        file.read().map(|_| file)
    }

    fn read(&self) -> anyhow::Result<AwsCredential> {
        let path = self.0.display();
        let text = std::fs::read_to_string(&self.0).with_context(|| format!("cannot read {path}"))?;
        parse(&text).with_context(|| format!("{path} needs `aws_access_key_id` and `aws_secret_access_key`"))
    }
}

#[async_trait::async_trait]
impl CredentialProvider for CredentialsFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        self.read().map(Arc::new).map_err(|error| Error::Generic { store: "S3", source: error.into() })
    }
}

/// Takes `name = value` lines before any section or in `[default]`. That covers AWS's files, TOML and env files.
fn parse(text: &str) -> Option<AwsCredential> {
    let mut file = Ini::new();
    // A secret may have `#` or `;` in it, but no space. So a value ends at the first, and any comment goes with that.
    file.set_inline_comment_symbols(Some(&[]));
    let sections = file.read(text.trim_start_matches('\u{feff}').into()).ok()?;
    let value_of = |wanted: &str| {
        let mut entries =
            ["default", "profile default"].iter().filter_map(|name| sections.get(*name)).flatten();
        entries.find_map(|(name, value)| {
            let name = name.split_whitespace().last()?.trim_start_matches("aws_");
            let value = value.as_deref()?.split_whitespace().next()?.trim_matches(['"', '\'']);
            // The library panics on a value that no header can hold.
            let is_usable = !value.is_empty() && value.bytes().all(|byte| byte.is_ascii_graphic());
            (is_usable && name == wanted).then(|| value.to_owned())
        })
    };
    let (key_id, secret_key) = (value_of("access_key_id")?, value_of("secret_access_key")?);
    Some(AwsCredential { key_id, secret_key, token: value_of("session_token") })
}

#[cfg(test)]
mod tests {
    use super::parse;

    #[test]
    fn files_are_read_as_people_save_and_annotate_them() {
        for text in [
            "\u{feff}[default]\r\naws_access_key_id = a\r\naws_secret_access_key = b#;\r\n",
            "\u{feff}[other]\naccess_key_id = x\n[Default] # ours\naccess_key_id = a ; new\nsecret_access_key = b#;",
            "export AWS_ACCESS_KEY_ID=a # since May\nexport AWS_SECRET_ACCESS_KEY='b#;' # too",
            "[profile default]\n  aws_access_key_id: a\n  aws_secret_access_key: b#;",
        ] {
            assert_eq!(
                parse(text).map(|found| found.key_id + &found.secret_key).as_deref(),
                Some("ab#;"),
                "{text}"
            );
        }
    }

    #[test]
    fn both_keys_come_from_the_default_profile() {
        let keys = |text| parse(text).map(|found| found.key_id + &found.secret_key);
        let other = "[other]\naws_access_key_id = x\naws_secret_access_key = y\n";
        let both = format!(
            "{other}[default]\n# aws_access_key_id = z\naws_access_key_id = a\naws_secret_access_key = b="
        );
        assert_eq!(keys(&both).as_deref(), Some("ab="));
        assert_eq!(keys("AWS_ACCESS_KEY_ID=a\nsecret_access_key = \"b\"").as_deref(), Some("ab"));
        assert_eq!([other, "", "access_key_id = a\nsecret_access_key ="].map(keys), [None, None, None]);
    }
}
