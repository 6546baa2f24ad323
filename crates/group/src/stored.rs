//! The envelope of everything that this crate asks callers to store.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_wire::codec::{decode, decode_first, encode_into, size_of};

use crate::Error;

const FORMAT_VERSION: u16 = 1;
/// Lets the caller append a checksum to megabytes without moving them.
const SPARE_BYTES: usize = 8;

pub fn write<T: Serialize>(value: &T) -> Vec<u8> {
    let versioned = (FORMAT_VERSION, value);
    let mut bytes = Vec::with_capacity(size_of(&versioned) + SPARE_BYTES);
    encode_into(&versioned, &mut bytes);
    bytes
}

pub fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    Ok(decode(contents(bytes)?)?)
}

/// For a `T` that was written with a `Tail` and perhaps a `Last` after it, or by an earlier release without.
pub fn read_with_tails<T: DeserializeOwned, Tail: DeserializeOwned, Last: DeserializeOwned>(
    bytes: &[u8],
) -> Result<(T, Option<Tail>, Option<Last>), Error> {
    let (value, rest) = decode_first(contents(bytes)?)?;
    if rest.is_empty() {
        return Ok((value, None, None));
    }
    let (tail, rest) = decode_first(rest)?;
    Ok((value, Some(tail), (!rest.is_empty()).then(|| decode(rest)).transpose()?))
}

fn contents(bytes: &[u8]) -> Result<&[u8], Error> {
    match decode_first(bytes)? {
        (FORMAT_VERSION, rest) => Ok(rest),
        (found, _) => Err(Error::Version { found, supported: FORMAT_VERSION }),
    }
}
