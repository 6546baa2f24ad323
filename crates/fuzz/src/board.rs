//! Yjs updates, which any writer can fill with anything.

use tessellate_device::{BadUpdate, BoardState, Document, YrsDocument};
use yrs::{Array, Map, MapPrelim, Text, WriteTxn};

/// What docs/device.md says that no document is given.
const WITHHELD: [&str; 5] = [
    "types are nested more than 512 deep",
    "it puts text into a type that holds none",
    "it puts several letters under one key",
    "an item has neighbours in two types",
    "an item comes before a key's value",
];

/// Each builds on the one before.
pub fn updates() -> Vec<Vec<u8>> {
    let document = YrsDocument::new(1);
    let (_, first) = document.edit(|edit| {
        edit.get_or_insert_text("notes").insert(edit, 0, "hello, wörld");
        edit.get_or_insert_map("shapes").insert(edit, "box", MapPrelim::from([("x", 1.5)]));
    });
    let (_, second) = document.edit(|edit| {
        edit.get_or_insert_text("notes").remove_range(edit, 1, 3);
        edit.get_or_insert_map("shapes").insert(edit, "box", vec![1, 2, 3]);
        edit.get_or_insert_array("order").insert_range(edit, 0, ["a", "b"]);
    });
    first.into_iter().chain(second).collect()
}

/// The device goes on, whether or not the update is taken.
pub fn apply(update: &[u8]) -> bool {
    let mut document = YrsDocument::new(2);
    document.apply(&updates()[0]).expect("the sample is valid");
    let mut state = BoardState::default();
    state.add(updates().remove(0).into()).expect("the sample is valid");
    state.take_showable();
    let news = state.news_in(update);
    assert_eq!(news.is_ok(), state.check(update).is_ok());
    let is_taken = state.add(update.to_vec().into()).is_ok();
    assert!(is_taken || news.is_err(), "an own edit passes that other members would skip");
    if is_taken {
        // Of all that it takes from others, a board may refuse from its own app only what it withholds from documents.
        if let Err(BadUpdate(reason)) = news {
            assert!(WITHHELD.contains(&reason.as_str()) && state.take_showable() != [update], "{reason}");
        }
        state.take_rivals();
        YrsDocument::new(4).apply(&state.show_afresh()).expect("a document takes what it is shown");
        let folded = state.encode();
        let mut again = BoardState::default();
        again.add(folded.clone().into()).expect("a board's state is a valid update");
        assert_eq!(again.state_vector(), state.state_vector());
        _ = YrsDocument::new(3).apply(&folded);
    }
    document.apply(update).is_ok()
}
