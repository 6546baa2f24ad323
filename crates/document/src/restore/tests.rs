//! `yrs` is the judge of what a board and its versions show.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use tessellate_wire::Rng;
use yrs::types::Attrs;
use yrs::types::text::YChange;
use yrs::{
    Any, Array, ArrayPrelim, Map, MapPrelim, Out, ReadTxn, Text, TextPrelim, TransactionMut, WriteTxn, Xml,
    XmlElementPrelim, XmlFragment, XmlOut, XmlTextPrelim,
};

use crate::{BoardState, Document, YrsDocument};

struct Writer {
    state: BoardState,
    view: YrsDocument,
}

impl Writer {
    fn new(client: u64) -> Writer {
        Writer { state: BoardState::default(), view: YrsDocument::new(client) }
    }

    fn edit(&mut self, change: impl FnOnce(&mut TransactionMut)) {
        self.view.edit(change).1.into_iter().for_each(|update| self.state.add(update.into()).unwrap());
    }

    fn take(&mut self, update: &[u8]) {
        self.state.add(update.to_vec().into()).unwrap();
        self.view.apply(update).unwrap();
    }

    fn restore(&mut self, version: &[u8], client: u32) -> Vec<u8> {
        let update = self.state.restoring_update(version, None, client).unwrap();
        assert_eq!((self.state.check(&update), self.state.supports(&update)), (Ok(()), Ok(true)));
        self.take(&update);
        update
    }

    fn shown(&self) -> [String; 4] {
        self.view.edit(|edit| roots(edit).map(|root| describe(edit, root))).0
    }
}

fn roots(edit: &mut TransactionMut) -> [Out; 4] {
    [
        Out::YMap(edit.get_or_insert_map("map")),
        Out::YArray(edit.get_or_insert_array("list")),
        Out::YText(edit.get_or_insert_text("text")),
        Out::YXmlFragment(edit.get_or_insert_xml_fragment("xml")),
    ]
}

fn nodes(read: &impl ReadTxn, parent: &impl XmlFragment) -> Vec<Out> {
    let as_value = |node| match node {
        XmlOut::Element(element) => Out::YXmlElement(element),
        XmlOut::Fragment(fragment) => Out::YXmlFragment(fragment),
        XmlOut::Text(text) => Out::YXmlText(text),
    };
    parent.children(read).map(as_value).collect()
}

fn children(read: &impl ReadTxn, value: &Out) -> Vec<Out> {
    match value {
        Out::YMap(map) => BTreeMap::from_iter(map.iter(read)).into_values().collect(),
        Out::YArray(list) => list.iter(read).collect(),
        Out::YXmlFragment(fragment) => nodes(read, fragment),
        Out::YXmlElement(element) => nodes(read, element),
        _ => Vec::new(),
    }
}

fn describe(read: &impl ReadTxn, value: Out) -> String {
    let inner: Vec<String> = children(read, &value).into_iter().map(|child| describe(read, child)).collect();
    let own = match value {
        Out::YMap(map) => format!("{:?}", BTreeMap::from_iter(map.iter(read)).keys()),
        Out::YText(text) => return describe_text(read, &text),
        Out::YXmlText(text) => return describe_text(read, &text),
        Out::YXmlElement(element) => {
            format!("{} {:?}", element.tag(), BTreeMap::from_iter(element.attributes(read)))
        }
        Out::Any(any) => return any.to_string(),
        _ => String::new(),
    };
    format!("{own}({})", inner.join(" "))
}

fn describe_text(read: &impl ReadTxn, text: &impl Text) -> String {
    let runs = text.diff(read, YChange::identity).into_iter().map(|run| {
        let formats = run.attributes.map(|formats| format!("{:?}", BTreeMap::from_iter(*formats)));
        describe(read, run.insert) + &formats.unwrap_or_default()
    });
    runs.collect::<Vec<_>>().join("|")
}

