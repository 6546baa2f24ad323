use bytes::Bytes;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tessellate_wire::Rng;
use yrs::types::ToJson;
use yrs::{
    Any, Array, ClientID, Doc, GetString, Map, MapPrelim, MapRef, OffsetKind, Options, Out, ReadTxn,
    StateVector, Text, TextPrelim, Transact, TransactionMut, WriteTxn, XmlFragment,
};

use super::*;

fn set(document: &YrsDocument, key: &str, value: impl Into<Any>) -> Vec<u8> {
    document.edit(|edit| edit.get_or_insert_map("map").insert(edit, key, value.into())).1.unwrap()
}

fn state_of(updates: &[&[u8]]) -> BoardState {
    let mut state = BoardState::default();
    updates.iter().for_each(|update| state.add(Bytes::copy_from_slice(update)).unwrap());
    state
}

fn view_of(update: &[u8]) -> YrsDocument {
    let mut view = YrsDocument::new(99);
    view.apply(update).unwrap();
    view
}

fn shown(doc: &Doc) -> [Any; 3] {
    let (map, list, text) =
        (doc.get_or_insert_map("map"), doc.get_or_insert_array("list"), doc.get_or_insert_text("text"));
    let transaction = doc.transact();
    [map.to_json(&transaction), list.to_json(&transaction), text.get_string(&transaction).into()]
}

fn has(update: &[u8], part: &[u8]) -> bool {
    update.windows(part.len()).any(|window| window == part)
}

/// Client 7's first block, which begins the root type `name`.
fn first_block(kind: u8, name: &str, content: &[u8]) -> Vec<u8> {
    [&[1, 1, 7, 0, kind, 1, name.len() as u8], name.as_bytes(), content, &[0]].concat()
}

fn with_length(text: &str) -> Vec<u8> {
    let mut writer = writer::Writer::default();
    writer.text(text);
    writer.0
}

fn edit_at_random(edit: &mut TransactionMut, rng: &mut Rng) {
    let (mut map, list, text) =
        (edit.get_or_insert_map("map"), edit.get_or_insert_array("list"), edit.get_or_insert_text("text"));
    while let Some(inner) =
        map.get(edit, "inner").and_then(|inner| inner.cast::<MapRef>().ok()).filter(|_| rng.random())
    {
        map = inner;
    }
    let (key, value) = (["a", "b", "inner"][rng.random_range(0..3)], rng.random_range(0..1000));
    let (letters, items) = (text.len(edit), list.len(edit));
    match rng.random_range(0..9) {
        0 | 1 => _ = map.insert(edit, key, value),
        2 => _ = map.insert(edit, "inner", MapPrelim::from([("a", value)])),
        3 => _ = map.remove(edit, key),
        4 => list.insert_range(edit, rng.random_range(0..=items), [value, value + 1, value + 2]),
        5 if items > 0 => list.remove(edit, rng.random_range(0..items)),
        6 if letters > 1 => text.remove_range(edit, rng.random_range(0..letters - 1), 2),
        7 => _ = map.insert(edit, key, TextPrelim::new("nested")),
        _ => text.insert(edit, rng.random_range(0..=letters), "a😀é😀"),
    }
}

/// Three writers edit side by side. Now and then one gets all that another has, encoded by that one's library.
/// Returns the edits, those copies, and a writer that has everything.
fn history(rng: &mut Rng) -> (Vec<Vec<u8>>, Vec<Vec<u8>>, Doc) {
    let writers = [1, 2, 3].map(|client| {
        let options = Options::with_guid_and_client_id("board".into(), ClientID::new(client));
        Doc::with_options(Options { offset_kind: OffsetKind::Utf16, ..options })
    });
    let (mut edits, mut copies) = (Vec::new(), Vec::new());
    let mut pass_on = |from: &Doc, to: &Doc| {
        let copy = from.transact().encode_diff_v1(&StateVector::default());
        to.transact_mut().apply_update(mending::decode(&copy).unwrap()).unwrap();
        copies.push(copy);
    };
    for _ in 0..40 {
        let (author, other) = (&writers[rng.random_range(0..3)], &writers[rng.random_range(0..3)]);
        if rng.random_ratio(1, 3) {
            pass_on(other, author);
        }
        let mut edit = author.transact_mut();
        edit_at_random(&mut edit, rng);
        edits.push(edit.encode_update_v1());
    }
    let [first, others @ ..] = writers;
    others.iter().for_each(|other| pass_on(other, &first));
    (edits, copies, first)
}

