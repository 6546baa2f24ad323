//! Reading postcard's format where postcard's own reader will not do.
//!
//! A [framed](crate::framing) message may end before its last fields, and postcard cannot tell a struct so.
//!
//! And postcard reads a length as a `usize`, which may be padded to ten bytes on a relay and to five in a browser. One
//! padded length in an epoch would stop every browser member. This reads lengths as `u64`, and leaves numbers to postcard.

use postcard::{Error, Result};
use serde::Deserialize;
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

#[cfg(any(test, not(target_pointer_width = "64")))]
pub fn take_from_bytes<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    let mut reader = Reader { unread: bytes, may_end_early: false };
    Ok((T::deserialize(&mut reader)?, reader.unread))
}

pub struct Reader<'a> {
    unread: &'a [u8],
    may_end_early: bool,
}

/// The items or entries that are left.
struct Counted<'r, 'a>(&'r mut Reader<'a>, u64);

/// A struct's, which knows how many it has.
struct Fields<'r, 'a>(&'r mut Reader<'a>);

impl<'a> Reader<'a> {
    pub fn of_message(body: &'a [u8]) -> Reader<'a> {
        Reader { unread: body, may_end_early: true }
    }

    #[inline(always)]
    fn take<T: Deserialize<'a>>(&mut self) -> Result<T> {
        let value;
        (value, self.unread) = postcard::take_from_bytes(self.unread)?;
        Ok(value)
    }

    #[inline(always)]
    fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = usize::try_from(self.take::<u64>()?).ok();
        length.and_then(|length| self.unread.split_off(..length)).ok_or(Error::DeserializeUnexpectedEnd)
    }

    fn text(&mut self) -> Result<&'a str> {
        str::from_utf8(self.bytes()?).map_err(|_| Error::DeserializeBadUtf8)
    }

    fn counted(&mut self) -> Result<Counted<'_, 'a>> {
        let count = self.take()?;
        Ok(Counted(self, count))
    }
}

/// Methods that hand the visitor what one of the reader's gives.
macro_rules! visit {
    ($($method:ident $visit:ident $read:ident,)*) => {$(
        #[inline]
        fn $method<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.$read()?)
        }
    )*};
}

impl<'a> de::Deserializer<'a> for &mut Reader<'a> {
    type Error = Error;

    visit! {
        deserialize_bool visit_bool take, deserialize_f32 visit_f32 take, deserialize_f64 visit_f64 take,
        deserialize_u8 visit_u8 take, deserialize_u16 visit_u16 take, deserialize_u32 visit_u32 take,
        deserialize_u64 visit_u64 take, deserialize_u128 visit_u128 take,
        deserialize_i8 visit_i8 take, deserialize_i16 visit_i16 take, deserialize_i32 visit_i32 take,
        deserialize_i64 visit_i64 take, deserialize_i128 visit_i128 take,
        deserialize_char visit_borrowed_str text, deserialize_str visit_borrowed_str text,
        deserialize_string visit_borrowed_str text,
        deserialize_bytes visit_borrowed_bytes bytes, deserialize_byte_buf visit_borrowed_bytes bytes,
        deserialize_seq visit_seq counted, deserialize_map visit_map counted,
    }

    serde::forward_to_deserialize_any! { <V: Visitor<'a>> identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'a>>(self, _: V) -> Result<V::Value> {
        Err(Error::WontImplement)
    }

    fn deserialize_option<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        if self.take()? { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'a>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'a>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple<V: Visitor<'a>>(self, count: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Counted(self, count as u64))
    }

    fn deserialize_tuple_struct<V: Visitor<'a>>(self, _: &str, count: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'a>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Fields(self))
    }

    fn deserialize_enum<V: Visitor<'a>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_enum(self)
    }
}

impl<'a> de::EnumAccess<'a> for &mut Reader<'a> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'a>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(self.take::<u32>()?.into_deserializer())?, self))
    }
}

impl<'a> de::VariantAccess<'a> for &mut Reader<'a> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'a>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'a>>(self, count: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_tuple(self, count, visitor)
    }

    fn struct_variant<V: Visitor<'a>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Fields(self))
    }
}

impl<'a> de::SeqAccess<'a> for Counted<'_, 'a> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }

    /// A count that the input cannot hold must reserve no memory.
    fn size_hint(&self) -> Option<usize> {
        usize::try_from(self.1).ok().filter(|count| *count <= self.0.unread.len())
    }
}

impl<'a> de::SeqAccess<'a> for Fields<'_, 'a> {
    type Error = Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.0.unread.is_empty() && self.0.may_end_early {
            return Ok(None);
        }
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'a> de::MapAccess<'a> for Counted<'_, 'a> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    enum Shape<'a> {
        Unit,
        Pair(u16, i64),
        Named { text: &'a str, bytes: &'a [u8], next: Option<Box<Shape<'a>>> },
        Many(Vec<Shape<'a>>),
        Table(BTreeMap<u8, ((), bool)>),
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn it_agrees_with_postcard_on_a_relay(bytes in vec(prop_oneof![4 => 0..5u8, 4 => 0x80..0x82u8, 1 => any::<u8>()], 0..40)) {
            prop_assert_eq!(take_from_bytes::<Shape>(&bytes).ok(), postcard::take_from_bytes::<Shape>(&bytes).ok());
        }
    }
}
