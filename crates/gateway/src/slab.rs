//! Sessions by number, without hashing: a session's number gives its place, so its memory can be asked for ahead.

use tessellate_wire::prefetch::prefetch_start;

use crate::SessionId;

/// Numbers only rise. Those whose place is taken are skipped.
pub struct Slab<T> {
    /// A power of two of them.
    places: Vec<Place<T>>,
    len: usize,
    last: u64,
}

#[derive(Default)]
#[repr(C, align(64))]
struct Place<T> {
    /// Zero if it is vacant.
    id: u64,
    value: T,
}

impl<T: Default> Default for Slab<T> {
    fn default() -> Slab<T> {
        Slab { places: vec![Place::default()], len: 0, last: 0 }
    }
}

impl<T: Default> Slab<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn insert(&mut self, value: T) -> SessionId {
        self.len += 1;
        if 4 * self.len > 3 * self.places.len() {
            // Numbers that had different places still do.
            let places = (0..2 * self.places.len()).map(|_| Place::default()).collect();
            for place in std::mem::replace(&mut self.places, places).into_iter().filter(|it| it.id != 0) {
                let index = self.index(place.id);
                self.places[index] = place;
            }
        }
        let id =
            (self.last + 1..).find(|id| self.places[self.index(*id)].id == 0).expect("a quarter is vacant");
        let index = self.index(id);
        (self.last, self.places[index]) = (id, Place { id, value });
        SessionId(id)
    }

    pub fn get(&self, id: SessionId) -> Option<&T> {
        self.find(id).map(|index| &self.places[index].value)
    }

    pub fn get_mut(&mut self, id: SessionId) -> Option<&mut T> {
        self.find(id).map(|index| &mut self.places[index].value)
    }

    pub fn remove(&mut self, id: SessionId) -> Option<T> {
        let index = self.find(id)?;
        self.len -= 1;
        Some(std::mem::take(&mut self.places[index]).value)
    }

    /// The number, and this much of the value.
    pub fn prefetch(&self, id: SessionId, bytes: usize) {
        prefetch_start(&self.places[self.index(id.0)], size_of::<u64>() + bytes);
    }

    pub fn iter(&self) -> impl Iterator<Item = (SessionId, &T)> {
        self.places.iter().filter(|place| place.id != 0).map(|place| (SessionId(place.id), &place.value))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.places.iter_mut().filter(|place| place.id != 0).map(|place| &mut place.value)
    }

    fn index(&self, id: u64) -> usize {
        id as usize & (self.places.len() - 1)
    }

    fn find(&self, id: SessionId) -> Option<usize> {
        Some(self.index(id.0)).filter(|index| id.0 != 0 && self.places[*index].id == id.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_never_given_twice_and_finds_only_its_own_value() {
        let (mut slab, mut given) = (Slab::default(), Vec::new());
        for value in 1..1000 {
            given.push(slab.insert(value));
            if value % 3 != 0 {
                assert_eq!(slab.remove(given[value - 1]), Some(value));
            }
        }
        assert!(given.is_sorted_by(|one, next| one < next) && slab.get(SessionId(0)).is_none());
        assert!((1..).zip(&given).all(|(value, id)| slab.get(*id) == (value % 3 == 0).then_some(&value)));
        assert_eq!((slab.len(), slab.iter().count()), (333, 333));
    }
}