fn edit_text(edit: &mut TransactionMut, text: &impl Text, rng: &mut Rng) {
    let start = rng.random_range(0..=text.len(edit));
    let length = rng.random_range(0..=text.len(edit) - start);
    let format =
        Attrs::from([(["b", "i"][rng.random_range(0..2)].into(), rng.random::<bool>().then_some(1).into())]);
    match rng.random_range(0..7) {
        0 | 1 => text.remove_range(edit, start, length),
        2 => text.format(edit, start, length, format),
        3 => _ = text.insert_embed(edit, start, Any::from(rng.random_range(0..3))),
        _ => text.insert(edit, start, &"abcab"[rng.random_range(0..5)..]),
    }
}

fn edit_nodes(edit: &mut TransactionMut, parent: &impl XmlFragment, rng: &mut Rng) {
    let place = rng.random_range(0..=parent.len(edit));
    match rng.random_range(0..3) {
        0 if place > 0 => parent.remove_range(edit, place - 1, 1),
        1 => _ = parent.insert(edit, place, XmlTextPrelim::new("words")),
        _ => _ = parent.insert(edit, place, XmlElementPrelim::empty(["p", "ul"][rng.random_range(0..2)])),
    }
}

fn edit_at_random(edit: &mut TransactionMut, rng: &mut Rng) {
    let mut target = roots(edit)[rng.random_range(0..4)].clone();
    loop {
        let mut inner = children(edit, &target);
        inner.retain(|child| !matches!(child, Out::Any(_)));
        let Some(next) = inner.get(rng.random_range(0..=inner.len())) else { break };
        target = next.clone();
    }
    let (key, value, choice) =
        (["a", "b", "c"][rng.random_range(0..3)], rng.random_range(0..4), rng.random_range(0..6));
    match target {
        Out::YMap(map) => match choice {
            0 => _ = map.remove(edit, key),
            1 => _ = map.insert(edit, key, MapPrelim::from([("a", value)])),
            2 => _ = map.insert(edit, key, ArrayPrelim::from([value])),
            3 => _ = map.insert(edit, key, TextPrelim::new("nested")),
            _ => _ = map.insert(edit, key, value),
        },
        Out::YArray(list) => {
            let (count, place) = (list.len(edit), rng.random_range(0..=list.len(edit)));
            match choice {
                0 | 1 => list.remove_range(edit, place, rng.random_range(0..=count - place)),
                2 => _ = list.insert(edit, place, MapPrelim::from([("a", value)])),
                _ => list.insert_range(edit, place, [value, value + 1, value]),
            }
        }
        Out::YText(text) => edit_text(edit, &text, rng),
        Out::YXmlText(text) => edit_text(edit, &text, rng),
        Out::YXmlElement(element) if choice == 0 => element.remove_attribute(edit, &key),
        Out::YXmlElement(element) if choice < 3 => _ = element.insert_attribute(edit, key, value.to_string()),
        Out::YXmlElement(element) => edit_nodes(edit, &element, rng),
        Out::YXmlFragment(fragment) => edit_nodes(edit, &fragment, rng),
        other => unreachable!("{other:?} is never inserted"),
    }
}

/// Writers restore each other's versions too, with content that they have never had.
#[test]
fn a_restored_board_shows_its_version_and_a_second_restore_changes_nothing() {
    for seed in 0..300 {
        let mut rng = Rng::seed_from_u64(seed);
        let (mut writers, mut versions) = ([1, 500, 2000].map(Writer::new), Vec::new());
        for step in 0..120 {
            let other = writers[rng.random_range(0..3)].state.encode();
            let writer = &mut writers[rng.random_range(0..3)];
            match rng.random_range(0..12) {
                0 => versions.push((writer.state.encode_version(), writer.shown())),
                1 if !versions.is_empty() => {
                    let (version, shown) = &versions[rng.random_range(0..versions.len())];
                    writer.restore(version, 1000 + step);
                    assert_eq!(writer.shown(), *shown, "seed {seed}");
                    assert_eq!(writer.restore(version, 1000 + step), [0, 0], "seed {seed}");
                }
                2 | 3 => writer.take(&other),
                _ => writer.edit(|edit| edit_at_random(edit, &mut rng)),
            }
        }
        let all = writers.each_ref().map(|writer| writer.state.encode());
        writers.iter_mut().for_each(|writer| all.iter().for_each(|state| writer.take(state)));
        assert!(writers.iter().all(|writer| writer.shown() == writers[0].shown()), "seed {seed}");
    }
}