/// Republishing puts part of one writer's updates in another's stream, so they come in any order.
#[test]
fn updates_in_any_order_and_grouping_give_one_state_and_one_document() {
    for seed in 0..2000 {
        let mut rng = Rng::seed_from_u64(seed);
        let (mut edits, _, writer) = history(&mut rng);
        let in_order = state_of(&edits.iter().map(Vec::as_slice).collect::<Vec<_>>()).encode();
        let start = rng.random_range(0..30);
        edits.push(merge_updates(edits[start..start + 10].iter().map(Vec::as_slice)).unwrap());
        edits.shuffle(&mut rng);
        let (mut state, mut view) = (BoardState::default(), YrsDocument::new(4));
        for chunk in edits.chunks(rng.random_range(1..13)) {
            let added = add_all(&mut state, chunk.iter().cloned().map(Bytes::from));
            match state.take_split() {
                true => view = view_of(&state.encode()),
                false => assert!(added.show(&mut view), "seed {seed}"),
            }
            if rng.random() {
                state.fold();
            }
        }
        assert!(!state.is_missing_dependencies() && !view.is_missing_dependencies(), "seed {seed}");
        assert_eq!(state.encode(), in_order, "seed {seed}");
        assert_eq!(shown(view.doc()), shown(&writer), "seed {seed}");
        let text = view.doc().get_or_insert_text("text");
        assert_eq!(
            text.len(&view.doc().transact()) as usize,
            shown(&writer)[2].to_string().len(),
            "seed {seed}"
        );
        assert_eq!(shown(view_of(&in_order).doc()), shown(&writer), "seed {seed}");
    }
}

#[test]
fn every_deletion_that_no_edit_lists_is_noticed() {
    let (mut noticed, mut needless, mut quiet) = (0, 0, 0);
    for seed in 0..500 {
        let mut state = BoardState::default();
        let deleted = |state: &BoardState| union::Union::of([&state.encode()[..]]).unwrap().deleted;
        for edit in history(&mut Rng::seed_from_u64(seed)).0 {
            let (before, is_listed) = (deleted(&state), outline::deletes(&edit));
            state.add(edit.into()).unwrap();
            let is_found = state.take_loser();
            // As when a snapshot has covered the edit.
            if is_found || is_listed {
                state.identify_losers();
            }
            match (is_found, deleted(&state) != before) {
                _ if is_listed => {}
                (true, true) => noticed += 1,
                (true, false) => needless += 1,
                (false, false) => quiet += 1,
                (false, true) => panic!("seed {seed}"),
            }
        }
    }
    assert!(needless < noticed && noticed < quiet, "{noticed} noticed, {needless} needless, {quiet} quiet");
}

fn however_spelt(state: &[u8]) -> Vec<u8> {
    union::Union::of([state]).unwrap().encode_with(writer::Writer::values_however_spelt)
}

fn folded(updates: &[&[u8]]) -> Bytes {
    fold(&mut updates.iter().map(|update| Bytes::copy_from_slice(update)).collect())
}

/// Writers that confirm a snapshot may have started from another one than its author.
#[test]
fn a_fold_does_not_depend_on_where_earlier_ones_ended() {
    for seed in 0..2000 {
        let rng = &mut Rng::seed_from_u64(seed);
        let (edits, ..) = history(rng);
        let edits: Vec<&[u8]> = edits.iter().map(Vec::as_slice).collect();
        let (earlier, later) = edits.split_at(rng.random_range(0..=edits.len()));
        let base = folded(earlier);
        assert_eq!(folded(&[&[&base[..]], later].concat()), folded(&edits), "seed {seed}");
    }
}

/// Those of release 0.3 are such copies. The library has deleted and dropped just what pruning does.
#[test]
fn a_librarys_copy_of_a_board_is_the_same_board() {
    for seed in 0..2000 {
        let (edits, copies, writer) = history(&mut Rng::seed_from_u64(seed));
        let state = state_of(&edits.iter().map(Vec::as_slice).collect::<Vec<_>>());
        let copy = writer.transact().encode_diff_v1(&StateVector::default());
        assert_eq!(
            however_spelt(&state.encode()),
            however_spelt(&state_of(&[&copy]).encode()),
            "seed {seed}"
        );
        assert!(state.encode().len() <= copy.len(), "seed {seed}");
        assert!(copies.iter().all(|copy| state.news_in(copy) == Ok(None)), "seed {seed}");
    }
}

