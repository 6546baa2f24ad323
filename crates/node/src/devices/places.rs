//! Values by number, for numbers that rise as sessions' do. A number gives its value's address, so that can be fetched
//! ahead. The few values whose place is taken are found by hashing.

use std::collections::HashMap;

use tessellate_wire::prefetch::prefetch;

pub struct Places<T> {
    /// A power of two of them.
    places: Vec<Place<T>>,
    displaced: HashMap<u64, T, foldhash::fast::RandomState>,
}

#[repr(align(64))]
struct Place<T>(Option<(u64, T)>);

impl<T> Places<T> {
    pub fn new() -> Places<T> {
        Places { places: vec![Place(None)], displaced: HashMap::default() }
    }

    /// The number must be new.
    pub fn insert(&mut self, number: u64, value: T) {
        self.put(number, value);
        if self.displaced.len() > self.places.len() / 32 {
            let places = (0..2 * self.places.len()).map(|_| Place(None)).collect();
            let placed = std::mem::replace(&mut self.places, places).into_iter().filter_map(|place| place.0);
            placed
                .chain(std::mem::take(&mut self.displaced))
                .for_each(|(number, value)| self.put(number, value));
        }
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        let index = self.index(number);
        match &mut self.places[index].0 {
            Some((held, value)) if *held == number => Some(value),
            _ => self.displaced.get_mut(&number),
        }
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        let index = self.index(number);
        let placed = self.places[index].0.take_if(|(held, _)| *held == number);
        placed.map(|(_, value)| value).or_else(|| self.displaced.remove(&number))
    }

    pub fn prefetch(&self, number: u64) {
        prefetch(&self.places[self.index(number)]);
    }

    /// An earlier value makes room, since it is mostly a connection that is closing.
    fn put(&mut self, number: u64, value: T) {
        let index = self.index(number);
        self.displaced.extend(self.places[index].0.replace((number, value)));
    }

    fn index(&self, number: u64) -> usize {
        number as usize & (self.places.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_number_finds_its_own_value_until_it_is_removed(
            steps in vec((prop_oneof![Just(1), 1..200u64], any::<Option<usize>>()), 1..400),
        ) {
            let (mut places, mut held, mut last) = (Places::new(), BTreeSet::new(), 0);
            for (gap, leaving) in steps {
                last += gap;
                places.insert(last, last);
                held.insert(last);
                if let Some(number) = leaving.and_then(|nth| held.iter().nth(nth % held.len()).copied()) {
                    prop_assert_eq!(places.remove(number), held.take(&number));
                }
            }
            prop_assert!((0..=last).all(|number| places.get_mut(number).copied() == held.get(&number).copied()));
            prop_assert!(places.places.len() as u64 <= 2 * last);
        }
    }
}
