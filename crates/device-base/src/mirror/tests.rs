use proptest::prelude::*;

use super::*;
use crate::MemoryStore;
use crate::rows::Rows;

/// A database whose commits and loads each take any time.
#[derive(Default)]
struct Database {
    rows: BTreeMap<Key, Vec<u8>>,
    uncommitted: Vec<Change>,
    answer: Option<Vec<Change>>,
}

impl Database {
    fn start(&mut self) -> Mirror {
        let mut mirror =
            Mirror::for_device(self.rows.range(Mirror::chunk_range()).map(|row| row.0.clone()).collect());
        self.answer = None;
        self.end_turn(&mut mirror);
        self.load(&mut mirror);
        mirror
    }

    fn end_turn(&mut self, mirror: &mut Mirror) {
        let changes = mirror.take_changes();
        self.answer.iter_mut().for_each(|answer| answer.extend(changes.clone()));
        self.uncommitted.extend(changes);
        mirror.end_turn();
        let ranges = mirror.take_wanted();
        if !ranges.is_empty() {
            let rows = ranges.into_iter().flat_map(|range| self.rows.range(range));
            let rows = rows.map(|(key, value)| Change::Put(key.clone(), value.clone()));
            self.answer = Some(rows.chain(self.uncommitted.clone()).collect());
        }
    }

    fn load(&mut self, mirror: &mut Mirror) {
        self.answer.take().into_iter().for_each(|answer| mirror.fill(answer));
    }

    fn commit(&mut self) {
        self.uncommitted.drain(..).for_each(|change| change.apply(&mut self.rows));
    }
}

fn keys() -> impl Strategy<Value = Key> {
    let bytes = prop::collection::vec(prop::sample::select(&[0, u8::MAX][..]), 0..3);
    (prop::sample::select(&b"bck"[..]), bytes).prop_map(|(table, rest)| [vec![table], rest].concat())
}

proptest! {
    #[test]
    fn it_answers_as_a_whole_store_does(steps in prop::collection::vec((0..12, keys(), any::<u8>()), 0..200)) {
        let mut database = Database::default();
        let (mut mirrored, mut whole) = (Rows::new(database.start()), Rows::new(MemoryStore::default()));
        for (step, key, value) in steps {
            match step {
                0..3 => {
                    mirrored.put(key.clone(), &value);
                    whole.put(key, &value);
                }
                3 => {
                    mirrored.delete(key.clone());
                    whole.delete(key);
                }
                4 => {
                    mirrored.delete_all(&key);
                    whole.delete_all(&key);
                }
                5..8 if mirrored.is_at_hand(&key) => prop_assert_eq!(mirrored.scan_bytes(&key), whole.scan_bytes(&key)),
                5..8 => {}
                8 => database.load(&mut mirrored.store),
                9 => {
                    database.commit();
                    prop_assert_eq!(&database.rows, &whole.store.0);
                }
                _ => {
                    _ = (mirrored.flush(), whole.flush());
                    database.end_turn(&mut mirrored.store);
                }
            }
            prop_assert_eq!(mirrored.check(), Ok(()));
        }
    }
}

#[test]
fn content_leaves_memory_though_loads_never_pause() {
    let rows = (0..100).map(|board| (vec![b'b', board, 0], vec![board])).collect();
    let mut database = Database { rows, ..Database::default() };
    let mut mirror = database.start();
    assert!(mirror.rows.is_empty());
    for board in 0..100 {
        assert!(!mirror.is_at_hand(&[b'b', board]));
        database.end_turn(&mut mirror);
        database.load(&mut mirror);
        assert_eq!(mirror.scan(&[b'b', board]), Ok(vec![(vec![b'b', board, 0], vec![board])]));
        assert!(mirror.rows.len() <= 2);
    }
    database.end_turn(&mut mirror);
    assert!(mirror.rows.is_empty());
}

#[test]
fn content_stays_while_its_reader_waits_for_more() {
    let mut database = Database::default();
    let mut mirror = database.start();
    for prefixes in [&[b"b1"][..], &[b"b1", b"k1"]] {
        assert!(!prefixes.iter().all(|prefix| mirror.is_at_hand(*prefix)));
        database.end_turn(&mut mirror);
        database.load(&mut mirror);
        assert!(prefixes.iter().all(|prefix| mirror.is_at_hand(*prefix)));
    }
}

#[test]
fn a_turn_that_fails_deletes_nothing() {
    let mut rows = Rows::new(Database::default().start());
    rows.delete_all(b"b1");
    rows.report_damage();
    rows.flush();
    assert_eq!(rows.store.take_changes(), []);
}

#[test]
fn chunks_are_dropped_though_every_turn_wants_more_unless_they_are_still_asked_for() {
    let topic = tessellate_wire::Topic::of_group(tessellate_wire::GroupId([0; 32]));
    let key = |index| Table::Chunk.numbered(topic, index);
    let rows = (0..40).map(|index| (key(index), vec![0; 1 << 20])).collect();
    let mut database = Database { rows, ..Database::default() };
    let mut mirror = database.start();
    for index in 1..40 {
        assert_eq!(
            [0, index - 1, index].map(|it| mirror.is_at_hand(&key(it))),
            [index > 1, index > 1, false]
        );
        database.end_turn(&mut mirror);
        database.load(&mut mirror);
    }
    assert!(mirror.rows.values().flatten().count() <= (RECENT_BYTES >> 20) + 3);
}