#[test]
fn concurrent_work_on_what_a_restore_leaves_alone_is_kept() {
    let [mut ann, mut bob] = [1, 2].map(Writer::new);
    let shape = |edit: &mut TransactionMut| {
        edit.get_or_insert_map("map").get_or_init::<_, yrs::MapRef>(edit, "shape")
    };
    ann.edit(|edit| {
        ["x", "y"].into_iter().for_each(|key| _ = shape(edit).insert(edit, key, 1));
        edit.get_or_insert_text("text").insert(edit, 0, "one two three");
    });
    let version = ann.state.encode_version();
    ann.edit(|edit| {
        shape(edit).insert(edit, "x", 2);
        edit.get_or_insert_text("text").remove_range(edit, 4, 4);
    });
    bob.take(&ann.state.encode());
    bob.edit(|edit| {
        shape(edit).insert(edit, "y", 3);
        edit.get_or_insert_text("text").insert(edit, 2, "c");
    });
    bob.take(&ann.restore(&version, 9));
    let [map, _, text, _] = bob.shown();
    assert_eq!([map, text], [r#"["shape"](["x", "y"](1 3))"#, "once two three"]);
}

#[test]
fn a_surrogate_pair_that_was_split_comes_back_whole() {
    let mut writer = Writer::new(7);
    writer.edit(|edit| edit.get_or_insert_text("text").insert(edit, 0, "a😀b"));
    let version = writer.state.encode_version();
    let (between, first_half, second_half) =
        ([1, 1, 8, 0, 0xc4, 7, 1, 7, 2, 1, b'x', 0], [0, 1, 7, 1, 1, 1], [0, 1, 7, 1, 2, 1]);
    for split in [&between[..], &first_half, &second_half] {
        let (mut state, mut reader) = (BoardState::default(), Writer::new(1));
        [&version, split].into_iter().for_each(|update| state.add(update.to_vec().into()).unwrap());
        state.add(state.restoring_update(&version, None, 9).unwrap().into()).unwrap();
        reader.take(&state.encode());
        assert_eq!(reader.shown(), writer.shown());
    }
}

#[test]
fn a_version_of_a_board_that_keeps_history_has_no_deleted_text() {
    let mut writer = Writer::new(1);
    writer.state.wish_for_history(&[]);
    let beginning = writer.state.grant_history_wish().unwrap();
    writer.take(&beginning);
    for value in ["secret", "public"] {
        writer.edit(|edit| _ = edit.get_or_insert_map("map").insert(edit, "note", value));
    }
    let has_secret = |update: Vec<u8>| String::from_utf8_lossy(&update).contains("secret");
    assert!(has_secret(writer.state.encode()) && !has_secret(writer.state.encode_version()));
}

#[test]
fn a_restore_deletes_nothing_that_came_after_the_board_was_kept() {
    let mut ann = Writer::new(1);
    let write = |edit: &mut TransactionMut, keys: &[&str], value: &str| {
        edit.get_or_insert_text("text").push(edit, value);
        keys.iter().for_each(|key| _ = edit.get_or_insert_map("map").insert(edit, *key, value));
    };
    ann.edit(|edit| write(edit, &["a", "b"], "1"));
    let version = ann.state.encode();
    ann.edit(|edit| write(edit, &["a", "b"], "2"));
    let list = ann.view.edit(|edit| edit.get_or_insert_array("list")).0;
    ann.edit(|edit| ["x", "y"].into_iter().for_each(|it| _ = list.push_back(edit, TextPrelim::new(it))));
    let kept = ann.state.encode();
    ann.edit(|edit| write(edit, &["b"], "3"));
    ann.edit(|edit| list.get(edit, 1).unwrap().cast::<yrs::TextRef>().unwrap().push(edit, "z"));

    ann.take(&ann.state.restoring_update(&version, Some(&kept), 9).unwrap());
    let mut expected = Writer::new(2);
    expected.edit(|edit| {
        write(edit, &["a"], "1");
        write(edit, &["b"], "3");
        edit.get_or_insert_array("list").push_back(edit, TextPrelim::new("yz"));
    });
    assert_eq!(ann.shown(), expected.shown());
}

/// Restores what `first` made, after `second` was kept as a version and `later` was not.
fn restore_sparing([first, second, later]: [&dyn Fn(&mut TransactionMut); 3]) -> [String; 4] {
    let mut ann = Writer::new(1);
    let [version, kept, _] = [first, second, later].map(|change| {
        ann.edit(change);
        ann.state.encode()
    });
    ann.take(&ann.state.restoring_update(&version, Some(&kept), 9).unwrap());
    ann.shown()
}

#[test]
fn a_spared_format_ends_where_it_did() {
    let bold = |edit: &mut TransactionMut, start, length| {
        edit.get_or_insert_text("text").format(edit, start, length, Attrs::from([("b".into(), true.into())]));
    };
    let [_, _, text, _] = restore_sparing([
        &|edit| edit.get_or_insert_text("text").push(edit, "one two three"),
        &|edit| bold(edit, 4, 3),
        &|edit| bold(edit, 0, 7),
    ]);
    assert_eq!(text, r#"one two{"b": Bool(true)}| three"#);
}

#[test]
fn an_element_with_spared_words_stands_in_for_the_one_that_it_replaced() {
    let child = |edit: &mut TransactionMut, depth| {
        (0..depth).fold(roots(edit)[3].clone(), |parent, _| children(edit, &parent).remove(0))
    };
    let fill = |edit: &mut TransactionMut, tag: &str| {
        let block = child(edit, 1).cast::<yrs::XmlElementRef>().unwrap();
        block.push_back(edit, XmlElementPrelim::empty(tag)).push_back(edit, XmlTextPrelim::new("Plan"));
        block
    };
    let [.., xml] = restore_sparing([
        &|edit| {
            edit.get_or_insert_xml_fragment("xml").push_back(edit, XmlElementPrelim::empty("block"));
            fill(edit, "p");
        },
        &|edit| fill(edit, "h1").remove_range(edit, 0, 1),
        &|edit| child(edit, 3).cast::<yrs::XmlTextRef>().unwrap().push(edit, " B"),
    ]);
    assert_eq!(xml, "(block {}(h1 {}(Plan B)))");
}

#[test]
fn a_value_that_crosses_a_restore_keeps_its_key() {
    cross_a_restore(1 << 24);
}

#[test]
fn so_does_that_of_a_native_writer_with_the_lowest_id() {
    cross_a_restore(crate::YrsDocument::from_random(0).doc().client_id().get());
}

/// A known issue: Yjs draws the id of a document that has no provider yet, and in release 0.6 of any.
#[test]
#[should_panic(expected = "the value is overwritten")]
fn a_value_with_any_client_id_outlasts_a_restore() {
    cross_a_restore(2);
}

fn cross_a_restore(client: u64) {
    let [mut ann, mut bob] = [1 << 30, client].map(Writer::new);
    let set =
        |edit: &mut TransactionMut, value: &str| _ = edit.get_or_insert_map("map").insert(edit, "a", value);
    ann.edit(|edit| set(edit, "old"));
    let version = ann.state.encode_version();
    ann.edit(|edit| set(edit, "kept"));
    bob.take(&ann.state.encode());
    bob.edit(|edit| set(edit, "late"));
    bob.take(&ann.restore(&version, u32::MAX));
    assert_eq!(bob.shown()[0], r#"["a"](late)"#, "the value is overwritten");
}

#[test]
fn a_restore_leaves_the_marks_of_postponed_edits() {
    let mut writer = Writer::new(1);
    let version = writer.state.encode_with(&[]);
    let names = ["map", crate::POSTPONED_MARKS];
    writer.edit(|edit| {
        names.map(|name| edit.get_or_insert_map(name).insert(edit, "1", true)).into_iter().for_each(drop)
    });
    writer.restore(&version, 2);
    assert_eq!(writer.view.edit(|edit| names.map(|name| edit.get_or_insert_map(name).len(edit))).0, [0, 1]);
}
