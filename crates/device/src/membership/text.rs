//! The text form of secrets that people copy: `tsl1-KIND-HEX`, where the hex ends in a checksum.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_wire::{Hash, Malformed, decode, encode};

const CHECKSUM_BYTES: usize = 4;

macro_rules! secret_text {
    ($name:ident, $kind:literal) => {
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&text::print($kind, self))
            }
        }

        impl std::str::FromStr for $name {
            type Err = tessellate_wire::Malformed;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text::parse($kind, text)
            }
        }
    };
}
pub(super) use secret_text;

pub(super) fn print(kind: &str, value: &impl Serialize) -> String {
    let bytes = encode(value);
    format!("tsl1-{kind}-{}{}", hex::encode(&bytes), hex::encode(checksum(kind, &bytes)))
}

pub(super) fn parse<T: DeserializeOwned>(kind: &str, text: &str) -> Result<T, Malformed> {
    let prefix = format!("tsl1-{kind}-");
    let digits = text.trim().strip_prefix(&prefix);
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
