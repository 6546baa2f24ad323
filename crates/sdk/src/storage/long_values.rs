//! Values that are too long for one row of SQLite, such as a large board.
//!
//! The usual row has the first piece. The rest are in a second table, which most stores never need.

use std::collections::BTreeSet;

use rusqlite::{Connection, Result};

/// SQLite takes a billion bytes in a row. The tests of this crate make do with fewer.
pub const PIECE_BYTES: usize = if cfg!(test) { 4 << 20 } else { 256 << 20 };

/// Their keys.
pub struct LongValues(BTreeSet<Vec<u8>>);

impl LongValues {
    pub fn load(database: &Connection) -> Result<LongValues> {
        if !database.table_exists(None, "pieces")? {
            return Ok(LongValues(BTreeSet::new()));
        }
        let mut select = database.prepare("SELECT key FROM pieces")?;
        select.query_map([], |row| row.get(0))?.collect::<Result<_>>().map(LongValues)
    }

    pub fn join(&self, database: &Connection, key: &[u8], mut first: Vec<u8>) -> Result<Vec<u8>> {
        if self.0.contains(key) {
            let mut select = database.prepare("SELECT piece FROM pieces WHERE key = ? ORDER BY number")?;
            for piece in select.query_map([key], |row| row.get::<_, Vec<u8>>(0))? {
                first.extend(piece?);
            }
        }
        Ok(first)
    }

    /// Call it in the transaction that replaces or deletes the key's row. Returns what belongs in that row.
    pub fn split<'a>(&mut self, database: &Connection, key: &[u8], value: &'a [u8]) -> Result<&'a [u8]> {
        // The key stays, in case the transaction fails.
        if self.0.contains(key) {
            database.execute("DELETE FROM pieces WHERE key = ?", [key])?;
        }
        let mut pieces = value.chunks(PIECE_BYTES);
        let first = pieces.next().unwrap_or_default();
        for (number, piece) in (1u32..).zip(pieces) {
            self.0.insert(key.to_vec());
            database.execute_batch(
                "CREATE TABLE IF NOT EXISTS pieces (key BLOB, number INTEGER, piece BLOB NOT NULL, PRIMARY KEY (key, number))",
            )?;
            database.execute("INSERT INTO pieces VALUES (?, ?, ?)", (key, number, piece))?;
        }
        Ok(first)
    }
}
