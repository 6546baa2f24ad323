//! Noticing a write-ahead log that does not belong to its database.
//!
//! A killed process leaves its log behind, and a backup that is copied over the folder brings none to replace it.
//! SQLite would apply the log's pages to the older database, which ruins that. The count of syncs in the header tells
//! the two apart, since a log begins only when the database has all earlier writes.
//! The layouts are those of <https://sqlite.org/fileformat.html>.

use std::fs::File;
use std::io::{BufReader, ErrorKind, Read, Result};
use std::path::Path;

const HEADER_BYTES: usize = 100;
const APPLICATION_ID_AT: usize = 68;
const LOG_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const MAX_PAGE_BYTES: usize = 1 << 16;

/// The database's own count of syncs, if the log is a stray one.
pub fn syncs_behind_log(database: &Path, log: &Path) -> Result<Option<i32>> {
    let compare = || -> Result<Option<i32>> {
        let counts = counts_in(BufReader::new(File::open(log)?))?;
        let mut header = [0; HEADER_BYTES];
        File::open(database)?.read_exact(&mut header)?;
        let own = number_at(&header, APPLICATION_ID_AT);
        // The database is either as the log found it, or has taken in some of the log.
        let is_stray =
            counts.first().is_some_and(|first| *first != own.wrapping_add(1)) && !counts.contains(&own);
        Ok(is_stray.then_some(own))
    };
    compare().or_else(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::UnexpectedEof => Ok(None),
        _ => Err(error),
    })
}

/// In each copy of the page that holds the database's header.
fn counts_in(mut log: impl Read) -> Result<Vec<i32>> {
    let mut header = [0; LOG_HEADER_BYTES];
    log.read_exact(&mut header)?;
    let page_bytes = (number_at(&header, 8) as usize).clamp(HEADER_BYTES, MAX_PAGE_BYTES);
    let mut frame = vec![0; FRAME_HEADER_BYTES + page_bytes];
    let mut counts = Vec::new();
    loop {
        match log.read_exact(&mut frame) {
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
            // Frames with other salts are left over from an earlier use of the file.
            Ok(()) if frame[8..16] == header[16..24] => {}
            _ => return Ok(counts),
        }
        if number_at(&frame, 0) == 1 {
            counts.push(number_at(&frame, FRAME_HEADER_BYTES + APPLICATION_ID_AT));
        }
    }
}

fn number_at(bytes: &[u8], at: usize) -> i32 {
    i32::from_be_bytes(std::array::from_fn(|index| bytes[at + index]))
}