#[test]
fn only_every_insertion_deletion_and_value_makes_the_same_board() {
    let document = YrsDocument::new(1);
    let (first, second) = (set(&document, "a", 1), set(&document, "b", 1));
    let removal = document.edit(|edit| edit.get_or_insert_map("map").remove(edit, "a")).1.unwrap();
    let foreign = set(&YrsDocument::new(2), "c", 1);
    let forger = YrsDocument::new(1);
    let [_, forged] = ["a", "b"].map(|key| set(&forger, key, 2));
    let state = folded(&[&first, &second, &removal]);
    assert_eq!(folded(&[&removal, &second, &first, &second]), state);
    assert_eq!(folded(&[&state]), state);
    assert_ne!(folded(&[&first, &removal]), state);
    assert_ne!(folded(&[&first, &forged, &removal]), state);
    assert_ne!(folded(&[&first, &second, &removal, &foreign]), state);
    assert_ne!(folded(&[&first, &second]), state);
    assert_ne!(folded(&[&second, &removal]), state);
}

#[test]
fn only_the_update_that_is_built_on_supplies_what_is_missing() {
    let (author, mut builder) = (YrsDocument::new(1), YrsDocument::new(2));
    let (base, unrelated) = (set(&author, "a", 1), set(&YrsDocument::new(4), "b", 1));
    builder.apply(&base).unwrap();
    let (built, later) = (set(&builder, "a", 1), set(&author, "later", 1));
    for waiting in [&built, &later] {
        assert_eq!(BoardState::default().supports(waiting), Ok(false));
        let mut state = state_of(&[waiting]);
        assert!(state.is_missing_dependencies() && state.supplies_missing(&base));
        assert!(!state.supplies_missing(&unrelated) && !state.supplies_missing(&later));
        state.add(base.clone().into()).unwrap();
        assert!(!state.is_missing_dependencies());
        assert_eq!(state_of(&[&base]).supports(waiting), Ok(true));
    }
}

#[test]
fn deleted_content_is_dropped_until_the_board_keeps_history() {
    let document = YrsDocument::new(1);
    let mut state = state_of(&[&set(&document, "k", "earliest"), &set(&document, "k", "earlier")]);
    assert!(!has(&state.encode(), b"earliest"));
    state.wish_for_history(&[]);
    let (start, last) = (state.grant_history_wish().unwrap(), set(&document, "k", "last"));
    let mut unaware = state_of(&[&state.encode(), &last]);
    unaware.fold();
    for update in [&start, &last] {
        state.add(update.clone().into()).and(unaware.add(update.clone().into())).unwrap();
    }
    let folded = state.fold();
    assert!(state_of(&[&folded]).keeps_history() && has(&folded, b"earlier") && !has(&folded, b"earliest"));

    assert_eq!(unaware.history_beyond(&folded), None);
    let history = state.history_beyond(&unaware.encode()).expect("it lost nothing");
    unaware.add(history.into()).unwrap();
    assert_eq!(unaware.encode(), folded);
}

