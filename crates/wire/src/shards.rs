//! Sets of shards.

use std::fmt;
use std::ops::{BitAnd, BitOr, Range, Sub};
use std::str::FromStr;

use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::Shard;
use crate::ids::SHARDS;

/// In place of a range's start: a list of ranges follows.
const LIST: u16 = SHARDS + 1;

/// Its ranges are in order, and none is empty or touches the next.
///
/// A set of at most one range is encoded as that range, which is what earlier releases signed and stored.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Shards(SmallVec<[Range<u16>; 4]>);

impl Shards {
    pub fn all() -> Shards {
        (0..SHARDS).into()
    }

    pub fn ranges(&self) -> &[Range<u16>] {
        &self.0
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = u16> {
        self.0.iter().cloned().flatten()
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Range::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn first(&self) -> Option<u16> {
        self.iter().next()
    }

    pub fn contains(&self, shard: &u16) -> bool {
        self.range_from(*shard).is_some_and(|range| range.start == *shard)
    }

    pub fn covers(&self, other: &Shards) -> bool {
        other.0.iter().all(|wanted| {
            self.range_from(wanted.start)
                .is_some_and(|own| own.start == wanted.start && own.end >= wanted.end)
        })
    }

    pub fn overlaps(&self, other: &Shards) -> bool {
        other.0.iter().any(|theirs| self.range_from(theirs.start).is_some_and(|own| own.start < theirs.end))
    }

    /// The first range of those shards that are not below this one.
    pub fn range_from(&self, shard: u16) -> Option<Range<u16>> {
        let range = self.0.get(self.0.partition_point(|range| range.end <= shard))?;
        Some(range.start.max(shard)..range.end)
    }

    /// For a scan in order of id that has reached `key`: where it goes on, and the shard before which it stops again.
    pub fn scan_from(&self, key: &[u8]) -> Option<(Vec<u8>, u16)> {
        let byte = |index: usize| key.get(index).copied().unwrap_or(0);
        let range = self.range_from(u16::from_be_bytes([byte(0), byte(1)]) >> 4)?;
        Some((Shard(range.start).first_key().max(key.to_vec()), range.end))
    }

    /// Where a scan of the shards from this one on begins.
    pub fn first_key_from(&self, shard: u16) -> Option<Vec<u8>> {
        self.range_from(shard).map(|range| Shard(range.start).first_key())
    }

    fn complement(&self) -> Shards {
        let starts = [0].into_iter().chain(self.0.iter().map(|range| range.end));
        let ends = self.0.iter().map(|range| range.start).chain([SHARDS]);
        starts.zip(ends).map(|(start, end)| start..end).collect()
    }
}

impl BitOr for &Shards {
    type Output = Shards;

    fn bitor(self, other: &Shards) -> Shards {
        [self, other].into_iter().collect()
    }
}

impl Sub for &Shards {
    type Output = Shards;

    fn sub(self, other: &Shards) -> Shards {
        Shards::from_iter([&self.complement(), other]).complement()
    }
}

impl BitAnd for &Shards {
    type Output = Shards;

    fn bitand(self, other: &Shards) -> Shards {
        if self.overlaps(other) { self.sub(&other.complement()) } else { Shards::default() }
    }
}

/// Numbers that are no shards are left out.
impl FromIterator<Range<u16>> for Shards {
    fn from_iter<I: IntoIterator<Item = Range<u16>>>(ranges: I) -> Shards {
        Vec::from_iter(ranges).into()
    }
}

impl From<Vec<Range<u16>>> for Shards {
    fn from(mut ranges: Vec<Range<u16>>) -> Shards {
        ranges.iter_mut().for_each(|range| range.end = range.end.min(SHARDS));
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            (next.start <= last.end).then(|| last.end = last.end.max(next.end)).is_some()
        });
        Shards(ranges.into_iter().collect())
    }
}

impl FromIterator<u16> for Shards {
    fn from_iter<I: IntoIterator<Item = u16>>(shards: I) -> Shards {
        shards.into_iter().map(|shard| shard..shard.saturating_add(1)).collect()
    }
}

impl<'a> FromIterator<&'a Shards> for Shards {
    fn from_iter<I: IntoIterator<Item = &'a Shards>>(sets: I) -> Shards {
        sets.into_iter().flat_map(|set| set.0.iter().cloned()).collect()
    }
}

impl From<Range<u16>> for Shards {
    fn from(range: Range<u16>) -> Shards {
        std::iter::once(range).collect()
    }
}

impl From<Shard> for Shards {
    fn from(shard: Shard) -> Shards {
        std::iter::once(shard.0).collect()
    }
}

