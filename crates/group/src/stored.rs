//! The envelope of everything that this crate asks callers to store.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_wire::codec::{decode, decode_first, encode};

use crate::Error;

const FORMAT_VERSION: u16 = 1;

pub fn write<T: Serialize>(value: &T) -> Vec<u8> {
    encode(&(FORMAT_VERSION, value))
}

pub fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    match decode_first(bytes)? {
        (FORMAT_VERSION, rest) => Ok(decode(rest)?),
        (found, _) => Err(Error::Version { found, supported: FORMAT_VERSION }),
    }
}
