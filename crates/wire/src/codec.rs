//! The one encoding. A frame is any number of [framed](crate::framing) messages, back to back.

use bytes::BufMut;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(pub String);

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Measuring is far cheaper than growing.
    let mut bytes = Vec::with_capacity(size_of(value));
    encode_into(value, &mut bytes);
    bytes
}

/// The length of the value's encoding.
pub fn size_of<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("measuring cannot fail")
}

pub fn encode_into<T: Serialize + ?Sized>(value: &T, frame: &mut impl BufMut) {
    postcard::serialize_with_flavor(value, Appending(frame)).expect("writing to a vector cannot fail");
}

/// postcard's own flavours take the vector by value, or pass every byte through `io::Write`.
struct Appending<'a, B>(&'a mut B);

impl<B: BufMut> postcard::ser_flavors::Flavor for Appending<'_, B> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.put_u8(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most numbers take a byte or two, which is not worth a call to `memcpy`.
        match *bytes {
            [byte] => self.0.put_u8(byte),
            [low, high] => self.0.put_slice(&[low, high]),
            _ => self.0.put_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Decodes exactly one value. Trailing bytes are an error.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match decode_first(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(Malformed(format!("{} trailing bytes", rest.len()))),
    }
}

#[inline]
pub fn decode_first<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    #[cfg(not(target_pointer_width = "64"))]
    use crate::reader::take_from_bytes;
    #[cfg(target_pointer_width = "64")]
    use postcard::take_from_bytes;
    take_from_bytes(bytes).map_err(|error| Malformed(error.to_string()))
}

/// The messages of a frame. Ends after the first error.
pub fn messages<'a, T: Deserialize<'a>>(mut frame: &'a [u8]) -> impl Iterator<Item = Result<T, Malformed>> {
    std::iter::from_fn(move || take_message(&mut frame, decode_first))
}

/// Takes the next message off a frame, with [`decode_first`] or its like. An error leaves nothing to read.
#[inline]
pub fn take_message<'a, T>(
    frame: &mut &'a [u8],
    read: impl FnOnce(&'a [u8]) -> Result<(T, &'a [u8]), Malformed>,
) -> Option<Result<T, Malformed>> {
    let unread = std::mem::take(frame);
    (!unread.is_empty()).then(|| {
        let (message, rest) = read(unread)?;
        *frame = rest;
        Ok(message)
    })
}

/// Takes fields off the front of an encoding. It agrees with [`decode_first`], and is several times as fast
/// for the few kinds that a relay reads in every record.
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    #[inline(always)]
    pub fn number(&mut self) -> Option<u64> {
        let number;
        (number, self.0) = match *self.0 {
            [low @ ..0x80, ref rest @ ..] => (low.into(), rest),
            [low, high @ ..0x80, ref rest @ ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, rest),
            _ => postcard::take_from_bytes(self.0).ok()?,
        };
        Some(number)
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.number()?.try_into().ok()?;
        self.0.split_off(..length)
    }

    /// Of a [`byte_string`].
    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.bytes()?.try_into().ok()
    }

    #[inline(always)]
    pub fn value<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(value)
    }
}

/// Declares a fixed-size byte string that is hex in text formats and raw on the wire.
#[macro_export]
macro_rules! byte_string {
    ($(#[$doc:meta])* $name:ident, $len:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
        pub struct $name(pub [u8; $len]);

        /// By words, which is several times as fast as by bytes.
        impl ::std::hash::Hash for $name {
            #[inline]
            fn hash<H: ::std::hash::Hasher>(&self, hasher: &mut H) {
                self.0.as_chunks().0.iter().for_each(|word| hasher.write_u64(u64::from_le_bytes(*word)));
            }
        }

        impl ::serde::Serialize for $name {
            #[inline]
            fn serialize<S: ::serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    serializer.serialize_bytes(&self.0)
                }
            }
        }

        impl<'de> ::serde::Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: ::serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $crate::codec::deserialize_array(deserializer).map(Self)
            }
        }

        impl ::std::str::FromStr for $name {
            type Err = $crate::Malformed;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::codec::parse_hex(text).map(Self)
            }
        }

        impl ::std::fmt::Display for $name {
            fn fmt(&self, f: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                f.write_str(&$crate::codec::to_hex(&self.0))
            }
        }

        impl ::std::fmt::Debug for $name {
            fn fmt(&self, f: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                self.0[..4].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
            }
        }
    };
}

/// A copied secret as it was printed. Editors, mail programs and phones add line breaks, invisible marks and capitals.
/// UTF-16 that is read as UTF-8 has zeros and a mark that cannot be read.
pub fn clean_secret(text: &str) -> String {
    let is_invisible = |letter: char| {
        letter.is_whitespace()
            || letter.is_control()
            || matches!(letter, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}')
            || matches!(letter, '\u{feff}' | char::REPLACEMENT_CHARACTER)
    };
    text.chars().filter(|letter| !is_invisible(*letter)).map(|letter| letter.to_ascii_lowercase()).collect()
}

#[doc(hidden)]
pub fn to_hex(bytes: &[u8]) -> String {
    let mut digits = vec![0; 2 * bytes.len()];
    hex::encode_to_slice(bytes, &mut digits).expect("two digits for each byte");
    String::from_utf8(digits).expect("digits are text")
}

#[doc(hidden)]
pub fn parse_hex<const N: usize>(text: &str) -> Result<[u8; N], Malformed> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text.trim(), &mut bytes)
        .map_err(|_| Malformed(format!("expected {} hexadecimal digits", 2 * N)))?;
    Ok(bytes)
}

#[doc(hidden)]
#[inline]
pub fn deserialize_array<'de, D: serde::Deserializer<'de>, const N: usize>(
    deserializer: D,
) -> Result<[u8; N], D::Error> {
    if deserializer.is_human_readable() {
        parse_hex(&String::deserialize(deserializer)?).map_err(|error| serde::de::Error::custom(error.0))
    } else {
        serde_bytes::deserialize(deserializer)
    }
}
