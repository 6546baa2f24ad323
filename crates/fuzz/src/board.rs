//! Yjs updates, which any writer can fill with anything.

use tessellate_device::{BoardState, Document, YrsDocument};
use yrs::{Array, Map, MapPrelim, Text, WriteTxn};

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
    // A board takes from others some updates that it would refuse from its own app.
    assert_eq!(state.news_in(update).is_ok(), state.check(update).is_ok());
    if state.add(update.to_vec().into()).is_ok() {
        let folded = state.encode();
        let mut again = BoardState::default();
        again.add(folded.clone().into()).expect("a board's state is a valid update");
        assert_eq!(again.state_vector(), state.state_vector());
        _ = YrsDocument::new(3).apply(&folded);
    }
    document.apply(update).is_ok()
}
