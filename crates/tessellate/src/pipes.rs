//! A command must not wait for a pipe while it holds its home, since the command at the other end may need that too.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use tempfile::SpooledTempFile;

/// More output than this waits in a temporary file that has no name.
const HELD_IN_MEMORY: usize = 64 << 20;

static HELD: Mutex<Option<SpooledTempFile>> = Mutex::new(None);

fn held() -> MutexGuard<'static, Option<SpooledTempFile>> {
    HELD.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Standard output, unless [`print_after`] holds that back.
pub struct Stdout;

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        held().as_mut().map_or_else(|| io::stdout().write(bytes), |held| held.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}

/// Prints what the work has written to [`Stdout`] only once it has ended, unless that goes to a terminal or a file.
pub async fn print_after(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    if io::stdout().is_terminal() || Path::new("/dev/stdout").is_file() {
        return work.await;
    }
    *held() = Some(SpooledTempFile::new(HELD_IN_MEMORY));
    let result = work.await;
    let mut output = held().take().expect("it was put there");
    let printed =
        output.rewind().and_then(|()| io::copy(&mut output, &mut Stdout)).and_then(|_| Stdout.flush());
    result.and(printed.map_err(Into::into))
}

/// Opens a file. Of a pipe it reads so many bytes at most, into a temporary file that has no name.
pub fn open(path: &Path, limit: u64) -> io::Result<File> {
    let file = File::open(path)?;
    let kind = file.metadata()?.file_type();
    if kind.is_file() || kind.is_dir() {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut file.take(limit), &mut copy)?;
    copy.rewind()?;
    Ok(copy)
}