#[test]
fn what_yrs_cannot_represent_is_shown_mended_and_stored_as_it_came() {
    let embedded = |json: &str| {
        let update = first_block(block::kind::EMBED, "list", &with_length(json));
        assert_eq!(state_of(&[&update]).encode(), update);
        shown(view_of(&update).doc())[1].clone()
    };
    assert_eq!(embedded(r#""\ud83d""#), Any::from(vec!["\u{fffd}"]));
    assert_eq!(embedded("10000000000000000000"), Any::from(vec![1e19]));
    assert_eq!(embedded("0.21291890726713458"), Any::from(vec![0.21291890726713458]));
    let deep = (0..131).fold(Any::Bool(true), |inner, _| Any::from(vec![inner]));
    assert_eq!(embedded(&["[".repeat(130), "true".into(), "]".repeat(130)].concat()), deep);

    let values = [vec![2], with_length("undefined"), with_length("[1]")].concat();
    let early = first_block(block::kind::JSON_VALUES, "list", &values);
    assert_eq!(shown(view_of(&early).doc())[1], Any::from(vec![Any::Undefined, vec![1].into()]));

    let hook =
        first_block(block::kind::TYPE, "xml", &[vec![reader::XML_HOOK], with_length("chart")].concat());
    let view = view_of(&hook);
    let xml = view.doc().get_or_insert_xml_fragment("xml");
    assert!(matches!(xml.get(&view.doc().transact(), 0).map(Out::from), Some(Out::YXmlElement(_))));
    assert_eq!(xml.get_string(&view.doc().transact()), "<chart></chart>");
    assert!([early, hook].iter().all(|update| state_of(&[update]).encode() == *update));
}

/// In a snapshot, one of these would make the whole board unreadable.
#[test]
fn what_yjs_would_throw_on_is_refused() {
    let subdocument =
        |options: &[u8]| first_block(block::kind::SUBDOCUMENT, "list", &[&[1, b'g'], options].concat());
    assert!(outline::check(&subdocument(&[118, 0])).is_ok());
    for update in [
        subdocument(&[126]),
        first_block(block::kind::EMBED, "text", &with_length("{")),
        first_block(block::kind::TEXT, "text", &with_length("")),
        first_block(block::kind::VALUES, "list", &[&[1, 125][..], &[255; 8], &[1]].concat()),
    ] {
        assert!(outline::check(&update).is_err(), "{update:?}");
    }
}

#[test]
fn an_update_cut_short_anywhere_is_refused_and_changes_nothing() {
    let (edits, ..) = history(&mut Rng::seed_from_u64(1));
    let (earlier, later) = edits.split_at(edits.len() / 2);
    let whole = merge_updates(later.iter().map(Vec::as_slice)).unwrap();
    let mut state = state_of(&earlier.iter().map(Vec::as_slice).collect::<Vec<_>>());
    let before = state.encode();
    let mut view = view_of(&before);
    let picture = shown(view.doc());
    for end in 0..whole.len() {
        assert!(state.add(Bytes::copy_from_slice(&whole[..end])).is_err(), "{end} bytes");
        assert!(view.apply(&whole[..end]).is_err(), "{end} bytes");
    }
    assert_eq!((state.encode(), shown(view.doc())), (before, picture));
}

#[test]
fn an_item_whose_parent_is_not_a_type_does_not_spoil_the_state() {
    let text = first_block(block::kind::TEXT, "text", &with_length("kept"));
    let stray = [1, 1, 8, 0, block::kind::TEXT, 0, 7, 0, 1, b'x', 0];
    assert_eq!(shown(view_of(&state_of(&[&text, &stray]).encode()).doc())[2], Any::from("kept"));
}

#[test]
fn a_clock_that_wraps_round_is_refused() {
    let update = [&[1, 3, 0, 1, 0, 1, 4, 0, 0, 0, 0, 0][..], &[255; 8], &[154, 0, 0, 64, 0]].concat();
    assert!(YrsDocument::new(2).apply(&update).is_err() && BoardState::default().add(update.into()).is_err());
}

#[test]
fn an_update_on_which_the_library_loops_for_ever_is_refused() {
    let mut document = view_of(&set(&YrsDocument::new(1), "a", 1));
    let refusal = document.apply(include_bytes!("never-ends.bin"));
    assert_eq!(refusal, outline::check(include_bytes!("never-ends.bin")));
    assert!(refusal.is_err());
}

#[test]
fn an_update_that_also_breaks_the_commit_does_not_abort() {
    assert!(YrsDocument::new(2).apply(include_bytes!("panics-twice.bin")).is_err());
}

#[test]
fn an_edit_is_not_shown_before_its_authors_earlier_one_that_waits() {
    let (first, second) = (YrsDocument::new(1), &mut YrsDocument::new(2));
    let missing = set(&first, "a", "first");
    second.apply(&missing).unwrap();
    let (waiting, unrelated) = (set(second, "a", "second"), set(second, "b", "second"));

    let mut view = view_of(&waiting);
    view.apply(&unrelated).unwrap();
    assert_eq!(shown(view.doc()), shown(YrsDocument::new(3).doc()));
    view.apply(&missing).unwrap();
    assert_eq!(shown(view.doc()), shown(second.doc()));
}

/// A rival would cost every member a fresh reading of the board, and its author a refusal.
#[test]
fn honest_updates_and_copies_are_never_taken_for_rivals_or_refused() {
    for seed in 0..500 {
        let mut rng = Rng::seed_from_u64(seed);
        let (edits, copies, _) = history(&mut rng);
        let mut in_order = BoardState::default();
        for edit in &edits {
            assert_eq!((in_order.check(edit), in_order.check_ids(edit)), (Ok(()), Ok(())), "seed {seed}");
            in_order.add(edit.clone().into()).unwrap();
        }
        assert!(copies.iter().all(|copy| in_order.check_ids(copy).is_ok()), "seed {seed}");
        let mut updates = [edits, copies, vec![in_order.encode()]].concat();
        updates.shuffle(&mut rng);
        let mut state = BoardState::default();
        for update in updates {
            state.add(update.into()).unwrap();
            assert!(!state.take_rivals(), "seed {seed}");
            if !state.may_have_rivals() && rng.random_ratio(1, 8) {
                state.fold();
            }
        }
    }
}

/// Yjs's undo can name one item as both neighbours.
#[test]
fn an_item_between_one_neighbour_and_itself_follows_it_and_a_documents_copy_of_it_is_no_rival() {
    let (typed, restored) =
        (first_block(4, "text", &with_length("ab")), [1, 1, 8, 0, 0xc4, 7, 1, 7, 1, 1, b'c', 0]);
    let mut state = state_of(&[&typed]);
    assert_eq!(state.check(&restored), Ok(()));
    state.add(restored.to_vec().into()).unwrap();
    let view = view_of(&state.show_afresh());
    assert_eq!(shown(view.doc())[2], "abc".into());
    let copy = view.doc().transact().encode_diff_v1(&StateVector::default());
    assert_eq!((state.check_ids(&copy), state.news_in(&copy)), (Ok(()), Ok(None)));
}

#[test]
fn a_document_is_filled_afresh_if_a_gap_that_was_given_up_is_filled() {
    let first = first_block(4, "text", &with_length("a"));
    let mut second = first_block(4, "text", &with_length("b"));
    second[3] = 1;
    let mut state = state_of(&[&second]);
    assert!(state.forgo_gaps() && !state.take_split());
    for is_new in [true, false] {
        state.add(first.clone().into()).unwrap();
        assert_eq!(state.take_split(), is_new);
    }
}

#[test]
fn an_export_names_the_neighbours_that_documents_are_told_of_and_is_no_rival_of_the_original() {
    let (typed, restored) =
        (first_block(4, "text", &with_length("abd")), [1, 1, 8, 0, 0xc4, 7, 1, 7, 0, 1, b'c', 0]);
    let mut original = state_of(&[&typed, &restored]);
    let export = original.export_with(&[]);
    assert_eq!(export, original.show_afresh());
    assert_ne!(export, original.encode());
    assert_eq!(state_of(&[&typed]).export_with(&[&restored]), export);
    assert_eq!((original.check_ids(&export), original.news_in(&export)), (Ok(()), Ok(None)));
    assert!(state_of(&[&export]).has_all_but_deleted_content(&[&restored]));
}

#[test]
fn a_repeat_costs_by_its_own_size_and_a_rival_among_repeats_is_found() {
    let (document, twin) = (YrsDocument::new(1), YrsDocument::new(2));
    let mut state = state_of(&[&set(&document, "large", "x".repeat(1_000_000))]);
    let before = union::GATHERED_BYTES.get();
    for letter in 0..100 {
        let update = Bytes::from(set(&twin, "letter", letter));
        for _ in 0..3 {
            state.check_ids(&update).unwrap();
            state.add(update.clone()).unwrap();
            assert!(!state.take_rivals());
        }
    }
    assert!(union::GATHERED_BYTES.get() - before < 100_000);
    let rival = set(&YrsDocument::new(2), "another", 0);
    assert!(state.check_ids(&rival).is_err());
    state.add(rival.into()).unwrap();
    assert!(state.take_rivals());
}

#[test]
fn a_fold_up_to_a_mark_leaves_later_updates_apart_unless_history_begins() {
    let document = YrsDocument::new(1);
    let mut state = state_of(&[&set(&document, "key", "first"), &set(&document, "key", "second")]);
    state.mark();
    let later = set(&document, "key", "third");
    state.add(later.clone().into()).unwrap();
    let whole = state.encode();
    let [folded, apart] = &state.fold_marked()[..] else { panic!("there are not two") };
    assert!(!has(folded, b"first") && has(folded, b"second") && *apart == later && state.encode() == whole);
    state.mark();
    state.wish_for_history(&[]);
    let grant = state.grant_history_wish().unwrap();
    state.add(grant.into()).unwrap();
    assert!(!state.is_marked());
}
