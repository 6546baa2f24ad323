//! The text form of secrets that people copy: `tsl1-KIND-HEX`, where the hex ends in a checksum.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_wire::codec::clean_secret;
use tessellate_wire::{Hash, Malformed, decode, encode};

const CHECKSUM_BYTES: usize = 4;

pub(super) fn print(kind: &str, value: &impl Serialize) -> String {
    let bytes = encode(value);
    format!("tsl1-{kind}-{}{}", hex::encode(&bytes), hex::encode(checksum(kind, &bytes)))
}

pub(super) fn parse<T: DeserializeOwned>(kind: &str, text: &str) -> Result<T, Malformed> {
    let text = clean_secret(text);
    let prefix = format!("tsl1-{kind}-");
    let digits = text.strip_prefix(&prefix);
    let digits = digits.ok_or_else(|| Malformed(format!("expected text that starts with {prefix}")))?;
    let bytes = hex::decode(digits).unwrap_or_default();
    match bytes.split_last_chunk() {
        Some((value, sum)) if *sum == checksum(kind, value) => decode(value),
        _ => Err(Malformed("the text is mistyped or cut short".into())),
    }
}

fn checksum(kind: &str, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *Hash::of(kind, bytes).0.first_chunk().expect("32 bytes")
}
