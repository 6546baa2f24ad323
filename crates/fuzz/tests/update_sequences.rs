//! Sequences of well-formed Yjs updates that no document would write: any content anywhere, with any neighbours, in any
//! order. A board's document must take what the device core passes on, and be read and emptied afterwards.
//!
//! `FUZZ_ROUNDS` multiplies the effort. `FUZZ_SEQUENCES_TO` names a file for what is passed on, to give Yjs the same.

use std::fs::File;
use std::io::Write;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tessellate_device::{BoardState, Document, YrsDocument, fold_updates, merge_updates};
use tessellate_wire::{Rng, encode};
use yrs::types::ToJson;
use yrs::{GetString, Map, Transact, WriteTxn};

type Id = (u32, u32);

const TYPE: u8 = 7;
const KEEPS_HISTORY: &[u8] = b"\0\0history\0";

#[derive(Default)]
struct Crafter {
    clocks: [u32; 3],
    ids: Vec<Id>,
    types: Vec<Id>,
    updates: Vec<Vec<u8>>,
}

/// Postcard writes numbers and strings as Yjs does.
impl Crafter {
    fn push(
        &mut self,
        client: u32,
        flags: u8,
        anchor: &[u8],
        (kind, content, length): (u8, Vec<u8>, u32),
    ) -> Id {
        let clock = self.clocks[client as usize];
        self.clocks[client as usize] += length;
        self.ids.extend((clock..clock + length).map(|clock| (client, clock)));
        self.types.extend((kind == TYPE).then_some((client, clock)));
        self.updates
            .push([&[1, 1][..], &encode(&(client, clock)), &[kind | flags], anchor, &content, &[0]].concat());
        (client, clock)
    }

    fn step(&mut self, rng: &mut Rng) {
        let (client, key) = (rng.random_range(0..3), *["a", "b"].choose(rng).unwrap());
        let [one, other] = [(); 2].map(|()| self.ids.choose(rng).copied());
        let parent = if rng.random_ratio(1, 10) { one } else { self.types.choose(rng).copied() };
        let (flags, anchor) = match (rng.random_range(0..12), one.zip(other), parent) {
            (0..=2, _, Some(parent)) => (0, encode(&(0u8, parent))),
            (3, _, Some(parent)) => (0x20, encode(&(0u8, parent, key))),
            (4 | 5, Some((left, _)), _) => (0x80, encode(&left)),
            (6, Some((right, _)), _) => (0x40, encode(&right)),
            (7, Some(both), _) => (0xc0, encode(&both)),
            (8, Some(((client, clock), _)), _) => {
                return self.updates.push(encode(&(0u8, 1u8, client, 1u8, clock, rng.random_range(1..4u8))));
            }
            (9, ..) => (0, encode(&(1u8, "text"))),
            _ => (0x20, encode(&(1u8, "map", key))),
        };
        self.push(client, flags, &anchor, content(rng));
    }

    /// One update for each level.
    fn nest(&mut self, rng: &mut Rng) {
        let mut parent = self.push(0, 0x20, &encode(&(1u8, "map", "deep")), (TYPE, vec![1], 1));
        for _ in 0..12_000 {
            parent = match rng.random() {
                true => self.push(0, 0x20, &encode(&(0u8, parent, "n")), (TYPE, vec![1], 1)),
                false => self.push(0, 0, &encode(&(0u8, parent)), (TYPE, vec![0], 1)),
            };
        }
    }
}

/// Its kind, its bytes, and how many ids it takes.
fn content(rng: &mut Rng) -> (u8, Vec<u8>, u32) {
    match rng.random_range(0..12) {
        0 => (1, vec![2], 2),
        1 => (3, vec![1, 9], 1),
        2 | 3 => (4, encode("a😀é"), 4),
        4 => (5, encode("{}"), 1),
        5 => (6, encode(&("bold", *["true", "null"].choose(rng).unwrap())), 1),
        6 | 7 => (8, vec![3, 120, 121, 126], 3),
        8 => (TYPE, encode(&(*[3u8, 5].choose(rng).unwrap(), "p")), 1),
        _ => (TYPE, vec![*[0, 1, 2, 4, 6].choose(rng).unwrap()], 1),
    }
}

