//! Makes up a value of any message type, by answering its own `Deserialize`.
//!
//! Each part is a hash of the field names that lead to it. So reordering fields changes the bytes, while
//! adding a variant leaves the other variants' examples alone.

use std::cell::RefCell;
use std::collections::BTreeSet;

use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};
use tessellate_wire::{Hash, framing};

const TRIES: u32 = 20_000;

pub struct Example<T> {
    /// The variants in `value` that no earlier example has, as `Enum::Variant`.
    pub name: String,
    pub value: T,
}

/// Enough examples to show every variant of every enum within `T`.
pub fn examples<T: DeserializeOwned>() -> Vec<Example<T>> {
    let mut seen = BTreeSet::new();
    let mut make = |attempt: u32| {
        let chosen = RefCell::new(Vec::new());
        let value = T::deserialize(Maker { path: Hash::of("example", &attempt), chosen: &chosen }).ok()?;
        let fresh: Vec<String> =
            chosen.take().into_iter().filter(|variant| seen.insert(variant.clone())).collect();
        (attempt == 0 || !fresh.is_empty()).then(|| Example { name: fresh.join("+"), value })
    };
    (0..TRIES).filter_map(&mut make).collect()
}

#[derive(Clone, Copy)]
struct Maker<'a> {
    path: Hash,
    chosen: &'a RefCell<Vec<String>>,
}

impl Maker<'_> {
    fn child(self, step: &impl serde::Serialize) -> Self {
        Maker { path: Hash::of("example", &(self.path, step)), ..self }
    }

    fn number(self) -> u64 {
        u64::from_le_bytes(*self.path.0.first_chunk().expect("32 bytes")) >> (self.path.0[8] % 64)
    }

    fn parts<'de, V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(de::value::SeqDeserializer::new((0..count).map(|index| self.child(&index))))
    }
}

macro_rules! numbers {
    ($($method:ident: $kind:ty),*) => {
        $(fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            (self.number() as $kind).into_deserializer().$method(visitor)
        })*
    };
}

impl<'de> de::Deserializer<'de> for Maker<'_> {
    type Error = Error;

    numbers!(deserialize_u16: u16, deserialize_u32: u32, deserialize_u64: u64, deserialize_u128: u128);

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 f32 f64 char map identifier ignored_any unit unit_struct
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.path.0[0] < 128)
    }

    /// Small enough to be a relay's seat.
    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u8(self.path.0[0] % 5)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(format!("{:?}", self.path))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    /// A fixed-size string says its size only in what it expects, and any other takes three bytes.
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let expected = format!("{}", &visitor as &dyn de::Expected);
        if expected == framing::EXPECTED {
            return visitor.visit_newtype_struct(self);
        }
        let size = expected.split(' ').find_map(|word| word.parse().ok()).unwrap_or(3);
        visitor.visit_bytes(&vec![self.path.0[0]; size])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.parts(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.parts(count, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.parts(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        de::value::SeqDeserializer::new(fields.iter().map(|field| self.child(field))).deserialize_any(visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        // No release sends it, and its number changes as variants are added.
        let sendable = variants.iter().filter(|variant| **variant != "Unknown");
        let variant = sendable.min_by_key(|variant| self.child(variant).path);
        let variant = variant.ok_or_else(|| de::Error::custom("an enum without variants"))?;
        self.chosen.borrow_mut().push(format!("{name}::{variant}"));
        visitor.visit_enum(Variant(variant, self.child(variant)))
    }
}

impl<'de> IntoDeserializer<'de> for Maker<'_> {
    type Deserializer = Self;
    fn into_deserializer(self) -> Self {
        self
    }
}

struct Variant<'a>(&'a str, Maker<'a>);

impl<'de, 'a> de::EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Maker<'a>;
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Maker<'a>), Error> {
        Ok((seed.deserialize(self.0.into_deserializer())?, self.1))
    }
}

impl<'de> de::VariantAccess<'de> for Maker<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.parts(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_struct(self, "", fields, visitor)
    }
}
