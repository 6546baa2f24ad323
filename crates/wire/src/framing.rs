//! How a message travels, so that the two ends of a link may be of different releases.
//!
//! A message is its length, then its variant and fields. A receiver ignores bytes after the fields that it knows, gives
//! the last fields their `#[serde(default)]` if the sender knew none, and keeps a message that it cannot read as the
//! variant `Unknown`. Whatever is signed, hashed or stored is read by [`decode`](crate::decode), which skips nothing.
//! `docs/mixed-releases.md` says what may be added where.

use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::{Error, Visitor};
use serde::{Deserializer, Serialize, Serializer};

use crate::codec::{Fields, size_of};
use crate::reader::Reader;

/// What a reader of messages says that it expects.
pub const EXPECTED: &str = "a framed message";

/// An enum of messages. [`framed`](crate::framed) implements it.
pub trait Framed: Sized {
    fn write_body<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error>;
    fn read_body<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error>;
    fn unknown(body: Bytes) -> Self;
    fn as_unknown(&self) -> Option<&Bytes>;
}

/// Frames an enum that derives its body's encoding with `#[serde(remote = "Self")]`, and whose last variant is
/// `#[serde(skip)] Unknown(Bytes)`. With `body`, the enum implements serde's traits itself.
#[macro_export]
macro_rules! framed {
    ($name:ident) => {
        $crate::framed!(body $name);

        impl ::serde::Serialize for $name {
            #[inline]
            fn serialize<S: ::serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $crate::framing::serialize(self, serializer)
            }
        }

        impl<'de> ::serde::Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: ::serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $crate::framing::deserialize(deserializer)
            }
        }
    };
    (body $name:ident) => {
        impl $crate::framing::Framed for $name {
            #[inline]
            fn write_body<S: ::serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $name::serialize(self, serializer)
            }

            #[inline]
            fn read_body<'de, D: ::serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $name::deserialize(deserializer)
            }

            fn unknown(body: ::bytes::Bytes) -> Self {
                $name::Unknown(body)
            }

            #[inline]
            fn as_unknown(&self) -> Option<&::bytes::Bytes> {
                if let $name::Unknown(body) = self { Some(body) } else { None }
            }
        }
    };
}

#[inline]
pub fn serialize<T: Framed, S: Serializer>(message: &T, serializer: S) -> Result<S::Ok, S::Error> {
    match message.as_unknown() {
        Some(body) => serializer.serialize_bytes(body),
        None => (size_of(&Body(message)), Body(message)).serialize(serializer),
    }
}

#[inline]
pub fn deserialize<'de, T: Framed, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    deserializer.deserialize_bytes(Opener(PhantomData))
}

/// The place in its enum of a frame's first message.
#[inline]
pub fn variant_of(frame: &[u8]) -> Option<usize> {
    let mut fields = Fields(frame);
    // The challenge has a zero for a length, and is the first variant.
    if fields.number()? == 0 { Some(0) } else { fields.number()?.try_into().ok() }
}

struct Body<'a, T>(&'a T);

impl<T: Framed> Serialize for Body<'_, T> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.write_body(serializer)
    }
}

struct Opener<T>(PhantomData<T>);

impl<'de, T: Framed> Visitor<'de> for Opener<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(EXPECTED)
    }

    #[inline]
    fn visit_bytes<E: Error>(self, body: &[u8]) -> Result<T, E> {
        T::read_body(&mut Reader::of_message(body)).or_else(|_| Ok(T::unknown(Bytes::copy_from_slice(body))))
    }

    /// For a source of values that has no bytes, such as a maker of examples.
    fn visit_newtype_struct<D: Deserializer<'de>>(self, body: D) -> Result<T, D::Error> {
        T::read_body(body)
    }
}