fn rounds() -> u64 {
    std::env::var("FUZZ_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap())
}

fn read_and_empty(document: &YrsDocument) {
    let (map, text) = (document.doc().get_or_insert_map("map"), document.doc().get_or_insert_text("text"));
    let transaction = document.doc().transact();
    _ = (map.to_json(&transaction), text.get_string(&transaction));
    drop(transaction);
    document.edit(|edit| edit.get_or_insert_map("map").clear(edit));
}

fn craft(seed: u64) -> Vec<Vec<u8>> {
    let (rng, mut crafter) = (&mut Rng::seed_from_u64(seed), Crafter::default());
    if seed.is_multiple_of(500) {
        crafter.nest(rng);
    }
    (0..40).for_each(|_| crafter.step(rng));
    if rng.random() {
        crafter.updates.shuffle(rng);
    }
    if rng.random_ratio(1, 4) {
        // Other blocks under the same ids.
        let mut rival = Crafter::default();
        (0..40).for_each(|_| rival.step(rng));
        crafter.updates.extend(rival.updates);
        if let Some(&(client, clock)) = rival.ids.last().filter(|_| seed.is_multiple_of(3)) {
            crafter.updates.push(
                [KEEPS_HISTORY, b"collected", &encode(&(1u8, client, 1u8, clock / 2, seed % 4))].concat(),
            );
        }
        crafter.updates.shuffle(rng);
    }
    crafter.updates
}

fn show_natively(seed: u64) {
    let (mut state, mut live) = (BoardState::default(), YrsDocument::new(8));
    for update in craft(seed) {
        state.add(update.into()).expect("it is well formed");
        let showable = state.take_showable();
        if state.take_split() | state.take_rivals() {
            live.reset(8);
            live.apply(&state.show_afresh()).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        } else {
            showable
                .iter()
                .for_each(|update| live.apply(update).unwrap_or_else(|error| panic!("seed {seed}: {error}")));
        }
    }
    let (mut fresh, whole) = (YrsDocument::new(9), state.show_afresh());
    fresh.apply(&whole).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    [live, fresh].iter().for_each(read_and_empty);
}

/// What a page is given that opens the board after this many updates, in hexadecimal.
fn given_to_page(seed: u64, opened_after: usize) -> String {
    let (mut state, mut updates) = (BoardState::default(), craft(seed).into_iter());
    updates.by_ref().take(opened_after).for_each(|update| state.add(update.into()).unwrap());
    state.take_showable();
    let first = hex::encode(state.encode_since(&[0]).unwrap());
    updates.for_each(|update| state.add(update.into()).unwrap());
    state.take_showable().iter().fold(first, |line, update| line + " " + &hex::encode(update))
}

#[test]
fn a_document_survives_any_sequence_of_updates() {
    let mut file = std::env::var_os("FUZZ_SEQUENCES_TO").map(|path| File::create(path).unwrap());
    for seed in 0..2000 * rounds() {
        println!("seed {seed}");
        show_natively(seed);
        if let Some(file) = &mut file {
            [0, 30, usize::MAX]
                .into_iter()
                .for_each(|after| writeln!(file, "{}", given_to_page(seed, after)).unwrap());
        }
    }
}

#[test]
fn rival_copies_make_the_same_board_in_any_order_and_grouping() {
    for seed in 1..500 {
        let rng = &mut Rng::seed_from_u64(seed);
        let mut updates = Vec::new();
        for mut crafter in [(); 3].map(|()| Crafter::default()) {
            (0..20).for_each(|_| crafter.step(rng));
            updates.extend(crafter.updates);
        }
        let board_of = |updates: &[Vec<u8>]| {
            let mut state = BoardState::default();
            updates.iter().for_each(|update| state.add(update.clone().into()).unwrap());
            assert!(state.take_rivals());
            state.encode()
        };
        let board = board_of(&updates);
        // As an author's own edits are, which it holds both alone and merged.
        updates.push(merge_updates(updates[..20].iter().map(Vec::as_slice)).unwrap());
        updates.shuffle(rng);
        assert!(board_of(&updates) == board, "seed {seed}");
    }
}

fn fold(updates: &[Vec<u8>]) -> Vec<u8> {
    fold_updates(&mut updates.iter().map(|update| update.clone().into()).collect()).into()
}

/// Without the deleted content that history keeps.
fn shown(updates: &[Vec<u8>]) -> Vec<u8> {
    let mut board = fold(updates);
    board.truncate(board.windows(7).position(|bytes| bytes == b"history").unwrap_or(usize::MAX));
    // An item with a neighbour in a deleted type is collected in the second round.
    fold(&[fold(&[board])])
}

/// A liar's second story can make a member read again what its snapshot covers, or load an earlier one.
#[test]
fn nothing_that_a_snapshot_was_made_of_changes_it() {
    for seed in 1..1000 * rounds() {
        let (rng, mut read) = (&mut Rng::seed_from_u64(seed), Vec::new());
        let mut snapshot = if seed % 2 == 0 { fold(&[]) } else { KEEPS_HISTORY.to_vec() };
        for mut crafter in [(); 3].map(|()| Crafter::default()) {
            (0..rng.random_range(1..20)).for_each(|_| crafter.step(rng));
            crafter.updates.push(snapshot);
            snapshot = fold(&crafter.updates);
            read.extend(crafter.updates);
        }
        read.retain(|_| rng.random());
        read.push(snapshot.clone());
        let compared = if seed % 2 == 0 { fold } else { shown };
        assert_eq!(compared(&read), compared(&[snapshot]), "seed {seed}");
    }
}

/// One snapshot collects a value whose parent is no type. The next has rivals that make the parent a map, and that
/// put the value into another one.
fn read_a_collected_value_again_with_history(is_other_deleted: bool) {
    let (value, map) = (|| (8, vec![1, 120], 1), || (TYPE, vec![1], 1));
    let [mut first, mut second] = [(); 2].map(|()| Crafter::default());
    let parent = first.push(0, 0x20, &encode(&(1u8, "map", "a")), value());
    first.push(1, 0x20, &encode(&(0u8, parent, "key")), value());
    second.push(0, 0x20, &encode(&(1u8, "map", "a")), map());
    second.push(0, 0x20, &encode(&(0u8, parent, "key")), value());
    let other = second.push(2, 0x20, &encode(&(1u8, "map", "b")), map());
    second.push(1, 0x20, &encode(&(0u8, other, "key")), value());
    if is_other_deleted {
        second.push(2, 0x80, &encode(&other), value());
    }
    first.updates.push(KEEPS_HISTORY.to_vec());
    second.updates.push(fold(&first.updates));
    let snapshot = fold(&second.updates);
    first.updates.push(snapshot.clone());
    assert!(shown(&first.updates) == shown(&[snapshot]), "a repeat has changed the board");
}

#[test]
fn history_gives_a_collected_id_no_place_on_the_board() {
    read_a_collected_value_again_with_history(false);
}

#[test]
fn nor_does_one_get_there_by_way_of_a_deleted_type() {
    read_a_collected_value_again_with_history(true);
}

fn text_of(document: &YrsDocument) -> String {
    document.doc().get_or_insert_text("text").get_string(&document.doc().transact())
}

/// No document would name neighbours that have others between them, and Yjs's order could depend on the arrival.
/// `FUZZ_ORDERS_TO` names a file for each text and what is passed on, to give Yjs the same.
#[test]
fn crafted_neighbours_leave_letters_in_one_order() {
    let mut file = std::env::var_os("FUZZ_ORDERS_TO").map(|path| File::create(path).unwrap());
    for seed in 0..5000 * rounds() {
        let (rng, mut crafter) = (&mut Rng::seed_from_u64(seed), Crafter::default());
        let mut letters = ('a'..='z').chain('A'..='Z');
        for _ in 0..rng.random_range(3..16) {
            let [left, right] =
                [(); 2].map(|()| crafter.ids.choose(rng).copied().filter(|_| rng.random_ratio(4, 5)));
            let (flags, anchor) = match (left, right) {
                (Some(left), Some(right)) => (0xc0, encode(&(left, right))),
                (Some(left), None) => (0x80, encode(&left)),
                (None, Some(right)) => (0x40, encode(&right)),
                (None, None) => (0, encode(&(1u8, "text"))),
            };
            let text: String = letters.by_ref().take(rng.random_range(1..4)).collect();
            crafter.push(rng.random_range(0..3), flags, &anchor, (4, encode(&text), text.len() as u32));
            if rng.random_ratio(1, 5) {
                let (client, clock) = *crafter.ids.choose(rng).unwrap();
                crafter.updates.push(encode(&(0u8, 1u8, client, 1u8, clock, 1u8)));
            }
        }
        let texts = [(); 3].map(|()| {
            let (mut state, mut passed) = (BoardState::default(), Vec::new());
            let opened_after = rng.random_range(0..2 * crafter.updates.len());
            crafter.updates.shuffle(rng);
            for (index, update) in crafter.updates.iter().enumerate() {
                state.add(update.clone().into()).unwrap();
                passed.extend(state.take_showable());
                if index == opened_after {
                    passed = vec![state.show_afresh()];
                }
            }
            let mut document = YrsDocument::new(8);
            passed.iter().for_each(|update| document.apply(update).unwrap());
            if let Some(file) = &mut file {
                let line =
                    passed.iter().fold(text_of(&document), |line, update| line + " " + &hex::encode(update));
                writeln!(file, "{line}").unwrap();
            }
            text_of(&document)
        });
        assert!(texts.iter().all(|text| *text == texts[0]), "seed {seed}: the texts differ: {texts:?}");
    }
}

/// No update names a root's type, so the core cannot know that an app takes this one for an array.
#[test]
#[should_panic(expected = "it never ends")]
fn a_root_with_text_in_it_can_be_read_as_an_array() {
    let (mut state, mut document) = (BoardState::default(), YrsDocument::new(8));
    state.add(encode(&([1u8, 1, 7, 0, 4, 1], "list", "😀", 0u8)).into()).unwrap();
    document.apply(&state.show_afresh()).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let list = document.doc().get_or_insert_array("list");
        sender.send(list.to_json(&document.doc().transact()))
    });
    receiver.recv_timeout(std::time::Duration::from_secs(1)).expect("it never ends");
}