/// As in `0..400,900..955`.
impl fmt::Display for Shards {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (first, rest) = self.0.split_first().unwrap_or((&(0..0), &[]));
        write!(f, "{first:?}")?;
        rest.iter().try_for_each(|range| write!(f, ",{range:?}"))
    }
}

impl fmt::Debug for Shards {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// It also takes a single shard's number in place of a range.
impl FromStr for Shards {
    type Err = String;

    fn from_str(text: &str) -> Result<Shards, String> {
        let number =
            |text: &str| text.trim().parse::<u16>().map_err(|_| "write shards as in 0..400,900..955");
        let range = |part: &str| match part.split_once("..") {
            Some((start, end)) => checked(number(start)?..number(end)?),
            None => checked(number(part)?..number(part)?.saturating_add(1)),
        };
        text.split(',').map(range).collect()
    }
}

fn checked(range: Range<u16>) -> Result<Range<u16>, String> {
    match range.start <= range.end && range.end <= SHARDS {
        true => Ok(range),
        false => Err(format!("{range:?} is no part of the shards 0..{SHARDS}")),
    }
}

impl Serialize for Shards {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.ranges() {
            [] => (0..0u16).serialize(serializer),
            [range] => range.serialize(serializer),
            _ if serializer.is_human_readable() => serializer.collect_str(self),
            ranges => (LIST, ranges).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Shards {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Shards, D::Error> {
        match deserializer.is_human_readable() {
            true => deserializer.deserialize_any(AnyForm),
            false => deserializer.deserialize_tuple(2, AnyForm),
        }
    }
}

struct AnyForm;

impl<'de> Visitor<'de> for AnyForm {
    type Value = Shards;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a start and an end, or ranges as in \"0..400,900..955\"")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Shards, E> {
        text.parse().map_err(E::custom)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Shards, A::Error> {
        let range = Range::deserialize(de::value::MapAccessDeserializer::new(map))?;
        checked(range).map(Shards::from).map_err(de::Error::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Shards, A::Error> {
        let shards = match parts.next_element::<u16>()? {
            Some(LIST) => parts.next_element::<Vec<Range<u16>>>()?.map(Shards::from),
            Some(start) => parts.next_element::<u16>()?.map(|end| (start..end).into()),
            None => None,
        };
        shards.ok_or_else(|| de::Error::invalid_length(0, &self))
    }
}

/// For a field that is stored or reported as a list of ranges.
pub mod as_ranges {
    use super::*;

    pub fn serialize<S: Serializer>(shards: &Shards, serializer: S) -> Result<S::Ok, S::Error> {
        shards.ranges().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Shards, D::Error> {
        Vec::<Range<u16>>::deserialize(deserializer).map(Shards::from)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::{decode, encode};

    /// Near the last shard, so that ranges often touch, and some reach past it.
    fn any_set() -> impl Strategy<Value = (Shards, BTreeSet<u16>)> {
        let range = (SHARDS - 40..SHARDS, 0..9u16).prop_map(|(start, length)| start..start + length);
        prop::collection::vec(range, 0..6).prop_map(|ranges| {
            (ranges.clone().into(), ranges.into_iter().flatten().filter(|shard| *shard < SHARDS).collect())
        })
    }

    proptest! {
        #[test]
        fn it_behaves_as_a_set((a, plain_a) in any_set(), (b, plain_b) in any_set()) {
            prop_assert!((&a | &b).iter().eq(&plain_a | &plain_b));
            prop_assert!((&a & &b).iter().eq(&plain_a & &plain_b));
            prop_assert!((&a - &b).iter().eq(&plain_a - &plain_b));
            prop_assert_eq!(a.covers(&b), plain_a.is_superset(&plain_b));
            prop_assert_eq!(a.overlaps(&b), !plain_a.is_disjoint(&plain_b));
            prop_assert!((SHARDS - 50..=SHARDS).all(|shard| a.contains(&shard) == plain_a.contains(&shard)));
            prop_assert_eq!(decode(&encode(&a)), Ok(a.clone()));
            prop_assert_eq!(a.to_string().parse(), Ok(a.clone()));
            prop_assert_eq!(Shards::from_iter(plain_a), a);
        }
    }

    #[test]
    fn one_range_has_the_bytes_that_earlier_releases_signed() {
        for range in [0..0, 0..SHARDS, 100..2048] {
            assert_eq!(encode(&Shards::from(range.clone())), encode(&range));
        }
    }

    #[test]
    fn text_names_only_shards() {
        assert_eq!("7, 9..11,8".parse(), Ok(Shards::from(7..11)));
        for text in ["", "4096", "0..4097", "9..7", "1..", "65535", "1-4"] {
            assert!(text.parse::<Shards>().is_err(), "{text}");
        }
    }
}
