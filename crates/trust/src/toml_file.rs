//! Reads TOML, and names the line of each mistake.

use std::fmt;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::Spanned;

/// Far more than the largest federation needs. Parsing takes many times a file's size in memory.
const MAX_FILE_MIB: u64 = 16;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub struct FileError {
    pub path: Option<PathBuf>,
    pub line: Option<usize>,
    pub problem: String,
}

/// Reads a file and hands its text to `parse`. Errors name the file.
pub fn read<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, FileError>) -> Result<T, FileError> {
    read_text(path)
        .map_err(|error| FileError { path: None, line: None, problem: error.to_string() })
        .and_then(|text| parse(&text))
        .map_err(|error| FileError { path: Some(path.to_owned()), ..error })
}

fn read_text(path: &Path) -> io::Result<String> {
    let (mut file, mut bytes) = (File::open(path)?.take(MAX_FILE_MIB << 20), Vec::new());
    file.read_to_end(&mut bytes)?;
    if file.limit() == 0 {
        return Err(io::Error::other(format!("the file must be smaller than {MAX_FILE_MIB} MiB")));
    }
    io::read_to_string(&bytes[..])
}

pub fn parse<T: DeserializeOwned>(text: &str) -> Result<T, FileError> {
    toml::from_str(text).map_err(|error| {
        FileError::at(text, error.span().map_or(0, |span| span.start), error.message().trim_end())
    })
}

/// Looks at the top-level `version` first, since nothing else in a later format need make sense.
pub fn parse_versioned<T: DeserializeOwned>(text: &str, supported: u32) -> Result<T, FileError> {
    #[derive(Deserialize)]
    struct Header {
        version: Spanned<u32>,
    }
    let Header { version } = parse(text)?;
    if *version.get_ref() != supported {
        let problem =
            format!("the file has version {}, and this program reads {supported}", version.get_ref());
        return Err(FileError::at(text, version.span().start, problem));
    }
    parse(text)
}

impl FileError {
    /// A problem at this byte of the text.
    pub fn at(text: &str, offset: usize, problem: impl ToString) -> FileError {
        let line = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        FileError { path: None, line: Some(line), problem: problem.to_string() }
    }
}

impl fmt::Display for FileError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.path, self.line) {
            (Some(path), Some(line)) => write!(f, "{}, line {line}: ", path.display())?,
            (Some(path), None) => write!(f, "{}: ", path.display())?,
            (None, Some(line)) => write!(f, "line {line}: ")?,
            (None, None) => {}
        }
        f.write_str(&self.problem)
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn an_endless_file_is_refused_unparsed() {
        let error = read(Path::new("/dev/zero"), |_| Ok(())).unwrap_err();
        assert_eq!(error.to_string(), "/dev/zero: the file must be smaller than 16 MiB");
    }
}
